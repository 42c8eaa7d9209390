//! Waiting for readers that may still hold a file's old last page, before the kernel's size rises.
//!
//! A cached `read` takes its pages first, and only then looks at the size. A recall removes a page
//! from the cache, but not from a reader that has it. If that reader loses its processor in between,
//! and the size rises meanwhile, it copies the zeros that followed the old end. It does not sleep
//! there, so it is enough to see that each reader has run, or sleeps, once the page has gone.
//! One that is waiting for a processor is also harmless if its stack shows that it is in no read.
//!
//! Such a read sends no request, and any thread can have been handed a descriptor. So all of the
//! machine's threads count as readers.
//!
//! That wait, and the handoff of the page's lock, hold up every node's appends. So the reader that
//! took the page then rests once, if the log goes on growing, much as a lock has its minimum hold.

use std::ops::RangeInclusive;
use std::time::Duration;

use glockworks_fs::interface::InodeId;
use glockworks_machine::stretches::{Stretch, TurnAtStacks};
use glockworks_runtime::{Instant, now, sleep_until, spawn};
use glockworks_supervisor::HIDDEN_END;
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;

use super::SizeCache;
use crate::callers::watches::Caller;

/// Stands for all of the machine's threads, among those that are awaited. No thread has this number.
const EVERYONE: u32 = u32::MAX;
const READING: &[&str] = &["read", "seek", "splice", "filemap_"];
/// Stands for the part of the cost that this node cannot time: the way of the page's lock there and back.
const LOCKS_HANDOFF: Duration = Duration::from_millis(3);
const REST_PER_COST: u32 = 8;
const LONGEST_REST: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Readers {
    /// The threads that are being watched, each with those who have begun to wait for it since.
    awaited: FxHashMap<u32, Vec<oneshot::Sender<()>>>,
    turn_at_stacks: TurnAtStacks,
}

/// The part of an open file's record that is about its handles which read through the page cache.
#[derive(Default)]
pub(super) struct CachedReads {
    handles: usize,
    /// Where the file may end in any last page that a reader may have.
    ends: Option<RangeInclusive<u64>>,
    last_outwaited: Option<Rest>,
}

/// When a wait for readers ended, and what their page had cost the growth.
#[derive(Clone, Copy)]
pub struct Rest {
    since: Instant,
    cost: Duration,
}

impl Rest {
    fn end(self) -> Instant {
        self.since + (REST_PER_COST * self.cost).min(LONGEST_REST)
    }
}

impl CachedReads {
    /// `cached_ends` is asked only for the first.
    pub fn add_handle(&mut self, cached_ends: impl FnOnce() -> Option<RangeInclusive<u64>>) {
        if self.handles == 0 {
            self.ends = cached_ends();
        }
        self.handles += 1;
    }

    pub fn remove_handle(&mut self) {
        self.handles = self.handles.checked_sub(1).expect("every handle is counted");
        self.ends.take_if(|_| self.handles == 0);
    }

    fn note_last_page(&mut self, end: u64) {
        let (least, most) = self.ends.take().map_or((end, end), RangeInclusive::into_inner);
        self.ends = (self.handles > 0).then_some(least.min(end)..=most.max(end));
    }

    /// The ends, if one of them would be wrong under this size.
    fn ends_before(&self, size: u64) -> Option<RangeInclusive<u64>> {
        self.ends.clone().filter(|ends| *ends.start() < size)
    }

    /// No reader has a page that ends before `size`, unless it was given one after the ends were `seen`.
    fn note_outwaited(&mut self, seen: RangeInclusive<u64>, size: u64) {
        if self.ends.as_ref() == Some(&seen) {
            self.ends = Some(size..=*seen.end()).filter(|ends| !ends.is_empty());
        }
    }
}

impl SizeCache {
    fn cached_reads<T>(
        &self,
        inode: InodeId,
        decide: impl FnOnce(&mut CachedReads) -> T,
    ) -> Option<T> {
        self.watched.borrow_mut().get_mut(&inode).map(|file| decide(&mut file.cached_reads))
    }

    pub fn has_cached_readers(&self, inode: InodeId) -> bool {
        self.cached_reads(inode, |it| it.handles > 0) == Some(true)
    }

    /// The kernel is about to have a page with zeros from `end` on.
    pub fn note_last_page(&self, inode: InodeId, end: u64) {
        self.cached_reads(inode, |it| it.note_last_page(end));
    }

    /// Whether a reader may have a page that would be wrong if the kernel's size were `size`.
    pub fn is_growth_unsafe(&self, inode: InodeId, size: u64) -> bool {
        self.cached_reads(inode, |it| it.ends_before(size)).flatten().is_some()
    }

    /// Call when the file has grown to `size`, so that its old last pages have been recalled. Ends
    /// when the kernel may be told.
    pub async fn outwait_readers(&self, inode: InodeId, size: u64) {
        if let Some(ends) = self.cached_reads(inode, |it| it.ends_before(size)).flatten() {
            let began = now();
            let _dropped =
                self.next_run(Caller { thread: EVERYONE, inode, may_block: false }).await;
            // A hidden end is no growth, so readers may have been given the same last page again.
            if size >= HIDDEN_END {
                return;
            }
            self.cached_reads(inode, |it| {
                it.note_outwaited(ends, size);
                it.last_outwaited =
                    Some(Rest { since: now(), cost: began.elapsed() + LOCKS_HANDOFF });
            });
        }
    }

    /// For a reader that was given the last page at this time. Those who read elsewhere hold nothing up.
    pub fn rest_owed(&self, inode: InodeId, taken: Instant) -> Option<Rest> {
        let rest = self.cached_reads(inode, |it| it.last_outwaited)??;
        (taken <= rest.since && now() < rest.end()).then_some(rest)
    }

    /// For a `read` of a hot file, before it has locked any page. It ends early if the file stops growing.
    pub async fn let_growth_go_first(&self, inode: InodeId, rest: Rest) {
        let (Rest { since, cost }, end) = (rest, rest.end());
        let (mut size, mut next_look) = (None, since + cost);
        while now() < end {
            let latest = self.size_bounds(inode).ceiling;
            if size.replace(latest) == Some(latest) {
                return;
            }
            sleep_until(next_look.min(end)).await;
            next_look = now() + cost;
        }
    }

    /// Ends when the thread has run since this call. A thread may have
    /// thousands of growing files open, so they all share one watch of it.
    pub(crate) fn next_run(&self, caller: Caller) -> oneshot::Receiver<()> {
        let (done, run) = oneshot::channel();
        let is_watched = self.readers.borrow().awaited.contains_key(&caller.thread);
        self.readers.borrow_mut().awaited.entry(caller.thread).or_default().push(done);
        if !is_watched {
            let cache = self.shared();
            spawn(async move {
                let turn = cache.readers.borrow().turn_at_stacks.clone();
                let read = Stretch {
                    machine: &*cache.gateway.machine,
                    functions: READING,
                    sleeping_functions: &[],
                    turn,
                };
                while let Some(waiters) = cache.take_waiters(caller.thread) {
                    match caller.thread {
                        EVERYONE => read.outwait_everyone().await,
                        _ => read.outwait(caller).await,
                    }
                    drop(waiters);
                }
            });
        }
        run
    }

    /// `None` ends the watch.
    fn take_waiters(&self, thread: u32) -> Option<Vec<oneshot::Sender<()>>> {
        let awaited = &mut self.readers.borrow_mut().awaited;
        let waiters = awaited.remove(&thread).filter(|waiters| !waiters.is_empty())?;
        awaited.insert(thread, Vec::new());
        Some(waiters)
    }
}
