//! Time as a judge should count it, and a timer that is cheap to move.

use std::cell::Cell;
use std::time::Duration;

use glockworks_runtime::{Instant, now, timeout};
use tokio::sync::Notify;

/// A clock that stands still while its process does. A process that was paused or starved has
/// heard nobody meanwhile, and must not hold that against them.
pub struct AttentiveClock {
    longest_step: Duration,
    read_at: Cell<Instant>,
    reading: Cell<Instant>,
    stalled_at: Cell<Option<Instant>>,
}

impl AttentiveClock {
    /// The owner promises to read it every `period`, so that any longer gap is a stall.
    pub fn new(period: Duration) -> Self {
        let start = now();
        let (read_at, reading, stalled_at) = (Cell::new(start), Cell::new(start), Cell::new(None));
        Self { longest_step: period * 5 / 4, read_at, reading, stalled_at }
    }

    pub fn now(&self) -> Instant {
        let real = now();
        let gap = real - self.read_at.replace(real);
        self.reading.set(self.reading.get() + gap.min(self.longest_step));
        if gap >= 2 * self.longest_step {
            self.stalled_at.set(Some(self.reading.get()));
        }
        self.reading.get()
    }

    /// Its first reading after the latest long stall.
    pub fn stalled_at(&self) -> Option<Instant> {
        self.stalled_at.get()
    }
}

/// Wakes one task for a state machine's next timeout. That timeout changes with almost every
/// message, so the task is disturbed only when it moves earlier.
#[derive(Default)]
pub struct Alarm {
    set_for: Cell<Option<Instant>>,
    moved: Notify,
}

impl Alarm {
    pub fn ring_by(&self, deadline: Option<Instant>) {
        if let Some(deadline) = deadline
            && self.set_for.get().is_none_or(|set_for| deadline < set_for)
        {
            self.set_for.set(Some(deadline));
            self.moved.notify_one();
        }
    }

    /// Returns at the earliest deadline given since it last returned, as `clock` tells the time.
    pub async fn rung(&self, clock: impl Fn() -> Instant) {
        loop {
            let Some(deadline) = self.set_for.get() else {
                self.moved.notified().await;
                continue;
            };
            // Sleeping even when it is overdue lets other tasks run between two rings.
            if timeout(deadline - clock(), self.moved.notified()).await.is_err() {
                self.set_for.set(None);
                return;
            }
        }
    }
}
