//! What one master has seen of each member. Pure; times are from an attentive clock.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use glockworks_disk::hearsay::{Hearsay, Sighting};
use glockworks_disk::nbd;
use glockworks_lock::{Incarnation, LockId, MasterId};
use glockworks_runtime::Instant;

use super::notes::LatestRenewals;
use super::toll::{Condition, Toll};
use crate::fencing::lease_end;
use crate::gauge::{Gauge, Grade};
use crate::protocol::{Lag, Loss, MOST_COMPARED_PLACES, Progress, Pulse, Wish};
use crate::timing::{
    ABANDONED, COMPARISON, CONVALESCENCE, CROWD_PATIENCE, DISK_SILENCE, JUDGEMENT,
    LASTING_SLIGHT_LAG, LASTING_TROUBLE, LATE, LONG_PAUSE, LONGEST_RESET, PROBATION, PULSE,
};
use crate::view::{Candidate, HandBack};
use crate::{Cause, Duty, Timing, View};

/// A blame counts only if the member was in touch for this long before it. Otherwise the answer may
/// be on its way.
const STEADY: Duration = Duration::from_secs(3);
/// A member that has lacked the disk for this long may be holding others up, until as long after.
const HOLDING_UP: Duration = Duration::from_secs(3);

/// Which of a member's links are not good.
#[derive(Clone, Copy)]
pub enum Trouble {
    ThisMaster,
    MostMasters,
    Disk,
}

impl Trouble {
    const ALL: [Self; 3] = [Self::ThisMaster, Self::MostMasters, Self::Disk];
}

/// The first and the latest report of something that has gone on without a break.
#[derive(Clone, Copy)]
struct Spell {
    since: Instant,
    last: Instant,
}

impl Spell {
    fn prolong(spell: Option<Self>, now: Instant) -> Self {
        let since = spell.filter(|it| now - it.last < LATE).map_or(now, |it| it.since);
        Self { since, last: now }
    }

    fn has_long_overlapped(self, other: Self) -> bool {
        self.last.min(other.last) - self.since.max(other.since) >= LASTING_TROUBLE
    }
}

/// A member, or a process that would like to be one.
#[derive(Default)]
pub struct Witness {
    pub candidate: Option<Candidate>,
    /// Where its last connection came from.
    source: Option<IpAddr>,
    pub pulse: Pulse,
    sighting: Option<Sighting>,
    pub handed_back: BTreeMap<Duty, HandBack>,
    /// Of the fencings that are its duty.
    pub progress: BTreeSet<(Incarnation, Progress)>,
    pub watchdog: Option<Duration>,
    /// When this master first saw the view say so. Its lease was over by then.
    replayed_at: Option<Instant>,
    /// An operator wants it fenced.
    pub is_condemned: bool,
    /// Grades the link from this master to it.
    pub gauge: Gauge,
    pub toll: Toll,
    linked: bool,
    /// It is live in the view, or awaits replay.
    is_member: bool,
    /// The start of an unbroken run of contact in both directions, and the last sign of it.
    contact: Option<(Instant, Instant)>,
    /// When it last said that it had lost this master.
    missed_me_at: Option<Instant>,
    renewed_at: Option<Instant>,
    /// Weighted: it grows slowly while many are in the same trouble.
    silence: Duration,
    /// Likewise, and not at all while the disk answers nobody.
    disk_silence: Duration,
    /// When that was last [`HOLDING_UP`] or more.
    lacked_disk_at: Option<Instant>,
    /// Since when its pulses have said that its link to the disk is bad.
    disk_link_bad_since: Option<Instant>,
    /// Since when its pulses have said so of each link to a master that is not good.
    doubted_since: BTreeMap<MasterId, Instant>,
    flush_stall: Option<Spell>,
    /// Of flushes that have succeeded.
    flushing: Option<Spell>,
    /// An address at which the disk does not answer it.
    silent_place: Option<(u64, Spell)>,
    /// Those of the compared places at which it does.
    reached: BTreeMap<u64, Spell>,
    /// When it last had each kind of [`Trouble`].
    troubled_at: [Option<Instant>; Trouble::ALL.len()],
    probing: bool,
    refused: bool,
    blamed: Option<(Cause, Instant)>,
}

