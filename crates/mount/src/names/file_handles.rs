//! File handles, such as an NFS server gives to its clients.
//!
//! A handle holds an inode's id and generation, which are the same on every node for the inode's whole life. If the
//! kernel does not have that inode, it looks up `.` in it. It must then give a directory its place in
//! the tree: it looks up `..`, lists that to learn the name, and looks the name up.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use glockworks_fs::interface::{Error, InodeId, Kept, Operations, Result};
use glockworks_fuse::abi::opcode;
use glockworks_runtime::{sleep, spawn};
use nix::errno::Errno;
use rustc_hash::FxHashMap;

use super::Names;
use crate::callers::call::{Call, Failure, Outcome};
use crate::callers::watches::SystemCall;
use crate::metadata::news::Stamp;

const LOOK_AGAIN: Duration = Duration::from_millis(1);
/// The kernel turns every other error of a search into `ESTALE`, which says that the directory has gone.
const LOST_SEARCH: Errno = Errno::ENOMEM;

/// The threads whose kernel is looking for a directory's name.
pub(super) type Seekers = Rc<RefCell<FxHashMap<u32, Rc<Search>>>>;

pub(super) struct Search {
    directory: InodeId,
    parent: InodeId,
    /// Until this ends, no other node changes a name in the parent.
    kept: Kept,
}

impl Search {
    pub(super) fn after_fencing(&self) -> Self {
        Self { kept: Kept::default(), ..*self }
    }
}

/// If the kernel still has a freed inode, its handle is opened with no lookup, by the same requests as a
/// path is. But `ESTALE` is a handle's last word, where a path must be given some other error in the end.
pub(crate) async fn stale_if_by_handle(call: &Call, otherwise: Failure) -> Failure {
    match call.system_call().await {
        Ok(SystemCall::OpenByHandle) => Errno::ESTALE.into(),
        _ => otherwise,
    }
}

/// For a search that is lost. It may also have ended without a word, and this be a later call.
pub(super) async fn fail_if_by_handle(call: &Call) -> Outcome {
    match call.system_call().await?.may_be(SystemCall::OpenByHandle) {
        true => Err(LOST_SEARCH.into()),
        false => Ok(()),
    }
}

impl<F: Operations> Names<F> {
    pub(crate) async fn look_up_by_handle(&self, call: &mut Call) -> Outcome {
        let mut found = match &*call.request.take_name()? {
            b"." => self.cx.filesystem.attributes_by_handle(call.inode).await?,
            _ => {
                self.cx
                    .filesystem
                    .attributes(self.keep_in_place(call.inode, call.thread()).await?)
                    .await?
            }
        };
        if found.value.links == 0 {
            return Err(Error::Stale.into());
        }
        // A directory is given its name.
        if found.value.parent.is_none() {
            self.metadata.follower.note_found_by_handle(found.value.inode);
        }
        self.gate.admit_unseen(&mut found.value);
        self.paths.drop_reply_if_count_is_falling(found.value.inode);
        call.reply(&self.entry(call, &found.value, Duration::ZERO))
    }

    /// Returns the parent. The kernel calls a handle stale if the name has changed between its three
    /// steps, so other nodes are held off until it has found the name, or has given the directory up.
    async fn keep_in_place(&self, directory: InodeId, thread: u32) -> Result<InodeId> {
        let kept = self.cx.filesystem.keep_tree().await?;
        let parent = self.cx.filesystem.attributes(directory).await?.value.parent;
        let parent = parent.ok_or(Error::NotDirectory)?;
        self.cx.filesystem.keep_names(&kept, parent).await?;
        let (cache, seekers) = (self.sizes.clone(), self.paths.walks.seekers.clone());
        let search = Rc::new(Search { directory, parent, kept });
        let watched = Rc::downgrade(&search);
        seekers.borrow_mut().insert(thread, search);
        spawn(async move {
            while watched.upgrade().is_some_and(|search| !search.kept.has_ended()) {
                if cache.metadata.protections.borrow().lookups(directory).is_none() {
                    seekers.borrow_mut().retain(|_, it| Rc::as_ptr(it) != watched.as_ptr());
                }
                sleep(LOOK_AGAIN).await;
            }
        });
        Ok(parent)
    }

    /// Any other lookup. It is the last step of its thread's search for a directory's name.
    pub(crate) async fn look_up_name(&self, call: &mut Call, since: Stamp) -> Outcome {
        let outcome = self.look_up_with_care(call, since).await;
        self.paths.walks.seekers.borrow_mut().remove(&call.thread());
        outcome
    }

    /// Call for every request. A search asks for the directory's attributes, and otherwise only about the
    /// parent. Any other request shows that the thread has gone on to something else.
    pub(super) fn advance_search(&self, call: &mut Call) {
        let mut seekers = self.paths.walks.seekers.borrow_mut();
        let Some(search) = seekers.get(&call.thread()) else { return };
        let is_a_step = matches!(
            call.request.header.opcode,
            opcode::LOOKUP | opcode::GETATTR | opcode::GETXATTR | opcode::OPENDIR | opcode::READDIR
        );
        let asks_its_number =
            call.request.header.opcode == opcode::GETATTR && call.inode == search.directory;
        if is_a_step && call.inode == search.parent || asks_its_number {
            call.passing_error = Some(LOST_SEARCH);
        } else {
            seekers.remove(&call.thread());
        }
    }

    /// Whether this answer may make the caller's kernel miss the directory that it is looking for.
    pub(super) fn has_lost_search(&self, call: &Call, found: Option<InodeId>) -> bool {
        let mut seekers = self.paths.walks.seekers.borrow_mut();
        let is_lost = |it: &Rc<Search>| it.kept.has_ended() && found != Some(it.directory);
        seekers.get(&call.thread()).is_some_and(is_lost) && seekers.remove(&call.thread()).is_some()
    }

    pub(super) fn sweep_searches(&self) {
        let protections = self.metadata.protections.borrow();
        self.paths
            .walks
            .seekers
            .borrow_mut()
            .retain(|_, it| protections.lookups(it.directory).is_some());
    }
}
