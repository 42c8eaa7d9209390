//! Telling the other nodes that a directory is about to move, or has been removed.
//!
//! A program can ask its kernel where its working directory is without taking any lock, so no recall
//! would do. Both messages are sent while the directory's lock is held.
//!
//! A move is announced beforehand, and waits only until the others have heard. It cannot wait for
//! their kernels to follow, since that takes kernel locks whose holders may be waiting for it. A
//! removal takes no such lock, so it is announced afterwards, and does wait for the kernels.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::channel::oneshot;
use futures::future::{join, join_all};
use glockworks_cluster::Incarnation;
use glockworks_runtime::timeout;

use super::Child;
use crate::hosting::Message;
use crate::interface::{InodeId, MovedDirectory, Result};
use crate::locking::LockSet;
use crate::node::Node;
use crate::storage::Owner;

/// A node that is slower than this hears when it can.
const PATIENCE: Duration = Duration::from_secs(1);

/// The nodes that have let an announcement wait in vain. None is waited for again until it has
/// answered, so that one failed node delays one call, and not each of a thousand.
#[derive(Default)]
pub(crate) struct SlowListeners(RefCell<BTreeSet<Incarnation>>);

fn is_known_elsewhere(locks: &LockSet, child: Child) -> bool {
    child.is_directory() && !locks.get(child.inode).only_here.get()
}

impl Node {
    /// Call before `child` is renamed. Does nothing for a file.
    pub(super) async fn announce_move(
        self: &Rc<Self>,
        locks: &LockSet,
        child: Child,
        from: (InodeId, &[u8]),
        to: (InodeId, &[u8]),
    ) {
        if !is_known_elsewhere(locks, child) {
            return;
        }
        let (directory, name) = (child.inode, Bytes::copy_from_slice(to.1));
        let moving = Message::Moving {
            from: (from.0, Bytes::copy_from_slice(from.1)),
            to: MovedDirectory { directory, parent: to.0, name },
        };
        for (peer, answer) in Box::pin(self.tell_everyone(moving)).await {
            if let Ok(Some(receipt)) = postcard::from_bytes(&answer) {
                let message = Message::<()>::HeardInTime { directory, receipt };
                let sent = self.member.call(peer, message.encode());
                self.tasks.spawn(async move { drop(sent.await) });
            }
        }
    }

    /// Call after `child` has lost its name in `parent`. Does nothing for a file.
    ///
    /// A kernel that hears of a directory's removal takes it for dead for good, and this node's own
    /// hears of it from the reply. So the removal is made durable first, or a fencing could undo it.
    pub(super) async fn announce_removal(
        self: &Rc<Self>,
        locks: &LockSet,
        parent: InodeId,
        child: Child,
    ) -> Result<()> {
        if child.is_directory() {
            self.storage.commit(Owner::Inode(parent)).await?;
        }
        if is_known_elsewhere(locks, child) && !self.listeners().is_empty() {
            // This node's kernel would otherwise go on showing a path after the others had stopped.
            let here = timeout(PATIENCE, self.upper.directory_removed(child.inode));
            let _all =
                Box::pin(join(self.tell_everyone(Message::Removed(child.inode)), here)).await;
        }
        Ok(())
    }

    fn listeners(&self) -> Vec<Incarnation> {
        let (view, here) = (self.member.view(), self.member.incarnation());
        let others = view.live().filter(|&(id, entry)| id != here && entry.slot.is_some());
        others.map(|(id, _)| id).collect()
    }

    /// Returns the answers that came in time.
    async fn tell_everyone(self: &Rc<Self>, message: Message<()>) -> Vec<(Incarnation, Bytes)> {
        let (message, slow) = (message.encode(), &self.slow_listeners.0);
        let tell = |peer| {
            let (node, call) = (Rc::clone(self), self.member.call(peer, message.clone()));
            let (answered, answer) = oneshot::channel();
            self.tasks.spawn(async move {
                let _too_late = answered.send(call.await);
                node.slow_listeners.0.borrow_mut().remove(&peer);
            });
            async move {
                if slow.borrow().contains(&peer) {
                    return None;
                }
                let answer = timeout(PATIENCE, answer).await;
                let answer = answer.inspect_err(|_| _ = slow.borrow_mut().insert(peer));
                Some((peer, answer.ok()?.ok()?.ok()?))
            }
        };
        join_all(self.listeners().into_iter().map(tell)).await.into_iter().flatten().collect()
    }
}
