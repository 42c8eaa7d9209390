//! The storage behind the disk runs out long before the volume does, or stops making things durable.

use std::time::Duration;

use futures::future::join_all;
use futures::join;
use glockworks_sim::farm::Fault;
use glockworks_sim::files::call::Call;
use glockworks_sim::world::world;

use crate::stage::{Node, ROOMY, TINY, bytes, seconds, tell, tell_once};

const MIB: u64 = 1 << 20;

#[test]
fn writers_are_refused_in_time_and_deleting_makes_room() {
    tell(ROOMY, async |simulation, nodes| {
        let (medium, [a, b, c]) = (&simulation.farm.plan.medium, &nodes);
        let precious = a.make_file("precious", bytes(1, 5000)).await;
        let limit = medium.stored_bytes() + 4 * MIB;
        medium.run_short(4 * MIB + 3 * ROOMY.volume.journal_bytes, 0);
        // A real store's reserve covers what nodes take before they hear of a sudden shortage.
        // Here they have only their journals' room, to show how little they overshoot once they know.
        seconds(1).await;
        join_all(nodes.iter().map(|node| node.make_directory(node.host))).await;
        seconds(1).await;
        let fill = async |(name, node): (usize, &Node)| {
            let file = node.create(node.root, name).await;
            node.fill_volume(file).await;
            node.does(Call::Sync(file)).await;
            file
        };
        let fillers = join_all(nodes.iter().enumerate().map(fill)).await;
        assert!((limit - MIB / 8..limit + MIB).contains(&medium.stored_bytes()));

        // What needs no new storage still works, and so does fencing.
        b.write(precious, 0, bytes(2, 10)).await;
        b.does(Call::Sync(precious)).await;
        simulation.farm.suffer(Fault::Kill(b.host), Duration::from_secs(1)).await;
        assert_eq!(c.read(precious).await, [bytes(2, 10), bytes(1, 4990)].concat());
        for filler in fillers {
            assert!(c.read(filler).await.iter().all(|&byte| byte == 0xff));
        }
        assert!(medium.stored_bytes() <= limit + 2 * MIB, "all that must fit in a small reserve");

        for name in 0..3 {
            c.unlink(name).await;
        }
        let frame = c.make_file("frame", bytes(3, MIB as usize)).await;
        a.write(frame, MIB, bytes(3, MIB as usize)).await;
        a.does(Call::Sync(frame)).await;
    });
}

#[test]
fn a_commit_that_finds_even_the_reserve_gone_waits_and_loses_nothing() {
    tell(ROOMY, async |simulation, [a, b, _]| {
        let medium = &simulation.farm.plan.medium;
        let file = a.make_file("file", bytes(1, MIB as usize)).await;
        medium.run_short(0, 0);
        let shortage = async {
            seconds(9).await;
            medium.end_shortage();
        };
        let ((), read) = join!(shortage, b.read(file));
        assert!(read == bytes(1, MIB as usize));
    });
}

#[test]
fn large_deletions_are_discarded_and_small_ones_only_when_room_is_short() {
    tell_once(ROOMY, async |simulation, [a, _, _]| {
        let medium = &simulation.farm.plan.medium;
        let gain_from_deleting = async |length| {
            a.does(Call::Sync(a.make_file("file", bytes(1, length)).await)).await;
            let before = medium.stored_bytes();
            a.unlink("file").await;
            seconds(3).await;
            before.saturating_sub(medium.stored_bytes())
        };
        assert!(gain_from_deleting(1 << 20).await > MIB * 9 / 10);
        assert_eq!(gain_from_deleting(128 << 10).await, 0);
        medium.run_short(4 * MIB, MIB);
        assert!(gain_from_deleting(128 << 10).await > 100 << 10);
    });
}

#[test]
fn small_pieces_that_were_freed_earlier_come_back_when_room_runs_low() {
    tell(ROOMY, async |simulation, [a, b, c]| {
        let medium = &simulation.farm.plan.medium;
        for name in 0..60 {
            a.does(Call::Sync(a.make_file(name, bytes(1, 128 << 10)).await)).await;
        }
        for name in (0..60).step_by(2) {
            b.unlink(name).await;
        }
        seconds(3).await;
        let before = medium.stored_bytes();
        medium.run_short(4 * MIB, 64 * MIB);

        // These blocks are allocated while the sweep goes by.
        let log = a.create(a.root, "log").await;
        for _ in 0..200 {
            a.append(log, bytes(2, 4096)).await.unwrap();
            world().sleep(Duration::from_millis(30)).await;
        }
        assert!(medium.stored_bytes() + 2 * MIB < before);
        assert!(c.read(log).await == bytes(2, 200 * 4096));
        for name in (1..60).step_by(2) {
            let file = c.does(Call::Lookup(c.name(name))).await.status().inode;
            assert!(c.read(file).await == bytes(1, 128 << 10));
        }
    });
}

/// The blocks' next owner is on another node, and takes them as soon as they are free.
#[test]
fn a_discard_never_lands_on_the_next_owner_of_its_blocks() {
    tell(TINY, async |simulation, [a, b, c]| {
        let file = b.create(b.root, "file").await;
        a.fill_volume(a.create(a.root, "filler").await).await;
        a.unlink("filler").await;
        while b.append(file, bytes(1, 256 << 10)).await.is_err() {}
        b.fill_volume(file).await;
        b.does(Call::Sync(file)).await;
        simulation.farm.suffer(Fault::Kill(a.host), Duration::ZERO).await;
        assert!(!c.read(file).await.contains(&0));
    });
}

#[test]
fn stalled_flushes_fence_nobody_and_leave_no_error() {
    for fault in [Fault::StallFlushes, Fault::StallLongFlushes] {
        for length in [12, 40] {
            tell_once(ROOMY, async move |simulation, nodes| {
                let file = nodes[0].create(nodes[0].root, "file").await;
                let work = async |node: &Node| {
                    seconds(1).await;
                    for _ in 0..5 {
                        _ = node.append(file, bytes(1, 256 << 10)).await;
                    }
                };
                let stall = simulation.farm.suffer(fault, Duration::from_secs(length));
                join!(stall, join_all(nodes.iter().map(work)));
                for node in &nodes {
                    node.append(file, bytes(1, 256 << 10)).await.unwrap();
                    node.does(Call::Sync(file)).await;
                }
            });
        }
    }
}
