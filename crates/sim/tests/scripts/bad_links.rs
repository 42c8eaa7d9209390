//! A link that works badly costs the others one wait, and then nothing for as long as it lasts.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use futures::future::join_all;
use futures::join;
use glockworks_sim::devices::{Flaw, Host};
use glockworks_sim::farm::{Direction, FLAWS, Fault, SMALL_MTU, eventually};
use glockworks_sim::files::call::{Call, Data};
use glockworks_sim::files::mount::Mount;
use glockworks_sim::world::world;

use crate::stage::{Node, ROOMY, bytes, heat, seconds, tell, tell_once};

const VICTIM: Host = Host::Node(0);
const LENGTH: Duration = Duration::from_secs(30);
const ONE_FAILURE: Duration = Duration::from_secs(10);
const RECOVERY: Duration = Duration::from_secs(5);
const SLIGHT_DELAY: Flaw = Flaw::Delay(80);

/// A packet may straggle by as much as a slight delay, which slows some calls with no fault at all.
#[derive(Clone, Copy, PartialEq)]
enum Packets {
    MayStraggle,
    /// Until the fault's cost must have been paid.
    StraggleAtFirst,
    Punctual,
}

fn costs_once(fault: Fault) {
    costs_once_with(Packets::MayStraggle, fault);
}

/// All three nodes work on the same files, in messages both short and long, while `fault` lasts.
/// The two that it spares must see no error, and no slow call once its cost has been paid.
fn costs_once_with(packets: Packets, fault: Fault) {
    tell(ROOMY, async move |simulation, [a, b, c]| {
        let farm = &simulation.farm;
        if packets == Packets::Punctual {
            farm.links.stop_straggling();
        }
        let mut files = Vec::new();
        for name in 0..8 {
            files.push(a.make_file(name, bytes(1, 100)).await);
            // Either of the two becomes the host.
            heat(files[name], if name % 2 == 0 { [&a, &b] } else { [&b, &a] }).await;
            a.does(Call::Sync(files[name])).await;
        }
        let (start, longest) = (world().now(), Cell::new(Duration::ZERO));
        if packets == Packets::StraggleAtFirst {
            let links = std::rc::Rc::clone(&farm.links);
            world().after(ONE_FAILURE, move || links.stop_straggling());
        }
        let later_calls = RefCell::new(Vec::new());
        let turns = || (0..).take_while(|_| world().now() - start < LENGTH);
        let work = async |node: &Node, reader: &Node| {
            for turn in turns() {
                let began = world().now();
                node.append(files[turn % 8], bytes(2, 2000)).await.unwrap();
                reader
                    .read(node.make_file(format!("{}-{turn}", node.host), bytes(4, 10)).await)
                    .await;
                let took = world().now() - began;
                later_calls.borrow_mut().extend((began - start >= ONE_FAILURE).then_some(took));
                longest.set(longest.get().max(took));
                assert!(
                    took < Duration::from_secs(1) || world().now() - start < ONE_FAILURE,
                    "{fault:?}: after {:?}, a call took {took:?}",
                    began - start
                );
                world().sleep(Duration::from_millis(100)).await;
            }
        };
        let victims_work = async {
            for turn in turns() {
                let mount = simulation.mount_where(|it: &Mount| it.life.host == VICTIM).await;
                let at = glockworks_fs::interface::WriteAt::End;
                _ = mount.call(Call::Write(files[turn % 8], at, Data(bytes(3, 2000)))).await;
                world().sleep(Duration::from_millis(100)).await;
            }
        };
        // Only a new session has much to say to a master at once.
        let reconnect = async {
            if fault.flaw() == Some(SMALL_MTU) {
                seconds(1).await;
                farm.switch.reset_connections(Host::Master(1), 100);
            }
        };
        let recovery = async {
            // It begins within 200 ms, and is over when the last packet that it delayed has come.
            let delay = if let Some(Flaw::Delay(delay)) = fault.flaw() { delay } else { 0 };
            world().sleep(LENGTH + Duration::from_millis(200 + delay)).await;
            let all_work =
                || farm.lives.unfinished().iter().filter(|it| it.is_working()).count() == 3;
            eventually(&format!("all work after {fault:?}"), RECOVERY, all_work).await;
        };
        join!(
            farm.suffer(fault, LENGTH),
            work(&b, &c),
            work(&c, &b),
            victims_work,
            reconnect,
            recovery
        );
        // A slight delay never costs a whole second. What shows it is how many calls it touches.
        if let Some(Flaw::Delay(..100)) = fault.flaw() {
            let calls = later_calls.take();
            let slow = calls.iter().filter(|took| took.as_millis() >= 80).count();
            // Stragglers alone slow up to 22% of the calls.
            let one_in = if packets == Packets::MayStraggle { 3 } else { 20 };
            assert!(slow * one_in < calls.len(), "{fault:?}: {slow} of {} were slow", calls.len());
        }
        println!("{fault:?}: the longest wait was {:.1?}", longest.get());
    });
}

