//! The checksums of a file's blocks. An item's key is its first logical block, a multiple of 64.
//!
//! A sum takes the bytes past the file's size for zeros, so an append that a crash cuts short leaves
//! it true. Only a written block's sum counts, and only if that block starts within the file.

use std::ops::{ControlFlow, Range};

use serde::{Deserialize, Serialize};

use super::ItemKind;
use super::extents::LOGICAL_END;
use super::offcuts::Offcut;
use crate::block::{Check, require, view};
use crate::{BLOCK_BYTES, Blocks, BlocksMut, Geometry, Header, Tree, tree};

/// One item then has all the sums of a file of 256 KiB, and still fits in its inode.
const PER_ITEM: u64 = 64;
const SUM_BYTES: usize = size_of::<Sum>();

/// The CRC-32C of a block, or 1 if that is 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sum([u8; 4]);

impl Sum {
    /// Stands for a block that has none, such as one that an earlier release wrote.
    pub const NONE: Self = Self([0; 4]);

    /// Takes the part of a block that lies within its file.
    pub fn of(valid: &[u8]) -> Self {
        const BLOCK: usize = BLOCK_BYTES as usize;
        if valid.len() != BLOCK {
            let mut block = [0; BLOCK];
            block[..valid.len()].copy_from_slice(valid);
            return Self::of(&block);
        }
        Self(crc_fast::crc32_iscsi(valid).max(1).to_le_bytes())
    }

    /// Whether these can be the block's bytes within its file. Any can, if it has no sum.
    pub fn admits(self, valid: &[u8]) -> bool {
        self == Self::NONE || self == Self::of(valid)
    }
}

pub(super) fn check(first: u64, value: &[u8]) -> Check {
    let is_whole = value.len().is_multiple_of(SUM_BYTES);
    let fits = (1..=PER_ITEM as usize).contains(&(value.len() / SUM_BYTES));
    let is_placed = first.is_multiple_of(PER_ITEM) && first < LOGICAL_END;
    require(is_whole && fits && is_placed, "malformed checksums")
}

fn first_of_item(logical: u64) -> u64 {
    logical - logical % PER_ITEM
}

/// The places in the item from `first` on that `range` covers, of the `count` that it has.
fn share(range: &Range<u64>, first: u64, count: usize) -> Range<usize> {
    let place = |logical: u64| logical.saturating_sub(first).min(count as u64) as usize;
    place(range.start)..place(range.end)
}

/// The key of each item that could have some of `range`, and its places for those.
fn shares(range: Range<u64>) -> impl Iterator<Item = (u64, Range<usize>)> {
    let firsts = (first_of_item(range.start)..range.end).step_by(PER_ITEM as usize);
    firsts.map(move |first| (first, share(&range, first, PER_ITEM as usize)))
}

/// One for each block of `range`.
pub fn get<B: Blocks>(blocks: &mut B, tree: Tree, range: Range<u64>) -> Result<Vec<Sum>, B::Error> {
    let mut sums = Vec::new();
    for (first, places) in shares(range) {
        let stored = tree.get(blocks, ItemKind::Sums.key(first))?.unwrap_or_default().as_chunks().0;
        sums.extend(places.map(|place| stored.get(place).map_or(Sum::NONE, |&sum| Sum(sum))));
    }
    Ok(sums)
}

/// Sets the sums from the block `start` on. Allocates nothing for a block that has one already, or
/// for [`Sum::NONE`].
pub fn put<B: BlocksMut>(
    blocks: &mut B,
    tree: Tree,
    start: u64,
    sums: &[Sum],
) -> Result<(), B::Error> {
    let mut new = sums.iter();
    for (first, places) in shares(start..start + sums.len() as u64) {
        let key = ItemKind::Sums.key(first);
        let mut stored = tree.get(blocks, key)?.unwrap_or_default().as_chunks().0.to_vec();
        let had_item = !stored.is_empty();
        stored.resize(stored.len().max(places.end), Sum::NONE.0);
        places.zip(&mut new).for_each(|(place, sum)| stored[place] = sum.0);
        match stored.iter().rposition(|&sum| sum != Sum::NONE.0) {
            Some(last) => tree.put(blocks, key, stored[..=last].as_flattened())?,
            None if had_item => _ = tree.remove(blocks, key)?,
            None => {}
        }
    }
    Ok(())
}

/// Drops the sums of `range`, and returns the branches that held some. As [`super::extents::cut`]
/// does, it reads only a few nodes of each level. Never allocates.
pub fn cut<B: BlocksMut>(
    blocks: &mut B,
    tree: Tree,
    range: Range<u64>,
) -> Result<Vec<Offcut>, B::Error> {
    let key = |number| ItemKind::Sums.key(number);
    let (start, mut branches) = (first_of_item(range.start), Vec::new());
    let Some((last, _)) = tree.floor(blocks, key(range.end.saturating_sub(1)))? else {
        return Ok(Vec::new());
    };
    if last > start {
        branches = tree.detach(blocks, &(key(start)..key(last)))?;
    }
    let mut left = Vec::new();
    tree.scan(blocks, key(start), |first, _| {
        left.extend((first <= last).then_some(first));
        if first < last { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    })?;
    for first in left {
        let places = share(&range, first, PER_ITEM as usize);
        put(blocks, tree, first + places.start as u64, &vec![Sum::NONE; places.len()])?;
    }
    Ok(branches.into_iter().map(Offcut::Branch).collect())
}

/// Takes a verified inode or tree node. Returns it, unsealed, without the sums for which `is_chosen`
/// holds, unless it has none of those. That is given the inode's id, and a logical block.
///
/// Nothing moves, so the result can stand in for `block` under the same parent.
pub fn without(
    block: &[u8],
    geometry: &Geometry,
    is_chosen: impl Fn(u64, u64) -> bool,
) -> Option<Vec<u8>> {
    let header: &Header = view(block);
    let (inode, mut changed) = (header.owner.get(), block.to_vec());
    let is_root = header.address == geometry.inode_address(inode);
    tree::change_values(&mut changed, is_root, ItemKind::Sums, |first, value| {
        let sums = (first..).zip(value.as_chunks_mut().0);
        sums.filter(|&(logical, _)| is_chosen(inode, logical)).for_each(|it| *it.1 = Sum::NONE.0);
    });
    (changed != block).then_some(changed)
}
