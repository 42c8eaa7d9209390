//! Letting every node learn that a file has lost changes.
//!
//! The inode counts its losses, and how many of them a sync has reported. A sync fails for those that
//! nobody had heard of when its file was opened. A node that drops a change raises the count itself,
//! before its lock leaves or a sync has its answer.
//!
//! A dead node cannot. So before a node answers for a change that is not durable, it durably enters
//! itself in the record as *exposed*. It withdraws with the commit that saves its changes, and at the
//! latest as its lock leaves. An entry that outlives its node counts as a loss.
//!
//! A plain write under the exclusive lock has an entry only if another node may have the file open, or
//! each first write after a sync would wait for a commit. See journal/bugs/lone-writer-hides-loss.md.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use glockworks_cluster::{Incarnation, Kind, Mode, Tenure};
use glockworks_net::LEVEL_OF_0_6;
use glockworks_runtime::{Instant, now, sleep};
use rangemap::RangeSet;
use tokio::sync::Mutex;

use super::{Answer, Hosts, Site, Work, answer};
use crate::coherence::{ALL_PAGES, InodeState};
use crate::interface::{Error, InodeId, Loss, LossCounts, LossTally, Result};
use crate::node::lock_of;
use crate::peers::messages::Message;
use crate::setback::{Attempt, Setback};
use crate::volume::file::Layout;
use crate::volume::losses::{Reader, Statement, Unsaved, enter, record_of, settle};
use crate::volume::{Owner, Step, Transaction, View};

/// An entry that stays after its changes are durable would make a crash raise a false alarm. So it is
/// withdrawn this long after the last write.
const REVIEW_INTERVAL: Duration = Duration::from_secs(2);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// For each node, of blocks from the room that is kept for deletions.
const MOST_SHARES: usize = 1024;
const RECALLS_AT_ONCE: usize = 16;

/// This node's part in one file's record, until the lock's mode falls.
#[derive(Default)]
struct Exposure {
    /// What the record durably says, at the least.
    entered: Cell<Unsaved>,
    may_be_entered: Cell<bool>,
    is_under_review: Cell<bool>,
    share_of_reserve: RefCell<Option<Rc<()>>>,
    last_write: Cell<Option<Instant>>,
    /// The lock is leaving, so the record must be left alone.
    has_ended: Cell<bool>,
    changing: Mutex<()>,
    /// What a hot file's host last said, with the epoch of the roster in which it was asked.
    counts: Cell<Option<(u64, LossTally)>>,
    /// Some answer since then has not said that the file is unblemished. Answers can overtake each other.
    is_doubted: Cell<bool>,
    /// The locked pages of a hot file that are known to have blocks, for as long as the entry stands.
    room: RefCell<RangeSet<u64>>,
    withdrawals: Cell<u64>,
    /// How often a new host has asked for the entry.
    reports: Cell<u64>,
}

impl Hosts {
    pub(crate) fn keeps_records(&self) -> bool {
        self.member.view().level >= LEVEL_OF_0_6
    }

    /// A node that is fenced loses its watches, but not its handles.
    fn may_be_open_elsewhere(&self, state: &InodeState) -> bool {
        state.is_deferred()
            || !self.member.watchers(lock_of(Kind::Inode, state.id)).is_empty()
            || !state.only_here.get() && self.member.view().has_absentees()
    }

    pub(crate) fn is_exposed(&self, state: &InodeState) -> bool {
        state.notes_of_mode.find::<Exposure>().is_some_and(|it| it.may_be_entered.get())
    }

    fn must_expose(&self, state: &InodeState, unsaved: Unsaved) -> bool {
        state.notes_of_mode.find::<Exposure>().is_none_or(|it| it.entered.get() < unsaved)
            && self.keeps_records()
    }

    /// Call within the write's transaction, under the exclusive lock. If not, [`Self::expose`] first.
    pub(crate) fn admit_write(&self, state: &InodeState) -> bool {
        state.notes_of_mode.find::<Exposure>().inspect(|it| it.last_write.set(Some(now())));
        !(self.must_expose(state, Unsaved::Writes) && self.may_be_open_elsewhere(state))
    }

    pub(crate) async fn expect_stores(self: &Rc<Self>, inode: InodeId) -> Attempt<()> {
        let held = self.lock(inode, Mode::Shared).await?;
        match held.mode() {
            Mode::Exclusive | Mode::Deferred => self.expose_stores(&held).await,
            Mode::Shared | Mode::Unlocked => Ok(()),
        }
    }

