//! Writes all of the new volume but its superblock. Blocks are given out in order, with no gaps.

use std::collections::BTreeMap;
use std::future::ready;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use glockworks_disk::{Disk, DiskError};

use super::earlier::Earlier;
use super::{Survey, UpgradeError};
use crate::block::view_mut;
use crate::extents::Extent;
use crate::fsck::{Meter, READS_IN_FLIGHT};
use crate::mkfs::{empty_journals, sealed_sectors, slot_table};
use crate::repair::{Contents, Room};
use crate::tool_claim::TOOL_AREA;
use crate::volume::write_durably;
use crate::{
    BLOCK_BYTES, CLUSTER_AREA, FileType, Geometry, GroupHeader, GroupMap, Header, Inode, Run, seal,
};

const TRANSFER_BLOCKS_MAX: u32 = 256;
const TRANSFERS_IN_FLIGHT: usize = 64;

enum Transfer {
    Metadata { address: u64, bytes: Bytes },
    Data { from: Run, to: u64 },
}

struct Packer<'a> {
    geometry: &'a Geometry,
    /// The volume's first so many data blocks are in use.
    blocks: u64,
    /// By group, the places in its table that are in use.
    inodes: BTreeMap<u32, Vec<u16>>,
}

pub(super) async fn write_volume(
    source: Earlier<'_>,
    survey: &Survey,
    target: &dyn Disk,
    geometry: &Geometry,
    meter: &Meter<'_>,
) -> Result<(), UpgradeError> {
    meter.begin("copying", survey.inodes + survey.blocks);
    target.discard(CLUSTER_AREA.start, TOOL_AREA.start - CLUSTER_AREA.start).await?;
    let mut packer = Packer { geometry, blocks: 0, inodes: BTreeMap::new() };
    source
        .inodes(&survey.groups)
        .map_ok(|(_, sectors)| stream::iter(sectors.into_iter().map(Ok)))
        .try_flatten()
        .try_filter(|sector| ready(survey.is_named(Inode::view(sector))))
        .map_ok(|sector| source.contents(sector))
        .try_buffered(READS_IN_FLIGHT)
        .map(|contents| {
            let contents = contents?;
            let unwritten = contents.extents.iter().filter(|extent| extent.unwritten);
            meter.advance(unwritten.map(|extent| u64::from(extent.length)).sum());
            let links = survey.links(&contents);
            let transfers = packer.place(contents, links)?;
            Ok::<_, UpgradeError>(stream::iter(transfers.map(Ok::<_, UpgradeError>)))
        })
        .try_flatten()
        .try_for_each_concurrent(TRANSFERS_IN_FLIGHT, async |transfer| {
            meter.advance(transfer.make(source.0.disk, target).await?);
            Ok(())
        })
        .await?;
    empty_journals(target, geometry).await?;
    Ok(write_durably(target, packer.accounts()).await?)
}

impl Transfer {
    /// Returns how many blocks or inodes it was.
    async fn make(self, source: &dyn Disk, target: &dyn Disk) -> Result<u64, DiskError> {
        match self {
            Self::Metadata { address, bytes } => target.write(address, bytes).await.map(|()| 1),
            Self::Data { from, to } => {
                let length = from.length as usize * BLOCK_BYTES as usize;
                let data = source.read(from.start * BLOCK_BYTES, length).await?;
                target.write(to * BLOCK_BYTES, data).await.map(|()| from.length.into())
            }
        }
    }
}

