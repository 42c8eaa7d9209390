//! The memory that the daemon shares with its supervisor, which can read it when the daemon cannot
//! be asked: when the lease ends, how old the calls are, and which pages the kernel may have.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::rc::Rc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use glockworks_cluster::Incarnation;
use glockworks_fuse::doorstep::Doorstep;
use glockworks_machine::Machine;
use glockworks_machine::linux::Linux;
use glockworks_machine::linux::loan_book::LoanBook;
use memmap2::MmapRaw;
use nix::sys::memfd::{MFdFlags, memfd_create};

use super::kept::Kept;

const LEASE_END: usize = 0;
const COVERING: usize = 1;
const ROWS_USED: usize = 2;
/// When it began, or zero.
const OLDEST_CALL: usize = 3;
/// When the daemon last published its lease.
const LAST_SEEN: usize = 4;
const FORSAKEN: usize = 5;
/// Until when a purge that is under way counts as getting on.
const PURGE_TRUSTED: usize = 6;
/// The number of the supervisor that is in office, or [`CLOSED`].
const OFFICE: usize = 7;
/// A [`Farewell`].
const FAREWELL: usize = 8;
/// The request of the latest call that may be a `SEEK_END`, and whose reply the daemon had ready.
const LAST_SEEK: usize = 9;
/// The member that is being served, or zero once that is over.
const MEMBER: usize = 10;
/// An agent is to cut the power despite the farewell.
const IN_USE: usize = 11;
const HAS_WATCHDOG: usize = 12;
/// From when a cover has made the kernel clean, until it hands the mount back.
const CLEAN: usize = 13;
/// Calls wait for a lease, however long that takes.
const IS_HARD: usize = 14;
const HEADER_WORDS: usize = 15;
const CLOSED: u64 = u64::MAX;
/// A node, or zero; then what [`Row`] has.
const ROW_WORDS: usize = 3;
/// Only the rows in use take memory.
const ROWS: usize = 1 << 26;
const WORDS: usize = Doorstep::WORDS + LoanBook::WORDS + HEADER_WORDS + ROWS * ROW_WORDS;
const WHOLE_FILE: u64 = u64::MAX;
const ATTRIBUTES: u64 = u64::MAX - 1;
const WATCHED: u64 = u64::MAX - 2;
const TIMED: u64 = u64::MAX - 3;
const CALL: u64 = u64::MAX - 4;
const OPEN: u64 = u64::MAX - 5;
const WRITE_BACK: u64 = 1 << 63;

pub struct Board {
    /// It takes the first words, and the [`LoanBook`] the next.
    pub doorstep: Doorstep,
    /// It comes after the last word.
    pub kept: Kept,
    memory: MmapRaw,
    /// For its clock.
    machine: Rc<dyn Machine>,
}

pub enum Row {
    /// The kernel may have any page of the file before `end`.
    File { end: u64 },
    /// A thread may not have taken in the inode's attributes, so their timeout may not have begun.
    Attributes,
    /// The kernel has the inode's attributes, until a timeout that ends before the lease.
    Timed,
    /// The file is open for reading, so the kernel's size of it must not fall behind.
    Watched { size: u64 },
    /// The daemon has yet to answer a read of these pages.
    Read(Range<u64>),
    /// The daemon has these dirty pages, but has yet to say so.
    WriteBack { unique: u64, length: u32 },
    /// The daemon has yet to answer this request, and the kernel cannot send it again.
    Call { unique: u64 },
    /// A program has the file open.
    Open { handle: u64 },
}

/// Whether other nodes can be told that nothing is left of this one.
#[derive(Clone, Copy)]
pub enum Farewell {
    Ready = 1,
    Said = 2,
}

impl Board {
    pub fn create_file() -> io::Result<File> {
        let file = File::from(memfd_create("glockworks-board", MFdFlags::MFD_CLOEXEC)?);
        file.set_len((WORDS * size_of::<u64>()) as u64)?;
        Ok(file)
    }

    pub fn open(file: &File, machine: Rc<dyn Machine>) -> io::Result<Self> {
        let kept = Kept::open(file, (WORDS * size_of::<u64>()) as u64)?;
        Ok(Self { doorstep: Doorstep::open(file)?, kept, memory: MmapRaw::map_raw(file)?, machine })
    }

    pub fn lease_left(&self) -> Duration {
        Duration::from_nanos(self.words()[LEASE_END].load(SeqCst))
            .saturating_sub(self.machine.uptime())
    }

