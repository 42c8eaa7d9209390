//! Bringing late stores into their files, or reporting their loss. [`Retained`] says what they are.
//!
//! A store is merged by a fill of its page, because a fill has the page's lock and its present
//! contents, and holds up any recall until it is answered. Every other call that must see the store
//! does what such a fill would. Where the kernel writes back from copies, a thread of ours causes a real one.
//!
//! Frames are kept until no call can be found that may still pin them, or the file can no longer be
//! mapped. If there is no room for those that are suspect, their file's next sync fails.

use std::cell::{Cell, RefCell, RefMut};
use std::collections::BTreeSet;
use std::convert::Infallible;
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use glockworks_fs::interface::{InodeId, Operations, PAGE_BYTES};
use glockworks_machine::linux::blocking::Lane;
use glockworks_machine::{Frame, OwnFile, View};
use glockworks_runtime::{next_beat, now, sleep, timeout, timeout_at, yield_now};
use nix::errno::Errno;
use rangemap::RangeSet;
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::sync::{Mutex, Notify};

use super::WHOLE_FILE;
use super::catches::LONGEST_LOOK;
use super::file_data::FileData;
use super::punches::Phase;
use super::recalls::MINIMUM_HOLD;
use super::requests::{MOST_CHECKS, Room};
use super::retained::{COMPARED_AT_ONCE, Difference, FrameId, Retained};
use crate::admission::deadlines::in_time;
use crate::barriers::own_calls::Purpose;
use crate::callers::call::Outcome;
use crate::callers::intents::{Pins, may_have_pinned};

/// Other nodes see a late store after this long, if no call on this one needs it sooner.
const MERGE_INTERVAL: Duration = Duration::from_secs(1);
/// Most files are closed sooner, and so cost no search.
const SEARCH_AGE: Duration = Duration::from_secs(5);
/// A search for pins reads this many files about a busy thread, so it rests as much longer than others.
const LOOKS_AT_A_THREAD: u32 = 4;
/// Each fill, read and write compares all of its pages' frames, so a page that has this many is
/// worth searches. If those do not help, it may go on to have [`MOST_FRAMES_OF_A_PAGE`].
const MANY_FRAMES_OF_A_PAGE: Range<usize> = 6..16;
const MOST_FRAMES_OF_A_PAGE: usize = 128;
/// How long write-backs wait for suspects to end.
const ROOM_PATIENCE: Duration = Duration::from_secs(1);
/// So many searches in a row must be incomplete before a sync fails for it. One pause of the machine
/// can spoil a search.
const INCOMPLETE_SEARCHES: u64 = 3;
/// A fill of ours can be refused, or meet a punch.
const MERGE_TRIES: usize = 3;

/// Held during a merge. It has the number with which the last one that succeeded began.
type Turn = Rc<Mutex<u64>>;

#[derive(Default)]
pub struct LateStores {
    wants_a_search: Cell<bool>,
    has_a_crowded_page: Cell<bool>,
    search_wanted: Notify,
    room_made: Notify,
    search_ended: Notify,
    /// One merge of these pages serves all the calls that came before it began.
    turns: RefCell<FxHashMap<(InodeId, Range<u64>), Turn>>,
    unretained: RefCell<Vec<FrameId>>,
    /// The files that are being merged in the background.
    merging: RefCell<FxHashSet<InodeId>>,
}

impl LateStores {
    fn want_a_search(&self) {
        self.wants_a_search.set(true);
        self.search_wanted.notify_one();
    }
}

