//! What a member does for the others: it fences and replays the dead that the view assigns to it,
//! and at the dawn of an era it may be the one to sweep the disk.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::error::Error;
use std::rc::Rc;

use futures::FutureExt;
use futures::future::try_join_all;
use glockworks_disk::{DiskError, Key};
use glockworks_lock::Incarnation;
use glockworks_runtime::{now, sleep, sleep_until, stands_on};
use tokio::sync::{Semaphore, oneshot};

use super::anchor::AnchorError;
use super::{Notices, Standing};
use crate::fencing::{Fencing, Finding, Step, lease_end};
use crate::lease::Revoked;
use crate::ledger::{Ledger, Use};
use crate::timing::{LONGEST_PURGE, STORE_POLL};
use crate::{Cause, MemberEntry, MemberState, View};

/// After a crash of the whole farm, the first to come back may be given every journal.
const REPLAYS_AT_ONCE: usize = 8;

pub struct Duties {
    /// Each victim, and whether it is done.
    fencings: RefCell<BTreeMap<Incarnation, bool>>,
    sweeping: Cell<bool>,
    pub swept: Cell<bool>,
    /// The member is about to preempt its own key, so errors from the disk are expected.
    pub abandoned: Cell<bool>,
    replays: Semaphore,
}

impl Duties {
    pub fn new() -> Self {
        Self {
            fencings: RefCell::default(),
            sweeping: Cell::new(false),
            swept: Cell::new(false),
            abandoned: Cell::new(false),
            replays: Semaphore::new(REPLAYS_AT_ONCE),
        }
    }

    pub fn recovered(&self) -> Vec<Incarnation> {
        self.fencings.borrow().iter().filter(|(_, done)| **done).map(|(&id, _)| id).collect()
    }
}

pub type Failure = Box<dyn Error>;

pub(super) struct Fencer {
    pub standing: Rc<Standing>,
    pub notices: Notices,
}

stands_on!(Fencer.standing: Standing);

impl Fencer {
    pub(super) fn take_up_duties(self: &Rc<Self>, view: &View) {
        let mut fencings = self.duties.fencings.borrow_mut();
        fencings.retain(|victim, _| view.members.contains_key(victim));
        for (victim, entry) in view.dead() {
            if let MemberState::Dead { recoverer, displaced, .. } = &entry.state
                && *recoverer == Some(self.incarnation)
                && !fencings.contains_key(&victim)
            {
                fencings.insert(victim, false);
                self.tasks.spawn(Rc::clone(self).fence(victim, entry.clone(), displaced.clone()));
            }
        }
        // An earlier sweeper is among the dead until its writes have been stopped.
        if !view.swept
            && self.is_elder.get()
            && view.dead().next().is_none()
            && !self.duties.sweeping.replace(true)
        {
            self.tasks.spawn(Rc::clone(self).sweep());
        }
    }

    async fn fence(
        self: Rc<Self>,
        victim: Incarnation,
        entry: MemberEntry,
        displaced: Vec<Incarnation>,
    ) {
        let MemberState::Dead { cause, .. } = entry.state else { return };
        let (node, member, slot, began) = (&entry.name, victim.0, entry.slot, now());
        let mut fencing = Fencing::new(slot, entry.lease, cause == Cause::LeftDuringRebuild);
        let (by, cause) = (&self.candidate.name, cause.to_string());
        tracing::warn!(node, member, slot, by, cause, "fencing a dead member");
        let (mut step_began, mut times) = (began, BTreeMap::new());
        // From the start, since a sentry does not stay for long.
        let (tell, farewell) = oneshot::channel();
        self.tasks.spawn(Rc::clone(&self).listen_for_farewell(entry.clone(), tell));
        let mut farewell = farewell.fuse();
        while fencing.step() != Step::Done {
            let step = fencing.step();
            self.register.fencings.borrow_mut().insert(victim, (began, step.name()));
            let outcome = tokio::select! {
                biased;
                Ok(()) = &mut farewell, if matches!(step, Step::WaitOutLease { .. }) => {
                    Ok(Finding::Farewell)
                }
                outcome = self.take_step(step, victim, &entry, &displaced) => outcome,
            };
            match outcome {
                Ok(found) => fencing.advance(found, now()),
                Err(error) => {
                    self.endure(step.name(), error).await;
                    continue;
                }
            }
            let took_ms = std::mem::replace(&mut step_began, now()).elapsed().as_millis();
            *times.entry(step.name()).or_default() += took_ms;
            tracing::info!(node, member, step = step.name(), took_ms, "fencing step done");
        }
        let time = |step| times.get(step).copied().unwrap_or(0_u128);
        tracing::info!(
            node,
            member,
            slot,
            by,
            cause,
            took_ms = began.elapsed().as_millis(),
            preempt_ms = time("preempt"),
            notice_ms = time("notice"),
            anchor_ms = time("anchor"),
            agent_ms = time("agent"),
            lease_ms = time("lease"),
            replay_ms = time("replay"),
            free_ms = time("free"),
            "fencing done"
        );
        self.register.fencings.borrow_mut().remove(&victim);
        self.duties.fencings.borrow_mut().insert(victim, true);
        self.news.notify_one();
    }

