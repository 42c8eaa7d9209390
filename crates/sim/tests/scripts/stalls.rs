//! How long one node's failure keeps another waiting for a file that it had written.

use std::time::Duration;

use glockworks_cluster::timing::LEASE;
use glockworks_fs::interface::WriteAt;
use glockworks_sim::devices::Host;
use glockworks_sim::farm::Fault;
use glockworks_sim::files::call::{Call, Data, Name, Ownership};
use glockworks_sim::world::world;

use crate::stage::{Node, ROOMY, bytes, heat, seconds, tell, tell_once};

const VICTIM: Host = Host::Node(0);

fn costs_under(limit_ms: u64, faults: &'static [Fault]) {
    tell(ROOMY, async move |simulation, [a, b, _]| {
        let farm = &simulation.farm;
        let file = a.make_file("file", bytes(1, 100)).await;
        a.does(Call::Sync(file)).await;
        let trouble = faults.iter().map(|&fault| farm.suffer(fault, Duration::from_secs(20)));
        let wait = async {
            // A fault begins within this time, and the wait is counted from before it.
            let start = world().now();
            world().sleep(Duration::from_millis(201)).await;
            b.write(file, 0, bytes(2, 100)).await;
            let waited = world().now() - start;
            assert!(waited > Duration::from_secs(1), "the fault was not in the way");
            assert!(waited < Duration::from_millis(limit_ms), "it took {waited:?}");
        };
        futures::join!(futures::future::join_all(trouble), wait);
    });
}

#[test]
fn a_node_that_hangs_and_sends_heartbeats_costs_under_ten_seconds() {
    costs_under(8_500, &[Fault::Hang(VICTIM)]);
}

#[test]
fn so_does_one_that_hangs_and_then_waits_for_its_own_victim() {
    tell(ROOMY, async |simulation, [a, b, c]| {
        let file = a.make_file("file", bytes(1, 8192)).await;
        heat(file, [&b, &c]).await;
        a.does(Call::Store(file, 4096, Data(bytes(2, 8)))).await;
        let hang = simulation.farm.suffer(Fault::Hang(VICTIM), Duration::from_secs(40));
        // It holds the first page while it waits for the second.
        let write = async {
            seconds(1).await;
            let start = world().now();
            let outcome = b.mount.call(Call::Write(file, WriteAt::Offset(0), Data(bytes(3, 8192))));
            let (outcome, waited) = (outcome.await, world().now() - start);
            assert!(outcome.is_ok(), "it failed after {waited:?}");
            assert!((2..9).contains(&waited.as_secs()), "it took {waited:?}");
        };
        let want_the_first_page = async {
            world().sleep(Duration::from_millis(1200)).await;
            _ = a.mount.call(Call::Store(file, 0, Data(bytes(4, 8)))).await;
        };
        simulation.farm.alibis.suspect(VICTIM);
        futures::join!(hang, write, want_the_first_page);
        simulation.farm.until_whole().await;
    });
}

#[test]
fn a_silent_nodes_lease_runs_out_while_the_masters_wait_for_it() {
    costs_under(5_800, &[Fault::Pause(VICTIM)]);
    costs_under(5_800, &[Fault::Isolate(VICTIM)]);
}

/// Its callers used to give up on it after 4 s, and then sit out 2 s more.
#[test]
fn a_host_that_waits_for_a_frozen_reader_is_in_no_doubt_once_that_is_fenced() {
    tell(ROOMY, async |simulation, [a, b, c]| {
        simulation.farm.links.stop_straggling();
        let log = b.make_file("log", bytes(1, 100)).await;
        heat(log, [&b, &c]).await;
        a.does(Call::Open(log)).await;
        a.read(log).await;
        let append = async |node: &Node| {
            world().sleep(Duration::from_millis(201)).await;
            let start = world().now();
            node.append(log, bytes(2, 10)).await.unwrap();
            let waited = world().now() - start;
            assert!((4_000..5_700).contains(&waited.as_millis()), "it took {waited:?}");
        };
        let freeze = simulation.farm.suffer(Fault::Pause(VICTIM), Duration::from_secs(20));
        futures::join!(freeze, append(&b), append(&c));
        assert_eq!(b.read(log).await.len(), 120);
    });
}

