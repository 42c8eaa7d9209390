//! Lending blocks to all the holes around a fault on a hot file, so that the next faults need no
//! [loan](super::loans), and the file lies in one piece.
//!
//! An *advance* covers one stretch of the file, and belongs to no node. The file's record of
//! [losses](super::losses) lists it, so a new host knows of it.
//!
//! The rule: **a node counts on an advance's blocks only while the record has that node's entry, and
//! those that are still unwritten go back only while it has no entry.**

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use glockworks_cluster::{Incarnation, Tenure};
use glockworks_format::{extents, inline, losses};
use glockworks_runtime::sleep;

use super::loans::{fill_holes, pieces_of};
use super::{Deferred, Hosts, Site};
use crate::coherence::InodeState;
use crate::interface::{InodeId, PAGE_BYTES};
use crate::node::usage::Counts;
use crate::setback::{Attempt, Setback};
use crate::volume::contents::INLINE_BYTES_MAX;
use crate::volume::file::regular_file;
use crate::volume::losses::record_of;
use crate::volume::shape::{allocate_ahead, cut_out};
use crate::volume::shortage::Search;
use crate::volume::space::{Room, rooms};
use crate::volume::{Owner, Step, Transaction, View};

/// For each file.
const MOST_STRETCHES: usize = 64;
/// For each transaction.
const MOST_EXTENTS: usize = 16;
/// A longer fill is left to loans.
const MOST_PAGES: u64 = 1024;
/// Blocks go back once no fault has come for this long.
const REVIEW_INTERVAL: Duration = Duration::from_secs(2);
/// To learn how full the volume is costs a read of every slot.
const REVIEWS_FOR_EACH_SURVEY: u64 = 5;

/// The host's side, for one file.
#[derive(Default)]
pub(crate) struct Advances {
    /// The commit that has the latest.
    commit: Cell<u64>,
    /// One in [`Hosts::shares_of_advances`] for each stretch.
    shares: RefCell<Vec<Rc<()>>>,
    may_have_any: Cell<bool>,
    is_in_use: Cell<bool>,
    reviewed_in: Cell<Option<Tenure>>,
}

#[derive(Clone, Copy)]
struct Stretch {
    number: u64,
    length: u64,
}

impl Stretch {
    fn pages(self) -> Range<u64> {
        let start = self.number.saturating_mul(self.length);
        start..start.saturating_add(self.length)
    }
}

fn within(pages: &Range<u64>, bounds: &Range<u64>) -> Range<u64> {
    pages.start.max(bounds.start)..pages.end.min(bounds.end)
}

/// How many of `pages` lie within the file, if each of those has a block.
fn with_blocks(at: &mut Transaction, inode: InodeId, pages: &Range<u64>) -> Step<Option<u64>> {
    let size = regular_file(at, inode)?.size.get();
    let pages = pages.start..pages.end.min(size.div_ceil(PAGE_BYTES));
    if pages.is_empty() || size <= INLINE_BYTES_MAX {
        return Ok(Some(0));
    }
    let mapped = extents::map(at, at.tree(inode), pages.clone())?;
    let lengths = mapped.iter().filter_map(|it| it.clip(&pages)).map(|it| u64::from(it.length));
    Ok(Some(pages.end - pages.start).filter(|&count| count == lengths.sum::<u64>()))
}

#[derive(PartialEq)]
enum Listed {
    No,
    Already,
    Now,
}

/// Lists the stretch, and gives it what this node's groups can spare.
fn lend(change: &mut Transaction, inode: InodeId, stretch: Stretch) -> Step<Listed> {
    (change.search, change.is_a_loan) = (Search::Never, true);
    let (tree, mut record) = (change.tree(inode), record_of(change, inode)?);
    let mut listed = Listed::Already;
    if !record.advances.contains(&stretch.number) {
        // Blocks that `fallocate` has set aside would go back with ours.
        if record.advances.len() >= MOST_STRETCHES
            || extents::map(change, tree, stretch.pages())?.iter().any(|it| it.unwritten)
        {
            return Ok(Listed::No);
        }
        record.advances.push(stretch.number);
        losses::put(change, tree, &record)?;
        listed = Listed::Now;
    }
    // Only the holder of the first page's lock may move inline bytes to a block.
    let first = u64::from(!inline::read(change, tree)?.is_empty());
    let end = regular_file(change, inode)?.size.get().div_ceil(PAGE_BYTES);
    let mut rest = within(&stretch.pages(), &(first..end));
    let room: u64 = rooms(change, Room::Blocks)?.iter().map(|it| u64::from(it.1)).sum();
    rest.end = rest.end.min(rest.start + room.saturating_sub(Room::Blocks.ample().into()));
    for _ in 0..MOST_EXTENTS {
        if !rest.is_empty() {
            rest.start = allocate_ahead(change, inode, rest.clone())?.start;
        }
    }
    Ok(listed)
}

enum Repaid {
    Some,
    All,
    InUse,
}

fn repay_some(
    change: &mut Transaction,
    (inode, length): (InodeId, u64),
    lives: impl Fn(Incarnation) -> bool,
) -> Step<Repaid> {
    let (tree, mut record) = (change.tree(inode), record_of(change, inode)?);
    let Some(&number) = record.advances.last() else { return Ok(Repaid::All) };
    if record.exposed.iter().any(|it| lives(Incarnation(it.incarnation))) {
        return Ok(Repaid::InUse);
    }
    (change.is_a_loan, change.may_use_reserve) = (true, true);
    let pages = Stretch { number, length }.pages();
    let mut unwritten = extents::map(change, tree, pages.clone())?;
    unwritten.retain(|it| it.unwritten);
    for extent in unwritten.iter().take(MOST_EXTENTS) {
        cut_out(change, inode, within(&(extent.logical..extent.logical_end()), &pages))?;
    }
    if unwritten.len() <= MOST_EXTENTS {
        record.advances.pop();
        losses::put(change, tree, &record)?;
    }
    Ok(Repaid::Some)
}

