//! Letting every node that has a file open learn that the file has lost changes.
//!
//! The inode counts its losses, and a sync compares the counts with those from its file's opening. A
//! node that drops a change raises them itself, before its lock leaves or a sync has its answer.
//!
//! A dead node cannot. So before a node answers for a change that is not durable, it durably enters
//! itself in the record as *exposed*. It withdraws with the commit that saves its changes, and at the
//! latest as its lock leaves. An entry that outlives its node counts as a loss.
//!
//! Under the exclusive lock that is needed only if another node has the file open. None can open it
//! until all is durable, and this node's own handles are told by the mount.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use glockworks_cluster::{Incarnation, Kind, Mode};
use glockworks_net::LEVEL_OF_0_6;
use glockworks_runtime::sleep;
use tokio::sync::Mutex;

use super::{Hosts, Site, Work, answer};
use crate::coherence::InodeState;
use crate::interface::{Error, InodeId, Loss, LossCounts, Result};
use crate::node::lock_of;
use crate::peers::messages::Message;
use crate::setback::{Attempt, Setback};
use crate::volume::losses::{Statement, Unsaved, enter, record_of, settle};
use crate::volume::{Owner, Step, Transaction, View};

/// An entry that stays after its changes are durable would make a crash raise a false alarm.
const REVIEW_INTERVAL: Duration = Duration::from_secs(2);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// This node's part in one file's record, until the lock's mode falls.
#[derive(Default)]
struct Exposure {
    /// What the record durably says, at the least.
    entered: Cell<Unsaved>,
    may_be_entered: Cell<bool>,
    is_under_review: Cell<bool>,
    /// The lock is leaving, so the record must be left alone.
    has_ended: Cell<bool>,
    changing: Mutex<()>,
    /// What a hot file's host last said, with the epoch of the roster in which it was asked.
    counts: Cell<Option<(u64, LossCounts)>>,
}

impl Hosts {
    fn keeps_records(&self) -> bool {
        self.member.view().level >= LEVEL_OF_0_6
    }

    fn concerns_others(&self, state: &InodeState) -> bool {
        state.is_deferred() || !self.member.watchers(lock_of(Kind::Inode, state.id)).is_empty()
    }

    pub(crate) fn is_exposed(&self, state: &InodeState) -> bool {
        state.notes_of_mode.find::<Exposure>().is_some_and(|it| it.may_be_entered.get())
    }

