//! Loose inodes: young files in hot directories, whose names can change with no commit here first.
//!
//! An unsure link ([`super::links`]) must be durable before the host is asked, and all that time the
//! kernel keeps the node's other programs out of the directory. A *loose* inode says once, for
//! the whole of its youth: "my link count is one if my parent has any name for me, and otherwise
//! none". The node that made it knows better, and *fastens* it before the lock leaves. So another
//! node meets a loose inode only after a crash, and then searches the directory.
//!
//! [`spares`] makes them and keeps their ages. [`abandoned`] is the search.

mod abandoned;
mod spares;

use std::rc::Rc;

use glockworks_format::Inode;

pub(crate) use self::abandoned::{Abandoned, search};
pub(crate) use self::spares::{Spares, Stock};
use crate::interface::{Error, InodeId, Result};
use crate::node::Node;
use crate::setback::Setback;
use crate::storage::{Transaction, View};

/// Whether the inode is loose, and this node is not the one that knows its count.
pub(super) fn is_abandoned(reading: &Transaction, stored: &Inode) -> bool {
    stored.has_flag(Inode::LOOSE) && !reading.space.spares.is_loose_here(InodeId(stored.id()))
}

/// Makes the inode's count and unsure links the truth again. Needs no room.
pub(super) fn fasten(stored: &mut Inode) {
    if stored.has_flag(Inode::LOOSE) {
        stored.set_flag(Inode::LOOSE, false);
        stored.parent.set(0);
    }
}

impl Node {
    /// Whether a crash would leave `child` right whatever `parent`'s host now does to its name.
    pub(super) fn is_durably_loose(&self, child: InodeId, parent: InodeId) -> bool {
        let look = |view| {
            let stored = self.storage.attempt(view, &self.space, |at| at.inode(child)).ok()?;
            let is_loose = stored.has_flag(Inode::LOOSE) && stored.parent == parent.0;
            // A name must never stand for a file that is open to the wrong people.
            is_loose.then_some((stored.mode, stored.user, stored.group))
        };
        self.space.spares.is_loose_here(child)
            && look(View::Durable).is_some_and(|durable| look(View::Current) == Some(durable))
    }

    /// Call before an inode's exclusive lock leaves.
    pub(crate) async fn fasten_for_others(self: &Rc<Self>, inode: InodeId) -> Result<()> {
        if !self.space.spares.is_loose_here(inode) {
            return Ok(());
        }
        let is_fastened = self.transact(|change| {
            // Freeing an unused spare may need room, which a demote must not wait for.
            let stored = change.inode(inode)?;
            let is_unused = stored.links == 0 && !stored.has_flag(Inode::UNSURE);
            if stored.has_flag(Inode::LOOSE) && !is_unused {
                fasten(change.inode_mut(inode)?);
            }
            Ok(!change.inode(inode)?.has_flag(Inode::LOOSE))
        });
        match Box::pin(is_fastened).await {
            Ok(true) | Err(Setback::Failed(Error::Stale)) => self.space.spares.note_fastened(inode),
            // A search could miss a name that this node has asked for, unless the node is fenced.
            Err(Setback::Failed(error)) if !matches!(error, Error::Damaged(_)) => {
                return Err(error);
            }
            // That abandons it, as a crash would. Its next user can find the count by searching.
            Ok(false) | Err(_) => {
                self.space.spares.forget(inode);
                self.space.note_litter();
            }
        }
        Ok(())
    }
}
