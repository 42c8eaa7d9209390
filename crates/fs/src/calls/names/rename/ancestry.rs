//! Keeping a directory from being moved to below itself.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use glockworks_cluster::{Holder, Kind, LockId, Mode};
use glockworks_runtime::now;

use crate::calls::names::Names;
use crate::interface::{Error, InodeId};
use crate::node::patient;
use crate::setback::{Attempt, Setback};

/// Whoever holds it may move a directory to another parent, so no other can close a loop meanwhile.
const RENAME_LOCK: LockId = LockId::new(Kind::Rename, 0, 0);
/// A walk of many directories that has taken this long gives way to any node that wants the lock.
const TURN: Duration = Duration::from_secs(1);
/// A shorter walk that is slow has only waited for its locks, and would do no better next time.
const LONG_WALK: usize = 64;

/// The two directories of a rename, each with those above it, at least as far as one that they share.
pub(crate) struct Ancestry {
    pub from: BTreeSet<InodeId>,
    pub to: BTreeSet<InodeId>,
    _holder: Holder,
}

impl Names {
    /// The caller holds no gate, and no inode's lock.
    pub(crate) async fn lock_tree(&self) -> Attempt<Holder> {
        Ok(self.node.member.acquire(RENAME_LOCK, patient(Mode::Exclusive)).await?)
    }

    /// The caller holds no inode's lock.
    ///
    /// The two sides climb in turn, so the cost is the distance between them, and not their depth.
    pub(crate) async fn ancestry(self: &Rc<Self>, from: InodeId, to: InodeId) -> Attempt<Ancestry> {
        let holder = self.lock_tree().await?;
        let (began, mut next) = (now(), [from, to]);
        let mut seen = [BTreeSet::new(), BTreeSet::new()];
        // The root is its own parent, so a side that has reached it sees nothing new.
        while let Some(side) =
            (0..2).filter(|&it| !seen[it].contains(&next[it])).min_by_key(|&it| seen[it].len())
        {
            let directory = next[side];
            seen[side].insert(directory);
            if seen[1 - side].contains(&directory) {
                break;
            }
            next[side] = self.parent_of(directory).await?;
            let is_long = seen[side].len() > LONG_WALK && began.elapsed() > TURN;
            if is_long && self.node.member.is_called_back(RENAME_LOCK) {
                return Err(Setback::Changed);
            }
        }
        let [from, to] = seen;
        Ok(Ancestry { from, to, _holder: holder })
    }

    async fn parent_of(self: &Rc<Self>, directory: InodeId) -> Attempt<InodeId> {
        let held = self.locks.lock(directory, Mode::Shared).await?;
        let attributes = self.hosts.describe(&held).await?;
        if attributes.links == 0 {
            return Err(Error::NotFound.into());
        }
        Ok(attributes.parent.ok_or(Error::NotDirectory)?)
    }
}
