//! Finds out whether a part of the disk is silent to this member alone.
//!
//! Many servers carry a disk on Ceph, and the lease needs only a few of them. So a member whose requests
//! go unanswered probes their places, and reports one that stays silent. The masters then have the
//! others probe the same place. A probe only reads, so a write that waits for room proves nothing.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use glockworks_disk::{Disk, DiskError};
use glockworks_runtime::{beat, now, sleep, timeout};

use super::Life;
use crate::protocol::{MOST_COMPARED_PLACES, ToMaster};
use crate::timing::{ATTEMPT, PULSE};

const LONG_WAIT: Duration = Duration::from_secs(1);
const STILL_PULSES_OF_A_SILENCE: u32 = 2;
const MOST_PROBES: usize = 4 * MOST_COMPARED_PLACES;

#[derive(Default)]
pub struct Reach {
    silent_place: Cell<Option<u64>>,
    /// The places that it is probing because a master has asked.
    compared: RefCell<BTreeSet<u64>>,
}

impl Reach {
    pub fn silent_place(&self) -> Option<u64> {
        self.silent_place.get()
    }
}

impl Life {
    pub(super) async fn watch_reach(self: Rc<Self>) {
        loop {
            beat(PULSE).await;
            self.probe_unanswered().await;
            self.reach.silent_place.set(None);
        }
    }

    async fn probe_unanswered(&self) {
        let places = self.disk.unanswered_places(LONG_WAIT).into_iter().take(MOST_PROBES);
        let mut probes = Vec::from_iter(places.map(|place| (place, self.disk.probe_place(place))));
        let began = now();
        let look = || (self.disk.unanswered_places(began.elapsed()).len(), self.lease.renewals());
        let mut still_pulses = 0;
        while let Some(&(place, _)) = probes.first() {
            let is_silent = still_pulses >= STILL_PULSES_OF_A_SILENCE;
            self.reach.silent_place.set(is_silent.then_some(place));
            if is_silent {
                self.masters.broadcast(&ToMaster::CannotReach(place));
            }
            let (ahead, renewals) = look();
            sleep(PULSE).await;
            probes.retain_mut(|(_, probe)| probe.now_or_never().is_none());
            // A probe may only be queued behind this member's own requests, or stand still with them all.
            let (ahead_now, renewals_now) = look();
            if ahead_now < ahead || self.renewal_open_for() >= LONG_WAIT {
                still_pulses = 0;
            } else {
                still_pulses += u32::from(renewals_now != renewals);
            }
        }
    }

    pub(super) fn probe_for_comparison(self: &Rc<Self>, place: u64) {
        let mut compared = self.reach.compared.borrow_mut();
        if compared.len() < MOST_PROBES && compared.insert(place) {
            let (core, probe) = (Rc::clone(self), self.disk.probe_place(place));
            self.tasks.spawn(async move {
                if probe.await.is_ok() {
                    core.masters.broadcast(&ToMaster::Reached(place));
                }
                // Every master asks, and one answer serves them all.
                sleep(PULSE / 2).await;
                core.reach.compared.borrow_mut().remove(&place);
            });
        }
    }
}

/// For a node that could not reach `place` when it was last a member. It would only be fenced again.
pub(super) async fn outwait_silence(
    disk: &dyn Disk,
    place: u64,
    node: &str,
) -> Result<(), DiskError> {
    let mut probe = disk.probe_place(place);
    if let Ok(outcome) = timeout(ATTEMPT, &mut probe).await {
        return outcome;
    }
    tracing::warn!(node, address = place, "staying out until this node reaches all of the disk");
    probe.await
}
