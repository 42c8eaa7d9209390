//! Keeping the pieces of a long append together.
//!
//! The kernel splits a write of over 1 MiB or 256 segments, and marks no piece as the first or the
//! last. But it adds a call's whole length to its thread's count of written bytes once, before the
//! first piece. So two pieces belong to one call if that count is the same for both. A later piece is
//! written only where the one before it ended. If it is refused, the call is a short write.

use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};

/// A piece is the call's last unless it takes this many pages or segments, and so as many bytes.
pub const SEGMENTS_IN_A_PIECE: u64 = 256;
pub const WRITTEN: &str = "write_bytes:";
/// For each file. The kernel does not always try again, so some are never asked for.
const MOST_REFUSED: usize = 256;

/// Hashes of the later pieces that were refused to calls with `O_DIRECT`. An `io_uring` sends such a
/// piece again by itself, as a new append, and would report the torn call as whole.
#[derive(Default, Serialize, Deserialize)]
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
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Unfinished {
    pub thread: u32,
    /// Where the kernel takes its bytes to end, and where they really do.
    pub next: u64,
    pub end: u64,
    /// The thread's count. It is not read for a plain write at the end, until one has raced.
    pub call: Option<u64>,
}