    /// The file's writable pages stay cached, and would keep this node in the record.
    pub(crate) fn expect_no_stores(self: &Rc<Self>, inode: InodeId) {
        if let Some(state) = self.inodes.get(inode).filter(|it| it.mode() == Mode::Exclusive)
            && let Some(exposure) = state.notes_of_mode.find::<Exposure>()
            && exposure.entered.get() == Unsaved::Stores
        {
            exposure.entered.set(Unsaved::Writes);
            let node = Rc::clone(self);
            self.tasks.spawn(async move { node.try_to_withdraw(&state, &exposure).await });
        }
    }

    /// Pages that were handed out below the level that has records are in none, and need no fill.
    pub(crate) async fn recall_unrecorded_pages(self: Rc<Self>) {
        if !self.keeps_records() {
            self.member.await_level(LEVEL_OF_0_6).await;
            let recall = async |state: Rc<InodeState>| {
                // A fill that is under way may hand out more.
                while self.upper.may_store(state.id) && self.must_expose(&state, Unsaved::Stores) {
                    self.recall_pages(&state, ALL_PAGES, true).await;
                    sleep(RETRY_PAUSE).await;
                }
            };
            let mapped = self.inodes.all().into_iter().filter(|it| self.upper.may_store(it.id));
            stream::iter(Vec::from_iter(mapped)).for_each_concurrent(RECALLS_AT_ONCE, recall).await;
            let _fenced = self.storage.commit_all().await;
        }
    }

    /// Call before a writable page is handed out. A lone file stays readable on a full volume.
    pub(crate) async fn expose_stores(self: &Rc<Self>, state: &InodeState) -> Attempt<()> {
        match self.expose(state, Unsaved::Stores).await {
            Err(Setback::Failed(Error::NoSpace)) if !self.may_be_open_elsewhere(state) => Ok(()),
            Err(Setback::Failed(Error::NoSpace))
                if Rc::strong_count(&self.shares_of_reserve) <= MOST_SHARES =>
            {
                state
                    .notes_of_mode
                    .get::<Exposure>()
                    .share_of_reserve
                    .replace(Some(Rc::clone(&self.shares_of_reserve)));
                Box::pin(self.expose(state, Unsaved::Stores)).await
            }
            entered => entered,
        }
    }

    /// Call before such a change is made possible, with the lock that allows it held.
    pub(crate) async fn expose(
        self: &Rc<Self>,
        state: &InodeState,
        unsaved: Unsaved,
    ) -> Attempt<()> {
        if !self.must_expose(state, unsaved) {
            return Ok(());
        }
        let exposure = state.notes_of_mode.get::<Exposure>();
        let _alone = exposure.changing.lock().await;
        if exposure.entered.get() < unsaved {
            self.begin_entry(state, &exposure);
            Box::pin(self.declare(state, &exposure, unsaved, LossCounts::default())).await?;
            exposure.entered.set(unsaved);
        }
        Ok(())
    }

    fn begin_entry(self: &Rc<Self>, state: &InodeState, exposure: &Rc<Exposure>) {
        exposure.may_be_entered.set(true);
        if !exposure.is_under_review.replace(true) {
            let state = self.inodes.get_or_insert(state.id);
            self.tasks.spawn(Rc::clone(self).review(state, Rc::clone(exposure)));
        }
    }

    /// One call that says where a hot file's `pages` are. As a rule it leaves nothing for
    /// [`Self::expose_stores`] to do, nor for [`Self::lend_room`] if they `are_locked`.
    pub(crate) async fn prepare_stores(
        self: &Rc<Self>,
        state: &InodeState,
        pages: Range<u64>,
        are_locked: bool,
    ) -> Attempt<Layout> {
        let exposure = state.notes_of_mode.get::<Exposure>();
        let is_out = || exposure.entered.get() < Unsaved::Stores;
        let alone = if is_out() { Some(exposure.changing.lock().await) } else { None };
        let (enters, withdrawals) = (is_out(), exposure.withdrawals.get());
        let _alone = alone.filter(|_| enters);
        if enters {
            self.begin_entry(state, &exposure);
        }
        let work = Work::Prepare { pages: pages.clone(), enters };
        let (layout, with_blocks) = answer!(Prepared, self.perform(state, work).await?);
        if let Some(count) = with_blocks.filter(|_| exposure.withdrawals.get() == withdrawals) {
            exposure.entered.set(Unsaved::Stores);
            if are_locked && count > 0 {
                exposure.room.borrow_mut().insert(pages.start..pages.start + count);
            }
        }
        Ok(layout)
    }

