//! Grades a member's two connections to the block store.
//!
//! The lease's carries the same for every member, so all of its readings count. The data's can be
//! bad by itself, as when it takes another cable of a bond. But a queue or a loss there may be the
//! member's own doing, so it is judged only while it carries next to nothing. And trouble that the two
//! share is left to the lease's, which recovers from it in step with the other members'.

use glockworks_disk::Disk;
use glockworks_runtime::Instant;

use crate::gauge::{Gauge, Grade, SlightDelay};
use crate::timing::{LAG, PULSE};

/// More than this, open or answered within a pulse, makes the data's connection busy.
const QUIET_BYTES: u64 = 64 << 10;

/// Both directions of one connection.
#[derive(Default)]
pub struct DiskLink {
    there: Gauge,
    back: Gauge,
}

impl DiskLink {
    pub fn on_trial() -> Self {
        Self { there: Gauge::on_trial(), back: Gauge::on_trial() }
    }

    pub fn grade(&self) -> Grade {
        self.there.grade().max(self.back.grade())
    }

    pub fn take(&mut self, disk: &dyn Disk, slight_delay: SlightDelay, now: Instant) {
        disk.link_reading().into_iter().for_each(|it| self.there.take(it, slight_delay, now));
        disk.link_reading_back().into_iter().for_each(|it| self.back.take(it, slight_delay, now));
    }

    fn start_afresh(&mut self, disk: &dyn Disk) {
        self.there = Gauge::starting_at(disk.link_reading());
        self.back = Gauge::starting_at(disk.link_reading_back());
    }
}

/// What else bears on a reading of the data's connection.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Setting {
    /// The member has yet to be admitted, and nothing is excused.
    Candidacy,
    LeaseLinkIsGood,
    LeaseLinkIsTroubled,
}

#[derive(Default)]
pub struct DataLink {
    link: DiskLink,
    /// When the present pulse began, and the bytes that had been moved by then.
    counted: (Instant, u64),
    /// It is not being judged, or its round trips may still show why it was not.
    is_excused: bool,
    /// While it is excused, the most that can be said against it.
    is_slow: bool,
}

impl DataLink {
    pub fn on_trial() -> Self {
        Self { link: DiskLink::on_trial(), ..Self::default() }
    }

    pub fn grade(&self) -> Grade {
        if self.is_slow { Grade::Doubtful } else { self.link.grade() }
    }

    /// Takes a reading and sends a probe, once in a pulse unless the link is in doubt. Returns
    /// whether it wants to again soon.
    pub fn probe(&mut self, disk: &dyn Disk, setting: Setting, now: Instant) -> bool {
        let Some(reading) = disk.link_reading() else { return false };
        let is_busy = disk.bytes_open() + (disk.bytes_moved() - self.counted.1) > QUIET_BYTES;
        let is_due = now - self.counted.0 >= PULSE;
        if is_due {
            self.counted = (now, disk.bytes_moved());
        }
        self.is_excused = setting != Setting::Candidacy
            && (is_busy
                || setting == Setting::LeaseLinkIsTroubled
                || (self.is_excused && self.link.there.may_be_draining(reading)));
        self.is_slow = self.is_excused && reading.round_trip >= LAG;
        if self.is_excused {
            self.link.start_afresh(disk);
        } else {
            // The store holds back its acknowledgement of a request that it is slow to answer.
            self.link.take(disk, SlightDelay::Ignored, now);
        }
        let is_in_doubt = !is_busy && self.grade() != Grade::Good;
        if is_due || is_in_doubt {
            disk.probe_link();
        }
        is_in_doubt
    }
}
