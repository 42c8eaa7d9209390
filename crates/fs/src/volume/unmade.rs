//! Telling an inode that was never made from one that the disk has lost.
//!
//! An id can come from a creation that a crash undid, or from any file handle, and inode tables are
//! never initialised. So a sector that holds no inode is not always damage. But callers take
//! [`Error::Stale`](crate::interface::Error::Stale) for a deletion, and destroy things on its word,
//! so it needs evidence. It is sought here only if the inode's witness does not vouch for it.

use glockworks_disk::bad_sectors::starts_with_damage;
use glockworks_format::{Damage, GroupHeader, GroupMap, Place};

use super::{Bytes, Result, Storage, View};

impl Storage {
    /// Takes what was read for an inode, and how that fails its check.
    pub(super) async fn was_never_made(&self, sector: &[u8], damage: Damage) -> Result<bool> {
        let inode = damage.place.owner;
        let Some(group) = self.geometry.group_of_inode(inode) else { return Ok(false) };
        if !damage.is_unwritten() || starts_with_damage(sector) {
            return Ok(false);
        }
        let is_free = match self.peek(self.geometry.group_place(group)).await? {
            Some(header) => !GroupHeader::view(&header).has_inode(inode),
            None => {
                let map = self.peek(self.geometry.map_place(group)).await?;
                map.is_some_and(|map| !GroupMap::contains(&map, group))
            }
        };
        // The caller has this id's lock, so whatever has been put there since is another inode.
        Ok(is_free || self.peek(damage.place).await?.is_some())
    }

    /// The newest copy of a block that can be had without its lock, if that is sound.
    async fn peek(&self, place: Place) -> Result<Option<Bytes>> {
        let mut earlier = None;
        loop {
            if let Some(cached) = self.cache.borrow().get(place, View::Current)? {
                return Ok(Some(cached.clone()));
            }
            let length = self.geometry.length_of(place.kind);
            let block = self.disk.read_sealed(place.address, length).await?;
            if self.geometry.verify(&block, place).is_ok() {
                return Ok(Some(block));
            }
            // Its holder may have been writing it.
            if earlier.replace(block.clone()) == Some(block) {
                return Ok(None);
            }
        }
    }
}