impl Witness {
    pub fn is_heard(&self, now: Instant) -> bool {
        self.linked && self.contact.is_some_and(|(_, last)| now - last < LATE)
    }

    fn is_steady(&self, now: Instant) -> bool {
        self.is_heard(now) && self.contact.is_some_and(|(since, _)| now - since >= STEADY)
    }

    fn condition(&self, me: MasterId, view: &View, now: Instant) -> Condition {
        if self.link(me) == Grade::Bad && self.pulse.has_trouble_with_most(view)
            || self.has_a_bad_disk_link(now)
        {
            Condition::BadLink
        } else if self.contact.is_some_and(|(_, last)| now - last < PULSE + JUDGEMENT) {
            Condition::Prompt
        } else {
            Condition::Quiet
        }
    }

    pub fn has_disk(&self, now: Instant) -> bool {
        self.renewed_at.is_some_and(|renewed_at| now - renewed_at < LATE)
    }

    /// The grade of its link with `master`, which must be this one, by the worse direction.
    pub fn link(&self, master: MasterId) -> Grade {
        self.gauge.grade().max(self.pulse.grade_of(master))
    }

    pub fn has(&self, trouble: Trouble, me: MasterId, view: &View) -> bool {
        match trouble {
            Trouble::ThisMaster => self.link(me) != Grade::Good,
            Trouble::MostMasters => self.pulse.has_trouble_with_most(view),
            Trouble::Disk => self.pulse.disk_link != Grade::Good,
        }
    }

    pub fn had_lately(&self, trouble: Trouble, now: Instant) -> bool {
        self.troubled_at[trouble as usize].is_some_and(|at| now - at < CONVALESCENCE)
    }

    /// Whether its link to the disk has been bad for so long that the others have tested theirs.
    pub fn has_a_bad_disk_link(&self, now: Instant) -> bool {
        self.disk_link_bad_since.is_some_and(|since| now - since >= COMPARISON)
    }

    /// Whether it says that its link to `master` is bad, or has long been in doubt.
    pub fn finds_poor(&self, master: MasterId, now: Instant) -> bool {
        self.pulse.grade_of(master) == Grade::Bad
            || self.doubted_since.get(&master).is_some_and(|&it| now - it >= LASTING_SLIGHT_LAG)
    }

    /// Whether this one has completed one flush after another while `other`'s stood still. Members
    /// report the start and the end of a stall of the whole disk at slightly different times.
    pub fn has_flushed_past(&self, other: &Self) -> bool {
        self.flush_stall.is_none()
            && self
                .flushing
                .zip(other.flush_stall)
                .is_some_and(|(own, its)| own.has_long_overlapped(its))
    }

    pub fn silent_place(&self, now: Instant) -> Option<u64> {
        self.silent_place.filter(|(_, spell)| now - spell.last < LATE).map(|(place, _)| place)
    }

    /// Whether this one has had one answer after another from the place that was silent to `other`.
    pub fn has_reached_past(&self, other: &Self) -> bool {
        other.silent_place.is_some_and(|(place, its)| {
            self.reached.get(&place).is_some_and(|own| own.has_long_overlapped(its))
        })
    }

    pub fn deserves_notice(&self, timing: Timing) -> bool {
        self.silence.max(self.disk_silence) >= timing.notice()
    }

    /// What one master's word is not enough for, since the fault may be in its own link.
    pub fn suspicion(&self, timing: Timing) -> Option<Cause> {
        if self.refused {
            Some(Cause::ProcessGone)
        } else {
            (self.silence >= timing.node_silence).then_some(Cause::Silent)
        }
    }

    /// What a member that is in touch has shown by itself.
    pub fn conviction(&self, timing: Timing, now: Instant) -> Option<Cause> {
        let blamed = self.blamed.filter(|&(_, at)| now - at < LATE).map(|(cause, _)| cause);
        let diskless = (self.disk_silence >= timing.disk_silence).then_some(Cause::LostDisk);
        blamed.or(diskless).filter(|_| self.is_heard(now))
    }
}

