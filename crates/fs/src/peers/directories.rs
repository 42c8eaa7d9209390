//! Telling the nodes that know a directory that it is about to move, or has been removed.
//!
//! A program can ask its kernel where its working directory is without taking any lock, so no recall
//! would do. Both messages are sent while the directory's lock is held.
//!
//! A move is announced beforehand. Once its locks are free, it waits for the kernels that know the
//! directory to follow. That takes their locks, which a call there may hold while it waits for other
//! nodes in turn. So a node that is owed any answer gives its own at once, which breaks such cycles.
//!
//! A removal takes no such lock, so it is announced afterwards, and waits for every kernel: for a
//! moment under its locks, and then without them until each node has answered or is out. The others
//! are warned beforehand too, so that they look for themselves if the remover fails in between.
//! With a fence agent, a node is out only when it has left the view, since until then it has power.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::channel::oneshot;
use futures::future::{join, join_all};
use glockworks_cluster::{CallError, Incarnation};
use glockworks_runtime::timeout;

use super::Peers;
use super::messages::Message;
use crate::coherence::LockSet;
use crate::coherence::acquaintances::Class;
use crate::interface::{InodeId, MovedDirectory, Result};
use crate::setback::Attempt;
use crate::signal::Signal;
use crate::volume::Owner;
use crate::volume::entries::Child;

/// No lock is kept for a node that is slower than this.
const PATIENCE: Duration = Duration::from_secs(1);
/// Any program can keep its kernel's locks for as long as it likes, and the mover holds its own meanwhile.
const LONGEST_FOLLOWING: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct Listeners {
    /// The nodes that have let an announcement wait in vain. No lock is kept for one again until it
    /// has answered, so that one failed node delays one rename, and not each of a thousand.
    slow: RefCell<BTreeSet<Incarnation>>,
    /// A directory and a number, for each answer that a call must wait for before it returns.
    owed: RefCell<BTreeSet<(InodeId, u64)>>,
    answered: Signal,
}

impl Listeners {
    fn settle(&self, debt: (InodeId, u64)) {
        self.owed.borrow_mut().remove(&debt);
        self.answered.raise();
    }
}

fn is_known_elsewhere(locks: &LockSet, child: Child) -> bool {
    child.is_directory() && !locks.get(child.inode).only_here.get()
}

impl Peers {
    /// Call before `child` is renamed. Does nothing for a file.
    pub(crate) async fn announce_move(
        self: &Rc<Self>,
        locks: &LockSet,
        child: Child,
        from: (InodeId, &[u8]),
        to: (InodeId, &[u8]),
    ) {
        if !is_known_elsewhere(locks, child) {
            return;
        }
        let audience = Box::pin(self.audience_of(locks, child.inode)).await;
        let (directory, name) = (child.inode, Bytes::copy_from_slice(to.1));
        let moving = Message::Moving {
            from: (from.0, Bytes::copy_from_slice(from.1)),
            to: MovedDirectory { directory, parent: to.0, name },
        };
        // One that had this directory's lock has lost it, and its kernel still has the old path.
        for peer in self.node.member.view().replayed() {
            let (node, debt) = (Rc::clone(self), (directory, self.node.next_number()));
            self.listeners.owed.borrow_mut().insert(debt);
            self.node.tasks.spawn(async move {
                node.node.member.outwait_removal(peer).await;
                node.listeners.settle(debt);
            });
        }
        for (peer, answer) in Box::pin(self.tell_each(audience, moving, None)).await {
            if let Ok(Some(receipt)) = postcard::from_bytes(&answer) {
                let message = Message::<()>::HeardInTime { directory, receipt };
                drop(self.tell_until_heard(peer, message.encode(), Some(directory)));
            }
        }
    }

    /// For another node's word that its announcement was heard in time.
    pub(crate) async fn follow_move(&self, directory: InodeId, receipt: u64) {
        let followed = self.locks.upper.move_was_heard_in_time(directory, receipt);
        if self.listeners.owed.borrow().is_empty() {
            let _followed_or_too_long = timeout(LONGEST_FOLLOWING, followed).await;
        }
    }

    /// Call before `child` may lose its name. Does nothing for a file.
    pub(crate) async fn warn_of_removal(self: &Rc<Self>, locks: &LockSet, child: Child) {
        if is_known_elsewhere(locks, child) {
            let audience = Box::pin(self.audience_of(locks, child.inode)).await;
            Box::pin(self.tell_each(audience, Message::Removing(child.inode), None)).await;
        }
    }

    /// Call after `child` has lost its name in `parent`. Does nothing for a file.
    ///
    /// A kernel that hears of a directory's removal takes it for dead for good, and this node's own
    /// hears of it from the reply. So the removal is made durable first, or a fencing could undo it.
    pub(crate) async fn announce_removal(
        self: &Rc<Self>,
        locks: &LockSet,
        parent: InodeId,
        child: Child,
    ) -> Result<()> {
        if child.is_directory() {
            self.node.storage.commit(Owner::Inode(parent)).await?;
        }
        if !is_known_elsewhere(locks, child) {
            return Ok(());
        }
        let audience = Box::pin(self.audience_of(locks, child.inode)).await;
        let removed = Message::Removed(child.inode);
        for (peer, _) in self.node.member.view().dead().filter(|&(id, _)| self.is_to_lose_power(id))
        {
            drop(self.tell_until_heard(peer, removed.encode(), Some(child.inode)));
        }
        if !audience.is_empty() {
            // This node's kernel would otherwise go on showing a path after the others had stopped.
            let here = timeout(PATIENCE, self.locks.upper.directory_removed(child.inode));
            let there = self.tell_each(audience, removed, Some(child.inode));
            let _all = Box::pin(join(there, here)).await;
        }
        Ok(())
    }

