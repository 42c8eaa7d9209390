//! What a member does for the others: it fences and replays the dead that the view assigns to it,
//! and at the dawn of an era it may be the one to sweep the disk.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::error::Error;
use std::rc::Rc;

use futures::future::{join, join_all, try_join_all};
use glockworks_disk::{DiskError, HoldableDisk, Key};
use glockworks_lock::{Incarnation, MasterId};
use glockworks_net::LEVEL_OF_0_7;
use glockworks_runtime::{Instant, now, sleep_until};
use tokio::sync::Semaphore;

use super::life::Life;
use super::locks::Locking;
use super::turns::{RunOut, Turn};
use super::{Notices, Standing};
use crate::fencing::{Fencing, Finding, PROOF_STEP, Stage, Step, lease_end};
use crate::lease::Revoked;
use crate::ledger::{Ledger, Use};
use crate::observer::FencingProgress;
use crate::protocol::{Progress, ToMaster};
use crate::sentry::Asker;
use crate::timing::{LONG_TIMEOUT, LONGEST_PURGE};
use crate::view::HandBack;
use crate::{Cause, Duty, MemberEntry, MemberState, View};

/// After a crash of the whole farm, the first to come back may be given every journal.
const REPLAYS_AT_ONCE: usize = 8;

/// How this member's turn at a duty stands.
enum Status {
    AtWork,
    Done,
    HandedBack(HandBack),
}

pub struct Duties {
    /// With the number of each turn. The view takes none away from a live member that is at work.
    turns: RefCell<BTreeMap<Duty, (u32, Status)>>,
    /// Of the fencings among those.
    pub progress: RefCell<BTreeSet<(Incarnation, Progress)>>,
    /// From when each dead member's kernel answers for no name or attribute.
    pub timeouts_end: RefCell<BTreeMap<Incarnation, Instant>>,
    /// The member is about to preempt its own key, so errors from the disk are expected.
    pub abandoned: Cell<bool>,
    replays: Semaphore,
}

impl Duties {
    pub fn new() -> Self {
        Self {
            turns: RefCell::default(),
            progress: RefCell::default(),
            timeouts_end: RefCell::default(),
            abandoned: Cell::new(false),
            replays: Semaphore::new(REPLAYS_AT_ONCE),
        }
    }

    pub fn recovered(&self) -> Vec<Incarnation> {
        let victim = |(duty, (_, status)): (&_, &(_, _))| match (duty, status) {
            (&Duty::Fence(victim), Status::Done) => Some(victim),
            _ => None,
        };
        self.turns.borrow().iter().filter_map(victim).collect()
    }

    pub fn has_swept(&self) -> bool {
        matches!(self.turns.borrow().get(&Duty::Sweep), Some((_, Status::Done)))
    }

    pub fn handed_back(&self) -> Vec<HandBack> {
        let word = |(_, status): &(_, _)| match status {
            Status::HandedBack(back) => Some(back.clone()),
            Status::AtWork | Status::Done => None,
        };
        self.turns.borrow().values().filter_map(word).collect()
    }
}

pub type Failure = Box<dyn Error>;

/// One turn at fencing one member.
struct Case<'a> {
    turn: &'a Turn,
    victim: Incarnation,
    entry: &'a MemberEntry,
    displaced: &'a [Incarnation],
    began: Instant,
    /// In milliseconds, by the step's name.
    times: RefCell<BTreeMap<&'static str, u128>>,
}

pub(super) struct Fencer {
    pub life: Rc<Life>,
    pub locking: Rc<Locking>,
    pub standing: Rc<Standing>,
    pub notices: Notices,
}

impl Fencer {
    pub(super) fn take_up_duties(self: &Rc<Self>, view: &Rc<View>) {
        let mut turns = self.standing.duties.turns.borrow_mut();
        let is_own = |duty| view.holder_of(duty) == Some(self.life.incarnation);
        turns.retain(|&duty, (number, status)| {
            let is_kept = is_own(duty) && view.course_of(duty).turn == *number;
            debug_assert!(
                is_kept
                    || !matches!(status, Status::AtWork)
                    || self.standing.duties.abandoned.get(),
                "{duty:?} was taken from a member that may still write"
            );
            is_kept
        });
        self.standing.duties.progress.borrow_mut().retain(|it| is_own(Duty::Fence(it.0)));
        let mut timeouts_end = self.standing.duties.timeouts_end.borrow_mut();
        timeouts_end.retain(|member, _| view.members.contains_key(member));
        for member in view.replayed() {
            timeouts_end.entry(member).or_insert_with(|| lease_end(now(), LONG_TIMEOUT));
        }
        // An earlier sweeper is among the dead until its writes have been stopped.
        let may_begin = |duty| duty != Duty::Sweep || view.dead().next().is_none();
        for duty in view.duties().filter(|&duty| is_own(duty) && may_begin(duty)) {
            turns.entry(duty).or_insert_with(|| {
                let turn = Turn::begin(duty, view, self.life.incarnation);
                let number = turn.number;
                self.life.tasks.spawn(Rc::clone(self).take_turn(turn, Rc::clone(view)));
                (number, Status::AtWork)
            });
        }
    }

