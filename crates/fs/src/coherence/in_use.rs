//! Keeping an inode from being freed while a program on this node uses it.
//!
//! A node that has an inode's lock needs to do nothing, since nobody else can free the inode. When
//! the lock leaves, the node takes the inode's open lock if the inode is in use, and the reaper
//! respects that.
//!
//! Open files are counted. But an `O_PATH` descriptor or a working directory comes and goes without
//! a word to us, so for those we ask the upper cache: when the lock leaves, and then now and again.
//! An inode that is merely cached costs no lock.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join3;
use glockworks_cluster::{Holder, Kind, LockError, LockId, Mode};
use glockworks_runtime::sleep;

use super::{InodeState, Locks};
use crate::interface::{InodeId, Memory, Result};
use crate::node::{lock_of, patient};
use crate::signal::Signal;

const RETRY_PAUSE: Duration = Duration::from_millis(100);
const REVIEW_PAUSE: Duration = Duration::from_millis(100);
const REVIEWED_AT_ONCE: usize = 256;
/// Each costs a lock, and no user's allowance covers them. Further ones can be freed while in use.
const MOST_LINGERING: usize = 65_536;

/// The inodes whose open lock is held here, though they are not open.
#[derive(Default)]
pub(crate) struct Lingering {
    inodes: RefCell<BTreeSet<InodeId>>,
    added: Signal,
    has_ended: Cell<bool>,
}

impl Lingering {
    pub(super) fn has_room(&self) -> bool {
        self.inodes.borrow().len() < MOST_LINGERING
    }

    pub(super) fn has_ended(&self) -> bool {
        self.has_ended.get()
    }
}

impl Locks {
    /// Call only for an inode that has no name, or whose lock is away or leaving.
    pub(crate) fn is_in_use(&self, state: &InodeState) -> bool {
        state.opens.get() > 0 || !self.lingering.has_ended.get() && self.upper.is_in_use(state.id)
    }

    /// Takes the locks that stand for this node's programs while it is without the inode's lock.
    pub(crate) async fn protect_if_in_use(&self, state: &InodeState) -> Result<()> {
        let is_open = || state.opens.get() > 0;
        let has_room = self.lingering.has_room();
        let is_in_use = || is_open() || has_room && self.is_in_use(state);
        let is_watched = || is_open() && self.upper.is_watching(state.id);
        let (acquaintance, open, watch) = join3(
            self.stay_acquainted(state.id),
            self.hold_while(lock_of(Kind::Open, state.id), &state.open_holder, is_in_use),
            self.hold_while(lock_of(Kind::Watch, state.id), &state.watch_holder, is_watched),
        )
        .await;
        self.linger_if_closed(state);
        open.and(watch).and(acquaintance)
    }

    /// Only a holder of the inode's lock ever keeps such a lock from us, so this cannot wait on
    /// a node that is waiting for the caller.
    pub(super) async fn hold_while(
        &self,
        lock: LockId,
        place: &RefCell<Option<Holder>>,
        is_needed: impl Fn() -> bool,
    ) -> Result<()> {
        while place.borrow().is_none() && is_needed() {
            match self.node.member.acquire(lock, patient(Mode::Shared)).await {
                Ok(holder) if is_needed() => _ = place.replace(Some(holder)),
                Ok(_) => drop(self.node.member.release(lock)),
                Err(LockError::Fenced) => return Err(LockError::Fenced.into()),
                Err(_) => sleep(RETRY_PAUSE).await,
            }
        }
        Ok(())
    }

    /// For a directory that another node has just removed.
    pub(crate) async fn keep_if_in_use(&self, directory: InodeId) {
        let _fenced = self.protect_if_in_use(&self.inodes.pin(directory)).await;
    }

    /// The kernel still has a file when it tells us of the last close, so it is asked only later.
    pub(crate) fn linger_if_closed(&self, state: &InodeState) {
        if state.opens.get() == 0 && state.open_holder.borrow().is_some() {
            self.lingering.inodes.borrow_mut().insert(state.id);
            self.lingering.added.raise();
        }
    }

    pub(crate) async fn let_go_of_the_unused(self: Rc<Self>) {
        let Lingering { inodes, added, .. } = &self.lingering;
        loop {
            added.until(|| !inodes.borrow().is_empty()).await;
            let all = Vec::from_iter(inodes.borrow().iter().copied());
            for batch in all.chunks(REVIEWED_AT_ONCE) {
                sleep(REVIEW_PAUSE).await;
                for &inode in batch {
                    // The kernel may remember a file that is no longer in use.
                    let is_away =
                        self.inodes.get(inode).is_some_and(|it| it.mode() == Mode::Unlocked);
                    if is_away && self.upper.memory_of(inode) == Memory::File {
                        let _fenced = self.stay_acquainted(inode).await;
                    }
                    if !self.goes_on_lingering(inode) {
                        inodes.borrow_mut().remove(&inode);
                    }
                }
            }
        }
    }

    fn goes_on_lingering(&self, inode: InodeId) -> bool {
        let Some(state) = self.inodes.get(inode).filter(|state| state.opens.get() == 0) else {
            return false;
        };
        if state.is_demoting() || state.mode() == Mode::Unlocked && self.is_in_use(&state) {
            return true;
        }
        drop(state.open_holder.take());
        self.inodes.remove_if_unused(inode);
        false
    }

    /// For a node that is leaving.
    pub(crate) fn end_all_uses(&self) {
        self.lingering.has_ended.set(true);
        self.acquaintances.end();
        for state in self.inodes.all() {
            state.opens.set(0);
            drop((state.open_holder.take(), state.watch_holder.take()));
        }
    }
}
