//! The two lists of inodes in a slot inode. An item's key is an inode's id, and it has no value.

use bytes::Bytes;
use glockworks_disk::Disk;

use super::ItemKind;
use crate::block::{Check, require};
use crate::{Blocks, BlocksMut, Geometry, InPlace, Tree, VolumeError};

/// Inodes to look at, and to free if their true link count is zero. One may well turn out to be
/// alive, or freed already.
pub const ORPHANS: InodeList = InodeList(ItemKind::Orphan);
/// Inodes that have mode 0 and an empty tree, but that their group's bitmap still marks.
pub const PENDING_INODES: InodeList = InodeList(ItemKind::PendingInode);

#[derive(Clone, Copy, Debug)]
pub struct InodeList(ItemKind);

pub(super) fn check(inode: u64, value: &[u8], geometry: &Geometry) -> Check {
    require(
        value.is_empty() && geometry.group_of_inode(inode).is_some(),
        "malformed list of inodes",
    )
}

impl InodeList {
    pub fn add<B: BlocksMut>(self, blocks: &mut B, slot: Tree, inode: u64) -> Result<(), B::Error> {
        slot.put(blocks, self.0.key(inode), &[])
    }

    pub fn remove<B: BlocksMut>(
        self,
        blocks: &mut B,
        slot: Tree,
        inode: u64,
    ) -> Result<bool, B::Error> {
        slot.remove(blocks, self.0.key(inode))
    }

    /// As [`crate::counts::read_in_place`].
    pub async fn read_in_place(
        self,
        disk: &dyn Disk,
        geometry: &Geometry,
        slot: u32,
        sector: Bytes,
    ) -> Result<Vec<u64>, VolumeError> {
        let (tree, mut blocks) = InPlace::of_slot(disk, geometry, slot, sector)?;
        blocks.run(|at| self.list(at, tree, 0, usize::MAX)).await
    }

    /// Up to `limit` ids, from `from` upward.
    pub fn list<B: Blocks>(
        self,
        blocks: &mut B,
        slot: Tree,
        from: u64,
        limit: usize,
    ) -> Result<Vec<u64>, B::Error> {
        slot.collect(blocks, self.0.key(from), limit, |inode, _| inode)
    }
}
