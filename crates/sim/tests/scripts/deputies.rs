//! Storms of creates, whose reservations the directory's host leaves to deputies.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures::future::{join, join_all};
use glockworks_cluster::{Kind, LockId};
use glockworks_fs::interface::{Error, InodeId};
use glockworks_sim::farm::Life;
use glockworks_sim::files::call::{Answer, Call, Name};
use glockworks_sim::files::mount::Failure;
use glockworks_sim::files::{Shape, Simulation};
use glockworks_sim::world::world;

use crate::claims::modified;
use crate::stage::{Node, ROOMY, seconds, tell, tell_once};
use crate::young_files::{crash, links};

const STORMY: Shape = Shape { nodes: 5, creates_in_a_storm: 8, ..ROOMY };

/// As the kernel does it.
async fn make(node: &Node, directory: InodeId, name: &str) -> InodeId {
    assert_eq!(links(node, directory, name).await, None);
    node.create(directory, name).await
}

/// Returns a split directory, and its users with the host first. Each has made "NUMBER-0" and onwards.
async fn storm(simulation: &Simulation) -> (InodeId, Vec<Node>) {
    let mut nodes = join_all(simulation.farm.nodes().map(|it| Node::on(simulation, it))).await;
    let directory = nodes[0].make_directory("storm").await;
    for (round, node) in nodes.iter().cycle().take(3 * nodes.len()).enumerate() {
        node.create(directory, format!("heat-{round}")).await;
    }
    let lock = LockId::new(Kind::Host, directory.0, 0);
    nodes.sort_by_key(|node| node.mount.life.member().unwrap().tenure(lock).is_none());
    for round in 0..10 {
        for (number, node) in nodes.iter().enumerate() {
            make(node, directory, &format!("{number}-{round}")).await;
        }
    }
    (directory, nodes)
}

/// It fails unless the host is left out.
async fn make_unheard(simulation: &Simulation, nodes: &[Node], directory: InodeId) {
    let (route, began) = ((nodes[1].host.address(), nodes[0].host.address()), world().now());
    simulation.farm.links.cut(route);
    make(&nodes[1], directory, "new").await;
    assert!(world().now() - began < Duration::from_millis(200));
    simulation.farm.links.mend(route);
}

#[test]
fn a_file_that_the_host_has_not_heard_of_shows_at_once_whoever_dies() {
    for victim in [None, Some(0), Some(2), Some(3), Some(4)] {
        for way in 0..4 {
            tell_once(STORMY, async move |simulation, _| {
                let (directory, nodes) = storm(simulation).await;
                make_unheard(simulation, &nodes, directory).await;
                victim.inspect(|&victim: &usize| crash(simulation, &nodes[victim]));
                let other = &nodes[if victim == Some(2) { 3 } else { 2 }];
                let name = Name::new(directory, "new");
                match way {
                    0 => assert_eq!(links(other, directory, "new").await, Some(1)),
                    1 => {
                        let listed = other.does(Call::List(directory)).await.listing().entries;
                        assert!(listed.contains_key(&b"new"[..]));
                    }
                    2 => {
                        let made = other.mount.call(Call::create(name, libc::S_IFREG)).await;
                        assert_eq!(made.err(), Some(Failure::Refused(Error::Exists)));
                    }
                    _ => _ = other.does(Call::Unlink(name)).await,
                }
            });
        }
    }
}

#[test]
fn a_deputy_grants_no_name_that_is_older_than_its_split() {
    for name in ["heat-0", "heat-14", "0-0", "1-0", "3-1", "4-9"] {
        tell_once(STORMY, async move |simulation, _| {
            let (directory, nodes) = storm(simulation).await;
            make_unheard(simulation, &nodes, directory).await;
            assert_eq!(links(&nodes[2], directory, name).await, Some(1));
        });
    }
}

#[test]
fn a_sender_forgets_the_deputies_before_the_host_makes_a_name() {
    tell_once(STORMY, async |simulation, _| {
        let (directory, nodes) = storm(simulation).await;
        make_unheard(simulation, &nodes, directory).await;
        nodes[0].create(directory, "late").await;
        assert_eq!(links(&nodes[1], directory, "late").await, Some(1));
    });
}

#[test]
fn a_create_through_a_deputy_changes_the_times() {
    tell_once(STORMY, async |simulation, _| {
        let (directory, nodes) = storm(simulation).await;
        let earlier = make(&nodes[1], directory, "earlier").await;
        // All else is delivered by then, and the deputies have not yet dropped their shares.
        world().sleep(Duration::from_millis(1100)).await;
        make_unheard(simulation, &nodes, directory).await;
        let (before, after) =
            (modified(&nodes[1], earlier).await, modified(&nodes[2], directory).await);
        assert!(after.seconds > before.seconds);
    });
}

/// A referral is a claim on every name, so this is the price of a split.
#[test]
fn a_lookup_of_any_name_waits_for_a_silent_sender() {
    tell_once(STORMY, async |simulation, _| {
        let (directory, nodes) = storm(simulation).await;
        make_unheard(simulation, &nodes, directory).await;
        let (silent, began) = (simulation.farm.process(nodes[4].host).unwrap(), world().now());
        let pause = async {
            world().pause(silent);
            seconds(1).await;
            world().resume(silent);
        };
        let look = async {
            assert_eq!(links(&nodes[2], directory, "heat-0").await, Some(1));
            assert!(world().now() - began >= Duration::from_secs(1));
        };
        join(pause, look).await;
    });
}

/// Now and then two nodes want one name, which ends the split, and another soon begins.
#[test]
fn under_any_faults_each_name_of_a_storm_has_one_maker_and_stays() {
    tell(STORMY, async |simulation, [first, ..]| {
        let directory = first.make_directory("storm").await;
        first.does(Call::Sync(directory)).await;
        let (is_over, latest) = (Cell::new(false), Cell::new(0));
        let makers = RefCell::new(BTreeMap::<usize, Vec<(Rc<Life>, InodeId)>>::new());
        let make_files = async |host| {
            while !is_over.get() {
                let (node, dice) = (Node::on(simulation, host).await, &world().dice);
                latest.update(|latest| latest + usize::from(!dice.one_in(40)));
                let (number, life) = (latest.get(), Rc::clone(&node.mount.life));
                let name = || Name::new(directory, number.to_string());
                let earlier = makers.borrow().get(&number).cloned().unwrap_or_default();
                if let Ok(Answer::Missing) = node.mount.call(Call::Lookup(name())).await {
                    let missed = Vec::from_iter(earlier.into_iter().map(|(life, _)| life));
                    assert!(missed.iter().all(|it| it.is_lost()), "{number} is missing");
                    if let Ok(made) = node.mount.call(Call::create(name(), libc::S_IFREG)).await {
                        makers
                            .borrow_mut()
                            .entry(number)
                            .or_default()
                            .push((life, made.status().inode));
                    }
                }
                world().sleep(dice.duration(Duration::ZERO..Duration::from_millis(100))).await;
            }
        };
        let torment = async {
            simulation.farm.torment(3).await;
            is_over.set(true);
        };
        join(join_all(simulation.farm.nodes().map(make_files)), torment).await;
        let reader = Node::on(simulation, first.host).await;
        let listed = reader.does(Call::List(directory)).await.listing().entries;
        for (number, makers) in makers.take() {
            let found = listed.get(number.to_string().as_bytes()).map(|it| it.0);
            for (life, inode) in makers {
                assert!(found == Some(inode) || life.is_lost(), "{number} is lost or replaced");
            }
        }
    });
}
