//! What lets a write into a file's own blocks work on a full volume: zeros, and room for its sums.

use std::ops::Range;
use std::rc::Rc;

use glockworks_cluster::Holder;
use glockworks_format::extents;
use glockworks_runtime::now;

use super::Node;
use crate::interface::{Error, InodeId, PAGE_BYTES};
use crate::setback::{Attempt, Setback};
use crate::volume::clearing::{Method, clear_pages};
use crate::volume::file::regular_file;
use crate::volume::shortage::Search;
use crate::volume::space::Room;
use crate::volume::unwritten::{BLOCKS_PER_TRANSACTION, zero_some};
use crate::volume::{Transaction, View};

impl Node {
    /// Needs no room. Another call may make the file longer meanwhile, and its bytes are spared.
    pub(super) async fn zero_past_the_end(
        self: &Rc<Self>,
        inode: InodeId,
        mut pages: Range<u64>,
    ) -> Attempt<()> {
        while !pages.is_empty() {
            let step = |change: &mut Transaction| {
                let size = regular_file(change, inode)?.size.get();
                match size.div_ceil(PAGE_BYTES).max(pages.start)..pages.end {
                    left if left.is_empty() => Ok(pages.end),
                    left => clear_pages(change, inode, left, Method::Overwrite),
                }
            };
            pages.start = self.transact(step).await?;
        }
        Ok(())
    }

    /// A failure is remembered, since a run of pages must not search once for each.
    pub(super) async fn find_room_for_sums(
        self: &Rc<Self>,
        search: Search,
        scraps: &mut usize,
    ) -> Attempt<Option<Holder>> {
        let (shortage, started) = (&self.storage.summing.shortage, now());
        if shortage.has_just_failed(false) {
            return Err(Error::NoSpace.into());
        }
        let found = self.find_room(Room::Loans, search, scraps).await;
        if let Err(Setback::Failed(Error::NoSpace)) = found {
            tracing::warn!("no room for checksums; delete files, and run `glockworks scrub`");
            shortage.note_failure(Search::Always, started);
        }
        found
    }

    /// Finds room to split the unwritten extent that has `page`, or else makes that needless.
    pub(super) async fn split_or_zero(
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
