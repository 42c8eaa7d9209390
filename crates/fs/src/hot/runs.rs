//! Pages for a program that works among other nodes' programs.
//!
//! Once a window has been refused, a fault on one page shows where its program is. The node waits for
//! that page, and guesses a *run* of the free pages that follow it. **A page belongs to the nearest
//! fault at or before it.** So a guess stops at the first page that is taken, and takes none from
//! anybody. And a node that is asked for a page inside one of its runs gives up the rest of that run too.
//!
//! All of this only chooses which locks to ask for and to give back. The locks alone keep pages coherent.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::ops::Range;

use glockworks_cluster::Member;

use crate::coherence::glocks::Glocks;

const MOST_RUNS: usize = 32;
const MOST_WINDOWS: usize = 8;
/// One meeting can be chance, and windows cost far less than runs where nobody else is painting.
const CROWDED_LEAD: u8 = 2;
const MOST_LEAD: u8 = 6;

/// What this node's programs have lately met, in any file. A frame is over too soon to learn that anew.
#[derive(Default)]
pub(crate) struct Crowding {
    /// By how many the guesses that met a neighbour outnumber those that did not.
    lead: Cell<u8>,
    /// By how many pages a first guess falls short of a span.
    saving: Cell<u64>,
}

impl Crowding {
    /// Whether a window would only be in the neighbours' way.
    pub(crate) fn is_crowded(&self) -> bool {
        self.lead.get() >= CROWDED_LEAD
    }

    pub(crate) fn note_guess(&self, has_met: bool) {
        self.lead
            .update(|lead| if has_met { MOST_LEAD.min(lead + 1) } else { lead.saturating_sub(1) });
    }

    fn first_guess(&self) -> u64 {
        Member::SPAN_PAGES - self.saving.get()
    }

    /// Guesses shrink slowly and grow at once, since one that is too short costs a call to the host.
    fn note_length(&self, pages: u64) {
        let spare = Member::SPAN_PAGES.saturating_sub(pages + pages / 4 + 2);
        self.saving.update(|saving| spare.min(saving + 2));
    }
}

/// What to ask for at a fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Step {
    /// A run of so many pages, for a program that has just come.
    Begin(u64),
    /// So many more, for one that has outgrown its run.
    Extend(u64),
    /// So many that this node has guessed before, or the one that it shares with a neighbour.
    Return(u64),
}

impl Step {
    pub(crate) fn pages(self) -> u64 {
        let (Self::Begin(pages) | Self::Extend(pages) | Self::Return(pages)) = self;
        pages
    }
}

struct Run {
    pages: Range<u64>,
    /// Another node has the next page, so that is probably the edge of its tile.
    is_cut: bool,
    /// [`Crowding`] has counted it as a guess that met nobody.
    seemed_alone: bool,
}

#[derive(Default)]
pub(crate) struct Runs {
    /// The latest comes first. None overlaps another.
    runs: RefCell<VecDeque<Run>>,
    /// Refused windows in which no fault has come yet.
    windows: RefCell<VecDeque<Range<u64>>>,
}

impl Runs {
    pub(crate) fn note_refusal(&self, window: &Range<u64>) {
        let mut windows = self.windows.borrow_mut();
        windows.truncate(MOST_WINDOWS - 1);
        windows.push_front(window.clone());
    }

    /// `None` if the fault is neither in a refused window nor at a run.
    pub(crate) fn step_for(&self, page: u64, crowding: &Crowding) -> Option<Step> {
        let (runs, mut windows) = (self.runs.borrow(), self.windows.borrow_mut());
        let is_in_a_window = windows.iter().any(|it| it.contains(&page));
        windows.retain(|it| !it.contains(&page));
        if let Some(Run { pages, .. }) = runs.iter().find(|it| it.pages.contains(&page)) {
            // The first page has been with a neighbour. Any other was dropped by an `mmap`, with the rest.
            return Some(Step::Return(if page == pages.start { 1 } else { pages.end - page }));
        }
        let later = runs.iter().map(|it| it.pages.start).filter(|&start| start > page);
        let up_to = |end| later.fold(end, u64::min) - page;
        match runs.iter().find(|it| it.pages.end == page) {
            Some(run) if run.is_cut => Some(Step::Return(1)),
            // To the end of the span, so that a long writer gets back to whole ones.
            Some(_) => Some(Step::Extend(up_to(Member::span_of(page).end))),
            None => is_in_a_window.then(|| Step::Begin(up_to(page + crowding.first_guess()))),
        }
    }

