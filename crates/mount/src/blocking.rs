//! Threads for the calls into the kernel that can block.

use std::sync::LazyLock;
use std::time::Duration;

use tokio::runtime::{Builder, Runtime};

/// A notification can block until another one has been sent, so none may queue for a thread.
/// There is at most about one blocked for each process that waits for the mount.
const MOST_THREADS: usize = 16_384;

static POOL: LazyLock<Runtime> = LazyLock::new(|| {
    Builder::new_current_thread()
        .max_blocking_threads(MOST_THREADS)
        .thread_keep_alive(Duration::from_secs(5))
        .thread_stack_size(128 << 10)
        .thread_name("notifier")
        .build()
        .expect("a runtime without drivers needs nothing that can run out")
});

/// Starts `work` at once. It goes on even if the future is dropped.
pub fn start<T, W>(work: W) -> impl Future<Output = T> + use<T, W>
where
    T: Send + 'static,
    W: FnOnce() -> T + Send + 'static,
{
    let work = POOL.spawn_blocking(work);
    async { work.await.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic())) }
}
