//! The calls themselves. Each takes its locks, and then works here or at a hot inode's host.

pub(crate) mod access_lists;
pub(crate) mod attributes;
mod checks;
pub(crate) mod data;
mod durability;
pub(crate) mod names;
pub(crate) mod quotas;
pub(crate) mod reaper;
mod sweeps;

use std::rc::Rc;
use std::time::Duration;

use self::sweeps::Sweeps;
use crate::hot::Hosts;
use crate::node::stands_on;

/// A mere guess must not keep a directory's lock for long, nor get as far as replacing its host.
const GUESS_PATIENCE: Duration = Duration::from_millis(90);

/// The calls on any inode, and the checks that all calls share.
pub(crate) struct Calls {
    pub(crate) hosts: Rc<Hosts>,
    sweeps: Sweeps,
}

stands_on!(Calls.hosts: Hosts);

impl Calls {
    pub(crate) fn new(hosts: Rc<Hosts>) -> Rc<Self> {
        Rc::new(Self { hosts, sweeps: Sweeps::default() })
    }
}
