//! The glocks of one shard. This file records events; `grant` decides who gets what.

mod grant;

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::hash::{Hash, Hasher};

use glockworks_runtime::Instant;
use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};

use super::heat::HeatMap;
use super::holders::{Holders, Removal};
use super::peers::Scope;
use super::queue::{Queue, Waiter};
use super::values::Values;
use super::{CallbackDump, Context, Fault, LockDump, WaiterDump};
use crate::message::{FromGlock, Held, Outcome, ToGlock, Value};
use crate::{Incarnation, Kind, LockId, Mode, RequestId};

#[derive(Clone, Debug, Default)]
pub(super) struct Table {
    held: FxHashMap<LockId, Holders>,
    /// Only contended locks are here, and only these are looked at when time passes.
    queues: BTreeMap<LockId, Queue>,
    heat: HeatMap,
    values: Values,
}

impl Table {
    pub fn with_room_for(locks: usize) -> Self {
        Self { held: FxHashMap::with_capacity_and_hasher(locks, FxBuildHasher), ..Self::default() }
    }

    pub fn handle(
        &mut self,
        member: Incarnation,
        lock: LockId,
        message: FromGlock,
        scope: &mut Scope,
    ) {
        match message {
            FromGlock::Request { id, ask, head_start_ms } => {
                scope.context.counters.requests += 1;
                let (since, announced) = (scope.context.now, None);
                self.submit(
                    lock,
                    Waiter { member, id, ask, since, head_start_ms, announced },
                    scope,
                );
            }
            FromGlock::Hasten { id, head_start_ms } => {
                if let Some(queue) = self.queues.get_mut(&lock) {
                    queue.hasten((member, id), head_start_ms, scope.context.now);
                }
            }
            FromGlock::Cancel { id } => self.cancel(lock, member, id, scope),
            FromGlock::Demoted { to } => self.lower(lock, member, to, scope),
            FromGlock::Excuse(blocked) => {
                let queue = self.queues.get_mut(&lock);
                if let Some(callback) = queue.and_then(|queue| queue.callbacks.get_mut(&member)) {
                    callback.excuse = Some(blocked);
                    callback.patience.excuse(Some(blocked), &scope.context.settings);
                }
            }
            FromGlock::Watch => drop(self.queues.entry(lock).or_default().watchers.insert(member)),
        }
        self.run_queue(lock, scope);
    }

    pub fn accept_value(&mut self, member: Incarnation, lock: LockId, value: Value) {
        let holders = self.held.get(&lock).filter(|holders| holders.mode() != Mode::Deferred);
        if holders.is_some_and(|holders| holders.contains(member)) {
            self.values.keep(lock, value);
        }
    }

    /// Makes the record of what `member` holds match `report`.
    ///
    /// Lowering it is safe. The client's mode never exceeds our record, and any grant that it had
    /// not seen when it reported belongs to a session that it no longer listens to.
    pub fn replace_holdings(&mut self, member: Incarnation, report: &[Held], scope: &mut Scope) {
        let had_any = *scope.holdings(member) > 0;
        // Most of a rebuild is this loop. While it is short, the misses in the cache overlap.
        let mut known = Vec::new();
        for &held in report {
            match self.held.entry(held.lock) {
                Entry::Vacant(entry) => {
                    _ = entry.insert(Holders::new(held.mode, member, held.tenure))
                }
                Entry::Occupied(_) => known.push(held),
            }
        }
        let new = report.len() - known.len();
        *scope.holdings(member) += new;
        let adopted =
            new + known.into_iter().filter(|&held| self.adopt(member, held, scope)).count();
        if *scope.holdings(member) > adopted {
            let reported: FxHashSet<LockId> = report.iter().map(|held| held.lock).collect();
            let unreported: Vec<LockId> = (self.held.iter())
                .filter(|(lock, holders)| holders.contains(member) && !reported.contains(lock))
                .map(|(&lock, _)| lock)
                .collect();
            for lock in unreported {
                self.lower(lock, member, Mode::Unlocked, scope);
            }
        }
        if had_any {
            for (&lock, queue) in &mut self.queues {
                if let Some(callback) = queue.callbacks.get_mut(&member) {
                    callback.patience.excuse(None, &scope.context.settings);
                    queue.send_callback(lock, member, scope);
                }
            }
            self.run_all_queues(scope);
        }
    }

