//! Changes of names that a host has answered, and that only their sender has recorded so far.

use std::time::Duration;

use glockworks_cluster::{Kind, LockId};
use glockworks_format::fsck;
use glockworks_fs::interface::{Error, InodeId, Operations, RenameMode, Timestamp};
use glockworks_sim::devices::Host;
use glockworks_sim::files::call::{Call, Name};
use glockworks_sim::files::mount::Failure;
use glockworks_sim::world::world;

use crate::stage::{Node, ROOMY, bytes, seconds, tell_once};
use crate::young_files::{crash, links, start_a_run};

pub async fn modified(node: &Node, directory: InodeId) -> Timestamp {
    let described = node.mount.beneath_kernel(async move |it| it.attributes(directory).await);
    described.await.unwrap().value.modified
}

/// Makes "new", moves "young" over "0", and removes "1".
async fn change_names(node: &Node, directory: InodeId) -> InodeId {
    let name = |name| Name::new(directory, name);
    node.does(Call::Rename(name("young"), name("0"), RenameMode::Replace)).await;
    node.does(Call::Unlink(name("1"))).await;
    node.create(directory, "new").await
}

async fn check_names(node: &Node, directory: InodeId, young: InodeId) {
    let second = node.mount.call(Call::create(Name::new(directory, "new"), libc::S_IFREG)).await;
    assert_eq!(second, Err(Failure::Refused(Error::Exists)));
    assert_eq!(node.does(Call::Lookup(Name::new(directory, "0"))).await.status().inode, young);
    for (name, count) in [("new", Some(1)), ("young", None), ("1", None)] {
        assert_eq!(links(node, directory, name).await, count, "{name}");
    }
}

#[test]
fn no_change_waits_for_the_disk_and_a_sync_needs_only_its_own_nodes() {
    tell_once(ROOMY, async |simulation, [a, b, c]| {
        let (directory, young) = start_a_run(&a, &b, "hot").await;
        let [own, hosts] = [&a, &b].map(|node| (node.host.address(), Host::Disk.address()));
        let (links, started) = (&simulation.farm.links, world().now());
        links.cut(hosts);
        let synced = a.create(directory, "synced").await;
        a.does(Call::Sync(synced)).await;
        links.cut(own);
        change_names(&a, directory).await;
        assert!(world().now() - started < Duration::from_millis(200));
        [own, hosts].into_iter().for_each(|route| links.mend(route));
        check_names(&c, directory, young).await;
    });
}

#[test]
fn a_hosts_death_loses_neither_the_names_nor_the_times_that_it_answered_for() {
    tell_once(ROOMY, async |simulation, [a, b, c]| {
        let (directory, young) = start_a_run(&a, &b, "hot").await;
        let before = modified(&c, directory).await;
        change_names(&a, directory).await;
        crash(simulation, &b);
        assert_ne!(modified(&c, directory).await, before);
        check_names(&c, directory, young).await;
    });
}

#[test]
fn times_change_with_the_call_and_not_again_with_its_delivery() {
    tell_once(ROOMY, async |_, [a, b, c]| {
        let (directory, _) = start_a_run(&a, &b, "hot").await;
        let before = modified(&c, directory).await;
        a.create(directory, "new").await;
        let after = modified(&c, directory).await;
        assert_ne!(after, before);
        let (host, lock) =
            (b.mount.life.member().unwrap(), LockId::new(Kind::Host, directory.0, 0));
        b.mount.beneath_kernel(async move |_| host.release(lock).await).await;
        assert_eq!(links(&c, directory, "new").await, Some(1));
        assert_eq!(modified(&c, directory).await, after);
    });
}

#[test]
fn synced_names_outlive_sender_and_host_whoever_has_the_slot_next() {
    for (comes_back, pause) in [(false, 0), (true, 0), (false, 20), (true, 20)] {
        tell_once(ROOMY, async move |simulation, [a, b, c]| {
            let ((directory, young), farm) = (start_a_run(&a, &b, "hot").await, &simulation.farm);
            a.does(Call::Sync(change_names(&a, directory).await)).await;
            for node in [&a, &b] {
                farm.alibis.suspect(node.host);
                farm.kill(node.host);
            }
            let report = fsck(&*farm.plan.medium.open(), |_| {}).await.unwrap();
            assert!(report.is_clean(), "{report}");
            let start = || [&a, &b].into_iter().for_each(|node| farm.start(node.host));
            comes_back.then(start);
            seconds(pause).await;
            check_names(&c, directory, young).await;
            (!comes_back).then(start);
        });
    }
}

