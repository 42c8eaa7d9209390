//! Lending blocks to the holes that a mapping is given, so that every store to it has room.
//!
//! The kernel does not say whether a fault is a store, and sends no word of a later one. So each hole
//! gets an unwritten block before its page is handed out to be changed, or the fault fails. That block
//! is a *loan* until the page is written back. If the page's lock leaves first, the block is given
//! back, so a sparse file that is only read stays sparse. A crash leaves it with its file.
//!
//! A hot file's holes mostly have their blocks from an [advance](super::advances) instead.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use glockworks_cluster::Kind;
use glockworks_format::extents;
use glockworks_runtime::sleep;
use rangemap::RangeSet;
use tokio::sync::RwLock;

use super::{Answer, Hosts, Site, Work, answer};
use crate::coherence::{ALL_PAGES, InodeState};
use crate::interface::{Error, InodeId, PAGE_BYTES};
use crate::node::lock_of;
use crate::node::usage::Counts;
use crate::setback::{Attempt, Setback};
use crate::volume::contents::INLINE_BYTES_MAX;
use crate::volume::file::{PAGE, pages_of, regular_file};
use crate::volume::shape::{allocate_ahead, cut_out};
use crate::volume::shortage::Search;
use crate::volume::space::Room;
use crate::volume::unwritten::ZEROS;
use crate::volume::{Step, Transaction};

/// For one transaction, and the runs of one message.
pub(super) const MOST_PAGES: u64 = 256;
pub(super) const MOST_RUNS: usize = 1024;
/// A node calls its loans in beyond this, or beyond this share of a small volume.
const MOST_LENT_BYTES: u64 = 16 << 30;
const LARGEST_SHARE: u64 = 16;
/// So it does beyond its part of a quarter of the free room, since writers need that. But with less
/// than this, its mappers would take each other's pages away.
const LEAST_ALLOWANCE_BYTES: u64 = 16 << 20;
const REVIEW_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct Loans {
    files: RefCell<BTreeMap<InodeId, RangeSet<u64>>>,
    pages: Cell<u64>,
    /// Each demote that is giving blocks back has a share in it.
    repayments: Rc<()>,
    is_under_review: Cell<bool>,
}

impl Loans {
    fn add(&self, inode: InodeId, run: Range<u64>) {
        self.take(inode, &run);
        self.pages.update(|pages| pages + (run.end - run.start));
        self.files.borrow_mut().entry(inode).or_default().insert(run);
    }

    /// Ends the loans among `pages`, and returns them. Their blocks stay with the file.
    pub(crate) fn take(&self, inode: InodeId, pages: &Range<u64>) -> Vec<Range<u64>> {
        let mut files = self.files.borrow_mut();
        let Some(lent) = files.get_mut(&inode).filter(|_| !pages.is_empty()) else {
            return Vec::new();
        };
        let within = |run: &Range<u64>| run.start.max(pages.start)..run.end.min(pages.end);
        let taken = Vec::from_iter(lent.overlapping(pages).map(within));
        lent.remove(pages.clone());
        if lent.is_empty() {
            files.remove(&inode);
        }
        self.pages.update(|all| all - taken.iter().map(|run| run.end - run.start).sum::<u64>());
        taken
    }

    pub(crate) fn has_any_of(&self, inode: InodeId) -> bool {
        self.files.borrow().contains_key(&inode)
    }

    fn bytes(&self) -> u64 {
        self.pages.get() * PAGE_BYTES
    }

    pub(crate) fn may_bring_room(&self) -> bool {
        self.pages.get() > 0 || Rc::strong_count(&self.repayments) > 1
    }
}

/// Shared by the demotes of an inode's pages while they give blocks back, and taken by its own. No lock
/// may leave meanwhile, since the next node would count on those blocks.
#[derive(Default)]
struct Repaying(RwLock<()>);

pub(super) fn pieces_of(run: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let end = run.end;
    run.step_by(MOST_PAGES as usize).map(move |start| start..end.min(start + MOST_PAGES))
}

/// The runs of pages that may. Only zeros and inline bytes do, so most fills need not ask.
pub(super) fn may_lack_blocks(first: u64, data: &[u8]) -> Vec<Range<u64>> {
    let zeros = (first..).zip(data.chunks(PAGE)).filter(|&(page, bytes)| {
        let inline = if page == 0 { INLINE_BYTES_MAX as usize } else { 0 };
        bytes.get(inline..).is_some_and(|rest| !rest.is_empty() && ZEROS.starts_with(rest))
    });
    RangeSet::from_iter(zeros.map(|(page, _)| page..page + 1)).into_iter().collect()
}

impl Hosts {
    /// For the `data` of the pages from `first` on, whose exclusive locks the caller holds.
    pub(crate) async fn lend_room(
        self: &Rc<Self>,
        state: &InodeState,
        first: u64,
        data: &Bytes,
    ) -> Attempt<()> {
        let pages = pages_of(first * PAGE_BYTES, data.len());
        if self.has_room(state, &pages) || may_lack_blocks(first, data).is_empty() {
            return Ok(());
        }
        for pages in pieces_of(pages) {
            let lent = answer!(Lent, self.perform(state, Work::Lend(pages)).await?);
            lent.into_iter().for_each(|run| self.loans.add(state.id, run));
        }
        self.keep_within_allowance().await;
        if self.loans.bytes() > LEAST_ALLOWANCE_BYTES && !self.loans.is_under_review.replace(true) {
            self.node.tasks.spawn(Rc::clone(self).review_loans());
        }
        self.node.confirm_lease().await;
        Ok(())
    }

