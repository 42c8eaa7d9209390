//! When each thread's system call began, which the kernel never says.
//!
//! A system call is several requests, and before each it can queue for a kernel lock, out of our
//! sight. So each thread has a time that its present call cannot be older than, and evidence moves
//! that time forward: an answer that ends a call, more requests than one call makes, a silence that
//! no queue explains, or a census that finds the thread in no queue.

use std::collections::VecDeque;
use std::time::Duration;

use glockworks_fs::interface::Deadline;
use glockworks_fuse::abi::opcode;
use glockworks_machine::BlockedThread;
use glockworks_runtime::Instant;
use rustc_hash::{FxHashMap, FxHashSet};

/// A rename within a directory asks for its attributes four times, and looks up in it as often.
const MOST_REPEATS: usize = 4;
/// Each of its two paths may go through the same name.
const MOST_LOOKUPS_OF_A_NAME: usize = 2;
const MOST_REQUESTS: usize = 32;
/// A thread that queues for locks sleeps a few times in all. One that sleeps more is making other calls.
const MOST_SLEEPS: u64 = 32;
/// How long the next in a kernel queue may take to reach us, once the call ahead has its answer.
const HANDOVER: Duration = Duration::from_millis(500);
/// How long an overdue call stays in its queue before we doubt which lock it is queued for.
const BENEFIT_OF_THE_DOUBT: Duration = Duration::from_secs(2);
/// A thread that has been blocked for this long without a word to us was never queued behind us. Its
/// age proves no such thing, since that may include the calls that it made just before.
const PROMISED: Duration = Duration::from_secs(30);
/// An age can be too high by this much.
const CENSUS_INTERVAL: Duration = Duration::from_secs(3);

/// One request of a system call.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Step {
    pub thread: u32,
    pub user: u32,
    pub operation: u32,
    pub inode: u64,
    /// A hash of the name that it looks up, or the first page that it fills.
    pub name: u64,
}

#[derive(Default)]
pub struct Ages {
    threads: FxHashMap<u32, Thread>,
    /// When the latest request ended that a queue may have formed behind, and when its call began.
    departed: Option<(Instant, Instant)>,
    /// When the latest request of a call ended that was old enough for a census to have found its queue.
    old_call_departed: Option<Instant>,
    last_census: Instant,
    /// The threads that it found in an uninterruptible sleep, as in a queue for a kernel lock.
    blocked: FxHashMap<u32, Blocked>,
    /// Those that only the census before found so. Their requests may be on the way to us.
    released: FxHashMap<u32, (Blocked, Option<Thread>)>,
    /// The blocked threads that we have heard from, and the old ones that may want a page next.
    queued: Vec<u32>,
    /// As of the last review: when the oldest call began that may be queued in the kernel.
    oldest_queued: Option<Instant>,
    /// The same for each user, of those that may be behind younger calls, since they are not in their first queue.
    oldest_overtaken: FxHashMap<u32, Instant>,
    /// The user of each queued call that is out of time, and the inode that it last asked about.
    wanted_by_overdue_calls: FxHashSet<(u32, u64)>,
}

#[derive(Clone, Copy)]
struct Blocked {
    user: u32,
    /// It was not blocked before this.
    since: Instant,
    /// How often it had ever slept when it was first found.
    sleeps: u64,
    /// It has woken and gone back to sleep, as it does when it moves from one queue to another.
    has_stirred: bool,
    was_in_a_jam: bool,
}

#[derive(Default)]
struct Thread {
    user: u32,
    began: Instant,
    /// The present call's requests so far, with when each came and when it was answered.
    steps: VecDeque<(Step, Instant, Instant)>,
    /// It was told `ESTALE`, so the kernel goes through the call a second time.
    starts_over: bool,
    goes_on: bool,
    /// A census has found it blocked during the present call.
    has_queued: bool,
    /// How many requests of the present call have run out of time.
    failures: usize,
    /// The file, and when the call began, if the kernel ends that call by dropping the file's pages.
    dropping_pages: Option<(u64, Instant)>,
    unanswered: u32,
    last_asked: Instant,
    last_heard: Instant,
}

