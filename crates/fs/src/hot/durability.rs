//! Whether an inode has changes that this node has answered for, and that a fencing would lose.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use super::Hosts;
use crate::interface::{Error, InodeId, Loss};
use crate::volume::Owner;

/// A loss, with a number that tells it from a later one.
type Unrecorded = (Loss, u64);

/// The changes that this node had accepted, and has dropped.
#[derive(Default)]
pub(crate) struct Refusals {
    /// Each is reported once.
    unreported: RefCell<BTreeMap<InodeId, Error>>,
    /// Those that the inodes' records lack. See [`super::losses`].
    unrecorded: RefCell<BTreeMap<InodeId, Unrecorded>>,
}

impl Refusals {
    pub(crate) fn take(&self, inode: InodeId) -> Option<Error> {
        self.unreported.borrow_mut().remove(&inode)
    }

    pub(crate) fn take_all(&self) -> BTreeMap<InodeId, Error> {
        self.unreported.take()
    }

    /// Returns whether the inode had none.
    pub(super) fn note_unrecorded(&self, inode: InodeId, loss: Unrecorded) -> bool {
        self.unrecorded.borrow_mut().insert(inode, loss).is_none()
    }

    pub(super) fn unrecorded(&self, inode: InodeId) -> Option<Unrecorded> {
        self.unrecorded.borrow().get(&inode).copied()
    }

    pub(super) fn note_recorded(&self, inode: InodeId, recorded: Option<Unrecorded>) {
        if self.unrecorded(inode) == recorded {
            self.forget_unrecorded(inode);
        }
    }

    pub(super) fn forget_unrecorded(&self, inode: InodeId) {
        self.unrecorded.borrow_mut().remove(&inode);
    }
}

impl Hosts {
    pub(super) fn note_refusal(self: &Rc<Self>, inode: InodeId, error: Error) {
        self.record_loss(inode, Loss::from(&error));
        // The sync that reports it must not be taken for one that has only run out of time.
        let error = if let Error::Unavailable(why) = error { Error::Dropped(why) } else { error };
        self.refusals.unreported.borrow_mut().insert(inode, error);
    }

    pub(crate) fn is_durable(&self, inode: InodeId) -> bool {
        if !self.node.storage.is_durable(self.claims.senders.commit_of(inode)) {
            return false;
        }
        match self.locks.inodes.get(inode).and_then(|state| state.deferred()) {
            // If this node is the host, its journal holds nothing else that it has answered.
            Some(deferred) => {
                deferred.outbox.is_empty()
                    && !deferred.tails.kept.borrow().has_any_of(self.node.member.incarnation())
            }
            None => !self.node.storage.has_something_to_lose(Owner::Inode(inode)),
        }
    }

    pub(crate) fn tell_if_durable(&self, inode: InodeId) {
        if self.is_durable(inode) && !self.refusals.unreported.borrow().contains_key(&inode) {
            self.locks.upper.note_durable(inode);
        }
    }
}
