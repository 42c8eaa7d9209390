//! Pages for a program that works among other nodes' programs.
//!
//! A fault on one page shows where a program is. Its node waits for that page, and then guesses a
//! *run* of the free pages that follow it. The rule: **a page belongs to the nearest fault at or before
//! it.** So a guess stops at the first page that is taken, and takes none from anybody. And a node that is
//! asked for a page inside one of its runs also gives up the rest of that run, unasked.
//!
//! All of this only chooses which locks to ask for and to give back. The locks alone keep pages coherent.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::ops::Range;

use glockworks_cluster::Member;
use glockworks_runtime::switch;

use crate::coherence::glocks::Glocks;

const MOST_RUNS: usize = 32;
const MOST_WINDOWS: usize = 8;
const LENGTHS_REMEMBERED: usize = 8;

pub(crate) fn are_used() -> bool {
    switch!("RUNS", 1) == 1
}

/// Whether this node's programs have lately met other nodes'. A frame is over too soon to learn that anew.
#[derive(Default)]
pub(crate) struct Crowding {
    /// So many more guesses must meet nobody before a window is tried again.
    left: Cell<u64>,
    /// The lengths to which neighbours have lately cut runs. The latest comes first.
    lengths: RefCell<VecDeque<u64>>,
}

impl Crowding {
    pub(crate) fn note(&self, has_met: bool) {
        self.left.update(|left| if has_met { switch!("MEMORY", 3) } else { left.saturating_sub(1) });
    }

    pub(crate) fn is_crowded(&self) -> bool {
        self.left.get() > 0 || switch!("ALWAYS", 0) == 1
    }

    pub(crate) fn note_cut(&self, length: u64) {
        let mut lengths = self.lengths.borrow_mut();
        lengths.truncate(LENGTHS_REMEMBERED - 1);
        lengths.push_front(length);
    }

    pub(crate) fn first_guess(&self) -> u64 {
        let (lengths, most) = (self.lengths.borrow(), switch!("RUN_PAGES", 32));
        match lengths.iter().max() {
            Some(longest) if lengths.len() == LENGTHS_REMEMBERED && switch!("LEARN", 0) == 1 => {
                most.min(longest + longest / 4 + 2)
            }
            _ => most,
        }
    }
}

struct Run {
    pages: Range<u64>,
    /// Another node has the next page, so that is probably the edge of its tile.
    is_cut: bool,
}

#[derive(Default)]
pub(crate) struct Runs {
    /// The latest comes first. None overlaps another.
    runs: RefCell<VecDeque<Run>>,
    /// Refused windows that no run has begun in.
    windows: RefCell<VecDeque<Range<u64>>>,
}

impl Runs {
    pub(crate) fn note_refusal(&self, window: &Range<u64>) {
        let mut windows = self.windows.borrow_mut();
        windows.truncate(MOST_WINDOWS - 1);
        windows.push_front(window.clone());
    }

    /// The pages that are worth having for a fault, and whether they are a new guess.
    pub(crate) fn for_fault(&self, page: u64, first_guess: u64) -> (Range<u64>, bool) {
        let (runs, mut windows) = (self.runs.borrow(), self.windows.borrow_mut());
        let is_in_a_window = windows.iter().any(|it| it.contains(&page));
        windows.retain(|it| !it.contains(&page));
        // Its first page has been away, or another program's `mmap` has dropped them all.
        if let Some(run) = runs.iter().find(|it| it.pages.contains(&page)) {
            return (page..if page == run.pages.start { page + 1 } else { run.pages.end }, false);
        }
        let longest = match runs.iter().find(|it| it.pages.end == page) {
            // To the end of the span, so that a long writer gets back to whole ones.
            Some(run) if !run.is_cut => Member::span_of(page).end - page,
            None if is_in_a_window => first_guess,
            _ => 1,
        };
        let later = runs.iter().map(|it| it.pages.start).filter(|&start| start > page);
        (page..later.fold(page + longest, u64::min), longest > 1)
    }

    pub(crate) fn has(&self, page: u64) -> bool {
        self.runs.borrow().iter().any(|it| it.pages.contains(&page))
    }

    pub(crate) fn has_any_in_span_of(&self, page: u64) -> bool {
        let span = Member::span_of(page);
        self.runs.borrow().iter().any(|it| it.pages.start < span.end && span.start < it.pages.end)
    }

    pub(crate) fn note_run(&self, pages: Range<u64>, is_cut: bool) {
        let mut runs = self.runs.borrow_mut();
        for run in runs.iter_mut().filter(|it| it.pages.contains(&pages.start)) {
            (run.pages.end, run.is_cut) = (pages.start, false);
        }
        runs.retain(|it| !it.pages.is_empty() && !pages.contains(&it.pages.start));
        runs.truncate(MOST_RUNS - 1);
        runs.push_front(Run { pages, is_cut });
    }

    /// Another node has faulted on `page`. Returns the pages after it that were only guessed.
    pub(crate) fn cut_at(&self, page: u64, crowding: &Crowding) -> Option<Range<u64>> {
        let mut runs = self.runs.borrow_mut();
        let run = runs.iter_mut().find(|it| it.pages.start < page && page < it.pages.end)?;
        run.is_cut = true;
        crowding.note(true);
        crowding.note_cut(page - run.pages.start);
        Some(page + 1..std::mem::replace(&mut run.pages.end, page))
    }

    pub(crate) fn forget(&self, done: &Range<u64>) {
        self.runs.borrow_mut().retain(|it| it.pages.end <= done.start || done.end < it.pages.start);
    }
}
