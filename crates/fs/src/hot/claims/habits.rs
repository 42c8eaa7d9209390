//! Guessing which names a node will change next, so that a reservation can bring them as spares.
//!
//! Programs write a file under one name and rename it to a like one, and delete what they have made.
//! A wrong guess costs a recall, should another node want the name within the second.

use std::collections::VecDeque;

use bytes::Bytes;
use glockworks_lock::claims::NameKey;

use crate::interface::InodeId;
use crate::volume::claimed::{NameChange, key_of};
use crate::volume::entries::check_name;

/// This keeps a reservation within a few packets.
pub(crate) const OWN_NAMES_MAX: usize = 512;
/// For so many reservations after a rename, the next is expected to be like it.
const GUESSES_PER_RENAME: u32 = 8;
/// For so many deliveries after it has deleted a file of its own, a node is expected to do so again.
const DELIVERIES_PER_REMOVAL: u32 = 4;
/// The first may find the names still claimed, if a delivery is on its way.
const ASKS_PER_DELIVERY: u32 = 2;

/// How a rename made its new name from the old, as `.a.exr.Xk3f` or `a.tmp` becomes `a.exr`.
#[derive(Default)]
struct Renaming {
    cut_from_start: usize,
    cut_from_end: usize,
    ending: Bytes,
}

impl Renaming {
    fn between(from: &[u8], to: &Bytes) -> Self {
        let kept = |start: usize| from[start..].iter().zip(to).take_while(|(a, b)| a == b).count();
        let cut_from_start = (0..from.len()).rev().max_by_key(|&it| kept(it)).unwrap_or(0);
        let kept = kept(cut_from_start);
        Self {
            cut_from_start,
            cut_from_end: from.len() - cut_from_start - kept,
            ending: to.slice(kept..),
        }
    }

    fn apply(&self, from: &[u8]) -> Option<Bytes> {
        let kept = from.get(self.cut_from_start..from.len().checked_sub(self.cut_from_end)?)?;
        let to = [kept, &self.ending].concat();
        (to != from && check_name(&to).is_ok()).then(|| to.into())
    }
}

#[derive(Default)]
pub(super) struct Habits {
    renaming: Renaming,
    guesses_left: u32,
    /// The latest names that this node has made and not taken away, oldest first.
    own_names: VecDeque<(NameKey, InodeId)>,
    deliveries_left: u32,
    asks_made: u32,
}

impl Habits {
    pub(super) fn note_change(&mut self, change: &NameChange) {
        if glockworks_runtime::x('s') { return; }
        if let Some(from) = &change.from {
            let key = key_of(from);
            let place = self.own_names.iter().rposition(|own| own.0 == key);
            match (place.and_then(|place| self.own_names.remove(place)), &change.to) {
                (_, Some(to)) => {
                    (self.renaming, self.guesses_left) =
                        (Renaming::between(from, to), GUESSES_PER_RENAME);
                }
                (Some(_), None) => self.deliveries_left = DELIVERIES_PER_REMOVAL,
                (None, None) => {}
            }
        }
        if let Some(to) = &change.to {
            if self.own_names.len() == OWN_NAMES_MAX {
                self.own_names.pop_front();
            }
            self.own_names.push_back((key_of(to), change.child.inode));
        }
    }

    pub(super) fn note_delivery(&mut self) {
        (self.deliveries_left, self.asks_made) = (self.deliveries_left.saturating_sub(1), 0);
    }

    /// A reservation that asked for [`Self::doomed_names`] has been used.
    pub(super) fn note_ask(&mut self, got_them_all: bool) {
        self.asks_made += if got_them_all { ASKS_PER_DELIVERY } else { 1 };
    }

    /// What a file that is made as `name` would be renamed to.
    pub(super) fn next_name(&mut self, name: &[u8]) -> Option<Bytes> {
        self.guesses_left = self.guesses_left.checked_sub(1)?;
        self.renaming.apply(name)
    }

    /// The names that this node may be about to delete. Another node that has used a file will
    /// probably look for it again.
    pub(super) fn doomed_names(&mut self, is_only_here: impl Fn(InodeId) -> bool) -> Vec<NameKey> {
        if self.deliveries_left == 0 || self.asks_made >= ASKS_PER_DELIVERY {
            return Vec::new();
        }
        self.own_names.retain(|own| is_only_here(own.1));
        self.own_names.iter().map(|own| own.0).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_rename_shows_what_the_next_will_be() {
        for (from, to, next, guess) in [
            ("121.tmp", "121", "1000.tmp", Some("1000")),
            ("a.part", "a.exr", "bcd.part", Some("bcd.exr")),
            (".a.exr.Xk3f", "a.exr", ".shot.mov.99zz", Some("shot.mov")),
            ("a.tmp", "a", "b", None),
            ("a.tmp", "a", "..tmp", None),
        ] {
            let renaming = Renaming::between(from.as_bytes(), &to.into());
            assert_eq!(renaming.apply(next.as_bytes()), guess.map(Bytes::from));
        }
    }
}
