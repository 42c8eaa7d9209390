//! Reading pages for the kernel's cache, and guessing which pages of a hot file will be used.
//!
//! A fault does not say how far a process will go. The kernel guesses a window around it, and more
//! windows after that. Those are only ever tried for, the first two in one go. If one is refused, the kernel asks for its
//! pages one at a time, as they are touched. When two such come in a row, this node *claims* the
//! next few from whoever has them, and keeps their contents ready.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join;
use glockworks_cluster::{Mode, Wait};
use glockworks_runtime::{Instant, now};

use super::{Layout, PAGE};
use crate::coherence::{InodeState, Purpose};
use crate::interface::{Error, InodeId, PAGE_BYTES};
use crate::node::Node;
use crate::setback::Attempt;

const CLAIM_PAGES: u64 = 16;
/// A claim may overshoot into another node's pages. Rationing claims makes nodes that keep working
/// side by side soon leave each other alone.
const CLAIMS_PER_WHILE: u32 = 8;
const CLAIM_WHILE: Duration = Duration::from_millis(100);
/// The kernel reads a further window as soon as one is touched, and the third is seldom used.
const WINDOWS_ON_TRUST: u32 = 2;

/// A run of pages that were read ahead, whose locks have not left, and that have not been written
/// since. Only whole ones, which neither an append nor a longer size can change.
#[derive(Default)]
struct Ready {
    first: u64,
    data: Bytes,
}

impl Ready {
    fn pages(&self) -> Range<u64> {
        self.first..self.first + (self.data.len() / PAGE) as u64
    }

    /// Also drops the pages before them.
    fn take(&mut self, pages: &Range<u64>) -> Option<Bytes> {
        if pages.start < self.first || pages.end > self.pages().end {
            return None;
        }
        let taken = self.data.split_to((pages.end - self.first) as usize * PAGE);
        let skipped = (pages.start - self.first) as usize * PAGE;
        self.first = pages.end;
        Some(taken.slice(skipped..))
    }

    fn spoil(&mut self, pages: Range<u64>) {
        let ready = self.pages();
        if pages.start > ready.start {
            self.data.truncate((pages.start.min(ready.end) - ready.start) as usize * PAGE);
        } else if pages.end > ready.start {
            self.take(&(ready.start..pages.end.min(ready.end)));
        }
        if self.pages().is_empty() {
            *self = Self::default();
        }
    }
}

#[derive(Default)]
pub(crate) struct Guesses {
    /// The page after the last one that was asked for alone, and so was certainly used.
    after_fault: Cell<Option<u64>>,
    /// The end of the last writable window, and how many have followed each other.
    windows: Cell<(u64, u32)>,
    claims: Cell<(Instant, u32)>,
    ready: RefCell<Ready>,
    /// Counts the reasons to doubt a read that was under way.
    spoilings: Cell<u64>,
}

impl Guesses {
    /// Call before these pages are written through this node, or their locks leave it.
    pub(crate) fn spoil(&self, pages: Range<u64>) {
        self.spoilings.update(|count| count + 1);
        self.ready.borrow_mut().spoil(pages);
    }

    /// The file has been closed, so what comes next is other work.
    pub(crate) fn start_afresh(&self) {
        self.after_fault.set(None);
        self.windows.take();
        self.ready.take();
    }

    /// Notes a writable window, and says how many pages from its start on are worth trying for.
    fn pages_for_window(&self, pages: &Range<u64>) -> u64 {
        let (end, earlier) = self.windows.get();
        let count = if end == pages.start { earlier + 1 } else { 1 };
        self.windows.set((pages.end, count));
        let windows = match self.after_fault.get() {
            Some(_) => 1,
            None => (WINDOWS_ON_TRUST + 1).saturating_sub(count),
        };
        u64::from(windows) * (pages.end - pages.start)
    }

