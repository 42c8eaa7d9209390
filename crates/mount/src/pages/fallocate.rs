//! `fallocate`. A punch or a zeroing keeps the file's lock until the kernel has wiped the range from
//! its cache. `pages::punches` has the rules.

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use futures::future::{OptionFuture, join, join_all};
use glockworks_fs::interface::{Committers, Error, InodeId, Operations, PAGE_BYTES, SpaceChange};
use glockworks_fuse::abi::AllocateIn;
use glockworks_machine::runs::overlap;
use glockworks_runtime::{sleep, spawn, timeout};
use nix::errno::Errno;

use super::file_data::FileData;
use super::punches::{Phase, Punch};
use super::sizes::Effect;
use super::sizes::gate::LONGEST_HOLD;
use crate::admission::deadlines::in_time;
use crate::callers::call::{Call, Failure, Outcome};
use crate::callers::detentions::Detained;

/// For a thread that is using a page to ask for it again, once it has been recalled.
const USUAL_RETURN: Duration = Duration::from_millis(1);
/// A wipe that takes longer may be waiting for a fill.
const USUAL_WIPE: Duration = Duration::from_millis(20);
/// A wipe goes on until its range is empty, which steady readers can put off for ever. So after this
/// many fills they are detained too.
const MOST_PASSES: u32 = 64;
/// The kernel adds each dirty page that a thread drops to this count of the thread's.
const DROPPED: &str = "cancelled_write_bytes:";

impl<F: Operations> FileData<F> {
    pub(crate) async fn change_space(self: &Rc<Self>, call: &mut Call) -> Outcome {
        let AllocateIn { handle, offset, length, mode, .. } = call.request.take()?;
        self.files.check_handle(handle).await?;
        self.files.settle_claim(handle).await?;
        let (inode, thread, bytes) = (call.inode, call.thread(), offset..offset + length);
        self.files.handles.borrow_mut().note_change(handle, thread);
        let keep_size = mode as i32 & libc::FALLOC_FL_KEEP_SIZE != 0;
        let change = match mode as i32 & !libc::FALLOC_FL_KEEP_SIZE {
            0 => SpaceChange::Allocate { keep_size },
            libc::FALLOC_FL_PUNCH_HOLE => SpaceChange::PunchHole,
            libc::FALLOC_FL_ZERO_RANGE => SpaceChange::Zero { keep_size },
            _ => return Err(Errno::EOPNOTSUPP.into()),
        };
        if call.never_syncs {
            Box::pin(self.cx.filesystem.await_notaries()).await?;
        }
        self.merge_late_stores(inode, bytes.clone()).await?;
        self.drop_privileges(call).await?;
        let admit_size = async || match keep_size {
            true => Ok(()),
            false => {
                in_time(self.pages.recall_short_catch(inode, self.sizes.size_bounds(inode).floor))
                    .await?;
                self.gate.admit_allocation(inode, bytes.end, thread).await
            }
        };
        let commit = async || match call.never_syncs {
            true => {
                self.cx.filesystem.sync_all().await?;
                Box::pin(self.cx.filesystem.confirm_commits(Committers::Anybody)).await
            }
            false => Ok(()),
        };
        // A large allocation may take minutes, and the kernel lets no caller go before its answer.
        let hold = tokio::select! {
            biased;
            hold = self.cx.filesystem.change_space(inode, bytes.clone(), change) => hold.map_err(Failure::from),
            () = self.gateway.callers.await_kill(thread) => Err(Errno::EINTR.into()),
        };
        // Unless the size changes, the kernel would believe an earlier reply that it takes in later.
        self.metadata.names.attributes_changed(inode);
        let Some(hold) = hold? else {
            commit().await?;
            admit_size().await?;
            return call.reply(&());
        };

        let earlier = self.pages.punch_of(inode);
        in_time(OptionFuture::from(earlier.as_ref().map(|it| it.reach(Phase::Over)))).await?;
        if !keep_size && self.sizes.has_cached_readers(inode) {
            self.check_last_page(inode, bytes.end, hold.attributes.size).await?;
        }
        let (cache, may_be_mapped) = (Rc::clone(&self.sizes), self.gate.fills_writable(inode));
        let punch =
            cache.pages.begin_punch(inode, &bytes, (hold.attributes.size, keep_size), thread);
        let punch = scopeguard::guard(punch, move |punch| cache.pages.end_punch(&punch));
        in_time(self.pages.recall_pages(inode, punch.pages.clone(), false)).await?;
        let mut dropped = None;
        if may_be_mapped {
            dropped = in_time(self.gateway.callers.io_count(thread, DROPPED)).await?;
            if self.files.handles.borrow().has_faulted(inode) {
                sleep(USUAL_RETURN).await;
            }
            if punch.extends_from.is_some() && !punch.is_in_use.get() {
                Box::pin(self.guard_extension(inode, Rc::clone(&punch))).await;
            }
            if punch.is_in_use.get() {
                return Err(Errno::EBUSY.into());
            }
        }
        punch.owes_a_wipe.set(true);
        let (session, range) = (Rc::clone(self), bytes.clone());
        let mut clearing = Box::pin(async move {
            let cleared = session.cx.filesystem.clear(&hold, range, change).await;
            (cleared, hold)
        });
        let hold = match in_time(&mut clearing).await {
            Ok((cleared, hold)) => cleared.map(|()| hold)?,
            // It goes on under its lock, so that nobody sees it half done.
            Err(late) => {
                let (session, end) = (Rc::clone(self), bytes.end);
                self.cx.parked.spawn(async move {
                    let (cleared, hold) = clearing.await;
                    if cleared.is_ok() && !keep_size {
                        let _in_time =
                            timeout(LONGEST_HOLD, session.sizes.follow_size(inode, end)).await;
                    }
                    drop((punch, hold));
                });
                return Err(late.into());
            }
        };
        debug_assert!(!self.pages.streams.borrow().has(inode), "a punch has been read ahead of");
        punch.enter(Phase::Held);
        commit().await?;
        admit_size().await?;
        punch.owes_a_wipe.set(false);
        let wipe = self.sizes.send_size(inode, thread, 0, Effect::Wipe);
        let cache = Rc::clone(&self.sizes);
        let held = scopeguard::guard(Rc::clone(&punch), |punch| {
            if !punch.has_reached(Phase::Over) {
                punch.enter(Phase::Released);
            }
        });
        self.cx.parked.spawn(async move {
            let _in_time = timeout(LONGEST_HOLD, held.reach(Phase::Over)).await;
            drop(cache.pages.recall_pages(inode, held.pages.clone(), false));
            drop((held, hold));
        });
        // This outlives a fencing, as the wipe can.
        let (cache, durability) = (Rc::clone(&self.sizes), Rc::clone(&self.files.durability));
        let session = Rc::downgrade(self);
        spawn(async move {
            cache.see_landed(inode, |it| it.number == wipe).await;
            let has_dropped_stores = async || {
                let count = cache.gateway.callers.io_count(thread, DROPPED).await;
                match count.zip(dropped).and_then(|(after, before)| after.checked_sub(before)) {
                    Some(bytes) => cache.pages.may_have_wiped_later_stores(&punch, bytes).await,
                    None => true,
                }
            };
            if cache.pages.may_have_zeroed_stores(&punch).await
                || punch.may_drop_stores.get() && has_dropped_stores().await
            {
                tracing::warn!(inode = inode.0, "a punch has wiped stores that raced with it");
                durability.borrow_mut().note_loss(inode, Errno::EIO);
                session.upgrade().inspect(|it| it.cx.filesystem.record_loss(inode));
            }
        });
        call.reply(&())
    }

