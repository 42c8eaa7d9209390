//! When each thread's system call began, which the kernel never says.
//!
//! A system call is several requests, and before each it can queue for a kernel lock, out of our
//! sight. So each thread has a time that its present call cannot be older than, and evidence moves
//! that time forward: an answer that ends a call, more requests than one call makes, a silence that
//! no queue explains, or a census that finds the thread in no queue.

use std::collections::VecDeque;
use std::time::Duration;

use glockworks_fs::interface::Deadline;
use glockworks_runtime::Instant;
use rustc_hash::FxHashMap;

use crate::kernel::abi::opcode;

/// A rename within a directory asks for its attributes four times, and looks up in it as often.
const MOST_REPEATS: usize = 4;
/// Each of its two paths may go through the same name.
const MOST_LOOKUPS_OF_A_NAME: usize = 2;
const MOST_REQUESTS: usize = 32;
/// A thread that queues for a lock sleeps a few times. One that sleeps more is making other calls.
const MOST_SLEEPS: u64 = 32;
/// How long the next in a kernel queue may take to reach us, once the call ahead has its answer.
const HANDOVER: Duration = Duration::from_millis(500);
/// How long an overdue call stays in its queue before we doubt which lock it is queued for.
const BENEFIT_OF_THE_DOUBT: Duration = Duration::from_secs(2);

/// One request of a system call.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Step {
    pub thread: u32,
    pub operation: u32,
    pub inode: u64,
    /// A hash of the name that it looks up.
    pub name: u64,
}

pub struct Ages {
    threads: FxHashMap<u32, Thread>,
    /// When the latest request ended that a queue may have formed behind, and when its call began.
    departed: Option<(Instant, Instant)>,
    last_census: Instant,
    /// The threads that it found in an uninterruptible sleep, as in a queue for a kernel lock.
    blocked: FxHashMap<u32, Blocked>,
    /// Those of them that are in the middle of a call.
    queued: Vec<u32>,
}

#[derive(Clone, Copy)]
struct Blocked {
    /// It was not blocked before this.
    since: Instant,
    sleeps: u64,
}

#[derive(Default)]
struct Thread {
    began: Instant,
    /// The present call's requests so far, with when each came and when it was answered.
    steps: VecDeque<(Step, Instant, Instant)>,
    /// It was told `ESTALE`, so the kernel goes through the call a second time.
    starts_over: bool,
    goes_on: bool,
    /// How many requests of the present call have run out of time.
    failures: usize,
    unanswered: u32,
    last_heard: Instant,
}

impl Thread {
    fn begin_no_sooner_than(&mut self, time: Instant) {
        self.began = self.began.max(time);
        self.steps.retain(|&(_, _, answered)| answered > time);
        (self.starts_over, self.failures) = (false, 0);
    }

    /// The answer to the latest of its requests that are too many to be part of one call.
    fn end_of_earlier_calls(&self, last: Step) -> Option<Instant> {
        let rounds = 1 + usize::from(self.starts_over);
        let one_too_many = |most: usize, counts: &dyn Fn(Step) -> bool| {
            let counted = self.steps.iter().rev().filter(|&&(other, ..)| counts(other));
            counted.map(|&(_, _, answered)| answered).nth(most * rounds)
        };
        let is_lookup = last.operation == opcode::LOOKUP;
        let ends = [
            one_too_many(MOST_LOOKUPS_OF_A_NAME, &|other| is_lookup && other == last),
            one_too_many(MOST_REPEATS, &|other| Step { name: last.name, ..other } == last),
            one_too_many(MOST_REQUESTS, &|_| true),
        ];
        ends.into_iter().flatten().max()
    }

    /// Queues are fair, so only a call that was under way when it fell silent can be ahead of it.
    fn may_be_behind(&self, began: Instant) -> bool {
        self.unanswered == 0 && began <= self.last_heard + HANDOVER
    }

    /// For a thread in a queue. The kernel does not say which lock it wants, but that is nearly
    /// always the lock of something that it has just asked about. If it stays queued we must end
    /// the other suspects too. Then only the time that we have seen it wait counts, and no guesses.
    fn is_overdue_behind(&self, inode: u64, now: Instant) -> bool {
        let is_likely = self.steps.iter().rev().take(2).any(|(step, ..)| step.inode == inode);
        let waited: Duration = self.steps.iter().map(|&(_, came, answered)| answered - came).sum();
        now - self.began >= Deadline::LIMIT
            && (is_likely
                || waited + (now - self.last_heard) >= Deadline::LIMIT + BENEFIT_OF_THE_DOUBT)
    }
}

impl Ages {
    /// No call that is waiting began before `start`.
    pub fn new(start: Instant) -> Self {
        let (threads, blocked) = Default::default();
        Self { threads, departed: None, last_census: start, blocked, queued: Vec::new() }
    }

