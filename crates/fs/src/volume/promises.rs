//! The pages that this node's mappings may store to, and that would then take room under a quota or in
//! the store. `hot::promises` makes the promises, and calls them in.
//!
//! They are only in memory, since the pages go with the node. So no crash leaves a quota charged.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;

use glockworks_format::counts::{Account, Amount, Totals};
use glockworks_format::quotas::Table;
use rangemap::RangeSet;

use super::charges::{Budget, Measure};
use crate::interface::InodeId;

/// A file's tree and its owner. Its promises are given up before either changes.
pub(crate) type Payers = [Account; 2];

/// What storing to some pages of a file would take.
pub(crate) struct Needs {
    pub(crate) of_the_store: Vec<Range<u64>>,
    /// Empty if there are no payers.
    pub(crate) of_quotas: Vec<Range<u64>>,
    pub(crate) payers: Option<Payers>,
}

#[derive(Default)]
struct Promised {
    of_the_store: RangeSet<u64>,
    of_quotas: RangeSet<u64>,
    payers: Option<Payers>,
    /// They are being called in, and have not been asked for since.
    leaving: RangeSet<u64>,
}

#[derive(Default)]
pub(crate) struct Promises {
    files: RefCell<BTreeMap<InodeId, Promised>>,
    pages_of_the_store: Cell<u64>,
    charges: RefCell<Totals>,
    pub(crate) is_under_review: Cell<bool>,
}

fn count_missing(set: &RangeSet<u64>, runs: &[Range<u64>]) -> u64 {
    runs.iter().flat_map(|run| set.gaps(run)).map(|gap| gap.end - gap.start).sum()
}

/// Returns how many of them it had.
fn remove(set: &mut RangeSet<u64>, pages: &Range<u64>) -> u64 {
    let count = pages.end - pages.start - count_missing(set, std::slice::from_ref(pages));
    set.remove(pages.clone());
    count
}

/// Each limit on blocks that a file of these payers is under.
pub(crate) fn budgets_of(table: &Table, payers: Option<Payers>) -> impl Iterator<Item = Budget> {
    let accounts = payers.into_iter().flatten().flat_map(|it| table.outward(it));
    accounts
        .map(|it| (it, Measure::Blocks))
        .filter(|&budget| super::charges::is_limited(table, budget))
}

/// How many promised pages have been written or given up.
#[derive(Default)]
pub(crate) struct Ended {
    pub(crate) of_the_store: u64,
    pub(crate) of_quotas: u64,
    pub(crate) payers: Option<Payers>,
}

impl Promises {
    pub(crate) fn pages_of_the_store(&self) -> u64 {
        self.pages_of_the_store.get()
    }

    pub(crate) fn under(&self, table: &Table, (account, measure): Budget) -> i64 {
        let charges = self.charges.borrow();
        let within = charges.0.iter().filter(|it| table.outward(*it.0).any(|it| it == account));
        measure.of(within.map(|it| *it.1).sum())
    }

    /// How many more pages `needs` would take: of the store, and of the quotas.
    pub(crate) fn growth(&self, inode: InodeId, needs: &Needs) -> (u64, u64) {
        let (files, none) = (self.files.borrow(), Promised::default());
        let file = files.get(&inode).unwrap_or(&none);
        let of_the_store = count_missing(&file.of_the_store, &needs.of_the_store);
        (of_the_store, count_missing(&file.of_quotas, &needs.of_quotas))
    }

    pub(crate) fn add(&self, inode: InodeId, needs: &Needs) {
        if needs.of_the_store.is_empty() && needs.of_quotas.is_empty() {
            return;
        }
        let (of_the_store, of_quotas) = self.growth(inode, needs);
        let mut files = self.files.borrow_mut();
        let file = files.entry(inode).or_default();
        if needs.payers.is_some() && needs.payers != file.payers {
            let earlier = file.of_quotas.iter().map(|run| run.end - run.start).sum::<u64>() as i64;
            self.charge(std::mem::replace(&mut file.payers, needs.payers), -earlier);
            self.charge(file.payers, earlier);
        }
        file.of_the_store.extend(needs.of_the_store.iter().cloned());
        file.of_quotas.extend(needs.of_quotas.iter().cloned());
        for run in needs.of_the_store.iter().chain(&needs.of_quotas) {
            file.leaving.remove(run.clone());
        }
        self.pages_of_the_store.update(|pages| pages + of_the_store);
        self.charge(file.payers, of_quotas as i64);
    }

