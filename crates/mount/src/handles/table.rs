//! The files that are open through this mount. They outlive the node's incarnations.

use std::any::Any;
use std::collections::BTreeSet;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use glockworks_fs::interface::InodeId;
use glockworks_machine::linux::tags::Tag;
use glockworks_machine::runs::overlap;
use glockworks_runtime::Instant;
use nix::errno::Errno;
use rangemap::RangeMap;
use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;

use super::authors::Authors;
use super::lockers::Lockers;
use super::long_appends::{Cut, LongWrite, Refused, Unfinished};
use super::losses::HeardLosses;
use super::programs::Claim;
use crate::durability::HandleNumbers;
use crate::metadata::changes::Name;

/// For each user but root. An open file keeps about 2 KiB of the daemon's memory in use.
const MOST_HANDLES: usize = 1 << 17;
/// For each handle. To forget a thread only makes its next read slower.
const MOST_READERS: usize = 32;
/// For each file. To overlook one only costs it a fault, and a close must not take long.
const MOST_MAPPERS: usize = 256;
/// For each file. To forget them only has an `msync` report another node's death.
const MOST_STORED_RUNS: usize = 4096;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Access {
    Read = libc::O_RDONLY as isize,
    Write = libc::O_WRONLY as isize,
    /// The only kind through which a file can be mapped writable.
    Both = libc::O_RDWR as isize,
}

impl Access {
    pub fn of(open_flags: u32) -> Self {
        match open_flags as i32 & libc::O_ACCMODE {
            libc::O_RDONLY => Self::Read,
            libc::O_WRONLY => Self::Write,
            _ => Self::Both,
        }
    }
}

#[derive(Default)]
pub struct Handles {
    pub(super) handles: FxHashMap<u64, Handle>,
    pub numbers: HandleNumbers,
    /// How many requests have brought pages of mappings. Direct reads use it as their clock.
    write_backs: u64,
    count_by_user: FxHashMap<u32, usize>,
    pub(super) files: FxHashMap<InodeId, OpenFile>,
    /// Inodes whose changes the last incarnation took with it.
    pub(super) fenced_with_changes: FxHashSet<InodeId>,
    /// The intact handles of an earlier incarnation that are not yet open in this one.
    to_reopen: FxHashSet<u64>,
}

#[derive(Clone, Copy)]
pub struct Opener {
    /// Nothing that was answered through its handle can be lost.
    pub is_file_server: bool,
    pub account: u32,
    pub thread: u32,
}

pub(super) struct Handle {
    pub(super) inode: InodeId,
    pub(super) access: Access,
    pub(super) claim: Option<Claim>,
    pub(super) opener: Opener,
    authors: Authors,
    /// Its open may have made the file, which needs no right to write.
    has_created: bool,
    /// That of its file's contents, if it is being run.
    version: Option<i64>,
    since: Instant,
    /// Keeps the kernel's size of the file up with its growth, and the handle on the board.
    _while_open: Box<dyn Any>,
    /// Not open in this incarnation, and never will be.
    broken: bool,
    /// Its last append landed elsewhere than the kernel believes, which has moved the position wrongly.
    is_astray: bool,
    /// From when its description is first to be locked.
    pub(super) tag: Option<Arc<Tag>>,
    /// Spans the pages that the kernel has asked for through it, if it can be mapped writable.
    faulted: Option<Range<u64>>,
    /// When it first took the file's last page since it last rested, if it only reads.
    last_page_taken: Option<Instant>,
    /// The count of write-backs when it was opened, and when each thread last read through it.
    opened_at: u64,
    last_reads: SmallVec<[(u32, u64); 1]>,
}

