//! Popular files are read from other nodes' memory.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use futures::join;
use glockworks_fs::interface::InodeId;
use glockworks_sim::devices::{Flaw, Host};
use glockworks_sim::farm::Fault;
use glockworks_sim::files::call::{Call, Data};
use glockworks_sim::files::{Shape, Simulation};
use glockworks_sim::world::world;

use crate::stage::{Node, ROOMY, bytes, seconds, tell, tell_once};

const FARM: Shape = Shape { nodes: 7, ..ROOMY };
const HOME: Host = Host::Node(3);

/// No two pages are alike, and the last is short.
fn texture(version: u8, pages: usize) -> Bytes {
    (0..pages * 4096 - 100).map(|at| (at / 4096 + at % 251) as u8 ^ version).collect()
}

/// Runs `story` beside a disk that is slower than the other nodes. It is given a file that the first
/// four nodes have read.
async fn with_a_popular_file(
    simulation: &Rc<Simulation>,
    pages: usize,
    story: impl AsyncFnOnce(&[Node], InodeId),
) {
    let nodes = join_all(simulation.farm.nodes().map(|host| Node::on(simulation, host))).await;
    simulation.farm.links.stop_straggling();
    let file = nodes[0].make_file("texture", texture(0, pages)).await;
    seconds(2).await;
    let story = async {
        for node in &nodes[..4] {
            assert!(node.read(file).await == texture(0, pages));
        }
        story(&nodes, file).await;
    };
    simulation.farm.disk.fill_link(5 << 20, story).await;
}

fn reads_from_peers(node: &Node) -> u64 {
    node.mount.life.member().unwrap().observer().totals().reads_from_peers
}

#[test]
fn further_readers_leave_the_disk_alone() {
    tell(FARM, async |simulation, _| {
        with_a_popular_file(simulation, 512, async |nodes, file| {
            let disk_bytes = || simulation.farm.links.traffic.borrow().disk_bytes;
            let before = disk_bytes();
            for read in join_all(nodes[4..].iter().map(|node| node.read(file))).await {
                assert!(read == texture(0, 512));
            }
            let moved = disk_bytes() - before;
            assert!(moved < 512 << 10, "three readers of 2 MiB moved {moved} bytes");
        })
        .await;
    });
}

#[test]
fn no_kind_of_change_leaves_old_bytes_at_a_home() {
    tell(FARM, async |simulation, _| {
        with_a_popular_file(simulation, 256, async |nodes, file| {
            for (version, writer) in (1..).zip(nodes) {
                let mut expected = texture(version, 256).to_vec();
                if version % 3 == 0 {
                    writer.does(Call::Truncate(file, 0)).await;
                }
                writer.write(file, 0, expected.clone().into()).await;
                if version % 3 == 1 {
                    writer.does(Call::Store(file, 8, Data(bytes(7, 8)))).await;
                    expected[8..16].fill(7);
                }
                for reader in nodes {
                    assert!(reader.read(file).await == expected, "{} is behind", reader.host);
                }
                seconds(10).await;
            }
            assert!(reads_from_peers(&nodes[5]) > 0);
        })
        .await;
    });
}

#[test]
fn a_home_that_fails_costs_one_short_wait() {
    for fault in [Fault::Kill(HOME), Fault::Pause(HOME), Fault::PowerOff(HOME)] {
        tell_once(FARM, async move |simulation, _| {
            with_a_popular_file(simulation, 2048, async |nodes, file| {
                let time = async |node: &Node| {
                    let start = world().now();
                    for first in (0..2040 * 4096).step_by(32 << 10) {
                        node.word(file, first).await;
                    }
                    assert!(node.read(file).await == texture(0, 2048));
                    world().now() - start
                };
                let usual = time(&nodes[4]).await;
                let read = async {
                    world().sleep(Duration::from_millis(201)).await;
                    // A seventh of the file now comes from the disk, which takes 0.25 s.
                    let took = time(&nodes[5]).await;
                    assert!(took < usual + Duration::from_millis(600), "{took:?}, not {usual:?}");
                };
                join!(simulation.farm.suffer(fault, Duration::from_secs(10)), read);
            })
            .await;
        });
    }
}

#[test]
fn a_home_that_wakes_after_its_fencing_gives_nothing_old() {
    tell(FARM, async |simulation, _| {
        with_a_popular_file(simulation, 512, async |nodes, file| {
            let change_and_read = async {
                seconds(1).await;
                join!(nodes[0].write(file, 0, texture(1, 512)), seconds(8));
                for reader in nodes.iter().filter(|node| node.host != HOME) {
                    assert!(reader.read(file).await == texture(1, 512));
                }
            };
            join!(
                simulation.farm.suffer(Fault::Pause(HOME), Duration::from_secs(10)),
                change_and_read
            );
        })
        .await;
    });
}

#[test]
fn homes_that_are_slower_than_the_disk_are_seldom_asked() {
    tell_once(FARM, async |simulation, _| {
        let (farm, mut popular) = (&simulation.farm, None);
        with_a_popular_file(simulation, 8192, async |_, file| popular = Some(file)).await;
        let reader = Node::on(simulation, Host::Node(6)).await;
        let routes = || farm.nodes().map(|home| (home.address(), reader.host.address()));
        routes().for_each(|route| farm.links.spoil(route, Flaw::Delay(40)));
        for chunk in 0..256 {
            reader.word(popular.unwrap(), chunk << 17).await;
        }
        routes().for_each(|route| farm.links.restore(route, Flaw::Delay(40)));
        let asked = reads_from_peers(&reader);
        assert!((1..64).contains(&asked), "{asked} of 256");
    });
}