    /// Reads the clock first, so that a pause in between can only shorten the lease.
    pub fn publish_lease(&self, lease_left: impl FnOnce() -> Duration) {
        let now = self.machine.uptime();
        let end = now + lease_left();
        self.words()[LAST_SEEN].store(now.as_nanos() as u64, SeqCst);
        self.words()[LEASE_END].store(end.as_nanos() as u64, SeqCst);
    }

    pub fn publish_oldest_call(&self, age: Option<Duration>) {
        let began = age.map(|age| self.machine.uptime().saturating_sub(age)).unwrap_or_default();
        self.words()[OLDEST_CALL].store(began.as_nanos() as u64, SeqCst);
    }

    /// If the daemon knew of no slow call, the oldest may have come just as it stopped.
    pub fn age_of_oldest_call(&self) -> Duration {
        let times = [OLDEST_CALL, LAST_SEEN].map(|word| self.words()[word].load(SeqCst));
        let began = times.into_iter().filter(|&time| time != 0).min();
        began
            .map(|it| self.machine.uptime().saturating_sub(Duration::from_nanos(it)))
            .unwrap_or_default()
    }

    /// The supervisor sets this before it takes a request or reads the rows.
    pub fn is_covering(&self) -> bool {
        self.words()[COVERING].load(SeqCst) != 0
    }

    pub fn note_seek(&self, unique: u64) {
        self.words()[LAST_SEEK].store(unique, SeqCst);
    }

    pub fn last_seek(&self) -> Option<u64> {
        Some(self.words()[LAST_SEEK].load(SeqCst)).filter(|&it| it != 0)
    }

    pub fn has_member(&self, member: Incarnation) -> bool {
        self.words()[MEMBER].load(SeqCst) == member.0
    }

    pub fn publish_member(&self, member: Option<Incarnation>) {
        self.words()[MEMBER].store(member.map_or(0, |it| it.0), SeqCst);
    }

    pub fn open_handles(&self) -> impl Iterator<Item = u64> {
        self.rows().filter_map(|(_, row)| match row {
            Row::Open { handle } => Some(handle),
            _ => None,
        })
    }

    pub fn set_covering(&self, covering: bool) {
        self.words()[COVERING].store(covering.into(), SeqCst);
    }

    pub fn has_watchdog(&self) -> bool {
        self.words()[HAS_WATCHDOG].load(SeqCst) != 0
    }

    pub fn note_watchdog(&self) {
        self.words()[HAS_WATCHDOG].store(1, SeqCst);
    }

    pub fn is_hard(&self) -> bool {
        self.words()[IS_HARD].load(SeqCst) != 0
    }

    pub fn set_hard(&self, is_hard: bool) {
        self.words()[IS_HARD].store(is_hard.into(), SeqCst);
    }

    pub fn set_clean(&self, is_clean: bool) {
        self.words()[CLEAN].store(is_clean.into(), SeqCst);
    }

    /// Whether the undertaker has failed all calls and emptied the cache, so that the cover never ends.
    pub fn is_forsaken(&self) -> bool {
        self.words()[FORSAKEN].load(SeqCst) != 0
    }

    pub fn forsake(&self) {
        self.words()[FORSAKEN].store(1, SeqCst);
    }

    /// Relieves the earlier supervisors' undertakers. Fails if one of them is ending the mount.
    pub fn take_office(&self, supervisor: u64) -> bool {
        self.words()[OFFICE].fetch_max(supervisor, SeqCst) != CLOSED
    }

    /// Whether that supervisor's undertaker has been relieved, or another is ending the mount.
    pub fn has_passed_on(&self, supervisor: u64) -> bool {
        self.words()[OFFICE].load(SeqCst) > supervisor
    }

    /// For that supervisor's undertaker, before it ends the mount. Fails if the office has passed on.
    pub fn close_office(&self, supervisor: u64) -> bool {
        let close = |holder| (holder <= supervisor).then_some(CLOSED);
        self.words()[OFFICE].fetch_update(SeqCst, SeqCst, close).is_ok()
    }

    pub fn is_purge_getting_on(&self) -> bool {
        self.machine.uptime() < Duration::from_nanos(self.words()[PURGE_TRUSTED].load(SeqCst))
    }

    /// Several processes may be purging, and it is enough that one gets on, or has finished.
    pub fn trust_purge_for(&self, time: Duration) {
        let until = (self.machine.uptime() + time).as_nanos() as u64;
        self.words()[PURGE_TRUSTED].fetch_max(until, SeqCst);
    }

