//! What all owners hold of one file, indexed by the bytes.
//!
//! An unlock makes the master look at every waiter. If each look went through every holder, a user
//! with a few thousand of both could keep the master busy for seconds with each call.

use std::collections::{BTreeMap, BTreeSet};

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
    index: BTreeSet<(RecordMode, List, u64, Party)>,
}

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

/// The stretches of the lists that have the segments which overlap `range`, and no others.
fn stretches(Range { first, last }: Range) -> impl Iterator<Item = (List, u64, u64)> {
    let reaching_in = (0..u64::BITS).filter_map(move |bit| match (first >> bit | 1) << bit {
        pivot if pivot <= first => Some((List::ByLast { pivot }, first, u64::MAX)),
        pivot => Some((List::ByFirst { pivot }, 0, first.checked_sub(1)?)),
    });
    [(List::AllByFirst, first, last)].into_iter().chain(reaching_in)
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
        for entry in holding.overlapping(around).flat_map(entries) {
            self.index.remove(&entry);
        }
        change(holding);
        self.index.extend(holding.overlapping(around).flat_map(entries));
        if holding.is_empty() {
            self.by_party.remove(&party);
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

    /// The other owners that keep `asker` from taking `range` in `mode`, once for each segment.
    pub fn in_the_way(
        &self,
        asker: Party,
        mode: RecordMode,
        range: Range,
    ) -> impl Iterator<Item = Party> {
        let readers = (mode == RecordMode::Write).then_some(RecordMode::Read);
        let modes = [RecordMode::Write].into_iter().chain(readers);
        let found = modes.flat_map(move |held| {
            stretches(range).flat_map(move |(list, from, to)| {
                self.index.range((held, list, from, FIRST_PARTY)..=(held, list, to, LAST_PARTY))
            })
        });
        found.map(|&(.., party)| party).filter(move |&party| party != asker)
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
                    let mut found: Vec<_> = holdings.in_the_way(party, mode, asked).collect();
                    found.sort();
                    let others = holdings.by_party.iter().filter(|&(&other, _)| other != party);
                    let expected =
                        others.flat_map(|(&other, it)| it.conflicts(asked, mode).map(move |_| other));
                    prop_assert_eq!(found, expected.collect::<Vec<_>>());
                }
            }
            holdings.remove_member(Incarnation(1));
            prop_assert!(holdings.index.is_empty());
        }
    }
}
