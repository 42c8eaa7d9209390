//! Giving each request the deadline of its whole system call.
//!
//! While requests are quick, each is simply given all the time that a call has. Once one is slow,
//! the mount follows the [`Ages`] of its callers, and a request gets only what its call has left.
//!
//! A call that is queued in the kernel cannot be failed, so the requests ahead of it must end.
//! In an outage they all do, together: see [`Outages`]. On a cluster that is merely slow, a request
//! is failed only for the sake of an overdue call of its own user, who must be in one of the [`Jams`].
//!
//! On a hard mount, every call starts afresh for as long as the disk is away.

use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::hash::BuildHasher;
use std::rc::Rc;
use std::time::Duration;

use glockworks_cluster::Silences;
use glockworks_cluster::observer::Errand;
use glockworks_fs::interface::Deadline;
use glockworks_fuse::abi::opcode;
use glockworks_fuse::request::Request;
use glockworks_machine::Machine;
use glockworks_machine::linux::killer::is_ending_by_signal;
use glockworks_runtime::{Instant, now, sleep};
use glockworks_supervisor::Link;
use nix::errno::Errno;
use rustc_hash::FxBuildHasher;
use slab::Slab;
use tokio::sync::Notify;

use super::jams::Jams;
use super::outages::Outages;
use crate::callers::ages::{Ages, Step};

const TICK: Duration = Duration::from_millis(250);
/// Ages are followed from when a request is found to be this old, or quicker ones have followed
/// each other for `CALM`, until neither has been so for `CALM`.
const SLOW: Duration = Duration::from_millis(100);
const CALM: Duration = Duration::from_secs(2);
/// A call that comes out of a queue too late still gets the time for a healthy answer, as long as
/// the queue has taken less than `OVERTIME` to empty.
const LAST_CHANCE: Duration = Duration::from_millis(20);
const OVERTIME: Duration = Duration::from_secs(3);

/// Bounds a wait in a handler by the deadline of its call.
pub async fn in_time<T>(work: impl Future<Output = T>) -> Result<T, Errno> {
    Deadline::current().limit(work).await.or(Err(Errno::EIO))
}

/// It outlives the node's incarnations, as a page fault can.
#[derive(Default)]
pub struct Deadlines {
    parked: RefCell<Slab<Parked>>,
    first_parked: Notify,
    /// Somebody may be waiting for that.
    is_resting: Cell<bool>,
    ages: RefCell<Option<Ages>>,
    last_slow: Cell<Instant>,
    /// No call counts as older than this.
    fresh_start: Cell<Instant>,
    outages: Cell<Outages>,
    jams: RefCell<Jams>,
    /// A request that is answered after its deadline may well have succeeded.
    has_just_failed: Cell<bool>,
}

struct Parked {
    step: Step,
    came: Instant,
    began: Instant,
    deadline: Deadline,
    /// False for writeback, which loses data if it fails, and so is never hurried.
    is_a_call: bool,
}

/// The account of one request, which is settled when this is dropped.
pub struct Timing {
    deadlines: Rc<Deadlines>,
    pub deadline: Deadline,
    step: Option<Step>,
    came: Instant,
    began: Instant,
    is_a_call: bool,
    place: Option<usize>,
}

impl Deadlines {
    pub fn start(self: &Rc<Self>, request: &Request, errand: &Errand) -> Timing {
        let &Errand { thread, operation, inode, ref name, .. } = errand;
        // A wait for a record lock may last for ever, and holds no kernel lock.
        let is_timed = operation != opcode::SETLKW;
        // Writeback belongs to no call, though calls can queue behind it.
        let thread = if request.is_write_back() { 0 } else { thread };
        let name = request.pages_to_fill().map_or(FxBuildHasher.hash_one(name), |it| it.start);
        let step = Step { thread, user: request.header.user, operation, inode, name };
        let (now, came) = (now(), request.came.max(self.fresh_start.get()));
        if is_timed && now - came >= SLOW {
            self.note_slow_request(came);
        }
        let is_a_call = is_timed && !request.is_write_back();
        let began = if is_a_call { self.beginning(step, came, now) } else { came };
        let patience = self.outages.get().patience().filter(|_| is_a_call);
        let end = if is_a_call { began } else { now } + Deadline::LIMIT;
        let end = (now + LAST_CHANCE).clamp(end, end + OVERTIME);
        let at_once = patience.filter(|_| self.outages.get().lacks_the_disk());
        let end = at_once.map_or(end, |patience| end.min(now + patience));
        let deadline = Deadline::new(now - began, end);
        if patience.is_some() {
            deadline.skip_lost_masters();
        }
        let step = is_timed.then_some(step);
        Timing { deadlines: Rc::clone(self), deadline, step, came, began, is_a_call, place: None }
    }