    async fn preempt(&self, key: Key) -> Result<(), DiskError> {
        self.disk.preempt(key).await?;
        self.environment.trace.iter().for_each(|trace| trace.record_fence(Incarnation(key.0)));
        Ok(())
    }

    async fn take_step(
        &self,
        step: Step,
        victim: Incarnation,
        entry: &MemberEntry,
        displaced: &[Incarnation],
    ) -> Result<Finding, Failure> {
        let decided = self.view.borrow().quiet_since();
        match step {
            Step::Preempt => {
                self.power_off_writers((victim, entry), displaced).await;
                let keys = displaced.iter().chain([&victim]);
                try_join_all(keys.map(|key| self.preempt(Key(key.0)))).await?;
            }
            Step::ReadNotice { slot } => {
                let since = self.unanswered_since(victim, slot).await?;
                return Ok(since.map_or(Finding::Nothing, Finding::UnansweredSince));
            }
            Step::RunAgent { .. } => self.power_off_preempted((victim, entry), displaced).await,
            Step::Anchor { slot } => {
                let checked = self.check_ledger(slot, decided).await?;
                let has_programs =
                    matches!(entry.state, MemberState::Dead { cause: Cause::Restarting, .. });
                let usage = match checked.ledger.usage(slot) {
                    Use::Free if has_programs || self.needs_agent_despite_record(slot).await? => {
                        Use::Taken { lease: entry.lease }
                    }
                    usage => usage,
                };
                self.write_record(&checked, slot, usage).await?;
                self.confirm_view().await;
                return Ok(Finding::Slot(usage));
            }
            Step::WaitOutLease { slot, last_renewal, lease } => {
                let ledger = Ledger::read_only(&*self.disk, &[slot]).await?;
                let whom = Revoked::Member(victim);
                self.outwait_bridge(whom, ledger.bridge(slot), (last_renewal, lease)).await;
                sleep_until(lease_end(last_renewal, lease)).await;
                self.outwait_purge(entry).await;
            }
            Step::Replay { slot } => self.replay(slot).await?,
            Step::Free { slot } => {
                self.write_record(&self.check_ledger(slot, decided).await?, slot, Use::Free)
                    .await?;
            }
            Step::Done => {}
        }
        Ok(Finding::Nothing)
    }

    async fn listen_for_farewell(self: Rc<Self>, entry: MemberEntry, tell: oneshot::Sender<()>) {
        // Our own sentry's port is kept for the wait that safety needs.
        let own = (self.candidate.address.ip(), None);
        if let Some(sentry) = entry.sentry
            && sentry.hears_farewell(own, entry.address.ip(), entry.lease).await
        {
            let _fenced_already = tell.send(());
        }
    }

