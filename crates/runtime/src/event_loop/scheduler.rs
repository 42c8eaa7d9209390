//! This thread's tasks, and the order in which they run: that in which they were spawned or woken.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::task::{Context, Waker};

use futures::future::LocalBoxFuture;

use super::wakers;

/// A task's place in the table. A later task gets it again, so a stale waker may cause a needless poll.
pub type TaskId = u32;

/// Its future is not in the table, since it may borrow from the caller of `block_on`.
pub const MAIN: TaskId = 0;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Lane {
    Ready,
    Last,
}

struct Scheduler {
    slots: Vec<Slot>,
    vacant: Vec<TaskId>,
    lanes: [VecDeque<TaskId>; 2],
}

struct Slot {
    /// Absent while it is being polled, and once it has ended.
    future: Option<LocalBoxFuture<'static, ()>>,
    state: State,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Unwoken,
    Queued,
    Vacant,
}

thread_local! {
    /// Never borrowed while a future is polled or dropped.
    static SCHEDULER: RefCell<Scheduler> = const { RefCell::new(Scheduler::EMPTY) };
}

impl Scheduler {
    const EMPTY: Self =
        Self { slots: Vec::new(), vacant: Vec::new(), lanes: [VecDeque::new(), VecDeque::new()] };

    fn admit(&mut self, future: Option<LocalBoxFuture<'static, ()>>) {
        let task = self.occupy(Slot { future, state: State::Queued });
        self.lanes[Lane::Ready as usize].push_back(task);
    }

    fn occupy(&mut self, slot: Slot) -> TaskId {
        let task = self.vacant.pop().unwrap_or(self.slots.len() as TaskId);
        match self.slots.get_mut(task as usize) {
            Some(vacant) => *vacant = slot,
            None => self.slots.push(slot),
        }
        task
    }

    /// A slot that is still queued is freed when its turn comes, or its next task would jump the queue.
    fn free(&mut self, task: TaskId) {
        let slot = &mut self.slots[task as usize];
        if slot.state == State::Unwoken {
            slot.state = State::Vacant;
            self.vacant.push(task);
        }
    }
}

pub fn open() {
    SCHEDULER.with_borrow_mut(|scheduler| scheduler.admit(None));
}

/// Drops every task, and any that those spawn as they go.
pub fn close() {
    let take_all = |scheduler: &mut Scheduler| -> Vec<_> {
        scheduler.slots.iter_mut().filter_map(|slot| slot.future.take()).collect()
    };
    while !SCHEDULER.with_borrow_mut(take_all).is_empty() {}
    SCHEDULER.set(Scheduler::EMPTY);
}

pub fn spawn(future: LocalBoxFuture<'static, ()>) {
    SCHEDULER.with_borrow_mut(|scheduler| {
        assert!(!scheduler.slots.is_empty(), "tasks can only be spawned inside `block_on`");
        scheduler.admit(Some(future));
    });
}

/// A slot that has no future yet. It must be filled or dropped before the running task returns.
pub struct Reservation(TaskId);

impl Reservation {
    pub fn make() -> Self {
        let slot = Slot { future: None, state: State::Unwoken };
        Self(SCHEDULER.with_borrow_mut(|scheduler| scheduler.occupy(slot)))
    }

    pub fn waker(&self) -> Waker {
        wakers::for_task(self.0)
    }

    pub fn fill(self, future: LocalBoxFuture<'static, ()>) {
        SCHEDULER.with_borrow_mut(|it| it.slots[self.0 as usize].future = Some(future));
        std::mem::forget(self);
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        SCHEDULER.with_borrow_mut(|scheduler| scheduler.free(self.0));
    }
}

pub fn wake(task: TaskId, lane: Lane) {
    SCHEDULER.with_borrow_mut(|scheduler| {
        if let Some(slot) = scheduler.slots.get_mut(task as usize)
            && slot.state == State::Unwoken
        {
            slot.state = State::Queued;
            scheduler.lanes[lane as usize].push_back(task);
        }
    });
}

/// Wakes a task at the end of this turn, so that it finds all that the others have for it. A waker
/// that is not a task's own is woken as usual.
pub fn wake_last(waker: Waker) {
    match wakers::local_task(&waker) {
        Some(task) => wake(task, Lane::Last),
        None => waker.wake(),
    }
}

pub fn count(lane: Lane) -> usize {
    SCHEDULER.with_borrow(|scheduler| scheduler.lanes[lane as usize].len())
}

/// The task must be polled next. Any wake from now on queues it again.
pub fn next(lane: Lane) -> Option<TaskId> {
    SCHEDULER.with_borrow_mut(|scheduler| {
        let task = scheduler.lanes[lane as usize].pop_front()?;
        scheduler.slots[task as usize].state = State::Unwoken;
        Some(task)
    })
}

pub fn run(task: TaskId) {
    let waker = wakers::for_task(task);
    let mut future = SCHEDULER.with_borrow_mut(|it| it.slots[task as usize].future.take());
    drop(future.take_if(|it| it.as_mut().poll(&mut Context::from_waker(&waker)).is_ready()));
    SCHEDULER.with_borrow_mut(|scheduler| match future {
        Some(_) => scheduler.slots[task as usize].future = future,
        None => scheduler.free(task),
    });
}
