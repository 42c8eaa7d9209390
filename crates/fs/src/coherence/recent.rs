//! Pages that short reads have lately fetched, for handles that must bypass the upper cache.
//!
//! They are kept under the inode's shared or exclusive lock. Only whole pages are, which neither an
//! append nor a greater size can change.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;

use crate::interface::{InodeId, PAGE_BYTES};

const PAGE: usize = PAGE_BYTES as usize;
/// Fetching this many costs little more than fetching one.
const AROUND_PAGES: u64 = 16;
/// Longer transfers are no cheaper for the disk.
const LONGEST_FETCH_PAGES: usize = 256;

pub(crate) struct RecentPages {
    pages: RefCell<BTreeMap<(InodeId, u64), Bytes>>,
    most_pages: usize,
    /// Goes round the pages, and drops those that it passes.
    hand: Cell<(InodeId, u64)>,
    write_backs: Cell<u64>,
}

impl RecentPages {
    pub(crate) const LONGEST_READ_BYTES: u32 = (AROUND_PAGES * PAGE_BYTES) as u32;

    pub(crate) fn new(bytes: usize) -> Self {
        let (pages, write_backs) = Default::default();
        Self { pages, most_pages: bytes / PAGE, hand: Cell::new((InodeId(0), 0)), write_backs }
    }

    pub(crate) fn get(&self, inode: InodeId, wanted: Range<u64>) -> Option<Bytes> {
        let pages = self.pages.borrow();
        if wanted.start + 1 == wanted.end {
            return pages.get(&(inode, wanted.start)).cloned();
        }
        let found = wanted.map(|page| pages.get(&(inode, page)).map(|it| &it[..]));
        Some(found.collect::<Option<Vec<_>>>()?.concat().into())
    }

    /// The pages that are worth fetching with `wanted`. Those near a random read of a large file
    /// would be gone before they were used. A reader that goes in order gets as many again as it has had.
    pub(crate) fn around(&self, inode: InodeId, wanted: Range<u64>, size: u64) -> Range<u64> {
        let pages = self.pages.borrow();
        let is_kept = |page: &u64| pages.contains_key(&(inode, *page));
        let longest = LONGEST_FETCH_PAGES.min(self.most_pages / 16).max(1);
        let run = (0..wanted.start).rev().take(longest).take_while(is_kept).count() as u64;
        let missing = (wanted.end..wanted.start + run).take_while(|page| !is_kept(page)).count();
        let end = (wanted.end + missing as u64).next_multiple_of(AROUND_PAGES);
        if size / PAGE_BYTES <= self.most_pages as u64 {
            wanted.start - wanted.start % AROUND_PAGES..end
        } else if run > 0 {
            wanted.start..end
        } else {
            wanted
        }
    }

    /// Keeps what `fetch` brings, from page `first` on. The caller holds the inode's lock, which
    /// keeps out every change but a write-back.
    pub(crate) async fn keep<E>(
        &self,
        (inode, first): (InodeId, u64),
        fetch: impl Future<Output = Result<Bytes, E>>,
    ) -> Result<Bytes, E> {
        let write_backs = self.write_backs.get();
        let data = fetch.await?;
        if self.write_backs.get() == write_backs {
            let mut pages = self.pages.borrow_mut();
            for (page, bytes) in (first..).zip(data.chunks_exact(PAGE)) {
                pages.insert((inode, page), Bytes::copy_from_slice(bytes));
            }
            while pages.len() > self.most_pages
                && let Some((&next, _)) = pages.range(self.hand.get()..).chain(&*pages).next()
            {
                pages.remove(&next);
                self.hand.set((next.0, next.1 + 1));
            }
        }
        Ok(data)
    }

    /// Call with the inode's lock held exclusively, or as it leaves.
    pub(crate) fn forget(&self, inode: InodeId, pages: &Range<u64>) {
        let keys = (inode, pages.start)..(inode, pages.end);
        self.pages.borrow_mut().extract_if(keys, |_, _| true).for_each(drop);
    }

    /// Call in the same poll as the change.
    pub(crate) fn note_write_back(&self, inode: InodeId, pages: &Range<u64>) {
        self.write_backs.update(|count| count + 1);
        self.forget(inode, pages);
    }
}
