//! An atomic change, written as plain synchronous code.
//!
//! A transaction never waits. If it needs something that is not in memory it stops with a
//! [`Want`], its private copies are thrown away, and it is run again once that is there. So it
//! needs no undo and no mutex, and a commit can never catch it half done.

use std::cell::Cell;
use std::ops::Range;

use bytes::Bytes;
use glockworks_format::counts::{Account, Charge};
use glockworks_format::journal::RecordBuilder;
use glockworks_format::offcuts::{self, Offcut};
use glockworks_format::{
    BLOCK_BYTES, BlockKind, Blocks, BlocksMut, Geometry, Inode, Place, Run, Tree, pending_frees,
};
use smallvec::SmallVec;

use super::backing::{Bill, Taker};
use super::buffer::DataBuffer;
use super::cache::Cache;
use super::charges::{self, Measure};
use super::edges::Loaded;
use super::opens::LastOpen;
use super::overwrites::Overwrites;
use super::shortage::Search;
use super::space::{Room, Space};
use super::sums::Summing;
use super::{BLOCK, View};
use crate::interface::{Error, InodeId};
use crate::setback::Setback;

#[derive(Clone, Copy, Debug)]
pub(crate) enum Want {
    Block(Place),
    Edge {
        inode: InodeId,
        block: u64,
    },
    /// That this file's witness be read, for its time of access.
    LastOpen {
        inode: InodeId,
        is_to_change: bool,
    },
    /// That all changes so far to this inode be durable.
    Commit(InodeId),
    /// That this file durably have a version of its contents which no running program has seen.
    NewVersion(InodeId),
    /// That the intents of a directory's claimant in this slot, or of all of them, be taken in.
    Claims {
        directory: InodeId,
        slot: Option<u32>,
    },
    /// The lock of this allocation group.
    Group(u32),
    /// The lock of any group that has such room.
    Room(Room, Search),
    /// That the storage behind the disk have room for so many new bytes.
    Backing(Taker, u64, Search),
    /// That this node may add so much to what it has stored under a quota.
    Allowance {
        account: Account,
        measure: Measure,
        growth: i64,
        search: Search,
    },
    /// Room for a tree node, only to split the unwritten extent that has this page.
    RoomToSplit {
        inode: InodeId,
        page: u64,
        search: Search,
    },
    /// Room for a tree node, only for the sums of blocks that their file has already.
    RoomForSums(Search),
    /// That the written blocks of these pages, which lie past the file's end, hold only zeros.
    Zeros {
        inode: InodeId,
        first: u64,
        end: u64,
    },
}

pub(crate) enum Stop {
    Wants(Want),
    Setback(Setback),
}

impl<E: Into<Setback>> From<E> for Stop {
    fn from(setback: E) -> Self {
        Self::Setback(setback.into())
    }
}

pub(crate) type Step<T> = Result<T, Stop>;

struct PrivateCopy {
    place: Place,
    bytes: Vec<u8>,
    new: bool,
}

struct DataWrite {
    inode: InodeId,
    block: u64,
    pages: Bytes,
    is_edge: bool,
}

impl DataWrite {
    fn blocks(&self) -> Range<u64> {
        self.block..self.block + (self.pages.len() / BLOCK) as u64
    }
}

#[derive(Default)]
pub(super) struct Changes {
    copies: SmallVec<[PrivateCopy; 4]>,
    freed_nodes: Vec<u64>,
    /// Nodes of offcuts, each with the slot that now answers for it.
    freed_offcuts: Vec<(Place, Bytes, InodeId)>,
    data: Vec<DataWrite>,
    lost_data: Option<InodeId>,
    overwrites: Overwrites,
    has_stream: bool,
    is_a_loan: bool,
    pub(super) bill: Bill,
}

