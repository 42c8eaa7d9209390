//! The kernel's copy of an inode's access list. No timeout ends it, but many events do.

use std::cell::RefCell;

use bytes::Bytes;
use glockworks_fs::access::{AccessList, ListKind, Tag};
use glockworks_fuse::abi::{ROOT_NODE, capability};
use nix::errno::Errno;

use super::inode::{Inode, part};
use super::{Result, Thread};

#[derive(Default)]
pub struct CachedList(RefCell<State>);

#[derive(Default, PartialEq, Eq)]
enum State {
    #[default]
    Unknown,
    /// Only this thread's answer will be kept.
    AskedBy(u32),
    Known(Option<AccessList>),
}

impl CachedList {
    pub fn forget(&self) {
        self.0.take();
    }
}

/// A list for this mode, in which one user has these rights, and the owning group has none.
pub fn list_with(mode: u32, user: u32, rights: u16) -> Vec<u8> {
    let mut entries =
        [Tag::Owner, Tag::User, Tag::OwningGroup, Tag::Mask, Tag::Others].map(|tag| (tag, None, 0));
    entries[1] = (Tag::User, Some(user), rights);
    AccessList::new(&entries).expect("it is well formed").under_mode(mode).encode()
}

impl Thread {
    pub(super) async fn access_list(&self, inode: &Inode) -> Result<Option<AccessList>> {
        if !self.kernel.connection.has_agreed(capability::ACCESS_LISTS) {
            return Ok(None);
        }
        match &mut *inode.list.0.borrow_mut() {
            State::Known(list) => return Ok(list.clone()),
            // The root is made before the handshake, as an inode whose list is never kept.
            // That was seen on Linux 7.3, and we do not know which release began it.
            _ if inode.node == ROOT_NODE && self.kernel.release >= (6, 18) => {}
            state @ State::Unknown => *state = State::AskedBy(self.id),
            State::AskedBy(_) => {}
        }
        let list = match self.get_extended(inode, ListKind::Access.name(), 4096).await {
            Err(Errno::ENODATA) => Ok(None),
            value => value.map(|it| Some(AccessList::decode(&it).expect("a list is well formed"))),
        };
        if *inode.list.0.borrow() == State::AskedBy(self.id) {
            inode.list.0.replace(list.clone().map_or(State::Unknown, State::Known));
        }
        list
    }

    pub(super) async fn set_access_list(&self, inode: &Inode, list: Option<Bytes>) -> Result {
        let _locked = self.lock(inode).await;
        self.check_owner(inode)?;
        let new = list.as_ref().map(|value| (value, 0));
        let outcome = self.send_extended(inode, ListKind::Access.name(), new).await;
        inode.list.forget();
        inode.mark_stale(part::ALL);
        outcome
    }
}
