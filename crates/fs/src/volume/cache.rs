//! Metadata blocks in memory, and how far each has got on its way back to the disk.
//!
//! A change is first *gathered*, then *sealed* into a journal record, then *durable*, then
//! *placed* at the block's own address, and at last *forgotten* by the journal.

use std::cell::Cell;
use std::collections::{BTreeSet, VecDeque};

use bytes::{Bytes, BytesMut};
use glockworks_format::journal::RecordBuilder;
use glockworks_format::{Place, seal};
use rustc_hash::{FxHashMap, FxHashSet};

use super::opens::LastOpen;
use super::{Loading, Owner, Settling, View};
use crate::interface::{Error, InodeId};

/// What a cached block costs besides its bytes.
const OVERHEAD_BYTES: usize = 200;

struct Block {
    owner: Owner,
    current: Bytes,
    /// As the newest record has it. `None` for a new block that is in no record yet.
    sealed: Option<Bytes>,
    durable: Option<Bytes>,
    last_commit: u64,
    /// The oldest durable commit whose changes are not in place.
    unplaced_since: Option<u64>,
    /// Kept only until that is durable, for readers of the durable view.
    freed_in: Option<u64>,
    recently_used: Cell<bool>,
    /// Only for an inode.
    last_open: Cell<LastOpen>,
}

#[derive(Default)]
struct Holdings {
    blocks: FxHashSet<u64>,
    /// Addresses with changes that a replay would still apply. They may have left the cache.
    journaled: BTreeSet<u64>,
    last_commit: u64,
    /// The same, without the commits that have only loans for it.
    last_change: u64,
    loading: Vec<(u64, Loading)>,
}

/// One block's part in a sealed commit. `None` if the commit frees it.
pub(super) struct Sealed(u64, Option<Bytes>);

impl Sealed {
    pub(super) fn address(&self) -> u64 {
        self.0
    }
}

pub(super) struct Cache {
    blocks: FxHashMap<u64, Block>,
    owners: FxHashMap<Owner, Holdings>,
    /// The order of eviction, with a second chance for the recently used. May hold stale entries.
    clock: VecDeque<u64>,
    /// How many transactions have fetched each of these, and have yet to end.
    pinned: FxHashMap<u64, u32>,
    uses: Cell<u64>,
    bytes: usize,
    budget_bytes: usize,
    gathered: Vec<u64>,
    gathered_bytes: usize,
    /// Pairs of `unplaced_since` and address.
    unplaced: BTreeSet<(u64, u64)>,
    /// Each commit that took data blocks from a file, which may still claim them in place.
    cuts: BTreeSet<(u64, InodeId)>,
    gathering: u64,
    durable: u64,
    /// Replay would start with this commit.
    tail: u64,
    /// Whether the transaction that is being applied [is a loan](super::Transaction::is_a_loan).
    pub(super) takes_a_loan: bool,
}

impl Cache {
    pub(super) fn new(budget_bytes: usize) -> Self {
        Self {
            blocks: FxHashMap::default(),
            owners: FxHashMap::default(),
            clock: VecDeque::new(),
            pinned: FxHashMap::default(),
            uses: Cell::new(0),
            bytes: 0,
            budget_bytes,
            gathered: Vec::new(),
            gathered_bytes: 0,
            unplaced: BTreeSet::new(),
            cuts: BTreeSet::new(),
            gathering: 1,
            durable: 0,
            tail: 1,
            takes_a_loan: false,
        }
    }

    pub(super) fn gathering(&self) -> u64 {
        self.gathering
    }

    pub(super) fn durable(&self) -> u64 {
        self.durable
    }

    /// No less than the record of the gathered changes will take.
    pub(super) fn gathered_bytes(&self) -> usize {
        self.gathered_bytes
    }

    pub(super) fn last_commit(&self, owner: Owner) -> u64 {
        self.owners.get(&owner).map_or(0, |holdings| holdings.last_commit)
    }

    pub(super) fn has_something_to_lose(&self, owner: Owner) -> bool {
        self.owners.get(&owner).is_some_and(|holdings| holdings.last_change > self.durable)
    }

