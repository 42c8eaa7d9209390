//! Names that a node has been given before it asked: spares with a reservation, and tips with a lookup.

use std::cell::Cell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use futures::future::{join, join_all};
use glockworks_fs::interface::Error;
use glockworks_sim::devices::Host;
use glockworks_sim::files::call::{Answer, Call, Name};
use glockworks_sim::files::mount::{Failure, Outcome};
use glockworks_sim::files::{Shape, Simulation};
use glockworks_sim::world::world;

use crate::claims::modified;
use crate::stage::{Node, ROOMY, tell, tell_once};
use crate::young_files::{crash, links, start_a_run};

/// Leaves `sender` with a file "next.tmp", and with "next" and "0" among its spares.
async fn take_spares(sender: &Node, host: &Node) -> impl Fn(&str) -> Name + use<> {
    let (directory, _) = start_a_run(sender, host, "hot").await;
    let name = move |name: &str| Name::new(directory, name.to_string());
    sender.create(directory, "last.tmp").await;
    sender.rename(name("last.tmp"), name("last")).await.unwrap();
    sender.does(Call::Unlink(name("last"))).await;
    host.does(Call::Sync(directory)).await;
    assert_eq!(links(sender, directory, "next.tmp").await, None);
    sender.create(directory, "next.tmp").await;
    name
}

async fn without_calls(
    simulation: &Simulation,
    [one, other]: [&Node; 2],
    work: impl Future<Output = ()>,
) {
    let (route, started) = ((one.host.address(), other.host.address()), world().now());
    simulation.farm.links.cut(route);
    work.await;
    assert!(world().now() - started < Duration::from_millis(200));
    simulation.farm.links.mend(route);
}

#[test]
fn changes_to_spares_need_no_host_and_show_at_once_even_if_it_dies() {
    for (does_host_die, is_listed_first) in
        [(false, false), (false, true), (true, false), (true, true)]
    {
        tell_once(ROOMY, async move |simulation, [a, b, c]| {
            let name = take_spares(&a, &b).await;
            let directory = name("0").directory;
            without_calls(simulation, [&a, &b], async {
                assert_eq!(links(&a, directory, "next").await, None);
                a.rename(name("next.tmp"), name("next")).await.unwrap();
                a.does(Call::Unlink(name("0"))).await;
            })
            .await;
            if does_host_die {
                crash(simulation, &b);
            }
            if is_listed_first {
                let listed = c.does(Call::List(directory)).await.listing().entries;
                assert!(listed.contains_key(&b"next"[..]) && !listed.contains_key(&b"0"[..]));
            }
            for (name, count) in
                [("0", None), ("next", Some(1)), ("next.tmp", None), ("1", Some(1))]
            {
                assert_eq!(links(&c, directory, name).await, count, "{name}");
            }
        });
    }
}

#[test]
fn an_unlink_that_its_host_has_not_heard_of_changes_the_times() {
    tell_once(ROOMY, async |_, [a, b, c]| {
        let name = take_spares(&a, &b).await;
        let file = a.does(Call::Lookup(name("next.tmp"))).await.status().inode;
        world().sleep(Duration::from_millis(5)).await;
        a.does(Call::Unlink(name("0"))).await;
        world().sleep(Duration::from_millis(5)).await;
        assert!(modified(&c, name("0").directory).await > modified(&a, file).await);
    });
}

#[test]
fn spares_yield_to_other_nodes() {
    tell_once(ROOMY, async |_, [a, b, c]| {
        let name = take_spares(&a, &b).await;
        c.create(name("next").directory, "next").await;
        assert_eq!(
            a.rename(name("next.tmp"), name("next")).await,
            Err(Failure::Refused(Error::Exists))
        );
    });
    tell_once(ROOMY, async |_, [a, b, c]| {
        let name = take_spares(&a, &b).await;
        c.does(Call::Unlink(name("0"))).await;
        assert_eq!(
            a.mount.call(Call::Unlink(name("0"))).await,
            Err(Failure::Refused(Error::NotFound))
        );
    });
}

#[test]
fn the_host_completes_a_dead_senders_rename_to_a_spare() {
    tell_once(ROOMY, async |simulation, [a, b, c]| {
        let name = take_spares(&a, &b).await;
        a.does(Call::Sync(a.does(Call::Lookup(name("next.tmp"))).await.status().inode)).await;
        a.rename(name("next.tmp"), name("next")).await.unwrap();
        a.does(Call::Unlink(name("0"))).await;
        crash(simulation, &a);
        assert_eq!(links(&c, name("next").directory, "next").await, Some(1));
    });
}