#[test]
fn so_does_the_lease_of_one_that_still_reaches_the_disk() {
    const fn cut(master: u8) -> Fault {
        Fault::CutLink(VICTIM, Host::Master(master))
    }
    costs_under(5_800, &const { [cut(0), cut(1), cut(2)] });
}

#[test]
fn and_of_one_that_reaches_all_but_the_disk() {
    costs_under(7_500, &[Fault::CutLink(VICTIM, Host::Disk)]);
}

#[test]
fn a_notice_that_was_answered_does_not_shorten_a_later_lease() {
    tell(ROOMY, async |simulation, [a, b, _]| {
        let farm = &simulation.farm;
        farm.suffer(Fault::Pause(VICTIM), Duration::from_millis(3_900)).await;
        let file = a.make_file("file", bytes(1, 100)).await;
        a.does(Call::Sync(file)).await;
        farm.alibis.suspect(VICTIM);
        farm.kill(VICTIM);
        let killed_at = world().now();
        b.read(file).await;
        assert!(world().now() - killed_at >= LEASE);
        farm.start(VICTIM);
        farm.until_whole().await;
    });
}

#[test]
fn a_node_that_cannot_take_its_notice_down_while_flushes_stall_is_not_fenced() {
    tell(ROOMY, async |simulation, [a, _, _]| {
        let farm = &simulation.farm;
        let file = a.make_file("file", bytes(1, 100)).await;
        let stall = async {
            world().sleep(Duration::from_millis(3_400)).await;
            farm.disk.stall_flushes(0, world().sleep(Duration::from_secs(20))).await;
        };
        let pause = Fault::Pause(VICTIM).inflict(farm, Duration::from_millis(3_600));
        farm.episode(vec![], true, futures::future::join(pause, stall)).await;
        a.does(Call::Sync(file)).await;
    });
}

#[test]
fn a_bad_link_to_a_live_host_costs_about_three_seconds() {
    tell(ROOMY, async |simulation, [a, b, c]| {
        let file = a.make_file("file", bytes(1, 100)).await;
        heat(file, [&a, &b]).await;
        let cuts = [(&a, &b), (&a, &c), (&b, &c)].map(|(one, other)| {
            simulation.farm.suffer(Fault::CutLink(one.host, other.host), Duration::from_secs(12))
        });
        let append_for_a_while = async |node: &Node| {
            let end = world().now() + Duration::from_secs(10);
            while world().now() < end {
                let start = world().now();
                node.append(file, bytes(2, 10)).await.unwrap();
                let waited = world().now() - start;
                assert!(waited < Duration::from_millis(3_700), "it took {waited:?}");
                world().sleep(Duration::from_millis(100)).await;
            }
        };
        let appends = [&a, &b].map(append_for_a_while);
        futures::join!(futures::future::join_all(cuts), futures::future::join_all(appends));
    });
}

#[test]
fn a_slow_link_holds_up_the_others_only_until_its_node_is_fenced_or_its_master_benched() {
    for slow in [VICTIM, Host::Master(0), Host::Master(1), Host::Master(2)] {
        tell_once(ROOMY, async move |simulation, [a, b, c]| {
            let mut files = Vec::new();
            for name in 0..8 {
                files.push(a.make_file(name, bytes(1, 100)).await);
                heat(files[name], [&a, &b]).await;
            }
            let work = async {
                let start = world().now();
                for name in (8..).take_while(|_| world().now() - start < Duration::from_secs(28)) {
                    let began = world().now();
                    b.append(files[name % 8], bytes(2, 10)).await.unwrap();
                    let new = b.make_file(name, bytes(3, 10)).await;
                    c.read(new).await;
                    let took = world().now() - began;
                    let is_over = began - start > Duration::from_secs(10);
                    assert!(!is_over || took < Duration::from_secs(1), "{slow}: it took {took:?}");
                    world().sleep(Duration::from_millis(300)).await;
                }
            };
            futures::join!(
                simulation.farm.suffer(Fault::Lag(slow, 1000), Duration::from_secs(30)),
                work
            );
            simulation.farm.until_whole().await;
        });
    }
}

