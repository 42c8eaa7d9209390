//! File handles, such as an NFS server gives to its clients.
//!
//! A handle holds an inode's id, which is the same on every node for the inode's whole life. If the
//! kernel does not have that inode, it looks up `.` in it. It must then give a directory its place in
//! the tree: it looks up `..`, lists that to learn the name, and looks the name up.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use glockworks_fs::interface::{Error, InodeId, Operations, Result};
use glockworks_runtime::{sleep, spawn};
use nix::errno::Errno;
use rustc_hash::FxHashMap;

use super::Names;
use crate::callers::call::{Call, Failure, Outcome};
use crate::callers::watches::SystemCall;

const LOOK_AGAIN: Duration = Duration::from_millis(1);

/// The threads whose kernel is looking for a directory's name.
pub(super) type Seekers = Rc<RefCell<FxHashMap<u32, Rc<()>>>>;

/// If the kernel still has a freed inode, its handle is opened with no lookup, by the same requests as a
/// path is. But `ESTALE` is a handle's last word, where a path must be given some other error in the end.
pub(crate) async fn stale_if_by_handle(call: &Call, otherwise: Failure) -> Failure {
    match call.system_call().await {
        Ok(SystemCall::OpenByHandle) => Errno::ESTALE.into(),
        _ => otherwise,
    }
}

impl<F: Operations> Names<F> {
    pub(crate) async fn look_up_by_handle(&self, call: &mut Call) -> Outcome {
        let mut found = match &*call.request.take_name()? {
            b"." => self.filesystem.attributes_by_handle(call.inode).await?,
            _ => {
                self.filesystem
                    .attributes(self.keep_in_place(call.inode, call.thread()).await?)
                    .await?
            }
        };
        if found.value.links == 0 {
            return Err(Error::Stale.into());
        }
        self.admit_unseen(&mut found.value);
        self.drop_reply_if_count_is_falling(found.value.inode);
        call.reply(&self.entry(call, &found.value, Duration::ZERO))
    }

    /// Returns the parent. The kernel calls a handle stale if the name has changed between its three
    /// steps, so other nodes are held off until it has found the name, or has given the directory up.
    async fn keep_in_place(&self, directory: InodeId, thread: u32) -> Result<InodeId> {
        let kept = self.filesystem.keep_tree().await?;
        let parent = self.filesystem.attributes(directory).await?.value.parent;
        let parent = parent.ok_or(Error::NotDirectory)?;
        self.filesystem.keep_names(&kept, parent).await?;
        let (cache, seekers, search) =
            (self.cache.clone(), self.walks.seekers.clone(), Rc::new(()));
        let is_on = Rc::downgrade(&search);
        seekers.borrow_mut().insert(thread, search);
        spawn(async move {
            while !kept.has_ended()
                && is_on.strong_count() > 0
                && cache.protections.borrow().lookups(directory).is_some()
            {
                sleep(LOOK_AGAIN).await;
            }
            seekers.borrow_mut().retain(|_, search| Rc::as_ptr(search) != is_on.as_ptr());
        });
        Ok(parent)
    }

    /// Any other lookup. It is the last step of its thread's search for a directory's name.
    pub(crate) async fn look_up_name(&self, call: &mut Call) -> Outcome {
        let _until_answered = self.walks.seekers.borrow_mut().remove(&call.thread());
        self.look_up_with_care(call).await
    }
}
