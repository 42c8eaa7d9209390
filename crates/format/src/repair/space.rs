//! Makes the bitmaps, the group map and the slots' counters anew, from what the inodes own.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use glockworks_disk::DiskError;

use super::{Mender, RepairError};
use crate::block::view_mut;
use crate::fsck::READS_IN_FLIGHT;
use crate::mkfs::slot_table;
use crate::{BLOCK_BYTES, Geometry, GroupHeader, GroupMap, Header, Run, bitmap, seal};

pub(super) struct Space {
    geometry: Geometry,
    /// The headers of the groups that were in use. `None` for one that is damaged.
    before: BTreeMap<u32, Option<Bytes>>,
    after: BTreeMap<u32, Vec<u8>>,
    map_before: Vec<Option<Bytes>>,
    /// Claimed until the end, because the inodes on the disk refer to them until then.
    released: Vec<Run>,
    /// Damaged nodes. Their old trees still point at them, and would take in what was put there.
    dropped: BTreeMap<u32, Vec<Run>>,
    /// No group before this one has a block to give.
    next_group: u32,
    /// Blocks that are marked but have no owner go last, since they may hold what has been lost.
    has_used_all_unmarked: bool,
    pub(super) has_reused: bool,
}

impl Space {
    pub(super) fn new(geometry: &Geometry) -> Self {
        Self {
            geometry: *geometry,
            before: BTreeMap::new(),
            after: BTreeMap::new(),
            map_before: Vec::new(),
            released: Vec::new(),
            dropped: BTreeMap::new(),
            next_group: 0,
            has_used_all_unmarked: false,
            has_reused: false,
        }
    }

    pub(super) fn groups_before(&self) -> Vec<(u32, Option<Bytes>)> {
        self.before.iter().map(|(&group, header)| (group, header.clone())).collect()
    }

    fn header(&mut self, group: u32) -> &mut GroupHeader {
        GroupHeader::view_mut(self.after.entry(group).or_insert_with(|| {
            let mut block = vec![0; BLOCK_BYTES as usize];
            GroupHeader::initialize(&mut block, &self.geometry, group);
            block
        }))
    }

    fn header_for(&mut self, run: Run) -> &mut GroupHeader {
        self.header(self.geometry.group_of_block(run.start).expect("the run has been verified"))
    }

    /// False if any of `run` has an owner already. The caller then owns none of it.
    pub(super) fn claim(&mut self, run: Run) -> bool {
        if self.header_for(run).mark(run).is_ok() {
            return true;
        }
        for start in run.start..run.end() {
            let block = Run { start, length: 1 };
            if self.header_for(block).mark(block).is_ok() {
                self.release(block);
            }
        }
        false
    }

    pub(super) fn release(&mut self, run: Run) {
        self.released.push(run);
    }

    pub(super) fn note_dropped(&mut self, node: Run) {
        let group = self.geometry.group_of_block(node.start).expect("the run has been verified");
        self.dropped.entry(group).or_default().push(node);
    }

    /// Up to `wanted` blocks that no inode leads to. All claims must have been made.
    pub(super) fn allocate(&mut self, wanted: u32) -> Option<Run> {
        let run = self.allocate_further(wanted);
        if run.is_some() || self.has_used_all_unmarked {
            return run;
        }
        (self.has_used_all_unmarked, self.next_group) = (true, 0);
        self.allocate_further(wanted)
    }

    fn allocate_further(&mut self, wanted: u32) -> Option<Run> {
        while self.next_group < self.geometry.groups() {
            let group = self.next_group;
            let mut taken = self.header(group).block_bitmap().to_vec();
            let first = self.geometry.data_blocks(group).start;
            for node in self.dropped.get(&group).into_iter().flatten() {
                let bit = node.start - first;
                taken[bit as usize / 64] |= 1 << (bit % 64);
            }
            if let Some(Some(before)) = self.before.get(&group)
                && !self.has_used_all_unmarked
            {
                let marked = GroupHeader::view(before).block_bitmap();
                taken.iter_mut().zip(marked).for_each(|(word, marked)| *word |= *marked);
            }
            let all = 0..self.geometry.data_blocks_per_group();
            if let Some(bits) = bitmap::runs(&taken, all, false, wanted.into()).next() {
                let run = Run { start: first + bits.start, length: (bits.end - bits.start) as u32 };
                self.header(group).mark(run).expect("it was just found free");
                return Some(run);
            }
            self.next_group += 1;
        }
        None
    }

