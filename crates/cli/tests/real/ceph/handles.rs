//! What a handle on an image promises.

use futures::future::try_join_all;
use glockworks_ceph::Snapshot;
use glockworks_disk::{DiskError, Key, OnRot};

use super::promises::{self, MIB, Site, filled, run};
use super::{as_admin, ceph_alone, new_image};
use crate::farm::{Cut, Farm, seconds};

/// By both ends, since Linux gives one port to several connections, and one between OSDs may have ours.
fn cut_own_connections(farm: &Farm) -> Cut {
    let own = format!("ss -Htnp | awk '/pid={},/ {{ print $4 \":\" $5 }}'", std::process::id());
    let ends = as_admin(farm, &own).succeeds().trim().replace(':', " . ").replace('\n', ", ");
    farm.drop_packets(&format!("ip saddr . tcp sport . ip daddr . tcp dport {{ {ends} }} drop;"))
}

#[test]
// needs: kind=busy cores=2 seconds=50
fn it_keeps_the_promises_of_every_disk() {
    let farm = ceph_alone();
    macro_rules! each {
        ($($promise:ident)+) => {
            $(run(async { promises::$promise(&new_image(&farm).await).await });)+
        };
    }
    crate::conformance!(@transfers each);
    crate::conformance!(@fencing each);
}

#[test]
// needs: kind=busy cores=2 seconds=30
fn a_snapshot_stays_as_it_was_while_the_image_changes_and_grows() {
    let farm = ceph_alone();
    run(async {
        let image = new_image(&farm).await;
        let writer = image.join(0, 1).await;
        writer.write(0, filled(1, 8 * MIB)).await.unwrap();
        let monday = image.create_snapshot("monday").await.unwrap();
        writer.learn_of_snapshots().await.unwrap();
        writer.write(0, filled(2, 512)).await.unwrap();
        writer.discard(4 * MIB, 4 * MIB).await.unwrap();
        image.grow(128 * MIB).await.unwrap();
        writer.write(63 * MIB, filled(3, 2 * MIB)).await.unwrap();
        assert!(image.grow(64 * MIB).await.is_err());
        assert!(writer.read(63 * MIB, 2 << 20).await == Ok(filled(3, 2 * MIB)));

        let past = image.open_snapshot("monday").await.unwrap();
        assert_eq!((past.size_bytes(), past.keys().await), (64 * MIB, Ok(vec![])));
        assert_eq!(past.write(0, filled(4, 512)).await, Err(DiskError::Reserved));
        assert_eq!(past.preempt(Key(1)).await, Err(DiskError::Reserved));
        assert_eq!(past.register(Key(2)).await, Err(DiskError::Reserved));
        assert!(matches!(past.read(64 * MIB, 512).await, Err(DiskError::OutOfRange { .. })));
        assert!(past.read(0, 8 << 20).await == Ok(filled(1, 8 * MIB)));

        let refusal = image.create_snapshot("monday").await.unwrap_err();
        assert!(refusal.to_string().contains("already"), "{refusal}");
        let taken = image.create_snapshot("tuesday~unfinished").await.unwrap();
        assert!(taken.taken.elapsed().unwrap() < seconds(300));
        assert!(image.rename_snapshot(&taken.name, "monday").await.is_err());
        image.rename_snapshot(&taken.name, "tuesday").await.unwrap();
        let tuesday = Snapshot { name: "tuesday".into(), ..taken };
        assert_eq!(image.snapshots().await, Ok(vec![monday, tuesday.clone()]));

        let refusal = image.delete_snapshot("monday").await.unwrap_err();
        assert!(refusal.to_string().contains("in use"), "{refusal}");
        let by_hand =
            as_admin(&farm, "rbd snap rm glockworks/$(rbd ls glockworks | grep test)@monday");
        assert!(by_hand.ends().1.contains("is protected"));
        assert!(past.read(0, 8 << 20).await == Ok(filled(1, 8 * MIB)));

        // The reader misses the call, as if it were frozen. Ceph would give it zeros from then on.
        let cut = cut_own_connections(&farm);
        image.delete_snapshot("monday").await.unwrap();
        drop(cut);
        assert!(matches!(past.read(0, 512).await, Err(DiskError::WrongVolume(_))));
        assert_eq!(image.snapshots().await, Ok(vec![tuesday]));
        let refusals = [
            image.delete_snapshot("monday").await.err(),
            image.open_snapshot("monday").await.err(),
        ];
        assert!(refusals.iter().all(|it| it.as_ref().unwrap().to_string().contains("no snapshot")));
    });
}

