//! A handle whose changes can be held back for a while, so that a snapshot is of one instant.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{Shared, join_all};
use glockworks_runtime::{Instant, now};
use tokio::sync::oneshot;

use crate::{Disk, DiskError, DiskFuture, Headroom, Key, OnRot, Stamped, Steps};

pub struct HoldableDisk {
    disk: Rc<dyn Disk>,
    holds: Cell<u32>,
    /// Changes that may be on their way. Their callers need not be polling them.
    submitted: RefCell<VecDeque<Shared<DiskFuture<()>>>>,
    deferred: RefCell<Vec<Deferred>>,
}

struct Deferred {
    since: Instant,
    changes: Vec<Range<u64>>,
    submit: Box<dyn FnOnce(&HoldableDisk)>,
}

/// When the last of these is dropped, the requests that have gathered are submitted in their order.
pub struct Held<'a>(&'a HoldableDisk);

impl HoldableDisk {
    pub fn new(disk: Rc<dyn Disk>) -> Self {
        let (holds, submitted, deferred) = Default::default();
        Self { disk, holds, submitted, deferred }
    }

    /// Returns when every earlier change is durable. Reads go on, unless they overlap a change that waits.
    pub async fn hold(&self) -> Result<Held<'_>, DiskError> {
        self.holds.update(|count| count + 1);
        let (held, submitted) = (Held(self), self.submitted.borrow().clone());
        // Their callers hear of any failure.
        join_all(submitted).await;
        self.disk.flush().await.map(|()| held)
    }

    fn change(
        &self,
        ranges: impl IntoIterator<Item = Range<u64>>,
        request: impl FnOnce(&dyn Disk) -> DiskFuture<()> + 'static,
    ) -> DiskFuture<()> {
        let submit = |this: &Self| -> DiskFuture<()> {
            let (change, mut submitted) = (request(&*this.disk).shared(), this.submitted.take());
            while submitted.front().is_some_and(|oldest| oldest.clone().now_or_never().is_some()) {
                submitted.pop_front();
            }
            submitted.push_back(change.clone());
            this.submitted.replace(submitted);
            Box::pin(change)
        };
        if self.holds.get() == 0 {
            submit(self)
        } else {
            self.defer(Vec::from_iter(ranges), submit)
        }
    }

    fn defer<T: 'static>(
        &self,
        changes: Vec<Range<u64>>,
        submit: impl FnOnce(&Self) -> DiskFuture<T> + 'static,
    ) -> DiskFuture<T> {
        let (sender, request) = oneshot::channel();
        let submit = Box::new(move |this: &Self| drop(sender.send(submit(this))));
        self.deferred.borrow_mut().push(Deferred { since: now(), changes, submit });
        Box::pin(async move { request.await.expect("a hold ends before its disk").await })
    }

    fn after_deferred_changes<T: 'static>(
        &self,
        range: Range<u64>,
        read: impl FnOnce(&dyn Disk) -> DiskFuture<T> + 'static,
    ) -> DiskFuture<T> {
        match self.has_deferred_change(range) {
            true => self.defer(Vec::new(), |this| read(&*this.disk)),
            false => read(&*self.disk),
        }
    }

    fn has_deferred_change(&self, range: Range<u64>) -> bool {
        let deferred = self.deferred.borrow();
        let mut changes = deferred.iter().flat_map(|request| &request.changes);
        changes.any(|change| change.start < range.end && range.start < change.end)
    }
}

impl Drop for Held<'_> {
    fn drop(&mut self) {
        self.0.holds.update(|count| count - 1);
        if self.0.holds.get() == 0 {
            self.0.deferred.take().into_iter().for_each(|request| (request.submit)(self.0));
        }
    }
}

fn bytes_at(offset: u64, length: usize) -> Range<u64> {
    offset..offset.saturating_add(length as u64)
}

impl Disk for HoldableDisk {
    fn read(&self, offset: u64, length: usize) -> DiskFuture<Bytes> {
        self.read_despite(offset, length, OnRot::Fail)
    }

    fn read_despite(&self, offset: u64, length: usize, on_rot: OnRot) -> DiskFuture<Bytes> {
        let range = bytes_at(offset, length);
        self.after_deferred_changes(range, move |disk| disk.read_despite(offset, length, on_rot))
    }

    fn read_stamped(&self, offset: u64, length: usize, on_rot: OnRot) -> DiskFuture<Stamped> {
        let range = bytes_at(offset, length);
        self.after_deferred_changes(range, move |disk| disk.read_stamped(offset, length, on_rot))
    }

    fn submit_together(&self, submit: &mut dyn FnMut()) {
        self.disk.submit_together(submit);
    }

    fn write(&self, offset: u64, data: Bytes) -> DiskFuture<()> {
        self.change(Some(bytes_at(offset, data.len())), move |disk| disk.write(offset, data))
    }

    fn write_forced(&self, offset: u64, data: Bytes) -> DiskFuture<()> {
        self.change(Some(bytes_at(offset, data.len())), move |disk| disk.write_forced(offset, data))
    }

    fn discard(&self, offset: u64, length: u64) -> DiskFuture<()> {
        self.change(Some(bytes_at(offset, length as usize)), move |disk| {
            disk.discard(offset, length)
        })
    }

    fn write_in_steps(&self, steps: Rc<Steps>) -> DiskFuture<()> {
        self.change(Rc::clone(&steps).ranges(), move |disk| disk.write_in_steps(steps))
    }

    /// A hold counts as the disk's silence, so that nobody is blamed for what it delays.
    fn silent_for(&self) -> Duration {
        let deferred_for = self.deferred.borrow().first().map(|request| request.since.elapsed());
        self.disk.silent_for().max(deferred_for.unwrap_or_default())
    }

    fn size_bytes(&self) -> u64 {
        self.disk.size_bytes()
    }

    fn sector_bytes(&self) -> usize {
        self.disk.sector_bytes()
    }

    fn flush(&self) -> DiskFuture<()> {
        self.disk.flush()
    }

    fn writes_in_steps(&self) -> bool {
        self.disk.writes_in_steps()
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

    fn bytes_moved(&self) -> u64 {
        self.disk.bytes_moved()
    }

    fn bytes_open(&self) -> u64 {
        self.disk.bytes_open()
    }

    fn is_reconnecting(&self) -> bool {
        self.disk.is_reconnecting()
    }

    fn is_broken(&self) -> bool {
        self.disk.is_broken()
    }
}

#[cfg(test)]
mod tests {
    use glockworks_runtime::block_on;

    use super::*;
    use crate::MemoryDisk;

    #[test]
    fn requests_keep_their_order_until_the_last_hold_ends() {
        block_on(async {
            let beneath = MemoryDisk::new(1 << 20);
            let (disk, sector) =
                (HoldableDisk::new(beneath.clone()), |it| Bytes::from(vec![it; 512]));
            disk.write(0, sector(1)).await.unwrap();
            let (first, second) = (disk.hold().await.unwrap(), disk.hold().await.unwrap());
            drop(disk.write(0, sector(2)));
            let (between, last) = (disk.read(0, 512), disk.write_forced(0, sector(3)));
            assert_eq!(disk.read(512, 512).await.unwrap(), sector(0));
            drop(first);
            assert_eq!(beneath.read(0, 512).await.unwrap(), sector(1));
            drop(second);
            assert_eq!(beneath.read(0, 512).await.unwrap(), sector(3));
            assert_eq!((between.await.unwrap(), last.await), (sector(2), Ok(())));
        });
    }
}
