//! When a node stops waiting for a master or a disk that does not answer.
//!
//! The kernel queues calls out of our sight, and lets younger ones overtake them. If each call that
//! reaches us were to wait for its own deadline, nothing would bound the wait of those behind it.
//! So all calls share one deadline for an outage. Once that has passed, none waits for the missing
//! thing until it is back, and the kernel's queues stay empty whatever their order.

use std::time::Duration;

use glockworks_cluster::Silences;
use glockworks_fs::interface::Deadline;
use glockworks_runtime::Instant;

/// A master that fails is replaced sooner than this, and so is a store that is restarted at once.
/// A longer silence is an outage, which no user can feign.
pub const OUTAGE: Duration = Duration::from_secs(5);
/// After an outage, calls can be slow for this long, while the masters rebuild their tables.
const AFTERMATH: Duration = Duration::from_secs(5);
/// Without a master, the disk and the locks that the node has still work, and need time to. This
/// limits a request that waits for the master at second hand, as behind a demote. It starts afresh
/// after each wait for the disk, and is enforced up to a tick late.
const PATIENCE_WITHOUT_A_MASTER: Duration = Duration::from_millis(400);
/// Enough for a read, if it is only the flushes that hang.
const PATIENCE_WITHOUT_THE_DISK: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, Default)]
pub struct Outages {
    last_seen: Option<Instant>,
    patience: Option<Duration>,
}

impl Outages {
    /// Call often while requests wait. The node gives up when an outage has lasted as long as a call
    /// may, or sooner if the `oldest_call`, which began before the outage, has.
    pub fn observe(self, silences: Silences, oldest_call: Option<Instant>, now: Instant) -> Self {
        let is_up = self.patience.is_some()
            || oldest_call.is_some_and(|began| now - began >= Deadline::LIMIT);
        let is_given_up =
            |silence: Duration| silence >= Deadline::LIMIT || silence >= OUTAGE && is_up;
        let patience = match is_given_up(silences.disk) {
            true => Some(PATIENCE_WITHOUT_THE_DISK),
            false => is_given_up(silences.master).then_some(PATIENCE_WITHOUT_A_MASTER),
        };
        let is_on = silences.master.max(silences.disk) >= OUTAGE;
        Self { last_seen: is_on.then_some(now).or(self.last_seen), patience }
    }

    /// How long a request may still wait, if the node has given up on something.
    pub fn patience(self) -> Option<Duration> {
        self.patience
    }

    /// Whether it is the disk that has been given up.
    pub fn lacks_the_disk(self) -> bool {
        self.patience == Some(PATIENCE_WITHOUT_THE_DISK)
    }

    /// Whether an outage is going on, or has only just ended.
    pub fn is_recent(self, now: Instant) -> bool {
        self.last_seen.is_some_and(|seen| now - seen < AFTERMATH)
    }
}
