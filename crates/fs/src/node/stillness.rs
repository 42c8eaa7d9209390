//! An idle node's promise to the taker of a census, which then need not ask it again for a while.
//!
//! **No transaction changes anything while a promise stands.** It ends when its holder has heard that
//! the node has stirred, or at the end of its term. So a holder that is silent costs that time, once.

use std::cell::Cell;
use std::time::Duration;

use glockworks_cluster::Incarnation;
use glockworks_runtime::{Instant, now};

const TERM: Duration = Duration::from_millis(250);
/// From when the holder asked. The rest of the term is for clocks that run apart.
pub(crate) const TRUSTED_TERM: Duration = Duration::from_millis(200);
/// A node that has changed something more lately would probably have to take its promise back.
const IDLENESS: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Promise {
    pub(crate) holder: Incarnation,
    pub(crate) end: Instant,
}

#[derive(Default)]
pub(crate) struct Stillness {
    idle_from: Cell<Instant>,
    latest: Cell<Option<Promise>>,
}

impl Stillness {
    /// Call in the same poll as the counts are read. Returns whether it is given.
    pub(crate) fn promise(&self, holder: Incarnation) -> bool {
        let is_given =
            now() >= self.idle_from.get() && self.standing().is_none_or(|it| it.holder == holder);
        if is_given {
            self.latest.set(Some(Promise { holder, end: now() + TERM }));
        }
        is_given
    }

    /// Call before a change. Returns the promise that must be ended first.
    pub(super) fn stir(&self) -> Option<Promise> {
        self.idle_from.set(now() + IDLENESS);
        self.standing()
    }

    pub(super) fn note_ended(&self, promise: Promise) {
        self.latest.update(|latest| latest.filter(|&it| it != promise));
    }

    fn standing(&self) -> Option<Promise> {
        self.latest.get().filter(|it| now() < it.end)
    }
}