    fn charge(&self, payers: Option<Payers>, blocks: i64) {
        let parts = payers.into_iter().flatten().map(|it| (it, Amount { blocks, files: 0 }));
        self.charges.borrow_mut().add(parts);
    }

    pub(crate) fn end(&self, inode: InodeId, pages: &Range<u64>) -> Ended {
        let mut files = self.files.borrow_mut();
        let Some(file) = files.get_mut(&inode).filter(|_| !pages.is_empty()) else {
            return Ended::default();
        };
        file.leaving.remove(pages.clone());
        let ended = Ended {
            of_the_store: remove(&mut file.of_the_store, pages),
            of_quotas: remove(&mut file.of_quotas, pages),
            payers: file.payers,
        };
        if file.of_the_store.is_empty() && file.of_quotas.is_empty() {
            files.remove(&inode);
        }
        self.pages_of_the_store.update(|pages| pages - ended.of_the_store);
        self.charge(ended.payers, -(ended.of_quotas as i64));
        ended
    }

    pub(crate) fn has_any_of(&self, inode: InodeId) -> bool {
        self.files.borrow().contains_key(&inode)
    }

    /// Returns the pages to recall: those under this budget, or without one those of the store.
    pub(crate) fn begin_call_in(
        &self,
        table: &Table,
        budget: Option<Budget>,
    ) -> Vec<(InodeId, RangeSet<u64>)> {
        let mut files = self.files.borrow_mut();
        let leaving = files.iter_mut().filter_map(|(&inode, file)| {
            let pages = match budget {
                None => &file.of_the_store,
                Some(it) if budgets_of(table, file.payers).any(|own| own == it) => &file.of_quotas,
                Some(_) => return None,
            };
            file.leaving.extend(pages.iter().cloned());
            Some((inode, pages.clone()))
        });
        leaving.collect()
    }

    /// For `pages` that have been recalled. Those that have been filled again keep their room.
    pub(crate) fn end_call_in(&self, inode: InodeId, pages: &RangeSet<u64>) {
        let gone = |file: &Promised| Vec::from_iter(file.leaving.intersection(pages));
        let gone = self.files.borrow().get(&inode).map(gone);
        for run in gone.into_iter().flatten() {
            self.end(inode, &run);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FILE: InodeId = InodeId(7);

    fn needs(pages: Range<u64>) -> Needs {
        let payers = Some([Account::ROOT, Account::of_user(5)]);
        Needs { of_the_store: vec![pages.clone()], of_quotas: vec![pages], payers }
    }

    #[test]
    fn a_page_counts_once_and_keeps_its_room_if_it_is_filled_again_during_a_call_in() {
        let (promises, table) = (Promises::default(), Table::default());
        let counts = || {
            let of_user = promises.under(&table, (Account::of_user(5), Measure::Blocks));
            (promises.pages_of_the_store(), of_user)
        };
        promises.add(FILE, &needs(0..8));
        promises.add(FILE, &needs(4..12));
        assert_eq!(counts(), (12, 12));
        assert_eq!(promises.end(FILE, &(10..20)).of_quotas, 2);

        let leaving = promises.begin_call_in(&table, None);
        promises.add(FILE, &needs(2..5));
        promises.end_call_in(FILE, &leaving[0].1);
        assert_eq!(counts(), (3, 3));
        promises.end(FILE, &(0..u64::MAX));
        assert_eq!((counts(), promises.has_any_of(FILE)), ((0, 0), false));
    }
}
