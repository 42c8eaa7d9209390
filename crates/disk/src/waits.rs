//! How long things have taken, by powers of two.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

const SHORTEST_NANOSECONDS: u64 = 125_000;
/// The last bound is 4.096 s, and one more count has all that took longer.
const COUNTS: usize = 17;

#[derive(Clone, Copy, Debug, Default)]
pub struct Waits<Count = u64> {
    /// Of those that took no longer than each of the [bounds](Waits::bounds), and longer than the one before.
    pub counts: [Count; COUNTS],
    pub nanoseconds: Count,
}

impl Waits {
    pub fn bounds() -> impl Iterator<Item = Duration> {
        (0..COUNTS - 1).map(|index| Duration::from_nanos(SHORTEST_NANOSECONDS << index))
    }

    pub fn sum<'a>(all: impl IntoIterator<Item = &'a Waits<AtomicU64>>) -> Self {
        all.into_iter().fold(Self::default(), |sum, next| Self {
            counts: std::array::from_fn(|at| sum.counts[at] + next.counts[at].load(Relaxed)),
            nanoseconds: sum.nanoseconds + next.nanoseconds.load(Relaxed),
        })
    }
}

impl Waits<AtomicU64> {
    pub fn note(&self, wait: Duration) {
        let nanoseconds = wait.as_nanos() as u64;
        let index = nanoseconds.div_ceil(SHORTEST_NANOSECONDS).next_power_of_two().ilog2();
        self.counts[(index as usize).min(COUNTS - 1)].fetch_add(1, Relaxed);
        self.nanoseconds.fetch_add(nanoseconds, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wait_counts_under_the_first_bound_that_it_does_not_pass() {
        let waits = Waits::<AtomicU64>::default();
        waits.note(Duration::ZERO);
        for bound in Waits::bounds() {
            waits.note(bound);
            waits.note(bound + Duration::from_nanos(1));
        }
        waits.note(Duration::from_secs(3600));
        assert_eq!(Waits::sum([&waits, &waits]).counts, [4; COUNTS]);
    }
}
