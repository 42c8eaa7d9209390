//! Writes through the page cache, on a kernel that cannot map a handle which bypasses it.
//!
//! The kernel copies each *piece* of such a write into its pages before it sends the request, so the copy is
//! like a store to a mapping. But first, as an allocation does, it makes a change of no attribute.
//!
//! 1. **That change takes the file's lock exclusively, until the write is over**, and empties the cache.
//! 2. **Fills wait meanwhile, unless the writer is waiting for a page.** So a piece's last page is either
//!    invalid and locked until our answer, or was filled before the copy.
//! 3. **A piece lands before later writebacks of its pages**, which may carry stores that followed the copy.
//! 4. **An append is refused before its copy** if the kernel may have placed it at an old end.
//! 5. **A piece fails rather than go over a store that may have followed its copy.**
//!
//! A writer that stands still loses the lock. Its write then fails if it could take effect twice.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::{Rc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join, join_all};
use glockworks_fs::interface::{Attributes, Deadline, InodeId, Operations, PAGE_BYTES, SizeHold};
use glockworks_fuse::abi::TransferIn;
use glockworks_fuse::request::{Request, pages_under};
use glockworks_machine::is_a_wait_for_a_page;
use glockworks_machine::runs::without;
use glockworks_runtime::{sleep, spawn, timeout};
use nix::errno::Errno;
use rangemap::RangeSet;
use rustc_hash::FxHashMap;
use tokio::sync::{Notify, oneshot};

use super::WHOLE_FILE;
use super::file_data::FileData;
use super::sizes::SizeCache;
use super::sizes::gate::LONGEST_HOLD;
use crate::admission::deadlines::in_time;
use crate::callers::call::{Call, Outcome};
use crate::callers::intents::Plan;

const FIRST_LOOK: Duration = Duration::from_micros(100);
/// Most writers have sent their piece, or blocked, long before this.
const USUAL_WRITE: Duration = Duration::from_millis(10);

/// A write has the kernel's lock on its file, so each file has one at most.
#[derive(Default)]
pub struct CachedWrites(RefCell<FxHashMap<InodeId, Rc<Write>>>);

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Stage {
    /// Its change of no attribute is unanswered.
    #[default]
    Preparing,
    Copying,
    /// A piece is unanswered.
    Landing,
    Over,
}

#[derive(Default)]
struct Write {
    thread: u32,
    may_append: bool,
    stage: Cell<Stage>,
    length: Option<u64>,
    landed_bytes: Cell<u64>,
    /// A piece has landed, or the write is over.
    advanced: Notify,
    /// What the file's size is, unless another node has changed it.
    size: Cell<u64>,
    /// Dropping the sender ends the hold.
    hold: RefCell<Option<(Weak<SizeHold>, oneshot::Sender<()>)>>,
    /// A hold has run out since the last piece, and another has been taken.
    was_released: Cell<bool>,
    /// The pages that programs may have stored to.
    exposed: RefCell<RangeSet<u64>>,
    /// The latest writeback of each page since the copy could begin.
    stored: RefCell<FxHashMap<u64, Bytes>>,
}

impl Write {
    fn hold(&self) -> Option<Rc<SizeHold>> {
        self.hold.borrow().as_ref()?.0.upgrade()
    }

    fn exposed_among(&self, pages: Range<u64>) -> Vec<Range<u64>> {
        let gaps = Vec::from_iter(self.exposed.borrow().gaps(&pages));
        without(pages, &gaps)
    }

    /// For a page of a piece that has just been recalled. If it was written back with other bytes than the
    /// piece has, either a store followed the copy and must stay, or the copy is missing. Nothing shows which.
    fn may_undo_a_store(&self, page: u64, offset: u64, piece: &[u8]) -> bool {
        let start = offset.max(page * PAGE_BYTES);
        self.stored.borrow().get(&page).is_some_and(|stored| {
            let stored = stored.get((start % PAGE_BYTES) as usize..).unwrap_or_default();
            !piece[(start - offset) as usize..].starts_with(stored)
        })
    }
}

