//! Gives a copy of a volume, such as a snapshot, to another cluster.

use bytes::Bytes;
use glockworks_disk::Disk;
use glockworks_disk::extents::split;

use crate::journal::journals_in_use;
use crate::superblock::Condition;
use crate::volume::write_durably;
use crate::{CLUSTER_AREA, SuperblockError, VolumeError, replay, superblock};

const ZEROS_BYTES: u64 = 256 << 10;

#[derive(Debug)]
#[must_use]
pub enum Adopted {
    Usable,
    /// Only its own cluster may repair a volume. No node can mount this one until then.
    ForRepair(VolumeError),
}

/// Nothing else may be using the disk. It can be cut short, and run again.
///
/// The ledger goes too. It names members that are still at work on the original, and the new
/// cluster would have their machines' power cut. Only `date` is left in its first sector.
pub async fn adopt(
    disk: &dyn Disk,
    cluster_id: u128,
    date: Option<Bytes>,
) -> Result<Adopted, VolumeError> {
    let (mut geometry, found) = superblock::read(disk).await??;
    let (condition, adopted) = match replay_all(disk).await {
        Ok(()) => (found, Adopted::Usable),
        Err(why @ VolumeError::Damaged(_)) => (Condition::UnderRepair, Adopted::ForRepair(why)),
        Err(why @ VolumeError::Superblock(SuperblockError::UnderRepair)) => {
            (found, Adopted::ForRepair(why))
        }
        Err(error) => return Err(error),
    };
    let zeros = Bytes::from(vec![0; ZEROS_BYTES as usize]);
    let blank = |part: std::ops::Range<u64>| (part.start, zeros.slice(..part.count()));
    let rest = CLUSTER_AREA.start + date.as_ref().map_or(0, Bytes::len) as u64..CLUSTER_AREA.end;
    write_durably(disk, date.map(|sector| (CLUSTER_AREA.start, sector))).await?;
    write_durably(disk, split(rest, ZEROS_BYTES).map(blank)).await?;
    geometry.cluster_id = cluster_id;
    superblock::write(disk, geometry.superblock_in(condition)).await?;
    Ok(adopted)
}

async fn replay_all(disk: &dyn Disk) -> Result<(), VolumeError> {
    for slot in journals_in_use(disk).await? {
        replay(disk, slot).await?;
    }
    Ok(())
}

/// Whose the volume is, even if it is under repair.
pub async fn read_cluster_id(disk: &dyn Disk) -> Result<u128, VolumeError> {
    Ok(superblock::read(disk).await??.0.cluster_id)
}
