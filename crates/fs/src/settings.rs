//! How a node's memory is shared out, and when it spends messages to save waits.

use std::time::Duration;

/// An inode's sector, its state, its lock, and the mount's record of it.
const BYTES_PER_LOCK: usize = 2048;

#[derive(Clone, Copy, Debug)]
pub struct Settings {
    pub memory_bytes: u64,
    /// With round trips this long, a guess that may save one is worth a message. Below it are
    /// processes that share a machine, where the message would cost as much as the wait.
    pub far_round_trip: Duration,
    /// How many clean pages a node loses when another changes one byte of a large file. Every node
    /// must have the same, so only the simulator changes it.
    pub zone_pages: u64,
    /// A host splits a directory's reservations among deputies after so many in a row, within a quarter
    /// of a second. Only the simulator changes it.
    pub creates_in_a_storm: u32,
    /// How many pages of a hot file get their blocks together. Every node must have the same too.
    pub stretch_pages: u64,
    /// If the disk is a snapshot's, when that was taken, since 1970. Nothing that is written to it lasts.
    pub snapshot_time: Option<Duration>,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            memory_bytes: 256 << 20,
            far_round_trip: Duration::from_micros(250),
            zone_pages: 1 << 14,
            creates_in_a_storm: u32::MAX,
            stretch_pages: 1 << 12,
            snapshot_time: None,
        }
    }
}

impl Settings {
    /// How many locks the node's member should cache. Evicting a lock evicts its inode.
    pub fn cached_locks(&self) -> usize {
        (self.memory_bytes as usize / 3 / BYTES_PER_LOCK).max(64)
    }

    pub(crate) fn cache_bytes(&self) -> usize {
        (self.memory_bytes as usize / 5).max(512 << 10)
    }

    /// What this node keeps of popular files for the others.
    pub(crate) fn shared_cache_bytes(&self) -> u64 {
        self.memory_bytes / 8
    }

    /// The data of one commit. The next gathers while it is written, from a copy.
    pub(crate) fn buffer_bytes(&self) -> usize {
        (self.memory_bytes as usize / 16).clamp(64 << 10, 32 << 20)
    }
}