    pub(super) fn has_room(&self, state: &InodeState, pages: &Range<u64>) -> bool {
        let exposure = state.notes_of_mode.find::<Exposure>();
        exposure.is_some_and(|it| it.room.borrow().gaps(pages).next().is_none())
    }

    /// Call before the locks of `pages` leave.
    pub(super) fn forget_room(&self, state: &InodeState, pages: &Range<u64>) {
        if let Some(exposure) = state.notes_of_mode.find::<Exposure>().filter(|_| !pages.is_empty())
        {
            exposure.room.borrow_mut().remove(pages.clone());
        }
    }

    async fn review(self: Rc<Self>, state: Rc<InodeState>, exposure: Rc<Exposure>) {
        while exposure.may_be_entered.get() && !exposure.has_ended.get() {
            sleep(REVIEW_INTERVAL).await;
            let idle = || exposure.last_write.get().map_or(REVIEW_INTERVAL, Instant::elapsed);
            while idle() < REVIEW_INTERVAL {
                sleep(REVIEW_INTERVAL.saturating_sub(idle())).await;
            }
            self.try_to_withdraw(&state, &exposure).await;
        }
        exposure.is_under_review.set(false);
        exposure.share_of_reserve.take();
    }

    async fn try_to_withdraw(self: &Rc<Self>, state: &InodeState, exposure: &Exposure) {
        let withdraw = async || self.update_entry(state, exposure, false).await;
        let _is_tried_again = Box::pin(self.call_patiently(withdraw)).await;
    }

    /// Takes this node out of the record unless it may still store, and enters its losses. It needs
    /// no holder, and does nothing without the lock.
    pub(crate) async fn withdraw(self: &Rc<Self>, state: &InodeState) -> Attempt<()> {
        let has_a_loss = || {
            self.refusals.unrecorded(state.id).is_some()
                && matches!(state.mode(), Mode::Exclusive | Mode::Deferred)
        };
        match self.is_exposed(state) || has_a_loss() {
            true => Box::pin(self.update_entry(state, &state.notes_of_mode.get(), false)).await,
            false => Ok(()),
        }
    }

    /// For a demote, once it has every page back.
    pub(super) async fn withdraw_for_good(self: &Rc<Self>, state: &InodeState) {
        if matches!(state.mode(), Mode::Exclusive | Mode::Deferred) {
            let exposure = state.notes_of_mode.get::<Exposure>();
            let withdraw = async || self.update_entry(state, &exposure, true).await;
            let _counts_as_a_loss = Box::pin(self.insist(withdraw)).await;
            exposure.has_ended.set(true);
        }
    }

    /// Tries again for as long as time is all that is lacking.
    pub(super) async fn insist(
        self: &Rc<Self>,
        attempt: impl AsyncFn() -> Attempt<()>,
    ) -> Result<()> {
        loop {
            match self.call_patiently(&attempt).await {
                Err(Error::Unavailable(_)) => sleep(RETRY_PAUSE).await,
                outcome => return outcome,
            }
        }
    }

    async fn update_entry(
        self: &Rc<Self>,
        state: &InodeState,
        exposure: &Exposure,
        is_leaving: bool,
    ) -> Attempt<()> {
        let _alone = exposure.changing.lock().await;
        if exposure.has_ended.get() {
            return Ok(());
        }
        let stays = !is_leaving
            && exposure.entered.get() == Unsaved::Stores
            && (self.upper.may_store(state.id)
                || state.deferred().is_some_and(|it| !it.outbox.is_empty()));
        if !stays {
            exposure.entered.set(Unsaved::Nothing);
            exposure.room.take();
            exposure.withdrawals.update(|count| count + 1);
        }
        if !stays && exposure.may_be_entered.get() || self.refusals.unrecorded(state.id).is_some() {
            let (unsaved, told) = (exposure.entered.get(), LossCounts::default());
            // A report may have put back the entry that the last host's answer takes out.
            let mut reports = None;
            while reports.replace(exposure.reports.get()) != Some(exposure.reports.get()) {
                match Box::pin(self.declare(state, exposure, unsaved, told)).await {
                    // The record has gone with its file.
                    Err(Setback::Failed(Error::Stale)) => self.refusals.forget_unrecorded(state.id),
                    declared => declared?,
                }
            }
            exposure.may_be_entered.set(stays);
        }
        Ok(())
    }

    /// For a new host, whose predecessor may have died before it had committed the entry or its end.
    pub(crate) fn report_entry(&self, inode: InodeId) -> bool {
        let state = self.inodes.get(inode).filter(|it| it.is_deferred());
        state.and_then(|it| it.notes_of_mode.find::<Exposure>()).is_some_and(|exposure| {
            exposure.reports.update(|count| count + 1);
            exposure.may_be_entered.get()
        })
    }

