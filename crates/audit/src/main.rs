//! Checks Glockworks' promises from outside, while things fail under load. `crates/audit/README.md` lists
//! them. This program knows the product only by its documents and its command line.
//!
//! A [`run`] starts a [`cluster`], puts a [`load`] on its mounts and injects [`faults`]. All that
//! happens goes into a [`record`], which the [`judge`]s read afterwards. A cluster on separate
//! machines is audited with the same load and judges, by [`apart`]. The [`races`] have no
//! faults, and hold pairs of calls to the answers of a local file system.

mod apart;
mod campaign;
mod cluster;
mod faults;
mod host;
mod judge;
mod load;
mod lock_load;
mod quotas;
mod races;
mod record;
mod run;
mod scenario;
mod time;
mod timeline;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use campaign::{Campaign, HOT_POLICIES};
use clap::{Parser, Subcommand};
use scenario::Scenario;

/// Checks Glockworks' promises from outside, while things fail under load. Run it as root.
#[derive(Parser)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    campaign: Campaign,
}

#[derive(Subcommand)]
enum Command {
    /// Show the scenarios and their faults
    List,
    /// Run one scenario
    Run {
        #[arg(value_parser = scenario::named)]
        scenario: Scenario,
        /// Picks the faults, their targets and their lengths [default: a fresh one]
        #[arg(long)]
        seed: Option<u64>,
        #[arg(long)]
        nodes: Option<u16>,
        /// How long to draw faults for; 0 injects each once
        #[arg(long)]
        seconds: Option<u64>,
        // `bounce` keeps hot locks moving, and so tests their handoffs: it failed two scenarios
        // before it was mended (journal/bounce-against-defer.md). What more it finds was not
        // measured. It is off because clusters use `defer`. Choose it after a change to how locks
        // move. A soak draws both.
        #[arg(long, default_value = "defer", value_parser = HOT_POLICIES)]
        hot_policy: String,
        /// Draw from these instead of the scenario's own faults
        #[arg(long, value_delimiter = ',')]
        faults: Option<Vec<faults::Kind>>,
    },
    /// Run the short fixed set that is part of `make test`
    Short {
        /// Make only this run of the set
        name: Option<String>,
        /// Show the runs' names instead
        #[arg(long, conflicts_with = "name")]
        list: bool,
    },
    /// Run single and overlapping faults of every kind, from fresh seeds
    Soak {
        /// No run starts after this long
        #[arg(long, default_value_t = 60)]
        minutes: u64,
        /// How many clusters run side by side
        #[arg(long, default_value_t = 1)]
        clusters: usize,
        /// Cluster sizes to draw from
        #[arg(long, value_delimiter = ',', default_value = "3,4,8")]
        nodes: Vec<u16>,
    },
    /// Race pairs of calls, and hold their answers to those of a local file system
    Races(races::Options),
    /// Judge a run's record again, and rewrite its timeline
    Judge { folder: PathBuf },
    /// Audit a cluster that runs on separate machines
    #[command(subcommand)]
    Apart(apart::Command),
    #[command(hide = true)]
    Client { orders: String },
    #[command(hide = true)]
    Hostile { orders: String },
    #[command(hide = true)]
    Racer { identity: String },
}

fn main() -> Result<ExitCode> {
    let Arguments { command, campaign } = Arguments::parse();
    if matches!(command, Command::Run { .. } | Command::Short { .. } | Command::Soak { .. }) {
        time::catch_interrupts()?;
    }
    let tally = match command {
        Command::Hostile { orders } => {
            return faults::hostile::run(serde_json::from_str(&orders)?)
                .map(|()| ExitCode::SUCCESS);
        }
        Command::Client { orders } => {
            let succeeded = load::client::run(serde_json::from_str(&orders)?)?;
            return Ok(ExitCode::from(u8::from(!succeeded)));
        }
        Command::Racer { identity } => {
            return races::racer::run(serde_json::from_str(&identity)?).map(|()| ExitCode::SUCCESS);
        }
        Command::Races(options) => {
            time::catch_interrupts()?;
            return Ok(ExitCode::from(races::run(&options, &campaign)? as u8));
        }
        Command::Apart(command) => return command.run().map(|()| ExitCode::SUCCESS),
        Command::List => {
            for Scenario { name, about, faults, .. } in scenario::all() {
                println!("{name:14} {about}");
                let names: Vec<_> = faults.iter().map(|kind| kind.name()).collect();
                names.chunks(4).for_each(|row| println!("{:17}{}", "", row.join(", ")));
            }
            return Ok(ExitCode::SUCCESS);
        }
        Command::Run { mut scenario, seed, nodes, seconds, hot_policy, faults } => {
            scenario.nodes = nodes.unwrap_or(scenario.nodes);
            scenario.seconds = seconds.unwrap_or(scenario.seconds);
            scenario.faults = faults.unwrap_or(scenario.faults);
            let seed = seed.unwrap_or_else(|| rand::random::<u32>().into());
            campaign.run(&campaign.plan(scenario, seed, &hot_policy)?)?
        }
        Command::Short { list: true, .. } => {
            campaign.short_set()?.iter().for_each(|(name, _)| println!("{name}"));
            return Ok(ExitCode::SUCCESS);
        }
        Command::Short { name, list: false } => campaign.short(name.as_deref())?,
        Command::Soak { minutes, clusters, nodes } => campaign.soak(minutes, clusters, &nodes)?,
        Command::Judge { folder } => campaign::judge_folder(&folder)?,
    };
    println!("{tally}");
    Ok(ExitCode::from(tally.exit_code()))
}
