//! Noticing that an inode is no longer hot. Its master cannot, because it sees none of the work.

use std::cell::Cell;
use std::rc::Rc;

use glockworks_cluster::rivalry::{HOT_WINDOW, Rivalry, Use};
use glockworks_cluster::{Deferral, Incarnation, Mode};
use glockworks_runtime::{Instant, now};

use super::Hosts;
use crate::interface::InodeId;
use crate::node::patient;

/// An inode that is hardly used costs nothing as it is, and ending its deferral calls every node.
const COOL_AFTER_CALLS: u32 = 64;

pub(super) struct Activity {
    rivalry: Cell<Rivalry>,
    /// When a call last had a rival, and how many have followed.
    calm: Cell<(Instant, u32)>,
}

impl Activity {
    pub(super) fn new() -> Self {
        Self { rivalry: Cell::default(), calm: Cell::new((now(), 0)) }
    }

    /// For a change that needs the inode hosted, however few nodes use it.
    pub(super) fn note_shared_use(&self) {
        self.calm.set((now(), 0));
    }

    /// Notes one call. True if caching would now serve better than hosting.
    pub(super) fn has_cooled(&self, caller: Incarnation, kind: Use) -> bool {
        let (mut rivalry, (since, calls)) = (self.rivalry.get(), self.calm.get());
        let has_a_rival = rivalry.note(caller, kind);
        self.rivalry.set(rivalry);
        let has_cooled = !has_a_rival && calls >= COOL_AFTER_CALLS && since.elapsed() >= HOT_WINDOW;
        self.calm.set(if has_a_rival || has_cooled { (now(), 0) } else { (since, calls + 1) });
        has_cooled
    }
}

impl Hosts {
    pub(super) fn end_deferral(self: &Rc<Self>, inode: InodeId) {
        let node = Rc::clone(self);
        self.tasks.spawn(async move {
            let request = patient(Mode::Shared).with_deferral(Deferral::Cool);
            drop(node.acquire_inode(inode, request).await);
        });
    }
}