    pub(super) fn uncommitted_inodes(&self) -> impl Iterator<Item = InodeId> {
        self.owners.iter().filter_map(|(owner, holdings)| match *owner {
            Owner::Inode(inode) if holdings.last_commit > self.durable => Some(inode),
            _ => None,
        })
    }

    pub(super) fn contains(&self, address: u64) -> bool {
        self.blocks.contains_key(&address)
    }

    pub(super) fn is_dirty(&self, address: u64) -> bool {
        let is_dirty = |it: &Block| it.last_commit > self.durable || it.unplaced_since.is_some();
        self.blocks.get(&address).is_some_and(is_dirty)
    }

    pub(super) fn get(&self, place: Place, view: View) -> Result<Option<&Bytes>, Error> {
        let Some(block) = self.blocks.get(&place.address) else { return Ok(None) };
        if block.owner != Owner::of(place) {
            // We hold the lock of the inode that has this sector, so the other id is the old one.
            return Err(match place.kind {
                glockworks_format::BlockKind::Inode => Error::Stale,
                _ => place.damage("has another owner").into(),
            });
        }
        block.recently_used.set(true);
        self.uses.update(|uses| uses + 1);
        match view {
            View::Current if block.freed_in.is_some() => {
                Err(place.damage("has been freed, yet is pointed at").into())
            }
            View::Current => Ok(Some(&block.current)),
            View::Durable => block.durable.as_ref().map(Some).ok_or(Error::Stale),
        }
    }

    pub(super) fn last_open(&self, address: u64) -> Option<&Cell<LastOpen>> {
        self.blocks.get(&address).map(|block| &block.last_open)
    }

    pub(super) fn uses(&self) -> u64 {
        self.uses.get()
    }

    /// True once each time that blocks have been used `count` times.
    pub(super) fn take_uses(&self, count: u64) -> bool {
        self.uses.get() >= count && self.uses.take() > 0
    }

    /// Keeps the block from being evicted for lack of room. It still goes with its owner's lock.
    pub(super) fn pin(&mut self, address: u64) {
        *self.pinned.entry(address).or_default() += 1;
    }

    pub(super) fn unpin(&mut self, address: u64) {
        if let Some(others @ 1..) = self.pinned.remove(&address).map(|count| count - 1) {
            self.pinned.insert(address, others);
        }
    }

    /// The block as a crash would leave it, if the commit being gathered wrote its data and no more.
    pub(super) fn sealed(&self, place: Place) -> Option<&Bytes> {
        self.blocks.get(&place.address)?.sealed.as_ref()
    }

    pub(super) fn join_load(&mut self, place: Place, start: impl FnOnce() -> Loading) -> Loading {
        let loading = &mut self.owners.entry(Owner::of(place)).or_default().loading;
        if let Some((_, running)) = loading.iter().find(|(address, _)| *address == place.address) {
            return running.clone();
        }
        let started = start();
        loading.push((place.address, started.clone()));
        started
    }

    /// True for the first to ask, unless the owner was evicted, which makes the result suspect.
    pub(super) fn end_load(&mut self, place: Place, ended: &Loading) -> bool {
        let Some(holdings) = self.owners.get_mut(&Owner::of(place)) else { return false };
        let index = holdings.loading.iter().position(|(_, loading)| loading.ptr_eq(ended));
        index.map(|index| holdings.loading.swap_remove(index)).is_some()
    }

    pub(super) fn insert_clean(&mut self, place: Place, image: Bytes) {
        if !self.blocks.contains_key(&place.address) {
            self.insert(place, image.clone(), Some(image));
        }
    }

    fn insert(&mut self, place: Place, current: Bytes, on_disk: Option<Bytes>) {
        self.trim();
        let owner = Owner::of(place);
        self.bytes += current.len() + OVERHEAD_BYTES;
        self.clock.push_back(place.address);
        self.owners.entry(owner).or_default().blocks.insert(place.address);
        let block = Block {
            owner,
            current,
            sealed: on_disk.clone(),
            durable: on_disk,
            last_commit: 0,
            unplaced_since: None,
            freed_in: None,
            recently_used: Cell::new(true),
            last_open: Cell::default(),
        };
        assert!(self.blocks.insert(place.address, block).is_none(), "{place} has two owners");
    }

