//! What nodes tell and ask each other, apart from work for a host.

mod closes;
mod directories;
pub(crate) mod messages;
mod owners;
pub(crate) mod watchers;

use std::rc::Rc;

use self::directories::Listeners;
use crate::coherence::Locks;
use crate::node::stands_on;

/// Tells other nodes of what no lock would recall.
pub(crate) struct Peers {
    locks: Rc<Locks>,
    listeners: Listeners,
}

stands_on!(Peers.locks: Locks);

impl Peers {
    pub(crate) fn new(locks: Rc<Locks>) -> Rc<Self> {
        Rc::new(Self { locks, listeners: Default::default() })
    }
}
