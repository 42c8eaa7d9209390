//! The minimum hold: how long a node may go on using a lock that has been called back.
//!
//! Keeping a lock pays only if it will be used again, and only in proportion to what giving it
//! away costs. Both are measured at the lock's previous handoffs.
//!
//! One system call is several uses of an inode's lock, a moment apart: a create reads the
//! directory's attributes, looks up the name, and only then writes. Each use that misses a tenure
//! waits a whole round of the other nodes, so a tenure should be long and strong enough for all.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::time::Duration;

use glockworks_runtime::Instant;
use rustc_hash::FxBuildHasher;

use crate::{Kind, LockId};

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

/// After a wait this long, idling for a [`TIMER_GRAIN`] is cheap beside waiting again.
const LONG_WAIT: Duration = Duration::from_millis(8);

/// A lock that is wanted again only after this long is no longer going round.
const MEMORY: Duration = Duration::from_secs(1);

/// A first use that takes longer than this is waiting for more than its caches to fill.
const LONGEST_WARM_UP: Duration = Duration::from_millis(20);

const REMEMBERED_LOCKS: u64 = 1024;

/// What the previous handoffs say about the coming tenure.
#[derive(Clone, Copy, Debug, Default, Hash)]
pub(super) struct Forecast {
    cost: Duration,
    caller_returns: bool,
    /// An inode's lock that this node gave away a moment ago.
    going_round: bool,
    writing: Writing,
}

impl Forecast {
    /// Whether a reader is probably the first step of a write.
    pub fn expects_write(self) -> bool {
        self.going_round && self.writing.is_habitual()
    }

    /// The grant has come, this long after it was asked for.
    pub fn note_wait(&mut self, waited: Duration) {
        if self.going_round && waited >= LONG_WAIT {
            self.cost = self.cost.max(TIMER_GRAIN);
            self.caller_returns = true;
        }
    }

    /// How much of the grant's first use does not count towards the hold.
    pub fn warm_up(self) -> Duration {
        if self.going_round { LONGEST_WARM_UP } else { Duration::ZERO }
    }

    /// How long after the grant's first use local callers are still admitted.
    pub fn hold(self, waiting: u32, max_hold: Duration) -> Duration {
        (self.cost * HOLD_PER_COST).max(SHORTEST_HOLD).min(ROUND / waiting.max(1)).min(max_hold)
    }

    /// How long, within the hold, to wait for a caller who has not come yet.
    pub fn linger(self) -> Duration {
        if self.caller_returns && self.cost >= TIMER_GRAIN / 2 {
            self.cost.min(LONGEST_PAUSE)
        } else {
            Duration::ZERO
        }
    }
}

/// Rises when a node loses a lock that it wrote under, and falls when it only read. One write makes
/// no habit. Two do, even with a tenure between them that was only the next write's lookup.
#[derive(Clone, Copy, Debug, Default, Hash)]
struct Writing(u8);

impl Writing {
    fn after(self, wrote: bool) -> Self {
        Self(if wrote { (self.0 + 2).min(4) } else { self.0.saturating_sub(1) })
    }

    fn is_habitual(self) -> bool {
        self.0 >= 3
    }
}

#[derive(Clone, Copy, Debug, Hash)]
struct Handoff {
    lock: LockId,
    cost: Duration,
    ended: Instant,
    writing: Writing,
}

/// Outlives the glocks, which are dropped when given away. A hash picks the entry, so it stays
/// small; a collision only costs one tenure its hold.
#[derive(Clone, Debug, Default, Hash)]
pub(super) struct RecentHandoffs(BTreeMap<u64, Handoff>);

impl RecentHandoffs {
    /// `tenure` is the forecast for the one that this demote ends or weakens. `wrote` is `None` if
    /// the node keeps some of the lock, and so may write yet.
    pub fn record(
        &mut self,
        lock: LockId,
        tenure: Forecast,
        wrote: Option<bool>,
        (started, ended): (Instant, Instant),
    ) {
        // Averaged, or a short tenure would have little to write back, and so earn a shorter one.
        let cost = ended - started;
        let cost = if tenure.going_round { (cost + tenure.cost) / 2 } else { cost };
        let writing = wrote.map_or(tenure.writing, |wrote| tenure.writing.after(wrote));
        self.0.insert(place(lock), Handoff { lock, cost, ended, writing });
    }

    pub fn forecast(&self, lock: LockId, now: Instant) -> Forecast {
        let Some(last) = self.0.get(&place(lock)).filter(|last| last.lock == lock) else {
            return Forecast::default();
        };
        let pause = now - last.ended;
        let going_round = lock.kind == Kind::Inode && pause < MEMORY;
        Forecast {
            cost: last.cost,
            caller_returns: pause <= last.cost.min(LONGEST_PAUSE),
            going_round,
            writing: if going_round { last.writing } else { Writing::default() },
        }
    }
}

fn place(lock: LockId) -> u64 {
    FxBuildHasher.hash_one(lock) % REMEMBERED_LOCKS
}