#[derive(Default)]
pub(super) struct OpenFile {
    pub(super) handles: BTreeSet<u64>,
    /// How many of those that can read are broken.
    broken_readers: usize,
    writable: usize,
    pub(super) mappable: usize,
    /// Those of them that another mount may pass a file through to. Their mappings name only that mount.
    stacked: BTreeSet<u64>,
    /// How many handles have each [`Claim`] that comes with an open.
    claims: [usize; 2],
    /// The handles behind [`Claim::Wal`], whether they can write or not.
    wal_users: BTreeSet<u64>,
    /// The handles whose claims were not waited for, and may have been refused.
    doubted: BTreeSet<u64>,
    pub(super) lockers: Lockers,
    last_write_back: u64,
    /// The same for those whose pages could not be retained.
    last_unretained: u64,
    /// The pages that have been written back, each with the newest handle at that time.
    stored_pages: RangeMap<u64, u64>,
    append: Option<Unfinished>,
    long_write: Option<LongWrite>,
    refused: Refused,
    cut: Cut,
    /// If it was made or renamed here while open, and has not been removed here.
    made_at: Option<Rc<Name>>,
    pub(super) losses: HeardLosses,
    pub(super) is_written_here: bool,

    /// The kernel has asked for a page since its present mappers came. Any mapping can have it, whoever asked.
    pub(super) has_had_pages: bool,
}

impl Handles {
    pub fn has_room_for(&self, user: u32) -> bool {
        user == 0 || self.count_by_user.get(&user).is_none_or(|&count| count < MOST_HANDLES)
    }

    /// `while_open` is given the handle's number, and its result is dropped with the handle.
    pub fn add<T: Any>(
        &mut self,
        inode: InodeId,
        flags: u32,
        opener: Opener,
        while_open: impl FnOnce(u64) -> T,
    ) -> u64 {
        let (access, claim) = (Access::of(flags), Claim::of(flags));
        *self.count_by_user.entry(opener.account).or_default() += 1;
        let number = self.numbers.next();
        let file = self.files.entry(inode).or_default();
        file.handles.insert(number);
        file.writable += usize::from(access != Access::Read);
        file.mappable += usize::from(access == Access::Both);
        claim.into_iter().for_each(|claim| file.claims[claim as usize] += 1);
        let (opened_at, last_reads) = (self.write_backs, SmallVec::new());
        let handle = Handle {
            inode,
            access,
            claim,
            opener,
            authors: Authors::default(),
            has_created: false,
            version: None,
            since: glockworks_runtime::now(),
            _while_open: Box::new(while_open(number)),
            broken: false,
            is_astray: false,
            tag: None,
            faulted: None,
            last_page_taken: None,
            opened_at,
            last_reads,
        };
        self.handles.insert(number, handle);
        number
    }

    /// Returns the inode to close.
    pub(super) fn remove(&mut self, handle: u64) -> Option<InodeId> {
        let Handle { inode, access, claim, opener, broken, .. } = self.handles.remove(&handle)?;
        let user = opener.account;
        let count = self.count_by_user.get_mut(&user).expect("every handle is counted");
        *count -= 1;
        if *count == 0 {
            self.count_by_user.remove(&user);
        }
        let file = self.files.get_mut(&inode).expect("every handle is counted");
        file.handles.remove(&handle);
        file.doubted.remove(&handle);
        file.wal_users.remove(&handle);
        file.stacked.remove(&handle);
        file.broken_readers -= usize::from(broken && access != Access::Write);
        file.writable -= usize::from(access != Access::Read);
        file.mappable -= usize::from(access == Access::Both);
        claim.into_iter().for_each(|claim| file.claims[claim as usize] -= 1);
        if file.handles.is_empty() {
            self.files.remove(&inode);
        }
        let was_open = !self.to_reopen.remove(&handle) && !broken;
        was_open.then_some(inode)
    }

    pub fn all(&self) -> Vec<u64> {
        self.handles.keys().copied().collect()
    }

