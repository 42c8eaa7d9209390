//! Pages that have been written back, and that a pin may still change.
//!
//! A direct read into a mapping, or a write through `/proc/PID/mem`, *pins* the page and stores to it
//! later. The kernel drops a page whoever has pinned it, and such a *late store* then lands in a page
//! that belongs to no file. But pinning makes the page dirty, so it is always written back first. At
//! that moment we *retain* its [`Frame`], and the bytes that were written. Where a dropped frame
//! differs from those, there has been a late store.
//!
//! Nobody can tell when it landed, so it may go into the file only where nothing has changed since
//! the write-back. Bytes are never compared for that, since a change can put the old ones back. This
//! node's changes are noted one by one. Other nodes' show in the file's *writer's turn*, and count for
//! all of it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use glockworks_fs::interface::{InodeId, PAGE_BYTES};
use glockworks_machine::{Frame, View};
use glockworks_runtime::{Instant, now};
use rangemap::RangeSet;

use super::WHOLE_FILE;
use super::catches::Catches;
use super::merging::LateStore;

const PAGE: usize = PAGE_BYTES as usize;
/// A smaller limit would be reached by one write-back, and a greater one take too many descriptors.
const LIMITS: Range<usize> = 1 << 10..1 << 14;

/// Each takes some microseconds of the thread that must also renew the lease.
pub const COMPARED_AT_ONCE: usize = 32;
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
    pub(super) catches: Catches,
    frames: BTreeMap<FrameId, Entry>,
    next_number: u64,
    limit: usize,
    /// How many searches for pins have begun.
    searches: u64,
    /// The latest comes first.
    users: BTreeMap<InodeId, Vec<u32>>,
}

struct Entry {
    /// `None` until the write-back is answered.
    frame: Option<Rc<dyn Frame>>,
    written: Vec<u8>,
    /// The bytes whose changes reach the file in another way, or are not stores.
    excused: RangeSet<usize>,
    /// No fill of the page has come since. The kernel may have dropped it all the same.
    may_be_cached: bool,
    /// The page's lock has left since, so nothing but a pin can change the frame.
    has_left: bool,
    /// The bytes that may have changed in the file since, or whose stores a fencing may have lost.
    overtaken: RangeSet<usize>,
    /// Set from when the page's lock leaves until the writer's turn has been checked.
    absence: Option<Absence>,
    merges: u64,
    written_at: Instant,
    searches_before: u64,
    is_unpinned: bool,
}

#[derive(Clone, Copy)]
struct Absence {
    /// As it was when the lock first left.
    turn: u64,
    /// A [`Retained::number`] from when the lock last left.
    since: u64,
}

impl Entry {
    /// `None` if the frame is as it was written. One that cannot be read has lost everything.
    fn difference(&self, view: &mut View) -> Option<Option<Vec<u8>>> {
        let Ok(stored) = self.frame.as_ref()?.contents(view) else { return Some(None) };
        let known = stored.len().min(self.written.len());
        let mut stored =
            Some(&stored[..known]).filter(|it| **it != self.written[..known])?.to_vec();
        stored.extend(&self.written[known..]);
        for bytes in self.excused.iter() {
            stored[bytes.clone()].copy_from_slice(&self.written[bytes.clone()]);
        }
        (stored != self.written).then_some(Some(stored))
    }

    fn late_store(&self, page: u64, view: &mut View) -> Option<LateStore> {
        let stored = self.difference(view)?.map(|frame| {
            let places = (0..frame.len()).filter(|&at| frame[at] != self.written[at]).collect();
            (frame, places)
        });
        let mut overtaken = self.overtaken.clone();
        overtaken.extend(self.absence.map(|_| 0..PAGE));
        Some(LateStore { page, stored, overtaken })
    }

    fn note_taken(&mut self, store: &LateStore) {
        match &store.stored {
            Some((frame, _)) => self.written.clone_from(frame),
            None => self.frame = None,
        }
    }

    fn is_overtaken(&self) -> bool {
        self.overtaken.gaps(&(0..PAGE)).next().is_none()
    }

    fn overtake_all(&mut self) {
        self.overtaken.insert(0..PAGE);
        self.absence = None;
    }
}

