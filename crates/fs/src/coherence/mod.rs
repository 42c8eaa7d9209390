//! Taking the locks of inodes and their pages, and giving them up when another node asks.

pub(crate) mod backing;
mod cacheable;
mod demote;
pub(crate) mod groups;
mod in_use;
pub(crate) mod inode_pool;
mod name_timeouts;
mod pages;
mod recalls;
mod recent;
mod refused;
pub(crate) mod shortage;
mod size_hold;
mod state;
pub(crate) mod survey;
pub(crate) mod usage;
mod values;
pub(crate) mod watchers;
mod zones;

use std::rc::Rc;
use std::time::Duration;

use glockworks_cluster::{Deferral, Holder, Kind, LockError, LockId, Mode, Request, Wait};
use smallvec::SmallVec;

pub(crate) use self::demote::Demotions;
pub(crate) use self::in_use::Lingering;
pub(crate) use self::name_timeouts::LostDirectories;
pub(crate) use self::pages::{HeldPages, PageLocks, Purpose, runs_to_lock};
pub(crate) use self::recalls::Recalls;
pub(crate) use self::recent::RecentPages;
pub(crate) use self::state::{InodeState, InodeTable};
use crate::interface::{InodeId, Result};
use crate::node::Node;
use crate::setback::Attempt;
use crate::volume::View;
use glockworks_cluster::Deadline;

pub(crate) const ALL_PAGES: std::ops::Range<u64> = 0..u64::MAX;

/// A call that waits while it keeps a contended lock stops that lock's whole queue. So it gets a
/// longer head start than any call has by its age.
const HOLDERS_HEAD_START: Duration = Duration::from_secs(15);

pub(crate) fn lock_of(kind: Kind, inode: InodeId) -> LockId {
    LockId::new(kind, inode.0, 0)
}

/// A request that waits its turn, for as long as its call may.
pub(crate) fn patient(mode: Mode) -> Request {
    Request::new(mode, Wait::Until(Deadline::current().end()))
}

/// A local holder of an inode's lock.
pub(crate) struct Held {
    pub(crate) state: Rc<InodeState>,
    deferral: Deferral,
    _holder: Holder,
}

impl std::ops::Deref for Held {
    type Target = InodeState;

    fn deref(&self) -> &InodeState {
        &self.state
    }
}

/// The exclusive locks of a call that involves several inodes.
#[derive(Default)]
pub(crate) struct LockSet(SmallVec<[Held; 4]>);

impl LockSet {
    pub(crate) fn get(&self, inode: InodeId) -> &Rc<InodeState> {
        &self.0.iter().find(|held| held.id == inode).expect("the inode was locked").state
    }

    /// In the order of their ids.
    pub(crate) fn states(&self) -> impl Iterator<Item = &Rc<InodeState>> {
        self.0.iter().map(|held| &held.state)
    }
}

impl Node {
    pub(crate) async fn acquire_inode(
        &self,
        inode: InodeId,
        request: Request,
    ) -> std::result::Result<Held, LockError> {
        let lock = lock_of(Kind::Inode, inode);
        let holder = self.member.acquire(lock, request).await?;
        let state = self.inodes.get_or_insert(inode);
        state.note_grant(self.member.cached_mode(lock), || self.next_number());
        Ok(Held { state, deferral: request.deferral, _holder: holder })
    }

    /// For a call that a host can carry out: the lock may turn out to be deferred instead.
    pub(crate) async fn lock(&self, inode: InodeId, mode: Mode) -> Result<Held> {
        Ok(self.acquire_inode(inode, patient(mode).with_deferral(Deferral::Accept)).await?)
    }

    /// For a call that needs the inode here, and so ends its deferral for the while.
    pub(crate) async fn lock_exactly(&self, inode: InodeId, mode: Mode) -> Result<Held> {
        Ok(self.acquire_inode(inode, patient(mode)).await?)
    }

    /// Call before `pages` are changed or cut off, with the inode's lock held for that.
    pub(crate) async fn prepare_to_change(
        self: &Rc<Self>,
        state: &InodeState,
        pages: std::ops::Range<u64>,
    ) -> Attempt<()> {
        self.recent_pages.forget(state.id, &pages);
        let zones = state.zones.zones(&self.member, state.id, self.settings.zone_pages);
        if state.only_here.get() || zones.are_clear(&pages) {
            return Ok(());
        }
        Box::pin(async { zones.clear(&pages, self.size_in_this_tenure(state).await?).await }).await
    }

    /// It is the present one, unless the inode is deferred.
    pub(crate) async fn size_in_this_tenure(self: &Rc<Self>, state: &InodeState) -> Attempt<u64> {
        Ok(match state.deferred().map(|deferred| deferred.last_seen.get()) {
            Some(Some(seen)) => seen.size,
            Some(None) => Box::pin(self.describe(state)).await?.size,
            None => self.inspect(View::Current, |at| at.inode(state.id)).await?.size.get(),
        })
    }

    /// Adds to `set`. To keep to the order, some of its locks may be let go and taken again, so
    /// the caller must check afresh whatever it had learnt under them.
    pub(crate) async fn lock_more(
        &self,
        set: &mut LockSet,
        wanted: impl IntoIterator<Item = (InodeId, Deferral)>,
    ) -> Result<()> {
        let mut wanted: SmallVec<[_; 4]> = wanted.into_iter().collect();
        let mut head_start = Duration::ZERO;
        loop {
            wanted.sort_by_key(|&(inode, deferral)| std::cmp::Reverse((inode, deferral.accepts())));
            let Some((inode, deferral)) = wanted.pop() else { return Ok(()) };
            let index = set.0.partition_point(|held| held.id < inode);
            if let Some(held) = set.0.get_mut(index).filter(|held| held.id == inode) {
                if deferral.accepts() {
                    continue;
                }
                if !held.is_deferred() {
                    held.deferral = deferral;
                    continue;
                }
                set.0.remove(index);
            }
            if set.0.iter().any(|held| self.member.is_called_back(lock_of(Kind::Inode, held.id))) {
                // It stays for a lock that has to be let go, whose round was waited already.
                head_start = HOLDERS_HEAD_START;
            }
            let deferral = if deferral.accepts() { Deferral::Invite } else { deferral };
            let request = patient(Mode::Exclusive).with_deferral(deferral);
            if index < set.0.len() {
                // Out of order, so it must not wait. Letting go of a contended directory would
                // cost a whole round of its other users.
                match self.acquire_inode(inode, Request { wait: Wait::Try, ..request }).await {
                    Ok(held) => {
                        set.0.insert(index, held);
                        continue;
                    }
                    Err(LockError::WouldBlock { .. }) => {}
                    Err(error) => return Err(error.into()),
                }
                wanted.extend(set.0.drain(index..).map(|held| (held.id, held.deferral)));
            }
            set.0.push(self.acquire_inode(inode, request.with_head_start(head_start)).await?);
        }
    }
}
