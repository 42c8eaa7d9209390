//! Keeping a large file's clean pages in the upper cache when the inode's lock leaves.
//!
//! Dropping gigabytes that programs have mapped takes many seconds, and the next holder may want to
//! change one byte. So a file is cut into *zones*, each with a lock.
//!
//! - A node that is called back from the shared or the exclusive mode first takes, shared, the
//!   zones in which it has read-only pages. It *keeps* those pages until that zone is called back.
//! - Before a node changes bytes, it *clears* their zones: it takes each exclusively, and lets go.
//!   Nobody can start keeping while this node has the inode's lock, so once in a tenure is enough.
//! - Only zones that lie wholly within the file are kept. So growth clears nothing, and a file that
//!   is smaller than a zone costs nothing.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::ops::Range;
use std::rc::Rc;

use futures::future::{join_all, try_join_all};
use glockworks_cluster::{Kind, LockId, Mode, Request, Wait};
use rangemap::RangeSet;

use super::{ALL_PAGES, InodeState, lock_of, patient};
use crate::interface::{InodeId, PAGE_BYTES};
use crate::node::Node;
use crate::setback::Attempt;
use crate::volume::View;

/// No later zone is kept, which bounds the locks that one truncate takes.
const MOST_ZONES: u64 = 4096;

#[derive(Default)]
pub(crate) struct Zones {
    kept: RefCell<BTreeSet<u64>>,
    /// Those that other nodes may be keeping. `None` until this tenure's first change.
    uncleared: RefCell<Option<RangeSet<u64>>>,
}

impl Zones {
    pub(super) fn keeps_any(&self) -> bool {
        !self.kept.borrow().is_empty()
    }

    pub(super) fn end_tenure(&self) {
        self.uncleared.take();
    }
}

fn zones_of(node: &Node, pages: &Range<u64>) -> Range<u64> {
    pages.start / node.settings.zone_pages..pages.end.div_ceil(node.settings.zone_pages)
}

fn pages_of(node: &Node, zone: u64) -> Range<u64> {
    zone * node.settings.zone_pages..(zone + 1) * node.settings.zone_pages
}

fn zone_lock(node: &Node, inode: InodeId, zone: u64) -> LockId {
    LockId::new(Kind::Zone, inode.0, pages_of(node, zone).start)
}

/// A file gets shorter only after it has been cleared, so any size from this tenure will do.
async fn count_zones(node: &Rc<Node>, state: &InodeState) -> Attempt<u64> {
    let size = match state.deferred().map(|deferred| deferred.last_seen.get()) {
        Some(Some(seen)) => seen.size,
        Some(None) => Box::pin(node.describe(state)).await?.size,
        None => node.inspect(View::Current, |at| at.inode(state.id)).await?.size.get(),
    };
    Ok((size / PAGE_BYTES / node.settings.zone_pages).min(MOST_ZONES))
}

/// Ends when no other node keeps any of `pages`. The caller holds the inode's lock for changing it.
pub(crate) async fn clear(node: &Rc<Node>, state: &InodeState, pages: &Range<u64>) -> Attempt<()> {
    let (zones, uncleared) = (zones_of(node, pages), &state.zones.uncleared);
    let is_clear = uncleared.borrow().as_ref().is_some_and(|it| !it.overlaps(&zones));
    if is_clear || state.only_here.get() || pages.is_empty() {
        return Ok(());
    }
    let pass_through = async |zone| {
        let lock = zone_lock(node, state.id, zone);
        drop(node.member.acquire(lock, patient(Mode::Exclusive)).await?);
        drop(node.member.release(lock));
        uncleared.borrow_mut().iter_mut().for_each(|it| it.remove(zone..zone + 1));
        node.member.note_progress(lock_of(Kind::Inode, state.id), node.next_number());
        Attempt::Ok(())
    };
    Box::pin(async {
        if uncleared.borrow().is_none() {
            let all = Some(0..count_zones(node, state).await?).filter(|all| !all.is_empty());
            uncleared.borrow_mut().get_or_insert_with(|| all.into_iter().collect());
        }
        let left = uncleared.borrow().clone().into_iter().flatten().flatten();
        try_join_all(left.filter(|zone| zones.contains(zone)).map(&pass_through)).await.map(drop)
    })
    .await
}

/// For the demote that gives up the inode's lock.
pub(super) async fn recall_all_but_the_kept(node: &Rc<Node>, state: &InodeState) {
    // A lock that is evicted must not leave others behind.
    if matches!(state.mode(), Mode::Shared | Mode::Exclusive)
        && node.member.is_called_back(lock_of(Kind::Inode, state.id))
        && state.opens.get() > 0
    {
        Box::pin(start_keeping(node, state)).await;
    }
    if !state.zones.keeps_any() {
        return node.recall_pages(state, ALL_PAGES, false).await;
    }
    let kept = RangeSet::from_iter(state.zones.kept.borrow().iter().map(|&it| pages_of(node, it)));
    let recalls = kept.gaps(&ALL_PAGES).map(|gap| (gap, false)).chain([(ALL_PAGES, true)]);
    join_all(recalls.map(|(pages, writable_only)| node.recall_pages(state, pages, writable_only)))
        .await;
}

/// Whatever fails here only has more pages recalled.
async fn start_keeping(node: &Rc<Node>, state: &InodeState) {
    let cached = node.upper.read_only_pages(state.id);
    if cached.iter().map(|run| run.end - run.start).sum::<u64>() < node.settings.zone_pages {
        return;
    }
    let count = count_zones(node, state).await.unwrap_or(0);
    let zones = cached.iter().flat_map(|run| zones_of(node, run).take_while(|&it| it < count));
    let keep = async |zone| {
        let request = Request::new(Mode::Shared, Wait::Try);
        if let Ok(_holder) = node.member.acquire(zone_lock(node, state.id, zone), request).await {
            state.zones.kept.borrow_mut().insert(zone);
        }
    };
    join_all(BTreeSet::from_iter(zones).into_iter().map(keep)).await;
}

pub(super) async fn demote(node: &Node, inode: InodeId, first_page: u64) {
    let (state, zone) = (node.inodes.pin(inode), first_page / node.settings.zone_pages);
    let is_covered = matches!(state.mode(), Mode::Shared | Mode::Exclusive) && !state.is_demoting();
    let was_kept = state.zones.kept.borrow_mut().remove(&zone);
    if was_kept && !is_covered {
        node.recall_pages(&state, pages_of(node, zone), false).await;
    }
}
