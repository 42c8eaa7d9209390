//! Applications' `fcntl` and `flock` locks, as futures.

use std::cell::RefCell;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll};

use futures::future::LocalBoxFuture;
use glockworks_lock::records::{
    Operation, Owner, Range, RecordError, RecordMode, RecordResult, Target, Waiting,
};
use glockworks_lock::{DEFAULT_WAIT, LockError, Ticket};
use glockworks_runtime::now;
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;

use super::{Locking, Member};

/// The calls that await an outcome.
#[derive(Default)]
pub(super) struct RecordCallers(RefCell<FxHashMap<Ticket, oneshot::Sender<RecordResult>>>);

impl RecordCallers {
    pub fn settle(&self, ticket: Ticket, result: RecordResult) {
        if let Some(caller) = self.0.borrow_mut().remove(&ticket) {
            let _ = caller.send(result);
        }
    }

    pub fn fail_all(&self) {
        self.0.take();
    }
}

/// One incarnation's record locks. They all end with it. Each call starts when it is made.
#[derive(Clone)]
pub struct RecordLocks {
    core: Rc<Locking>,
}

impl Member {
    pub fn records(&self) -> RecordLocks {
        RecordLocks { core: Rc::clone(&self.core.locking) }
    }
}

impl RecordLocks {
    /// The lock counts against the allowance of `user` on this node.
    pub fn set(
        &self,
        target: Target,
        owner: Owner,
        mode: RecordMode,
        range: Range,
        wait: Waiting,
        user: u32,
    ) -> RecordCall {
        self.start(target, owner, Operation::Set { mode, range, wait, user })
    }

    /// Costs no message if the owner holds nothing in the range.
    pub fn unlock(&self, target: Target, owner: Owner, range: Range) -> RecordCall {
        self.start(target, owner, Operation::Unlock { range })
    }

    /// Yields a lock of another owner that would keep this one from being set, if there is one.
    pub fn test(&self, target: Target, owner: Owner, mode: RecordMode, range: Range) -> RecordCall {
        self.start(target, owner, Operation::Test { mode, range })
    }

    pub fn are_lost(&self) -> bool {
        self.core.life.is_over()
    }

    pub fn holds_any(&self, target: Target, owner: u64) -> bool {
        !self.core.life.is_over() && self.core.locks.client.borrow().holds_records(target, owner)
    }

    pub fn is_queuing(&self, target: Target, owner: u64) -> bool {
        self.core.locks.client.borrow().queues_for_records((target, owner))
    }

    pub fn own(&self, target: Target, owner: u64, range: Range) -> Option<(Range, RecordMode)> {
        self.core
            .locks
            .client
            .borrow()
            .own_record((target, owner), range)
            .filter(|_| !self.core.life.is_over())
    }

    fn start(&self, target: Target, owner: Owner, operation: Operation) -> RecordCall {
        let core = Rc::clone(&self.core);
        let (caller, outcome) = oneshot::channel();
        let ticket = core.drive(|client, now| {
            let ticket = client.request_record(target, owner, operation, now);
            core.locks.record_callers.0.borrow_mut().insert(ticket, caller);
            ticket
        });
        let deadline = now() + DEFAULT_WAIT;
        let outcome = Box::pin(async move {
            let found = outcome.await.unwrap_or(Err(RecordError::Fenced))?;
            // After a pause, the grant may be of a lock that has since gone to someone else.
            if let Operation::Set { wait, .. } = operation {
                let deadline = if wait == Waiting::No { deadline } else { now() + DEFAULT_WAIT };
                core.await_lease(deadline).await.map_err(|error| match error {
                    LockError::Fenced => RecordError::Fenced,
                    LockError::TimedOut | LockError::WouldBlock { .. } => RecordError::TimedOut,
                })?;
            }
            Ok(found)
        });
        let key = (target, owner.id);
        RecordCall { core: Rc::clone(&self.core), key, ticket, outcome, has_succeeded: false }
    }
}

/// A set that fails, or is dropped before it has ended, leaves its owner what it had.
/// An unlock always takes effect.
#[must_use]
pub struct RecordCall {
    core: Rc<Locking>,
    key: (Target, u64),
    ticket: Option<Ticket>,
    outcome: LocalBoxFuture<'static, RecordResult>,
    has_succeeded: bool,
}

impl RecordCall {
    /// For a set whose success could not be passed on.
    pub fn undo(mut self) {
        self.has_succeeded = false;
    }
}

impl Future for RecordCall {
    type Output = RecordResult;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<RecordResult> {
        let outcome = self.outcome.as_mut().poll(context);
        self.has_succeeded = matches!(outcome, Poll::Ready(Ok(_)));
        outcome
    }
}

impl Drop for RecordCall {
    fn drop(&mut self) {
        let Some(ticket) = self.ticket else { return };
        self.core.drive(|client, _| {
            client.interrupt_record(ticket);
            client.conclude_record(self.key, ticket, self.has_succeeded);
        });
    }
}
