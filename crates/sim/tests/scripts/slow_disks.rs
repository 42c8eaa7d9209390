//! The disk is slow. A node is fenced for that only if the fault is on its own path.

use std::time::Duration;

use futures::future::join_all;
use futures::join;
use glockworks_fs::interface::{ExtendedAttributeMode, SpaceChange, WriteAt};
use glockworks_sim::devices::Host;
use glockworks_sim::farm::Fault;
use glockworks_sim::files::Shape;
use glockworks_sim::files::call::{Call, Data};
use glockworks_sim::world::world;

use crate::stage::{Node, ROOMY, bytes, heat, seconds, tell, tell_once};

const LENGTH: Duration = Duration::from_secs(40);

#[test]
fn a_node_whose_renewals_all_come_too_late_is_fenced_and_stays_out() {
    for milliseconds in [1_100, 1_600, 2_000, 3_000] {
        tell(ROOMY, async move |simulation, [a, b, _]| {
            let farm = &simulation.farm;
            let file = a.make_file("file", bytes(1, 100)).await;
            a.does(Call::Sync(file)).await;
            a.write(file, 0, bytes(2, 100)).await;
            let wait = async {
                seconds(4).await;
                let start = world().now();
                while !a.mount.life.is_lost() {
                    assert!(world().now() - start < Duration::from_secs(6), "it is still in");
                    world().sleep(Duration::from_millis(100)).await;
                }
                b.write(file, 0, bytes(3, 100)).await;
                let member = b.mount.life.member().expect("it is running");
                for _ in 0..25 {
                    seconds(1).await;
                    assert_eq!(member.view().live().count(), 2, "it was let in again");
                }
            };
            join!(farm.suffer(Fault::SlowPath(a.host, milliseconds), LENGTH), wait);
        });
    }
}

#[test]
fn nobody_is_when_the_disk_is_only_a_little_quicker_for_the_others() {
    tell_once(ROOMY, async |simulation, _| {
        let farm = &simulation.farm;
        let paths = farm.nodes().zip([1_600, 1_400, 700]);
        let faults = paths.map(|(host, delay)| Fault::SlowPath(host, delay).inflict(farm, LENGTH));
        farm.episode(Vec::new(), true, join_all(faults)).await;
    });
}

#[test]
fn a_node_keeps_its_lease_while_its_data_queues_on_a_full_link() {
    tell(ROOMY, async |simulation, [a, ..]| {
        let file = a.make_file("frame", bytes(1, 100)).await;
        let write = async {
            seconds(1).await;
            for mebibyte in 0..3 {
                a.write(file, mebibyte << 20, bytes(2, 1 << 20)).await;
            }
            a.does(Call::Sync(file)).await;
        };
        let watch = async {
            for _ in 0..200 {
                assert!(a.mount.life.has_lease(), "its lease has lapsed");
                world().sleep(Duration::from_millis(100)).await;
            }
        };
        join!(simulation.farm.suffer(Fault::FillDiskLink(400), LENGTH / 2), write, watch);
    });
}

#[test]
fn an_outage_of_any_length_gets_no_holder_fenced() {
    tell_once(ROOMY, async |simulation, [a, b, _]| {
        let file = a.make_file("file", bytes(1, 100)).await;
        let read = async {
            world().sleep(Duration::from_millis(300)).await;
            for _ in 0..25 {
                _ = b.mount.call(Call::Stat(file)).await;
            }
        };
        join!(simulation.farm.suffer(Fault::StallDisk, Duration::from_secs(700)), read);
        assert_eq!(b.read(file).await, bytes(1, 100));
    });
}

#[test]
fn nor_does_a_disk_that_renews_leases_and_completes_no_flush() {
    tell_once(ROOMY, async |simulation, [a, b, _]| {
        let file = a.make_file("file", bytes(1, 100)).await;
        let read = async {
            world().sleep(Duration::from_millis(300)).await;
            a.write(file, 0, bytes(2, 100_000)).await;
            for _ in 0..27 {
                _ = b.mount.call(Call::Stat(file)).await;
            }
        };
        join!(simulation.farm.suffer(Fault::StallLongFlushes, Duration::from_secs(700)), read);
        assert_eq!(b.read(file).await, bytes(2, 100_000));
    });
}

