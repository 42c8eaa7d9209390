//! Blocks and inodes: where new ones come from, and how deleted ones come back.
//!
//! A node allocates only from the few groups whose locks it has, so allocating costs no message.
//! It frees nothing at once: a transaction notes its litter in the node's own slot, and the
//! [`reaper`] takes that to whichever groups it came from. So no call waits for another node's
//! group, and no block is used again before its release is durable.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;

use glockworks_format::{BlockKind, Blocks, BlocksMut, Geometry, GroupHeader, Place, Run};

use super::backing::Backing;
use super::charges::Limits;
use super::claimed::Rolls;
use super::promises::Promises;
use super::reaping::Reaping;
use super::shortage::{Search, Shortage};
use super::windows::Windows;
use super::{Step, Stop, Transaction, Want};
use crate::interface::{Error, InodeId, Result};
use crate::signal::Signal;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Room {
    Blocks,
    /// Blocks, down to the last: deleting from a full volume must work, and may need a few.
    Reserve,
    Inodes,
    /// Blocks, and half of the reserve: a mapping needs one to read a hole, even on a full volume.
    Loans,
}

impl Room {
    /// Enough for any one transaction: the largest write, and as much again for its tree.
    pub(crate) fn ample(self) -> u32 {
        if self == Self::Inodes { 1 } else { 512 }
    }

    pub(crate) fn in_group(self, header: &GroupHeader, geometry: &Geometry) -> u32 {
        match self {
            Self::Inodes => header.free_inodes(),
            _ => header.free_blocks().saturating_sub(self.left_in_each_group(geometry)),
        }
    }

    pub(crate) fn left_in_each_group(self, geometry: &Geometry) -> u32 {
        let reserve = (geometry.data_blocks_per_group() as u32 / 512).max(4);
        match self {
            Self::Blocks => reserve,
            Self::Loans => reserve / 2,
            Self::Reserve | Self::Inodes => 0,
        }
    }
}

pub(crate) struct Space {
    pub(crate) slot_inode: InodeId,
    /// The groups whose locks this node has and is not giving up, oldest first.
    pub(crate) groups: RefCell<Vec<u32>>,
    /// Groups that are left alone, for fsck to mend.
    pub(crate) damaged_groups: RefCell<BTreeSet<u32>>,
    /// Damage to the group map that has kept this node from a group, which may well be empty.
    pub(crate) room_hidden_by: OnceCell<Error>,
    /// New groups whose headers are written, and that the map is yet to have.
    pub(crate) unmapped_groups: RefCell<BTreeSet<u32>>,
    /// Each long allocation has a share in it. While there is one, the node keeps more groups.
    pub(crate) long_allocations: Rc<()>,
    /// The end of the last allocation, where the next new file goes.
    next_block: Cell<u64>,
    pub(crate) windows: Windows,
    pub(crate) bearings: Bearings,
    pub(crate) searching: tokio::sync::Mutex<()>,
    pub(crate) shortage: Shortage,
    pub(crate) running_low: Cell<bool>,
    pub(crate) ran_low: Signal,
    pub(crate) backing: Backing,
    pub(crate) limits: Limits,
    pub(crate) promises: Promises,
    pub(crate) reaper: Reaping,
    pub(crate) rolls: Rolls,
    /// Once this commit is durable, so is every claimant, and every name that is not claimed.
    pub(crate) last_footing: Cell<u64>,
}

impl Space {
    pub(crate) fn new(geometry: &Geometry, slot: u32) -> Self {
        // Reversing the bits spreads any number of slots evenly over the volume.
        let home = (u64::from(slot.reverse_bits()) * u64::from(geometry.groups())) >> 32;
        Self {
            slot_inode: InodeId(geometry.slot_inode(slot)),
            groups: RefCell::default(),
            damaged_groups: RefCell::default(),
            room_hidden_by: OnceCell::new(),
            unmapped_groups: RefCell::default(),
            long_allocations: Rc::default(),
            next_block: Cell::default(),
            windows: Windows::default(),
            bearings: Bearings::new(home as u32),
            searching: tokio::sync::Mutex::default(),
            shortage: Shortage::default(),
            running_low: Cell::new(true),
            ran_low: Signal::default(),
            backing: Backing::default(),
            limits: Limits::default(),
            promises: Promises::default(),
            reaper: Reaping::default(),
            rolls: Rolls::default(),
            last_footing: Cell::default(),
        }
    }

    pub(crate) fn slot_inode(&self) -> InodeId {
        self.slot_inode
    }

    /// Whether a search for room should not even be begun.
    pub(crate) fn is_hopeless(&self, search: Search) -> bool {
        match search {
            Search::Always => false,
            Search::UnlessJustFailed => self.shortage.has_just_failed(self.reaper.has_litter()),
            Search::Never => true,
        }
    }

    pub(crate) fn is_damaged(&self, group: u32) -> bool {
        self.damaged_groups.borrow().contains(&group)
    }

    /// Takes the failure to load a block. If that is the damaged header of one of this node's
    /// groups, the transaction can go on with the other groups.
    pub(crate) fn do_without(&self, place: Place, error: Error) -> Result<()> {
        let group = place.owner as u32;
        let is_ours = place.kind == BlockKind::GroupHeader && self.groups.borrow().contains(&group);
        if !is_ours || !matches!(error, Error::Damaged(_)) {
            return Err(error);
        }
        self.damaged_groups.borrow_mut().insert(group);
        self.lose_group(group);
        Ok(())
    }

    /// Leaves so many blocks after the last allocation for its file to grow into.
    pub(super) fn pass_over(&self, blocks: u64) {
        self.next_block.update(|next| next + blocks);
    }

    pub(crate) fn lose_group(&self, group: u32) {
        self.groups.borrow_mut().retain(|&held| held != group);
    }
}

