//! Races every pair of calls on real mounts, with no fault, and holds the answers to those that a
//! local Linux file system could have given.
//!
//! A seed makes a [`plan`] out of two [`moves`]. We [`conduct`] it with [`racer`] processes, which
//! record each [`call`]. The [`search`] looks for an order of those calls that the [`model`]
//! allows, and if there is none, [`findings`] tell why.

mod call;
mod conduct;
mod differences;
mod findings;
mod hog;
mod model;
mod moves;
mod plan;
pub mod racer;
mod search;
mod stamps;
mod tally;
#[cfg(test)]
mod tests;

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::thread;

use anyhow::{Context, Result, ensure};
use conduct::Race;
use findings::Finding;
use hog::Hog;
use model::Protections;
use moves::{MOVES, Move};
use plan::{Menu, NODES, Plan};
use tally::{Outcome, Tally};

use crate::campaign::{Campaign, HOT_POLICIES};
use crate::cluster::Cluster;
use crate::time::{Nanos, SECOND, interrupted, now};

/// A long run starts a new cluster this often, so that `fsck` has its say as it goes.
const LIFE_OF_A_CLUSTER: Nanos = 300 * SECOND;

#[derive(clap::Args)]
pub struct Options {
    /// The first race's seed. The next races have the next seeds [default: a fresh one]
    #[arg(long)]
    seed: Option<u64>,
    /// How many races to run [default: one for each pair]
    #[arg(long, conflicts_with = "minutes")]
    races: Option<u64>,
    /// Run races for this long
    #[arg(long)]
    minutes: Option<f64>,
    // This brings back a failure that depends on timing: one seed failed 41 of 150 races with it
    // (journal/a-second-pass-that-cannot-lose.md). It is off because it tries nothing new. Turn it
    // on to reproduce a failure, or to check its fix.
    /// Give every race the same seed, to see one failure again
    #[arg(long, requires = "seed")]
    repeat: bool,
    /// Race only these two moves, or this one with every other
    #[arg(long, value_delimiter = ',', value_parser = moves::called)]
    pair: Vec<&'static Move>,
    /// Leave these moves out, to look past a failure that is already known
    #[arg(long, value_delimiter = ',', value_parser = moves::called)]
    without: Vec<&'static Move>,
    /// How many races run side by side [default: one for each processor, from 4 to 12]
    #[arg(long)]
    lanes: Option<usize>,
    // `bounce` keeps hot locks moving, so that calls race with their handoffs. What more it finds
    // was not measured. It is off because clusters use `defer`. Choose it after a change to how
    // locks move. journal/bounce-against-defer.md compares the two.
    #[arg(long, default_value = "defer", value_parser = HOT_POLICIES)]
    hot_policy: String,
    // This shows the judge's false alarms: 2 of 1,519 races on ext4 with the first model, and none
    // of 5,209 in the end (journal/racing-every-pair-of-calls.md). It is off because it tests no
    // cluster. Set it after a change to the model or the moves.
    /// Race in this local directory and not on a cluster, which checks the judge itself
    #[arg(long)]
    local: Option<PathBuf>,
    // This shows what the excuses hide: 8 of about 650 races failed with it at d1a19aa, all from
    // `getcwd` (journal/changes-to-tests.md). It is off because that bug is open
    // (journal/bugs/getcwd-lags-behind-rename.md), and would bury new failures. Turn it on to try a fix
    // for an excused bug.
    /// Treat known bugs and documented differences like any other wrong answer
    #[arg(long)]
    strict: bool,
    /// Show the moves
    #[arg(long)]
    list: bool,
}

struct Run<'a> {
    options: &'a Options,
    menu: Menu,
    protections: Protections,
    hog: Hog,
    first_seed: u64,
    races: u64,
    deadline: Nanos,
    begun: AtomicU64,
    /// Set once a race could not be finished, which may mean that a mount hangs.
    is_stuck: AtomicBool,
    tally: Mutex<Tally>,
}

pub fn run(options: &Options, campaign: &Campaign) -> Result<Outcome> {
    if options.list {
        MOVES.iter().for_each(|it| println!("{}", it.name));
        return Ok(Outcome::Clean);
    }
    let menu = Menu { pair: options.pair.clone(), without: options.without.clone() };
    let moves = menu.moves().len() as u64;
    let first_seed = options.seed.unwrap_or_else(|| rand::random::<u32>().into());
    let folder = campaign.new_folder(&format!("audit-races-{first_seed}"))?;
    println!("audit races --seed {first_seed} in {}", folder.display());
    let length = options.minutes.map(|minutes| (minutes * 60.0) as Nanos * SECOND);
    let run = Run {
        options,
        menu,
        protections: Protections::of_this_machine(),
        hog: Hog::start()?,
        first_seed,
        races: options.races.or(length.and(Some(u64::MAX))).unwrap_or(moves * (moves + 1) / 2),
        deadline: length.map_or(Nanos::MAX, |length| now() + length),
        begun: AtomicU64::new(0),
        is_stuck: AtomicBool::new(false),
        tally: Mutex::new(Tally::new(folder.clone())),
    };

    if let Some(local) = &options.local {
        let local = local.canonicalize()?.join(folder.file_name().expect("it has a name"));
        let local = local.with_extension("arenas");
        fs::create_dir(&local)?;
        run.race_on(&vec![local.clone(); NODES.into()], Nanos::MAX)?;
        fs::remove_dir_all(local)?;
    }
    for number in (0..).take_while(|_| options.local.is_none() && run.goes_on()) {
        run.race_on_a_cluster(&campaign.program()?, &folder.join(format!("cluster-{number}")))?;
    }

    let tally = run.tally.into_inner().expect("not poisoned");
    println!("{tally}");
    if tally.outcome() != Outcome::Failed {
        fs::remove_dir_all(folder)?;
    }
    Ok(if interrupted() { Outcome::Failed } else { tally.outcome() })
}

