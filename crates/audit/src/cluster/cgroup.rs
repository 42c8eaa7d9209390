//! A hard memory limit around some processes and the page cache that they fill.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};

pub struct MemoryLimit {
    folder: PathBuf,
}

impl MemoryLimit {
    /// The group goes inside the audit's own, so that any limit on the audit still applies.
    pub fn new(bytes: u64) -> Result<Self> {
        let own = fs::read_to_string("/proc/self/cgroup")?;
        let find = |key| own.lines().find_map(|line| line.split_once(key)).map(|(_, path)| path);
        let (parent, limit_file) = match (find(":memory:"), find("0::")) {
            (Some(path), _) => (format!("/sys/fs/cgroup/memory{path}"), "memory.limit_in_bytes"),
            (None, path) => (format!("/sys/fs/cgroup{}", path.unwrap_or("")), "memory.max"),
        };
        // Not named by pid: runs in separate pid namespaces share one cgroup tree.
        let name = format!("audit-{:016x}", rand::random::<u64>());
        let folder = PathBuf::from(parent).join(name);
        fs::create_dir(&folder).with_context(|| format!("cannot make {}", folder.display()))?;
        let limit = Self { folder };
        fs::write(limit.folder.join(limit_file), bytes.to_string())
            .context("this scenario needs a cgroup in which it may use the memory controller")?;
        Ok(limit)
    }

    pub fn add(&self, pids: &[u32]) -> Result<()> {
        let procs = self.folder.join("cgroup.procs");
        pids.iter().try_for_each(|pid| fs::write(&procs, pid.to_string()))?;
        Ok(())
    }

    /// How often the group ran into its limit.
    pub fn hits(&self) -> u64 {
        let read = |name| fs::read_to_string(self.folder.join(name)).unwrap_or_default();
        let text = read("memory.events") + "max " + &read("memory.failcnt");
        text.lines().find_map(|line| line.strip_prefix("max ")?.parse().ok()).unwrap_or(0)
    }
}

impl Drop for MemoryLimit {
    fn drop(&mut self) {
        let members = fs::read_to_string(self.folder.join("cgroup.procs")).unwrap_or_default();
        for pid in members.lines() {
            let _ = fs::write(self.folder.with_file_name("cgroup.procs"), pid);
        }
        if let Err(error) = fs::remove_dir(&self.folder) {
            eprintln!("audit: cannot remove {}: {error}", self.folder.display());
        }
    }
}
