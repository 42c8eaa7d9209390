//! Watches a member's links to the masters, the disk and other members. The masters decide what to
//! do about the first two, from the grades in its pulses. `peers` routes calls around the third.
//!
//! One fault often spoils all of a machine's links, and the traffic shows it on one at a time. If
//! each were found in its own time, masters would be benched in turn before the member was fenced.
//! So trouble on any link has the member test the others at once.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use glockworks_lock::MasterId;
use glockworks_net::full_size_padding;
use glockworks_runtime::{Instant, beat, next_beat, sleep};

use super::Standing;
use super::disk_links::{DataLink, DiskLink, Setting};
use crate::gauge::{Gauge, Grade, SlightDelay};
use crate::protocol::ToMaster;
use crate::timing::{LASTING_TROUBLE, PROBING, PULSE};

/// A wait for the disk that is this long may be a large packet that cannot pass.
const LONG_WAIT: Duration = Duration::from_secs(1);
/// A node that moves this much may be filling a queue on its own link. It is a third of 100 Mbit/s.
const STREAM_BYTES_PER_SECOND: f64 = 4e6;
const DISK_PROBES_PER_PULSE: u32 = 4;
/// A member that has moved no data for this long is resting. Its link to the disk holds nobody up, and is
/// probed only this often. That saves most of what an idle node costs the store.
const REST: Duration = Duration::from_secs(4);

/// Of the links to masters that are not good, and of the link to the disk.
type Grades = (Vec<(MasterId, Grade)>, Grade);

pub struct Health {
    /// Its links start out bad, because the incarnation before it ended with them in trouble.
    pub is_on_trial: bool,
    lease_link: RefCell<DiskLink>,
    data_link: RefCell<DataLink>,
    /// These two are on the attentive clock.
    probing_all_until: Cell<Instant>,
    next_size_test: Cell<Instant>,
}

impl Health {
    pub fn new(is_on_trial: bool) -> Self {
        let (lease_link, data_link, probing_all_until, next_size_test) = Default::default();
        Self { is_on_trial, lease_link, data_link, probing_all_until, next_size_test }
    }

    pub fn new_gauge(&self) -> Gauge {
        if self.is_on_trial { Gauge::on_trial() } else { Gauge::default() }
    }

    pub fn disk_link(&self) -> Grade {
        self.lease_link.borrow().grade().max(self.data_link.borrow().grade())
    }
}

/// Tells whether this node has been streaming lately.
struct Traffic {
    counted: (Instant, u64),
    slight_delay: SlightDelay,
    /// Since when the data's handle has had this count of bytes.
    disk_used: (Instant, u64),
}

impl Traffic {
    fn is_resting(&mut self, disk_bytes: u64, now: Instant) -> bool {
        if disk_bytes != self.disk_used.1 {
            self.disk_used = (now, disk_bytes);
        }
        now - self.disk_used.0 >= REST
    }

    fn note(&mut self, total_bytes: u64, now: Instant) -> SlightDelay {
        let (then, bytes_then) = self.counted;
        if now - then >= 2 * PULSE {
            let rate = total_bytes.saturating_sub(bytes_then) as f64 / (now - then).as_secs_f64();
            let streams = rate >= STREAM_BYTES_PER_SECOND;
            self.slight_delay = if streams { SlightDelay::Excused } else { SlightDelay::Counted };
            self.counted = (now, total_bytes);
        }
        self.slight_delay
    }
}

impl Standing {
    pub(super) async fn watch_links(self: Rc<Self>) {
        // A SAN's link cannot be read, and so could never pass a trial.
        if self.health.is_on_trial && self.life.lease.disk.link_reading().is_some() {
            self.health.lease_link.replace(DiskLink::on_trial());
            self.health.data_link.replace(DataLink::on_trial());
        }
        let grades = || (self.life.masters.grades(), self.health.disk_link());
        let troubles = |(masters, disk): &Grades| masters.len() + usize::from(*disk != Grade::Good);
        let mut before = grades();
        let counted = (self.life.masters.clock.now(), 0);
        let mut traffic =
            Traffic { counted, slight_delay: SlightDelay::Counted, disk_used: counted };
        let mut probed_for = Instant::ORIGIN;
        loop {
            let now = self.life.masters.clock.now();
            let probes_all = now < self.health.probing_all_until.get();
            let slight_delay = traffic.note(self.bytes_moved(), now);
            let is_resting = traffic.is_resting(self.life.disk.bytes_moved(), now)
                && !probes_all
                && troubles(&before) == 0;
            let is_due = std::mem::replace(&mut probed_for, next_beat(REST)) != probed_for;
            let is_probing = self.life.masters.probe(probes_all, slight_delay)
                | ((is_due || !is_resting) && self.probe_disk_link(probes_all, slight_delay, now))
                | self.calling.probe_peers(slight_delay, now);

            let after = grades();
            let has_new_trouble = troubles(&after) > troubles(&before);
            if has_new_trouble {
                self.probe_all_links();
            }
            if has_new_trouble || self.is_kept_waiting() {
                self.test_large_packets(now);
            }
            if after != before {
                self.life.news.notify_one();
                self.log_bad_links(&before, &after);
            }
            before = after;
            if is_probing || has_new_trouble {
                sleep(PROBING).await;
            } else if is_resting {
                beat(PULSE).await;
            } else {
                self.sample_disk_link(slight_delay).await;
            }
        }
    }