    pub fn will_start_over(&self, thread: u32) {
        self.follow(|ages| ages.will_start_over(thread));
    }

    pub fn will_go_on(&self, thread: u32) {
        self.follow(|ages| ages.will_go_on(thread));
    }

    /// Call in the last poll of a request that fails.
    pub fn note_failure(&self) {
        self.has_just_failed.set(true);
    }

    /// Ends the waits of all the requests that are parked.
    pub fn expire_all(&self) {
        self.parked.borrow().iter().for_each(|(_, parked)| parked.deadline.expire());
    }

    /// Gives every call all of its time again, those in the kernel's queues too.
    pub fn start_afresh(&self) {
        self.fresh_start.set(now());
        self.ages.take();
        self.jams.take();
        self.outages.take();
        for (_, parked) in self.parked.borrow_mut().iter_mut() {
            (parked.came, parked.began) = (now(), now());
            parked.deadline.renew();
        }
    }

    /// The kernel lets no program end while it has a request that has been read.
    fn release_the_dying(&self, machine: &dyn Machine) {
        let is_dying =
            |thread| machine.glance(thread, "status").is_ok_and(|it| is_ending_by_signal(&it));
        for (_, it) in self.parked.borrow().iter() {
            if it.step.thread != 0 && is_dying(it.step.thread) {
                it.deadline.expire();
            }
        }
    }

    fn beginning(&self, step: Step, came: Instant, now: Instant) -> Instant {
        if step.thread == 0 || self.ages.borrow().is_none() {
            return came;
        }
        if step.operation != opcode::READ {
            self.follow(|ages| ages.end_failed_fault(step.thread));
        }
        let is_jammed = self.is_jammed(step.user, now);
        if is_jammed || self.jams.borrow().has_long_queue(step.inode, came) {
            self.follow(|ages| ages.was_in_a_jam(step.thread));
        }
        let began = self.follow(|ages| ages.asked(step.thread, came)).unwrap_or(came);
        // A thread that waited for something else can look like a queued one, but older than any queue.
        if is_jammed { began } else { began.max(self.jams.borrow().earliest_in_a_queue(came)) }
    }

    pub async fn keep(
        &self,
        machine: &Rc<dyn Machine>,
        link: &Link,
        silences: &dyn Fn() -> Silences,
    ) -> Infallible {
        tokio::select! {
            biased;
            never = self.watch(&**machine, link, silences) => never,
            never = self.take_censuses(machine, link) => never,
        }
    }

    async fn watch(
        &self,
        machine: &dyn Machine,
        link: &Link,
        silences: &dyn Fn() -> Silences,
    ) -> Infallible {
        loop {
            self.until_needed().await;
            let due = now() + TICK;
            sleep(TICK).await;
            self.jams.borrow_mut().note_own_stall(due.elapsed());
            let silences = silences();
            if silences.is_disk_awaited {
                self.start_afresh();
                self.release_the_dying(machine);
                continue;
            }
            self.follow_renewals();
            let earliest = self.parked.borrow().iter().map(|(_, it)| it.came).min();
            let busy = self.jams.borrow().busy_since(now()).filter(|it| it.elapsed() >= CALM);
            if let Some(came) = earliest.filter(|came| came.elapsed() >= SLOW).or(busy) {
                self.note_slow_request(came);
            } else if self.last_slow.get().elapsed() >= CALM && !link.is_covering() {
                self.ages.take();
            }
            self.follow(|ages| ages.review_queues(now()));
            self.observe(silences);
            self.expire_for_the_kernels_queues();
            link.publish_oldest_call(self.oldest_call().map(Instant::elapsed));
        }
    }

    /// Each piece of a call that renews its deadline counts as a call of its own.
    fn follow_renewals(&self) {
        for (_, parked) in self.parked.borrow_mut().iter_mut() {
            let renewed_at = parked.deadline.renewed_at();
            if renewed_at > parked.came {
                (parked.came, parked.began) = (renewed_at, renewed_at);
                self.follow(|ages| ages.begin_piece(parked.step.thread, renewed_at));
            }
        }
    }

    async fn take_censuses(&self, machine: &Rc<dyn Machine>, link: &Link) -> Infallible {
        loop {
            self.until_needed().await;
            sleep(TICK).await;
            // The callers that the supervisor holds are not blocked, and yet have not moved on.
            if link.is_covering() {
                continue;
            }
            let taken = now();
            if self.follow(|ages| ages.needs_a_census(taken)) == Some(true) {
                let blocked = machine.start(async |worker| worker.blocked_threads().await).await;
                self.follow(|ages| ages.count(blocked, taken));
            }
        }
    }

