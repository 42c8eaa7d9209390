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

use futures::future::{join_all, pending};
use glockworks_cluster::{Incarnation, Kind, Mode, Tenure};
use glockworks_net::LEVEL_OF_0_7;
use glockworks_runtime::{Instant, now, sleep, timeout};
use rangemap::RangeSet;
use tokio::sync::{Mutex, MutexGuard, Notify};

use super::{Answer, Hosts, Site, Work, answer};
use crate::coherence::InodeState;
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
/// Most hosts commit for some other reason within this time.
const LONGEST_WAIT_FOR_A_COMMIT: Duration = Duration::from_millis(100);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// For each node, of blocks from the room that is kept for deletions.
const MOST_SHARES: usize = 1024;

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
    turn_is_wanted: Notify,
    /// What a hot file's host last said, with the epoch of the roster in which it was asked.
    counts: Cell<Option<(u64, LossTally)>>,
    /// Some answer since then has not said that the file is unblemished. Answers can overtake each other.
    is_doubted: Cell<bool>,
    /// The locked pages of a hot file that are known to have blocks, for as long as the entry stands.
    room: RefCell<RangeSet<u64>>,
    withdrawals: Cell<u64>,
}

impl Exposure {
    /// To change the entry.
    async fn turn(&self) -> MutexGuard<'_, ()> {
        if let Ok(turn) = self.changing.try_lock() {
            return turn;
        }
        self.turn_is_wanted.notify_one();
        self.changing.lock().await
    }
}

/// Why a node looks at its entry again.
#[derive(Clone, Copy, PartialEq)]
enum Occasion {
    Usual,
    /// No call waits for it.
    LastClose,
    Demote,
}

impl Hosts {
    /// A node that is fenced loses its watches, but not its handles.
    fn may_be_open_elsewhere(&self, state: &InodeState) -> bool {
        state.is_deferred()
            || !self.node.member.watchers(lock_of(Kind::Inode, state.id)).is_empty()
            || !state.only_here.get() && self.node.member.view().has_absentees()
    }

    pub(crate) fn is_exposed(&self, state: &InodeState) -> bool {
        state.notes_of_mode.find::<Exposure>().is_some_and(|it| it.may_be_entered.get())
    }

    fn must_expose(&self, state: &InodeState, unsaved: Unsaved) -> bool {
        state.notes_of_mode.find::<Exposure>().is_none_or(|it| it.entered.get() < unsaved)
    }

    /// Call within the write's transaction, under the exclusive lock. If not, [`Self::expose`] first.
    pub(crate) fn admit_write(&self, state: &InodeState) -> bool {
        state.notes_of_mode.find::<Exposure>().inspect(|it| it.last_write.set(Some(now())));
        !(self.must_expose(state, Unsaved::Writes) && self.may_be_open_elsewhere(state))
    }

    pub(crate) async fn expect_stores(self: &Rc<Self>, inode: InodeId) -> Attempt<()> {
        let held = self.locks.lock(inode, Mode::Shared).await?;
        match held.mode() {
            Mode::Exclusive | Mode::Deferred => self.expose_stores(&held).await,
            Mode::Shared | Mode::Unlocked => Ok(()),
        }
    }

    /// The file's writable pages stay cached, and would keep this node in the record.
    pub(crate) fn expect_no_stores(self: &Rc<Self>, inode: InodeId) {
        if let Some(state) = self.locks.inodes.get(inode).filter(|it| it.mode() == Mode::Exclusive)
            && let Some(exposure) = state.notes_of_mode.find::<Exposure>()
            && exposure.entered.get() == Unsaved::Stores
        {
            exposure.entered.set(Unsaved::Writes);
            let node = Rc::clone(self);
            self.node.tasks.spawn(async move {
                node.try_to_withdraw(&state, &exposure, Occasion::Usual).await
            });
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
        let _alone = exposure.turn().await;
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
            let state = self.locks.inodes.get_or_insert(state.id);
            self.node.tasks.spawn(Rc::clone(self).review(state, Rc::clone(exposure)));
        }
    }

