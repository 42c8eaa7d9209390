//! The ways to reach one mount's kernel and its callers, which every record of its caches shares.

use std::cell::Cell;
use std::rc::Rc;

use glockworks_fs::interface::InodeId;
use glockworks_fuse::abi;
use glockworks_fuse::generations::Generations;
use glockworks_fuse::handshake::Kernel;
use glockworks_machine::Machine;
use glockworks_supervisor::Link;

use super::own_calls::{Detours, OwnCalls};
use crate::callers::Callers;

/// It knows nothing of what the kernel has cached.
pub struct Gateway {
    pub machine: Rc<dyn Machine>,
    pub link: Link,
    pub kernel: Cell<Kernel>,
    pub root: Cell<InodeId>,
    /// The number of the mount's device, which is also that of its connection.
    pub device: Cell<u64>,
    pub generations: Generations,
    pub callers: Callers,
    pub own_calls: OwnCalls,
    pub(super) detours: Detours,
    /// On a hard mount, a call that is under way may have outwaited the disk. What it has been told
    /// must then not be forgotten for its age.
    pub may_have_old_calls: Cell<bool>,
    next_number: Cell<u64>,
}

impl Gateway {
    pub fn new(machine: Rc<dyn Machine>, link: Link) -> Rc<Self> {
        let (kernel, device, own_calls, detours, next_number) = Default::default();
        let callers = Callers::new(Rc::clone(&machine));
        let root = Cell::new(InodeId(abi::ROOT_NODE));
        Rc::new(Self {
            generations: machine.generations(),
            machine,
            link,
            kernel,
            root,
            device,
            callers,
            own_calls,
            detours,
            may_have_old_calls: Cell::new(false),
            next_number,
        })
    }

    pub fn node_of(&self, inode: InodeId) -> u64 {
        if inode == self.root.get() { abi::ROOT_NODE } else { inode.0 }
    }

    pub fn inode_of(&self, node: u64) -> InodeId {
        if node == abi::ROOT_NODE { self.root.get() } else { InodeId(node) }
    }

    /// Greater than all that came before.
    pub fn number(&self) -> u64 {
        self.next_number.replace(self.next_number.get() + 1)
    }

    /// Has the kernel ask again, and disregard the replies that are on their way, if it has the inode.
    pub fn expire_attributes(&self, inode: InodeId) {
        let _not_cached = self.machine.invalidate_attributes(self.node_of(inode));
    }
}
