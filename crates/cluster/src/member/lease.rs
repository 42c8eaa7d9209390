//! Renewing the [lease](crate::lease) at the disk, which needs neither etcd nor the masters. `bridge`
//! covers for a late renewal, and `notices` has the one shortcut to a lease's end.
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
use glockworks_lock::MasterId;
use glockworks_runtime::{Instant, next_beat, now, sleep, timeout, timeout_at};
use tokio::sync::Notify;

use super::hindsight::Footprint;
use super::{Life, Standing};
use crate::gauge::Grade;
use crate::ledger::{self, Ledger, Renewal};
use crate::pace::{Moment, Pace};
use crate::timing::{PROBING, renewal_interval};
use crate::{JoinError, Timing, lease};

pub struct Lease {
    /// It has the member's key.
    pub disk: Rc<dyn Disk>,
    pace: RefCell<Pace>,
    pub machine: RefCell<lease::Lease>,
    pub pleaded_at: Cell<Instant>,
    pub extended: Notify,
    /// A lease from the disk's last answer, which a member without a slot has too.
    pub key_good_until: Rc<Cell<Instant>>,
    revoked: Cell<bool>,
    renewals: Cell<u64>,
    /// A notice has been seen, and is not yet known to be durably down.
    on_notice: Cell<bool>,
    /// The block store's run that a durable renewal names.
    durable_run: Cell<Option<u64>>,
}

impl Lease {
    pub fn new(disk: Rc<dyn Disk>, timing: Timing) -> Self {
        let machine = lease::Lease::new(timing.lease, timing.disk_outage).into();
        let pace = Pace::new(timing.lease).into();
        let (pleaded_at, extended, key_good_until, revoked, renewals, on_notice, durable_run) =
            Default::default();
        Self {
            disk,
            pace,
            machine,
            pleaded_at,
            extended,
            key_good_until,
            revoked,
            renewals,
            on_notice,
            durable_run,
        }
    }

    pub fn left(&self) -> Duration {
        if self.revoked.get() { Duration::ZERO } else { self.machine.borrow().until() - now() }
    }

    pub fn is_without_disk(&self) -> bool {
        self.revoked.get() || self.machine.borrow().unbridged_until() <= now()
    }

    pub fn renewals(&self) -> u64 {
        self.renewals.get()
    }

    /// For good.
    pub fn revoke(&self) {
        self.revoked.set(true);
    }
}

impl Standing {
    pub(super) async fn renew_lease(self: Rc<Self>) {
        let (lease, length) = (&self.life.lease, self.life.candidate.lease);
        let node = &self.life.candidate.name;
        let mut taking_down = None;
        while !lease.revoked.get() {
            lease.pace.borrow_mut().begin_renewal(self.life.moment());
            // A member that cannot write back must look cut off, or it would keep its locks.
            while self.life.disk.is_reconnecting() {
                self.bridging(sleep(PROBING)).await;
            }
            let (began, slot, next) =
                (now(), self.life.slot(), next_beat(renewal_interval(length)));
            let answer = match slot {
                Some(slot) => self.bridging(self.renew_once(slot, &mut taking_down)).await,
                // It has no caches yet, but must show that it is fit to fence others.
                None => Ledger::read(&*lease.disk, 1).await.map(|_| false),
            };
            lease.pace.borrow_mut().end_renewal(self.life.moment());
            // A lease must not outlast the handle that the member writes back through.
            let answer = if self.life.disk.is_broken() {
                self.life.disk.flush().await.and(answer)
            } else {
                answer
            };
            match answer {
                _ if lease.revoked.get() => return,
                Ok(counts) => {
                    if counts || slot.is_none() {
                        lease.key_good_until.set(began + length);
                    }
                    self.note_renewal(counts.then_some(began));
                }
                Err(error) => {
                    tracing::warn!(node, %error, "cannot renew the lease");
                    self.note_disk_error(&error);
                }
            }
            let given_slot = async {
                match slot {
                    Some(_) => std::future::pending().await,
                    None => self.life.until(|| self.life.slot().is_some()).await,
                }
            };
            let _ = self.bridging(timeout_at(next, given_slot)).await;
        }
    }

    /// Returns whether the renewal counts. A notice cannot come down while the disk's flushes stall, so that
    /// write is left in `taking_down`. Renewals go on meanwhile, or the masters would take this member
    /// to have lost the disk.
    async fn renew_once(
        &self,
        slot: u32,
        taking_down: &mut Option<DiskFuture<()>>,
    ) -> Result<bool, DiskError> {
        let (lease, disk) = (&self.life.lease, &*self.life.lease.disk);
        let (era, slots) = (self.life.view.borrow().era, self.life.candidate.volume_slots);
        let hindsight = self.life.environment.hindsight.as_deref();
        if let Some(hindsight) = hindsight {
            if hindsight.has_gone_back(disk, era, slots).await? {
                self.give_up(&JoinError::DiskWentBack.to_string());
                return Ok(false);
            }
            self.tell_of_renewal(hindsight);
        }
        let renewal = Renewal { by: self.life.incarnation, number: lease.renewals() };
        if let Some(written) = taking_down.as_mut().and_then(FutureExt::now_or_never) {
            *taking_down = None;
            written?;
            lease.on_notice.set(false);
        }
        let proof = async {
            let run = disk.witness().map(|it| it.run_id);
            ledger::renew_lease(disk, slot, renewal).await?;
            // Whoever fences this member must find which run of the store it had last checked.
            if run != lease.durable_run.get() {
                disk.flush().await?;
                lease.durable_run.set(run);
            }
            Ok::<_, DiskError>(())
        };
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
            && !self.life.masters.has_lost_most(&self.life.view())
        {
            let mut write = ledger::write_notice(disk, slot, None);
            match timeout(renewal_interval(self.life.candidate.lease), &mut write).await {
                Ok(written) => lease.on_notice.set(written.map(|()| false)?),
                Err(_) => *taking_down = Some(write),
            }
        }
        Ok(!lease.on_notice.get())
    }

    /// `began` is `None` for a renewal that does not count.
    fn note_renewal(self: &Rc<Self>, began: Option<Instant>) {
        let lease = &self.life.lease;
        if lease.renewals.replace(lease.renewals() + 1) == 0 {
            self.life.news.notify_one();
        }
        let Some(began) = began else { return };
        let (was_bridged, ended) =
            (!lease.left().is_zero(), lease.machine.borrow().unbridged_until());
        if ended != Instant::ORIGIN && ended <= now() {
            let (node, lapse_ms) = (&self.life.candidate.name, ended.elapsed().as_millis());
            if was_bridged {
                tracing::warn!(node, lapse_ms, "the disk is back; the masters bridged the lease");
            } else {
                tracing::warn!(node, lapse_ms, "the lease was renewed late; this node was paused");
            }
            self.life.environment.observer.count(|totals| &mut totals.late_renewals);
            // The masters may be about to fence it for having lost the disk.
            self.life.news.notify_one();
        }
        self.extend_lease(|machine| machine.handle_renewal(began));
        self.review_vouchers();
    }

    pub(super) fn note_vouching(&self, master: MasterId, asked: Instant) {
        if asked <= self.life.lease.pleaded_at.get() {
            self.extend_lease(|machine| machine.handle_vouching(master, asked));
        }
    }

    fn extend_lease(&self, event: impl FnOnce(&mut lease::Lease)) {
        let had_lapsed = self.life.lease.left().is_zero();
        event(&mut self.life.lease.machine.borrow_mut());
        self.life.lease.extended.notify_waiters();
        if had_lapsed {
            self.life.announce();
        }
    }
}

impl Life {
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
}
