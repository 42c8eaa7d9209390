//! Making other nodes' stores to mappings of a hot file durable, for an `fsync`.
//!
//! A node tells the host as it asks where its first writable pages are, and is then a *storer*. A new
//! host takes every holder of the deferred lock for one, until that node has said otherwise. So the
//! sync of a log, which nobody maps, costs one call to its host.
//!
//! An `msync` of a few pages calls nobody. Their locks say who else can have stored to them.

use std::ops::Range;
use std::rc::Rc;

use futures::future::join_all;
use glockworks_cluster::Mode;
use glockworks_net::LEVEL_OF_0_7;

use super::{Hosts, Site, Work};
use crate::coherence::spans::PageLocks;
use crate::interface::InodeId;
use crate::peers::messages::Message;
use crate::peers::watchers::Watchers;
use crate::setback::Attempt;

/// Beyond either, a round of calls to all the storers costs less.
const MOST_PAGES_LOOKED_AT: u64 = 4096;
const MOST_PAGES_FETCHED: usize = 8;

impl Hosts {
    pub(crate) async fn gather_stores(self: &Rc<Self>, inode: InodeId) -> Attempt<()> {
        let mode = self.locks.inodes.get(inode).map(|state| state.mode());
        if !matches!(mode, Some(Mode::Shared | Mode::Exclusive)) {
            let held = self.locks.lock(inode, Mode::Shared).await?;
            if held.is_deferred() {
                self.perform(&held, Work::Gather).await?;
            }
        }
        Ok(())
    }

    /// An earlier release lets a page's lock go before it has recorded that page's loss.
    pub(crate) fn can_gather_by_pages(&self, inode: InodeId) -> bool {
        self.node.member.view().level >= LEVEL_OF_0_7
            && self.locks.inodes.get(inode).is_some_and(|state| state.is_deferred())
    }

    /// A page's last holder has made its stores durable, or recorded their loss, before its lock left.
    pub(crate) async fn gather_stores_to(
        self: &Rc<Self>,
        inode: InodeId,
        pages: Range<u64>,
    ) -> Attempt<bool> {
        if pages.end - pages.start <= MOST_PAGES_LOOKED_AT {
            let held = self.locks.lock(inode, Mode::Shared).await?;
            let is_away = |&page: &u64| !PageLocks::is_here(&*self.node.member, inode, page);
            let away = Vec::from_iter(pages.filter(is_away).take(MOST_PAGES_FETCHED + 1));
            if held.is_deferred() && away.len() <= MOST_PAGES_FETCHED {
                for &page in &away {
                    drop(self.lock_pages(&held, page..page + 1, Mode::Shared).await?);
                }
                return Ok(away.is_empty());
            }
        }
        self.gather_stores(inode).await.map(|()| false)
    }

    /// The host's side. The syncs that come during one round of calls share the next, or else a file
    /// that every node syncs would cost the square of their number.
    pub(crate) async fn call_storers(self: &Rc<Self>, inode: InodeId, watchers: &Watchers) {
        let asked = self.node.next_number();
        let mut last_round = watchers.last_round.lock().await;
        if *last_round > asked {
            return;
        }
        let (began, storers) = (self.node.next_number(), watchers.storers.borrow().clone());
        let call = async |(to, since)| {
            let goes_on = match to == self.node.member.incarnation() {
                true => self.send_stores(inode).await,
                false => self.peers.tell(to, inode, Message::SendStores(inode)).await == Some(true),
            };
            watchers.storers.borrow_mut().retain(|&it, &mut at| goes_on || (it, at) != (to, since));
        };
        join_all(storers.into_iter().map(call)).await;
        *last_round = began;
    }

    /// The storer's side. Returns whether it still is one.
    pub(crate) async fn send_stores(self: &Rc<Self>, inode: InodeId) -> bool {
        let Some(state) = self.locks.inodes.get(inode) else { return false };
        let Some(deferred) = state.deferred() else { return false };
        // Its call to the host may be on its way, or a fill may be about to hand a page out.
        let goes_on = self.locks.upper.may_store(inode);
        deferred.is_storer.update(|is_storer| is_storer && goes_on);
        self.locks.recall_pages(&state, 0..u64::MAX, true).await;
        deferred.outbox.drain().await;
        self.tell_if_durable(inode);
        let _fenced = Box::pin(self.insist(async || self.withdraw(&state).await)).await;
        goes_on
    }
}

impl Site<'_> {
    pub(super) fn note_storer(&self) -> Attempt<()> {
        let watchers = self.enter().map(|_pass| self.hosts.sizes.watchers(self.state))?;
        watchers.storers.borrow_mut().insert(self.caller, self.hosts.node.next_number() + 1);
        Ok(())
    }
}
