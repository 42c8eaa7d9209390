//! Frees what was deleted, in the background, from the lists in a slot's inode.
//!
//! An *orphan* is an inode that may have no name left. Once it has none and is open nowhere, its
//! blocks become *pending frees* and the inode itself a *pending inode*. Those are then cleared in
//! their groups' bitmaps. Each step is a transaction, so whoever has the slot next can go on.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use glockworks_cluster::{Holder, Kind, LockError, LockId, Mode, Request, Wait};
use glockworks_format::{Inode, ORPHANS, PENDING_INODES, Tree, pending_frees};
use glockworks_runtime::{Tasks, sleep, timeout};

use super::{Room, Space, count_usage, header_mut};
use crate::data::drop_last_extents;
use crate::interface::{Error, InodeId, Result};
use crate::locking::lock_of;
use crate::names::require_sure;
use crate::node::Node;
use crate::setback::{Attempt, Setback};
use crate::signal::Signal;
use crate::storage::{Owner, Step, Transaction, View};

/// Litter is left to gather, so that one commit serves much of it. The pause also lets a node that
/// has just looked a name up still open the file, after another node has deleted it.
const PAUSE: Duration = Duration::from_millis(500);
/// An orphan's lock may be held by a call that is itself waiting for room. So when no orphan has
/// been dealt with for this long, the round goes on, and leaves the rest to end in their own time.
const ORPHAN_PATIENCE: Duration = Duration::from_millis(100);
/// Bounds a wait for room, should a round be slow and yet free next to nothing.
const ROUND_PATIENCE: Duration = Duration::from_secs(3);
const BATCH: usize = 256;
const UNDER_WAY_MAX: usize = 4 * BATCH;
const ITEMS_PER_TRANSACTION: usize = 16;
const CARETAKER_PAUSE: Duration = Duration::from_secs(2);
/// For each list of a vacant slot. A new node may be waiting for the slot meanwhile.
const CARETAKER_TURN: Duration = Duration::from_secs(1);
/// Whoever has this lock looks after the slots that no node has.
const CARETAKER: LockId = LockId::new(Kind::Slot, u64::MAX, 0);

#[derive(Default)]
pub(super) struct Reaper {
    littered: Cell<bool>,
    hurried: Cell<bool>,
    rounds_started: Cell<u64>,
    rounds_ended: Cell<u64>,
    /// Counts the blocks and inodes that have been cleared in their groups.
    freed: Cell<u64>,
    changed: Signal,
    /// Orphans that some task is dealing with.
    under_way: RefCell<BTreeSet<InodeId>>,
    orphan_ended: Signal,
    /// Orphans that were open on another node at the last try.
    open_elsewhere: RefCell<BTreeSet<InodeId>>,
}

impl Reaper {
    pub(super) fn has_litter(&self) -> bool {
        self.littered.get() || self.rounds_started.get() > self.rounds_ended.get()
    }

    /// The number of a round that will deal with all the litter so far.
    fn start_round(&self) -> u64 {
        self.hurried.set(self.littered.get());
        self.changed.raise();
        self.rounds_started.get() + u64::from(self.littered.get())
    }

    pub(super) fn freed(&self) -> u64 {
        self.freed.get()
    }

    pub(super) fn has_orphans_in_hand(&self) -> bool {
        !self.under_way.borrow().is_empty()
    }

    /// Ends after a round, or as soon as that has made room for a transaction.
    pub(super) async fn hurry(&self) {
        let (round, before) = (self.start_round(), self.freed.get());
        let ample = before + u64::from(Room::Blocks.ample());
        let is_enough = || self.rounds_ended.get() >= round || self.freed.get() >= ample;
        _ = timeout(ROUND_PATIENCE, self.changed.until(is_enough)).await;
    }
}

/// Stands for the work on one orphan, until that ends or is dropped.
struct UnderWay(Rc<Node>, InodeId);

impl Drop for UnderWay {
    fn drop(&mut self) {
        let reaper = &self.0.space.reaper;
        reaper.under_way.borrow_mut().remove(&self.1);
        reaper.orphan_ended.raise();
    }
}

