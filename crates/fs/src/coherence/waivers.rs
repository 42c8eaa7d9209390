//! Saying beforehand that this node's kernel shows nothing of an inode once the lease is over.
//!
//! A dead node keeps its locks for as long as its machine could show what they cover. Every node has the
//! farm's log and its busiest directory, so that would stop them all. A node that holds an inode's
//! *waiver* shared loses its locks on that inode with the first stage of its fencing.
//!
//! The master must know that a waiver has ended before the kernel is given more. So the node then takes
//! it deferred, which it is granted only after it has given the shared mode up.

use futures::FutureExt;
use futures::future::{LocalBoxFuture, Shared};
use glockworks_cluster::{Incarnation, LockError, LockId, Mode, Request, Wait};

use super::Locks;
use crate::interface::InodeId;
use crate::node::patient;

/// Ends when a request for a waiver has been granted or has failed.
pub(crate) type Waiving = Shared<LocalBoxFuture<'static, ()>>;

impl Locks {
    fn waiver(&self, inode: InodeId) -> LockId {
        LockId::waiver(inode.0, self.node.member.incarnation())
    }

    /// No call waits for the grant, since without it a fencing only frees less.
    pub(crate) fn waive(&self, inode: InodeId) -> Waiving {
        let granted = self.node.member.acquire(self.waiver(inode), patient(Mode::Shared));
        let waiving = granted.map(drop).boxed_local().shared();
        self.node.tasks.spawn(waiving.clone());
        waiving
    }

    pub(crate) async fn retract_waiver(&self, inode: InodeId) -> Result<(), LockError> {
        self.node.member.acquire(self.waiver(inode), patient(Mode::Deferred)).await.map(drop)
    }

    /// The master hears of this before it hears anything more about the inode.
    ///
    /// Await the [`Waiving`] or a retraction first. A request that still waits would go to the
    /// next master, and the waiver would then stay for good.
    pub(crate) async fn release_waiver(&self, inode: InodeId) {
        self.node.member.release(self.waiver(inode)).await;
    }

    /// For a member that has been replayed. Ends when its kernel can show nothing of `inode`.
    pub(crate) async fn outwait_kernel(&self, dead: Incarnation, inode: InodeId) {
        let (member, waiver) = (&self.node.member, LockId::waiver(inode.0, dead));
        if member.view().is_replayed(dead) {
            // Only the shared mode is in the way of this.
            match member.acquire(waiver, Request::new(Mode::Deferred, Wait::Try)).await {
                Err(LockError::WouldBlock { holder: Some((holder, _)) }) if holder == dead => {
                    return;
                }
                outcome => drop(outcome),
            }
            member.release(waiver).await;
        }
        member.outwait_removal(dead).await;
    }
}
