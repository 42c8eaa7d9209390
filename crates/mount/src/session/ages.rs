//! How long each thread's system call has lasted, which the kernel never says.
//!
//! A system call is several requests, and between them it can queue for a kernel lock, out of our
//! sight. So each thread has a time that its present call cannot be older than, and evidence moves
//! that time forward: an answer that ends a call, more requests than one call makes, or a roll call
//! that finds the thread doing something else.

use std::collections::VecDeque;
use std::time::Duration;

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

/// A request that counts towards its thread's deadline.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Step {
    pub thread: u32,
    pub operation: u32,
    pub inode: u64,
    /// A hash of the name that it looks up.
    pub name: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum State {
    /// In an uninterruptible sleep, as it would be in a queue for a lock.
    Blocked,
    /// In a sleep that no call on a file includes.
    Resting,
    Other,
}

/// What a roll call saw of one thread.
#[derive(Clone, Copy)]
pub struct Sighting {
    pub state: State,
    /// How often it has ever gone to sleep.
    pub sleeps: u64,
    /// Time in its own code. The count is rounded, so only its second step proves anything.
    pub user_ticks: u64,
    pub born: Instant,
}

#[derive(Default)]
pub struct Ages {
    threads: FxHashMap<u32, Thread>,
    /// When the latest call ended that a queue may have formed behind, and when it began.
    departed: Option<(Instant, Instant)>,
}

#[derive(Default)]
struct Thread {
    began: Instant,
    /// The present call's requests so far, with when each was answered.
    steps: VecDeque<(Step, Instant)>,
    /// It was told `ESTALE`, so the kernel goes through the call a second time.
    starts_over: bool,
    goes_on: bool,
    unanswered: u32,
    last_heard: Instant,
    is_queued: bool,
    last_sighting: Option<(Instant, Sighting)>,
}

impl Thread {
    fn is_waiting(&self) -> bool {
        self.unanswered > 0 || self.is_queued
    }

    fn begin_no_sooner_than(&mut self, time: Instant) {
        self.began = self.began.max(time);
        self.steps.retain(|&(_, answered)| answered > time);
    }
}

impl Ages {
    /// Returns how long the call may have lasted.
    pub fn asked(&mut self, thread: u32, now: Instant) -> Duration {
        let thread = self.threads.entry(thread).or_insert_with(|| {
            // A stranger may have been queueing, but only behind a call that is older still.
            let ahead = self.departed.filter(|&(ended, _)| now - ended <= HANDOVER);
            Thread { began: ahead.map_or(now, |(_, began)| began), ..Thread::default() }
        });
        (thread.last_heard, thread.is_queued, thread.goes_on) = (now, false, false);
        thread.unanswered += 1;
        now - thread.began
    }

    /// For a request whose answer will be `ESTALE`.
    pub fn will_start_over(&mut self, thread: u32) {
        if let Some(thread) = self.threads.get_mut(&thread) {
            (thread.starts_over, thread.goes_on) = (true, true);
        }
    }

    pub fn answered(&mut self, step: Step, now: Instant) {
        let Some(thread) = self.threads.get_mut(&step.thread) else { return };
        (thread.unanswered, thread.last_heard) = (thread.unanswered.saturating_sub(1), now);
        let older = self
            .departed
            .filter(|&(ended, began)| now - ended <= HANDOVER / 2 && began < thread.began);
        self.departed = older.or(Some((now, thread.began)));
        if !(thread.goes_on || may_be_followed(step.operation)) {
            thread.starts_over = false;
            return thread.begin_no_sooner_than(now);
        }
        thread.steps.push_back((step, now));
        let rounds = 1 + usize::from(thread.starts_over);
        let one_too_many = |most: usize, counts: &dyn Fn(Step) -> bool| {
            let counted = thread.steps.iter().rev().filter(|&&(other, _)| counts(other));
            counted.map(|&(_, answered)| answered).nth(most * rounds)
        };
        let is_lookup = step.operation == opcode::LOOKUP;
        let of_earlier_calls = [
            one_too_many(MOST_LOOKUPS_OF_A_NAME, &|other| is_lookup && other == step),
            one_too_many(MOST_REPEATS, &|other| Step { name: step.name, ..other } == step),
            one_too_many(MOST_REQUESTS, &|_| true),
        ];
        if let Some(answered) = of_earlier_calls.into_iter().flatten().max() {
            thread.starts_over = false;
            thread.begin_no_sooner_than(answered);
        }
    }

    pub fn threads(&self) -> Vec<u32> {
        self.threads.keys().copied().collect()
    }

