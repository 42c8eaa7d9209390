//! Making a volume. Only the slots, the group map and the first group are written: whatever else
//! is on the disk lacks the new volume's id, and so can never pass for its metadata.

use std::ops::Range;

use bytes::Bytes;
use glockworks_disk::extents::split;
use glockworks_disk::{Disk, DiskError};
use glockworks_runtime::{random, wall_clock};

use crate::journal::Ring;
use crate::tool_claim::TOOL_AREA;
use crate::volume::write_durably;
use crate::{
    BLOCK_BYTES, CLUSTER_AREA, FileType, Geometry, GroupHeader, GroupMap, Inode, Layout,
    LayoutError, SUPERBLOCK_BYTES, SuperblockError, Time, read_superblock, seal, superblock,
};

/// Many formats leave a disk's first block empty, and put their signature within this much of its
/// start or its end. A format of ours that is cut short has written nothing but zeros there.
const SIGNATURE_REACH: u64 = 2 << 20;

#[derive(Clone, Copy, Debug, Default)]
pub struct MkfsOptions {
    // This lets a disk that holds something be used again. No gain was measured. It is off because
    // what the disk held is lost for good. Turn it on only when none of that is wanted. No journal
    // entry covers the switch itself; P141 in tests/promise-check/promises.md does.
    /// Destroy what the disk holds.
    pub force: bool,
    /// Leave the cluster's area as it is, for a cluster that remembers how far its ledger has come.
    pub keeps_ledger: bool,
    pub layout: Layout,
    /// No other cluster will use the volume.
    pub cluster_id: u128,
}

