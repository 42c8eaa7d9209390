//! When the fence agent is run. If there is one, no lock moves until it has succeeded, because a machine
//! with no watchdog can show its old pages for as long as it has power.
//! If the disk cannot be trusted to
//! fence, the agent also comes before the preempt.
//!
//! A machine is spared if it joins again with proof that nothing is left of the dead member: see
//! [`Origin`](crate::Origin). It registers only after its earlier I/O has ended.
//!
//! No run may hit a machine that is back at work. So a dead member leaves the view only when every
//! run against it has been reaped, and its machine serves nothing until then. That
//! includes the runs of a *displaced* recoverer, which has to be fenced first. It died after its
//! victim, so those waits make no cycle.

use std::future::pending;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use glockworks_disk::Key;
use glockworks_lock::Incarnation;
use glockworks_net::Service;
use glockworks_runtime::{Instant, now, sleep, timeout, timeout_at};

use super::duties::{Failure, finish_all};
use super::turns::{RunOut, Turn};
use super::{Fencer, Member};
use crate::ledger::{self, Ledger, Renewal, Use};
use crate::protocol::is_refusal;
use crate::timing::{ABANDONED, ATTEMPT, Backoff, PULSE, STORE_POLL};
use crate::{Cause, FenceAgent, Leash, MemberEntry, MemberState, Remains, View};

/// For a machine that may be running to join again, once its kernel's cache is empty.
const RESTART_PATIENCE: Duration = Duration::from_secs(3);

/// The masters record one in the view.
#[derive(Clone, Copy)]
pub struct PowerCut {
    /// Those who had joined by then get until this time to come back with a new boot as their proof.
    epoch: u64,
    until: Instant,
}

impl Member {
    /// Ends when no fence agent can be on its way to this machine, or this incarnation is over.
    pub async fn outwait_own_fencing(&self) {
        let (core, own) = (&self.core, &self.core.life.candidate);
        if core.fencer.agent().is_none() {
            return;
        }
        let mut ended = core.fencer.ended_namesakes().await;
        ended.extend(&own.predecessors);
        let is_safe =
            || core.life.is_over() || !core.life.view.borrow().has_to_fence(&own.name, &ended);
        if timeout(2 * RESTART_PATIENCE, core.life.until(is_safe)).await.is_err() {
            tracing::warn!(node = own.name, "serving nothing while this machine is being fenced");
            core.life.until(is_safe).await;
        }
    }
}

impl Fencer {
    /// The time runs from when this process first hears of it.
    pub(super) fn note_power_cut(&self, view: &View) {
        let known = &self.life.environment.power_cut;
        if let Some(epoch) = view.power_cut()
            && known.get().is_none_or(|it| it.epoch != epoch)
        {
            known.set(Some(PowerCut { epoch, until: now() + self.life.timing.boot }));
        }
    }

    pub(super) fn agent(&self) -> Option<&dyn FenceAgent> {
        self.life.environment.fence_agent.as_deref()
    }

    /// A quick restart is admitted before any master has noticed the death. But an incarnation listens
    /// for as long as it lasts, so one that refuses a connection has ended.
    async fn ended_namesakes(&self) -> Vec<Incarnation> {
        let (view, own) = (self.life.view(), &self.life.candidate);
        let has_ended = async |address| {
            // It may have left us its port.
            if address == own.address {
                return true;
            }
            let mut backoff = Backoff::new();
            loop {
                match self.life.environment.network.connect(address, Service::Calls).await {
                    Ok(_) => return false,
                    Err(error) if is_refusal(&error) => return true,
                    // One that is ending just now breaks the connection, and refuses only the next.
                    Err(_) => backoff.wait().await,
                }
            }
        };
        let if_ended = async |(member, entry): (Incarnation, &MemberEntry)| {
            timeout(ATTEMPT, has_ended(entry.address)).await.unwrap_or(false).then_some(member)
        };
        let namesakes =
            view.live().filter(|&(id, it)| id != self.life.incarnation && it.name == own.name);
        join_all(namesakes.map(if_ended)).await.into_iter().flatten().collect()
    }

    /// A command has left no caches, and its name is not that of a machine that the agent could find.
    pub(super) fn agent_after_preempt(&self, entry: &MemberEntry) -> Option<&dyn FenceAgent> {
        self.agent().filter(|it| !it.stops_writes() && entry.has_mount)
    }

