//! What each user's record locks cost this master, on all nodes together.
//!
//! Costs are in the unit of [`super::MasterSettings::max_locks`], and count towards it. Record locks
//! cannot be shed, so a user who has had their share is refused more. The shares leave room for others.

use std::collections::BTreeMap;

use crate::records::Holding;

/// A range is on up to three lists of its file's index.
const COST_OF_A_RANGE: usize = 2;
/// The first owner of a file brings several trees with it.
const COST_OF_AN_OWNER: usize = 7;
/// A waiter pays beforehand for the lock that it will be given.
pub(super) const COST_OF_A_WAITER: usize = COST_OF_AN_OWNER + MOST_ADDED_BY_A_SPLIT;
/// A lock in the middle of a range of the other mode makes three of it.
const MOST_ADDED_BY_A_SPLIT: usize = 2 * COST_OF_A_RANGE;
/// Enough for locks on about 20 files.
const SMALL_SHARE: usize = 192;

#[derive(Clone, Debug, Default)]
pub(super) struct Accounts {
    spent_by: BTreeMap<u32, usize>,
    spent: usize,
    /// For splits that were allowed, and that their nodes have yet to tell us of. Without this a user
    /// could ask for any number at once. A node may never tell, so these last until the next tick.
    promised_to: BTreeMap<u32, usize>,
}

pub(super) fn cost_of(holding: &Holding) -> usize {
    if holding.is_empty() { 0 } else { COST_OF_AN_OWNER + holding.len() * COST_OF_A_RANGE }
}

/// A program that is refused its claim cannot start. Half of this is more than the two thirds at which
/// all other locks stop, so only running programs can use up the room for programs.
pub(super) fn budget_for_programs(budget: usize) -> usize {
    (budget / 5).saturating_mul(7)
}

impl Accounts {
    pub fn spent(&self) -> usize {
        self.spent
    }

    /// One person can have thousands of user ids, so the shares shrink once half the budget is spent.
    /// The last third is kept for glocks.
    pub fn has_room_for(&self, user: u32, budget: usize) -> bool {
        let share = match self.spent {
            spent if spent < budget / 2 => SMALL_SHARE.max(budget / 6),
            spent if spent < budget / 3 * 2 => SMALL_SHARE,
            _ => 0,
        };
        let of = |amounts: &BTreeMap<u32, usize>| amounts.get(&user).copied().unwrap_or(0);
        of(&self.spent_by) + of(&self.promised_to) < share
    }

    pub fn charge(&mut self, user: u32, cost: usize) {
        if cost > 0 {
            *self.spent_by.entry(user).or_default() += cost;
            self.spent += cost;
        }
    }

    pub fn refund(&mut self, user: u32, cost: usize) {
        subtract(&mut self.spent_by, user, cost);
        self.spent -= cost;
    }

    pub fn promise_a_split(&mut self, user: u32) {
        *self.promised_to.entry(user).or_default() += MOST_ADDED_BY_A_SPLIT;
    }

    pub fn note_a_split(&mut self, user: u32) {
        subtract(&mut self.promised_to, user, MOST_ADDED_BY_A_SPLIT);
    }

    pub fn tick(&mut self) {
        self.promised_to.clear();
    }
}

fn subtract(amounts: &mut BTreeMap<u32, usize>, user: u32, amount: usize) {
    match amounts.get_mut(&user) {
        Some(left) if *left > amount => *left -= amount,
        _ => _ = amounts.remove(&user),
    }
}
