//! A disk for a check or a repair, whose reads get past the sectors that it knows to have rotted.
//!
//! Metadata has checksums of its own, which decide what is kept. So a sector that is sound is not
//! lost when it is the disk's checksum that has rotted.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};

use crate::bad_sectors::starts_with_damage;
use crate::{Disk, DiskError, DiskFuture, Headroom, Key, OnRot};

const RENEWALS_IN_FLIGHT: usize = 64;

pub struct SalvagingDisk {
    disk: Rc<dyn Disk>,
    rotten: Rc<RefCell<BTreeSet<u64>>>,
}

impl SalvagingDisk {
    pub fn new(disk: Rc<dyn Disk>) -> Self {
        Self { disk, rotten: Rc::default() }
    }
}

/// Writes each of the sectors back as it is, so that the disk takes it for sound. Nothing else may
/// be writing them, and they must have checksums of their own, or hold nothing.
pub async fn renew(disk: &dyn Disk, sectors: &[u64]) -> Result<(), DiskError> {
    let renew = async |&address: &u64| {
        let sector = disk.read_despite(address, disk.sector_bytes(), OnRot::Salvage).await?;
        disk.write_forced(address, sector).await
    };
    stream::iter(sectors).map(renew).buffer_unordered(RENEWALS_IN_FLIGHT).try_collect().await
}

impl Disk for SalvagingDisk {
    fn read(&self, offset: u64, length: usize) -> DiskFuture<Bytes> {
        let read = self.disk.read(offset, length);
        let (disk, rotten) = (Rc::clone(&self.disk), Rc::clone(&self.rotten));
        Box::pin(async move {
            match read.await {
                Err(DiskError::Failed(_)) => {}
                outcome => return outcome,
            }
            let (marked, sector_bytes) =
                (disk.read_sealed(offset, length).await?, disk.sector_bytes());
            let sectors = (offset..).step_by(sector_bytes).zip(marked.chunks(sector_bytes));
            let marked = sectors.filter(|(_, sector)| starts_with_damage(sector));
            rotten.borrow_mut().extend(marked.map(|(address, _)| address));
            disk.read_despite(offset, length, OnRot::Salvage).await
        })
    }

    fn read_despite(&self, offset: u64, length: usize, on_rot: OnRot) -> DiskFuture<Bytes> {
        match on_rot {
            OnRot::Fail | OnRot::Mark => self.read(offset, length),
            OnRot::Salvage => self.disk.read_despite(offset, length, on_rot),
        }
    }

    fn salvaged(&self) -> Vec<u64> {
        self.rotten.borrow().iter().copied().collect()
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
}
