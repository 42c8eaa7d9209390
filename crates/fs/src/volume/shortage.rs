//! What a node remembers of searches for room that found none.
//!
//! On a full volume a search reads every group and waits for the reaper, which on a busy cluster
//! takes up to seconds. A demote cannot afford that for each page that it writes back.

use std::cell::Cell;

use glockworks_runtime::{Instant, now};

use super::space::Room;

/// How hard to look for room, when this node's groups have too little.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Search {
    Always,
    /// For the pages of a mapping, which come one after another.
    UnlessJustFailed,
    /// One has failed since the work was asked for.
    Never,
}

#[derive(Default)]
pub(crate) struct Shortage {
    trusted_until: Cell<Instant>,
    /// Set when a search that a delete had earned has failed too.
    trusted_despite_deletes_until: Cell<Instant>,
    /// For each kind of room, the number at the start of the last pass that found none.
    empty_passes: [Cell<u64>; 4],
}

impl Shortage {
    /// A failure is trusted for as long again as it took. So a run of pages spends a bounded share
    /// of its time on searches, and space from other nodes is seen at most one search late.
    pub(crate) fn note_failure(&self, search: Search, started: Instant) {
        let until = (now() + started.elapsed()).max(self.trusted_until.get());
        if started < self.trusted_until.replace(until) && search == Search::UnlessJustFailed {
            self.trusted_despite_deletes_until.set(until);
        }
    }

    /// A delete on this node earns another search, but a stream of them must not earn one each.
    pub(crate) fn has_just_failed(&self, has_litter: bool) -> bool {
        let until =
            if has_litter { &self.trusted_despite_deletes_until } else { &self.trusted_until };
        now() < until.get()
    }

    pub(crate) fn note_empty_pass(&self, room: Room, started: u64) {
        self.empty_passes[room as usize].set(started);
    }

    /// Callers that queued up before a pass began need not each repeat it.
    pub(crate) fn was_empty_since(&self, room: Room, asked: u64) -> bool {
        self.empty_passes[room as usize].get() > asked
    }
}
