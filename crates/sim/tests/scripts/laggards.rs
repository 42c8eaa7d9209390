//! A node that is slow loses its hosting, and is fenced only if others still wait for it.

use std::time::Duration;

use futures::future::join_all;
use futures::join;
use glockworks_fs::interface::InodeId;
use glockworks_lock::{HotPolicy, Kind, LockId};
use glockworks_sim::devices::{Flaw, Host};
use glockworks_sim::farm::{Direction, Fault};
use glockworks_sim::files::Simulation;
use glockworks_sim::files::call::Call;
use glockworks_sim::world::world;

use crate::stage::{Node, ROOMY, bytes, heat, seconds, tell};

const LENGTH: Duration = Duration::from_secs(30);

/// As a machine does that is swapping.
async fn stutter(simulation: &Simulation, host: Host) {
    for _ in 0..9 {
        Fault::Pause(host).inflict(&simulation.farm, Duration::from_secs(3)).await;
        world().sleep(Duration::from_millis(300)).await;
    }
}

/// Returns the time spent in the appends that took `long`.
async fn keep_appending(node: &Node, log: InodeId, long: Duration) -> Duration {
    let (start, mut waited) = (world().now(), Duration::ZERO);
    while world().now() - start < LENGTH {
        let began = world().now();
        node.append(log, bytes(2, 10)).await.unwrap();
        waited += Some(world().now() - began).filter(|&it| it >= long).unwrap_or_default();
        world().sleep(Duration::from_millis(50)).await;
    }
    waited
}

/// So that it has the last page, which every append needs.
async fn follow(node: &Node, inode: InodeId) {
    let start = world().now();
    while world().now() - start < LENGTH && node.mount.is_up() {
        _ = node.mount.call(Call::Read { inode, bytes: 0..u64::MAX, cached: true }).await;
        world().sleep(Duration::from_millis(5)).await;
    }
}

/// A hot log, and its host ahead of the other nodes. There is none where locks bounce.
async fn hot_log(simulation: &Simulation, mut nodes: [Node; 3]) -> Option<(InodeId, [Node; 3])> {
    simulation.farm.links.stop_straggling();
    seconds(6).await;
    let log = nodes[0].make_file("log", bytes(1, 100)).await;
    heat(log, [&nodes[0], &nodes[1]]).await;
    nodes[2].append(log, bytes(1, 1)).await.unwrap();
    nodes[2].does(Call::Sync(log)).await;
    let lock = LockId::new(Kind::Host, log.0, 0);
    let host = nodes.iter().position(|it| it.mount.life.member().unwrap().tenure(lock).is_some());
    assert_eq!(host.is_some(), simulation.shape.policy == HotPolicy::Defer);
    nodes.swap(0, host?);
    Some((log, nodes))
}

fn is_lagging(node: &Node, witness: &Node) -> bool {
    witness.mount.life.member().unwrap().view().is_lagging(node.mount.life.incarnation)
}

#[test]
fn a_host_that_keeps_pausing_costs_one_pause_and_is_not_fenced() {
    tell(ROOMY, async |simulation, nodes| {
        let Some((log, [host, b, c])) = hot_log(simulation, nodes).await else { return };
        let trouble = simulation.farm.episode(Vec::new(), true, stutter(simulation, host.host));
        let work = [&b, &c].map(|it| keep_appending(it, log, Duration::from_secs(1)));
        let ((), waits) = join!(trouble, join_all(work));
        assert!(waits.iter().all(|it| it.as_millis() < 3_300), "they waited {waits:?}");
        assert!(is_lagging(&host, &b));
        seconds(30).await;
        assert!(!is_lagging(&host, &b));
    });
}

#[test]
fn a_reader_that_keeps_pausing_is_fenced() {
    tell(ROOMY, async |simulation, nodes| {
        let Some((log, [host, b, reader])) = hot_log(simulation, nodes).await else { return };
        let stutter = stutter(simulation, reader.host);
        let trouble = simulation.farm.episode(vec![reader.host], true, stutter);
        let work = [&host, &b].map(|it| keep_appending(it, log, Duration::from_secs(1)));
        let ((), (), waits) = join!(trouble, follow(&reader, log), join_all(work));
        assert!(reader.mount.life.is_lost());
        assert!(waits.iter().all(|it| it.as_secs() < 12), "they waited {waits:?}");
    });
}