pub struct Evidence {
    me: MasterId,
    pub timing: Timing,
    /// Every member of the view, and every other process that is connected.
    witnesses: BTreeMap<Incarnation, Witness>,
    /// Those that the view has yet to record.
    pub proofs: BTreeSet<Duty>,
    ticked_at: Instant,
    /// The view's `disk_serial`, and when it last moved.
    sign_of_life: (u64, Instant),
    last_served_at: Option<Instant>,
    lacked_store_at: Option<Instant>,
    /// When this master last ran again after standing still. The pulses that it then read were old.
    pub stalled_at: Option<Instant>,
    /// When most members last had trouble with one and the same master, or with the disk.
    server_troubled_at: Option<Instant>,
    /// A live member's link to the disk has just gone bad, or is its only good one.
    pub wants_comparison: bool,
    /// A live member's flush has stalled.
    pub wants_flush: bool,
    /// Addresses of the disk that are silent to live members.
    pub compared_places: Vec<u64>,
    /// This master has a charge against a live member, and cannot write it in the view.
    pub wants_relief: bool,
    /// What members have seen of the block store.
    pub hearsay: Hearsay,
    /// The last state of it that a sync has asked to have noted.
    pub synced: Option<nbd::Witness>,
    /// What they have seen of a device.
    pub renewals: LatestRenewals,
    /// The absentees that an operator says have been off.
    pub forgotten: BTreeSet<String>,
}

impl Evidence {
    pub fn new(me: MasterId, timing: Timing, view: &View, now: Instant) -> Self {
        let mut evidence = Self {
            me,
            timing,
            witnesses: BTreeMap::new(),
            proofs: BTreeSet::new(),
            ticked_at: now,
            sign_of_life: (view.disk_serial, now),
            last_served_at: None,
            lacked_store_at: None,
            stalled_at: None,
            server_troubled_at: None,
            wants_comparison: false,
            wants_flush: false,
            compared_places: Vec::new(),
            wants_relief: false,
            hearsay: Hearsay::default(),
            synced: None,
            renewals: LatestRenewals::default(),
            forgotten: BTreeSet::new(),
        };
        evidence.follow(view, now);
        evidence
    }

    pub fn follow(&mut self, view: &View, now: Instant) {
        for (&member, witness) in &mut self.witnesses {
            witness.is_member = false;
            witness.toll.note_mark(view.is_lagging(member), now);
            witness.handed_back.retain(|&duty, _| view.holder_of(duty) == Some(member));
            witness.progress.retain(|it| view.holder_of(Duty::Fence(it.0)) == Some(member));
        }
        for member in view.replayed() {
            self.witnesses.entry(member).or_default().replayed_at.get_or_insert(now);
        }
        self.forgotten.retain(|name| view.absentees().contains(name));
        for &member in view.members.keys() {
            self.witnesses.entry(member).or_default().is_member = true;
        }
        self.witnesses.retain(|_, witness| witness.linked || witness.is_member);
        self.proofs.retain(|&duty| view.lacks_proof(duty));
        if view.disk_serial != self.sign_of_life.0 {
            self.sign_of_life = (view.disk_serial, now);
        }
    }

    pub fn linked(&mut self, member: Incarnation, candidate: Candidate) {
        let witness = self.witnesses.entry(member).or_default();
        witness.candidate = Some(candidate);
        witness.linked = true;
        witness.refused = false;
    }

    pub fn note_source(&mut self, member: Incarnation, source: IpAddr) {
        self.witnesses.entry(member).or_default().source = Some(source);
    }

    pub fn has_come_from(&self, member: Incarnation, machine: IpAddr) -> bool {
        self.witnesses.get(&member).is_some_and(|it| it.source == Some(machine))
    }

    pub fn gauge(&mut self, member: Incarnation) -> &mut Gauge {
        &mut self.witnesses.entry(member).or_default().gauge
    }

    pub fn unlinked(&mut self, member: Incarnation) {
        if let Some(witness) = self.witnesses.get_mut(&member) {
            witness.linked = false;
            witness.contact = None;
        }
    }