pub(crate) struct Transaction<'a> {
    pub(crate) geometry: &'a Geometry,
    pub(crate) space: &'a Space,
    /// Whether the last few blocks of a full volume may be used, as they may to delete something.
    pub(crate) may_use_reserve: bool,
    /// Where its new blocks come from otherwise.
    pub(crate) room: Room,
    /// It only lends blocks to holes, takes them back or fills in sums, so a crash that undid it would lose nothing.
    pub(crate) is_a_loan: bool,
    /// The slot of the node that it is made for.
    pub(crate) author: Option<u32>,
    /// The volume has that feature, and with it times of birth and of opens.
    pub(crate) has_checksums: bool,
    /// Every node [promises](super::promises) a page its room before a mapping can store to it.
    pub(crate) stores_are_promised: bool,
    /// Its changes are thrown away even if it succeeds.
    pub(crate) is_rehearsal: bool,
    pub(crate) search: Search,
    /// The pages for which an earlier attempt's [`Want::Zeros`] has been met.
    pub(crate) zeroed_pages: Range<u64>,
    /// An earlier attempt's [`Want::NewVersion`] has been met.
    pub(crate) has_new_version: bool,
    /// Whether a block that has no sum gets one when it is written.
    pub(crate) starts_sums: bool,
    pub(super) summing: &'a Summing,
    /// It may take an inode out of its quota's tree, and put it in none.
    pub(crate) may_leave_a_tree: bool,
    /// See [`Self::answer_to_quotas`].
    refusable: Option<InodeId>,
    view: View,
    cache: &'a Cache,
    buffer: &'a DataBuffer,
    changes: Changes,
    /// Recorded at the end, because the slot's own tree may be in the middle of a change.
    to_free: Vec<Run>,
    offcuts: Vec<Offcut>,
}

impl<'a> Transaction<'a> {
    pub(super) fn new(
        geometry: &'a Geometry,
        view: View,
        cache: &'a Cache,
        buffer: &'a DataBuffer,
        space: &'a Space,
        summing: &'a Summing,
    ) -> Self {
        let (changes, to_free, offcuts) = Default::default();
        let (may_use_reserve, search) = (false, Search::Always);
        Self {
            geometry,
            space,
            may_use_reserve,
            room: Room::Blocks,
            is_a_loan: false,
            author: None,
            has_checksums: false,
            stores_are_promised: false,
            is_rehearsal: false,
            search,
            zeroed_pages: 0..0,
            has_new_version: false,
            starts_sums: false,
            summing,
            may_leave_a_tree: false,
            refusable: None,
            view,
            cache,
            buffer,
            changes,
            to_free,
            offcuts,
        }
    }

    pub(crate) fn tree(&self, inode: InodeId) -> Tree {
        self.geometry.tree(inode.0)
    }

    /// The tree of this node's orphans and pending frees.
    pub(crate) fn slot_tree(&self) -> Tree {
        self.tree(self.space.slot_inode())
    }

    pub(crate) fn inode(&mut self, inode: InodeId) -> Step<Inode> {
        let mut found = *self.tree(inode).inode(self)?;
        self.last_open(self.geometry.inode_place(inode.0)).apply_to(&mut found);
        if found.is(inode.0) { Ok(found) } else { Err(Error::Stale.into()) }
    }

    fn last_open(&self, place: Place) -> LastOpen {
        let known = self.cache.last_open(place.address).filter(|_| self.copy_of(place).is_none());
        known.map_or(LastOpen::IN_THE_INODE, Cell::get)
    }

    /// Call before a file's time of access is shown, or its inode changed.
    pub(crate) fn require_last_open(&self, stored: &Inode, is_to_change: bool) -> Step<()> {
        let place = self.geometry.inode_place(stored.id());
        if self.has_checksums
            && self.last_open(place).is_in_doubt(*stored, is_to_change)
            && self.geometry.witness_place(place).is_some()
        {
            return Err(Stop::Wants(Want::LastOpen { inode: InodeId(stored.id()), is_to_change }));
        }
        Ok(())
    }

    pub(super) fn sees(&self, commit: u64) -> bool {
        self.view == View::Current || commit <= self.cache.durable()
    }

    /// Call when bytes that the file had are replaced or cut off.
    pub(crate) fn note_writer(&mut self, inode: InodeId) -> Step<()> {
        // No node has the last slot.
        let author = self.author.unwrap_or(u32::MAX);
        self.inode_mut(inode).map(|stored| stored.note_writer(author))
    }

    pub(crate) fn inode_mut(&mut self, inode: InodeId) -> Step<&mut Inode> {
        self.tree(inode).inode_mut(self)
    }