#[test]
fn so_is_one_whose_locks_are_wanted() {
    tell(ROOMY, async |simulation, [a, b, _]| {
        simulation.farm.links.stop_straggling();
        let files = join_all((0..9).map(|name| a.make_file(name, bytes(1, 10)))).await;
        seconds(6).await;
        let trouble = simulation.farm.episode(vec![a.host], true, stutter(simulation, a.host));
        let work = async {
            for &file in &files {
                world().sleep(Duration::from_millis(600)).await;
                b.read(file).await;
            }
        };
        join!(trouble, work);
        assert!(a.mount.life.is_lost());
    });
}

#[test]
fn pauses_of_four_seconds_cost_a_node_nothing_while_they_are_rare() {
    tell(ROOMY, async |simulation, nodes| {
        let Some((log, [host, _, reader])) = hot_log(simulation, nodes).await else { return };
        let pauses = async {
            for _ in 0..3 {
                // Between an append and the next read, a pause would be in nobody's way.
                reader.does(Call::Read { inode: log, bytes: 0..u64::MAX, cached: true }).await;
                Fault::Pause(reader.host).inflict(&simulation.farm, Duration::from_secs(4)).await;
                seconds(8).await;
            }
        };
        let work = keep_appending(&host, log, Duration::from_secs(1));
        let trouble = simulation.farm.episode(Vec::new(), true, pauses);
        let ((), (), waited) = join!(trouble, follow(&reader, log), work);
        assert!(waited.as_secs() >= 7, "the pauses were not in the way");
    });
}

#[test]
fn nodes_that_keep_pausing_together_are_not_fenced() {
    tell(ROOMY, async |simulation, nodes| {
        let Some((log, [host, b, reader])) = hot_log(simulation, nodes).await else { return };
        // The other's pauses are short, as on an overloaded machine that starves one node most.
        let falter = async {
            for _ in 0..20 {
                Fault::Pause(b.host).inflict(&simulation.farm, Duration::from_millis(700)).await;
                seconds(1).await;
            }
        };
        let pauses = async { join!(stutter(simulation, reader.host), falter) };
        let work = keep_appending(&host, log, Duration::from_secs(1));
        let trouble = simulation.farm.episode(Vec::new(), true, pauses);
        let ((), (), waited) = join!(trouble, follow(&reader, log), work);
        assert!(waited.as_secs() >= 15, "the pauses were not in the way");
    });
}

#[test]
fn a_host_that_is_far_away_loses_only_its_hosting() {
    for delay in [15, 30] {
        tell(ROOMY, async move |simulation, nodes| {
            let Some((log, [host, b, c])) = hot_log(simulation, nodes).await else { return };
            let farm = &simulation.farm;
            let fault = Fault::Spoil(host.host, Direction::Both, Flaw::Delay(delay));
            let trouble = farm.episode(Vec::new(), false, fault.inflict(farm, LENGTH));
            let long = Duration::from_millis(2 * delay);
            let work = [&host, &b, &c].map(|it| keep_appending(it, log, long));
            let ((), waits) = join!(trouble, join_all(work));
            assert!(waits[1..].iter().all(|it| it.as_secs() < 3), "they waited {waits:?}");
        });
    }
}

/// Its links to everybody else are its server's, and so are bad, while the others' mostly are not.
#[test]
fn a_node_on_a_servers_machine_is_not_fenced_for_that_machines_link() {
    for server in [Host::Master(0), Host::Disk] {
        tell(ROOMY, async move |simulation, [a, ..]| {
            let (farm, file) = (&simulation.farm, a.make_file("file", bytes(1, 100)).await);
            seconds(6).await;
            let (inside, all) = ([a.host, server], farm.nodes().chain(farm.masters()));
            let outside = all.chain([Host::Disk]).filter(|it| !inside.contains(it));
            let links = outside.flat_map(|far| inside.map(|near| (near, far)));
            let spoil =
                |(near, far)| Fault::SpoilLink(near, far, Flaw::Delay(100)).inflict(farm, LENGTH);
            let trouble = farm.episode(Vec::new(), true, join_all(links.map(spoil)));
            join!(trouble, keep_appending(&a, file, Duration::ZERO));
        });
    }
}