#[test]
fn the_host_completes_a_dead_senders_rename_of_a_synced_file_and_of_no_other() {
    tell_once(ROOMY, async |simulation, [a, b, c]| {
        let (directory, _) = start_a_run(&a, &b, "hot").await;
        let name = |name| Name::new(directory, name);
        let unsynced = a.create(directory, "unsynced").await;
        a.does(Call::Sync(unsynced)).await;
        a.write(unsynced, 0, bytes(2, 5000)).await;
        a.rename(name("unsynced"), name("hollow")).await.unwrap();
        a.rename(name("young"), name("published")).await.unwrap();
        crash(simulation, &a);
        assert_eq!(links(&c, directory, "published").await, Some(1));
        assert_eq!(links(&c, directory, "young").await, None);
        let is_renamed = links(&c, directory, "hollow").await.is_some();
        assert!(!is_renamed || c.read(unsynced).await == bytes(2, 5000));
    });
}

#[test]
fn a_synced_files_rename_outlives_its_node_after_an_unlink_or_another_rename() {
    for is_renamed_twice in [false, true] {
        tell_once(ROOMY, async move |simulation, [a, b, c]| {
            let (directory, young) = start_a_run(&a, &b, "hot").await;
            let name = |name| Name::new(directory, name);
            let (from, to) = if is_renamed_twice {
                a.rename(name("young"), name("checked")).await.unwrap();
                ("checked", "published")
            } else {
                a.does(Call::Unlink(name("0"))).await;
                ("young", "0")
            };
            a.rename(name(from), name(to)).await.unwrap();
            crash(simulation, &a);
            assert_eq!(c.does(Call::Lookup(name(to))).await.status().inode, young);
        });
    }
}

#[test]
fn a_sender_that_has_left_without_the_view_store_holds_up_no_listing_or_removal() {
    tell_once(ROOMY, async |simulation, [a, b, c]| {
        let (directory, _) = start_a_run(&a, &b, "hot").await;
        b.make_directory("empty").await;
        simulation.farm.view_store.lose_quorum();
        a.mount.life.ask_to_leave();
        seconds(8).await;
        let started = world().now();
        c.does(Call::List(directory)).await;
        c.does(Call::RemoveDirectory(c.name("empty"))).await;
        assert!(world().now() - started < Duration::from_secs(1));
        simulation.farm.view_store.regain_quorum();
    });
}

#[test]
fn a_frozen_sender_holds_up_only_its_own_names() {
    tell_once(ROOMY, async |simulation, [a, b, c]| {
        let (directory, _) = start_a_run(&a, &b, "hot").await;
        simulation.farm.alibis.suspect(a.host);
        world().pause(a.mount.life.process);
        let others = async {
            for index in 0..100 {
                let started = world().now();
                c.create(directory, format!("other-{index}")).await;
                assert!(world().now() - started < Duration::from_millis(500), "create {index}");
                world().sleep(Duration::from_millis(100)).await;
            }
        };
        assert_eq!(futures::join!(links(&b, directory, "young"), others).0, Some(1));
        crash(simulation, &a);
    });
}

#[test]
fn a_directory_whose_only_name_is_an_intent_is_not_empty() {
    tell_once(ROOMY, async |_, [a, b, c]| {
        let (directory, _) = start_a_run(&a, &b, "hot").await;
        for name in a.does(Call::List(directory)).await.listing().entries.into_keys() {
            a.does(Call::Unlink(Name::new(directory, name))).await;
        }
        c.does(Call::Sync(directory)).await;
        a.create(directory, "only").await;
        let removal = c.mount.call(Call::RemoveDirectory(c.name("hot"))).await;
        assert_eq!(removal, Err(Failure::Refused(Error::NotEmpty)));
    });
}

#[test]
fn the_only_node_that_changes_a_listed_directory_becomes_its_host() {
    tell_once(ROOMY, async |_, [a, b, _]| {
        let (directory, _) = start_a_run(&a, &b, "hot").await;
        let listed = async || b.does(Call::List(directory)).await.listing().entries.len();
        let before = listed().await;
        for made in 1..=150 {
            a.create(directory, format!("more-{made}")).await;
            assert_eq!(listed().await, before + made);
        }
        let lock = LockId::new(Kind::Host, directory.0, 0);
        assert!(a.mount.life.member().unwrap().tenure(lock).is_some());
    });
}

