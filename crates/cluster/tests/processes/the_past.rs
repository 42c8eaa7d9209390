//! A view store or a disk comes back empty or old.

use std::time::Duration;

use glockworks_cluster::*;
use glockworks_disk::MemoryMedium;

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
