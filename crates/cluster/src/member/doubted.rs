//! A device whose answers are believed only once [`Hindsight`] has found that it has not gone back.
//!
//! When an array fails over, the reads that were waiting are answered by the replica, before any
//! renewal can notice it. So each read is followed by the same check as precedes a renewal,
//! unless it brings a stamp that has passed one already.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use glockworks_disk::{Disk, DiskError, DiskFuture, Headroom, Key, OnRot, Stamped};
use glockworks_runtime::now;

use super::Hindsight;
use crate::Era;

/// It is for the member's owner. The member itself watches the link, on the handle beneath.
#[derive(Clone)]
pub(super) struct DoubtedDisk {
    pub disk: Rc<dyn Disk>,
    pub hindsight: Rc<Hindsight>,
    pub era: Era,
    pub slots: u32,
}

impl Disk for DoubtedDisk {
    fn read(&self, offset: u64, length: usize) -> DiskFuture<Bytes> {
        self.read_despite(offset, length, OnRot::Fail)
    }

    fn read_despite(&self, offset: u64, length: usize, on_rot: OnRot) -> DiskFuture<Bytes> {
        let (read, Self { disk, hindsight, era, slots }) =
            (self.disk.read_stamped(offset, length, on_rot), self.clone());
        Box::pin(async move {
            let Stamped { bytes, stamp } = read.await?;
            if stamp.is_some_and(|it| hindsight.trusts(it, now())) {
                return Ok(bytes);
            }
            // The next renewal ends the member, and says why.
            if hindsight.has_gone_back(&*disk, era, slots).await? {
                return Err(DiskError::Fenced);
            }
            stamp.into_iter().for_each(|it| hindsight.note_passed(it));
            Ok(bytes)
        })
    }

    fn size_bytes(&self) -> u64 {
        self.disk.size_bytes()
    }

    fn sector_bytes(&self) -> usize {
        self.disk.sector_bytes()
    }

    fn write(&self, offset: u64, data: Bytes) -> DiskFuture<()> {
        self.disk.write(offset, data)
    }

    fn write_forced(&self, offset: u64, data: Bytes) -> DiskFuture<()> {
        self.disk.write_forced(offset, data)
    }

    fn submit_together(&self, submit: &mut dyn FnMut()) {
        self.disk.submit_together(submit);
    }

    fn flush(&self) -> DiskFuture<()> {
        self.disk.flush()
    }

    fn discard(&self, offset: u64, length: u64) -> DiskFuture<()> {
        self.disk.discard(offset, length)
    }

    fn headroom(&self, taken_bytes: u64) -> DiskFuture<Option<Headroom>> {
        self.disk.headroom(taken_bytes)
    }

    fn register(&self, key: Key) -> DiskFuture<()> {
        self.disk.register(key)
    }

    fn preempt(&self, key: Key) -> DiskFuture<()> {
        self.disk.preempt(key)
    }

    fn keys(&self) -> DiskFuture<Vec<Key>> {
        self.disk.keys()
    }

    fn silent_for(&self) -> Duration {
        self.disk.silent_for()
    }

    fn is_reconnecting(&self) -> bool {
        self.disk.is_reconnecting()
    }

    fn is_broken(&self) -> bool {
        self.disk.is_broken()
    }
}
