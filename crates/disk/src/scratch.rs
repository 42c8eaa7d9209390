//! A disk whose changes stay in memory, laid over one that is only read. A snapshot is mounted on it.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::TryFutureExt;
use futures::future::{ready, try_join_all};

use crate::extents::{Content, Extent, ExtentMap};
use crate::interface::check_range;
use crate::{Disk, DiskFuture, Key, MemoryMedium, OnRot};

/// What all the handles share.
pub struct Scratch {
    base: Rc<dyn Disk>,
    changes: RefCell<ExtentMap>,
    /// Keeps only the keys.
    reservations: MemoryMedium,
}

impl Scratch {
    pub fn over(base: Rc<dyn Disk>) -> Rc<Self> {
        let reservations = MemoryMedium::new(base.size_bytes(), base.sector_bytes());
        Rc::new(Self { base, changes: RefCell::default(), reservations })
    }

    /// A new handle, without a key. A change takes effect at once, so a fence has none to stop.
    pub fn open(self: &Rc<Self>) -> Rc<dyn Disk> {
        Rc::new(ScratchDisk { scratch: Rc::clone(self), keys: self.reservations.open() })
    }
}

struct ScratchDisk {
    scratch: Rc<Scratch>,
    keys: Rc<dyn Disk>,
}

impl ScratchDisk {
    fn change(&self, offset: u64, content: Content) -> DiskFuture<()> {
        let checked = check_range(offset, content.length(), self.size_bytes(), self.sector_bytes());
        let insert =
            |()| self.scratch.changes.borrow_mut().insert(Extent { offset, content, tag: 0 });
        Box::pin(ready(checked.map(insert)))
    }
}

impl Disk for ScratchDisk {
    fn size_bytes(&self) -> u64 {
        self.scratch.base.size_bytes()
    }

    fn sector_bytes(&self) -> usize {
        self.scratch.base.sector_bytes()
    }

    fn read(&self, offset: u64, length: usize) -> DiskFuture<Bytes> {
        self.read_despite(offset, length, OnRot::Fail)
    }

    fn read_despite(&self, offset: u64, length: usize, on_rot: OnRot) -> DiskFuture<Bytes> {
        let (base, end) = (&self.scratch.base, offset.saturating_add(length as u64));
        let changed = Vec::from_iter(self.scratch.changes.borrow().within(offset..end));
        if changed.is_empty() {
            return base.read_despite(offset, length, on_rot);
        }
        // Only the gaps are read, so that the lease does not wait for the disk beneath.
        let starts = [offset].into_iter().chain(changed.iter().map(|extent| extent.range().end));
        let gaps = starts.zip(changed.iter().map(|extent| extent.offset).chain([end]));
        let reads = gaps.filter(|(start, end)| start < end).map(|(start, end)| {
            let read = base.read_despite(start, (end - start) as usize, on_rot);
            read.map_ok(move |data| Extent { offset: start, content: Content::Data(data), tag: 0 })
        });
        Box::pin(try_join_all(Vec::from_iter(reads)).map_ok(move |unchanged| {
            let mut bytes = vec![0; length];
            unchanged.iter().chain(&changed).for_each(|part| part.copy_into(offset, &mut bytes));
            bytes.into()
        }))
    }

    fn write(&self, offset: u64, data: Bytes) -> DiskFuture<()> {
        self.change(offset, Content::Data(data))
    }

    fn write_forced(&self, offset: u64, data: Bytes) -> DiskFuture<()> {
        self.write(offset, data)
    }

    fn flush(&self) -> DiskFuture<()> {
        self.keys.flush()
    }

    fn discard(&self, offset: u64, length: u64) -> DiskFuture<()> {
        self.change(offset, Content::Zeros(length))
    }

    fn register(&self, key: Key) -> DiskFuture<()> {
        self.keys.register(key)
    }

    fn preempt(&self, key: Key) -> DiskFuture<()> {
        self.keys.preempt(key)
    }

    fn keys(&self) -> DiskFuture<Vec<Key>> {
        self.keys.keys()
    }

    fn silent_for(&self) -> Duration {
        self.scratch.base.silent_for()
    }
}

#[cfg(test)]
mod tests {
    use glockworks_runtime::block_on;

    use super::*;
    use crate::MemoryDisk;

    #[test]
    fn a_read_joins_changes_with_what_lies_beneath_and_that_never_changes() {
        let sectors = |values: &[u8]| Bytes::from_iter(values.iter().flat_map(|&it| [it; 512]));
        block_on(async {
            let base = MemoryDisk::new(1 << 20);
            base.write(0, sectors(&[1, 2, 3, 4, 5, 6])).await.unwrap();
            let scratch = Scratch::over(base.clone());
            scratch.open().write(0, sectors(&[7, 8])).await.unwrap();
            scratch.open().discard(3 * 512, 512).await.unwrap();
            assert_eq!(scratch.open().read(512, 5 * 512).await, Ok(sectors(&[8, 3, 0, 5, 6])));
            assert_eq!(base.read(0, 6 * 512).await, Ok(sectors(&[1, 2, 3, 4, 5, 6])));
        });
    }
}