    pub fn mappable_by(&self, accounts: &FxHashSet<u32>) -> FxHashSet<InodeId> {
        if accounts.is_empty() {
            return FxHashSet::default();
        }
        let theirs =
            self.handles.values().filter(|handle| accounts.contains(&handle.opener.account));
        theirs.filter(|handle| handle.access == Access::Both).map(|handle| handle.inode).collect()
    }

    pub fn opener_of(&self, handle: u64) -> Option<Opener> {
        Some(self.handles.get(&handle)?.opener)
    }

    pub fn set_astray(&mut self, handle: u64, is_astray: bool) {
        self.handles.entry(handle).and_modify(|handle| handle.is_astray = is_astray);
    }

    pub fn is_astray(&self, handle: u64) -> bool {
        self.handles.get(&handle).is_some_and(|handle| handle.is_astray)
    }

    pub fn note_fill(&mut self, handle: u64, pages: &Range<u64>) {
        if let Some(handle) = self.handles.get(&handle) {
            self.files.entry(handle.inode).and_modify(|file| file.has_had_pages = true);
        }
        if let Some(it) = self.handles.get_mut(&handle).filter(|it| it.access == Access::Both) {
            let so_far = it.faulted.get_or_insert(pages.clone());
            *so_far = so_far.start.min(pages.start)..so_far.end.max(pages.end);
        }
    }

    /// The pages that have been asked for through this handle, and through each of its file's others.
    pub fn faulted_pages(&self, handle: u64) -> Option<(Range<u64>, Vec<Range<u64>>)> {
        let Handle { inode, faulted: Some(own), .. } = self.handles.get(&handle)? else {
            return None;
        };
        let others = self.files[inode].handles.iter().filter(|&&other| other != handle);
        Some((
            own.clone(),
            others.take(MOST_MAPPERS).filter_map(|it| self.handles[it].faulted.clone()).collect(),
        ))
    }

    /// Whether a handle that can be mapped writable has ever asked for a page.
    pub fn has_faulted(&self, inode: InodeId) -> bool {
        self.has_faulted_near(inode, &(0..u64::MAX))
    }

    /// Whether these pages lie among those that some handle which can be mapped has asked for.
    pub fn has_faulted_near(&self, inode: InodeId, pages: &Range<u64>) -> bool {
        let mut handles = self.files.get(&inode).into_iter().flat_map(|file| &file.handles);
        handles.any(|handle| {
            self.handles[handle].faulted.as_ref().is_some_and(|it| overlap(it, pages))
        })
    }

    pub fn has_broken_reader(&self, inode: InodeId) -> bool {
        self.files.get(&inode).is_some_and(|file| file.broken_readers > 0)
    }

    /// The supervisor has taken over, and we hear of its write-backs only later.
    pub fn note_unseen_write_backs(&mut self) {
        self.write_backs += 1;
        for file in self.files.values_mut() {
            (file.last_write_back, file.last_unretained) = (self.write_backs, self.write_backs);
        }
    }

    pub fn note_unretained(&mut self, inode: InodeId) {
        self.note_write_back(inode, &(0..0));
        self.files.entry(inode).and_modify(|file| file.last_unretained = file.last_write_back);
    }

    pub fn has_unretained_since(&self, inode: InodeId, count: u64) -> bool {
        self.files.get(&inode).is_some_and(|file| file.last_unretained > count)
    }

    pub fn note_write_back(&mut self, inode: InodeId, pages: &Range<u64>) {
        self.write_backs += 1;
        if let Some(file) = self.files.get_mut(&inode) {
            (file.last_write_back, file.is_written_here) = (self.write_backs, true);
            if file.stored_pages.len() >= MOST_STORED_RUNS {
                file.stored_pages.clear();
            }
            if let Some(&newest) = file.handles.last().filter(|_| !pages.is_empty()) {
                file.stored_pages.insert(pages.clone(), newest);
            }
        }
    }