#[test]
fn a_tip_spares_a_call_unless_its_name_has_changed() {
    for way in 0..4 {
        tell_once(Shape { nodes: 5, ..ROOMY }, async move |simulation, [a, b, c]| {
            let (directory, _) = start_a_run(&a, &b, "hot").await;
            let [d, e] = [
                Node::on(simulation, Host::Node(3)).await,
                Node::on(simulation, Host::Node(4)).await,
            ];
            for asker in [&b, &c, &d] {
                assert_eq!(links(asker, directory, "young").await, Some(1));
            }
            assert_eq!(links(&e, directory, "0").await, Some(1));
            let [young, moved] = ["young", "moved"].map(|name| Name::new(directory, name));
            let look =
                async { assert_eq!(links(&e, directory, "young").await.is_some(), way == 0) };
            match way {
                0 => return without_calls(simulation, [&e, &b], look).await,
                1 => _ = a.does(Call::Unlink(young)).await,
                _ => _ = a.rename(young, moved).await.unwrap(),
            }
            if way == 3 {
                crash(simulation, &a);
            }
            look.await;
        });
    }
}

/// The random scenarios' nodes have no habits, so they seldom use a spare.
#[test]
fn under_any_faults_what_a_node_publishes_and_deletes_is_so_for_all() {
    tell(ROOMY, async |simulation, nodes| {
        let directory = nodes[0].make_directory("shot").await;
        nodes[0].does(Call::Sync(directory)).await;
        let (is_over, last_file) = (Cell::new(false), Cell::new(0_u64));
        let name = |name: &str| Name::new(directory, name.to_string());
        let publish = async |node: &Node, to: &str| -> Outcome {
            let from = || name(&format!("{to}.tmp"));
            node.mount.call(Call::Lookup(from())).await?;
            let file = node.mount.call(Call::create(from(), libc::S_IFREG)).await?.status().inode;
            if world().dice.below(2) == 0 {
                node.mount.call(Call::Sync(file)).await?;
            }
            node.mount.call(Call::Lookup(name(to))).await?;
            node.rename(from(), name(to)).await
        };
        let hosts = Vec::from_iter(simulation.farm.nodes());
        let is_there = async |file: &str| {
            let looker = Node::on(simulation, world().dice.pick(&hosts)).await;
            Some(looker.mount.call(Call::Lookup(name(file))).await.ok()? != Answer::Missing)
        };
        // Returns each answered change, with whether its name was to be there and was then seen.
        let work = async |host| {
            let (mut kept, mut changes) = (VecDeque::<String>::new(), Vec::new());
            while !is_over.get() {
                let (node, is_new) = (Node::on(simulation, host).await, kept.len() < 20);
                last_file.update(|file| file + 1);
                let file =
                    if is_new { last_file.get().to_string() } else { kept.pop_front().unwrap() };
                let outcome = match is_new {
                    true => publish(&node, &file).await,
                    false => node.mount.call(Call::Unlink(name(&file))).await,
                };
                if outcome.is_ok() {
                    kept.extend(is_new.then(|| file.clone()));
                    let seen =
                        if world().dice.below(8) == 0 { is_there(&file).await } else { None };
                    changes.push((Rc::clone(&node.mount.life), file, is_new, seen));
                }
                world()
                    .sleep(world().dice.duration(Duration::ZERO..Duration::from_millis(200)))
                    .await;
            }
            (kept, changes)
        };
        let torment = async {
            simulation.farm.torment(4).await;
            is_over.set(true);
        };
        let (records, ()) = join(join_all(simulation.farm.nodes().map(work)), torment).await;
        let lister = Node::on(simulation, nodes[0].host).await;
        let listed = lister.does(Call::List(directory)).await.listing().entries;
        for (kept, changes) in records {
            for (_, file, is_new, seen) in changes.into_iter().filter(|it| !it.0.is_lost()) {
                assert_ne!(seen, Some(!is_new), "a lookup of {file} was stale");
                if kept.contains(&file) || !is_new {
                    assert_eq!(listed.contains_key(file.as_bytes()), is_new, "{file}");
                }
            }
        }
    });
}
