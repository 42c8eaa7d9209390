//! Keeps a master's view and the store's in step, and writes the changes that the judge wants.
//!
//! While the store has no quorum this task only retries. Locks do not depend on it.

use std::mem::{Discriminant, discriminant};
use std::rc::Rc;

use glockworks_net::WrongLevel;
use glockworks_runtime::{Instant, now, random, sleep_until, timeout, timeout_at};

use super::{Server, State};
use crate::protocol::ToMember;
use crate::store::{dawn, swap_view};
use crate::timing::{ATTEMPT, Backoff, GATHERING, SPACING_PER_MEMBER, STORE_POLL};
use crate::view::{Change, HandBack, Kinship};
use crate::{StoreError, View, ViewStore, read_view};

/// Reads the view, or begins an era if there is none.
pub async fn first_view(store: &dyn ViewStore) -> Result<View, WrongLevel> {
    let mut outage = Outage::default();
    loop {
        let attempt = async {
            if let Some(view) = read_view(store).await? {
                return Ok(Some(view));
            }
            let view = dawn(0);
            Ok(swap_view(store, None, &view).await?.then_some(view))
        };
        let outcome = attempt.await;
        if let Err(StoreError::WrongLevel(refusal)) = outcome {
            return Err(refusal);
        }
        if let Some(Some(view)) = outage.note(outcome).await {
            return Ok(view);
        }
    }
}

/// Whether a starting master has made this view for an empty store, and no member has entered it.
/// Replacing it loses nothing. An era that is begun on purpose keeps the disk's serial.
fn is_blank(view: &View) -> bool {
    view.disk_serial == 0 && view.roster_epoch == 0
}

pub async fn keep_view(server: Rc<Server>) {
    // Apart, since a store that is full goes on answering reads.
    let (mut reading, mut writing) = (Outage::default(), Outage::default());
    let mut read_due = now();
    loop {
        let asked = server.state.borrow().links.values().any(|link| link.confirm.is_some());
        if asked || now() >= read_due {
            if reading.note(reconcile(&server).await).await != Some(true) {
                read_due = now();
                continue;
            }
            read_due = now() + STORE_POLL;
        }
        let proposal = propose(&server).await;
        if proposal.is_ok() {
            server.judged_at.set(server.clock.now());
        }
        match proposal {
            Ok(Proposal::Nothing) => drop(timeout_at(read_due, server.news.notified()).await),
            Ok(Proposal::NotBefore(time)) => sleep_until(time).await,
            swapped => {
                if !matches!(writing.note(swapped).await, Some(Proposal::Written)) {
                    read_due = now();
                }
            }
        }
    }
}

enum Proposal {
    Nothing,
    NotBefore(Instant),
    Written,
    Lost,
}

async fn propose(server: &Server) -> Result<Proposal, StoreError> {
    let view = server.view();
    let (next, changes) = {
        let State { evidence, adopted_at, .. } = &*server.state.borrow();
        let spacing = SPACING_PER_MEMBER * view.members.len() as u32;
        if adopted_at.elapsed() < spacing {
            return Ok(Proposal::NotBefore(*adopted_at + spacing));
        } else if evidence.saw_fork() {
            tracing::error!("the disk shows changes that the view store has forgotten");
            // At the newest level, like any new era: a raise may be among what was forgotten.
            (dawn(view.disk_serial), Vec::new())
        } else if let Some(draft) = server.judge.decide(&view, evidence, server.clock.now()) {
            let changes = draft.changes().to_vec();
            // Longer, so that one master's routine cannot crowd out another's urgent change.
            let gathered = *adopted_at + GATHERING.max(2 * spacing);
            if changes.iter().all(Change::is_routine) && now() < gathered {
                return Ok(Proposal::NotBefore(gathered));
            }
            (draft.finish(random() as u32), changes)
        } else {
            return Ok(Proposal::Nothing);
        }
    };
    // First, so that no raise is known only to the store. A stalled disk must not stop the keeper.
    let _noted = match next.level > view.level {
        true => timeout(ATTEMPT, server.write_notes(next.level)).await.ok(),
        false => None,
    };
    if !swap_view(&*server.store, Some(&view), &next).await? {
        return Ok(Proposal::Lost);
    }
    changes.iter().for_each(|change| log(change, &view, &next));
    // A member may have brought it, or a later one, while the store's answer was on its way.
    if matches!(server.view().kinship(&next), Kinship::Later | Kinship::OtherEra) {
        server.adopt(next);
    }
    Ok(Proposal::Written)
}

