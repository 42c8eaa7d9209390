//! The record of the names and attributes that the kernel has been given.

use std::cell::{Cell, RefCell};
use std::hash::BuildHasher;
use std::rc::{Rc, Weak};

use glockworks_fs::interface::InodeId;
use rustc_hash::FxBuildHasher;

use super::errands::Errands;
use super::familiarity::Familiarity;
use super::lapses::Overtaken;
use super::news::News;
use super::protections::Protections;
use super::receipts::Receipts;
use super::removed::{Holds, LateRenames};
use super::timeouts::Metadata;
use super::tree::Tree;
use crate::barriers::decoy::Decoy;
use crate::barriers::gateway::Gateway;
use crate::records::{Need, Records};

const GROUPS: usize = 128;

/// Gives out timeouts, and takes them back. It may list more than the kernel has, never less.
pub struct NameCache {
    this: Weak<Self>,
    pub(super) gateway: Rc<Gateway>,
    pub(super) protections: Rc<RefCell<Protections>>,
    pub(super) records: Records<Metadata>,
    pub(super) receipts: Receipts,
    pub(super) decoy: Decoy,
    pub(super) familiarity: RefCell<Familiarity>,
    pub(super) overtaken: RefCell<Vec<Rc<Overtaken>>>,
    pub tree: RefCell<Tree>,
    pub moves: RefCell<Errands>,
    pub recalls: Recalls,
    pub news: News,
}

/// Counts the recalls of names and attributes, so that a caller can tell that there was none.
///
/// A scan evicts a lock for each that it takes, and that must not put every answer in doubt. So inodes
/// are counted in groups.
pub struct Recalls {
    all: Cell<u64>,
    by_group: [Cell<u64>; GROUPS],
}

impl Default for Recalls {
    fn default() -> Self {
        Self { all: Cell::new(0), by_group: [const { Cell::new(0) }; GROUPS] }
    }
}

impl Recalls {
    pub(crate) fn of_all(&self) -> u64 {
        self.all.get()
    }

    pub fn of(&self, inode: InodeId) -> u64 {
        self.group_of(inode).get()
    }

    pub(super) fn count(&self, inode: InodeId) {
        self.all.update(|count| count + 1);
        self.group_of(inode).update(|count| count + 1);
    }

    fn group_of(&self, inode: InodeId) -> &Cell<u64> {
        &self.by_group[FxBuildHasher.hash_one(inode) as usize % GROUPS]
    }
}

/// Has the kernel follow other nodes' moves and removals, of which no timeout would tell it.
#[derive(Clone)]
pub struct Follower {
    pub(super) gateway: Rc<Gateway>,
    pub(super) names: Rc<NameCache>,
    pub(super) holds: Rc<Holds>,
    pub(super) late_renames: Rc<LateRenames>,
}

impl NameCache {
    pub fn new(gateway: Rc<Gateway>, protections: Rc<RefCell<Protections>>) -> Rc<Self> {
        let (records, receipts, familiarity, overtaken, tree, moves, recalls) = Default::default();
        Rc::new_cyclic(|this| Self {
            this: Weak::clone(this),
            decoy: Decoy::new(Rc::clone(&gateway.machine)),
            gateway,
            protections,
            records,
            receipts,
            familiarity,
            overtaken,
            tree,
            moves,
            recalls,
            news: News::default(),
        })
    }

    /// Drops the records that have run out.
    pub fn sweep(&self) {
        let has_old_calls = self.gateway.may_have_old_calls.get();
        self.records.sweep(
            |it, now| if it.prune(now, has_old_calls) { Need::ForAWhile } else { Need::None },
        );
        if !has_old_calls {
            self.protections.borrow_mut().sweep();
        }
        self.familiarity.borrow_mut().sweep();
    }

    /// Await at the start of each open.
    pub async fn renew_decoy(&self) {
        self.decoy.plant_if_due(&self.gateway.own_calls).await;
    }

    pub(super) fn shared(&self) -> Rc<Self> {
        self.this.upgrade().expect("it is only ever reached through an Rc")
    }
}

impl Follower {
    pub fn new(names: Rc<NameCache>) -> Self {
        let (holds, late_renames) = Default::default();
        Self { gateway: Rc::clone(&names.gateway), names, holds, late_renames }
    }

    /// The kernel no longer has the inode.
    pub fn forget(&self, inode: InodeId) {
        self.names.tree.borrow_mut().forget(inode);
        self.holds.forget(inode);
    }
}
