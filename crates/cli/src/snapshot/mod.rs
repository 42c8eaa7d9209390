//! `snapshot`: copies of the mounted volume, each as a power cut at one instant would leave it.

mod adopt;
mod ceph;
mod extras;
mod folders;
mod hold;
mod mount;
mod schedule;
mod serve;
pub mod settings;

use std::any::Any;
use std::rc::Rc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use glockworks_disk::Disk;
use glockworks_runtime::{block_on, now, sleep};
use tokio::sync::oneshot;

use crate::config::{Config, ConfigArgument};

const LONGEST_NAME: usize = 64;
/// For every `snapshot serve` to notice that a snapshot is withdrawn, and let go of it.
const WITHDRAWAL_PATIENCE: Duration = Duration::from_secs(60);
const WITHDRAWAL_POLL: Duration = Duration::from_secs(1);

#[derive(clap::Subcommand)]
pub enum Snapshot {
    /// Take a snapshot of all that has been synced, while the farm runs
    Create {
        #[command(flatten)]
        config: ConfigArgument,
        /// The snapshot's name
        #[arg(value_parser = new_name)]
        name: String,
    },
    /// Show each snapshot's name and time, the oldest first
    #[command(alias = "ls")]
    List(ListArguments),
    /// Show a snapshot's files at a folder, read-only, until it is unmounted
    Mount(mount::Arguments),
    /// Delete a snapshot
    #[command(alias = "rm")]
    Delete(Named),
    /// Take a scheduled snapshot if one is due, and delete the scheduled ones that no rule keeps
    Rotate(schedule::Arguments),
    /// Show the scheduled snapshots to this machine's users in a folder, and mount each on demand
    Serve(serve::Arguments),
    /// Print a script that gives a restored copy the quotas and immutable flags of a mounted snapshot
    Extras(extras::Arguments),
    /// Make this new cluster the owner of its disk, which is a restored copy of another's
    Adopt(ConfigArgument),
    /// People try this, and the nearest real word is `create`.
    #[command(hide = true)]
    Restore {
        #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
        _words: Vec<String>,
    },
}

#[derive(clap::Args)]
pub struct Named {
    #[command(flatten)]
    config: ConfigArgument,
    /// The snapshot's name
    #[arg(value_parser = name)]
    name: String,
}

#[derive(clap::Args)]
pub struct ListArguments {
    #[command(flatten)]
    config: ConfigArgument,
    /// Print the list as one line of JSON
    #[arg(long)]
    json: bool,
}

struct Listed {
    name: String,
    time: SystemTime,
    /// False while it is being taken or deleted, and for good if that was cut short.
    is_whole: bool,
}

/// A snapshot that is open for reading.
pub struct Opened {
    pub disk: Rc<dyn Disk>,
    /// As it is listed. No change that it holds is later.
    time: SystemTime,
    /// What serves it, and keeps it from being deleted.
    _keepers: Box<dyn Any>,
}

/// That of any snapshot, scheduled or not.
pub fn name(text: &str) -> Result<String, String> {
    schedule::time_of(text).map_or_else(|| new_name(text), |_| Ok(text.to_owned()))
}

/// It becomes a folder's name, and a word of the operator's commands.
fn new_name(text: &str) -> Result<String, String> {
    let is_plain = text.starts_with(|first: char| first.is_ascii_alphanumeric())
        && text.chars().all(|it| it.is_ascii_alphanumeric() || "-_.:+".contains(it));
    match is_plain && text.len() <= LONGEST_NAME {
        true => Ok(text.to_owned()),
        false => Err(format!(
            "use up to {LONGEST_NAME} letters, digits and any of -_.:+, and begin with a letter or a digit"
        )),
    }
}

