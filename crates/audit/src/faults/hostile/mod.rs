//! A user with no rights, who does their worst on one node.
//!
//! The fault has no victim and excuses nothing: no node may be fenced, and no other user's call may
//! fail. The user's own calls may. The node's daemon must also stay within bounds.

mod tricks;

use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};

use anyhow::{Context, Result};
use nix::sys::signal::{Signal, killpg};
use nix::unistd::Pid;
use rand::Rng;

pub use self::tricks::{Orders, Style, run};
use super::inject::Injection;
use crate::cluster::{Process, process};
use crate::record::Node;
use crate::time::{Nanos, SECOND, wait_until};

/// Long enough for a stuck recall to get a node fenced.
const LENGTH: Nanos = 12 * SECOND;
/// For the user's last calls to end, and for deleting what they made.
const PATIENCE: Nanos = 90 * SECOND;
/// The node's own budget, and a user's share of data in flight, with some room to spare.
const MOST_GROWTH_MEGABYTES: u64 = 768;
const MOST_THREADS: u64 = 256;

impl Injection<'_> {
    pub fn let_a_hostile_user_loose(&mut self, node: Node, style: Style) -> Result<()> {
        let (cluster, events) = (self.stage.cluster, self.stage.events);
        let Some(daemon) = cluster.pid(Process::Node(node)) else { return Ok(()) };
        self.note(format!("a hostile user works on node-{node}"));
        let [here, there] =
            [node, (node + 1) % cluster.nodes].map(|it| cluster.mounts().join(it.to_string()));
        let orders = Orders { style, here, there, length: LENGTH, seed: self.random.random() };
        let mut user = Command::new("/proc/self/exe")
            .arg0("audit")
            .args(["hostile", &serde_json::to_string(&orders)?])
            .stdin(Stdio::null())
            .process_group(0)
            .spawn()
            .context("cannot start the hostile user")?;

        let megabytes = || process::private_kilobytes(daemon).unwrap_or(0) >> 10;
        let (before, mut most, mut threads) = (megabytes(), 0, 0);
        let ended = wait_until(LENGTH + PATIENCE, || {
            most = megabytes().max(most);
            threads = process::threads(daemon).unwrap_or(0).max(threads);
            !matches!(user.try_wait(), Ok(None))
        });
        let _all_gone = killpg(Pid::from_raw(user.id() as i32), Signal::SIGKILL);
        if !(ended? && user.wait()?.success()) {
            events.trouble("the hostile user's program broke, or did not end");
        }
        let report =
            format!("node-{node} went from {before} to {most} MiB, and had {threads} threads");
        if most > before + MOST_GROWTH_MEGABYTES || threads > MOST_THREADS {
            events.trouble(report);
        } else {
            self.note(report);
        }
        Ok(())
    }
}
