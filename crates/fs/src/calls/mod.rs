//! The calls themselves. Each takes its locks, and then works here or at a hot inode's host.

pub(crate) mod access_lists;
pub(crate) mod attributes;
mod checks;
pub(crate) mod data;
mod durability;
mod immutable;
pub(crate) mod names;
pub(crate) mod quotas;
pub(crate) mod reaper;
mod sweeps;

use std::rc::Rc;
use std::time::Duration;

use self::sweeps::Sweeps;
use crate::coherence::Locks;
use crate::hot::Hosts;
use crate::hot::sizes::Sizes;
use crate::node::Node;
use crate::peers::Peers;

/// A mere guess must not keep a directory's lock for long, nor get as far as replacing its host.
const GUESS_PATIENCE: Duration = Duration::from_millis(90);

/// The calls on any inode, and the checks that all calls share.
pub(crate) struct Calls {
    pub(crate) node: Rc<Node>,
    pub(crate) locks: Rc<Locks>,
    pub(crate) peers: Rc<Peers>,
    pub(crate) sizes: Rc<Sizes>,
    pub(crate) hosts: Rc<Hosts>,
    sweeps: Sweeps,
}

impl Calls {
    pub(crate) fn new(hosts: Rc<Hosts>) -> Rc<Self> {
        Rc::new(Self {
            node: Rc::clone(&hosts.node),
            locks: Rc::clone(&hosts.locks),
            peers: Rc::clone(&hosts.peers),
            sizes: Rc::clone(&hosts.sizes),
            hosts,
            sweeps: Sweeps::default(),
        })
    }
}