    /// Returns whether it brought news.
    pub fn pulse(&mut self, member: Incarnation, pulse: Pulse, now: Instant) -> bool {
        let Some(witness) = self.witnesses.get_mut(&member) else { return false };
        let was_heard = witness.is_heard(now);
        witness.toll.note_pulse();
        if pulse.lost_masters.iter().all(|loss| loss.master != self.me) {
            let since = witness.contact.filter(|_| was_heard).map_or(now, |(since, _)| since);
            witness.contact = Some((since, now));
            witness.silence = Duration::ZERO;
        } else {
            witness.missed_me_at = Some(now);
        }
        if pulse.renewals != witness.pulse.renewals {
            witness.renewed_at = Some(now);
            witness.disk_silence = Duration::ZERO;
        }
        let since = witness.disk_link_bad_since.unwrap_or(now);
        witness.disk_link_bad_since = (pulse.disk_link == Grade::Bad).then_some(since);
        let doubted_since = |id| (id, witness.doubted_since.get(&id).copied().unwrap_or(now));
        witness.doubted_since = pulse.troubled_links.iter().map(|it| doubted_since(it.0)).collect();
        witness.flush_stall =
            pulse.has_stalled_flush.then(|| Spell::prolong(witness.flush_stall, now));
        if pulse.flushes != witness.pulse.flushes {
            witness.flushing = Some(Spell::prolong(witness.flushing, now));
        }
        let before = std::mem::replace(&mut witness.pulse, pulse);
        witness.pulse.is_news_after(&before) || witness.is_heard(now) != was_heard
    }

    /// Returns whether it is news.
    pub fn note_lag(&mut self, member: Incarnation, lag: Lag, now: Instant) -> bool {
        self.witnesses.entry(member).or_default().toll.note_lag(lag, now);
        lag.pause >= LONG_PAUSE
    }

    pub fn note_caller(&mut self, awaited: &[Incarnation], now: Instant) {
        for member in awaited {
            self.witnesses.entry(*member).and_modify(|it| it.toll.note_caller(now));
        }
    }

    /// Asks only about the members that may be slow, which are seldom any.
    pub fn note_wanted_locks(
        &mut self,
        view: &View,
        wanted_from: impl Fn(Incarnation) -> Vec<LockId>,
        now: Instant,
    ) {
        for (&id, witness) in self.witnesses.iter_mut().filter(|(id, _)| view.is_live(**id)) {
            let may_be_slow =
                view.is_lagging(id) || witness.condition(self.me, view, now) != Condition::Prompt;
            witness.toll.note_wanted(if may_be_slow { wanted_from(id) } else { Vec::new() }, now);
        }
    }

    fn charge_tolls(&mut self, view: &View, passed: Duration, now: Instant) {
        let live = || self.witnesses.iter().filter(|(id, _)| view.is_live(**id)).map(|(_, it)| it);
        let is_slow = |it: &&Witness| {
            it.toll.has_faltered(now)
                || it.condition(self.me, view, now) != Condition::Prompt
                || it.had_lately(Trouble::Disk, now)
                || it.had_lately(Trouble::MostMasters, now)
        };
        // One of them is the suspect, and at most a third of the others may be like it.
        let (slow, members) = (live().filter(is_slow).count(), live().count());
        let is_shared = slow.saturating_sub(1) * 3 > members.saturating_sub(1);

        let well_served =
            || live().map(|it| &it.pulse).filter(|it| !it.has_trouble_with_most(view));
        let most =
            |doubts: &dyn Fn(&&Pulse) -> bool| well_served().filter(doubts).count() * 2 > members;
        let is_poor = |pulse: &Pulse, master| {
            pulse.grade_of(master) != Grade::Good
                && pulse.lost_masters.iter().all(|loss| loss.master != master)
        };
        if most(&|it| it.disk_link != Grade::Good)
            || view.masters.keys().any(|&master| most(&|it| is_poor(it, master)))
        {
            self.server_troubled_at = Some(now);
        }

        for (_, witness) in self.witnesses.iter_mut().filter(|(id, _)| view.is_live(**id)) {
            witness.toll.tick(passed, witness.condition(self.me, view, now), now);
            if is_shared {
                witness.toll.forgive();
            }
        }
    }

