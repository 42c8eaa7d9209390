//! The files that are open through this mount. They outlive the node's incarnations.

use std::time::Duration;

use glockworks_cluster::records::Family;
use glockworks_fs::interface::InodeId;
use glockworks_runtime::{Instant, now};
use nix::errno::Errno;
use rustc_hash::{FxHashMap, FxHashSet};

/// The journal commits by itself well within this time, while the node has its lease.
const SURELY_DURABLE_AFTER: Duration = Duration::from_secs(15);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Access {
    Read,
    Write,
    /// The only kind through which a file can be mapped writable.
    Both,
}

impl Access {
    pub fn of(open_flags: u32) -> Self {
        match open_flags as i32 & libc::O_ACCMODE {
            libc::O_RDONLY => Self::Read,
            libc::O_WRONLY => Self::Write,
            _ => Self::Both,
        }
    }
}

/// Somebody who holds a record lock.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Locker {
    pub family: Family,
    pub owner: u64,
}

#[derive(Default)]
pub struct Handles {
    handles: FxHashMap<u64, Handle>,
    last_handle: u64,
    files: FxHashMap<InodeId, OpenFile>,
    /// When each inode was last changed, if no sync has covered that.
    unsynced: FxHashMap<InodeId, Instant>,
    /// Inodes whose next sync must fail, through whatever handle.
    lost: FxHashSet<InodeId>,
}

struct Handle {
    inode: InodeId,
    access: Access,
    /// Not open in this incarnation, and never will be.
    broken: bool,
    failures_reported: u64,
}

#[derive(Default)]
struct OpenFile {
    handles: usize,
    mappable: usize,
    write_back_failures: u64,
    last_failure: Option<Errno>,
    /// With the handles that they locked through.
    lockers: Vec<(u64, Locker)>,
    has_been_locked: bool,
}

impl Handles {
    pub fn add(&mut self, inode: InodeId, access: Access) -> u64 {
        let file = self.files.entry(inode).or_default();
        file.handles += 1;
        file.mappable += usize::from(access == Access::Both);
        let failures_reported = file.write_back_failures;
        self.last_handle += 1;
        let handle = Handle { inode, access, broken: false, failures_reported };
        self.handles.insert(self.last_handle, handle);
        self.last_handle
    }

    /// Returns the inode to close.
    pub fn remove(&mut self, handle: u64) -> Option<InodeId> {
        let Handle { inode, access, broken, .. } = self.handles.remove(&handle)?;
        let file = self.files.get_mut(&inode).expect("every handle is counted");
        file.handles -= 1;
        file.mappable -= usize::from(access == Access::Both);
        if file.handles == 0 {
            self.files.remove(&inode);
        }
        (!broken).then_some(inode)
    }

    pub fn close_all(&mut self) -> Vec<InodeId> {
        let handles: Vec<_> = self.handles.keys().copied().collect();
        handles.into_iter().filter_map(|handle| self.remove(handle)).collect()
    }

    pub fn add_locker(&mut self, handle: u64, locker: Locker) {
        let file = self.handles.get(&handle).and_then(|handle| self.files.get_mut(&handle.inode));
        if let Some(file) = file.filter(|file| !file.lockers.contains(&(handle, locker))) {
            file.lockers.push((handle, locker));
            file.has_been_locked = true;
        }
    }

    /// Returns it if it held any lock on the file.
    pub fn remove_locker(&mut self, inode: InodeId, locker: Locker) -> Option<Locker> {
        let lockers = &mut self.files.get_mut(&inode)?.lockers;
        lockers.extract_if(.., |(_, other)| *other == locker).last().map(|_| locker)
    }

    /// Removes and returns all who have locked through this handle.
    pub fn take_lockers(&mut self, inode: InodeId, handle: u64) -> Vec<Locker> {
        let all = self.files.get(&inode).map_or(&[][..], |file| &file.lockers);
        let mine: Vec<_> =
            all.iter().filter(|(through, _)| *through == handle).map(|it| it.1).collect();
        mine.into_iter().filter_map(|locker| self.remove_locker(inode, locker)).collect()
    }

    pub fn has_been_locked(&self, inode: InodeId) -> bool {
        self.files.get(&inode).is_some_and(|file| file.has_been_locked)
    }

    pub fn is_open(&self, inode: InodeId) -> bool {
        self.files.contains_key(&inode)
    }

    /// A mapping keeps its handle open, even after `close`.
    pub fn is_mappable(&self, inode: InodeId) -> bool {
        self.files.get(&inode).is_some_and(|file| file.mappable > 0)
    }

    pub fn check(&self, handle: u64) -> Result<(), Errno> {
        let broken = self.handles.get(&handle).is_some_and(|handle| handle.broken);
        if broken { Err(Errno::EIO) } else { Ok(()) }
    }

    /// As [`Self::check`], and reports a failed writeback once to each handle.
    pub fn check_writes(&mut self, handle: u64) -> Result<(), Errno> {
        self.check(handle)?;
        let Some(handle) = self.handles.get_mut(&handle) else { return Ok(()) };
        let file = &self.files[&handle.inode];
        let reported = std::mem::replace(&mut handle.failures_reported, file.write_back_failures);
        file.last_failure.filter(|_| reported < file.write_back_failures).map_or(Ok(()), Err)
    }

    pub fn write_back_failed(&mut self, inode: InodeId, error: Errno) {
        match self.files.get_mut(&inode) {
            Some(file) => {
                file.write_back_failures += 1;
                file.last_failure = Some(error);
            }
            None => drop(self.lost.insert(inode)),
        }
    }

    pub fn changed(&mut self, inode: InodeId) {
        self.unsynced.insert(inode, now());
    }

    pub fn synced(&mut self, inode: InodeId, sync_started: Instant) {
        if self.unsynced.get(&inode).is_some_and(|&changed| changed < sync_started) {
            self.unsynced.remove(&inode);
        }
    }

    pub fn report_loss(&mut self, inode: InodeId) -> Result<(), Errno> {
        if self.lost.remove(&inode) { Err(Errno::EIO) } else { Ok(()) }
    }

    pub fn sweep(&mut self) {
        let now = now();
        self.unsynced.retain(|_, changed| now - *changed < SURELY_DURABLE_AFTER);
        self.unsynced.shrink_to(4 * self.unsynced.len());
    }

    /// The last incarnation was fenced. Returns the handles to open again.
    pub fn survivors(&mut self) -> Vec<(u64, InodeId)> {
        let mut unreported = std::mem::take(&mut self.unsynced);
        let mut told = Vec::new();
        for handle in self.handles.values_mut() {
            if handle.access != Access::Read && unreported.contains_key(&handle.inode) {
                handle.broken = true;
                told.push(handle.inode);
            }
        }
        for inode in told {
            unreported.remove(&inode);
        }
        self.lost.extend(unreported.into_keys());
        let lockers = self.files.values_mut().flat_map(|file| std::mem::take(&mut file.lockers));
        for (handle, _) in lockers.collect::<Vec<_>>() {
            self.break_handle(handle);
        }
        let intact = self.handles.iter().filter(|(_, handle)| !handle.broken);
        intact.map(|(&number, handle)| (number, handle.inode)).collect()
    }

    pub fn break_handle(&mut self, handle: u64) {
        if let Some(handle) = self.handles.get_mut(&handle) {
            handle.broken = true;
        }
    }
}
