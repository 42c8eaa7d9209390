//! What a handle on an image promises.

use glockworks_ceph::Snapshot;
use glockworks_disk::{DiskError, Key};

use super::promises::{self, MIB, Site, filled, run};
use super::{as_admin, ceph_alone, new_image};
use crate::farm::seconds;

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
        let ports = format!(
            "ss -Htnp | grep pid={}, | awk '{{ print $4 }}' | cut -d: -f2",
            std::process::id()
        );
        let ports = Vec::from_iter(as_admin(&farm, &ports).succeeds().lines()).join(", ");
        let cut = farm.drop_packets(&format!("tcp sport {{ {ports} }} drop;"));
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
