//! Space on the host that the store keeps for when the host's disk is full.
//!
//! Nodes stop taking new data when the headroom is gone. But they have accepted some already,
//! and leases, fencing and deletions must go on, and each of those may touch a block that the
//! sparse files lack. So the store keeps a file that holds nothing, and shortens it whenever the
//! host has no other room. It takes that space back before it reports any headroom again.

use std::fs::{File, OpenOptions};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use parking_lot::Mutex;
use rustix::fs::{FallocateFlags, fallocate, fstatfs, fstatvfs};

use super::error::{AtPath, StoreError};
use super::host;

/// Between tries at a change that cannot be refused.
pub const FULL_HOST_PAUSE: Duration = Duration::from_millis(200);
pub const RESERVE_FILE: &str = "reserve";
/// A node may have accepted 32 MiB when the host fills.
const SMALLEST_BYTES: u64 = 64 << 20;
const LARGEST_BYTES: u64 = 8 << 30;
/// The journals of 128 nodes.
const JOURNALS_BYTES: u64 = 4 << 30;
const STEP_BYTES: u64 = 2 << 20;
/// Neither offered as headroom nor taken back, so that the file's length does not flap.
const SLACK_BYTES: u64 = 4 * STEP_BYTES;
/// Writes up to this long are mostly leases, journal records and metadata.
const VITAL_WRITE_BYTES: u64 = 128 << 10;

/// How far into the reserve a change may go.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Need {
    /// Leaves the last quarter.
    Bulk,
    Vital,
}

impl Need {
    pub fn of_write(length: u64) -> Self {
        if length <= VITAL_WRITE_BYTES { Self::Vital } else { Self::Bulk }
    }
}

pub trait MayBeLackOfSpace {
    fn is_lack_of_space(&self) -> bool;
}

impl MayBeLackOfSpace for io::Error {
    fn is_lack_of_space(&self) -> bool {
        matches!(self.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
    }
}

impl MayBeLackOfSpace for StoreError {
    fn is_lack_of_space(&self) -> bool {
        matches!(self, Self::File { source, .. } if source.is_lack_of_space())
    }
}

pub struct Space {
    pub free_bytes: u64,
    pub total_bytes: u64,
}

pub struct Reserve {
    file: File,
    wanted_bytes: u64,
    /// The file's length, which changes only under `resizing`.
    held_bytes: AtomicU64,
    resizing: Mutex<()>,
    /// Where the snapshots of the disk are kept.
    pub snapshots: OnceLock<PathBuf>,
    copies_on_write: AtomicBool,
}

impl Reserve {
    pub fn open(directory: &Path, disk_bytes: u64) -> Result<Self, StoreError> {
        let path = directory.join(RESERVE_FILE);
        let file = OpenOptions::new().create(true).truncate(false).write(true).open(&path);
        let file = file.at(&path)?;
        let metadata = file.metadata().at(&path)?;
        // A copy of the directory has the length, but may not have the blocks.
        let held_bytes = if metadata.blocks() * 512 < metadata.len() { 0 } else { metadata.len() };
        file.set_len(held_bytes).at(&path)?;
        let host_bytes = host_space(&file).map_or(0, |host| host.total_bytes);
        let share = (disk_bytes / 64).min(host_bytes / 256).clamp(SMALLEST_BYTES, LARGEST_BYTES);
        let wanted_bytes = share.min(host_bytes / 4);
        let (resizing, snapshots, copies_on_write) = Default::default();
        Ok(Self {
            file,
            wanted_bytes,
            held_bytes: held_bytes.into(),
            resizing,
            snapshots,
            copies_on_write,
        })
    }

    /// Whether an overwrite took new room on the host, as of the last [`Self::refill`].
    pub fn copies_on_write(&self) -> bool {
        self.copies_on_write.load(SeqCst)
    }

    fn look_for_copying(&self) {
        let is_btrfs = fstatfs(&self.file).is_ok_and(|it| it.f_type == libc::BTRFS_SUPER_MAGIC);
        let a_snapshot = self.snapshots.get().and_then(|it| it.read_dir().ok()?.next());
        self.copies_on_write.store(is_btrfs || a_snapshot.is_some(), SeqCst);
    }

    /// What is left for new data. `None` if the host's file system does not say how large it is.
    pub fn space(&self) -> Option<Space> {
        let host = host_space(&self.file)?;
        let owed = self.wanted_bytes.saturating_sub(self.held_bytes.load(SeqCst));
        Some(Space { free_bytes: host.free_bytes.saturating_sub(owed + SLACK_BYTES), ..host })
    }

    /// Whether the room that is left may be what nodes have set aside for their journals.
    pub fn is_nearly_needed(&self) -> bool {
        self.space().is_some_and(|Space { free_bytes, total_bytes }| {
            free_bytes < self.wanted_bytes.max((total_bytes / 4).min(JOURNALS_BYTES))
        })
    }

    /// Takes back as much as the host can spare. If it cannot, the headroom stays lower instead.
    pub fn refill(&self) {
        self.look_for_copying();
        let _resizing = self.resizing.lock();
        // Giving up blocks that a snapshot has too would make no room, so they are no reserve.
        if host::is_shared(&self.file) && self.file.set_len(0).is_ok() {
            self.held_bytes.store(0, SeqCst);
        }
        let held = self.held_bytes.load(SeqCst);
        let Some(owed @ 1..) = self.wanted_bytes.checked_sub(held) else { return };
        let spare = host_space(&self.file).map_or(0, |host| host.free_bytes);
        let more = owed.min(spare.saturating_sub(SLACK_BYTES));
        if more > 0 {
            match fallocate(&self.file, FallocateFlags::empty(), held, more) {
                Ok(()) => self.held_bytes.store(held + more, SeqCst),
                Err(_) => _ = self.file.set_len(held),
            }
        }
    }

    /// Runs `change`, and again after giving up some of the reserve each time that the host is full.
    pub fn cover<T, E: MayBeLackOfSpace>(
        &self,
        need: Need,
        mut change: impl FnMut() -> Result<T, E>,
    ) -> Result<T, E> {
        loop {
            let held = self.held_bytes.load(SeqCst);
            match change() {
                Err(error) if error.is_lack_of_space() && self.give_up_some(need, held) => {}
                outcome => return outcome,
            }
        }
    }

    /// False if there is no more to be had than when the reserve had `held_before`.
    fn give_up_some(&self, need: Need, held_before: u64) -> bool {
        let _resizing = self.resizing.lock();
        let held = self.held_bytes.load(SeqCst);
        if held != held_before {
            return true;
        }
        let floor = if need == Need::Bulk { self.wanted_bytes / 4 } else { 0 };
        let left = held.saturating_sub(STEP_BYTES).max(floor);
        if left >= held || self.file.set_len(left).is_err() {
            return false;
        }
        if held >= self.wanted_bytes {
            tracing::warn!(
                "the store's own disk is full, so it is using its reserve; free some space"
            );
        }
        self.held_bytes.store(left, SeqCst);
        true
    }
}

fn host_space(file: &File) -> Option<Space> {
    let host = fstatvfs(file).ok().filter(|host| host.f_blocks > 0)?;
    let bytes = |blocks: u64| blocks.saturating_mul(host.f_frsize);
    Some(Space { free_bytes: bytes(host.f_bavail), total_bytes: bytes(host.f_blocks) })
}
