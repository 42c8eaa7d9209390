//! Waiting for a condition that another task on this thread will bring about.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;

use tokio::sync::Notify;

#[derive(Default)]
pub(crate) struct Signal(Notify);

impl Signal {
    pub(crate) fn raise(&self) {
        self.0.notify_waiters();
    }

    /// Tests `condition` now and after each [`Self::raise`].
    pub(crate) async fn until(&self, mut condition: impl FnMut() -> bool) {
        while !condition() {
            self.0.notified().await;
        }
    }
}

/// Counts the work that a demote must wait for, though it has no holder on the lock.
#[derive(Default)]
pub(crate) struct Turnstile(Rc<Inside>);

#[derive(Default)]
struct Inside {
    count: Cell<u32>,
    emptied: Signal,
}

pub(crate) struct Pass(Rc<Inside>);

impl Turnstile {
    pub(crate) fn enter(&self) -> Pass {
        self.0.count.update(|count| count + 1);
        Pass(Rc::clone(&self.0))
    }

    pub(crate) async fn emptied(&self) {
        self.0.emptied.until(|| self.0.count.get() == 0).await;
    }
}

impl Drop for Pass {
    fn drop(&mut self) {
        self.0.count.update(|count| count - 1);
        if self.0.count.get() == 0 {
            self.0.emptied.raise();
        }
    }
}

/// Like a [`Turnstile`], for work that may never all have ended at once.
#[derive(Default)]
pub(crate) struct Queue(Rc<Line>);

#[derive(Default)]
struct Line {
    issued: Cell<u64>,
    present: RefCell<BTreeSet<u64>>,
    shortened: Signal,
}

pub(crate) struct Ticket(Rc<Line>, u64);

impl Queue {
    pub(crate) fn join(&self) -> Ticket {
        let number = self.0.issued.replace(self.0.issued.get() + 1);
        self.0.present.borrow_mut().insert(number);
        Ticket(Rc::clone(&self.0), number)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.present.borrow().is_empty()
    }

    pub(crate) async fn until_all_so_far_have_left(&self) {
        let Line { issued, present, shortened } = &*self.0;
        let later = issued.get();
        shortened.until(|| present.borrow().first().is_none_or(|&first| first >= later)).await;
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        self.0.present.borrow_mut().remove(&self.1);
        self.0.shortened.raise();
    }
}
