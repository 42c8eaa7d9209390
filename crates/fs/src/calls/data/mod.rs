//! A file's bytes.
//!
//! Under a shared or exclusive lock, that lock covers all pages. Under a deferred one, each page
//! has a lock of its own; reads go straight to the disk, and writes through the host.
//!
//! The bytes past a file's size in its written blocks are garbage, so whatever makes a file longer
//! clears them first. A tiny file's bytes lie *inline*, in its inode, in place of its first block.

mod fill;
mod open;
mod read;
mod scrub;
mod seek;
mod shape;
mod straddles;
mod write;

use std::rc::Rc;

pub(crate) use self::fill::Aim;
use super::Calls;
use super::reaper::Reaper;
use crate::coherence::Locks;
use crate::hot::Hosts;
use crate::hot::sizes::Sizes;
use crate::node::Node;
use crate::peers::Peers;

/// The calls on a file's bytes.
pub(crate) struct Data {
    pub(crate) node: Rc<Node>,
    pub(crate) locks: Rc<Locks>,
    pub(crate) peers: Rc<Peers>,
    pub(crate) sizes: Rc<Sizes>,
    pub(crate) hosts: Rc<Hosts>,
    pub(crate) calls: Rc<Calls>,
    reaper: Rc<Reaper>,
}

impl Data {
    pub(crate) fn new(calls: Rc<Calls>, reaper: Rc<Reaper>) -> Rc<Self> {
        Rc::new(Self {
            node: Rc::clone(&calls.node),
            locks: Rc::clone(&calls.locks),
            peers: Rc::clone(&calls.peers),
            sizes: Rc::clone(&calls.sizes),
            hosts: Rc::clone(&calls.hosts),
            calls,
            reaper,
        })
    }
}
