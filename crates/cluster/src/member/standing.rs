//! What keeps a member in the farm: the pulse that reports on all its parts, and the end of them all.

use std::rc::Rc;

use glockworks_disk::DiskError;
use glockworks_net::LEVEL_OF_0_7;
use glockworks_runtime::stands_on;

use super::{Anchor, Duties, Health, Locking};
use crate::protocol::{Pulse, ToMaster, Wish};
use crate::{TraceEvent, View};

/// The lowest storey that can end the incarnation.
pub(super) struct Standing {
    pub locking: Rc<Locking>,
    pub health: Health,
    pub anchor: Anchor,
    pub duties: Duties,
}

stands_on!(Standing.locking: Locking);

impl Standing {
    /// Ends the incarnation if `error` means that its key or its handle is of no more use.
    pub(super) fn note_disk_error(&self, error: &DiskError) {
        if matches!(error, DiskError::Fenced | DiskError::Reserved | DiskError::Replaced(_))
            || self.disk.is_broken()
            || self.lease.disk.is_broken()
        {
            self.give_up(&error.to_string());
        }
    }

    pub(super) fn give_up(&self, reason: &str) {
        if !self.is_over() {
            self.masters.wish.set(Wish::Quit);
            self.send_pulse();
            self.end(reason);
        }
    }

    pub(super) fn end(&self, reason: &str) {
        if !self.is_over() {
            let (node, member) = (&self.candidate.name, self.incarnation.0);
            tracing::warn!(node, member, reason, "this incarnation is over");
            self.trace(TraceEvent::Over);
            self.environment.had_troubled_links.set(self.has_troubled_links());
            self.environment.silent_place.set(self.reach.silent_place());
            self.stop(reason);
        }
    }

    pub(super) fn stop(&self, reason: &str) {
        self.end_reason.replace(Some(reason.to_owned()));
        self.lease.revoke();
        self.tasks.stop();
        self.masters.close();
        self.locks.fail_all();
        self.calls.fail_all();
        self.announce();
    }

    pub(super) fn send_pulse(&self) {
        let view = self.view();
        let wish = match self.masters.wish.get() {
            Wish::Nothing if self.is_ready_to_join(&view) => Wish::Join,
            wish => wish,
        };
        self.tell_of_store(None);
        for &(victim, progress) in &*self.duties.progress.borrow() {
            self.masters.broadcast(&ToMaster::Progress(victim, progress));
        }
        if let Some(time) = self.environment.watchdog
            && view.level >= LEVEL_OF_0_7
            && view.watchdog_of(self.incarnation).is_none()
        {
            self.masters.broadcast(&ToMaster::Watchdog(time));
        }
        self.masters.broadcast(&ToMaster::Pulse(Pulse {
            epoch: view.epoch,
            wish,
            renewals: self.lease.renewals(),
            disk_serial: self.anchor.serial.get(),
            lost_masters: self.masters.losses(),
            troubled_links: self.masters.grades(),
            masters_to_relieve: self.masters.wanting_relief(),
            disk_link: self.health.disk_link().max(self.pace_of_renewals()),
            has_stalled_flush: self.flushes.has_stalled(),
            flushes: self.flushes.compared(),
            recovered: self.duties.recovered(),
            anchoring: self.owes_anchor(view.shard_epoch()),
            swept: self.duties.has_swept(),
            saw_fork: self.anchor.saw_fork.get(),
        }));
        for back in self.duties.handed_back() {
            self.masters.broadcast(&ToMaster::HandBack(back));
        }
    }

    /// One that joined without reaching most masters would only be fenced, over and over.
    fn is_ready_to_join(&self, view: &View) -> bool {
        if view.members.contains_key(&self.incarnation) {
            return false;
        }
        let (reached, serving) = (self.masters.in_touch(view).len(), view.serving().count());
        let waited = self.masters.age() >= self.timing.master_silence;
        // After a crash of everything the first master takes every shard, and may have lost its notes.
        let is_cold_start = view.live().next().is_none() && view.dead().next().is_some();
        let has_all = reached == serving && !(is_cold_start && self.masters.lacks_an_echo());
        reached * 2 > serving && (has_all || waited)
    }
}
