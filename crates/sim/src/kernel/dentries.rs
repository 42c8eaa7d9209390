//! The cache of names and of missing names, which is a tree of its own.
//!
//! A dentry that is taken out of the cache lives on for those who are using it. Its timeout goes
//! with it when it is moved.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use bytes::Bytes;
use glockworks_runtime::Instant;
use nix::errno::Errno;

use super::inode::Inode;
use super::lock::Mode;
use super::scheduler::Queue;
use super::{Kernel, Result};

/// The number of the parent's dentry, and a name.
pub type Key = (u64, Bytes);

#[derive(Default)]
pub struct Dentries {
    root: OnceCell<Rc<Dentry>>,
    cached: RefCell<BTreeMap<Key, Rc<Dentry>>>,
    last_number: Cell<u64>,
    /// Only one thread at a time asks about a name that is not cached.
    pub in_lookup: RefCell<BTreeSet<Key>>,
    pub lookup_ended: Queue,
}

pub struct Dentry {
    number: u64,
    /// `None` for the root.
    place: RefCell<Option<(Rc<Dentry>, Bytes)>>,
    inode: RefCell<Option<Rc<Inode>>>,
    pub valid_until: Cell<Instant>,
}

impl Dentry {
    /// Fails for a missing name.
    pub fn inode(&self) -> Result<Rc<Inode>> {
        self.inode.borrow().clone().ok_or(Errno::ENOENT)
    }

    pub fn parent(&self) -> Option<Rc<Self>> {
        self.place.borrow().as_ref().map(|(parent, _)| Rc::clone(parent))
    }

    pub fn key_of(&self, name: &Bytes) -> Key {
        (self.number, name.clone())
    }

    fn key(&self) -> Option<Key> {
        self.place.borrow().as_ref().map(|(parent, name)| parent.key_of(name))
    }

    pub fn expire(&self) {
        self.valid_until.set(Instant::ORIGIN);
    }

    /// Whether it is `inner`, or above it.
    pub fn encloses(&self, inner: &Rc<Self>) -> bool {
        inner.upwards().any(|at| at.number == self.number)
    }

    fn upwards(self: &Rc<Self>) -> impl Iterator<Item = Rc<Self>> {
        std::iter::successors(Some(Rc::clone(self)), |at| at.parent())
    }
}

impl Dentries {
    pub fn set_root(&self, inode: Rc<Inode>) {
        self.root.get_or_init(|| self.make(None, Some(inode)));
    }

    pub fn root(&self) -> Rc<Dentry> {
        Rc::clone(self.root.get().expect("it is set when the kernel is made"))
    }

    pub fn find(&self, parent: &Dentry, name: &Bytes) -> Option<Rc<Dentry>> {
        self.cached.borrow().get(&parent.key_of(name)).cloned()
    }

    fn make(&self, place: Option<(Rc<Dentry>, Bytes)>, inode: Option<Rc<Inode>>) -> Rc<Dentry> {
        self.last_number.update(|number| number + 1);
        let dentry = Rc::new(Dentry {
            number: self.last_number.get(),
            place: RefCell::new(place),
            inode: RefCell::new(inode.clone()),
            valid_until: Cell::default(),
        });
        if let Some(directory) = inode.filter(|inode| inode.is_directory()) {
            directory.alias.replace(Rc::downgrade(&dentry));
        }
        self.insert(&dentry);
        dentry
    }

    fn insert(&self, dentry: &Rc<Dentry>) {
        let replaced = dentry.key().map(|key| self.cached.borrow_mut().insert(key, dentry.clone()));
        drop(replaced);
    }

    /// False if it was not in the cache.
    fn remove(&self, dentry: &Rc<Dentry>) -> bool {
        let mut cached = self.cached.borrow_mut();
        let is_cached = |key: &Key| cached.get(key).is_some_and(|it| Rc::ptr_eq(it, dentry));
        dentry.key().filter(is_cached).and_then(|key| cached.remove(&key)).is_some()
    }

    /// Removes it, with all below it that nobody is using.
    pub fn invalidate(&self, dentry: &Rc<Dentry>) {
        if self.remove(dentry) && dentry.inode().is_ok_and(|inode| inode.is_directory()) {
            let mut below: Vec<_> = self.cached.borrow().values().cloned().collect();
            below.retain(|other| dentry.encloses(other));
            below.sort_by_key(|other| std::cmp::Reverse(other.upwards().count()));
            below.into_iter().for_each(|other| self.remove_if_unused(&other));
        }
    }

    /// Drops those unused dentries that `is_chosen`, as a shortage of memory does.
    pub fn reclaim(&self, is_chosen: impl Fn() -> bool) {
        let all: Vec<_> = self.cached.borrow().values().cloned().collect();
        all.into_iter().filter(|_| is_chosen()).for_each(|it| self.remove_if_unused(&it));
    }

    /// Drops the unused dentries of one inode.
    pub fn prune(&self, node: u64) {
        let is_its = |it: &&Rc<Dentry>| it.inode().is_ok_and(|inode| inode.node == node);
        let all: Vec<_> = self.cached.borrow().values().filter(is_its).cloned().collect();
        all.into_iter().for_each(|it| self.remove_if_unused(&it));
    }

    /// The last part of the path that `/proc` shows for it.
    pub fn shown_name(&self, dentry: &Rc<Dentry>) -> Vec<u8> {
        let Some(key) = dentry.key() else { return Vec::new() };
        let is_cached = self.cached.borrow().get(&key).is_some_and(|it| Rc::ptr_eq(it, dentry));
        [&key.1[..], if is_cached { b"" } else { b" (deleted)" }].concat()
    }

    /// The caller's reference and the cache's do not count.
    fn remove_if_unused(&self, dentry: &Rc<Dentry>) {
        if Rc::strong_count(dentry) <= 2 {
            self.remove(dentry);
        }
    }

    /// Takes the place of whatever was there.
    pub fn move_to(&self, dentry: &Rc<Dentry>, parent: &Rc<Dentry>, name: &Bytes) {
        self.remove(dentry);
        dentry.place.replace(Some((Rc::clone(parent), name.clone())));
        self.insert(dentry);
    }
}

impl Kernel {
    /// Caches what a name stands for. A directory that has a dentry elsewhere has that one moved
    /// here, which needs two locks that this thread must not wait for.
    pub(super) fn attach(
        &self,
        parent: &Rc<Dentry>,
        name: &Bytes,
        inode: Option<Rc<Inode>>,
    ) -> Result<Rc<Dentry>> {
        let Some(alias) = inode.as_ref().and_then(|inode| inode.alias.borrow().upgrade()) else {
            return Ok(self.dentries.make(Some((Rc::clone(parent), name.clone())), inode));
        };
        let old_parent = alias.parent().filter(|_| !alias.encloses(parent)).ok_or(Errno::ELOOP)?;
        if !Rc::ptr_eq(&old_parent, parent) {
            let _renaming = self.renaming.try_take(Mode::Exclusive).ok_or(Errno::ESTALE)?;
            let _old = old_parent.inode()?.lock.try_take(Mode::Shared).ok_or(Errno::ESTALE)?;
        }
        self.dentries.move_to(&alias, parent, name);
        Ok(alias)
    }
}
