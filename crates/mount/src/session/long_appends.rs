//! Keeping the pieces of a long append together.
//!
//! The kernel splits a write of over 1 MiB or 256 segments, and marks no piece as the first or the
//! last. So we count the pieces off against the length of the caller's intent. A later piece is written
//! only where the one before it ended. If it is refused, the call reports the earlier ones as a short write.

use std::hash::BuildHasher;
use std::ops::Range;

use glockworks_fs::interface::PAGE_BYTES;
use rustc_hash::FxBuildHasher;

/// A piece is the call's last unless it takes this many pages or segments, and so as many bytes.
pub const SEGMENTS_IN_A_PIECE: u64 = 256;
/// For each file. The kernel does not always try again, so some are never asked for.
const MOST_REFUSED: usize = 256;

/// Whether the kernel would end a piece after these addresses, though its call goes on.
pub fn fill_a_piece(parts: &[Range<u64>]) -> bool {
    let pages = parts.iter().map(|it| it.end.div_ceil(PAGE_BYTES) - it.start / PAGE_BYTES);
    pages.sum::<u64>() >= SEGMENTS_IN_A_PIECE
}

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

/// One request's share of a write.
#[derive(Clone, Copy)]
pub struct Share {
    pub thread: u32,
    pub offset: u64,
    pub length: u64,
    /// That of the whole call, if it is known.
    pub total: Option<u64>,
    /// The thread's count of finished calls, which shows that one has ended early.
    pub call: Option<u64>,
}

/// A file's latest write, if it may be an append that goes on. The kernel lets no other come between.
#[derive(Clone, Copy)]
pub struct Unfinished {
    last: Share,
    /// Where its bytes really end.
    pub end: u64,
    /// How much of the call has been written, if that is known.
    pub done: Option<u64>,
}

impl Unfinished {
    /// `previous` is what `last` went on from.
    pub fn after(previous: Option<Self>, last: Share, end: u64) -> Option<Self> {
        let done = last.total.and(previous.map_or(Some(0), |it| it.done));
        let done = done.map(|done| done + last.length);
        let is_over = last.length < SEGMENTS_IN_A_PIECE || done.is_some() && done >= last.total;
        (!is_over).then_some(Self { last, end, done })
    }

    pub fn leads_to(&self, thread: u32, offset: u64) -> bool {
        (thread, offset) == (self.last.thread, self.last.offset + self.last.length)
    }

    /// Whether the kernel's offsets are the true ones, and there is no count to keep up.
    pub fn needs_no_look(&self) -> bool {
        self.done.is_none() && self.end == self.last.offset + self.last.length
    }

    /// For a share that it [leads to](Self::leads_to).
    pub fn may_go_on_with(&self, next: Share) -> bool {
        match (self.done, next.total) {
            (Some(_), Some(_)) => (next.total, next.call) == (self.last.total, self.last.call),
            // A queue's entry can go while its call is under way.
            (Some(_), None) => true,
            (None, Some(total)) => next.length < total,
            // Otherwise most appends through an `io_uring` would be suspects.
            (None, None) => self.last.length > (SEGMENTS_IN_A_PIECE - 2) * PAGE_BYTES,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FULL: u64 = SEGMENTS_IN_A_PIECE * PAGE_BYTES;

    /// Whether each piece is taken to go on from the one before.
    fn later_pieces<const N: usize>(pieces: [(u64, Option<u64>); N]) -> [bool; N] {
        let (mut unfinished, mut offset) = (None::<Unfinished>, 0);
        pieces.map(|(length, total)| {
            let share = Share { thread: 1, offset, length, total, call: None };
            let previous =
                unfinished.filter(|it| it.leads_to(1, offset) && it.may_go_on_with(share));
            offset += length;
            unfinished = Unfinished::after(previous, share, offset);
            previous.is_some()
        })
    }

    #[test]
    fn equal_calls_are_told_apart_by_counting() {
        assert_eq!(later_pieces([(FULL, Some(2 * FULL)); 4]), [false, true, false, true]);
        assert_eq!(later_pieces([(512, Some(1024)); 4]), [false, true, false, true]);
        assert_eq!(later_pieces([(FULL, Some(FULL)); 2]), [false; 2]);
    }

    #[test]
    fn without_a_count_only_a_call_that_is_seen_whole_or_follows_a_small_piece_is_free() {
        assert_eq!(later_pieces([(FULL, None), (9, None), (9, None)]), [false, true, false]);
        assert_eq!(later_pieces([(512, None), (512, Some(1024))]), [false, true]);
        assert_eq!(later_pieces([(FULL, None), (512, Some(512))]), [false; 2]);
    }
}
