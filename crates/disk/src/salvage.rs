//! A disk for a check or a repair, whose reads get past the sectors that it knows to have rotted.
//!
//! Metadata has checksums of its own, which decide what is kept. So a sector that is sound is not
//! lost when it is the disk's checksum that has rotted.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures::{StreamExt, TryStreamExt, stream};

use crate::bad_sectors::{DAMAGE, read_around, starts_with_damage};
use crate::{Disk, DiskError, DiskFuture, Headroom, Key, OnRot};

const RENEWALS_IN_FLIGHT: usize = 64;

#[derive(Clone)]
pub struct SalvagingDisk {
    disk: Rc<dyn Disk>,
    rotten: Rc<RefCell<BTreeSet<u64>>>,
    /// The sectors that could not be read, if those are taken for damaged.
    unreadable: Option<Rc<RefCell<BTreeSet<u64>>>>,
}

impl SalvagingDisk {
    pub fn new(disk: Rc<dyn Disk>) -> Self {
        Self { disk, rotten: Rc::default(), unreadable: None }
    }

    /// This one also gives damage in place of a sector that the disk cannot read at all. A repair
    /// through it writes over that sector, though the disk might have given it later.
    pub fn past_bad_sectors(disk: Rc<dyn Disk>) -> Self {
        Self { unreadable: Some(Rc::default()), ..Self::new(disk) }
    }

    pub fn rotten(&self) -> Vec<u64> {
        self.rotten.borrow().iter().copied().collect()
    }

    pub fn unreadable(&self) -> Vec<u64> {
        self.unreadable.iter().flat_map(|it| it.borrow().clone()).collect()
    }

    /// Each sector as it is, whatever the disk's checksums say of it.
    async fn salvage(&self, offset: u64, length: usize) -> Result<Bytes, DiskError> {
        let failure = match self.disk.read_despite(offset, length, OnRot::Salvage).await {
            Err(failure @ DiskError::Failed(_)) => failure,
            outcome => return outcome,
        };
        let Some(unreadable) = &self.unreadable else { return Err(failure) };
        let (disk, sector_bytes) = (&*self.disk, self.disk.sector_bytes());
        let give_up = async |address| {
            unreadable.borrow_mut().insert(address);
            Ok(vec![DAMAGE; sector_bytes].into())
        };
        let mut bytes = BytesMut::from(read_around(disk, offset, length, give_up).await?);
        for (address, sector) in
            (offset..).step_by(sector_bytes).zip(bytes.chunks_mut(sector_bytes))
        {
            if starts_with_damage(sector) && !unreadable.borrow().contains(&address) {
                self.rotten.borrow_mut().insert(address);
                let found = disk.read_despite(address, sector_bytes, OnRot::Salvage).await?;
                sector.copy_from_slice(&found);
            }
        }
        Ok(bytes.freeze())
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
        let this = self.clone();
        Box::pin(async move {
            match read.await {
                Err(DiskError::Failed(_)) => {}
                outcome => return outcome,
            }
            let marked = match this.disk.read_sealed(offset, length).await {
                Err(DiskError::Failed(_)) if this.unreadable.is_some() => Bytes::new(),
                outcome => outcome?,
            };
            let sector_bytes = this.disk.sector_bytes();
            let sectors = (offset..).step_by(sector_bytes).zip(marked.chunks(sector_bytes));
            let marked = sectors.filter(|(_, sector)| starts_with_damage(sector));
            this.rotten.borrow_mut().extend(marked.map(|(address, _)| address));
            this.salvage(offset, length).await
        })
    }

    fn read_despite(&self, offset: u64, length: usize, on_rot: OnRot) -> DiskFuture<Bytes> {
        match on_rot {
            OnRot::Fail | OnRot::Mark | OnRot::Seek => self.read(offset, length),
            OnRot::Salvage if self.unreadable.is_none() => {
                self.disk.read_despite(offset, length, on_rot)
            }
            OnRot::Salvage => self.read(offset, length),
        }
    }

    fn salvaged(&self) -> Vec<u64> {
        let mut all = [self.rotten(), self.unreadable()].concat();
        all.sort_unstable();
        all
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