    /// On a full volume it falls back on what has been released, such as the old tree itself.
    pub(super) fn allocate_node(&mut self) -> Result<u64, RepairError> {
        if let Some(run) = self.allocate(1) {
            return Ok(run.start);
        }
        let Run { start, length } = self.released.pop().ok_or(RepairError::NoRoom)?;
        self.released.extend((length > 1).then(|| Run { start: start + 1, length: length - 1 }));
        self.has_reused = true;
        Ok(start)
    }
}

impl Mender<'_> {
    pub(super) async fn read_groups(&mut self) -> Result<(), DiskError> {
        let (volume, geometry) = (self.volume, self.geometry);
        for sector in 0..geometry.map_sectors() {
            let covered = geometry.groups_of_map_sector(sector);
            let map = volume.block(geometry.map_place(covered.start)).await?.ok();
            // Without the map, a group was in use if it has a header. The root's always was.
            let is_listed = |group| {
                group == 0 || map.as_ref().is_some_and(|map| GroupMap::contains(map, group))
            };
            // A group with a witness was in use too, whatever an old copy of the map may say.
            let read = async |group| {
                let place = geometry.group_place(group);
                let was_used = is_listed(group) || volume.witnessed_version(place).await? > 0;
                let header = match was_used || map.is_none() {
                    true => volume.block(place).await?.ok(),
                    false => None,
                };
                Ok::<_, DiskError>((group, header, was_used))
            };
            let mut headers = stream::iter(covered).map(read).buffered(READS_IN_FLIGHT);
            while let Some((group, header, was_used)) = headers.try_next().await? {
                if header.is_some() || was_used {
                    self.space.before.insert(group, header);
                    self.space.header(group);
                }
            }
            self.space.map_before.push(map.clone());
        }
        Ok(())
    }

    pub(super) async fn rebuild_space(&mut self, slots: Vec<Vec<u8>>) -> Result<(), RepairError> {
        for run in std::mem::take(&mut self.space.released) {
            // It was claimed, unless its inode has changed since the census.
            self.space.header_for(run).free(run).map_err(|_| RepairError::InUse)?;
        }
        for (group, inode) in self.census.live() {
            self.space.header(group).mark_inode(inode.id).expect("a sector has one inode");
        }
        self.rebuild_map();
        let (mut blocks, mut inodes) = (0, 0);
        for (group, mut block) in std::mem::take(&mut self.space.after) {
            let (before, after) = (self.space.before.remove(&group), GroupHeader::view(&block));
            blocks += self.geometry.data_blocks_per_group() - u64::from(after.free_blocks());
            inodes += self.geometry.inodes_per_group() - u64::from(after.free_inodes());
            if before.flatten().is_none_or(|old| !GroupHeader::view(&old).has_same_marks(after)) {
                self.mend(format_args!("write the bitmaps of group {group}"));
                let place = self.geometry.group_place(group);
                // Counting on from its witness keeps the new header from looking like an old copy.
                let version = self.volume.witnessed_version(place).await?;
                view_mut::<Header>(&mut block).version.set(version);
                seal(&mut block);
                self.writes.blocks.push((place.address, block.into()));
            }
        }
        self.mend(format_args!("count {blocks} blocks and {inodes} inodes as in use"));
        self.writes.slots = Some(slot_table(self.geometry, &slots, blocks, inodes));
        Ok(())
    }

    fn rebuild_map(&mut self) {
        for (number, before) in (0..).zip(std::mem::take(&mut self.space.map_before)) {
            let covered = self.geometry.groups_of_map_sector(number);
            let address = self.geometry.map_place(covered.start).address;
            let mut sector = vec![0; self.geometry.sector_bytes()];
            GroupMap::initialize(&mut sector, self.geometry, covered.start);
            for (&group, _) in self.space.after.range(covered) {
                GroupMap::insert(&mut sector, group);
            }
            if before.is_none_or(|before| GroupMap::bits(&before) != GroupMap::bits(&sector)) {
                self.mend(format_args!("write sector {number} of the group map"));
                seal(&mut sector);
                self.writes.blocks.push((address, sector.into()));
            }
        }
    }
}