#[test]
fn a_node_whose_link_is_bad_is_fenced_once_and_stays_out() {
    for direction in [Direction::Out, Direction::In, Direction::Both] {
        FLAWS.into_iter().for_each(|flaw| costs_once(Fault::Spoil(VICTIM, direction, flaw)));
    }
}

#[test]
fn so_is_one_whose_link_to_the_disk_is_bad() {
    FLAWS.into_iter().for_each(|flaw| costs_once(Fault::SpoilLink(VICTIM, Host::Disk, flaw)));
}

#[test]
fn so_is_one_that_loses_only_what_the_disk_sends() {
    costs_once(Fault::SpoilAnswers(VICTIM, Flaw::Loss(25)));
}

const SLIGHT_DELAYS: [Fault; 4] = [
    Fault::Spoil(VICTIM, Direction::Out, SLIGHT_DELAY),
    Fault::SpoilAnswers(VICTIM, SLIGHT_DELAY),
    Fault::Spoil(Host::Master(1), Direction::In, SLIGHT_DELAY),
    Fault::SpoilLink(Host::Node(1), VICTIM, Flaw::Delay(40)),
];

#[test]
fn a_slight_delay_is_a_flaw_like_any_other() {
    SLIGHT_DELAYS.into_iter().for_each(costs_once);
}

#[test]
fn a_slight_delay_is_found_in_time_among_stragglers() {
    SLIGHT_DELAYS.into_iter().for_each(|it| costs_once_with(Packets::StraggleAtFirst, it));
}

#[test]
fn a_slight_delay_leaves_hardly_a_call_slow_where_nothing_else_is_late() {
    SLIGHT_DELAYS.into_iter().for_each(|it| costs_once_with(Packets::Punctual, it));
}

/// Its own traffic may be what fills the queues, and using the volume must get no node fenced.
#[test]
fn a_slight_delay_is_not_held_against_a_node_that_streams() {
    tell_once(ROOMY, async |simulation, [a, ..]| {
        let (farm, file) = (&simulation.farm, a.make_file("file", bytes(1, 1 << 20)).await);
        let trouble = Fault::Spoil(VICTIM, Direction::Out, SLIGHT_DELAY).inflict(farm, LENGTH / 2);
        let stream = async {
            let start = world().now();
            while world().now() - start < LENGTH / 2 {
                a.write(file, 0, bytes(2, 1 << 20)).await;
                _ = a.mount.call(Call::Sync(file)).await;
            }
        };
        join!(farm.episode(Vec::new(), false, trouble), stream);
    });
}

/// A master that runs on the node's own machine is not behind the queue that the node has filled.
#[test]
fn nor_is_it_if_one_master_is_spared_the_delay() {
    tell_once(ROOMY, async |simulation, [a, ..]| {
        let (farm, file) = (&simulation.farm, a.make_file("file", bytes(1, 1 << 20)).await);
        let delay = |to| Fault::SpoilLink(VICTIM, to, Flaw::Delay(40)).inflict(farm, LENGTH / 2);
        let trouble = join_all([Host::Master(1), Host::Master(2)].map(delay));
        let stream = async {
            let start = world().now();
            while world().now() - start < LENGTH / 2 {
                a.write(file, 0, bytes(2, 1 << 20)).await;
                a.does(Call::Sync(file)).await;
                world().sleep(Duration::from_millis(50)).await;
            }
        };
        join!(farm.episode(Vec::new(), false, trouble), stream);
    });
}

#[test]
fn a_master_whose_link_is_bad_stands_by_and_nobody_is_fenced() {
    for direction in [Direction::Out, Direction::In, Direction::Both] {
        FLAWS.into_iter().for_each(|it| costs_once(Fault::Spoil(Host::Master(1), direction, it)));
    }
}

#[test]
fn so_does_one_whose_link_to_a_single_node_is_bad() {
    FLAWS
        .into_iter()
        .for_each(|it| costs_once(Fault::SpoilLink(Host::Node(1), Host::Master(1), it)));
}

fn serving_masters(node: &Node) -> usize {
    node.mount.life.member().expect("it is running").view().serving().count()
}

#[test]
fn so_do_two_that_share_a_bad_switch() {
    tell(ROOMY, async |simulation, [a, ..]| {
        let farm = &simulation.farm;
        seconds(10).await;
        let lags = [0, 1].map(|master| Fault::Lag(Host::Master(master), 300).inflict(farm, LENGTH));
        let watch = async {
            world().sleep(ONE_FAILURE).await;
            for _ in 0..150 {
                assert_eq!(serving_masters(&a), 1);
                world().sleep(Duration::from_millis(100)).await;
            }
        };
        join!(farm.episode(Vec::new(), false, join_all(lags)), watch);
    });
}

#[test]
fn so_does_one_that_is_under_the_limit_and_slower_than_the_others() {
    tell(ROOMY, async |simulation, [a, ..]| {
        seconds(10).await;
        let watch = async {
            seconds(20).await;
            for _ in 0..9 {
                assert_eq!(serving_masters(&a), 2);
                seconds(1).await;
            }
        };
        join!(simulation.farm.suffer(Fault::Lag(Host::Master(1), 60), LENGTH), watch);
    });
}

