//! Renames and links into a hot directory from another, which its host does.

use std::rc::Rc;

use glockworks_fs::interface::{Error, InodeId, RenameMode};
use glockworks_sim::files::call::{Answer, Call, Name};
use glockworks_sim::files::mount::Failure;

use crate::stage::{Node, ROOMY, tell};

/// A hot directory that `host` hosts, and one of `mover`'s own that has been drawn to that host.
async fn start_moving(mover: &Node, host: &Node, name: &str) -> (InodeId, InodeId) {
    let shared = host.make_directory(format!("shared-{name}")).await;
    let own = host.make_directory(format!("own-{name}")).await;
    for (index, node) in [mover, host, mover, host].into_iter().enumerate() {
        node.create(shared, format!("heat-{index}")).await;
    }
    for index in 0..4 {
        mover.create(own, index).await;
        let [from, to] = [own, shared].map(|parent| Name::new(parent, index.to_string()));
        mover.rename(from, to).await.unwrap();
        // Only a host exchanges names.
        let [one, two] = ["heat-0", "heat-1"].map(|name| Name::new(shared, name));
        host.does(Call::Rename(one, two, RenameMode::Exchange)).await;
    }
    (own, shared)
}

async fn find(node: &Node, at: &Name) -> Option<(InodeId, u32)> {
    match node.does(Call::Lookup(at.clone())).await {
        Answer::Status(status) => Some((status.inode, status.links)),
        _ => None,
    }
}

#[test]
fn a_name_that_the_file_has_already_is_not_taken_for_the_move_or_the_link() {
    tell(ROOMY, async |_, [a, b, c]| {
        let (own, shared) = start_moving(&a, &b, "").await;
        let file = a.create(own, "file").await;
        let [from, to] = [own, shared].map(|parent| Name::new(parent, "file"));
        a.does(Call::Link(file, to.clone())).await;
        let exists = Some(Failure::Refused(Error::Exists));
        assert_eq!(a.mount.call(Call::Link(file, to.clone())).await.err(), exists);
        assert_eq!(a.rename(from.clone(), to.clone()).await.err(), exists);
        assert_eq!([find(&c, &from).await, find(&c, &to).await], [Some((file, 2)); 2]);
    });
}

#[test]
fn a_move_happens_whole_and_once_whoever_dies_at_whichever_write() {
    tell(ROOMY, async |simulation, [a, b, c]| {
        for round in 0..16 {
            let (a, b) = (Node::on(simulation, a.host).await, Node::on(simulation, b.host).await);
            let (own, shared) = start_moving(&a, &b, &round.to_string()).await;
            let (source, target) = if round % 4 < 2 { (own, shared) } else { (shared, own) };
            let (file, old) = (a.create(source, "file").await, a.create(target, "file").await);
            a.does(Call::Sync(file)).await;
            a.does(Call::Sync(old)).await;
            let [from, to] = [source, target].map(|parent| Name::new(parent, "file"));

            let (farm, victim) = (Rc::clone(&simulation.farm), [a.host, b.host][round % 2]);
            simulation.farm.alibis.suspect(victim);
            simulation.farm.disk.after_writes(round as u64 / 4, move |_| farm.kill(victim));
            let rename = Call::Rename(from.clone(), to.clone(), RenameMode::Replace);
            let outcome = a.mount.call(rename).await;
            simulation.farm.disk.disarm();
            simulation.farm.kill(victim);
            simulation.farm.start(victim);

            let found = [find(&c, &from).await, find(&c, &to).await];
            assert!(outcome.is_ok() || victim == a.host, "round {round}: {outcome:?}");
            let is_done = found == [None, Some((file, 1))];
            let is_undone = found == [Some((file, 1)), Some((old, 1))];
            // A node's own change, which nobody else has seen, may be lost with it.
            assert!(is_done || is_undone && victim == a.host, "round {round}: {found:?}");
        }
    });
}
