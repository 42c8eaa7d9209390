//! Where everything is. All of it follows by arithmetic from a few numbers in the superblock.

use std::ops::Range;

use crate::group::{GROUP_BLOCKS_MAX, GROUP_INODES_MAX};
use crate::inode::{self, SECTOR_NUMBER_BITS};
use crate::{BlockKind, FORMAT_VERSION, Features, GroupMap, Place, Run, Tree};

pub const BLOCK_BYTES: u64 = 4096;
const MIB: u64 = 1 << 20;

/// The bytes that hold the cluster's epoch and leases. All zeros on a new volume.
pub const CLUSTER_AREA: Range<u64> = 64 * 1024..16 * MIB;

const SLOTS_MAX: u32 = 4096;
const JOURNAL_BYTES_MIN: u64 = 64 * 1024;
const JOURNAL_BYTES_MAX: u64 = 256 * MIB;
/// The header and ring of a journal that is kept short. The smallest volumes have no more anyway.
const SHORT_RING_BYTES: u64 = MIB / 2;
const GROUP_BLOCKS_MIN: u64 = 256;
/// The group map has room for the volume to grow by this factor.
const GROWTH_MAX: u64 = 64;

/// Choices that are otherwise made from the size of the disk.
#[derive(Clone, Copy, Debug, Default)]
pub struct Layout {
    /// How many nodes can be members at once.
    pub slots: Option<u32>,
    pub journal_bytes: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LayoutError {
    #[error("sectors of {0} bytes are not supported; use a disk with 512 or 4096")]
    SectorSize(u32),
    #[error("a volume cannot have {0} slots; choose from 1 to {SLOTS_MAX}")]
    Slots(u32),
    #[error("a journal cannot have {0} bytes; choose a multiple of 8 KiB from 64 KiB to 256 MiB")]
    JournalSize(u64),
    #[error("the disk is too small; use one of at least {needed_mib} MiB, or fewer slots")]
    TooSmall { needed_mib: u64 },
    #[error("the sizes of the allocation groups are impossible")]
    Groups,
}

/// Only an upgrade ever sees a geometry of an earlier format, and it only reads such a volume.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u32)]
pub(crate) enum Format {
    /// No witnesses, journals without a copy, and trees without stamps.
    First = 1,
    /// Witnesses only for groups, and journals without a copy.
    Third = 3,
    Current = FORMAT_VERSION,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Geometry {
    pub(crate) format: Format,
    pub(crate) features: Features,
    pub(crate) volume_id: u64,
    /// Of the one cluster whose locks cover the volume.
    pub(crate) cluster_id: u128,
    /// Drawn anew by each repair. A count would come again if an old superblock were put back.
    pub(crate) repair_stamp: u32,
    pub(crate) sector_bytes: u32,
    pub(crate) slots: u32,
    pub(crate) journal_bytes: u64,
    /// The room for the group map, which is more than it uses.
    pub(crate) map_blocks: u32,
    pub(crate) groups: u32,
    /// A whole group: header, inode table and data.
    pub(crate) group_blocks: u32,
    pub(crate) group_inodes: u32,
    /// How many groups a pointer may lie in: `groups`, unless growth is allowed for.
    pub(crate) reach: u32,
    /// Not in the superblock: it is one writer's choice, which its journal's header records.
    pub(crate) has_short_ring: bool,
}

impl Geometry {
    /// Lays out a new volume.
    pub fn plan(
        volume_id: u64,
        disk_bytes: u64,
        sector_bytes: u32,
        layout: Layout,
    ) -> Result<Self, LayoutError> {
        let fewest_slots = if disk_bytes < 2048 * MIB { 128 } else { 256 };
        // Past 1,024, only as many as get a journal of full size. The ledger has no room for so many
        // large sectors.
        let ceiling = if sector_bytes == 512 { SLOTS_MAX.into() } else { 1024 };
        let most_slots = (disk_bytes / (1024 * MIB)).clamp(1024, ceiling);
        let slots = layout
            .slots
            .unwrap_or((disk_bytes / (256 * MIB)).clamp(fewest_slots, most_slots) as u32);
        let journal_share = disk_bytes / 32 / u64::from(slots.max(1)) / MIB;
        let mut geometry = Self {
            format: Format::Current,
            features: Features::OF_A_NEW_VOLUME,
            volume_id,
            cluster_id: 0,
            repair_stamp: 0,
            sector_bytes,
            slots,
            journal_bytes: layout.journal_bytes.unwrap_or(journal_share.clamp(1, 32) * MIB),
            map_blocks: 1,
            groups: 0,
            group_blocks: 0,
            group_inodes: 0,
            reach: 0,
            has_short_ring: false,
        };
        geometry.check_slots()?;
        let usable_bytes = disk_bytes.min(geometry.addressable_bytes());
        let blocks_after = |address: u64| usable_bytes.saturating_sub(address) / BLOCK_BYTES;

        // Nodes keep groups to themselves, so there should be several for each.
        let blocks = blocks_after(geometry.map_start());
        let group_blocks =
            (blocks / (4 * u64::from(slots)) / 64 * 64).clamp(GROUP_BLOCKS_MIN, GROUP_BLOCKS_MAX);
        // Each inode takes two sectors, with its witness. A large volume has inodes to spare.
        let thrift = if group_blocks == GROUP_BLOCKS_MAX { 2 } else { 1 };
        let blocks_per_inode = thrift * if sector_bytes == 512 { 4 } else { 16 };
        geometry.group_blocks = group_blocks as u32;
        // One less, so that the group's witness takes no block of its own.
        geometry.group_inodes = (group_blocks / blocks_per_inode) as u32 - 1;
        geometry.map_blocks = (blocks / group_blocks * GROWTH_MAX)
            .div_ceil(geometry.groups_per_map_block())
            .max(1) as u32;
        geometry.groups = (blocks_after(geometry.groups_start()) / group_blocks) as u32;
        geometry.reach = geometry.groups;
        if geometry.groups == 0 {
            return Err(LayoutError::TooSmall {
                needed_mib: geometry.group_address(1).div_ceil(MIB),
            });
        }
        geometry.check()?;
        Ok(geometry)
    }

