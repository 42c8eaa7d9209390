//! Who is blamed for what: real evidence and judges, with scripted pulses and no I/O.

use std::time::Duration;

use glockworks_lock::{Incarnation, Kind, LockId, MasterId, ShardId};
use glockworks_net::Build;
use glockworks_runtime::Instant;

use super::evidence::Evidence;
use super::judge::{Intent, Judge};
use crate::gauge::Grade;
use crate::protocol::{Loss, Pulse, Wish};
use crate::timing::{JUDGEMENT, LATE, LEASE, LEDGER_REFRESH};
use crate::view::Candidate;
use crate::{Cause, Era, MemberState, View};

const MASTERS: u64 = 3;

/// Members and masters are numbered from zero.
struct Farm {
    view: View,
    now: Instant,
    masters: Vec<(Judge, Evidence)>,
    /// For each member: its renewals, and when it last heard each master.
    members: Vec<(u64, [Instant; MASTERS as usize])>,
    disk_links: Grade,
}

fn no_link(_member: u64, _master: u64) -> bool {
    false
}

fn nobody(_member: u64) -> bool {
    false
}

fn candidate(build: Build) -> Candidate {
    Candidate {
        name: "n".into(),
        build,
        address: ([10, 0, 1, 0], 1).into(),
        lease: LEASE,
        volume_slots: 99,
        shunned_slots: Vec::new(),
        has_mount: true,
        origin: None,
        sentry: None,
        predecessors: Vec::new(),
    }
}

impl Farm {
    fn of(members: u64) -> Self {
        let (view, now) = (View::dawn(Era(1), 0), Instant::ORIGIN);
        let master = |number| {
            let (id, address) = (MasterId(number), ([10, 0, 0, number as u8], 1).into());
            let mut evidence = Evidence::new(id, crate::Timing::default(), &view, now);
            for member in 0..members {
                evidence.linked(Incarnation(member), candidate(Build::this()));
            }
            (Judge::new(id, "m".into(), address), evidence)
        };
        let masters = (0..MASTERS).map(master).collect();
        let members = vec![(0, [now; MASTERS as usize]); members as usize];
        let mut farm = Self { view, now, masters, members, disk_links: Grade::Good };
        farm.pass(5.0, no_link, nobody);
        assert_eq!(farm.serving(), [0, 1, 2]);
        assert_eq!(farm.view.live().count(), farm.members.len());
        farm
    }

    fn pass(&mut self, seconds: f64, cut: fn(u64, u64) -> bool, diskless: fn(u64) -> bool) {
        let end = self.now + Duration::from_secs_f64(seconds);
        while self.now < end {
            self.now = self.now + JUDGEMENT;
            (0..self.members.len() as u64).for_each(|member| self.pulse(member, cut, diskless));
            for (judge, evidence) in &mut self.masters {
                evidence.follow(&self.view, self.now);
                evidence.tick(&self.view, self.now);
                if let Some(draft) = judge.decide(&self.view, evidence, self.now) {
                    self.view = draft.finish(0);
                }
            }
        }
    }

    fn pulse(&mut self, member: u64, cut: fn(u64, u64) -> bool, diskless: fn(u64) -> bool) {
        let (renewals, heard_at) = &mut self.members[member as usize];
        *renewals += u64::from(!diskless(member));
        let reached = || (0..MASTERS).filter(move |&master| !cut(member, master));
        reached().for_each(|master| heard_at[master as usize] = self.now);
        let loss = |(master, &at)| Loss {
            master: MasterId(master),
            silence: self.now - at,
            refused: false,
        };
        let pulse = Pulse {
            epoch: self.view.epoch,
            wish: Wish::Join,
            renewals: *renewals,
            disk_link: self.disk_links,
            disk_serial: (self.now - Instant::ORIGIN).as_secs() / LEDGER_REFRESH.as_secs(),
            lost_masters: (0..).zip(&*heard_at).map(loss).filter(|it| it.silence >= LATE).collect(),
            ..Pulse::default()
        };
        for master in reached() {
            self.masters[master as usize].1.pulse(Incarnation(member), pulse.clone(), self.now);
        }
    }

