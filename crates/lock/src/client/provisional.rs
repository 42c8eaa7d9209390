//! Record locks that have been granted, but whose callers have yet to hear of it.
//!
//! A caller that is told of an error will not unlock, so its grant must be undone. But the owner
//! must keep what it had before, and what its other threads have been granted meanwhile.
//! So a grant only raises. A write lock becomes a read lock once its owner has heard of that.

use std::collections::BTreeMap;

use super::allowances::Key;
use crate::Ticket;
use crate::records::{Holding, Range, RecordMode};

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Provisional(BTreeMap<(Key, Ticket), Grant>);

#[derive(Clone, Debug, Hash)]
struct Grant {
    range: Range,
    mode: RecordMode,
    /// What the owner knows that it has of the range.
    known: Holding,
    /// The range, less what has since been unlocked or confirmed to another thread.
    to_set: Holding,
}

impl Provisional {
    /// Raises `held`.
    pub fn add(&mut self, id: (Key, Ticket), range: Range, mode: RecordMode, held: &mut Holding) {
        let (mut known, mut to_set) = (Holding::default(), Holding::default());
        to_set.set(range, mode);
        known.copy(held, range);
        for other in self.overlapping(id.0, range) {
            known.copy(&other.known, other.range.intersection(range));
        }
        self.0.insert(id, Grant { range, mode, known, to_set });
        held.raise(range, mode);
    }

    pub fn note_unlock(&mut self, key: Key, range: Range) {
        for grant in self.overlapping(key, range) {
            grant.known.clear(range);
            grant.to_set.clear(range);
        }
    }

    /// Returns the grant's range if this has lowered `held`.
    pub fn confirm(&mut self, id: (Key, Ticket), held: &mut Holding) -> Option<Range> {
        let Grant { range, mode, to_set, .. } = self.0.remove(&id)?;
        for other in self.overlapping(id.0, range) {
            other.known.set(other.range.intersection(range), mode);
            other.to_set.clear(range);
        }
        let to_read = to_set.within(range).filter(|_| mode == RecordMode::Read);
        let written = to_read.flat_map(|(part, _)| held.within(part)).filter(|it| it.1 != mode);
        let lowered = Vec::from_iter(written);
        lowered.iter().for_each(|&(part, _)| held.set(part, mode));
        (!lowered.is_empty()).then_some(range)
    }

    /// Lowers `held`, and returns the grant's range. Nothing is raised, since others may have it by now.
    pub fn undo(&mut self, id: (Key, Ticket), held: &mut Holding) -> Option<Range> {
        let Grant { range, known: mut needed, .. } = self.0.remove(&id)?;
        self.overlapping(id.0, range).for_each(|other| needed.raise(other.range, other.mode));
        let mut kept = Holding::default();
        for (part, mode) in held.within(range) {
            for (bytes, need) in needed.within(part) {
                kept.set(bytes, if need == RecordMode::Read { need } else { mode });
            }
        }
        held.copy(&kept, range);
        Some(range)
    }

    fn overlapping(&mut self, key: Key, range: Range) -> impl Iterator<Item = &mut Grant> {
        let owners = self.0.range_mut((key, Ticket(0))..=(key, Ticket(u64::MAX)));
        owners.map(|(_, grant)| grant).filter(move |grant| grant.range.overlaps(range))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::records::RecordMode::{Read, Write};
    use crate::records::{Family, Target};

    const KEY: Key = (Target { file: 1, family: Family::Fcntl }, 1);

    #[derive(Default)]
    struct Owner(Provisional, Holding);

    impl Owner {
        fn grant(mut self, ticket: u64, mode: RecordMode, first: u64, last: u64) -> Self {
            self.0.add((KEY, Ticket(ticket)), Range { first, last }, mode, &mut self.1);
            self
        }

        fn confirm(mut self, ticket: u64) -> Self {
            self.0.confirm((KEY, Ticket(ticket)), &mut self.1);
            self
        }

        fn undo(mut self, ticket: u64) -> Self {
            self.0.undo((KEY, Ticket(ticket)), &mut self.1);
            self
        }

        fn unlock(mut self, first: u64, last: u64) -> Self {
            self.0.note_unlock(KEY, Range { first, last });
            self.1.clear(Range { first, last });
            self
        }

        #[track_caller]
        fn has(self, bytes: &str) -> Self {
            let letter = |at| match self.1.within(Range { first: at, last: at }).next() {
                None => '.',
                Some((_, Read)) => 'r',
                Some((_, Write)) => 'w',
            };
            assert_eq!(String::from_iter((0..6).map(letter)), bytes);
            self
        }
    }

    fn with_two_locks() -> Owner {
        Owner::default().grant(1, Read, 0, 1).confirm(1).grant(2, Write, 3, 3).confirm(2)
    }

    #[test]
    fn an_undo_restores_what_was_held_but_raises_nothing() {
        with_two_locks().grant(3, Write, 1, 5).has("rwwwww").undo(3).has("rr.w..");
        with_two_locks().grant(3, Read, 0, 5).undo(3).has("rr.w..");
        with_two_locks().grant(3, Write, 0, 5).unlock(1, 3).undo(3).has("r.....");
    }

    #[test]
    fn a_write_lock_is_lowered_only_once_its_owner_has_heard() {
        let asked = || with_two_locks().grant(3, Read, 0, 5).has("rrrwrr");
        asked().confirm(3).has("rrrrrr");
        asked().grant(4, Write, 3, 4).undo(4).confirm(3).has("rrrrrr");
        asked().grant(4, Write, 4, 5).confirm(4).confirm(3).has("rrrrww");
        asked().unlock(3, 4).grant(4, Write, 4, 4).confirm(3).confirm(4).has("rrr.wr");
    }

    #[test]
    fn an_undo_leaves_another_threads_grant_until_that_is_undone_too() {
        let both = || with_two_locks().grant(3, Write, 0, 4).grant(4, Write, 1, 5);
        both().undo(3).has("rwwwww").undo(4).has("rr.w..");
        both().undo(4).has("wwwww.").undo(3).has("rr.w..");
        both().confirm(4).undo(3).has("rwwwww");
        both().confirm(3).undo(4).has("wwwww.");
        both().unlock(0, 5).grant(5, Write, 0, 5).undo(3).undo(4).undo(5).has("......");
    }
}
