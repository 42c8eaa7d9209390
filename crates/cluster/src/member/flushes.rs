//! Finds out whether a stall of flushes is the disk's, or this member's alone.
//!
//! A disk can answer reads and writes while every flush hangs. Then a late demote is nobody's fault,
//! and fencing would free nothing, since a replay needs a flush too. So a member that is kept waiting
//! sends a test flush, and reports if that stalls. The masters then have the others flush, and fence
//! it only if those go on succeeding.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use glockworks_runtime::{Instant, now, sleep, timeout};

use super::Life;
use crate::timing::PULSE;

/// A flush has stalled when this many later reads in a row have been answered promptly. One that
/// merely queues behind the member's data holds those up too.
const OVERTAKINGS_OF_A_STALL: u32 = 3;

#[derive(Default)]
pub struct Flushes {
    test_began: Cell<Option<Instant>>,
    overtakings: Cell<u32>,
    /// A master has asked for one, to compare with another member's stall.
    pub is_one_wanted: Cell<bool>,
    is_comparing: Cell<bool>,
    /// The count of renewals when the last of those began.
    renewals_covered: Cell<u64>,
    compared: Cell<u64>,
}

impl Flushes {
    pub fn test_open_for(&self) -> Duration {
        self.test_began.get().map_or(Duration::ZERO, Instant::elapsed)
    }

    pub fn has_stalled(&self) -> bool {
        self.overtakings.get() >= OVERTAKINGS_OF_A_STALL
    }

    pub fn is_comparing(&self) -> bool {
        self.is_comparing.get()
    }

    pub fn compared(&self) -> u64 {
        self.compared.get()
    }
}

impl Life {
    pub(super) fn test_flush(self: &Rc<Self>) {
        if self.flushes.test_began.get().is_none() {
            self.flushes.test_began.set(Some(now()));
            let (core, flush) = (Rc::clone(self), self.disk.flush());
            self.tasks.spawn(async move {
                // Only the time matters here. The lease's renewal meets any error too.
                tokio::select! {
                    biased;
                    _ = flush => {}
                    () = core.count_overtakings() => {}
                }
                core.flushes.test_began.set(None);
                core.flushes.overtakings.set(0);
            });
        }
    }

    async fn count_overtakings(&self) {
        let overtakings = &self.flushes.overtakings;
        loop {
            sleep(PULSE).await;
            let mut read = self.disk.read(0, self.disk.sector_bytes());
            if timeout(PULSE, &mut read).await.is_ok() {
                overtakings.update(|count| count + 1);
            } else {
                overtakings.set(0);
                let _ = read.await;
            }
        }
    }

    /// A store answers at once if a handle has written nothing new, even when its disk has stopped. So
    /// this flushes the lease's handle, and only after a further renewal has been written there.
    pub(super) fn flush_for_comparison(self: &Rc<Self>) {
        let (flushes, renewals) = (&self.flushes, self.lease.renewals());
        let has_written = self.slot().is_some() && renewals != flushes.renewals_covered.get();
        if has_written && flushes.is_one_wanted.take() && !flushes.is_comparing.replace(true) {
            flushes.renewals_covered.set(renewals);
            let (core, flush) = (Rc::clone(self), self.lease.disk.flush());
            self.tasks.spawn(async move {
                let has_succeeded = flush.await.is_ok();
                core.flushes.compared.update(|count| count + u64::from(has_succeeded));
                core.flushes.is_comparing.set(false);
            });
        }
    }
}
