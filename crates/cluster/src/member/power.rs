//! When the fence agent is run. If there is one, no lock moves until it has succeeded, because a
//! frozen machine shows its old pages when it wakes, and only the loss of power prevents that. If
//! the disk cannot be trusted to fence, the agent also comes before the preempt.
//!
//! A machine that has joined again is spared. It registered only after its earlier I/O had ended.
//! Another mount that was there all along is no such return: see [`super::predecessors`].

use std::time::Duration;

use futures::future::join_all;
use glockworks_disk::Key;
use glockworks_lock::Incarnation;
use glockworks_runtime::{sleep, timeout};

use super::Core;
use super::duties::Failure;
use crate::ledger::{Ledger, Use};
use crate::timing::{ABANDONED, STORE_POLL};
use crate::{Cause, FenceAgent, MemberEntry, MemberState};

const AGENT_PATIENCE: Duration = Duration::from_secs(120);
/// For a machine that is known to be running to join again, before it loses its power.
const RESTART_PATIENCE: Duration = Duration::from_secs(3);

impl Core {
    fn agent(&self) -> Option<&dyn FenceAgent> {
        self.environment.fence_agent.as_deref()
    }

    fn has_successor(&self, victim: Incarnation) -> bool {
        self.view.borrow().live().any(|(_, other)| other.predecessors.contains(&victim))
    }

    /// If the disk has fenced the member, returns only when its machine has no caches either.
    /// A command has left none, and its name is not that of a machine that the agent could find.
    pub(super) async fn power_off_preempted(&self, victim: Incarnation, entry: &MemberEntry) {
        if let Some(agent) = self.agent().filter(|agent| !agent.stops_writes() && entry.has_mount) {
            let is_back = || self.has_successor(victim);
            self.insist(agent, &entry.name, Some((victim, entry)), is_back).await;
        }
    }

    /// Whether the agent has a machine to power off, though the ledger calls its `slot` free. A
    /// record can be lost, so the journal is asked too.
    pub(super) async fn needs_agent_despite_record(&self, slot: u32) -> Result<bool, Failure> {
        Ok(self.agent().is_some() && self.journals_in_use().await?.contains(&slot))
    }

    /// If the disk cannot fence, returns only when none of these members can write.
    pub(super) async fn power_off_members(&self, victims: impl Iterator<Item = Incarnation>) {
        let Some(agent) = self.agent().filter(|agent| agent.stops_writes()) else { return };
        // No machine is powered off on the word of an old view.
        self.confirm_view().await;
        let view = self.view();
        let power_off = async |victim| {
            // One that is no longer listed has left, or has been fenced.
            let Some(entry) = view.members.get(&victim) else { return };
            let is_back = || self.has_successor(victim);
            match entry.state {
                MemberState::Dead { cause: Cause::LeftDuringRebuild, .. } => return,
                MemberState::Dead { cause: Cause::ProcessGone | Cause::GaveUp, .. } => {
                    _ = timeout(RESTART_PATIENCE, self.until(is_back)).await;
                }
                MemberState::Dead { .. } | MemberState::Live => {}
            }
            self.insist(agent, &entry.name, Some((victim, entry)), is_back).await;
        };
        join_all(victims.map(power_off)).await;
    }

    /// The same for the members of earlier eras. Nothing says where they ran, so this goes for
    /// every listed machine that does not join the new era in good time.
    pub(super) async fn power_off_strangers(&self) -> Result<(), Failure> {
        let Some(agent) = self.agent() else { return Ok(()) };
        let ledger = Ledger::read(&*self.disk, self.candidate.volume_slots).await?;
        let may_have_caches = ledger.used_slots().any(|slot| ledger.usage(slot) != Use::Free)
            || !self.journals_in_use().await?.is_empty();
        // On a new volume, nobody has ever had a slot.
        let may_write = agent.stops_writes() && ledger.serial_or_copy(&*self.disk, 1).await? > 0;
        if !may_have_caches && !may_write {
            return Ok(());
        }
        let machines = agent.machines();
        let is_in = |name: &str| self.view.borrow().live().any(|(_, entry)| entry.name == name);
        _ = timeout(ABANDONED, self.until(|| machines.iter().all(|name| is_in(name)))).await;
        join_all(machines.iter().map(|name| self.insist(agent, name, None, || is_in(name)))).await;
        if may_write {
            // The disk may know of no keys of theirs, so any will do to settle their last writes.
            self.disk.preempt(Key(u64::MAX)).await?;
        }
        Ok(())
    }

    async fn insist(
        &self,
        agent: &dyn FenceAgent,
        node: &str,
        member: Option<(Incarnation, &MemberEntry)>,
        is_back: impl Fn() -> bool,
    ) {
        let attempts = async {
            loop {
                tracing::warn!(node, "running the fence agent");
                let outcome = timeout(AGENT_PATIENCE, agent.fence(node, member)).await;
                let Err(error) = outcome.unwrap_or_else(|late| Err(late.to_string())) else {
                    return;
                };
                tracing::error!(node, error, "the fence agent failed; trying again");
                sleep(STORE_POLL).await;
            }
        };
        tokio::select! {
            biased;
            () = self.until(is_back) => {}
            () = attempts => {}
        }
    }
}