    /// For a zeroing up to `end` that may extend a file of this `size`. The kernel takes no smaller size
    /// until its wipe is over, which can wait for a fill of the file's last page. Under too great a
    /// size, as during another node's truncate, that page would show zeros past the end.
    async fn check_last_page(&self, inode: InodeId, end: u64, size: u64) -> Outcome {
        let size = size.max(end);
        let is_too_great = || self.sizes.size_bounds(inode).ceiling > size;
        if size < end.next_multiple_of(PAGE_BYTES) && is_too_great() {
            let _the_ledger_has_it = in_time(self.sizes.read_size(inode)).await?;
            if is_too_great() {
                drop(self.sizes.have_size_reviewed(inode));
                return Err(Errno::EBUSY.into());
            }
        }
        Ok(())
    }

    /// For a fill through a handle. Ends when it is worth fetching the pages, with the punch that they follow.
    pub(super) async fn wait_for_punch(
        &self,
        (inode, handle): (InodeId, u64),
        pages: &Range<u64>,
        thread: u32,
    ) -> Outcome<Option<Rc<Punch>>> {
        let Some(punch) = self.pages.punch_over(inode, pages) else { return Ok(None) };
        let may_be_a_fault = self.files.handles.borrow().can_map(handle);
        if may_be_a_fault {
            // The kernel also reads around a fault that is outside the range.
            if pages.end - pages.start > 1 {
                return Err(Error::OnePageAtATime.into());
            }
            punch.is_in_use.update(|was| was || !punch.has_reached(Phase::Held));
        }
        in_time(punch.reach(Phase::Held)).await?;
        // A newcomer's store to a whole page would be counted, so plain readers share one search,
        // unless that store could be taken for a straggler's.
        let needs_a_search = self.gate.fills_writable(inode)
            && (may_be_a_fault
                || punch.has_an_edge_among(pages)
                || punch.has_all_mappers.get().is_none()
                || punch.has_stopped_all_stores() && !punch.stragglers.is_empty());
        if needs_a_search {
            let _or_it_waits_for_us = timeout(USUAL_WIPE, punch.reach(Phase::Over)).await;
        }
        while punch.has_reached(Phase::Released)
            && in_time(timeout(USUAL_WIPE, punch.reach(Phase::Over))).await?.is_err()
        {
            if self.sizes.is_blocked_on_a_page(punch.thread).await {
                // A mapper would be back after each detention, and hold the wipe up again.
                if !may_be_a_fault && punch.may_be_late_for(pages) {
                    break;
                }
                return Err(Error::Unavailable("a punch of this page is late".into()).into());
            }
        }
        if !punch.has_reached(Phase::Over) {
            self.guard_wipe(inode, Rc::clone(&punch), (thread, may_be_a_fault), needs_a_search)
                .await;
        }
        Ok(Some(punch))
    }

