//! Most of the masters are lost at once. One is enough to carry on, and no healthy node pays.

use std::time::Duration;

use futures::future::join_all;
use futures::join;
use glockworks_sim::devices::Host;
use glockworks_sim::farm::Fault;
use glockworks_sim::files::Simulation;
use glockworks_sim::files::call::Call;
use glockworks_sim::world::world;

use crate::stage::{Node, ROOMY, bytes, seconds, tell};

const OUTAGE: Duration = Duration::from_secs(120);
const RECOVERY: Duration = Duration::from_secs(60);

/// Every node but the elder loses power, and so do the `lost` masters. Those that are `restarted`
/// are back at once.
async fn elder_carries_on(
    simulation: &Simulation,
    nodes: [Node; 3],
    lost: &[u8],
    restarted: &[u8],
) {
    let farm = &simulation.farm;
    let member = nodes[0].mount.life.member().expect("it is running");
    let is_elder = |node: &&Node| member.view().elder() == Some(node.mount.life.incarnation);
    let elder = nodes.iter().find(is_elder).expect("one of them is");
    drop(member);
    let others: Vec<Host> = farm.nodes().filter(|&host| host != elder.host).collect();
    let off = others.iter().copied().chain(lost.iter().copied().map(Host::Master));
    let faults = (off.map(|host| (Fault::PowerOff(host), OUTAGE)))
        .chain(restarted.iter().map(|&it| (Fault::Kill(Host::Master(it)), Duration::from_secs(2))));
    let trouble = join_all(faults.map(|(fault, length)| fault.inflict(farm, length)));
    let work = async {
        let start = world().now();
        seconds(1).await;
        // So many new inodes have locks in every master's shards.
        for name in 0..20 {
            while elder.mount.call(Call::create(elder.name(name), libc::S_IFDIR)).await.is_err() {
                assert!(world().now() - start < RECOVERY, "the farm is still stopped");
                seconds(1).await;
            }
        }
    };
    join!(farm.episode(others, true, trouble), work);
}

#[test]
fn the_last_master_carries_on_when_most_nodes_are_lost_with_the_other_two() {
    tell(ROOMY, async |simulation, nodes| elder_carries_on(simulation, nodes, &[1, 2], &[]).await);
}

#[test]
fn so_do_masters_that_come_back_as_standbys() {
    tell(ROOMY, async |simulation, nodes| elder_carries_on(simulation, nodes, &[2], &[0, 1]).await);
}

#[test]
fn a_frozen_master_costs_a_call_little_more_than_its_silence() {
    tell(ROOMY, async |simulation, [a, b, _]| {
        let farm = &simulation.farm;
        farm.links.stop_straggling();
        seconds(5).await;
        let work = async {
            let (start, mut longest) = (world().now(), Duration::ZERO);
            for name in (0..).take_while(|_| world().now() - start < Duration::from_secs(8)) {
                let began = world().now();
                b.read(a.make_file(name, bytes(1, 10)).await).await;
                longest = longest.max(world().now() - began);
            }
            assert!((500..1_600).contains(&longest.as_millis()), "a call took {longest:?}");
        };
        join!(farm.suffer(Fault::Pause(Host::Master(1)), Duration::from_secs(4)), work);
    });
}

#[test]
fn masters_that_stand_still_together_are_not_benched_by_the_first_to_run_again() {
    tell(ROOMY, async |simulation, [a, ..]| {
        let farm = &simulation.farm;
        seconds(5).await;
        let shards = || a.mount.life.member().expect("it is running").view().shards.clone();
        let before = shards();
        let pause = |(master, length)| Fault::Pause(master).inflict(farm, length);
        let lengths = [2_500, 2_900, 2_900].map(Duration::from_millis);
        farm.episode(Vec::new(), false, join_all(farm.masters().zip(lengths).map(pause))).await;
        seconds(2).await;
        assert_eq!(shards(), before);
    });
}

