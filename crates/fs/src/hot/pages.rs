//! The locks on the pages of a deferred inode, under which its data is cached and changed.
//!
//! They have two levels. A node may use a page if it has
//!
//! - the lock of the page's *span* exclusively, which makes the span *whole*; or
//! - that lock shared, and the page's own.
//!
//! A long run of pages is tried for as whole spans, which costs a few locks and not one for each
//! page. Nobody ever waits to make a span whole, so it is only called back to be shared. Its holder
//! then *splits* it: it takes the locks of the pages that it has used, and so keeps them. Nodes that
//! share no page therefore never flush each other.
//!
//! Waits go in the order of the pages, with each span before its own. All that a call tries for
//! travels in one message.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use glockworks_cluster::{Holder, Kind, LockError, LockId, Member, Mode, Request, Wait};
use glockworks_runtime::{now, sleep, yield_now};
use rangemap::RangeSet;

use super::demote::Demoting;
use super::{Deferred, Hosts};
use crate::coherence::{ALL_PAGES, InodeState, SPAN_PAGES, span_of};
use crate::interface::{InodeId, Result};
use crate::node::{lock_of, patient};
use crate::setback::Attempt;

/// How long locks stay that a read took, and under which nothing is cached. They would be in the
/// way of the next node that maps those pages or their neighbours.
const READ_LINGER: Duration = Duration::from_millis(50);
/// A program that maps, writes and syncs one tile keeps its spans for about this many round trips,
/// however busy the farm is. To wait for that costs far less than to share them page by page.
const TRIPS_IN_A_PAUSE: u32 = 8;
const LONGEST_PAUSE: Duration = Duration::from_millis(200);
const MOST_PAUSES: u32 = 3;

/// Cuts a run at the edges of spans.
fn parts_of(pages: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let part_from = move |page| (page < pages.end).then(|| page..span_of(page).end.min(pages.end));
    std::iter::successors(part_from(pages.start), move |part| part_from(part.end))
}

/// For a call that needs an `earlier` page as well as a run. It must not take one span twice,
/// since it would wait for itself.
pub(crate) fn runs_to_lock(
    earlier: Option<u64>,
    run: Range<u64>,
) -> impl Iterator<Item = Range<u64>> {
    let near = earlier.filter(|page| span_of(run.start).contains(page));
    let apart = earlier.filter(|_| near.is_none()).map(|page| page..page + 1);
    apart.into_iter().chain(Some(near.map_or(run.start, |page| page.min(run.start))..run.end))
}

fn if_granted(answer: std::result::Result<Holder, LockError>) -> Result<Option<Holder>> {
    match answer {
        Err(LockError::WouldBlock { .. }) => Ok(None),
        answer => Ok(Some(answer?)),
    }
}

#[derive(Default)]
pub(crate) struct PageLocks {
    /// The pages that have locks of their own.
    single: RefCell<BTreeSet<u64>>,
    /// The pages that have been used as parts of whole spans.
    covered: RefCell<RangeSet<u64>>,
    /// By their first pages.
    spans: RefCell<BTreeMap<u64, Purpose>>,
    /// Pages whose demotes began in this turn of the event loop.
    leaving: RefCell<Vec<u64>>,
    has_filled: Cell<bool>,
    has_lingering_reads: Cell<bool>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Purpose {
    Read,
    Write,
    /// To hand the pages to the upper cache.
    Fill,
}

/// Local holders that cover a run of pages.
#[derive(Default)]
pub(crate) struct HeldPages {
    count: u64,
    holders: Vec<Holder>,
    /// The run ends at a span that is whole on another node.
    meets_a_whole_span: bool,
}

impl HeldPages {
    pub(crate) fn count(&self) -> u64 {
        self.count
    }

    fn append(&mut self, mut next: Self) {
        self.count += next.count;
        self.meets_a_whole_span = next.meets_a_whole_span;
        self.holders.append(&mut next.holders);
    }
}

impl PageLocks {
    /// In some mode.
    pub(crate) fn has_all(&self, pages: Range<u64>) -> bool {
        let single = self.single.borrow();
        self.covered.borrow().gaps(&pages).flatten().all(|page| single.contains(&page))
    }

