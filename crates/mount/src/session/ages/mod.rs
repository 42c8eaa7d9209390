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

/// A call that is still blocked at this age was never queued behind us.
const PROMISED: Duration = Duration::from_secs(30);
/// One failure costs a request less than this. So a longer wait shows that the cluster is in
/// trouble, which no user can feign.
const TROUBLE: Duration = Duration::from_secs(11);
/// An age can be too high by this much.
const CENSUS_INTERVAL: Duration = Duration::from_secs(3);
/// While a call that we cannot fail is about to break the promise.
const URGENT_CENSUS_INTERVAL: Duration = Duration::from_millis(750);
/// Any user can make a thread look queued and overdue. So while the cluster is not in trouble, no call
/// is failed for another's sake until it has waited this long itself, or has been seen in a queue.
const LEAST_WAIT: Duration = Duration::from_secs(1);

/// One request of a system call.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Step {
    pub thread: u32,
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
    last_census: Instant,
    /// The threads that it found in an uninterruptible sleep, as in a queue for a kernel lock.
    blocked: FxHashMap<u32, Blocked>,
    /// Those that only the census before found so. Their requests may be on the way to us.
    released: FxHashMap<u32, (Blocked, Option<Thread>)>,
    /// The blocked threads that we have heard from, and those whose faults will read again.
    queued: Vec<u32>,
    /// When each call began that is nearly out of time and has been overtaken, and when it last was.
    overtaken: Vec<(u32, Instant, Instant)>,
    /// When a request last showed [`TROUBLE`].
    last_trouble: Option<Instant>,
}

#[derive(Clone, Copy)]
struct Blocked {
    /// It was not blocked before this.
    since: Instant,
    sleeps: u64,
    /// The latest census that found it to have woken, and gone back to sleep.
    stirred: Option<Instant>,
}

#[derive(Default)]
struct Thread {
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

    /// A fault must lock its page again for each try, and younger ones can get there first.
    fn will_read_again(&self, step: Step, now: Instant) -> bool {
        let is_same = |failed: Step| Step { thread: step.thread, ..failed } == step;
        self.unanswered == 0
            && self.failed_read().is_some_and(is_same)
            && now - self.began < PROMISED
    }

    /// Within one queue, only a call that was under way when it fell silent can be ahead of it.
    fn may_be_behind(&self, began: Instant) -> bool {
        self.unanswered == 0 && !self.steps.is_empty() && began <= self.last_heard + HANDOVER
    }

