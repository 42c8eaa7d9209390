//! Matches the block bitmaps with the blocks' owners, both ways: each owner takes its blocks out
//! of a copy of the bitmaps, which must then be empty.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use glockworks_disk::DiskError;
use zerocopy::little_endian::U64;

use super::{Checker, ProblemClass, READS_IN_FLIGHT};
use crate::{GroupHeader, GroupMap, Run, bitmap};

/// By group, the marked blocks for which no owner has turned up yet.
#[derive(Default)]
pub(super) struct Unclaimed(BTreeMap<u32, Box<[U64]>>);

impl Checker<'_> {
    /// Loads the block bitmaps, and returns the groups that have inodes.
    pub(super) async fn read_groups(&self) -> Result<Vec<u32>, DiskError> {
        let groups = self.read_group_map().await?;
        self.meter.begin("groups", groups.len() as u64);
        let mut with_inodes = Vec::new();
        let mut headers = stream::iter(groups)
            .map(async |group| {
                self.read_block(self.geometry.group_place(group)).await.map(|block| (group, block))
            })
            .buffered(READS_IN_FLIGHT);
        while let Some((group, block)) = headers.try_next().await? {
            self.meter.advance(1);
            let Some(header) = block.as_deref().map(GroupHeader::view) else { continue };
            let blocks = self.geometry.data_blocks_per_group() - u64::from(header.free_blocks());
            let inodes = self.geometry.inodes_per_group() - u64::from(header.free_inodes());
            if blocks > 0 {
                self.unclaimed.borrow_mut().0.insert(group, header.block_bitmap().into());
            }
            if inodes > 0 {
                with_inodes.push(group);
            }
            let mut report = self.report.borrow_mut();
            report.used_blocks += blocks;
            report.used_inodes += inodes;
        }
        Ok(with_inodes)
    }

    async fn read_group_map(&self) -> Result<Vec<u32>, DiskError> {
        let per_sector = self.geometry.groups_per_map_sector();
        let mut groups = Vec::new();
        for first in (0..self.geometry.groups()).step_by(per_sector as usize) {
            let place = self.geometry.map_place(first);
            let Some(sector) = self.read_block(place).await? else { continue };
            let covered = first..first.saturating_add(per_sector);
            for group in covered.filter(|&group| GroupMap::contains(&sector, group)) {
                if group < self.geometry.groups() {
                    groups.push(group);
                } else {
                    self.problem(
                        ProblemClass::BadBlock,
                        place.damage("marks a group past the end"),
                    );
                }
            }
        }
        Ok(groups)
    }

    /// Notes that `inode` owns `run`, which a verifier has found to lie within one group.
    pub(super) fn claim(&self, inode: u64, run: Run) {
        let group = self.geometry.group_of_block(run.start).expect("the run has been verified");
        let first = self.geometry.data_blocks(group).start;
        let bits = run.start - first..run.end() - first;
        if let Some(words) = self.unclaimed.borrow_mut().0.get_mut(&group) {
            if bitmap::flip_to(words, bits.clone(), false) {
                return;
            }
            // The rest of the run is no leak.
            for bit in bits {
                _ = bitmap::flip_to(words, bit..bit + 1, false);
            }
        }
        self.inode_problem(
            ProblemClass::Ownership,
            inode,
            format_args!(
                "some of its blocks {:?} are free in group {group}, or have another owner too",
                run.start..run.end()
            ),
        );
    }

    pub(super) fn report_leaked_blocks(&self) {
        for (&group, words) in &self.unclaimed.borrow().0 {
            let first = self.geometry.data_blocks(group).start;
            for bits in bitmap::runs(words, 0..words.len() as u64 * 64, true, u64::MAX) {
                let blocks = first + bits.start..first + bits.end;
                self.problem(
                    ProblemClass::Leak,
                    format_args!("group {group}: blocks {blocks:?} are marked but have no owner"),
                );
            }
        }
    }
}
