//! An inode's sector as its lock's value, so that a first look at a file which other nodes are
//! reading costs one round trip, and none to the disk.
//!
//! A repair takes no locks, and masters keep a value for as long as a dead node holds its lock. So
//! each value begins with the volume's edition, and one of any other is replaced.

use bytes::Bytes;
use glockworks_cluster::{Kind, Mode, Told};
use glockworks_format::{BlockKind, Inode, Place};
use glockworks_net::LEVEL_OF_0_8;

use super::{Node, lock_of};
use crate::interface::{Error, InodeId, Result};
use crate::volume::attributes::is_directory;
use crate::volume::opens::is_open_due;

impl Node {
    /// Brings a metadata block into the cache, from wherever is nearest.
    pub(super) async fn load(&self, place: Place) -> Result<()> {
        let inode = InodeId(place.owner);
        let lock = lock_of(Kind::Inode, inode);
        let told = (place.kind == BlockKind::Inode).then(|| self.member.take_value(lock)).flatten();
        let copy = match &told {
            Some(Told::Value(value)) => self.sector_in(value),
            Some(Told::Wanted) | None => None,
        };
        let is_wanted = told.is_some() && copy.is_none();
        let is_alone = matches!(self.member.cached_mode(lock), Mode::Exclusive | Mode::Deferred);
        match self.storage.load(place, copy, is_alone).await {
            // A node of an earlier release could not read this error in a host's answer.
            Err(error @ Error::Unreadable { .. }) if self.member.view().level < LEVEL_OF_0_8 => {
                return Err(Error::Unavailable(error.to_string()));
            }
            loaded => loaded?,
        }
        if is_wanted && self.member.cached_mode(lock) == Mode::Shared {
            self.offer_value(inode);
        }
        Ok(())
    }

    /// Whether a value has come with the inode's lock, and a first look at it will need no more.
    pub(crate) fn has_all_in_value(&self, inode: InodeId) -> bool {
        let Some(Told::Value(value)) = self.member.peek_value(lock_of(Kind::Inode, inode)) else {
            return false;
        };
        let sector = self.sector_in(&value).filter(|it| it.len() == self.geometry.sector_bytes());
        sector.as_deref().map(Inode::view).is_some_and(|it| !is_directory(it) && !is_open_due(it))
    }

    fn sector_in(&self, value: &Bytes) -> Option<Bytes> {
        let sector = value.strip_prefix(&self.geometry.edition().to_le_bytes())?;
        Some(value.slice_ref(sector))
    }

    /// The inode must be in place on the disk, and this node unable to change it.
    pub(crate) fn offer_value(&self, inode: InodeId) {
        if let Some(sector) = self.storage.durable_inode(inode) {
            let value = [&self.geometry.edition().to_le_bytes(), &sector[..]].concat();
            self.member.offer_value(lock_of(Kind::Inode, inode), value.into());
        }
    }
}
