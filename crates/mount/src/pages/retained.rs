//! Pages that have been written back, and that a pin may still change.
//!
//! A direct read into a mapping, or a write through `/proc/PID/mem`, *pins* the page and stores to it
//! later. The kernel drops a page whoever has pinned it, and such a *late store* then lands in a page
//! that belongs to no file. But pinning makes the page dirty, so it is always written back first. At
//! that moment we *retain* its [`Frame`], and the bytes that were written. Where a dropped frame
//! differs from those, there has been a late store.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use glockworks_fs::interface::{InodeId, PAGE_BYTES};
use glockworks_runtime::{Instant, now};
use rangemap::RangeSet;

use super::merging::LateStore;
use crate::machine::Frame;

const PAGE: usize = PAGE_BYTES as usize;
/// A smaller limit would be reached by one write-back, and a greater one take too many descriptors.
const LIMITS: Range<usize> = 1 << 10..1 << 14;

/// For each file, of the threads that have lately opened it or faulted on it.
const MOST_USERS: usize = 64;

/// A page can be dropped and filled again any number of times, and each has a frame of its own.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct FrameId {
    pub inode: InodeId,
    pub page: u64,
    number: u64,
}

pub struct Retained {
    frames: BTreeMap<FrameId, Entry>,
    next_number: u64,
    limit: usize,
    /// How many searches for pins have begun.
    searches: u64,
    /// The latest comes first.
    users: BTreeMap<InodeId, Vec<u32>>,
    /// Where each file ended when its last page was handed out. That page is recalled before it grows.
    ends: BTreeMap<InodeId, u64>,
}

struct Entry {
    /// `None` until the write-back is answered.
    frame: Option<Box<dyn Frame>>,
    written: Vec<u8>,
    /// How much of that the file had. The kernel sends zeros after it if its own size is too great.
    in_the_file: usize,
    /// The bytes whose changes reach the file in another way, or are not stores.
    excused: RangeSet<usize>,
    /// No fill of the page has come since. The kernel may have dropped it all the same.
    may_be_cached: bool,
    /// It may have stores that a fencing has lost, which must not land afterwards.
    is_fenced: bool,
    merges: u64,
    written_at: Instant,
    searches_before: u64,
    is_unpinned: bool,
}

impl Entry {
    /// `None` if the frame is as it was written. One that cannot be read has lost everything.
    fn difference(&self) -> Option<Option<Vec<u8>>> {
        let Ok(mut stored) = self.frame.as_ref()?.contents() else { return Some(None) };
        let known = stored.len().min(self.written.len());
        stored.truncate(known);
        stored.extend(&self.written[known..]);
        for bytes in self.excused.iter() {
            stored[bytes.clone()].copy_from_slice(&self.written[bytes.clone()]);
        }
        (stored != self.written).then_some(Some(stored))
    }

    fn excuse(&mut self, page: u64, bytes: &Range<u64>) {
        let length = self.written.len() as u64;
        let within = |byte: u64| byte.saturating_sub(page * PAGE_BYTES).min(length) as usize;
        if within(bytes.start) < within(bytes.end) {
            self.excused.insert(within(bytes.start)..within(bytes.end));
        }
    }
}

/// A frame that was seen to differ from what was written.
#[derive(Clone, Copy)]
pub struct Difference {
    pub id: FrameId,
    merges: u64,
}

fn ids(inode: InodeId, pages: &Range<u64>) -> Range<FrameId> {
    let first_of = |page| FrameId { inode, page, number: 0 };
    first_of(pages.start)..first_of(pages.end.max(pages.start))
}

impl Retained {
    /// It counts as full with more than about this many bytes.
    pub fn new(bytes: u64) -> Self {
        let limit = ((bytes / PAGE_BYTES) as usize).clamp(LIMITS.start, LIMITS.end);
        Self {
            frames: BTreeMap::new(),
            next_number: 0,
            limit,
            searches: 0,
            users: BTreeMap::new(),
            ends: BTreeMap::new(),
        }
    }

    /// Call as a write-back comes. Returns the entries that need [`Self::attach`].
    pub fn note_written(&mut self, inode: InodeId, first: u64, data: &[u8]) -> Vec<FrameId> {
        let mut wanted = Vec::new();
        for (page, written) in (first..).zip(data.chunks(PAGE)) {
            let latest = self.frames.range(ids(inode, &(page..page + 1))).next_back();
            let same_frame = latest.filter(|(_, entry)| entry.may_be_cached).map(|(&id, _)| id);
            self.next_number += 1;
            let id = same_frame.unwrap_or(FrameId { inode, page, number: self.next_number });
            let (frame, merges, is_fenced) = match self.frames.remove(&id) {
                Some(entry) => (entry.frame, entry.merges, entry.is_fenced),
                None => (None, 0, false),
            };
            if frame.as_ref().is_none_or(|frame| frame.length() < written.len()) {
                wanted.push(id);
            }
            let end = self.ends.get(&inode).filter(|&end| end / PAGE_BYTES == page);
            let entry = Entry {
                frame,
                written: written.to_vec(),
                in_the_file: end.map_or(PAGE, |end| (end % PAGE_BYTES) as usize),
                excused: RangeSet::new(),
                may_be_cached: true,
                is_fenced,
                merges,
                written_at: now(),
                searches_before: self.searches,
                is_unpinned: false,
            };
            self.frames.insert(id, entry);
        }
        wanted
    }

