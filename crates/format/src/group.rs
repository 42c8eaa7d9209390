//! An allocation group's header: which of its data blocks and inodes are in use.

use std::ops::Range;

use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::block::{Check, require, view, view_mut};
use crate::inode::{self, GENERATION_MAX};
use crate::{BLOCK_BYTES, BlockKind, Damage, Geometry, Header, Place, bitmap};

pub(crate) const GROUP_BLOCKS_MAX: u64 = 24_576;
pub(crate) const GROUP_INODES_MAX: u64 = 6_144;

/// Consecutive data blocks, which always lie in one group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Run {
    pub start: u64,
    pub length: u32,
}

impl Run {
    pub fn end(self) -> u64 {
        self.start + u64::from(self.length)
    }
}

#[derive(FromBytes, IntoBytes, KnownLayout, Immutable, Unaligned)]
#[repr(C)]
pub struct GroupHeader {
    header: Header,
    free_blocks: U32,
    free_inodes: U32,
    block_count: U32,
    inode_count: U32,
    first_block: U64,
    first_inode_sector: U64,
    block_bitmap: [U64; GROUP_BLOCKS_MAX as usize / 64],
    inode_bitmap: [U64; GROUP_INODES_MAX as usize / 64],
}

const _: () = assert!(size_of::<GroupHeader>() <= BLOCK_BYTES as usize);