    /// Call for a change to a name that no claim covers, or to a directory's claimants.
    pub(crate) fn note_new_footing(&self) {
        self.space.last_footing.set(self.cache.gathering());
    }

    /// Starts a block from zeros, whatever is on the disk.
    pub(crate) fn create_block(&mut self, place: Place) -> Step<&mut [u8]> {
        if self.cache.contains(place.address) || self.copy_of(place).is_some() {
            return Err(place.damage("is in use, but marked free").into());
        }
        let bytes = vec![0; self.geometry.length_of(place.kind)];
        self.changes.copies.push(PrivateCopy { place, bytes, new: true });
        Ok(&mut self.changes.copies.last_mut().expect("it was just pushed").bytes)
    }

    /// Call for bytes that go where the disk holds nothing yet, unless they serve a deletion, or a
    /// fault that may only read.
    pub(crate) fn claim_backing(&mut self, address: u64, bytes: u64) -> Step<()> {
        if self.may_use_reserve || self.room == Room::Loans {
            return Ok(());
        }
        self.space.backing.add_to(&mut self.changes.bill, address..address + bytes);
        self.require_backing()
    }

    /// Call for bytes that replace others, and whose writer can still be refused.
    pub(crate) fn claim_backing_to_overwrite(&mut self, bytes: u64) -> Step<()> {
        if !self.space.backing.charges_overwrites() {
            self.changes.bill.uncharged_bytes += bytes;
            return Ok(());
        }
        self.changes.bill.bytes += bytes;
        self.require_backing()
    }

    fn require_backing(&self) -> Step<()> {
        let Bill { taker, bytes, .. } = self.changes.bill;
        match self.space.backing.allows(taker, bytes) {
            true => Ok(()),
            false => Err(Stop::Wants(Want::Backing(taker, bytes, self.search))),
        }
    }

    /// Call if `inode` is to get more at a program's wish. Any other growth is counted, but never refused.
    pub(crate) fn answer_to_quotas(&mut self, inode: InodeId) {
        if !self.may_use_reserve {
            self.refusable = Some(inode);
        }
    }

    /// Call first for a mapping's stores.
    pub(super) fn draw_on_promise(&mut self) {
        if self.stores_are_promised {
            self.changes.bill.taker = Taker::Promise;
        }
    }

    /// Call last for a mapping's stores. Their program can no longer be refused.
    pub(super) fn honour_promise(&mut self) {
        self.refusable.take_if(|_| self.stores_are_promised);
    }

    /// Compares each inode with what it was, so that no change can forget to be counted.
    /// Call it yourself only to learn whether a quota would refuse a change that is then given up.
    pub(crate) fn enter_charges(&mut self) -> Step<()> {
        let mut changed = SmallVec::<[_; 2]>::new();
        for copy in self.changes.copies.iter().filter(|it| it.place.kind == BlockKind::Inode) {
            let inode = Inode::view(&copy.bytes);
            if inode.quota_tree().is_some() || inode.mode == 0 || self.may_leave_a_tree {
                let before = match copy.new {
                    true => Charge::default(),
                    false => Charge::of(Inode::view(self.cached(copy.place)?)),
                };
                let after = Charge::of(inode);
                changed.extend((before != after).then_some((InodeId(inode.id()), (before, after))));
            }
        }
        // First, so that it is judged by its own growth, and not by that of its directory too.
        changed.sort_unstable_by_key(|&(inode, _)| self.refusable != Some(inode));
        (changed.into_iter())
            .try_for_each(|(inode, both)| charges::enter(self, both, self.refusable == Some(inode)))
    }

    /// The contents of a data block that a write will cover only part of.
    pub(super) fn edge(&self, inode: InodeId, block: u64) -> Step<Loaded> {
        let own = self.changes.data.iter().rfind(|write| write.blocks().contains(&block));
        let own =
            own.map(|it| it.pages.slice((block - it.block) as usize * BLOCK..).split_to(BLOCK));
        let found = own.map(Loaded::whole).or_else(|| self.buffer.get(inode, block));
        found.ok_or(Stop::Wants(Want::Edge { inode, block }))
    }