    pub fn attach(&mut self, id: FrameId, frame: Option<Box<dyn Frame>>) {
        let Some(entry) = self.frames.get_mut(&id) else { return };
        // After a fill, the frame that was found may be the next one.
        entry.frame = frame.filter(|_| entry.may_be_cached).or(entry.frame.take());
        if entry.frame.is_none() {
            self.frames.remove(&id);
        }
    }

    /// Call as a fill comes. It proves that all earlier frames of its pages have been dropped.
    pub fn note_fill(&mut self, inode: InodeId, pages: &Range<u64>) {
        self.frames.range_mut(ids(inode, pages)).for_each(|(_, it)| it.may_be_cached = false);
    }

    /// Call as a fill hands out this many bytes of these pages writable.
    pub fn note_handed_out(&mut self, inode: InodeId, pages: &Range<u64>, length: u64) {
        let end = pages.start * PAGE_BYTES + length;
        if end / PAGE_BYTES < pages.end {
            self.ends.insert(inode, end);
        } else if self.ends.get(&inode).is_some_and(|end| pages.contains(&(end / PAGE_BYTES))) {
            self.ends.remove(&inode);
        }
    }

    pub fn note_fencing(&mut self) {
        self.frames.values_mut().for_each(|entry| entry.is_fenced = true);
    }

    pub fn note_user(&mut self, inode: InodeId, thread: u32) {
        let users = self.users.entry(inode).or_default();
        users.retain(|&user| user != thread);
        users.insert(0, thread);
        users.truncate(MOST_USERS);
    }

    pub fn users(&self, inode: InodeId) -> Vec<u32> {
        self.users.get(&inode).cloned().unwrap_or_default()
    }

    /// No change to these bytes of the present frames is a late store.
    pub fn excuse(&mut self, inode: InodeId, bytes: &Range<u64>) {
        let pages = bytes.start / PAGE_BYTES..bytes.end.div_ceil(PAGE_BYTES);
        self.frames.range_mut(ids(inode, &pages)).for_each(|(id, it)| it.excuse(id.page, bytes));
    }

    /// For a fill, which must merge the result or report its loss. A page's oldest come first.
    pub fn take_late_stores(&mut self, inode: InodeId, pages: &Range<u64>) -> Vec<LateStore> {
        let take = |(id, entry): (&FrameId, &mut Entry)| {
            entry.merges += 1;
            let after = entry.difference()?;
            let before = entry.written.clone();
            match &after {
                Some(stored) => entry.written.clone_from(stored),
                None => entry.frame = None,
            }
            let mut beside = entry.excused.clone();
            beside.insert(entry.in_the_file..usize::MAX);
            Some(LateStore {
                page: id.page,
                before,
                after: after.filter(|_| !entry.is_fenced),
                beside,
            })
        };
        self.frames.range_mut(ids(inode, pages)).filter_map(take).collect()
    }

    pub fn frames_among(
        &self,
        inode: InodeId,
        pages: &Range<u64>,
    ) -> impl Iterator<Item = FrameId> {
        self.frames.range(ids(inode, pages)).map(|(&id, _)| id)
    }

    /// That is a late store, or an ordinary one to a frame that is still cached.
    pub fn difference(&self, id: FrameId) -> Option<Difference> {
        let entry = self.frames.get(&id).filter(|entry| entry.difference().is_some())?;
        Some(Difference { id, merges: entry.merges })
    }

    /// Whether its frame is known to have been dropped, and no fill has merged it since it was seen.
    pub fn awaits_a_merge(&self, Difference { id, merges }: Difference) -> bool {
        self.frames.get(&id).is_some_and(|entry| !entry.may_be_cached && entry.merges == merges)
    }

    pub fn files(&self) -> Vec<InodeId> {
        let mut files = Vec::from_iter(self.frames.keys().map(|id| id.inode));
        files.dedup();
        files
    }

    pub fn has_older_than(&self, age: Duration) -> bool {
        self.frames.values().any(|entry| entry.written_at.elapsed() >= age)
    }

    pub fn is_filling_up(&self) -> bool {
        self.frames.len() > self.limit / 2
    }

