//! What a local cluster's Ceph says of itself.

use std::process::Command;

use serde_json::Value;

use super::{Cluster, Process};

/// Of monitors, and of OSDs.
pub const COPIES: u16 = 3;

pub fn daemons() -> Vec<Process> {
    let (monitors, osds) = ((0..COPIES).map(Process::Monitor), (0..COPIES).map(Process::Osd));
    monitors.chain([Process::Manager]).chain(osds).collect()
}

impl Cluster {
    /// Null if it does not answer.
    fn ask_ceph(&self, words: &str) -> Value {
        let mut command = Command::new("timeout");
        command.args(["10", "ceph", "--format=json", "-c"]).arg(self.folder.join("ceph.conf"));
        let output = command.args(words.split(' ')).output().map(|it| it.stdout);
        serde_json::from_slice(&output.unwrap_or_default()).unwrap_or_default()
    }

    /// Whether every daemon is at work, and every object has all its copies.
    pub fn is_ceph_whole(&self) -> bool {
        let list = |words, key| self.ask_ceph(words)[key].as_array().cloned().unwrap_or_default();
        let osds = list("osd dump", "osds");
        // The groups' reports may be from before an OSD's return.
        let last_return = osds.iter().map(|osd| osd["up_from"].as_u64()).max().flatten();
        let is_whole = |group: &Value| {
            group["state"].as_str().is_some_and(|state| state.starts_with("active+clean"))
                && group["reported_epoch"].as_u64() >= last_return
        };
        osds.iter().filter(|osd| osd["up"] == 1).count() == usize::from(COPIES)
            && list("pg ls", "pg_stats").iter().map(is_whole).min() == Some(true)
            && list("mon dump", "quorum").len() == usize::from(COPIES)
    }
}