    pub fn note_write(&mut self, (inode, handle): (InodeId, u64), thread: u32, table: Option<u64>) {
        self.files.entry(inode).and_modify(|file| file.is_written_here = true);
        self.handles
            .entry(handle)
            .and_modify(|it| it.authors.note_write(table, thread == it.opener.thread));
    }

    /// Returns whether its commit can be left to a later flush. Anybody may have stored to a mapping.
    pub fn note_flush(&mut self, handle: u64, table: u64, thread: u32) -> bool {
        self.handles.get_mut(&handle).is_some_and(|it| {
            if it.authors == Authors::Nobody && thread == it.opener.thread {
                it.authors = Authors::Closed(table);
            }
            it.authors.note_flush(table) && self.files[&it.inode].last_write_back <= it.opened_at
        })
    }

    /// Its thread, if that has yet to close the handle, and nobody has written through it.
    pub fn silent_opener(&self, handle: u64) -> Option<u32> {
        let it = self.handles.get(&handle).filter(|it| it.authors == Authors::Nobody)?;
        (self.files[&it.inode].last_write_back <= it.opened_at).then_some(it.opener.thread)
    }

    pub fn note_creation(&mut self, handle: u64) {
        self.handles.entry(handle).and_modify(|it| it.has_created = true);
    }

    pub fn note_origin(&mut self, inode: InodeId, made_at: Option<Rc<Name>>) {
        self.files.entry(inode).and_modify(|it| it.made_at = made_at);
    }

    pub fn origin_of(&self, inode: InodeId) -> Option<Rc<Name>> {
        self.files.get(&inode)?.made_at.clone()
    }

    /// For a change other than a write, whose request names no table of descriptors.
    pub fn note_change(&mut self, handle: u64, thread: u32) {
        if let Some(it) = self.handles.get_mut(&handle).filter(|it| it.opener.thread != thread) {
            it.authors = Authors::Others;
        }
    }

    pub fn may_have_changed_its_file(&self, handle: u64) -> bool {
        let intact = self.handles.get(&handle).filter(|it| !it.broken);
        intact.is_some_and(|it| it.access != Access::Read || it.has_created)
    }

    /// Whether it can be mapped writable, and a page has been written back since it was opened.
    pub fn may_have_stored(&self, handle: u64) -> bool {
        let mappable = self.handles.get(&handle).filter(|it| it.access == Access::Both);
        mappable.is_some_and(|it| self.was_written_back_since(it.inode, it.opened_at))
    }

    /// Whether each of these pages has been written back since the handle was opened.
    pub fn has_stored_to(&self, handle: u64, pages: &Range<u64>) -> bool {
        self.handles.get(&handle).is_some_and(|it| {
            let stored = &self.files[&it.inode].stored_pages;
            stored.gaps(pages).next().is_none()
                && stored.overlapping(pages).all(|(_, &newest)| newest >= handle)
        })
    }

    /// Call as a direct read is answered.
    pub fn note_read(&mut self, handle: u64, thread: u32) {
        if let Some(Handle { last_reads, .. }) = self.handles.get_mut(&handle) {
            last_reads.retain(|(reader, _)| *reader != thread);
            if last_reads.len() == MOST_READERS {
                last_reads.remove(0);
            }
            last_reads.push((thread, self.write_backs));
        }
    }

    /// A count of write-backs that was reached before the thread began its present read.
    pub fn earliest_start(&self, handle: u64, thread: u32) -> u64 {
        let Some(handle) = self.handles.get(&handle) else { return 0 };
        let last_read = handle.last_reads.iter().find(|(reader, _)| *reader == thread);
        last_read.map_or(handle.opened_at, |&(_, count)| count)
    }

    pub fn has_written_back_since(&self, count: u64) -> bool {
        self.write_backs > count
    }

    pub fn was_written_back_since(&self, inode: InodeId, count: u64) -> bool {
        self.files.get(&inode).is_some_and(|file| file.last_write_back > count)
    }

    pub fn unfinished_append(&self, inode: InodeId) -> Option<&Unfinished> {
        self.files.get(&inode)?.append.as_ref()
    }