#[test]
// needs: kind=busy cores=2 seconds=30
fn a_stamp_outlasts_writes_and_no_write_hides_a_rollback() {
    let farm = ceph_alone();
    run(async {
        let image = new_image(&farm).await;
        let disk = image.join(0, 1).await;
        let read = async |at| disk.read_stamped(at, 512, OnRot::Fail).await.unwrap();
        // After a change of the image, requests go through librbd for a moment.
        let settle = async || {
            while read(0).await.stamp.is_none() {
                disk.write(0, filled(1, 512)).await.unwrap();
            }
        };
        let (kept, deleted) = (4 * MIB, 8 * MIB);
        disk.write(0, filled(1, 512)).await.unwrap();
        disk.write(kept, filled(1, 512)).await.unwrap();
        let first = read(kept).await.stamp;
        // The handle hears of this only from Ceph.
        let name = "glockworks/$(rbd ls glockworks | grep test)@old";
        as_admin(&farm, &format!("rbd snap create {name}")).succeeds();
        settle().await;
        disk.write(kept, filled(2, 512)).await.unwrap();
        disk.write(deleted, filled(2, 512)).await.unwrap();
        disk.write(kept - 512, filled(2, 1024)).await.unwrap();
        disk.discard(kept + 4096, 4096).await.unwrap();
        let before = [read(kept).await.stamp, read(deleted).await.stamp];
        assert!(before[0] == first && before.iter().all(Option::is_some), "{first:?} {before:?}");

        as_admin(&farm, &format!("rbd snap rollback {name}")).succeeds();
        settle().await;
        for ((at, old), stamp) in [(kept, 1), (deleted, 0)].into_iter().zip(before) {
            disk.write(at + 512, filled(3, 512)).await.unwrap();
            let found = read(at).await;
            assert_eq!(found.bytes, filled(old, 512));
            assert_ne!(found.stamp, stamp);
        }

        // A rollback from a machine whose clock is a minute slow could set this very time again.
        let touch = "id=$(rbd info glockworks/$(rbd ls glockworks | grep test) | awk '/prefix/ { print $2 }'); \
                     rados -p glockworks touch $id.0000000000000001 $(($(date +%s) - 60))";
        as_admin(&farm, touch).succeeds();
        assert_eq!(read(kept).await.stamp, None);
        disk.write(kept, filled(4, 512)).await.unwrap();
        let renewed = read(kept).await.stamp;
        assert!(renewed.is_some() && renewed != first, "{first:?} {renewed:?}");
    });
}

#[test]
// needs: kind=busy cores=2 seconds=30
fn writes_that_are_submitted_together_cost_one_operation_for_each_object() {
    let farm = ceph_alone();
    let count = "for osd in ceph/*osd.*.asok; do ceph daemon $osd perf dump osd op_w; done | \
                 awk '/op_w/ { sum += $2 } END { print sum }'";
    let count = || as_admin(&farm, count).succeeds().trim().parse::<u64>().unwrap();
    run(async {
        let disk = new_image(&farm).await.join(0, 1).await;
        let places = || (0..64).map(|number| (u64::from(number) * MIB / 8, filled(number, 512)));
        let (before, mut writes) = (count(), Vec::new());
        disk.submit_together(&mut || writes.extend(places().map(|(at, it)| disk.write(at, it))));
        try_join_all(writes).await.unwrap();
        // Each of the two objects is first found to be missing.
        assert!((2..=4).contains(&(count() - before)));
        for (at, bytes) in places() {
            assert_eq!(disk.read(at, 512).await, Ok(bytes));
        }
    });
}
