//! Telling the nodes that know an inode that it has new owners.
//!
//! The kernel decides who may `chmod`, `chown` or set the times of a file by the owner that it last
//! saw, and refuses the others without asking us. No recall helps, since it looks at no timeout,
//! and a node does not keep the inode's lock for as long as its kernel remembers. So such a change is
//! announced before it returns. It waits until each has answered or is out, as a recall does. A node that
//! was out renews what its programs have open when it is back.
//!
//! The same goes for access control lists, of which `getxattr` shows the kernel's copy however old it is.

use futures::future::join_all;
use glockworks_cluster::CallError;

use super::Peers;
use super::messages::Message;
use crate::access::{ListKind, Protection};
use crate::coherence::acquaintances::Class;
use crate::interface::{Error, InodeId};
use crate::setback::Attempt;

/// These decide who may link a file or set a directory's extended attributes, and what a write clears.
const SPECIAL_BITS: u32 = libc::S_ISUID | libc::S_ISGID | libc::S_ISVTX;

impl Protection {
    /// Whether `new` differs in anything that the kernel uses without asking for it afresh.
    pub(crate) fn must_announce(&self, new: &Self) -> bool {
        let mode_is_kept =
            (self.mode | new.mode) & SPECIAL_BITS != 0 || new.lists.has(ListKind::Access);
        (self.user, self.group, self.lists) != (new.user, new.group, new.lists)
            || self.mode != new.mode && mode_is_kept
    }
}

impl Peers {
    /// Call with no lock held, since the other nodes will take the inode's.
    pub(crate) async fn announce_protection(&self, inode: InodeId, class: Class) -> Attempt<()> {
        let message = Message::<()>::ProtectionChanged(inode).encode();
        let tell = |node| self.node.member.call_until_gone(Some(inode.0), node, message.clone());
        let answers = join_all(self.listeners_to(inode, class).await.into_iter().map(tell)).await;
        if answers.contains(&Err(CallError::Fenced)) { Err(Error::Fenced.into()) } else { Ok(()) }
    }
}
