//! In a slot inode: blocks that no file owns any more, but that their group's bitmap still marks.
//! An item's key is the first block, and its value the length.

use zerocopy::little_endian::U32;

use super::ItemKind;
use crate::block::{Check, require, view};
use crate::{Blocks, BlocksMut, Geometry, Run, Tree};

pub(crate) fn decode(start: u64, value: &[u8]) -> Run {
    Run { start, length: view::<U32>(value).get() }
}

pub(super) fn check(start: u64, value: &[u8], geometry: &Geometry) -> Check {
    require(
        value.len() == size_of::<U32>() && geometry.holds(decode(start, value)),
        "malformed pending free",
    )
}

/// Runs are kept as given, never joined.
pub fn add<B: BlocksMut>(blocks: &mut B, slot: Tree, run: Run) -> Result<(), B::Error> {
    slot.put(blocks, ItemKind::PendingFree.key(run.start), &run.length.to_le_bytes())
}

pub fn remove<B: BlocksMut>(blocks: &mut B, slot: Tree, start: u64) -> Result<bool, B::Error> {
    slot.remove(blocks, ItemKind::PendingFree.key(start))
}

/// Up to `limit` runs that start at block `from` or later.
pub fn list<B: Blocks>(
    blocks: &mut B,
    slot: Tree,
    from: u64,
    limit: usize,
) -> Result<Vec<Run>, B::Error> {
    slot.collect(blocks, ItemKind::PendingFree.key(from), limit, decode)
}
