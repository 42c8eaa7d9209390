//! The names under which a rename that is still under way may have found an inode.
//!
//! The kernel may not cache another name for that inode meanwhile: see [`super::pairs`].
//! A rename has its directories locked from before its first lookup, so none is relying on a name
//! once the kernel's lock on its directory has been free.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;

use bytes::Bytes;
use glockworks_fs::interface::{InodeId, Operations};
use glockworks_runtime::spawn;
use rustc_hash::FxHashMap;

use super::Names;
use crate::metadata::changes::{Name, Place};

#[derive(Default)]
pub struct Sightings {
    /// The names under which each inode has been found, with the cache's number at that time.
    names: RefCell<FxHashMap<InodeId, FxHashMap<Name, u64>>>,
    is_sweeping: Cell<bool>,
}

impl Sightings {
    pub fn note(&self, (parent, name): Place, inode: InodeId, number: u64) {
        // A copy, so that the record does not keep the whole request alive.
        let name = (parent, Bytes::copy_from_slice(name));
        self.names.borrow_mut().entry(inode).or_default().insert(name, number);
    }

    /// For a name that a call here has changed. It had the directory locked, so no other is using it.
    pub fn forget(&self, (parent, name): Place, inode: InodeId) {
        if let Some(names) = self.names.borrow_mut().get_mut(&inode) {
            names.remove(&(parent, name.clone()));
        }
    }
}

impl<F: Operations> Names<F> {
    /// The names, other than `place`, that a rename may have found `inode` under.
    pub(super) fn other_names_in_use(&self, place: Place, inode: InodeId) -> Vec<Name> {
        let sightings = self.paths.walks.sightings.names.borrow();
        let mut names: Vec<_> =
            sightings.get(&inode).into_iter().flat_map(|it| it.keys()).cloned().collect();
        // It may also have found a name that the kernel had cached for another thread.
        for overtaken in self.metadata.names.overtaken() {
            let cached = overtaken.names.iter().filter(|it| it.1 == inode);
            names.extend(cached.map(|it| (overtaken.directory, it.0.clone())));
        }
        names.retain(|(parent, name)| (*parent, name) != place);
        names
    }

    pub(super) fn sweep_sightings(&self) {
        let sightings = Rc::clone(&self.paths.walks.sightings);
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
    fn retire_sightings(
        &self,
        directories: BTreeSet<InodeId>,
    ) -> impl Future<Output = ()> + use<F> {
        let (sightings, began) = (Rc::clone(&self.paths.walks.sightings), self.gateway.number());
        let nodes: Vec<_> = directories.iter().map(|&it| self.gateway.node_of(it)).collect();
        let barrier = self.gateway.machine.start(async move |worker| {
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
