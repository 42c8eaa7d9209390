//! Threads for the calls into the kernel that can block.
//!
//! A notification can block until another one has been sent, so none may queue for good. But a
//! thread for each would turn a burst of them into thousands of threads. So a pool grows freely
//! only while it is small, and then only when its queue has stopped moving.
//!
//! A user can make some kinds of job block in any number. So each [`Lane`] has a pool of its own.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use tokio::sync::oneshot;

const EAGER_THREADS: usize = 8;
/// How long the queue must stand still for each further thread. It doubles with every
/// [`THREADS_PER_DOUBLING`], because threads that only wait for a processor look just the same.
const STALL: Duration = Duration::from_micros(500);
const THREADS_PER_DOUBLING: usize = 64;
const IDLE_LIFE: Duration = Duration::from_secs(10);
const STACK_BYTES: usize = 256 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    /// Notifications about pages and sizes, which other nodes wait for. They block only on pages.
    Recall,
    /// Retaining pages that are written back. Notifications wait for these, so they must not queue together.
    Retain,
    /// Looks at threads, which no program can block.
    Look,
    /// Moving directories' entries. These wait for the kernel's locks, and other nodes bring them.
    Move,
    /// Reading programs' memory, which blocks for as long as they like.
    Memory,
    /// The same, in search of pinned pages. No call waits for these, so none may queue behind them.
    Search,
    /// All else. Whatever waits for one of these does so within a deadline, or holds up only this node.
    Call,
}

struct Pool {
    queue: VecDeque<Box<dyn FnOnce() + Send>>,
    threads: usize,
    /// The last to have had a job gets the next, since its stack is still in the caches.
    idle: Vec<Thread>,
    /// Those that have been woken, and have not looked at the queue yet.
    waking: usize,
    jobs_started: u64,
    is_watched: bool,
    /// Each unfinished job since the last [`Lane::backlog`] has a clone.
    token: Option<Arc<()>>,
}

static POOLS: [Mutex<Pool>; 7] = [const { Mutex::new(Pool::EMPTY) }; _];

impl Pool {
    const EMPTY: Self = Self {
        queue: VecDeque::new(),
        threads: 0,
        idle: Vec::new(),
        waking: 0,
        jobs_started: 0,
        is_watched: false,
        token: None,
    };
}

/// [`Lane::start`], in the usual lane.
pub fn start<T, W>(work: W) -> impl Future<Output = T> + use<T, W>
where
    T: Send + 'static,
    W: FnOnce() -> T + Send + 'static,
{
    Lane::Call.start(work)
}

impl Lane {
    fn most_threads(self) -> usize {
        match self {
            Self::Recall => 4096,
            Self::Look => EAGER_THREADS,
            Self::Move => 64,
            Self::Retain => 64,
            Self::Memory | Self::Search | Self::Call => 1024,
        }
    }

    /// The others would fence this node for a recall that waited long for a thread.
    fn most_doublings(self) -> usize {
        if self == Self::Recall { 3 } else { 8 }
    }

    /// Starts `work` at once. It goes on even if the future is dropped.
    pub fn start<T, W>(self, work: W) -> impl Future<Output = T> + use<T, W>
    where
        T: Send + 'static,
        W: FnOnce() -> T + Send + 'static,
    {
        let (done, outcome) = oneshot::channel();
        let mut pool = self.pool();
        let token = Arc::clone(pool.token.get_or_insert_default());
        pool.queue.push_back(Box::new(move || drop((done.send(work()), token))));
        if let Some(worker) = pool.idle.pop() {
            pool.waking += 1;
            drop(pool);
            worker.unpark();
        } else if pool.threads < self.most_threads() {
            let grew = pool.threads < EAGER_THREADS && self.grow(&mut pool);
            if !grew && !pool.is_watched {
                pool.is_watched = self.spawn(Self::watch);
            }
        }
        async { outcome.await.expect("a job is only dropped by a panic") }
    }

    /// Returns a way to count the jobs that were started before now, and have still not ended.
    pub fn backlog(self) -> impl Fn() -> usize {
        let token = self.pool().token.take().unwrap_or_default();
        move || Arc::strong_count(&token) - 1
    }

    fn grow(self, pool: &mut Pool) -> bool {
        let grew = self.spawn(Self::work);
        pool.threads += usize::from(grew);
        grew
    }

    fn work(self) {
        let mut pool = self.pool();
        loop {
            if let Some(job) = pool.queue.pop_front() {
                pool.jobs_started += 1;
                drop(pool);
                job();
                pool = self.pool();
                continue;
            }
            let (this, since) = (thread::current(), Instant::now());
            pool.idle.push(this.clone());
            while let Some(place) = pool.idle.iter().rposition(|it| it.id() == this.id()) {
                if since.elapsed() >= IDLE_LIFE {
                    pool.idle.remove(place);
                    pool.threads -= 1;
                    return;
                }
                drop(pool);
                thread::park_timeout(IDLE_LIFE);
                pool = self.pool();
            }
            pool.waking -= 1;
        }
    }

    fn watch(self) {
        let mut pool = self.pool();
        while !pool.queue.is_empty() && pool.threads < self.most_threads() {
            let (before, doublings) = (pool.jobs_started, pool.threads / THREADS_PER_DOUBLING);
            drop(pool);
            std::thread::sleep(STALL * (1 << doublings.min(self.most_doublings())));
            pool = self.pool();
            let is_stalled =
                pool.jobs_started == before && pool.waking == 0 && !pool.queue.is_empty();
            if is_stalled && pool.threads < self.most_threads() {
                self.grow(&mut pool);
            }
        }
        pool.is_watched = false;
    }

    fn spawn(self, body: fn(Self)) -> bool {
        let thread = std::thread::Builder::new().name("notifier".into()).stack_size(STACK_BYTES);
        let thread = thread.spawn(move || body(self));
        thread.inspect_err(|error| tracing::error!(%error, "cannot start a thread")).is_ok()
    }

    fn pool(self) -> MutexGuard<'static, Pool> {
        POOLS[self as usize].lock().expect("no job runs under this lock")
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use futures::executor::block_on;
    use futures::future::join_all;

    use super::*;

    #[test]
    fn grows_for_jobs_that_wait_for_each_other_but_not_for_a_burst() {
        block_on(join_all((0..5_000).map(|_| start(|| std::thread::sleep(STALL / 5)))));
        assert!(Lane::Call.pool().threads < 500);

        let all = Arc::new(Barrier::new(100));
        let meet = |all: Arc<Barrier>| start(move || all.wait());
        block_on(join_all(std::iter::repeat_n(all, 100).map(meet)));
    }

    #[test]
    fn blocked_moves_take_only_so_many_threads_and_hold_up_no_recall() {
        let lock = Arc::new(std::sync::RwLock::new(()));
        let held = lock.write().unwrap();
        let block = |lock: Arc<std::sync::RwLock<()>>| Lane::Move.start(move || drop(lock.read()));
        let moves = Vec::from_iter(std::iter::repeat_n(Arc::clone(&lock), 5_000).map(block));
        block_on(Lane::Recall.start(|| ()));
        while Lane::Move.pool().is_watched {
            std::thread::sleep(STALL);
        }
        assert_eq!(Lane::Move.pool().threads, Lane::Move.most_threads());
        drop(held);
        block_on(join_all(moves));
    }
}
