//! Keeping threads from storing to a page that the kernel is about to drop or wipe.
//!
//! A *detained* thread stops as it leaves the kernel. It is woken as if by a signal, so an `epoll_wait`
//! with a timeout gives `EINTR`, and a `sendfile` ends short. One that waits in a fault notices nothing.
//! What it has begun in the kernel goes on, so a `read` into a mapping still stores. [`Stragglers`] counts that.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{LocalBoxFuture, Shared, join_all};
use glockworks_fs::interface::InodeId;
use glockworks_machine::{Detention, Lane, Mappers, Worker, is_a_wait_for_a_page};
use glockworks_runtime::timeout;
use rustc_hash::FxHashMap;
use tokio::sync::Mutex;

use super::Callers;
use super::stacks::WAITING_FOR_FUSE;

/// A program can block a tracer, or a look at its mappings, for as long as it likes.
const LONGEST_LOOK: Duration = Duration::from_secs(1);
/// The kernel adds each page that a thread makes dirty to this count of the thread's.
const DIRTIED: &str = "write_bytes:";

/// A file, with its device.
pub type Mapped = (u64, InodeId);
type Attempt = Shared<LocalBoxFuture<'static, Option<Rc<Detention>>>>;

#[derive(Default)]
pub(super) struct Detentions {
    /// A thread can have only one tracer.
    attempts: RefCell<FxHashMap<u32, Weak<Attempt>>>,
    /// So that searches which are blocked take only one thread of ours.
    turn_to_search: Arc<Mutex<()>>,
}

/// Its threads go on when it is dropped, unless another has them too.
#[derive(Default)]
pub struct Detained(BTreeMap<u32, Rc<Attempt>>);

/// Threads that have been detained, each with how many bytes it had made dirty by then.
#[derive(Default)]
pub struct Stragglers(RefCell<BTreeMap<u32, u64>>);

impl Stragglers {
    pub fn forget(&self) {
        self.0.take();
    }

    pub fn is_empty(&self) -> bool {
        self.0.borrow().is_empty()
    }
}

impl Callers {
    /// Returns whether all of the threads are detained now.
    pub async fn detain(&self, threads: &[u32], detained: &mut Detained) -> bool {
        let attempts = Vec::from_iter(threads.iter().map(|&thread| self.attempt(thread)));
        let outcomes = join_all(attempts.iter().map(|it| Attempt::clone(it)));
        detained.0.extend(threads.iter().copied().zip(attempts));
        timeout(LONGEST_LOOK, outcomes).await.is_ok_and(|all| all.iter().all(Option::is_some))
    }

    /// Detains each thread that can store to the file, but for `spared`. Returns whether none is left.
    pub async fn detain_mappers(&self, file: Mapped, spared: u32, detained: &mut Detained) -> bool {
        let round_up = async {
            let mut known = BTreeSet::from([spared]);
            // One may have started another before it was stopped.
            loop {
                let mut threads = self.find_mappers(file, Mappers::AndThoseInMmap).await?;
                threads.retain(|&thread| known.insert(thread));
                if threads.is_empty() {
                    return Some(());
                }
                self.detain(&threads, detained).await.then_some(())?;
            }
        };
        matches!(timeout(LONGEST_LOOK, round_up).await, Ok(Some(())))
    }

    /// Starts counting for those of the threads that are new, but for `spared`.
    pub async fn enrol(&self, detained: &Detained, spared: u32, stragglers: &Stragglers) {
        let is_new = |it: &u32| *it != spared && !stragglers.0.borrow().contains_key(it);
        let threads = Vec::from_iter(detained.0.keys().copied().filter(is_new));
        for (thread, bytes) in self.bytes_dirtied(threads).await {
            stragglers.0.borrow_mut().entry(thread).or_insert(bytes);
        }
    }

    /// How many bytes the stragglers have made dirty since they were detained. `None` if a thread other
    /// than they and `spared` may map the file, since it could have stored to the same pages.
    pub async fn dirtied_only_by(
        &self,
        stragglers: &Stragglers,
        file: Mapped,
        spared: u32,
    ) -> Option<u64> {
        let mappers =
            timeout(LONGEST_LOOK, self.find_mappers(file, Mappers::Present)).await.ok()??;
        let before = stragglers.0.borrow().clone();
        mappers.iter().all(|it| *it == spared || before.contains_key(it)).then_some(())?;
        let after = self.bytes_dirtied(before.keys().copied().collect()).await;
        Some(after.iter().map(|(thread, bytes)| bytes.saturating_sub(before[thread])).sum())
    }

    /// Leaves out the threads that cannot be looked at.
    async fn bytes_dirtied(&self, threads: Vec<u32>) -> Vec<(u32, u64)> {
        let mut counts = Vec::new();
        let count_all = async {
            for thread in threads {
                counts.extend(self.io_count(thread, DIRTIED).await.map(|bytes| (thread, bytes)));
            }
        };
        let _or_one_is_blocked = timeout(LONGEST_LOOK, count_all).await;
        counts
    }

    async fn find_mappers(&self, (device, inode): Mapped, which: Mappers) -> Option<Vec<u32>> {
        let turn = Arc::clone(&self.detentions.turn_to_search).lock_owned().await;
        let search = self.machine.start_in(Lane::Memory, async move |worker| {
            let _turn = turn;
            worker.mappers(device, inode, which).await
        });
        search.await
    }

    /// Whether the thread sleeps until a page comes, or until some request of its own is answered.
    pub fn may_await_a_fill(&self, thread: u32) -> bool {
        self.machine.glance(thread, "wchan").is_ok_and(|place| {
            is_a_wait_for_a_page(&place) || place.starts_with(WAITING_FOR_FUSE.as_bytes())
        })
    }

    pub async fn those_in_a_fault(&self, mut threads: Vec<u32>) -> Vec<u32> {
        threads.retain(|&thread| self.may_await_a_fill(thread));
        if threads.is_empty() {
            return threads;
        }
        let look = async move |worker: &dyn Worker| {
            let mut faulting = Vec::new();
            for thread in threads {
                let call = worker.read_about_thread(thread, "syscall").await;
                faulting.extend(call.is_ok_and(|it| it.starts_with(b"-1 ")).then_some(thread));
            }
            faulting
        };
        self.machine.start(look).await
    }

    fn attempt(&self, thread: u32) -> Rc<Attempt> {
        let mut attempts = self.detentions.attempts.borrow_mut();
        attempts.retain(|_, attempt| attempt.strong_count() > 0);
        attempts.get(&thread).and_then(Weak::upgrade).unwrap_or_else(|| {
            let begun = self.machine.detain(thread).map(|it| it.ok().map(Rc::new));
            let attempt = Rc::new(begun.boxed_local().shared());
            attempts.insert(thread, Rc::downgrade(&attempt));
            attempt
        })
    }
}