/// The part of a file's `bytes` that lies in the first `length` of a page.
fn within(page: u64, length: usize, bytes: &Range<u64>) -> Option<Range<usize>> {
    let place = |byte: u64| byte.saturating_sub(page * PAGE_BYTES).min(length as u64) as usize;
    Some(place(bytes.start)..place(bytes.end)).filter(|part| !part.is_empty())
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

fn pages_of(bytes: &Range<u64>) -> Range<u64> {
    bytes.start / PAGE_BYTES..bytes.end.div_ceil(PAGE_BYTES)
}

impl Retained {
    /// It counts as full with more than about this many bytes.
    pub fn new(bytes: u64) -> Self {
        let limit = ((bytes / PAGE_BYTES) as usize).clamp(LIMITS.start, LIMITS.end);
        let (catches, frames, users) = Default::default();
        Self { catches, frames, next_number: 0, limit, searches: 0, users }
    }

    /// Greater than all that came before.
    pub fn number(&mut self) -> u64 {
        self.next_number += 1;
        self.next_number
    }

    /// Call as a write-back comes. Returns the entries that need [`Self::attach`].
    pub fn note_written(&mut self, inode: InodeId, first: u64, data: &[u8]) -> Vec<FrameId> {
        let mut wanted = Vec::new();
        for (page, written) in (first..).zip(data.chunks(PAGE)) {
            let latest = self.frames.range(ids(inode, &(page..page + 1))).next_back();
            let same_frame = latest.filter(|(_, entry)| entry.may_be_cached).map(|(&id, _)| id);
            let id = same_frame.unwrap_or(FrameId { inode, page, number: self.number() });
            let (frame, merges, overtaken) = match self.frames.remove(&id) {
                Some(entry) => (entry.frame, entry.merges, entry.overtaken),
                None => (None, 0, RangeSet::new()),
            };
            // Any of its bytes may have been stored to, even those that look the same.
            self.among(inode, &(page..page + 1)).for_each(|(_, older)| older.overtake_all());
            if frame.as_ref().is_none_or(|frame| frame.length() < written.len()) {
                wanted.push(id);
            }
            let entry = Entry {
                frame,
                written: written.to_vec(),
                excused: RangeSet::new(),
                may_be_cached: true,
                has_left: false,
                overtaken,
                absence: None,
                merges,
                written_at: now(),
                searches_before: self.searches,
                is_unpinned: false,
            };
            self.frames.insert(id, entry);
        }
        wanted
    }

    pub fn attach(&mut self, id: FrameId, frame: Option<Rc<dyn Frame>>) {
        let Some(entry) = self.frames.get_mut(&id) else { return };
        // After a fill, the frame that was found may be the next one.
        entry.frame = frame.filter(|_| entry.may_be_cached).or(entry.frame.take());
        if entry.frame.is_none() {
            self.frames.remove(&id);
        }
    }

    /// Whether `frame` shows all that was written of the page.
    pub fn is_served_by(&self, id: FrameId, frame: &dyn Frame) -> bool {
        self.frames.get(&id).is_none_or(|entry| entry.written.len() <= frame.length())
    }

    /// Call as a fill comes. It proves that all earlier frames of its pages have been dropped.
    pub fn note_fill(&mut self, inode: InodeId, pages: &Range<u64>) {
        self.catches.let_go(inode, pages, u64::MAX);
        self.among(inode, pages).for_each(|(_, it)| it.may_be_cached = false);
    }

    fn among(
        &mut self,
        inode: InodeId,
        pages: &Range<u64>,
    ) -> impl Iterator<Item = (u64, &mut Entry)> {
        self.frames.range_mut(ids(inode, pages)).map(|(id, entry)| (id.page, entry))
    }

    pub fn overtake(&mut self, inode: InodeId, bytes: &Range<u64>) {
        for (page, entry) in self.among(inode, &pages_of(bytes)) {
            entry.overtaken.extend(within(page, PAGE, bytes));
        }
    }

    /// See [`glockworks_fs::interface::UpperCache::pages_leave`].
    pub fn note_departure(
        &mut self,
        inode: InodeId,
        pages: &Range<u64>,
        turn: Option<u64>,
        size: u64,
    ) {
        let since = self.number();
        self.among(inode, pages).for_each(|(_, entry)| entry.has_left = true);
        for (page, entry) in self.among(inode, pages).filter(|(_, it)| !it.is_overtaken()) {
            match (&mut entry.absence, turn) {
                (Some(absence), _) => absence.since = since,
                (None, Some(turn)) => {
                    // An append takes no turn.
                    entry.overtaken.extend(within(page, PAGE, &(size..u64::MAX)));
                    entry.absence = Some(Absence { turn, since });
                }
                (None, _) => entry.overtake_all(),
            }
        }
    }

    /// Whether any has a late store that needs [`Self::note_return`] first.
    pub fn awaits_a_return(&mut self, inode: InodeId, pages: &Range<u64>) -> bool {
        let view = &mut View::for_pages(pages);
        self.among(inode, pages)
            .any(|(_, it)| it.absence.is_some() && it.difference(view).is_some())
    }

    /// The pages' lock was here when the number `locked` was drawn, and `turn` was read after that.
    pub fn note_return(&mut self, inode: InodeId, pages: &Range<u64>, locked: u64, turn: u64) {
        for (_, entry) in self.among(inode, pages) {
            match entry.absence {
                Some(absence) if absence.turn != turn => entry.overtake_all(),
                Some(absence) if absence.since < locked => entry.absence = None,
                _ => {}
            }
        }
    }

    pub fn note_fencing(&mut self) {
        for entry in self.frames.values_mut() {
            entry.overtake_all();
            entry.has_left = true;
        }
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
        self.overtake(inode, bytes);
        for (page, entry) in self.among(inode, &pages_of(bytes)) {
            entry.excused.extend(within(page, entry.written.len(), bytes));
        }
    }

    /// For a fill, which must merge the result or report its loss. A page's oldest come first.
    pub fn take_late_stores(&mut self, inode: InodeId, pages: &Range<u64>) -> Vec<LateStore> {
        let view = &mut View::for_pages(pages);
        let take = |(page, entry): (u64, &mut Entry)| {
            entry.merges += 1;
            entry.late_store(page, view).inspect(|store| entry.note_taken(store))
        };
        self.among(inode, pages).filter_map(take).collect()
    }

    /// See [`glockworks_fs::interface::UpperCache::take_late_stores`]. Those that may have been
    /// overtaken are left for a fill, which can see whether the file has them already.
    pub fn take_safe_stores(
        &mut self,
        inode: InodeId,
        pages: &mut Range<u64>,
    ) -> Vec<(u64, Bytes)> {
        let last = self.frames_among(inode, pages).nth(COMPARED_AT_ONCE);
        let some = pages.start..last.map_or(pages.end, |id| id.page + 1);
        pages.start = some.end;
        let (mut writes, view) = (Vec::new(), &mut View::for_pages(&some));
        for (page, entry) in self.among(inode, &some).filter(|(_, it)| !it.is_overtaken()) {
            let Some(store) = entry.late_store(page, view) else { continue };
            let Some(runs) = store.as_writes() else { continue };
            let place = |(at, run)| (page * PAGE_BYTES + at as u64, Bytes::copy_from_slice(run));
            writes.extend(runs.into_iter().map(place));
            entry.note_taken(&store);
        }
        writes
    }

    /// The frame's present contents, if nothing has happened to its page since it was written back, as far
    /// as we are told. They count as written if the caller's write `is_the_last` to land.
    pub fn take_undisturbed(&mut self, id: FrameId, is_the_last: bool) -> Option<Bytes> {
        let is_undisturbed =
            |it: &&mut Entry| it.may_be_cached && !it.has_left && it.overtaken.is_empty();
        let entry = self.frames.get_mut(&id).filter(is_undisturbed)?;
        let contents = entry.difference(&mut View::for_pages(&(0..1)));
        let contents = contents.unwrap_or_else(|| Some(entry.written.clone()))?;
        if is_the_last {
            entry.written.clone_from(&contents);
        }
        Some(contents.into())
    }

    /// Whether nothing has happened to any page of the file since it was written back, as far as we are told.
    pub fn is_undisturbed(&self, inode: InodeId) -> bool {
        self.frames.range(ids(inode, &WHOLE_FILE)).all(|(_, entry)| {
            entry.may_be_cached && entry.absence.is_none() && entry.overtaken.is_empty()
        })
    }

    pub fn frames_among(
        &self,
        inode: InodeId,
        pages: &Range<u64>,
    ) -> impl Iterator<Item = FrameId> {
        self.frames.range(ids(inode, pages)).map(|(&id, _)| id)
    }

    /// Those that are known to be out of the cache. A late store to any other is found by its page's
    /// next fill or demote, so nobody can see the file without it.
    pub fn frames_left_behind(&self, inode: InodeId) -> impl Iterator<Item = FrameId> {
        let frames = self.frames.range(ids(inode, &WHOLE_FILE));
        frames.filter(|(_, entry)| entry.has_left || !entry.may_be_cached).map(|(&id, _)| id)
    }

    /// That is a late store, or an ordinary one to a frame that is still cached.
    pub fn difference(&self, id: FrameId, view: &mut View) -> Option<Difference> {
        let entry = self.frames.get(&id).filter(|entry| entry.difference(view).is_some())?;
        Some(Difference { id, merges: entry.merges })
    }

    /// Whether its frame is known to have been dropped, and no fill has merged it since it was seen.
    pub fn awaits_a_merge(&self, Difference { id, merges }: Difference) -> bool {
        self.frames.get(&id).is_some_and(|entry| !entry.may_be_cached && entry.merges == merges)
    }

    /// Whether its frame still differs, and no fill has merged it since it was seen.
    pub fn is_unmerged(&self, Difference { id, merges }: Difference) -> bool {
        self.difference(id, &mut View::for_pages(&(0..1))).is_some_and(|it| it.merges == merges)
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
        let view = &mut View::for_pages(&WHOLE_FILE);
        self.frames.retain(|id, entry| {
            let second_look = entry.searches_before + 2;
            entry.is_unpinned |= second_look <= self.searches
                && suspected_since(id.inode, id.page).is_none_or(|first| first > second_look);
            !entry.is_unpinned || entry.difference(view).is_some()
        });
    }

    /// For a node that is stopping, to whose files no more can be stored.
    pub fn keep_only_late_stores(&mut self) {
        let view = &mut View::for_pages(&WHOLE_FILE);
        self.frames.retain(|_, entry| entry.difference(view).is_some());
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
    /// Returns those files. The pages that a transfer `is_seen` to have are spared, if they are few.
    pub fn give_up_the_largest(&mut self, is_seen: impl Fn(&FrameId) -> bool) -> BTreeSet<InodeId> {
        let searches = self.searches;
        let seen = self.frames.keys().filter(|id| is_seen(id)).count();
        let spared = if seen <= self.limit / 2 { seen } else { 0 };
        let is_suspect = |id: &FrameId, entry: &Entry| {
            !entry.is_unpinned
                && entry.searches_before + 2 <= searches
                && (spared == 0 || !is_seen(id))
        };
        let mut counts = BTreeMap::<InodeId, usize>::new();
        for (id, _) in self.frames.iter().filter(|(id, entry)| is_suspect(id, entry)) {
            *counts.entry(id.inode).or_default() += 1;
        }
        let mut files = Vec::from_iter(counts.into_iter().map(|(inode, count)| (count, inode)));
        files.sort_unstable();
        let (mut left, mut given_up) =
            (files.iter().map(|it| it.0).sum::<usize>(), BTreeSet::new());
        while left + spared > self.limit
            && let Some((count, inode)) = files.pop()
        {
            left -= count;
            given_up.insert(inode);
        }
        self.frames.retain(|id, entry| !(is_suspect(id, entry) && given_up.contains(&id.inode)));
        given_up
    }

    pub fn forget(&mut self, inode: InodeId) {
        self.users.remove(&inode);
        self.catches.let_go(inode, &(0..u64::MAX), u64::MAX);
        self.frames.extract_if(ids(inode, &(0..u64::MAX)), |_, _| true).for_each(drop);
    }
}

#[cfg(test)]
mod tests {
    use glockworks_runtime::block_on;

    use super::*;

    const FILE: InodeId = InodeId(7);
    const PAGES: Range<u64> = 0..1;
    const TURN: u64 = 5;

    struct Dropped(&'static [u8]);

    impl Frame for Dropped {
        fn length(&self) -> usize {
            self.0.len()
        }

        fn contents<'a>(&self, _: &'a mut View) -> std::io::Result<&'a [u8]> {
            Ok(self.0)
        }
    }

    /// A page of dots has been written back, and `a..d` has then been stored at its start.
    fn with_a_late_store(story: impl FnOnce(&mut Retained)) -> Retained {
        block_on(async {
            let mut retained = Retained::new(0);
            for id in retained.note_written(FILE, 0, b"......") {
                retained.attach(id, Some(Rc::new(Dropped(b"a..d.."))));
            }
            retained.note_fill(FILE, &PAGES);
            story(&mut retained);
            retained
        })
    }

    /// What a fill that finds `file` makes of it, or `None` for a loss.
    fn merged(file: &str, story: impl FnOnce(&mut Retained)) -> Option<String> {
        let mut page = file.as_bytes().to_vec();
        let stores = with_a_late_store(story).take_late_stores(FILE, &PAGES);
        let outcome = stores[0].merge_into(&mut page);
        assert!(outcome.is_some() || page == file.as_bytes(), "half of a store was merged");
        outcome.map(|_| String::from_utf8(page).unwrap())
    }

    fn leave_and_return(retained: &mut Retained, size: u64, turn_then: u64) {
        retained.note_departure(FILE, &PAGES, Some(TURN), size);
        let locked = retained.number();
        retained.note_return(FILE, &PAGES, locked, turn_then);
    }

    #[test]
    fn a_late_store_is_kept_beside_this_nodes_changes_and_never_replaces_one() {
        assert_eq!(merged("......", |_| ()).unwrap(), "a..d..");
        assert_eq!(merged(".xy...", |it| it.overtake(FILE, &(1..3))).unwrap(), "axyd..");
        assert_eq!(merged("......", |it| it.overtake(FILE, &(3..4))), None);
        assert_eq!(merged("......", |it| drop(it.note_written(FILE, 0, b"......"))), None);
        assert_eq!(merged("......", Retained::note_fencing), None);
    }

    #[test]
    fn a_late_store_that_the_file_has_already_or_has_cut_off_is_no_loss() {
        assert_eq!(merged("axyd..", Retained::note_fencing).unwrap(), "axyd..");
        assert_eq!(merged("..", |it| it.overtake(FILE, &(2..u64::MAX))).unwrap(), "a.");
    }

    #[test]
    fn a_late_store_outlasts_its_lock_only_if_the_turn_is_seen_to_be_the_same() {
        assert_eq!(merged("......", |it| leave_and_return(it, 6, TURN)).unwrap(), "a..d..");
        assert_eq!(merged("......", |it| leave_and_return(it, 6, TURN + 1)), None);
        assert_eq!(merged("......", |it| leave_and_return(it, 3, TURN)), None);
        assert_eq!(merged("......", |it| it.note_departure(FILE, &PAGES, None, 6)), None);
        assert_eq!(merged("......", |it| it.note_departure(FILE, &PAGES, Some(TURN), 6)), None);
    }

    #[test]
    fn a_turn_says_nothing_if_the_lock_has_left_again_or_was_never_checked() {
        let leaves_meanwhile = |retained: &mut Retained| {
            retained.note_departure(FILE, &PAGES, Some(TURN), 6);
            let locked = retained.number();
            retained.note_departure(FILE, &PAGES, Some(TURN), 6);
            retained.note_return(FILE, &PAGES, locked, TURN);
        };
        assert_eq!(merged("......", leaves_meanwhile), None);
        let takes_a_new_turn = |retained: &mut Retained| {
            retained.note_departure(FILE, &PAGES, Some(TURN - 1), 6);
            leave_and_return(retained, 6, TURN);
        };
        assert_eq!(merged("......", takes_a_new_turn), None);
    }

    #[test]
    fn a_demote_writes_a_late_store_once_and_around_what_has_changed() {
        let take = |it: &mut Retained| it.take_safe_stores(FILE, &mut PAGES.clone());
        let mut beside = with_a_late_store(|it| it.overtake(FILE, &(1..2)));
        assert_eq!(take(&mut beside), [(0, "a".into()), (2, ".d".into())]);
        assert!(take(&mut beside).is_empty() && beside.take_late_stores(FILE, &PAGES).is_empty());
        let mut over = with_a_late_store(|it| it.overtake(FILE, &(0..1)));
        assert!(take(&mut over).is_empty() && over.take_late_stores(FILE, &PAGES).len() == 1);
    }
}
