//! Many hot logs on many nodes, and the deaths of their hosts.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use futures::future::{join, join_all};
use glockworks_cluster::{Kind, LockId};
use glockworks_fs::interface::InodeId;
use glockworks_sim::devices::Host;
use glockworks_sim::farm::Fault;
use glockworks_sim::files::call::{Answer, Call};
use glockworks_sim::files::{Shape, Volume};
use glockworks_sim::world::world;

use crate::stage::{Node, ROOMY, bytes, heat, tell, tell_once};

const FARM: Shape = Shape { nodes: 16, volume: Volume { slots: 32, ..Volume::ROOMY }, ..ROOMY };

fn hosts(node: &Node, file: InodeId) -> bool {
    node.mount.life.member().unwrap().tenure(LockId::new(Kind::Host, file.0, 0)).is_some()
}

async fn hot_files(users: [&Node; 2], count: usize) -> Vec<InodeId> {
    let folder = users[0].make_directory(world().dice.index(1 << 30)).await;
    let mut files = Vec::new();
    for number in 0..count {
        let file = users[0].create(folder, number).await;
        heat(file, users).await;
        files.push(file);
    }
    files
}

/// Each new host reads its own file, so they all recover side by side.
#[test]
fn a_hosts_death_loses_no_line_and_costs_many_logs_little_more_than_one() {
    let outage = |logs| {
        let took = Rc::new(Cell::new(Duration::ZERO));
        let result = Rc::clone(&took);
        tell_once(FARM, async move |simulation, _| {
            let mut users =
                join_all(simulation.farm.nodes().map(|it| Node::on(simulation, it))).await;
            let mut files = hot_files([&users[0], &users[1]], 2 * logs).await;
            let hosted = |node: &Node| files.iter().filter(|&&file| hosts(node, file)).count();
            let busiest = users.remove(usize::from(hosted(&users[1]) > hosted(&users[0])));
            files.retain(|&file| hosts(&busiest, file));
            files.truncate(logs);
            assert_eq!(files.len(), logs);
            let host = busiest.host;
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
                simulation.farm.kill(host);
                append_to_all(3).await;
                result.set(world().now() - began);
                let writes = simulation.farm.disk.writes() - writes;
                let frames = simulation.farm.links.traffic.take().frames;
                println!("{logs} logs: {:?}, {frames} frames, {writes} writes", result.get());
                simulation.farm.start(host);
            };
            simulation.farm.episode(vec![host], true, crash).await;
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
            let nodes = join_all(simulation.farm.nodes().map(|it| Node::on(simulation, it))).await;
            let hosted = |node: &&Node| logs.iter().filter(|&&log| hosts(node, log)).count();
            let host = nodes.iter().max_by_key(hosted).unwrap().host;
            simulation.farm.suffer(Fault::Kill(host), Duration::from_secs(1)).await;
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