#[test]
fn a_create_after_its_lookup_needs_no_host_and_still_changes_the_times() {
    for does_host_die in [false, true] {
        tell_once(ROOMY, async move |simulation, [a, b, c]| {
            let (directory, _) = start_a_run(&a, &b, "hot").await;
            c.does(Call::Sync(directory)).await;
            assert_eq!(links(&a, directory, "new").await, None);
            let route = (a.host.address(), b.host.address());
            simulation.farm.links.cut(route);
            world().sleep(Duration::from_millis(5)).await;
            let started = world().now();
            let new = a.create(directory, "new").await;
            assert!(world().now() - started < Duration::from_millis(100));
            simulation.farm.links.mend(route);
            if does_host_die {
                crash(simulation, &b);
            }
            let made = modified(&a, new).await;
            world().sleep(Duration::from_millis(5)).await;
            assert_eq!(modified(&c, directory).await, made);
            assert_eq!(links(&c, directory, "new").await, Some(1));
        });
    }
}

#[test]
fn a_reservation_changes_no_times_and_yields_to_another_nodes_create() {
    tell_once(ROOMY, async |_, [a, b, c]| {
        let (directory, young) = start_a_run(&a, &b, "hot").await;
        assert_eq!(links(&a, directory, "new").await, None);
        let theirs = c.create(directory, "new").await;
        let second = a.mount.call(Call::create(Name::new(directory, "new"), libc::S_IFREG)).await;
        assert_eq!(second, Err(Failure::Refused(Error::Exists)));
        assert_eq!(a.does(Call::Lookup(Name::new(directory, "new"))).await.status().inode, theirs);

        world().sleep(Duration::from_millis(5)).await;
        a.write(young, 0, bytes(2, 1)).await;
        assert_eq!(links(&a, directory, "unused").await, None);
        let [shown, later] = [modified(&c, directory).await, modified(&a, young).await];
        assert!((shown.seconds, shown.nanoseconds) < (later.seconds, later.nanoseconds));
    });
}

#[test]
fn a_name_that_changes_while_its_inodes_lock_is_on_the_way_is_not_kept() {
    for does_sender_die in [false, true] {
        tell_once(ROOMY, async move |simulation, [a, b, c]| {
            let (directory, young) = start_a_run(&a, &b, "hot").await;
            c.does(Call::Sync(directory)).await;
            let farm = &simulation.farm;
            let routes = || farm.masters().map(|master| (c.host.address(), master.address()));
            routes().for_each(|route| farm.links.cut(route));
            let rename = async {
                world().sleep(Duration::from_millis(50)).await;
                let [from, to] = ["young", "moved"].map(|name| Name::new(directory, name));
                a.rename(from, to).await.unwrap();
                if does_sender_die {
                    crash(simulation, &a);
                }
                routes().for_each(|route| farm.links.mend(route));
            };
            let lookup = c.does(Call::Lookup(Name::new(directory, "young")));
            assert_eq!(futures::join!(lookup, rename).0.status().inode, young);
            assert_eq!(links(&c, directory, "young").await, None);
        });
    }
}

#[test]
fn a_name_that_has_never_changed_is_asked_for_only_once() {
    tell_once(ROOMY, async |simulation, [a, b, c]| {
        let (directory, _) = start_a_run(&a, &b, "hot").await;
        assert_eq!(links(&c, directory, "young").await, Some(1));
        let (route, started) = ((c.host.address(), b.host.address()), world().now());
        simulation.farm.links.cut(route);
        assert_eq!(links(&c, directory, "young").await, Some(1));
        assert!(world().now() - started < Duration::from_millis(100));
        simulation.farm.links.mend(route);
    });
}

/// The lister would take the host for dead, and as the next host would wait for the sender too.
#[test]
fn a_listing_that_waits_for_a_sender_that_cannot_be_fenced_holds_up_nobody_else() {
    tell_once(ROOMY, async |simulation, [a, b, c]| {
        let (directory, _) = start_a_run(&a, &b, "hot").await;
        simulation.farm.alibis.suspect(a.host);
        simulation.farm.view_store.lose_quorum();
        world().pause(a.mount.life.process);
        let others = async {
            for index in 0..120 {
                let started = world().now();
                b.create(directory, format!("other-{index}")).await;
                assert!(world().now() - started < Duration::from_millis(500), "create {index}");
                world().sleep(Duration::from_millis(100)).await;
            }
            simulation.farm.view_store.regain_quorum();
        };
        // The stand-in would hold it to the wait for one failure, and these are two.
        let listing = c.mount.beneath_kernel(async move |it| it.list(directory, 0, 10).await);
        assert_eq!(futures::join!(listing, others).0.unwrap().len(), 10);
        crash(simulation, &a);
    });
}