    fn check_slots(&self) -> Result<(), LayoutError> {
        if ![512, 4096].contains(&self.sector_bytes) {
            return Err(LayoutError::SectorSize(self.sector_bytes));
        }
        if !(1..=SLOTS_MAX).contains(&self.slots) {
            return Err(LayoutError::Slots(self.slots));
        }
        if !(JOURNAL_BYTES_MIN..=JOURNAL_BYTES_MAX).contains(&self.journal_bytes)
            || !self.journal_bytes.is_multiple_of(2 * BLOCK_BYTES)
        {
            return Err(LayoutError::JournalSize(self.journal_bytes));
        }
        Ok(())
    }

    /// Passes only numbers with which none of the arithmetic below can overflow.
    pub(crate) fn check(&self) -> Result<(), LayoutError> {
        self.check_slots()?;
        let possible = (GROUP_BLOCKS_MIN..=GROUP_BLOCKS_MAX).contains(&self.group_blocks.into())
            && (1..=GROUP_INODES_MAX).contains(&self.group_inodes.into())
            && self.inode_table_blocks() < u64::from(self.group_blocks) / 2
            && (1..=u64::from(self.map_blocks) * self.groups_per_map_block())
                .contains(&self.groups.into())
            && self.volume_bytes() <= self.addressable_bytes();
        if possible { Ok(()) } else { Err(LayoutError::Groups) }
    }

    fn addressable_bytes(&self) -> u64 {
        u64::from(self.sector_bytes) << SECTOR_NUMBER_BITS
    }

    /// For a node, which may come upon another node's pointers into new groups at any time. Every
    /// address is the same at any size, so it has only to accept them. The totals stay as they are.
    pub fn allowing_growth(self) -> Self {
        Self { reach: self.groups_max(), ..self }
    }

    /// With as many groups as `disk_bytes` and the group map have room for, and never fewer.
    pub(crate) fn grown_to(self, disk_bytes: u64) -> Self {
        let groups = self.groups_within(disk_bytes).min(self.groups_max()).max(self.groups);
        Self { groups, reach: groups, ..self }
    }

    fn groups_within(&self, disk_bytes: u64) -> u32 {
        let groups = disk_bytes.saturating_sub(self.groups_start()) / self.group_bytes();
        groups.try_into().unwrap_or(u32::MAX)
    }

    fn groups_max(&self) -> u32 {
        let mapped = u64::from(self.map_blocks) * self.groups_per_map_block();
        mapped.min(self.groups_within(self.addressable_bytes()).into()) as u32
    }

