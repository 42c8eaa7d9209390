//! What must happen before each kind of lock can go to another node.

use std::ops::Range;
use std::rc::{Rc, Weak};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{LocalBoxFuture, join, join_all};
use glockworks_cluster::{DemoteFailed, Demoter, Kind, LockId, Mode};
use glockworks_runtime::yield_now;

use super::Hosts;
use crate::coherence::Locks;
use crate::coherence::{ALL_PAGES, InodeState};
use crate::hot::sizes::Sizes;
use crate::interface::{InodeId, Result};
use crate::node::Node;
use crate::node::lock_of;
use crate::volume::{Owner, Settling, View};

type Demotion = LocalBoxFuture<'static, Result<()>>;

pub(crate) struct Demotions(pub(crate) Weak<Hosts>);

impl Demoter for Demotions {
    fn demote(
        &self,
        lock: LockId,
        _from: Mode,
        to: Mode,
    ) -> Option<LocalBoxFuture<'static, std::result::Result<(), DemoteFailed>>> {
        let mut demotion = match self.0.upgrade() {
            Some(hosts) => Demoting::new(hosts).start_demotion(lock, to)?,
            None => async { Err(crate::interface::Error::Fenced) }.boxed_local(),
        };
        // Most have nothing to wait for, and are not worth a task.
        if let Some(outcome) = (&mut demotion).now_or_never() {
            let error = outcome.err()?;
            demotion = async { Err(error) }.boxed_local();
        }
        Some(
            demotion
                .map(|done| done.map_err(|error| DemoteFailed(error.to_string())))
                .boxed_local(),
        )
    }

    fn stalled_for(&self) -> Duration {
        self.0.upgrade().map(|this| this.locks.recalls.longest_stall()).unwrap_or_default()
    }
}

/// One demote at work.
pub(super) struct Demoting {
    pub(crate) node: Rc<Node>,
    pub(crate) locks: Rc<Locks>,
    pub(crate) sizes: Rc<Sizes>,
    pub(crate) hosts: Rc<Hosts>,
}

impl Demoting {
    fn new(hosts: Rc<Hosts>) -> Self {
        Self {
            node: Rc::clone(&hosts.node),
            locks: Rc::clone(&hosts.locks),
            sizes: Rc::clone(&hosts.sizes),
            hosts,
        }
    }

    fn start_demotion(self, lock: LockId, to: Mode) -> Option<Demotion> {
        let inode = || self.locks.inodes.get(InodeId(lock.object));
        Some(match lock.kind {
            Kind::Inode => {
                let state = inode()?;
                self.demote_inode(state, to).boxed_local()
            }
            Kind::Page | Kind::Span => {
                let state = inode()?;
                let deferred = state.deferred()?;
                async move {
                    match lock.kind {
                        Kind::Page => self.demote_page(&state, &deferred, lock.index, to).await,
                        _ => self.demote_span(&state, &deferred, lock.index, to).await,
                    }
                    Ok(())
                }
                .boxed_local()
            }
            Kind::Host => {
                let state = inode()?;
                let deferred = state.deferred()?;
                async move {
                    deferred.resign().await;
                    self.hosts.strike_keepers_off(state.id, &deferred).await;
                    self.hosts.repay_advances(state.id, &deferred).await;
                    self.hosts.claims.recaller.dismiss_the_idle(&self.hosts, state.id).await;
                    self.node.hand_over(Owner::Inode(state.id)).await?;
                    self.sizes.finish_telling(&state).await;
                    Ok(())
                }
                .boxed_local()
            }
            Kind::Group => {
                self.node.space.lose_group(lock.object as u32);
                async move { self.node.hand_over(Owner::Group(lock.object as u32)).await }
                    .boxed_local()
            }
            Kind::Slot => {
                let slot = u32::try_from(lock.object).ok()?;
                let owner = Owner::Inode(InodeId(self.node.geometry.slot_inode(slot)));
                async move {
                    self.node.space.reaper.wait_out_discards().await;
                    self.node.hand_over(owner).await
                }
                .boxed_local()
            }
            Kind::Zone => async move {
                self.demote_zone(InodeId(lock.object), lock.index).await;
                Ok(())
            }
            .boxed_local(),
            Kind::Open
            | Kind::Watch
            | Kind::Waiver
            | Kind::GroupMap
            | Kind::Rename
            | Kind::Gate => return None,
        })
    }

    /// Call when `pages` have been recalled for another node. Their late stores so far go into the
    /// file first. Any that follow must be checked against what that node does. Then their room goes.
    ///
    /// The inode's lock must still be here, since the inode may be read into the cache.
    pub(super) async fn let_pages_go(&self, state: &InodeState, pages: Range<u64>) {
        self.settle_late_stores(state, pages.clone()).await;
        self.hosts.forget_room(state, &pages);
        self.hosts.give_up_room(state, &pages).await;
    }

