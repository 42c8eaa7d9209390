//! The record of the names and attributes that the kernel has been given.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};

use glockworks_fs::interface::InodeId;

use super::errands::Errands;
use super::familiarity::Familiarity;
use super::lapses::Overtaken;
use super::metadata::Metadata;
use super::receipts::Receipts;
use super::removed::{Holds, LateRenames};
use super::tree::Tree;
use crate::attributes::protections::Protections;
use crate::barriers::decoy::Decoy;
use crate::barriers::gateway::Gateway;
use crate::records::{Need, Records};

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
    /// Counts the recalls of names and attributes, so that a caller can tell that there was none.
    pub recalls: Cell<u64>,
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
        })
    }

    /// Drops the records that have run out.
    pub fn sweep(&self) {
        self.records.sweep(|it, now| if it.prune(now) { Need::ForAWhile } else { Need::None });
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