    pub(crate) fn taker<'a>(
        &'a self,
        member: &'a Member,
        inode: InodeId,
        (mode, purpose): (Mode, Purpose),
    ) -> Taker<'a> {
        self.has_filled.update(|has_filled| has_filled || purpose == Purpose::Fill);
        Taker { locks: self, member, inode, mode, purpose }
    }

    pub(super) fn release(&self, member: &Member, inode: InodeId) {
        self.release_spans(member, inode, |_, _| true);
        self.release_single(member, inode, ALL_PAGES);
    }

    /// Gives back the spans that were taken for fills of the pages that are `done` with, and not for
    /// any that are `in_use`.
    pub(crate) fn release_around(
        &self,
        member: &Member,
        inode: InodeId,
        done: &Range<u64>,
        in_use: &[Range<u64>],
    ) {
        self.release_spans(member, inode, |first, purpose| {
            // A fill takes the next window's spans too.
            let reaches = |run: &Range<u64>| {
                (span_of(run.start).start..run.end + SPAN_PAGES).contains(&first)
            };
            purpose == Purpose::Fill && reaches(done) && !in_use.iter().any(reaches)
        });
    }

    fn release_spans(&self, member: &Member, inode: InodeId, goes: impl Fn(u64, Purpose) -> bool) {
        for (first, _) in
            self.spans.borrow_mut().extract_if(.., |&first, purpose| goes(first, *purpose))
        {
            drop(member.release(LockId::new(Kind::Span, inode.0, first)));
        }
    }

    fn release_single(&self, member: &Member, inode: InodeId, pages: Range<u64>) {
        for page in self.single.borrow_mut().extract_if(pages, |_| true) {
            drop(member.release(LockId::new(Kind::Page, inode.0, page)));
        }
    }
}

/// Takes pages of one file, in one mode. Its user holds the inode's lock.
pub(crate) struct Taker<'a> {
    locks: &'a PageLocks,
    member: &'a Member,
    inode: InodeId,
    mode: Mode,
    purpose: Purpose,
}

