//! The users whose calls have been slow for longer than one failure can explain.
//!
//! Which call a thread is queued behind is always a guess, and any program can make a thread look
//! old and queued. A jam is a fact about the waits that we have served, so it is the condition for
//! failing a user's call for the sake of another of theirs. While the cluster keeps its promises
//! there is none.

use std::time::Duration;

use glockworks_runtime::Instant;
use rustc_hash::FxHashMap;

/// One failure costs a call less than this.
const ONE_FAILURE: Duration = Duration::from_secs(11);
/// A healthy cluster seldom takes this long over a request, even about a hot inode.
const LONG_WAIT: Duration = Duration::from_secs(1);
/// A jam is over when its user has had no long wait for this long.
const RELIEF: Duration = Duration::from_secs(3);

/// For each user, when the run of long waits began, and when one was last seen. `None` stands for
/// all users together.
#[derive(Default)]
pub struct Jams(FxHashMap<Option<u32>, (Instant, Instant)>);

impl Jams {
    /// Call often, with the user of each waiting request and the time at which that came.
    pub fn observe(&mut self, waiting: impl Iterator<Item = (u32, Instant)>, now: Instant) {
        self.0.retain(|_, &mut (_, seen)| now - seen < RELIEF);
        for (user, came) in waiting.filter(|&(_, came)| now - came >= LONG_WAIT) {
            for whose in [Some(user), None] {
                self.0.entry(whose).or_insert((came, now)).1 = now;
            }
        }
    }

    pub fn has_caught(&self, user: u32, now: Instant) -> bool {
        let is_lasting = |&(since, seen): &(Instant, Instant)| {
            seen - since >= ONE_FAILURE && now - seen < RELIEF
        };
        self.0.get(&Some(user)).is_some_and(is_lasting)
    }

    /// The earliest that a call can have joined a queue which it left at `came`. Only a run of long
    /// waits, whoever's they are, makes a queue last longer than one failure.
    pub fn earliest_in_a_queue(&self, came: Instant) -> Instant {
        let run = self.0.get(&None).filter(|&&(_, seen)| came - seen < RELIEF);
        run.map_or(came, |&(since, _)| since).min(came - ONE_FAILURE)
    }
}
