//! Keeping a directory from being moved to below itself.

use std::rc::Rc;

use glockworks_cluster::{Holder, Kind, LockId, Mode};

use crate::interface::{Error, InodeId};
use crate::locking::patient;
use crate::node::Node;
use crate::setback::Attempt;

/// Whoever holds it may move a directory to another parent, so no other can close a loop meanwhile.
const RENAME_LOCK: LockId = LockId::new(Kind::Rename, 0, 0);

/// The two directories of a rename, each with all that lie above it.
pub(super) struct Ancestry {
    pub(super) from: Vec<InodeId>,
    pub(super) to: Vec<InodeId>,
    _holder: Holder,
}

impl Node {
    /// The caller holds no inode's lock.
    pub(super) async fn ancestry(self: &Rc<Self>, from: InodeId, to: InodeId) -> Attempt<Ancestry> {
        let holder = self.member.acquire(RENAME_LOCK, patient(Mode::Exclusive)).await?;
        let (from, to) = (self.ancestors(from).await?, self.ancestors(to).await?);
        Ok(Ancestry { from, to, _holder: holder })
    }

    async fn ancestors(self: &Rc<Self>, mut directory: InodeId) -> Attempt<Vec<InodeId>> {
        let mut ancestors = Vec::new();
        // The root is its own parent.
        while !ancestors.contains(&directory) {
            ancestors.push(directory);
            let held = self.lock(directory, Mode::Shared).await?;
            let description = self.describe(&held).await?;
            if description.attributes.links == 0 {
                return Err(Error::NotFound.into());
            }
            directory = description.parent;
        }
        Ok(ancestors)
    }
}
