//! The few nodes that host a large farm's hot inodes.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use futures::future::{join, join_all};
use glockworks_cluster::{Kind, LockId};
use glockworks_fs::interface::{InodeId, Operations};
use glockworks_sim::devices::Host;
use glockworks_sim::farm::Fault;
use glockworks_sim::files::call::{Answer, Call};
use glockworks_sim::files::{Shape, Simulation, Volume};
use glockworks_sim::world::world;

use crate::stage::{Node, ROOMY, bytes, heat, seconds, tell, tell_once};

/// It keeps one foster while a few of its nodes are away.
pub const FARM: Shape = Shape { nodes: 16, volume: Volume { slots: 32, ..Volume::ROOMY }, ..ROOMY };

/// The oldest comes first.
async fn nodes_by_age(simulation: &Simulation) -> Vec<Node> {
    let mut nodes = join_all(simulation.farm.nodes().map(|it| Node::on(simulation, it))).await;
    seconds(1).await;
    nodes.sort_by_key(|node| {
        let member = node.mount.life.member().unwrap();
        (member.view().members[&member.incarnation()].joined_epoch, member.incarnation())
    });
    nodes
}

fn hosts(node: &Node, file: InodeId) -> bool {
    node.mount.life.member().unwrap().tenure(LockId::new(Kind::Host, file.0, 0)).is_some()
}

/// Each is heated by two of `users`.
async fn hot_files(users: &[Node], count: usize) -> Vec<InodeId> {
    let folder = users[0].make_directory(world().dice.index(1 << 30)).await;
    let mut files = Vec::new();
    for number in 0..count {
        let file = users[0].create(folder, number).await;
        heat(file, [number, number + 1].map(|it| &users[it % users.len()])).await;
        files.push(file);
    }
    files
}

#[test]
fn the_oldest_node_hosts_files_that_it_has_never_used() {
    tell_once(FARM, async |simulation, _| {
        let nodes = nodes_by_age(simulation).await;
        let files = hot_files(&nodes[1..], 20).await;
        let adopted = files.iter().filter(|&&file| hosts(&nodes[0], file)).count();
        assert_eq!(adopted, files.len());
    });
}

#[test]
fn a_paused_foster_holds_up_no_new_hot_file() {
    tell_once(FARM, async |simulation, _| {
        let nodes = nodes_by_age(simulation).await;
        let folder = nodes[1].make_directory("folder").await;
        let file = nodes[1].create(folder, "file").await;
        let pause = Fault::Pause(nodes[0].host).inflict(&simulation.farm, Duration::from_secs(2));
        let work = async {
            seconds(1).await;
            heat(file, [&nodes[1], &nodes[2]]).await;
            assert!(hosts(&nodes[1], file) || hosts(&nodes[2], file));
        };
        simulation.farm.episode(vec![nodes[0].host], false, join(pause, work)).await;
    });
}

#[test]
fn a_foster_that_is_too_busy_gives_files_back_to_their_users() {
    tell_once(FARM, async |simulation, _| {
        let nodes = nodes_by_age(simulation).await;
        let files = hot_files(&nodes[1..], 15).await;
        let adopted = || files.iter().filter(|&&file| hosts(&nodes[0], file)).count();
        assert_eq!(adopted(), files.len());
        let look = async |(number, node): (usize, &Node)| {
            let file = files[number % files.len()];
            for _ in 0..100 {
                node.mount
                    .beneath_kernel(async move |files| {
                        Operations::attributes(files, file).await.map(drop)
                    })
                    .await
                    .unwrap();
            }
        };
        join_all(nodes[1..].iter().cycle().take(150).enumerate().map(look)).await;
        assert!((1..files.len()).contains(&adopted()), "it still hosts {}", adopted());
    });
}

/// Each new host reads its own file, so they all recover side by side.
#[test]
fn a_fosters_death_loses_no_line_and_costs_many_logs_little_more_than_one() {
    let outage = |logs| {
        let took = Rc::new(Cell::new(Duration::ZERO));
        let result = Rc::clone(&took);
        tell_once(FARM, async move |simulation, _| {
            let nodes = nodes_by_age(simulation).await;
            let (foster, users) = (nodes[0].host, &nodes[1..]);
            let files = hot_files(users, logs).await;
            let append_to_all = async |value| {
                let append = async |(file, user): (&InodeId, &Node)| {
                    user.append(*file, bytes(value, 1)).await.unwrap()
                };
                join_all(files.iter().zip(users.iter().cycle()).map(append)).await;
            };
            append_to_all(1).await;
            append_to_all(2).await;
            let crash = async {
                simulation.farm.links.traffic.take();
                let (began, writes) = (world().now(), simulation.farm.disk.writes());
                simulation.farm.kill(foster);
                append_to_all(3).await;
                result.set(world().now() - began);
                let writes = simulation.farm.disk.writes() - writes;
                let frames = simulation.farm.links.traffic.take().frames;
                println!("{logs} logs: {:?}, {frames} frames, {writes} writes", result.get());
                simulation.farm.start(foster);
            };
            simulation.farm.episode(vec![foster], true, crash).await;
            for &file in &files {
                assert_eq!(users[7].read(file).await, [0, 1, 2, 3][..]);
            }
        });
        took.get()
    };
    let (one, many) = (outage(1), outage(100));
    assert!(many < one + Duration::from_millis(500), "{one:?} for one log, and {many:?} for 100");
}

#[test]
fn under_any_faults_no_line_of_logs_that_keep_turning_hot_is_lost_or_moves() {
    const LINES_IN_A_LOG: u64 = 40;
    tell(FARM, async |simulation, [first, ..]| {
        let mut logs = Vec::new();
        for number in 0..40 {
            logs.push(first.create(first.root, number).await);
            first.does(Call::Sync(logs[number])).await;
        }
        let foster = nodes_by_age(simulation).await[0].host;
        let (is_over, last_line) = (Cell::new(false), Cell::new(0_u64));
        let append = async |host: Host| {
            let mut answered = Vec::new();
            while !is_over.get() {
                let node = Node::on(simulation, host).await;
                last_line.update(|line| line + 1);
                let log = logs[(last_line.get() / LINES_IN_A_LOG) as usize % logs.len()];
                let line = last_line.get().to_le_bytes();
                if let Ok(Answer::Number(offset)) = node.append(log, line.to_vec().into()).await {
                    answered.push((Rc::clone(&node.mount.life), log, offset as usize, line));
                }
                world().sleep(world().dice.duration(Duration::ZERO..Duration::from_secs(1))).await;
            }
            answered
        };
        let torment = async {
            world().sleep(world().dice.duration(Duration::ZERO..Duration::from_secs(3))).await;
            simulation.farm.suffer(Fault::Kill(foster), Duration::from_secs(1)).await;
            simulation.farm.torment(2).await;
            is_over.set(true);
        };
        let (answered, ()) = join(join_all(simulation.farm.nodes().map(append)), torment).await;
        let (reader, answered) = (Node::on(simulation, first.host).await, answered.concat());
        for &log in &logs {
            let lines = reader.read(log).await;
            let distinct = BTreeSet::from_iter(lines.chunks(8)).len();
            assert_eq!(distinct * 8, lines.len(), "a hole, or a line twice");
            for (life, _, offset, line) in answered.iter().filter(|it| it.1 == log) {
                let is_there = lines.get(*offset..offset + 8) == Some(line);
                assert!(is_there || life.is_lost(), "the line at {offset} is lost or has moved");
            }
        }
    });
}
