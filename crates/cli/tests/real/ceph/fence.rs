//! Each of the fence's five steps has a check here that fails without it.

use futures::future::join_all;
use glockworks_disk::{DiskError, Key};
use glockworks_runtime::{sleep, timeout};

use super::promises::{MIB, Site, filled, run};
use super::{as_admin, ceph_alone, new_image};
use crate::farm::{Cut, Farm, eventually, seconds};

/// They go on serving, by the map that they have.
fn deafen_osds_to_monitors(farm: &Farm) -> Cut {
    let osds = ["osd-0", "osd-1", "osd-2"].map(|osd| farm.ip(osd)).join(", ");
    farm.drop_packets(&format!("tcp sport 3300 ip daddr {{ {osds} }} drop;"))
}

/// Steps 1, 2 and 5: the victim is condemned, blocklisted for years, and struck off.
#[test]
// needs: kind=busy cores=2 seconds=35
fn a_victim_cannot_fence_its_fencer_and_is_shut_out_for_good() {
    let farm = ceph_alone();
    run(async {
        let image = new_image(&farm).await;
        let (victim, fencer) = (image.join(0, 1).await, image.join(1, 2).await);
        let blocklist = || as_admin(&farm, "ceph osd dump -f json").json()["blocklist"].clone();
        let cut = deafen_osds_to_monitors(&farm);
        let fencing = fencer.preempt(Key(1));
        let is_listed = || blocklist().as_object().unwrap().len() == 1;
        eventually("the victim is on the blocklist", seconds(30), is_listed);
        let revenge = timeout(seconds(10), victim.preempt(Key(2))).await;
        assert_eq!(revenge.ok(), Some(Err(DiskError::Fenced)));
        drop(cut);
        fencing.await.unwrap();

        fencer.write(0, filled(2, 512)).await.unwrap();
        assert_eq!(fencer.keys().await, Ok(vec![Key(2)]));
        let year = |date: &str| date[..4].parse::<u32>().unwrap();
        let this_year = year(&as_admin(&farm, "date +%Y").succeeds());
        let listed = blocklist();
        let expiries = Vec::from_iter(listed.as_object().unwrap().values());
        assert!(year(expiries[0].as_str().unwrap()) >= this_year + 9, "{listed}");
        fencer.preempt(Key(2)).await.unwrap();
        assert_eq!((expiries.len(), &blocklist()), (1, &listed), "a clean leave lists nobody");
    });
}

/// Steps 3 and 4: the fencer fetches the latest map, and takes it to every placement group.
#[test]
// needs: kind=busy cores=2 seconds=35
fn no_write_lands_after_a_fence_though_the_osds_hear_of_it_late() {
    let farm = ceph_alone();
    run(async {
        let image = new_image(&farm).await;
        let (victim, fencer) = (image.join(0, 1).await, image.join(1, 2).await);
        let objects = || (0..16).map(|object| object * 4 * MIB);
        let write = |byte| join_all(objects().map(|at| victim.write(at, filled(byte, 512))));
        assert!(write(1).await.iter().all(Result::is_ok));
        // A client gets the next map unasked, and so could pass without fetching one.
        as_admin(&farm, "ceph osd set noscrub; ceph osd unset noscrub").succeeds();
        sleep(seconds(1)).await;

        let mut cut = Some(deafen_osds_to_monitors(&farm));
        let mut fencing = fencer.preempt(Key(1));
        match timeout(seconds(3), &mut fencing).await {
            Ok(fenced) => fenced.unwrap(),
            Err(_) => {
                drop(cut.take());
                fencing.await.unwrap();
            }
        }
        assert_eq!(write(2).await, vec![Err(DiskError::Fenced); 16]);
        let found = join_all(objects().map(|at| fencer.read(at, 512))).await;
        assert!(found == vec![Ok(filled(1, 512)); 16]);
    });
    let pool = as_admin(&farm, "ceph osd pool get glockworks pg_num -f json").json();
    for group in 0..pool["pg_num"].as_u64().unwrap() {
        let objects = as_admin(&farm, &format!("rados ls --pgid {}.{group:x}", pool["pool_id"]));
        assert!(objects.succeeds().contains("barrier."), "the fence missed group {group}");
    }
}