    /// Takes a transaction's copies. All but the `new` blocks are cached, because it read them.
    pub(super) fn change(&mut self, copies: impl IntoIterator<Item = (Place, Bytes, bool)>) {
        let mut new_blocks = Vec::new();
        for (place, image, new) in copies {
            if new {
                new_blocks.push((place, image));
            } else {
                self.touch(place.address).current = image;
            }
        }
        // Last, because making room for them could evict one of the others.
        for (place, image) in new_blocks {
            self.insert(place, image, None);
            self.touch(place.address);
        }
    }

    pub(super) fn free(&mut self, address: u64) {
        let commit = self.gathering;
        self.touch(address).freed_in = Some(commit);
    }

    /// Frees a node that was cut out of its inode's tree, as a change to `slot`. This node may not
    /// have the inode's lock, or may be giving it up, so the inode must not seem to have changed.
    pub(super) fn free_offcut(&mut self, place: Place, image: Bytes, slot: InodeId) {
        let address = place.address;
        if let Some(holdings) = self.owners.get_mut(&Owner::of(place)) {
            holdings.blocks.remove(&address);
            // This commit forgets it. To do so again later could cancel its next user's changes.
            holdings.journaled.remove(&address);
            holdings.loading.retain(|(other, _)| *other != address);
        }
        self.insert_clean(Place { owner: slot.0, ..place }, image);
        let slot = Owner::Inode(slot);
        self.blocks.get_mut(&address).expect("it was just inserted").owner = slot;
        self.owners.entry(slot).or_default().blocks.insert(address);
        self.free(address);
    }

    /// Makes `owner` part of the commit being gathered.
    fn touch_owner(&mut self, owner: Owner) {
        let holdings = self.owners.entry(owner).or_default();
        if holdings.last_commit < self.tail {
            holdings.journaled.clear();
        }
        holdings.last_commit = self.gathering;
        if !self.takes_a_loan {
            holdings.last_change = self.gathering;
        }
    }

    fn touch(&mut self, address: u64) -> &mut Block {
        self.touch_owner(self.blocks[&address].owner);
        let block = self.blocks.get_mut(&address).expect("it was just indexed");
        block.last_open.set(LastOpen::IN_THE_INODE);
        if block.last_commit != self.gathering {
            block.last_commit = self.gathering;
            self.gathered.push(address);
            self.gathered_bytes += RecordBuilder::change_bytes_max(block.current.len());
        }
        block
    }

    /// Logs a step between the newest record and the commit being gathered, which must be sealed next.
    /// `amend` is shown each block that this commit changes, as it was, and may return another image.
    pub(super) fn amend_sealed(
        &mut self,
        record: &mut RecordBuilder,
        amend: impl Fn(Owner, &[u8]) -> Option<Vec<u8>>,
    ) {
        for address in &self.gathered {
            let block = self.blocks.get_mut(address).expect("changed blocks stay cached");
            if let Some(mut image) = block.sealed.as_ref().and_then(|it| amend(block.owner, it)) {
                seal(&mut image);
                // Whole, since this may be the only change of the block that a replay finds.
                record.change(*address, None, &image);
                block.sealed = Some(image.into());
            }
        }
    }

    /// Ends the gathering of one commit, and starts the next.
    ///
    /// The first change that a replay may need of each block gives all of it. That replay then needs
    /// no read of the block, which the disk might fail.
    pub(super) fn seal(
        &mut self,
        record: &mut RecordBuilder,
        placing: &BTreeSet<u64>,
        all_whole: bool,
    ) -> Vec<Sealed> {
        self.gathering += 1;
        self.gathered_bytes = 0;
        let seal_block = |address| {
            let block = self.blocks.get_mut(&address).expect("changed blocks stay cached");
            if block.freed_in.is_some() {
                record.forget(address);
                return Sealed(address, None);
            }
            let mut image = BytesMut::from(std::mem::take(&mut block.current));
            seal(&mut image);
            block.current = image.freeze();
            let is_first = block.unplaced_since.is_none() || placing.contains(&address);
            let is_whole = is_first || all_whole;
            record.change(address, block.sealed.as_deref().filter(|_| !is_whole), &block.current);
            block.sealed = Some(block.current.clone());
            Sealed(address, block.sealed.clone())
        };
        self.gathered.drain(..).map(seal_block).collect()
    }

