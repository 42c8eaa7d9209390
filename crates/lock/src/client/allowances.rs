//! Bounding what each user's record locks can cost this node, its links and the masters.
//!
//! The kernel sets no limit of its own. An owner's locks on a file cost one unit for each range.
//! Each call that is unanswered costs some more, in proportion to the ranges that a master may have
//! to look at for it. Each user has an allowance, so one who has spent it takes nothing from others.

use std::collections::BTreeMap;

use crate::records::Target;

/// Enough for about 260,000 ranges of one file, or for locks on 87,000 files.
const ALLOWANCE: usize = 1 << 18;
/// One person can have thousands of user ids. Once all users together have spent this much, each
/// gets only a small allowance.
const NODES_ALLOWANCE: usize = 4 * ALLOWANCE;
const SMALL_ALLOWANCE: usize = 64;
/// A lock in the middle of a range of the other mode makes three of it.
const MOST_ADDED_BY_A_CALL: usize = 2;
const COST_OF_AN_OWNER: usize = 2;
const RANGES_PER_UNIT_OF_A_CALL: usize = 64;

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
            (ranges, calls) => {
                let each_call = MOST_ADDED_BY_A_CALL + ranges.div_ceil(RANGES_PER_UNIT_OF_A_CALL);
                COST_OF_AN_OWNER + ranges + calls * each_call
            }
        }
    }
}

impl Allowances {
    /// Follow this with [`Self::settle`].
    pub fn open(&mut self, key: Key, user: u32) {
        self.claims.entry(key).or_insert(Claim { user, ranges: 0, calls: 0, paid: 0 });
    }

    /// For a set, or an unlock that splits a range.
    pub fn allows_more_ranges(&self, key: Key) -> bool {
        let allowance = if self.spent < NODES_ALLOWANCE { ALLOWANCE } else { SMALL_ALLOWANCE };
        self.spent_with_another_call(key) <= allowance
    }

    /// A user at the limit can still give ranges up. Only calls that pile up unanswered are refused.
    pub fn allows_fewer_ranges(&self, key: Key) -> bool {
        self.spent_with_another_call(key) <= 2 * ALLOWANCE
    }

    fn spent_with_another_call(&self, key: Key) -> usize {
        let Some(&claim) = self.claims.get(&key) else { return 0 };
        let spent_on_others = self.spent_by.get(&claim.user).unwrap_or(&0) - claim.paid;
        spent_on_others + Claim { calls: claim.calls + 1, ..claim }.cost()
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