pub fn run(command: &Snapshot) -> Result<()> {
    match command {
        Snapshot::Create { config, name } => block_on(create(&config.load()?, name))?,
        Snapshot::List(ListArguments { config, json }) => {
            print(block_on(list(&config.load()?))?, *json);
        }
        Snapshot::Mount(arguments) => mount::run(arguments)?,
        Snapshot::Delete(Named { config, name }) => block_on(delete(&config.load()?, name))?,
        Snapshot::Rotate(schedule::Arguments { config, rules }) => {
            block_on(schedule::rotate(&config.load()?, rules))?;
        }
        Snapshot::Serve(arguments) => serve::run(arguments)?,
        Snapshot::Extras(arguments) => extras::run(arguments)?,
        Snapshot::Restore { .. } => anyhow::bail!(
            "no snapshot replaces the volume in place; to get files back, run `glockworks snapshot \
             mount NAME FOLDER` and copy them, and for the whole volume see docs/backup.md"
        ),
        Snapshot::Adopt(config) => block_on(adopt::run(&config.load()?))?,
    }
    Ok(())
}

async fn create(config: &Config, name: &str) -> Result<()> {
    let held = match config.ceph_client() {
        Some(client) => ceph::create(config, &client, name).await?,
        None => folders::create(config, name).await?,
    };
    println!("Took the snapshot {name}. Writes were held for {:.2} s.", held.as_secs_f64());
    Ok(())
}

async fn list(config: &Config) -> Result<Vec<Listed>> {
    match config.ceph_client() {
        Some(client) => ceph::list(config, &client).await,
        None => folders::list(config),
    }
}

async fn delete(config: &Config, name: &str) -> Result<()> {
    let attempt = async || match config.ceph_client() {
        Some(client) => ceph::delete(config, &client, name).await,
        None => folders::delete(config, name).await,
    };
    let is_in_use = |it: &Result<()>| matches!(it, Err(it) if matches!(it.downcast_ref(), Some(Refusal::InUse(_))));
    let mut outcome = attempt().await;
    if is_in_use(&outcome) && schedule::time_of(name).is_some() {
        withdraw(config, name).await.context("cannot take it from its readers")?;
        let began = now();
        while is_in_use(&outcome) && began.elapsed() < WITHDRAWAL_PATIENCE {
            sleep(WITHDRAWAL_POLL).await;
            outcome = attempt().await;
        }
    }
    outcome.map(|()| println!("Deleted the snapshot {name}."))
}

/// Makes it unfinished. Nobody can open it any more, and `snapshot serve` unmounts it.
async fn withdraw(config: &Config, name: &str) -> Result<()> {
    match config.ceph_client() {
        Some(client) => ceph::withdraw(config, &client, name).await,
        None => folders::withdraw(config, name),
    }
}

/// For work that blocks.
async fn aside<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    let (sender, outcome) = oneshot::channel();
    std::thread::spawn(move || sender.send(work()).is_ok());
    outcome.await.expect("the thread answers")
}

pub async fn open(config: &Config, name: &str) -> Result<Opened> {
    match config.ceph_client() {
        Some(client) => ceph::open(config, &client, name).await,
        None => folders::open(config, name).await,
    }
}

fn print(mut snapshots: Vec<Listed>, as_json: bool) {
    snapshots.sort_by_key(|snapshot| snapshot.time);
    let time = |snapshot: &Listed| humantime::format_rfc3339_seconds(snapshot.time).to_string();
    if as_json {
        let entry = |it: &Listed| serde_json::json!({"name": it.name, "time": time(it), "whole": it.is_whole});
        return println!("{}", serde_json::Value::from_iter(snapshots.iter().map(entry)));
    }
    let width = snapshots.iter().map(|snapshot| snapshot.name.len()).max().unwrap_or_default();
    for snapshot in &snapshots {
        let remark = if snapshot.is_whole { "" } else { "  unfinished" };
        println!("{:width$}  {}{remark}", snapshot.name, time(snapshot));
    }
}

#[derive(Debug, thiserror::Error)]
enum Refusal {
    #[error("there is no snapshot called {0}; `glockworks snapshot list` shows them")]
    Missing(String),
    #[error("there is already a snapshot called {0}; delete it, or choose another name")]
    Taken(String),
    #[error("the snapshot {0} was never finished, and cannot be trusted; delete it")]
    Unfinished(String),
    #[error(
        "the snapshot {0} is in use; unmount it everywhere, or wait for the command that has it"
    )]
    InUse(String),
}
