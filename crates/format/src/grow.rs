//! Adding groups to a volume, mounted or not.
//!
//! A group needs nothing written until it is used, so growing is a few sectors of the group map
//! and then the superblock and its copy. Nodes need not hear of it at the same time: see
//! [`Geometry::allowing_growth`].
//!
//! But a volume that was restored from an image may once have been larger. The groups that it
//! abandoned bear its id, and nodes would adopt them. Live groups look just the same if the
//! superblocks and the map have gone back, so only an operator can say that they are to be wiped.

use std::ops::Range;

use bytes::Bytes;
use futures::future::try_join;
use futures::{StreamExt, TryStreamExt, stream};
use glockworks_disk::{Disk, DiskError};

use crate::mkfs::map_sectors;
use crate::volume::write_durably;
use crate::{BLOCK_BYTES, Geometry, GroupMap, Place, VolumeError, read_geometry, superblock};

const GROUPS_IN_FLIGHT: usize = 64;

/// What to do with groups past the volume's end that it has used, and that its map does not list.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OldGroups {
    Refuse,
    Keep,
    Wipe,
}

/// Makes the volume fill `disk`, as far as it can, and returns what it was and what it is now.
/// If that is cut short, the volume is as it was.
///
/// Only one may run at a time, since a late one would wipe groups and map sectors that are in use.
pub async fn grow(
    disk: &dyn Disk,
    old_groups: OldGroups,
) -> Result<(Geometry, Geometry), VolumeError> {
    let growth = Growth::plan(disk, old_groups).await?;
    growth.apply(disk).await?;
    Ok((growth.before, growth.after))
}

/// The two halves of [`grow`]: one only reads, and the other only writes.
pub struct Growth {
    before: Geometry,
    after: Geometry,
    abandoned: Vec<u32>,
    /// The new sectors of the map, except any that are there already, which may list live groups.
    missing_sectors: Vec<u32>,
}

impl Growth {
    pub async fn plan(disk: &dyn Disk, old_groups: OldGroups) -> Result<Self, VolumeError> {
        let before = read_geometry(disk).await?;
        let after = before.grown_to(disk.size_bytes());
        let mut abandoned: Vec<u32> =
            stream::iter(first_new_group(disk, &before).await?..after.groups())
                .map(async |group| {
                    is_abandoned(disk, &after, group).await.map(|it| it.then_some(group))
                })
                .buffered(GROUPS_IN_FLIGHT)
                .filter_map(async |found| found.transpose())
                .try_collect()
                .await?;
        match old_groups {
            OldGroups::Refuse if !abandoned.is_empty() => return Err(VolumeError::WasLarger),
            OldGroups::Refuse | OldGroups::Keep => abandoned.clear(),
            OldGroups::Wipe => {}
        }
        let mut missing_sectors = Vec::new();
        for sector in before.map_sectors()..after.map_sectors() {
            if read_map(disk, &after, after.groups_of_map_sector(sector).start).await?.is_none() {
                missing_sectors.push(sector);
            }
        }
        Ok(Self { before, after, abandoned, missing_sectors })
    }

    pub async fn apply(&self, disk: &dyn Disk) -> Result<(), DiskError> {
        let Self { before, after, .. } = self;
        if after == before {
            return Ok(());
        }
        // A repair would bring back the inodes. The header goes last, so that a growth which is cut
        // short finds the group again.
        let header = |group| after.group_place(group).address..after.inode_table(group).start;
        self.wipe(disk, |group| header(group).end..after.data_blocks(group).start * BLOCK_BYTES)
            .await?;
        self.wipe(disk, header).await?;
        let sectors = self.missing_sectors.iter().flat_map(|&it| map_sectors(after, it..it + 1));
        write_durably(disk, sectors).await?;
        superblock::write(disk, after.to_superblock()).await
    }

    /// Durably zeroes that `part` of each abandoned group.
    async fn wipe(
        &self,
        disk: &dyn Disk,
        part: impl Fn(u32) -> Range<u64>,
    ) -> Result<(), DiskError> {
        if self.abandoned.is_empty() {
            return Ok(());
        }
        // One at a time, since a device may have to write the zeros, and a lease must get through.
        for bytes in self.abandoned.iter().copied().map(part) {
            disk.discard(bytes.start, bytes.end - bytes.start).await?;
        }
        disk.flush().await
    }
}

/// The superblock's copy is written after the wiping, so no group that it counts is abandoned. If
/// the superblock alone has gone back to a smaller size, those groups hold live files.
async fn first_new_group(disk: &dyn Disk, geometry: &Geometry) -> Result<u32, DiskError> {
    Ok(match superblock::read_at(disk, superblock::COPY_ADDRESS).await {
        Ok(Ok((copy, _))) if copy.volume_id() == geometry.volume_id() => {
            copy.groups().max(geometry.groups())
        }
        Ok(_) | Err(DiskError::Failed(_)) => geometry.groups(),
        Err(error) => return Err(error),
    })
}

/// The map lies inside any image of the volume, so after a restore it lists no abandoned group. If it
/// lists this one, only the superblocks have gone back, and the group holds live files.
async fn is_abandoned(disk: &dyn Disk, geometry: &Geometry, group: u32) -> Result<bool, DiskError> {
    if !was_used(disk, geometry, group).await? {
        return Ok(false);
    }
    Ok(!read_map(disk, geometry, group).await?.is_some_and(|map| GroupMap::contains(&map, group)))
}

/// With every group that the map lists. A group is listed only once the superblock counts it, so any
/// more show that both superblocks have gone back.
pub(crate) async fn with_listed_groups(
    disk: &dyn Disk,
    stored: Geometry,
) -> Result<Geometry, DiskError> {
    let largest = stored.grown_to(disk.size_bytes());
    for sector in stored.map_sectors() - 1..largest.map_sectors() {
        let mut groups = largest.groups_of_map_sector(sector);
        let is_listed =
            |map: &Bytes, group| group >= stored.groups() && GroupMap::contains(map, group);
        match read_map(disk, &largest, groups.start).await? {
            Some(map) if groups.any(|group| is_listed(&map, group)) => return Ok(largest),
            // It is damaged, and may have listed any of them.
            None if sector < stored.map_sectors() => {
                for group in stored.groups()..groups.end.min(largest.groups()) {
                    if was_used(disk, &largest, group).await? {
                        return Ok(largest);
                    }
                }
            }
            _ => {}
        }
    }
    Ok(stored)
}

/// The sector of the map that covers the group, if that is sound.
async fn read_map(
    disk: &dyn Disk,
    geometry: &Geometry,
    group: u32,
) -> Result<Option<Bytes>, DiskError> {
    let place = geometry.map_place(group);
    let map = disk.read_sealed(place.address, geometry.length_of(place.kind)).await?;
    Ok(geometry.verify(&map, place).is_ok().then_some(map))
}

/// Whether the group may have a header or a witness of this volume's.
async fn was_used(disk: &dyn Disk, geometry: &Geometry, group: u32) -> Result<bool, DiskError> {
    let is_there =
        async |place: Place| match disk.read(place.address, geometry.length_of(place.kind)).await {
            Ok(block) => Ok(geometry.verify(&block, place).is_ok()),
            Err(DiskError::Failed(_)) => Ok(true),
            Err(error) => Err(error),
        };
    let header = geometry.group_place(group);
    let witness = geometry.witness_place(header).expect("a group's header has one");
    let (has_header, has_witness) = try_join(is_there(header), is_there(witness)).await?;
    Ok(has_header || has_witness)
}
