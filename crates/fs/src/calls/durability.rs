//! Making changes durable, and saying which ones never will be.
//!
//! A change that has been answered waits in a commit of this node's journal, or, for a hot file, in
//! the outbox to its host or in a kept tail. Everything else that a host answers is durable already.
//! So those places are all that a fencing can take away.

use std::rc::Rc;

use bytes::Bytes;
use futures::future::{join, try_join_all};
use glockworks_cluster::Mode;
use glockworks_format::Inode;

use super::Calls;
use crate::hot::Work;
use crate::interface::{Error, InodeId};
use crate::setback::Attempt;
use crate::volume::Owner;

impl Calls {
    /// Another node can have uncommitted changes only under the inode's exclusive lock, and commits
    /// them before it shares that. If the lock is here in any mode, even on its way out, no master
    /// is needed. The exceptions are other nodes' intents for a directory's names, and a log's tail.
    pub(crate) async fn sync(self: &Rc<Self>, inode: InodeId) -> Attempt<()> {
        if self.locks.inodes.get(inode).is_some_and(|state| state.mode() != Mode::Unlocked) {
            self.node.confirm_lease().await;
        } else {
            drop(self.locks.lock(inode, Mode::Shared).await?);
        }
        if self.may_be_claimed(inode) {
            let held = self.locks.lock(inode, Mode::Shared).await?;
            if Box::pin(self.seen_under_lock(&held)).await?.parent.is_some() {
                Box::pin(self.hosts.perform(&held, Work::Collect)).await?;
            }
        }
        let deferred = self.locks.inodes.get(inode).and_then(|state| state.deferred());
        if deferred.is_some_and(|it| {
            let is_all_durable = it.standing.is_told_of_everything()
                && it.last_seen.greatest_heard_of() <= it.last_seen.described_size();
            !is_all_durable && it.last_seen.of_directory().is_none()
        }) {
            let held = self.locks.lock(inode, Mode::Shared).await?;
            if let Some(deferred) = held.deferred() {
                // Beside this node's own tail, the host may have later ones of other nodes.
                Box::pin(join(deferred.tails.flush(), self.hosts.perform(&held, Work::Commit)))
                    .await
                    .1?;
            }
        }
        self.sync_own(inode).await
    }

    fn may_be_claimed(&self, inode: InodeId) -> bool {
        let Some(state) = self.locks.inodes.get(inode) else { return true };
        let is_flagged = |sector: Bytes| Inode::view(&sector).has_flag(Inode::CLAIMED);
        match state.deferred() {
            Some(deferred) => deferred.last_seen.get().is_none_or(|seen| seen.parent.is_some()),
            None => {
                !state.only_here.get()
                    && self.node.storage.durable_inode(inode).is_none_or(is_flagged)
            }
        }
    }

    /// Needs no lock: what came from other nodes was durable before it came.
    pub(crate) async fn sync_own(self: &Rc<Self>, inode: InodeId) -> Attempt<()> {
        if let Some(state) = self.locks.inodes.get(inode).filter(|state| !state.is_deferred()) {
            self.hosts.withdraw(&state).await?;
        }
        match self.locks.inodes.get(inode).and_then(|state| state.deferred()) {
            Some(deferred) => _ = join(deferred.outbox.drain(), deferred.tails.flush()).await,
            None => self.node.storage.commit(Owner::Inode(inode)).await?,
        }
        self.node.storage.commit_through(self.hosts.claims.senders.commit_of(inode)).await?;
        self.hosts.tell_if_durable(inode);
        self.hosts.refusals.take(inode).map_or(Ok(()), |error| Err(error.into()))
    }

    pub(crate) async fn sync_all(self: &Rc<Self>) -> Attempt<()> {
        for deferred in self.locks.inodes.all().iter().filter_map(|state| state.deferred()) {
            join(deferred.outbox.drain(), deferred.tails.flush()).await;
        }
        let all = self.locks.inodes.all();
        let held = all
            .iter()
            .filter(|state| state.mode() == Mode::Exclusive && self.hosts.is_exposed(state));
        try_join_all(held.map(|state| self.hosts.withdraw(state))).await?;
        Ok(self.node.storage.commit_all().await?)
    }

    pub(crate) fn take_losses(&self) -> Vec<(InodeId, Error)> {
        let mut losses = self.hosts.refusals.take_all();
        if self.node.has_ended() {
            let in_use = self.locks.inodes.all().into_iter().map(|state| state.id);
            let pending = in_use.chain(self.node.storage.uncommitted_inodes());
            let pending = pending.chain(self.hosts.claims.senders.directories());
            losses.extend(
                pending.filter(|&it| !self.hosts.is_durable(it)).map(|it| (it, Error::Fenced)),
            );
        }
        losses.into_iter().collect()
    }
}
