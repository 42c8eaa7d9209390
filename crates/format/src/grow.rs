//! Adding groups to a volume, mounted or not.
//!
//! A group needs nothing written until it is used, so growing is a few sectors of the group map
//! and then the superblock and its copy. Nodes need not hear of it at the same time: see
//! [`Geometry::allowing_growth`].

use glockworks_disk::Disk;

use crate::mkfs::map_sectors;
use crate::volume::write_durably;
use crate::{Geometry, VolumeError, read_geometry, superblock};

/// Makes the volume fill `disk`, as far as it can, and returns what it was and what it is now.
/// If that is cut short, the volume is as it was.
///
/// Only one may run at a time, since a late one would wipe map sectors that are in use.
pub async fn grow(disk: &dyn Disk) -> Result<(Geometry, Geometry), VolumeError> {
    let before = read_geometry(disk).await?;
    let after = before.grown_to(disk.size_bytes());
    if after != before {
        write_durably(disk, map_sectors(&after, before.map_sectors()..after.map_sectors())).await?;
        superblock::write(disk, after.to_superblock()).await?;
    }
    Ok((before, after))
}