    /// The part of another master's silence in which this one was running, and `voter` heard it. Masters
    /// that were held up together, as on one busy machine, must not be benched by the first to run again.
    pub fn silence_beside_me(&self, voter: &Witness, loss: &Loss, now: Instant) -> Duration {
        let since = voter.missed_me_at.max(self.stalled_at);
        since.map_or(loss.silence, |at| loss.silence.min(now - at))
    }

    /// If so, a member whose links are bad may only be sharing that server's machine or switch.
    pub fn is_a_server_in_trouble(&self, now: Instant) -> bool {
        self.server_troubled_at.is_some_and(|at| now - at < CONVALESCENCE)
    }

    pub fn saw(&mut self, member: Incarnation, sighting: Sighting) {
        self.hearsay.add(sighting.latest);
        self.witnesses.entry(member).or_default().sighting = Some(sighting);
    }

    /// Whether the store that `member` uses is an old copy, or may yet be shown to be one, by a member
    /// that has not seen it. A serial from there would make the right disk look old.
    pub fn doubts_store_of(&self, member: Incarnation, now: Instant) -> bool {
        let Some(own) = self.witnesses.get(&member).and_then(|it| it.sighting) else {
            return false;
        };
        let is_behind = |other: &Witness| {
            other.is_member
                && other.is_heard(now)
                && other.sighting.is_some_and(|it| it.latest.run_number < own.latest.run_number)
        };
        self.hearsay.beyond(&own.ends).is_some() || self.witnesses.values().any(is_behind)
    }

    pub fn cannot_reach(&mut self, member: Incarnation, place: u64, now: Instant) {
        if let Some(Witness { silent_place, .. }) = self.witnesses.get_mut(&member) {
            let so_far = silent_place.filter(|it| it.0 == place).map(|it| it.1);
            *silent_place = Some((place, Spell::prolong(so_far, now)));
        }
    }

    pub fn reached(&mut self, member: Incarnation, place: u64, now: Instant) {
        if let Some(Witness { reached, .. }) = self.witnesses.get_mut(&member) {
            reached.insert(place, Spell::prolong(reached.get(&place).copied(), now));
            reached.retain(|place, _| self.compared_places.contains(place));
        }
    }

    pub fn blame(&mut self, member: Incarnation, cause: Cause, now: Instant) {
        // Whatever is late may be waiting for the silent one, in ways that no excuse covers.
        let all_are_heard = || self.witnesses.values().all(|it| it.is_heard(now) || !it.is_member);
        // The same goes for one whose path to the disk is failing over.
        let lacks_disk = |it: &Witness| it.lacked_disk_at.is_some_and(|at| now - at < HOLDING_UP);
        let others_have_disk = || self.all().all(|(id, it)| id == member || !lacks_disk(it));
        if matches!(cause, Cause::IgnoredCallback(_)) && !(all_are_heard() && others_have_disk()) {
            return;
        }
        if let Some(witness) = self.witnesses.get_mut(&member)
            && witness.is_heard(now)
            && !(witness.pulse.anchoring && matches!(cause, Cause::NoReport(_)))
            && (matches!(cause, Cause::ConflictingReport(_)) || witness.is_steady(now))
        {
            witness.blamed = Some((cause, now));
        }
    }

    /// It is not silent, though its pulses may be too far behind to say anything else of it.
    pub fn flooded_by(&mut self, member: Incarnation) {
        if let Some(witness) = self.witnesses.get_mut(&member)
            && witness.pulse.lost_masters.iter().all(|loss| loss.master != self.me)
        {
            witness.silence = Duration::ZERO;
        }
    }

    /// Refusing is never needed for safety. It lets the lease of a member that is about to be fenced run
    /// out while the masters are still waiting for it.
    pub fn deserves_bridge(&self, member: Incarnation, lease: Duration, now: Instant) -> bool {
        self.witnesses.get(&member).is_some_and(|witness| {
            witness.is_heard(now) && witness.disk_silence + lease < self.timing.disk_silence
        })
    }

    pub fn note_proof(&mut self, duty: Duty, view: &View) {
        self.proofs.extend(view.lacks_proof(duty).then_some(duty));
    }

    /// Returns whether it is news.
    pub fn note_progress(&mut self, by: Incarnation, victim: Incarnation, to: Progress) -> bool {
        self.witnesses.entry(by).or_default().progress.insert((victim, to))
    }

