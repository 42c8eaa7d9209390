//! Waiting for writeback, on kernels before 6.16, where invalidating a page does not.
//!
//! Those kernels do hold back a read of a page until its writeback has ended. So after the
//! invalidation we read each page through our own mount, and the session refuses those reads.

use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use crate::machine::Worker;

#[derive(Clone, Default)]
pub struct Barrier {
    threads: Arc<Mutex<Vec<u32>>>,
}

impl Barrier {
    /// Whether a request from `thread` is the barrier's own, and so must never wait for a lock.
    pub fn is_caller(&self, thread: u32) -> bool {
        self.threads().contains(&thread)
    }

    /// Blocks on pages with an unanswered read, just as the invalidation does.
    pub async fn await_writeback(&self, worker: &dyn Worker, node: u64, pages: Range<u64>) {
        let thread = worker.thread();
        self.threads().push(thread);
        let outcome =
            async { worker.open(node, libc::O_RDONLY).await?.touch_pages(pages).await }.await;
        self.threads().retain(|&other| other != thread);
        // An inode that has left the kernel has no writeback under way.
        if let Err(error) = outcome
            && error.raw_os_error() != Some(libc::ESTALE)
        {
            tracing::error!(node, %error, "cannot wait for writeback; use Linux 6.16 or newer");
        }
    }

    fn threads(&self) -> MutexGuard<'_, Vec<u32>> {
        self.threads.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
