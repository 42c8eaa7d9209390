//! Putting right the kernel's count of a file's links.
//!
//! When a name is removed, the kernel takes one from its own count, for the inode that it believed
//! the name to stand for. That count may have been old, or may have fallen already with a `stat`,
//! and the name may have stood for another inode by then. `stat` asks us afresh, but `link` does
//! not, and refuses a file whose count is zero, without a request.
//!
//! So no removal succeeds until the kernel counts at least two links for every living file that it
//! may subtract from. From when the removal comes until its caller has run, the kernel is made to
//! drop every other count that it is sent for that inode. After that it is told the true one.

use std::cell::RefCell;
use std::sync::{Arc, Weak};
use std::time::Duration;

use glockworks_fs::interface::{Deadline, Error, InodeId, Operations, Result, Unlinked};
use glockworks_machine::Worker;
use glockworks_runtime::{sleep, spawn};

use super::Paths;
use crate::barriers::own_calls::Purpose;
use crate::callers::call::Call;

const PAUSE: Duration = Duration::from_millis(1);
/// The kernel drops our answer if a write ends meanwhile. A count of zero may also be the truth.
const MOST_TRIES: u32 = 32;

#[derive(Default)]
pub struct Recounts {
    /// The inodes whose counts the kernel may be about to lower, each for as long as its token lives.
    falling: RefCell<Vec<(InodeId, Weak<()>)>>,
}

impl Recounts {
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
}

/// Has the kernel ask for the inode's attributes until it counts at least `least` links. Returns
/// whether it does, or does not have the inode.
async fn raise_count(worker: &dyn Worker, node: u64, least: u32) -> bool {
    for _ in 0..MOST_TRIES {
        if !worker.cached_attributes(node).await.is_ok_and(|kept| kept.links < least) {
            return true;
        }
        let Ok(file) = worker.open(node, libc::O_PATH).await else { break };
        if file.fresh_size().await.is_err() {
            break;
        }
    }
    false
}

/// The files that may outlive a removal, and whose counts the kernel may lower for it. It will take a
/// link from one of `believed`, where the volume has taken one from `unlinked`.
pub(super) fn survivors(believed: &[InodeId], unlinked: Option<Unlinked>) -> Vec<InodeId> {
    let mistaken =
        believed.iter().copied().filter(|&it| unlinked.is_none_or(|real| real.inode != it));
    mistaken.chain(unlinked.filter(|it| it.has_other_names).map(|it| it.inode)).collect()
}

impl<F: Operations> Paths<F> {
    /// Call in the same poll as a reply with the attributes of `inode`, unless its caller has locked that.
    pub(crate) fn drop_reply_if_count_is_falling(&self, inode: InodeId) {
        if self.walks.recounts.is_falling(inode) {
            let _not_cached =
                self.gateway.machine.invalidate_attributes(self.gateway.node_of(inode));
        }
    }

    /// For a removal that has been made. If this fails, so must the call, since the kernel then lowers nothing.
    pub(super) async fn keep_counts_above_zero(&self, survivors: &[InodeId]) -> Result<()> {
        for &inode in survivors {
            if !matches!(Deadline::current().limit(self.overcount(inode)).await, Ok(Ok(()))) {
                return Err(Error::Unavailable(
                    "the kernel does not take a file's count of links".into(),
                ));
            }
        }
        Ok(())
    }

    async fn overcount(&self, inode: InodeId) -> Result<()> {
        loop {
            let (own, node) = (self.gateway.own_calls.clone(), self.gateway.node_of(inode));
            let raised = self.gateway.machine.start(async move |worker| {
                let _own = own.enter(worker, inode, Purpose::Overcount);
                raise_count(worker, node, 2).await
            });
            if raised.await {
                return Ok(());
            }
            match self.cx.filesystem.attributes(inode).await {
                Ok(living) if living.value.links > 0 => sleep(PAUSE).await,
                Ok(_) | Err(Error::Stale) => return Ok(()),
                Err(error) => return Err(error),
            }
        }
    }

    /// Call before the reply that makes the kernel lower its count for `inode`.
    pub(super) fn recount(&self, call: &Call, inode: InodeId) {
        let (mut reply, cache) =
            (self.gateway.callers.replies.track(call.caller()), self.sizes.clone());
        let (own, node) = (cache.gateway.own_calls.clone(), cache.gateway.node_of(inode));
        let falling = self.walks.recounts.expect_fall(&[inode]);
        let refresh = async move |worker: &dyn Worker| {
            let _own = own.enter(worker, inode, Purpose::Refresh);
            let Ok(file) = worker.open(node, libc::O_PATH).await else { return };
            if file.fresh_size().await.is_ok() {
                raise_count(worker, node, 1).await;
            }
        };
        // This starts only after the reply. Until then the caller is asleep, as if it had run.
        spawn(async move {
            reply.taken_in().await;
            drop(falling);
            cache.gateway.machine.start(refresh).await;
        });
    }
}