impl CachedWrites {
    fn of(&self, inode: InodeId) -> Option<Rc<Write>> {
        self.0.borrow().get(&inode).cloned()
    }

    pub fn has(&self, inode: InodeId) -> bool {
        self.0.borrow().contains_key(&inode)
    }

    /// Call with the reply to a change of no attribute.
    pub fn expect_a_copy(&self, inode: InodeId) {
        self.of(inode).inspect(|write| write.stage.set(Stage::Copying));
    }

    /// Call as pages are handed out.
    pub fn expose(&self, inode: InodeId, pages: &Range<u64>) {
        self.of(inode).inspect(|write| write.exposed.borrow_mut().insert(pages.clone()));
    }

    fn end(&self, inode: InodeId, write: &Write) {
        if write.stage.replace(Stage::Over) != Stage::Over {
            self.0.borrow_mut().remove(&inode);
        }
        write.hold.take();
        write.advanced.notify_waiters();
    }
}

impl SizeCache {
    /// Call for every request, before it is served.
    pub fn follow_cached_write(&self, request: &Request, inode: InodeId) {
        let Some(write) = self.cached_writes.of(inode) else { return };
        let is_held = write.hold().is_some();
        if request.is_write_back() && is_held {
            // The copy can have made these valid.
            let TransferIn { offset, length, .. } = request.peek().unwrap_or_default();
            let pages = pages_under(offset, length.max(1).into());
            self.cached_writes.expose(inode, &pages);
            if write.stage.get() != Stage::Preparing {
                let data = request.body.get(size_of::<TransferIn>()..).unwrap_or_default();
                let data = data.chunks(PAGE_BYTES as usize).map(Bytes::copy_from_slice);
                write.stored.borrow_mut().extend(pages.clone().zip(data));
            }
            self.pages.note_unfilled_pages(inode, pages, true);
        } else if request.holds_the_files_lock() && !request.is_cached_write() {
            self.cached_writes.end(inode, &write);
            // The supervisor may have failed a piece, whose pages stay in the mappings that have them.
            if !is_held {
                let pages = pages_under(0, self.size_bounds(inode).ceiling);
                self.pages.note_unfilled_pages(inode, pages.clone(), false);
                drop(self.pages.recall_pages(inode, pages, false));
            }
        }
    }

    /// Ends when all that the kernel had copied at the time of the call is in the file.
    pub async fn outwait_copy(&self, inode: InodeId) {
        let Some(write) = self.cached_writes.of(inode) else { return };
        let landed_bytes = write.landed_bytes.get();
        while matches!(write.stage.get(), Stage::Copying | Stage::Landing)
            && write.landed_bytes.get() == landed_bytes
        {
            write.advanced.notified().await;
        }
    }

    /// Ends when the writer is seen not to have reached the last page of its piece.
    async fn see_blocked(&self, write: &Write, filler: u32) {
        let mut pause = FIRST_LOOK;
        // The wait for a page's writeback, in a function of FUSE's own, comes after the copy.
        let is_early =
            |place: Vec<u8>| is_a_wait_for_a_page(&place) && !place.starts_with(b"fuse_");
        while write.stage.get() != Stage::Copying
            || write.thread != filler
                && !self.gateway.machine.glance(write.thread, "wchan").is_ok_and(is_early)
        {
            sleep(pause).await;
            pause = USUAL_WRITE.min(2 * pause);
        }
    }
}

