//! Keeping the pieces of a long append together.
//!
//! The kernel splits a write of over 1 MiB or 256 segments, and marks no piece as the first or the
//! last. But it adds a call's whole length to its thread's count of written bytes once, before the
//! first piece. So two pieces belong to one call if that count is the same for both. A later piece is
//! written only where the one before it ended. If it is refused, the call is a short write.
//!
//! An append of up to 1 MiB needs none of that if its buffer can be read. All of it is then written with
//! its first piece, in one transaction, so that no crash can tear it. It keeps the lock all the same,
//! since the answer to a later piece would undo another node's truncate in the kernel.

use std::any::Any;
use std::cell::RefCell;
use std::hash::BuildHasher;
use std::rc::Rc;

use bytes::Bytes;
use glockworks_fs::interface::Stay;
use rustc_hash::FxBuildHasher;

/// A piece is the call's last unless it takes this many pages or segments, and so as many bytes.
/// It takes one more where [`glockworks_fuse::pipe`] has room.
pub const SEGMENTS_IN_A_PIECE: u64 = 255;
pub const WRITTEN: &str = "write_bytes:";
/// For each file. The kernel does not always try again, so some are never asked for.
const MOST_REFUSED: usize = 256;

/// Hashes of the later pieces that were refused to calls with `O_DIRECT`. An `io_uring` sends such a
/// piece again by itself, as a new append, and would report the torn call as whole.
#[derive(Default)]
pub struct Refused(Vec<u64>);

impl Refused {
    pub fn note(&mut self, data: &[u8]) {
        self.0.truncate(MOST_REFUSED - 1);
        self.0.insert(0, FxBuildHasher.hash_one(data));
    }

    pub fn take(&mut self, data: &[u8]) -> bool {
        let hash = (!self.0.is_empty()).then(|| FxBuildHasher.hash_one(data));
        self.0.iter().position(|&it| Some(it) == hash).map(|at| self.0.remove(at)).is_some()
    }
}

/// A file's latest write, if it may be an append that goes on. The kernel lets no other come between.
pub struct Unfinished {
    pub thread: u32,
    /// Where the kernel takes its bytes to end, and where they really do.
    pub next: u64,
    pub end: u64,
    /// The thread's count. It is not read for a plain write at the end, until one has raced.
    pub call: Option<u64>,
    pub rest: Option<Rest>,
}

impl Unfinished {
    /// Whether the file has bytes of this thread's call that the kernel has yet to send.
    pub fn is_ahead_of(&self, thread: u32) -> bool {
        self.thread == thread && self.rest.as_ref().is_some_and(|it| it.is_written)
    }

    pub fn has_written(&self, thread: u32, offset: u64, length: u64) -> bool {
        self.is_ahead_of(thread)
            && self.next == offset
            && self.rest.as_ref().is_some_and(|it| length <= it.bytes)
    }
}

/// The threads whose appends were cut short by a piece that may have landed all the same. The kernel
/// gives them a count in place of the error. They would go on from there, so their next write fails.
#[derive(Default)]
pub struct Cut(Vec<u32>);

impl Cut {
    pub fn note(&mut self, thread: u32) {
        self.0.truncate(MOST_REFUSED - 1);
        self.0.insert(0, thread);
    }

    pub fn take(&mut self, thread: u32) -> bool {
        self.0.iter().position(|&it| it == thread).map(|at| self.0.remove(at)).is_some()
    }
}

/// What is yet to come of an append that keeps the file's lock, so as not to end short.
pub struct Rest {
    pub bytes: u64,
    /// The file has them already.
    pub is_written: bool,
    pub _kept: Kept,
}

impl Rest {
    pub fn after(self, length: u64) -> Option<Self> {
        (self.bytes > length).then(|| Self { bytes: self.bytes - length, ..self })
    }
}

/// Keeps a file's lock from other nodes until it is dropped.
pub type Keeper = Rc<dyn Any>;
/// Keeps it between a call's pieces, and is emptied if the call takes too long.
pub type Kept = Rc<RefCell<Option<Keeper>>>;

/// A file's latest write, if it is no append and its call may go on. `pages::long_writes` has the rule.
pub struct LongWrite {
    pub thread: u32,
    /// Where its next piece would start.
    pub next: u64,
    /// That in which its latest piece was written.
    pub stay: Option<Stay>,
    /// Where the whole call ends, if that has been seen. If it could not be, the thread's count.
    pub call_end: Option<u64>,
    pub count: Option<u64>,
    pub kept: Option<Kept>,
    /// Its last bytes, if they begin a damaged block that only the next piece can complete.
    pub withheld: Bytes,
}

impl LongWrite {
    pub fn keeper(&self) -> Option<Keeper> {
        self.kept.as_ref()?.borrow().clone()
    }

    pub fn may_go_on(&self, length: usize) -> bool {
        self.call_end.map_or(length as u64 >= SEGMENTS_IN_A_PIECE, |end| end > self.next)
    }
}
