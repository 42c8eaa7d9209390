//! Logging refused connections, which anybody can make in any number.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use crate::NetError;

const PERIOD: Duration = Duration::from_secs(10);
/// Enough to show an operator what is wrong with a few members.
const MOST_LINES_IN_A_PERIOD: u32 = 10;

/// Each line says how many refusals have gone without one since the line before.
#[derive(Clone, Default)]
pub struct Refusals(Arc<Mutex<Tally>>);

#[derive(Default)]
struct Tally {
    period_began: Option<Instant>,
    lines: u32,
    unlogged: u64,
}

impl Refusals {
    pub fn log(&self, peer: SocketAddr, error: &NetError) {
        let line = self.0.lock().expect("nothing panics under this lock").count(Instant::now());
        match line {
            Some(0) => tracing::warn!(%peer, %error, "refused a connection"),
            Some(others) => {
                tracing::warn!(%peer, %error, others, "refused a connection, and others")
            }
            None => {}
        }
    }
}

impl Tally {
    /// If this refusal gets a line, returns how many that must account for besides.
    fn count(&mut self, now: Instant) -> Option<u64> {
        if self.period_began.is_none_or(|began| now - began >= PERIOD) {
            (self.period_began, self.lines) = (Some(now), 0);
        }
        if self.lines == MOST_LINES_IN_A_PERIOD {
            self.unlogged += 1;
            return None;
        }
        self.lines += 1;
        Some(std::mem::take(&mut self.unlogged))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_gets_a_few_lines_and_the_next_line_counts_the_rest() {
        let (mut tally, start) = (Tally::default(), Instant::now());
        assert_eq!((0..1000).filter_map(|_| tally.count(start)).count(), 10);
        assert_eq!(tally.count(start + PERIOD), Some(990));
    }
}
