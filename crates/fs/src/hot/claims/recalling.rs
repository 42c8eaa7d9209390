//! Calling intents in, on the node that has their directory as its host or its only holder.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use glockworks_cluster::{Incarnation, Kind, Mode};
use glockworks_format::claimants;
use glockworks_lock::claims::{Claimant, REFERRALS, Roll, Term};
use glockworks_runtime::{now, sleep, spawn, timeout, timeout_at};

use super::{Delivery, Seat, batch_size};
use crate::hot::Work;
use crate::interface::InodeId;
use crate::node::lock_of;
use crate::peers::messages::{Message, Recall};
use crate::setback::{Attempt, Setback};
use crate::signal::Signal;
use crate::volume::claimed::NameChange;
use crate::volume::{Owner, Step, Transaction, entries};

/// How long work waits for a dead claimant, or behind another recall, before it starts over. Its
/// caller would otherwise take this node for a host that has stopped.
const PATIENCE: Duration = Duration::from_millis(500);
/// The same for a claimant that is only silent. One that is slower still delivers by itself.
const ANSWER_PATIENCE: Duration = Duration::from_secs(2);
const ROUTE_PATIENCE: Duration = Duration::from_secs(10);
const RETRY_PAUSE: Duration = Duration::from_millis(20);

/// A directory, and one of its claimants' slots or all of them.
type Subject = (InodeId, Option<u32>);

#[derive(Default)]
pub(crate) struct Recaller {
    under_way: RefCell<BTreeSet<Subject>>,
    ended: Signal,
}

struct Turn<'a>(&'a Recaller, Subject);

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.0.under_way.borrow_mut().remove(&self.1);
        self.0.ended.raise();
    }
}

impl Recaller {
    /// Meets a [`crate::volume::Want::Claims`].
    pub(crate) async fn meet(
        &self,
        node: &impl Seat,
        directory: InodeId,
        slot: Option<u32>,
    ) -> Attempt<()> {
        let Some(slot) = slot else { return self.inherit(node, directory).await };
        let rolls = &node.space().rolls;
        match rolls.with(directory, |roll| (roll.claimant(slot), roll.latest_claim(slot))) {
            Some((_, Some(REFERRALS))) => self.recall_all(node, directory, Roll::is_referred).await,
            Some((Some(claimant), latest)) => {
                let through = latest.unwrap_or(u64::MAX);
                self.recall(node, Recall { directory, claimant, through }).await
            }
            _ => Ok(()),
        }
    }

    /// Ends the claims that the chosen claimants have now. Others may be granted meanwhile.
    pub(super) async fn recall_all(
        &self,
        node: &impl Seat,
        directory: InodeId,
        is_chosen: impl Fn(&Roll<NameChange>, Claimant) -> bool,
    ) -> Attempt<()> {
        let claimants = node.space().rolls.with(directory, |roll| {
            Vec::from_iter(roll.claimants().filter(|it| is_chosen(roll, it.0)))
        });
        let recalls = claimants.into_iter().flatten().filter_map(|(claimant, through)| {
            Some(self.recall(node, Recall { directory, claimant, through: through? }))
        });
        join_all(recalls).await.into_iter().collect()
    }

    /// For a host that has resigned. Its successor recalls whoever is still listed, so a failure
    /// here only costs time.
    pub(crate) async fn dismiss_the_idle(&self, node: &impl Seat, directory: InodeId) {
        let Some(roll) = node.space().rolls.end(directory) else { return };
        let idle = Vec::from_iter(roll.claimants().filter(|it| it.1.is_none()).map(|it| it.0.slot));
        let mut rest = &idle[..];
        while !rest.is_empty() {
            let dismiss = |change: &mut Transaction| {
                let batch = &rest[..rest.len().min(batch_size(change))];
                for &slot in batch {
                    claimants::remove(change, change.tree(directory), slot)?;
                }
                Ok(batch.len())
            };
            let Ok(count) = node.change_tree(dismiss).await else { return };
            rest = &rest[count..];
        }
    }

    /// The side of whoever has the claimant's slot.
    pub(crate) async fn answer(&self, node: &impl Seat, recall: Recall) -> Option<Delivery> {
        let delivery = match recall.claimant.incarnation == node.member().incarnation() {
            true => node.claims().senders.deliver(node, recall).await.map(Ok),
            false => node.claims().vacant_slots.deliver(node, recall).await,
        };
        delivery.ok()?.ok()
    }

