//! Hiding `ESTALE` from calls that race with another node's rename or unlink.
//!
//! A call on a path is several requests, and the inode that its lookup found may be gone by the
//! next. `ESTALE` makes the kernel start over, but only once. So the second time round we hold open
//! whatever that thread looks up, as a local file system's reference count would.

use std::time::Duration;

use glockworks_fs::access::{Credentials, Rights};
use glockworks_fs::interface::{Error, InodeId, Operations};
use glockworks_runtime::{Instant, now};
use nix::errno::Errno;
use rustc_hash::FxHashMap;

use super::Session;
use super::call::{Call, Outcome};
use crate::kernel::abi::opcode;

const RETRY_WINDOW: Duration = Duration::from_secs(3);
/// Enough for the paths of one call. A thread that has moved on soon stops paying.
const MOST_PINS: u32 = 8;

/// The threads that were told `ESTALE` lately.
#[derive(Default)]
pub struct Retries(FxHashMap<u32, Retry>);

#[derive(Default)]
struct Retry {
    stale: Option<InodeId>,
    last_seen: Instant,
    pins_left: u32,
    pinned: Vec<InodeId>,
}

impl Retries {
    pub fn expects(&self, thread: u32) -> bool {
        self.0.get(&thread).is_some_and(|retry| retry.pins_left > 0)
    }

    /// Returns the inodes to close.
    pub fn sweep(&mut self) -> Vec<InodeId> {
        let over = self.0.extract_if(|_, retry| retry.last_seen.elapsed() > RETRY_WINDOW);
        over.flat_map(|(_, retry)| retry.pinned).collect()
    }

    pub fn into_pinned(self) -> impl Iterator<Item = InodeId> {
        self.0.into_values().flat_map(|retry| retry.pinned)
    }
}

impl<F: Operations> Session<F> {
    pub(super) fn explain_stale(&self, call: &Call) -> Errno {
        // A directory is empty when it goes, so this was true at that moment.
        if matches!(call.request.header.opcode, opcode::LOOKUP | opcode::READDIR) {
            return Errno::ENOENT;
        }
        let earlier = self.retries.borrow().0.get(&call.thread()).and_then(|retry| retry.stale);
        // No path leads to the same dead inode twice, so the caller is inside it. A link is the
        // exception: there, the request's inode is the directory, which may be alive.
        if earlier == Some(call.inode) && call.request.header.opcode != opcode::LINK {
            return Errno::ENOENT;
        }
        self.start_over(call.thread(), Some(call.inode))
    }

    pub(super) fn start_over(&self, thread: u32, stale: Option<InodeId>) -> Errno {
        self.deadlines.will_start_over(thread);
        let retry = Retry { stale, last_seen: now(), pins_left: MOST_PINS, pinned: Vec::new() };
        let earlier = self.retries.borrow_mut().0.insert(thread, retry);
        for inode in earlier.into_iter().flat_map(|retry| retry.pinned) {
            self.filesystem.close(inode);
        }
        Errno::ESTALE
    }

    /// Returns false if the inode has already gone.
    pub(super) async fn pin(&self, thread: u32, inode: InodeId) -> Outcome<bool> {
        match self.filesystem.open(Credentials::ROOT, inode, Rights::NONE).await {
            Err(Error::Stale) => return Ok(false),
            opened => opened?,
        };
        let mut retries = self.retries.borrow_mut();
        let retry = retries.0.entry(thread).or_default();
        retry.last_seen = now();
        retry.pins_left = retry.pins_left.saturating_sub(1);
        retry.pinned.push(inode);
        Ok(true)
    }
}
