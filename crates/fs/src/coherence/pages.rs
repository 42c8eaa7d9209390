//! The locks on the pages of a deferred inode, under which its data is cached and changed.
//!
//! There is one for each page, so nodes that share no page never disturb each other. All those of
//! a call travel in one message, so their number costs no round trips.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::ops::Range;
use std::rc::Rc;

use futures::future::join_all;
use glockworks_cluster::{Holder, Kind, LockError, LockId, Mode, Request, Wait};
use glockworks_runtime::yield_now;

use super::{ALL_PAGES, InodeState, lock_of, patient};
use crate::hot::Deferred;
use crate::interface::{InodeId, Result};
use crate::node::Node;

#[derive(Default)]
pub(crate) struct PageLocks {
    cached: RefCell<BTreeSet<u64>>,
    /// Pages whose demotes began in this turn of the event loop.
    leaving: RefCell<Vec<u64>>,
    has_filled: Cell<bool>,
}

impl PageLocks {
    pub(crate) fn note_fill(&self) {
        self.has_filled.set(true);
    }

    /// In some mode.
    pub(crate) fn has_all(&self, pages: Range<u64>) -> bool {
        self.cached.borrow().range(pages.clone()).count() as u64 == pages.end - pages.start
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
            // Many short waits in a row keep the first pages for long, and none is itself an excuse.
            let held = (pages.start..next).map(|page| page_lock(state.id, page));
            for lock in held.chain([lock_of(Kind::Inode, state.id)]) {
                self.member.note_progress(lock, next);
            }
        }
    }

    /// Takes the first of `pages`, and as many of the next as their holders give up meanwhile. It
    /// waits holding nothing, or a row of neighbours would each wait for all those after it.
    pub(crate) async fn claim_pages(
        &self,
        state: &InodeState,
        deferred: &Deferred,
        pages: Range<u64>,
        mode: Mode,
    ) -> Result<Vec<Holder>> {
        let (file, rest) = ((state.id, deferred), pages.start + 1..pages.end);
        if !rest.is_empty() {
            let nudge = Request::new(mode, Wait::TryAndNudge);
            let holders = self.try_pages(file, pages.clone(), nudge).await?;
            if !holders.is_empty() {
                return Ok(holders);
            }
        }
        let mut holders = self.lock_pages(state, pages.start..rest.start, mode).await?;
        holders.extend(self.try_pages(file, rest, Request::new(mode, Wait::Try)).await?);
        Ok(holders)
    }

    /// Takes as many of `pages`, from their start, as no other node has.
    pub(crate) async fn try_for_pages(
        &self,
        inode: InodeId,
        deferred: &Deferred,
        pages: Range<u64>,
        mode: Mode,
    ) -> Result<Vec<Holder>> {
        self.try_pages((inode, deferred), pages, Request::new(mode, Wait::Try)).await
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
        self: &Rc<Self>,
        state: &InodeState,
        deferred: &Deferred,
        page: u64,
        to: Mode,
    ) {
        let PageLocks { cached, leaving, .. } = &deferred.pages;
        deferred.guesses.spoil(page..page + 1);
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
        // Otherwise the inode's own demote has ended meanwhile, and has seen to all of its pages.
        if state.deferred().is_some_and(|present| std::ptr::eq(&*present, deferred)) {
            self.let_pages_go(state, page..page + 1).await;
        }
        deferred.outbox.drain().await;
        self.drop_refused_pages(state, page..page + 1).await;
        self.tell_if_durable(state.id);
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
        deferred.guesses.start_afresh();
        let node = Rc::clone(self);
        self.tasks.spawn(async move {
            node.recall_pages(&state, ALL_PAGES, false).await;
            if state.opens.get() == 0 {
                node.release_pages(state.id, &deferred);
            }
        });
    }
}
