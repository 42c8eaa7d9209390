//! Taking a mapping's pages out of the upper cache when their stores have been refused.
//!
//! The kernel counts a page as clean once it has tried to write it, whatever came of that. It would
//! go on showing stores that no other node can see. So such pages are dropped as soon as can be,
//! and in any case before a demote lets another node read them.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

use super::{ALL_PAGES, InodeState, Locks};

#[derive(Default)]
pub(crate) struct RefusedPages {
    /// Each with a number from when it was last refused.
    pages: RefCell<BTreeMap<u64, u64>>,
    is_dropping: Cell<bool>,
}

impl Locks {
    pub(crate) fn note_refused_pages(self: &Rc<Self>, state: &Rc<InodeState>, pages: Range<u64>) {
        let number = self.node.next_number();
        state.refused.pages.borrow_mut().extend(pages.map(|page| (page, number)));
        if !state.refused.is_dropping.replace(true) {
            // Not here, because the kernel holds on to the pages until their write is answered.
            let (node, state) = (Rc::clone(self), Rc::clone(state));
            self.node.tasks.spawn(async move {
                while !state.refused.pages.borrow().is_empty() {
                    node.drop_refused_pages(&state, ALL_PAGES).await;
                }
                state.refused.is_dropping.set(false);
            });
        }
    }

    /// Drops those that have been refused so far, `within` a range.
    pub(crate) async fn drop_refused_pages(&self, state: &InodeState, within: Range<u64>) {
        let refused = &state.refused.pages;
        let pages = Vec::from_iter(refused.borrow().range(within).map(|(&page, _)| page));
        for run in pages.chunk_by(|page, next| page + 1 == *next) {
            let (run, began) = (run[0]..run[run.len() - 1] + 1, self.node.next_number());
            self.recall_pages(state, run.clone(), false).await;
            refused.borrow_mut().extract_if(run, |_, number| *number < began).for_each(drop);
        }
    }
}
