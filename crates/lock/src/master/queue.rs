//! What a master keeps, beyond its holders, about a lock that is contended.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use glockworks_runtime::Instant;

use super::blame::Patience;
use super::holders::Holders;
use super::peers::Scope;
use crate::message::{Ask, ToGlock};
use crate::{Blocked, Incarnation, LockId, Mode, RequestId};

/// A call can need one lock several times, and must not run out of time going round.
const LONGEST_ROUND: Duration = Duration::from_secs(3);
/// A shorter line that is so slow is held up by a holder, which deferral would not cure.
const LONG_LINE: usize = 8;

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Queue {
    /// One line for new requests and conversions alike, so that neither can starve the other.
    pub waiters: VecDeque<Waiter>,
    /// Unanswered callbacks. They stand even if the waiter that caused them gives up, because
    /// the holder may have started to demote.
    pub callbacks: BTreeMap<Incarnation, Callback>,
    /// Members to tell when the lock moves.
    pub watchers: BTreeSet<Incarnation>,
}

#[derive(Clone, Copy, Debug, Hash)]
pub(super) struct Waiter {
    pub member: Incarnation,
    pub id: RequestId,
    pub ask: Ask,
    pub since: Instant,
    pub head_start_ms: u16,
    /// The mode that the holders have been told to make room for. Remembering it means that a
    /// thousand holders are gone through once, and not once for each that answers.
    pub announced: Option<Mode>,
}

#[derive(Clone, Copy, Debug, Hash)]
pub(super) struct Callback {
    pub to: Mode,
    pub since: Instant,
    pub patience: Patience,
    pub excuse: Option<Blocked>,
}

impl Waiter {
    fn age(&self, now: Instant) -> Duration {
        (now - self.since) + Duration::from_millis(self.head_start_ms.into())
    }
}

impl Queue {
    /// Passes those that are younger, but never the first, for which the way is being cleared. A
    /// head start is bounded, so in time a waiter is older than all who come.
    pub fn enter(&mut self, waiter: Waiter, now: Instant) {
        let age = waiter.age(now);
        let passed = self.waiters.iter().skip(1).rev().take_while(|other| other.age(now) < age);
        self.waiters.insert(self.waiters.len() - passed.count(), waiter);
    }

    pub fn hasten(&mut self, request: (Incarnation, RequestId), head_start_ms: u16, now: Instant) {
        let place = self.waiters.iter().position(|waiter| (waiter.member, waiter.id) == request);
        let Some(place @ 1..) = place else { return };
        let waiter = &mut self.waiters[place];
        waiter.head_start_ms = waiter.head_start_ms.max(head_start_ms);
        let age = waiter.age(now);
        let passed = self.waiters.range(1..place).rev().take_while(|other| other.age(now) < age);
        let ahead = place - passed.count();
        self.waiters.make_contiguous()[ahead..=place].rotate_right(1);
    }

    pub fn is_too_long_to_go_round(&self, now: Instant) -> bool {
        self.waiters.len() >= LONG_LINE && self.waiters[0].age(now) >= LONGEST_ROUND
    }

    pub fn is_quiet(&self) -> bool {
        self.waiters.is_empty() && self.callbacks.is_empty()
    }

    /// Calls back every holder that stands between `asker` and `wanted`.
    ///
    /// That includes holders who are themselves waiting to convert, which is all that conversion
    /// deadlock needs: they give up their mode, and keep their place in the line.
    pub fn call_back(
        &mut self,
        lock: LockId,
        holders: &Holders,
        (asker, wanted): (Incarnation, Mode),
        scope: &mut Scope,
    ) {
        let to = holders.mode().yielding_to(wanted);
        for (holder, _) in holders.iter() {
            if holder == asker && wanted.covers(holders.mode()) {
                continue;
            }
            let callback = self.callbacks.entry(holder).or_insert(Callback {
                to: holders.mode(),
                since: scope.context.now,
                patience: Patience::new(scope.context.settings.patience),
                excuse: None,
            });
            if !to.covers(callback.to) {
                callback.to = callback.to.meet(to);
                self.send_callback(lock, holder, scope);
            }
        }
    }

    pub fn send_callback(&self, lock: LockId, holder: Incarnation, scope: &mut Scope) {
        let waiting = self.waiters.len().try_into().unwrap_or(u32::MAX);
        scope.context.counters.callbacks += 1;
        scope.tell(holder, lock, ToGlock::Callback { to: self.callbacks[&holder].to, waiting });
    }

    /// The holder now has only `mode`, which may answer its callback.
    pub fn note_mode(&mut self, lock: LockId, holder: Incarnation, mode: Mode, scope: &mut Scope) {
        if self.callbacks.get(&holder).is_some_and(|callback| callback.to.covers(mode)) {
            self.callbacks.remove(&holder);
            // One holder of many leaving is not yet movement that a waiter would notice.
            if self.callbacks.is_empty() {
                self.tell_watchers(lock, scope);
            }
        }
    }

    pub fn tell_watchers(&mut self, lock: LockId, scope: &mut Scope) {
        while let Some(watcher) = self.watchers.pop_first() {
            scope.tell(watcher, lock, ToGlock::Moved);
        }
    }
}
