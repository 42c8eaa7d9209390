//! The host's side of a split: noticing a storm of creates, appointing deputies, and referring senders.
//!
//! A create then costs the host only its part of a delivery. Any other use of a name ends the split.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use glockworks_format::directory::FIRST_POSITION;
use glockworks_lock::claims::{NameKey, Roll, SplitId};
use glockworks_net::LEVEL_OF_0_7;
use glockworks_runtime::{Instant, now, random, timeout, yield_now};

use super::deputies::{Split, ask};
use super::granting::CLAIMED_NAMES_MAX;
use super::sending::KEPT_MAX;
use super::{Delivery, Referral};
use crate::hot::{Deferred, Hosts, Site, Work};
use crate::interface::InodeId;
use crate::peers::messages::Message;
use crate::setback::Attempt;
use crate::signal::{Pass, Signal};
use crate::volume::claimed::key_of;
use crate::volume::{Owner, Transaction, View, entries};

const PERIOD: Duration = Duration::from_millis(250);
const SENDERS_FOR_EACH_DEPUTY: usize = 12;
const FEWEST_DEPUTIES: usize = 2;
/// Every create waits while the directory is read, and its names are sent to the deputies.
const MOST_ENTRIES: u64 = 1 << 18;
const LONGEST_PREPARATION: Duration = Duration::from_millis(250);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(10);
const LISTED_AT_ONCE: usize = 2048;

#[derive(Default)]
pub(crate) struct Storm {
    /// How many reservations in a row have been granted, and since when.
    run: Cell<(u32, Instant)>,
    /// The run is half of a storm's, or has ended in one.
    is_near: Cell<bool>,
    not_before: Cell<Instant>,
    /// The latest whose deputies are ready. It counts only while the roll has it.
    split: RefCell<Option<Split>>,
    prepared: Signal,
}

impl Storm {
    pub(super) fn is_near(&self) -> bool {
        self.is_near.get()
    }

    pub(super) fn calm(&self) {
        self.run.take();
        self.is_near.set(false);
    }

    /// Returns whether this one makes a storm.
    fn note_reservation(&self, creates_in_a_storm: u32) -> bool {
        let (run, since) =
            Some(self.run.get()).filter(|it| it.1.elapsed() < PERIOD).unwrap_or((0, now()));
        let is_a_storm = run + 1 >= creates_in_a_storm;
        self.run.set(if is_a_storm { Default::default() } else { (run + 1, since) });
        self.is_near.set(run + 1 >= creates_in_a_storm / 2);
        is_a_storm && now() >= self.not_before.get()
    }
}