    /// Ends when the record durably has this, and the loss that has been noted here, if any.
    async fn declare(
        self: &Rc<Self>,
        state: &InodeState,
        exposure: &Exposure,
        unsaved: Unsaved,
        told: LossCounts,
    ) -> Attempt<()> {
        let (inode, own) = (state.id, self.member.incarnation());
        let unrecorded = self.refusals.unrecorded(inode);
        let (loss, may_use_reserve) =
            (unrecorded.map(|it| it.0), exposure.share_of_reserve.borrow().is_some());
        let statement = Statement { unsaved, loss, told, may_use_reserve };
        if state.is_deferred() {
            self.ask_for_counts(state, exposure, Work::Declare(statement)).await?;
        } else {
            self.transact(|change| enter(change, inode, (own, statement), Reader::Holder(own)))
                .await?;
            self.storage.commit(Owner::Inode(inode)).await?;
        }
        self.refusals.note_recorded(inode, unrecorded);
        Ok(())
    }

    pub(crate) async fn note_losses_told(
        self: &Rc<Self>,
        inode: InodeId,
        told: LossCounts,
    ) -> Attempt<()> {
        let held = self.lock(inode, Mode::Exclusive).await?;
        let exposure = held.notes_of_mode.get::<Exposure>();
        let _alone = exposure.changing.lock().await;
        self.declare(&held, &exposure, exposure.entered.get(), told).await
    }

    async fn ask_for_counts(
        self: &Rc<Self>,
        state: &InodeState,
        exposure: &Exposure,
        work: Work,
    ) -> Attempt<LossTally> {
        let roster = self.member.view().roster_epoch;
        let counts = answer!(Losses, self.perform(state, work).await?);
        exposure.counts.set(Some((roster, counts)));
        exposure.is_doubted.set(false);
        Ok(counts)
    }

    /// The host's side: whether the file has never lost anything. Its answers say so, which spares
    /// nearly all opens and syncs a call of their own.
    pub(crate) fn is_unblemished(&self, inode: InodeId, tenure: Tenure) -> bool {
        let lives = |it| self.member.is_member(it);
        let count =
            |at: &mut Transaction| Ok(settle(&mut record_of(at, inode)?, Reader::Host(&lives)));
        let deferred = self.inodes.get(inode).and_then(|state| state.deferred());
        deferred.is_some_and(|it| it.tenure.get() == Some(tenure))
            && (self.storage.attempt(View::Current, &self.space, count))
                .is_ok_and(|tally| tally == LossTally::default())
    }

    /// For such an answer, to a call that was sent in this epoch of the `roster`.
    pub(super) fn note_verdict(&self, inode: InodeId, roster: u64, is_unblemished: bool) {
        let Some(state) = self.inodes.get(inode).filter(|it| it.is_deferred()) else { return };
        let (exposure, none) = (state.notes_of_mode.get::<Exposure>(), LossTally::default());
        exposure.is_doubted.update(|is_doubted| is_doubted || !is_unblemished);
        if exposure.counts.get().is_none_or(|(_, tally)| tally == none) {
            exposure.counts.set((!exposure.is_doubted.get()).then_some((roster, none)));
        }
    }

    /// For a change that this node has answered for, and has now dropped.
    pub(crate) fn record_loss(self: &Rc<Self>, inode: InodeId, loss: Loss) {
        if self.keeps_records() && self.refusals.note_unrecorded(inode, (loss, self.next_number()))
        {
            self.note_verdict(inode, 0, false);
            let node = Rc::clone(self);
            self.tasks.spawn(async move {
                if let Err(error) = node.insist(async || node.enter_losses(inode).await).await {
                    tracing::warn!(inode = inode.0, %error, "cannot tell other nodes of a loss");
                    node.refusals.forget_unrecorded(inode);
                }
            });
        }
    }

    async fn enter_losses(self: &Rc<Self>, inode: InodeId) -> Attempt<()> {
        // A demote that is under way would make a request wait for the lock to come back.
        if let Some(state) =
            self.inodes.get(inode).filter(|_| self.refusals.unrecorded(inode).is_some())
        {
            self.withdraw(&state).await?;
        }
        while self.refusals.unrecorded(inode).is_some() {
            self.withdraw(&*self.lock(inode, Mode::Exclusive).await?).await?;
        }
        Ok(())
    }

