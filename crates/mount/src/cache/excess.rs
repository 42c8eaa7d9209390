//! Bringing the kernel's idea of a file's size down, after another node has shortened the file.
//!
//! `SEEK_END` and cached reads ask for the attributes, but then go by the kernel's own size, which
//! stays as it was if the reply is dropped: see [`super::size`]. No notification lowers it. So we
//! `stat` the file through our own mount, until the kernel has kept a reply.

use std::io;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use glockworks_fs::interface::InodeId;
use glockworks_runtime::{now, timeout};

use super::KernelCache;
use crate::machine::Worker;

const PATIENCE: Duration = Duration::from_secs(5);

#[derive(Clone, Default)]
pub struct Lowerer {
    threads: Arc<Mutex<Vec<u32>>>,
}

impl Lowerer {
    /// Whether a request from `thread` is our own. Nothing must be done to make its reply be dropped.
    pub fn is_caller(&self, thread: u32) -> bool {
        self.threads().contains(&thread)
    }

    /// Returns the kernel's size, once that is no greater than the file's. Blocks.
    async fn lower(&self, worker: &dyn Worker, node: u64) -> io::Result<u64> {
        self.with_thread_listed(worker, Self::ask_until_kept(worker, node)).await
    }

    pub(super) async fn with_thread_listed<T>(
        &self,
        worker: &dyn Worker,
        work: impl Future<Output = T>,
    ) -> T {
        let thread = worker.thread();
        self.threads().push(thread);
        let outcome = work.await;
        self.threads().retain(|&other| other != thread);
        outcome
    }

    async fn ask_until_kept(worker: &dyn Worker, node: u64) -> io::Result<u64> {
        let began = now();
        let file = worker.open(node, libc::O_PATH).await?;
        while began.elapsed() < PATIENCE {
            let shown = file.fresh_size().await?;
            let kept = file.cached_size().await?;
            if kept <= shown {
                return Ok(kept);
            }
        }
        Err(io::ErrorKind::TimedOut.into())
    }

    fn threads(&self) -> MutexGuard<'_, Vec<u32>> {
        self.threads.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl KernelCache {
    pub fn may_exceed(&self, inode: InodeId, size: u64) -> bool {
        self.existing(inode, |cached| cached.size.may_exceed(size)) == Some(true)
    }

    /// Ends when the kernel's size has been no greater than the file's, or that has taken too long.
    pub async fn lower_size(&self, inode: InodeId) {
        let (lowerer, node) = (self.lowerer.clone(), self.node_of(inode));
        let lowering = self.machine.start(async move |worker| lowerer.lower(worker, node).await);
        let lowered = timeout(PATIENCE, lowering).await;
        match lowered.unwrap_or_else(|_| Err(io::ErrorKind::TimedOut.into())) {
            Ok(kept) => _ = self.existing(inode, |cached| cached.size.note_lowered(kept)),
            Err(error) => tracing::debug!(node, %error, "cannot lower the kernel's size"),
        }
    }
}