#[derive(Debug, thiserror::Error)]
pub enum MkfsError {
    #[error("the disk already holds a volume; use --force to destroy it")]
    HoldsVolume,
    #[error("{0}. To destroy the volume instead, use --force")]
    HoldsOlderVolume(SuperblockError),
    #[error("the disk holds data that is not a Glockworks volume; use --force to destroy it")]
    HoldsOtherData,
    #[error(transparent)]
    Layout(#[from] LayoutError),
    #[error(transparent)]
    Disk(#[from] DiskError),
}

/// Refuses a disk that may be formatted only by force.
pub async fn check_blank(disk: &dyn Disk) -> Result<(), MkfsError> {
    match read_superblock(disk).await? {
        Err(SuperblockError::Blank) if has_blank_ends(disk).await? => Ok(()),
        Err(SuperblockError::Blank | SuperblockError::Foreign | SuperblockError::Overwritten) => {
            Err(MkfsError::HoldsOtherData)
        }
        Err(older @ SuperblockError::Older(_)) => Err(MkfsError::HoldsOlderVolume(older)),
        _ => Err(MkfsError::HoldsVolume),
    }
}

async fn has_blank_ends(disk: &dyn Disk) -> Result<bool, DiskError> {
    let length = SIGNATURE_REACH.min(disk.size_bytes());
    let zeros = vec![0; length as usize];
    Ok(disk.read(0, zeros.len()).await? == zeros
        && disk.read(disk.size_bytes() - length, zeros.len()).await? == zeros)
}

/// Formats `disk`. If that is cut short, the disk holds the old volume whole, or none.
pub async fn mkfs(disk: &dyn Disk, options: MkfsOptions) -> Result<Geometry, MkfsError> {
    let plan =
        Geometry::plan(random(), disk.size_bytes(), disk.sector_bytes() as u32, options.layout)?;
    let geometry = Geometry { cluster_id: options.cluster_id, ..plan };
    if options.force {
        superblock::write(disk, vec![0; SUPERBLOCK_BYTES]).await?;
    } else {
        check_blank(disk).await?;
    }

    // Other formats keep signatures just past the first block, so that goes too.
    disk.discard(0, if options.keeps_ledger { CLUSTER_AREA.start } else { TOOL_AREA.start })
        .await?;
    if !options.keeps_ledger {
        // A full pool of Ceph lets no object grow, and a fencing must still be able to write here.
        let block_before = |end| (end - BLOCK_BYTES, vec![0; BLOCK_BYTES as usize].into());
        let parts = split(CLUSTER_AREA.start..TOOL_AREA.start, 1 << 20);
        write_durably(disk, parts.map(|part| block_before(part.end))).await?;
    }
    empty_journals(disk, &geometry).await?;
    let root = root(&geometry);
    // No data need ever follow it in its object, which a full pool of Ceph would not let grow.
    let witness = geometry.witness_for(root.0, &root.1);
    let others =
        [slot_table(&geometry, &[], 0, 1), first_group(&geometry), root].into_iter().chain(witness);
    let map = map_sectors(&geometry, 0..geometry.map_sectors());
    write_durably(disk, map.chain(others)).await?;
    superblock::write(disk, geometry.to_superblock()).await?;
    Ok(geometry)
}

/// Gives every journal a header that disowns whatever is in it.
pub(crate) async fn empty_journals(disk: &dyn Disk, geometry: &Geometry) -> Result<(), DiskError> {
    let header = |slot| Ring::empty(geometry, slot, random()).idle_header();
    let (firsts, copies): (Vec<_>, Vec<_>) = (0..geometry.slots())
        .map(|slot| header(slot).map(|write| (write.address, write.bytes)).into())
        .unzip();
    // Nothing would show a copy that was left behind, until the day that it was needed.
    write_durably(disk, copies).await?;
    write_durably(disk, firsts).await
}

pub(crate) fn sealed_sectors(
    geometry: &Geometry,
    count: u32,
    fill: impl Fn(u32, &mut [u8]),
) -> Bytes {
    let mut bytes = vec![0; count as usize * geometry.sector_bytes()];
    for (index, sector) in (0..).zip(bytes.chunks_mut(geometry.sector_bytes())) {
        fill(index, sector);
        seal(sector);
    }
    bytes.into()
}

pub(crate) fn empty_slot(geometry: &Geometry, slot: u32) -> Vec<u8> {
    let (mut sector, id) = (vec![0; geometry.sector_bytes()], geometry.slot_inode(slot));
    Inode::initialize(&mut sector, geometry, id, FileType::Regular.mode_bits()).links.set(1);
    sector
}

/// The slots that are `given`, and then empty ones. The first counts all the `blocks` and `inodes` in use.
pub(crate) fn slot_table(
    geometry: &Geometry,
    given: &[Vec<u8>],
    blocks: u64,
    inodes: u64,
) -> (u64, Bytes) {
    let bytes = sealed_sectors(geometry, geometry.slots(), |slot, sector| {
        sector.copy_from_slice(given.get(slot as usize).unwrap_or(&empty_slot(geometry, slot)));
        if slot == 0 {
            let inode = Inode::view_mut(sector);
            inode.slot_blocks.set(blocks as i64);
            inode.slot_inodes.set(inodes as i64);
        }
    });
    (geometry.slot_table().start, bytes)
}

/// The sectors of the group map with these `numbers`, listing no group but the first.
pub(crate) fn map_sectors(
    geometry: &Geometry,
    numbers: Range<u32>,
) -> impl Iterator<Item = (u64, Bytes)> {
    numbers.map(|number| {
        let first = geometry.groups_of_map_sector(number).start;
        let bytes = sealed_sectors(geometry, 1, |_, sector| {
            GroupMap::initialize(sector, geometry, first);
            if first == 0 {
                GroupMap::insert(sector, 0);
            }
        });
        (geometry.map_place(first).address, bytes)
    })
}

fn first_group(geometry: &Geometry) -> (u64, Bytes) {
    let mut block = vec![0; BLOCK_BYTES as usize];
    let header = GroupHeader::initialize(&mut block, geometry, 0);
    header.mark_inode(geometry.root_inode()).expect("a new group's first inode is free");
    seal(&mut block);
    (geometry.group_place(0).address, block.into())
}

fn root(geometry: &Geometry) -> (u64, Bytes) {
    let id = geometry.root_inode();
    let bytes = sealed_sectors(geometry, 1, |_, sector| {
        let root = new_directory(sector, geometry, id, 0o755);
        root.links.set(2);
        root.parent.set(id);
    });
    (geometry.inode_address(id), bytes)
}

pub(crate) fn new_directory<'a>(
    sector: &'a mut [u8],
    geometry: &Geometry,
    id: u64,
    permissions: u32,
) -> &'a mut Inode {
    let clock = wall_clock();
    let now = Time::new(clock.as_secs() as i64, clock.subsec_nanos());
    let inode =
        Inode::initialize(sector, geometry, id, FileType::Directory.mode_bits() | permissions);
    (inode.accessed, inode.modified, inode.changed) = (now, now, now);
    if geometry.features.has_checksums() {
        inode.note_birth(now);
    }
    inode
}