impl Space {
    pub(crate) fn note_litter(&self) {
        if !self.reaper.littered.replace(true) {
            self.reaper.changed.raise();
        }
    }
}

impl Node {
    pub(crate) async fn reap_own_slot(self: Rc<Self>) {
        let reaper = &self.space.reaper;
        let orphans = Tasks::default();
        self.space.note_litter();
        loop {
            reaper.changed.until(|| reaper.littered.get()).await;
            _ = timeout(PAUSE, reaper.changed.until(|| reaper.hurried.take())).await;
            reaper.littered.set(false);
            reaper.rounds_started.update(|rounds| rounds + 1);
            if !self.reap(self.space.slot_inode, &orphans, None).await {
                self.space.note_litter();
            }
            reaper.rounds_ended.update(|rounds| rounds + 1);
            reaper.changed.raise();
        }
    }

    pub(crate) async fn wait_for_reaper(&self) {
        self.space.reaper.hurry().await;
    }

    /// Ends when all that can be freed has been.
    pub(crate) async fn reap_everything(&self) {
        let reaper = &self.space.reaper;
        // The second round clears what orphans left, if they outlasted the first.
        for _ in 0..2 {
            let round = reaper.start_round();
            reaper.changed.until(|| reaper.rounds_ended.get() >= round).await;
            reaper.orphan_ended.until(|| reaper.under_way.borrow().is_empty()).await;
        }
    }

    /// Takes over the lists of nodes that have left or died, if no other node does.
    pub(crate) async fn reap_vacant_slots(self: Rc<Self>) {
        let attempt = Request::new(Mode::Exclusive, Wait::Try);
        let (mut all_clear_with, mut rounds) = (None, 0_u32);
        loop {
            sleep(CARETAKER_PAUSE).await;
            if self.member.acquire(CARETAKER, attempt).await.is_err() {
                continue;
            }
            // A node may have come and gone between two looks, so now and then look anyway.
            rounds = rounds.wrapping_add(1);
            let in_use = self.member.slots_in_use();
            if all_clear_with.as_ref() == Some(&in_use) && !rounds.is_multiple_of(8) {
                continue;
            }
            let mut littered = Vec::new();
            let survey = self.survey_slots(|slot, sector| {
                if !in_use.contains(&slot) && !Inode::has_empty_tree(sector) {
                    littered.push(slot);
                }
            });
            let all_clear = survey.await.is_ok() && littered.is_empty();
            all_clear_with = all_clear.then_some(in_use);
            for slot in littered {
                let lock = LockId::new(Kind::Slot, slot.into(), 0);
                if let Ok(holder) = self.member.acquire(lock, attempt).await {
                    let (slot, orphans) = (self.geometry.slot_inode(slot), Tasks::default());
                    self.reap(InodeId(slot), &orphans, Some(CARETAKER_TURN)).await;
                    orphans.stop();
                    drop(holder);
                    self.member.release(lock).await;
                }
            }
        }
    }

    /// Makes one round, spending at most `turn` on each list. True if there is nothing to try again.
    async fn reap(self: &Rc<Self>, slot: InodeId, orphans: &Tasks, turn: Option<Duration>) -> bool {
        let mut groups = BTreeSet::new();
        // Work on a vacant slot cannot be left to go on after its turn.
        let patience = turn.unwrap_or(ORPHAN_PATIENCE);
        let mut done = take_turn(turn, self.reap_orphans(slot, orphans, patience)).await;
        done &= take_turn(Some(CARETAKER_TURN), self.reap_loose_inodes(slot)).await;
        done &= take_turn(turn, self.clear_pending_inodes(slot, &mut groups)).await;
        done &= take_turn(turn, self.clear_pending_frees(slot, &mut groups)).await;
        // Nodes in search of room read the headers and the counters in place.
        let counters = (!groups.is_empty()).then_some(Owner::Inode(slot));
        for owner in groups.into_iter().map(Owner::Group).chain(counters) {
            if self.storage.commit(owner).await.is_ok() {
                self.storage.publish(owner);
            }
        }
        done
    }