impl Site<'_> {
    fn with_roll<T>(&self, visit: impl FnOnce(&mut Roll<super::NameChange>) -> T) -> Option<T> {
        self.hosts.node.space.rolls.with(self.inode(), visit)
    }

    /// Call for each piece of work. The host's own creates need no reservations until a storm is near.
    pub(super) fn note_use(&self, work: &Work) {
        if !matches!(work, Work::Reserve(_) | Work::Deliver(_) | Work::Outline)
            && self.caller() != self.hosts.node.member.incarnation()
        {
            self.deferred().inspect(|deferred| deferred.storm.calm());
        }
    }

    /// Call once a reservation is in the roll.
    pub(super) fn note_reservation(&self) {
        let node = &self.hosts.node;
        let Some(deferred) = self.state.deferred() else { return };
        if !deferred.storm.note_reservation(node.settings.creates_in_a_storm)
            || node.member.view().level < LEVEL_OF_0_7
        {
            return;
        }
        let begin = |roll: &mut Roll<_>| {
            let mut deputies = Vec::from_iter(roll.claimants().map(|it| it.0.incarnation));
            deputies.retain(|&it| it != node.member.incarnation() && node.member.is_member(it));
            let count = (deputies.len() / SENDERS_FOR_EACH_DEPUTY).max(FEWEST_DEPUTIES);
            let split = Split { id: SplitId(random()), deputies: deputies.get(..count)?.to_vec() };
            Some((roll.begin_split(split.id)?, split))
        };
        if let Some((claimed, split)) = self.with_roll(begin).flatten() {
            let (hosts, stay) = (Rc::clone(self.hosts), deferred.at_work.enter());
            node.tasks.spawn(hosts.prepare_split(self.inode(), (deferred, stay), split, claimed));
        }
    }

    /// `None` if the host must judge the reservation itself, which ends any split.
    pub(super) async fn refer(&self, number: u64) -> Attempt<Option<Referral>> {
        let id = || self.with_roll(|roll| roll.split()).flatten();
        let Some(Deferred { storm, .. }) = self.deferred().filter(|_| id().is_some()) else {
            return Ok(None);
        };
        let ready = || storm.split.borrow().clone().filter(|it| Some(it.id) == id());
        storm.prepared.until(|| id().is_none() || ready().is_some()).await;
        // The answer waits for what this has read, so the sender is durably listed by then.
        let has_room = self.inspect(View::Current, |at| self.has_room(at)).await?;
        let is_allowed = has_room && !self.is_watched();
        let Some((split, claimant)) = ready().zip(self.claimant()).filter(|_| is_allowed) else {
            return Ok(None);
        };
        Ok(self.with_roll(|roll| {
            roll.refer(claimant, number);
            let allowance = (CLAIMED_NAMES_MAX / roll.claimants().count()).clamp(1, KEPT_MAX);
            Referral { split, term: claimant.term, allowance }
        }))
    }

    /// Call after each unasked delivery. Those are all that the host sees of a referred sender.
    pub(super) async fn review_split(&self, delivery: &Delivery) -> Attempt<()> {
        let is_referred = |it| self.with_roll(|roll| roll.is_referred(it)) == Some(true);
        if delivery.intents.is_empty() || !self.claimant().is_some_and(is_referred) {
            return Ok(());
        }
        self.deferred().inspect(|deferred| deferred.activity.note_shared_use());
        if !self.inspect(View::Current, |at| self.has_room(at)).await? {
            self.with_roll(Roll::end_split);
            let recaller = &self.hosts.claims.recaller;
            Box::pin(recaller.recall_all(self.hosts, self.inode(), Roll::is_referred)).await?;
        }
        Ok(())
    }
}

impl Hosts {
    async fn prepare_split(
        self: Rc<Self>,
        directory: InodeId,
        (deferred, _stay): (Rc<Deferred>, Pass),
        split: Split,
        claimed: Vec<NameKey>,
    ) {
        let (storm, id) = (&deferred.storm, split.id);
        let appointing = Box::pin(self.appoint_deputies(directory, &split, claimed));
        if let Ok(Ok(true)) = timeout(LONGEST_PREPARATION, appointing).await {
            storm.split.replace(Some(split));
        } else {
            storm.not_before.set(now() + PAUSE_AFTER_FAILURE);
            let end = |roll: &mut Roll<_>| (roll.split() == Some(id)).then(|| roll.end_split());
            self.node.space.rolls.with(directory, end);
        }
        storm.prepared.raise();
    }

    /// While a split lasts, only the names that were claimed at its beginning can change. So the
    /// directory need not be read in one go.
    async fn appoint_deputies(
        &self,
        directory: InodeId,
        split: &Split,
        mut taken: Vec<NameKey>,
    ) -> Attempt<bool> {
        let stored = self.node.inspect(View::Current, |at| at.inode(directory)).await?;
        if stored.entries.get() > MOST_ENTRIES {
            return Ok(false);
        }
        let mut from = Some(FIRST_POSITION);
        while let Some(position) = from {
            let list =
                |at: &mut Transaction| entries::list(at, directory, position, LISTED_AT_ONCE);
            let listed = self.node.inspect(View::Current, list).await?;
            taken.extend(listed.iter().map(|it| key_of(&it.name)));
            from = listed.last().map(|it| it.next_position);
            yield_now().await;
        }
        // A name that has just been removed is free only once that is durable.
        self.node.storage.commit(Owner::Inode(directory)).await?;
        let mut shares = vec![Vec::new(); split.deputies.len()];
        taken.into_iter().for_each(|name| shares[split.share_of(name)].push(name));
        let appoint = |(&to, share)| ask(&self.node.member, to, Message::Deputise(split.id, share));
        Ok(!join_all(split.deputies.iter().zip(shares).map(appoint)).await.contains(&false))
    }
}
