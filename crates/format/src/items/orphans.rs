//! In a slot inode: inodes to look at, and to free if their true link count is zero. One may well
//! turn out to be alive, or freed already. An item's key is the inode's id, and it has no value.

use super::ItemKind;
use crate::block::{Check, require};
use crate::{Blocks, BlocksMut, Geometry, Tree};

pub(super) fn check(inode: u64, value: &[u8], geometry: &Geometry) -> Check {
    require(value.is_empty() && geometry.group_of_inode(inode).is_some(), "malformed orphan")
}

pub fn add<B: BlocksMut>(blocks: &mut B, slot: Tree, inode: u64) -> Result<(), B::Error> {
    slot.put(blocks, ItemKind::Orphan.key(inode), &[])
}

pub fn remove<B: BlocksMut>(blocks: &mut B, slot: Tree, inode: u64) -> Result<bool, B::Error> {
    slot.remove(blocks, ItemKind::Orphan.key(inode))
}

/// Up to `limit` ids, from `from` upward.
pub fn list<B: Blocks>(
    blocks: &mut B,
    slot: Tree,
    from: u64,
    limit: usize,
) -> Result<Vec<u64>, B::Error> {
    slot.collect(blocks, ItemKind::Orphan.key(from), limit, |inode, _| inode)
}