    pub(super) fn note_durable(&mut self, commit: u64, changes: Vec<Sealed>) {
        self.durable = commit;
        super::tally::note_commit();
        for Sealed(address, image) in changes {
            let block = self.blocks.get_mut(&address).expect("changed blocks stay cached");
            let holdings = self.owners.get_mut(&block.owner).expect("a cached block has an owner");
            if image.is_none() {
                holdings.journaled.remove(&address);
                self.remove(address);
                continue;
            }
            holdings.journaled.insert(address);
            block.durable = image;
            if block.unplaced_since.is_none() {
                block.unplaced_since = Some(commit);
                self.unplaced.insert((commit, address));
            }
        }
    }

    pub(super) fn oldest_unplaced(&self) -> Option<u64> {
        self.unplaced.first().map(|&(commit, _)| commit)
    }

    /// Whether `count` blocks or more are waiting to be placed, all since before `commit`.
    pub(super) fn has_old_backlog(&self, count: usize, commit: u64) -> bool {
        self.unplaced.len() >= count && self.unplaced.last().is_some_and(|&(it, _)| it < commit)
    }

    /// Whether blocks that cannot be evicted yet take too much of the cache.
    pub(super) fn is_crowded(&self) -> bool {
        self.unplaced.len() * super::BLOCK > self.budget_bytes / 2
    }

    /// The blocks with changes from before `commit` that are not in place, oldest first.
    pub(super) fn unplaced_before(&self, commit: u64) -> impl Iterator<Item = u64> {
        self.unplaced.range(..(commit, 0)).map(|&(_, address)| address)
    }

    /// About `limit` of those. A file that has lost blocks goes whole: were its inode placed before
    /// a node that still claims them, and that node then freed, nothing would be left to wait for.
    pub(super) fn next_placements(&self, commit: u64, limit: usize) -> BTreeSet<u64> {
        let mut placing: BTreeSet<_> = self.unplaced_before(commit).take(limit).collect();
        if !placing.is_empty() {
            let owners: FxHashSet<_> = placing.iter().map(|it| self.blocks[it].owner).collect();
            let cut = self.cuts.iter().map(|&(_, file)| Owner::Inode(file));
            let begun: BTreeSet<_> = cut.filter(|file| owners.contains(file)).collect();
            placing.extend(begun.into_iter().flat_map(|file| self.unplaced_of(file)));
        }
        placing
    }

    pub(super) fn note_cut(&mut self, inode: InodeId) {
        self.cuts.insert((self.gathering, inode));
    }

    /// The files that still claim, in place, blocks which they lost in the durable `commit` or before.
    pub(super) fn unplaced_cuts(&mut self, commit: u64) -> Vec<InodeId> {
        let mut cuts = std::mem::take(&mut self.cuts);
        cuts.retain(|&(cut_in, inode)| {
            let is_older = |address| self.blocks[&address].unplaced_since <= Some(cut_in);
            cut_in > commit || self.unplaced_of(Owner::Inode(inode)).any(is_older)
        });
        self.cuts = cuts;
        self.cuts.iter().take_while(|&&(cut_in, _)| cut_in <= commit).map(|cut| cut.1).collect()
    }

    pub(super) fn unplaced_of(&self, owner: Owner) -> impl Iterator<Item = u64> {
        self.journaled(owner).filter(|address| {
            self.blocks.get(address).is_some_and(|block| block.unplaced_since.is_some())
        })
    }

    pub(super) fn journaled(&self, owner: Owner) -> impl Iterator<Item = u64> {
        let holdings = self.owners.get(&owner).filter(|holdings| holdings.last_commit >= self.tail);
        holdings.into_iter().flat_map(|holdings| holdings.journaled.iter().copied())
    }