    /// For a request that left the kernel at `came`. Returns when its call began.
    pub fn asked(&mut self, id: u32, came: Instant) -> Instant {
        let blocked = self.blocked.remove(&id);
        let thread = self.threads.entry(id).or_insert_with(|| Thread {
            began: blocked.map_or(self.last_census, |blocked| blocked.since).min(came),
            ..Thread::default()
        });
        let ahead = self.departed.filter(|&(ended, _)| came - ended <= HANDOVER);
        let may_have_queued = ahead.is_some() || blocked.is_some();
        if thread.unanswered == 0 && thread.steps.is_empty() {
            // A new call may have been queueing, but only behind a call that is older still.
            thread.begin_no_sooner_than(ahead.map_or(came, |(_, began)| began.min(came)));
        } else if thread.unanswered == 0 && !may_have_queued && came - thread.last_heard > HANDOVER
        {
            thread.begin_no_sooner_than(came);
        }
        (thread.last_heard, thread.goes_on) = (came, false);
        thread.unanswered += 1;
        self.queued.retain(|&other| other != id);
        thread.began
    }

    /// For a request whose answer will be `ESTALE`.
    pub fn will_start_over(&mut self, thread: u32) {
        if let Some(thread) = self.threads.get_mut(&thread) {
            (thread.starts_over, thread.goes_on) = (true, true);
        }
    }

    pub fn answered(&mut self, step: Step, now: Instant, ran_out: bool) {
        let Some(thread) = self.threads.get_mut(&step.thread) else { return };
        let came = std::mem::replace(&mut thread.last_heard, now);
        thread.unanswered = thread.unanswered.saturating_sub(1);
        let began = thread.began;
        thread.steps.push_back((step, came, now));
        let ended = if ran_out {
            thread.failures += 1;
            (thread.failures >= tries(step.operation)).then_some(now)
        } else if thread.goes_on || may_be_followed(step.operation) {
            thread.end_of_earlier_calls(step)
        } else {
            Some(now)
        };
        if let Some(ended) = ended {
            thread.begin_no_sooner_than(ended);
        }
        self.depart(began, now);
    }

    /// A request has ended, and so the next in a kernel queue may come. Its call began at `began`.
    pub fn depart(&mut self, began: Instant, now: Instant) {
        let is_older =
            |&(ended, other): &(Instant, Instant)| now - ended <= HANDOVER / 2 && other < began;
        self.departed = self.departed.filter(is_older).or(Some((now, began)));
    }

    /// Takes in a census that began at `taken`: each blocked thread, and how often it has ever slept.
    pub fn count(&mut self, found: impl IntoIterator<Item = (u32, u64)>, taken: Instant) {
        let last_census = std::mem::replace(&mut self.last_census, taken);
        let before = std::mem::take(&mut self.blocked);
        for (id, sleeps) in found {
            let earlier = before.get(&id);
            let has_stayed = earlier.filter(|earlier| sleeps <= earlier.sleeps + MOST_SLEEPS);
            if earlier.is_some() && has_stayed.is_none() {
                self.forget_if_silent(id, taken);
            }
            let since = has_stayed.map_or(last_census, |earlier| earlier.since);
            self.blocked.insert(id, Blocked { since, sleeps });
        }
        self.queued.clear();
        for id in self.threads.keys().copied().collect::<Vec<_>>() {
            if !self.blocked.contains_key(&id) {
                self.forget_if_silent(id, taken);
            } else if !self.threads[&id].steps.is_empty() {
                self.queued.push(id);
            }
        }
    }

    /// Keeps the table small while there is no reason for a census. No queue is older than `time`.
    pub fn forget_before(&mut self, time: Instant) {
        if self.last_census < time {
            self.count([], time);
        }
    }

    fn forget_if_silent(&mut self, id: u32, now: Instant) {
        let is_silent = |it: &Thread| it.unanswered == 0 && now - it.last_heard >= HANDOVER;
        if self.threads.get(&id).is_some_and(is_silent) {
            self.threads.remove(&id);
        }
    }

    pub fn last_census(&self) -> Instant {
        self.last_census
    }

    /// Whether a call that is out of time is queued in the kernel behind this request.
    pub fn is_in_the_way(&self, step: Step, now: Instant) -> bool {
        self.threads.get(&step.thread).is_some_and(|holder| {
            self.queued_behind(holder.began).any(|it| it.is_overdue_behind(step.inode, now))
        })
    }

    /// When the oldest call began, of one that began at `ahead` and those that may be behind it.
    pub fn oldest(&self, ahead: Instant) -> Instant {
        self.queued_behind(ahead).map(|thread| thread.began).fold(ahead, Instant::min)
    }

    fn queued_behind(&self, began: Instant) -> impl Iterator<Item = &Thread> {
        let queued = self.queued.iter().filter_map(|id| self.threads.get(id));
        queued.filter(move |thread| thread.may_be_behind(began))
    }
}

/// Whether a request may be only a step of its system call. A fault reads again if it loses its page.
fn may_be_followed(operation: u32) -> bool {
    use opcode::{GETATTR, GETXATTR, LOOKUP, READ, READLINK};
    matches!(operation, LOOKUP | GETATTR | READLINK | GETXATTR | READ)
}

/// How many such requests of one call can fail before the program hears of it.
fn tries(operation: u32) -> usize {
    match operation {
        // A fault reads up to two windows around its page, and then the page alone, twice over.
        // Many programs catch the signal and fault once more before they die of it.
        opcode::READ => 12,
        // A cached name that cannot be confirmed is looked up afresh.
        opcode::LOOKUP => 2,
        // The kernel goes on with a truncate or a write though its question has failed.
        opcode::GETXATTR => 3,
        _ => 1,
    }
}

#[cfg(test)]
mod tests;