    pub fn note_watchdog(&mut self, member: Incarnation, time: Duration) {
        self.witnesses.entry(member).or_default().watchdog =
            Some(time).filter(|&it| it <= LONGEST_RESET);
    }

    /// The masters keep this time, since a fencer's turn can be shorter.
    fn note_resets(&mut self, view: &View, now: Instant) {
        for member in view.replayed() {
            let since = self.witnesses.get(&member).and_then(|it| it.replayed_at);
            if since
                .zip(view.watchdog_of(member))
                .is_some_and(|(at, time)| now >= lease_end(at, time))
            {
                self.note_proof(Duty::Fence(member), view);
            }
        }
    }

    pub fn has_left(&self, member: Incarnation) -> bool {
        self.witnesses.get(&member).is_some_and(|it| matches!(it.pulse.wish, Wish::Leave { .. }))
    }

    pub fn handed_back(&mut self, member: Incarnation, back: HandBack) {
        self.witnesses.entry(member).or_default().handed_back.insert(back.duty, back);
    }

    /// This master has been unable to change the view for some time. Call after [`Self::tick`].
    pub fn lacks_store(&mut self, holds_up_a_fencing: bool, now: Instant) {
        self.lacked_store_at = Some(now);
        self.wants_relief |= holds_up_a_fencing;
    }

    /// If the store was away from this master too, the others are about to have it back.
    pub fn may_relieve(&self, now: Instant) -> bool {
        self.lacked_store_at.is_none_or(|at| now - at >= CONVALESCENCE)
    }

    pub fn condemn(&mut self, member: Incarnation) {
        self.witnesses.entry(member).or_default().is_condemned = true;
    }

    /// The live members that have no connection, and are not being probed already.
    pub fn start_probes(&mut self, view: &View) -> Vec<(Incarnation, SocketAddr)> {
        let mut start = |id| {
            let witness = self.witnesses.get_mut(&id);
            witness.is_some_and(|it| !it.linked && !std::mem::replace(&mut it.probing, true))
        };
        view.live().filter(|&(id, _)| start(id)).map(|(id, entry)| (id, entry.address)).collect()
    }

    /// Returns whether to probe again.
    pub fn probed(&mut self, member: Incarnation, refused: bool) -> bool {
        self.witnesses.get_mut(&member).is_some_and(|witness| {
            witness.refused = refused && !witness.linked;
            witness.probing = !witness.linked;
            witness.probing
        })
    }

