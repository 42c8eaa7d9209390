//! Lending blocks to all the holes around a fault on a hot file, so that the next faults need no [loan](super::loans).
//!
//! An *advance* covers one stretch of the file, and belongs to no node. The file's record of losses
//! lists it, so a new host knows of it. A node counts on its blocks only while that record has its entry.
//! So what is still unwritten goes back once there are no entries. While room is short there are no advances.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use glockworks_cluster::{Incarnation, Tenure};
use glockworks_format::{extents, inline, losses};
use glockworks_runtime::sleep;

use super::{Deferred, Hosts, Site};
use crate::interface::{InodeId, PAGE_BYTES};
use crate::node::usage::Counts;
use crate::setback::{Attempt, Setback};
use crate::volume::file::regular_file;
use crate::volume::losses::record_of;
use crate::volume::shape::{allocate_ahead, cut_out};
use crate::volume::shortage::Search;
use crate::volume::space::{Room, rooms};
use crate::volume::{Owner, Step, Transaction, View};

const STRETCH_PAGES: u64 = 4096;
/// For each file.
const MOST_STRETCHES: usize = 8;
/// For each transaction.
const MOST_EXTENTS: usize = 16;
const LINGER: Duration = Duration::from_secs(2);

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

fn stretch(number: u64) -> Range<u64> {
    number.saturating_mul(STRETCH_PAGES)..number.saturating_add(1).saturating_mul(STRETCH_PAGES)
}

fn within(pages: Range<u64>, bounds: &Range<u64>) -> Range<u64> {
    pages.start.max(bounds.start)..pages.end.min(bounds.end)
}

fn pages_in(at: &mut Transaction, inode: InodeId) -> Step<Range<u64>> {
    Ok(0..regular_file(at, inode)?.size.get().div_ceil(PAGE_BYTES))
}

/// Those of `pages` that lie within the file, if each has a block.
fn with_blocks(at: &mut Transaction, inode: InodeId, pages: &Range<u64>) -> Step<Option<u64>> {
    let pages = within(pages.clone(), &pages_in(at, inode)?);
    if pages.is_empty() {
        return Ok(Some(0));
    }
    let mapped = extents::map(at, at.tree(inode), pages.clone())?;
    let count: u64 =
        mapped.iter().filter_map(|it| it.clip(&pages)).map(|it| u64::from(it.length)).sum();
    Ok((count == pages.end - pages.start).then_some(count))
}

/// Uses only the groups that this node has. Returns whether the stretch is a new one.
fn lend(
    change: &mut Transaction,
    inode: InodeId,
    (number, wanted): (u64, &Range<u64>),
    may_begin: bool,
) -> Step<bool> {
    (change.search, change.is_a_loan) = (Search::Never, true);
    let (tree, pages) = (change.tree(inode), within(stretch(number), &pages_in(change, inode)?));
    let room: u64 = rooms(change, Room::Blocks)?.iter().map(|it| u64::from(it.1)).sum();
    if pages.is_empty()
        || room < pages.end - pages.start + u64::from(Room::Blocks.ample())
        || !inline::read(change, tree)?.is_empty()
    {
        return Ok(false);
    }
    let mut record = record_of(change, inode)?;
    let is_new = !record.advances.contains(&number);
    if is_new {
        if !may_begin
            || record.advances.len() >= MOST_STRETCHES
            || extents::map(change, tree, stretch(number))?.iter().any(|it| it.unwritten)
        {
            return Ok(false);
        }
        record.advances.push(number);
        losses::put(change, tree, &record)?;
    }
    for mut rest in [pages.clone(), within(wanted.clone(), &pages)] {
        for _ in 0..MOST_EXTENTS {
            if !rest.is_empty() {
                rest.start = allocate_ahead(change, inode, rest.clone())?.start;
            }
        }
    }
    Ok(is_new)
}

enum Repaid {
    Some,
    All,
    InUse,
}