    pub fn replace_append(
        &mut self,
        inode: InodeId,
        new: Option<Unfinished>,
    ) -> Option<Unfinished> {
        std::mem::replace(&mut self.files.get_mut(&inode)?.append, new)
    }

    pub fn replace_long_write(
        &mut self,
        inode: InodeId,
        new: Option<LongWrite>,
    ) -> Option<LongWrite> {
        std::mem::replace(&mut self.files.get_mut(&inode)?.long_write, new)
    }

    pub fn refused(&mut self, inode: InodeId) -> Option<&mut Refused> {
        Some(&mut self.files.get_mut(&inode)?.refused)
    }

    pub fn cut(&mut self, inode: InodeId) -> Option<&mut Cut> {
        Some(&mut self.files.get_mut(&inode)?.cut)
    }

    pub fn is_open(&self, inode: InodeId) -> bool {
        self.files.contains_key(&inode)
    }

    /// Of its oldest handle.
    pub fn open_since(&self, inode: InodeId) -> Option<Instant> {
        Some(self.handles[self.files.get(&inode)?.handles.first()?].since)
    }

    pub fn has_claim(&self, inode: InodeId, claim: Claim) -> bool {
        self.files.get(&inode).is_some_and(|file| match claim {
            Claim::Run | Claim::Write => file.claims[claim as usize] > 0,
            Claim::Wal => !file.wal_users.is_empty(),
        })
    }

    pub fn note_use_of_wal(&mut self, number: u64) {
        if let Some(handle) = self.handles.get(&number) {
            self.files.entry(handle.inode).and_modify(|file| _ = file.wal_users.insert(number));
        }
    }

    pub fn end_claim(&mut self, handle: u64) {
        if let Some(Handle { inode, claim, .. }) = self.handles.get_mut(&handle) {
            let file = self.files.get_mut(inode).expect("every handle is counted");
            claim.take().into_iter().for_each(|claim| file.claims[claim as usize] -= 1);
        }
    }

    /// With the user who opened it.
    pub fn claim_of(&self, handle: u64) -> Option<(InodeId, Claim, u32)> {
        let handle = self.handles.get(&handle)?;
        Some((handle.inode, handle.claim?, handle.opener.account))
    }

    /// False if its file has been written since the first such call.
    pub fn runs_unchanged(&mut self, handle: u64, version: i64) -> bool {
        self.handles.get_mut(&handle).is_none_or(|it| *it.version.get_or_insert(version) == version)
    }

    pub fn doubt_claim(&mut self, number: u64) {
        if let Some(handle) = self.handles.get(&number) {
            self.files.entry(handle.inode).and_modify(|file| _ = file.doubted.insert(number));
        }
    }

    pub fn doubted_claim(&self, handle: u64) -> Option<(InodeId, Claim, u32)> {
        self.claim_of(handle).filter(|(inode, ..)| self.files[inode].doubted.contains(&handle))
    }

    /// A handle that can be mapped writable, and whose claim is in doubt.
    pub fn doubted_mapper(&self, inode: InodeId) -> Option<u64> {
        self.files.get(&inode)?.doubted.iter().copied().find(|&handle| self.can_map(handle))
    }

    pub fn is_writable(&self, inode: InodeId) -> bool {
        self.files.get(&inode).is_some_and(|file| file.writable > 0)
    }

    /// A mapping keeps its handle open, even after `close`.
    pub fn is_mappable(&self, inode: InodeId) -> bool {
        self.files.get(&inode).is_some_and(|file| file.mappable > 0)
    }

    pub fn note_stacked(&mut self, number: u64) {
        if let Some(handle) = self.handles.get(&number) {
            self.files.entry(handle.inode).and_modify(|file| _ = file.stacked.insert(number));
        }
    }

