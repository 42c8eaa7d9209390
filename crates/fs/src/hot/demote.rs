//! What must happen before each kind of lock can go to another node.

use std::ops::Range;
use std::rc::{Rc, Weak};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{LocalBoxFuture, join, join_all};
use glockworks_cluster::{DemoteFailed, Demoter, Kind, LockId, Mode};
use glockworks_runtime::yield_now;

use super::Hosts;
use crate::coherence::{ALL_PAGES, InodeState};
use crate::interface::{InodeId, Result};
use crate::node::{lock_of, stands_on};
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
            Some(hosts) => Demoting { hosts }.start_demotion(lock, to)?,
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
        self.0.upgrade().map(|node| node.recalls.longest_stall()).unwrap_or_default()
    }
}

/// One demote at work.
pub(super) struct Demoting {
    hosts: Rc<Hosts>,
}

stands_on!(Demoting.hosts: Hosts);

impl Demoting {
    fn start_demotion(self, lock: LockId, to: Mode) -> Option<Demotion> {
        let inode = || self.inodes.get(InodeId(lock.object));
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
                    self.strike_keepers_off(state.id, &deferred).await;
                    self.claims.recaller.dismiss_the_idle(&self.hosts, state.id).await;
                    self.hand_over(Owner::Inode(state.id)).await?;
                    self.finish_telling(&state).await;
                    Ok(())
                }
                .boxed_local()
            }
            Kind::Group => {
                self.space.lose_group(lock.object as u32);
                async move { self.hand_over(Owner::Group(lock.object as u32)).await }.boxed_local()
            }
            Kind::Slot => {
                let slot = u32::try_from(lock.object).ok()?;
                let owner = Owner::Inode(InodeId(self.geometry.slot_inode(slot)));
                async move {
                    self.space.reaper.wait_out_discards().await;
                    self.hand_over(owner).await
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
            | Kind::AppendOnly
            | Kind::GroupMap
            | Kind::Rename
            | Kind::Gate => return None,
        })
    }

    /// Call when `pages` have been recalled for another node. Their late stores so far go into the
    /// file first. Any that follow must be checked against what that node does. Then their loans end.
    ///
    /// The inode's lock must still be here, since the inode may be read into the cache.
    pub(super) async fn let_pages_go(&self, state: &InodeState, pages: Range<u64>) {
        self.settle_late_stores(state, pages.clone()).await;
        self.repay(state, &pages).await;
    }

    async fn settle_late_stores(&self, state: &InodeState, pages: Range<u64>) {
        let inode = state.id;
        let deferred = state.deferred();
        // A grant that no call has taken up may be a deferred one, whose inode is its host's to read.
        // The pages left with the lock before it.
        if matches!(state.mode(), Mode::Shared | Mode::Unlocked)
            || !self.upper.retains(inode, &pages)
        {
            return;
        }
        let mut rest = pages.clone();
        while !rest.is_empty() {
            for (offset, data) in self.upper.take_late_stores(inode, &mut rest) {
                let store = async || self.write_back(inode, offset, data.clone()).await;
                if let Err(error) = Box::pin(self.call_patiently(store)).await {
                    self.note_refusal(inode, error);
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
                let read = Box::pin(self.inspect(View::Current, |at| at.inode(inode))).await;
                read.inspect(|it| self.note_turn(state, it.writers_turn()))
                    .map_or(0, |it| it.size.get())
            }
        };
        self.upper.pages_leave(inode, pages, state.own_turn.get(), least_size);
    }

    async fn demote_zone(&self, inode: InodeId, first_page: u64) {
        let state = self.inodes.pin(inode);
        let is_covered =
            matches!(state.mode(), Mode::Shared | Mode::Exclusive) && !state.is_demoting();
        let zones = state.zones.zones(&*self.member, inode, self.settings.zone_pages);
        if let Some(pages) = zones.stop_keeping(first_page).filter(|_| !is_covered) {
            self.recall_pages(&state, pages, false).await;
        }
    }

    async fn recall_all_but_kept_zones(&self, state: &InodeState) {
        let zones = state.zones.zones(&*self.member, state.id, self.settings.zone_pages);
        // A lock that is evicted must not leave others behind.
        if matches!(state.mode(), Mode::Shared | Mode::Exclusive)
            && state.opens.get() > 0
            && self.member.is_called_back(lock_of(Kind::Inode, state.id))
            && let cached = self.upper.read_only_pages(state.id)
            && cached.iter().map(|run| run.end - run.start).sum::<u64>() >= self.settings.zone_pages
            && let Ok(size) = Box::pin(self.size_in_this_tenure(state)).await
        {
            Box::pin(zones.start_keeping(&cached, size)).await;
        }
        if !state.zones.keeps_any() {
            return self.recall_pages(state, ALL_PAGES, false).await;
        }
        let kept = zones.kept_pages();
        let recalls = kept.gaps(&ALL_PAGES).map(|gap| (gap, false)).chain([(ALL_PAGES, true)]);
        join_all(recalls.map(|(pages, writable)| self.recall_pages(state, pages, writable))).await;
    }

    async fn demote_inode(self, state: Rc<InodeState>, to: Mode) -> Result<()> {
        let (inode, owner) = (state.id, Owner::Inode(state.id));
        // Its mode is unlocked already if the call that asked for the lock was dropped.
        let _pinned = self.inodes.pin(inode);
        state.start_recall();
        if (state.mode(), to) == (Mode::Exclusive, Mode::Shared) {
            self.recall_pages(&state, ALL_PAGES, true).await;
            self.let_pages_go(&state, ALL_PAGES).await;
            self.drop_refused_pages(&state, ALL_PAGES).await;
            self.withdraw_for_good(&state).await;
            self.tell_own_kernel(&state).await;
            self.finish_telling(&state).await;
            self.upper.refresh_attributes(inode);
            state.lower_mode(Mode::Shared);
            self.storage.settle(owner, Settling::ForReaders).await?;
            self.storage.share_opens(inode);
            self.tell_if_durable(inode);
            self.offer_value(inode);
            return Ok(());
        }

        let pages = self.recall_all_but_kept_zones(&state);
        let metadata = self.upper.recall_metadata(inode);
        join(pages, self.recalls.watch((inode, self.next_number()), metadata)).await;
        self.let_pages_go(&state, ALL_PAGES).await;
        if let Some(deferred) = state.deferred() {
            self.release_append_only(inode, &deferred).await;
        }
        let release_host_lock = || self.member.release(lock_of(Kind::Host, inode));
        let (settled, protected) = loop {
            if let Some(deferred) = state.deferred() {
                // In this order, because sending the last pages may make this node the host.
                deferred.outbox.drain().await;
                deferred.tails.stop_keeping().await;
            }
            self.withdraw_for_good(&state).await;
            if let Some(deferred) = state.deferred() {
                deferred.pages.release(&*self.member, inode);
                release_host_lock().await;
            }
            self.tell_own_kernel(&state).await;
            self.finish_telling(&state).await;
            self.forget_name(&state);
            let outcomes = join(self.hand_over(owner), self.protect_if_in_use(&state)).await;
            // A page's own demote may have sent a late store meanwhile.
            if state.deferred().is_none_or(|deferred| {
                deferred.outbox.is_empty() && release_host_lock().now_or_never().is_some()
            }) {
                break outcomes;
            }
        };
        if settled.is_ok() {
            self.tell_if_durable(inode);
        }
        self.note_if_directory_is_lost(&state);
        self.recent_pages.forget(inode, &ALL_PAGES);
        state.lower_mode(Mode::Unlocked);
        settled.and(protected)
    }
}