fn repay_some(
    change: &mut Transaction,
    inode: InodeId,
    lives: impl Fn(Incarnation) -> bool,
) -> Step<Repaid> {
    let (tree, mut record) = (change.tree(inode), record_of(change, inode)?);
    let Some(pages) = record.advances.last().map(|&it| stretch(it)) else { return Ok(Repaid::All) };
    if !record.keepers.is_empty()
        || record.exposed.iter().any(|it| lives(Incarnation(it.incarnation)))
    {
        return Ok(Repaid::InUse);
    }
    (change.is_a_loan, change.may_use_reserve) = (true, true);
    let mut unwritten = extents::map(change, tree, pages.clone())?;
    unwritten.retain(|it| it.unwritten);
    for extent in unwritten.iter().take(MOST_EXTENTS) {
        cut_out(change, inode, within(extent.logical..extent.logical_end(), &pages))?;
    }
    if unwritten.len() <= MOST_EXTENTS {
        record.advances.pop();
        losses::put(change, tree, &record)?;
    }
    Ok(Repaid::Some)
}

impl Site<'_> {
    /// For a node that is in the record. Returns how many of `pages`, from the first on, have blocks
    /// once the commit is durable.
    pub(super) async fn advance(&self, pages: &Range<u64>) -> Attempt<(u64, u64)> {
        let (node, inode) = (self.node, self.inode());
        let Some(advances) = self.deferred().map(|it| &it.advances) else { return Ok((0, 0)) };
        if pages.end - pages.start > STRETCH_PAGES {
            return Ok((0, 0));
        }
        advances.is_in_use.set(true);
        let look = || self.inspect(View::Current, |at| with_blocks(at, inode, pages));
        let mut count = look().await?;
        if count.is_none() {
            let may_begin = node.may_advance().await;
            for number in pages.start / STRETCH_PAGES..pages.end.div_ceil(STRETCH_PAGES) {
                let lend =
                    |change: &mut Transaction| lend(change, inode, (number, pages), may_begin);
                match self.transact(lend).await {
                    Ok(true) => {
                        advances.shares.borrow_mut().push(Rc::clone(&node.shares_of_advances));
                        advances.may_have_any.set(true);
                    }
                    // The sender asks for a loan instead.
                    Ok(false) | Err(Setback::Failed(_)) => {}
                    Err(setback) => return Err(setback),
                }
                advances.commit.set(node.storage.last_commit(Owner::Inode(inode)));
            }
            count = look().await?;
        }
        Ok((count.unwrap_or(0), advances.commit.get()))
    }

    /// Call when a node has withdrawn from a record that lists advances.
    pub(super) fn review_advances(&self) {
        let Some(deferred) = self.state.deferred() else { return };
        let Some(tenure) = deferred.tenure.get() else { return };
        deferred.advances.may_have_any.set(true);
        if deferred.advances.reviewed_in.replace(Some(tenure)) == Some(tenure) {
            return;
        }
        let (node, inode) = (Rc::clone(self.node), self.inode());
        self.node.tasks.spawn(async move {
            while deferred.advances.may_have_any.get() {
                sleep(LINGER).await;
                let Some(_pass) = deferred.enter(tenure) else { return };
                if !deferred.advances.is_in_use.take() {
                    node.repay_advances(inode, &deferred).await;
                }
            }
            deferred.advances.reviewed_in.set(None);
        });
    }
}

impl Hosts {
    /// A host may lend its part of a quarter of the free room, as any node may.
    async fn may_advance(self: &Rc<Self>) -> bool {
        let Ok(usage) = self.usage_given(&Counts::new(), |_| Ok((0, 0))).await else {
            return false;
        };
        let part = usage.free_bytes / (4 * self.member.view().members.len().max(1) as u64);
        let lent = Rc::strong_count(&self.shares_of_advances) as u64 * STRETCH_PAGES * PAGE_BYTES;
        usage.free_bytes > usage.total_bytes / 8 && lent <= part
    }

    /// For the host, or one that is resigning. What is in use is left to a later withdrawal.
    pub(super) async fn repay_advances(self: &Rc<Self>, inode: InodeId, deferred: &Deferred) {
        let lives = |it| self.member.is_member(it);
        let repay = async || self.transact(|change| repay_some(change, inode, lives)).await;
        while deferred.advances.may_have_any.get() {
            match Box::pin(self.call_patiently(&repay)).await {
                Ok(Repaid::Some) => {}
                Ok(Repaid::InUse) => return,
                Ok(Repaid::All) | Err(_) => {
                    deferred.advances.may_have_any.set(false);
                    deferred.advances.shares.take();
                }
            }
        }
    }
}
