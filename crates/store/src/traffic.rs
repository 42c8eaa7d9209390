//! Counting requests. Each event loop has a meter to itself, so counting shares no cache line.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use glockworks_disk::Waits;

use super::MOST_EVENT_LOOPS;
use glockworks_disk::nbd::{Request, command, error};

/// Since the store started.
#[derive(Clone, Copy, Debug, Default)]
pub struct Traffic<Count = u64> {
    pub begun: Count,
    pub reads: Count,
    pub writes: Count,
    pub flushes: Count,
    pub preempts: Count,
    pub others: Count,
    pub read_bytes: Count,
    pub written_bytes: Count,
    /// One request to write may be for many places.
    pub written_places: Count,
    /// Requests that the store's own disk failed, or had no room for.
    pub failures: Count,
    /// From a request's last byte until its reply is ready.
    pub read_waits: Waits<Count>,
    pub write_waits: Waits<Count>,
}

impl Traffic {
    pub fn in_progress(&self) -> u64 {
        let ended = self.reads + self.writes + self.flushes + self.preempts + self.others;
        self.begun.saturating_sub(ended)
    }
}

#[derive(Default)]
pub struct Meters([Meter; MOST_EVENT_LOOPS]);

#[derive(Default)]
#[repr(align(128))]
pub struct Meter(Traffic<AtomicU64>);

impl Meters {
    pub fn of_loop(&self, index: usize) -> &Meter {
        &self.0[index]
    }

    pub fn total(&self) -> Traffic {
        let sum = |counter: fn(&Traffic<AtomicU64>) -> &AtomicU64| {
            self.0.iter().map(|meter| counter(&meter.0).load(Relaxed)).sum()
        };
        Traffic {
            begun: sum(|it| &it.begun),
            reads: sum(|it| &it.reads),
            writes: sum(|it| &it.writes),
            flushes: sum(|it| &it.flushes),
            preempts: sum(|it| &it.preempts),
            others: sum(|it| &it.others),
            read_bytes: sum(|it| &it.read_bytes),
            written_bytes: sum(|it| &it.written_bytes),
            written_places: sum(|it| &it.written_places),
            failures: sum(|it| &it.failures),
            read_waits: Waits::sum(self.0.iter().map(|it| &it.0.read_waits)),
            write_waits: Waits::sum(self.0.iter().map(|it| &it.0.write_waits)),
        }
    }
}

impl Meter {
    pub fn begin(&self) {
        add(&self.0.begun, 1);
    }

    pub fn end(&self, request: &Request, code: u32, wait: Duration) {
        let traffic = &self.0;
        let count = match request.command {
            command::READ => &traffic.reads,
            command::WRITE | command::WRITE_IN_STEPS => &traffic.writes,
            command::FLUSH => &traffic.flushes,
            command::PREEMPT => &traffic.preempts,
            _ => &traffic.others,
        };
        add(count, 1);
        match request.command {
            command::READ => traffic.read_waits.note(wait),
            command::WRITE | command::WRITE_IN_STEPS => traffic.write_waits.note(wait),
            _ => {}
        }
        match (code, request.command) {
            (0, command::READ) => add(&traffic.read_bytes, request.length.into()),
            (0, command::WRITE) => self.note_written(1, request.length.into()),
            (error::IO | error::NO_SPACE, _) => add(&traffic.failures, 1),
            _ => {}
        }
    }

    pub fn note_written(&self, places: u64, bytes: u64) {
        add(&self.0.written_places, places);
        add(&self.0.written_bytes, bytes);
    }
}

/// With one writer, no locked instruction is needed.
fn add(counter: &AtomicU64, amount: u64) {
    counter.store(counter.load(Relaxed) + amount, Relaxed);
}