    pub fn tick(&mut self, view: &View, now: Instant) {
        // A late tick means that the connections are waiting for their turns too.
        let passed = (now - std::mem::replace(&mut self.ticked_at, now)).min(2 * JUDGEMENT);
        self.note_resets(view, now);
        if view.is_serving(self.me) {
            self.last_served_at = Some(now);
        }
        self.witnesses.retain(|_, witness| witness.linked || witness.is_member);
        for witness in self.witnesses.values_mut() {
            for trouble in Trouble::ALL {
                if witness.has(trouble, self.me, view) {
                    witness.troubled_at[trouble as usize] = Some(now);
                }
            }
        }
        self.charge_tolls(view, passed, now);
        let live = || self.witnesses.iter().filter(|(id, _)| view.is_live(**id)).map(|(_, it)| it);
        let heard = live().filter(|witness| witness.is_heard(now)).count();
        let silent = live().filter(|witness| !witness.is_heard(now) && !witness.refused).count();
        // On an overloaded machine or network the others falter too. If most do not, the silent have failed.
        let steady = live().filter(|witness| witness.is_steady(now)).count();
        let is_crowd = silent >= 2 && silent * 3 > heard && steady * 2 <= heard + silent;
        let with_disk = self.heard(now).filter(|(_, witness)| witness.has_disk(now)).count();
        // One that is far from every master and near the disk may be on the store's machine. Idle members
        // would take seconds to notice that their links to that are as bad.
        let is_beside_the_disk = |it: &Witness| {
            it.toll.is_far(now)
                && it.pulse.has_trouble_with_most(view)
                && it.pulse.disk_link == Grade::Good
        };
        self.wants_comparison = live().any(|it| {
            it.disk_link_bad_since.is_some_and(|since| now - since < COMPARISON)
                || is_beside_the_disk(it)
        });
        self.wants_flush = live().any(|it| it.is_heard(now) && it.pulse.has_stalled_flush);
        self.compared_places =
            live().filter_map(|it| it.silent_place(now)).take(MOST_COMPARED_PLACES).collect();
        let has_lapsed = |(_, at): (Cause, Instant)| (LATE..2 * LATE).contains(&(now - at));
        self.wants_relief = live().any(|it| it.is_heard(now) && it.blamed.is_some_and(has_lapsed));
        let patient = passed / CROWD_PATIENCE;
        // A limit that is long already is not multiplied, or calls would fail first.
        let limit = self.timing.disk_silence;
        let crowds_limit = limit.max(DISK_SILENCE * CROWD_PATIENCE);
        let patient_with_disk = passed.mul_f64(limit.div_duration_f64(crowds_limit));

        // `None` wipes the slate. One who hears nobody is probably the one who is cut off, and a
        // disk that answers nobody is no member's fault.
        let weight = |anyone_well: bool, crowd: bool, patient| {
            anyone_well.then_some(if crowd { patient } else { passed })
        };
        let silence = weight(self.heard(now).next().is_some(), is_crowd, patient);
        let with_bad_links = live().filter(|it| it.disk_link_bad_since.is_some()).count();
        let disk_silence = weight(
            with_disk > 0,
            with_disk * 2 < heard || with_bad_links * 2 > heard.max(2),
            patient_with_disk,
        );

        for (_, witness) in self.witnesses.iter_mut().filter(|(id, _)| view.is_live(**id)) {
            witness.silence = silence.map_or(Duration::ZERO, |more| witness.silence + more);
            let disk_silence = disk_silence.filter(|_| witness.is_heard(now));
            witness.disk_silence =
                disk_silence.map_or(Duration::ZERO, |more| witness.disk_silence + more);
            if witness.disk_silence >= HOLDING_UP {
                witness.lacked_disk_at = Some(now);
            }
        }
    }

    pub fn all(&self) -> impl Iterator<Item = (Incarnation, &Witness)> {
        self.witnesses.iter().map(|(&id, witness)| (id, witness))
    }

    pub fn heard(&self, now: Instant) -> impl Iterator<Item = (Incarnation, &Witness)> {
        self.all().filter(move |(_, witness)| witness.is_heard(now))
    }

    /// Those whose word counts against a master. Members that this master cannot hear count too,
    /// as silent voters, so that the small side of a partition cannot take over.
    pub fn voters(&self, view: &View, now: Instant) -> Vec<&Witness> {
        let abandoned = now - self.sign_of_life.1 >= ABANDONED;
        let may_live = |it: &Witness| it.is_heard(now) || !(it.refused || abandoned);
        let members = self.all().filter(|&(id, witness)| view.is_live(id) && may_live(witness));
        let members: Vec<_> = members.map(|(_, witness)| witness).collect();
        if members.is_empty() { self.heard(now).map(|(_, it)| it).collect() } else { members }
    }

    /// Whether it hears members, and the disk is answering none of them.
    pub fn is_disk_away(&self, now: Instant) -> bool {
        let is_waiting = |it: &Witness| !it.has_disk(now) && it.pulse.disk_link != Grade::Good;
        self.heard(now).next().is_some() && self.heard(now).all(|(_, it)| is_waiting(it))
    }

    /// Whether some locks cannot move: a member is dead or silent, a master that has shards is lost,
    /// or a flush has stalled.
    pub fn is_held_up(&self, view: &View, now: Instant) -> bool {
        self.all().filter(|(_, it)| it.is_member).any(|(id, it)| {
            !view.is_live(id)
                || !it.is_heard(now)
                || it.pulse.has_stalled_flush
                || it.pulse.lost_masters.iter().any(|loss| view.is_serving(loss.master))
        })
    }

    pub fn is_on_probation(&self, now: Instant) -> bool {
        self.last_served_at.is_some_and(|at| now - at < PROBATION)
    }

    pub fn saw_fork(&self) -> bool {
        self.witnesses.values().any(|witness| witness.pulse.saw_fork)
    }
}
