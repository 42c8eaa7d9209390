//! What nodes tell and ask each other, apart from work for a host.

pub(crate) mod allowances;
mod closes;
mod directories;
pub(crate) mod messages;
pub(crate) mod orphans;
mod owners;
pub(crate) mod shared_cache;
mod unwalked;
pub(crate) mod watchers;

use std::rc::Rc;

use self::allowances::Treasury;
use self::directories::Listeners;
use self::shared_cache::SharedCache;
use self::unwalked::Unwalked;
use crate::coherence::Locks;
use crate::node::Node;

/// Tells other nodes of what no lock would recall.
pub(crate) struct Peers {
    pub(crate) node: Rc<Node>,
    pub(crate) locks: Rc<Locks>,
    listeners: Listeners,
    shared_cache: SharedCache,
    treasury: Treasury,
    pub(crate) unwalked: Unwalked,
}

impl Peers {
    pub(crate) fn new(locks: Rc<Locks>) -> Rc<Self> {
        Rc::new(Self {
            node: Rc::clone(&locks.node),
            locks,
            listeners: Default::default(),
            shared_cache: Default::default(),
            treasury: Default::default(),
            unwalked: Default::default(),
        })
    }
}