    /// If the disk has fenced the member, returns only when its machine has no caches either.
    pub(super) async fn power_off_preempted(
        &self,
        turn: &Turn,
        victim: (Incarnation, &MemberEntry),
        displaced: &[Incarnation],
    ) -> Result<(), RunOut> {
        if let Some(agent) = self.agent_after_preempt(victim.1) {
            self.power_off(turn, agent, victim).await?;
            self.life.outwait_removals(displaced).await;
        }
        Ok(())
    }

    /// Whether the agent has a machine to power off, though the ledger calls its `slot` free. A
    /// record can be lost, so the journal is asked too.
    pub(super) async fn needs_agent_despite_record(&self, slot: u32) -> Result<bool, Failure> {
        Ok(self.agent().is_some() && self.journals_in_use().await?.contains(&slot))
    }

    /// If the disk cannot fence, returns only when neither the victim nor the `displaced` can write.
    pub(super) async fn power_off_writers(
        &self,
        turn: &Turn,
        victim: (Incarnation, &MemberEntry),
        displaced: &[Incarnation],
    ) -> Result<(), RunOut> {
        let Some(agent) = self.agent().filter(|agent| agent.stops_writes()) else { return Ok(()) };
        // No machine is powered off on the word of an old view.
        self.standing.confirm_view().await;
        if !self.has_signed_off(victim).await {
            self.power_off(turn, agent, victim).await?;
        }
        self.life.outwait_removals(displaced).await;
        Ok(())
    }

    /// Call when a member that is leaving has seen its writes out. No master may hear of the leave, and
    /// if the disk cannot fence, only this then spares the machine. Landing late does no harm, since
    /// it names its writer.
    pub(super) async fn sign_off(&self, slot: u32) {
        if !self.agent().is_some_and(|agent| agent.stops_writes()) {
            return;
        }
        let write = async {
            let (disk, key) =
                ((self.life.environment.open_disk)().await?, Key(self.life.incarnation.0));
            disk.register(key).await?;
            let written =
                ledger::renew_lease(&*disk, slot, Renewal::farewell(self.life.incarnation));
            let written = written.await;
            disk.preempt(key).await.and(written)
        };
        // The next daemon on this machine may have claimed the device already.
        if !matches!(timeout(ATTEMPT, write).await, Ok(Ok(()))) {
            tracing::warn!(node = self.life.candidate.name, "cannot record its leave on the disk");
        }
    }

    async fn has_signed_off(&self, (member, entry): (Incarnation, &MemberEntry)) -> bool {
        let Some(slot) = entry.slot else { return false };
        let last = timeout(ATTEMPT, ledger::read_renewal(&*self.life.disk, slot)).await;
        matches!(last, Ok(Ok(Some(it))) if it == Renewal::farewell(member))
    }

    async fn power_off(
        &self,
        turn: &Turn,
        agent: &dyn FenceAgent,
        victim: (Incarnation, &MemberEntry),
    ) -> Result<(), RunOut> {
        let (member, entry) = victim;
        if turn.powered_off.borrow().contains(&entry.name) {
            return Ok(());
        }
        // Only a successor's key shows that the member's writes have ended too.
        let is_spared = || {
            let view = self.life.view.borrow();
            view.successor_of(member).is_some()
                || (view.course_of(turn.duty).has_proof && !agent.stops_writes())
        };
        let is_up = || {
            is_spared() || self.life.view.borrow().live().any(|(_, other)| other.name == entry.name)
        };
        // It died with the whole farm, and so is probably booting as this machine was.
        if let Some(PowerCut { epoch, until }) = self.life.environment.power_cut.get()
            && entry.joined_epoch <= epoch
            && now() < until
            && !is_up()
        {
            tracing::warn!(
                node = entry.name,
                "the farm has had a power cut; waiting for this machine to boot"
            );
            let _still_silent = timeout_at(until, self.life.until(is_up)).await;
        }
        let grace = async {
            // By then it has heard of its end, and its sentry knows of the purge.
            sleep(PULSE).await;
            self.outwait_purge(entry).await;
            sleep(RESTART_PATIENCE).await;
        };
        match entry.state {
            MemberState::Dead { cause: Cause::LeftDuringRebuild, .. } => return Ok(()),
            // It has had its seconds to be heard.
            MemberState::Dead { cause: Cause::Silent, .. } => {}
            _ => tokio::select! {
                biased;
                () = self.life.until(is_spared) => {}
                // No later member there can answer for it.
                () = self.life.until(|| turn.farewell.get() == Some(Remains::OpenFiles)), if entry.sentry.is_some() => {}
                () = grace => {}
            },
        }
        self.insist(turn, agent, &entry.name, Some(victim), is_spared).await
    }