    /// How far the volume can grow.
    pub fn volume_bytes_max(&self) -> u64 {
        self.group_address(self.groups_max())
    }

    /// Changes whenever the disk is rewritten without any lock, by a repair or by formatting.
    pub fn edition(&self) -> u64 {
        self.volume_id.wrapping_add(self.repair_stamp.into())
    }

    pub fn features(&self) -> Features {
        self.features
    }

    pub fn with_features(self, features: Features) -> Self {
        Self { features, ..self }
    }

    pub fn cluster_id(&self) -> u128 {
        self.cluster_id
    }

    pub fn volume_id(&self) -> u64 {
        self.volume_id
    }

    pub fn sector_bytes(&self) -> usize {
        self.sector_bytes as usize
    }

    pub fn slots(&self) -> u32 {
        self.slots
    }

    pub fn groups(&self) -> u32 {
        self.groups
    }

    pub fn data_blocks_per_group(&self) -> u64 {
        u64::from(self.group_blocks) - 1 - self.inode_table_blocks()
    }

    pub fn inodes_per_group(&self) -> u64 {
        self.group_inodes.into()
    }

    /// The blocks that can hold data or tree nodes.
    pub fn total_blocks(&self) -> u64 {
        u64::from(self.groups) * self.data_blocks_per_group()
    }

    pub fn total_inodes(&self) -> u64 {
        u64::from(self.groups) * self.inodes_per_group()
    }

    pub fn volume_bytes(&self) -> u64 {
        self.group_address(self.groups)
    }

    pub fn length_of(&self, kind: BlockKind) -> usize {
        match kind {
            BlockKind::Inode
            | BlockKind::GroupMap
            | BlockKind::JournalHeader
            | BlockKind::GroupWitness
            | BlockKind::InodeWitness => self.sector_bytes(),
            BlockKind::TreeNode | BlockKind::GroupHeader => BLOCK_BYTES as usize,
        }
    }

    fn sectors(&self, count: u64) -> u64 {
        count * u64::from(self.sector_bytes)
    }

    /// The bytes of all the slot inodes, in order.
    pub fn slot_table(&self) -> Range<u64> {
        CLUSTER_AREA.end..CLUSTER_AREA.end + self.sectors(self.slots.into())
    }

    /// The id of the inode that holds a slot's counters, orphans and pending frees.
    pub fn slot_inode(&self, slot: u32) -> u64 {
        inode::id(1, CLUSTER_AREA.end / self.sectors(1) + u64::from(slot))
    }

    /// The bytes of a slot's journal: a header sector and the ring, and then a copy of both.
    pub fn journal(&self, slot: u32) -> Range<u64> {
        let first = self.slot_table().end.next_multiple_of(BLOCK_BYTES);
        let start = first + u64::from(slot) * self.journal_bytes;
        start..start + self.journal_bytes
    }

    /// How far the copy of a journal's header and ring is from them.
    pub fn journal_half_bytes(&self) -> u64 {
        // A journal of an earlier format is its own copy.
        if self.format == Format::Current { self.journal_bytes / 2 } else { 0 }
    }

    /// How much of each half of its journal a writer uses, for the header and the ring.
    pub fn ring_bytes(&self) -> u64 {
        let limit = if self.has_short_ring { SHORT_RING_BYTES } else { u64::MAX };
        (self.journal_bytes - self.journal_half_bytes()).min(limit)
    }

    /// For a writer whose disk may lack the storage for a whole journal.
    pub fn with_short_ring(self) -> Self {
        Self { has_short_ring: true, ..self }
    }

    pub fn journal_place(&self, slot: u32) -> Place {
        let address = self.journal(slot).start;
        Place { address, kind: BlockKind::JournalHeader, owner: slot.into() }
    }

    fn map_start(&self) -> u64 {
        self.journal(self.slots).start
    }

    pub fn groups_per_map_sector(&self) -> u32 {
        GroupMap::capacity(self.sector_bytes)
    }

    fn groups_per_map_block(&self) -> u64 {
        BLOCK_BYTES / self.sectors(1) * u64::from(self.groups_per_map_sector())
    }

    pub fn map_sectors(&self) -> u32 {
        self.groups.div_ceil(self.groups_per_map_sector())
    }