/// Returns whether the store was found in order, as opposed to mended.
async fn reconcile(server: &Server) -> Result<bool, StoreError> {
    let before = server.view();
    let asked: Vec<_> = (server.state.borrow().links.iter())
        .filter_map(|(&member, link)| Some((member, link.confirm?)))
        .collect();
    let stored = read_view(&*server.store).await?;
    let view = server.view();

    // Reads are linearizable, so only a store that has lost data can be behind `before`.
    let is_behind = |stored: &View| {
        before.kinship(stored) == Kinship::Earlier
            || before.has_outlived(stored)
            || (is_blank(stored) && before.disk_serial > 0)
    };
    let Some(stored) = stored.clone().filter(|stored| !is_behind(stored)) else {
        tracing::warn!(epoch = view.epoch, "the view store is empty or old; restoring the view");
        swap_view(&*server.store, stored.as_ref(), &view).await?;
        return Ok(false);
    };
    let mark = stored.mark();
    match view.kinship(&stored) {
        Kinship::Same | Kinship::Earlier => {}
        Kinship::Later | Kinship::FarLater | Kinship::OtherEra => server.adopt(stored),
        Kinship::Fork => {
            tracing::error!("the view store went back in time, and has been changed since");
            let dawn = dawn(view.disk_serial.max(stored.disk_serial));
            swap_view(&*server.store, Some(&stored), &dawn).await?;
            return Ok(false);
        }
    }
    for (member, number) in asked {
        if let Some(link) = server.state.borrow_mut().links.get_mut(&member) {
            link.confirm.take_if(|newest| *newest == number);
            link.send(&ToMember::Confirmed { number, stored: mark });
        }
    }
    Ok(true)
}

fn log(change: &Change, before: &View, after: &View) {
    let either = || [after, before].into_iter();
    let node = |id| either().find_map(|view| view.members.get(id)).map(|entry| &entry.name);
    let master = |id| either().find_map(|view| view.masters.get(id)).map(|entry| &entry.name);
    let epoch = after.epoch;
    match change {
        Change::AddMaster { name, address, .. } => {
            tracing::info!(epoch, master = name, %address, "master added as a standby");
        }
        Change::Promote(id) => tracing::info!(epoch, master = master(id), "master takes its share"),
        Change::Bench(id) => {
            tracing::warn!(epoch, master = master(id), "members lost a master; its shards move");
        }
        Change::Drain(id) => tracing::info!(epoch, master = master(id), "master drained"),
        Change::RemoveMaster(id) => tracing::info!(epoch, master = master(id), "master removed"),
        Change::Admit { member, .. } => {
            tracing::info!(epoch, node = node(member), %member, "member admitted");
        }
        Change::Accuse { member, .. } => {
            tracing::warn!(epoch, node = node(member), %member, "this master has lost a member");
        }
        Change::Retract { member, .. } => {
            tracing::info!(epoch, node = node(member), %member, "this master hears a member again");
        }
        Change::MarkDead { member, cause } => {
            let cause = cause.to_string();
            tracing::warn!(epoch, node = node(member), %member, cause, "member marked dead");
        }
        Change::AssignRecovery { member, to } => {
            tracing::info!(epoch, node = node(member), %member, by = node(to), "fencing assigned");
        }
        Change::PassOn { back: HandBack { duty, trouble, .. }, to } => {
            tracing::warn!(epoch, ?duty, trouble, to = node(to), "a duty passes on");
        }
        Change::Remove(member) => {
            tracing::info!(epoch, node = node(member), %member, "member removed; its locks are free");
        }
        Change::Replayed(member) => {
            tracing::info!(epoch, node = node(member), %member, "member keeps only its locks on files");
        }
        Change::Watchdog(member, time) => {
            tracing::info!(epoch, node = node(member), %member, ?time, "member has a watchdog");
        }
        Change::Lagging(member, true) => {
            tracing::warn!(epoch, node = node(member), %member, "member lags; its hosting moves");
        }
        Change::Lagging(member, false) => {
            tracing::info!(epoch, node = node(member), %member, "member is prompt again");
        }
        Change::Forget(node) => tracing::info!(epoch, node, "a fenced machine has been off"),
        Change::RaiseLevel(level) => tracing::info!(epoch, level, "the protocol's level is raised"),
        Change::Proof(duty) => tracing::info!(epoch, ?duty, "the dead have left no old pages"),
        Change::PowerCut(Some(_)) => tracing::warn!(epoch, "every member has died at once"),
        Change::PowerCut(None) => tracing::info!(epoch, "no machine is awaited any more"),
        Change::Swept => tracing::info!(epoch, "the disk is swept; slots are given out"),
        Change::DiskSerial(serial) => tracing::debug!(epoch, serial, "the ledger advanced"),
    }
}

/// Logs the start and the end of an outage, and each new kind of cause, and paces the attempts in between.
#[derive(Default)]
struct Outage(Option<(Discriminant<StoreError>, Backoff)>);

impl Outage {
    async fn note<T>(&mut self, result: Result<T, StoreError>) -> Option<T> {
        match result {
            Ok(value) => {
                if self.0.take().is_some() {
                    tracing::info!("the view store answers again");
                }
                Some(value)
            }
            Err(error) => {
                self.0.take_if(|(kind, _)| *kind != discriminant(&error));
                let (_, backoff) = self.0.get_or_insert_with(|| {
                    tracing::warn!(%error, "locks go on, but changes of membership wait");
                    (discriminant(&error), Backoff::new())
                });
                backoff.wait().await;
                None
            }
        }
    }
}