    pub fn end_purge(&self) {
        self.words()[PURGE_TRUSTED].store(0, SeqCst);
    }

    pub fn advance_farewell(&self, to: Farewell) {
        self.words()[FAREWELL].fetch_max(to as u64, SeqCst);
    }

    /// Call before the farewell is ready.
    pub fn note_in_use(&self) {
        self.words()[IN_USE].store(1, SeqCst);
    }

    pub fn is_in_use(&self) -> bool {
        self.words()[IN_USE].load(SeqCst) != 0
    }

    pub fn is_farewell(&self, at_least: Farewell) -> bool {
        self.words()[FAREWELL].load(SeqCst) >= at_least as u64
    }

    pub fn set_row(&self, index: usize, node: u64, row: &Row) {
        let (start, end) = match row {
            Row::File { end } => (WHOLE_FILE, *end),
            Row::Attributes => (ATTRIBUTES, 0),
            Row::Call { unique } => (CALL, *unique),
            Row::Open { handle } => (OPEN, *handle),
            Row::Timed => (TIMED, 0),
            Row::Watched { size } => (WATCHED, *size),
            Row::Read(pages) => (pages.start, pages.end),
            Row::WriteBack { unique, length } => (WRITE_BACK | u64::from(*length), *unique),
        };
        self.words()[ROWS_USED].fetch_max(index as u64 + 1, SeqCst);
        let words = self.row(index);
        words[1].store(start, SeqCst);
        words[2].store(end, SeqCst);
        words[0].store(node, SeqCst);
    }

    pub fn clear_row(&self, index: usize) {
        self.row(index)[0].store(0, SeqCst);
    }

    pub fn rows(&self) -> impl Iterator<Item = (u64, Row)> {
        (0..self.words()[ROWS_USED].load(SeqCst) as usize).filter_map(|index| {
            let load = || [0, 1, 2].map(|word| self.row(index)[word].load(SeqCst));
            // A running daemon may be giving the row to another use.
            let (mut before, mut row) = (load(), load());
            while before != row {
                (before, row) = (row, load());
            }
            match row {
                [0, ..] => None,
                [node, WHOLE_FILE, end] => Some((node, Row::File { end })),
                [node, ATTRIBUTES, _] => Some((node, Row::Attributes)),
                [node, CALL, unique] => Some((node, Row::Call { unique })),
                [node, OPEN, handle] => Some((node, Row::Open { handle })),
                [node, TIMED, _] => Some((node, Row::Timed)),
                [node, WATCHED, size] => Some((node, Row::Watched { size })),
                [node, length, unique] if length >= WRITE_BACK => {
                    Some((node, Row::WriteBack { unique, length: length as u32 }))
                }
                [node, start, end] => Some((node, Row::Read(start..end))),
            }
        })
    }

    /// The numbers of the calls that the daemon may have read, and not answered.
    pub fn unanswered_calls(&self) -> impl Iterator<Item = u64> {
        let latest = self.doorstep.request().filter(|it| !it.is_write_back());
        let listed = self.rows().filter_map(|(_, row)| match row {
            Row::Call { unique } => Some(unique),
            _ => None,
        });
        listed.chain(latest.map(|it| it.header.unique))
    }

    fn row(&self, index: usize) -> &[AtomicU64] {
        &self.words()[HEADER_WORDS + index * ROW_WORDS..][..ROW_WORDS]
    }

    fn words(&self) -> &[AtomicU64] {
        words_in(&self.memory)
    }
}

/// The part of a board that the watchdog's feeder reads. It needs no FUSE device.
pub struct Vitals(MmapRaw);

impl Vitals {
    pub fn open(file: &File) -> io::Result<Self> {
        MmapRaw::map_raw(file).map(Self)
    }

    pub fn has_lease(&self) -> bool {
        Duration::from_nanos(words_in(&self.0)[LEASE_END].load(SeqCst)) > Linux::since_boot()
    }

    pub fn is_clean(&self) -> bool {
        [CLEAN, FAREWELL].into_iter().any(|word| words_in(&self.0)[word].load(SeqCst) != 0)
    }
}

#[expect(unsafe_code, reason = "shared memory has no safe interface")]
fn words_in(board: &MmapRaw) -> &[AtomicU64] {
    // SAFETY: the mapping is page-aligned and outlives the result; its file never gets shorter, and
    // all processes touch it only through these atomics.
    let all = unsafe { std::slice::from_raw_parts(board.as_ptr().cast(), WORDS) };
    &all[Doorstep::WORDS + LoanBook::WORDS..]
}
