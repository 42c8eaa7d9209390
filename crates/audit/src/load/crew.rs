//! Starts the client processes, restarts those that die, and ends their records for them.
//!
//! The audit's own process never touches a mount, so a hung mount cannot hang it.

use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, Result, ensure};

use super::board::Board;
use super::client::Orders;
use super::{Probe, Workload, stamp};
use crate::record::trace::name_of;
use crate::record::{self, Node, Reply};
use crate::time::{Nanos, SECOND, wait_until};

/// Longer than any call may take, so a client that is still there has hung.
const PATIENCE: Nanos = 40 * SECOND;

struct Member {
    orders: Orders,
    child: Child,
}

pub struct Crew {
    pub board: Board,
    pub nodes: Node,
    run: PathBuf,
    /// Holds a mount for each node; or is the mount, if this machine has only one.
    mounts: PathBuf,
    only: Option<Node>,
    seed: u64,
    began: Nanos,
    started: AtomicU64,
    members: Mutex<Vec<Member>>,
}

impl Crew {
    pub fn new(run: &Path, mounts: PathBuf, nodes: Node, seed: u64, began: Nanos) -> Result<Self> {
        std::fs::create_dir_all(run.join("calls"))?;
        // After a power cut, the earlier clients' records are still there.
        let earlier = record::files_in(&run.join("calls"));
        let number = |path: &PathBuf| name_of(path).rsplit('-').next()?.parse::<u64>().ok();
        let started = earlier.iter().filter_map(number).max().map_or(0, |last| last + 1).into();
        let (board, run, members) = (Board::open(run)?, run.into(), Mutex::default());
        Ok(Self { board, nodes, run, mounts, only: None, seed, began, started, members })
    }

    /// The crew of a machine that is just this one node.
    pub fn alone(self, node: Node) -> Self {
        Self { only: Some(node), seed: stamp::hash((self.seed, node)), ..self }
    }

    fn spawn(&self, probe: Probe, node: Node, place: u16) -> Result<Member> {
        let number = self.started.fetch_add(1, Ordering::Relaxed);
        let orders = Orders {
            probe,
            node,
            nodes: self.nodes,
            place,
            seed: stamp::hash((self.seed, number)),
            began: self.began,
            apart: self.only.is_some(),
            run: self.run.clone(),
            record: self.run.join(format!("calls/{node}-{}-{number}.jsonl", probe.name())),
            directory: match self.only {
                Some(_) => self.mounts.join("audit"),
                None => self.mounts.join(format!("{node}/audit")),
            },
        };
        // This path still works if the program is rebuilt during a long run.
        let child = Command::new("/proc/self/exe")
            .arg0("audit")
            .args(["client", &serde_json::to_string(&orders)?])
            .stdin(Stdio::null())
            .process_group(0)
            .spawn()
            .context("cannot start a client")?;
        Ok(Member { orders, child })
    }

    fn members(&self) -> std::sync::MutexGuard<'_, Vec<Member>> {
        self.members.lock().expect("no thread panics while it holds the members")
    }

    pub fn start(&self, workload: Workload) -> Result<()> {
        let mut members = self.members();
        let probes = |node| workload.probes(node, self.nodes).into_iter().map(move |it| (node, it));
        for (place, (node, probe)) in (0..).zip((0..self.nodes).flat_map(probes)) {
            if self.only.is_none_or(|only| only == node) {
                members.push(self.spawn(probe, node, place)?);
            }
        }
        Ok(())
    }

    pub fn pids(&self, node: Node) -> Vec<u32> {
        let members = self.members();
        let on_node = members.iter().filter(|member| member.orders.node == node);
        on_node.map(|member| member.child.id()).collect()
    }

    /// No client is replaced until the result is dropped.
    pub fn hold_back(&self) -> impl Drop {
        self.members()
    }

    /// Replaces the clients that a signal has ended.
    pub fn tend(&self) -> Result<()> {
        for member in self.members().iter_mut() {
            if member.exit()?.is_some() {
                let Orders { probe, node, place, .. } = member.orders;
                *member = self.spawn(probe, node, place)?;
            }
        }
        Ok(())
    }

    /// Runs a probe that ends by itself on each of these nodes, and says whether all succeeded.
    pub fn run_once(&self, probe: Probe, nodes: impl IntoIterator<Item = Node>) -> Result<bool> {
        let members = nodes.into_iter().map(|node| self.spawn(probe, node, u16::MAX));
        finish(members.collect::<Result<_>>()?)
    }

    pub fn stop(&self) -> Result<()> {
        self.board.stop();
        finish(std::mem::take(&mut self.members())).map(drop)
    }
}

/// Waits for each client for as long as its record keeps growing.
fn finish(mut members: Vec<Member>) -> Result<bool> {
    let mut succeeded = true;
    for member in &mut members {
        wait_until(3600 * SECOND, || {
            !matches!(member.child.try_wait(), Ok(None)) || member.silence() > PATIENCE
        })?;
        let status = member.exit()?;
        if status.is_none() {
            member.child.kill()?;
            record::end_for(&member.orders.record, Reply::Hung)?;
        }
        succeeded &= status.is_some_and(|status| status.success());
    }
    Ok(succeeded)
}

impl Member {
    fn exit(&mut self) -> Result<Option<ExitStatus>> {
        let Some(status) = self.child.try_wait()? else { return Ok(None) };
        match status.signal() {
            Some(signal) => record::end_for(&self.orders.record, Reply::Signal(signal))?,
            None => ensure!(status.success() || self.orders.probe.runs_once(), "a client broke"),
        }
        Ok(Some(status))
    }

    fn silence(&self) -> Nanos {
        let written = self.orders.record.metadata().and_then(|file| file.modified());
        written.ok().and_then(|at| at.elapsed().ok()).map_or(0, |age| age.as_nanos() as Nanos)
    }
}

impl Drop for Member {
    /// Does not wait: a client inside a hung mount dies only when the mount is aborted.
    fn drop(&mut self) {
        let _ = self.child.kill();
    }
}