    fn serving(&self) -> Vec<u64> {
        self.view.serving().map(|master| master.0).collect()
    }

    fn dead(&self) -> Vec<(u64, Cause)> {
        let dead = self.view.members.iter().filter_map(|(id, entry)| match entry.state {
            MemberState::Dead { cause, .. } => Some((id.0, cause)),
            MemberState::Live => None,
        });
        dead.collect()
    }
}

#[test]
fn a_silent_member_is_marked_dead_after_five_seconds_and_not_before() {
    let mut farm = Farm::of(8);
    farm.pass(4.5, |member, _| member == 3, nobody);
    farm.pass(1.0, no_link, nobody);
    farm.pass(4.5, |member, _| member == 3, nobody);
    assert_eq!(farm.dead(), []);
    farm.pass(0.75, |member, _| member == 3, nobody);
    assert_eq!(farm.dead(), [(3, Cause::Silent)]);
    assert_eq!(farm.serving(), [0, 1, 2]);
}

#[test]
fn a_lost_master_holds_the_farm_up_until_its_shards_have_moved() {
    let mut farm = Farm::of(8);
    // By default they move with the first report.
    farm.masters.iter_mut().for_each(|(_, evidence)| evidence.timing.master_silence = 2 * LATE);
    for (seconds, is_held_up) in [(0.5, false), (2.0, true), (2.0, false)] {
        farm.pass(seconds, |_, master| master == 1, nobody);
        assert_eq!(farm.masters[0].1.is_held_up(&farm.view, farm.now), is_held_up);
    }
}

#[test]
fn a_silent_master_gets_longer_while_a_rebuild_would_wait_for_a_dead_member() {
    let mut farm = Farm::of(8);
    farm.pass(1.5, |_, master| master == 1, nobody);
    assert_eq!(farm.serving(), [0, 2]);

    let mut farm = Farm::of(8);
    farm.pass(6.0, |member, _| member == 3, nobody);
    for (seconds, serving) in [(2.75, 3), (0.5, 2)] {
        farm.pass(seconds, |member, master| member == 3 || master == 1, nobody);
        assert_eq!(farm.serving().len(), serving);
    }
}

#[test]
fn one_bad_link_benches_its_master_until_it_heals() {
    let mut farm = Farm::of(8);
    farm.pass(4.25, |member, master| (member, master) == (3, 1), nobody);
    assert_eq!(farm.serving(), [0, 2]);
    farm.pass(60.0, |member, master| (member, master) == (3, 1), nobody);
    assert_eq!((farm.serving(), farm.dead()), (vec![0, 2], vec![]));
    farm.pass(0.5, no_link, nobody);
    assert_eq!(farm.serving(), [0, 1, 2]);
    assert!(farm.view.members.values().all(|entry| entry.accusers.is_empty()));
}

#[test]
fn a_member_that_has_lost_most_masters_is_the_one_to_go() {
    let mut farm = Farm::of(8);
    farm.pass(6.0, |member, master| member == 3 && master != 0, nobody);
    assert_eq!((farm.serving(), farm.dead()), (vec![0, 1, 2], vec![(3, Cause::Silent)]));
}

#[test]
fn masters_that_reach_only_the_store_fence_nobody() {
    let mut farm = Farm::of(8);
    farm.pass(60.0, |_, master| master != 2, nobody);
    assert_eq!((farm.serving(), farm.dead()), (vec![2], vec![]));
    farm.pass(60.0, |_, _| true, nobody);
    farm.pass(1.0, no_link, nobody);
    assert_eq!((farm.serving(), farm.dead()), (vec![0, 1, 2], vec![]));
}

