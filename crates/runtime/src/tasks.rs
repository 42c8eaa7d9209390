//! Background tasks, and groups of them that end together.

use std::cell::{Cell, RefCell};
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};

use futures::future::{LocalBoxFuture, poll_fn};
use pin_project_lite::pin_project;
use slab::Slab;

use crate::{event_loop, simulation};

/// Runs `task` until it ends or the process does.
pub fn spawn(task: impl Future<Output = ()> + 'static) {
    spawn_boxed(Box::pin(task));
}

fn spawn_boxed(task: LocalBoxFuture<'static, ()>) {
    match simulation() {
        Some(simulation) => simulation.spawn(task),
        None => event_loop::spawn(task),
    }
}

/// Lets the other tasks that are ready run first.
pub async fn yield_now() {
    let mut yielded = false;
    poll_fn(|context| {
        if std::mem::replace(&mut yielded, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await;
}

/// The place of a task that may never be needed. Its work is first polled by the running task, and
/// if it has to wait, it is [resumed](Tasks::resume) before that task's next `await`.
pub struct Seat(Option<event_loop::Reservation>);

impl Seat {
    /// The simulator has no such places, and polls the work once more instead.
    pub fn reserve() -> Self {
        Self(simulation().is_none().then(event_loop::Reservation::make))
    }

    pub fn waker(&self) -> Waker {
        self.0.as_ref().map_or_else(|| Waker::noop().clone(), |it| it.waker())
    }
}

/// Tasks that must not outlive their owner, such as those of one incarnation of a node.
#[derive(Default)]
pub struct Tasks {
    group: Rc<Group>,
}

#[derive(Default)]
struct Group {
    /// One for each task; empty until that has had to wait.
    wakers: RefCell<Slab<Option<Waker>>>,
    stopped: Cell<bool>,
}

impl Tasks {
    /// Does nothing once the group is stopped.
    pub fn spawn(&self, task: impl Future<Output = ()> + 'static) {
        self.resume(Seat(None), task);
    }

    /// As [`Self::spawn`], for a task that need not be polled until the waker of its `seat` is woken.
    pub fn resume(&self, seat: Seat, task: impl Future<Output = ()> + 'static) {
        if !self.group.stopped.get() {
            let key = self.group.wakers.borrow_mut().insert(seat.0.as_ref().map(|it| it.waker()));
            let (group, has_waited) = (Rc::clone(&self.group), seat.0.is_some());
            let task = Box::pin(Grouped { task, group, key, has_waited });
            match seat.0 {
                Some(reservation) => reservation.fill(task),
                None => spawn_boxed(task),
            }
        }
    }

    /// No task of the group is polled again. Dropping the group does the same.
    pub fn stop(&self) {
        self.group.stopped.set(true);
        self.group.wakers.take().into_iter().filter_map(|(_, waker)| waker).for_each(Waker::wake);
    }
}

impl Drop for Tasks {
    fn drop(&mut self) {
        self.stop();
    }
}

pin_project! {
    struct Grouped<F> {
        #[pin]
        task: F,
        group: Rc<Group>,
        key: usize,
        has_waited: bool,
    }
}

impl<F: Future<Output = ()>> Future for Grouped<F> {
    type Output = ();

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        let this = self.project();
        let is_over = || this.group.stopped.get();
        if is_over() || this.task.poll(context).is_ready() || is_over() {
            this.group.wakers.borrow_mut().try_remove(*this.key);
            return Poll::Ready(());
        }
        // It is a whole task, so any of its wakers is as good as the latest.
        if !std::mem::replace(this.has_waited, true) {
            this.group.wakers.borrow_mut()[*this.key] = Some(context.waker().clone());
        }
        Poll::Pending
    }
}
