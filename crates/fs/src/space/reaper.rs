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
use glockworks_format::{Inode, Tree, orphans, pending_frees, pending_inodes};
use glockworks_runtime::{sleep, timeout};

use super::{Space, count_usage, header_mut};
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
const BATCH: usize = 256;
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
    changed: Signal,
    /// Orphans that were open on another node at the last try.
    open_elsewhere: RefCell<BTreeSet<InodeId>>,
}

impl Reaper {
    pub(super) fn has_litter(&self) -> bool {
        self.littered.get() || self.rounds_started.get() > self.rounds_ended.get()
    }

    /// Ends when a whole round has been made, unless there is nothing to free.
    pub(super) async fn hurry(&self) {
        let round = self.rounds_started.get() + u64::from(self.littered.get());
        self.hurried.set(self.littered.get());
        self.changed.raise();
        self.changed.until(|| self.rounds_ended.get() >= round).await;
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
        self.space.note_litter();
        loop {
            reaper.changed.until(|| reaper.littered.get()).await;
            _ = timeout(PAUSE, reaper.changed.until(|| reaper.hurried.take())).await;
            reaper.littered.set(false);
            reaper.rounds_started.update(|rounds| rounds + 1);
            if !self.reap(self.space.slot_inode, None).await {
                self.space.note_litter();
            }
            reaper.rounds_ended.update(|rounds| rounds + 1);
            reaper.changed.raise();
        }
    }

    pub(crate) async fn reap_now(&self) {
        self.space.reaper.hurry().await;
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
                    self.reap(InodeId(self.geometry.slot_inode(slot)), Some(CARETAKER_TURN)).await;
                    drop(holder);
                    self.member.release(lock).await;
                }
            }
        }
    }

    /// Makes one round, spending at most `turn` on each list. True if there is nothing to try again.
    async fn reap(self: &Rc<Self>, slot: InodeId, turn: Option<Duration>) -> bool {
        let mut groups = BTreeSet::new();
        let mut done = take_turn(turn, self.reap_orphans(slot)).await;
        done &= take_turn(turn, self.clear_pending_inodes(slot, &mut groups)).await;
        done &= take_turn(turn, self.clear_pending_frees(slot, &mut groups)).await;
        // Nodes in search of room read the headers in place.
        for group in groups {
            if self.storage.commit(Owner::Group(group)).await.is_ok() {
                self.storage.publish(Owner::Group(group));
            }
        }
        done
    }

    /// False if some must be tried again.
    async fn reap_orphans(self: &Rc<Self>, slot: InodeId) -> Attempt<bool> {
        let (tree, mut from, mut done) = (self.geometry.tree(slot.0), 0, true);
        loop {
            let listed =
                self.inspect(View::Current, |at| orphans::list(at, tree, from, BATCH)).await?;
            let each = listed.iter().map(|&inode| {
                self.call_patiently(async move || self.reap_orphan(tree, InodeId(inode)).await)
            });
            done &= join_all(each).await.iter().all(|reaped| *reaped == Ok(true));
            match listed.last() {
                Some(last) if listed.len() == BATCH => from = last.saturating_add(1),
                _ => return Ok(done),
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
                self.transact(|change| orphans::remove(change, slot, inode.0)).await?;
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
            let list = |at: &mut Transaction| pending_inodes::list(at, tree, first, BATCH);
            let mut listed = self.inspect(View::Current, list).await?;
            from = listed.get(BATCH - 1).and_then(|last| last.checked_add(1));
            // The sector's next user may be on another node, so this one must be done with it.
            let each = listed.iter().map(|&inode| self.hand_over(Owner::Inode(InodeId(inode))));
            join_all(each).await.into_iter().collect::<Result<()>>()?;
            listed.sort_by_key(|&inode| self.geometry.inode_address(inode));
            for &inode in &listed {
                let group = self.geometry.group_of_inode(inode).expect("the item was verified");
                self.free_in_group(group, changed, |change| {
                    pending_inodes::remove(change, tree, inode)?;
                    header_mut(change, group)?.free_inode(inode)?;
                    count_usage(change, 0, -1)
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
                self.free_in_group(group, changed, |change| {
                    header_mut(change, group)?.free(run)?;
                    pending_frees::remove(change, tree, run.start)?;
                    count_usage(change, -i64::from(run.length), 0)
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
        changed: &mut BTreeSet<u32>,
        free: impl FnMut(&mut Transaction) -> Step<()>,
    ) -> Attempt<()> {
        if !self.space.is_damaged(group) {
            match self.transact(free).await {
                Ok(()) => changed.insert(group),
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
            orphans::remove(change, slot, inode.0)?;
            pending_inodes::add(change, slot, inode.0)?;
            return Ok(true);
        };
        tree.remove(change, key)?;
    }
    Ok(false)
}
