//! `locks`: who is waiting, and for whom.

use std::path::{Component, Path, PathBuf};

use anyhow::Result;
use glockworks_runtime::block_on;
use serde::Serialize;

use super::asking::Asker;
use super::contention::{Contended, Holder, Waiter};
use super::snapshot::{Party, Snapshot};
use super::text::{printable, span, table};
use crate::config::ConfigArgument;
use crate::local::mounts::{self, Mount};

/// Of each lock's holders, and of its waiters. The JSON has them all.
const MOST_SHOWN: usize = 5;

#[derive(clap::Args)]
#[command(after_help = "Exit status: 0 if nothing is stuck, 3 if something is, 1 on an error.")]
pub struct Arguments {
    #[command(flatten)]
    config: ConfigArgument,
    /// Only this path, the folders above it and all below it: on a mount, or from the volume's root
    path: Option<PathBuf>,
    /// Show at most this many locks
    #[arg(long, default_value_t = 20)]
    limit: u16,
    /// Print one line of JSON
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct Overview {
    held: u64,
    /// These two count what the limit leaves out, too.
    contended: usize,
    stuck: usize,
    locks: Vec<Contended>,
    /// What is missing from the above.
    warnings: Vec<String>,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let config = arguments.config.load()?;
    let snapshot = block_on(async {
        let asker = Asker::new(&config)?;
        anyhow::Ok(Snapshot::take(&asker, asker.view().await?).await)
    })?;
    let (mut locks, mut warnings) = (snapshot.contention(), snapshot.warnings());
    if let Some(path) = &arguments.path {
        let wanted = in_volume(path, &std::env::current_dir()?, &mounts::table()?);
        let nameless = locks.iter().filter(|it| it.inode.is_some() && it.path.is_none()).count();
        if nameless > 0 {
            warnings.push(format!(
                "No node can name the files of {nameless} locks, which are left out"
            ));
        }
        locks.retain(|lock| {
            let path = lock.path.as_deref().map(|path| path.trim_end_matches(" (deleted)"));
            path.is_some_and(|path| {
                Path::new(path).starts_with(&wanted) || wanted.starts_with(path)
            })
        });
    }
    let (contended, stuck) = (locks.len(), locks.iter().filter(|lock| lock.stuck).count());
    locks.truncate(arguments.limit.into());
    let held = snapshot.masters.values().map(|report| report.counters.locks).sum();
    let overview = Overview { held, contended, stuck, locks, warnings };

    if arguments.json {
        println!("{}", serde_json::to_string(&overview)?);
    } else {
        overview.locks.iter().for_each(print);
        println!("Locks held: {held}. With waiters: {contended}. Stuck: {stuck}.");
        overview.warnings.iter().for_each(|warning| println!("{warning}."));
    }
    super::verdict(stuck == 0)
}

fn print(lock: &Contended) {
    let Contended { description, kind, master, .. } = lock;
    let name = if *kind == "glock" { &lock.lock } else { *kind };
    let host = lock.host.as_ref().map(|host| format!(", hosted by {host}")).unwrap_or_default();
    let stuck = if lock.stuck { "  STUCK" } else { "" };
    println!("{}{stuck}  ({name} at {master}{host})", printable(description));

    let holders = some(&lock.holders, |Holder { party, mode, held_ms, called_back_ms, .. }| {
        let asked = called_back_ms.map(|ms| format!("called back {} ago", span(ms)));
        row("holds", mode, party, *held_ms, asked)
    });
    let waiters = some(&lock.waiters, |Waiter { party, mode, waited_ms }| {
        row("wants", mode, party, Some(*waited_ms), None)
    });
    let heading = ["", "MODE", "NODE", ">PID", "COMMAND", ">FOR", ""];
    table(heading, holders.chain(waiters)).iter().for_each(|line| println!("  {line}"));
    for (place, link) in lock.chain.iter().enumerate() {
        let lead = if place == 0 { "chain" } else { "   ->" };
        println!(
            "  {lead}  {}",
            printable(&format!("{} waits for {}", link.waiter, link.waits_for))
        );
    }
    println!("  root   {}\n", printable(&lock.root.explanation));
}

fn some<T>(all: &[T], row: impl Fn(&T) -> [String; 7]) -> impl Iterator<Item = [String; 7]> {
    let rest = all.len().checked_sub(MOST_SHOWN).filter(|&rest| rest > 0).map(|rest| {
        std::array::from_fn(
            |column| if column == 2 { format!("{rest} more") } else { String::new() },
        )
    });
    all.iter().take(MOST_SHOWN).map(row).chain(rest)
}

fn row(
    verb: &str,
    mode: &str,
    party: &Party,
    ms: Option<u64>,
    note: Option<String>,
) -> [String; 7] {
    let or_dash = |text: Option<String>| text.unwrap_or("-".to_owned());
    [
        verb.to_owned(),
        mode.to_owned(),
        party.node.clone(),
        or_dash(party.pid.map(|pid| pid.to_string())),
        or_dash(party.command.clone()),
        or_dash(ms.map(span)),
        party.doing.iter().cloned().chain(note).collect::<Vec<_>>().join("; "),
    ]
}

pub fn mount_points() -> Result<Vec<PathBuf>> {
    Ok(mounts::table()?.into_iter().filter(Mount::is_of_a_volume).map(|it| it.point).collect())
}

/// By spelling alone, since asking a stuck mount about the path would hang. So no link is followed.
pub(super) fn in_volume(path: &Path, here: &Path, mounts: &[Mount]) -> PathBuf {
    let from_root = |path: &Path| {
        path.components().fold(PathBuf::from("/"), |mut whole, part| {
            match part {
                Component::Normal(name) => whole.push(name),
                Component::ParentDir => drop(whole.pop()),
                Component::RootDir | Component::CurDir | Component::Prefix(_) => {}
            }
            whole
        })
    };
    let whole = from_root(&here.join(path));
    let mount = mounts::around(mounts, &whole).filter(|it| it.is_of_a_volume());
    let inside = mount.and_then(|it| Some(it.root.join(whole.strip_prefix(&it.point).ok()?)));
    from_root(inside.as_deref().unwrap_or(path))
}