    /// False if some must be tried again.
    async fn reap_orphans(
        self: &Rc<Self>,
        slot: InodeId,
        tasks: &Tasks,
        patience: Duration,
    ) -> Attempt<bool> {
        let Reaper { under_way, orphan_ended, .. } = &self.space.reaper;
        let (tree, mut from) = (self.geometry.tree(slot.0), 0);
        loop {
            let listed =
                self.inspect(View::Current, |at| ORPHANS.list(at, tree, from, BATCH)).await?;
            // Each task has a share in it.
            let batch = Rc::new(());
            for inode in listed.iter().copied().map(InodeId) {
                if under_way.borrow().len() >= UNDER_WAY_MAX {
                    return Ok(false);
                }
                if under_way.borrow_mut().insert(inode) {
                    let (work, share) = (UnderWay(Rc::clone(self), inode), Rc::clone(&batch));
                    tasks.spawn(async move {
                        let reap = async || work.0.reap_orphan(tree, inode).await;
                        if work.0.call_patiently(reap).await != Ok(true) {
                            work.0.space.note_litter();
                        }
                        drop((share, work));
                    });
                }
            }
            while let left @ 2.. = Rc::strong_count(&batch) {
                let progress = orphan_ended.until(|| Rc::strong_count(&batch) < left);
                if timeout(patience, progress).await.is_err() {
                    break;
                }
            }
            match listed.last() {
                Some(last) if listed.len() == BATCH => from = last.saturating_add(1),
                _ => return Ok(under_way.borrow().is_empty()),
            }
        }
    }

    async fn reap_orphan(self: &Rc<Self>, slot: Tree, inode: InodeId) -> Attempt<bool> {
        let open_elsewhere = &self.space.reaper.open_elsewhere;
        let is_open_here = || self.inodes.get(inode).is_some_and(|state| state.opens.get() > 0);
        // Taking the inode's lock at each try would keep disturbing whoever has it open.
        let was_open = open_elsewhere.borrow().contains(&inode);
        if is_open_here() || (was_open && self.shut_out_openers(inode).await?.is_none()) {
            return Ok(false);
        }
        open_elsewhere.borrow_mut().remove(&inode);

        let held = self.lock_exactly(inode, Mode::Exclusive).await?;
        let is_nameless =
            self.inspect(View::Current, |reading| Ok(require_sure(reading, inode)?.links == 0));
        match is_nameless.await {
            Ok(true) => {}
            // A damaged inode is fsck's to deal with.
            Ok(false) | Err(Setback::Failed(Error::Stale | Error::Damaged(_))) => {
                self.transact(|change| ORPHANS.remove(change, slot, inode.0)).await?;
                return Ok(true);
            }
            Err(setback) => return Err(setback),
        }
        if is_open_here() {
            return Ok(false);
        }
        if !held.only_here.get() && self.shut_out_openers(inode).await?.is_none() {
            open_elsewhere.borrow_mut().insert(inode);
            return Ok(false);
        }
        while !self.transact(|change| dismantle(change, slot, inode)).await? {}
        drop(self.member.release(lock_of(Kind::Open, inode)));
        drop(self.member.release(lock_of(Kind::Inode, inode)));
        Ok(true)
    }

    /// Succeeds if no other node has the inode open. If it is locked here, none can open it.
    async fn shut_out_openers(&self, inode: InodeId) -> Result<Option<Holder>> {
        let request = Request::new(Mode::Exclusive, Wait::TryAndNudge);
        match self.member.acquire(lock_of(Kind::Open, inode), request).await {
            Err(LockError::WouldBlock { .. }) => Ok(None),
            acquired => Ok(Some(acquired?)),
        }
    }

