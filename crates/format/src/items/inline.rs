//! A tiny file's bytes or a symbolic link's target, in chunks. An item's key is its chunk's number.
//!
//! In a file they are the start of block 0, which then has no extent and is zeros beyond them.

use super::ItemKind;
use crate::block::{Check, require};
use crate::{Blocks, BlocksMut, Geometry, Tree, VALUE_BYTES_MAX};

pub const BYTES_MAX: usize = 4096;
const CHUNKS_MAX: usize = BYTES_MAX / VALUE_BYTES_MAX;

/// The most that needs no block besides the inode, if the inode has no other items.
pub fn bytes_within_inode(geometry: &Geometry) -> usize {
    crate::tree::root_value_bytes(geometry)
}

pub(super) fn check(chunk: u64, value: &[u8]) -> Check {
    require(chunk < CHUNKS_MAX as u64 && !value.is_empty(), "malformed inline data")
}

/// All of it, which is nothing if the inode has none.
pub fn read<B: Blocks>(blocks: &mut B, tree: Tree) -> Result<Vec<u8>, B::Error> {
    let mut bytes = Vec::new();
    tree.scan(blocks, ItemKind::Inline.key(0), |_, chunk| {
        bytes.extend_from_slice(chunk);
        std::ops::ControlFlow::Continue(())
    })?;
    Ok(bytes)
}

/// Replaces all of it. Empty `bytes` leave no item. The inode's `size` is the caller's.
pub fn write<B: BlocksMut>(blocks: &mut B, tree: Tree, bytes: &[u8]) -> Result<(), B::Error> {
    assert!(bytes.len() <= BYTES_MAX, "{} bytes inline", bytes.len());
    for chunk in bytes.len().div_ceil(VALUE_BYTES_MAX)..CHUNKS_MAX {
        tree.remove(blocks, ItemKind::Inline.key(chunk as u64))?;
    }
    for (chunk, value) in (0..).zip(bytes.chunks(VALUE_BYTES_MAX)) {
        tree.put(blocks, ItemKind::Inline.key(chunk), value)?;
    }
    Ok(())
}
