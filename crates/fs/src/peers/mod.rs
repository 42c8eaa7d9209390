//! What nodes tell and ask each other, apart from work for a host.

mod closes;
mod directories;
pub(crate) mod messages;
mod owners;
pub(crate) mod shared_cache;
pub(crate) mod watchers;

use std::rc::Rc;

use self::directories::Listeners;
use self::shared_cache::SharedCache;
use crate::coherence::Locks;
use crate::node::stands_on;

/// Tells other nodes of what no lock would recall.
pub(crate) struct Peers {
    locks: Rc<Locks>,
    listeners: Listeners,
    shared_cache: SharedCache,
    /// What the kernel must be told is left for this node's heir to answer.
    pub(crate) is_restarting: std::cell::Cell<bool>,
}

stands_on!(Peers.locks: Locks);

impl Peers {
    pub(crate) fn new(locks: Rc<Locks>) -> Rc<Self> {
        let (listeners, shared_cache, is_restarting) = Default::default();
        Rc::new(Self { locks, listeners, shared_cache, is_restarting })
    }
}