    pub(crate) fn must_expose(&self, state: &InodeState, unsaved: Unsaved) -> bool {
        state.notes_of_mode.find::<Exposure>().is_none_or(|it| it.entered.get() < unsaved)
            && self.concerns_others(state)
            && self.keeps_records()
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
            exposure.may_be_entered.set(true);
            if !exposure.is_under_review.replace(true) {
                let state = self.inodes.get_or_insert(state.id);
                self.tasks.spawn(Rc::clone(self).review(state, Rc::clone(&exposure)));
            }
            Box::pin(self.declare(state, &exposure, unsaved)).await?;
            exposure.entered.set(unsaved);
        }
        Ok(())
    }

    async fn review(self: Rc<Self>, state: Rc<InodeState>, exposure: Rc<Exposure>) {
        while exposure.may_be_entered.get() && !exposure.has_ended.get() {
            sleep(REVIEW_INTERVAL).await;
            let withdraw = async || self.update_entry(&state, &exposure, false).await;
            let _is_tried_again = Box::pin(self.call_patiently(withdraw)).await;
        }
        exposure.is_under_review.set(false);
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
        }
        if !stays && exposure.may_be_entered.get() || self.refusals.unrecorded(state.id).is_some() {
            match Box::pin(self.declare(state, exposure, exposure.entered.get())).await {
                // The record has gone with its file.
                Err(Setback::Failed(Error::Stale)) => self.refusals.forget_unrecorded(state.id),
                declared => declared?,
            }
            exposure.may_be_entered.set(stays);
        }
        Ok(())
    }

    /// Ends when the record durably has this, and the loss that has been noted here, if any.
    async fn declare(
        self: &Rc<Self>,
        state: &InodeState,
        exposure: &Exposure,
        unsaved: Unsaved,
    ) -> Attempt<()> {
        let (inode, own) = (state.id, self.member.incarnation());
        let unrecorded = self.refusals.unrecorded(inode);
        let statement = Statement { unsaved, loss: unrecorded.map(|(loss, _)| loss) };
        if state.is_deferred() {
            self.ask_for_counts(state, exposure, Work::Declare(statement)).await?;
        } else if self.concerns_others(state) || exposure.may_be_entered.get() {
            self.transact(|change| enter(change, inode, (own, statement), |it| it == own)).await?;
            self.storage.commit(Owner::Inode(inode)).await?;
        }
        self.refusals.note_recorded(inode, unrecorded);
        Ok(())
    }

    async fn ask_for_counts(
        self: &Rc<Self>,
        state: &InodeState,
        exposure: &Exposure,
        work: Work,
    ) -> Attempt<LossCounts> {
        let roster = self.member.view().roster_epoch;
        let counts = answer!(Losses, self.perform(state, work).await?);
        exposure.counts.set(Some((roster, counts)));
        Ok(counts)
    }

    /// For a change that this node has answered for, and has now dropped.
    pub(crate) fn record_loss(self: &Rc<Self>, inode: InodeId, loss: Loss) {
        if self.keeps_records() && self.refusals.note_unrecorded(inode, (loss, self.next_number()))
        {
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

    /// A living node withdraws before its lock leaves. So unless that is deferred, all others are dead.
    fn count_here(&self, reading: &mut Transaction, inode: InodeId) -> Step<LossCounts> {
        Ok(settle(&mut record_of(reading, inode)?, |it| it == self.member.incarnation()))
    }

    /// Counts that include every death that this node knows of, if they can be had without waiting.
    pub(crate) fn losses_at_hand(&self, inode: InodeId) -> Option<LossCounts> {
        if !self.keeps_records() {
            return Some(LossCounts::default());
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
    ) -> Attempt<LossCounts> {
        match state.is_deferred() {
            true => self.ask_for_counts(state, &state.notes_of_mode.get(), Work::CountLosses).await,
            false => self.inspect(View::Current, |at| self.count_here(at, state.id)).await,
        }
    }

    pub(crate) async fn count_losses(self: &Rc<Self>, inode: InodeId) -> Attempt<LossCounts> {
        self.enter_losses(inode).await?;
        let is_hot = self.inodes.get(inode).is_some_and(|it| it.is_deferred());
        match self.losses_at_hand(inode).filter(|_| !(is_hot && self.keeps_records())) {
            Some(counts) => Ok(counts),
            None => self.count_under_lock(&*self.lock(inode, Mode::Shared).await?).await,
        }
    }
}

impl Site<'_> {
    pub(super) async fn take_statement(&self, statement: Statement) -> Attempt<LossCounts> {
        if statement.unsaved == Unsaved::Stores {
            self.note_storer()?;
        }
        let lives = |it| self.node.member.is_member(it);
        self.transact(|change| enter(change, self.inode(), (self.caller, statement), lives)).await
    }

    /// A sync has just called the storers. Any other node in the record must show that it lives too,
    /// since its master may have freed its locks before this node's view has its death.
    pub(super) async fn count_losses(&self) -> Attempt<LossCounts> {
        let (node, inode) = (self.node, self.inode());
        let read = || self.inspect(View::Durable, move |at| record_of(at, inode));
        let entered = read().await?.exposed.into_iter().map(|it| Incarnation(it.incarnation));
        let watchers = self.enter().map(|_pass| node.watchers(self.state))?;
        let strangers = Vec::from_iter(entered.filter(|&it| {
            it != node.member.incarnation()
                && node.member.is_member(it)
                && !watchers.storers.borrow().contains_key(&it)
        }));
        let ask = |&to| node.tell::<bool>(to, inode, Message::ReportStores(inode));
        self.step_aside_for(join_all(strangers.iter().map(ask))).await?;
        Ok(settle(&mut read().await?, |it| node.member.is_member(it)))
    }
}