    async fn take_turn(self: Rc<Self>, turn: Turn, view: Rc<View>) {
        let (duty, number) = (turn.duty, turn.number);
        let outcome = match duty {
            Duty::Fence(victim) => self.fence(&turn, victim, &view.members[&victim]).await,
            Duty::Sweep => self.sweep(&turn).await,
        };
        if let Duty::Fence(victim) = duty {
            self.locking.register.fencings.borrow_mut().remove(&victim);
        }
        let status = match outcome {
            Ok(()) => Status::Done,
            Err(trouble) => {
                tracing::warn!(by = self.life.candidate.name, ?duty, %trouble, "handing a duty back");
                Status::HandedBack(turn.end(trouble))
            }
        };
        self.standing.duties.turns.borrow_mut().insert(duty, (number, status));
        self.life.news.notify_one();
    }

    async fn fence(
        self: &Rc<Self>,
        turn: &Turn,
        victim: Incarnation,
        entry: &MemberEntry,
    ) -> Result<(), RunOut> {
        let MemberState::Dead { cause, ref displaced, .. } = entry.state else {
            unreachable!("only the dead are fenced")
        };
        let (node, member, slot, began) = (&entry.name, victim.0, entry.slot, now());
        let mut fencing = Fencing::new(slot, entry.lease, cause == Cause::LeftDuringRebuild);
        let (by, cause) = (&self.life.candidate.name, cause.to_string());
        tracing::warn!(node, member, slot, by, cause, "fencing a dead member");
        // From the start, since a sentry may not stay for long.
        let farewell = Rc::downgrade(&turn.farewell);
        self.life
            .tasks
            .spawn(Rc::clone(self).listen_for_farewell((victim, entry.clone()), farewell));
        let case = Case { turn, victim, entry, displaced, began, times: RefCell::default() };
        self.take_steps(&case, &mut fencing, |step| !matches!(step, Step::RunAgent { .. })).await?;
        if self.has_two_stages(victim, entry)
            && let Some(mut first) = fencing.split()
        {
            let is_due = !self.life.view.borrow().is_replayed(victim);
            // Neither is dropped for the other's failure, since a turn ends with nothing on its way.
            let (agent, replay) = join(
                self.take_steps(&case, &mut fencing, |step| matches!(step, Step::RunAgent { .. })),
                self.take_steps(&case, &mut first, |_| is_due),
            )
            .await;
            agent.and(replay)?;
        }
        self.take_steps(&case, &mut fencing, |_| true).await?;
        if turn.powered_off.borrow().contains(node)
            && self.agent().is_some_and(|it| it.cuts_power())
        {
            self.report(victim, Progress::PoweredOff);
        }
        let times = case.times.into_inner();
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
            lease_ms = time("lease") + time("purge"),
            proof_ms = time(PROOF_STEP),
            replay_ms = time("replay"),
            free_ms = time("free"),
            "fencing done"
        );
        Ok(())
    }

    /// The first stage counts on the machine's clocks, which stand still in a guest that is paused.
    /// A machine that has a watchdog is never paused, by its operator's word.
    fn has_two_stages(&self, victim: Incarnation, entry: &MemberEntry) -> bool {
        self.life.view.borrow().watchdog_of(victim).is_some()
            && (self.needs_proof_from(entry) || self.agent_after_preempt(entry).is_some())
    }

    fn report(&self, victim: Incarnation, progress: Progress) {
        if self.life.view.borrow().level >= LEVEL_OF_0_7 {
            self.standing.duties.progress.borrow_mut().insert((victim, progress));
            self.life.news.notify_one();
        }
    }

    async fn take_steps(
        &self,
        case: &Case<'_>,
        fencing: &mut Fencing,
        is_wanted: impl Fn(Step) -> bool,
    ) -> Result<(), RunOut> {
        let Case { turn, victim, entry, began, ref times, .. } = *case;
        let mut step_began = now();
        while let step = fencing.step()
            && step != Step::Done
            && is_wanted(step)
        {
            // An operator can do something only about the agent.
            if fencing.stage() != Stage::First || self.agent_after_preempt(entry).is_none() {
                self.locking.register.fencings.borrow_mut().insert(victim, (began, step.name()));
            }
            let is_a_wait = matches!(
                step,
                Step::WaitOutLease { .. } | Step::OutwaitPurge { .. } | Step::AwaitProof { .. }
            );
            let outcome = tokio::select! {
                biased;
                () = self.life.until(|| turn.farewell.get().is_some()), if is_a_wait && entry.sentry.is_some() => {
                    Ok(Finding::Farewell)
                }
                outcome = self.take_step(case, step, fencing.stage()) => outcome,
            };
            match outcome {
                Ok(found) => fencing.advance(found, now()),
                Err(error) => {
                    self.endure(turn, step.name(), error).await?;
                    continue;
                }
            }
            turn.renew();
            let took_ms = std::mem::replace(&mut step_began, now()).elapsed().as_millis();
            *times.borrow_mut().entry(step.name()).or_default() += took_ms;
            let (node, member) = (&entry.name, victim.0);
            tracing::info!(node, member, step = step.name(), took_ms, "fencing step done");
        }
        Ok(())
    }

    /// For a master that has waiters for a replayed `member`'s lock. It asks again if this fails.
    pub(super) async fn inquire(self: Rc<Self>, master: MasterId, member: Incarnation, inode: u64) {
        let end = self.standing.duties.timeouts_end.borrow().get(&member).copied();
        let has_timeouts = end.is_none_or(|end| now() < end);
        if self.life.environment.recovery.is_pageless(Rc::clone(&self.life.disk), inode).await {
            self.life.masters.send(master, &ToMaster::Pageless { member, inode, has_timeouts });
        }
    }

    async fn preempt(&self, key: Key) -> Result<(), DiskError> {
        self.life.disk.preempt(key).await?;
        self.life.environment.trace.iter().for_each(|trace| trace.record_fence(Incarnation(key.0)));
        Ok(())
    }

    async fn take_step(
        &self,
        case: &Case<'_>,
        step: Step,
        stage: Stage,
    ) -> Result<Finding, Failure> {
        let Case { turn, victim, entry, displaced, .. } = *case;
        let decided = self.life.view.borrow().quiet_since();
        match step {
            Step::Preempt => {
                self.power_off_writers(turn, (victim, entry), displaced).await?;
                let keys = displaced.iter().chain([&victim]);
                self.within(turn, try_join_all(keys.map(|key| self.preempt(Key(key.0))))).await?;
            }
            Step::ReadNotice { slot } => {
                let since = self.unanswered_since(victim, slot).await?;
                return Ok(since.map_or(Finding::Nothing, Finding::UnansweredSince));
            }
            Step::RunAgent { .. } => {
                self.power_off_preempted(turn, (victim, entry), displaced).await?
            }
            Step::Anchor { slot } => {
                self.standing.check_store_for(victim, slot).await?;
                let checked = self.standing.check_ledger(slot, decided).await?;
                let usage = match checked.ledger.usage(slot) {
                    // The journal is no witness once the first stage has emptied it.
                    Use::Free
                        if self.life.view().is_replayed(victim)
                            || self.needs_agent_despite_record(slot).await? =>
                    {
                        Use::Taken { lease: entry.lease }
                    }
                    usage => usage,
                };
                self.standing.write_record(&checked, slot, usage).await?;
                self.standing.confirm_view().await;
                return Ok(Finding::Slot(usage));
            }
            Step::WaitOutLease { slot, last_renewal, lease } => {
                let ledger = Ledger::read_only(&*self.life.disk, &[slot]).await?;
                let whom = Revoked::Member(victim);
                self.standing
                    .outwait_bridge(whom, ledger.bridge(slot), (last_renewal, lease))
                    .await;
                sleep_until(lease_end(last_renewal, lease)).await;
                if stage == Stage::Whole {
                    self.outwait_purge(entry).await;
                }
            }
            Step::OutwaitPurge { .. } => self.outwait_purge(entry).await,
            Step::Release => self.report(victim, Progress::Replayed),
            Step::AwaitProof { .. } if self.needs_proof_from(entry) => {
                self.await_proof_from(turn, (victim, entry)).await?;
            }
            Step::Replay { slot } => self.replay(slot).await?,
            Step::Free { slot } => {
                self.standing
                    .write_record(
                        &self.standing.check_ledger(slot, decided).await?,
                        slot,
                        Use::Free,
                    )
                    .await?;
            }
            Step::AwaitProof { .. } | Step::Done => {}
        }
        Ok(Finding::Nothing)
    }

    /// Ends when the member's machine is not known to be dropping pages.
    pub(super) async fn outwait_purge(&self, entry: &MemberEntry) {
        let own = Asker { sentry: self.life.candidate.sentry, ..self.asker() };
        // A retry might never succeed, since a user can slow a purge down.
        if let Some(sentry) = entry.sentry
            && let Err(error) = sentry.outwait(own, entry.address.ip(), LONGEST_PURGE).await
        {
            tracing::warn!(node = entry.name, %error, "cannot wait for its pages to go");
        }
    }

    pub(super) async fn journals_in_use(&self) -> Result<Vec<u32>, Failure> {
        self.life.environment.recovery.journals_in_use(Rc::clone(&self.life.disk)).await
    }

    async fn replay(&self, slot: u32) -> Result<(), Failure> {
        let _permit = self.standing.duties.replays.acquire().await?;
        tracing::info!(by = self.life.candidate.name, slot, "replaying a fenced member's journal");
        let disk = Rc::new(HoldableDisk::new(Rc::clone(&self.life.disk)));
        let outcome = self.life.environment.recovery.replay(Rc::clone(&disk) as _, slot).await;
        // This flushes. It first sees out any write that a failed replay has left on its way.
        let flushed = disk.hold().await.map(drop);
        outcome.and(flushed.map_err(Failure::from))
    }

    async fn sweep(&self, turn: &Turn) -> Result<(), RunOut> {
        let began = now();
        while let Err(error) = self.try_to_sweep(turn).await {
            self.endure(turn, "sweep", error).await?;
        }
        let (by, took_ms) = (&self.life.candidate.name, began.elapsed().as_millis());
        tracing::info!(by, took_ms, "the disk holds nothing from earlier eras");
        Ok(())
    }

    /// The steps of a fencing, for everyone of whom the view knows nothing.
    async fn try_to_sweep(&self, turn: &Turn) -> Result<(), Failure> {
        let era = self.life.view.borrow().era;
        self.power_off_strangers(turn).await?;
        let keys = self.within(turn, self.life.disk.keys()).await?;
        let strangers = keys.into_iter().filter(|key| !era.includes(Incarnation(key.0)));
        self.within(turn, try_join_all(strangers.map(|key| self.preempt(key)))).await?;
        let preempted_at = now();

        let checked = &self.standing.check_whole_ledger().await?;
        let ledger = &checked.ledger;
        // A record can be lost, so the journals are asked too.
        let written = self.journals_in_use().await?;
        let usage = |slot| match ledger.usage(slot) {
            Use::Free if written.contains(&slot) => Use::Taken { lease: self.life.timing.lease },
            Use::Taken { lease } => Use::Taken { lease: lease.max(self.life.timing.lease) },
            usage => usage,
        };
        let used: BTreeSet<_> = ledger.used_slots().chain([0]).chain(written.clone()).collect();
        let slots = || used.iter().copied();
        finish_all(slots().map(|slot| self.standing.write_record(checked, slot, usage(slot))))
            .await?;
        self.standing.confirm_view().await;

        // Nearly all have named the same vouchers.
        let mut bridges = Vec::new();
        for slot in slots() {
            if let Use::Taken { lease } = usage(slot)
                && !bridges.contains(&(ledger.bridge(slot), lease))
            {
                bridges.push((ledger.bridge(slot), lease));
            }
        }
        for &(bridge, lease) in &bridges {
            self.standing
                .outwait_bridge(Revoked::AllOutside(era), bridge, (preempted_at, lease))
                .await;
        }

        if let Some(lease) = bridges.iter().map(|&(_, lease)| lease).max() {
            sleep_until(lease_end(preempted_at, lease)).await;
            if self.needs_proof_from_strangers() {
                let (fencings, all) =
                    (&self.locking.register.fencings, FencingProgress::EARLIER_ERAS);
                fencings.borrow_mut().insert(all, (preempted_at, PROOF_STEP));
                self.await_proof_from_strangers().await;
                fencings.borrow_mut().remove(&all);
            }
        }

        let clean = async |slot| {
            if usage(slot) != Use::Free {
                self.replay(slot).await?;
                self.standing.write_record(checked, slot, Use::Free).await?;
            }
            Ok::<_, Failure>(())
        };
        finish_all(slots().map(clean)).await
    }
}

/// Unlike `try_join_all`, it leaves nothing on its way when the next attempt or turn begins.
pub async fn finish_all<E>(
    work: impl IntoIterator<Item: Future<Output = Result<(), E>>>,
) -> Result<(), E> {
    join_all(work).await.into_iter().collect()
}