    pub(crate) fn can_prepare_stores(&self, state: &InodeState) -> bool {
        state.is_deferred() && self.node.member.view().level >= LEVEL_OF_0_7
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
        let turn = if is_out() { Some(exposure.turn().await) } else { None };
        let (enters, withdrawals) = (is_out(), exposure.withdrawals.get());
        let _alone = turn.filter(|_| enters);
        if enters {
            self.begin_entry(state, &exposure);
        }
        let work = Work::Prepare { pages: pages.clone(), enters };
        let (layout, _, with_blocks) = answer!(Prepared, self.perform(state, work).await?);
        if exposure.withdrawals.get() == withdrawals {
            exposure.entered.set(Unsaved::Stores);
            if are_locked && with_blocks > 0 {
                exposure.room.borrow_mut().insert(pages.start..pages.start + with_blocks);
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
        if let Some(exposure) = state.notes_of_mode.find::<Exposure>()
            && !pages.is_empty()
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
            self.try_to_withdraw(&state, &exposure, Occasion::Usual).await;
        }
        exposure.is_under_review.set(false);
        exposure.share_of_reserve.take();
    }

    pub(super) async fn withdraw_after_close(self: &Rc<Self>, state: &InodeState) {
        if self.is_exposed(state) {
            self.try_to_withdraw(state, &state.notes_of_mode.get(), Occasion::LastClose).await;
        }
    }

    async fn try_to_withdraw(
        self: &Rc<Self>,
        state: &InodeState,
        exposure: &Exposure,
        occasion: Occasion,
    ) {
        let withdraw = async || self.update_entry(state, exposure, occasion).await;
        let _is_tried_again = Box::pin(self.node.call_patiently(withdraw)).await;
    }

    /// Takes this node out of the record unless it may still store, and enters its losses. It needs
    /// no holder, and does nothing without the lock.
    pub(crate) async fn withdraw(self: &Rc<Self>, state: &InodeState) -> Attempt<()> {
        let has_a_loss = || {
            self.refusals.unrecorded(state.id).is_some()
                && matches!(state.mode(), Mode::Exclusive | Mode::Deferred)
        };
        match self.is_exposed(state) || has_a_loss() {
            true => {
                Box::pin(self.update_entry(state, &state.notes_of_mode.get(), Occasion::Usual))
                    .await
            }
            false => Ok(()),
        }
    }

    /// For a demote, once it has every page back.
    pub(super) async fn withdraw_for_good(self: &Rc<Self>, state: &InodeState) {
        if matches!(state.mode(), Mode::Exclusive | Mode::Deferred) {
            let exposure = state.notes_of_mode.get::<Exposure>();
            let withdraw = async || self.update_entry(state, &exposure, Occasion::Demote).await;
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
            match self.node.call_patiently(&attempt).await {
                Err(Error::Unavailable(_)) => sleep(RETRY_PAUSE).await,
                outcome => return outcome,
            }
        }
    }

    async fn update_entry(
        self: &Rc<Self>,
        state: &InodeState,
        exposure: &Exposure,
        occasion: Occasion,
    ) -> Attempt<()> {
        let _alone = exposure.turn().await;
        if exposure.has_ended.get() {
            return Ok(());
        }
        let stays = occasion != Occasion::Demote
            && exposure.entered.get() == Unsaved::Stores
            && (self.locks.upper.may_store(state.id)
                || state.deferred().is_some_and(|it| !it.outbox.is_empty()));
        if !stays {
            exposure.entered.set(Unsaved::Nothing);
            exposure.room.take();
            exposure.withdrawals.update(|count| count + 1);
        }
        let has_a_loss = self.refusals.unrecorded(state.id).is_some();
        if !stays && exposure.may_be_entered.get() || has_a_loss {
            let (unsaved, told) = (exposure.entered.get(), LossCounts::default());
            let can_wait = occasion == Occasion::LastClose && self.can_prepare_stores(state);
            let declared = match can_wait && !has_a_loss {
                true => Box::pin(self.withdraw_with_next_commit(state, exposure)).await,
                false => Box::pin(self.declare(state, exposure, unsaved, told)).await,
            };
            match declared {
                // The record has gone with its file.
                Err(Setback::Failed(Error::Stale)) => self.refusals.forget_unrecorded(state.id),
                declared => declared?,
            }
            exposure.may_be_entered.set(stays);
        }
        Ok(())
    }

    async fn withdraw_with_next_commit(
        self: &Rc<Self>,
        state: &InodeState,
        exposure: &Exposure,
    ) -> Attempt<()> {
        let hurry = async {
            exposure.turn_is_wanted.notified().await;
            let _only_for_speed = self.perform(state, Work::Commit).await;
            pending().await
        };
        tokio::select! {
            biased;
            answer = self.perform(state, Work::Withdraw) => answer.map(drop),
            never = hurry => never,
        }
    }

    /// Ends when the record durably has this, and the loss that has been noted here, if any.
    async fn declare(
        self: &Rc<Self>,
        state: &InodeState,
        exposure: &Exposure,
        unsaved: Unsaved,
        told: LossCounts,
    ) -> Attempt<()> {
        let (inode, own) = (state.id, self.node.member.incarnation());
        let unrecorded = self.refusals.unrecorded(inode);
        let (loss, may_use_reserve) =
            (unrecorded.map(|it| it.0), exposure.share_of_reserve.borrow().is_some());
        let statement = Statement { unsaved, loss, told, may_use_reserve };
        if state.is_deferred() {
            self.ask_for_counts(state, exposure, Work::Declare(statement)).await?;
        } else {
            self.node
                .transact(|change| enter(change, inode, (own, statement), Reader::Holder(own)))
                .await?;
            self.node.storage.commit(Owner::Inode(inode)).await?;
        }
        self.refusals.note_recorded(inode, unrecorded);
        Ok(())
    }

    pub(crate) async fn note_losses_told(
        self: &Rc<Self>,
        inode: InodeId,
        told: LossCounts,
    ) -> Attempt<()> {
        let held = self.locks.lock(inode, Mode::Exclusive).await?;
        let exposure = held.notes_of_mode.get::<Exposure>();
        let _alone = exposure.turn().await;
        self.declare(&held, &exposure, exposure.entered.get(), told).await
    }

    async fn ask_for_counts(
        self: &Rc<Self>,
        state: &InodeState,
        exposure: &Exposure,
        work: Work,
    ) -> Attempt<LossTally> {
        let roster = self.node.member.view().roster_epoch;
        let counts = answer!(Losses, self.perform(state, work).await?);
        exposure.counts.set(Some((roster, counts)));
        exposure.is_doubted.set(false);
        Ok(counts)
    }

    /// The host's side: whether the file has never lost anything. Its answers say so, which spares
    /// nearly all opens and syncs a call of their own.
    pub(crate) fn is_unblemished(&self, inode: InodeId, tenure: Tenure) -> bool {
        let lives = |it| self.node.member.is_member(it);
        let count =
            |at: &mut Transaction| Ok(settle(&mut record_of(at, inode)?, Reader::Host(&lives)));
        let deferred = self.locks.inodes.get(inode).and_then(|state| state.deferred());
        deferred.is_some_and(|it| it.tenure.get() == Some(tenure))
            && (self.node.storage.attempt(View::Current, &self.node.space, count))
                .is_ok_and(|tally| tally == LossTally::default())
    }

    /// For such an answer, to a call that was sent in this epoch of the `roster`.
    pub(super) fn note_verdict(&self, inode: InodeId, roster: u64, is_unblemished: bool) {
        let Some(state) = self.locks.inodes.get(inode).filter(|it| it.is_deferred()) else {
            return;
        };
        let (exposure, none) = (state.notes_of_mode.get::<Exposure>(), LossTally::default());
        exposure.is_doubted.update(|is_doubted| is_doubted || !is_unblemished);
        if exposure.counts.get().is_none_or(|(_, tally)| tally == none) {
            exposure.counts.set((!exposure.is_doubted.get()).then_some((roster, none)));
        }
    }

    /// For a change that this node has answered for, and has now dropped.
    pub(crate) fn record_loss(self: &Rc<Self>, inode: InodeId, loss: Loss) {
        if self.refusals.note_unrecorded(inode, (loss, self.node.next_number())) {
            self.note_verdict(inode, 0, false);
            let node = Rc::clone(self);
            self.node.tasks.spawn(async move {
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
            self.locks.inodes.get(inode).filter(|_| self.refusals.unrecorded(inode).is_some())
        {
            self.withdraw(&state).await?;
        }
        while self.refusals.unrecorded(inode).is_some() {
            self.withdraw(&*self.locks.lock(inode, Mode::Exclusive).await?).await?;
        }
        Ok(())
    }

    pub(crate) fn count_here(&self, reading: &mut Transaction, inode: InodeId) -> Step<LossTally> {
        Ok(settle(&mut record_of(reading, inode)?, Reader::Holder(self.node.member.incarnation())))
    }

    /// Counts that include every death that this node knows of, if they can be had without waiting.
    pub(crate) fn losses_at_hand(&self, inode: InodeId) -> Option<LossTally> {
        let state = self.locks.inodes.get(inode)?;
        match state.mode() {
            Mode::Unlocked => None,
            Mode::Deferred => {
                let (roster, counts) = state.notes_of_mode.find::<Exposure>()?.counts.get()?;
                (roster == self.node.member.view().roster_epoch).then_some(counts)
            }
            Mode::Shared | Mode::Exclusive => self
                .node
                .storage
                .attempt(View::Current, &self.node.space, |at| self.count_here(at, inode))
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
            false => self.node.inspect(View::Current, |at| self.count_here(at, state.id)).await,
        }
    }

    pub(crate) async fn count_losses(self: &Rc<Self>, inode: InodeId) -> Attempt<LossTally> {
        self.enter_losses(inode).await?;
        let is_hot = self.locks.inodes.get(inode).is_some_and(|it| it.is_deferred());
        match self.losses_at_hand(inode).filter(|_| !is_hot) {
            Some(counts) => Ok(counts),
            None => self.count_under_lock(&*self.locks.lock(inode, Mode::Shared).await?).await,
        }
    }
}

impl Site<'_> {
    pub(super) async fn take_statement(&self, statement: Statement) -> Attempt<LossTally> {
        if statement.unsaved == Unsaved::Stores {
            self.note_storer()?;
        }
        let lives = |it| self.hosts.node.member.is_member(it);
        let (inode, word) = (self.inode(), (self.caller, statement));
        let enter = |change: &mut Transaction| {
            let tally = enter(change, inode, word, Reader::Host(&lives))?;
            Ok((tally, !record_of(change, inode)?.advances.is_empty()))
        };
        let (tally, has_advances) = self.transact(enter).await?;
        if has_advances {
            self.review_advances();
        }
        Ok(tally)
    }

    pub(super) async fn take_withdrawal(&self) -> Attempt<Answer> {
        self.take_statement(Statement::of(Unsaved::Nothing)).await?;
        self.leave();
        let commit = self.hosts.node.storage.await_commit(self.rests_on.get());
        let _or_it_is_asked_for = timeout(LONGEST_WAIT_FOR_A_COMMIT, commit).await;
        Ok(Answer::Done)
    }

    pub(super) async fn prepare(&self, pages: &Range<u64>, enters: bool) -> Attempt<Answer> {
        self.note_storer()?;
        let mut entered_in = 0;
        if enters {
            self.take_statement(Statement::of(Unsaved::Stores)).await?;
            entered_in = self.rests_on.get();
        }
        let (with_blocks, advanced_in) = self.advance(pages).await?;
        let layout = self.locate(pages).await?;
        self.hosts.node.storage.commit_through(entered_in.max(advanced_in)).await?;
        Ok(Answer::Prepared((layout, Vec::new(), with_blocks)))
    }

    /// A sync has just called the storers. Any other node in the record must show that it lives too,
    /// since its master may have freed its locks before this node's view has its death.
    pub(super) async fn count_losses(&self) -> Attempt<LossTally> {
        let (this, inode) = (self.hosts, self.inode());
        let read = || self.inspect(View::Durable, move |at| record_of(at, inode));
        let entered = read().await?.exposed.into_iter().map(|it| Incarnation(it.incarnation));
        let watchers = self.enter().map(|_pass| this.sizes.watchers(self.state))?;
        let strangers = Vec::from_iter(entered.filter(|&it| {
            it != this.node.member.incarnation()
                && this.node.member.is_member(it)
                && !watchers.storers.borrow().contains_key(&it)
        }));
        let ask = |&to| this.peers.tell::<bool>(to, inode, Message::ReportStores(inode));
        self.step_aside_for(join_all(strangers.iter().map(ask))).await?;
        let (lives, mut record) = (|it| self.hosts.node.member.is_member(it), read().await?);
        // A dead node's withdrawal may be waiting for a commit, and a count must never fall.
        if record.exposed.iter().any(|it| !lives(Incarnation(it.incarnation))) {
            record = self.inspect(View::Current, |at| record_of(at, inode)).await?;
        }
        Ok(settle(&mut record, Reader::Host(&lives)))
    }
}
