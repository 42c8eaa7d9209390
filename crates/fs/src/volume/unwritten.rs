//! Writing into space that `fallocate` set aside, which must work on a full volume.
//!
//! Such space is an *unwritten* extent. A write into it splits the extent, which may take a new tree
//! node. If there is no room for one, the whole extent is filled with zeros, and then it needs no
//! split: it becomes a written extent where it is. That costs at most one group's worth of writing.

use bytes::Bytes;
use glockworks_format::extents::{self, Extent};

use super::charges::end_loans;
use super::contents::write_pages;
use super::file::PAGE;
use super::losses::record_of;
use super::space::Room;
use super::sums::Funding;
use super::{Step, Stop, Transaction, Want};
use crate::interface::{InodeId, PAGE_BYTES};

/// As many as the largest write has.
pub(crate) const BLOCKS_PER_TRANSACTION: u64 = 256;
pub(crate) static ZEROS: [u8; PAGE] = [0; PAGE];

/// For a `piece` of an unwritten extent that this transaction writes.
pub(crate) fn mark_written(change: &mut Transaction, inode: InodeId, piece: Extent) -> Step<()> {
    let (tree, page) = (change.tree(inode), piece.logical);
    change.claim_backing(piece.physical * PAGE_BYTES, u64::from(piece.length) * PAGE_BYTES)?;
    if end_loans(change, inode, piece.length.into())? {
        change.answer_to_quotas(inode);
    }
    let usual = change.room;
    // Zeros would turn a whole advance into data, which never goes back.
    if !record_of(change, inode)?.advances.is_empty() {
        change.room = Room::Loans;
    }
    let split = extents::mark_written(change, tree, page..piece.logical_end());
    change.room = usual;
    split.map_err(|stop| match stop {
        Stop::Wants(Want::Room(Room::Blocks | Room::Loans, search)) => {
            Stop::Wants(Want::RoomToSplit { inode, page, search })
        }
        other => other,
    })
}

/// Zeroes some of `extent` from block `first` on. False if there is more to do.
pub(crate) fn zero_some(
    change: &mut Transaction,
    inode: InodeId,
    extent: Extent,
    first: u64,
) -> Step<bool> {
    let (tree, end) = (change.tree(inode), extent.run().end());
    // Another call on this node has changed it, so its blocks may hold data by now.
    if extents::floor(change, tree, extent.logical)? != Some(extent) {
        return Ok(true);
    }
    let start = extent.logical + (first - extent.physical);
    let some = extent.clip(&(start..start + BLOCKS_PER_TRANSACTION)).expect("some of it is left");
    change.claim_backing(first * PAGE_BYTES, u64::from(some.length) * PAGE_BYTES)?;
    let zeros = vec![(Bytes::from_static(&ZEROS), false); some.length as usize];
    write_pages(change, inode, &[some], zeros, Funding::Reserved)?;
    let is_last = end - first <= BLOCKS_PER_TRANSACTION;
    if is_last {
        extents::mark_all_written(change, tree, extent)?;
        end_loans(change, inode, extent.length.into())?;
    }
    Ok(is_last)
}
