//! Counting requests. Each event loop has a meter to itself, so counting shares no cache line.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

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
    /// Requests that the store's own disk failed, or had no room for.
    pub failures: Count,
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
            failures: sum(|it| &it.failures),
        }
    }
}

impl Meter {
    pub fn begin(&self) {
        add(&self.0.begun, 1);
    }

    pub fn end(&self, request: &Request, code: u32) {
        let traffic = &self.0;
        let (count, bytes) = match request.command {
            command::READ => (&traffic.reads, Some(&traffic.read_bytes)),
            command::WRITE => (&traffic.writes, Some(&traffic.written_bytes)),
            command::FLUSH => (&traffic.flushes, None),
            command::PREEMPT => (&traffic.preempts, None),
            _ => (&traffic.others, None),
        };
        add(count, 1);
        match (code, bytes) {
            (0, Some(bytes)) => add(bytes, request.length.into()),
            (error::IO | error::NO_SPACE, _) => add(&traffic.failures, 1),
            _ => {}
        }
    }
}

/// With one writer, no locked instruction is needed.
fn add(counter: &AtomicU64, amount: u64) {
    counter.store(counter.load(Relaxed) + amount, Relaxed);
}