    /// The result of a roll call that began at `called`. No sighting means that the thread has ended.
    pub fn sighted(&mut self, id: u32, sighting: Option<Sighting>, called: Instant) {
        let Some(thread) = self.threads.get_mut(&id) else { return };
        let Some(sighting) = sighting else {
            if thread.unanswered == 0 {
                self.threads.remove(&id);
            }
            return;
        };
        thread.begin_no_sooner_than(sighting.born);
        let earlier = thread.last_sighting.replace((called, sighting));
        let was_silent_since = |time| thread.unanswered == 0 && thread.last_heard < time;
        let has_moved_on = earlier.filter(|&(time, earlier)| {
            sighting.user_ticks >= earlier.user_ticks + 2
                || was_silent_since(time) && sighting.sleeps > earlier.sleeps + MOST_SLEEPS
        });
        thread.is_queued =
            was_silent_since(called) && sighting.state == State::Blocked && has_moved_on.is_none();
        if sighting.state == State::Resting {
            thread.begin_no_sooner_than(called);
        } else if let Some((time, _)) = has_moved_on {
            thread.begin_no_sooner_than(time);
        }
    }

    /// No call that is known to be waiting began before this.
    pub fn oldest(&self) -> Option<Instant> {
        self.threads.values().filter(|thread| thread.is_waiting()).map(|it| it.began).min()
    }
}

/// Whether a request may be only a step of its system call. A fault reads again if it loses its page.
fn may_be_followed(operation: u32) -> bool {
    use opcode::{GETATTR, GETXATTR, LOOKUP, READ, READLINK};
    matches!(operation, LOOKUP | GETATTR | READLINK | GETXATTR | READ)
}

#[cfg(test)]
mod tests {
    use super::*;

    const DIRECTORY: u64 = 7;
    const WALK: [u32; 2] = [opcode::GETATTR, opcode::LOOKUP];

    fn at(seconds: u64) -> Instant {
        Instant::ORIGIN + Duration::from_secs(seconds)
    }

    /// Makes the requests one after another from `start`, each taking three seconds.
    fn request(ages: &mut Ages, thread: u32, start: u64, operations: &[u32]) {
        request_names(ages, thread, start, operations, u64::MAX);
    }

    fn request_names(ages: &mut Ages, thread: u32, start: u64, operations: &[u32], names: u64) {
        for (&operation, time) in operations.iter().zip((start..).step_by(3)) {
            ages.asked(thread, at(time));
            ages.answered(
                Step { thread, operation, inode: DIRECTORY, name: time % names },
                at(time + 3),
            );
        }
    }

    const QUEUED: Sighting =
        Sighting { state: State::Blocked, sleeps: 0, user_ticks: 0, born: Instant::ORIGIN };

    fn oldest_on_asking(mut ages: Ages, thread: u32, time: u64) -> Option<Instant> {
        ages.asked(thread, at(time));
        ages.oldest()
    }

    #[test]
    fn the_requests_of_one_call_add_up_and_those_of_a_loop_do_not() {
        for (walks, names, began) in [(4, u64::MAX, 100), (20, u64::MAX, 196), (4, 1, 112)] {
            let mut ages = Ages::default();
            request_names(&mut ages, 1, 100, &WALK.repeat(walks), names);
            assert_eq!(oldest_on_asking(ages, 1, 100 + 6 * walks as u64), Some(at(began)));
        }
    }

    #[test]
    fn an_open_ends_a_call_unless_the_kernel_must_start_over() {
        for (is_stale, began) in [(false, 109), (true, 100)] {
            let mut ages = Ages::default();
            request(&mut ages, 1, 100, &WALK);
            ages.asked(1, at(106));
            if is_stale {
                ages.will_start_over(1);
            }
            ages.answered(Step { thread: 1, operation: opcode::OPEN, inode: 8, name: 0 }, at(109));
            assert_eq!(oldest_on_asking(ages, 1, 109), Some(at(began)));
        }
    }

    #[test]
    fn time_in_a_kernel_queue_counts_and_time_spent_otherwise_does_not() {
        for (state, sleeps, user_ticks, began) in [
            (State::Blocked, 1, 0, 100),
            (State::Other, 0, 0, 100),
            (State::Blocked, 99, 0, 119),
            (State::Other, 0, 50, 119),
            (State::Resting, 0, 0, 120),
        ] {
            let mut ages = Ages::default();
            request(&mut ages, 1, 100, &WALK);
            for time in 107..=120 {
                let (sleeps, user_ticks) = (sleeps * time, user_ticks * time);
                ages.sighted(1, Some(Sighting { state, sleeps, user_ticks, ..QUEUED }), at(time));
            }
            assert_eq!(ages.oldest().is_some(), state == State::Blocked && began == 100);
            assert_eq!(oldest_on_asking(ages, 1, 121), Some(at(began)));
        }
    }

    #[test]
    fn a_stranger_is_as_old_as_the_call_that_it_follows_but_no_older_than_itself() {
        let after_a_call = || {
            let mut ages = Ages::default();
            request(&mut ages, 2, 100, &[opcode::LOOKUP, opcode::MKDIR]);
            ages
        };
        assert_eq!(oldest_on_asking(after_a_call(), 1, 107), Some(at(107)));
        let mut ages = after_a_call();
        ages.asked(1, at(106));
        assert_eq!(ages.oldest(), Some(at(100)));
        ages.sighted(1, Some(Sighting { born: at(105), ..QUEUED }), at(107));
        assert_eq!(ages.oldest(), Some(at(105)));
    }
}
