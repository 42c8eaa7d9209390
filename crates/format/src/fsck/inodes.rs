//! Reads the slot inodes and every inode that a bitmap marks, and keeps what later passes need.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use glockworks_disk::DiskError;

use super::{Checker, Intended, Met, ProblemClass};
use crate::counts::{self, Charge, Totals};
use crate::inode::sector_number;
use crate::offcuts::{self, Offcut};
use crate::unsure_links::UnsureLink;
use crate::{FileType, GroupHeader, Inode, ItemKind, Run, extents, intents, pending_frees};

const GROUPS_IN_FLIGHT: usize = 16;
const INODES_IN_FLIGHT_PER_GROUP: usize = 16;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum State {
    /// Nothing is known of it, and it has been reported.
    Damaged,
    Freed,
    Dying,
    Live(FileType),
}

#[derive(Clone, Copy)]
pub(super) struct Summary {
    pub(super) id: u64,
    pub(super) state: State,
    pub(super) unsure: bool,
    pub(super) links: u32,
    /// The directory entries found for it.
    pub(super) names: u32,
}

#[derive(Default)]
pub(super) struct Directory {
    pub(super) parent: u64,
    pub(super) named_by: Option<u64>,
    pub(super) entries: u64,
    pub(super) subdirectories: u64,
}

#[derive(Default)]
pub(super) struct Census {
    /// In the order of their sectors.
    pub(super) inodes: Vec<Summary>,
    pub(super) directories: BTreeMap<u64, Directory>,
    pub(super) unsure_links: BTreeMap<u64, Vec<UnsureLink>>,
    /// The inode, directory and name of each entry for an inode that is flagged as unsure.
    pub(super) names_of_unsure: BTreeSet<(u64, u64, Vec<u8>)>,
}

impl Census {
    /// The index of whichever inode is in `id`'s sector.
    pub(super) fn locate(&self, id: u64) -> Option<usize> {
        self.inodes.binary_search_by_key(&sector_number(id), |inode| sector_number(inode.id)).ok()
    }
}

/// What the slots list, all together.
#[derive(Default)]
pub(super) struct Listed {
    pub(super) orphans: BTreeSet<u64>,
    pub(super) pending_inodes: BTreeSet<u64>,
    pub(super) intents: Intended,
    pub(super) counts: Totals,
}

struct Examined {
    summary: Summary,
    parent: u64,
    unsure_links: Vec<UnsureLink>,
}