impl Taker<'_> {
    /// Takes every one of `pages`.
    pub(crate) async fn take(&self, pages: Range<u64>) -> Result<HeldPages> {
        let mut held = HeldPages::default();
        loop {
            let rest = pages.start + held.count..pages.end;
            if self.is_worth_a_try(&rest) {
                // The nudge has all their holders let go at once, not one after another.
                held.append(self.try_for(rest, Wait::TryAndNudge).await?);
            }
            let next = pages.start + held.count;
            if next >= pages.end {
                return Ok(held);
            }
            held.append(self.wait_for(next, held.count > 0 && next != span_of(next).start).await?);
            // Many short waits in a row keep the first pages for long, and none is itself an excuse.
            let locks = held.holders.iter().map(Holder::lock);
            let earlier = locks.filter(|lock| lock.index < next);
            for lock in earlier.chain([lock_of(Kind::Inode, self.inode)]) {
                self.member.note_progress(lock, next);
            }
        }
    }

    /// Takes the first of `pages`, and as many of the next as their holders give up meanwhile. It
    /// waits holding no page, or a row of neighbours would each wait for all those after it.
    pub(crate) async fn claim(&self, pages: Range<u64>) -> Result<HeldPages> {
        if self.is_worth_a_try(&pages) {
            let held = self.try_for(pages.clone(), Wait::TryAndNudge).await?;
            if held.count > 0 {
                return Ok(held);
            }
        }
        let mut held = self.wait_for(pages.start, false).await?;
        held.append(self.try_for(pages.start + 1..pages.end, Wait::Try).await?);
        Ok(held)
    }

    /// Asks for all of `pages` without waiting for any holder, and takes those that come before
    /// the first refusal.
    pub(crate) async fn try_for(&self, pages: Range<u64>, how: Wait) -> Result<HeldPages> {
        let is_long = self.mode == Mode::Exclusive && pages.start + SPAN_PAGES <= pages.end;
        let tries = parts_of(pages.clone()).map(|part| self.try_for_part(part, is_long, how));
        let mut held = HeldPages::default();
        for (part, taken) in parts_of(pages.clone()).zip(join_all(tries).await) {
            held.append(taken?);
            if pages.start + held.count < part.end {
                break;
            }
        }
        Ok(held)
    }

    /// As a try, but gives a neighbour who is in the way of the first `needed` time to finish.
    pub(crate) async fn try_patiently(&self, pages: Range<u64>, needed: u64) -> Result<HeldPages> {
        for _ in 0..MOST_PAUSES {
            let spans = parts_of(pages.clone()).map(|part| self.span_lock(part.start));
            let new =
                Vec::from_iter(spans.filter(|&it| self.member.cached_mode(it) == Mode::Unlocked));
            let (asked, held) = (now(), self.try_for(pages.clone(), Wait::Try).await?);
            if held.count >= needed || !held.meets_a_whole_span {
                return Ok(held);
            }
            drop(held);
            // Or the next neighbour would wait for this one.
            new.into_iter().for_each(|span| drop(self.member.release(span)));
            sleep(LONGEST_PAUSE.min(asked.elapsed() * TRIPS_IN_A_PAUSE)).await;
        }
        self.try_for(pages, Wait::Try).await
    }

    /// One page is best queued for at once, unless its span would have to be asked for first.
    fn is_worth_a_try(&self, pages: &Range<u64>) -> bool {
        pages.start + 1 < pages.end
            || self.member.cached_mode(self.span_lock(pages.start)) != Mode::Shared
    }

    async fn try_for_part(&self, part: Range<u64>, is_long: bool, how: Wait) -> Result<HeldPages> {
        let span = self.span_lock(part.start);
        let try_for_span = |mode| self.member.acquire(span, Request::new(mode, Wait::Try));
        let cached = self.member.cached_mode(span);
        let mut shared = None;
        if cached == Mode::Exclusive || cached == Mode::Unlocked && is_long {
            if let Some(whole) = if_granted(try_for_span(Mode::Exclusive).await)? {
                self.locks.covered.borrow_mut().insert(part.clone());
                let holders = vec![self.note(whole)];
                return Ok(HeldPages {
                    count: part.end - part.start,
                    holders,
                    meets_a_whole_span: false,
                });
            }
            // If it is whole somewhere, the locks of its pages would be of no use.
            let Some(holder) = if_granted(try_for_span(Mode::Shared).await)? else {
                return Ok(HeldPages {
                    meets_a_whole_span: cached == Mode::Unlocked,
                    ..HeldPages::default()
                });
            };
            shared = Some(holder);
        }
        let asked_span = shared.is_none().then(|| try_for_span(Mode::Shared));
        let request = Request::new(self.mode, how);
        let asked = Vec::from_iter(part.map(|it| self.member.acquire(self.page_lock(it), request)));
        if let Some(answer) = asked_span {
            shared = if_granted(answer.await)?;
        }
        let mut is_unbroken = shared.is_some();
        let mut held = HeldPages {
            count: 0,
            holders: Vec::from_iter(shared.map(|it| self.note(it))),
            meets_a_whole_span: false,
        };
        for answer in asked {
            let holder = if_granted(answer.await)?.map(|it| self.note(it));
            is_unbroken &= holder.is_some();
            held.count += u64::from(is_unbroken);
            held.holders.extend(holder.filter(|_| is_unbroken));
        }
        Ok(if held.count > 0 { held } else { HeldPages::default() })
    }

    /// A second holder of the span would queue behind a demote that is waiting for the first.
    async fn wait_for(&self, page: u64, holds_its_span: bool) -> Result<HeldPages> {
        let span = (!holds_its_span).then(|| (self.span_lock(page), Mode::Shared));
        let mut holders = Vec::new();
        for (lock, mode) in span.into_iter().chain([(self.page_lock(page), self.mode)]) {
            holders.push(self.note(self.member.acquire(lock, patient(mode)).await?));
        }
        Ok(HeldPages { count: 1, holders, meets_a_whole_span: false })
    }

    fn note(&self, holder: Holder) -> Holder {
        let LockId { kind, index, .. } = holder.lock();
        if kind == Kind::Span {
            let mut spans = self.locks.spans.borrow_mut();
            let purpose = spans.entry(index).or_insert(self.purpose);
            *purpose = self.purpose.max(*purpose);
        } else {
            self.locks.single.borrow_mut().insert(index);
        }
        holder
    }

    fn span_lock(&self, page: u64) -> LockId {
        LockId::new(Kind::Span, self.inode.0, span_of(page).start)
    }

    fn page_lock(&self, page: u64) -> LockId {
        LockId::new(Kind::Page, self.inode.0, page)
    }
}

impl Hosts {
    /// Takes every one of `pages` for a read or a write. Nothing to do unless the inode is deferred.
    pub(crate) async fn lock_pages(
        self: &Rc<Self>,
        state: &InodeState,
        pages: Range<u64>,
        mode: Mode,
    ) -> Result<Vec<Holder>> {
        let Some(deferred) = state.deferred() else { return Ok(Vec::new()) };
        let purpose = if mode == Mode::Shared { Purpose::Read } else { Purpose::Write };
        let taker = deferred.pages.taker(&self.member, state.id, (mode, purpose));
        let held = Box::pin(taker.take(pages)).await?;
        if purpose == Purpose::Read && !deferred.pages.has_lingering_reads.replace(true) {
            let (node, inode) = (Rc::clone(self), state.id);
            self.tasks.spawn(async move {
                sleep(READ_LINGER).await;
                deferred.pages.has_lingering_reads.set(false);
                deferred.pages.release_spans(&node.member, inode, |_, it| it == Purpose::Read);
            });
        }
        Ok(held.holders)
    }

