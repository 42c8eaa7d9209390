//! The store's own disk stops making writes durable, or runs out of room long before the volume.

use std::process::{Command, Output};

use anyhow::Result;

use super::hang::stop_threads_named;
use super::inject::Injection;
use crate::cluster::Process;
use crate::record::Node;
use crate::time::{Nanos, SECOND, pause, seconds};

/// What `ps` calls the thread that every flush waits for.
pub const LOG_THREAD: &str = "store-log";
/// And the one that syncs the disk's files. Until the log has filled, only it waits.
pub const CHECKPOINT_THREAD: &str = "store-sync";

const ROOM_MEBIBYTES: u64 = 512;
/// "Soon", as for the volume's own space.
const RETURN_OF_ROOM: Nanos = 5 * SECOND;

impl Injection<'_> {
    /// Stops one thread as a debugger would, which is all that the store sees of a slow `fsync`.
    pub fn stall_store(&mut self, thread: &str, length: Nanos) -> Result<()> {
        self.fault.ends_cleanly = true;
        let cluster = self.stage.cluster;
        // Another fault may have killed it.
        let Some(pid) = cluster.pid(Process::Store) else { return Ok(()) };
        self.note(format!("stop {thread} for {:.1} s", seconds(length)));
        if stop_threads_named(thread, pid, length)? == 0 && cluster.pid(Process::Store) == Some(pid)
        {
            self.stage.events.trouble(format!("the store's {thread} could not be stopped"));
        }
        self.note("thaw");
        Ok(())
    }

    pub fn fill_store(&mut self, node: Node, meanwhile: fn(&mut Self) -> Result<()>) -> Result<()> {
        self.fault.fills_volume = true;
        self.note(format!("leave the store {ROOM_MEBIBYTES} MiB, and fill that from node-{node}"));
        self.stage.cluster.leave_store_room(Some(ROOM_MEBIBYTES << 20))?;
        let outcome = self.fill_and_free(node, meanwhile);
        outcome.and(self.stage.cluster.leave_store_room(None))
    }

    fn fill_and_free(&mut self, node: Node, meanwhile: fn(&mut Self) -> Result<()>) -> Result<()> {
        let (cluster, events) = (self.stage.cluster, self.stage.events);
        let [deleter, writer] = [1, 2].map(|step| (node + step) % cluster.nodes);
        let write = |mebibytes| format!("dd if=/dev/zero of=$0 bs=1M count={mebibytes} conv=fsync");
        let filled = self.shell(node, &write(2 * ROOM_MEBIBYTES))?;
        if !String::from_utf8_lossy(&filled.stderr).contains("No space left") {
            events.trouble(format!("filling the store did not end in ENOSPC: {filled:?}"));
        }
        let status = cluster.command(&["status"]).output()?;
        if !String::from_utf8_lossy(&status.stdout).contains("store's own disk") {
            events.trouble("`status` does not say that the store's own disk is full");
        }
        meanwhile(self)?;

        self.note("delete the filler from another node");
        let deleted = self.shell(deleter, "rm $0")?;
        pause(RETURN_OF_ROOM)?;
        let written = self.shell(writer, &format!("{} && rm $0", write(ROOM_MEBIBYTES / 16)))?;
        if !deleted.status.success() || !written.status.success() {
            events.trouble(format!("deleting made no room in the store: {deleted:?}, {written:?}"));
        }
        Ok(())
    }

    /// Runs `script`, with the filler's path on `node` as `$0`.
    fn shell(&self, node: Node, script: &str) -> Result<Output> {
        let filler = self.stage.cluster.mounts().join(format!("{node}/store-filler"));
        let mut command = Command::new("timeout");
        Ok(command.env("LC_ALL", "C").args(["90", "sh", "-c", script]).arg(filler).output()?)
    }
}
