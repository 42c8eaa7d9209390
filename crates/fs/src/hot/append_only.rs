//! Saying beforehand that this node's kernel can show nothing of a hot log.
//!
//! A dead node keeps its locks on files until there is proof that its machine shows nothing old. Every
//! node appends to the farm's log, so that would stop them all. A node with no handle that can read
//! therefore holds the file's *append-only lock* shared, and the first stage of its fencing then takes
//! all its locks on the file.
//!
//! The master must know that this has ended before a handle can read. So the node then takes the lock
//! deferred, which it is granted only after it has given the shared mode up.

use std::cell::Cell;

use glockworks_cluster::{Incarnation, LockError, LockId, Mode, Request, Wait};

use super::Deferred;
use super::sizes::Sizes;
use crate::interface::{InodeId, Interest};
use crate::node::patient;
use crate::setback::Attempt;

/// Whether the lock has been asked for, which it is once at most in each deferral.
#[derive(Default)]
pub(crate) struct AppendOnly(Cell<bool>);

impl Sizes {
    fn append_only_lock(&self, inode: InodeId) -> LockId {
        LockId::append_only(inode.0, self.node.member.incarnation())
    }

    /// For an append. Nothing waits for the grant, since without it a fencing only frees less.
    pub(crate) fn declare_append_only(&self, inode: InodeId, deferred: &Deferred) {
        if !deferred.append_only.0.get()
            && self.node.member.may_be_fenced_in_stages()
            && self.locks.upper.interest(inode) < Interest::Everything
        {
            deferred.append_only.0.set(true);
            let granted =
                self.node.member.acquire(self.append_only_lock(inode), patient(Mode::Shared));
            self.node.tasks.spawn(async move { drop(granted.await) });
        }
    }

    /// Call before a handle can read.
    pub(super) async fn retract_append_only(
        &self,
        inode: InodeId,
        deferred: &Deferred,
    ) -> Attempt<()> {
        if deferred.append_only.0.get() {
            let lock = self.append_only_lock(inode);
            drop(self.node.member.acquire(lock, patient(Mode::Deferred)).await?);
        }
        Ok(())
    }

    /// Call before the deferral ends. The master hears of the two in that order.
    pub(super) async fn release_append_only(&self, inode: InodeId, deferred: &Deferred) {
        if deferred.append_only.0.get() {
            self.node.member.release(self.append_only_lock(inode)).await;
        }
    }

    /// For a watcher that has been replayed. Ends when its kernel can show no old size.
    pub(super) async fn outwait_kernel(&self, watcher: Incarnation, inode: InodeId) {
        let lock = LockId::append_only(inode.0, watcher);
        if self.node.member.view().is_replayed(watcher) {
            // Only the shared mode is in the way of this.
            match self.node.member.acquire(lock, Request::new(Mode::Deferred, Wait::Try)).await {
                Err(LockError::WouldBlock { holder: Some((holder, _)) }) if holder == watcher => {
                    return;
                }
                outcome => drop(outcome),
            }
            self.node.member.release(lock).await;
        }
        self.node.member.outwait_removal(watcher).await;
    }
}
