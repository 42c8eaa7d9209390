//! A member's turn at a duty is a lease that only progress renews.
//!
//! What stops one member may not stop another: its fence agent, its device or its way to Ceph's
//! monitors can be broken alone. So a turn that has run out is handed back. That happens only where
//! no write and no run of the agent is on its way: after a failure, or during a preempt, which is
//! harmless however late it lands. A member whose write hangs keeps its turn until it is fenced.
//!
//! Waiting for what nobody could hurry, such as a lease or a boot, ends no turn.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::future::pending;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use glockworks_disk::DiskError;
use glockworks_runtime::{Instant, now, sleep, timeout};

use super::Fencer;
use super::anchor::AnchorError;
use super::duties::Failure;
use crate::timing::{FIRST_TURN, STORE_POLL};
use crate::view::HandBack;
use crate::{Duty, Incarnation, Remains, View};

pub struct Turn {
    pub duty: Duty,
    pub number: u32,
    /// It doubles with each turn of the same member, so what is slow for everyone still gets done.
    length: Duration,
    renewed_at: Cell<Instant>,
    /// By this turn or an earlier one.
    pub powered_off: RefCell<BTreeSet<String>>,
    /// What the dead member's sentry has said, once nothing is left that could use the lease.
    pub farewell: Rc<Cell<Option<Remains>>>,
}

/// A turn has run out, with this trouble.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct RunOut(pub String);

impl Turn {
    pub fn begin(duty: Duty, view: &View, holder: Incarnation) -> Self {
        let course = view.course_of(duty);
        Self {
            duty,
            number: course.turn,
            length: FIRST_TURN * (1 << view.failures_at(duty, holder).min(16)),
            renewed_at: Cell::new(now()),
            powered_off: RefCell::new(course.powered_off.clone()),
            farewell: Rc::default(),
        }
    }

    pub fn renew(&self) {
        self.renewed_at.set(now());
    }

    pub fn end(self, RunOut(trouble): RunOut) -> HandBack {
        let (trouble, powered_off) = (format!("{trouble:.300}"), self.powered_off.into_inner());
        HandBack { duty: self.duty, turn: self.number, trouble, powered_off }
    }
}

impl Fencer {
    /// While the disk is away from this member, it is either away from all, or the member will be fenced.
    fn may_hand_back(&self) -> bool {
        self.life.view.borrow().live().nth(1).is_some()
            && now() < self.life.lease.key_good_until.get()
    }

    pub(super) fn has_run_out(&self, turn: &Turn) -> bool {
        turn.renewed_at.get().elapsed() >= turn.length && self.may_hand_back()
    }

    /// For a request about keys, which may be left to land after the turn.
    pub(super) async fn within<T>(
        &self,
        turn: &Turn,
        request: impl Future<Output = Result<T, DiskError>>,
    ) -> Result<T, Failure> {
        let mut request = pin!(request);
        loop {
            match timeout(turn.length, &mut request).await {
                Ok(answer) => return Ok(answer?),
                Err(_) if self.may_hand_back() => {
                    return Err(RunOut("the disk does not answer its preempt".into()).into());
                }
                Err(_) => {}
            }
        }
    }

    /// Locks must not move over a journal that was not replayed, so all that can be done about a
    /// failure is to try again, here or elsewhere.
    pub(super) async fn endure(
        &self,
        turn: &Turn,
        step: &str,
        error: Failure,
    ) -> Result<(), RunOut> {
        if self.standing.duties.abandoned.get() {
            return pending().await;
        }
        let error = match error.downcast::<RunOut>() {
            Ok(run_out) => return Err(*run_out),
            Err(error) => error,
        };
        let disk_error = match error.downcast_ref() {
            Some(AnchorError::Disk(error)) => Some(error),
            Some(AnchorError::Fork | AnchorError::Ending) => return pending().await,
            None => error.downcast_ref::<DiskError>(),
        };
        tracing::error!(by = self.life.candidate.name, step, %error, "recovery failed; trying again");
        disk_error.into_iter().for_each(|error| self.standing.note_disk_error(error));
        if self.has_run_out(turn) {
            return Err(RunOut(format!("its step \"{step}\" failed: {error}")));
        }
        sleep(STORE_POLL).await;
        Ok(())
    }
}
