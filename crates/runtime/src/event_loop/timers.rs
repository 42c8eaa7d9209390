//! Deadlines. Nearly all are cancelled long before they are due, so that is what must be cheap.
//!
//! A cancelled deadline stays in the heap until it is swept out, and the kernel's timer is touched
//! only for a deadline earlier than the one that it is set for. The loop itself waits without a
//! time limit, which would cost a kernel timer on every sleep.

use std::cell::RefCell;
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::io;
use std::os::fd::OwnedFd;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, timerfd_create, timerfd_settime,
};
use slab::Slab;

use super::wakers::{LoopId, NO_LOOP, this_loop};
use crate::time::{Instant, machine_now};

/// Deadlines are rounded up to this, so that close ones share a wake.
const GRAIN_NANOSECONDS: u64 = 1_000_000;
/// A heap this small is not worth sweeping.
const SMALL_HEAP: usize = 64;

struct Timers {
    clock: Option<Rc<OwnedFd>>,
    /// No live deadline is earlier. Stays set until the loop has seen the clock ring.
    clock_set_for: Option<Instant>,
    heap: BinaryHeap<Reverse<Deadline>>,
    sleepers: Slab<Sleeper>,
    last_serial: u64,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Deadline {
    due: Instant,
    serial: u64,
    key: usize,
}

struct Sleeper {
    /// Tells it from the earlier holders of its key.
    serial: u64,
    /// Taken when it is due.
    waker: Option<Waker>,
}

thread_local! {
    static TIMERS: RefCell<Timers> = const { RefCell::new(Timers::EMPTY) };
}

impl Timers {
    const EMPTY: Self = Self {
        clock: None,
        clock_set_for: None,
        heap: BinaryHeap::new(),
        sleepers: Slab::new(),
        last_serial: 0,
    };

    fn add(&mut self, due: Instant, waker: Waker) -> usize {
        if self.heap.len() > 2 * self.sleepers.len() + SMALL_HEAP {
            self.heap.retain(|Reverse(deadline)| deadline.is_live(&self.sleepers));
        }
        self.last_serial += 1;
        let key = self.sleepers.insert(Sleeper { serial: self.last_serial, waker: Some(waker) });
        self.heap.push(Reverse(Deadline { due, serial: self.last_serial, key }));
        if self.clock_set_for.is_none_or(|set_for| due < set_for) {
            self.set_clock(due);
        }
        key
    }

    /// If nobody is due, sets the clock for the next who will be.
    fn next_due(&mut self, now: Instant) -> Option<Waker> {
        self.clock_set_for = None;
        while let Some(Reverse(deadline)) = self.heap.peek() {
            let (due, key, is_live) =
                (deadline.due, deadline.key, deadline.is_live(&self.sleepers));
            if is_live && due > now {
                self.set_clock(due);
                break;
            }
            self.heap.pop();
            if is_live {
                return self.sleepers[key].waker.take();
            }
        }
        None
    }

    fn set_clock(&mut self, due: Instant) {
        let clock = self.clock.as_ref().expect("timers work only inside `block_on`");
        // Zero would switch it off.
        let left = (due - machine_now()).max(Duration::from_nanos(1));
        let setting = Itimerspec {
            it_interval: Default::default(),
            it_value: left.try_into().expect("2^64 nanoseconds fit"),
        };
        timerfd_settime(clock, TimerfdTimerFlags::empty(), &setting).expect("the time is valid");
        self.clock_set_for = Some(due);
    }
}

impl Deadline {
    fn is_live(&self, sleepers: &Slab<Sleeper>) -> bool {
        sleepers.get(self.key).is_some_and(|sleeper| sleeper.serial == self.serial)
    }
}

/// Returns the clock, which rings when [`fire`] should be called.
pub fn open() -> io::Result<Rc<OwnedFd>> {
    let clock = Rc::new(timerfd_create(TimerfdClockId::Boottime, TimerfdFlags::CLOEXEC)?);
    TIMERS.set(Timers { clock: Some(Rc::clone(&clock)), ..Timers::EMPTY });
    Ok(clock)
}

pub fn close() {
    drop(TIMERS.replace(Timers::EMPTY));
}

pub fn fire() {
    let now = machine_now();
    while let Some(waker) = TIMERS.with_borrow_mut(|timers| timers.next_due(now)) {
        waker.wake();
    }
}

/// Even one that is overdue waits for the next turn, so a loop of sleeps starves nobody.
pub struct Timer {
    due: Instant,
    owner: LoopId,
    key: usize,
}

impl Timer {
    pub fn new(deadline: Instant) -> Self {
        let due = deadline.as_nanoseconds().checked_next_multiple_of(GRAIN_NANOSECONDS);
        Self { due: due.map_or(deadline, Instant::from_nanoseconds), owner: NO_LOOP, key: 0 }
    }

    fn is_set(&self) -> bool {
        self.owner != NO_LOOP && self.owner == this_loop()
    }
}

impl Future for Timer {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        TIMERS.with_borrow_mut(|timers| {
            if !self.is_set() {
                (self.key, self.owner) =
                    (timers.add(self.due, context.waker().clone()), this_loop());
                return Poll::Pending;
            }
            let Some(waker) = &mut timers.sleepers[self.key].waker else { return Poll::Ready(()) };
            waker.clone_from(context.waker());
            Poll::Pending
        })
    }
}

impl Drop for Timer {
    fn drop(&mut self) {
        if self.is_set() {
            TIMERS.with_borrow_mut(|timers| timers.sleepers.remove(self.key));
        }
    }
}