    async fn keep_within_allowance(self: &Rc<Self>) {
        let mut allowance =
            MOST_LENT_BYTES.min(self.node.storage.latest_geometry().volume_bytes() / LARGEST_SHARE);
        if self.loans.bytes() > LEAST_ALLOWANCE_BYTES
            && let Ok(usage) = self.node.usage_given(&Counts::new(), |_| Ok((0, 0))).await
        {
            let part = usage.free_bytes / (4 * self.node.member.view().members.len().max(1) as u64);
            allowance = allowance.min(part.max(LEAST_ALLOWANCE_BYTES));
        }
        if self.loans.bytes() > allowance {
            drop(self.call_in_loans());
        }
    }

    /// Others may fill the volume while this node's mappers are idle.
    async fn review_loans(self: Rc<Self>) {
        while self.loans.bytes() > LEAST_ALLOWANCE_BYTES {
            sleep(REVIEW_INTERVAL).await;
            self.keep_within_allowance().await;
        }
        self.loans.is_under_review.set(false);
    }

    /// Gives up the lock of each file that has loans. It starts when this is called.
    pub(crate) fn call_in_loans(&self) -> impl Future + use<> {
        let files = Vec::from_iter(self.loans.files.borrow().keys().copied());
        join_all(Vec::from_iter(
            files.iter().map(|&it| self.node.member.release(lock_of(Kind::Inode, it))),
        ))
    }

    /// Call when `pages` have been recalled, before their locks leave. The only way in which room that
    /// was not used goes back with a lock, so none goes while its page is on the way to a host.
    pub(super) async fn give_up_room(self: &Rc<Self>, state: &InodeState, pages: &Range<u64>) {
        let promises = &self.node.space.promises;
        if let Some(deferred) = state.deferred()
            && (self.loans.has_any_of(state.id) || promises.has_any_of(state.id))
        {
            deferred.outbox.drain().await;
        }
        promises.end(state.id, pages);
        self.repay(state, pages).await;
    }

    async fn repay(self: &Rc<Self>, state: &InodeState, pages: &Range<u64>) {
        if !self.loans.has_any_of(state.id) && state.notes.find::<Repaying>().is_none() {
            return;
        }
        let repaying = state.notes.get::<Repaying>();
        let _turn = match *pages == ALL_PAGES {
            true => (Some(repaying.0.write().await), None),
            false => (None, Some(repaying.0.read().await)),
        };
        let runs = Vec::from_iter(self.loans.take(state.id, pages).into_iter().flat_map(pieces_of));
        let _under_way = (!runs.is_empty()).then(|| Rc::clone(&self.loans.repayments));
        for runs in runs.chunks(MOST_RUNS) {
            let repay = async || self.perform(state, Work::Repay(runs.to_vec())).await;
            if Box::pin(self.node.call_patiently(repay)).await.is_err() {
                // The file keeps the rest, as after a crash.
                return;
            }
            self.node
                .member
                .note_progress(lock_of(Kind::Inode, state.id), runs[0].start * PAGE_BYTES);
        }
    }
}

impl Site<'_> {
    /// With no master there is no new group, so the fault waits as any call does.
    pub(super) async fn lend(&self, pages: &Range<u64>) -> Attempt<Answer> {
        match self.find_blocks(pages).await {
            Err(Setback::Failed(Error::OverQuota)) if !self.hosts.node.promises_room() => {
                Ok(Answer::Lent(Vec::new()))
            }
            lent => lent.map(Answer::Lent),
        }
    }

    async fn find_blocks(&self, pages: &Range<u64>) -> Attempt<Vec<Range<u64>>> {
        let lend =
            |room| move |change: &mut Transaction| fill_holes(change, self.inode(), pages, room);
        match self.transact(lend(Room::Blocks)).await {
            // The kernel follows a window that has failed with the one page that it needs.
            Err(Setback::Failed(Error::NoSpace)) if pages.end - pages.start == 1 => {
                self.transact(lend(Room::Loans)).await
            }
            lent => lent,
        }
    }

    pub(super) async fn take_back(&self, runs: &[Range<u64>]) -> Attempt<Answer> {
        for run in runs {
            self.transact(|change| empty_unwritten(change, self.inode(), run)).await?;
        }
        Ok(Answer::Done)
    }
}

/// Returns the runs that were holes.
pub(super) fn fill_holes(
    change: &mut Transaction,
    inode: InodeId,
    pages: &Range<u64>,
    room: Room,
) -> Step<Vec<Range<u64>>> {
    (change.room, change.search, change.is_a_loan) = (room, Search::UnlessJustFailed, true);
    let size = regular_file(change, inode)?.size.get();
    let pages = pages.start..pages.end.min(size.div_ceil(PAGE_BYTES));
    if size <= INLINE_BYTES_MAX || pages.is_empty() {
        return Ok(Vec::new());
    }
    let mapped = extents::map(change, change.tree(inode), pages.clone())?;
    let mapped = RangeSet::from_iter(mapped.iter().map(|it| it.logical..it.logical_end()));
    let holes = Vec::from_iter(mapped.gaps(&pages));
    for mut hole in holes.iter().cloned() {
        while !hole.is_empty() {
            hole.start = allocate_ahead(change, inode, hole.clone())?.start;
        }
    }
    Ok(holes)
}

fn empty_unwritten(change: &mut Transaction, inode: InodeId, pages: &Range<u64>) -> Step<()> {
    change.is_a_loan = true;
    regular_file(change, inode)?;
    for extent in extents::map(change, change.tree(inode), pages.clone())? {
        if extent.unwritten {
            cut_out(
                change,
                inode,
                extent.logical.max(pages.start)..extent.logical_end().min(pages.end),
            )?;
        }
    }
    Ok(())
}