    fn observe(&self, silences: Silences) {
        let before = self.outages.get();
        let after = before.observe(silences, self.oldest_call(), now());
        if before.patience().is_none() && after.patience().is_some() {
            tracing::error!(?silences, "failing the calls that need a silent master or disk");
        }
        self.outages.set(after);
        let parked = self.parked.borrow();
        // The kernel sends writeback and releases in nobody's name.
        let user = |it: &Parked| {
            (it.is_a_call && it.step.operation != opcode::RELEASE).then_some(it.step.user)
        };
        let waiting = parked.iter().map(|(_, it)| (it.step.inode, it.came, user(it)));
        self.jams.borrow_mut().observe(waiting, now());
        let has_queued = |ages: &mut Ages| parked.iter().any(|(_, it)| ages.has_queued(it.step));
        if self.follow(has_queued) == Some(true) {
            self.jams.borrow_mut().note_queued_call(now());
        }
    }

    /// Whether this user's calls may be failed on a guess about another call.
    fn is_jammed(&self, user: u32, now: Instant) -> bool {
        self.outages.get().is_recent(now) || self.jams.borrow().has_caught(user, now)
    }

    fn expire_for_the_kernels_queues(&self) {
        let (parked, outages, now) = (self.parked.borrow(), self.outages.get(), now());
        for (_, it) in parked.iter().filter(|(_, it)| it.is_a_call) {
            let at_the_disk = (!outages.lacks_the_disk()).then(|| it.deadline.last_at_the_disk());
            let since = it.came.max(at_the_disk.unwrap_or(it.came));
            if outages.patience().is_some_and(|patience| now - since >= patience) {
                it.deadline.expire();
            }
            self.expire_if_in_the_way(it);
        }
    }

    /// When the oldest call may have begun, whether it waits here or in the kernel.
    fn oldest_call(&self) -> Option<Instant> {
        let parked = self.parked.borrow().iter().map(|(_, it)| it.began).min();
        let queued = self.follow(|ages| ages.oldest_queued()).flatten();
        parked.into_iter().chain(queued).min()
    }

    async fn until_needed(&self) {
        let has_given_up = self.outages.get().patience().is_some();
        if self.parked.borrow().is_empty() && self.ages.borrow().is_none() && !has_given_up {
            self.is_resting.set(true);
            self.first_parked.notified().await;
        }
    }

    fn note_slow_request(&self, came: Instant) {
        self.last_slow.set(now());
        self.ages.borrow_mut().get_or_insert_with(|| {
            let mut ages = Ages::new(came);
            for (_, &Parked { step, came, .. }) in self.parked.borrow().iter() {
                if step.thread != 0 {
                    ages.asked(step.thread, came);
                }
            }
            ages
        });
    }

    fn expire_if_in_the_way(&self, &Parked { step, came, ref deadline, is_a_call, .. }: &Parked) {
        if !is_a_call || self.ages.borrow().is_none() {
            return;
        }
        let now = now();
        if (self.is_jammed(step.user, now) || self.jams.borrow().has_long_queue(step.inode, now))
            && self.follow(|ages| ages.may_hold_up_an_overdue_call(step, now)) == Some(true)
        {
            let Step { inode, operation, .. } = step;
            tracing::warn!(inode, operation, "failing a call, since one behind it is out of time");
            deadline.expire();
            self.jams.borrow_mut().note_long_wait(step.user, came, now);
        }
    }

    fn follow<T>(&self, change: impl FnOnce(&mut Ages) -> T) -> Option<T> {
        self.ages.borrow_mut().as_mut().map(change)
    }
}

impl Timing {
    /// For a request that has to wait.
    pub fn park(&mut self) {
        let Some(step) = self.step else { return };
        let mut parked = self.deadlines.parked.borrow_mut();
        if parked.is_empty() && self.deadlines.is_resting.take() {
            self.deadlines.first_parked.notify_waiters();
        }
        let (came, began, deadline) = (self.came, self.began, self.deadline.clone());
        let request = Parked { step, came, began, deadline, is_a_call: self.is_a_call };
        self.deadlines.expire_if_in_the_way(&request);
        self.place = Some(parked.insert(request));
    }
}

impl Drop for Timing {
    fn drop(&mut self) {
        let has_failed = self.deadlines.has_just_failed.take();
        let (deadlines, Some(step)) = (&self.deadlines, self.step) else { return };
        let parked = self.place.map(|place| deadlines.parked.borrow_mut().remove(place));
        let ran_out = has_failed && parked.is_some() && self.deadline.has_passed();
        deadlines.follow(|ages| match step.thread {
            0 => ages.depart(self.began, now()),
            _ => ages.answered(step, now(), ran_out),
        });
    }
}