    /// In one pass over the table, however many have gone.
    pub fn drop_holdings(&mut self, gone: &BTreeSet<Incarnation>, scope: &mut Scope) {
        let holders: FxHashSet<_> =
            gone.iter().copied().filter(|&member| *scope.holdings(member) > 0).collect();
        if holders.is_empty() {
            return;
        }
        let mut theirs = Vec::new();
        for (&lock, held) in &self.held {
            held.for_each_of(&holders, |member| theirs.push((lock, member)));
        }
        for (lock, member) in theirs {
            self.lower(lock, member, Mode::Unlocked, scope);
        }
        self.run_all_queues(scope);
    }

    /// Those of `member`'s locks under which its kernel is known to show nothing once its lease is over.
    pub fn unshown(&self, member: Incarnation) -> Vec<LockId> {
        let is_waived = |inode| self.mode_of(member, LockId::waiver(inode, member)) == Mode::Shared;
        let is_unshown = |lock: &LockId| match lock.kind {
            Kind::Host | Kind::Group | Kind::GroupMap | Kind::Rename | Kind::Slot | Kind::Gate => {
                true
            }
            Kind::Inode | Kind::Watch | Kind::Page | Kind::Span => is_waived(lock.object),
            Kind::Open | Kind::Zone | Kind::Waiver => false,
        };
        let its = self.held.iter().filter(|(_, holders)| holders.contains(member));
        its.map(|(&lock, _)| lock).filter(is_unshown).collect()
    }

    pub fn mode_of(&self, member: Incarnation, lock: LockId) -> Mode {
        self.held.get(&lock).filter(|it| it.contains(member)).map_or(Mode::Unlocked, Holders::mode)
    }

    /// For a dead member. All go before any is granted, so that a new host is not told of it.
    pub fn release(&mut self, member: Incarnation, locks: Vec<LockId>, scope: &mut Scope) {
        for lock in locks {
            self.lower(lock, member, Mode::Unlocked, scope);
        }
        self.run_all_queues(scope);
    }

    pub fn called_back_from(&self, member: Incarnation) -> impl Iterator<Item = LockId> {
        let queues = self.queues.iter().filter(move |(_, it)| it.callbacks.contains_key(&member));
        queues.filter(|(_, queue)| !queue.waiters.is_empty()).map(|(&lock, _)| lock)
    }

    pub fn withdraw_requests(&mut self, members: &BTreeSet<Incarnation>, scope: &mut Scope) {
        for queue in self.queues.values_mut() {
            queue.waiters.retain(|waiter| !members.contains(&waiter.member));
            queue.watchers.retain(|watcher| !members.contains(watcher));
        }
        self.run_all_queues(scope);
    }

    /// Treats the requests that came during the rebuild as if they came now, in the same order.
    pub fn start_granting(&mut self, scope: &mut Scope) {
        for (lock, mut parked) in std::mem::take(&mut self.queues) {
            parked.tell_watchers(lock, scope);
            for waiter in parked.waiters {
                self.submit(lock, waiter, scope);
                self.run_queue(lock, scope);
            }
        }
    }

    pub fn tick(&mut self, faults: &mut BTreeMap<Incarnation, Fault>, context: &Context) {
        for (&lock, queue) in self.queues.iter_mut().filter(|_| !context.is_disk_away) {
            for (&holder, callback) in &mut queue.callbacks {
                if context.is_held_up {
                    callback.patience.forgive_tick();
                }
                if callback.patience.tick() && context.live.contains(&holder) {
                    faults.insert(holder, Fault::IgnoredCallback(lock));
                }
            }
        }
        self.heat.expire(context.now);
    }

    pub fn give_back_room(&mut self) {
        if self.held.capacity() > 4 * self.held.len() + 64 {
            self.held.shrink_to(2 * self.held.len());
        }
    }

    pub fn needs_ticks(&self) -> bool {
        !self.queues.is_empty() || !self.heat.is_empty()
    }

    /// If the request is not queued, its outcome is already on the way.
    fn cancel(&mut self, lock: LockId, member: Incarnation, id: RequestId, scope: &mut Scope) {
        let Some(queue) = self.queues.get_mut(&lock) else { return };
        let named = |waiter: &Waiter| waiter.member == member && waiter.id == id;
        if let Some(place) = queue.waiters.iter().position(named) {
            queue.waiters.remove(place);
            scope.context.counters.cancels += 1;
            scope.tell(member, lock, ToGlock::Outcome { id, outcome: Outcome::Cancelled });
        }
    }

