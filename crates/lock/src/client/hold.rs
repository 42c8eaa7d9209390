//! The minimum hold: how long a node may go on using a lock that has been called back.
//!
//! Keeping a lock pays only if it will be used again, and only in proportion to what giving it
//! away costs. Both are measured at the lock's previous handoff.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::time::Duration;

use glockworks_runtime::Instant;
use rustc_hash::FxBuildHasher;

use crate::LockId;

/// Holding for four times the cost of a handoff spends four fifths of the time on useful work.
const HOLD_PER_COST: u32 = 4;

/// Stands for the messages of a handoff, which cost something even if the demote is free.
const SHORTEST_HOLD: Duration = Duration::from_millis(1);

/// The holds of all the nodes in a master's queue add up to no more than this.
const ROUND: Duration = Duration::from_secs(2);

/// Timers are this coarse, so waiting on an idle lock to save a cheaper handoff would be a loss.
const TIMER_GRAIN: Duration = Duration::from_millis(1);

/// A caller in a loop is back sooner than this. A demote that had to wait can take a second, and
/// being wanted again within that says nothing about reuse.
const LONGEST_PAUSE: Duration = Duration::from_millis(10);

/// What the previous handoff says about the coming tenure.
#[derive(Clone, Copy, Debug, Default, Hash)]
pub(super) struct Forecast {
    cost: Duration,
    wanted_straight_back: bool,
}

impl Forecast {
    /// How long after the grant local callers are still admitted.
    pub fn hold(self, waiting: u32, max_hold: Duration) -> Duration {
        (self.cost * HOLD_PER_COST).max(SHORTEST_HOLD).min(ROUND / waiting.max(1)).min(max_hold)
    }

    /// How long, within the hold, to wait for a caller who has not come yet.
    pub fn linger(self) -> Duration {
        if self.wanted_straight_back && self.cost >= TIMER_GRAIN / 2 {
            self.cost.min(LONGEST_PAUSE)
        } else {
            Duration::ZERO
        }
    }
}

#[derive(Clone, Copy, Debug, Hash)]
struct Handoff {
    lock: LockId,
    cost: Duration,
    ended: Instant,
}

/// Outlives the glocks, which are dropped when given away. One byte of hash picks the entry, so
/// it stays small; a collision only costs one tenure its hold.
#[derive(Clone, Debug, Default, Hash)]
pub(super) struct RecentHandoffs(BTreeMap<u8, Handoff>);

impl RecentHandoffs {
    pub fn record(&mut self, lock: LockId, started: Instant, ended: Instant) {
        self.0.insert(place(lock), Handoff { lock, cost: ended - started, ended });
    }

    pub fn forecast(&self, lock: LockId, now: Instant) -> Forecast {
        match self.0.get(&place(lock)) {
            Some(handoff) if handoff.lock == lock => Forecast {
                cost: handoff.cost,
                wanted_straight_back: now - handoff.ended <= handoff.cost.min(LONGEST_PAUSE),
            },
            _ => Forecast::default(),
        }
    }
}

fn place(lock: LockId) -> u8 {
    FxBuildHasher.hash_one(lock) as u8
}