#[test]
fn the_small_side_of_a_partition_does_not_take_over() {
    let mut farm = Farm::of(8);
    farm.pass(60.0, |member, master| (member == 3) != (master == 1), nobody);
    assert_eq!((farm.serving(), farm.dead()), (vec![0, 2], vec![(3, Cause::Silent)]));
}

#[test]
fn a_crowd_of_late_members_gets_longer() {
    let mut farm = Farm::of(8);
    farm.pass(11.0, |member, _| member < 4, nobody);
    assert_eq!(farm.dead(), []);
    farm.pass(2.0, |member, _| member < 4, nobody);
    assert_eq!(farm.dead().len(), 4);
}

#[test]
fn a_third_that_falls_silent_gets_longer_only_if_the_others_falter_too() {
    let mut farm = Farm::of(9);
    farm.pass(5.25, |member, _| member < 3, nobody);
    assert_eq!(farm.dead().len(), 3);

    let mut farm = Farm::of(9);
    for _ in 0..2 {
        farm.pass(2.0, |member, _| member < 6, nobody);
        farm.pass(2.0, |member, _| !(3..6).contains(&member), nobody);
    }
    assert_eq!(farm.dead(), []);
}

#[test]
fn a_disk_that_answers_nobody_is_nobodys_fault() {
    let mut farm = Farm::of(8);
    farm.pass(120.0, no_link, |_| true);
    farm.pass(5.0, no_link, |member| member == 3);
    assert_eq!(farm.dead(), []);
    farm.pass(1.5, no_link, |member| member == 3);
    assert_eq!(farm.dead(), [(3, Cause::LostDisk)]);
}

#[test]
fn a_member_gets_longer_to_renew_while_most_links_to_the_disk_are_bad() {
    let mut farm = Farm::of(8);
    farm.disk_links = Grade::Bad;
    farm.pass(17.0, no_link, |member| member == 3);
    assert_eq!(farm.dead(), []);
    farm.pass(1.5, no_link, |member| member == 3);
    assert_eq!(farm.dead(), [(3, Cause::LostDisk)]);
}

#[test]
fn an_elder_that_waits_to_anchor_is_not_blamed_for_its_late_report() {
    let mut farm = Farm::of(2);
    let (cause, now) = (Cause::NoReport(ShardId(0)), farm.now);
    for (member, anchoring) in [(Incarnation(0), true), (Incarnation(1), false)] {
        farm.masters[0].1.pulse(member, Pulse { anchoring, ..Pulse::default() }, now);
        farm.masters[0].1.blame(member, cause, now);
    }
    farm.pass(0.25, no_link, nobody);
    assert_eq!(farm.dead(), [(1, cause)]);
}

#[test]
fn a_second_survivor_is_told_to_stop_the_first() {
    let mut farm = Farm::of(8);
    farm.pass(6.0, |member, _| member == 3, nobody);
    farm.pass(6.0, |member, _| member == 3 || member == 4, nobody);
    let MemberState::Dead { displaced, recoverer, .. } = &farm.view.members[&Incarnation(3)].state
    else {
        panic!("it is alive")
    };
    assert_eq!(displaced, &[Incarnation(4)]);
    assert!(farm.view.is_live(recoverer.unwrap()));
}

#[test]
fn nobody_is_blamed_for_a_late_demote_while_another_member_is_silent() {
    let mut farm = Farm::of(8);
    let cause = Cause::IgnoredCallback(LockId::new(Kind::Inode, 1, 0));
    farm.pass(2.0, |member, _| member == 3, nobody);
    farm.masters[0].1.blame(Incarnation(1), cause, farm.now);
    farm.pass(0.25, no_link, nobody);
    assert_eq!(farm.dead(), []);
    farm.masters[0].1.blame(Incarnation(1), cause, farm.now);
    farm.pass(0.25, no_link, nobody);
    assert_eq!(farm.dead(), [(1, cause)]);
}