impl GroupHeader {
    /// Makes `block` the unsealed header of a group with nothing in use.
    pub fn initialize<'a>(block: &'a mut [u8], geometry: &Geometry, group: u32) -> &'a mut Self {
        block.fill(0);
        let this = Self::view_mut(block);
        this.header = Header::new(geometry.volume_id(), geometry.group_place(group));
        this.block_count.set(geometry.data_blocks_per_group() as u32);
        this.inode_count.set(geometry.inodes_per_group() as u32);
        this.free_blocks = this.block_count;
        this.free_inodes = this.inode_count;
        this.first_block.set(geometry.data_blocks(group).start);
        this.first_inode_sector.set(geometry.first_inode_sector(group));
        this
    }

    pub fn view(block: &[u8]) -> &Self {
        view(block)
    }

    pub fn view_mut(block: &mut [u8]) -> &mut Self {
        view_mut(block)
    }

    pub(crate) fn check(&self, geometry: &Geometry) -> Check {
        let group = self.header.owner.get() as u32;
        require(
            self.first_block == geometry.data_blocks(group).start
                && self.first_inode_sector == geometry.first_inode_sector(group)
                && self.block_count() == geometry.data_blocks_per_group()
                && self.inode_count() == geometry.inodes_per_group(),
            "disagrees with the superblock",
        )?;
        for (words, count, free) in [
            (&self.block_bitmap[..], self.block_count(), self.free_blocks()),
            (&self.inode_bitmap[..], self.inode_count(), self.free_inodes()),
        ] {
            let beyond = count..words.len() as u64 * 64;
            require(bitmap::find(words, beyond, true).is_none(), "marks more than it has")?;
            require(bitmap::count(words) + u64::from(free) == count, "wrong free count")?;
        }
        Ok(())
    }

    pub fn free_blocks(&self) -> u32 {
        self.free_blocks.get()
    }

    pub fn free_inodes(&self) -> u32 {
        self.free_inodes.get()
    }

    /// One bit for each data block.
    pub(crate) fn block_bitmap(&self) -> &[U64] {
        &self.block_bitmap[..self.block_count().div_ceil(64) as usize]
    }

    pub(crate) fn has_same_marks(&self, other: &Self) -> bool {
        self.block_bitmap == other.block_bitmap && self.inode_bitmap == other.inode_bitmap
    }

    /// The places in the inode table that are in use.
    pub(crate) fn used_inodes(&self) -> impl Iterator<Item = u64> {
        bitmap::runs(&self.inode_bitmap, 0..self.inode_count(), true, u64::MAX).flatten()
    }

    fn block_count(&self) -> u64 {
        self.block_count.get().into()
    }

    fn inode_count(&self) -> u64 {
        self.inode_count.get().into()
    }

    fn damage(&self, problem: &'static str) -> Damage {
        let Header { address, owner, .. } = self.header;
        Place { address: address.get(), kind: BlockKind::GroupHeader, owner: owner.get() }
            .damage(problem)
    }

    fn run_of(&self, bits: Range<u64>) -> Run {
        Run { start: self.first_block.get() + bits.start, length: (bits.end - bits.start) as u32 }
    }

    /// All free blocks in runs of at most `longest`, from `goal` onward and then from the start.
    /// A goal outside the group stands for its start.
    pub fn free_runs(&self, goal: u64, longest: u32) -> impl Iterator<Item = Run> {
        let goal = goal.wrapping_sub(self.first_block.get());
        let goal = if goal < self.block_count() { goal } else { 0 };
        [goal..self.block_count(), 0..goal]
            .into_iter()
            .flat_map(move |bits| {
                bitmap::runs(&self.block_bitmap, bits, false, longest.max(1).into())
            })
            .map(|bits| self.run_of(bits))
    }

    /// Up to `wanted` free blocks: those at `goal` if it is free, so that a file goes on where it
    /// left off; or else the next run that is long enough; or else the longest.
    pub fn find_free(&self, goal: u64, wanted: u32) -> Option<Run> {
        let mut longest: Option<Run> = None;
        for run in self.free_runs(goal, wanted) {
            if run.start == goal || run.length == wanted {
                return Some(run);
            }
            if longest.is_none_or(|longest| run.length > longest.length) {
                longest = Some(run);
            }
        }
        longest
    }

    /// [`Self::find_free`], then [`Self::mark`].
    pub fn allocate(&mut self, goal: u64, wanted: u32) -> Option<Run> {
        let run = self.find_free(goal, wanted)?;
        self.mark(run).expect("the blocks were just found free");
        Some(run)
    }

    pub fn mark(&mut self, run: Run) -> Result<(), Damage> {
        self.flip_blocks(run, true, "a block to be allocated is in use")?;
        self.free_blocks -= run.length;
        Ok(())
    }

    pub fn free(&mut self, run: Run) -> Result<(), Damage> {
        self.flip_blocks(run, false, "a block to be freed is free already")?;
        self.free_blocks += run.length;
        Ok(())
    }

    fn flip_blocks(&mut self, run: Run, used: bool, problem: &'static str) -> Result<(), Damage> {
        let start = run.start.wrapping_sub(self.first_block.get());
        let end = start.saturating_add(run.length.into());
        if end > self.block_count() {
            return Err(self.damage("was asked about another group's blocks"));
        }
        let flipped = bitmap::flip_to(&mut self.block_bitmap, start..end, used);
        require(flipped, problem).map_err(|problem| self.damage(problem))
    }

    /// The first free place in the inode table at or after `index`.
    pub fn next_free_inode(&self, index: u32) -> Option<u32> {
        let found = bitmap::find(&self.inode_bitmap, index.into()..self.inode_count(), false);
        found.map(|index| index as u32)
    }

    /// The id of an inode at `index` in the table. Any number will do for `generation`, which is
    /// folded into the bits there are for it.
    pub fn inode_id(&self, index: u32, generation: u64) -> u64 {
        let generation = (generation % u64::from(GENERATION_MAX)) as u32 + 1;
        inode::id(generation, self.first_inode_sector.get() + u64::from(index))
    }

    pub fn mark_inode(&mut self, inode: u64) -> Result<(), Damage> {
        let index = self.index_of(inode);
        if index >= self.inode_count()
            || !bitmap::flip_to(&mut self.inode_bitmap, index..index + 1, true)
        {
            return Err(self.damage("an inode to be allocated is not free"));
        }
        self.free_inodes -= 1;
        Ok(())
    }

    /// Whether the sector of `inode` is in use, by that generation or another.
    pub fn has_inode(&self, inode: u64) -> bool {
        let index = self.index_of(inode);
        index < self.inode_count() && bitmap::get(&self.inode_bitmap, index)
    }

    pub fn free_inode(&mut self, inode: u64) -> Result<(), Damage> {
        if !self.has_inode(inode) {
            return Err(self.damage("an inode to be freed is free already"));
        }
        let index = self.index_of(inode);
        assert!(bitmap::flip_to(&mut self.inode_bitmap, index..index + 1, false));
        self.free_inodes += 1;
        Ok(())
    }

    /// The place of `inode` in the table, if it is in this group.
    pub fn index_of(&self, inode: u64) -> u64 {
        inode::sector_number(inode).wrapping_sub(self.first_inode_sector.get())
    }
}
