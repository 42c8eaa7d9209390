//! Telling every node that an inode has new owners.
//!
//! The kernel decides who may `chmod`, `chown` or set the times of a file by the owner that it last
//! saw, and refuses the others without asking us. No recall helps, since it looks at no timeout,
//! and a node keeps no lock for all that its kernel remembers. So such a change is announced to all
//! nodes before it returns. This only spares users a wrong refusal: what the kernel wrongly allows
//! is checked again anyway. So a node that does not answer is not waited for long.

use std::time::Duration;

use futures::future::join_all;
use glockworks_runtime::timeout;

use super::Protection;
use crate::hosting::Message;
use crate::interface::InodeId;
use crate::node::Node;

const PATIENCE: Duration = Duration::from_secs(3);
/// These decide who may link a file or set a directory's extended attributes, and what a write clears.
const SPECIAL_BITS: u32 = libc::S_ISUID | libc::S_ISGID | libc::S_ISVTX;

impl Protection {
    /// Whether `new` differs in anything that the kernel uses without asking for it afresh.
    pub(crate) fn must_announce(&self, new: &Self) -> bool {
        (self.user, self.group) != (new.user, new.group)
            || self.mode != new.mode && (self.mode | new.mode) & SPECIAL_BITS != 0
    }
}

impl Node {
    /// Call with no lock held, since the other nodes will take the inode's.
    pub(crate) async fn announce_protection(&self, inode: InodeId) {
        let message = Message::<()>::ProtectionChanged(inode).encode();
        let view = self.member.view();
        let others = view
            .live()
            .filter(|&(id, entry)| id != self.member.incarnation() && entry.slot.is_some());
        let answers = others.map(|(id, _)| self.member.call_about(inode.0, id, message.clone()));
        let _some_may_be_stuck = timeout(PATIENCE, join_all(answers)).await;
    }
}
