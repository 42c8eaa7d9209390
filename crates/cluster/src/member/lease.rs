//! The lease, which comes from the disk and so needs neither etcd nor the masters.
//!
//! A write that began at time t and succeeded proves that the key was not preempted at t. Whoever
//! preempts it waits a whole lease before touching anything, so this member may use its caches
//! until t plus the lease. A late renewal only pauses it. `notices` has the one shortcut.
//!
//! Where the disk allows it, renewals have a handle of their own, so that they never queue behind
//! the member's data. Every member sends the same on that one, whether it is busy or idle, so that
//! is also where the masters can fairly compare their links.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::try_join;
use glockworks_disk::{Disk, DiskError, DiskFuture};
use glockworks_runtime::{Instant, now, sleep, timeout, timeout_at};

use super::Core;
use super::hindsight::Footprint;
use crate::JoinError;
use crate::gauge::Grade;
use crate::ledger::{self, Ledger, Renewal};
use crate::pace::{Moment, Pace};
use crate::timing::{PROBING, RENEWALS_PER_LEASE};

pub struct Lease {
    /// It has the member's key.
    pub disk: Rc<dyn Disk>,
    pace: RefCell<Pace>,
    until: Cell<Instant>,
    revoked: Cell<bool>,
    renewals: Cell<u64>,
    /// A notice has been seen, and is not yet known to be durably down.
    on_notice: Cell<bool>,
}

impl Lease {
    pub fn new(disk: Rc<dyn Disk>, length: Duration) -> Self {
        let (until, revoked, renewals, on_notice) = Default::default();
        Self { disk, pace: Pace::new(length).into(), until, revoked, renewals, on_notice }
    }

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
        let mut taking_down = None;
        while !lease.revoked.get() {
            lease.pace.borrow_mut().begin_renewal(self.moment());
            // A member that cannot write back must look cut off, or it would keep its locks.
            while self.disk.is_reconnecting() {
                sleep(PROBING).await;
            }
            let (began, slot) = (now(), self.slot());
            let answer = match slot {
                Some(slot) => self.renew_once(slot, &mut taking_down).await,
                // It has no caches yet, but must show that it is fit to fence others.
                None => Ledger::read(&*lease.disk, 1).await.map(|_| false),
            };
            lease.pace.borrow_mut().end_renewal(self.moment());
            // A lease must not outlast the handle that the member writes back through.
            let answer =
                if self.disk.is_broken() { self.disk.flush().await.and(answer) } else { answer };
            match answer {
                _ if lease.revoked.get() => return,
                Ok(counts) => self.extend_lease(counts.then(|| began + length)),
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

    pub(super) fn pace_of_renewals(&self) -> Grade {
        self.lease.pace.borrow().grade(self.moment())
    }

    pub(super) fn renewal_open_for(&self) -> Duration {
        self.lease.pace.borrow().open_for(self.moment())
    }

    /// On the attentive clock, since a pause of this process is not the path's fault.
    fn moment(&self) -> Moment {
        Moment { at: self.masters.clock.now(), bytes_moved: self.lease.disk.bytes_moved() }
    }

    /// Returns whether the renewal counts. A notice cannot come down while the disk's flushes stall, so that
    /// write is left in `taking_down`. Renewals go on meanwhile, or the masters would take this member
    /// to have lost the disk.
    async fn renew_once(
        &self,
        slot: u32,
        taking_down: &mut Option<DiskFuture<()>>,
    ) -> Result<bool, DiskError> {
        let (lease, disk) = (&self.lease, &*self.lease.disk);
        let (era, slots) = (self.view.borrow().era, self.candidate.volume_slots);
        let hindsight = self.environment.hindsight.as_deref();
        if let Some(hindsight) = hindsight
            && hindsight.has_gone_back(disk, era, slots).await?
        {
            self.give_up(&JoinError::DiskWentBack.to_string());
            return Ok(false);
        }
        let renewal = Renewal { by: self.incarnation, number: lease.renewals() };
        if let Some(written) = taking_down.as_mut().and_then(FutureExt::now_or_never) {
            *taking_down = None;
            written?;
            lease.on_notice.set(false);
        }
        let proof = ledger::renew_lease(disk, slot, renewal);
        let notice = match taking_down {
            Some(_) => proof.await.map(|()| None)?,
            None => try_join(proof, ledger::read_notice(disk, slot)).await?.1,
        };
        if let Some(hindsight) = hindsight {
            hindsight.remember(Footprint { slot, renewal, serial: self.anchor.serial.get() });
        }
        lease.on_notice.set(lease.on_notice.get() || notice.is_some());
        // One that has lost most masters will be fenced for it, and should not make them wait.
        if lease.on_notice.get()
            && taking_down.is_none()
            && !self.masters.has_lost_most(&self.view())
        {
            let mut write = ledger::write_notice(disk, slot, None);
            match timeout(self.candidate.lease / RENEWALS_PER_LEASE, &mut write).await {
                Ok(written) => lease.on_notice.set(written.map(|()| false)?),
                Err(_) => *taking_down = Some(write),
            }
        }
        Ok(!lease.on_notice.get())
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
                // The masters may be about to fence it for having lost the disk.
                self.news.notify_one();
            }
            self.announce();
        }
    }
}
