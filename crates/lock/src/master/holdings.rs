//! What all owners hold of one file, indexed by the bytes.
//!
//! An unlock makes the master look at every waiter. If each look went through every holder, a user
//! with a few thousand of both could keep the master busy for seconds with each call. So a look
//! takes logarithmic time, however many segments the asker or anybody else holds.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Included, Unbounded};

use crate::Incarnation;
use crate::records::{Holding, Range, RecordMode, Segment};

/// An owner, anywhere in the cluster.
pub(super) type Party = (Incarnation, u64);

const FIRST_PARTY: Party = (Incarnation(0), 0);
const LAST_PARTY: Party = (Incarnation(u64::MAX), u64::MAX);

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Holdings {
    by_party: BTreeMap<Party, Holding>,
    /// An interval tree. Each segment is on a few lists, and each list is sorted by one of its ends.
    index: BTreeSet<Entry>,
    /// The entries whose owner differs from that of the one before. A search skips the others.
    run_starts: BTreeSet<Entry>,
}

/// A segment's mode, a list that it is on, the end by which that list is sorted, and its owner.
type Entry = (RecordMode, List, u64, Party);

/// A segment's *pivot* is the byte within it, after its first, that is divisible by the greatest
/// power of two. Only 64 pivots are possible for the segments that reach a given byte from before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum List {
    AllByFirst,
    ByFirst { pivot: u64 },
    ByLast { pivot: u64 },
}

fn places(Range { first, last }: Range) -> impl Iterator<Item = (List, u64)> {
    let pivot = (first ^ last).checked_ilog2().map(|bit| last >> bit << bit);
    let around =
        pivot.map(|pivot| [(List::ByFirst { pivot }, first), (List::ByLast { pivot }, last)]);
    around.into_iter().flatten().chain([(List::AllByFirst, first)])
}

/// The stretches of the lists that have the segments which overlap `range`, and no others. Those
/// that begin before it come first.
fn stretches(Range { first, last }: Range) -> impl Iterator<Item = (List, u64, u64)> {
    let reaching_in =
        (0..u64::BITS).filter(move |_| first > 0).map(move |bit| match (first >> bit | 1) << bit {
            pivot if pivot <= first => (List::ByLast { pivot }, first, u64::MAX),
            pivot => (List::ByFirst { pivot }, 0, first - 1),
        });
    reaching_in.chain([(List::AllByFirst, first, last)])
}

impl Holdings {
    pub fn by_party(&self) -> &BTreeMap<Party, Holding> {
        &self.by_party
    }

    /// Applies `change`, which touches no byte outside `range`, to what `party` holds.
    pub fn change(&mut self, party: Party, range: Range, change: impl FnOnce(&mut Holding)) {
        // A change can join the segments on either side to its own.
        let around =
            Range { first: range.first.saturating_sub(1), last: range.last.saturating_add(1) };
        let entries =
            |(range, mode): Segment| places(range).map(move |(list, end)| (mode, list, end, party));
        let holding = self.by_party.entry(party).or_default();
        let before: BTreeSet<_> = holding.overlapping(around).flat_map(entries).collect();
        change(holding);
        let after: BTreeSet<_> = holding.overlapping(around).flat_map(entries).collect();
        if holding.is_empty() {
            self.by_party.remove(&party);
        }
        for entry in before.symmetric_difference(&after) {
            self.toggle(*entry);
        }
    }

    /// Adds the entry to the index, or removes it if it is there.
    fn toggle(&mut self, entry: Entry) {
        let mut previous = self.index.range(..entry).next_back().map(|it| it.3);
        if self.index.remove(&entry) {
            self.run_starts.remove(&entry);
        } else {
            self.index.insert(entry);
            if previous.replace(entry.3) != Some(entry.3) {
                self.run_starts.insert(entry);
            }
        }
        match self.index.range((Excluded(entry), Unbounded)).next() {
            Some(next) if previous == Some(next.3) => _ = self.run_starts.remove(next),
            next => self.run_starts.extend(next),
        }
    }

    /// Returns whether `member` held anything.
    pub fn remove_member(&mut self, member: Incarnation) -> bool {
        let theirs = self.by_party.range((member, 0)..=(member, u64::MAX));
        let theirs: Vec<Party> = theirs.map(|(&party, _)| party).collect();
        for &party in &theirs {
            self.change(party, Range::WHOLE, |holding| holding.clear(Range::WHOLE));
        }
        !theirs.is_empty()
    }

    /// The other owners that keep `asker` from taking `range` in `mode`. One may come several times.
    pub fn in_the_way(
        &self,
        asker: Party,
        mode: RecordMode,
        range: Range,
    ) -> impl Iterator<Item = Party> {
        self.search(asker, mode, range).map(|&(.., party)| party)
    }

    /// As [`Self::in_the_way`]. An owner first comes with the lowest of its segments that is.
    pub fn conflicts(
        &self,
        asker: Party,
        mode: RecordMode,
        range: Range,
    ) -> impl Iterator<Item = (Party, Segment)> {
        self.search(asker, mode, range).filter_map(move |&(_, _, end, party)| {
            // A reader must not be made to look through all of the other's read locks.
            let within =
                if mode == RecordMode::Read { Range { first: end, last: end } } else { range };
            Some((party, self.by_party[&party].overlapping(within).next()?))
        })
    }

    fn search(&self, asker: Party, mode: RecordMode, range: Range) -> impl Iterator<Item = &Entry> {
        let readers = (mode == RecordMode::Write).then_some(RecordMode::Read);
        let modes = [RecordMode::Write].into_iter().chain(readers);
        let found = modes.flat_map(move |held| {
            stretches(range).filter_map(move |(list, from, to)| {
                let last = (held, list, to, LAST_PARTY);
                let first = self.index.range((held, list, from, FIRST_PARTY)..=last).next()?;
                Some(
                    [first]
                        .into_iter()
                        .chain(self.run_starts.range((Excluded(*first), Included(last)))),
                )
            })
        });
        found.flatten().filter(move |entry| entry.3 != asker)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// Small numbers, and those around the middle and the end of the space.
    fn range() -> impl Strategy<Value = Range> {
        let byte = || (0..3usize, 0..20u64).prop_map(|(at, n)| [0, (1 << 63) - 10, !19][at] + n);
        (byte(), byte()).prop_map(|(a, b)| Range { first: a.min(b), last: a.max(b) })
    }

    proptest! {
        #[test]
        fn the_index_finds_what_a_look_at_every_holder_does(
            steps in prop::collection::vec((0..4u64, 0..3usize, range(), range()), 1..40),
        ) {
            let (mut holdings, modes) = (Holdings::default(), [RecordMode::Read, RecordMode::Write]);
            for (owner, kind, range, asked) in steps {
                let party = (Incarnation(1), owner);
                holdings.change(party, range, |holding| match modes.get(kind) {
                    Some(&mode) => holding.set(range, mode),
                    None => holding.clear(range),
                });
                for mode in modes {
                    let mut found = BTreeMap::new();
                    for (other, segment) in holdings.conflicts(party, mode, asked) {
                        found.entry(other).or_insert(segment);
                    }
                    let others = holdings.by_party.iter().filter(|&(&other, _)| other != party);
                    let expected =
                        others.filter_map(|(&other, it)| Some((other, it.conflicts(asked, mode).next()?)));
                    prop_assert_eq!(found, expected.collect::<BTreeMap<_, _>>());
                }
            }
            holdings.remove_member(Incarnation(1));
            prop_assert!(holdings.index.is_empty() && holdings.run_starts.is_empty());
        }
    }
}
