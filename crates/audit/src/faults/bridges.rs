//! Faults of the disk that must cost only the wait.

use std::fs;

use anyhow::{Result, ensure};

use super::inject::Injection;
use crate::cluster::Process;
use crate::time::{SECOND, pause};

impl Injection<'_> {
    /// No node but a victim may empty its kernel's cache during `fault`.
    pub fn keeping_caches(&mut self, fault: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        let before = self.purges()?;
        fault(self)?;
        let purges = self.purges()? - before;
        if purges > 0 {
            self.stage.events.trouble(format!("{} emptied {purges} caches", self.fault.kind));
        }
        Ok(())
    }

    fn purges(&self) -> Result<usize> {
        let cluster = self.stage.cluster;
        let bystanders = (0..cluster.nodes).filter(|node| !self.fault.victims.contains(node));
        let logs = bystanders.map(|node| fs::read_to_string(cluster.log_path(Process::Node(node))));
        logs.map(|log| Ok(log?.matches("emptying the kernel's cache").count())).sum()
    }

    /// The masters wait as long for a node's path to the disk as they would on a SAN.
    pub fn with_a_devices_timing(
        &mut self,
        fault: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<()> {
        let usual = fs::read_to_string(self.stage.cluster.folder.join("cluster.toml"))?;
        ensure!(usual.contains("[timing]"), "the configuration has no [timing]");
        self.reconfigure_masters(&usual.replace("[timing]", "[timing]\ndisk_silence = 18"))?;
        fault(self)?;
        // Until the node has the disk again, the usual timing would get it fenced.
        pause(3 * SECOND)?;
        self.reconfigure_masters(&usual)
    }

    fn reconfigure_masters(&mut self, text: &str) -> Result<()> {
        fs::write(self.stage.cluster.folder.join("cluster.toml"), text)?;
        self.stage.cluster.masters().into_iter().try_for_each(|it| self.replace_gently(it))?;
        // A node names a new master after its next renewal.
        pause(2 * SECOND)
    }
}
