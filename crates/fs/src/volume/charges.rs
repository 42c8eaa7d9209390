//! Counting what each transaction adds to a user or a tree, and stopping it at this node's allowance.
//!
//! The counts are in the node's own slot, and commit with the change that they count. So they need no
//! lock, and no crash can make them wrong. `peers::allowances` sees that the allowances fit the limit.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::rc::Rc;

use glockworks_format::FileType;
use glockworks_format::counts::{self, Account, Amount, Charge};
use glockworks_format::extents::{self, LOGICAL_END};
use glockworks_format::quotas::{NO_LIMIT, Table};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::shortage::Shortage;
use super::{Step, Stop, Transaction, Want};
use crate::interface::InodeId;
use crate::signal::Signal;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Measure {
    Blocks,
    Files,
}

impl Measure {
    pub(crate) fn of(self, amount: Amount) -> i64 {
        match self {
            Self::Blocks => amount.blocks,
            Self::Files => amount.files,
        }
    }
}

/// One of a quota's two limits.
pub(crate) type Budget = (Account, Measure);

/// Orders the recounts of a budget: the epoch of the treasurer's view, and then its own number.
pub(crate) type Round = (u64, u64);

#[derive(Default)]
pub(crate) struct Allowance {
    /// How far this slot's count may rise.
    pub(crate) ceiling: Cell<Option<i64>>,
    /// A grant from before this is void.
    pub(crate) recalled_in: Cell<Round>,
    /// Promised pages that hosts have written since then. They are in those nodes' counts, but the
    /// treasurer's book still has them in this allowance.
    pub(crate) passed_on: Cell<i64>,
    pub(crate) shortage: Shortage,
}

/// What a node knows of the volume's quotas.
#[derive(Default)]
pub(crate) struct Limits {
    /// `None` on a volume that has never had a quota.
    table: RefCell<Option<Rc<Table>>>,
    /// The trees that have others directly within them.
    outer_trees: RefCell<BTreeSet<Account>>,
    pub(crate) changed: Signal,
    allowances: RefCell<BTreeMap<Budget, Rc<Allowance>>>,
}

impl Limits {
    pub(crate) fn table(&self) -> Option<Rc<Table>> {
        self.table.borrow().clone()
    }

    /// For an inode that is in a tree. A node that joined while the first quota was being announced
    /// looks for the table from now on.
    pub(crate) fn table_in_use(&self) -> Rc<Table> {
        self.table().unwrap_or_else(|| self.adopt(Table::default()))
    }

    /// Returns whichever is newer.
    pub(crate) fn adopt(&self, table: Table) -> Rc<Table> {
        self.table().filter(|known| known.version >= table.version).unwrap_or_else(|| {
            self.allowances.borrow().values().for_each(|allowance| allowance.ceiling.set(None));
            self.outer_trees.replace(table.quotas.values().filter_map(|it| it.within).collect());
            self.changed.raise();
            Rc::clone(self.table.borrow_mut().insert(Rc::new(table)))
        })
    }

    pub(crate) fn allowance(&self, budget: Budget) -> Rc<Allowance> {
        Rc::clone(self.allowances.borrow_mut().entry(budget).or_default())
    }
}

/// Those of this slot's counts that may bear on an account.
pub(crate) fn counts_for(at: &mut Transaction, account: Account) -> Step<counts::Counts> {
    match account == Account::ROOT || at.space.limits.outer_trees.borrow().contains(&account) {
        false => Ok(vec![(account, counts::get(at, at.slot_tree(), account)?)]),
        true => counts::list(at, at.slot_tree(), Account::LEAST_TREE),
    }
}

pub(crate) fn is_limited(table: &Table, (account, measure): Budget) -> bool {
    table.quotas.get(&account).is_some_and(|quota| measure.of(quota.limit) != NO_LIMIT)
}

/// All that this node's allowance must cover.
pub(crate) fn spent(at: &mut Transaction, table: &Table, budget: Budget) -> Step<i64> {
    let ((account, measure), space) = (budget, at.space);
    let counted = measure.of(table.total(&counts_for(at, account)?, account));
    let passed_on = space.limits.allowance(budget).passed_on.get();
    Ok(counted.saturating_add(space.promises.under(table, budget) + passed_on))
}

pub(crate) fn move_to_tree(
    change: &mut Transaction,
    inode: InodeId,
    to: Option<Account>,
) -> Step<()> {
    if change.inode(inode)?.quota_tree() == to {
        return Ok(());
    }
    change.may_leave_a_tree = true;
    change.inode_mut(inode)?.set_quota_tree(to);
    if change.inode(inode)?.file_type() == Some(FileType::Regular) {
        let (tree, mut has_unwritten) = (change.tree(inode), false);
        let has_ended = change.stretch(|blocks| {
            extents::scan(blocks, tree, 0..LOGICAL_END, |extent| {
                has_unwritten |= extent.unwritten;
                ControlFlow::Continue(())
            })
        })?;
        if has_unwritten || !has_ended {
            change.inode_mut(inode)?.note_room_kept();
        }
    }
    Ok(())
}

/// Call when `count` blocks that were unwritten have been written, or any have been cut out.
/// Returns whether some may have been lent.
pub(super) fn end_loans(change: &mut Transaction, inode: InodeId, count: u64) -> Step<bool> {
    let has_any = count > 0 && change.tree(inode).inode(change)?.lent_blocks() > 0;
    if has_any {
        change.inode_mut(inode)?.remove_lent_blocks(count);
    }
    Ok(has_any)
}

/// Enters the change to one inode.
pub(super) fn enter(
    change: &mut Transaction,
    (before, after): (Charge, Charge),
    may_be_refused: bool,
) -> Step<()> {
    let differences = || before.refunds().chain(after.parts());
    for difference in net(differences()) {
        counts::add(change, change.slot_tree(), difference)?;
    }
    let limits = &change.space.limits;
    let table = limits.table_in_use();
    if !may_be_refused {
        return Ok(());
    }
    let spread = |(inner, amount)| table.outward(inner).map(move |it| (it, amount));
    for (account, growth) in net(differences().flat_map(spread)) {
        for measure in [Measure::Blocks, Measure::Files] {
            let (budget, growth) = ((account, measure), measure.of(growth));
            if growth > 0
                && is_limited(&table, budget)
                && Some(spent(change, &table, budget)?) > limits.allowance(budget).ceiling.get()
            {
                let search = change.search;
                return Err(Stop::Wants(Want::Allowance { account, measure, growth, search }));
            }
        }
    }
    Ok(())
}

/// The sum for each account, unless that is zero.
fn net(parts: impl Iterator<Item = (Account, Amount)>) -> SmallVec<[(Account, Amount); 4]> {
    let mut sums = SmallVec::<[(Account, Amount); 4]>::new();
    for (account, amount) in parts {
        match sums.iter_mut().find(|(it, _)| *it == account) {
            Some((_, sum)) => *sum = *sum + amount,
            None => sums.push((account, amount)),
        }
    }
    sums.retain(|(_, sum)| *sum != Amount::default());
    sums
}
