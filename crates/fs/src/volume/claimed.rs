//! Names that a directory's entries may be wrong about, because their claimants hold intents.
//!
//! Every transaction that uses such a name stops here, with a [`Want::Claims`].

use std::cell::RefCell;
use std::hash::BuildHasher;

use bytes::Bytes;
use glockworks_format::Inode;
use glockworks_format::intents::Stamp;
use glockworks_lock::claims::{NameKey, Roll};
use rustc_hash::{FxBuildHasher, FxHashMap};
use serde::{Deserialize, Serialize};

use super::entries::Child;
use super::{Step, Stop, Transaction, Want};
use crate::interface::InodeId;

/// The directory's half of a create, which has only `to`, of an unlink, or of a rename.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct NameChange {
    pub(crate) child: Child,
    pub(crate) from: Option<Bytes>,
    pub(crate) to: Option<Bytes>,
    /// Means nothing until its claim has been granted.
    pub(crate) stamp: Stamp,
}

impl NameChange {
    pub(crate) fn new(child: Child, from: Option<&[u8]>, to: Option<&[u8]>) -> Self {
        let [from, to] = [from, to].map(|name| name.map(Bytes::copy_from_slice));
        Self { child, from, to, stamp: Stamp::Granted(0) }
    }

    pub(crate) fn names(&self) -> [Option<&[u8]>; 2] {
        [self.from.as_deref(), self.to.as_deref()]
    }

    pub(crate) fn keys(&self) -> impl Iterator<Item = NameKey> + use<> {
        self.names().map(|name| name.map(key_of)).into_iter().flatten()
    }

    /// What it makes `name` stand for, if it changes that name.
    pub(crate) fn leaves(&self, name: &[u8]) -> Option<Option<Child>> {
        let index = self.names().iter().position(|&it| it == Some(name))?;
        Some([None, Some(self.child)][index])
    }
}

pub(crate) fn key_of(name: &[u8]) -> NameKey {
    NameKey(FxBuildHasher.hash_one(name))
}

/// The directories whose every claim this node has granted, in its present tenure as their host.
/// Each has the commit that lists its first claimant.
#[derive(Default)]
pub(crate) struct Rolls(RefCell<FxHashMap<InodeId, (Roll<NameChange>, u64)>>);

impl Rolls {
    pub(crate) fn with<T>(
        &self,
        directory: InodeId,
        visit: impl FnOnce(&mut Roll<NameChange>) -> T,
    ) -> Option<T> {
        self.0.borrow_mut().get_mut(&directory).map(|(roll, _)| visit(roll))
    }

    pub(crate) fn has(&self, directory: InodeId) -> bool {
        self.0.borrow().contains_key(&directory)
    }

    /// Call in the same step as the transaction that lists a directory's first claimant.
    pub(crate) fn begin(&self, directory: InodeId, commit: u64) {
        self.0.borrow_mut().entry(directory).or_insert_with(|| (Roll::default(), commit));
    }

    pub(crate) fn end(&self, directory: InodeId) -> Option<Roll<NameChange>> {
        self.0.borrow_mut().remove(&directory).map(|(roll, _)| roll)
    }

    pub(super) fn require_unclaimed(&self, directory: InodeId, name: &[u8]) -> Step<()> {
        let holder = |roll: &mut Roll<_>| {
            roll.end_split();
            roll.holder(key_of(name))
        };
        match self.with(directory, holder).flatten() {
            None => Ok(()),
            slot => Err(Stop::Wants(Want::Claims { directory, slot })),
        }
    }
}

impl Transaction<'_> {
    /// Stops if an earlier host has left claims on a directory, which could be on any of its names.
    pub(crate) fn require_known_claims(&self, stored: &Inode) -> Step<()> {
        if !stored.has_flag(Inode::CLAIMED) {
            return Ok(());
        }
        let inode = InodeId(stored.id());
        match self.space.rolls.0.borrow().get(&inode) {
            None => Err(Stop::Wants(Want::Claims { directory: inode, slot: None })),
            // The roll says nothing of the claimants in a view from before it began.
            Some(&(_, commit)) if !self.sees(commit) => Err(Stop::Wants(Want::Commit(inode))),
            Some(_) => Ok(()),
        }
    }
}