impl Thread {
    fn begin_no_sooner_than(&mut self, time: Instant) {
        self.began = self.began.max(time);
        self.steps.retain(|&(_, _, answered)| answered > time);
        (self.starts_over, self.has_queued, self.failures) = (false, false, 0);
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

    fn failed_read(&self) -> Option<Step> {
        let &(last, ..) = self.steps.back().filter(|_| self.failures > 0)?;
        (last.operation == opcode::READ).then_some(last)
    }

    /// When its call began, if that may be going on in the kernel, and the inode that it last asked about.
    fn unseen_call(&self) -> Option<(u64, Instant)> {
        let between_steps = self.steps.back().map(|&(step, ..)| (step.inode, self.began));
        self.dropping_pages.or(between_steps).filter(|_| self.unanswered == 0)
    }

    /// For a thread that is waiting now, in a queue or for an answer.
    fn seen_waiting(&self, now: Instant) -> Duration {
        let waited: Duration = self.steps.iter().map(|&(_, came, answered)| answered - came).sum();
        waited + (now - self.last_heard)
    }
}

impl Ages {
    /// No call that is waiting began before `start`.
    pub fn new(start: Instant) -> Self {
        Self { last_census: start, ..Self::default() }
    }

    /// For a request that left the kernel at `came`. Returns when its call began.
    pub fn asked(&mut self, id: u32, came: Instant) -> Instant {
        let released = self.released.remove(&id).filter(|_| came - self.last_census <= HANDOVER);
        let (released, known) = released.unzip();
        self.threads.extend(known.flatten().map(|thread| (id, thread)));
        let blocked = self.blocked.remove(&id).or(released);
        let thread = self.threads.entry(id).or_insert_with(|| Thread {
            began: blocked.map_or(self.last_census, |blocked| blocked.since).min(came),
            ..Thread::default()
        });
        let ahead = self.departed.filter(|&(ended, _)| came - ended <= HANDOVER);
        let may_have_queued = ahead.is_some() || blocked.is_some();
        if thread.unanswered == 0 && thread.steps.is_empty() {
            // A new call may have been queueing, but as a rule only behind one that is older still.
            let since = blocked.filter(|it| it.was_in_a_jam).map(|it| it.since);
            let began = since.or(ahead.map(|(_, began)| began)).unwrap_or(came);
            thread.begin_no_sooner_than(began.min(came));
        } else if thread.unanswered == 0 && !may_have_queued && came - thread.last_heard > HANDOVER
        {
            thread.begin_no_sooner_than(came);
        }
        (thread.last_heard, thread.goes_on, thread.dropping_pages) = (came, false, None);
        thread.last_asked = came;
        thread.has_queued |= blocked.is_some();
        thread.unanswered += 1;
        self.queued.retain(|&other| other != id);
        thread.began
    }

    /// Call before [`Self::asked`], for any request but a read.
    pub fn end_failed_fault(&mut self, thread: u32) {
        if let Some(thread) = self.threads.get_mut(&thread).filter(|it| it.failed_read().is_some())
        {
            // The read may have been a read ahead, and the thread in another call ever since.
            thread.begin_no_sooner_than(thread.last_asked);
        }
    }

    /// Call before [`Self::asked`]. All the time for which the thread was blocked then counts, even
    /// if the call ahead of it was younger.
    pub fn was_in_a_jam(&mut self, thread: u32) {
        let released = self.released.get_mut(&thread).map(|(blocked, _)| blocked);
        if let Some(blocked) = self.blocked.get_mut(&thread).or(released) {
            blocked.was_in_a_jam = true;
        }
    }

    /// For a request whose answer will be `ESTALE`.
    pub fn will_start_over(&mut self, thread: u32) {
        if let Some(thread) = self.threads.get_mut(&thread) {
            (thread.starts_over, thread.goes_on) = (true, true);
        }
    }

    /// For a request that would end most calls, but is only a step of this one.
    pub fn will_go_on(&mut self, thread: u32) {
        self.threads.entry(thread).and_modify(|thread| thread.goes_on = true);
    }

    /// For a request that has been given all the time again.
    pub fn begin_piece(&mut self, thread: u32, began: Instant) {
        self.threads.entry(thread).and_modify(|thread| thread.begin_no_sooner_than(began));
    }