    pub fn is_full(&self) -> bool {
        self.has_more_than(self.limit)
    }

    /// The room past the limit is for pages that are being recalled.
    pub fn is_overflowing(&self) -> bool {
        self.has_more_than(2 * self.limit)
    }

    /// Those that are unpinned do not count, since their merges may be waiting for write-backs.
    fn has_more_than(&self, count: usize) -> bool {
        self.frames.len() > count
            && self.frames.values().filter(|entry| !entry.is_unpinned).count() > count
    }

    /// Returns its number.
    pub fn begin_search(&mut self) -> u64 {
        self.searches += 1;
        self.searches
    }

    /// Lets go of the frames that two searches have looked at, since a thread that is running shows
    /// nothing. `suspected_since` gives the first search that saw a call that may still pin a page.
    /// A frame that differs stays until [`Self::let_go`].
    pub fn end_search(&mut self, suspected_since: impl Fn(InodeId, u64) -> Option<u64>) {
        self.frames.retain(|id, entry| {
            let second_look = entry.searches_before + 2;
            entry.is_unpinned |= second_look <= self.searches
                && suspected_since(id.inode, id.page).is_none_or(|first| first > second_look);
            !entry.is_unpinned || entry.difference().is_some()
        });
    }

    pub fn unpinned(&self, inode: InodeId) -> Vec<FrameId> {
        let all = self.frames.range(ids(inode, &(0..u64::MAX)));
        all.filter(|(_, entry)| entry.is_unpinned).map(|(&id, _)| id).collect()
    }

    /// Spares those that have been written back again since they were found [`Self::unpinned`].
    pub fn let_go(&mut self, unpinned: &[FrameId]) {
        for id in unpinned {
            if self.frames.get(id).is_some_and(|entry| entry.is_unpinned) {
                self.frames.remove(id);
            }
        }
    }

    /// Gives up the suspect frames of the files that have most, until the rest are within the limit.
    /// Returns those files.
    pub fn give_up_the_largest(&mut self) -> BTreeSet<InodeId> {
        let searches = self.searches;
        let is_suspect =
            |entry: &Entry| !entry.is_unpinned && entry.searches_before + 2 <= searches;
        let mut counts = BTreeMap::<InodeId, usize>::new();
        for (id, _) in self.frames.iter().filter(|(_, entry)| is_suspect(entry)) {
            *counts.entry(id.inode).or_default() += 1;
        }
        let mut files = Vec::from_iter(counts.into_iter().map(|(inode, count)| (count, inode)));
        files.sort_unstable();
        let (mut left, mut given_up) =
            (files.iter().map(|it| it.0).sum::<usize>(), BTreeSet::new());
        while left > self.limit
            && let Some((count, inode)) = files.pop()
        {
            left -= count;
            given_up.insert(inode);
        }
        self.frames.retain(|id, entry| !(is_suspect(entry) && given_up.contains(&id.inode)));
        given_up
    }

    pub fn forget(&mut self, inode: InodeId) {
        self.users.remove(&inode);
        self.ends.remove(&inode);
        self.frames.extract_if(ids(inode, &(0..u64::MAX)), |_, _| true).for_each(drop);
    }
}

#[cfg(test)]
mod tests {
    use glockworks_runtime::block_on;

    use super::*;

    const FILE: InodeId = InodeId(7);

    struct Dropped(&'static [u8]);

    impl Frame for Dropped {
        fn length(&self) -> usize {
            self.0.len()
        }

        fn contents(&self) -> std::io::Result<Vec<u8>> {
            Ok(self.0.to_vec())
        }
    }

    /// Whether a store to the first two bytes is kept after the next two have been written.
    fn is_kept(filled: &[u64], excused: Range<u64>) -> bool {
        block_on(async {
            let mut retained = Retained::new(0);
            filled.iter().for_each(|&length| retained.note_handed_out(FILE, &(0..1), length));
            for id in retained.note_written(FILE, 0, b"..\0\0") {
                retained.attach(id, Some(Box::new(Dropped(b"ab\0\0"))));
            }
            retained.excuse(FILE, &excused);
            retained.take_late_stores(FILE, &(0..1))[0].merge_into(&mut b"..yz".to_vec()).is_some()
        })
    }

    #[test]
    fn an_append_is_no_rival_of_a_store_even_if_the_kernels_size_was_too_great() {
        assert!(is_kept(&[2], 0..0));
        assert!(!is_kept(&[2, 4], 0..0));
        assert!(!is_kept(&[2, PAGE_BYTES], 0..0));
    }

    #[test]
    fn what_the_daemon_has_written_for_a_pin_is_no_rival_of_a_store() {
        assert!(is_kept(&[4], 2..4));
        assert!(!is_kept(&[4], 2..3));
    }
}
