//! `statfs` in a farm that is large enough for idle nodes to promise that they keep still.

use std::cell::Cell;
use std::time::Duration;

use futures::future::join_all;
use futures::join;
use glockworks_sim::farm::Fault;
use glockworks_sim::files::call::Call;
use glockworks_sim::files::{Shape, Simulation, Volume};

use crate::crowds::CROWD;
use crate::followers::pause;
use crate::stage::{Node, ROOMY, seconds, tell, tell_once};

const FARM: Shape = Shape { nodes: 14, volume: Volume { slots: 32, ..Volume::ROOMY }, ..ROOMY };

/// The elder comes first.
async fn everybody(simulation: &Simulation) -> Vec<Node> {
    let mut nodes = join_all(simulation.farm.nodes().map(|it| Node::on(simulation, it))).await;
    let elder = nodes[0].mount.life.member().unwrap().view().elder();
    nodes.sort_by_key(|it| Some(it.mount.life.incarnation) != elder);
    nodes
}

async fn free_inodes(node: &Node) -> u64 {
    node.does(Call::Usage).await.usage().free_inodes
}

#[test]
fn idle_nodes_add_no_call_to_a_statfs() {
    tell_once(CROWD, async |simulation, _| {
        let nodes = everybody(simulation).await;
        simulation.farm.links.stop_straggling();
        let calls = || {
            let of = |it: &Node| it.mount.life.member().unwrap().observer().totals().calls_to_hosts;
            nodes.iter().map(of).sum::<u64>()
        };
        seconds(5).await;
        let before = calls();
        for _ in 0..200 {
            free_inodes(&nodes[1]).await;
        }
        let made = calls() - before;
        assert!((200..500).contains(&made), "{made} calls between nodes for 200 of statfs");
    });
}

/// Each maker is idle, and has given its promise. The fault strikes the elder, or its link to the maker.
#[test]
fn statfs_shows_what_an_idle_node_has_made_whatever_becomes_of_the_elder() {
    tell(FARM, async |simulation, _| {
        let mut folders = Vec::new();
        for host in simulation.farm.nodes() {
            folders.push((host, Node::on(simulation, host).await.make_directory(host).await));
        }
        for round in 0..5 {
            let nodes = everybody(simulation).await;
            let (elder, asker, maker) = (nodes[0].host, &nodes[1], &nodes[2 + round]);
            let folder = folders.iter().find(|it| it.0 == maker.host).unwrap().1;
            maker.create(folder, format!("first-{round}")).await;
            maker.does(Call::Sync(folder)).await;
            seconds(4).await;
            let before = free_inodes(asker).await;
            let fault = [
                Fault::Congestion,
                Fault::Pause(elder),
                Fault::CutOneWay(maker.host, elder),
                Fault::ResetConnections(elder),
                Fault::Kill(elder),
            ][round];
            let (is_made, is_over) = (Cell::new(false), Cell::new(false));
            let make = async {
                pause(150).await;
                maker.create(folder, round).await;
                is_made.set(true);
            };
            let ask = async {
                while !is_over.get() {
                    is_over.set(is_made.get());
                    let free = free_inodes(asker).await;
                    assert!(free < before || !is_over.get(), "{fault:?} hid a new file");
                }
            };
            join!(simulation.farm.suffer(fault, Duration::from_millis(600)), make, ask);
        }
    });
}
