//! Reading past sectors that the disk cannot read.
//!
//! A disk fails the whole of a read for one bad sector, and says the same when it has failed
//! altogether. So a sector counts as bad only if it fails again after another has been read.
//! That is no proof, since a cache may have answered, so a caller must not remember the verdict.

use std::cell::Cell;

use bytes::{Bytes, BytesMut};

use crate::{Disk, DiskError, OnRot};

/// More than this in one read is taken for a failure of the disk.
const MOST_BAD_BYTES: usize = 64 << 10;
/// A sector that is taken for damaged has nothing to stand in for it, so that is only for one block.
const MOST_DAMAGED_BYTES: usize = 4096;
/// Not zero, which would look like a sector that was never written.
pub const DAMAGE: u8 = 0xEE;

/// Whether the first sector of `bytes` is the disk's word that it has lost what was there.
pub fn starts_with_damage(bytes: &[u8]) -> bool {
    bytes.starts_with(&[DAMAGE; crate::nbd::SECTOR_BYTES])
}

/// Reads the range, with what `instead` gives for the address of each bad sector.
pub async fn read_around(
    disk: &dyn Disk,
    offset: u64,
    length: usize,
    instead: impl AsyncFn(u64) -> Result<Bytes, DiskError>,
) -> Result<Bytes, DiskError> {
    let failure = match disk.read_sealed(offset, length).await {
        Err(failure @ DiskError::Failed(_)) => failure,
        outcome => return outcome,
    };
    let (sector_bytes, mut found, mut bad_bytes) = (disk.sector_bytes(), BytesMut::new(), 0);
    let mut piece = length;
    while found.len() < length {
        disk.read_sealed(0, sector_bytes).await?;
        let address = offset + found.len() as u64;
        match disk.read_sealed(address, piece).await {
            Ok(bytes) => found.extend_from_slice(&bytes),
            Err(DiskError::Failed(_)) if piece > sector_bytes => {
                piece = (piece / 2).next_multiple_of(sector_bytes);
                continue;
            }
            Err(DiskError::Failed(_)) if bad_bytes < MOST_BAD_BYTES => {
                tracing::error!(address, "a sector cannot be read; mend or replace the disk");
                bad_bytes += sector_bytes;
                found.extend_from_slice(&instead(address).await?);
            }
            Err(DiskError::Failed(_)) => return Err(failure),
            Err(error) => return Err(error),
        }
        piece = (piece * 2).min(length - found.len());
    }
    Ok(found.freeze())
}

/// For sectors that have checksums: each bad one comes with bytes that fail its checksum.
pub async fn read_as_damaged(
    disk: &dyn Disk,
    offset: u64,
    length: usize,
) -> Result<Bytes, DiskError> {
    let damaged_bytes = Cell::new(0);
    let damage = async |address| {
        damaged_bytes.update(|bytes| bytes + disk.sector_bytes());
        match damaged_bytes.get() <= MOST_DAMAGED_BYTES {
            true => Ok(vec![DAMAGE; disk.sector_bytes()].into()),
            false => disk.read_sealed(address, disk.sector_bytes()).await,
        }
    };
    read_around(disk, offset, length, damage).await
}

/// Call after a read of the range has failed. Says whether the disk works, and still fails that one.
pub async fn has_bad_sector(disk: &dyn Disk, offset: u64, length: usize) -> bool {
    let works = disk.read_sealed(offset, length).await.is_ok()
        || disk.read_despite(0, disk.sector_bytes(), OnRot::Seek).await.is_ok();
    works && matches!(disk.read(offset, length).await, Err(DiskError::Failed(_)))
}
