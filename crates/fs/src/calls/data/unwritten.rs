//! Writing into space that `fallocate` set aside, which must work on a full volume.
//!
//! Such space is an *unwritten* extent. A write into it splits the extent, which may take a new tree
//! node. If there is no room for one, the whole extent is filled with zeros, and then it needs no
//! split: it becomes a written extent where it is. That costs at most one group's worth of writing.

use std::rc::Rc;

use bytes::Bytes;
use glockworks_cluster::Holder;
use glockworks_format::extents::{self, Extent};

use super::PAGE;
use crate::coherence::shortage::Search;
use crate::interface::{Error, InodeId, PAGE_BYTES};
use crate::node::Node;
use crate::setback::{Attempt, Setback};
use crate::volume::space::Room;
use crate::volume::{Step, Stop, Transaction, View, Want};

/// As many as the largest write has.
pub(super) const BLOCKS_PER_TRANSACTION: u64 = 256;
pub(super) static ZEROS: [u8; PAGE] = [0; PAGE];

/// For a `piece` of an unwritten extent that this transaction writes.
pub(crate) fn mark_written(change: &mut Transaction, inode: InodeId, piece: Extent) -> Step<()> {
    let (tree, page) = (change.tree(inode), piece.logical);
    change.claim_backing(u64::from(piece.length) * PAGE_BYTES)?;
    extents::mark_written(change, tree, page..piece.logical_end()).map_err(|stop| match stop {
        Stop::Wants(Want::Room(Room::Blocks, search)) => {
            Stop::Wants(Want::RoomToSplit { inode, page, search })
        }
        other => other,
    })
}

/// Zeroes some of `extent` from block `first` on. False if there is more to do.
fn zero_some(change: &mut Transaction, inode: InodeId, extent: Extent, first: u64) -> Step<bool> {
    let (tree, end) = (change.tree(inode), extent.run().end());
    // Another call on this node has changed it, so its blocks may hold data by now.
    if extents::floor(change, tree, extent.logical)? != Some(extent) {
        return Ok(true);
    }
    for block in first..end.min(first + BLOCKS_PER_TRANSACTION) {
        change.claim_backing(PAGE_BYTES)?;
        change.write_data(inode, block, Bytes::from_static(&ZEROS), false);
    }
    let is_last = end - first <= BLOCKS_PER_TRANSACTION;
    if is_last {
        extents::mark_all_written(change, tree, extent)?;
    }
    Ok(is_last)
}

impl Node {
    /// Finds room to split the unwritten extent that has `page`, or else makes that needless.
    pub(crate) async fn split_or_zero(
        self: &Rc<Self>,
        inode: InodeId,
        page: u64,
        search: Search,
        scraps: &mut usize,
    ) -> Attempt<Option<Holder>> {
        match self.find_room(Room::Blocks, search, scraps).await {
            Err(Setback::Failed(Error::NoSpace)) => {}
            found => return found,
        }
        let find = |at: &mut Transaction| extents::floor(at, at.tree(inode), page);
        if let Some(extent) = self.inspect(View::Current, find).await?.filter(|it| it.unwritten) {
            let mut first = extent.physical;
            while !self.transact(|change| zero_some(change, inode, extent, first)).await? {
                first += BLOCKS_PER_TRANSACTION;
            }
        }
        Ok(None)
    }
}