/// The first pulses that it reads as it wakes name only the others.
#[test]
fn nor_by_one_that_stood_still_a_beat_later() {
    tell(ROOMY, async |simulation, [a, ..]| {
        let farm = &simulation.farm;
        seconds(5).await;
        let shards = || a.mount.life.member().expect("it is running").view().shards.clone();
        let before = shards();
        let pause = async |(master, (delay, length))| {
            let process = farm.process(master).expect("it is running");
            world().sleep(Duration::from_millis(delay)).await;
            world().pause(process);
            world().sleep(Duration::from_millis(length)).await;
            world().resume(process);
        };
        let times = [(500, 2_000), (0, 2_800), (0, 2_800)];
        farm.episode(Vec::new(), false, join_all(farm.masters().zip(times).map(pause))).await;
        assert_eq!(shards(), before);
    });
}

#[test]
fn a_node_whose_link_was_once_bad_outlasts_a_restart_of_all_the_masters() {
    tell(ROOMY, async |simulation, _| {
        let farm = &simulation.farm;
        farm.suffer(Fault::Lag(Host::Node(0), 200), Duration::from_secs(10)).await;
        let restart = |master| Fault::Kill(master).inflict(farm, Duration::from_millis(500));
        farm.episode(Vec::new(), false, join_all(farm.masters().map(restart))).await;
    });
}

#[test]
fn a_master_without_etcd_is_relieved_so_that_a_hung_node_can_be_fenced() {
    // One of them is the lock's.
    for master in (0..3).map(Host::Master) {
        tell(ROOMY, async move |simulation, [a, b, _]| {
            let farm = &simulation.farm;
            seconds(5).await;
            let file = a.make_file("file", bytes(1, 100)).await;
            a.does(Call::Sync(file)).await;
            let faults = [Fault::CutLink(master, Host::ViewStore), Fault::Hang(a.host)];
            let trouble = join_all(faults.map(|fault| fault.inflict(farm, RECOVERY)));
            let write = async {
                seconds(1).await;
                let start = world().now();
                b.write(file, 0, bytes(2, 100)).await;
                assert!(world().now() - start < Duration::from_secs(18));
            };
            join!(farm.episode(vec![a.host], true, trouble), write);
        });
    }
}

#[test]
fn so_are_two_in_turn() {
    for spared in (0..3).map(Host::Master) {
        tell(ROOMY, async move |simulation, [a, b, _]| {
            let farm = &simulation.farm;
            seconds(5).await;
            let file = a.make_file("file", bytes(1, 100)).await;
            a.does(Call::Sync(file)).await;
            let others = farm.masters().filter(|&master| master != spared);
            let cuts = others.map(|master| Fault::CutLink(master, Host::ViewStore));
            let faults = cuts.chain([Fault::Hang(a.host)]);
            let trouble = join_all(faults.map(|fault| fault.inflict(farm, RECOVERY)));
            let write = async {
                seconds(1).await;
                b.write(file, 0, bytes(2, 100)).await;
            };
            join!(farm.episode(vec![a.host], true, trouble), write);
        });
    }
}

/// The others are kept from the store until the new master has written to it.
#[test]
fn a_starting_master_that_finds_etcd_empty_gets_nobody_fenced() {
    tell(ROOMY, async |simulation, [a, b, _]| {
        let farm = &simulation.farm;
        seconds(10).await;
        let file = a.make_file("file", bytes(1, 100)).await;
        let cut = |it| Fault::CutLink(it, Host::ViewStore).inflict(farm, Duration::from_secs(3));
        let restart = async {
            seconds(1).await;
            farm.kill(Host::Master(0));
            farm.view_store.erase();
            farm.start(Host::Master(0));
        };
        let trouble = async { join!(cut(Host::Master(1)), cut(Host::Master(2)), restart) };
        farm.episode(Vec::new(), false, trouble).await;
        assert_eq!(b.read(file).await, bytes(1, 100));
    });
}
