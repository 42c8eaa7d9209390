//! Young files in a hot directory, whose maker dies.

use std::rc::Rc;
use std::time::Duration;

use glockworks_fs::interface::{InodeId, RenameMode};
use glockworks_sim::devices::Host;
use glockworks_sim::files::Simulation;
use glockworks_sim::files::call::{Answer, Call, Name};
use glockworks_sim::world::world;

use crate::stage::{Node, ROOMY, bytes, seconds, tell, tell_once};

/// Leaves `maker` with its file `young`, in a directory that `host` hosts.
pub async fn start_a_run(maker: &Node, host: &Node, name: &str) -> (InodeId, InodeId) {
    let directory = host.make_directory(name).await;
    for (index, node) in [maker, host, maker, host].into_iter().enumerate() {
        node.create(directory, format!("heat-{index}")).await;
    }
    let file = host.create(directory, "first").await;
    host.does(Call::Link(file, Name::new(directory, "second"))).await;
    // Only a host exchanges names.
    let [one, two] = ["heat-1", "heat-3"].map(|name| Name::new(directory, name));
    host.does(Call::Rename(one, two, RenameMode::Exchange)).await;
    for index in 0..20 {
        maker.create(directory, index).await;
    }
    let young = maker.create(directory, "young").await;
    world().sleep(Duration::from_millis(200)).await;
    maker.write(young, 0, bytes(1, 5000)).await;
    maker.does(Call::Sync(young)).await;
    (directory, young)
}

/// The number of links of what the name stands for.
pub async fn links(node: &Node, directory: InodeId, name: impl ToString) -> Option<u32> {
    match node.does(Call::Lookup(Name::new(directory, name.to_string()))).await {
        Answer::Missing => None,
        found => Some(found.status().links),
    }
}

pub fn crash(simulation: &Simulation, node: &Node) {
    simulation.farm.alibis.suspect(node.host);
    simulation.farm.kill(node.host);
    simulation.farm.start(node.host);
}

#[test]
fn names_that_were_synced_or_seen_stay_changed_when_their_maker_dies() {
    for way in 0..6 {
        tell_once(ROOMY, async move |simulation, [a, b, c]| {
            let (directory, _) = start_a_run(&a, &b, "hot").await;
            simulation.farm.alibis.suspect(a.host);
            let started = world().now();
            a.does(Call::Unlink(Name::new(directory, "young"))).await;
            let new = a.create(directory, "new").await;
            assert!(world().now() - started < Duration::from_millis(500));
            match way {
                0 => _ = a.does(Call::Sync(new)).await,
                1 => _ = a.does(Call::Sync(directory)).await,
                2 => _ = c.does(Call::Sync(directory)).await,
                3 => _ = c.does(Call::Lookup(Name::new(directory, "new"))).await,
                4 => _ = c.does(Call::List(directory)).await,
                _ => seconds(2).await,
            }
            simulation.farm.kill(a.host);

            assert_eq!(links(&c, directory, "new").await, Some(1), "way {way}");
            assert_eq!(links(&c, directory, "young").await, None, "way {way}");
            simulation.farm.start(a.host);
        });
    }
}

#[test]
fn a_crash_at_any_write_leaves_every_count_right() {
    tell(ROOMY, async |simulation, [a, b, c]| {
        for round in 0..20 {
            let (a, b) = (Node::on(simulation, a.host).await, Node::on(simulation, b.host).await);
            let (directory, young) = start_a_run(&a, &b, &format!("hot-{round}")).await;
            let elsewhere = c.make_directory(format!("elsewhere-{round}")).await;
            let name = |name| Name::new(directory, name);
            let change = match round % 5 {
                0 => Call::Unlink(name("young")),
                1 => Call::Rename(name("young"), name("moved"), RenameMode::Replace),
                2 => Call::Rename(name("young"), name("19"), RenameMode::Replace),
                3 => Call::Link(young, name("moved")),
                _ => {
                    Call::Rename(name("young"), Name::new(elsewhere, "moved"), RenameMode::Replace)
                }
            };
            // In the last rounds the host dies too.
            let victims = if round < 15 { vec![a.host] } else { vec![a.host, b.host] };
            victims.iter().for_each(|&host| simulation.farm.alibis.suspect(host));
            let (farm, dying) = (Rc::clone(&simulation.farm), victims.clone());
            let kill = move |_| dying.iter().for_each(|&host| farm.kill(host));
            simulation.farm.disk.after_writes(round / 5 % 3, kill);
            _ = a.mount.call(change).await;
            _ = a.mount.call(Call::create(name("new"), libc::S_IFREG)).await;
            simulation.farm.disk.disarm();
            for &host in &victims {
                simulation.farm.kill(host);
                simulation.farm.start(host);
            }
            // Either a lookup or the reaper finds the unsure links first.
            seconds(round % 2 * 15).await;

            let mut names = Vec::new();
            for at in [name("young"), name("moved"), name("19"), Name::new(elsewhere, "moved")] {
                if let Answer::Status(status) = c.does(Call::Lookup(at)).await
                    && status.inode == young
                {
                    names.push(status.links as usize);
                }
            }
            assert!(names.iter().all(|&links| links == names.len()), "round {round}: {names:?}");
            assert!(round % 5 == 0 || !names.is_empty(), "round {round} lost the file");
            assert!(names.is_empty() || c.read(young).await == bytes(1, 5000));
            assert!(matches!(links(&c, directory, "new").await, None | Some(1)));
        }
    });
}