    pub fn may_be_mapped_by_another_name(&self, inode: InodeId) -> bool {
        self.files.get(&inode).is_some_and(|file| !file.stacked.is_empty())
    }

    pub fn last_page_taken(&self, handle: u64) -> Option<Instant> {
        self.handles.get(&handle)?.last_page_taken
    }

    pub fn note_last_page(&mut self, handle: u64) {
        if let Some(it) = self.handles.get_mut(&handle).filter(|it| it.access == Access::Read) {
            it.last_page_taken.get_or_insert_with(glockworks_runtime::now);
        }
    }

    pub fn note_rest(&mut self, handle: u64) {
        self.handles.entry(handle).and_modify(|it| it.last_page_taken = None);
    }

    pub fn can_write(&self, handle: u64) -> bool {
        self.handles.get(&handle).is_some_and(|handle| handle.access != Access::Read)
    }

    pub fn can_map(&self, handle: u64) -> bool {
        self.handles.get(&handle).is_some_and(|handle| handle.access == Access::Both)
    }

    pub fn file_mapped_only_by(&self, handle: u64) -> Option<InodeId> {
        let inode = self.handles.get(&handle).filter(|it| it.access == Access::Both)?.inode;
        (self.files[&inode].mappable == 1).then_some(inode)
    }

    pub fn check(&self, handle: u64) -> Result<(), Errno> {
        let broken = self.handles.get(&handle).is_some_and(|handle| handle.broken);
        if broken { Err(Errno::EIO) } else { Ok(()) }
    }

    /// Returns its file if that was being run, and the handle was intact.
    pub(super) fn break_handle(&mut self, number: u64) -> Option<InodeId> {
        self.to_reopen.remove(&number);
        let handle = self.handles.get_mut(&number).filter(|it| !it.broken)?;
        handle.broken = true;
        let file = self.files.get_mut(&handle.inode).expect("every handle is counted");
        file.broken_readers += usize::from(handle.access != Access::Write);
        (handle.claim == Some(Claim::Run)).then_some(handle.inode)
    }

    /// Those whose changes can be lost, which leaves out a file server's.
    pub(super) fn intact_writers(&self, inode: InodeId) -> Vec<u64> {
        let is_intact_writer =
            |it: &Handle| it.access != Access::Read && !it.broken && !it.opener.is_file_server;
        let all = self.files.get(&inode).into_iter().flat_map(|file| file.handles.iter().copied());
        all.filter(|number| is_intact_writer(&self.handles[number])).collect()
    }

    /// Call as an incarnation begins. Returns the handles to open again.
    pub(super) fn begin_reopening(&mut self) -> Vec<(u64, InodeId)> {
        let intact = self.handles.iter().filter(|(_, handle)| !handle.broken);
        let survivors = Vec::from_iter(intact.map(|(&number, handle)| (number, handle.inode)));
        self.to_reopen = survivors.iter().map(|&(number, _)| number).collect();
        survivors
    }

    pub fn open_files(&self) -> Vec<InodeId> {
        self.files.keys().copied().collect()
    }

    /// The handle's file, if that has yet to be opened in this incarnation.
    pub fn file_to_reopen(&self, handle: u64) -> Option<InodeId> {
        self.to_reopen.contains(&handle).then(|| self.handles[&handle].inode)
    }

    /// A handle through which the file is being run, and that has yet to be opened in this incarnation.
    pub fn program_to_reopen(&self, inode: InodeId) -> Option<u64> {
        if self.to_reopen.is_empty() || !self.has_claim(inode, Claim::Run) {
            return None;
        }
        let mut handles = self.files[&inode].handles.iter().copied();
        handles.find(|it| self.to_reopen.contains(it) && self.handles[it].claim == Some(Claim::Run))
    }

    /// False if the handle has meanwhile been closed, broken, or reopened for somebody else.
    pub fn note_reopened(&mut self, handle: u64) -> bool {
        self.to_reopen.remove(&handle)
    }
}
