//! The lease, which comes from the disk and so needs neither etcd nor the masters.
//!
//! A write that began at time t and succeeded proves that the key was not preempted at t. Whoever
//! preempts it waits a whole lease before touching anything, so this member may use its caches
//! until t plus the lease. A late renewal only pauses it.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use glockworks_runtime::{Instant, now, timeout_at};

use super::Core;
use crate::ledger::{self, Ledger};
use crate::timing::RENEWALS_PER_LEASE;

#[derive(Default)]
pub struct Lease {
    until: Cell<Instant>,
    revoked: Cell<bool>,
    renewals: Cell<u64>,
}

impl Lease {
    pub fn left(&self) -> Duration {
        self.until.get() - now()
    }

    pub fn renewals(&self) -> u64 {
        self.renewals.get()
    }

    /// For good.
    pub fn revoke(&self) {
        self.revoked.set(true);
        self.until.set(Instant::ORIGIN);
    }
}

impl Core {
    pub(super) async fn renew_lease(self: Rc<Self>) {
        let (lease, length) = (&self.lease, self.candidate.lease);
        let node = &self.candidate.name;
        while !lease.revoked.get() {
            let (began, slot) = (now(), self.slot());
            let answer = match slot {
                Some(slot) => ledger::renew_lease(&*self.disk, slot, lease.renewals()).await,
                // It has no caches yet, but must show that it is fit to fence others.
                None => Ledger::read(&*self.disk, 1).await.map(drop),
            };
            match answer {
                _ if lease.revoked.get() => return,
                Ok(()) => self.extend_lease(slot.map(|_| began + length)),
                Err(error) => {
                    tracing::warn!(node, %error, "cannot renew the lease");
                    self.note_disk_error(&error);
                }
            }
            let given_slot = async {
                match slot {
                    Some(_) => std::future::pending().await,
                    None => self.until(|| self.slot().is_some()).await,
                }
            };
            let _ = timeout_at(began + length / RENEWALS_PER_LEASE, given_slot).await;
        }
    }

    fn extend_lease(&self, until: Option<Instant>) {
        let lease = &self.lease;
        if lease.renewals.replace(lease.renewals() + 1) == 0 {
            self.news.notify_one();
        }
        let Some(until) = until else { return };
        let before = lease.until.replace(until);
        if before <= now() {
            if before != Instant::ORIGIN {
                let (node, lapse_ms) = (&self.candidate.name, before.elapsed().as_millis());
                tracing::warn!(node, lapse_ms, "the lease was renewed late; this node was paused");
                self.environment.observer.count(|totals| &mut totals.late_renewals);
            }
            self.announce();
        }
    }
}