#[test]
fn streaming_does_not_excuse_a_slight_delay_at_one_master() {
    tell_once(ROOMY, async |simulation, nodes| {
        let fault = Fault::Spoil(Host::Master(1), Direction::Out, SLIGHT_DELAY);
        let stream = async |node: &Node| {
            let (file, start) = (node.make_file(node.host, bytes(1, 1 << 20)).await, world().now());
            while world().now() - start < ONE_FAILURE {
                node.write(file, 0, bytes(2, 1 << 20)).await;
                node.does(Call::Sync(file)).await;
                world().sleep(Duration::from_millis(50)).await;
            }
            assert_eq!(serving_masters(node), 2);
        };
        join!(simulation.farm.suffer(fault, LENGTH / 2), join_all(nodes.iter().map(stream)));
    });
}

#[test]
fn calls_go_around_a_bad_link_between_two_nodes() {
    FLAWS.into_iter().for_each(|it| costs_once(Fault::SpoilLink(Host::Node(1), VICTIM, it)));
}

/// The busy node finds out first, and must not be blamed before the idle ones have.
#[test]
fn a_flaw_that_all_links_share_gets_nobody_fenced() {
    let everyone = (0..3).map(Host::Node).collect::<Vec<_>>();
    for hosts in [everyone, vec![Host::Disk]] {
        let delays = [3, 18, 25, 36, 60, 200].map(Flaw::Delay);
        for flaw in delays.into_iter().chain([Flaw::Loss(5), Flaw::Loss(15)]) {
            let hosts = hosts.clone();
            tell_once(ROOMY, async move |simulation, [a, ..]| {
                let farm = &simulation.farm;
                let file = a.make_file("file", bytes(1, 100)).await;
                seconds(10).await;
                let spoil = |&host| Fault::Spoil(host, Direction::Both, flaw).inflict(farm, LENGTH);
                let trouble = farm.episode(Vec::new(), true, join_all(hosts.iter().map(spoil)));
                let work = async {
                    let start = world().now();
                    while world().now() - start < LENGTH {
                        _ = a.append(file, bytes(2, 100)).await;
                        _ = a.mount.call(Call::Sync(file)).await;
                    }
                };
                join!(trouble, work);
            });
        }
    }
}

/// Nothing large is sent until a link has had some other trouble. This is an open bug.
#[test]
#[should_panic(expected = "the master was kept")]
fn a_master_that_can_send_only_small_packets_stands_by_before_a_large_one_is_needed() {
    tell(ROOMY, async |simulation, [a, ..]| {
        let farm = &simulation.farm;
        seconds(10).await;
        let spoil = |node| Fault::SpoilLink(node, Host::Master(1), SMALL_MTU).inflict(farm, LENGTH);
        let watch = async {
            world().sleep(ONE_FAILURE).await;
            assert_eq!(serving_masters(&a), 2, "the master was kept");
        };
        join!(farm.episode(Vec::new(), false, join_all(farm.nodes().map(spoil))), watch);
    });
}

/// Only the node that must dial again meets the flaw, and so it stands out. This is an open bug.
#[test]
#[should_panic(expected = "healthy node-0 was fenced")]
fn a_reset_gets_no_node_fenced_while_two_masters_pass_only_small_packets() {
    tell(ROOMY, async |simulation, [a, ..]| {
        let farm = &simulation.farm;
        seconds(10).await;
        let links = farm.nodes().flat_map(|node| [0, 1].map(|it| (node, Host::Master(it))));
        let spoil =
            |(node, master)| Fault::SpoilLink(node, master, SMALL_MTU).inflict(farm, LENGTH);
        let reset = async {
            seconds(1).await;
            farm.switch.reset_connections(a.host, 100);
        };
        join!(farm.episode(Vec::new(), true, join_all(links.map(spoil))), reset);
    });
}

/// If the others were asked to send large probes, those would block their connections too.
#[test]
fn one_deaf_node_does_not_stop_the_others_while_all_masters_send_only_small_packets() {
    tell(ROOMY, async |simulation, [_, b, c]| {
        let farm = &simulation.farm;
        let directory = b.make_directory("work").await;
        seconds(10).await;
        let spoil = |master| Fault::Spoil(master, Direction::Out, SMALL_MTU).inflict(farm, LENGTH);
        let deafen = async {
            seconds(1).await;
            Fault::Deafen(VICTIM).inflict(farm, LENGTH).await;
        };
        let work = async {
            for turn in 0..15 {
                let began = world().now();
                c.read(b.create(directory, turn).await).await;
                let took = world().now() - began;
                assert!(took < ONE_FAILURE, "a call took {took:?}");
                seconds(1).await;
            }
        };
        let trouble = async { join!(join_all(farm.masters().map(spoil)), deafen) };
        join!(farm.episode(vec![VICTIM], true, trouble), work);
    });
}
