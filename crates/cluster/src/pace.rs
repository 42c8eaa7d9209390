//! Grades a member's path to the disk by how long its lease takes to renew.
//!
//! A path can be slow in ways that no link's reading shows, and a SAN has no readings at all. A
//! member whose renewals all come too late has no lease, and so cannot give up its locks. But the
//! disk may be as slow for everyone. So this only grades, and the masters compare the members. Doubt
//! begins far below lateness, so that nobody stands out on a disk that is near the limit for all.

use std::time::Duration;

use glockworks_runtime::Instant;

use crate::gauge::Grade;
use crate::timing::RENEWALS_PER_LEASE;

/// One late renewal is a stall, and silence has rules of its own.
const LATE_RENEWALS_OF_A_BAD_PATH: u32 = 2;
/// If its handle has moved this much meanwhile, a renewal was queued behind the member's own data.
const BACKLOG_BYTES: u64 = 1 << 20;

/// The time, and the bytes that the lease's handle has moved by then.
#[derive(Clone, Copy)]
pub struct Moment {
    pub at: Instant,
    pub bytes_moved: u64,
}

pub struct Pace {
    lease: Duration,
    open_since: Option<Moment>,
    /// Of the renewals that have ended.
    last_was_slow: bool,
    late_in_a_row: u32,
}

impl Pace {
    /// A path is in doubt until it has carried a renewal promptly, so a slow one is not let in.
    pub fn new(lease: Duration) -> Self {
        Self { lease, open_since: None, last_was_slow: true, late_in_a_row: 0 }
    }

    pub fn begin_renewal(&mut self, now: Moment) {
        self.open_since = Some(now);
    }

    pub fn end_renewal(&mut self, now: Moment) {
        self.last_was_slow = self.is_slow(now);
        self.late_in_a_row = if self.is_late(now) { self.late_in_a_row + 1 } else { 0 };
        self.open_since = None;
    }

    pub fn grade(&self, now: Moment) -> Grade {
        if self.late_in_a_row + u32::from(self.is_late(now)) >= LATE_RENEWALS_OF_A_BAD_PATH {
            Grade::Bad
        } else if self.last_was_slow || self.is_slow(now) {
            Grade::Doubtful
        } else {
            Grade::Good
        }
    }

    pub fn open_for(&self, now: Moment) -> Duration {
        self.open_since.map_or(Duration::ZERO, |began| now.at - began.at)
    }

    /// Whether the open renewal is holding up the next.
    fn is_slow(&self, now: Moment) -> bool {
        self.open_for(now) >= self.lease / RENEWALS_PER_LEASE
    }

    /// Whether the open renewal is so slow that the lease would lapse between two like it.
    fn is_late(&self, now: Moment) -> bool {
        self.open_since.is_some_and(|began| {
            now.at - began.at >= self.lease / 2
                && now.bytes_moved - began.bytes_moved < BACKLOG_BYTES
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::timing::LEASE;

    /// The grade after each of a series of renewals, while each of which `bytes` were moved.
    fn grades<const N: usize>(milliseconds: [u64; N], bytes: u64) -> [Grade; N] {
        let mut pace = Pace::new(LEASE);
        let mut now = Moment { at: Instant::ORIGIN, bytes_moved: 0 };
        milliseconds.map(|took| {
            pace.begin_renewal(now);
            now.at = now.at + Duration::from_millis(took);
            now.bytes_moved += bytes;
            pace.end_renewal(now);
            pace.grade(now)
        })
    }

    #[test]
    fn a_path_is_bad_only_while_one_renewal_after_another_is_late() {
        use Grade::{Bad, Doubtful, Good};
        assert_eq!(grades([10, 9_000, 10], 512), [Good, Doubtful, Good]);
        assert_eq!(grades([950; 3], 512), [Doubtful; 3]);
        assert_eq!(grades([1_050, 1_050, 950, 10], 512), [Doubtful, Bad, Doubtful, Good]);
    }

    #[test]
    fn waiting_behind_the_members_own_data_is_not_held_against_its_path() {
        assert_eq!(grades([3_000; 3], 8 << 20), [Grade::Doubtful; 3]);
    }
}