#[test]
fn a_disk_that_answers_everybody_slowly_gets_nobody_fenced() {
    tell(ROOMY, async |simulation, [a, b, c]| {
        let folder = c.make_directory("folder").await;
        let name = |number: u32| Name::new(folder, format!("{number:0>200}"));
        for number in 0..200 {
            c.does(Call::create(name(number), libc::S_IFREG)).await;
        }
        b.does(Call::Stat(folder)).await;
        // Calls may be slow or fail, but nobody is a suspect.
        let lag = Fault::Lag(Host::Disk, 700).inflict(&simulation.farm, Duration::from_secs(40));
        let slowness = simulation.farm.episode(Vec::new(), true, lag);
        // The listing keeps the directory while it reads one block after another.
        let list = async {
            seconds(1).await;
            _ = a.mount.call(Call::List(folder)).await;
            assert!(a.mount.is_up());
        };
        let create = async {
            seconds(2).await;
            _ = b.mount.call(Call::create(name(200), libc::S_IFREG)).await;
        };
        futures::join!(slowness, list, create);
    });
}

#[test]
fn a_shrink_whose_recall_is_only_slow_is_not_busy() {
    tell(ROOMY, async |simulation, [a, b, _]| {
        let file = a.make_file("frame", bytes(1, 20_000)).await;
        heat(file, [&a, &b]).await;
        a.does(Call::Read { inode: file, bytes: 8192..8200, cached: true }).await;
        a.does(Call::Open(file)).await;
        let hang = simulation.farm.suffer(Fault::Hang(a.host), Duration::from_secs(3));
        let shrink = async {
            while !a.mount.life.is_hung() {
                world().sleep(Duration::from_millis(1)).await;
            }
            assert!(a.mount.call(Call::Truncate(file, 100)).await.is_ok());
        };
        futures::join!(hang, shrink);
        a.does(Call::Close(file)).await;
    });
}

/// Without etcd nobody is fenced, so the call waits first for its lock, and then for a listener.
#[test]
fn a_change_of_owner_and_its_announcement_share_one_deadline() {
    tell_once(ROOMY, async |simulation, [a, b, c]| {
        let (farm, file) = (&simulation.farm, b.make_file("file", bytes(1, 100)).await);
        c.read(file).await;
        b.write(file, 0, bytes(2, 100)).await;
        let to_masters = [0, 1, 2].map(|index| (a.host.address(), Host::Master(index).address()));
        let others = [a.host, b.host, Host::Master(0), Host::Master(1), Host::Master(2)];
        let to_listener = others.map(|host| (host.address(), c.host.address()));
        let change = async {
            let (start, ownership) =
                (world().now(), Ownership { permissions: 0o600, user: 7, group: 7 });
            let outcome = a.mount.call(Call::SetOwnership(file, ownership)).await;
            let waited = world().now() - start;
            assert!(outcome.is_err() && waited < Duration::from_secs(26), "it took {waited:?}");
        };
        let mend = async {
            seconds(10).await;
            to_masters.iter().for_each(|&route| farm.links.mend(route));
        };
        let trouble = async {
            farm.view_store.lose_quorum();
            to_masters.iter().chain(&to_listener).for_each(|&route| farm.links.cut(route));
            futures::join!(change, mend);
            to_listener.iter().for_each(|&route| farm.links.mend(route));
            farm.view_store.regain_quorum();
        };
        farm.episode(vec![a.host, b.host, c.host], true, trouble).await;
    });
}
