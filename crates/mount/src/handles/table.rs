//! The files that are open through this mount. They outlive the node's incarnations.

use std::any::Any;
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use glockworks_cluster::Incarnation;
use glockworks_fs::interface::{InodeId, Loss, LossCounts, LossTally};
use glockworks_runtime::Instant;
use nix::errno::Errno;
use rangemap::RangeMap;
use rustc_hash::{FxHashMap, FxHashSet};
use smallvec::SmallVec;

use super::directories::Directories;
use super::locked_files::LockedFiles;
use super::lockers::{Locker, Lockers};
use super::long_appends::{LongWrite, Refused, Unfinished};
use super::programs::Claim;
use crate::durability::exposure::{Exposure, Legacy};
use crate::durability::losses::Losses;
use crate::durability::superblock::Superblock;
use glockworks_machine::linux::killer::{Barred, Tree};
use glockworks_machine::linux::stakes::{Kind, Stake};
use glockworks_machine::linux::tags::Tag;
use glockworks_machine::runs::overlap;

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
    handles: FxHashMap<u64, Handle>,
    last_handle: u64,
    /// How many requests have brought pages of mappings. Direct reads use it as their clock.
    write_backs: u64,
    count_by_user: FxHashMap<u32, usize>,
    files: FxHashMap<InodeId, OpenFile>,
    /// Inodes whose changes the last incarnation took with it.
    fenced_with_changes: FxHashSet<InodeId>,
    /// Open files with pages of mappings that have reached the file system, and may not be durable.
    stored: FxHashSet<InodeId>,
    /// Files of which only the times have changed since they were last durable.
    pub only_touched: FxHashSet<InodeId>,
    /// The lost stores and programs whose processes have yet to be killed.
    condemned: FxHashSet<(InodeId, Kind)>,
    /// The same for all of the `locked`.
    are_locks_lost: bool,
    pub barred: Barred,
    /// As they were when a stop began.
    pub families: Tree,
    /// When the log last said that SQLite's WAL mode was refused.
    pub last_wal_complaint: Option<Instant>,
    /// The intact handles of an earlier incarnation that are not yet open in this one.
    to_reopen: FxHashSet<u64>,
    /// This daemon's own, of which `losses` has all that they lost.
    incarnations: FxHashSet<Incarnation>,
    pub losses: Losses,
    pub superblock: Superblock,
    pub exposure: Exposure,
    pub locked: LockedFiles,
    pub directories: Directories,
}

#[derive(Clone, Copy)]
pub struct Opener {
    /// Nothing that was answered through its handle can be lost.
    pub is_file_server: bool,
    pub account: u32,
    pub thread: u32,
}

#[derive(Clone, Copy)]
pub struct Taker {
    pub process: u32,
    pub account: u32,
    pub is_a_description: bool,
}

struct Handle {
    inode: InodeId,
    access: Access,
    claim: Option<Claim>,
    opener: Opener,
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
    tag: Option<Arc<Tag>>,
    /// Spans the pages that the kernel has asked for through it, if it can be mapped writable.
    faulted: Option<Range<u64>>,
    /// The count of write-backs when it was opened, and when each thread last read through it.
    opened_at: u64,
    last_reads: SmallVec<[(u32, u64); 1]>,
}