#[test]
fn nor_while_another_member_lacks_the_disk_or_has_only_just_got_it_back() {
    let mut farm = Farm::of(8);
    let cause = Cause::IgnoredCallback(LockId::new(Kind::Page, 1, 0));
    farm.pass(4.0, no_link, |member| member == 3);
    for dead in [&[][..], &[], &[(1, cause)]] {
        farm.masters[0].1.blame(Incarnation(1), cause, farm.now);
        farm.pass(2.0, no_link, nobody);
        assert_eq!(farm.dead(), dead);
    }
}

#[test]
fn a_drained_master_serves_only_if_no_other_does() {
    let mut farm = Farm::of(8);
    farm.masters[0].0.intent.set(Intent::Drain);
    farm.pass(10.0, no_link, nobody);
    assert_eq!(farm.serving(), [1, 2]);
    farm.pass(10.0, |_, master| master != 0, nobody);
    assert_eq!(farm.serving(), [0]);
    farm.pass(10.0, no_link, nobody);
    assert_eq!((farm.serving(), farm.dead()), (vec![1, 2], vec![]));
}

#[test]
fn a_member_whose_pulses_are_stuck_behind_its_own_messages_is_not_silent() {
    let mut farm = Farm::of(8);
    for _ in 0..10 {
        farm.pass(1.0, |member, _| member == 3, nobody);
        farm.masters.iter_mut().for_each(|(_, evidence)| evidence.flooded_by(Incarnation(3)));
    }
    assert_eq!(farm.dead(), []);
}

#[test]
fn the_level_rises_only_on_an_order_that_all_can_obey_and_then_keeps_old_builds_out() {
    let (mut farm, old) = (Farm::of(2), Build::this());
    let (first, mut new) = (farm.view.level, old);
    new.levels.newest += 1;
    let order = |farm: &mut Farm| {
        farm.masters[0].0.ordered_level.set(new.levels.newest);
        farm.pass(1.0, no_link, nobody);
    };
    farm.masters.iter_mut().for_each(|(judge, _)| judge.build = new);
    farm.view.masters.values_mut().for_each(|entry| entry.build = new);
    order(&mut farm);
    farm.view.members.values_mut().for_each(|entry| entry.build = new);
    farm.pass(1.0, no_link, nobody);
    assert_eq!(farm.view.level, first);

    // These two read the view before the order, and ask to join together with it.
    for (member, build) in [(2, old), (3, new)] {
        farm.members.push((0, [farm.now; MASTERS as usize]));
        for (_, evidence) in &mut farm.masters {
            evidence.linked(Incarnation(member), candidate(build));
        }
    }
    order(&mut farm);
    assert_eq!(farm.view.level, new.levels.newest);
    assert_eq!(Vec::from_iter(farm.view.members.keys().map(|it| it.0)), [0, 1, 3]);
}

#[test]
fn a_silent_place_condemns_a_member_only_if_the_others_keep_reaching_that_same_place() {
    let mut farm = Farm::of(4);
    let mut pass = |pulses: u32, silent: u64, reached: Option<u64>| {
        for _ in 0..pulses {
            for (_, evidence) in &mut farm.masters {
                evidence.cannot_reach(Incarnation(0), silent, farm.now);
                for (member, place) in (1..4).filter_map(|member| Some(member).zip(reached)) {
                    evidence.reached(Incarnation(member), place, farm.now);
                }
            }
            farm.pass(0.5, no_link, nobody);
        }
        farm.dead()
    };
    assert_eq!(pass(60, 512, None), [], "the server is silent to all");
    assert_eq!(pass(3, 512, Some(512)), [], "one hears of its return a little late");
    assert_eq!(pass(60, 1024, Some(512)), [], "another part is still away");
    assert_eq!(pass(5, 1024, Some(1024)), [(0, Cause::LostDisk)]);
}