    pub fn answered(&mut self, step: Step, now: Instant, ran_out: bool) {
        let Some(thread) = self.threads.get_mut(&step.thread) else { return };
        let came = std::mem::replace(&mut thread.last_heard, now);
        thread.unanswered = thread.unanswered.saturating_sub(1);
        let began = thread.began;
        thread.user = step.user;
        thread.steps.push_back((step, came, now));
        thread.dropping_pages = drops_pages(step.operation).then_some((step.inode, began));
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
        // The next census might come too late to find it waiting for a page.
        let wants_a_page = thread.failed_read().is_some() || thread.dropping_pages.is_some();
        if wants_a_page && now - began >= Deadline::LIMIT - CENSUS_INTERVAL {
            self.queued.push(step.thread);
        }
        self.depart(began, now);
    }

    /// A request has ended, and so the next in a kernel queue may come. Its call began at `began`.
    pub fn depart(&mut self, began: Instant, now: Instant) {
        let is_older =
            |&(ended, other): &(Instant, Instant)| now - ended <= HANDOVER / 2 && other < began;
        self.departed = self.departed.filter(is_older).or(Some((now, began)));
        if now - began >= CENSUS_INTERVAL {
            self.old_call_departed = Some(now);
        }
    }

    /// Takes in a census that began at `taken`.
    pub fn count(&mut self, found: impl IntoIterator<Item = BlockedThread>, taken: Instant) {
        // A census that comes late must not make those whom it finds look old.
        let longest_gap = CENSUS_INTERVAL + HANDOVER;
        let last_census = std::mem::replace(&mut self.last_census, taken).max(taken - longest_gap);
        let before = std::mem::take(&mut self.blocked);
        for BlockedThread { thread: id, user, sleeps, is_a_stranger } in found {
            let earlier = before.get(&id);
            let has_stayed = earlier.filter(|earlier| sleeps <= earlier.sleeps + MOST_SLEEPS);
            if earlier.is_some() && has_stayed.is_none() {
                self.forget_if_silent(id, taken);
            }
            let has_stirred =
                !is_a_stranger && has_stayed.is_some_and(|earlier| earlier.sleeps != sleeps);
            let (since, sleeps) =
                has_stayed.map_or((last_census, sleeps), |it| (it.since, it.sleeps));
            self.blocked
                .insert(id, Blocked { user, since, sleeps, has_stirred, was_in_a_jam: false });
        }
        let released = before.into_iter().filter(|(id, _)| !self.blocked.contains_key(id));
        let released = Vec::from_iter(released).into_iter();
        self.released =
            released.map(|(id, it)| (id, (it, self.forget_if_silent(id, taken)))).collect();
        self.queued.clear();
        for id in self.threads.keys().copied().collect::<Vec<_>>() {
            if !self.blocked.contains_key(&id) {
                self.forget_if_silent(id, taken);
            } else {
                self.queued.push(id);
            }
        }
    }

    fn forget_if_silent(&mut self, id: u32, now: Instant) -> Option<Thread> {
        let is_silent = |it: &Thread| it.unanswered == 0 && now - it.last_heard >= HANDOVER;
        self.threads.get(&id).filter(|thread| is_silent(thread))?;
        self.threads.remove(&id)
    }

    /// It is needed even while no request is old. A new call can be taken for as old as the last
    /// census, and any user can keep the ages followed with requests that are only a little slow.
    pub fn needs_a_census(&self, now: Instant) -> bool {
        let doubts = self.oldest_overtaken.keys().filter_map(|&user| self.end_of_doubt(user));
        // The supervisor asks only once how old the oldest call is, and may do so at any moment.
        // So it must soon be known who has left a queue without a word to us, and who has joined one.
        let emptied = self.oldest_queued.and(self.old_call_departed).map(|at| at + HANDOVER);
        let mut ends = doubts.chain(emptied);
        let may_have_queued = |it: &Thread| {
            it.unseen_call().is_some_and(|(_, began)| now - began >= CENSUS_INTERVAL)
                && it.last_heard > self.last_census - HANDOVER
                && now - it.last_heard >= HANDOVER
        };
        now - self.last_census >= CENSUS_INTERVAL
            || now - self.last_census >= 2 * HANDOVER && self.threads.values().any(may_have_queued)
            || ends.any(|end| self.last_census < end && end <= now)
    }