    fn lower(&mut self, lock: LockId, member: Incarnation, to: Mode, scope: &mut Scope) {
        let Entry::Occupied(mut entry) = self.held.entry(lock) else { return };
        let holders = entry.get_mut();
        if to == Mode::Unlocked {
            match holders.remove(member) {
                Removal::NotAHolder => return,
                Removal::OthersRemain => {}
                Removal::WasLast => {
                    entry.remove();
                    // Nobody may ever ask for it again.
                    self.forget_value(lock);
                }
            }
            *scope.holdings(member) -= 1;
        } else if holders.is_only(member) && holders.mode().covers(to) {
            holders.set_mode(to);
        } else {
            return;
        }
        if let Some(queue) = self.queues.get_mut(&lock) {
            queue.note_mode(lock, member, to, scope);
        }
    }

    /// Records one line of a report. Returns whether the member now counts as a holder.
    fn adopt(&mut self, member: Incarnation, held: Held, scope: &mut Scope) -> bool {
        let Held { lock, mode, tenure } = held;
        let (plausible, known) = match self.held.get(&lock) {
            Some(holders) if holders.contains(member) => (holders.mode().covers(mode), true),
            Some(holders) => (holders.mode().is_compatible_with(mode), false),
            None => (true, false),
        };
        if !plausible {
            scope.context.blame(member, Fault::ConflictingReport(lock));
            return false;
        }
        if known {
            self.lower(lock, member, mode, scope);
        }
        self.record_holder(member, Held { lock, mode, tenure }, scope);
        true
    }

    fn record_holder(&mut self, member: Incarnation, held: Held, scope: &mut Scope) {
        if held.mode != Mode::Shared {
            self.forget_value(held.lock);
        }
        let is_new = match self.held.entry(held.lock) {
            Entry::Vacant(entry) => {
                entry.insert(Holders::new(held.mode, member, held.tenure));
                true
            }
            Entry::Occupied(mut entry) => {
                entry.get_mut().set_mode(held.mode);
                entry.get_mut().insert(member, held.tenure)
            }
        };
        *scope.holdings(member) += usize::from(is_new);
    }

    fn forget_value(&mut self, lock: LockId) {
        if lock.kind.has_value() {
            self.values.forget(lock);
        }
    }

    pub fn len(&self) -> usize {
        self.held.len()
    }

    pub fn contended(&self) -> impl Iterator<Item = LockId> {
        self.queues.keys().copied()
    }

    pub fn holdings(&self) -> impl Iterator<Item = (Incarnation, Held)> {
        self.held.iter().flat_map(|(&lock, holders)| {
            let mode = holders.mode();
            holders.iter().map(move |(member, tenure)| (member, Held { lock, mode, tenure }))
        })
    }

    pub fn dump(&self, lock: LockId, now: Instant) -> LockDump {
        let (holders, queue) = (self.held.get(&lock), self.queues.get(&lock));
        let waiters = queue.iter().flat_map(|queue| &queue.waiters).map(|waiter| WaiterDump {
            member: waiter.member,
            mode: waiter.ask.mode,
            age: now - waiter.since,
        });
        let callbacks = queue.iter().flat_map(|queue| &queue.callbacks);
        let callbacks = callbacks.map(|(&member, callback)| CallbackDump {
            member,
            to: callback.to,
            age: now - callback.since,
            excuse: callback.excuse,
        });
        LockDump {
            lock,
            mode: holders.map_or(Mode::Unlocked, |holders| holders.mode()),
            holders: holders.into_iter().flat_map(Holders::iter).collect(),
            waiters: waiters.collect(),
            callbacks: callbacks.collect(),
            hot: self.heat.is_hot(lock, now),
        }
    }
}

impl Hash for Table {
    fn hash<H: Hasher>(&self, state: &mut H) {
        // Values decide nothing about who gets a lock.
        let Self { held, queues, heat, values: _ } = self;
        (held.iter().collect::<BTreeMap<_, _>>(), queues, heat).hash(state);
    }
}
