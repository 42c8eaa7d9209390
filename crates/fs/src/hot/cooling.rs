//! Noticing that an inode is no longer hot. Its master cannot, because it sees none of the work.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use glockworks_cluster::{Deferral, Incarnation, Mode};
use glockworks_runtime::{Instant, now};

use crate::coherence::patient;
use crate::interface::InodeId;
use crate::node::Node;

const COOL_AFTER: Duration = Duration::from_secs(2);
/// An inode that is hardly used costs nothing as it is, and ending its deferral calls every node.
const COOL_AFTER_CALLS: u32 = 64;

/// A run of calls that were alike.
#[derive(Clone, Copy)]
struct Streak {
    since: Instant,
    calls: u32,
}

impl Streak {
    fn new() -> Self {
        Self { since: now(), calls: 0 }
    }

    /// True when the streak has become long enough, and then it starts again.
    fn advance(streak: &Cell<Self>, goes_on: bool) -> bool {
        let Self { since, calls } = streak.get();
        let is_long = goes_on && calls >= COOL_AFTER_CALLS && since.elapsed() >= COOL_AFTER;
        streak.set(if goes_on && !is_long {
            Self { since, calls: calls + 1 }
        } else {
            Self::new()
        });
        is_long
    }
}

pub(super) struct Activity {
    only_reads: Cell<Streak>,
    only_one_node: Cell<Streak>,
    last_caller: Cell<Option<Incarnation>>,
}

impl Activity {
    pub(super) fn new() -> Self {
        let streak = Cell::new(Streak::new());
        Self { only_reads: streak.clone(), only_one_node: streak, last_caller: Cell::default() }
    }

    /// For a change that needs the inode hosted, however few nodes use it.
    pub(super) fn note_shared_use(&self) {
        self.last_caller.set(None);
        self.only_reads.set(Streak::new());
    }

    /// Notes one call. True if caching would now serve better than hosting.
    pub(super) fn has_cooled(&self, caller: Incarnation, changes_inode: bool) -> bool {
        let same_caller = self.last_caller.replace(Some(caller)) == Some(caller);
        Streak::advance(&self.only_reads, !changes_inode)
            | Streak::advance(&self.only_one_node, same_caller)
    }
}

impl Node {
    pub(super) fn end_deferral(self: &Rc<Self>, inode: InodeId) {
        let node = Rc::clone(self);
        self.tasks.spawn(async move {
            let request = patient(Mode::Shared).with_deferral(Deferral::Cool);
            drop(node.acquire_inode(inode, request).await);
        });
    }
}