    /// Gets free pages' locks in the background, so that they are cached when needed.
    pub(crate) fn prefetch_page_locks(self: &Rc<Self>, state: &InodeState, pages: Range<u64>) {
        let Some(deferred) = state.deferred() else { return };
        let (node, inode) = (Rc::clone(self), state.id);
        self.tasks.spawn(async move {
            let taker =
                deferred.pages.taker(&node.member, inode, (Mode::Exclusive, Purpose::Write));
            // One by one, so that no holder lingers while the others are on their way.
            join_all(pages.map(async |page| drop(taker.try_for(page..page + 1, Wait::Try).await)))
                .await;
        });
    }

    /// On a hot file, the next to want these pages is probably another node. Giving them back now
    /// spares it a callback.
    pub(crate) fn give_back_pages(self: &Rc<Self>, state: Rc<InodeState>) {
        let Some(deferred) = state.deferred().filter(|deferred| deferred.pages.has_filled.take())
        else {
            return;
        };
        deferred.guesses.start_afresh(&ALL_PAGES);
        let node = Rc::clone(self);
        self.tasks.spawn(async move {
            node.recall_pages(&state, ALL_PAGES, false).await;
            if state.opens.get() == 0 {
                deferred.pages.release(&node.member, state.id);
            }
        });
    }

    /// Call before `pages` are changed or cut off, with the inode's lock held for that.
    pub(crate) async fn prepare_to_change(
        self: &Rc<Self>,
        state: &InodeState,
        pages: std::ops::Range<u64>,
    ) -> Attempt<()> {
        self.recent_pages.forget(state.id, &pages);
        let zones = state.zones.zones(&self.member, state.id, self.settings.zone_pages);
        if state.only_here.get() || zones.are_clear(&pages) {
            return Ok(());
        }
        Box::pin(async { zones.clear(&pages, self.size_in_this_tenure(state).await?).await }).await
    }
}

impl Demoting {
    pub(super) async fn demote_page(
        &self,
        state: &InodeState,
        deferred: &Deferred,
        page: u64,
        to: Mode,
    ) {
        let PageLocks { single, leaving, .. } = &deferred.pages;
        deferred.guesses.spoil(page..page + 1);
        // Another node mostly wants a run of pages, and one recall of it is far cheaper than many.
        if to == Mode::Unlocked && single.borrow_mut().remove(&page) {
            leaving.borrow_mut().push(page);
            yield_now().await;
            let mut pages = leaving.take();
            pages.sort_unstable();
            let runs = pages.chunk_by(|page, next| page + 1 == *next);
            let recall =
                |run: &[u64]| self.recall_pages(state, run[0]..run[run.len() - 1] + 1, false);
            join_all(runs.map(recall)).await;
        }
        self.surrender_pages(state, deferred, page..page + 1, to).await;
    }

    pub(super) async fn demote_span(
        &self,
        state: &InodeState,
        deferred: &Deferred,
        first: u64,
        to: Mode,
    ) {
        let (locks, span) = (&deferred.pages, span_of(first));
        let used = Vec::from_iter(span.clone().filter(|it| locks.covered.borrow().contains(it)));
        locks.covered.borrow_mut().remove(span.clone());
        if to == Mode::Shared {
            let taker = locks.taker(&self.member, state.id, (Mode::Exclusive, Purpose::Write));
            let keep = async |page| {
                let holder = self.member.acquire(taker.page_lock(page), patient(Mode::Exclusive));
                holder.await.map(|it| taker.note(it)).is_ok()
            };
            if !join_all(used.into_iter().map(keep)).await.contains(&false) {
                return;
            }
        } else {
            locks.spans.borrow_mut().remove(&first);
        }
        deferred.guesses.spoil(span.clone());
        self.surrender_pages(state, deferred, span.clone(), Mode::Unlocked).await;
        locks.release_single(&self.member, state.id, span);
    }

    /// Ends when all that was done to `pages` here is durable, and no more can be than `to` allows.
    async fn surrender_pages(
        &self,
        state: &InodeState,
        deferred: &Deferred,
        pages: Range<u64>,
        to: Mode,
    ) {
        self.recall_pages(state, pages.clone(), to == Mode::Shared).await;
        // Otherwise the inode's own demote has ended meanwhile, and has seen to all of its pages.
        if state.deferred().is_some_and(|present| std::ptr::eq(&*present, deferred)) {
            self.let_pages_go(state, pages.clone()).await;
        }
        deferred.outbox.drain().await;
        self.drop_refused_pages(state, pages).await;
        self.tell_if_durable(state.id);
    }
}