    /// Notes a fault, and says how many pages from there on are worth having.
    fn pages_for_fault(&self, page: u64) -> u64 {
        let goes_on = self.after_fault.replace(Some(page + 1)) == Some(page);
        if !goes_on || self.ready.borrow().pages().contains(&page) {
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
        let usual = async {
            match pages.end - pages.start {
                1 => self.fill_one_page(inode, pages.start, mode).await,
                _ => self.lock_and_fill(inode, pages.clone(), mode).await,
            }
        };
        match self.unless_size_is_held(inode, mode, usual).await {
            Ok(filled) => filled,
            Err(held) => Box::pin(self.read_pages(&held, pages, mode, None)).await,
        }
    }

    pub(super) async fn lock_and_fill(
        self: &Rc<Self>,
        inode: InodeId,
        pages: Range<u64>,
        mode: Mode,
    ) -> Attempt<Bytes> {
        let writable = mode == Mode::Exclusive;
        let held = self.lock(inode, mode).await?;
        let Some(deferred) = held.deferred() else {
            return self.read_pages(&held, pages, mode, None).await;
        };
        let taker = deferred.pages.taker(&self.member, inode, (mode, Purpose::Fill));
        let (guesses, count) = (&deferred.guesses, pages.end - pages.start);
        let wanted = match count {
            1 => guesses.pages_for_fault(pages.start),
            _ if writable => guesses.pages_for_window(&pages),
            _ => count,
        };
        let wanted = pages.start..pages.start + wanted;
        let holders = async {
            match count {
                1 => taker.claim(wanted.clone()).await,
                _ if wanted.end > pages.end => taker.try_patiently(wanted.clone(), count).await,
                _ => taker.try_for(wanted.clone(), Wait::Try).await,
            }
        };
        // The host can say where the pages are while the master is being asked for their locks.
        let saves_a_trip = self.is_far()
            && !deferred.is_host()
            && !deferred.pages.has_all(wanted.clone())
            && !guesses.ready.borrow().pages().contains(&pages.start);
        let foreseen = async {
            if saves_a_trip { self.layout_of(&held, wanted.clone(), mode).await.ok() } else { None }
        };
        let roster = self.member.view().roster_epoch;
        let (holders, foreseen) = join(holders, foreseen).await;
        // A live writer keeps its pages until they are on the disk. A dead one's may be only in the
        // host's memory, and it takes a later question to make the host commit them.
        let foreseen = foreseen.filter(|_| self.member.view().roster_epoch == roster);
        let holders = holders?;
        if holders.count() < count {
            return Err(Error::OnePageAtATime.into());
        }
        if writable {
            self.prepare_to_change(&held, pages.clone()).await?;
        }
        if (!writable || deferred.is_storer.get())
            && let Some(ready) = guesses.ready.borrow_mut().take(&pages)
        {
            return Ok(ready);
        }
        let spoilings = guesses.spoilings.get();
        let locked = pages.start..pages.start + holders.count();
        let mut rest = self.read_pages(&held, locked, mode, foreseen).await?;
        let wanted = rest.split_to(rest.len().min(count as usize * PAGE));
        if guesses.spoilings.get() == spoilings && !rest.is_empty() {
            guesses.ready.replace(Ready { first: pages.end, data: rest });
        }
        Ok(wanted)
    }

    pub(super) async fn read_pages(
        self: &Rc<Self>,
        state: &InodeState,
        pages: Range<u64>,
        mode: Mode,
        foreseen: Option<Layout>,
    ) -> Attempt<Bytes> {
        if mode == Mode::Exclusive {
            self.prepare_to_change(state, pages.clone()).await?;
        }
        let (offset, length) = (pages.start * PAGE_BYTES, (pages.end - pages.start) * PAGE_BYTES);
        let data = match state.deferred().zip(foreseen) {
            Some((deferred, layout)) => self.read_foreseen((state, &deferred), pages, layout).await,
            None => self.read_locked(state, offset, length, mode).await,
        }?;
        if let Some(deferred) = state.deferred().filter(|_| !data.is_empty()) {
            deferred.last_seen.note_data_up_to(offset + data.len() as u64);
        }
        // Pages have no timeout, so they must not be handed out after the lease has lapsed.
        self.confirm_lease().await;
        Ok(data)
    }
}