    /// Lets a pulse go by, unless the link to the disk comes into doubt. The lease's connection
    /// carries so little else that a quarter of its packets could go missing unseen for seconds.
    async fn sample_disk_link(&self, slight_delay: SlightDelay) {
        for _ in 1..DISK_PROBES_PER_PULSE {
            beat(PULSE / DISK_PROBES_PER_PULSE).await;
            if self.probe_disk_link(false, slight_delay, self.life.masters.clock.now()) {
                return;
            }
        }
        beat(PULSE / DISK_PROBES_PER_PULSE).await;
    }

    fn log_bad_links(&self, (masters_before, disk_before): &Grades, (masters, disk): &Grades) {
        let (node, view) = (&self.life.candidate.name, self.life.view());
        let new = masters.iter().filter(|it| it.1 == Grade::Bad && !masters_before.contains(it));
        let masters = new.filter_map(|(id, _)| Some(view.masters.get(id)?.name.as_str()));
        let store = (*disk == Grade::Bad && disk != disk_before).then_some("the store");
        for to in masters.chain(store) {
            tracing::warn!(node, to, "a link is slow, loses packets or keeps breaking");
        }
    }

    /// For long enough to put a link in doubt, if it deserves that.
    pub(super) fn probe_all_links(&self) {
        self.health.probing_all_until.set(self.life.masters.clock.now() + 2 * PULSE);
    }

    fn bytes_moved(&self) -> u64 {
        self.life.disk.bytes_moved() + self.calling.bytes_delivered_to_peers()
    }

    /// Returns whether the link wants probing again soon.
    fn probe_disk_link(&self, even_if_good: bool, slight_delay: SlightDelay, now: Instant) -> bool {
        if self.life.lease.disk.link_reading().is_none() {
            return false;
        }
        let mut lease_link = self.health.lease_link.borrow_mut();
        lease_link.take(&*self.life.lease.disk, slight_delay, now);
        // Even a good link is probed, since only the answer tells of losses on the way back.
        self.life.lease.disk.probe_link();
        let setting = match lease_link.grade() {
            _ if !self.life.view.borrow().is_live(self.life.incarnation) => Setting::Candidacy,
            Grade::Good => Setting::LeaseLinkIsGood,
            Grade::Doubtful | Grade::Bad => Setting::LeaseLinkIsTroubled,
        };
        self.health.data_link.borrow_mut().probe(&*self.life.disk, setting, now)
            || even_if_good
            || lease_link.grade() != Grade::Good
    }

    /// What is stuck on its way *to* this member shows in no reading here, only as a wait.
    fn is_kept_waiting(&self) -> bool {
        self.life.disk_silent_for() >= LONG_WAIT
            || self.life.masters.has_just_lost_one(self.life.timing)
            || self.calling.calls.is_testing_a_route()
    }

    /// Each master answers in kind. A link that cannot carry either packet falls silent.
    fn test_large_packets(&self, now: Instant) {
        if now >= self.health.next_size_test.get() {
            self.health.next_size_test.set(now + LASTING_TROUBLE);
            self.life.masters.broadcast(&ToMaster::Probe(full_size_padding()));
        }
    }

    /// Whether a link was in trouble that a later incarnation should not simply trust.
    pub(super) fn has_troubled_links(&self) -> bool {
        self.health.disk_link() != Grade::Good
            || !self.life.masters.grades().is_empty()
            || self.life.flushes.has_stalled()
    }
}