#[test]
fn a_node_whose_flushes_alone_stall_is_fenced_and_stays_out() {
    tell(ROOMY, async |simulation, [a, b, _]| {
        let file = a.make_file("file", bytes(1, 100)).await;
        a.does(Call::Sync(file)).await;
        let wait = async {
            world().sleep(Duration::from_millis(300)).await;
            a.write(file, 0, bytes(2, 100)).await;
            let start = world().now();
            b.write(file, 0, bytes(3, 100)).await;
            let waited = world().now() - start;
            assert!(waited < Duration::from_secs(10), "it took {waited:?}");
            let member = b.mount.life.member().expect("it is running");
            for _ in 0..25 {
                seconds(1).await;
                assert_eq!(member.view().live().count(), 2, "it was let in again");
            }
        };
        join!(simulation.farm.suffer(Fault::StallFlushesOf(a.host), LENGTH), wait);
    });
}

/// The others flush between the stalls, and only the writer ever has anything to lose.
#[test]
fn nobody_is_when_all_flushes_stall_again_and_again() {
    tell(ROOMY, async |simulation, [a, ..]| {
        let (farm, start) = (&simulation.farm, world().now());
        let file = a.make_file("file", bytes(1, 100)).await;
        let stalls = async {
            while world().now() - start < 2 * LENGTH {
                let length = world().dice.duration(Duration::ZERO..Duration::from_secs(9));
                farm.disk.stall_flushes(0, world().sleep(length)).await;
                world().sleep(world().dice.delay(Duration::from_secs(2))).await;
            }
        };
        let write = async {
            while world().now() - start < 2 * LENGTH {
                a.write(file, 0, bytes(2, 100)).await;
                _ = a.mount.call(Call::Sync(file)).await;
                world().sleep(Duration::from_millis(100)).await;
            }
        };
        join!(farm.episode(Vec::new(), true, stalls), write);
    });
}

/// One recall hangs, and the node's other threads answer a roll call. This is an open bug.
#[test]
#[should_panic(expected = "the hung node was excused")]
fn a_disk_that_is_slow_for_all_does_not_excuse_a_hung_recall() {
    tell(ROOMY, async |simulation, [a, b, _]| {
        let farm = &simulation.farm;
        let file = a.make_file("file", bytes(1, 100)).await;
        let slow = farm.nodes().map(|host| Fault::SlowPath(host, 1_300));
        let faults = slow.chain([Fault::Hang(a.host)]).map(|fault| fault.inflict(farm, LENGTH));
        let wait = async {
            seconds(3).await;
            _ = b.mount.call(Call::Write(file, WriteAt::End, Data(bytes(2, 8)))).await;
            assert!(a.mount.life.is_lost(), "the hung node was excused");
        };
        join!(farm.episode(vec![a.host], true, join_all(faults)), wait);
    });
}

#[test]
fn a_node_that_leaves_while_flushes_stall_is_not_fenced() {
    tell(ROOMY, async |simulation, [a, ..]| {
        let farm = &simulation.farm;
        seconds(10).await;
        a.mount.life.ask_to_leave();
        let stall = farm.disk.stall_flushes(16 << 10, seconds(12));
        farm.episode(Vec::new(), true, stall).await;
    });
}

/// The cuts begin at every stage of a renewal and of a pulse.
#[test]
fn a_node_that_has_the_disk_again_just_in_time_is_not_fenced() {
    tell(ROOMY, async |simulation, [a, ..]| {
        let (farm, route) = (&simulation.farm, (a.host.address(), Host::Disk.address()));
        for _ in 0..10 {
            world().sleep(Duration::from_millis(3000 + world().dice.below(500))).await;
            farm.links.cut(route);
            world().sleep(Duration::from_millis(4900)).await;
            farm.links.mend(route);
        }
    });
}