impl Packer<'_> {
    /// Gives an inode and its blocks their places. Returns what must be written.
    fn place(
        &mut self,
        mut contents: Contents,
        links: u32,
    ) -> Result<impl Iterator<Item = Transfer> + use<>, UpgradeError> {
        let (geometry, id) = (self.geometry, contents.inode().id());
        let group = geometry.group_of_inode(id).ok_or_else(|| self.too_small())?;
        let index = crate::inode::sector_number(id) - geometry.first_inode_sector(group);
        self.inodes.entry(group).or_default().push(index as u16);

        let mut moves = Vec::new();
        for old in std::mem::take(&mut contents.extents) {
            let mut left = Some(old);
            while let Some(extent) = left {
                let Run { start, length } = self.allocate(extent.length)?;
                let new = Extent { physical: start, length, ..extent };
                moves.extend((!new.unwritten).then_some((extent.physical, new.run())));
                contents.extents.push(new);
                left = extent.clip(&(new.logical_end()..u64::MAX));
            }
        }

        *view_mut(&mut contents.sector) =
            Header::new(geometry.volume_id(), geometry.inode_place(id));
        let inode = contents.inode_mut();
        (inode.links, inode.flags) = (links.into(), 0.into());
        if inode.file_type() != Some(FileType::Directory) {
            inode.parent.set(0);
        }
        let mut writes = Vec::new();
        let mut sector = contents.build_tree(geometry, self, &mut writes)?;
        seal(&mut sector);
        writes.push((geometry.inode_address(id), sector.into()));

        let data = moves.into_iter().flat_map(|(from, to)| {
            (0..to.length).step_by(TRANSFER_BLOCKS_MAX as usize).map(move |done| {
                let length = (to.length - done).min(TRANSFER_BLOCKS_MAX);
                let from = Run { start: from + u64::from(done), length };
                Transfer::Data { from, to: to.start + u64::from(done) }
            })
        });
        Ok(writes
            .into_iter()
            .map(|(address, bytes)| Transfer::Metadata { address, bytes })
            .chain(data))
    }

    /// Up to `wanted` blocks.
    fn allocate(&mut self, wanted: u32) -> Result<Run, UpgradeError> {
        if self.blocks == self.geometry.total_blocks() {
            return Err(self.too_small());
        }
        let per_group = self.geometry.data_blocks_per_group();
        let (group, used) = ((self.blocks / per_group) as u32, self.blocks % per_group);
        let length = wanted.min((per_group - used) as u32);
        self.blocks += u64::from(length);
        Ok(Run { start: self.geometry.data_blocks(group).start + used, length })
    }

    /// Only if the earlier inodes miscount their blocks, since the disk was chosen by those counts.
    fn too_small(&self) -> UpgradeError {
        UpgradeError::TooSmall { needed_mib: (self.geometry.volume_bytes() / 8 * 9) >> 20 }
    }

    fn blocks_in(&self, group: u32) -> u64 {
        let per_group = self.geometry.data_blocks_per_group();
        self.blocks.saturating_sub(u64::from(group) * per_group).min(per_group)
    }

    fn uses(&self, group: u32) -> bool {
        self.blocks_in(group) > 0 || self.inodes.contains_key(&group)
    }

    /// The groups' headers, the group map and the slots.
    fn accounts(&self) -> impl Iterator<Item = (u64, Bytes)> {
        let geometry = self.geometry;
        let headers = (0..geometry.groups()).filter(|&group| self.uses(group));
        let inodes = self.inodes.values().map(|places| places.len() as u64).sum();
        (headers.map(|group| self.header(group)))
            .chain((0..geometry.map_sectors()).map(|number| self.map_sector(number)))
            .chain([slot_table(geometry, &[], self.blocks, inodes)])
    }

    fn header(&self, group: u32) -> (u64, Bytes) {
        let mut block = vec![0; BLOCK_BYTES as usize];
        let header = GroupHeader::initialize(&mut block, self.geometry, group);
        let (start, length) =
            (self.geometry.data_blocks(group).start, self.blocks_in(group) as u32);
        header.mark(Run { start, length }).expect("a new group's blocks are free");
        for &index in self.inodes.get(&group).into_iter().flatten() {
            header.mark_inode(header.inode_id(index.into(), 0)).expect("a sector has one inode");
        }
        seal(&mut block);
        (self.geometry.group_place(group).address, block.into())
    }

    fn map_sector(&self, number: u32) -> (u64, Bytes) {
        let covered = self.geometry.groups_of_map_sector(number);
        let bytes = sealed_sectors(self.geometry, 1, |_, sector| {
            GroupMap::initialize(sector, self.geometry, covered.start);
            for group in covered.clone().filter(|&group| self.uses(group)) {
                GroupMap::insert(sector, group);
            }
        });
        (self.geometry.map_place(covered.start).address, bytes)
    }
}

impl Room for Packer<'_> {
    type Error = UpgradeError;

    fn allocate_node(&mut self) -> Result<u64, UpgradeError> {
        Ok(self.allocate(1)?.start)
    }

    fn release(&mut self, _: Run) {
        unreachable!("a tree that is built in the order of its keys frees no node");
    }
}
