//! Waiting for a condition that another task on this thread will bring about.

use std::cell::Cell;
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
