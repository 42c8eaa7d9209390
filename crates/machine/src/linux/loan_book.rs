//! The loans that are out, in memory that the undertaker can read.
//!
//! The kernel never ends a loan by itself, so a daemon that died would leave its borrowers in real time.

use std::fs::File;
use std::io;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use glockworks_fuse::doorstep::Doorstep;
use memmap2::{MmapOptions, MmapRaw};

/// The kernel's numbers for threads have at most 22 bits.
const NUMBER_BITS: u32 = 22;
const CLOSED: u64 = u64::MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Loan {
    /// Never zero.
    pub thread: u32,
    /// A thread that starts another program takes over the number of its process, and must not
    /// keep the loan that way. `None` if the process has by right what we lend.
    pub process: Option<u32>,
    pub usual_policy: i32,
}

impl Loan {
    fn to_word(self) -> u64 {
        let resets = u64::from(self.usual_policy & libc::SCHED_RESET_ON_FORK != 0);
        let policy = resets << 8 | u64::from(self.usual_policy as u8);
        (policy << NUMBER_BITS | u64::from(self.process.unwrap_or(0))) << NUMBER_BITS
            | u64::from(self.thread)
    }

    fn from_word(word: u64) -> Self {
        let [thread, process, policy] =
            [0, 1, 2].map(|field| (word >> (field * NUMBER_BITS)) as u32 % (1 << NUMBER_BITS));
        let resets = if policy >> 8 == 1 { libc::SCHED_RESET_ON_FORK } else { 0 };
        let usual_policy = resets | i32::from(policy as u8);
        Self { thread, process: Some(process).filter(|&it| it != 0), usual_policy }
    }
}

/// It follows the [`Doorstep`] in a file that both processes map. Each word is a loan, or zero.
pub struct LoanBook(MmapRaw);

impl LoanBook {
    pub const WORDS: usize = 4096;

    pub fn open(file: &File) -> io::Result<Self> {
        let [offset, length] = [Doorstep::WORDS, Self::WORDS].map(|it| it * size_of::<u64>());
        Ok(Self(MmapOptions::new().offset(offset as u64).len(length).map_raw(file)?))
    }

    /// Call before the loan is given. Returns its line, unless the book is full or closed.
    pub fn enter(&self, loan: Loan) -> Option<usize> {
        let take = |line: &AtomicU64| line.compare_exchange(0, loan.to_word(), SeqCst, SeqCst);
        self.lines().iter().position(|line| take(line).is_ok())
    }

    pub fn strike_out(&self, line: usize) {
        let strike = |word| (word != CLOSED).then_some(0);
        let _is_closed = self.lines()[line].fetch_update(SeqCst, SeqCst, strike);
    }

    /// Returns the loans that are out. Once the book is closed, no more can be entered.
    pub fn review(&self, closes: bool) -> impl Iterator<Item = Loan> {
        let read = move |line: &AtomicU64| match closes {
            true => line.swap(CLOSED, SeqCst),
            false => line.load(SeqCst),
        };
        let words = self.lines().iter().map(read);
        words.filter(|word| ![0, CLOSED].contains(word)).map(Loan::from_word)
    }

    #[expect(unsafe_code, reason = "shared memory has no safe interface")]
    fn lines(&self) -> &[AtomicU64] {
        // SAFETY: the mapping begins at a whole word, is this long, and lives as long as `self`.
        // Both processes touch it only through these atomics.
        unsafe { std::slice::from_raw_parts(self.0.as_ptr().cast(), Self::WORDS) }
    }
}
