//! Threads for the calls into the kernel that can block.
//!
//! A notification can block until another one has been sent, so none may queue for good. But a
//! thread for each would turn a burst of them into thousands of threads. So the pool grows freely
//! only while it is small, and then only when its queue has stopped moving.

use std::collections::VecDeque;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::Duration;

use tokio::sync::oneshot;

const EAGER_THREADS: usize = 8;
/// How long the queue must stand still for each further thread. It doubles with every
/// [`THREADS_PER_DOUBLING`], because threads that only wait for a processor look just the same.
const STALL: Duration = Duration::from_micros(500);
const THREADS_PER_DOUBLING: usize = 64;
const IDLE_LIFE: Duration = Duration::from_secs(10);
const STACK_BYTES: usize = 256 << 10;

struct Pool {
    queue: VecDeque<Box<dyn FnOnce() + Send>>,
    threads: usize,
    idle: usize,
    jobs_started: u64,
    is_watched: bool,
    /// Each unfinished job since the last [`backlog`] has a clone.
    token: Option<Arc<()>>,
}

static POOL: Mutex<Pool> = Mutex::new(Pool {
    queue: VecDeque::new(),
    threads: 0,
    idle: 0,
    jobs_started: 0,
    is_watched: false,
    token: None,
});
static WORK_CAME: Condvar = Condvar::new();

/// Starts `work` at once. It goes on even if the future is dropped.
pub fn start<T, W>(work: W) -> impl Future<Output = T> + use<T, W>
where
    T: Send + 'static,
    W: FnOnce() -> T + Send + 'static,
{
    let (done, outcome) = oneshot::channel();
    let mut pool = pool();
    let token = Arc::clone(pool.token.get_or_insert_default());
    pool.queue.push_back(Box::new(move || drop((done.send(work()), token))));
    if pool.idle >= pool.queue.len() {
        drop(pool);
        WORK_CAME.notify_one();
    } else {
        let grew = pool.threads < EAGER_THREADS && pool.grow();
        if !grew && !pool.is_watched {
            pool.is_watched = spawn(watch);
        }
    }
    async { outcome.await.expect("a job is only dropped by a panic") }
}

/// Returns a way to count the jobs that were started before now, and have still not ended.
pub fn backlog() -> impl Fn() -> usize {
    let token = pool().token.take().unwrap_or_default();
    move || Arc::strong_count(&token) - 1
}

impl Pool {
    fn grow(&mut self) -> bool {
        let grew = spawn(work);
        self.threads += usize::from(grew);
        grew
    }
}

fn work() {
    let mut pool = pool();
    loop {
        if let Some(job) = pool.queue.pop_front() {
            pool.jobs_started += 1;
            drop(pool);
            job();
            pool = self::pool();
            continue;
        }
        pool.idle += 1;
        let wait;
        (pool, wait) =
            WORK_CAME.wait_timeout(pool, IDLE_LIFE).expect("no job runs under this lock");
        pool.idle -= 1;
        if wait.timed_out() && pool.queue.is_empty() {
            pool.threads -= 1;
            return;
        }
    }
}

fn watch() {
    let mut pool = pool();
    while !pool.queue.is_empty() {
        let (before, doublings) = (pool.jobs_started, pool.threads / THREADS_PER_DOUBLING);
        drop(pool);
        std::thread::sleep(STALL * (1 << doublings.min(8)));
        pool = self::pool();
        if pool.jobs_started == before && pool.idle == 0 && !pool.queue.is_empty() {
            pool.grow();
        }
    }
    pool.is_watched = false;
}

fn spawn(body: fn()) -> bool {
    let thread = std::thread::Builder::new().name("notifier".into()).stack_size(STACK_BYTES);
    thread.spawn(body).inspect_err(|error| tracing::error!(%error, "cannot start a thread")).is_ok()
}

fn pool() -> MutexGuard<'static, Pool> {
    POOL.lock().expect("no job runs under this lock")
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
        assert!(pool().threads < 500);

        let all = Arc::new(Barrier::new(100));
        let meet = |all: Arc<Barrier>| start(move || all.wait());
        block_on(join_all(std::iter::repeat_n(all, 100).map(meet)));
    }
}