    /// Call before writing the block in which a file ends.
    ///
    /// Data reaches the disk before the record of its commit. If that record also made the file
    /// shorter, a crash between the two would bring back the old size without the old bytes.
    pub(crate) fn require_shrink_committed(&mut self, inode: InodeId) -> Step<()> {
        let size = self.inode(inode)?.size.get();
        let sealed = self.cache.sealed(self.geometry.inode_place(inode.0));
        match sealed.is_some_and(|sector| Inode::view(sector).size.get() > size) {
            true => Err(Stop::Wants(Want::Commit(inode))),
            false => Ok(()),
        }
    }

    /// Takes whole blocks, or just one if it is an edge.
    pub(super) fn write_data(&mut self, inode: InodeId, block: u64, pages: Bytes, is_edge: bool) {
        assert!(
            pages.len() == BLOCK
                || !is_edge && pages.len() > BLOCK && pages.len().is_multiple_of(BLOCK)
        );
        self.changes.data.push(DataWrite { inode, block, pages, is_edge });
    }

    /// Says that the new bytes of this page's `block` do not match the sum that it had.
    pub(super) fn note_overwrite(&mut self, block: u64, inode: InodeId, page: u64) {
        self.changes.overwrites.add(block, inode, page);
    }

    /// Says that the disk need not cache the data of this commit.
    pub(super) fn note_stream(&mut self) {
        self.changes.has_stream = true;
    }

    /// The blocks can be used again only some time after this transaction is durable.
    pub(crate) fn free_data(&mut self, inode: InodeId, offcuts: Vec<Offcut>) {
        if !offcuts.is_empty() {
            self.changes.lost_data = Some(inode);
        }
        self.offcuts.extend(offcuts);
    }

    /// Takes an offcut that has just left its list one step further. A branch comes with its top
    /// node, from [`super::Storage::read_offcut`].
    pub(crate) fn free_offcut(&mut self, offcut: Offcut, node: Option<&Bytes>) -> Step<()> {
        match (offcut, node) {
            (Offcut::Branch(branch), Some(node)) => {
                let place = branch.place();
                self.offcuts.extend(branch.parts(node)?);
                self.cache.get(place, View::Current)?;
                self.changes.freed_offcuts.push((place, node.clone(), self.space.slot_inode()));
                self.to_free.push(Run { start: place.address / BLOCK_BYTES, length: 1 });
            }
            _ => self.offcuts.push(offcut),
        }
        Ok(())
    }

    /// How many items to change at most, if each may lie in another block, since a transaction must
    /// fit in the journal. Any more pending frees than this wait among the offcuts.
    pub(crate) fn scattered_items_max(&self) -> usize {
        (self.geometry.ring_bytes() / BLOCK_BYTES / 8).max(1) as usize
    }

    fn copy_of(&self, place: Place) -> Option<usize> {
        self.changes.copies.iter().position(|copy| copy.place == place)
    }

    fn cached(&self, place: Place) -> Step<&'a Bytes> {
        self.cache.get(place, self.view)?.ok_or(Stop::Wants(Want::Block(place)))
    }

    /// Whether there is nothing to finish or apply.
    pub(super) fn has_only_read(&self) -> bool {
        let Changes {
            copies,
            freed_nodes,
            freed_offcuts,
            data,
            lost_data,
            overwrites,
            has_stream,
            is_a_loan: _,
            bill,
        } = &self.changes;
        copies.is_empty()
            && freed_nodes.is_empty()
            && freed_offcuts.is_empty()
            && data.is_empty()
            && lost_data.is_none()
            && overwrites.is_empty()
            && !has_stream
            && bill.bytes == 0
            && self.to_free.is_empty()
            && self.offcuts.is_empty()
    }

    pub(super) fn finish(mut self) -> Step<Changes> {
        // The journal may keep a copy of the data until its next record. A lock waits for that
        // record only if the journal has some of its inode's metadata.
        if let Some(inode) = self.changes.data.first().map(|write| write.inode) {
            self.inode_mut(inode)?;
        }
        self.enter_charges()?;
        let (slot, mut runs) = (self.slot_tree(), 0);
        for offcut in std::mem::take(&mut self.offcuts) {
            match offcut {
                Offcut::Run(run) if runs < self.scattered_items_max() => {
                    runs += 1;
                    self.to_free.push(run);
                }
                _ => offcuts::push(&mut self, slot, offcut)?,
            }
            self.space.note_litter();
        }
        while let Some(run) = self.to_free.pop() {
            pending_frees::add(&mut self, slot, run)?;
            self.space.note_litter();
        }
        let lengths = self.changes.copies.iter().map(|copy| copy.bytes.len());
        let record_bytes: usize = lengths.map(RecordBuilder::change_bytes_max).sum();
        if record_bytes as u64 > self.geometry.ring_bytes() / 2 {
            tracing::error!("refused a change that is too large for this volume's journals");
            return Err(Error::NoSpace.into());
        }
        self.changes.is_a_loan = self.is_a_loan;
        Ok(if self.is_rehearsal { Changes::default() } else { self.changes })
    }
}