    /// If a census from this time on still finds the user's oldest overtaken call blocked, it is not where we thought.
    fn end_of_doubt(&self, user: u32) -> Option<Instant> {
        Some(*self.oldest_overtaken.get(&user)? + Deadline::LIMIT + BENEFIT_OF_THE_DOUBT)
    }

    /// Works out what the two questions below depend on. Call often.
    pub fn review_queues(&mut self, now: Instant) {
        let unseen_call = |id| self.threads.get(id)?.unseen_call();
        let is_elsewhere = |id| self.threads.get(id).map(|it| now - it.last_heard >= PROMISED);
        let overdue = self.queued.iter().filter_map(|id| {
            let (inode, began) = unseen_call(id)?;
            let is_overdue = now - began >= Deadline::LIMIT && is_elsewhere(id) == Some(false);
            is_overdue.then(|| (self.threads[id].user, inode))
        });
        self.wanted_by_overdue_calls = overdue.collect();
        self.oldest_queued = None;
        self.oldest_overtaken.clear();
        for (id, blocked) in &self.blocked {
            let known = unseen_call(id).map(|(_, began)| (began, true));
            let (began, has_moved) = known.unwrap_or((blocked.since, blocked.has_stirred));
            let is_elsewhere = known.and(is_elsewhere(id));
            if is_elsewhere.unwrap_or(now - began >= PROMISED + CENSUS_INTERVAL) {
                continue;
            }
            self.oldest_queued = Some(self.oldest_queued.unwrap_or(began).min(began));
            if has_moved {
                let oldest = self.oldest_overtaken.entry(blocked.user).or_insert(began);
                *oldest = began.min(*oldest);
            }
        }
    }

    /// Whether a census has found the request's thread blocked during its call.
    pub fn has_queued(&self, step: Step) -> bool {
        self.threads.get(&step.thread).is_some_and(|it| it.has_queued)
    }

    pub fn oldest_queued(&self) -> Option<Instant> {
        self.oldest_queued
    }

    /// Whether a call that is out of time may be queued behind this request. The kernel does not
    /// say which lock a thread wants, but that is nearly always the lock of what it has just asked
    /// about. If it stays queued, or has never asked, every call that is not quick is a suspect.
    ///
    /// Any program can pose as such a call, so only those of the request's own user count.
    pub fn may_hold_up_an_overdue_call(&self, step: Step, now: Instant) -> bool {
        let is_slow =
            |it: &Thread| it.has_queued || it.failures > 0 || it.seen_waiting(now) >= HANDOVER;
        self.wanted_by_overdue_calls.contains(&(step.user, step.inode))
            || self.end_of_doubt(step.user).is_some_and(|end| self.last_census >= end)
                && self.threads.get(&step.thread).is_some_and(is_slow)
    }
}

/// Whether a request may be only a step of its system call. A fault reads again if it loses its page.
fn may_be_followed(operation: u32) -> bool {
    use opcode::{GETATTR, GETXATTR, LOOKUP, READ, READLINK};
    matches!(operation, LOOKUP | GETATTR | READLINK | GETXATTR | READ)
}

/// Whether the kernel may wait for the file's pages after it has the answer.
fn drops_pages(operation: u32) -> bool {
    matches!(operation, opcode::SETATTR | opcode::WRITE | opcode::FALLOCATE | opcode::OPEN)
}

/// How many such requests of one call can fail before the program hears of it.
fn tries(operation: u32) -> usize {
    match operation {
        // A fault reads up to two windows around its page, and then the page alone, twice over.
        // Many programs catch the signal and fault once more before they die of it.
        opcode::READ => 12,
        // An `open` that cannot learn whether it may create a file goes on to look for one, and a
        // cached name that cannot be confirmed is looked up afresh.
        opcode::GETATTR => 2,
        opcode::LOOKUP => 3,
        // The kernel goes on with a truncate or a write though its question has failed.
        opcode::GETXATTR => 3,
        _ => 1,
    }
}

#[cfg(test)]
mod tests;
