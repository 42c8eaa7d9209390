//! Appends that a host has answered before their commit.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use futures::future::{join, join_all};
use glockworks_cluster::{Kind, LockId};
use glockworks_fs::Filesystem;
use glockworks_fs::interface::{InodeId, Operations};
use glockworks_runtime::timeout;
use glockworks_sim::files::Simulation;
use glockworks_sim::files::call::{Answer, Call};
use glockworks_sim::world::world;

use crate::stage::{Node, ROOMY, bytes, heat, seconds, tell, tell_once};

const LONGEST_GAP: Duration = Duration::from_millis(200);
const WHOLE: [u8; 6] = [0, 0, 0, 1, 2, 3];

/// Once the others are listed, the host appends, and then each of the others, in the order in which they are returned.
async fn log_with_a_tail(mut nodes: [Node; 3]) -> (InodeId, [Node; 3]) {
    let file = nodes[0].make_file("log", bytes(0, 1)).await;
    heat(file, [&nodes[0], &nodes[1]]).await;
    let lock = LockId::new(Kind::Host, file.0, 0);
    nodes.sort_by_key(|node| node.mount.life.member().unwrap().tenure(lock).is_none());
    for node in &nodes[1..] {
        node.append(file, bytes(0, 1)).await.unwrap();
        assert!(is_durable(node, file).await, "a node's first append commits with its listing");
    }
    for (node, value) in nodes.iter().zip(1..) {
        node.append(file, bytes(value, 1)).await.unwrap();
        assert_eq!(is_durable(node, file).await, value == 1, "only the host's waits for a commit");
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
        [Call::Sync, Call::Stat, |inode| Call::Read { inode, bytes: 0..6, cached: false }];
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

/// The random scenarios' logs are read or synced so often that a host seldom dies with a tail.
#[test]
fn under_any_faults_each_line_of_a_log_that_nobody_reads_stays_at_its_offset() {
    tell(ROOMY, async |simulation, nodes| {
        let file = nodes[0].make_file("log", bytes(0, 8)).await;
        nodes[0].does(Call::Sync(file)).await;
        let (is_over, last_line) = (Cell::new(false), Cell::new(0_u64));
        let append = async |host| {
            let mut answered = Vec::new();
            while !is_over.get() {
                let node = Node::on(simulation, host).await;
                last_line.update(|line| line + 1);
                let line = last_line.get().to_le_bytes();
                if let Ok(Answer::Number(offset)) = node.append(file, line.to_vec().into()).await {
                    answered.push((Rc::clone(&node.mount.life), offset as usize, line));
                }
                world().sleep(world().dice.duration(Duration::ZERO..LONGEST_GAP)).await;
            }
            answered
        };
        let torment = async {
            simulation.farm.torment(4).await;
            is_over.set(true);
        };
        let (answered, ()) = join(join_all(simulation.farm.nodes().map(append)), torment).await;
        let log = Node::on(simulation, nodes[0].host).await.read(file).await;
        assert_eq!(
            BTreeSet::from_iter(log.chunks(8)).len() * 8,
            log.len(),
            "a hole, or a line twice"
        );
        for (life, offset, line) in answered.concat() {
            let is_there = log.get(offset..offset + 8) == Some(&line);
            assert!(is_there || life.is_lost(), "the line at {offset} is lost or has moved");
        }
    });
}

#[test]
fn a_node_that_seldom_appends_is_answered_early_only_while_others_keep_the_log_in_use() {
    tell_once(ROOMY, async |_, nodes| {
        let (file, [_, seldom, often]) = log_with_a_tail(nodes).await;
        for _ in 0..10 {
            seconds(1).await;
            often.append(file, bytes(4, 1)).await.unwrap();
        }
        seldom.append(file, bytes(5, 1)).await.unwrap();
        assert!(!is_durable(&seldom, file).await);
        seconds(4).await;
        seldom.append(file, bytes(6, 1)).await.unwrap();
        assert!(is_durable(&seldom, file).await);
    });
}

#[test]
fn a_host_that_has_lost_its_disk_answers_no_append_that_its_crash_would_lose() {
    tell_once(ROOMY, async |simulation, nodes| {
        let (file, nodes) = log_with_a_tail(nodes).await;
        nodes[0].does(Call::Stat(file)).await;
        simulation.farm.disk.stall();
        world().sleep(Duration::from_millis(600)).await;
        let append = timeout(LONGEST_GAP, nodes[1].append(file, bytes(4, 1))).await;
        assert!(append.is_err(), "it was answered");
        simulation.farm.disk.resume();
        assert!(crash(simulation, &nodes, file).await.starts_with(&WHOLE));
    });
}

/// A read used to hold the log's last page while it waited for the disk, and then waited for a commit.
#[test]
fn a_read_of_a_logs_end_needs_no_disk_and_shows_no_append_that_is_still_on_its_way() {
    tell_once(ROOMY, async |simulation, nodes| {
        let (file, [_, writer, reader]) = log_with_a_tail(nodes).await;
        writer.append(file, bytes(4, 5000)).await.unwrap();
        let read = || reader.does(Call::Read { inode: file, bytes: 4000..20_000, cached: false });
        assert_eq!(read().await.data(), bytes(4, 1006));
        simulation.farm.disk.stall();
        let look = async {
            world().sleep(Duration::from_millis(100)).await;
            let began = world().now();
            assert_eq!(read().await.data(), bytes(4, 1006));
            assert!(world().now() - began < Duration::from_millis(100));
            simulation.farm.disk.resume();
        };
        join(writer.append(file, bytes(5, 5000)), look).await.0.unwrap();
        assert_eq!(read().await.data().len(), 6006);
    });
}

/// The host's own append waits for its commit, and so did all that came behind it.
#[test]
fn an_append_behind_the_hosts_own_is_answered_early_and_puts_that_back_too() {
    tell_once(ROOMY, async |simulation, nodes| {
        let (file, nodes) = log_with_a_tail(nodes).await;
        simulation.farm.disk.stall();
        let behind = async {
            world().sleep(Duration::from_millis(20)).await;
            let append = nodes[2].append(file, bytes(5, 1));
            timeout(Duration::from_millis(200), append)
                .await
                .expect("it waited for the disk")
                .unwrap();
            simulation.farm.kill(nodes[0].host);
            simulation.farm.disk.resume();
            simulation.farm.start(nodes[0].host);
        };
        let crash = simulation.farm.episode(vec![nodes[0].host], true, behind);
        let _interrupted = join(nodes[0].append(file, bytes(4, 1)), crash).await;
        assert_eq!(nodes[1].read(file).await, [&WHOLE[..], &[4, 5]].concat());
    });
}
