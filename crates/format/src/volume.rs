//! Finding the volume on a disk.

use glockworks_disk::{Disk, DiskError};

use crate::{Damage, Geometry, SUPERBLOCK_BYTES, SuperblockError};

#[derive(Debug, thiserror::Error)]
pub enum VolumeError {
    #[error(transparent)]
    Disk(#[from] DiskError),
    #[error(transparent)]
    Superblock(#[from] SuperblockError),
    #[error("damaged {0}; run `glockworks fsck`")]
    Damaged(#[from] Damage),
    #[error("the volume has no slot {slot}, only {slots}; check that it is the right disk")]
    NoSuchSlot { slot: u32, slots: u32 },
}

/// Reads the superblock, and checks that this program and this disk can serve the volume.
pub async fn read_geometry(disk: &dyn Disk) -> Result<Geometry, VolumeError> {
    let geometry = Geometry::from_superblock(&disk.read(0, SUPERBLOCK_BYTES).await?)?;
    geometry.fits(disk.size_bytes(), disk.sector_bytes() as u32)?;
    Ok(geometry)
}
