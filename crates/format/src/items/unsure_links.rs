//! Names that may or may not exist, because the directory is changed in another node's journal.
//!
//! An inode's true link count is its `links`, plus one for each of these whose directory really
//! has that name for this inode. An item's key only tells it from the others.

use zerocopy::little_endian::U64;

use super::{ItemKind, NAME_BYTES_MAX};
use crate::block::{Check, require, view};
use crate::{Blocks, BlocksMut, Geometry, Tree};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UnsureLink {
    /// What to give [`remove`].
    pub number: u64,
    pub directory: u64,
    pub name: Vec<u8>,
}

const DIRECTORY_BYTES: usize = size_of::<U64>();

pub(crate) fn decode(number: u64, value: &[u8]) -> UnsureLink {
    let directory = view::<U64>(value).get();
    UnsureLink { number, directory, name: value[DIRECTORY_BYTES..].to_vec() }
}

pub(super) fn check(value: &[u8], geometry: &Geometry) -> Check {
    require(
        (1..=NAME_BYTES_MAX).contains(&value.len().saturating_sub(DIRECTORY_BYTES))
            && geometry.group_of_inode(view::<U64>(value).get()).is_some(),
        "malformed unsure link",
    )
}

pub fn list<B: Blocks>(blocks: &mut B, tree: Tree) -> Result<Vec<UnsureLink>, B::Error> {
    tree.collect(blocks, ItemKind::UnsureLink.key(0), usize::MAX, decode)
}

/// Returns the new item's number.
pub fn add<B: BlocksMut>(
    blocks: &mut B,
    tree: Tree,
    directory: u64,
    name: &[u8],
) -> Result<u64, B::Error> {
    let mut number = 0;
    while tree.get(blocks, ItemKind::UnsureLink.key(number))?.is_some() {
        number += 1;
    }
    let value = [&directory.to_le_bytes(), name].concat();
    tree.put(blocks, ItemKind::UnsureLink.key(number), &value)?;
    Ok(number)
}

pub fn remove<B: BlocksMut>(blocks: &mut B, tree: Tree, number: u64) -> Result<bool, B::Error> {
    tree.remove(blocks, ItemKind::UnsureLink.key(number))
}