impl<F: Operations> FileData<F> {
    /// For a change of no attribute. Returns those for its reply, unless no write follows.
    pub(crate) async fn begin_cached_write(&self, call: &Call) -> Outcome<Option<Attributes>> {
        let (inode, thread) = (call.inode, call.thread());
        let Some(Plan { length, may_append }) = self.gateway.callers.plan_behind(call).await?
        else {
            return Ok(None);
        };
        self.files.settle_claim_of_mappers(inode).await?;
        self.drop_privileges(call).await?;
        let write = Rc::new(Write { thread, may_append, length, ..Write::default() });
        let attributes = self.hold_for(inode, &write).await?.attributes;
        if may_append && !self.sizes.ends().has_only(inode, attributes.size) {
            drop(write);
            self.gate.admit_shown(&attributes).await?;
            self.sizes.forget_old_ends(inode);
            return Err(Errno::EAGAIN.into());
        }
        write.size.set(attributes.size);
        // If the supervisor has failed this call, another may have the kernel's lock by now.
        if Deadline::current().has_passed() || self.sizes.cached_writes.has(inode) {
            return Err(Errno::EIO.into());
        }
        self.sizes.cached_writes.0.borrow_mut().insert(inode, Rc::clone(&write));
        let (cache, watched) = (Rc::clone(&self.sizes), Rc::clone(&write));
        // Nothing need show that the write is over.
        spawn(async move {
            let has_ended = || async {
                while watched.stage.get() != Stage::Over {
                    watched.advanced.notified().await;
                }
            };
            let _usually = timeout(USUAL_WRITE, has_ended()).await;
            tokio::select! {
                biased;
                () = has_ended() => {}
                () = cache.queue_for_the_lock(inode) => cache.cached_writes.end(inode, &watched),
            }
        });
        in_time(self.pages.recall_pages(inode, WHOLE_FILE, false)).await?;
        // The copy makes new frames with no fill.
        self.pages.note_frames_gone(inode);
        Ok(Some(attributes))
    }

    async fn hold_for(&self, inode: InodeId, write: &Write) -> Outcome<Rc<SizeHold>> {
        if let Some(hold) = write.hold() {
            return Ok(hold);
        }
        let hold = Rc::new(self.cx.filesystem.hold_size(inode, true).await?);
        if write.stage.get() != Stage::Over {
            let (kept, (sender, ended)) = (Rc::clone(&hold), oneshot::channel());
            let earlier = write.hold.replace(Some((Rc::downgrade(&hold), sender)));
            write.was_released.set(earlier.is_some());
            self.cx.parked.spawn(async move {
                let _in_time = timeout(LONGEST_HOLD, ended).await;
                drop(kept);
            });
        }
        Ok(hold)
    }

    /// As [`Self::hold_for`], but fails for an append that would now go over another node's bytes.
    async fn hold_again(&self, inode: InodeId, write: &Write) -> Outcome<Rc<SizeHold>> {
        let hold = self.hold_for(inode, write).await?;
        let is_misplaced = write.may_append
            && write.was_released.get()
            && self.cx.filesystem.attributes(inode).await?.value.size != write.size.get();
        if is_misplaced { Err(Errno::EIO.into()) } else { Ok(hold) }
    }

    /// For a fill. Its pages are locked, so no piece can be copied into them until it has been answered.
    pub(super) async fn wait_for_cached_write(&self, call: &Call) -> Outcome {
        let Some(write) = self.sizes.cached_writes.of(call.inode) else { return Ok(()) };
        tokio::select! {
            biased;
            landed = in_time(self.sizes.outwait_copy(call.inode)) => Ok(landed?),
            () = self.sizes.see_blocked(&write, call.thread()) => {
                self.hold_again(call.inode, &write).await.map(drop)
            }
        }
    }

