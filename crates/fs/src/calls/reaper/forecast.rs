//! What this node's reaper is about to free, which `statfs` here counts as free already.
//!
//! That is true enough for this node, since a write of its own that finds no room waits for the
//! reaper. Other nodes' writes do not, so they are told only of what has really been freed.

use std::cmp::Reverse;
use std::rc::Rc;

use glockworks_format::{BLOCK_BYTES, Inode, ORPHANS, PENDING_INODES};

use super::Reaper;
use crate::interface::InodeId;
use crate::node::usage::Counts;
use crate::setback::Attempt;
use crate::volume::{Step, Transaction};

/// Keeps one call to a millisecond or so. Any more inodes show as the reaper gets to them.
const INODES_MAX: usize = 4096;
/// The same for the orphans that other nodes are asked about.
const IN_DOUBT_MAX: usize = 256;

impl Reaper {
    /// Blocks and inodes.
    pub(crate) fn about_to_be_freed(
        &self,
        at: &mut Transaction,
        unused_elsewhere: impl Fn(InodeId) -> bool,
    ) -> Step<(u64, u64)> {
        // Part of what is listed may then stay until fsck runs.
        if !self.node.space.damaged_groups.borrow().is_empty() {
            return Ok((0, 0));
        }
        let slot = at.slot_tree();
        let mut blocks = at.inode(self.node.space.slot_inode)?.blocks.get();
        let mut inodes = PENDING_INODES.list(at, slot, 0, INODES_MAX)?.len() as u64;
        for (orphan, its_blocks) in self.unused_orphans(at)? {
            if !self.may_be_used_elsewhere(orphan) || unused_elsewhere(orphan) {
                blocks = blocks.saturating_add(its_blocks);
                inodes += 1;
            }
        }
        Ok((blocks, inodes))
    }

    /// The largest of those that will be freed unless another node is using them.
    pub(crate) fn orphans_in_doubt(&self, at: &mut Transaction) -> Step<Vec<InodeId>> {
        let mut orphans = self.unused_orphans(at)?;
        orphans.retain(|&(orphan, _)| self.may_be_used_elsewhere(orphan));
        orphans.sort_by_key(|&(_, blocks)| Reverse(blocks));
        Ok(orphans.into_iter().take(IN_DOUBT_MAX).map(|(orphan, _)| orphan).collect())
    }

    /// Those that have no name, and that are not in use here, each with its blocks.
    fn unused_orphans(&self, at: &mut Transaction) -> Step<Vec<(InodeId, u64)>> {
        let (slot, mut unused) = (at.slot_tree(), Vec::new());
        for orphan in ORPHANS.list(at, slot, 0, INODES_MAX)?.into_iter().map(InodeId) {
            // One that is not cached has gone to another node, which is using it.
            if let Ok(stored) = at.inode(orphan)
                && stored.links == 0
                && !stored.has_flag(Inode::UNSURE)
                && !self.is_known_to_stay(orphan)
            {
                unused.push((orphan, stored.blocks.get()));
            }
        }
        Ok(unused)
    }

    fn may_be_used_elsewhere(&self, orphan: InodeId) -> bool {
        self.locks.inodes.get(orphan).is_none_or(|state| !state.only_here.get())
    }

    fn is_known_to_stay(&self, orphan: InodeId) -> bool {
        self.locks.inodes.get(orphan).is_some_and(|state| state.opens.get() > 0)
            || self.open_elsewhere.borrow().contains(&orphan)
            || self.damaged_orphans.borrow().contains(&orphan)
    }

    /// The blocks that are free, or will be once every node's reaper has caught up. It asks no node.
    pub(crate) async fn blocks_in_prospect(self: &Rc<Self>) -> Attempt<u64> {
        let usage = self
            .node
            .usage_given(&Counts::new(), |at| self.about_to_be_freed(at, |_| true))
            .await?;
        Ok((usage.free_bytes / BLOCK_BYTES).saturating_add(self.node.others_unreaped_blocks()))
    }
}
