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

use futures::future::{join_all, try_join_all};
use glockworks_cluster::{Kind, LockId, Mode, Request, Wait};
use rangemap::RangeSet;

use super::glocks::Glocks;
use crate::interface::{InodeId, PAGE_BYTES};
use crate::node::{lock_of, patient};
use crate::setback::Attempt;

/// No later zone is kept, which bounds the locks that one truncate takes.
const MOST_ZONES: u64 = 4096;

#[derive(Default)]
pub(crate) struct ZoneState {
    kept: RefCell<BTreeSet<u64>>,
    /// Those that other nodes may be keeping. `None` until this tenure's first change.
    uncleared: RefCell<Option<RangeSet<u64>>>,
}

impl ZoneState {
    #[cfg(test)]
    pub(super) fn contents(&self) -> impl std::hash::Hash {
        (self.kept.borrow().clone(), self.uncleared.borrow().clone())
    }

    pub(crate) fn keeps_any(&self) -> bool {
        !self.kept.borrow().is_empty()
    }

    pub(crate) fn end_tenure(&self) {
        self.uncleared.take();
    }

    pub(crate) fn zones<'a, G>(
        &'a self,
        member: &'a G,
        inode: InodeId,
        zone_pages: u64,
    ) -> Zones<'a, G> {
        Zones { state: self, member, inode, zone_pages }
    }
}

/// One file's zones. A file gets shorter only after it has been cleared, so where its size is
/// needed, any from the present tenure will do.
pub(crate) struct Zones<'a, G> {
    state: &'a ZoneState,
    member: &'a G,
    inode: InodeId,
    zone_pages: u64,
}

impl<G: Glocks> Zones<'_, G> {
    pub(crate) fn are_clear(&self, pages: &Range<u64>) -> bool {
        let uncleared = self.state.uncleared.borrow();
        pages.is_empty() || uncleared.as_ref().is_some_and(|it| !it.overlaps(&self.around(pages)))
    }

    /// Ends when no other node keeps any of `pages`.
    pub(crate) async fn clear(&self, pages: &Range<u64>, size: u64) -> Attempt<()> {
        let (zones, uncleared) = (self.around(pages), &self.state.uncleared);
        let all = || Some(self.within(size)).filter(|all| !all.is_empty()).into_iter().collect();
        let left = uncleared.borrow_mut().get_or_insert_with(all).clone();
        let pass_through = async |zone| {
            let lock = self.lock(zone);
            drop(self.member.acquire(lock, patient(Mode::Exclusive)).await?);
            self.member.give_back(lock);
            uncleared.borrow_mut().iter_mut().for_each(|it| it.remove(zone..zone + 1));
            self.member.note_progress(lock_of(Kind::Inode, self.inode), zone);
            Attempt::Ok(())
        };
        let wanted = left.into_iter().flatten().filter(|zone| zones.contains(zone));
        try_join_all(wanted.map(pass_through)).await.map(drop)
    }

    /// A zone that cannot be had at once only has its pages recalled.
    pub(crate) async fn start_keeping(&self, cached: &[Range<u64>], size: u64) {
        let count = self.within(size).end;
        let zones = cached.iter().flat_map(|run| self.around(run).take_while(|&it| it < count));
        let keep = async |zone| {
            let request = Request::new(Mode::Shared, Wait::Try);
            if let Ok(_holder) = self.member.acquire(self.lock(zone), request).await {
                self.state.kept.borrow_mut().insert(zone);
            }
        };
        join_all(BTreeSet::from_iter(zones).into_iter().map(keep)).await;
    }

    /// Returns the zone's pages, if it was kept.
    pub(crate) fn stop_keeping(&self, first_page: u64) -> Option<Range<u64>> {
        let zone = first_page / self.zone_pages;
        self.state.kept.borrow_mut().remove(&zone).then(|| self.pages(zone))
    }

    pub(crate) fn kept_pages(&self) -> RangeSet<u64> {
        self.state.kept.borrow().iter().map(|&zone| self.pages(zone)).collect()
    }

    fn around(&self, pages: &Range<u64>) -> Range<u64> {
        pages.start / self.zone_pages..pages.end.div_ceil(self.zone_pages)
    }

    fn within(&self, size: u64) -> Range<u64> {
        0..(size / PAGE_BYTES / self.zone_pages).min(MOST_ZONES)
    }

    fn pages(&self, zone: u64) -> Range<u64> {
        zone * self.zone_pages..(zone + 1) * self.zone_pages
    }

    fn lock(&self, zone: u64) -> LockId {
        LockId::new(Kind::Zone, self.inode.0, self.pages(zone).start)
    }
}
