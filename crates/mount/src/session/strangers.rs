//! The two lookups of a rename, for *strangers*: threads outside the daemon's process namespace.
//!
//! Their requests all have the thread number zero, so [`super::pairs`] cannot follow any one of
//! them. But a rename wins without asking us only if it finds one inode under both of its names. So
//! no stranger is shown an inode under a new name while any of them may be relying on an old one.
//! A rename has its directories locked from before its first lookup, so none is relying on a name
//! once the kernel's lock on its directory has been free.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use glockworks_fs::interface::{Attributes, InodeId, Operations};
use glockworks_runtime::{now, sleep, spawn};
use rustc_hash::FxHashMap;

use super::Session;
use super::call::Outcome;
use super::retries::Race;
use crate::cache::{Name, Place};

/// How long a lookup waits for old names to be out of use. It may itself hold the lock in question.
pub const PATIENCE: Duration = Duration::from_millis(100);
const STRANGER: u32 = 0;
const PAUSE: Duration = Duration::from_millis(1);

#[derive(Default)]
pub struct Sightings {
    /// The names under which strangers have found each inode, with the cache's number at that time.
    names: RefCell<FxHashMap<InodeId, FxHashMap<Name, u64>>>,
    is_sweeping: Cell<bool>,
}

impl Sightings {
    pub fn note(&self, (parent, name): Place, inode: InodeId, number: u64) {
        // A copy, so that the record does not keep the whole request alive.
        let name = (parent, Bytes::copy_from_slice(name));
        self.names.borrow_mut().entry(inode).or_default().insert(name, number);
    }

    /// Whether a stranger's call may be relying on having found `inode` under this name.
    pub fn has(&self, (parent, name): Place, inode: InodeId) -> bool {
        self.names.borrow().get(&inode).is_some_and(|it| it.contains_key(&(parent, name.clone())))
    }

    /// For a name that a call here has changed. It had the directory locked, so no other is using it.
    pub fn forget(&self, (parent, name): Place, inode: InodeId) {
        if let Some(names) = self.names.borrow_mut().get_mut(&inode) {
            names.remove(&(parent, name.clone()));
        }
    }
}

impl<F: Operations> Session<F> {
    /// The names, other than `place`, that a stranger's rename may have found `inode` under.
    pub(super) fn other_names_in_use(&self, place: Place, inode: InodeId) -> Vec<Name> {
        let sightings = self.sightings.names.borrow();
        let mut names: Vec<_> =
            sightings.get(&inode).into_iter().flat_map(|it| it.keys()).cloned().collect();
        // It may also have found a name that the kernel had cached for another thread.
        for overtaken in self.cache.overtaken() {
            let cached = overtaken.names.iter().filter(|it| it.1 == inode);
            names.extend(cached.map(|it| (overtaken.directory, it.0.clone())));
        }
        names.retain(|(parent, name)| (*parent, name) != place);
        names
    }

    /// Fails if the stranger must start over, rather than be told that `place` stands for `found`.
    /// It lets go of its locks in doing so, and its second pass then finds the old names out of use.
    pub(super) async fn outwait_old_names(&self, place: Place<'_>, found: &Attributes) -> Outcome {
        let in_use = || self.other_names_in_use(place, found.inode);
        let mut old = in_use();
        if found.parent.is_none() && found.links > 1 {
            let stands = async |(parent, name): &Name| {
                self.filesystem.resolve(*parent, name).await == Ok(Some(found.inode))
            };
            let mut standing = join_all(old.iter().map(stands)).await.into_iter();
            old.retain(|_| standing.next() == Some(false));
        }
        if !old.is_empty() {
            spawn(self.retire_sightings(old.iter().map(|(parent, _)| *parent).collect()));
        }
        let began = now();
        while in_use().iter().any(|name| old.contains(name)) {
            if began.elapsed() > PATIENCE {
                old.push((place.0, place.1.clone()));
                return Err(self.start_over(STRANGER, Race::Change(old)).into());
            }
            sleep(PAUSE).await;
        }
        Ok(())
    }

    pub(super) fn sweep_sightings(&self) {
        let sightings = Rc::clone(&self.sightings);
        if sightings.names.borrow().is_empty() || sightings.is_sweeping.replace(true) {
            return;
        }
        let directories =
            sightings.names.borrow().values().flatten().map(|((parent, _), _)| *parent).collect();
        let retired = self.retire_sightings(directories);
        spawn(async move {
            retired.await;
            sightings.is_sweeping.set(false);
        });
    }

    /// Forgets what has been found in these directories so far, once the lock of each has been free.
    pub(super) fn retire_sightings(
        &self,
        directories: BTreeSet<InodeId>,
    ) -> impl Future<Output = ()> + use<F> {
        let (sightings, began) = (Rc::clone(&self.sightings), self.cache.number());
        let nodes: Vec<_> = directories.iter().map(|&it| self.cache.node_of(it)).collect();
        let barrier = self.cache.machine.start(async move |worker| {
            for node in nodes {
                // The kernel caches no such name, so this only takes the lock.
                let _not_cached = worker.invalidate_name(node, b".", 0).await;
            }
        });
        async move {
            barrier.await;
            sightings.names.borrow_mut().retain(|_, names| {
                names.retain(|(parent, _), seen| *seen > began || !directories.contains(parent));
                !names.is_empty()
            });
        }
    }
}
