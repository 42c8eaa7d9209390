//! The ground floor of an incarnation: who it is, its view, and the signals that its tasks wait for.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use glockworks_disk::{Disk, HoldableDisk};
use glockworks_lock::Incarnation;
use glockworks_runtime::{Tasks, sleep};
use tokio::sync::Notify;

use super::{Environment, Flushes, Lease, Masters, Notaries, Reach};
use crate::timing::LATE;
use crate::view::Candidate;
use crate::{Timing, TraceEvent, View};

const UNREACHABLE_CACHE_POLL: Duration = Duration::from_millis(20);

pub(super) struct Life {
    pub incarnation: Incarnation,
    pub candidate: Candidate,
    pub timing: Timing,
    pub environment: Environment,
    pub disk: Rc<dyn Disk>,
    /// The same handle, for all but the ledger, leases and fencing, which no snapshot holds up.
    pub owners_disk: Rc<HoldableDisk>,
    pub view: RefCell<Rc<View>>,
    /// These two follow from the view. They are asked often, and take a look at every member.
    pub is_elder: Cell<bool>,
    pub is_anyone_dead: Cell<bool>,
    pub end_reason: RefCell<Option<String>>,
    /// Signals the rare events: a new view, a lease regained, a confirmation, the end.
    /// Not a `watch`, which wakes its waiters in a random order that no seed could replay.
    pub changed: Notify,
    /// Asks for a pulse ahead of time.
    pub news: Notify,
    pub masters: Masters,
    pub lease: Lease,
    pub flushes: Flushes,
    pub notaries: Notaries,
    pub reach: Reach,
    pub tasks: Tasks,
}

impl Life {
    pub(super) fn view(&self) -> Rc<View> {
        Rc::clone(&self.view.borrow())
    }

    pub(super) fn slot(&self) -> Option<u32> {
        self.view.borrow().members.get(&self.incarnation)?.slot
    }

    pub(super) fn is_over(&self) -> bool {
        self.end_reason.borrow().is_some()
    }

    pub(super) fn announce(&self) {
        self.changed.notify_waiters();
    }

    /// `condition` may depend only on what is [announced](Self::announce).
    pub(super) async fn until(&self, mut condition: impl FnMut() -> bool) {
        while !condition() {
            self.changed.notified().await;
        }
    }

    pub(super) async fn outwait_removals(&self, members: &[Incarnation]) {
        self.until(|| !members.iter().any(|it| self.view.borrow().members.contains_key(it))).await;
    }

    /// Comes before a lock is given up or a call is answered, since either tells others that this
    /// machine shows nothing old.
    pub(super) async fn outwait_unreachable_cache(&self) {
        while (self.environment.has_unreachable_cache)() {
            sleep(UNREACHABLE_CACHE_POLL).await;
        }
    }

    /// How long the disk has left the oldest request unanswered, on either handle.
    pub(super) fn disk_silent_for(&self) -> Duration {
        // No call waits for a flush that is made only for comparison.
        let lease = match self.flushes.is_comparing() {
            true => self.renewal_open_for(),
            false => self.lease.disk.silent_for(),
        };
        self.owners_disk.silent_for().max(lease)
    }

    /// Whether this is a hard mount whose calls' time stands still. A flush that hangs counts too.
    pub(super) fn is_awaiting_disk(&self) -> bool {
        let silence = || self.owners_disk.silent_for().max(self.lease.disk.silent_for());
        self.timing.is_hard && (self.lease.is_without_disk() || silence() >= LATE)
    }

    pub(super) fn trace(&self, event: TraceEvent) {
        if let Some(trace) = &self.environment.trace {
            trace.record(self.incarnation, event);
            trace.flush();
        }
    }
}