    /// The `step` has got these pages.
    pub(crate) fn note_step(&self, step: Step, pages: Range<u64>, crowding: &Crowding) {
        let is_cut = pages.end - pages.start < step.pages();
        match step {
            Step::Begin(_) if is_cut => crowding.note_length(pages.end - pages.start),
            Step::Begin(_) => {}
            Step::Extend(_) => crowding.note_length(Member::SPAN_PAGES),
            Step::Return(_) => return,
        }
        crowding.note_guess(is_cut);
        self.add(Run { pages, is_cut, seemed_alone: !is_cut });
    }

    /// A window is a guess on either side of the fault in its middle.
    pub(crate) fn note_window(&self, pages: Range<u64>, fault: u64) {
        for pages in [pages.start..fault, fault..pages.end] {
            self.add(Run { pages, is_cut: false, seemed_alone: false });
        }
    }

    fn add(&self, new: Run) {
        let mut runs = self.runs.borrow_mut();
        for run in runs.iter_mut().filter(|it| it.pages.contains(&new.pages.start)) {
            (run.pages.end, run.is_cut) = (new.pages.start, false);
        }
        runs.retain(|it| !it.pages.is_empty() && !new.pages.contains(&it.pages.start));
        runs.truncate(MOST_RUNS - 1);
        runs.push_front(new);
    }

    /// Another node wants `page` for itself. Returns the pages after it that were only guessed.
    pub(crate) fn cut_at(&self, page: u64, crowding: &Crowding) -> Option<Range<u64>> {
        let mut runs = self.runs.borrow_mut();
        let run = runs.iter_mut().find(|it| it.pages.start < page && page < it.pages.end)?;
        run.is_cut = true;
        if std::mem::take(&mut run.seemed_alone) {
            // The first takes back what was counted.
            (0..2).for_each(|_| crowding.note_guess(true));
        }
        crowding.note_length(page - run.pages.start);
        Some(page + 1..std::mem::replace(&mut run.pages.end, page))
    }

    /// A program has done with these pages.
    pub(crate) fn forget(&self, done: &Range<u64>) {
        let is_apart = |pages: &Range<u64>| pages.end <= done.start || done.end < pages.start;
        self.runs.borrow_mut().retain(|it| is_apart(&it.pages));
        self.windows.borrow_mut().retain(is_apart);
        self.runs.borrow_mut().shrink_to_fit();
        self.windows.borrow_mut().shrink_to_fit();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A tile's first fault, whose guess gets so many pages at most.
    fn begin(runs: &Runs, crowding: &Crowding, page: u64, free: u64) -> u64 {
        runs.note_refusal(&(page - 16..page + 16));
        let step = runs.step_for(page, crowding).unwrap();
        runs.note_step(step, page..page + free.min(step.pages()), crowding);
        step.pages()
    }

    #[test]
    fn a_run_goes_from_a_neighbours_fault_on_but_not_from_its_own_first_page() {
        let (runs, crowding) = (Runs::default(), Crowding::default());
        assert_eq!(runs.step_for(100, &crowding), None);
        assert_eq!(begin(&runs, &crowding, 100, 32), 32);
        assert_eq!(runs.step_for(132, &crowding), Some(Step::Extend(28)));
        assert_eq!(runs.cut_at(100, &crowding), None);
        assert_eq!(runs.cut_at(117, &crowding), Some(118..132));
        assert_eq!(runs.cut_at(120, &crowding), None);
        for (page, step) in [(100, Some(1)), (110, Some(7)), (117, Some(1)), (118, None)] {
            assert_eq!(runs.step_for(page, &crowding), step.map(Step::Return));
        }
    }

    #[test]
    fn a_node_is_crowded_only_while_most_of_its_guesses_meet_a_neighbour() {
        let (runs, crowding) = (Runs::default(), Crowding::default());
        for tile in 1..100 {
            begin(&runs, &crowding, tile * 100, if tile % 2 == 0 { 20 } else { 32 });
            assert!(!crowding.is_crowded());
        }
        for tile in 100..200 {
            begin(&runs, &crowding, tile * 100, 32);
            runs.cut_at(tile * 100 + 20, &crowding);
            assert!(crowding.is_crowded());
        }
        (200..205).for_each(|tile| _ = begin(&runs, &crowding, tile * 100, 32));
        assert!(!crowding.is_crowded());
    }

    #[test]
    fn guesses_shrink_to_short_rows_and_grow_again_at_once() {
        let (runs, crowding) = (Runs::default(), Crowding::default());
        (1..20).for_each(|row| _ = begin(&runs, &crowding, row * 100, 2));
        assert_eq!(begin(&runs, &crowding, 5000, 32), 4);
        let step = runs.step_for(5004, &crowding).unwrap();
        runs.note_step(step, 5004..5004 + step.pages(), &crowding);
        assert_eq!(begin(&runs, &crowding, 6000, 32), 32);
    }
}