    pub(crate) async fn write_through_cache(self: &Rc<Self>, call: &mut Call) -> Outcome {
        let (inode, cache) = (call.inode, &self.sizes);
        let TransferIn { offset, length, .. } = call.request.peek()?;
        let (bytes, pages) =
            (offset..offset + u64::from(length), pages_under(offset, length.into()));
        cache.pages.note_unfilled_pages(inode, whole_pages(&bytes), true);
        // Even one that was filled for this write may have been dropped, and made anew.
        self.retained().note_fill(inode, &whole_pages(&bytes));
        let last = pages.end - 1..pages.end;
        let _recalls_go_round = (!cache.pages.may_be_dirty(inode, last.start))
            .then(|| cache.pages.read_arrived(inode, last));
        let write = cache.cached_writes.of(inode).filter(|it| it.thread == call.thread());
        let landed = match &write {
            Some(write) => self.land_piece(call, write, bytes, pages.clone()).await,
            None if call.is_from_outside() => Err(Errno::EACCES.into()),
            None => Err(Errno::EIO.into()),
        };
        if landed.is_err() {
            // The kernel marks a failed piece's pages as invalid, which would lose the stores in them.
            let recalled = cache.pages.recall_pages(inode, pages, false);
            let _the_writer_has_the_last = timeout(LONGEST_HOLD / 2, recalled).await;
        } else if let Some(write) = write.filter(|it| it.length == Some(it.landed_bytes.get())) {
            cache.cached_writes.end(inode, &write);
        }
        landed
    }

    async fn land_piece(
        self: &Rc<Self>,
        call: &mut Call,
        write: &Write,
        bytes: Range<u64>,
        pages: Range<u64>,
    ) -> Outcome {
        let (inode, cache) = (call.inode, &self.sizes);
        write.stage.set(Stage::Landing);
        scopeguard::defer! {
            write.stage.update(|stage| if stage == Stage::Over { stage } else { Stage::Copying });
        }
        let was_released = write.was_released.get() || write.hold().is_none();
        // A recall may have carried the copy into the file, where others may have changed it since.
        if was_released && write.exposed.borrow().overlaps(&pages) {
            return Err(Errno::EIO.into());
        }
        // These may have been dropped and filled again since the copy, and so lack it.
        let doubtful = write.exposed_among(pages.start..pages.end - 1);
        let _hold = self.hold_again(inode, write).await?;
        write.was_released.set(false);
        let earlier = cache.pages.backlog.landed(inode, &pages);
        let listed = without(pages.clone(), &doubtful).into_iter();
        let listed = Vec::from_iter(listed.map(|run| cache.pages.backlog.add(inode, run)));
        let recalls =
            doubtful.iter().map(|run| cache.pages.recall_pages(inode, run.clone(), false));
        in_time(join(earlier, join_all(recalls))).await?;
        let piece = &call.request.body[size_of::<TransferIn>()..];
        if doubtful
            .into_iter()
            .flatten()
            .any(|page| write.may_undo_a_store(page, bytes.start, piece))
        {
            let why = "a mapping has stored to the same bytes; lock what several programs change";
            tracing::warn!(inode = inode.0, why, "a write through the cache has failed");
            return Err(Errno::EIO.into());
        }
        if write.exposed.borrow().overlaps(&pages) {
            self.retained().excuse(inode, &bytes);
        }
        let release = async {
            drop(listed);
            cache.pages.recall_pages(inode, whole_pages(&bytes), false).await;
            if bytes.end > write.size.get() {
                let recalled = cache.pages.recall_short_catch(inode, write.size.get());
                let _the_writer_has_the_last = timeout(LONGEST_HOLD / 2, recalled).await;
            }
            write.size.update(|size| size.max(bytes.end));
            write.landed_bytes.update(|landed| landed + (bytes.end - bytes.start));
            write.advanced.notify_waiters();
        };
        self.write_and_then(call, release).await?;
        // A page that has stayed in the cache may be the last one now.
        if write.exposed.borrow().contains(&(write.size.get() / PAGE_BYTES)) {
            cache.note_last_page(inode, write.size.get());
        }
        Ok(())
    }
}

fn whole_pages(bytes: &Range<u64>) -> Range<u64> {
    let first = bytes.start.div_ceil(PAGE_BYTES);
    first..first.max(bytes.end / PAGE_BYTES)
}
