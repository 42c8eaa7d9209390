//! Brief caching of a hot directory's attributes.
//!
//! The kernel checks a directory's permissions at every step through it, and cannot ask for them
//! without its times. That was most of the calls to its host. So while names are changing quickly,
//! each answer carries a *glimpse* of the attributes, good until one tick after the last change.
//! Only the times and the size can be out of date, and only by that tick, much as on a local disk
//! whose clock ticks as coarsely. A change to anything else waits until all glimpses have run out.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::time::Duration;

use glockworks_cluster::Incarnation;
use glockworks_runtime::{Instant, now, sleep_until};
use serde::{Deserialize, Serialize};

use super::Description;

const TICK: Duration = Duration::from_millis(10);
/// With this many nodes changing a directory within a while, its exact time tells nobody anything,
/// and its host has the most to gain from a longer tick.
const CROWD: usize = 8;
const CROWD_WHILE: Duration = Duration::from_secs(2);
const CROWD_TICK: Duration = Duration::from_millis(500);
/// A tick is at most this part of the time since a change last had to wait, so that such changes
/// can never hold the directory up for more than that part of the time.
const CALM_PER_TICK: u32 = 4;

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
    calm_since: Cell<Option<Instant>>,
    /// The last few nodes that changed a name, and when, oldest first.
    changers: RefCell<VecDeque<(Incarnation, Instant)>>,
    /// On the other nodes: the newest, and when it runs out.
    kept: Cell<Option<(Description, Instant)>>,
}

impl Glimpses {
    /// A name has changed, and nothing else about the directory but its times and its size.
    pub(super) fn note_change(&self, by: Incarnation) {
        let (now, mut changers) = (now(), self.changers.borrow_mut());
        changers.retain(|&(other, at)| other != by && now - at < CROWD_WHILE);
        changers.push_back((by, now));
        if changers.len() > CROWD {
            changers.pop_front();
        }
        let tick = if changers.len() < CROWD { TICK } else { CROWD_TICK };
        let calm_since = self.calm_since.get().unwrap_or(now);
        self.calm_since.set(Some(calm_since));
        self.offered_until.set(now + tick.min((now - calm_since) / CALM_PER_TICK));
    }

    /// Call when another kind of change is durable, and before anyone is told so.
    pub(crate) async fn wait_out(&self) {
        self.offered_until.set(Instant::ORIGIN);
        self.calm_since.set(None);
        if self.given_until.get() > now() {
            sleep_until(self.given_until.get()).await;
        }
    }

    pub(super) fn give(&self, describe: impl FnOnce() -> Option<Description>) -> Option<Glimpse> {
        let until = self.offered_until.get();
        let good_for = Some(until - now()).filter(|left| !left.is_zero())?;
        self.given_until.update(|given| given.max(until));
        Some(Glimpse { description: describe()?, good_for })
    }

    /// Its time counts from the asking, which was certainly before the host read its clock.
    pub(super) fn keep(&self, glimpse: Option<Glimpse>, asked_at: Instant) {
        self.kept.set(glimpse.map(|glimpse| (glimpse.description, asked_at + glimpse.good_for)));
    }

    pub(crate) fn forget(&self) {
        self.kept.take();
    }

    pub(crate) fn current(&self) -> Option<Description> {
        self.kept.get().filter(|_| !self.time_left().is_zero()).map(|(description, _)| description)
    }

    pub(crate) fn time_left(&self) -> Duration {
        self.kept.get().map_or(Duration::ZERO, |(_, until)| until - now())
    }
}
