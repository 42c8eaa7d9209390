//! The immutable flag, set while other nodes are busy with the inode.

use std::cell::Cell;

use futures::future::join3;
use glockworks_fs::Filesystem;
use glockworks_fs::access::Credentials;
use glockworks_fs::interface::{Error, InodeId, Operations};
use glockworks_sim::files::call::{Call, Name};
use glockworks_sim::files::mount::Failure;
use glockworks_sim::world::world;

use crate::stage::{Node, ROOMY, bytes, heat, tell};

const REFUSED: Failure = Failure::Refused(Error::NotPermitted);

impl Node {
    async fn set_immutable(&self, inode: InodeId, is_immutable: bool) {
        let set = async move |files: &Filesystem| {
            files.set_immutable(Credentials::ROOT, inode, is_immutable).await
        };
        self.mount.beneath_kernel(set).await.unwrap();
    }
}

#[test]
fn a_hot_log_and_a_hot_directory_keep_just_what_was_accepted_when_the_freezer_dies() {
    tell(ROOMY, async |simulation, [a, b, c]| {
        let (log, directory) = (a.create(a.root, "log").await, a.make_directory("shot").await);
        heat(log, [&b, &c]).await;
        let (appended, made, frozen) = (Cell::new(1), Cell::new(0), Cell::new(None));
        let work = async |node: &Node| {
            for number in 0.. {
                let at = Name::new(directory, format!("{}-{number}", node.host));
                let outcomes = [
                    (node.append(log, bytes(1, 1)).await, &appended),
                    (node.mount.call(Call::create(at, libc::S_IFREG)).await, &made),
                ];
                for (outcome, count) in &outcomes {
                    match outcome {
                        Ok(_) => count.update(|it| it + 1),
                        Err(failure) => assert_eq!(*failure, REFUSED),
                    }
                }
                if outcomes.iter().all(|it| it.0.is_err()) {
                    break;
                }
            }
        };
        let look = async |node: &Node| {
            (
                node.read(log).await.len(),
                node.does(Call::List(directory)).await.listing().entries.len(),
            )
        };
        let freeze = async {
            while made.get() < 30 {
                world().sleep(std::time::Duration::from_millis(5)).await;
            }
            a.set_immutable(log, true).await;
            a.set_immutable(directory, true).await;
            frozen.set(Some(look(&a).await));
        };
        join3(work(&b), work(&c), freeze).await;
        assert_eq!(frozen.get(), Some((appended.get(), made.get())));

        simulation.farm.alibis.suspect(a.host);
        simulation.farm.kill(a.host);
        simulation.farm.start(a.host);
        assert_eq!(b.append(log, bytes(1, 1)).await, Err(REFUSED));
        let first = Name::new(directory, format!("{}-0", b.host));
        assert_eq!(c.mount.call(Call::Unlink(first)).await, Err(REFUSED));
        assert_eq!(Some(look(&c).await), frozen.get());
        for inode in [log, directory] {
            c.set_immutable(inode, false).await;
        }
    });
}
