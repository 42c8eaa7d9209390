//! One sector of a slot is wiped, or rots.

use glockworks_cluster::*;

use crate::rig::*;

pub const WIPED: [u8; 512] = [0; 512];
const ROTTEN: [u8; 512] = [1; 512];

pub fn spoil_record(rig: &Rig, slot: u32, sector: [u8; 512]) {
    rig.medium.decay((64 << 10) + u64::from(slot) * 512, &sector);
}

#[test]
fn a_dead_member_is_replayed_though_its_record_is_blank() {
    run(async |rig| {
        let (survivor, victim) = (rig.join().await, rig.join().await);
        drop(take(&victim, 1).await);
        let (slot, _newer_record) = (victim.slot(), rig.join().await);
        spoil_record(&rig, slot, WIPED);
        drop(victim);
        drop(take(&survivor, 1).await);
        assert_eq!(rig.replayed(), [slot]);
    });
}

#[test]
fn a_new_era_replays_a_journal_that_is_in_use_though_its_record_is_blank() {
    run(async |mut rig| {
        let slot = rig.join().await.slot();
        rig.masters.clear();
        spoil_record(&rig, slot, WIPED);
        rig.replays.journals_in_use.replace(vec![slot]);
        rig.store = MemoryStore::default();
        rig.start_masters(3).await;
        rig.join().await;
        assert_eq!(rig.replayed(), [slot]);
    });
}

#[test]
fn a_bad_newest_record_neither_makes_the_disk_look_old_nor_fences_anyone() {
    run(async |rig| {
        let elder = rig.join().await;
        for sector in [ROTTEN, WIPED] {
            let leaver = rig.join().await;
            leaver.leave().await;
            spoil_record(&rig, leaver.slot(), sector);
            let newcomer = rig.join().await;
            assert_eq!(newcomer.slot(), leaver.slot());
            newcomer.leave().await;
        }
        assert_eq!(elder.end_reason(), None);
        assert!(rig.replayed().is_empty());
    });
}

#[test]
fn a_bad_record_does_not_excuse_an_old_disk() {
    run(async |mut rig| {
        rig.join().await.leave().await;
        let old = rig.medium.fork();
        rig.join().await.leave().await;
        rig.medium = old;
        spoil_record(&rig, 0, ROTTEN);
        let refusal = rig.join_with(rig.environment()).await.err();
        assert!(matches!(refusal, Some(JoinError::StaleDisk { .. })), "{refusal:?}");
    });
}

#[test]
fn a_member_is_not_given_a_slot_that_it_shuns_but_another_may_be() {
    run(async |rig| {
        let settings = MemberSettings::new("wary", LOOPBACK, rig.slots);
        let settings = MemberSettings { shunned_slots: vec![0, 1], ..settings };
        let wary = Member::join(&rig.environment(), settings).await.unwrap();
        assert_eq!([wary.slot(), rig.join().await.slot()], [2, 0]);
    });
}
