//! An inode's sector as its lock's value, so that a first look at a file which other nodes are
//! reading costs one round trip, and none to the disk.

use glockworks_cluster::{Kind, Mode, Told};
use glockworks_format::{BlockKind, Place};

use super::lock_of;
use crate::interface::{InodeId, Result};
use crate::node::Node;

impl Node {
    /// Brings a metadata block into the cache, from wherever is nearest.
    pub(crate) async fn load(&self, place: Place) -> Result<()> {
        let inode = InodeId(place.owner);
        let lock = lock_of(Kind::Inode, inode);
        match (place.kind == BlockKind::Inode).then(|| self.member.take_value(lock)).flatten() {
            None => self.storage.load(place, None).await,
            Some(Told::Value(copy)) => self.storage.load(place, Some(copy)).await,
            Some(Told::Wanted) => {
                self.storage.load(place, None).await?;
                if self.member.cached_mode(lock) == Mode::Shared {
                    self.offer_value(inode);
                }
                Ok(())
            }
        }
    }

    /// The inode must be in place on the disk, and this node unable to change it.
    pub(super) fn offer_value(&self, inode: InodeId) {
        if let Some(sector) = self.storage.durable_inode(inode) {
            self.member.offer_value(lock_of(Kind::Inode, inode), sector);
        }
    }
}
