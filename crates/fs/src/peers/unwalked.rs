//! The inodes that a quota's walker has yet to visit. Any node adds those that it is about to move.

use std::cell::RefCell;

use glockworks_format::counts::Account;

use crate::interface::InodeId;

/// With the tree of the walk, while this node is making one.
#[derive(Default)]
pub(crate) struct Unwalked(RefCell<Option<(Account, Vec<InodeId>)>>);

impl Unwalked {
    pub(crate) fn begin(&self, tree: Account, top: InodeId) {
        self.0.replace(Some((tree, vec![top])));
    }

    pub(crate) fn add(&self, tree: Account, inode: InodeId) {
        if let Some((_, inodes)) = self.0.borrow_mut().as_mut().filter(|walk| walk.0 == tree) {
            inodes.push(inode);
        }
    }

    pub(crate) fn take_one(&self) -> Option<InodeId> {
        self.0.borrow_mut().as_mut()?.1.pop()
    }

    pub(crate) fn end(&self) {
        self.0.take();
    }
}
