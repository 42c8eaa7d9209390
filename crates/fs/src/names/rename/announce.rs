//! Telling the other nodes that a directory has a new name.
//!
//! A program can ask its kernel where its working directory is without taking any lock, so no recall
//! would do. The rename does not wait for their kernels, which may be waiting for it.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use glockworks_runtime::timeout;

use super::{Ancestry, Rename};
use crate::hosting::{Message, Work};
use crate::interface::{MovedDirectory, RenameMode};
use crate::locking::LockSet;
use crate::node::Node;

/// A node that is slower than this learns of the move when it next uses the directory.
const PATIENCE: Duration = Duration::from_millis(200);

impl Node {
    /// The lock on the tree stays here until they have heard, so that its next holder knows of
    /// every move so far.
    pub(super) fn announce_moves(&self, locks: &LockSet, rename: &Rename, tree: Option<&Ancestry>) {
        let exchanged = rename.other.filter(|_| rename.mode == RenameMode::Exchange);
        let mut calls = Vec::new();
        for (child, (parent, name)) in [(Some(rename.child), rename.to), (exchanged, rename.from)] {
            let Some(child) = child.filter(|child| child.is_directory()) else { continue };
            if locks.get(child.inode).only_here.get() {
                continue;
            }
            let name = Bytes::copy_from_slice(name);
            let moved = MovedDirectory { directory: child.inode, parent, name };
            let message = Message::<Work>::Moved(moved).encode();
            let (view, here) = (self.member.view(), self.member.incarnation());
            let others = view.members.keys().filter(|&&peer| peer != here);
            calls.extend(others.map(|&peer| self.member.call(peer, message.clone())));
        }
        if let Some(tree) = tree.filter(|_| !calls.is_empty()) {
            let keeper = tree.holder.keep();
            self.tasks.spawn(async move {
                let _heard_or_not = timeout(PATIENCE, join_all(calls)).await;
                drop(keeper);
            });
        }
    }
}
