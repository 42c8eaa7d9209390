//! One clock for the whole record. On one machine, `CLOCK_MONOTONIC` orders all the processes'
//! events, and the wall-clock jumps that the audit injects do not disturb it.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use anyhow::{Result, ensure};
use nix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

pub type Nanos = u64;

pub const MILLISECOND: Nanos = 1_000_000;
pub const SECOND: Nanos = 1_000 * MILLISECOND;

pub fn now() -> Nanos {
    let time = clock_gettime(ClockId::CLOCK_MONOTONIC).expect("Linux has a monotonic clock");
    Duration::from(time).as_nanos() as Nanos
}

pub fn seconds(length: Nanos) -> f64 {
    length as f64 / SECOND as f64
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Span {
    pub from: Nanos,
    pub to: Nanos,
}

impl Span {
    pub fn new(from: Nanos, to: Nanos) -> Self {
        Self { from, to }
    }

    pub fn length(self) -> Nanos {
        self.to.saturating_sub(self.from)
    }

    pub fn overlaps(self, other: Self) -> bool {
        self.from <= other.to && other.from <= self.to
    }

    pub fn common(self, other: Self) -> Option<Self> {
        self.overlaps(other).then(|| Self::new(self.from.max(other.from), self.to.min(other.to)))
    }

    pub fn extended(self, by: Nanos) -> Self {
        Self::new(self.from, self.to.saturating_add(by))
    }

    /// The parts of this span that none of `holes` covers.
    pub fn without(self, holes: impl IntoIterator<Item = Self>) -> Vec<Self> {
        let mut holes: Vec<_> = holes.into_iter().filter_map(|hole| hole.common(self)).collect();
        holes.sort();
        holes.push(Self::new(self.to, self.to));
        let mut parts = Vec::new();
        let mut from = self.from;
        for hole in holes {
            if hole.from > from {
                parts.push(Self::new(from, hole.from));
            }
            from = from.max(hole.to);
        }
        parts
    }
}

static INTERRUPTED: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);

/// Makes a signal fail the next [`pause`], so that a run unwinds and removes what it set up.
pub fn catch_interrupts() -> Result<()> {
    for signal in [SIGINT, SIGTERM, SIGHUP] {
        signal_hook::flag::register(signal, Arc::clone(&INTERRUPTED))?;
    }
    Ok(())
}

pub fn interrupted() -> bool {
    INTERRUPTED.load(Ordering::Relaxed)
}

pub fn pause(length: Nanos) -> Result<()> {
    wait_until(length, || false).map(drop)
}

/// Polls `done` for at most `limit`, and says whether it came true.
pub fn wait_until(limit: Nanos, mut done: impl FnMut() -> bool) -> Result<bool> {
    let deadline = now() + limit;
    loop {
        ensure!(!interrupted(), "interrupted");
        if done() {
            return Ok(true);
        }
        match deadline.saturating_sub(now()) {
            0 => return Ok(false),
            left => std::thread::sleep(Duration::from_nanos(left.min(5 * MILLISECOND))),
        }
    }
}
