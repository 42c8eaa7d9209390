//! Reading pages for the kernel's cache, and guessing which pages of a hot file will be used.
//!
//! A fault does not say how far a process will go. The kernel guesses a window around it, and more
//! windows after that. Those are only ever tried for, the first two in one go. If one is refused, the kernel asks for its
//! pages one at a time, as they are touched. When two such come in a row, this node *claims* the
//! next few from whoever has them, and keeps their contents ready.

use std::cell::{Cell, RefCell, RefMut};
use std::collections::VecDeque;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join;
use glockworks_cluster::{Deferral, Mode, Request, Wait};
use glockworks_runtime::{Instant, now};

use super::{Layout, PAGE};
use crate::coherence::{InodeState, Purpose, patient};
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
const MOST_TRAILS: usize = 8;
const SPOILINGS_REMEMBERED: usize = 64;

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

/// One program's way through a part of the file. Requests do not say whose they are, so one that
/// touches the last is taken to follow it.
#[derive(Default)]
struct Trail {
    /// The last window, and the single pages since.
    pages: Range<u64>,
    /// The page after the last one that was asked for alone, and so was certainly used.
    after_fault: Option<u64>,
    /// How many writable windows have followed each other.
    windows: u32,
    ready: Ready,
}

#[derive(Default)]
pub(crate) struct Guesses {
    /// The latest comes first.
    trails: RefCell<VecDeque<Trail>>,
    /// A page has been asked for alone, so other nodes are at work nearby.
    is_crowded: Cell<bool>,
    claims: Cell<(Instant, u32)>,
    /// Counts the reasons to doubt a read that was under way.
    spoilings: Cell<u64>,
    /// The pages of the latest few.
    spoilt: RefCell<VecDeque<Range<u64>>>,
}

fn touch(one: &Range<u64>, other: &Range<u64>) -> bool {
    one.start <= other.end && other.start <= one.end
}

impl Guesses {
    /// Call before these pages are written through this node, or their locks leave it.
    pub(crate) fn spoil(&self, pages: Range<u64>) {
        self.spoilings.update(|count| count + 1);
        self.trails.borrow_mut().iter_mut().for_each(|it| it.ready.spoil(pages.clone()));
        let mut spoilt = self.spoilt.borrow_mut();
        spoilt.truncate(SPOILINGS_REMEMBERED - 1);
        spoilt.push_front(pages);
    }

    /// A program has done with these pages, so what comes next is other work.
    pub(crate) fn start_afresh(&self, pages: &Range<u64>) {
        self.is_crowded.set(false);
        let mut trails = self.trails.borrow_mut();
        trails.retain(|trail| !touch(&trail.pages, pages));
        trails.shrink_to_fit();
        self.spoilt.take();
    }

    fn trail(&self, pages: &Range<u64>) -> RefMut<'_, Trail> {
        let mut trails = self.trails.borrow_mut();
        let place = trails.iter().position(|trail| touch(&trail.pages, pages));
        let trail = place.and_then(|place| trails.remove(place));
        trails.truncate(MOST_TRAILS - 1);
        trails.push_front(trail.unwrap_or(Trail { pages: pages.clone(), ..Trail::default() }));
        RefMut::map(trails, |trails| &mut trails[0])
    }

    /// Notes a writable window, and says how many pages from its start on are worth trying for.
    fn pages_for_window(&self, pages: &Range<u64>) -> u64 {
        let mut trail = self.trail(pages);
        // One that comes again was dropped by another program's `mmap`, and is no new beginning.
        let earlier =
            if trail.pages.end == pages.start { trail.windows } else { trail.windows.min(1) };
        trail.windows = earlier + 1;
        trail.pages = pages.clone();
        let windows = match self.is_crowded.get() || trail.after_fault.is_some() {
            true => 1,
            false => (WINDOWS_ON_TRUST + 1).saturating_sub(trail.windows),
        };
        u64::from(windows) * (pages.end - pages.start)
    }

    /// Notes a fault, and says how many pages from there on are worth having.
    fn pages_for_fault(&self, page: u64) -> u64 {
        let is_ready = self.is_ready(page);
        let mut trail = self.trail(&(page..page + 1));
        trail.pages.end = trail.pages.end.max(page + 1);
        self.is_crowded.set(true);
        if trail.after_fault.replace(page + 1) != Some(page) || is_ready {
            return 1;
        }
        let recent = Some(self.claims.get()).filter(|(since, _)| since.elapsed() < CLAIM_WHILE);
        let (since, claims) = recent.unwrap_or((now(), 0));
        self.claims.set((since, claims + 1));
        if claims < CLAIMS_PER_WHILE { CLAIM_PAGES } else { 1 }
    }

    fn is_ready(&self, page: u64) -> bool {
        self.trails.borrow().iter().any(|trail| trail.ready.pages().contains(&page))
    }

    fn take_ready(&self, pages: &Range<u64>) -> Option<Bytes> {
        self.trails.borrow_mut().iter_mut().find_map(|trail| trail.ready.take(pages))
    }

    /// `data` follows `pages`, and its read began when there had been so many `spoilings`.
    fn keep_ready(&self, pages: &Range<u64>, data: Bytes, spoilings: u64) {
        let (spoilt, since) = (self.spoilt.borrow(), (self.spoilings.get() - spoilings) as usize);
        if since <= spoilt.len() && !data.is_empty() {
            let mut ready = Ready { first: pages.end, data };
            spoilt.iter().take(since).for_each(|pages| ready.spoil(pages.clone()));
            self.trail(pages).ready = ready;
        }
    }
}

/// Mapped stores make a file hot as soon as another node uses it. Otherwise each reader would have
/// the whole mapping dropped, and would take away the lock that a late store needs to be written.
pub(super) fn request_to_fill(mode: Mode) -> Request {
    let deferral = if mode == Mode::Exclusive { Deferral::Invite } else { Deferral::Accept };
    patient(mode).with_deferral(deferral)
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
        let held = self.acquire_inode(inode, request_to_fill(mode)).await?;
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
            && !guesses.is_ready(pages.start);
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
            && let Some(ready) = guesses.take_ready(&pages)
        {
            return Ok(ready);
        }
        let spoilings = guesses.spoilings.get();
        let locked = pages.start..pages.start + holders.count();
        let mut rest = self.read_pages(&held, locked, mode, foreseen).await?;
        let wanted = rest.split_to(rest.len().min(count as usize * PAGE));
        guesses.keep_ready(&pages, rest, spoilings);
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn programs_that_take_turns_each_get_two_windows_and_no_third() {
        let guesses = Guesses::default();
        for (step, pages) in [(0, 64), (32, 32), (64, 0)] {
            for first in [100 + step, 1000 + step] {
                assert_eq!(guesses.pages_for_window(&(first..first + 32)), pages);
            }
        }
    }

    #[test]
    fn a_page_that_is_written_while_it_is_being_read_ahead_is_not_kept() {
        for others in [0, SPOILINGS_REMEMBERED] {
            let guesses = Guesses::default();
            guesses.spoil(3..4);
            (0..others).for_each(|_| guesses.spoil(100..101));
            guesses.keep_ready(&(0..2), vec![0; 2 * PAGE].into(), 0);
            assert_eq!(guesses.take_ready(&(2..3)).is_some(), others == 0);
            assert_eq!(guesses.take_ready(&(3..4)), None);
        }
    }
}