    async fn clear_pending_inodes(
        self: &Rc<Self>,
        slot: InodeId,
        changed: &mut BTreeSet<u32>,
    ) -> Attempt<bool> {
        let (tree, mut from) = (self.geometry.tree(slot.0), Some(0));
        while let Some(first) = from {
            let list = |at: &mut Transaction| PENDING_INODES.list(at, tree, first, BATCH);
            let mut listed = self.inspect(View::Current, list).await?;
            from = listed.get(BATCH - 1).and_then(|last| last.checked_add(1));
            // The sector's next user may be on another node, so this one must be done with it.
            let each = listed.iter().map(|&inode| self.hand_over(Owner::Inode(InodeId(inode))));
            join_all(each).await.into_iter().collect::<Result<()>>()?;
            listed.sort_by_key(|&inode| self.geometry.inode_address(inode));
            for &inode in &listed {
                let group = self.geometry.group_of_inode(inode).expect("the item was verified");
                self.free_in_group(group, 1, changed, |change| {
                    PENDING_INODES.remove(change, tree, inode)?;
                    header_mut(change, group)?.free_inode(inode)?;
                    count_usage(change, group, 0, -1)
                })
                .await?;
            }
        }
        Ok(true)
    }

    async fn clear_pending_frees(
        self: &Rc<Self>,
        slot: InodeId,
        changed: &mut BTreeSet<u32>,
    ) -> Attempt<bool> {
        let (tree, mut from) = (self.geometry.tree(slot.0), Some(0));
        while let Some(first) = from {
            // Blocks whose release a crash could undo must not be written to.
            self.storage.commit(Owner::Inode(slot)).await?;
            let list = |at: &mut Transaction| pending_frees::list(at, tree, first, BATCH);
            let listed = self.inspect(View::Durable, list).await?;
            from = listed.get(BATCH - 1).map(|last| last.end());
            for &run in &listed {
                let group = self.geometry.group_of_block(run.start).expect("the item was verified");
                self.free_in_group(group, run.length, changed, |change| {
                    header_mut(change, group)?.free(run)?;
                    pending_frees::remove(change, tree, run.start)?;
                    count_usage(change, group, -i64::from(run.length), 0)
                })
                .await?;
            }
        }
        Ok(true)
    }

    /// What belongs to a damaged group stays listed, and is passed over.
    async fn free_in_group(
        self: &Rc<Self>,
        group: u32,
        amount: u32,
        changed: &mut BTreeSet<u32>,
        free: impl FnMut(&mut Transaction) -> Step<()>,
    ) -> Attempt<()> {
        if !self.space.is_damaged(group) {
            match self.transact(free).await {
                Ok(()) => {
                    self.space.reaper.freed.update(|freed| freed + u64::from(amount));
                    self.space.reaper.changed.raise();
                    changed.insert(group)
                }
                Err(Setback::Failed(Error::Damaged(_))) => {
                    self.space.damaged_groups.borrow_mut().insert(group)
                }
                Err(setback) => return Err(setback),
            };
        }
        Ok(())
    }
}

/// Works through one list, for at most `turn`. True if there is nothing to try again.
async fn take_turn(turn: Option<Duration>, work: impl Future<Output = Attempt<bool>>) -> bool {
    let outcome = match turn {
        Some(turn) => timeout(turn, work).await.unwrap_or(Ok(false)),
        None => work.await,
    };
    match outcome {
        Ok(done) => done,
        // It has been logged, and will be no better in half a second.
        Err(Setback::Failed(Error::Damaged(_))) => true,
        Err(setback) => {
            tracing::warn!(?setback, "could not free deleted space yet");
            false
        }
    }
}

/// Takes away part of an inode that nobody can reach. True once it is all gone.
fn dismantle(change: &mut Transaction, slot: Tree, inode: InodeId) -> Step<bool> {
    change.may_use_reserve = true;
    change.inode_mut(inode)?.set_flag(Inode::DYING, true);
    if drop_last_extents(change, inode, 0)? > 0 {
        return Ok(false);
    }
    let tree = change.tree(inode);
    for _ in 0..ITEMS_PER_TRANSACTION {
        let Some(key) = tree.first_key(change)? else {
            let freed = change.inode_mut(inode)?;
            (freed.mode, freed.flags, freed.size) = (0.into(), 0.into(), 0.into());
            ORPHANS.remove(change, slot, inode.0)?;
            PENDING_INODES.add(change, slot, inode.0)?;
            return Ok(true);
        };
        tree.remove(change, key)?;
    }
    Ok(false)
}
