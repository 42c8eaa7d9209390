//! The record of the names, attributes, owners and modes that the kernel has, and their recall.

mod absences;
pub(crate) mod changes;
mod errands;
mod familiarity;
mod installs;
pub(crate) mod lapses;
pub(crate) mod names;
pub(crate) mod news;
pub(crate) mod protections;
mod receipts;
mod removed;
pub(crate) mod shown;
mod timeouts;
pub(crate) mod tree;

use std::cell::RefCell;
use std::rc::Rc;

use glockworks_fs::interface::InodeId;
use rustc_hash::FxHashMap;

use self::installs::Install;
use self::names::{Follower, NameCache};
use self::protections::Protections;
use crate::barriers::gateway::Gateway;

/// The names, attributes and modes that the kernel has been given.
pub struct MetadataCache {
    pub gateway: Rc<Gateway>,
    pub names: Rc<NameCache>,
    pub follower: Follower,
    pub protections: Rc<RefCell<Protections>>,
    installs: RefCell<FxHashMap<InodeId, Install>>,
}

impl MetadataCache {
    pub fn new(gateway: Rc<Gateway>) -> Rc<Self> {
        let (protections, installs) = Default::default();
        let names = NameCache::new(Rc::clone(&gateway), Rc::clone(&protections));
        let follower = Follower::new(Rc::clone(&names));
        Rc::new(Self { gateway, names, follower, protections, installs })
    }
}
