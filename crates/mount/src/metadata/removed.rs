//! Inodes that lose their last name while a program here may be holding them.

use std::cell::{Cell, OnceCell, RefCell};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::Shared;
use glockworks_fs::interface::{InodeId, Memory, MovedDirectory};
use glockworks_machine::OwnFile;
use glockworks_runtime::{Instant, now, sleep, spawn, timeout};
use rustc_hash::{FxHashMap, FxHashSet};

use super::changes::Place;
use super::names::Follower;
use crate::barriers::own_calls::Purpose;
use crate::callers::replies::Reply;
use crate::callers::watches::Caller;

const LOOK_AGAIN: Duration = Duration::from_millis(1);
/// Nearly every hold is that of a call in progress, and has ended long before this.
const LONG_HOLD: Duration = Duration::from_secs(1);
/// An earlier look would be right too, but would cost most removals a lock request from each node.
const USUAL_REMOVAL: Duration = Duration::from_secs(1);

/// The inodes that the kernel has refused to drop.
#[derive(Default)]
pub(crate) struct Holds {
    all: RefCell<FxHashMap<InodeId, Hold>>,
    /// Their entries may have no name, and so look like none.
    found_by_handle: RefCell<FxHashSet<InodeId>>,
    /// Names that were looked for in removed directories. Each directory here has a task that drops them.
    vain_names: RefCell<FxHashMap<InodeId, FxHashSet<Bytes>>>,
    is_examining: Cell<bool>,
    can_prune: OnceCell<bool>,
}

/// The directories that a call here has renamed on the volume, with that call and its reply.
pub(crate) type LateRenames = RefCell<FxHashMap<InodeId, (Caller, UnsentReply)>>;
type UnsentReply = Shared<oneshot::Receiver<()>>;

fn is_unsent(reply: &UnsentReply) -> bool {
    reply.clone().now_or_never().is_none()
}

enum Hold {
    Since(Instant),
    /// It had no entry when it had been looked up this often, so only an inotify watch holds it.
    WatchOnly {
        lookups: u32,
    },
}

impl Holds {
    fn is_watch_only(&self, inode: InodeId) -> bool {
        matches!(self.all.borrow().get(&inode), Some(Hold::WatchOnly { .. }))
    }

    pub fn forget(&self, inode: InodeId) {
        self.all.borrow_mut().remove(&inode);
        self.found_by_handle.borrow_mut().remove(&inode);
    }
}

impl Follower {
    pub(crate) fn memory_of(&self, inode: InodeId) -> Memory {
        let Some((shown, _)) = self.names.protections.borrow().get(inode) else {
            return Memory::Forgotten;
        };
        let prune = || self.gateway.machine.prune(self.gateway.node_of(inode)).is_ok();
        if shown.mode & libc::S_IFMT == libc::S_IFDIR {
            Memory::Directory
        } else if !self.holds.can_prune.get_or_init(prune) {
            Memory::AnyFile
        } else if self.names.may_yet_be_described(inode) || self.holds.is_watch_only(inode) {
            // The kernel cannot drop what it has yet to take in. And a file's handle finds what a watch
            // has kept, with no lookup.
            Memory::File
        } else {
            Memory::FileWhileInUse
        }
    }

    /// Whether the kernel keeps the inode even when it is asked to drop it. One that is too old to
    /// be asked would keep every inode that it has seen.
    pub(crate) fn is_held(&self, inode: InodeId) -> bool {
        let node = self.gateway.node_of(inode);
        let Some(lookups) = self.names.protections.borrow().lookups(inode) else { return false };
        // A live directory is held by each name that is cached in it. Its removal is announced.
        if self.names.tree.borrow().is_alive(inode) || self.gateway.machine.prune(node).is_err() {
            return false;
        }
        // A lookup may be about to bring it in, and `O_PATH` sends no request after that.
        if self.gateway.machine.invalidate_attributes(node).is_err() {
            return self.names.may_yet_be_described(inode);
        }
        let mut holds = self.holds.all.borrow_mut();
        let hold = holds.entry(inode).or_insert(Hold::Since(now()));
        match *hold {
            Hold::WatchOnly { lookups: then } if then == lookups => return false,
            Hold::Since(since) if since.elapsed() < LONG_HOLD || self.holds.is_examining.get() => {}
            _ => {
                *hold = Hold::Since(now());
                self.examine_hold(inode, lookups);
            }
        }
        true
    }

    /// Call as a lookup is answered. In a removed directory it leaves an entry, whatever the answer,
    /// which would hold the directory for as long as the kernel has memory to spare.
    pub(crate) fn drop_entry_if_removed(&self, (directory, name): Place) {
        let tree = self.names.tree.borrow();
        if !tree.has(directory) || tree.is_alive(directory) {
            return;
        }
        let mut all = self.holds.vain_names.borrow_mut();
        if !all.contains_key(&directory) {
            spawn(self.clone().drop_vain_names(directory));
        }
        all.entry(directory).or_default().insert(Bytes::copy_from_slice(name));
    }

    async fn drop_vain_names(self, directory: InodeId) {
        let (all, node) = (&self.holds.vain_names, self.gateway.node_of(directory));
        let take = || all.borrow_mut().get_mut(&directory).map(std::mem::take);
        while let Some(names) = take().filter(|it| !it.is_empty()) {
            // Each waits for the kernel's lock on the directory, and so for the lookup's end.
            let drop_all = self.gateway.machine.start(async move |worker| {
                for name in names {
                    let _not_cached = worker.invalidate_name(node, &name, 0).await;
                }
            });
            drop_all.await;
        }
        all.borrow_mut().remove(&directory);
    }

