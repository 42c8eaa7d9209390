//! Reading a block that a write covers only part of. What the write replaces may have rotted.

use std::ops::{BitOr, Range};
use std::rc::Rc;

use bytes::{Bytes, BytesMut};
use futures::FutureExt;
use futures::future::{LocalBoxFuture, Shared, join_all};
use glockworks_disk::{Disk, DiskError};

use super::BLOCK;

const SECTOR: usize = BLOCK / u8::BITS as usize;

/// Some of a block's eighths.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Sectors(u8);

impl Sectors {
    const NONE: Self = Self(0);
    pub(crate) const ALL: Self = Self(u8::MAX);

    pub(crate) fn touching(bytes: Range<usize>) -> Self {
        if bytes.is_empty() {
            return Self::NONE;
        }
        Self((bytes.start / SECTOR..bytes.end.div_ceil(SECTOR)).map(|index| 1 << index).sum())
    }
}

impl BitOr for Sectors {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

#[derive(Clone)]
pub(super) struct Loaded {
    page: Bytes,
    unread: Sectors,
}

pub(super) type Loading = Shared<LocalBoxFuture<'static, Result<Loaded, DiskError>>>;

impl Loaded {
    pub(super) fn whole(page: Bytes) -> Self {
        Self { page, unread: Sectors::NONE }
    }

    /// The block, if all that is `needed` of it could be read.
    pub(super) fn with(&self, needed: Sectors) -> Option<&Bytes> {
        (self.unread.0 & needed.0 == 0).then_some(&self.page)
    }
}

/// Fails only if a sector that is `needed` cannot be read.
pub(super) fn load(disk: Rc<dyn Disk>, address: u64, needed: Sectors) -> Loading {
    let whole = disk.read(address, BLOCK);
    let load = async move {
        let size = disk.sector_bytes();
        match whole.await {
            Err(DiskError::Failed(_)) if needed != Sectors::ALL && size < BLOCK => {}
            // A copy, since the disk's answer may keep a larger buffer alive.
            outcome => return Ok(Loaded::whole(Bytes::copy_from_slice(&outcome?))),
        }
        let (mut page, mut unread) = (BytesMut::zeroed(BLOCK), Sectors::NONE);
        let starts = (0..BLOCK).step_by(size);
        let reads = starts.clone().map(|start| disk.read(address + start as u64, size));
        for (start, outcome) in starts.zip(join_all(reads).await) {
            let sector = Sectors::touching(start..start + size);
            match outcome {
                Err(DiskError::Failed(_)) if sector.0 & needed.0 == 0 => unread = unread | sector,
                outcome => page[start..start + size].copy_from_slice(&outcome?),
            }
        }
        Ok(Loaded { page: page.freeze(), unread })
    };
    load.boxed_local().shared()
}
