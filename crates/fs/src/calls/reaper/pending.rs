//! Clearing pending frees and pending inodes in their groups' bitmaps, which makes them usable again.

use std::collections::BTreeSet;
use std::rc::Rc;

use futures::future::join_all;
use glockworks_format::{PENDING_INODES, Run, pending_frees};

use super::{BATCH, Reaper};
use crate::interface::{Error, InodeId, Result};
use crate::setback::{Attempt, Setback};
use crate::volume::space::{count_usage, header_mut};
use crate::volume::{Owner, Step, Transaction, View};

/// A batch is discarded before any of it is free, and someone may be waiting for room.
const BLOCKS_PER_BATCH: u32 = 1 << 16;

impl Reaper {
    pub(super) async fn clear_pending_inodes(
        self: &Rc<Self>,
        slot: InodeId,
        changed: &mut BTreeSet<u32>,
    ) -> Attempt<bool> {
        let (tree, mut from) = (self.node.geometry.tree(slot.0), Some(0));
        while let Some(first) = from {
            let list = |at: &mut Transaction| PENDING_INODES.list(at, tree, first, BATCH);
            let mut listed = self.node.inspect(View::Current, list).await?;
            from = listed.get(BATCH - 1).and_then(|last| last.checked_add(1));
            // The sector's next user may be on another node, so this one must be done with it.
            let each =
                listed.iter().map(|&inode| self.node.hand_over(Owner::Inode(InodeId(inode))));
            join_all(each).await.into_iter().collect::<Result<()>>()?;
            listed.sort_by_key(|&inode| self.node.geometry.inode_address(inode));
            for &inode in &listed {
                let group =
                    self.node.geometry.group_of_inode(inode).expect("the item was verified");
                self.free_in_group(group, 1, changed, |change| {
                    PENDING_INODES.remove(change, tree, inode)?;
                    header_mut(change, group)?.free_inode(inode)?;
                    count_usage(change, group, 0, -1)
                })
                .await?;
            }
        }
        Ok(true)
    }

    pub(super) async fn clear_pending_frees(
        self: &Rc<Self>,
        slot: InodeId,
        changed: &mut BTreeSet<u32>,
    ) -> Attempt<bool> {
        let (tree, mut from) = (self.node.geometry.tree(slot.0), Some(0));
        self.node.space.reaper.wait_out_discards().await;
        while let Some(first) = from {
            // Blocks whose release a crash could undo must not be written to.
            self.node.storage.commit(Owner::Inode(slot)).await?;
            let list = |at: &mut Transaction| pending_frees::list(at, tree, first, BATCH);
            let mut listed = self.node.inspect(View::Durable, list).await?;
            let (mut blocks, was_all) = (0, listed.len() < BATCH);
            let in_time = listed.iter().take_while(|run| {
                blocks += run.length;
                blocks - run.length < BLOCKS_PER_BATCH
            });
            let count = in_time.count();
            from = (!was_all || count < listed.len()).then(|| listed[count - 1].end());
            listed.truncate(count);
            // Nor may a repair that has to discard the journal give them back to their old file.
            self.node.storage.place_cuts().await?;
            // A read that began before the blocks were released must still find them as they were.
            self.node.storage.wait_out_reads().await;
            let is_sound = |run: &Run| {
                self.node
                    .geometry
                    .group_of_block(run.start)
                    .is_some_and(|it| !self.node.space.is_damaged(it))
            };
            listed.retain(is_sound);
            self.discard(&listed).await?;
            for &run in &listed {
                let group =
                    self.node.geometry.group_of_block(run.start).expect("the item was verified");
                self.free_in_group(group, run.length, changed, |change| {
                    header_mut(change, group)?.free(run)?;
                    pending_frees::remove(change, tree, run.start)?;
                    count_usage(change, group, -i64::from(run.length), 0)
                })
                .await?;
                self.note_freed_in(group);
            }
        }
        Ok(true)
    }

    /// What belongs to a damaged group stays listed, and is passed over.
    async fn free_in_group(
        self: &Rc<Self>,
        group: u32,
        amount: u32,
        changed: &mut BTreeSet<u32>,
        free: impl FnMut(&mut Transaction) -> Step<()>,
    ) -> Attempt<()> {
        if !self.node.space.is_damaged(group) {
            match self.node.transact(free).await {
                Ok(()) => {
                    self.node.space.reaper.freed.update(|freed| freed + u64::from(amount));
                    self.node.space.reaper.changed.raise();
                    changed.insert(group)
                }
                Err(Setback::Failed(Error::Damaged(_))) => {
                    self.node.space.damaged_groups.borrow_mut().insert(group)
                }
                Err(setback) => return Err(setback),
            };
        }
        Ok(())
    }
}
