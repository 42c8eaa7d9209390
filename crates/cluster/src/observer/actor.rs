//! On whose behalf the node's one thread is working just now.
//!
//! Each hold and each wait is marked with it. That is how an operator gets from a lock to a
//! process, and from a holder to what it is itself waiting for, although no call passes it down.

use std::cell::Cell;

use futures::FutureExt;
use futures::future::poll_fn;
use glockworks_lock::{Incarnation, LockId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Actor {
    /// Its own housekeeping, and tasks that outlive whoever started them.
    Node,
    /// An application's call, by [`Errand::number`](super::Errand::number).
    Call(u64),
    Demote(LockId),
    /// Another member's call, by the number that it has there.
    Guest(Incarnation, u64),
}

thread_local! {
    static CURRENT: Cell<Actor> = const { Cell::new(Actor::Node) };
}

impl Actor {
    pub(crate) fn current() -> Self {
        CURRENT.get()
    }

    pub fn does<T>(self, work: impl FnOnce() -> T) -> T {
        let before = CURRENT.replace(self);
        let output = work();
        CURRENT.set(before);
        output
    }

    pub fn awaits<F: Future + Unpin>(self, mut work: F) -> impl Future<Output = F::Output> {
        poll_fn(move |context| self.does(|| work.poll_unpin(context)))
    }
}
