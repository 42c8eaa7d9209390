//! Finding out whether the threads that we answered have taken their answers in.
//!
//! The kernel installs a reply, and starts its timeout, only when the calling thread next runs.
//! An invalidation that comes before that is lost, and on a busy machine no fixed delay is both
//! short and safe. So a recall watches the recent callers until each has provably run.

use std::time::Duration;

use glockworks_runtime::{Instant, now};

use crate::blocking;

/// A thread that was woken is taken to have run by now, whatever it looks like.
pub const LONGEST_RECEIPT: Duration = Duration::from_secs(1);
/// The allowance for a caller in a process namespace that we cannot see into.
const UNSEEN_RECEIPT: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Callers(Vec<(u32, Instant)>);

impl Callers {
    pub fn note(&mut self, thread: u32, now: Instant) {
        self.0.retain(|&(other, answered)| other != thread && now - answered < LONGEST_RECEIPT);
        self.0.push((thread, now));
    }

    pub async fn await_receipt(mut self) {
        self.0.retain(|(_, answered)| answered.elapsed() < LONGEST_RECEIPT);
        if !self.0.is_empty() {
            blocking::start(move || self.watch()).await;
        }
    }

    fn watch(self) {
        let mut unsure: Vec<_> = self.0.into_iter().map(|caller| (caller, None)).collect();
        let mut pause = Duration::from_micros(100);
        loop {
            unsure.retain_mut(|((thread, answered), first_ticks)| {
                if *thread == 0 {
                    return now() - *answered < UNSEEN_RECEIPT;
                }
                // The count is rounded, so only its second step shows that time was really spent.
                busy_ticks(*thread).is_some_and(|ticks| {
                    ticks < *first_ticks.get_or_insert(ticks) + 2
                        && answered.elapsed() < LONGEST_RECEIPT
                })
            });
            if unsure.is_empty() {
                return;
            }
            std::thread::sleep(pause);
            pause = (pause * 2).min(Duration::from_millis(4));
        }
    }
}

/// The processor time of a thread that may still be inside the call, or `None` if it has ended or
/// gone to sleep for something else.
fn busy_ticks(thread: u32) -> Option<u64> {
    let status = std::fs::read(format!("/proc/{thread}/task/{thread}/stat")).ok()?;
    let after_name = status.rsplit(|&byte| byte == b')').next()?;
    let mut fields = std::str::from_utf8(after_name).ok()?.split_ascii_whitespace();
    if !matches!(fields.next()?, "R" | "D") {
        return None;
    }
    fields.skip(10).take(2).map(|ticks| ticks.parse::<u64>().ok()).sum()
}
