//! Appends that a host has answered before their commit.

use std::rc::Rc;

use glockworks_cluster::{Kind, LockId};
use glockworks_fs::Filesystem;
use glockworks_fs::interface::{InodeId, Operations};
use glockworks_sim::files::Simulation;
use glockworks_sim::files::call::Call;

use crate::stage::{Node, ROOMY, bytes, heat, seconds, tell_once};

const WHOLE: [u8; 4] = [0, 1, 2, 3];

/// The host appends first, and then each of the others, in the order in which they are returned.
async fn log_with_a_tail(mut nodes: [Node; 3]) -> (InodeId, [Node; 3]) {
    let file = nodes[0].make_file("log", bytes(0, 1)).await;
    heat(file, [&nodes[0], &nodes[1]]).await;
    let lock = LockId::new(Kind::Host, file.0, 0);
    nodes.sort_by_key(|node| node.mount.life.member().unwrap().tenure(lock).is_none());
    for (node, value) in nodes.iter().zip(1..) {
        node.append(file, bytes(value, 1)).await.unwrap();
        assert!(!is_durable(node, file).await, "the append has waited for its commit");
    }
    (file, nodes)
}

async fn is_durable(node: &Node, file: InodeId) -> bool {
    node.mount.beneath_kernel(async move |files: &Filesystem| files.is_durable(file)).await
}

/// Returns the log as the first of them then finds it.
async fn crash(simulation: &Rc<Simulation>, victims: &[Node], file: InodeId) -> Vec<u8> {
    let (farm, hosts) = (&simulation.farm, Vec::from_iter(victims.iter().map(|it| it.host)));
    let kill = async {
        hosts.iter().for_each(|&host| farm.kill(host));
        hosts.iter().for_each(|&host| farm.start(host));
    };
    farm.episode(hosts.clone(), true, kill).await;
    Node::on(simulation, hosts[0]).await.read(file).await.to_vec()
}

#[test]
fn a_survivor_puts_back_its_own_append_and_those_of_the_dead_before_it() {
    tell_once(ROOMY, async |simulation, nodes| {
        let (file, nodes) = log_with_a_tail(nodes).await;
        assert_eq!(crash(simulation, &nodes[..2], file).await, WHOLE);
    });
}

#[test]
fn a_sync_or_a_look_on_any_node_makes_the_whole_tail_durable() {
    let calls: [fn(InodeId) -> Call; 3] =
        [Call::Sync, Call::Stat, |inode| Call::Read { inode, bytes: 0..4, cached: false }];
    for call in calls {
        tell_once(ROOMY, async move |simulation, nodes| {
            let (file, nodes) = log_with_a_tail(nodes).await;
            nodes[1].does(call(file)).await;
            assert_eq!(crash(simulation, &nodes, file).await, WHOLE);
        });
    }
}

#[test]
fn a_tail_that_is_left_alone_is_known_to_be_durable_within_a_second() {
    tell_once(ROOMY, async |simulation, nodes| {
        let (file, nodes) = log_with_a_tail(nodes).await;
        seconds(1).await;
        for node in &nodes {
            assert!(is_durable(node, file).await);
        }
        assert_eq!(crash(simulation, &nodes, file).await, WHOLE);
    });
}
