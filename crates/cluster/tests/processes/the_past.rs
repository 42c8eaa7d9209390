//! A view store or a disk comes back empty or old.

use std::rc::Rc;
use std::time::Duration;

use glockworks_cluster::*;
use glockworks_disk::{Disk, MemoryMedium};
use glockworks_runtime::sleep;

use crate::rig::*;

#[test]
fn running_masters_restore_an_empty_or_old_store_and_nobody_is_fenced() {
    run(async |rig| {
        let backup = rig.store.backup();
        let holder = rig.join().await;
        drop(take(&holder, 1).await);
        for past in [None, backup] {
            rig.store.restore(past);
            rig.until_view(|view| view.is_live(holder.incarnation())).await;
            let newcomer = rig.join().await;
            assert_eq!(obstacle(&newcomer, 1).await, Some(holder.incarnation()));
            newcomer.leave().await;
        }
        assert_eq!(holder.end_reason(), None);
    });
}

/// The holder reaches only the disk, and nothing else remembers it.
async fn forget_a_holder(mut rig: Rig, keep_backup: bool) {
    rig.join().await.leave().await;
    let backup = rig.store.backup().filter(|_| keep_backup);
    let holder = rig.join().await;
    let _held = take(&holder, 1).await;

    rig.masters.clear();
    rig.store = MemoryStore::default();
    rig.store.restore(backup);
    rig.start_masters(3).await;
    let newcomer = rig.join().await;
    drop(take(&newcomer, 1).await);
    assert_eq!(holder.lease_left(), Duration::ZERO);
    assert_eq!(rig.replayed(), [holder.slot()]);
}

#[test]
fn a_holder_that_an_empty_store_has_forgotten_is_fenced_before_any_grant() {
    run(async |rig| forget_a_holder(rig, false).await);
}

#[test]
fn a_holder_that_an_old_store_has_forgotten_is_fenced_before_any_grant() {
    run(async |rig| forget_a_holder(rig, true).await);
}

#[test]
fn an_old_or_empty_disk_is_refused_and_the_right_one_is_taken_back() {
    run(async |mut rig| {
        rig.join().await.leave().await;
        let old = rig.medium.fork();
        rig.join().await.leave().await;
        let right = rig.medium.clone();
        for wrong in [old, MemoryMedium::new(32 << 20, 512)] {
            rig.medium = wrong;
            let refusal = rig.join_with(rig.environment()).await.err();
            assert!(matches!(refusal, Some(JoinError::StaleDisk { .. })), "{refusal:?}");
        }
        rig.medium = right;
        rig.join().await;
    });
}

fn on_a_device(rig: &Rig) -> Environment {
    Environment { hindsight: Some(Rc::default()), ..rig.environment() }
}

#[test]
fn a_device_that_loses_a_renewal_is_refused_by_all_until_the_view_store_is_emptied() {
    run(async |mut rig| {
        let environment = on_a_device(&rig);
        let witness = rig.join_with(environment.clone()).await.unwrap();
        let other = rig.join_with(on_a_device(&rig)).await.unwrap();
        let lease = (64 << 10) + (5 << 20) + u64::from(witness.slot()) * 512;
        let old = rig.medium.open().read(lease, 512).await.unwrap();

        rig.medium.decay(lease, &[1; 512]);
        sleep(timing::LEASE).await;
        assert_eq!(witness.end_reason(), None, "a bad sector is no proof");

        rig.medium.decay(lease, &old);
        for member in [witness, other] {
            member.fenced().await;
            assert_eq!(member.end_reason(), Some(JoinError::DiskWentBack.to_string()));
        }
        for environment in [environment, on_a_device(&rig)] {
            let refusal = rig.join_with(environment).await.err();
            assert!(matches!(refusal, Some(JoinError::DiskWentBack)), "{refusal:?}");
        }

        rig.masters.clear();
        rig.store = MemoryStore::default();
        rig.start_masters(3).await;
        rig.join_with(on_a_device(&rig)).await.unwrap();
    });
}

#[test]
fn a_read_from_a_device_that_has_lost_a_renewal_fails_without_waiting_for_the_next() {
    run(async |rig| {
        let member = rig.join_with(on_a_device(&rig)).await.unwrap();
        let lease = (64 << 10) + (5 << 20) + u64::from(member.slot()) * 512;
        let old = member.disk().read(lease, 512).await.unwrap();
        let renewal = async || member.disk().read(lease, 512).await.unwrap();
        // The second renewal from now begins only once the first has been remembered.
        for _ in 0..2 {
            let last = renewal().await;
            while renewal().await == last {
                sleep(Duration::from_millis(10)).await;
            }
        }
        sleep(Duration::from_millis(50)).await;

        rig.medium.decay(lease, &old);
        assert_eq!(member.disk().read(0, 512).await, Err(glockworks_disk::DiskError::Fenced));
        member.fenced().await;
        assert_eq!(member.end_reason(), Some(JoinError::DiskWentBack.to_string()));
    });
}
