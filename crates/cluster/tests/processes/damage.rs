//! One sector of the ledger is wiped, or rots.

use glockworks_cluster::*;

use crate::rig::*;

const WIPED: [u8; 512] = [0; 512];

fn spoil_record(rig: &Rig, slot: u32, sector: [u8; 512]) {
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