    /// For a thread in a queue. The kernel does not say which lock it wants, but that is nearly
    /// always the lock of something that it has just asked about. If it stays queued we must end
    /// the other suspects too. Then only the time that we have seen it wait counts, and no guesses.
    fn is_overdue_behind(&self, inode: u64, now: Instant) -> bool {
        let is_likely = self.steps.iter().rev().take(2).any(|(step, ..)| step.inode == inode);
        now - self.began >= Deadline::LIMIT
            && (is_likely || self.seen_waiting(now) >= Deadline::LIMIT + BENEFIT_OF_THE_DOUBT)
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
            let since = blocked.map(|it| it.since).filter(|&it| self.last_trouble >= Some(it));
            let began = ahead.map_or(came, |(_, began)| since.unwrap_or(began));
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
        self.overtaken.retain(|&(other, ..)| other != id);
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

    pub fn answered(&mut self, step: Step, now: Instant, ran_out: bool) {
        let Some(thread) = self.threads.get_mut(&step.thread) else { return };
        let came = std::mem::replace(&mut thread.last_heard, now);
        thread.unanswered = thread.unanswered.saturating_sub(1);
        let began = thread.began;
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
        if thread.failed_read().is_some() {
            self.queued.push(step.thread);
        }
        self.depart(began, now);
    }

    /// Call often for the request that has waited longest.
    pub fn still_waits(&mut self, came: Instant, now: Instant) {
        if now - came >= TROUBLE {
            self.last_trouble = Some(now);
        }
    }

    /// A request has ended, and so the next in a kernel queue may come. Its call began at `began`.
    pub fn depart(&mut self, began: Instant, now: Instant) {
        let is_older =
            |&(ended, other): &(Instant, Instant)| now - ended <= HANDOVER / 2 && other < began;
        self.departed = self.departed.filter(is_older).or(Some((now, began)));
    }

    /// Takes in a census that began at `taken`: each blocked thread, and how often it has ever slept.
    pub fn count(&mut self, found: impl IntoIterator<Item = (u32, u64)>, taken: Instant) {
        // A census that comes late must not make those whom it finds look old.
        let longest_gap = CENSUS_INTERVAL + HANDOVER;
        let last_census = std::mem::replace(&mut self.last_census, taken).max(taken - longest_gap);
        let before = std::mem::take(&mut self.blocked);
        for (id, sleeps) in found {
            let earlier = before.get(&id);
            let has_stayed = earlier.filter(|earlier| sleeps <= earlier.sleeps + MOST_SLEEPS);
            if earlier.is_some() && has_stayed.is_none() {
                self.forget_if_silent(id, taken);
            }
            let since = has_stayed.map_or(last_census, |earlier| earlier.since);
            let stirred =
                has_stayed.and_then(|it| (it.sleeps != sleeps).then_some(taken).or(it.stirred));
            self.blocked.insert(id, Blocked { since, sleeps, stirred });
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
        let overtaken = self.blocked.iter().filter_map(|(id, blocked)| {
            let known = self.threads.get(id);
            let in_a_call = known.filter(|it| !it.steps.is_empty());
            let began = in_a_call.map_or(blocked.since, |it| it.began);
            let stirred = blocked.stirred.max(in_a_call.map(|it| it.last_heard))?;
            let is_old = (Deadline::LIMIT - CENSUS_INTERVAL..PROMISED).contains(&(taken - began));
            (is_old && known.is_none_or(|it| it.unanswered == 0)).then_some((*id, began, stirred))
        });
        self.overtaken = overtaken.collect();
    }

    fn forget_if_silent(&mut self, id: u32, now: Instant) -> Option<Thread> {
        let is_silent = |it: &Thread| it.unanswered == 0 && now - it.last_heard >= HANDOVER;
        self.threads.get(&id).filter(|thread| is_silent(thread))?;
        self.threads.remove(&id)
    }

    /// It is needed even while no request is old. A new call can be taken for as old as the last
    /// census, and any user can keep the ages followed with requests that are only a little slow.
    pub fn needs_a_census(&self, now: Instant) -> bool {
        let is_late = |began| {
            self.last_trouble >= Some(began) && (Deadline::LIMIT..PROMISED).contains(&(now - began))
        };
        let is_unseen = |it: &&Thread| it.unanswered == 0 && !it.steps.is_empty();
        let mut unseen = self.threads.values().filter(is_unseen).map(|it| it.began);
        let is_urgent = unseen.any(is_late) || self.blocked.values().any(|it| is_late(it.since));
        now - self.last_census >= CENSUS_INTERVAL
            || is_urgent && now - self.last_census >= URGENT_CENSUS_INTERVAL
    }

    /// Whether a call that is out of time is queued in the kernel behind this request.
    pub fn is_in_the_way(&self, step: Step, now: Instant) -> bool {
        let Some(holder) = self.threads.get(&step.thread) else { return false };
        let is_in_trouble = self.last_trouble.is_some_and(|last| now - last < PROMISED);
        if !(is_in_trouble || holder.has_queued || holder.seen_waiting(now) >= LEAST_WAIT) {
            return false;
        }
        let mut queued = self.queued.iter().filter_map(|id| self.threads.get(id));
        queued.any(|it| {
            let waits_for_the_page = it.dropping_pages.is_some_and(|(inode, began)| {
                (step.operation, step.inode) == (opcode::READ, inode)
                    && (Deadline::LIMIT..PROMISED).contains(&(now - began))
                    && self.last_trouble >= Some(began)
            });
            waits_for_the_page
                || it.will_read_again(step, now)
                || it.may_be_behind(holder.began) && it.is_overdue_behind(step.inode, now)
        }) || self.may_have_overtaken(holder.began, now)
    }

    /// A call that needs several locks, or a page's, can end up behind any younger one, and may
    /// never have sent us a request. Any program can look like that, so this guess is the last
    /// resort, and is made only when the cluster has been in trouble during that call.
    fn may_have_overtaken(&self, holder_began: Instant, now: Instant) -> bool {
        self.overtaken.iter().any(|&(_, began, stirred)| {
            now - began >= Deadline::LIMIT + BENEFIT_OF_THE_DOUBT
                && holder_began <= stirred + CENSUS_INTERVAL
                && self.last_trouble >= Some(began)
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
