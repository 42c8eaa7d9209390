//! Whether an inode has changes that this node has answered for, and that a fencing would lose.

use std::cell::RefCell;
use std::collections::BTreeMap;

use super::Hosts;
use crate::interface::{Error, InodeId};
use crate::volume::Owner;

/// Why a host refused pages that this node had accepted. Each is reported once.
#[derive(Default)]
pub(crate) struct Refusals(RefCell<BTreeMap<InodeId, Error>>);

impl Refusals {
    pub(super) fn note(&self, inode: InodeId, error: Error) {
        self.0.borrow_mut().insert(inode, error);
    }

    pub(crate) fn take(&self, inode: InodeId) -> Option<Error> {
        self.0.borrow_mut().remove(&inode)
    }

    pub(crate) fn take_all(&self) -> BTreeMap<InodeId, Error> {
        self.0.take()
    }
}

impl Hosts {
    pub(crate) fn is_durable(&self, inode: InodeId) -> bool {
        if !self.storage.is_durable(self.claims.senders.commit_of(inode)) {
            return false;
        }
        match self.inodes.get(inode).and_then(|state| state.deferred()) {
            // If this node is the host, its journal holds nothing else that it has answered.
            Some(deferred) => {
                deferred.outbox.is_empty()
                    && !deferred.tails.kept.borrow().has_any_of(self.member.incarnation())
            }
            None => self.storage.is_committed(Owner::Inode(inode)),
        }
    }

    pub(crate) fn tell_if_durable(&self, inode: InodeId) {
        if self.is_durable(inode) && !self.refusals.0.borrow().contains_key(&inode) {
            self.upper.note_durable(inode);
        }
    }
}
