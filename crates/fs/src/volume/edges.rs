//! Reading a block that a write covers only part of. What the write replaces may have rotted.

use std::ops::Range;
use std::rc::Rc;

use bytes::{Bytes, BytesMut};
use futures::FutureExt;
use futures::future::{LocalBoxFuture, Shared, join_all};
use glockworks_disk::bad_sectors::has_bad_sector;
use glockworks_disk::{Disk, DiskError};

use super::BLOCK;

const SECTOR: usize = BLOCK / u8::BITS as usize;

/// A bit for each of a block's eighths that `bytes` touch.
fn sectors(bytes: Range<usize>) -> u8 {
    if bytes.is_empty() {
        return 0;
    }
    (bytes.start / SECTOR..bytes.end.div_ceil(SECTOR)).map(|index| 1 << index).sum()
}

#[derive(Clone)]
pub(super) struct Loaded {
    /// Unchecked, and with zeros for the sectors that the disk cannot read.
    pub(super) page: Bytes,
    unread: u8,
}

pub(super) type Loading = Shared<LocalBoxFuture<'static, Result<Loaded, DiskError>>>;

impl Loaded {
    pub(super) fn whole(page: Bytes) -> Self {
        Self { page, unread: 0 }
    }

    /// Whether all of `bytes` could be read.
    pub(super) fn has(&self, bytes: Range<usize>) -> bool {
        self.unread & sectors(bytes) == 0
    }
}

/// A bad sector does not fail it.
pub(super) fn load(disk: Rc<dyn Disk>, address: u64) -> Loading {
    let whole = disk.read(address, BLOCK);
    let load = async move {
        match whole.await {
            Err(DiskError::Failed(_)) if has_bad_sector(&*disk, address, BLOCK).await => {}
            // A copy, since the disk's answer may keep a larger buffer alive.
            outcome => return Ok(Loaded::whole(Bytes::copy_from_slice(&outcome?))),
        }
        let (mut page, mut unread, size) = (BytesMut::zeroed(BLOCK), 0, disk.sector_bytes());
        let starts = (0..BLOCK).step_by(size);
        let reads = starts.clone().map(|start| disk.read(address + start as u64, size));
        for (start, outcome) in starts.zip(join_all(reads).await) {
            match outcome {
                Err(DiskError::Failed(_)) => unread |= sectors(start..start + size),
                outcome => page[start..start + size].copy_from_slice(&outcome?),
            }
        }
        Ok(Loaded { page: page.freeze(), unread })
    };
    load.boxed_local().shared()
}
