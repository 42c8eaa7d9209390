//! What this node's reaper is about to free, which `statfs` here counts as free already.
//!
//! That is true enough for this node, since a write of its own that finds no room waits for the
//! reaper. Other nodes' writes do not, so they are told only of what has really been freed.

use glockworks_format::{Inode, ORPHANS, PENDING_INODES};

use crate::interface::InodeId;
use crate::node::Node;
use crate::storage::{Step, Transaction};

/// Keeps one call to a millisecond or so. Any more inodes show as the reaper gets to them.
const INODES_MAX: usize = 4096;

impl Node {
    /// Blocks and inodes.
    pub(in crate::space) fn about_to_be_freed(&self, at: &mut Transaction) -> Step<(u64, u64)> {
        // Part of what is listed may then stay until fsck runs.
        if !self.space.damaged_groups.borrow().is_empty() {
            return Ok((0, 0));
        }
        let slot = at.slot_tree();
        let mut blocks = at.inode(self.space.slot_inode)?.blocks.get();
        let mut inodes = PENDING_INODES.list(at, slot, 0, INODES_MAX)?.len() as u64;
        for orphan in ORPHANS.list(at, slot, 0, INODES_MAX)?.into_iter().map(InodeId) {
            // One that is not cached has gone to another node, which is using it.
            if let Ok(stored) = at.inode(orphan)
                && stored.links == 0
                && !stored.has_flag(Inode::UNSURE)
                && !self.is_known_to_stay(orphan)
            {
                blocks = blocks.saturating_add(stored.blocks.get());
                inodes += 1;
            }
        }
        Ok((blocks, inodes))
    }

    fn is_known_to_stay(&self, orphan: InodeId) -> bool {
        let reaper = &self.space.reaper;
        self.inodes.get(orphan).is_some_and(|state| state.opens.get() > 0)
            || reaper.open_elsewhere.borrow().contains(&orphan)
            || reaper.damaged_orphans.borrow().contains(&orphan)
    }
}