    /// For a zeroing whose new size will be seen before its wipe. A program that merely grows its file
    /// into pages that it has never used is left alone.
    async fn guard_extension(&self, inode: InodeId, punch: Rc<Punch>) {
        if punch.whole.is_empty()
            || !self.files.handles.borrow().has_faulted_near(inode, &punch.whole)
        {
            return;
        }
        let (callers, mut detained) = (&self.gateway.callers, Detained::default());
        let file = (self.gateway.device.get(), inode);
        if callers.detain_mappers(file, punch.thread, &mut detained).await {
            callers.enrol(&detained, punch.thread, &punch.stragglers).await;
            spawn(async move {
                let _or_it_is_late = timeout(LONGEST_HOLD, punch.reach(Phase::Over)).await;
                punch.stragglers.forget();
                drop(detained);
            });
        }
    }

    /// For a fill that cannot wait for the wipe. Detains the threads that must not come before that.
    async fn guard_wipe(
        &self,
        inode: InodeId,
        punch: Rc<Punch>,
        (thread, may_be_a_fault): (u32, bool),
        needs_a_search: bool,
    ) {
        let (callers, mut detained) = (&self.gateway.callers, Detained::default());
        punch.passes.update(|passes| passes.saturating_add(1));
        // The search misses a mapping through a stacked file system. The puncher's next calls would add to its count.
        let asker = (may_be_a_fault || punch.passes.get() > MOST_PASSES).then_some(thread);
        let mut sleepers =
            Vec::from_iter(asker.into_iter().chain(needs_a_search.then_some(punch.thread)));
        sleepers.retain(|&thread| callers.may_await_a_fill(thread));
        // The puncher's next store must not be taken for that of a mapper which was missed.
        if needs_a_search && !self.can_find_every_mapper(inode) {
            sleepers.retain(|&thread| thread != punch.thread);
            sleepers.push(punch.thread);
        }
        if sleepers.is_empty() && !needs_a_search {
            return;
        }
        callers.detain(&sleepers, &mut detained).await;
        if needs_a_search {
            let file = (self.gateway.device.get(), inode);
            let has_all = callers.detain_mappers(file, punch.thread, &mut detained).await;
            punch.may_miss_mappers.update(|may| may || !self.can_find_every_mapper(inode));
            if punch.extends_from.is_none() {
                callers.enrol(&detained, punch.thread, &punch.stragglers).await;
            }
            punch.has_all_mappers.update(|had| Some(has_all && had != Some(false)));
        }
        let cache = Rc::clone(&self.sizes);
        spawn(async move {
            // A puncher may be starved for long, and nobody can store to pages that have gone again.
            let pages_have_gone = async {
                join(sleep(LONGEST_HOLD), punch.reach(Phase::Released)).await;
                cache.pages.recall_pages(inode, punch.pages.clone(), false).await;
            };
            tokio::select! {
                biased;
                () = punch.reach(Phase::Over) => {}
                () = pages_have_gone => {}
            }
            drop(detained);
        });
    }

    /// A mapping that is made after a search must bring another, by dropping the file's pages. It does
    /// that only for a handle that bypasses the cache.
    fn can_find_every_mapper(&self, inode: InodeId) -> bool {
        self.gateway.kernel.get().maps_direct_handles
            && !self.files.handles.borrow().may_be_mapped_by_another_name(inode)
    }

    /// Whether a punch lets these pages be handed out in this poll.
    pub(super) fn pass_punch(&self, inode: InodeId, pages: &Range<u64>, writable: bool) -> bool {
        let Some(punch) = self.pages.punch_over(inode, pages) else { return true };
        let passes = punch.has_reached(Phase::Held)
            && (!punch.has_reached(Phase::Released) || punch.may_be_late_for(pages));
        if passes && writable {
            // A store to a page that the file did not have cannot have come before the zeroing.
            if punch.extends_from.is_some_and(|size| pages.end > size.div_ceil(PAGE_BYTES)) {
                punch.stragglers.forget();
            }
            punch.may_drop_stores.update(|may| may || overlap(&punch.whole, pages));
            punch.has_shown_an_edge.update(|has| has || punch.has_an_edge_among(pages));
        }
        passes
    }

    /// For a sync or a close, which must hear of the stores that a wipe has dropped from `inode`, or
    /// from any file.
    pub(crate) async fn await_punches(&self, inode: Option<InodeId>) -> Result<(), Errno> {
        let mut punches = match inode {
            Some(inode) => Vec::from_iter(self.pages.punch_of(inode)),
            None => self.pages.all_punches(),
        };
        punches.retain(|punch| punch.may_drop_stores.get() || punch.may_zero_stores());
        if !punches.is_empty() {
            in_time(Box::pin(join_all(punches.iter().map(|it| it.reach(Phase::Over))))).await?;
        }
        Ok(())
    }
}
