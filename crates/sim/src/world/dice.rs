//! The one source of chance in a run.

use std::cell::Cell;
use std::ops::Range;
use std::time::Duration;

/// SplitMix64. It is spelled out because a pinned seed must outlive any library's upgrade.
pub struct Dice(Cell<u64>);

impl Dice {
    pub fn new(seed: u64) -> Self {
        Self(Cell::new(seed))
    }

    pub fn roll(&self) -> u64 {
        self.0.set(self.0.get().wrapping_add(0x9e37_79b9_7f4a_7c15));
        scramble(self.0.get())
    }

    /// Zero if `limit` is.
    pub fn below(&self, limit: u64) -> u64 {
        ((u128::from(self.roll()) * u128::from(limit)) >> 64) as u64
    }

    pub fn index(&self, length: usize) -> usize {
        self.below(length as u64) as usize
    }

    pub fn within(&self, range: Range<u64>) -> u64 {
        range.start + self.below(range.end - range.start)
    }

    pub fn one_in(&self, odds: u64) -> bool {
        self.below(odds) == 0
    }

    pub fn percent(&self, chance: u64) -> bool {
        self.below(100) < chance
    }

    pub fn pick<T: Clone>(&self, choices: &[T]) -> T {
        choices[self.index(choices.len())].clone()
    }

    /// Each order of magnitude is about as likely as any other, which suits sizes and delays:
    /// races need the small ones and timeouts the large ones.
    pub fn magnitude(&self, range: Range<u64>) -> u64 {
        let span = range.end - range.start;
        let bits = self.below(u64::from(u64::BITS - span.leading_zeros())) as u32;
        range.start + self.below((span >> bits).max(1))
    }

    pub fn duration(&self, range: Range<Duration>) -> Duration {
        let microseconds = range.start.as_micros() as u64..range.end.as_micros() as u64;
        Duration::from_micros(self.within(microseconds))
    }

    /// A [`Dice::magnitude`] of time.
    pub fn delay(&self, longest: Duration) -> Duration {
        Duration::from_micros(self.magnitude(0..longest.as_micros() as u64))
    }

    pub fn shuffle<T>(&self, items: &mut [T]) {
        for last in (1..items.len()).rev() {
            items.swap(last, self.index(last + 1));
        }
    }
}

pub(crate) fn scramble(mut value: u64) -> u64 {
    value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}
