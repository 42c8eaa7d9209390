//! How full the volume is: the sum of what each slot has counted.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures::future::try_join;
use glockworks_disk::Disk;
use glockworks_format::{BLOCK_BYTES, Geometry, Inode, VolumeError, read_geometry};
use glockworks_runtime::{Instant, now};

use super::Node;
use crate::interface::{Result, Usage};
use crate::setback::Attempt;
use crate::volume::space::Room;
use crate::volume::{Step, Transaction, View};

const FRESH_FOR: Duration = Duration::from_millis(500);

/// The blocks and inodes that slots have counted as used, by slot.
pub(crate) type Counts = BTreeMap<u32, (i64, i64)>;

/// What the other slots said on the disk, when they were last read.
#[derive(Default)]
pub(crate) struct OthersUsage {
    /// With the epoch of the view. A node that has left it since has written its last counts.
    read_at: Option<(Instant, u64)>,
    counts: Counts,
    /// Those of the blocks that no file has any more, and that a reaper is freeing.
    unreaped_blocks: u64,
}

/// What some slots have counted as used.
#[derive(Default)]
pub(super) struct Tally {
    blocks: i64,
    inodes: i64,
    pub(super) last_freed_groups: Vec<u32>,
}

impl Tally {
    fn add(&mut self, slot: &Inode) {
        self.blocks += slot.slot_blocks.get();
        self.inodes += slot.slot_inodes.get();
        self.last_freed_groups.push(slot.last_freed_group());
    }

    fn usage(&self, geometry: &Geometry) -> Usage {
        let (free_blocks, total_blocks) = self.free_of(Room::Blocks, geometry);
        let (free_inodes, total_inodes) = self.free_of(Room::Inodes, geometry);
        Usage {
            total_bytes: total_blocks * BLOCK_BYTES,
            free_bytes: free_blocks * BLOCK_BYTES,
            total_inodes,
            free_inodes,
        }
    }

    /// How much of such room is free, and how much there is.
    pub(super) fn free_of(&self, room: Room, geometry: &Geometry) -> (u64, u64) {
        let reserve = u64::from(room.left_in_each_group(geometry)) * u64::from(geometry.groups());
        let (total, used) = match room {
            Room::Inodes => (geometry.total_inodes(), self.inodes),
            _ => (geometry.total_blocks() - reserve, self.blocks),
        };
        (total.saturating_sub(used.max(0) as u64), total)
    }
}

impl Node {
    /// Shows `visit` each other slot's inode as it is in place, which may be a little old.
    pub(crate) async fn survey_slots(&self, mut visit: impl FnMut(u32, &[u8])) -> Result<()> {
        let range = self.geometry.slot_table();
        let table =
            self.member.disk().read_sealed(range.start, (range.end - range.start) as usize).await?;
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

    async fn tally_others(&self) -> Result<Tally> {
        let read_at = Some((now(), self.member.view().epoch));
        let (mut tally, mut others) =
            (Tally::default(), OthersUsage { read_at, ..Default::default() });
        self.survey_slots(|slot, sector| {
            let stored = Inode::view(sector);
            tally.add(stored);
            others.counts.insert(slot, (stored.slot_blocks.get(), stored.slot_inodes.get()));
            others.unreaped_blocks = others.unreaped_blocks.saturating_add(stored.blocks.get());
        })
        .await?;
        self.others_usage.replace(others);
        Ok(tally)
    }

    pub(crate) fn others_unreaped_blocks(&self) -> u64 {
        self.others_usage.borrow().unreaped_blocks
    }

    pub(super) async fn tally(self: &Rc<Self>) -> Attempt<Tally> {
        let mut tally = self.tally_others().await?;
        tally.add(&self.inspect(View::Current, |at| at.inode(self.space.slot_inode)).await?);
        tally.last_freed_groups.sort_unstable();
        tally.last_freed_groups.dedup();
        Ok(tally)
    }

    /// Takes the counts that some nodes have just `told`, and the disk's for all other slots.
    /// The blocks and inodes that are `about_to_be_freed` here count as free.
    pub(crate) async fn usage_given(
        self: &Rc<Self>,
        told: &Counts,
        about_to_be_freed: impl Fn(&mut Transaction) -> Step<(u64, u64)>,
    ) -> Attempt<Usage> {
        let is_fresh = |(at, epoch): (Instant, u64)| {
            at.elapsed() < FRESH_FOR && epoch == self.member.view().epoch
        };
        if !self.others_usage.borrow().read_at.is_some_and(is_fresh) {
            try_join(self.tally_others(), self.storage.notice_growth()).await?;
        }
        let own =
            |at: &mut Transaction| Ok((at.inode(self.space.slot_inode)?, about_to_be_freed(at)?));
        let (slot, (blocks, inodes)) = self.inspect(View::Current, own).await?;
        let mut tally = Tally::default();
        tally.add(&slot);
        for (slot, recorded) in &self.others_usage.borrow().counts {
            let (blocks, inodes) = *told.get(slot).unwrap_or(recorded);
            tally.blocks = tally.blocks.saturating_add(blocks);
            tally.inodes = tally.inodes.saturating_add(inodes);
        }
        tally.blocks = tally.blocks.saturating_sub_unsigned(blocks);
        tally.inodes = tally.inodes.saturating_sub_unsigned(inodes);
        Ok(tally.usage(&self.storage.latest_geometry()))
    }
}

/// For those who are not nodes. It takes no lock, and may be a few seconds old.
pub async fn read_usage(disk: &dyn Disk) -> std::result::Result<Usage, VolumeError> {
    let geometry = read_geometry(disk).await?;
    let range = geometry.slot_table();
    let table = disk.read_sealed(range.start, (range.end - range.start) as usize).await?;
    let mut tally = Tally::default();
    for (slot, sector) in (0..).zip(table.chunks(geometry.sector_bytes())) {
        geometry.verify(sector, geometry.inode_place(geometry.slot_inode(slot)))?;
        tally.add(Inode::view(sector));
    }
    Ok(tally.usage(&geometry))
}
