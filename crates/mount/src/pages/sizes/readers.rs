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

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use glockworks_fs::interface::InodeId;
use glockworks_machine::linux::blocking::Lane;
use glockworks_machine::{Machine, Worker};
use glockworks_runtime::{now, sleep, spawn};
use rustc_hash::FxHashMap;
use tokio::sync::{Mutex, oneshot};

use super::SizeCache;
use crate::callers::stacks::is_outside_any_read;
use crate::callers::watches::{Caller, Watch, processor_time_of};

/// Stands for all of the machine's threads, among those that are awaited. No thread has this number.
const EVERYONE: u32 = u32::MAX;
/// Far more than a reader needs to get from its pages to the size, even if interrupts are billed to it.
const ENOUGH_TIME: Duration = Duration::from_millis(1);
/// It must not grow with the wait: a program that cuts its loans short needs hundreds of them.
const PAUSE: Duration = Duration::from_millis(1);
/// Any user who may read a file can starve a thread on purpose, and its writers on all nodes wait
/// meanwhile. So a reader that takes longer than this is lent a processor.
const USUAL_WAIT: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Readers {
    /// The threads that are being watched, each with those who have begun to wait for it since.
    awaited: FxHashMap<u32, Vec<oneshot::Sender<()>>>,
    /// A process can block a look at its stacks, by stalling in an `exec`. So they go one at a time.
    turn_at_stacks: Arc<Mutex<()>>,
}

/// The part of an open file's record that is about its handles which read through the page cache.
#[derive(Default)]
pub(super) struct CachedReads {
    handles: usize,
    /// Where the file may end in any last page that a reader may have.
    ends: Option<RangeInclusive<u64>>,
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

struct Reader {
    watch: Watch,
    /// Its first two different processor times. The first may leave out some that it had had by then.
    times: Vec<Duration>,
}

impl Reader {
    /// [`Watch`] alone counts in ticks, which would take a hundred loans.
    fn has_run(&mut self, machine: &dyn Machine) -> bool {
        if self.watch.has_run(machine) {
            return true;
        }
        let Ok(time) = processor_time_of(machine, self.watch.caller.thread) else { return false };
        if self.times.len() < 2 && !self.times.contains(&time) {
            self.times.push(time);
        }
        self.times.get(1).is_some_and(|&start| time >= start + ENOUGH_TIME)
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
            let _dropped =
                self.next_run(Caller { thread: EVERYONE, inode, may_block: false }).await;
            self.cached_reads(inode, |it| it.note_outwaited(ends, size));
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
                while let Some(waiters) = cache.take_waiters(caller.thread) {
                    match caller.thread {
                        EVERYONE => cache.outwait_everyone(caller).await,
                        _ => cache.outwait(caller).await,
                    }
                    drop(waiters);
                }
            });
        }
        run
    }

    async fn outwait_everyone(&self, caller: Caller) {
        let find_awake = async |worker: &dyn Worker| {
            let mut awake = Vec::new();
            for thread in worker.threads().await {
                // Only a sleeping thread shows a place.
                let place = worker.read_about_thread(thread, "wchan").await.unwrap_or_default();
                awake.extend(matches!(&place[..], b"" | b"0").then_some(thread));
            }
            awake
        };
        let mut awake = self.gateway.machine.start_in(Lane::Look, find_awake).await;
        awake.retain(|&thread| !self.gateway.machine.is_our_thread(thread));
        join_all(awake.into_iter().map(|thread| self.outwait(Caller { thread, ..caller }))).await;
    }

    async fn outwait(&self, caller: Caller) {
        tokio::select! {
            biased;
            () = self.watch_reader(caller) => {}
            () = self.see_outside_any_read(caller.thread) => {}
        }
    }

    /// `None` ends the watch.
    fn take_waiters(&self, thread: u32) -> Option<Vec<oneshot::Sender<()>>> {
        let awaited = &mut self.readers.borrow_mut().awaited;
        let waiters = awaited.remove(&thread).filter(|waiters| !waiters.is_empty())?;
        awaited.insert(thread, Vec::new());
        Some(waiters)
    }

    async fn see_outside_any_read(&self, thread: u32) {
        loop {
            sleep(USUAL_WAIT / 2).await;
            let turns = Arc::clone(&self.readers.borrow().turn_at_stacks);
            let turn = turns.lock_owned().await;
            let look = async move |worker: &dyn Worker| {
                let _turn = turn;
                is_outside_any_read(worker, thread).await
            };
            if self.gateway.machine.start(look).await {
                return;
            }
        }
    }

    /// It pauses on a timer, since every other user's calls need the threads that can block.
    async fn watch_reader(&self, caller: Caller) {
        let began = now();
        let mut reader = Reader { watch: Watch::new(caller, began), times: Vec::new() };
        let lend = async move |worker: &dyn Worker| worker.lend_a_processor(caller.thread).await;
        while !reader.has_run(&*self.gateway.machine) {
            sleep(PAUSE).await;
            if began.elapsed() >= USUAL_WAIT {
                self.gateway.machine.start_in(Lane::Look, lend).await;
            }
        }
    }
}