    fn count_here(&self, reading: &mut Transaction, inode: InodeId) -> Step<LossTally> {
        Ok(settle(&mut record_of(reading, inode)?, Reader::Holder(self.member.incarnation())))
    }

    /// Counts that include every death that this node knows of, if they can be had without waiting.
    pub(crate) fn losses_at_hand(&self, inode: InodeId) -> Option<LossTally> {
        if !self.keeps_records() {
            return Some(LossTally::default());
        }
        let state = self.inodes.get(inode)?;
        match state.mode() {
            Mode::Unlocked => None,
            Mode::Deferred => {
                let (roster, counts) = state.notes_of_mode.find::<Exposure>()?.counts.get()?;
                (roster == self.member.view().roster_epoch).then_some(counts)
            }
            Mode::Shared | Mode::Exclusive => self
                .storage
                .attempt(View::Current, &self.space, |at| self.count_here(at, inode))
                .ok(),
        }
    }

    /// The caller holds the inode's lock.
    pub(crate) async fn count_under_lock(
        self: &Rc<Self>,
        state: &InodeState,
    ) -> Attempt<LossTally> {
        match state.is_deferred() {
            true => self.ask_for_counts(state, &state.notes_of_mode.get(), Work::CountLosses).await,
            false => self.inspect(View::Current, |at| self.count_here(at, state.id)).await,
        }
    }

    pub(crate) async fn count_losses(self: &Rc<Self>, inode: InodeId) -> Attempt<LossTally> {
        self.enter_losses(inode).await?;
        let is_hot = self.inodes.get(inode).is_some_and(|it| it.is_deferred());
        match self.losses_at_hand(inode).filter(|_| !(is_hot && self.keeps_records())) {
            Some(counts) => Ok(counts),
            None => self.count_under_lock(&*self.lock(inode, Mode::Shared).await?).await,
        }
    }
}

impl Site<'_> {
    pub(super) async fn take_statement(&self, statement: Statement) -> Attempt<LossTally> {
        if statement.unsaved == Unsaved::Stores {
            self.note_storer()?;
        }
        let lives = |it| self.node.member.is_member(it);
        let enter = |change: &mut Transaction| {
            let tally =
                enter(change, self.inode(), (self.caller, statement), Reader::Host(&lives))?;
            let withdraws = statement.unsaved == Unsaved::Nothing;
            Ok((tally, withdraws && !record_of(change, self.inode())?.advances.is_empty()))
        };
        let (tally, may_repay) = self.transact(enter).await?;
        if may_repay {
            self.review_advances();
        }
        // A new host would have it from the sender, or count a loss.
        if tally == LossTally::default() && self.may_answer_early() {
            self.rests_on.take();
            self.size_shown.take();
        }
        Ok(tally)
    }

    pub(super) async fn prepare(&self, pages: &Range<u64>, enters: bool) -> Attempt<Answer> {
        self.note_storer()?;
        let mut commit = 0;
        if enters {
            let (unsaved, told) = (Unsaved::Stores, LossCounts::default());
            let statement = Statement { unsaved, loss: None, told, may_use_reserve: false };
            match self.take_statement(statement).await {
                Err(Setback::Failed(Error::NoSpace)) => {
                    return Ok(Answer::Prepared((self.locate(pages).await?, None)));
                }
                entered => _ = entered?,
            }
            commit = self.rests_on.get();
        }
        let (with_blocks, advanced_in) = self.advance(pages).await?;
        let layout = self.locate(pages).await?;
        self.node.storage.commit_through(commit.max(advanced_in)).await?;
        Ok(Answer::Prepared((layout, Some(with_blocks))))
    }

    /// A sync has just called the storers. Any other node in the record must show that it lives too,
    /// since its master may have freed its locks before this node's view has its death.
    pub(super) async fn count_losses(&self) -> Attempt<LossTally> {
        let (node, inode) = (self.node, self.inode());
        let read = || self.inspect(View::Current, move |at| record_of(at, inode));
        let entered = read().await?.exposed.into_iter().map(|it| Incarnation(it.incarnation));
        let watchers = self.enter().map(|_pass| node.watchers(self.state))?;
        let strangers = Vec::from_iter(entered.filter(|&it| {
            it != node.member.incarnation()
                && node.member.is_member(it)
                && !watchers.storers.borrow().contains_key(&it)
        }));
        let ask = |&to| node.tell::<bool>(to, inode, Message::ReportStores(inode));
        self.step_aside_for(join_all(strangers.iter().map(ask))).await?;
        Ok(settle(&mut read().await?, Reader::Host(&|it| node.member.is_member(it))))
    }
}
