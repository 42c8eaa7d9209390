//! Stopping a program that has lost a lock in a fencing, and still believes that it holds it.
//!
//! A lock guards more than its own handle: a database's journal, say, or the file beside a lock file.
//! Nothing says what. So until the lock would have ended, by a close or an unlock of the whole file,
//! its holder may change nothing on the volume. Nor may the holder's descendants, which work for it.

use std::cell::RefCell;

use glockworks_fs::interface::Operations;
use nix::errno::Errno;
use rustc_hash::FxHashSet;

use super::Session;
use super::call::Call;
use super::intents::{Kin, OpenFiles};
use crate::machine::Worker;

/// The threads that were found to work for no such holder. Only the next fencing can change that, but
/// they are forgotten at each sweep, before their numbers can be given out again.
#[derive(Default)]
pub struct Cleared(RefCell<FxHashSet<u32>>);

impl Cleared {
    pub fn sweep(&self) {
        self.0.take();
    }
}

impl<F: Operations> Session<F> {
    /// If so, [`Self::rule_out_lost_locks`] must come before any change by the thread.
    pub(super) fn may_have_lost_a_lock(&self, thread: u32) -> bool {
        self.handles.borrow().has_lost_locks()
            && self.cache.own_calls.aim_of(thread).is_none()
            && !self.cleared.0.borrow().contains(&thread)
    }

    pub(super) async fn rule_out_lost_locks(&self, call: &Call) -> Result<(), Errno> {
        let (thread, device) = (call.thread(), self.cache.device.get());
        let list = async move |worker: &dyn Worker| OpenFiles::of(worker, thread).await;
        let open = self.look_at_processes(call, |_| list).await?;
        let is_a_holder = self.look_at_processes(call, |handles| {
            let describe = |inode| {
                let parties = handles.parties_to_loss(inode)?;
                Some((inode, parties, handles.has_lost_lock_of(call.account(), inode)))
            };
            let files = Vec::from_iter(open.inodes().filter_map(describe));
            async move |worker: &dyn Worker| {
                for (inode, parties, is_same_user) in files {
                    let kin = Kin::of(worker, parties).await?;
                    if open.may_include_broken(worker, &kin, (device, inode), is_same_user).await? {
                        return Ok(true);
                    }
                }
                Ok(false)
            }
        });
        if is_a_holder.await? {
            return Err(Errno::EIO);
        }
        self.cleared.0.borrow_mut().insert(thread);
        Ok(())
    }
}
