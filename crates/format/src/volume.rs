//! Finding the volume on a disk, and writing to it from outside any journal.

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use glockworks_disk::{Disk, DiskError};

use crate::{Damage, Geometry, SuperblockError, superblock};

const WRITES_IN_FLIGHT: usize = 64;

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
    #[error(
        "{holder} has not finished with the disk, which cannot fence it; make sure that it has ended \
         or its machine is off, and then run that command again with --fence-crashed"
    )]
    Claimed { holder: String },
    #[error(
        "another repair or format began beside this one, which has changed nothing; when both have \
         ended, run one of them again with --fence-crashed"
    )]
    ToolsCollided,
    #[error(
        "the volume was once larger, and files may lie past its end; if `glockworks fsck` finds it \
         clean, as after a restore, add --wipe-old-groups; otherwise add --keep-old-groups, and \
         then repair it"
    )]
    WasLarger,
}

/// What the superblock says, or its copy if it is damaged.
pub async fn read_superblock(
    disk: &dyn Disk,
) -> Result<Result<Geometry, SuperblockError>, DiskError> {
    Ok(superblock::read(disk).await?.and_then(|(geometry, condition)| condition.admit(geometry)))
}

/// Reads the superblock, and checks that this program and this disk can serve the volume.
pub async fn read_geometry(disk: &dyn Disk) -> Result<Geometry, VolumeError> {
    let geometry = read_superblock(disk).await??;
    let (mut disk_bytes, sector_bytes) = (disk.size_bytes(), disk.sector_bytes());
    if geometry.volume_bytes() > disk_bytes {
        // Both may have grown since the handle was opened.
        match disk.read_sealed(geometry.volume_bytes() - sector_bytes as u64, sector_bytes).await {
            Ok(_) => disk_bytes = geometry.volume_bytes(),
            Err(DiskError::OutOfRange { .. }) => {}
            Err(error) => return Err(error.into()),
        }
    }
    geometry.fits(disk_bytes, sector_bytes as u32)?;
    Ok(geometry)
}

/// Refuses the volume of another cluster, whose nodes take locks that this one knows nothing of.
/// So it does one that may be another program's by now, or a later release's. A superblock that cannot be read names none.
pub async fn check_cluster(disk: &dyn Disk, ours: u128) -> Result<(), VolumeError> {
    match superblock::read(disk).await?.map(|(geometry, _)| geometry.cluster_id) {
        Ok(theirs) if theirs != ours => Err(SuperblockError::OtherCluster { ours, theirs }.into()),
        Err(error @ (SuperblockError::Overwritten | SuperblockError::UnknownFeatures(_))) => {
            Err(error.into())
        }
        Ok(_) | Err(_) => Ok(()),
    }
}

/// Takes addresses and bytes. If it is cut short, any of the sectors may have been written.
pub(crate) async fn write_durably(
    disk: &dyn Disk,
    writes: impl IntoIterator<Item = (u64, Bytes)>,
) -> Result<(), DiskError> {
    stream::iter(writes)
        .map(|(address, bytes)| disk.write(address, bytes))
        .buffer_unordered(WRITES_IN_FLIGHT)
        .try_collect::<()>()
        .await?;
    disk.flush().await
}
