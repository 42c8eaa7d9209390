//! Ending the handles of a fenced incarnation, and the programs that have them.

use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use glockworks_fs::interface::{InodeId, Operations};
use glockworks_runtime::sleep;

use super::OpenFiles;
use crate::callers::call::Outcome;

const REOPENED_AT_ONCE: usize = 256;

/// For the kernel to say what it has dropped. One that it says later only costs a lock.
const FORGETTING: Duration = Duration::from_millis(2);

impl<F: Operations> OpenFiles<F> {
    pub async fn reopen_files(self: &Rc<Self>) {
        self.handles.borrow_mut().note_incarnation(self.filesystem.incarnation());
        self.handles.borrow_mut().break_all();
        let open = Vec::from_iter(self.cache.protections.borrow().open_without_a_handle());
        let session = Rc::clone(self);
        self.parked.spawn(async move {
            session.catch_up_on_owners(&open).await;
            session.catch_up_on_the_rest().await;
        });
    }

    /// Call as a stop begins. A holder may end on the errors that follow, and leave its work running.
    pub async fn note_holders(&self) {
        if self.handles.borrow().locked.stakes().next().is_some() {
            let tree = self.cache.machine.start(async |it| it.family_tree().await).await;
            self.handles.borrow_mut().families = tree;
        }
        self.handles.borrow_mut().locked.keep_ended_locks();
    }

    /// Call before any call is served again. See [`super::locked_files`].
    pub async fn kill_the_condemned(&self) {
        let stakes = self.handles.borrow().condemned_on(self.cache.device.get());
        if !stakes.is_empty() {
            let (lost, tree) =
                (stakes.clone(), std::mem::take(&mut self.handles.borrow_mut().families));
            let barred =
                self.cache.machine.start(async |it| it.kill_losers(lost, tree).await).await;
            self.handles.borrow_mut().barred.add(barred);
        }
        self.handles.borrow_mut().note_killed(&stakes);
    }

    /// Call before a handle is used.
    pub(crate) async fn check_handle(self: &Rc<Self>, handle: u64) -> Outcome {
        Ok(self.handles.borrow().check(handle)?)
    }

    /// Nothing says which inodes a mount or an `O_PATH` descriptor holds, but those outlast a pruning.
    async fn catch_up_on_the_rest(&self) {
        let all = Vec::from_iter(self.cache.protections.borrow().inodes());
        for some in all.chunks(REOPENED_AT_ONCE) {
            for &inode in some {
                let _old_kernels_keep_it = self.cache.machine.prune(self.cache.node_of(inode));
            }
            sleep(FORGETTING).await;
            let is_kept = |inode: &InodeId| self.cache.protections.borrow().get(*inode).is_some();
            self.catch_up_on_owners(&Vec::from_iter(some.iter().copied().filter(is_kept))).await;
        }
    }

    /// A node hears of no new owners while it is out. A path is looked up afresh after that, but
    /// `fchmod` and its kin go by what the kernel has.
    async fn catch_up_on_owners(&self, open: &[InodeId]) {
        let catch_up = async |&inode| {
            let shown = self.cache.protections.borrow().get(inode).map(|(shown, _)| shown);
            if self.filesystem.protection(inode).await.is_ok_and(|now| Some(now) != shown) {
                self.upper.renew_protection(inode).await;
            }
        };
        for some in open.chunks(REOPENED_AT_ONCE) {
            join_all(some.iter().map(catch_up)).await;
        }
    }
}