#[test]
fn a_file_that_others_have_seen_or_that_has_grown_old_is_deleted_safely() {
    tell(ROOMY, async |simulation, [a, b, c]| {
        let (directory, young) = start_a_run(&a, &b, "hot").await;
        c.does(Call::Link(young, c.name("kept"))).await;
        seconds(40).await;
        a.does(Call::Unlink(Name::new(directory, "young"))).await;
        a.does(Call::Unlink(Name::new(directory, "19"))).await;
        a.does(Call::Sync(young)).await;
        crash(simulation, &a);
        assert_eq!(links(&c, c.root, "kept").await, Some(1));
    });
}

#[test]
fn a_count_includes_what_the_host_has_done_for_the_dead_and_not_yet_committed() {
    // The host must not be the one to replay the journal, so each node takes each part.
    for parts in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
        tell_once(ROOMY, async move |simulation, nodes| {
            let [maker, host, other] = parts.map(|index| &nodes[index]);
            let (directory, young) = start_a_run(maker, host, "hot").await;
            let route = (host.host.address(), Host::Disk.address());
            simulation.farm.links.cut(route);
            let unlink = maker.mount.call(Call::Unlink(Name::new(directory, "young")));
            let look = async {
                world().sleep(Duration::from_millis(100)).await;
                crash(simulation, maker);
                other.mount.call(Call::Stat(young)).await
            };
            let mend = async {
                seconds(4).await;
                simulation.farm.links.mend(route);
            };
            let (_, seen, ()) = futures::join!(unlink, look, mend);
            let is_named = links(other, directory, "young").await.is_some();
            assert_eq!(seen.map_or(0, |seen| seen.status().links), u32::from(is_named));
        });
    }
}

#[test]
fn a_file_that_has_left_its_directory_outlives_its_maker() {
    for mode in [RenameMode::Replace, RenameMode::Exchange] {
        tell_once(ROOMY, async move |simulation, [a, b, c]| {
            let (directory, young) = start_a_run(&a, &b, "hot").await;
            a.make_file("moved", bytes(2, 10)).await;
            let (inside, outside) = (Name::new(directory, "young"), a.name("moved"));
            let is_exchange = mode == RenameMode::Exchange;
            let (from, to) = if is_exchange { (outside, inside) } else { (inside, outside) };
            a.does(Call::Rename(from, to, mode)).await;
            a.does(Call::Sync(young)).await;
            crash(simulation, &a);
            assert_eq!(links(&c, c.root, "moved").await, Some(1));
            assert_eq!(c.read(young).await, bytes(1, 5000));
        });
    }
}

#[test]
fn so_does_one_that_a_host_has_moved_to_another_hot_directory() {
    tell_once(ROOMY, async |simulation, [a, b, c]| {
        let (target, _) = start_a_run(&a, &b, "target").await;
        let (source, young) = start_a_run(&a, &b, "source").await;
        a.rename(Name::new(source, "young"), Name::new(target, "moved")).await.unwrap();
        crash(simulation, &a);
        assert_eq!(links(&c, target, "moved").await, Some(1));
        assert_eq!(c.read(young).await, bytes(1, 5000));
    });
}

#[test]
fn every_young_file_of_a_large_directory_outlives_its_maker() {
    tell_once(ROOMY, async |simulation, [a, b, c]| {
        let (directory, _) = start_a_run(&a, &b, "hot").await;
        let other = b.create(directory, "other").await;
        for index in 0..5000 {
            b.does(Call::Link(other, Name::new(directory, format!("link-{index}")))).await;
            if index % 100 == 0 {
                a.create(directory, format!("young-{index}")).await;
            }
        }
        a.does(Call::Sync(directory)).await;
        crash(simulation, &a);
        for index in (0..5000).step_by(100) {
            assert_eq!(links(&c, directory, format!("young-{index}")).await, Some(1));
        }
    });
}

#[test]
fn a_live_makers_file_can_be_used_without_its_directory() {
    tell_once(ROOMY, async |simulation, [a, b, c]| {
        let (_, young) = start_a_run(&a, &b, "hot").await;
        crash(simulation, &b);
        let started = world().now();
        assert_eq!(c.does(Call::Stat(young)).await.status().links, 1);
        assert!(world().now() - started < Duration::from_secs(1), "it waited for the dead host");
    });
}

#[test]
fn a_name_never_stands_for_an_inode_that_is_not_durable_or_has_another_mode() {
    tell_once(ROOMY, async |simulation, [a, b, c]| {
        // The last of these is unlike all before it.
        for (round, more_permissions) in (0..20).map(|round| (round, 0)).chain([(20, 0o007)]) {
            let a = Node::on(simulation, a.host).await;
            let (directory, _) = start_a_run(&a, &b, &format!("hot-{round}")).await;
            for index in 0..round {
                a.create(directory, format!("more-{index}")).await;
            }
            let at = Name::new(directory, "last");
            let made = a.does(Call::create(at.clone(), libc::S_IFREG | more_permissions)).await;
            let is_synced = round % 2 == 0;
            if is_synced {
                a.does(Call::Sync(directory)).await;
            }
            crash(simulation, &a);
            let found = c.does(Call::Lookup(at)).await;
            assert!(found == made || !is_synced && found == Answer::Missing, "round {round}");
        }
    });
}
