//! The locks on the pages of a deferred inode, under which its data is cached and changed.
//!
//! There is one for each page, so nodes that share no page never disturb each other. All those of
//! a call travel in one message, so their number costs no round trips.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use glockworks_cluster::{Holder, Kind, LockError, LockId, Mode, Request, Wait};
use glockworks_runtime::{Instant, now, yield_now};

use super::{ALL_PAGES, InodeState, patient};
use crate::hosting::Deferred;
use crate::interface::{Error, InodeId, Result};
use crate::node::Node;

/// A guess may take this many pages from other nodes, and only a few guesses in a while may.
/// Nodes that keep working side by side thus soon leave each other alone.
const CLAIMED_PAGES_MAX: u64 = 32;
const CLAIMS_PER_WHILE: u32 = 4;
const CLAIM_WHILE: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct PageLocks {
    cached: RefCell<BTreeSet<u64>>,
    /// Pages whose demotes began in this turn of the event loop.
    leaving: RefCell<Vec<u64>>,
    has_filled: Cell<bool>,
    /// The page after the last one that was asked for alone, and so was certainly used.
    after_fault: Cell<Option<u64>>,
    claims: Cell<(Instant, u32)>,
}

impl PageLocks {
    /// Whether a guess goes on from a page in use, as when a process works its way through a range.
    fn may_claim(&self, pages: &Range<u64>) -> bool {
        if self.after_fault.get() != Some(pages.start)
            || pages.end - pages.start > CLAIMED_PAGES_MAX
        {
            return false;
        }
        let (since, claims) = Some(self.claims.get())
            .filter(|(since, _)| since.elapsed() < CLAIM_WHILE)
            .unwrap_or((now(), 0));
        self.claims.set((since, claims + 1));
        claims < CLAIMS_PER_WHILE
    }
}

fn page_lock(inode: InodeId, page: u64) -> LockId {
    LockId::new(Kind::Page, inode.0, page)
}

impl Node {
    /// Asks for all of `pages` without waiting for any. Returns the holders of those that come
    /// before the first refusal.
    async fn try_pages(
        &self,
        (inode, deferred): (InodeId, &Deferred),
        pages: Range<u64>,
        request: Request,
    ) -> Result<Vec<Holder>> {
        let asked = pages.clone().map(|page| self.member.acquire(page_lock(inode, page), request));
        let asked: Vec<_> = asked.collect();
        let (mut holders, mut unbroken) = (Vec::with_capacity(asked.len()), true);
        for (page, answer) in pages.zip(asked) {
            match answer.await {
                Ok(holder) => {
                    deferred.pages.cached.borrow_mut().insert(page);
                    holders.extend(unbroken.then_some(holder));
                }
                Err(LockError::WouldBlock { .. }) => unbroken = false,
                Err(error) => return Err(error.into()),
            }
        }
        Ok(holders)
    }

    /// Takes every one of `pages`, in order. Nothing to do unless the inode is deferred.
    pub(crate) async fn lock_pages(
        &self,
        state: &InodeState,
        pages: Range<u64>,
        mode: Mode,
    ) -> Result<Vec<Holder>> {
        let Some(deferred) = state.deferred() else { return Ok(Vec::new()) };
        let mut holders = Vec::new();
        loop {
            let mut next = pages.start + holders.len() as u64;
            if next + 1 < pages.end {
                // The nudge has all their holders let go at once, not one after another.
                let request = Request::new(mode, Wait::TryAndNudge);
                holders
                    .extend(self.try_pages((state.id, &deferred), next..pages.end, request).await?);
                next = pages.start + holders.len() as u64;
            }
            if next >= pages.end {
                return Ok(holders);
            }
            holders.push(self.member.acquire(page_lock(state.id, next), patient(mode)).await?);
            deferred.pages.cached.borrow_mut().insert(next);
        }
    }

    /// As [`Self::lock_pages`], but several pages are only a guess at what will be used, and are
    /// not as a rule taken from another node.
    pub(crate) async fn lock_pages_to_fill(
        &self,
        state: &InodeState,
        pages: Range<u64>,
        mode: Mode,
    ) -> Result<Vec<Holder>> {
        let Some(deferred) = state.deferred() else { return Ok(Vec::new()) };
        deferred.pages.has_filled.set(true);
        let count = pages.end - pages.start;
        if count <= 1 {
            deferred.pages.after_fault.set(Some(pages.end));
        }
        if count <= 1 || deferred.pages.may_claim(&pages) {
            return self.lock_pages(state, pages, mode).await;
        }
        let request = Request::new(mode, Wait::Try);
        let holders = self.try_pages((state.id, &deferred), pages, request).await?;
        if holders.len() as u64 == count { Ok(holders) } else { Err(Error::OnePageAtATime) }
    }

    /// Gets free pages' locks in the background, so that they are cached when needed.
    pub(crate) fn prefetch_page_locks(self: &Rc<Self>, state: &InodeState, pages: Range<u64>) {
        let Some(deferred) = state.deferred() else { return };
        let (node, inode) = (Rc::clone(self), state.id);
        self.tasks.spawn(async move {
            let request = Request::new(Mode::Exclusive, Wait::Try);
            // One by one, so that no holder lingers while the others are on their way.
            let each = pages.map(|page| {
                let taken = node.try_pages((inode, &deferred), page..page + 1, request);
                async { drop(taken.await) }
            });
            join_all(each).await;
        });
    }

    pub(super) async fn demote_page(
        &self,
        state: &InodeState,
        deferred: &Deferred,
        page: u64,
        to: Mode,
    ) {
        let PageLocks { cached, leaving, .. } = &deferred.pages;
        // Another node mostly wants a run of pages, and one recall of it is far cheaper than many.
        if to == Mode::Unlocked && cached.borrow_mut().remove(&page) {
            leaving.borrow_mut().push(page);
            yield_now().await;
            let mut pages = leaving.take();
            pages.sort_unstable();
            let runs = pages.chunk_by(|page, next| page + 1 == *next);
            let recall =
                |run: &[u64]| self.recall_pages(state, run[0]..run[run.len() - 1] + 1, false);
            join_all(runs.map(recall)).await;
        }
        self.recall_pages(state, page..page + 1, to == Mode::Shared).await;
        deferred.outbox.drain().await;
    }

    pub(super) fn release_pages(&self, inode: InodeId, deferred: &Deferred) {
        for page in deferred.pages.cached.take() {
            drop(self.member.release(page_lock(inode, page)));
        }
    }

    /// On a hot file, the next to want these pages is probably another node. Giving them back now
    /// spares it a callback.
    pub(crate) fn give_back_pages(self: &Rc<Self>, state: Rc<InodeState>) {
        let Some(deferred) = state.deferred().filter(|deferred| deferred.pages.has_filled.take())
        else {
            return;
        };
        let node = Rc::clone(self);
        self.tasks.spawn(async move {
            node.recall_pages(&state, ALL_PAGES, false).await;
            if state.opens.get() == 0 {
                node.release_pages(state.id, &deferred);
            }
        });
    }
}
