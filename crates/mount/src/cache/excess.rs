//! Bringing the kernel's idea of a file's size down, after another node has shortened the file.
//!
//! `SEEK_END` and cached reads ask for the attributes, but then go by the kernel's own size, which
//! stays as it was if the reply is dropped: see [`super::size`]. No notification lowers it. So we
//! `stat` the file through our own mount, until the kernel has kept a reply.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use glockworks_fs::interface::InodeId;
use glockworks_runtime::timeout;
use rustix::fs::{AtFlags, StatxFlags, statx};

use super::{KernelCache, open_node};
use crate::blocking;

const PATIENCE: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub struct Lowerer {
    mount_point: Arc<PathBuf>,
    threads: Arc<Mutex<Vec<u32>>>,
}

impl Lowerer {
    pub fn new(mount_point: &Path) -> Self {
        Self { mount_point: Arc::new(mount_point.into()), threads: Arc::default() }
    }

    /// Whether a request from `thread` is our own. Nothing must be done to make its reply be dropped.
    pub fn is_caller(&self, thread: u32) -> bool {
        self.threads().contains(&thread)
    }

    /// Returns the kernel's size, once that is no greater than the file's. Blocks.
    fn lower(&self, node: u64) -> io::Result<u64> {
        let thread = nix::unistd::gettid().as_raw() as u32;
        self.threads().push(thread);
        let outcome = self.ask_until_kept(node);
        self.threads().retain(|&other| other != thread);
        outcome
    }

    fn ask_until_kept(&self, node: u64) -> io::Result<u64> {
        let began = Instant::now();
        let file = open_node(&File::open(&*self.mount_point)?, node, libc::O_PATH)?;
        let size = |how| statx(&file, "", AtFlags::EMPTY_PATH | how, StatxFlags::SIZE);
        while began.elapsed() < PATIENCE {
            let shown = size(AtFlags::STATX_FORCE_SYNC)?.stx_size;
            let kept = size(AtFlags::STATX_DONT_SYNC)?.stx_size;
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
        let lowered = timeout(PATIENCE, blocking::start(move || lowerer.lower(node))).await;
        match lowered.unwrap_or_else(|_| Err(io::ErrorKind::TimedOut.into())) {
            Ok(kept) => _ = self.existing(inode, |cached| cached.size.note_lowered(kept)),
            Err(error) => tracing::debug!(node, %error, "cannot lower the kernel's size"),
        }
    }
}
