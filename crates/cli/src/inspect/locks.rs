//! `locks`: who is waiting, and for whom.

use anyhow::{Context, Result};
use glockworks_cluster::View;
use glockworks_lock::{Incarnation, LockDump};
use glockworks_runtime::block_on;
use serde::Serialize;

use super::{NOT_RUNNING, print_table};
use crate::config::ConfigArgument;
use crate::wiring::Wiring;
use crate::wording::some_of;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    config: ConfigArgument,
    /// Show at most this many locks
    #[arg(long, default_value_t = 20)]
    limit: u16,
    /// Print one line of JSON
    #[arg(long)]
    json: bool,
}

#[derive(Default, Serialize)]
struct Overview {
    held: u64,
    contended: u64,
    /// The longest wait comes first.
    locks: Vec<Lock>,
    /// What is missing from the above.
    warnings: Vec<String>,
}

#[derive(Serialize)]
struct Lock {
    lock: String,
    master: String,
    mode: String,
    hot: bool,
    holders: Vec<Holder>,
    waiters: Vec<Waiter>,
}

#[derive(Serialize)]
struct Holder {
    node: String,
    dead: bool,
    called_back_ms: Option<u128>,
    waiting_for: Option<String>,
}

#[derive(Serialize)]
struct Waiter {
    node: String,
    mode: String,
    waited_ms: u128,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let limit = arguments.limit.into();
    let status = block_on(Wiring::new(&arguments.config.load()?, None)?.survey(limit))?;
    let view = status.view.context(NOT_RUNNING)?;
    let mut overview = Overview::default();
    for (address, report) in status.masters {
        let entry = view.masters.values().find(|entry| entry.address == address);
        let master = entry.map_or_else(|| address.to_string(), |entry| entry.name.clone());
        let report = match report {
            Ok(report) => report,
            Err(error) => {
                overview.warnings.push(format!("{master}: {error}"));
                continue;
            }
        };
        overview.held += report.counters.locks;
        overview.contended += report.counters.contended_locks;
        overview.locks.extend(report.locks.iter().map(|dump| describe(dump, &master, &view)));
        if let Some(shard) = report.shards.iter().find(|shard| !shard.awaited.is_empty()) {
            let awaited = some_of(shard.awaited.iter().map(|&member| name_of(member, &view)));
            overview.warnings.push(format!("{master} is rebuilding, and waits for {awaited}"));
        }
    }
    overview.locks.sort_by_key(|lock| std::cmp::Reverse(lock.longest_wait_ms()));
    overview.locks.truncate(limit);

    if arguments.json {
        println!("{}", serde_json::to_string(&overview)?);
        return Ok(());
    }
    if !overview.locks.is_empty() {
        let heading = ["LOCK", "MASTER", "MODE", "LONGEST WAIT", "HOLDERS", "WAITERS"];
        print_table(heading, overview.locks.iter().map(Lock::row).collect());
    }
    println!("Locks held: {}. Locks with waiters: {}.", overview.held, overview.contended);
    overview.warnings.iter().for_each(|warning| println!("Warning: {warning}"));
    Ok(())
}

fn name_of(member: Incarnation, view: &View) -> String {
    view.members.get(&member).map_or_else(|| member.to_string(), |entry| entry.name.clone())
}

fn describe(dump: &LockDump, master: &str, view: &View) -> Lock {
    let holder = |&(member, _): &(Incarnation, _)| {
        let callback = dump.callbacks.iter().find(|callback| callback.member == member);
        Holder {
            node: name_of(member, view),
            dead: !view.is_live(member),
            called_back_ms: callback.map(|callback| callback.age.as_millis()),
            waiting_for: callback.and_then(|it| it.excuse).map(|excuse| format!("{excuse:?}")),
        }
    };
    let waiters = dump.waiters.iter().map(|waiter| Waiter {
        node: name_of(waiter.member, view),
        mode: waiter.mode.to_string(),
        waited_ms: waiter.age.as_millis(),
    });
    Lock {
        lock: dump.lock.to_string(),
        master: master.to_owned(),
        mode: dump.mode.to_string(),
        hot: dump.hot,
        holders: dump.holders.iter().map(holder).collect(),
        waiters: waiters.collect(),
    }
}

impl Lock {
    fn longest_wait_ms(&self) -> u128 {
        self.waiters.iter().map(|waiter| waiter.waited_ms).max().unwrap_or(0)
    }

    fn row(&self) -> [String; 6] {
        let holder = |holder: &Holder| match (&holder.waiting_for, holder.called_back_ms) {
            _ if holder.dead => format!("{} (being fenced)", holder.node),
            (Some(what), _) => format!("{} (waits for {what})", holder.node),
            (None, Some(ms)) => format!("{} (called back {ms} ms ago)", holder.node),
            (None, None) => holder.node.clone(),
        };
        [
            self.lock.clone(),
            self.master.clone(),
            format!("{}{}", self.mode, if self.hot { ", hot" } else { "" }),
            format!("{} ms", self.longest_wait_ms()),
            some_of(self.holders.iter().map(holder)),
            some_of(self.waiters.iter().map(|waiter| format!("{} {}", waiter.node, waiter.mode))),
        ]
    }
}