    /// Ends when the member's machine is not known to be dropping pages.
    pub(super) async fn outwait_purge(&self, entry: &MemberEntry) {
        let own = (self.candidate.address.ip(), self.candidate.sentry);
        // A retry might never succeed, since a user can slow a purge down.
        if let Some(sentry) = entry.sentry
            && let Err(error) = sentry.outwait(own, entry.address.ip(), LONGEST_PURGE).await
        {
            tracing::warn!(node = entry.name, %error, "cannot wait for its pages to go");
        }
    }

    pub(super) async fn journals_in_use(&self) -> Result<Vec<u32>, Failure> {
        self.environment.recovery.journals_in_use(Rc::clone(&self.disk)).await
    }

    async fn replay(&self, slot: u32) -> Result<(), Failure> {
        let _turn = self.duties.replays.acquire().await?;
        tracing::info!(by = self.candidate.name, slot, "replaying a fenced member's journal");
        self.environment.recovery.replay(Rc::clone(&self.disk), slot).await?;
        Ok(self.disk.flush().await?)
    }

    /// Locks must not move over a journal that was not replayed, so all that can be done about a
    /// failure is to say so and try again.
    async fn endure(&self, step: &str, error: Failure) {
        let disk_error = match error.downcast_ref() {
            Some(AnchorError::Disk(error)) => Some(error),
            Some(AnchorError::Fork | AnchorError::Ending) => return std::future::pending().await,
            None => error.downcast_ref::<DiskError>(),
        };
        if self.duties.abandoned.get() {
            return std::future::pending().await;
        }
        tracing::error!(by = self.candidate.name, step, %error, "recovery failed; trying again");
        disk_error.into_iter().for_each(|error| self.note_disk_error(error));
        sleep(STORE_POLL).await;
    }

    async fn sweep(self: Rc<Self>) {
        let began = now();
        while let Err(error) = self.try_to_sweep().await {
            self.endure("sweep", error).await;
        }
        let (by, took_ms) = (&self.candidate.name, began.elapsed().as_millis());
        tracing::info!(by, took_ms, "the disk holds nothing from earlier eras");
        self.duties.swept.set(true);
        self.news.notify_one();
    }

    /// The steps of a fencing, for everyone of whom the view knows nothing.
    async fn try_to_sweep(&self) -> Result<(), Failure> {
        let era = self.view.borrow().era;
        self.power_off_strangers().await?;
        let keys = self.disk.keys().await?;
        let strangers = keys.into_iter().filter(|key| !era.includes(Incarnation(key.0)));
        try_join_all(strangers.map(|key| self.preempt(key))).await?;
        let preempted_at = now();

        let checked = &self.check_whole_ledger().await?;
        let ledger = &checked.ledger;
        // A record can be lost, so the journals are asked too.
        let written = self.journals_in_use().await?;
        let usage = |slot| match ledger.usage(slot) {
            Use::Free if written.contains(&slot) => Use::Taken { lease: self.timing.lease },
            Use::Taken { lease } => Use::Taken { lease: lease.max(self.timing.lease) },
            usage => usage,
        };
        let used: BTreeSet<_> = ledger.used_slots().chain([0]).chain(written.clone()).collect();
        let slots = || used.iter().copied();
        try_join_all(slots().map(|slot| self.write_record(checked, slot, usage(slot)))).await?;
        self.confirm_view().await;

        // Nearly all have named the same vouchers.
        let mut bridges = Vec::new();
        for slot in slots() {
            if let Use::Taken { lease } = usage(slot)
                && !bridges.contains(&(ledger.bridge(slot), lease))
            {
                bridges.push((ledger.bridge(slot), lease));
            }
        }
        for (bridge, lease) in bridges {
            self.outwait_bridge(Revoked::AllOutside(era), bridge, (preempted_at, lease)).await;
        }

        let clean = async |slot| {
            if let Use::Taken { lease } = usage(slot) {
                sleep_until(lease_end(preempted_at, lease)).await;
                self.replay(slot).await?;
                self.write_record(checked, slot, Use::Free).await?;
            }
            Ok::<_, Failure>(())
        };
        // Not `try_join_all`: no replay may still be writing when the next attempt starts.
        futures::future::join_all(slots().map(clean)).await.into_iter().collect()
    }
}
