//! Inodes that lose their last name while a program here may be holding them.

use std::time::Duration;

use futures::FutureExt;
use glockworks_fs::interface::InodeId;
use glockworks_runtime::{now, spawn, timeout};

use super::{KernelCache, Purpose, Watch};

const LOOK_AGAIN: Duration = Duration::from_millis(1);

impl KernelCache {
    /// Whether the kernel keeps the inode even when it is asked to drop it. One that is too old to
    /// be asked would keep every inode that it has seen.
    pub(super) fn is_held(&self, inode: InodeId) -> bool {
        let node = self.node_of(inode);
        // A live directory is held by each name that is cached in it. Its removal is announced.
        self.protections.borrow().get(inode).is_some()
            && !self.tree.borrow().is_alive(inode)
            && self.machine.prune(node).is_ok()
            && self.machine.invalidate_attributes(node).is_ok()
    }

    /// Call on learning that an inode has no name left, other than from another node's message.
    pub fn note_end(&self, inode: InodeId) {
        let is_news = self.tree.borrow().is_alive(inode);
        self.tree.borrow_mut().note_end(inode);
        if is_news && !self.tree.borrow().places_of(inode).is_empty() {
            spawn(self.discard(inode));
        }
    }

    /// Has the kernel discard a directory's entry, after which `getcwd` takes it for deleted.
    ///
    /// A notification would need the kernel's lock on the parent, whose holder may be waiting for
    /// the node that waits for us. But the kernel takes no lock to check a cached name. So a thread of
    /// ours walks through the entry, is made to start over and check it, and is told that it has gone.
    pub fn discard(&self, directory: InodeId) -> impl Future<Output = ()> + use<> {
        let cache = self.shared();
        async move {
            let _withheld = cache.withhold_attributes(directory);
            let places = || cache.tree.borrow().places_of(directory);
            for place in places() {
                let (own, parent) = (cache.own_calls.clone(), cache.node_of(place.0));
                let path = [&place.1, &b"/."[..]].concat();
                let walk = cache.machine.start(async move |worker| {
                    let _own = own.enter(worker, directory, Purpose::Discard);
                    let _always_fails = worker.look_up((parent, &path)).await;
                });
                // Having discarded the entry, the walk does go on to wait for the parent's lock.
                let mut walk = walk.boxed_local();
                while places().contains(&place) && timeout(LOOK_AGAIN, &mut walk).await.is_err() {}
            }
            let Some(discarder) = cache.tree.borrow().discarder(directory) else { return };
            let mut watch = Watch::new(discarder, now());
            let has_run = cache
                .machine
                .start(async move |worker| watch.wait(worker, Watch::is_straggler).await);
            has_run.await;
        }
    }
}