#[derive(Default)]
struct OpenFile {
    handles: BTreeSet<u64>,
    /// How many of those that can read are broken.
    broken_readers: usize,
    writable: usize,
    mappable: usize,
    /// How many handles have each [`Claim`] that comes with an open.
    claims: [usize; 2],
    /// The handles behind [`Claim::Wal`], whether they can write or not.
    wal_users: BTreeSet<u64>,
    /// The handles whose claims were not waited for, and may have been refused.
    doubted: BTreeSet<u64>,
    lockers: Lockers,
    last_write_back: u64,
    /// The same for those whose pages could not be retained.
    last_unretained: u64,
    /// The pages that have been written back, each with the newest handle at that time.
    stored_pages: RangeMap<u64, u64>,
    append: Option<Unfinished>,
    long_write: Option<LongWrite>,
    refused: Refused,
    /// Those in its record that were reported before it was opened here, or that `losses` has been given.
    known_losses: LossCounts,
    /// All that came before it was opened here.
    earlier_losses: LossCounts,
    is_written_here: bool,
    /// How many of its storers had died before its present mappers came.
    storers_outlived: u32,
    /// The kernel has asked for a page since those came. Any mapping can have it, whoever asked.
    has_had_pages: bool,
    mappers_killed_at: Option<Instant>,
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
        let number = self.next_number();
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
            version: None,
            since: glockworks_runtime::now(),
            _while_open: Box::new(while_open(number)),
            broken: false,
            is_astray: false,
            tag: None,
            faulted: None,
            opened_at,
            last_reads,
        };
        self.handles.insert(number, handle);
        number
    }

    /// A directory's handle needs nothing more than this.
    pub fn next_number(&mut self) -> u64 {
        self.last_handle += 1;
        self.last_handle
    }

    /// Returns the inode to close.
    pub fn remove(&mut self, handle: u64) -> Option<InodeId> {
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
        file.broken_readers -= usize::from(broken && access != Access::Write);
        file.writable -= usize::from(access != Access::Read);
        file.mappable -= usize::from(access == Access::Both);
        claim.into_iter().for_each(|claim| file.claims[claim as usize] -= 1);
        if file.handles.is_empty() {
            self.files.remove(&inode);
            self.stored.remove(&inode);
        }
        let was_open = !self.to_reopen.remove(&handle) && !broken;
        was_open.then_some(inode)
    }

    pub fn close_all(&mut self) -> Vec<InodeId> {
        let handles: Vec<_> = self.handles.keys().copied().collect();
        handles.into_iter().filter_map(|handle| self.remove(handle)).collect()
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

    /// `None` if the handle's description has its tag already.
    pub fn tag_to_attach(&mut self, handle: u64) -> Option<Arc<Tag>> {
        let tag = self.handles.get_mut(&handle)?.tag.get_or_insert_with(|| Tag::reserve().into());
        tag.number().is_none().then(|| Arc::clone(tag))
    }

    pub fn add_locker(&mut self, number: u64, locker: Locker) {
        if let Some(handle) = self.handles.get(&number) {
            self.files.entry(handle.inode).and_modify(|file| file.lockers.add(number, locker));
        }
    }

    /// Call before the taker hears that it has the lock, which it must not if this fails.
    pub fn list_lock(
        &mut self,
        handle: u64,
        locker: Locker,
        taker: Taker,
        now: u64,
    ) -> Result<(), Errno> {
        self.add_locker(handle, locker);
        let Handle { inode, access, tag, .. } = self.handles.get(&handle).ok_or(Errno::EBADF)?;
        let (kind, tag) = match taker.is_a_description {
            true => (Kind::DescriptionLock, tag.as_ref().and_then(|it| it.number()).unwrap_or(0)),
            false => (Kind::RecordLock, 0),
        };
        let (bare, access) = (Stake::new(kind, inode.0, taker.account), *access as u16);
        self.locked.add(locker, Stake { since: now, tag, taker: taker.process, access, ..bare })
    }

    /// Those of the handle's description whose takers may still have it.
    pub fn locks_with_takers(&self, number: u64) -> Vec<(Locker, Stake)> {
        let Some(Handle { inode, tag: Some(_), .. }) = self.handles.get(&number) else {
            return Vec::new();
        };
        let locks = self.files[inode].lockers.through(number).flat_map(|locker| {
            self.locked.of_description(*inode, locker).map(move |stake| (locker, stake))
        });
        locks.filter(|(_, stake)| stake.taker_let_go_at().is_none()).collect()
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

    pub fn has_locked_only_elsewhere(&self, inode: InodeId, locker: Locker, handle: u64) -> bool {
        self.files.get(&inode).is_some_and(|it| it.lockers.has_only_other_handles(locker, handle))
    }

    /// Returns it if it held any lock on the file.
    pub fn remove_locker(&mut self, inode: InodeId, locker: Locker) -> Option<Locker> {
        self.files.get_mut(&inode)?.lockers.remove(locker).then(|| {
            self.locked.remove_locker(inode, locker);
            locker
        })
    }

    /// Returns those who have locked through this handle alone, as its own description does. A
    /// process that has locked through another as well keeps what it holds.
    pub fn take_lockers(&mut self, inode: InodeId, handle: u64) -> Vec<Locker> {
        let closed = self.files.get_mut(&inode).map(|file| file.lockers.close(handle));
        closed.iter().flatten().for_each(|&locker| self.locked.remove_locker(inode, locker));
        closed.unwrap_or_default()
    }

    /// No lock may be granted until [`Self::note_killed`].
    pub fn lose_locks(&mut self) {
        self.are_locks_lost = true;
        self.directories.shut_all();
    }

    pub fn condemned_on(&self, device: u64) -> Vec<Stake> {
        let locks = self.are_locks_lost.then(|| self.locked.stakes()).into_iter().flatten();
        let files = self.condemned.iter().flat_map(|&(inode, kind)| {
            let handles = self.files.get(&inode).into_iter().flat_map(|file| &file.handles);
            let losers = handles.map(|it| &self.handles[it]).filter(|it| match kind {
                Kind::Program => it.claim == Some(Claim::Run),
                _ => it.access == Access::Both,
            });
            let accounts = BTreeSet::from_iter(losers.map(|it| it.opener.account).chain([0]));
            accounts.into_iter().map(move |account| Stake::new(kind, inode.0, account))
        });
        locks.chain(files).map(|stake| Stake { device, ..stake }).collect()
    }

    pub fn note_killed(&mut self, stakes: &[Stake]) {
        if std::mem::take(&mut self.are_locks_lost) {
            self.locked.remove_all_locks();
            self.directories.shut_all();
        }
        for stake in stakes {
            self.condemned.remove(&(InodeId(stake.inode), stake.kind));
        }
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

    pub fn note_write(&mut self, inode: InodeId) {
        self.files.entry(inode).and_modify(|file| file.is_written_here = true);
    }

    pub fn may_have_written(&self, handle: u64) -> bool {
        let writer = self.handles.get(&handle).filter(|it| it.access != Access::Read && !it.broken);
        writer.is_some_and(|it| self.files[&it.inode].is_written_here)
    }

    /// Whether each of these pages has been written back since the handle was opened.
    pub fn has_stored_to(&self, handle: u64, pages: &Range<u64>) -> bool {
        self.handles.get(&handle).is_some_and(|it| {
            let stored = &self.files[&it.inode].stored_pages;
            stored.gaps(pages).next().is_none()
                && stored.overlapping(pages).all(|(_, &newest)| newest >= handle)
        })
    }

    pub fn note_stored(&mut self, inode: InodeId) {
        self.only_touched.remove(&inode);
        if self.is_open(inode) {
            self.stored.insert(inode);
        }
    }

    /// Call before a change, whose loss is then not taken for that of earlier stores.
    pub fn review_stores(&mut self, inode: InodeId, is_durable: impl FnOnce() -> bool) {
        if self.stored.contains(&inode) && is_durable() {
            self.stored.remove(&inode);
        }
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

    /// As [`Self::check`], and warns a writer who is closing the file of a loss.
    pub fn check_on_closing(&self, number: u64) -> Result<(), Errno> {
        self.check(number)?;
        let writer = self.handles.get(&number).filter(|handle| handle.access != Access::Read);
        writer.map_or(Ok(()), |handle| self.losses.on_closing(handle.inode, number))
    }

    pub fn note_loss(&mut self, inode: InodeId, error: Errno) {
        let forgotten = self.losses.note(inode, error, self.last_handle);
        self.exposure.note_loss(inode, forgotten);
        self.review_superblock();
    }

    /// A record cannot be taken back, and a predecessor that was only detached may yet save everything.
    pub fn review_superblock(&mut self) {
        let is_sure = self.losses.has_untold() && self.exposure.hopeful_predecessor().is_none();
        self.superblock.follow(is_sure);
    }

    /// Call for a handle that has just been added.
    pub fn note_earlier_losses(&mut self, handle: u64, LossTally { counts, told, .. }: LossTally) {
        let is_first_mapper = self.file_mapped_only_by(handle).is_some();
        let file =
            self.files.get_mut(&self.handles[&handle].inode).expect("every handle is counted");
        if file.handles.len() == 1 {
            (file.known_losses, file.earlier_losses) = (told, counts);
        }
        file.has_had_pages &= !is_first_mapper;
        // Whoever has neither had a page nor taken a lock has trusted nothing yet.
        if is_first_mapper || !file.has_had_pages && file.lockers.handles().next().is_none() {
            file.storers_outlived = counts.of(Loss::DeadStorer);
        }
    }

    /// For a file that has been emptied. Returns its known losses, if there are now more of them.
    pub fn pass_over_earlier_losses(&mut self, inode: InodeId) -> Option<LossCounts> {
        let OpenFile { known_losses, earlier_losses, .. } = self.files.get_mut(&inode)?;
        let news = Loss::ALL.map(|loss| known_losses.catch_up(*earlier_losses, loss));
        news.contains(&true).then_some(*known_losses)
    }

    pub fn note_incarnation(&mut self, own: Incarnation) {
        if self.incarnations.is_empty() {
            self.exposure.vouch_for(own);
        }
        self.incarnations.insert(own);
    }

    /// The record can only suppose that a fenced node has lost something, whereas that node knows.
    pub fn pass_over_own_deaths(&mut self, inode: InodeId, tally: LossTally) {
        let Some(file) = self.files.get_mut(&inode) else { return };
        for (death, dead) in Loss::DEATHS.into_iter().zip(tally.last_dead) {
            if dead.is_some_and(|it| self.incarnations.contains(&it)) {
                let is_the_only_news = |known| tally.counts.of(death).checked_sub(known) == Some(1);
                if is_the_only_news(file.known_losses.of(death)) {
                    file.known_losses.add(death);
                }
                if death == Loss::DeadStorer && is_the_only_news(file.storers_outlived) {
                    file.storers_outlived += 1;
                }
            }
        }
    }

    pub fn known_losses(&self, inode: InodeId) -> LossCounts {
        self.files.get(&inode).map(|file| file.known_losses).unwrap_or_default()
    }

    /// Has each of the file's handles told of those of these `kinds` that are news.
    pub fn note_recorded_losses(&mut self, inode: InodeId, counts: LossCounts, kinds: &[Loss]) {
        let Some(file) = self.files.get_mut(&inode) else { return };
        for &loss in kinds.iter().filter(|&&loss| file.known_losses.catch_up(counts, loss)) {
            let error = if loss == Loss::NoSpace { Errno::ENOSPC } else { Errno::EIO };
            let forgotten = self.losses.note_from_record(inode, error, self.last_handle);
            self.exposure.note_loss(inode, forgotten);
        }
    }

    /// A death may have lost nothing. So one from before the file was opened is not put down to a job
    /// that syncs what it has written since, and is left for somebody who only collects.
    pub fn is_news(&self, inode: InodeId, counts: LossCounts, death: Loss) -> bool {
        self.files.get(&inode).is_some_and(|file| {
            let spared = if file.is_written_here { file.earlier_losses.of(death) } else { 0 };
            file.known_losses.of(death).max(spared) < counts.of(death)
        })
    }

    pub fn open_files(&self) -> Vec<InodeId> {
        self.files.keys().copied().collect()
    }

    /// `None` unless the file is both locked and mapped here. See [`super::mappers`].
    pub fn storers_outlived(&self, inode: InodeId) -> Option<u32> {
        Some(self.locked_and_mapped(inode)?.storers_outlived)
    }

    pub fn locked_mappers_killed_at(&self, inode: InodeId) -> Option<Instant> {
        self.locked_and_mapped(inode)?.mappers_killed_at
    }

    fn locked_and_mapped(&self, inode: InodeId) -> Option<&OpenFile> {
        let is_locked = |file: &&OpenFile| file.lockers.handles().next().is_some();
        self.files
            .get(&inode)
            .filter(is_locked)
            .filter(|file| file.mappable > 0 && file.has_had_pages)
    }

    pub fn note_mappers_killed(&mut self, inode: InodeId, dead_storers: u32, at: Instant) {
        if let Some(file) = self.files.get_mut(&inode) {
            file.storers_outlived = file.storers_outlived.max(dead_storers);
            file.mappers_killed_at = Some(at);
        }
    }

    pub fn inherit(&mut self, legacy: &Legacy) {
        if legacy.may_have_lost_changes {
            tracing::warn!("the last node here may have lost changes; the next `syncfs` will fail");
            self.losses.note_crash();
        }
        for &inode in &legacy.inodes {
            let forgotten = self.losses.note_for_inode(inode, Errno::EIO, self.last_handle);
            self.exposure.note_loss(inode, forgotten);
        }
        legacy.authors.iter().for_each(|&(inode, thread)| self.losses.owe(inode, thread));
    }

    pub fn review_exposure(&mut self, is_durable: impl Fn(InodeId) -> bool) {
        self.stored.retain(|&inode| !is_durable(inode));
        self.only_touched.retain(|&inode| !is_durable(inode));
        self.exposure.review(is_durable, self.losses.has_untold());
        self.review_superblock();
    }

    /// Its writers must not go on as if their earlier writes were there.
    pub fn note_fenced_with_changes(&mut self, inode: InodeId) {
        if !self.only_touched.contains(&inode) {
            self.fenced_with_changes.insert(inode);
        }
        if self.stored.remove(&inode) {
            self.condemn_mappers(inode);
        }
    }

    /// Call for each sync, with its thread.
    pub fn report_loss(&mut self, inode: InodeId, handle: u64, thread: u32) -> Result<(), Errno> {
        self.exposure.note_told(inode, Some(thread));
        self.losses.tell(Some(inode), (handle, thread), self.last_handle)
    }

    /// The same for `syncfs`, which the kernel sends without a handle.
    pub fn report_any_loss(&mut self, thread: u32) -> Result<(), Errno> {
        let handle = self.next_number();
        self.losses.tell(None, (handle, thread), handle)
    }

    /// The last incarnation was fenced. Returns the handles to open again.
    pub fn survivors(&mut self) -> Vec<(u64, InodeId)> {
        for inode in std::mem::take(&mut self.fenced_with_changes) {
            self.break_intact_writers(inode);
        }
        let held =
            Vec::from_iter(self.files.values_mut().map(|it| std::mem::take(&mut it.lockers)));
        held.iter().flat_map(Lockers::handles).for_each(|handle| self.break_handle(handle));
        let intact = self.handles.iter().filter(|(_, handle)| !handle.broken);
        let survivors = Vec::from_iter(intact.map(|(&number, handle)| (number, handle.inode)));
        self.to_reopen = survivors.iter().map(|&(number, _)| number).collect();
        survivors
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

    pub fn has_condemned_program(&self, inode: InodeId) -> bool {
        self.condemned.contains(&(inode, Kind::Program))
    }

    /// False if the handle has meanwhile been closed, broken, or reopened for somebody else.
    pub fn note_reopened(&mut self, handle: u64) -> bool {
        self.to_reopen.remove(&handle)
    }

    /// For lost stores. Returns how many were still open in this incarnation.
    pub fn break_writers(&mut self, inode: InodeId) -> usize {
        self.condemn_mappers(inode);
        self.break_intact_writers(inode)
    }

    /// A broken handle does not stop a store to a page that somebody else has brought in.
    pub fn condemn_mappers(&mut self, inode: InodeId) {
        if self.is_mappable(inode) {
            self.condemned.insert((inode, Kind::Stores));
        }
    }

    fn break_intact_writers(&mut self, inode: InodeId) -> usize {
        let is_intact_writer =
            |it: &Handle| it.access != Access::Read && !it.broken && !it.opener.is_file_server;
        let all = self.files.get(&inode).into_iter().flat_map(|file| file.handles.iter().copied());
        let writers = Vec::from_iter(all.filter(|number| is_intact_writer(&self.handles[number])));
        let open = writers.iter().filter(|number| !self.to_reopen.contains(number)).count();
        writers.iter().for_each(|&number| self.break_handle(number));
        open
    }

    pub fn break_handle(&mut self, number: u64) {
        self.to_reopen.remove(&number);
        if let Some(handle) = self.handles.get_mut(&number).filter(|it| !it.broken) {
            handle.broken = true;
            if handle.claim == Some(Claim::Run) {
                self.condemned.insert((handle.inode, Kind::Program));
            }
            let file = self.files.get_mut(&handle.inode).expect("every handle is counted");
            file.broken_readers += usize::from(handle.access != Access::Write);
        }
    }
}