    pub(super) fn durable_image(&self, address: u64) -> Bytes {
        self.blocks[&address].durable.clone().expect("only durable blocks are placed")
    }

    /// Returns the commit that gave the block whole, if a later one has changed it.
    pub(super) fn note_placed(&mut self, address: u64) -> Option<u64> {
        let block = self.blocks.get_mut(&address).expect("unplaced blocks stay cached");
        let commit = block.unplaced_since.take()?;
        self.unplaced.remove(&(commit, address));
        (block.last_commit > commit).then_some(commit)
    }

    pub(super) fn note_forgotten(&mut self, owner: Owner, address: u64) {
        if let Some(holdings) = self.owners.get_mut(&owner) {
            holdings.journaled.remove(&address);
        }
    }

    pub(super) fn note_tail(&mut self, commit: u64) {
        self.tail = commit;
    }

    pub(super) fn is_settled(&self, owner: Owner, settling: Settling) -> bool {
        self.last_commit(owner) <= self.durable
            && match settling {
                Settling::ForReaders => self.unplaced_of(owner).next().is_none(),
                Settling::ForWriters => self.journaled(owner).next().is_none(),
            }
    }

    pub(super) fn evict(&mut self, owner: Owner) {
        assert!(self.is_settled(owner, Settling::ForWriters), "{owner:?} is not settled");
        for address in self.owners.remove(&owner).unwrap_or_default().blocks {
            self.remove(address);
        }
    }

    fn remove(&mut self, address: u64) {
        let block = self.blocks.remove(&address).expect("only cached blocks are removed");
        self.bytes -= block.current.len() + OVERHEAD_BYTES;
        if let Some(commit) = block.unplaced_since {
            self.unplaced.remove(&(commit, address));
        }
        if let Some(holdings) = self.owners.get_mut(&block.owner) {
            holdings.blocks.remove(&address);
        }
    }

    /// Evicts clean blocks down to the budget. It never waits: the dirty ones are bounded apart.
    fn trim(&mut self) {
        if self.clock.len() > 2 * self.blocks.len() + 1024 {
            let mut seen = FxHashSet::default();
            self.clock.retain(|address| self.blocks.contains_key(address) && seen.insert(*address));
        }
        for _ in 0..self.clock.len() {
            if self.bytes <= self.budget_bytes {
                return;
            }
            let address = self.clock.pop_front().expect("the loop is no longer than the clock");
            let Some(block) = self.blocks.get(&address) else { continue };
            let clean = !self.is_dirty(address);
            if clean && !block.recently_used.replace(false) && !self.pinned.contains_key(&address) {
                self.remove(address);
            } else {
                self.clock.push_back(address);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use glockworks_format::BlockKind;

    use super::*;

    #[test]
    fn a_cut_is_waited_for_until_its_leaf_is_placed_though_the_leaf_is_freed() {
        let (mut cache, file) = (Cache::new(1 << 20), InodeId(7));
        let inode = Place { address: 512, kind: BlockKind::Inode, owner: file.0 };
        let leaf = Place { address: 4096, kind: BlockKind::TreeNode, owner: file.0 };
        let image = |byte| Bytes::from(vec![byte; 512]);
        let commit = |cache: &mut Cache| {
            let (number, changes) =
                (cache.gathering(), cache.seal(&mut RecordBuilder::new(), &BTreeSet::new(), false));
            cache.note_durable(number, changes);
        };
        [inode, leaf].into_iter().for_each(|place| cache.insert_clean(place, image(0)));
        cache.change([(inode, image(1), false), (leaf, image(1), false)]);
        cache.note_cut(file);
        commit(&mut cache);
        assert_eq!(cache.unplaced_cuts(1), [file]);

        // The next commit frees the leaf, and its load of placements has room for one block.
        cache.change([(inode, image(2), false)]);
        cache.free(leaf.address);
        let placed = cache.next_placements(u64::MAX, 1);
        placed.iter().for_each(|&address| _ = cache.note_placed(address));
        commit(&mut cache);
        assert!(
            placed.contains(&leaf.address) || cache.unplaced_cuts(1) == [file],
            "the blocks are freed while the leaf in place still claims them"
        );
    }
}