    pub(crate) fn groups_of_map_sector(&self, sector: u32) -> Range<u32> {
        let first = sector * self.groups_per_map_sector();
        first..first.saturating_add(self.groups_per_map_sector()).min(self.groups)
    }

    /// The sector of the group map that tells of `group`. Its `owner` is its number in the map.
    pub fn map_place(&self, group: u32) -> Place {
        let owner = u64::from(group / self.groups_per_map_sector());
        Place { address: self.map_start() + self.sectors(owner), kind: BlockKind::GroupMap, owner }
    }

    fn groups_start(&self) -> u64 {
        self.map_start() + u64::from(self.map_blocks) * BLOCK_BYTES
    }

    pub fn group_bytes(&self) -> u64 {
        u64::from(self.group_blocks) * BLOCK_BYTES
    }

    pub(crate) fn group_address(&self, group: u32) -> u64 {
        self.groups_start() + u64::from(group) * self.group_bytes()
    }

    fn inode_table_blocks(&self) -> u64 {
        // The group's witness follows the inodes, and theirs follow that.
        let witnesses = match self.format {
            Format::First => 0,
            Format::Third => 1,
            Format::Current => 1 + self.inodes_per_group(),
        };
        self.sectors(self.inodes_per_group() + witnesses).div_ceil(BLOCK_BYTES)
    }

    pub fn group_place(&self, group: u32) -> Place {
        let address = self.group_address(group);
        Place { address, kind: BlockKind::GroupHeader, owner: group.into() }
    }

    /// The bytes of a group's inode table.
    pub fn inode_table(&self, group: u32) -> Range<u64> {
        let start = self.group_address(group) + BLOCK_BYTES;
        start..start + self.sectors(self.group_inodes.into())
    }

    pub(crate) fn first_inode_sector(&self, group: u32) -> u64 {
        self.inode_table(group).start / self.sectors(1)
    }

    /// The numbers of a group's data blocks.
    pub fn data_blocks(&self, group: u32) -> Range<u64> {
        let start = self.group_address(group) / BLOCK_BYTES + 1 + self.inode_table_blocks();
        start..start + self.data_blocks_per_group()
    }

    pub(crate) fn group_at(&self, address: u64) -> Option<u32> {
        let group = address.checked_sub(self.groups_start())? / self.group_bytes();
        (group < self.reach.into()).then_some(group as u32)
    }

    /// `None` unless `block` is a data block.
    pub fn group_of_block(&self, block: u64) -> Option<u32> {
        let group = self.group_at(block.checked_mul(BLOCK_BYTES)?)?;
        self.data_blocks(group).contains(&block).then_some(group)
    }

    /// `None` unless `inode` points into an inode table, which a slot inode's id does not.
    pub fn group_of_inode(&self, inode: u64) -> Option<u32> {
        let address = self.inode_address(inode);
        let group = self.group_at(address)?;
        (inode::generation(inode) != 0 && self.inode_table(group).contains(&address))
            .then_some(group)
    }

    /// Whether `run` is some of one group's data blocks.
    pub fn holds(&self, run: Run) -> bool {
        let group = self.group_of_block(run.start);
        run.length > 0 && group.is_some_and(|group| run.end() <= self.data_blocks(group).end)
    }

    /// The length of the block at `address`, if one that journals may change can start there.
    pub(crate) fn journaled_length_at(&self, address: u64) -> Option<usize> {
        let group = self.group_at(address);
        let table = group.map_or(self.slot_table(), |group| self.inode_table(group));
        let length = if table.contains(&address) {
            self.sectors(1)
        } else if address == self.group_address(group?)
            || self.group_of_block(address / BLOCK_BYTES).is_some()
        {
            BLOCK_BYTES
        } else {
            return None;
        };
        address.is_multiple_of(length).then_some(length as usize)
    }

    pub fn root_inode(&self) -> u64 {
        inode::id(1, self.inode_table(0).start / self.sectors(1))
    }

    pub fn inode_address(&self, inode: u64) -> u64 {
        self.sectors(inode::sector_number(inode))
    }

    pub fn inode_place(&self, inode: u64) -> Place {
        Place { address: self.inode_address(inode), kind: BlockKind::Inode, owner: inode }
    }

    pub fn tree(&self, inode: u64) -> Tree {
        Tree::new(self.volume_id, self.inode_place(inode))
    }
}
