//! Farms so large that the elder checks the ledger for everyone.

use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{join, join_all};
use glockworks_sim::devices::Host;
use glockworks_sim::farm::Fault;
use glockworks_sim::files::call::Call;
use glockworks_sim::files::{Shape, Volume};
use glockworks_sim::world::world;

use crate::stage::{Node, ROOMY, bytes, heat, seconds, tell_once};

pub const CROWD: Shape =
    Shape { nodes: 40, volume: Volume { slots: 64, ..Volume::ROOMY }, ..ROOMY };

#[test]
fn a_crowd_keeps_its_files_when_the_view_store_goes_back_or_the_power_fails() {
    tell_once(CROWD, async |simulation, _| {
        let faults = [Fault::ForkView, Fault::RestoreOldView, Fault::PowerCut, Fault::ForkView];
        for (round, fault) in (0..).zip(faults) {
            let writer = Node::on(simulation, Host::Node(round.into())).await;
            let file = writer.make_file(round, bytes(round, 100)).await;
            writer.does(Call::Sync(file)).await;
            simulation.farm.suffer(Fault::Remount(Host::Node(39)), Duration::ZERO).await;
            simulation.farm.suffer(fault, Duration::from_secs(1)).await;
            let reader = Node::on(simulation, Host::Node(20)).await;
            assert_eq!(reader.read(file).await, bytes(round, 100));
        }
    });
}

#[test]
fn a_third_of_the_nodes_frozen_cost_what_one_does() {
    tell_once(CROWD, async |simulation, _| {
        let nodes = join_all((0..14).map(|at| Node::on(simulation, Host::Node(at)))).await;
        let (farm, (survivor, victims)) = (&simulation.farm, nodes.split_last().unwrap());
        let folder = survivor.make_directory("frames").await;
        let files = join_all(victims.iter().map(|it| it.create(folder, it.host))).await;
        join_all(victims.iter().zip(&files).map(|(node, &it)| node.does(Call::Sync(it)))).await;
        seconds(4).await;
        let freeze = |it: &Node| Fault::Pause(it.host).inflict(farm, Duration::from_secs(20));
        let trouble = join_all(victims.iter().map(freeze));
        let work = async {
            seconds(1).await;
            let start = world().now();
            join_all(files.iter().map(|&file| survivor.read(file))).await;
            let waited = world().now() - start;
            assert!((3_000..5_000).contains(&waited.as_millis()), "it took {waited:?} more");
        };
        join(farm.episode(victims.iter().map(|it| it.host).collect(), true, trouble), work).await;
    });
}

#[test]
fn callers_who_all_give_up_on_a_stalled_host_do_not_each_take_a_turn_as_host() {
    tell_once(CROWD, async |simulation, _| {
        let nodes = join_all((0..40).map(|at| Node::on(simulation, Host::Node(at)))).await;
        let log = nodes[0].make_file("log", bytes(1, 100)).await;
        heat(log, [&nodes[0], &nodes[1]]).await;
        let append = async |node: &Node| {
            node.append(log, bytes(2, 1)).await.unwrap();
            node.does(Call::Sync(log)).await;
        };
        join_all(nodes.iter().map(append)).await;
        let callbacks = |node: &Node| node.mount.life.member().unwrap().counters().callbacks;
        let before: Vec<_> = nodes.iter().map(callbacks).collect();
        let stall = Fault::StallDisk.inflict(&simulation.farm, Duration::from_secs(10));
        let work = async {
            seconds(1).await;
            join_all(nodes.iter().map(append)).await
        };
        simulation.farm.episode(Vec::new(), true, join(stall, work)).await;
        let ousted = nodes.iter().zip(before).filter(|(node, had)| callbacks(node) > *had).count();
        assert!((1..=4).contains(&ousted), "{ousted} nodes were called back");
        assert_eq!(nodes[2].read(log).await.len(), 180);
    });
}

#[test]
fn nodes_of_a_large_farm_are_connected_only_while_they_call_often() {
    let volume = Volume { size_bytes: 1 << 40, slots: 192, ..Volume::ROOMY };
    tell_once(Shape { nodes: 140, volume, ..ROOMY }, async |simulation, _| {
        // It joins last, and so has met nobody while the farm was small.
        simulation.farm.suffer(Fault::Remount(Host::Node(139)), Duration::ZERO).await;
        let member = Node::on(simulation, Host::Node(139)).await.mount.life.member().unwrap();
        let view = member.view();
        let connections_for = async |calls| {
            simulation.farm.links.traffic.take();
            for (peer, _) in view.live().filter(|&(peer, _)| peer != member.incarnation()) {
                for _ in 0..calls {
                    member.call(peer, Bytes::new()).await.unwrap();
                }
            }
            seconds(1).await;
            simulation.farm.links.traffic.take().connections
        };
        assert_eq!(connections_for(3).await, 0);
        assert_eq!(connections_for(20).await, 139);
        assert_eq!(connections_for(20).await, 0, "those in use are kept");
        seconds(31).await;
        assert_eq!(connections_for(20).await, 139, "the idle ones were closed");

        seconds(31).await;
        let (peer, _) = view.live().find(|&(peer, _)| peer != member.incarnation()).unwrap();
        member.call(peer, Bytes::new()).await.unwrap();
        simulation.farm.links.traffic.take();
        member.call(peer, bytes(0xff, 1 << 20)).await.unwrap();
        let sent = simulation.farm.links.traffic.take().frame_bytes;
        assert!(sent < 3 << 19, "{sent} bytes were sent, so a master has passed them on");
    });
}

/// Each line used to cost a commit that no other could share, to list its node as a keeper.
#[test]
fn synced_appends_to_one_log_share_commits() {
    tell_once(CROWD, async |simulation, _| {
        let nodes = join_all((0..40).map(|at| Node::on(simulation, Host::Node(at)))).await;
        let log = nodes[0].make_file("log", bytes(1, 1)).await;
        heat(log, [&nodes[0], &nodes[1]]).await;
        let write_lines = async |node: &Node| {
            for _ in 0..5 {
                node.append(log, bytes(2, 1)).await.unwrap();
                node.does(Call::Sync(log)).await;
            }
        };
        join_all(nodes.iter().map(write_lines)).await;
        let before = simulation.farm.disk.writes();
        // The usual disk is so quick that little gathers for each commit.
        let work = join_all(nodes.iter().map(write_lines)).shared();
        let delay = Duration::from_millis(10);
        let slow_down =
            |node: &Node| simulation.farm.disk.slow_path(node.host, delay, work.clone());
        join_all(nodes.iter().map(slow_down)).await;
        let writes = simulation.farm.disk.writes() - before;
        println!("{writes} writes");
        assert!(writes < 160, "{writes} writes to the disk for 200 lines");
        assert_eq!(nodes[2].read(log).await.len(), 401);
    });
}
