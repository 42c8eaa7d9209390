//! Gives a copy of a volume, such as a snapshot, to another cluster.

use bytes::Bytes;
use glockworks_disk::Disk;
use glockworks_disk::extents::split;

use crate::journal::journals_in_use;
use crate::volume::write_durably;
use crate::{CLUSTER_AREA, VolumeError, read_geometry, replay, superblock};

const ZEROS_BYTES: u64 = 256 << 10;

/// Nothing else may be using the disk. It can be cut short, and run again.
///
/// The ledger goes too. It names members that are still at work on the original, and the new
/// cluster would have their machines' power cut.
pub async fn adopt(disk: &dyn Disk, cluster_id: u128) -> Result<(), VolumeError> {
    let mut geometry = read_geometry(disk).await?;
    for slot in journals_in_use(disk).await? {
        replay(disk, slot).await?;
    }
    let zeros = Bytes::from(vec![0; ZEROS_BYTES as usize]);
    let blank = |part: std::ops::Range<u64>| (part.start, zeros.slice(..part.count()));
    write_durably(disk, split(CLUSTER_AREA, ZEROS_BYTES).map(blank)).await?;
    geometry.cluster_id = cluster_id;
    Ok(superblock::write(disk, geometry.to_superblock()).await?)
}
