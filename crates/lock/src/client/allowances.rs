//! Bounding what each user's record locks can cost this node, its links and the masters.
//!
//! The kernel sets no limit of its own. An owner's locks on a file cost more for each range, and
//! again for each call that is unanswered, since undoing a call restates the ranges under it. Each
//! user has an allowance for that, so one who has spent it takes nothing from the others.

use std::collections::BTreeMap;

use crate::records::{MAX_CALLS, MAX_RANGES, Target};

/// Enough to lock about 40,000 files at once.
const ALLOWANCE: usize = 1 << 17;
/// One person can have thousands of user ids. Once all users together have spent this much, each
/// gets only a small allowance.
const NODES_ALLOWANCE: usize = 8 * ALLOWANCE;
const SMALL_ALLOWANCE: usize = 64;
/// A lock in the middle of a range of the other mode makes three of it.
const MOST_ADDED_BY_A_CALL: usize = 2;

/// A file, and an owner of locks on it.
pub(super) type Key = (Target, u64);

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Allowances {
    claims: BTreeMap<Key, Claim>,
    spent_by: BTreeMap<u32, usize>,
    spent: usize,
}

#[derive(Clone, Copy, Debug, Hash)]
struct Claim {
    /// Whoever made the first call pays, even if the process changes its user.
    user: u32,
    ranges: usize,
    /// The sets and lowerings that the master has yet to answer.
    calls: usize,
    paid: usize,
}

impl Claim {
    fn cost(&self) -> usize {
        match (self.ranges, self.calls) {
            (0, 0) => 0,
            (ranges, calls) => (ranges + MOST_ADDED_BY_A_CALL) * (calls + 1),
        }
    }
}

impl Allowances {
    /// Follow this with [`Self::settle`].
    pub fn open(&mut self, key: Key, user: u32) {
        self.claims.entry(key).or_insert(Claim { user, ranges: 0, calls: 0, paid: 0 });
    }

    pub fn allows_another_call(&self, key: Key) -> bool {
        self.claims.get(&key).is_none_or(|claim| claim.calls < MAX_CALLS)
    }

    /// For a set, or an unlock that splits a range.
    pub fn allows_more_ranges(&self, key: Key) -> bool {
        let Some(&claim) = self.claims.get(&key) else { return false };
        let wanted = Claim { calls: claim.calls + 1, ..claim };
        let spent = self.spent_by.get(&claim.user).unwrap_or(&0) - claim.paid;
        let allowance = if self.spent < NODES_ALLOWANCE { ALLOWANCE } else { SMALL_ALLOWANCE };
        self.allows_another_call(key)
            && wanted.ranges + MOST_ADDED_BY_A_CALL * wanted.calls <= MAX_RANGES
            && spent + wanted.cost() <= allowance
    }

    pub fn begin_call(&mut self, key: Key) {
        self.claims.entry(key).and_modify(|claim| claim.calls += 1);
    }

    pub fn end_call(&mut self, key: Key) {
        self.claims.entry(key).and_modify(|claim| claim.calls -= 1);
    }

    /// Call after each event that concerns the owner, with how many ranges it now holds.
    pub fn settle(&mut self, key: Key, ranges: usize) {
        let Some(claim) = self.claims.get_mut(&key) else { return };
        claim.ranges = ranges;
        let (user, cost) = (claim.user, claim.cost());
        let paid = std::mem::replace(&mut claim.paid, cost);
        let spent = self.spent_by.remove(&user).unwrap_or(0) + cost - paid;
        self.spent = self.spent + cost - paid;
        if spent > 0 {
            self.spent_by.insert(user, spent);
        }
        if cost == 0 {
            self.claims.remove(&key);
        }
    }
}