impl Site<'_> {
    /// For a node that is in the record. Returns how many of `pages`, from the first on, have blocks,
    /// and the commit that makes this so.
    pub(super) async fn advance(&self, pages: &Range<u64>) -> Attempt<(u64, u64)> {
        let (node, inode) = (&self.hosts.node, self.inode());
        let Some(deferred) = self.deferred().filter(|_| pages.end - pages.start <= MOST_PAGES)
        else {
            return Ok((0, 0));
        };
        deferred.advances.is_in_use.set(true);
        let look = || self.inspect(View::Current, |at| with_blocks(at, inode, pages));
        let mut count = look().await?;
        if count.is_none() && node.has_checksums() && self.hosts.has_room_for_advances().await {
            let length = node.settings.stretch_pages;
            for number in pages.start / length..pages.end.div_ceil(length) {
                match self.advance_stretch(deferred, Stretch { number, length }, pages).await {
                    // The sender asks for a loan instead.
                    Ok(()) | Err(Setback::Failed(_)) => {}
                    Err(setback) => return Err(setback),
                }
            }
            count = look().await?;
        }
        Ok((count.unwrap_or(0), deferred.advances.commit.get()))
    }

    async fn advance_stretch(
        &self,
        Deferred { advances, .. }: &Deferred,
        stretch: Stretch,
        wanted: &Range<u64>,
    ) -> Attempt<()> {
        let (node, inode) = (&self.hosts.node, self.inode());
        let note_commit = || advances.commit.set(node.storage.last_commit(Owner::Inode(inode)));
        let listed = self.transact(|change| lend(change, inode, stretch)).await?;
        if listed == Listed::No {
            return Ok(());
        }
        note_commit();
        let share = (listed == Listed::Now).then(|| Rc::clone(&self.hosts.shares_of_advances));
        advances.shares.borrow_mut().extend(share);
        self.review_advances();
        // These are worth a search for another group.
        for piece in pieces_of(within(wanted, &stretch.pages())) {
            self.transact(|change| fill_holes(change, inode, &piece, Room::Blocks)).await?;
            note_commit();
        }
        Ok(())
    }

    /// Call when the record is seen to list advances.
    pub(super) fn review_advances(&self) {
        let Some(deferred) = self.state.deferred() else { return };
        deferred.advances.may_have_any.set(true);
        if let Some(tenure) = deferred.tenure.get()
            && deferred.advances.reviewed_in.replace(Some(tenure)) != Some(tenure)
        {
            let state = self.hosts.locks.inodes.get_or_insert(self.inode());
            self.hosts
                .node
                .tasks
                .spawn(Rc::clone(self.hosts).review_advances(state, deferred, tenure));
        }
    }
}

impl Hosts {
    /// A host may lend its part of a quarter of the free room, as any node may.
    async fn has_room_for_advances(self: &Rc<Self>) -> bool {
        let Ok(usage) = self.node.usage_given(&Counts::new(), |_| Ok((0, 0))).await else {
            return false;
        };
        let part = usage.free_bytes / (4 * self.node.member.view().members.len().max(1) as u64);
        let stretches = Rc::strong_count(&self.shares_of_advances) as u64;
        usage.free_bytes > usage.total_bytes / 8
            && stretches * self.node.settings.stretch_pages * PAGE_BYTES <= part
    }

    async fn review_advances(
        self: Rc<Self>,
        state: Rc<InodeState>,
        deferred: Rc<Deferred>,
        tenure: Tenure,
    ) {
        let (advances, mut reviews) = (&deferred.advances, 0);
        while advances.may_have_any.get() {
            sleep(REVIEW_INTERVAL).await;
            reviews += 1;
            let is_short =
                reviews % REVIEWS_FOR_EACH_SURVEY == 0 && !self.has_room_for_advances().await;
            // Mappers that stay would keep room that writers need. They withdraw, and then take loans.
            if is_short && deferred.tenure.get() == Some(tenure) {
                self.call_storers(state.id, &self.sizes.watchers(&state)).await;
            }
            let Some(_pass) = deferred.enter(tenure) else { return };
            if !advances.is_in_use.take() || is_short {
                self.repay_advances(state.id, &deferred).await;
            }
        }
        advances.reviewed_in.set(None);
    }

    /// For the host, or one that is resigning. What is in use is left to a later withdrawal.
    pub(super) async fn repay_advances(self: &Rc<Self>, inode: InodeId, deferred: &Deferred) {
        let (file, lives) =
            ((inode, self.node.settings.stretch_pages), |it| self.node.member.is_member(it));
        let repay = async || self.node.transact(|change| repay_some(change, file, lives)).await;
        while deferred.advances.may_have_any.get() {
            match Box::pin(self.node.call_patiently(&repay)).await {
                Ok(Repaid::Some) => {}
                Ok(Repaid::InUse) => return,
                // After a failure the file keeps the rest, as after a crash.
                Ok(Repaid::All) | Err(_) => {
                    deferred.advances.may_have_any.set(false);
                    deferred.advances.shares.take();
                }
            }
        }
    }
}
