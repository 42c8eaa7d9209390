//! What nodes tell and ask each other, apart from work for a host.

pub(crate) mod allowances;
mod closes;
mod directories;
pub(crate) mod messages;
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
use crate::node::stands_on;

/// Tells other nodes of what no lock would recall.
pub(crate) struct Peers {
    locks: Rc<Locks>,
    listeners: Listeners,
    shared_cache: SharedCache,
    treasury: Treasury,
    pub(crate) unwalked: Unwalked,
}

stands_on!(Peers.locks: Locks);

impl Peers {
    pub(crate) fn new(locks: Rc<Locks>) -> Rc<Self> {
        let (listeners, shared_cache, treasury, unwalked) = Default::default();
        Rc::new(Self { locks, listeners, shared_cache, treasury, unwalked })
    }
}
