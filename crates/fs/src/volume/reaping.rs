//! How far the reaper has got, for those who leave it litter or wait for room.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use glockworks_runtime::timeout;

use super::space::{Room, Space};
use crate::interface::InodeId;
use crate::signal::{Queue, Signal};

/// Bounds a wait for room, should a round be slow and yet free next to nothing.
pub(crate) const ROUND_PATIENCE: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct Reaping {
    pub(crate) littered: Cell<bool>,
    pub(crate) hurried: Cell<bool>,
    pub(crate) rounds_started: Cell<u64>,
    pub(crate) rounds_ended: Cell<u64>,
    awaited_round: Cell<u64>,
    /// Counts the blocks and inodes that have been cleared in their groups.
    pub(crate) freed: Cell<u64>,
    pub(crate) changed: Signal,
    /// Orphans that some task is dealing with.
    pub(crate) under_way: RefCell<BTreeSet<InodeId>>,
    pub(crate) orphan_ended: Signal,
    /// Where this slot's orphans last were, for a quota that is set while they are still open.
    pub(crate) last_directories: RefCell<BTreeMap<InodeId, InodeId>>,
    pub(crate) discards: Queue,
    /// The group whose free space is being discarded.
    pub(crate) sweeping: Cell<Option<u32>>,
    /// Groups in which this node has discarded only parts of the disk's grains, during a shortage.
    pub(crate) to_sweep: RefCell<BTreeSet<u32>>,
}

impl Reaping {
    pub(crate) fn has_litter(&self) -> bool {
        self.littered.get() || self.rounds_started.get() > self.rounds_ended.get()
    }

    /// The number of a round that will deal with all the litter so far.
    pub(crate) fn start_round(&self) -> u64 {
        self.hurried.set(self.littered.get());
        self.changed.raise();
        self.awaited_round.set(self.rounds_started.get() + u64::from(self.littered.get()));
        self.awaited_round.get()
    }

    pub(crate) fn is_awaited(&self) -> bool {
        self.awaited_round.get() > self.rounds_ended.get()
    }

    pub(crate) fn freed(&self) -> u64 {
        self.freed.get()
    }

    /// `listed` are all of this slot's orphans in that range.
    pub(crate) fn forget_former_orphans(&self, among: RangeInclusive<InodeId>, listed: &[u64]) {
        let mut directories = self.last_directories.borrow_mut();
        directories.extract_if(among, |it, _| listed.binary_search(&it.0).is_err()).for_each(drop);
    }

    pub(crate) fn has_orphans_in_hand(&self) -> bool {
        !self.under_way.borrow().is_empty()
    }

    /// Ends after a round, or as soon as that has made room for a transaction.
    pub(crate) async fn hurry(&self) {
        self.hurry_until(self.freed.get() + u64::from(Room::Blocks.ample())).await;
    }

    pub(crate) async fn await_round(&self) {
        self.hurry_until(u64::MAX).await;
    }

    async fn hurry_until(&self, ample: u64) {
        let round = self.start_round();
        let is_enough = || self.rounds_ended.get() >= round || self.freed.get() >= ample;
        _ = timeout(ROUND_PATIENCE, self.changed.until(is_enough)).await;
    }

    pub(crate) async fn wait_out_sweep(&self, group: u32) {
        self.changed.until(|| self.sweeping.get() != Some(group)).await;
    }

    /// Call before pending frees are cleared, or their slot goes to another node.
    pub(crate) async fn wait_out_discards(&self) {
        self.discards.until_all_so_far_have_left().await;
    }
}

impl Space {
    pub(crate) fn note_litter(&self) {
        if !self.reaper.littered.replace(true) {
            self.reaper.changed.raise();
        }
    }
}
