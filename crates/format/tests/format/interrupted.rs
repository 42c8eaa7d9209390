//! Cuts a job short at every point in turn.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use glockworks_disk::{Disk, DiskError, DiskFuture, Key, MemoryDisk, MemoryMedium};

/// Runs `job` on copies of `medium`, further each time, until it says that it finished. Shows
/// `judge` several of the states that a power cut could leave at each point.
pub fn at_every_point(
    medium: &MemoryMedium,
    job: impl Fn(&Rationed) -> bool,
    mut judge: impl FnMut(Rc<MemoryDisk>),
) {
    for requests in 0.. {
        let copy = medium.fork();
        let finished = job(&Rationed { disk: copy.open(), requests_left: Cell::new(requests) });
        for seed in 0..if copy.unflushed_sectors() == 0 { 1 } else { 3 } {
            let cut = copy.fork();
            cut.power_cut(u64::from(requests) * 3 + seed);
            judge(cut.open());
        }
        if finished {
            return;
        }
    }
}

/// Counts requests, and fails all after the last that it is allowed.
pub struct Rationed {
    pub disk: Rc<MemoryDisk>,
    pub requests_left: Cell<u32>,
}

impl Rationed {
    fn admit<T: 'static>(&self, request: impl FnOnce() -> DiskFuture<T>) -> DiskFuture<T> {
        match self.requests_left.get().checked_sub(1) {
            Some(left) => {
                self.requests_left.set(left);
                request()
            }
            None => Box::pin(std::future::ready(Err(DiskError::Fenced))),
        }
    }
}

impl Disk for Rationed {
    fn size_bytes(&self) -> u64 {
        self.disk.size_bytes()
    }
    fn sector_bytes(&self) -> usize {
        self.disk.sector_bytes()
    }
    fn read(&self, offset: u64, length: usize) -> DiskFuture<Bytes> {
        self.admit(|| self.disk.read(offset, length))
    }
    fn write(&self, offset: u64, data: Bytes) -> DiskFuture<()> {
        self.admit(|| self.disk.write(offset, data))
    }
    fn write_forced(&self, offset: u64, data: Bytes) -> DiskFuture<()> {
        self.admit(|| self.disk.write_forced(offset, data))
    }
    fn flush(&self) -> DiskFuture<()> {
        self.admit(|| self.disk.flush())
    }
    fn discard(&self, offset: u64, length: u64) -> DiskFuture<()> {
        self.admit(|| self.disk.discard(offset, length))
    }
    fn register(&self, key: Key) -> DiskFuture<()> {
        self.admit(|| self.disk.register(key))
    }
    fn preempt(&self, key: Key) -> DiskFuture<()> {
        self.admit(|| self.disk.preempt(key))
    }
    fn keys(&self) -> DiskFuture<Vec<Key>> {
        self.admit(|| self.disk.keys())
    }
    fn silent_for(&self) -> Duration {
        self.disk.silent_for()
    }
}