impl Run<'_> {
    fn goes_on(&self) -> bool {
        let is_over = self.begun.load(Relaxed) >= self.races || now() >= self.deadline;
        !is_over && !self.is_stuck.load(Relaxed) && !interrupted()
    }

    fn race_on_a_cluster(&self, program: &Path, folder: &Path) -> Result<()> {
        let cluster = Cluster::new(program, folder.into(), NODES, 1);
        let flags = format!("--nodes {NODES} --size 8G --hot-policy {}", self.options.hot_policy);
        cluster.up(&flags.split(' ').map(String::from).collect::<Vec<_>>())?;
        let mounts: Vec<_> = (0..NODES).map(|it| cluster.mounts().join(it.to_string())).collect();
        self.race_on(&mounts, now() + LIFE_OF_A_CLUSTER)?;

        let checked = if self.is_stuck.load(Relaxed) {
            cluster.save_status();
            Ok(())
        } else {
            cluster
                .down()
                .and_then(|()| cluster.fsck().context("the volume is not clean"))
                .map(drop)
        };
        let mut troubles = cluster.panics();
        troubles.extend(checked.err().map(|error| format!("{error:#}")));
        let disks = [cluster.etcd(), vec![crate::cluster::Process::Store]].concat();
        let disks: Vec<_> = disks.into_iter().map(|process| cluster.disk(process)).collect();
        drop(cluster);
        if troubles.is_empty() {
            disks.into_iter().try_for_each(fs::remove_dir_all)?;
        }
        troubles.into_iter().for_each(|it| self.tally.lock().expect("not poisoned").trouble(it));
        Ok(())
    }

    fn race_on(&self, mounts: &[PathBuf], until: Nanos) -> Result<()> {
        let processors = thread::available_parallelism()?.get();
        let lane = |lane| {
            let lane = PathBuf::from(format!("lane-{lane}"));
            fs::create_dir(mounts[0].join(&lane))?;
            while self.goes_on() && now() < until {
                let number = self.begun.fetch_add(1, Relaxed);
                if number < self.races {
                    self.race(number, mounts, &lane)?;
                }
            }
            anyhow::Ok(())
        };
        thread::scope(|scope| {
            let lanes = 0..self.options.lanes.unwrap_or(processors.clamp(4, 12));
            let threads: Vec<_> = lanes.map(|number| scope.spawn(move || lane(number))).collect();
            threads.into_iter().try_for_each(|thread| thread.join().expect("a lane panicked"))
        })
    }

    fn race(&self, number: u64, mounts: &[PathBuf], lane: &Path) -> Result<()> {
        let seed = self.first_seed + if self.options.repeat { 0 } else { number };
        let plan = Plan::new(seed, &self.menu);
        let mut race = Race::new(&plan, mounts, &lane.join(number.to_string()))?;
        let outcome = race.run(&self.hog);
        ensure!(!interrupted(), "interrupted");
        let (judged, differences) = match self.options.strict || self.options.local.is_some() {
            true => (race.history.clone(), Vec::new()),
            false => findings::set_aside(&race.history, self.protections),
        };
        let mut findings = match outcome {
            Ok(()) => findings::find(&judged, self.protections),
            Err(error) => {
                self.is_stuck.store(true, Relaxed);
                vec![Finding::trouble(&error, &race.history)]
            }
        };
        if self.options.local.is_some() && findings.is_empty() {
            findings = findings::find_by_a_coarse_clock(&race.history, self.protections);
        }
        if !self.is_stuck.load(Relaxed)
            && let Err(error) = race.clean_up()
            && findings.is_empty()
        {
            findings.push(Finding::trouble(&error, &race.history));
        }

        let tally = || self.tally.lock().expect("not poisoned");
        tally().count(&plan, &race.history, &findings, &differences);
        for mut finding in findings {
            if tally().wants_a_story(&finding.symptom) {
                finding.shrink(self.protections);
                tally().tell(&finding, &plan, &race, &self.command_to_repeat(seed))?;
            }
        }
        Ok(())
    }

    fn command_to_repeat(&self, seed: u64) -> String {
        let Options { pair, without, hot_policy, local, strict, .. } = self.options;
        let mut command = format!("audit races --seed {seed} --repeat --races 300");
        for (flag, moves) in [("--pair", pair), ("--without", without)] {
            if !moves.is_empty() {
                let names: Vec<_> = moves.iter().map(|it| it.name).collect();
                command += &format!(" {flag} {}", names.join(","));
            }
        }
        if *strict {
            command += " --strict";
        }
        match local {
            Some(local) => format!("{command} --local {}", local.display()),
            None => format!("{command} --hot-policy {hot_policy}"),
        }
    }
}
