//! What keeps a member in the farm: the pulse that reports on all its parts, and the end of them all.

use std::rc::Rc;

use glockworks_disk::DiskError;
use glockworks_net::LEVEL_OF_0_7;

use super::calls::Calling;
use super::life::Life;
use super::{Anchor, Duties, Health, Locking};
use crate::protocol::{Lag, Pulse, ToMaster, Wish};
use crate::timing::{ATTEMPT, JUDGEMENT, NEAR, SHORT_PAUSE};
use crate::{TraceEvent, View};

/// The lowest part that can end the incarnation.
pub(super) struct Standing {
    pub life: Rc<Life>,
    pub calling: Rc<Calling>,
    pub locking: Rc<Locking>,
    pub health: Health,
    pub anchor: Anchor,
    pub duties: Duties,
}

impl Standing {
    /// Ends the incarnation if `error` means that its key or its handle is of no more use.
    pub(super) fn note_disk_error(&self, error: &DiskError) {
        if matches!(error, DiskError::Fenced | DiskError::Reserved | DiskError::Replaced(_))
            || self.life.disk.is_broken()
            || self.life.lease.disk.is_broken()
        {
            self.give_up(&error.to_string());
        }
    }

    pub(super) fn give_up(&self, reason: &str) {
        if !self.life.is_over() {
            self.life.masters.wish.set(Wish::Quit);
            self.send_pulse();
            self.end(reason);
        }
    }

    pub(super) fn end(&self, reason: &str) {
        if !self.life.is_over() {
            let (node, member) = (&self.life.candidate.name, self.life.incarnation.0);
            tracing::warn!(node, member, reason, "this incarnation is over");
            self.life.trace(TraceEvent::Over);
            self.life.environment.had_troubled_links.set(self.has_troubled_links());
            self.life.environment.silent_place.set(self.life.reach.silent_place());
            self.stop(reason);
        }
    }

    pub(super) fn stop(&self, reason: &str) {
        self.life.end_reason.replace(Some(reason.to_owned()));
        self.life.lease.revoke();
        self.life.tasks.stop();
        self.life.masters.close();
        self.locking.locks.fail_all();
        self.calling.calls.fail_all();
        self.life.notaries.fail_all();
        self.life.announce();
    }

    pub(super) fn send_pulse(&self) {
        let view = self.life.view();
        let wish = match self.life.masters.wish.get() {
            Wish::Nothing if self.is_ready_to_join(&view) => Wish::Join,
            wish => wish,
        };
        self.life.tell_of_store(None);
        for &(victim, progress) in &*self.duties.progress.borrow() {
            self.life.masters.broadcast(&ToMaster::Progress(victim, progress));
        }
        if let Some(time) = self.life.environment.watchdog
            && view.level >= LEVEL_OF_0_7
            && view.watchdog_of(self.life.incarnation).is_none()
        {
            self.life.masters.broadcast(&ToMaster::Watchdog(time));
        }
        let lag = self.life.masters.note_pulse();
        if view.level >= LEVEL_OF_0_7 {
            self.report_slowness(lag);
        }
        self.life.masters.broadcast(&ToMaster::Pulse(Pulse {
            epoch: view.epoch,
            wish,
            renewals: self.life.lease.renewals(),
            disk_serial: self.anchor.serial.get(),
            lost_masters: self.life.masters.losses(),
            troubled_links: self.life.masters.grades(),
            masters_to_relieve: self.life.masters.wanting_relief(),
            disk_link: self.health.disk_link().max(self.life.pace_of_renewals()),
            has_stalled_flush: self.life.flushes.has_stalled(),
            flushes: self.life.flushes.compared(),
            recovered: self.duties.recovered(),
            anchoring: self.owes_anchor(view.shard_epoch()),
            swept: self.duties.has_swept(),
            saw_fork: self.anchor.saw_fork.get(),
        }));
        for back in self.duties.handed_back() {
            self.life.masters.broadcast(&ToMaster::HandBack(back));
        }
    }

    /// Its own, and that of its peers. While all is well there is nothing to send.
    fn report_slowness(&self, lag: Lag) {
        if lag.pause >= SHORT_PAUSE || lag.distance >= NEAR {
            self.life.masters.broadcast(&ToMaster::Lag(lag));
        }
        let awaited = self.calling.calls.awaited_for(JUDGEMENT + lag.pause);
        if !awaited.is_empty() {
            self.life.masters.broadcast(&ToMaster::KeptWaitingBy(awaited));
        }
    }

    /// One that joined without reaching most masters would only be fenced, over and over.
    fn is_ready_to_join(&self, view: &View) -> bool {
        if view.members.contains_key(&self.life.incarnation) || self.life.awaits_notaries(view) {
            return false;
        }
        let (reached, serving) = (self.life.masters.in_touch(view).len(), view.serving().count());
        let waited = self.life.masters.age() >= self.life.timing.master_silence.max(ATTEMPT);
        // After a crash of everything the first master takes every shard, and may have lost its notes.
        let is_cold_start = view.live().next().is_none() && view.dead().next().is_some();
        let has_all = reached == serving && !(is_cold_start && self.life.masters.lacks_an_echo());
        reached * 2 > serving && (has_all || waited)
    }
}