impl<F: Operations> FileData<F> {
    pub(super) fn retained(&self) -> RefMut<'_, Retained> {
        self.pages.retained.borrow_mut()
    }

    /// Call as pages come from the kernel. Returns those that need a frame, and [`Self::retain`].
    pub(super) fn note_written(&self, inode: InodeId, offset: u64, data: &[u8]) -> Vec<FrameId> {
        self.retained().note_written(inode, offset / PAGE_BYTES, data)
    }

    /// `frames` are those of the pages from `first` on.
    pub(super) fn attach_frames(
        &self,
        wanted: &[FrameId],
        first: u64,
        frames: Vec<Box<dyn Frame>>,
    ) {
        let mut frames = (first..).zip(frames);
        for &id in wanted {
            let frame = frames.find(|(page, _)| *page == id.page).map(|(_, frame)| frame.into());
            self.attach_frame(id, frame);
        }
    }

    /// Call before their write-back is answered.
    pub(super) async fn retain(&self, wanted: Vec<FrameId>) {
        let Some((&first, last)) = wanted.first().zip(wanted.last()) else { return };
        let pages = first.page..last.page + 1;
        if self.gateway.kernel.get().writes_from_copies {
            Box::pin(self.attach_caught_frames(wanted)).await;
        }
        let frames_of_page =
            self.retained().frames_among(first.inode, &(first.page..first.page + 1)).count();
        let is_crowded = frames_of_page > MOST_FRAMES_OF_A_PAGE;
        self.late_stores.has_a_crowded_page.update(|had| had || is_crowded);
        if is_crowded
            || MANY_FRAMES_OF_A_PAGE.contains(&frames_of_page)
            || self.retained().is_filling_up()
        {
            self.late_stores.want_a_search();
        }
        if self.retained().is_full() {
            self.await_room(first.inode, &pages).await;
        }
    }

    async fn attach_caught_frames(&self, wanted: Vec<FrameId>) {
        let (deadline, mut missed) = (now() + LONGEST_LOOK, Vec::new());
        for id in wanted {
            let caught = self.retained().catches.frame_of(id.inode, id.page);
            match timeout_at(deadline, caught).await {
                Ok(Some(frame)) if self.retained().is_served_by(id, &*frame) => {
                    self.attach_frame(id, Some(frame));
                }
                // A write has made the page, and covers all of it. A store that it overlaps counts as earlier.
                Ok(None)
                    if self.sizes.cached_writes.has(id.inode)
                        && !self.retained().catches.has(id) =>
                {
                    self.retained().attach(id, None);
                }
                _ => missed.push(id),
            }
        }
        if timeout(LONGEST_LOOK, self.attach_cached_frames(&missed)).await.is_err() {
            self.lose_late_stores(missed[0].inode, "its page was dropped before it was caught");
            missed.into_iter().for_each(|id| self.retained().attach(id, None));
        }
    }

    /// For pages that were not caught, but may still be in the cache.
    async fn attach_cached_frames(&self, wanted: &[FrameId]) {
        let Some((first, last)) = wanted.first().zip(wanted.last()) else { return };
        let found = self.find_frames(first.inode, first.page..last.page + 1).await;
        let frames = found.unwrap_or_else(|error| {
            self.lose_late_stores(first.inode, &format!("its pages cannot be retained: {error}"));
            Vec::new()
        });
        self.attach_frames(wanted, first.page, frames);
    }

    /// A recall has its pages written back one by one, and the node is fenced if that takes long. So
    /// they have room of their own, which no flood of other write-backs can take.
    async fn await_room(&self, inode: InodeId, pages: &Range<u64>) {
        let may_pass = async {
            while !self.pages.is_being_recalled(inode, pages) || self.retained().is_overflowing() {
                self.late_stores.search_ended.notified().await;
            }
        };
        tokio::select! {
            biased;
            () = self.late_stores.room_made.notified() => {}
            () = may_pass => {}
        }
    }

    async fn find_frames(
        &self,
        inode: InodeId,
        pages: Range<u64>,
    ) -> io::Result<Vec<Box<dyn Frame>>> {
        // No sync will succeed any more.
        if self.cx.closing.get() {
            return Ok(Vec::new());
        }
        let find = async |file: &dyn OwnFile| file.frames(pages).await;
        let found = self.gateway.through_own_handle(inode, (Purpose::Probe, Lane::Retain), find);
        match in_time(found).await? {
            // The supervisor has answered in our place, and the pages have gone.
            Err(error) if matches!(error.raw_os_error(), Some(libc::EIO | libc::ESTALE)) => {
                Ok(Vec::new())
            }
            // A `syncfs` or a program's lease is in the way.
            Err(error) if matches!(error.kind(), ErrorKind::TimedOut | ErrorKind::WouldBlock) => {
                Ok(Vec::new())
            }
            found => found,
        }
    }

    /// Call with each page's frame, or `None` if it could not be had. A pin on such a page is
    /// reported as a loss if it lasts until the next search.
    pub(super) fn attach_frame(&self, id: FrameId, frame: Option<Rc<dyn Frame>>) {
        if frame.is_none() {
            self.files.handles.borrow_mut().note_unretained(id.inode);
            self.late_stores.unretained.borrow_mut().push(id);
            self.late_stores.want_a_search();
        }
        self.retained().attach(id, frame);
    }

    /// For a file whose pages were dropped before they could be retained. A pin on one may have ended since.
    pub(super) async fn suspect_late_stores(&self, inode: InodeId) {
        let users = self.retained().users(inode);
        if may_have_pinned(&self.gateway.machine, self.gateway.device.get(), users).await {
            self.lose_late_stores(inode, "its page was dropped before it could be retained");
        }
    }

    /// For a fill that has just fetched these pages writable. Returns whether it has waited to learn
    /// what other nodes have done to them, and so must fetch them again.
    pub(super) async fn check_absences(&self, inode: InodeId, pages: &Range<u64>) -> Outcome<bool> {
        if !self.retained().awaits_a_return(inode, pages) {
            return Ok(false);
        }
        let locked = self.retained().number();
        let turn = Box::pin(self.cx.filesystem.attributes(inode)).await?.value.writers_turn;
        self.retained().note_return(inode, pages, locked, turn);
        Ok(true)
    }

    /// For a fill that has handed these pages out writable. Puts their late stores into both the
    /// file and `parts`.
    pub(super) async fn merge_into_fill(
        self: &Rc<Self>,
        inode: InodeId,
        pages: &Range<u64>,
        parts: &mut [Bytes; 2],
    ) -> Outcome {
        // The wipe could take the store from the page, and leave it in the file.
        if self.pages.punch_over(inode, pages).is_none()
            && let Some((offset, changed)) = self.merge_into(inode, pages, parts)
        {
            Box::pin(self.store_pages(inode, offset, changed)).await?;
        }
        Ok(())
    }

    /// Returns what must now be written to the file, and where.
    fn merge_into(
        &self,
        inode: InodeId,
        pages: &Range<u64>,
        parts: &mut [Bytes; 2],
    ) -> Option<(u64, Bytes)> {
        let stores = self.retained().take_late_stores(inode, pages);
        if stores.is_empty() {
            return None;
        }
        let (mut data, mut changed) = (parts.concat(), None::<Range<usize>>);
        for store in stores {
            let place = |page: u64| (((page - pages.start) * PAGE_BYTES) as usize).min(data.len());
            let (start, end) = (place(store.page), place(store.page + 1));
            match store.merge_into(&mut data[start..end]) {
                None => self.lose_late_stores(inode, "the file may have been changed since"),
                Some(span) if span.is_empty() => {}
                Some(span) => {
                    let so_far = changed.map_or((usize::MAX, 0), |it| (it.start, it.end));
                    changed =
                        Some(so_far.0.min(start + span.start)..so_far.1.max(start + span.end));
                }
            }
        }
        *parts = [data.into(), Bytes::new()];
        changed.map(|it| (pages.start * PAGE_BYTES + it.start as u64, parts[0].slice(it)))
    }

    /// Does what a fill would, but needs no open file, which programs would see. The backlog holds up
    /// later fills and recalls in place of the page's lock.
    async fn merge_without_a_fill(self: &Rc<Self>, difference: Difference) -> Outcome {
        let FrameId { inode, page, .. } = difference.id;
        let (pages, mut checks) = (page..page + 1, 0);
        loop {
            if let Some(punch) = self.pages.punch_over(inode, &pages) {
                in_time(punch.reach(Phase::Over)).await?;
            }
            // This writes an ordinary store back, and outwaits a fill that is merging.
            in_time(self.pages.recall_pages(inode, pages.clone(), false)).await?;
            if !self.retained().is_unmerged(difference) {
                return Ok(());
            }
            let (mut parts, writable) = self.fetch_pages(inode, &pages, Room::None).await?;
            if !writable {
                return Err(Errno::EIO.into());
            }
            if checks < MOST_CHECKS && self.check_absences(inode, &pages).await? {
                checks += 1;
            } else if self.pages.may_have_page(inode, page)
                || self.pages.punch_over(inode, &pages).is_some()
                || !self.retained().is_unmerged(difference)
            {
                in_time(sleep(MINIMUM_HOLD)).await?;
            } else {
                self.expect_stores(inode)?;
                self.retained().note_fill(inode, &pages);
                self.pages.note_unfilled_pages(inode, pages.clone(), true);
                if let Some((offset, changed)) = self.merge_into(inode, &pages, &mut parts) {
                    self.store_later(inode, offset, changed).await?;
                }
                return Ok(());
            }
        }
    }

    /// Ends when each late store that these bytes have had so far is in the file, or noted as lost.
    pub(crate) async fn merge_late_stores(
        self: &Rc<Self>,
        inode: InodeId,
        bytes: Range<u64>,
    ) -> Outcome {
        let pages = bytes.start / PAGE_BYTES..bytes.end.div_ceil(PAGE_BYTES);
        let frames = self.retained().frames_among(inode, &pages).take(COMPARED_AT_ONCE + 1).count();
        match frames {
            0 => return Ok(()),
            1..=COMPARED_AT_ONCE => return Box::pin(self.merge_pages(inode, pages)).await,
            _ => {}
        }
        let (key, arrival) = ((inode, pages.clone()), self.gateway.number());
        let turn = Rc::clone(self.late_stores.turns.borrow_mut().entry(key).or_default());
        let mut last_began = in_time(turn.lock()).await?;
        if *last_began <= arrival {
            let began = self.gateway.number();
            Box::pin(self.merge_pages(inode, pages)).await?;
            *last_began = began;
        }
        Ok(())
    }

    async fn find_differences(&self, frames: &[FrameId]) -> Vec<Difference> {
        let mut differences = Vec::new();
        for (index, some) in frames.chunks(COMPARED_AT_ONCE).enumerate() {
            if index > 0 {
                yield_now().await;
            }
            let view = &mut View::for_pages(&(0..some.len() as u64));
            differences.extend(some.iter().filter_map(|&id| self.retained().difference(id, view)));
        }
        differences
    }

    async fn merge_pages(self: &Rc<Self>, inode: InodeId, pages: Range<u64>) -> Outcome {
        let frames = Vec::from_iter(self.retained().frames_among(inode, &pages));
        self.merge_frames(inode, &frames).await
    }

    async fn merge_frames(self: &Rc<Self>, inode: InodeId, frames: &[FrameId]) -> Outcome {
        let mut differences = self.find_differences(frames).await;
        if !differences.is_empty() && !self.gateway.kernel.get().writes_from_copies {
            self.write_undisturbed_pages(inode, &mut differences).await?;
            for &difference in &differences {
                Box::pin(self.merge_without_a_fill(difference)).await?;
            }
            let pages = differences.iter().map(|it| it.id.page..it.id.page + 1);
            in_time(join_all(pages.map(|page| self.pages.backlog.landed(inode, &page)))).await?;
            return Ok(());
        }
        for _ in 0..MERGE_TRIES {
            if differences.is_empty() {
                break;
            }
            let pages = Vec::from_iter(differences.iter().map(|it| it.id.page));
            if let Some(punch) = self.pages.punch_of(inode)
                && pages.iter().any(|page| punch.pages.contains(page))
            {
                in_time(punch.reach(Phase::Over)).await?;
            }
            // A newer frame may be in the way. A page that stays has only had ordinary stores.
            let dropped = differences.iter().filter(|&&it| self.retained().awaits_a_merge(it));
            let recalls = dropped.map(|it| it.id.page..it.id.page + 1);
            let recalls = recalls.map(|page| self.pages.recall_pages(inode, page, false));
            in_time(join_all(Vec::from_iter(recalls))).await?;
            let touch = async move |file: &dyn OwnFile| {
                for page in pages {
                    file.touch_pages(page..page + 1).await?;
                }
                Ok(())
            };
            let touched = in_time(self.gateway.through_own_handle(
                inode,
                (Purpose::Merge, Lane::Call),
                touch,
            ));
            if touched.await?.is_err() {
                return self.rule_out_late_stores(&differences).await;
            }
            // No fill comes for a page that has been cut off.
            let cut_off = self.sizes.size_bounds(inode).ceiling.div_ceil(PAGE_BYTES)..u64::MAX;
            differences.retain(|&it| self.retained().awaits_a_merge(it));
            for it in differences.extract_if(.., |it| cut_off.contains(&it.id.page)) {
                self.retained().take_late_stores(inode, &(it.id.page..it.id.page + 1));
            }
        }
        if differences.is_empty() { Ok(()) } else { Err(Errno::EIO.into()) }
    }

    /// Writes back those that nothing else has touched, and takes them out of `differences`. That is right for an
    /// ordinary store and for a late one. So it needs no fill to tell them apart, and no open that programs would see.
    async fn write_undisturbed_pages(
        self: &Rc<Self>,
        inode: InodeId,
        differences: &mut Vec<Difference>,
    ) -> Outcome {
        let mut written = RangeSet::new();
        for (index, it) in std::mem::take(differences).into_iter().enumerate() {
            if (index + 1).is_multiple_of(COMPARED_AT_ONCE) {
                yield_now().await;
            }
            let page = it.id.page;
            // A write-back that is on its way in could land after ours, with older bytes.
            let is_the_last = self.write_backs.get() == 0;
            let take = || self.retained().take_undisturbed(it.id, is_the_last);
            match self.pages.is_writable(inode, page).then(take).flatten() {
                Some(data) => {
                    self.store_later(inode, page * PAGE_BYTES, data).await?;
                    written.insert(page..page + 1);
                }
                None => differences.push(it),
            }
        }
        Ok(in_time(join_all(written.iter().map(|run| self.pages.backlog.landed(inode, run))))
            .await
            .map(drop)?)
    }

    /// For a file that we cannot open, as under a program's lease. A write-back ends the differences
    /// that ordinary stores have made.
    async fn rule_out_late_stores(&self, differences: &[Difference]) -> Outcome {
        let recall = |id: FrameId| self.pages.recall_pages(id.inode, id.page..id.page + 1, false);
        for it in differences {
            in_time(recall(it.id)).await?;
            if self.retained().difference(it.id, &mut View::for_pages(&(0..1))).is_some() {
                return Err(Errno::EIO.into());
            }
        }
        Ok(())
    }

    /// For frames that are about to be let go.
    pub(super) async fn merge_for_the_last_time(self: &Rc<Self>, inode: InodeId) {
        if self.merge_late_stores(inode, WHOLE_FILE).await.is_err() {
            self.lose_late_stores(inode, "its page cannot be read");
        }
    }

    pub(super) fn lose_late_stores(&self, inode: InodeId, why: &str) {
        tracing::warn!(inode = inode.0, why, "a store to a pinned page of a mapping may be lost");
        self.files.durability.borrow_mut().note_loss(inode, Errno::EIO);
        self.cx.filesystem.record_loss(inode);
    }

    /// Merges late stores that no call asks for, and lets go of the frames that can have no more.
    pub async fn tend_retained_pages(self: &Rc<Self>) -> Infallible {
        let LateStores { wants_a_search, search_wanted, room_made, search_ended, turns, .. } =
            &self.late_stores;
        let (mut pins, mut merged, mut full_since) = (Pins::default(), now(), None);
        let mut searched = now();
        loop {
            if full_since.is_none() {
                let has_pages = self.retained().has_older_than(Duration::ZERO);
                let due =
                    if has_pages { now() + MERGE_INTERVAL } else { next_beat(MERGE_INTERVAL) };
                let _or_it_is_time = timeout_at(due, search_wanted.notified()).await;
            }
            let is_crowded = self.retained().is_filling_up();
            let must_let_go = self.late_stores.has_a_crowded_page.take() || is_crowded;
            let mut may_give_up = true;
            let is_urgent = must_let_go || !self.late_stores.unretained.borrow().is_empty();
            let is_wanted = wants_a_search.get() || self.retained().has_older_than(SEARCH_AGE);
            // Until a search lets go of them, frames only take memory.
            let rest = LOOKS_AT_A_THREAD * self.gateway.machine.rest_between_searches();
            if is_urgent || is_wanted && searched.elapsed() >= rest {
                wants_a_search.set(false);
                let number = self.retained().begin_search();
                let mut unretained = self.late_stores.unretained.take();
                pins.search(&self.gateway.machine, self.gateway.device.get(), number).await;
                searched = now();
                unretained.retain(|id| pins.transfer_since(id.inode, id.page).is_some());
                for inode in BTreeSet::from_iter(unretained.iter().map(|id| id.inode)) {
                    self.lose_late_stores(inode, "its page could not be retained");
                }
                // Some thread is starved on most busy machines, and hardly ever has a pin.
                let starved = pins.starved_since().filter(|_| !is_crowded);
                // A busy machine nearly always has some pin, and a graphics card keeps its own for good.
                let counted = |inode| {
                    pins.counted_since().filter(|_| !must_let_go || pins.may_be_hidden_in(inode))
                };
                let unsearched = self.files.handles.borrow().mappable_by(pins.passed_over());
                let incomplete = pins.incomplete_since();
                may_give_up = incomplete.is_none_or(|it| number - it + 1 >= INCOMPLETE_SEARCHES);
                self.retained().end_search(|inode, page| {
                    let unknown = incomplete.filter(|_| unsearched.contains(&inode));
                    let suspicions =
                        [pins.transfer_since(inode, page), starved, counted(inode), unknown];
                    suspicions.into_iter().flatten().min()
                });
            }
            if may_give_up
                && self.retained().is_full()
                && (full_since.get_or_insert(now()).elapsed() > ROOM_PATIENCE
                    || self.retained().is_overflowing())
            {
                let is_seen = |id: &FrameId| pins.transfer_since(id.inode, id.page).is_some();
                let given_up = self.retained().give_up_the_largest(is_seen);
                let why = "too many pages are pinned; read into a mapping in smaller pieces";
                given_up.into_iter().for_each(|inode| self.lose_late_stores(inode, why));
            }
            if !self.retained().is_full() {
                full_since = None;
                room_made.notify_waiters();
            }
            search_ended.notify_waiters();
            turns.borrow_mut().retain(|_, turn| Rc::strong_count(turn) > 1);
            let is_due = merged.elapsed() >= MERGE_INTERVAL;
            merged = if is_due { now() } else { merged };
            let files = self.retained().files();
            files.into_iter().for_each(|inode| self.merge_in_the_background(inode, is_due));
        }
    }

    fn merge_in_the_background(self: &Rc<Self>, inode: InodeId, is_due: bool) {
        let unpinned = self.retained().unpinned(inode);
        let has_work = (is_due || !unpinned.is_empty()) && !self.cx.closing.get();
        if !has_work || !self.late_stores.merging.borrow_mut().insert(inode) {
            return;
        }
        let session = Rc::clone(self);
        self.cx.start(None, async move {
            if unpinned.is_empty() {
                let frames = Vec::from_iter(session.retained().frames_left_behind(inode));
                let _tried_again_later = session.merge_frames(inode, &frames).await;
            } else {
                session.merge_for_the_last_time(inode).await;
                session.retained().let_go(&unpinned);
            }
            session.late_stores.merging.borrow_mut().remove(&inode);
        });
    }
}