    pub(crate) fn note_found_by_handle(&self, file: InodeId) {
        self.holds.found_by_handle.borrow_mut().insert(file);
    }

    /// A local removal ends the watches on a file, so a watch must not keep its space from coming back.
    fn examine_hold(&self, inode: InodeId, lookups: u32) {
        let (follower, own, node) =
            (self.clone(), self.gateway.own_calls.clone(), self.gateway.node_of(inode));
        self.holds.is_examining.set(true);
        let has_no_entry = self.gateway.machine.start(async move |worker| {
            let _own = own.enter(worker, inode, Purpose::Probe);
            // A file with no entry is shown with no name, and such a directory cannot be reached.
            let shown = worker.shown_name(node).await;
            shown.map_or_else(|it| it.raw_os_error() == Some(libc::ESTALE), |it| it.is_empty())
        });
        spawn(async move {
            let has_no_entry = has_no_entry.await;
            follower.holds.is_examining.set(false);
            if has_no_entry && follower.holds.found_by_handle.borrow().contains(&inode) {
                // A kernel that knows of no link ends the watches itself, if our entry was the last.
                let ask = async |file: &dyn OwnFile| file.fresh_size().await;
                let _examined_again =
                    follower.gateway.through_own_mount(inode, Purpose::Refresh, ask).await;
            } else if has_no_entry {
                let mut holds = follower.holds.all.borrow_mut();
                holds.entry(inode).and_modify(|hold| *hold = Hold::WatchOnly { lookups });
            }
        });
    }

    /// Call on learning that an inode has no name left, other than from another node's message.
    pub fn note_end(&self, inode: InodeId) {
        let is_news = self.names.tree.borrow().is_alive(inode);
        self.names.tree.borrow_mut().note_end(inode);
        if is_news && !self.names.tree.borrow().places_of(inode).is_empty() {
            spawn(self.discard(inode));
        }
    }

    /// If no word of the removal follows, an errand finds out whether it took effect.
    pub(crate) fn expect_removal(&self, directory: InodeId) {
        let follower = self.clone();
        let look = async move {
            sleep(USUAL_REMOVAL).await;
            let parent = follower.names.tree.borrow().upwards_from(directory).nth(1);
            if let Some(parent) =
                parent.filter(|_| follower.names.tree.borrow().is_alive(directory))
            {
                drop(follower.follow(MovedDirectory { directory, parent, name: Bytes::new() }));
            }
        };
        if self.names.tree.borrow().is_alive(directory) {
            spawn(look);
        }
    }

    /// Call once a rename has taken effect, and drop the result with its reply.
    pub fn expect_late_rename(&self, directory: InodeId, caller: Caller) -> oneshot::Sender<()> {
        let ((unsent, reply), mut all) = (oneshot::channel(), self.late_renames.borrow_mut());
        all.retain(|_, (_, reply)| is_unsent(reply));
        all.insert(directory, (caller, reply.shared()));
        unsent
    }

    /// As [`Self::discard`], and again after a rename's reply, which gives it an entry once more.
    pub(crate) fn discard_for_good(&self, directory: InodeId) -> impl Future<Output = ()> + use<> {
        let rename = self.late_renames.borrow().get(&directory).cloned();
        let (follower, rename) = (self.clone(), rename.filter(|(_, reply)| is_unsent(reply)));
        async move {
            follower.discard(directory).await;
            let Some((mover, reply)) = rename else { return };
            let _dropped = reply.await;
            follower
                .gateway
                .callers
                .replies
                .track(mover)
                .taken_in_unless(Reply::is_straggler)
                .await;
            follower.discard(directory).await;
        }
    }

    /// Has the kernel discard a directory's entry, after which `getcwd` takes it for deleted.
    ///
    /// A notification would need the kernel's lock on the parent, whose holder may be waiting for
    /// the node that waits for us. But the kernel takes no lock to check a cached name. So a thread of
    /// ours walks through the entry, is made to start over and check it, and is told that it has gone.
    pub fn discard(&self, directory: InodeId) -> impl Future<Output = ()> + use<> {
        let follower = self.clone();
        async move {
            let _withheld = follower.names.withhold_attributes(directory);
            let places = || follower.names.tree.borrow().places_of(directory);
            for place in places() {
                let (own, parent) =
                    (follower.gateway.own_calls.clone(), follower.gateway.node_of(place.0));
                let path = [&place.1, &b"/."[..]].concat();
                let walk = follower.gateway.machine.start(async move |worker| {
                    let _own = own.enter(worker, directory, Purpose::Discard);
                    let _always_fails = worker.look_up((parent, &path)).await;
                });
                // Having discarded the entry, the walk does go on to wait for the parent's lock.
                let mut walk = walk.boxed_local();
                while places().contains(&place) && timeout(LOOK_AGAIN, &mut walk).await.is_err() {}
            }
            let Some(discarder) = follower.names.tree.borrow().discarder(directory) else { return };
            follower
                .gateway
                .callers
                .replies
                .track(discarder)
                .taken_in_unless(Reply::is_straggler)
                .await;
        }
    }
}