#[test]
fn a_node_can_join_while_the_disk_is_slow_for_all() {
    for milliseconds in [490, 600, 900] {
        tell_once(ROOMY, async move |simulation, [a, b, _]| {
            let farm = &simulation.farm;
            let slow = |host| Fault::SlowPath(host, milliseconds).inflict(farm, 2 * LENGTH);
            let restart = async {
                seconds(5).await;
                Fault::Kill(a.host).inflict(farm, Duration::from_secs(1)).await;
                seconds(40).await;
                let member = b.mount.life.member().expect("it is running");
                assert_eq!(member.view().live().count(), 3, "it was kept out");
            };
            let trouble = async { join!(join_all(farm.nodes().map(slow)), restart) };
            farm.episode(vec![a.host], true, trouble).await;
        });
    }
}

/// A host whose inode is called back reads for nobody else, so each reader takes the host's lock.
#[test]
fn calls_end_though_each_of_their_nodes_must_become_the_host() {
    for appends in [false, true] {
        tell(Shape { nodes: 6, ..ROOMY }, async move |simulation, [a, b, _]| {
            let (farm, start) = (&simulation.farm, world().now());
            let is_over = || world().now() - start >= LENGTH / 2;
            let file = a.make_file("file", bytes(1, 100_000)).await;
            let work = async |host| {
                let node = Node::on(simulation, host).await;
                while !is_over() {
                    let read = Call::Read { inode: file, bytes: 0..8, cached: false };
                    let append = Call::Write(file, WriteAt::End, Data(bytes(2, 8)));
                    node.does(if appends { append } else { read }).await;
                    world().sleep(Duration::from_millis(5)).await;
                }
            };
            let label = async {
                while !is_over() {
                    heat(file, [&a, &b]).await;
                    let (name, value) = ("user.name".into(), Data(bytes(3, 2400)));
                    a.does(Call::SetExtended(file, name, value, ExtendedAttributeMode::Set)).await;
                }
            };
            let slow = |host| Fault::SlowPath(host, 120).inflict(farm, LENGTH);
            let trouble = farm.episode(Vec::new(), true, join_all(farm.nodes().map(slow)));
            join!(trouble, label, join_all(farm.nodes().map(work)));
        });
    }
}

#[test]
fn a_long_allocation_counts_on_what_another_node_is_still_freeing() {
    tell(ROOMY, async |simulation, [a, b, _]| {
        let farm = &simulation.farm;
        let allocate = |file, mebibytes: u64| {
            Call::ChangeSpace(file, 0..mebibytes << 20, SpaceChange::Allocate { keep_size: false })
        };
        let (old, new) = (a.create(a.root, "old").await, b.create(b.root, "new").await);
        a.does(allocate(old, 500)).await;
        seconds(7).await;
        let delays = [(a.host, 100), (b.host, 50)];
        let slow = delays.map(|(host, delay)| Fault::SlowPath(host, delay).inflict(farm, LENGTH));
        let replace = async {
            seconds(1).await;
            a.unlink("old").await;
            b.does(allocate(new, 800)).await;
        };
        join!(farm.episode(Vec::new(), true, join_all(slow)), replace);
    });
}

/// Its page goes to a host that is alive and cannot commit, for longer than a caller waits for an answer.
#[test]
fn a_node_that_waits_for_a_slow_host_is_not_fenced() {
    tell(ROOMY, async |simulation, nodes| {
        let file = nodes[0].make_file("frame", bytes(1, 8192)).await;
        let stream = nodes[0].make_file("stream", bytes(1, 100)).await;
        // Either may have become the host.
        for [a, b, c] in [[0, 1, 2], [1, 0, 2]].map(|cast| cast.map(|index| &nodes[index])) {
            a.write(stream, 0, bytes(1, 100)).await;
            heat(file, [&nodes[0], &nodes[1]]).await;
            b.does(Call::Store(file, 4096, Data(bytes(2, 8)))).await;
            let work = async {
                a.write(stream, 0, bytes(2, 1 << 20)).await;
                let look = async {
                    world().sleep(Duration::from_millis(100)).await;
                    assert_eq!(c.read(file).await[4096], 2);
                };
                join!(a.does(Call::Sync(stream)), look)
            };
            let farm = &simulation.farm;
            farm.episode(Vec::new(), true, farm.disk.fill_link(80 << 10, work)).await;
        }
    });
}
