//! The offsets that the kernel may have taken for the end of a file that is open for writing.
//!
//! An append reads the kernel's size once it has the kernel's lock on the file to itself, and keeps
//! that lock until it is answered. So whenever we answer any holder of that lock, no append is on
//! its way, and all the sizes that the kernel no longer has can be forgotten.

use std::ops::RangeInclusive;

use glockworks_fs::interface::InodeId;
use rustc_hash::FxHashMap;
use smallvec::{SmallVec, smallvec};

use super::ledger::{Bounds, Effect, Ledger};

/// Beyond this many, one range that covers them all is kept instead.
const MOST_ENDS: usize = 32;

#[derive(Default)]
pub struct Ends(FxHashMap<InodeId, SmallVec<[RangeInclusive<u64>; 2]>>);

impl Ends {
    /// Call for each handle that can write.
    pub fn watch(&mut self, inode: InodeId, Bounds { floor, ceiling }: Bounds) {
        self.0.entry(inode).or_insert_with(|| smallvec![floor..=ceiling]);
    }

    pub fn forget(&mut self, inode: InodeId) {
        self.0.remove(&inode);
    }

    pub fn contains(&self, inode: InodeId, offset: u64) -> bool {
        self.0.get(&inode).is_none_or(|sizes| sizes.iter().any(|it| it.contains(&offset)))
    }

    pub fn add(&mut self, inode: InodeId, new: RangeInclusive<u64>) {
        let Some(sizes) = self.0.get_mut(&inode) else { return };
        if !sizes.contains(&new) {
            sizes.push(new);
        }
        if sizes.len() > MOST_ENDS {
            let span = |one: RangeInclusive<u64>, other: RangeInclusive<u64>| {
                *one.start().min(other.start())..=*one.end().max(other.end())
            };
            *sizes = std::mem::take(sizes).into_iter().reduce(span).into_iter().collect();
        }
    }

    /// Call when a size has been entered in the `ledger`.
    pub(super) fn note(&mut self, ledger: &Ledger, inode: InodeId, size: u64, effect: Effect) {
        match effect {
            Effect::Extend => self.narrow(ledger, inode, size),
            Effect::Keep | Effect::Cut => {
                self.0.entry(inode).and_modify(|sizes| *sizes = smallvec![size..=size]);
            }
            _ if effect.sets_size() || effect == Effect::OwnRaise => self.add(inode, size..=size),
            _ => {}
        }
    }

    /// Call while a holder of the kernel's lock waits for us, who will leave a size of at `least` this.
    pub(super) fn narrow(&mut self, ledger: &Ledger, inode: InodeId, least: u64) {
        let Some(old) = self.0.get_mut(&inode) else { return };
        let Bounds { floor, ceiling } = ledger.bounds(inode);
        for sizes in std::mem::take(old) {
            let (first, last) = (floor.max(*sizes.start()), ceiling.min(*sizes.end()));
            if first <= last {
                self.add(inode, first.max(least)..=last.max(least));
            }
        }
        // These need no lock, and so can land after the holder has gone.
        for cut in ledger.pending(inode).iter().filter(|it| it.effect == Effect::OwnCut) {
            self.add(inode, cut.size..=cut.size);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FILE: InodeId = InodeId(7);

    #[test]
    fn an_old_size_counts_until_a_holder_of_the_lock_is_answered_and_no_other_offset_does() {
        let (mut ledger, mut ends) = (Ledger::default(), Ends::default());
        ledger.introduce(FILE, 10);
        ends.watch(FILE, ledger.bounds(FILE));
        let mut after = |size, effect| {
            ledger.send(FILE, 1, size, effect);
            ends.note(&ledger, FILE, size, effect);
            ledger.land_all(FILE, |_| true);
            Vec::from_iter((0..100).filter(|&offset| ends.contains(FILE, offset)))
        };
        assert_eq!(after(30, Effect::OwnRaise), [10, 30]);
        assert_eq!(after(20, Effect::Extend), [30]);
        assert_eq!(after(5, Effect::OwnCut), [5, 30]);
        assert_eq!(after(40, Effect::Extend), [40]);
        assert_eq!(after(0, Effect::Cut), [0]);
    }
}
