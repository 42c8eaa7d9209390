//! A file's first open of each day becomes its time of access, and a crash amid that harms nothing.

use std::rc::Rc;

use futures::future::join_all;
use glockworks_fs::Filesystem;
use glockworks_fs::access::{Credentials, Rights};
use glockworks_fs::interface::{AttributeChanges, InodeId, NewTime, Operations, Timestamp};
use glockworks_sim::devices::Host;
use glockworks_sim::files::call::{Call, Ownership};

use crate::stage::{Node, ROOMY, bytes, seconds, tell};

const LONG_AGO: Timestamp = Timestamp { seconds: -1_000_000, nanoseconds: 0 };

async fn make_old_file(node: &Node, name: impl ToString) -> InodeId {
    let file = node.make_file(name, bytes(1, 20_000)).await;
    let changes = AttributeChanges { accessed: Some(NewTime::At(LONG_AGO)), ..Default::default() };
    let change =
        async move |it: &Filesystem| it.set_attributes(Credentials::ROOT, file, changes).await;
    node.mount.beneath_kernel(change).await.unwrap();
    node.does(Call::Sync(file)).await;
    file
}

/// As a mount does it.
async fn open(node: &Node, file: InodeId) {
    let open = async move |it: &Filesystem| {
        if let Some(open) = it.open(Credentials::ROOT, file, Rights::READ).await.unwrap().due {
            it.record_open(file, open);
        }
        it.close(file);
    };
    node.mount.beneath_kernel(open).await;
}

async fn accessed(node: &Node, file: InodeId) -> Timestamp {
    let described = node.mount.beneath_kernel(async move |it| it.attributes(file).await);
    described.await.unwrap().value.accessed
}

fn change_mode(file: InodeId) -> Call {
    Call::SetOwnership(file, Ownership { permissions: 0o600, ..Ownership::default() })
}

#[test]
fn readers_share_one_record_and_all_see_it_within_a_minute() {
    tell(ROOMY, async |_, [a, b, c]| {
        let file = make_old_file(&a, "texture").await;
        for node in [&a, &b, &c] {
            assert_eq!(accessed(node, file).await, LONG_AGO);
        }
        open(&b, file).await;
        seconds(1).await;
        let recorded = accessed(&b, file).await;
        assert_ne!(recorded, LONG_AGO);

        open(&c, file).await;
        seconds(60).await;
        for node in [&a, &b, &c] {
            assert_eq!(accessed(node, file).await, recorded);
        }
    });
}

#[test]
fn a_change_keeps_an_open_that_its_node_has_not_seen() {
    tell(ROOMY, async |_, [a, b, c]| {
        // One changer made the file, and the other has only shared it.
        for (name, changer) in [("own", &a), ("other's", &c)] {
            let file = make_old_file(&a, name).await;
            assert_eq!(accessed(&c, file).await, LONG_AGO);
            open(&b, file).await;
            seconds(1).await;
            changer.does(change_mode(file)).await;
            for node in [&a, &b, &c] {
                assert_ne!(accessed(node, file).await, LONG_AGO, "{name}");
            }
        }
    });
}

#[test]
fn a_crash_amid_opens_and_changes_never_looks_like_damage() {
    tell(ROOMY, async |simulation, [_, b, c]| {
        let host = Host::Node(0);
        for (is_shared, writes) in
            [false, true].into_iter().flat_map(|it| (0..5).map(move |writes| (it, writes)))
        {
            let a = Node::on(simulation, host).await;
            let file = make_old_file(&a, format!("{is_shared}-{writes}")).await;
            if is_shared {
                join_all([&b, &c].map(|node| accessed(node, file))).await;
            }
            open(&a, file).await;

            let farm = Rc::clone(&simulation.farm);
            simulation.farm.alibis.suspect(host);
            simulation.farm.disk.after_writes(writes, move |_| farm.kill(host));
            futures::join!(b.does(change_mode(file)), open(&c, file));
            simulation.farm.disk.disarm();
            simulation.farm.kill(host);
            simulation.farm.start(host);

            open(&c, file).await;
            assert_eq!(c.read(file).await, bytes(1, 20_000));
            seconds(1).await;
            assert_ne!(accessed(&c, file).await, LONG_AGO);
        }
    });
}