    async fn turn(
        &self,
        subject: Subject,
        is_needed: impl Fn() -> bool,
    ) -> Attempt<Option<Turn<'_>>> {
        let is_free = || !is_needed() || !self.under_way.borrow().contains(&subject);
        if !is_free() {
            timeout_at(now() + PATIENCE, self.ended.until(is_free)).await.or(Err(Setback::Busy))?;
        }
        Ok((is_needed() && self.under_way.borrow_mut().insert(subject))
            .then(|| Turn(self, subject)))
    }

    async fn recall(&self, node: &impl Seat, recall: Recall) -> Attempt<()> {
        let (Recall { directory, claimant, through }, rolls) = (recall, &node.space().rolls);
        let is_needed = || {
            let is_owed = rolls.with(directory, |roll| match through {
                u64::MAX => roll.claimant(claimant.slot) == Some(claimant),
                _ => roll.owes(claimant, through),
            });
            is_owed == Some(true)
        };
        let Some(_turn) = self.turn((directory, Some(claimant.slot)), is_needed).await? else {
            return Ok(());
        };
        let fetched = timeout(ANSWER_PATIENCE, self.fetch(node, recall));
        let mut delivery = fetched.await.or(Err(Setback::Busy))??;
        rolls.with(directory, |roll| roll.add_bequests(claimant, &mut delivery));
        settle(node, directory, claimant, &delivery).await?;
        if through >= REFERRALS {
            rolls.with(directory, |roll| roll.end_referrals(claimant, delivery.through));
        }
        Ok(())
    }

    /// Ends the terms of all whom an earlier host has left listed.
    async fn inherit(&self, node: &impl Seat, directory: InodeId) -> Attempt<()> {
        let is_here = |kind| node.member().cached_mode(lock_of(kind, directory)) == Mode::Exclusive;
        if !is_here(Kind::Inode) && !is_here(Kind::Host) {
            return Err(Setback::Unsure(directory));
        }
        let is_needed = || !node.space().rolls.has(directory);
        let Some(_turn) = self.turn((directory, None), is_needed).await? else { return Ok(()) };
        // A claim may be granted while the tree is being read, if nobody was listed any more.
        let list = |at: &mut Transaction| match is_needed() {
            true => claimants::list(at, at.tree(directory)),
            false => Ok(Vec::new()),
        };
        let end_term = async |claimants::Claimant { slot, incarnation, term, .. }| {
            let claimant =
                Claimant { slot, incarnation: Incarnation(incarnation), term: Term(term) };
            let delivery = self.fetch(node, Recall { directory, claimant, through: u64::MAX });
            take_in(node, directory, claimant, &Delivery::last(delivery.await?.intents)).await
        };
        let listed = node.read_tree(list).await?;
        join_all(listed.into_iter().map(end_term)).await.into_iter().collect::<Attempt<()>>()?;
        Ok(node.storage().commit(Owner::Inode(directory)).await?)
    }

    /// Only the holder of a slot's lock ever delivers from it, so a view that lags does no harm.
    async fn fetch(&self, node: &impl Seat, recall: Recall) -> Attempt<Delivery> {
        let (member, sender) = (node.member(), recall.claimant.incarnation);
        if sender == member.incarnation() {
            return node.claims().senders.deliver(node, recall).await;
        }
        let mut holder = Some(sender);
        if !member.is_member(sender) {
            timeout(PATIENCE, member.outwait_replay(sender)).await.or(Err(Setback::Busy))?;
            holder = match node.claims().vacant_slots.deliver(node, recall).await? {
                Ok(delivery) => return Ok(delivery),
                Err(holder) => holder.filter(|&holder| holder != member.incarnation()),
            };
        }
        if let Some(holder) = holder {
            let request = Message::<Work>::Recall(recall).encode();
            let reply = member.call_about(recall.directory.0, holder, request).shared();
            // Only a call that stays open has another route tried.
            spawn(timeout(ROUTE_PATIENCE, reply.clone()).map(drop));
            let reply = reply.await;
            let geometry = node.storage().latest_geometry().allowing_growth();
            if let Ok(Ok(Some(delivery))) = reply.map(|reply| postcard::from_bytes(&reply))
                && crate::hot::vetting::is_delivery(&delivery, &geometry)
            {
                return Ok(delivery);
            }
        }
        sleep(RETRY_PAUSE).await;
        Err(Setback::Busy)
    }
}

/// Takes a delivery in, commits it, and only then ends its claims.
pub(super) async fn settle(
    node: &impl Seat,
    directory: InodeId,
    claimant: Claimant,
    delivery: &Delivery,
) -> Attempt<()> {
    node.space().rolls.with(directory, |roll| roll.expect_release(claimant, delivery.through));
    take_in(node, directory, claimant, delivery).await?;
    node.storage().commit(Owner::Inode(directory)).await?;
    node.space().rolls.with(directory, |roll| match delivery.is_last() {
        true => roll.dismiss(claimant),
        false => roll.release(claimant, delivery.through),
    });
    Ok(())
}

/// A last delivery also takes its claimant off the directory's list.
async fn take_in(
    node: &impl Seat,
    directory: InodeId,
    Claimant { slot, term, .. }: Claimant,
    delivery: &Delivery,
) -> Attempt<()> {
    let take_some = |change: &mut Transaction| -> Step<bool> {
        let tree = change.tree(directory);
        let listed = claimants::get(change, tree, slot)?.filter(|listed| listed.term == term.0);
        let Some(mut listed) = listed else { return Ok(true) };
        // The changes have been answered, so they cannot be refused for lack of room.
        change.may_use_reserve = true;
        if delivery.is_last() {
            change.note_new_footing();
        }
        let (before, mut due) = (listed, delivery.due(term, listed.applied));
        for intent in due.by_ref().take(batch_size(change)) {
            entries::take_in(change, directory, &intent.change, node.snapshot_time())?;
            listed.applied = intent.number;
        }
        let is_all = due.next().is_none();
        if is_all && delivery.is_last() {
            claimants::remove(change, tree, slot)?;
        } else if listed != before {
            claimants::put(change, tree, listed)?;
        }
        Ok(is_all)
    };
    while !node.change_tree(take_some).await? {}
    Ok(())
}
