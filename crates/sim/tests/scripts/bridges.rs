//! The masters bridge a lease while the disk is away. The farm itself checks that no journal is
//! replayed while its owner has a lease.

use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use futures::join;
use glockworks_cluster::timing::{DEVICE_SILENCE, DISK_OUTAGE};
use glockworks_cluster::{Order, Timing, give_order};
use glockworks_sim::devices::Host;
use glockworks_sim::farm::{Farm, Fault};
use glockworks_sim::files::call::Call;
use glockworks_sim::world::world;

use crate::stage::{Node, ROOMY, bytes, heat, seconds, tell, tell_once};

/// With less than this left, a supervisor would empty its kernel's cache.
const SHORTEST_LEASE: Duration = Duration::from_millis(500);

async fn keeps_its_lease(node: &Node, time: Duration) {
    let (life, end) = (&node.mount.life, world().now() + time);
    while world().now() < end {
        let left = world().within(life.process, || life.member().unwrap().lease_left());
        assert!(left > SHORTEST_LEASE, "{} has {left:?} left", node.host);
        world().sleep(Duration::from_millis(100)).await;
    }
}

/// Each appends and syncs during the fault, and keeps its lease throughout.
async fn costs_only_the_wait(farm: &Rc<Farm>, nodes: &[Node; 3], fault: Fault, length: Duration) {
    let log = nodes[0].make_file("log", bytes(1, 100)).await;
    heat(log, [&nodes[0], &nodes[1]]).await;
    let work = async |node: &Node| {
        seconds(1).await;
        node.append(log, bytes(2, 10)).await.unwrap();
        node.does(Call::Sync(log)).await;
    };
    let leases = nodes.iter().map(|node| keeps_its_lease(node, length + Duration::from_secs(3)));
    let trouble = async {
        join!(fault.inflict(farm, length), join_all(leases), join_all(nodes.iter().map(work)))
    };
    farm.episode(Vec::new(), true, trouble).await;
    assert_eq!(nodes[2].read(log).await.len(), 130);
}

#[test]
fn a_disk_that_is_away_for_twenty_seconds_costs_only_the_wait() {
    tell(ROOMY, async |simulation, nodes| {
        let length = Duration::from_secs(20);
        costs_only_the_wait(&simulation.farm, &nodes, Fault::StallDisk, length).await;
    });
}

#[test]
fn that_holds_after_one_master_has_restarted_and_while_another_is_down() {
    tell_once(ROOMY, async |simulation, nodes| {
        let farm = &simulation.farm;
        farm.suffer(Fault::Kill(Host::Master(0)), Duration::from_secs(1)).await;
        farm.kill(Host::Master(1));
        seconds(3).await;
        costs_only_the_wait(farm, &nodes, Fault::StallDisk, Duration::from_secs(20)).await;
    });
}

#[test]
fn a_failover_of_fifteen_seconds_on_one_nodes_path_to_a_device_fences_nobody() {
    tell(ROOMY, async |simulation, nodes| {
        let farm = &simulation.farm;
        farm.timing.set(Timing { disk_silence: DEVICE_SILENCE, ..Timing::default() });
        for master in farm.masters() {
            farm.suffer(Fault::Kill(master), Duration::ZERO).await;
        }
        let fault = Fault::CutLink(nodes[0].host, Host::Disk);
        costs_only_the_wait(farm, &nodes, fault, Duration::from_secs(15)).await;
    });
}

#[test]
fn a_bridge_ends_at_its_limit() {
    tell_once(ROOMY, async |simulation, [a, _, _]| {
        let farm = &simulation.farm;
        let look = async {
            world().sleep(DISK_OUTAGE + Duration::from_secs(1)).await;
            assert!(!a.mount.life.has_lease());
        };
        let outage = Fault::StallDisk.inflict(farm, DISK_OUTAGE + Duration::from_secs(2));
        farm.episode(Vec::new(), true, async { join!(outage, look) }).await;
    });
}

/// A notice shows that its lease from the disk is over, so only the masters' answer holds the replay back.
#[test]
fn a_node_that_is_fenced_during_its_bridge_keeps_what_has_been_vouched_for() {
    tell(ROOMY, async |simulation, [a, _, _]| {
        let (farm, life) = (&simulation.farm, &a.mount.life);
        let master = life.member().unwrap().view().masters.values().next().unwrap().address;
        let fence = async {
            world().sleep(Duration::from_millis(3_400)).await;
            // It would give its lease up if it heard of its death.
            let news = || farm.masters().map(|master| (master.address(), a.host.address()));
            news().for_each(|route| farm.links.cut(route));
            let network = farm.switch.plug_in(Host::ViewStore, world().current_process());
            give_order(&*network, master, Order::Fence(life.incarnation)).await.unwrap();
            assert!(life.has_lease(), "the bridge was not in the way");
            seconds(5).await;
            news().for_each(|route| farm.links.mend(route));
        };
        join!(farm.suffer(Fault::CutLink(a.host, Host::Disk), Duration::from_secs(12)), fence);
    });
}

/// The node has named only the first master. Those two then lose everything else, and take it for an
/// outage of the disk, while the other masters come back and have the node fenced.
async fn strand_a_node_with_its_only_voucher(farm: &Rc<Farm>, node: &Node, is_view_lost: bool) {
    let (stranded, others) = ([node.host, Host::Master(0)], [1, 2].map(Host::Master));
    others.iter().for_each(|&master| farm.kill(master));
    seconds(4).await;
    let rest = farm.nodes().chain(others).chain([Host::Disk, Host::ViewStore]);
    let rest = rest.filter(|host| !stranded.contains(host));
    let cuts = rest.flat_map(|host| stranded.map(|one| Fault::CutLink(one, host)));
    let cuts = join_all(cuts.map(|cut| cut.inflict(farm, Duration::from_secs(45))));
    let take_over = async {
        seconds(1).await;
        if is_view_lost {
            farm.view_store.erase();
        }
        others.iter().for_each(|&master| farm.start(master));
        seconds(24).await;
        let life = &node.mount.life;
        assert!(life.is_preempted() && life.has_lease(), "the bridge was not in the way");
    };
    farm.episode(farm.nodes().collect(), true, async { join!(cuts, take_over) }).await;
}

#[test]
fn a_fencer_that_reaches_no_voucher_waits_out_the_bridge() {
    tell_once(ROOMY, async |simulation, [a, _, _]| {
        strand_a_node_with_its_only_voucher(&simulation.farm, &a, false).await;
    });
}

#[test]
fn so_does_a_new_era() {
    tell_once(ROOMY, async |simulation, [a, _, _]| {
        strand_a_node_with_its_only_voucher(&simulation.farm, &a, true).await;
    });
}