    /// Call with no lock held.
    pub(crate) async fn outwait_listeners(&self, directory: InodeId) -> Attempt<()> {
        let Listeners { owed, answered, .. } = &self.listeners;
        let its = (directory, 0)..=(directory, u64::MAX);
        answered.until(|| owed.borrow().range(its.clone()).next().is_none()).await;
        Ok(())
    }

    /// For another node's announcement. The wait is bounded, since a kernel that has dropped the
    /// entry already makes us queue for a lock, whose holder may be waiting for that node's answer.
    pub(crate) async fn hear_of_removal(self: &Rc<Self>, directory: InodeId) {
        let (discarded, this) = (self.locks.upper.directory_removed(directory), Rc::clone(self));
        let (done, mut is_done) = oneshot::channel::<()>();
        self.node.tasks.spawn(async move {
            discarded.await;
            this.locks.keep_if_in_use(directory).await;
            drop(done);
        });
        // Without a lease, the kernel's requests are held.
        loop {
            self.node.confirm_lease().await;
            if timeout(PATIENCE, &mut is_done).await.is_ok()
                || !self.node.member.lease_left().is_zero()
            {
                return;
            }
        }
    }

    pub(crate) fn listeners(&self) -> Vec<Incarnation> {
        let (view, here) = (self.node.member.view(), self.node.member.incarnation());
        let others = view.live().filter(|&(id, entry)| id != here && entry.slot.is_some());
        others.map(|(id, _)| id).collect()
    }

    /// The [`Self::listeners`] whose kernels may know the inode.
    pub(super) async fn listeners_to(&self, inode: InodeId, class: Class) -> Vec<Incarnation> {
        let Some(acquainted) = self.locks.acquainted_with(inode, class).await else {
            return self.listeners();
        };
        let (acquainted, mut listeners) = (BTreeSet::from_iter(acquainted), self.listeners());
        listeners.retain(|it| acquainted.contains(it));
        listeners
    }

    async fn audience_of(&self, locks: &LockSet, directory: InodeId) -> Vec<Incarnation> {
        // Any node can come to know it at any moment.
        if locks.get(directory).is_deferred() {
            return self.listeners();
        }
        self.listeners_to(directory, Class::Directories).await
    }

    /// For one that is dead.
    fn is_to_lose_power(&self, peer: Incarnation) -> bool {
        let view = self.node.member.view();
        view.members.get(&peer).is_some_and(|entry| entry.has_mount && entry.origin.is_some())
    }

    /// Returns the answers that came in time. The others are still owed, if the message has a `subject`.
    async fn tell_each(
        self: &Rc<Self>,
        audience: Vec<Incarnation>,
        message: Message<()>,
        subject: Option<InodeId>,
    ) -> Vec<(Incarnation, Bytes)> {
        let (message, slow) = (message.encode(), &self.listeners.slow);
        let tell = |peer| {
            let answer = self.tell_until_heard(peer, message.clone(), subject);
            async move {
                if slow.borrow().contains(&peer) {
                    return None;
                }
                let answer = timeout(PATIENCE, answer).await;
                let answer = answer.inspect_err(|_| _ = slow.borrow_mut().insert(peer));
                Some((peer, answer.ok()?.ok()?))
            }
        };
        join_all(audience.into_iter().map(tell)).await.into_iter().flatten().collect()
    }

    /// Goes on by itself, until `peer` has answered or is out.
    pub(crate) fn tell_until_heard(
        self: &Rc<Self>,
        peer: Incarnation,
        message: Bytes,
        subject: Option<InodeId>,
    ) -> oneshot::Receiver<Bytes> {
        let (this, (answered, answer)) = (Rc::clone(self), oneshot::channel());
        let debt = subject.map(|directory| (directory, self.node.next_number()));
        self.listeners.owed.borrow_mut().extend(debt);
        let mut call = self.node.member.call_until_gone(None, peer, message.clone());
        self.node.tasks.spawn(async move {
            let mut hearer = peer;
            loop {
                match call.await {
                    // Its machine loses its power, or else another node there answers for it.
                    Err(CallError::PeerGone) if debt.is_some() && this.is_to_lose_power(hearer) => {
                        this.node.member.outwait_removal(hearer).await;
                        let Some(next) = this.node.member.view().successor_of(hearer) else {
                            break;
                        };
                        hearer = next;
                    }
                    // The peer has not heard, and this node's end fails whoever waits.
                    Err(CallError::Fenced) => return,
                    outcome => break drop(outcome.map(|bytes| answered.send(bytes))),
                }
                call = this.node.member.call_until_gone(None, hearer, message.clone());
            }
            this.listeners.slow.borrow_mut().remove(&peer);
            debt.into_iter().for_each(|debt| this.listeners.settle(debt));
        });
        answer
    }
}