    /// The same for the members of earlier eras. Nothing says where they ran, so this goes for
    /// every listed machine that does not join the new era in good time, with nothing left over.
    pub(super) async fn power_off_strangers(&self, turn: &Turn) -> Result<(), Failure> {
        let Some(agent) = self.agent() else { return Ok(()) };
        let ledger = Ledger::read(&*self.life.disk, self.life.candidate.volume_slots).await?;
        let may_have_caches = ledger.used_slots().any(|slot| ledger.usage(slot) != Use::Free)
            || !self.journals_in_use().await?.is_empty();
        // On a new volume, nobody has ever had a slot.
        let may_write =
            agent.stops_writes() && ledger.serial_or_copy(&*self.life.disk, 1).await? > 0;
        if !may_have_caches && !may_write {
            return Ok(());
        }
        // An old list could leave out a machine that still shows the last era's pages.
        agent
            .reread()
            .await
            .map_err(|error| format!("cannot read the list of machines: {error}"))?;
        let mut machines = agent.machines();
        machines.retain(|name| !turn.powered_off.borrow().contains(name));
        let is_in = |name: &str| self.life.view.borrow().has_clean_mount_on(name);
        // They have had the earlier turns' time too.
        let spent = if turn.number == 0 { Duration::ZERO } else { self.life.masters.age() };
        let booting = self.life.environment.end_of_boots.map(|end| end - now());
        let patience = ABANDONED.saturating_sub(spent).max(booting.unwrap_or_default());
        if patience > ABANDONED {
            tracing::warn!(?patience, "this machine has just been booted; waiting for the others");
        }
        _ = timeout(patience, self.life.until(|| machines.iter().all(|name| is_in(name)))).await;
        turn.renew();
        // Its own comes last, since the next sweeper would have to begin again.
        let (own, others): (Vec<_>, Vec<_>) = machines
            .iter()
            .filter(|it| !is_in(it))
            .partition(|&it| *it == self.life.candidate.name);
        for some in [others, own] {
            finish_all(some.iter().map(|it| self.insist(turn, agent, it, None, || is_in(it))))
                .await?;
        }
        if may_write {
            // The disk may know of no keys of theirs, so any will do to settle their last writes.
            self.life.disk.preempt(Key(u64::MAX)).await?;
        }
        Ok(())
    }

    /// For a member that is leaving, and so will not be fenced itself.
    pub(super) async fn abandon_duties(&self) {
        self.standing.duties.abandoned.set(true);
        self.life.announce();
        self.life.environment.outwait_agents().await;
    }

    /// A command is fenced without losing its power, so its runs must have ended with its lease.
    fn leash(&self) -> Option<Leash> {
        let good_until = Rc::clone(&self.life.lease.key_good_until);
        (!self.life.candidate.has_mount)
            .then(|| Box::new(move || good_until.get() - now()) as Leash)
    }

    async fn insist(
        &self,
        turn: &Turn,
        agent: &dyn FenceAgent,
        node: &str,
        member: Option<(Incarnation, &MemberEntry)>,
        is_spared: impl Fn() -> bool,
    ) -> Result<(), RunOut> {
        let attempts = async {
            loop {
                if let Err(error) = agent.reread().await {
                    tracing::warn!(error, "cannot read the list of machines; using the last one");
                }
                tracing::warn!(node, "running the fence agent");
                let Err(error) = agent.fence(node, member, self.leash()).await else {
                    turn.powered_off.borrow_mut().insert(node.to_owned());
                    turn.renew();
                    return Ok(());
                };
                tracing::error!(node, error, "the fence agent failed; trying again");
                if self.has_run_out(turn) {
                    return Err(RunOut(format!("its fence agent failed against {node}: {error}")));
                }
                sleep(STORE_POLL).await;
            }
        };
        tokio::select! {
            biased;
            () = self.life.until(|| is_spared() || self.standing.duties.abandoned.get()) => {}
            outcome = attempts => return outcome,
        }
        agent.outwait_runs(Some(node)).await;
        if self.standing.duties.abandoned.get() {
            pending::<()>().await;
        }
        tracing::info!(node, "its machine has joined again with proof, and keeps its power");
        Ok(())
    }
}
