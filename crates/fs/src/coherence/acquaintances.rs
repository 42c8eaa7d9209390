//! Finding the nodes whose kernels know an inode, so that only those are told of its changes.
//!
//! A kernel learns of an inode only under the inode's lock, but remembers its owners, and a directory's
//! path, for longer. So before that lock leaves, its node takes another which says so: the open lock if a
//! file is [in use](super::in_use), and otherwise the inode's *acquaintance lock*. A node that cannot list
//! what its kernel knows takes one such lock for all files, or for all directories.
//!
//! Those locks are only ever held shared, and nothing is cached under them.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

use futures::future::join;
use glockworks_cluster::{Holder, Incarnation, Kind, LockId};

use super::Locks;
use crate::interface::{InodeId, Memory, Result};
use crate::node::lock_of;

/// Each takes the place of a cached lock. A node that would need more is told of everything.
const MOST_LISTED: usize = 4096;
const LEAST_TO_REVIEW: usize = 64;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Class {
    Directories,
    Files,
}

impl Class {
    pub(crate) fn of(mode: u32) -> Self {
        if mode & libc::S_IFMT == libc::S_IFDIR { Self::Directories } else { Self::Files }
    }

    fn lock(self) -> LockId {
        LockId::new(Kind::Open, 0, 1 + self as u64)
    }
}

fn acquaintance_lock(inode: InodeId) -> LockId {
    LockId::new(Kind::Open, inode.0, 1)
}

#[derive(Default)]
pub(crate) struct Acquaintances {
    listed: RefCell<BTreeMap<InodeId, Holder>>,
    /// How many were left after the last review.
    reviewed: Cell<usize>,
    /// By [`Class`].
    all_of: [RefCell<Option<Holder>>; 2],
}

impl Acquaintances {
    pub(super) fn end(&self) {
        drop((self.listed.take(), self.all_of.each_ref().map(RefCell::take)));
    }
}

impl Locks {
    /// Call before the inode's lock leaves, in the poll that asks whether it is in use, and before its
    /// open lock is given up.
    pub(super) async fn stay_acquainted(&self, inode: InodeId) -> Result<()> {
        let Acquaintances { listed, all_of, .. } = &self.acquaintances;
        let class = match self.upper.memory_of(inode) {
            _ if inode.0 == self.node.geometry.root_inode() || self.lingering.has_ended() => {
                return Ok(());
            }
            Memory::Forgotten => return Ok(()),
            Memory::FileWhileInUse if self.lingering.has_room() => return Ok(()),
            Memory::FileWhileInUse | Memory::AnyFile => {
                return self.hear_of_all(Class::Files).await;
            }
            Memory::File => Class::Files,
            Memory::Directory => Class::Directories,
        };
        if all_of[class as usize].borrow().is_some() || listed.borrow().contains_key(&inode) {
            return Ok(());
        } else if !self.make_room_in_list() {
            return self.hear_of_all(class).await;
        }
        let place = RefCell::default();
        self.hold_while(acquaintance_lock(inode), &place, || !self.lingering.has_ended()).await?;
        listed.borrow_mut().extend(place.take().map(|holder| (inode, holder)));
        Ok(())
    }

    /// Nothing depends on giving these locks up, so it is done only when their number has doubled.
    fn make_room_in_list(&self) -> bool {
        let Acquaintances { listed, reviewed, .. } = &self.acquaintances;
        let mut listed = listed.borrow_mut();
        if listed.len() < (2 * reviewed.get()).clamp(LEAST_TO_REVIEW, MOST_LISTED) {
            return true;
        }
        for (inode, holder) in
            listed.extract_if(.., |&it, _| self.upper.memory_of(it) == Memory::Forgotten)
        {
            drop(holder);
            drop(self.node.member.release(acquaintance_lock(inode)));
        }
        reviewed.set(listed.len());
        listed.len() < MOST_LISTED * 3 / 4
    }

    async fn hear_of_all(&self, class: Class) -> Result<()> {
        let place = &self.acquaintances.all_of[class as usize];
        self.hold_while(class.lock(), place, || !self.lingering.has_ended()).await
    }

    /// Call as the node starts. What its kernel has from an earlier incarnation is under no lock.
    pub(crate) async fn answer_for_old_memories(&self) -> Result<()> {
        if !self.upper.remembers_anything() {
            return Ok(());
        }
        let both = join(self.hear_of_all(Class::Directories), self.hear_of_all(Class::Files)).await;
        both.0.and(both.1)
    }

    /// The nodes whose kernels may have known the inode when its lock last came here exclusively,
    /// and may still. `None` if that could be any.
    pub(crate) async fn acquainted_with(
        &self,
        inode: InodeId,
        class: Class,
    ) -> Option<Vec<Incarnation>> {
        // Every kernel has the root without asking.
        if inode.0 == self.node.geometry.root_inode() {
            return None;
        }
        let its =
            [lock_of(Kind::Inode, inode), lock_of(Kind::Open, inode), acquaintance_lock(inode)];
        // In this order, since a node may give up one of those once it has the lock for all.
        let mut found = self.node.member.holders_of(its).await?;
        found.extend(self.node.member.holders_of([class.lock(); 3]).await?);
        Some(found)
    }
}