pub(crate) fn header<'a>(transaction: &'a mut Transaction, group: u32) -> Step<&'a GroupHeader> {
    let place = transaction.geometry.group_place(group);
    Ok(GroupHeader::view(transaction.read(place)?))
}

pub(crate) fn header_mut<'a>(
    transaction: &'a mut Transaction,
    group: u32,
) -> Step<&'a mut GroupHeader> {
    if !transaction.space.groups.borrow().contains(&group) {
        return Err(Stop::Wants(Want::Group(group)));
    }
    let place = transaction.geometry.group_place(group);
    Ok(GroupHeader::view_mut(transaction.write(place)?))
}

/// Each group of this node that has such room, and how much.
pub(crate) fn rooms(
    transaction: &mut Transaction,
    room: Room,
) -> Step<smallvec::SmallVec<[(u32, u32); 16]>> {
    let (geometry, space) = (transaction.geometry, transaction.space);
    let mut found = smallvec::SmallVec::new();
    for &group in space.groups.borrow().iter() {
        let free = room.in_group(header(transaction, group)?, geometry);
        found.extend((free > 0).then_some((group, free)));
    }
    Ok(found)
}

pub(crate) fn count_usage(
    transaction: &mut Transaction,
    group: u32,
    blocks: i64,
    inodes: i64,
) -> Step<()> {
    let slot = transaction.inode_mut(transaction.space.slot_inode)?;
    if blocks < 0 || inodes < 0 {
        slot.set_last_freed_group(group);
    }
    slot.slot_blocks += blocks;
    slot.slot_inodes += inodes;
    Ok(())
}

/// Takes at least one block and at most `wanted`, at `goal` if it can.
pub(crate) fn allocate(
    transaction: &mut Transaction,
    room: Room,
    goal: Option<u64>,
    wanted: u32,
) -> Step<Run> {
    let (geometry, space) = (transaction.geometry, transaction.space);
    let rooms = rooms(transaction, room)?;
    let near = |block| {
        let home = geometry.group_of_block(block)?;
        rooms.iter().find(|(group, _)| *group == home).map(|&found| (found, block))
    };
    let ((group, free), goal) = goal
        .and_then(near)
        .or_else(|| near(space.next_block.get()))
        .or_else(|| rooms.iter().max_by_key(|(_, free)| free).map(|&found| (found, 0)))
        .ok_or(Stop::Wants(Want::Room(room, transaction.search)))?;
    let run = header_mut(transaction, group)?
        .allocate(goal, wanted.min(free))
        .expect("a verified header's free count is right");
    count_usage(transaction, group, run.length.into(), 0)?;
    space.next_block.set(run.end());

    let left: u32 = rooms.iter().map(|(_, free)| free).sum();
    let low = (geometry.data_blocks_per_group() as u32 / 4).min(space.bearings.blocks_to_expect());
    if left >= low && left - run.length < low {
        space.running_low.set(true);
        space.ran_low.raise();
    }
    Ok(run)
}

/// As [`allocate`], but the next new file still goes where it would have, if it can.
pub(super) fn allocate_aside(
    transaction: &mut Transaction,
    room: Room,
    goal: u64,
    wanted: u32,
) -> Step<Run> {
    let next_block = &transaction.space.next_block;
    let before = next_block.get();
    let run = allocate(transaction, room, Some(goal), wanted)?;
    if !(run.start..run.end()).contains(&before) {
        next_block.set(before);
    }
    Ok(run)
}

/// Whether so many blocks from `start` on are free, in a group of this node's.
pub(super) fn has_free_run(transaction: &mut Transaction, start: u64, length: u32) -> Step<bool> {
    let is_ours = |group: &u32| transaction.space.groups.borrow().contains(group);
    let Some(group) = transaction.geometry.group_of_block(start).filter(is_ours) else {
        return Ok(false);
    };
    Ok(header(transaction, group)?.free_runs(start, length).next() == Some(Run { start, length }))
}

/// Marks an inode from [`crate::node::Node::next_inode`] as in use. False if it already is.
pub(crate) fn claim_inode(transaction: &mut Transaction, inode: InodeId) -> Step<bool> {
    let group = transaction.geometry.group_of_inode(inode.0).expect("it came from a group");
    let header = header_mut(transaction, group)?;
    if header.has_inode(inode.0) {
        return Ok(false);
    }
    header.mark_inode(inode.0)?;
    count_usage(transaction, group, 0, 1)?;
    let (geometry, place) = (transaction.geometry, transaction.geometry.inode_place(inode.0));
    for place in geometry.witness_place(place).into_iter().chain([place]) {
        transaction.claim_backing(place.address, geometry.sector_bytes() as u64)?;
    }
    Ok(true)
}

/// Where a node's surveys go on from. Both start at a different place for each slot.
pub(crate) struct Bearings {
    pub(crate) neighbour: Cell<u32>,
    pub(crate) afield: Cell<u32>,
    /// The free blocks of the last group that was taken for its blocks.
    pub(crate) last_yield: Cell<u32>,
}

impl Bearings {
    pub(crate) fn new(home: u32) -> Self {
        Self {
            neighbour: Cell::new(home),
            afield: Cell::new(home),
            last_yield: Cell::new(u32::MAX),
        }
    }

    pub(crate) fn note_found(&self, group: u32, room: Room, free: u32) {
        self.neighbour.set(group + 1);
        if room == Room::Blocks {
            self.last_yield.set(free);
        }
    }

    /// On a volume that is evenly full no group has much, and holding out for more than this
    /// would cost a whole glance for every group taken.
    pub(crate) fn blocks_to_expect(&self) -> u32 {
        self.last_yield.get() / 4 * 3
    }
}