    async fn settle_late_stores(&self, state: &InodeState, pages: Range<u64>) {
        let inode = state.id;
        let deferred = state.deferred();
        // A grant that no call has taken up may be a deferred one, whose inode is its host's to read.
        // The pages left with the lock before it.
        if matches!(state.mode(), Mode::Shared | Mode::Unlocked)
            || !self.locks.upper.retains(inode, &pages)
        {
            return;
        }
        let mut rest = pages.clone();
        while !rest.is_empty() {
            for (offset, data) in self.locks.upper.take_late_stores(inode, &mut rest) {
                let store = async || self.hosts.write_back(inode, offset, data.clone()).await;
                if let Err(error) = Box::pin(self.node.call_patiently(store)).await {
                    self.hosts.note_refusal(inode, error);
                }
            }
            if !rest.is_empty() {
                yield_now().await;
            }
        }
        let least_size = match deferred {
            Some(deferred) => {
                // The host's answers bring the turn.
                deferred.outbox.drain().await;
                deferred.last_seen.size()
            }
            None => {
                let read = Box::pin(self.node.inspect(View::Current, |at| at.inode(inode))).await;
                read.inspect(|it| self.hosts.note_turn(state, it.writers_turn()))
                    .map_or(0, |it| it.bytes())
            }
        };
        self.locks.upper.pages_leave(inode, pages, state.own_turn.get(), least_size);
    }

    async fn demote_zone(&self, inode: InodeId, first_page: u64) {
        let state = self.locks.inodes.pin(inode);
        let is_covered =
            matches!(state.mode(), Mode::Shared | Mode::Exclusive) && !state.is_demoting();
        let zones = state.zones.zones(&*self.node.member, inode, self.node.settings.zone_pages);
        if let Some(pages) = zones.stop_keeping(first_page).filter(|_| !is_covered) {
            self.locks.recall_pages(&state, pages, false).await;
        }
    }

    async fn recall_all_but_kept_zones(&self, state: &InodeState) {
        let zones = state.zones.zones(&*self.node.member, state.id, self.node.settings.zone_pages);
        // A lock that is evicted must not leave others behind.
        if matches!(state.mode(), Mode::Shared | Mode::Exclusive)
            && state.opens.get() > 0
            && self.node.member.is_called_back(lock_of(Kind::Inode, state.id))
            && let cached = self.locks.upper.read_only_pages(state.id)
            && cached.iter().map(|run| run.end - run.start).sum::<u64>()
                >= self.node.settings.zone_pages
            && let Ok(size) = Box::pin(self.hosts.size_in_this_tenure(state)).await
        {
            Box::pin(zones.start_keeping(&cached, size)).await;
        }
        if !state.zones.keeps_any() {
            return self.locks.recall_pages(state, ALL_PAGES, false).await;
        }
        let kept = zones.kept_pages();
        let recalls = kept.gaps(&ALL_PAGES).map(|gap| (gap, false)).chain([(ALL_PAGES, true)]);
        join_all(recalls.map(|(pages, writable)| self.locks.recall_pages(state, pages, writable)))
            .await;
    }

    async fn demote_inode(self, state: Rc<InodeState>, to: Mode) -> Result<()> {
        let (inode, owner) = (state.id, Owner::Inode(state.id));
        // Its mode is unlocked already if the call that asked for the lock was dropped.
        let _pinned = self.locks.inodes.pin(inode);
        state.start_recall();
        if (state.mode(), to) == (Mode::Exclusive, Mode::Shared) {
            self.locks.recall_pages(&state, ALL_PAGES, true).await;
            self.let_pages_go(&state, ALL_PAGES).await;
            self.locks.drop_refused_pages(&state, ALL_PAGES).await;
            self.hosts.withdraw_for_good(&state).await;
            self.sizes.tell_own_kernel(&state).await;
            self.sizes.finish_telling(&state).await;
            self.locks.upper.refresh_attributes(inode);
            state.lower_mode(Mode::Shared);
            self.node.storage.settle(owner, Settling::ForReaders).await?;
            self.node.storage.share_opens(inode);
            self.hosts.tell_if_durable(inode);
            self.node.offer_value(inode);
            return Ok(());
        }

        let pages = self.recall_all_but_kept_zones(&state);
        let metadata = self.locks.upper.recall_metadata(inode);
        join(pages, self.locks.recalls.watch((inode, self.node.next_number()), metadata)).await;
        self.let_pages_go(&state, ALL_PAGES).await;
        if let Some(waiving) = state.deferred().and_then(|it| it.standing.waiving.get().cloned()) {
            waiving.await;
            self.locks.release_waiver(inode).await;
        }
        let release_host_lock = || self.node.member.release(lock_of(Kind::Host, inode));
        let (settled, protected) = loop {
            if let Some(deferred) = state.deferred() {
                // In this order, because sending the last pages may make this node the host.
                deferred.outbox.drain().await;
                deferred.tails.stop_keeping().await;
            }
            self.hosts.withdraw_for_good(&state).await;
            if let Some(deferred) = state.deferred() {
                deferred.pages.release(&*self.node.member, inode);
                release_host_lock().await;
            }
            self.sizes.tell_own_kernel(&state).await;
            self.sizes.finish_telling(&state).await;
            self.hosts.forget_name(&state);
            let outcomes =
                join(self.node.hand_over(owner), self.locks.protect_if_in_use(&state)).await;
            // A page's own demote may have sent a late store meanwhile.
            if state.deferred().is_none_or(|deferred| {
                deferred.outbox.is_empty() && release_host_lock().now_or_never().is_some()
            }) {
                break outcomes;
            }
        };
        if settled.is_ok() {
            self.hosts.tell_if_durable(inode);
        }
        self.locks.note_if_directory_is_lost(&state);
        self.locks.recent_pages.forget(inode, &ALL_PAGES);
        state.lower_mode(Mode::Unlocked);
        settled.and(protected)
    }
}