impl Checker<'_> {
    pub(super) async fn examine_slots(&self) -> Result<Listed, DiskError> {
        let range = self.geometry.slot_table();
        let table = self.volume.read(range.start, (range.end - range.start) as usize).await?;
        let mut listed = Listed::default();
        let (mut blocks, mut inodes) = (0, 0);
        for (slot, sector) in (0..).zip(table.chunks(self.geometry.sector_bytes())) {
            let id = self.geometry.slot_inode(slot);
            if !self.verified(sector, self.geometry.inode_place(id)) {
                continue;
            }
            let inode = Inode::view(sector);
            if !inode.is(id) {
                self.inode_problem(ProblemClass::Contents, id, "a slot inode has been freed");
            }
            blocks += i128::from(inode.slot_blocks.get());
            inodes += i128::from(inode.slot_inodes.get());
            let mut cut_off = Vec::new();
            let visit = |kind, number, value: &[u8]| match kind {
                ItemKind::Offcut => cut_off.push(offcuts::decode(value)),
                ItemKind::Intent => listed.intents.add(slot, intents::decode(number, value)),
                ItemKind::Count => listed.counts.add([counts::decode(number, value)]),
                _ => self.list(&mut listed, id, kind, number, value),
            };
            self.examine_contents(sector, visit).await?;
            for offcut in cut_off {
                self.examine_offcut(id, offcut).await?;
            }
        }
        let (used_blocks, used_inodes) = {
            let report = self.report.borrow();
            (report.used_blocks, report.used_inodes)
        };
        for (what, counted, used) in
            [("blocks", blocks, used_blocks), ("inodes", inodes, used_inodes)]
        {
            if counted != i128::from(used) {
                self.problem(
                    ProblemClass::Usage,
                    format_args!("the slots count {counted} {what} in use, the bitmaps {used}"),
                );
            }
        }
        Ok(listed)
    }

    pub(super) fn check_counts(&self, counts: &Totals) {
        let charges = self.charges.borrow();
        for &account in BTreeSet::from_iter(counts.0.keys().chain(charges.0.keys())) {
            let (counted, had) = (counts.of(account), charges.of(account));
            if counted != had {
                let description = format_args!(
                    "the slots count {} blocks and {} files for {account}, which has {} and {}",
                    counted.blocks, counted.files, had.blocks, had.files
                );
                self.problem(ProblemClass::Usage, description);
            }
        }
    }

    fn claim_pending(&self, slot_inode: u64, run: Run) {
        self.report.borrow_mut().pending_blocks += u64::from(run.length);
        self.claim(slot_inode, run);
    }

    async fn examine_offcut(&self, slot_inode: u64, offcut: Offcut) -> Result<(), DiskError> {
        let mut meet = |met: Met<'_>| match met {
            Met::Item(key, value) if ItemKind::of(key) == Some(ItemKind::Extent) => {
                self.claim_pending(slot_inode, extents::decode(key.number, value).run());
            }
            // A file's sums are cut off in branches too. They point at no block.
            Met::Item(key, _) if ItemKind::of(key) == Some(ItemKind::Sums) => {}
            Met::Item(..) => {
                let description = "one of its offcuts has more than extents in it";
                self.inode_problem(ProblemClass::Contents, slot_inode, description);
            }
            Met::Node(run) => self.claim_pending(slot_inode, run),
            Met::BadNode(run, class, damage) => {
                self.problem(class, damage);
                self.claim_pending(slot_inode, run);
            }
            Met::OtherCopy(damage) | Met::Miscounted(damage) => {
                self.problem(ProblemClass::Tree, damage);
            }
        };
        match offcut {
            Offcut::Run(run) => self.claim_pending(slot_inode, run),
            Offcut::Branch(branch) => self.volume.walk_branch(branch, &mut meet).await?,
        }
        Ok(())
    }

    fn list(
        &self,
        listed: &mut Listed,
        slot_inode: u64,
        kind: ItemKind,
        number: u64,
        value: &[u8],
    ) {
        if kind == ItemKind::Orphan {
            listed.orphans.insert(number);
        } else if kind == ItemKind::PendingFree {
            self.claim_pending(slot_inode, pending_frees::decode(number, value));
        } else if kind == ItemKind::PendingInode && !listed.pending_inodes.insert(number) {
            self.inode_problem(ProblemClass::Ownership, number, "two slots mean to free it");
        }
    }

    pub(super) async fn examine_inodes(&self, groups: &[u32]) -> Result<Census, DiskError> {
        let total = self.report.borrow().used_inodes;
        self.meter.begin("inodes", total);
        let mut census = Census { inodes: Vec::with_capacity(total as usize), ..Census::default() };
        let mut groups =
            stream::iter(groups).map(|&group| self.examine_group(group)).buffered(GROUPS_IN_FLIGHT);
        while let Some(group) = groups.try_next().await? {
            self.meter.advance(group.len() as u64);
            for Examined { summary, parent, unsure_links } in group {
                census.inodes.push(summary);
                if summary.state == State::Live(FileType::Directory) {
                    census
                        .directories
                        .insert(summary.id, Directory { parent, ..Directory::default() });
                }
                if !unsure_links.is_empty() {
                    census.unsure_links.insert(summary.id, unsure_links);
                }
            }
        }
        Ok(census)
    }

    async fn examine_group(&self, group: u32) -> Result<Vec<Examined>, DiskError> {
        // Read a second time, because all the inode bitmaps together would take too much memory.
        let block = self.read_block(self.geometry.group_place(group)).await?;
        let Some(header) = block.as_deref().map(GroupHeader::view) else { return Ok(Vec::new()) };
        let used: Vec<u64> = header.used_inodes().collect();
        let sectors = self.volume.inodes(group, &used).await?;
        stream::iter(used.into_iter().zip(sectors))
            .map(|(index, sector)| self.examine_inode(header.inode_id(index as u32, 0), sector))
            .buffered(INODES_IN_FLIGHT_PER_GROUP)
            .try_collect()
            .await
    }

    /// Only the sector number of `id` counts.
    async fn examine_inode(&self, id: u64, sector: Bytes) -> Result<Examined, DiskError> {
        if let Err(damage) = self.volume.judge_inode(id, &sector).await? {
            self.problem(ProblemClass::BadBlock, damage);
            let summary = Summary { id, state: State::Damaged, unsure: false, links: 0, names: 0 };
            return Ok(Examined { summary, parent: 0, unsure_links: Vec::new() });
        }
        let inode = Inode::view(&sector);
        self.charges.borrow_mut().add(Charge::of(inode).parts());
        let state = match inode.file_type() {
            None => State::Freed,
            Some(_) if inode.has_flag(Inode::DYING) => State::Dying,
            Some(file_type) => State::Live(file_type),
        };
        // A directory's tree has to wait until all the inodes that it names are known.
        let unsure_links = if state == State::Live(FileType::Directory) {
            Vec::new()
        } else {
            self.examine_contents(&sector, |_, _, _| {}).await?
        };
        let unsure = inode.has_flag(Inode::UNSURE);
        let summary = Summary { id: inode.id(), state, unsure, links: inode.links.get(), names: 0 };
        Ok(Examined { summary, parent: inode.parent.get(), unsure_links })
    }
}
