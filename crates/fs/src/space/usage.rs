//! How full the volume is: the sum of what each slot has counted.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use glockworks_format::{BLOCK_BYTES, Inode};
use glockworks_runtime::{Instant, now};

use super::reserve_per_group;
use crate::interface::{Result, Usage};
use crate::node::Node;
use crate::setback::Attempt;
use crate::storage::View;

const FRESH_FOR: Duration = Duration::from_millis(500);

/// Blocks and inodes, and when they were read.
#[derive(Default)]
pub(super) struct OthersUsage(Cell<Option<(i64, i64, Instant)>>);

impl Node {
    /// Shows `visit` each other slot's inode as it is in place, which may be a little old.
    pub(super) async fn survey_slots(&self, mut visit: impl FnMut(u32, &[u8])) -> Result<()> {
        let range = self.geometry.slot_table();
        let table =
            self.member.disk().read(range.start, (range.end - range.start) as usize).await?;
        for (slot, sector) in (0..).zip(table.chunks(self.geometry.sector_bytes())) {
            let place = self.geometry.inode_place(self.geometry.slot_inode(slot));
            match self.geometry.verify(sector, place) {
                Ok(()) if slot == self.member.slot() => {}
                Ok(()) => visit(slot, sector),
                Err(damage) => tracing::error!(%damage, "skipping a damaged slot"),
            }
        }
        Ok(())
    }

    pub(crate) async fn usage(self: &Rc<Self>) -> Attempt<Usage> {
        let known = self.space.others_usage.0.get().filter(|(.., at)| at.elapsed() < FRESH_FOR);
        let (mut blocks, mut inodes, _) = known.unwrap_or_default();
        if known.is_none() {
            self.survey_slots(|_, sector| {
                blocks += Inode::view(sector).slot_blocks.get();
                inodes += Inode::view(sector).slot_inodes.get();
            })
            .await?;
            self.space.others_usage.0.set(Some((blocks, inodes, now())));
        }
        let own =
            self.inspect(View::Current, |reading| reading.inode(self.space.slot_inode)).await?;
        let reserve = u64::from(reserve_per_group(&self.geometry) * self.geometry.groups());
        let (total_blocks, total_inodes) =
            (self.geometry.total_blocks() - reserve, self.geometry.total_inodes());
        let free = |total: u64, used: i64| total.saturating_sub(used.max(0) as u64);
        Ok(Usage {
            total_bytes: total_blocks * BLOCK_BYTES,
            free_bytes: free(total_blocks, blocks + own.slot_blocks.get()) * BLOCK_BYTES,
            total_inodes,
            free_inodes: free(total_inodes, inodes + own.slot_inodes.get()),
        })
    }
}
