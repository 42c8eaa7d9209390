//! A moment's caching of a hot directory's attributes.
//!
//! The kernel checks a directory's permissions at every step through it, and cannot ask for them
//! without its times. That was most of the calls to its host. So while names are changing quickly,
//! each answer carries a *glimpse* of the attributes, good until one tick after the last change.
//! Only the times and the size can be out of date, and only by that tick, much as on a local disk
//! whose clock ticks as coarsely. A change to anything else waits until all glimpses have run out.

use std::cell::Cell;
use std::time::Duration;

use glockworks_runtime::{Instant, now, sleep_until};
use serde::{Deserialize, Serialize};

use super::Description;

const TICK: Duration = Duration::from_millis(10);
/// Changes that must wait come in runs, such as many `mkdir`s. Only the first of them should.
const PAUSE: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Glimpse {
    description: Description,
    good_for: Duration,
}

#[derive(Default)]
pub(crate) struct Glimpses {
    /// On the host: when those that it gives now would run out, and those that it has given.
    offered_until: Cell<Instant>,
    given_until: Cell<Instant>,
    paused_until: Cell<Instant>,
    /// On the other nodes: the newest, and when it runs out.
    kept: Cell<Option<(Description, Instant)>>,
}

impl Glimpses {
    /// A name has changed, and nothing else about the directory but its times and its size.
    pub(super) fn note_change(&self) {
        if now() >= self.paused_until.get() {
            self.offered_until.set(now() + TICK);
        }
    }

    /// Call when another kind of change is durable, and before anyone is told so.
    pub(crate) async fn wait_out(&self) {
        self.offered_until.set(Instant::ORIGIN);
        self.paused_until.set(now() + PAUSE);
        if self.given_until.get() > now() {
            sleep_until(self.given_until.get()).await;
        }
    }

    pub(super) fn give(&self, describe: impl FnOnce() -> Option<Description>) -> Option<Glimpse> {
        let until = self.offered_until.get();
        let good_for = Some(until - now()).filter(|left| !left.is_zero())?;
        self.given_until.set(until);
        Some(Glimpse { description: describe()?, good_for })
    }

    /// Its time counts from the asking, which was certainly before the host read its clock.
    pub(super) fn keep(&self, glimpse: Option<Glimpse>, asked_at: Instant) {
        self.kept.set(glimpse.map(|glimpse| (glimpse.description, asked_at + glimpse.good_for)));
    }

    pub(crate) fn current(&self) -> Option<Description> {
        self.kept.get().filter(|&(_, until)| now() < until).map(|(description, _)| description)
    }
}
