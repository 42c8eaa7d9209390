//! Finding out whether the threads that we answered have taken their answers in.
//!
//! The kernel installs a reply, and starts its timeout, only when the calling thread next runs.
//! An invalidation that comes before that is lost, and on a busy machine no fixed delay is both
//! short and safe. So a recall waits until each recent caller has provably run: it has sent another
//! request, gone to sleep, or used the processor.

use std::cell::Cell;
use std::time::Duration;

use glockworks_runtime::{Instant, now};

use crate::blocking;

/// A thread that was woken is taken to have run by now, whatever it looks like.
pub const LONGEST_RECEIPT: Duration = Duration::from_secs(1);
/// The allowance for a caller in a process namespace that we cannot see into.
const UNSEEN_RECEIPT: Duration = Duration::from_millis(50);
const UNSEEN_THREAD: u32 = 0;
const THREADS_REMEMBERED: usize = 2048;

#[derive(Clone, Copy)]
pub struct Caller {
    pub thread: u32,
    /// Taking in the answer can make it wait for a page, so being blocked proves nothing.
    pub may_block: bool,
}

/// When threads last sent a request. A collision only costs a look at the thread.
pub struct LastRequests(Box<[Cell<(u32, Instant)>]>);

impl Default for LastRequests {
    fn default() -> Self {
        Self(vec![Cell::default(); THREADS_REMEMBERED].into())
    }
}

impl LastRequests {
    pub fn note(&self, thread: u32) {
        self.0[thread as usize % THREADS_REMEMBERED].set((thread, now()));
    }

    fn came_after(&self, thread: u32, answered: Instant) -> bool {
        let (known, asked) = self.0[thread as usize % THREADS_REMEMBERED].get();
        thread != UNSEEN_THREAD && known == thread && asked > answered
    }
}

#[derive(Default)]
pub struct Callers(Vec<(Caller, Instant)>);

impl Callers {
    pub fn note(&mut self, caller: Caller, now: Instant) {
        self.0.retain(|(other, answered)| {
            other.thread != caller.thread && now - *answered < LONGEST_RECEIPT
        });
        self.0.push((caller, now));
    }

    pub async fn await_receipt(mut self, requests: &LastRequests) {
        self.0.retain(|&(caller, answered)| {
            answered.elapsed() < LONGEST_RECEIPT && !requests.came_after(caller.thread, answered)
        });
        if !self.0.is_empty() {
            blocking::start(move || self.watch()).await;
        }
    }

    fn watch(self) {
        let mut unsure: Vec<_> = self.0.into_iter().map(|caller| (caller, None)).collect();
        let mut pause = Duration::from_micros(100);
        loop {
            unsure.retain_mut(|((caller, answered), first_ticks)| {
                if caller.thread == UNSEEN_THREAD {
                    return answered.elapsed() < UNSEEN_RECEIPT;
                }
                // The count is rounded, so only its second step shows that time was really spent.
                caller.busy_ticks().is_some_and(|ticks| {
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

impl Caller {
    /// The processor time of a thread that may still be inside the call, or `None` if it has ended
    /// or waits for something else.
    fn busy_ticks(self) -> Option<u64> {
        let status = std::fs::read(format!("/proc/{0}/task/{0}/stat", self.thread)).ok()?;
        let after_name = status.rsplit(|&byte| byte == b')').next()?;
        let mut fields = std::str::from_utf8(after_name).ok()?.split_ascii_whitespace();
        let state = fields.next()?;
        if state != "R" && !(state == "D" && self.may_block) {
            return None;
        }
        fields.skip(10).take(2).map(|ticks| ticks.parse::<u64>().ok()).sum()
    }
}
