//! Reading pages for the kernel's cache, and guessing which pages of a hot file will be used.
//!
//! A fault does not say how far a process will go. The kernel guesses a window around it, and more
//! windows after that. Those are only ever tried for. If one is refused, the kernel asks for its
//! pages one at a time, as they are touched. When two such come in a row, this node *claims* the
//! next few from whoever has them, and keeps their contents ready.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use glockworks_cluster::Mode;
use glockworks_runtime::{Instant, now};

use super::PAGE;
use crate::hosting::Deferred;
use crate::interface::{Error, InodeId, PAGE_BYTES};
use crate::locking::InodeState;
use crate::node::Node;
use crate::setback::Attempt;

const CLAIM_PAGES: u64 = 16;
/// A claim may overshoot into another node's pages. Rationing claims makes nodes that keep working
/// side by side soon leave each other alone.
const CLAIMS_PER_WHILE: u32 = 8;
const CLAIM_WHILE: Duration = Duration::from_millis(100);
/// The kernel reads a further window as soon as one is touched, and the third is seldom used.
const WINDOWS_ON_TRUST: u32 = 2;

#[derive(Default)]
pub(crate) struct Guesses {
    /// The page after the last one that was asked for alone, and so was certainly used.
    after_fault: Cell<Option<u64>>,
    /// The end of the last writable window, and how many have followed each other.
    windows: Cell<(u64, u32)>,
    claims: Cell<(Instant, u32)>,
    /// Claimed pages whose locks have not left, and that have not been written since.
    ready: RefCell<BTreeMap<u64, Bytes>>,
    /// Counts the reasons to doubt a read that was under way.
    spoilings: Cell<u64>,
}

impl Guesses {
    /// Call before these pages are written through this node, or their locks leave it.
    pub(crate) fn spoil(&self, pages: Range<u64>) {
        self.spoilings.update(|count| count + 1);
        self.ready.borrow_mut().extract_if(pages, |_, _| true).for_each(drop);
    }

    /// The file has been closed, so what comes next is other work.
    pub(crate) fn start_afresh(&self) {
        self.after_fault.set(None);
        self.windows.take();
    }

    fn trusts_window(&self, pages: &Range<u64>) -> bool {
        let (end, earlier) = self.windows.get();
        let count = if end == pages.start { earlier + 1 } else { 1 };
        self.windows.set((pages.end, count));
        count <= WINDOWS_ON_TRUST || self.after_fault.get().is_some()
    }

    /// Notes a fault, and says how many pages from there on are worth having.
    fn pages_for_fault(&self, page: u64) -> u64 {
        let goes_on = self.after_fault.replace(Some(page + 1)) == Some(page);
        if !goes_on || self.ready.borrow().contains_key(&page) {
            return 1;
        }
        let recent = Some(self.claims.get()).filter(|(since, _)| since.elapsed() < CLAIM_WHILE);
        let (since, claims) = recent.unwrap_or((now(), 0));
        self.claims.set((since, claims + 1));
        if claims < CLAIMS_PER_WHILE { CLAIM_PAGES } else { 1 }
    }
}

impl Node {
    pub(crate) async fn fill(
        self: &Rc<Self>,
        inode: InodeId,
        pages: Range<u64>,
        writable: bool,
    ) -> Attempt<Bytes> {
        let mode = if writable { Mode::Exclusive } else { Mode::Shared };
        let held = self.lock(inode, mode).await?;
        let Some(deferred) = held.deferred() else { return self.read_pages(&held, pages).await };
        deferred.pages.note_fill();
        if pages.end - pages.start == 1 {
            return self.fill_fault(&held, &deferred, pages.start, mode).await;
        }
        if writable && !deferred.guesses.trusts_window(&pages) {
            return Err(Error::OnePageAtATime.into());
        }
        let _pages = self.try_all_pages(inode, &deferred, pages.clone(), mode).await?;
        self.read_pages(&held, pages).await
    }

    async fn fill_fault(
        self: &Rc<Self>,
        state: &InodeState,
        deferred: &Deferred,
        page: u64,
        mode: Mode,
    ) -> Attempt<Bytes> {
        let guesses = &deferred.guesses;
        let pages = page..page + guesses.pages_for_fault(page);
        let holders = self.claim_pages(state, deferred, pages, mode).await?;
        if let Some(ready) = guesses.ready.borrow_mut().remove(&page) {
            return Ok(ready);
        }
        let spoilings = guesses.spoilings.get();
        let mut rest = self.read_pages(state, page..page + holders.len() as u64).await?;
        let wanted = rest.split_to(rest.len().min(PAGE));
        if guesses.spoilings.get() == spoilings {
            // Only whole pages, which neither an append nor a longer size can change.
            let whole =
                (0..rest.len() / PAGE).map(|index| rest.slice(index * PAGE..).slice(..PAGE));
            guesses.ready.replace((page + 1..).zip(whole).collect());
        }
        Ok(wanted)
    }

    async fn read_pages(self: &Rc<Self>, state: &InodeState, pages: Range<u64>) -> Attempt<Bytes> {
        let length = (pages.end - pages.start) * PAGE_BYTES;
        let data = self.read_locked(state, pages.start * PAGE_BYTES, length).await?;
        // Pages have no timeout, so they must not be handed out after the lease has lapsed.
        self.confirm_lease().await;
        Ok(data)
    }
}
