//! Putting right the kernel's count of a file's links.
//!
//! When a name is removed, the kernel takes one from its own count, for the inode that it believed
//! the name to stand for. That count may have been old, or may have fallen already with a `stat`,
//! and the name may have stood for another inode by then. `stat` asks us afresh, but `link` does
//! not, and refuses a file whose count is zero. It does look its new name up first, so a lookup that
//! finds nothing waits until we have had the kernel ask.
//!
//! A `link` that is past its lookups cannot be made to wait. So from when a removal comes until its
//! caller has run, the kernel is made to drop every count that it is sent for that inode. And if
//! the file keeps a name, the count that the kernel subtracts from is first made at least two.

use std::cell::RefCell;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{join_all, select};
use glockworks_fs::interface::{InodeId, Operations};
use glockworks_runtime::{now, timeout};

use super::Paths;
use crate::barriers::guards::{Guard, start_guard};
use crate::barriers::own_calls::Purpose;
use crate::callers::call::Call;
use crate::callers::watches::Watch;
use crate::machine::Worker;

/// The file's lock may be out of reach, and most lookups have nothing to do with that file.
const PATIENCE: Duration = Duration::from_secs(1);
/// The kernel drops our answer if a write ends meanwhile. A count of zero may also be the truth.
const MOST_TRIES: u32 = 32;

#[derive(Default)]
pub struct Recounts {
    due: RefCell<Vec<Recount>>,
    /// The inodes whose counts the kernel may be about to lower, each for as long as its token lives.
    falling: RefCell<Vec<(InodeId, Weak<()>)>>,
}

struct Recount {
    thread: u32,
    /// Dropped at the thread's next request, which is the quickest proof that it has run.
    unheard: Option<oneshot::Sender<()>>,
    done: Guard,
}

impl Recounts {
    /// Call for every request.
    pub fn heard_from(&self, thread: u32) {
        self.due.borrow_mut().retain_mut(|recount| {
            recount.unheard.take_if(|_| recount.thread == thread);
            recount.done.clone().now_or_never().is_none()
        });
    }

    /// Keep the result until the kernel has lowered its counts of `inodes`, or is sure not to.
    pub fn expect_fall(&self, inodes: &[InodeId]) -> Arc<()> {
        let (token, mut falling) = (Arc::new(()), self.falling.borrow_mut());
        falling.retain(|(_, token)| token.strong_count() > 0);
        falling.extend(inodes.iter().map(|&inode| (inode, Arc::downgrade(&token))));
        token
    }

    fn is_falling(&self, inode: InodeId) -> bool {
        self.falling.borrow().iter().any(|(it, token)| *it == inode && token.strong_count() > 0)
    }

    pub fn are_due(&self) -> bool {
        !self.due.borrow().is_empty()
    }

    pub async fn wait(&self) {
        let due: Vec<_> = self.due.borrow().iter().map(|recount| recount.done.clone()).collect();
        if timeout(PATIENCE, join_all(due)).await.is_err() {
            self.due.borrow_mut().clear();
        }
    }
}

/// Has the kernel ask for the inode's attributes until it counts at least `least` links.
async fn raise_count(worker: &dyn Worker, node: u64, least: u32) {
    for _ in 0..MOST_TRIES {
        if !worker.cached_attributes(node).await.is_ok_and(|kept| kept.links < least) {
            return;
        }
        let Ok(file) = worker.open(node, libc::O_PATH).await else { return };
        if file.fresh_size().await.is_err() {
            return;
        }
    }
}

impl<F: Operations> Paths<F> {
    /// Call in the same poll as a reply with the attributes of `inode`, unless its caller has locked that.
    pub(crate) fn drop_reply_if_count_is_falling(&self, inode: InodeId) {
        if self.walks.recounts.is_falling(inode) {
            let _not_cached = self.cache.machine.invalidate_attributes(self.cache.node_of(inode));
        }
    }

    /// For a file that still has a name. The kernel may never have counted the one that has gone.
    pub(super) async fn keep_count_above_zero(&self, inode: InodeId) {
        let (own, node) = (self.cache.own_calls.clone(), self.cache.node_of(inode));
        let raised = self.cache.machine.start(async move |worker| {
            let _own = own.enter(worker, inode, Purpose::Overcount);
            raise_count(worker, node, 2).await;
        });
        let _the_recount_follows = timeout(PATIENCE, raised).await;
    }

    /// Call before the reply that makes the kernel lower its count for `inode`.
    pub(super) fn recount(&self, call: &Call, inode: InodeId) {
        let (unheard, heard) = oneshot::channel();
        let (caller, cache) = (call.caller(), self.cache.clone());
        let (own, node) = (cache.own_calls.clone(), cache.node_of(inode));
        let falling = self.walks.recounts.expect_fall(&[inode]);
        let refresh = async move |worker: &dyn Worker| {
            let _own = own.enter(worker, inode, Purpose::Refresh);
            let Ok(file) = worker.open(node, libc::O_PATH).await else { return };
            if file.fresh_size().await.is_ok() {
                raise_count(worker, node, 1).await;
            }
        };
        // This starts only after the reply. Until then the caller is asleep, as if it had run.
        let done = start_guard(None, async move {
            let mut watch = Watch::new(caller, now());
            select(heard, Box::pin(cache.callers.await_run(&mut watch, |_| false))).await;
            drop(falling);
            cache.machine.start(refresh).await;
        });
        let thread = call.thread();
        self.walks.recounts.due.borrow_mut().push(Recount { thread, unheard: Some(unheard), done });
    }
}
