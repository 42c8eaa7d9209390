//! What an operator does on purpose to a running farm. Each must work, and is judged like a fault.

use std::sync::atomic::Ordering;

use anyhow::{Result, ensure};
use nix::sys::signal::Signal::SIGTERM;
use rand::Rng;

use super::inject::Injection;
use crate::cluster::{Process, process};
use crate::load::Probe;
use crate::record::{Node, files_in, trace};
use crate::time::{Nanos, SECOND, pause, wait_until};

/// As long as any call may take.
const PATIENCE: Nanos = 30 * SECOND;

impl Injection<'_> {
    fn order(&self, words: &[&str]) -> Result<()> {
        self.note(format!("glockworks {}", words.join(" ")));
        self.stage.cluster.order(words).map(|answer| self.note(answer.trim()))
    }

    fn wait_for_state(&self, master: Process, state: &str) -> Result<()> {
        let reached = wait_until(PATIENCE, || self.stage.cluster.state_of_master(master) == state)?;
        ensure!(reached, "{master} did not come to be {state}");
        Ok(())
    }

    pub fn order_fence(&mut self, node: Node) -> Result<()> {
        self.order(&["fence", &Process::Node(node).to_string()])?;
        let fences = trace::fences(&files_in(&self.stage.cluster.folder.join("trace")))?;
        if !fences.iter().any(|&(fenced, at)| fenced == node && at > self.fault.active.from) {
            self.stage.events.trouble(format!("`fence` succeeded, but node-{node} kept its key"));
        }
        Ok(())
    }

    pub fn drain(&mut self, master: Process) -> Result<()> {
        self.order(&["drain", &master.to_string()])?;
        pause(self.random.random_range(0..5 * SECOND))?;
        self.wait_for_state(master, "standby")?;
        self.order(&["drain", "--undo", &master.to_string()])?;
        self.wait_for_state(master, "up")
    }

    /// One step of a rolling restart.
    pub fn replace_gently(&mut self, master: Process) -> Result<()> {
        self.note(format!("ask {master} to stop"));
        let pids = self.stage.cluster.pids(&[master]);
        process::signal(&pids, SIGTERM);
        let ended = wait_until(PATIENCE, || !pids.iter().any(|&pid| process::is_alive(pid)))?;
        ensure!(ended, "{master} did not stop when asked to");
        self.start(&[master])?;
        self.wait_for_state(master, "up")
    }

    /// It strikes nobody, so no call may fail, no client die, and no node be fenced.
    pub fn restart_nodes_from(&mut self, first: Node) -> Result<()> {
        let mut nodes = (first..first + 3).map(|node| Process::Node(node % self.stage.crew.nodes));
        nodes.try_for_each(|node| self.order(&["restart", &node.to_string()]))
    }

    pub fn grow(&mut self) -> Result<()> {
        let more = self.random.random_range(1..64);
        let size = self.stage.cluster.gigabytes.fetch_add(more, Ordering::Relaxed) + more;
        self.order(&["grow", "--size", &format!("{size}G")])
    }

    /// The new room must serve while the filler is still there.
    pub fn grow_and_work(&mut self) -> Result<()> {
        pause(self.random.random_range(0..8 * SECOND))?;
        self.grow()?;
        // Like freed space, it comes "soon".
        pause(5 * SECOND)?;
        if !self.stage.crew.run_once(Probe::Occupy, 0..self.stage.crew.nodes)? {
            self.stage.events.trouble("a node found no room in the grown volume");
        }
        Ok(())
    }
}