impl Blocks for Transaction<'_> {
    type Error = Stop;

    fn read(&mut self, place: Place) -> Step<&[u8]> {
        match self.copy_of(place) {
            Some(index) => Ok(&self.changes.copies[index].bytes),
            None => Ok(self.cached(place)?),
        }
    }
}

impl BlocksMut for Transaction<'_> {
    fn write(&mut self, place: Place) -> Step<&mut [u8]> {
        assert_eq!(self.view, View::Current, "the past cannot be changed");
        let index = match self.copy_of(place) {
            Some(index) => index,
            None => {
                let mut bytes = self.cached(place)?.to_vec();
                if place.kind == BlockKind::Inode {
                    self.require_last_open(Inode::view(&bytes), true)?;
                    self.last_open(place).apply_to(Inode::view_mut(&mut bytes));
                }
                self.changes.copies.push(PrivateCopy { place, bytes, new: false });
                self.changes.copies.len() - 1
            }
        };
        Ok(&mut self.changes.copies[index].bytes)
    }

    fn allocate(&mut self, owner: u64) -> Step<u64> {
        // A slot's tree grows only on the way to freeing something.
        let urgent = self.may_use_reserve || self.geometry.group_of_inode(owner).is_none();
        let room = if urgent { Room::Reserve } else { self.room };
        let address = super::space::allocate(self, room, None, 1)?.start * BLOCK_BYTES;
        if !urgent {
            self.claim_backing(address, BLOCK_BYTES)?;
        }
        let place = Place { address, kind: BlockKind::TreeNode, owner };
        self.create_block(place)?;
        Ok(address)
    }

    fn free(&mut self, place: Place) -> Step<()> {
        let copy = self.copy_of(place).map(|index| self.changes.copies.remove(index));
        if !copy.is_some_and(|copy| copy.new) {
            self.cached(place)?;
            self.changes.freed_nodes.push(place.address);
        }
        self.to_free.push(Run { start: place.address / BLOCK_BYTES, length: 1 });
        Ok(())
    }
}

impl Changes {
    pub(super) fn has_data(&self) -> bool {
        !self.data.is_empty()
    }

    pub(super) fn addresses(&self) -> impl Iterator<Item = u64> {
        (self.copies.iter().map(|copy| copy.place.address))
            .chain(self.freed_nodes.iter().copied())
            .chain(self.freed_offcuts.iter().map(|(place, ..)| place.address))
            .chain(self.data.iter().flat_map(DataWrite::blocks).map(|block| block * BLOCK_BYTES))
    }

    pub(super) fn apply(self, cache: &mut Cache, buffer: &mut DataBuffer) {
        buffer.has_stream |= self.has_stream;
        buffer.overwrites.append(self.overwrites);
        cache.takes_a_loan = self.is_a_loan;
        self.freed_nodes.into_iter().for_each(|address| cache.free(address));
        cache.change(self.copies.into_iter().map(|copy| (copy.place, copy.bytes.into(), copy.new)));
        for (place, node, slot) in self.freed_offcuts {
            cache.free_offcut(place, node, slot);
        }
        for DataWrite { inode, block, pages, is_edge } in self.data {
            buffer.write(inode, block, pages, is_edge);
        }
        if let Some(inode) = self.lost_data {
            buffer.drop_edges(inode);
            cache.note_cut(inode);
        }
        cache.takes_a_loan = false;
    }
}
