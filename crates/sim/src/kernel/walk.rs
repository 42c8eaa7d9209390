//! Following a path through the cached names, and asking about those that have run out.
//!
//! Symbolic links are never followed.

use std::rc::Rc;

use bytes::Bytes;
use glockworks_fuse::abi::{EntryOut, opcode};
use nix::errno::Errno;

use super::connection::parse;
use super::dentries::Dentry;
use super::lock::Mode;
use super::permission::SEARCH;
use super::scheduler::Sleep;
use super::{Result, Thread};
use crate::world::world;

/// Whether cached names are believed until their timeouts.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Trust {
    Cached,
    Nothing,
}

#[derive(Clone)]
pub struct Path {
    pub start: Rc<Dentry>,
    pub text: Bytes,
}

/// A name in a directory.
pub struct Place {
    pub parent: Rc<Dentry>,
    pub name: Bytes,
}

/// `ESTALE` makes the kernel start over, without trust in its names. It does that once.
pub async fn with_one_retry<T>(first: Trust, work: impl AsyncFn(Trust) -> Result<T>) -> Result<T> {
    match work(first).await {
        Err(Errno::ESTALE) => {
            world().count("calls that the kernel started over", 1);
            work(Trust::Nothing).await
        }
        outcome => outcome,
    }
}

/// Most calls start over if their `work` gives `ESTALE`, but not if their `walk` does.
pub async fn walk_and_work<F, T>(
    walk: impl AsyncFn(Trust) -> Result<F>,
    work: impl AsyncFn(F, Trust) -> Result<T>,
) -> Result<T> {
    let both = async |trust| match walk(trust).await {
        Ok(found) => work(found, trust).await.map(Ok),
        Err(error) => Ok(Err(error)),
    };
    with_one_retry(Trust::Cached, both).await?
}

impl Thread {
    /// Walks to the last name of the path, and checks that its directory may be searched.
    pub(crate) async fn walk_to_last(&self, path: &Path, trust: Trust) -> Result<Place> {
        let mut names = path.text.split(|&byte| byte == b'/').map(Bytes::copy_from_slice);
        let name = names.next().expect("a split yields something");
        let mut place = Place { parent: Rc::clone(&path.start), name };
        loop {
            let directory = place.parent.inode()?;
            if !directory.is_directory() {
                return Err(Errno::ENOTDIR);
            }
            self.within("link_path_walk", self.check_access(&directory, SEARCH)).await?;
            self.may_be_preempted().await;
            let Some(name) = names.next() else { return Ok(place) };
            place = Place { parent: self.step(&place, trust).await?, name };
        }
    }

    /// The walks of most calls have a retry of their own.
    pub(crate) async fn find_place(&self, path: &Path, trust: Trust) -> Result<Place> {
        with_one_retry(trust, async |trust| self.walk_to_last(path, trust).await).await
    }

    pub(crate) async fn find(&self, path: &Path, trust: Trust) -> Result<Rc<Dentry>> {
        let walk = async |trust| self.step(&self.walk_to_last(path, trust).await?, trust).await;
        with_one_retry(trust, walk).await
    }

    /// Fails if the name is missing.
    pub(crate) async fn step(&self, place: &Place, trust: Trust) -> Result<Rc<Dentry>> {
        let parent = &place.parent;
        let found = match &*place.name {
            b"." => Rc::clone(parent),
            b".." => parent.parent().unwrap_or_else(|| Rc::clone(parent)),
            _ => match self.within("lookup_fast", self.cached(place, trust)).await? {
                Some(cached) => cached,
                None => {
                    let _locked = parent.inode()?.lock.take(self, Mode::Shared).await;
                    self.look_up_locked(place, trust).await?
                }
            },
        };
        found.inode().map(|_| found)
    }

    /// The cached dentry, if it is still right. Finding that out takes no lock.
    pub(crate) async fn cached(&self, place: &Place, trust: Trust) -> Result<Option<Rc<Dentry>>> {
        let kernel = &self.kernel;
        let Some(dentry) = kernel.dentries.find(&place.parent, &place.name) else {
            return Ok(None);
        };
        if trust == Trust::Cached && kernel.now() < dentry.valid_until.get() {
            world().count("answers from the kernel's caches", 1);
            return Ok(Some(dentry));
        }
        if let Ok(inode) = dentry.inode() {
            let asked = kernel.asking();
            match self.within("fuse_dentry_revalidate", self.ask_for_name(place)).await {
                Ok(entry) if entry.node == inode.node => {
                    inode.list.forget();
                    self.take_in_entry(&entry, Some(asked)).await;
                    self.start_timeout(&dentry, &entry);
                    return Ok(Some(dentry));
                }
                Ok(entry) if entry.node != 0 => kernel.forget(entry.node, 1),
                Ok(_) | Err(Errno::ENOENT | Errno::ESTALE) => {}
                Err(error) => return Err(error),
            }
        }
        kernel.dentries.invalidate(&dentry);
        Ok(None)
    }

    /// Call with the directory locked. The dentry may be that of a missing name.
    pub(crate) async fn look_up_locked(&self, place: &Place, trust: Trust) -> Result<Rc<Dentry>> {
        let (dentries, key) = (&self.kernel.dentries, place.parent.key_of(&place.name));
        loop {
            let is_free = || !dentries.in_lookup.borrow().contains(&key);
            self.wait_until(&dentries.lookup_ended, Sleep::FOR_LOOKUP, is_free).await;
            if dentries.find(&place.parent, &place.name).is_none() {
                break;
            }
            if let Some(cached) = self.cached(place, trust).await? {
                return Ok(cached);
            }
        }
        if place.parent.inode()?.is_dead.get() {
            return Err(Errno::ENOENT);
        }
        dentries.in_lookup.borrow_mut().insert(key.clone());
        let found = self.look_up_afresh(place).await;
        dentries.in_lookup.borrow_mut().remove(&key);
        dentries.lookup_ended.wake_all();
        found
    }

    async fn look_up_afresh(&self, place: &Place) -> Result<Rc<Dentry>> {
        let asked = self.kernel.asking();
        let entry = match self.ask_for_name(place).await {
            Err(Errno::ENOENT) => EntryOut::default(),
            entry => entry?,
        };
        let inode = match entry.node {
            0 => None,
            _ => Some(self.take_in_entry(&entry, Some(asked)).await),
        };
        let dentry = self.kernel.attach(&place.parent, &place.name, inode)?;
        self.start_timeout(&dentry, &entry);
        Ok(dentry)
    }

    async fn ask_for_name(&self, Place { parent, name }: &Place) -> Result<EntryOut> {
        Ok(parse(&self.ask(opcode::LOOKUP, parent.inode()?.node, &[name, &[0]]).await?))
    }

    pub(crate) fn start_timeout(&self, dentry: &Dentry, entry: &EntryOut) {
        dentry.valid_until.set(self.kernel.expiry(entry.name_seconds, entry.name_nanoseconds));
    }
}
