//! The immutable flag, which binds root too.
//!
//! It changes only under the exclusive lock, so a hot inode's is as certain as its owner. Each call
//! checks it under its locks, and [`crate::volume::contents`] does for every write, wherever that is made.

use std::rc::Rc;

use glockworks_cluster::Mode;
use glockworks_format::FileType;

use super::Calls;
use crate::access::Credentials;
use crate::coherence::{ALL_PAGES, InodeState};
use crate::interface::{Error, InodeId};
use crate::setback::Attempt;
use crate::volume::attributes::{now, require_sure};

impl Calls {
    /// The caller holds the inode's lock.
    pub(crate) async fn require_mutable(self: &Rc<Self>, state: &InodeState) -> Attempt<()> {
        match self.seen_under_lock(state).await?.is_immutable {
            true => Err(Error::NotPermitted.into()),
            false => Ok(()),
        }
    }

    pub(crate) async fn is_immutable(self: &Rc<Self>, inode: InodeId) -> Attempt<bool> {
        Ok(self.seen_under_lock(&*self.locks.lock(inode, Mode::Shared).await?).await?.is_immutable)
    }

    pub(crate) async fn set_immutable(
        self: &Rc<Self>,
        caller: &Credentials,
        inode: InodeId,
        is_immutable: bool,
    ) -> Attempt<()> {
        if self.is_immutable(inode).await? == is_immutable {
            return Ok(());
        }
        caller.may_set_immutable()?;
        // An earlier release would ignore the flag.
        if !self.node.has_checksums() {
            return Err(Error::LevelTooLow.into());
        }
        let held = self.locks.lock_exactly(inode, Mode::Exclusive).await?;
        // What has been stored through this node's mappings would be refused afterwards.
        self.locks.recall_pages(&held.state, ALL_PAGES, true).await;
        let set = self.node.transact(|change| {
            let file_type = require_sure(change, inode)?.file_type();
            if !matches!(file_type, Some(FileType::Regular | FileType::Directory)) {
                return Err(Error::Invalid.into());
            }
            let stored = change.inode_mut(inode)?;
            stored.set_immutable(is_immutable);
            stored.changed = now();
            Ok(())
        });
        set.await?;
        self.locks.upper.refresh_attributes(inode);
        // Whoever freezes a version will not think of syncing each of its files.
        Ok(self.node.storage.commit_all().await?)
    }
}
