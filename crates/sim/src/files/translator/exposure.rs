//! Which changes a fencing could have lost, and so which syncs may fail after it.
//!
//! This goes by the calls alone, and not by what the node says that it has lost.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use glockworks_fs::interface::InodeId;

use crate::files::call::{Answer, Call};
use crate::world::world;

/// A change that meets no fault is durable after this long, unless it is a store to a mapping.
const UNSYNCED_LIFE: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Changed {
    Inode(InodeId),
    Mapping(InodeId),
    /// A removal or a rename does not say which inodes it has changed, besides its directories.
    AnyInode,
}

/// The changes that were made through one kernel, which outlives its node's incarnations.
#[derive(Default)]
pub struct Exposure {
    /// With the time of the latest change.
    unsynced: RefCell<BTreeMap<Changed, Duration>>,
    maybe_lost: RefCell<BTreeSet<Changed>>,
    /// The inodes whose sync has failed since the last fencing.
    told: RefCell<BTreeSet<InodeId>>,
}

impl Exposure {
    /// Call before a change as well as after it, since a fencing can come in between.
    pub(super) fn note_change(&self, call: &Call, answer: Option<&Answer>) {
        let subject = match (call, answer) {
            (&(Call::Store(inode, ..) | Call::Increment(inode, _)), _) => {
                Some(Changed::Mapping(inode))
            }
            (Call::Create { .. }, Some(Answer::Status(made))) => Some(Changed::Inode(made.inode)),
            (Call::Unlink(_) | Call::RemoveDirectory(_) | Call::Rename(..), _) => {
                Some(Changed::AnyInode)
            }
            _ => call.inode().map(Changed::Inode),
        };
        let directories = call.names().into_iter().map(|at| Changed::Inode(at.directory));
        let now = world().now();
        self.unsynced.borrow_mut().extend(directories.chain(subject).map(|it| (it, now)));
    }

    pub(super) fn note_sync(&self, inode: InodeId, began: Duration) {
        let covered = [Changed::Inode(inode), Changed::Mapping(inode)];
        self.unsynced.borrow_mut().retain(|what, at| *at >= began || !covered.contains(what));
    }

    pub fn note_fencing(&self, trouble_began: Duration) {
        let is_exposed = |(what, at): &(Changed, Duration)| {
            matches!(what, Changed::Mapping(_)) || *at + UNSYNCED_LIFE >= trouble_began
        };
        let exposed = self.unsynced.take().into_iter().filter(is_exposed);
        self.maybe_lost.borrow_mut().extend(exposed.map(|(what, _)| what));
        self.told.take();
    }

    /// Whether this sync may be the one that reports a loss.
    pub(super) fn excuses_sync(&self, inode: InodeId, is_of_whole_mount: bool) -> bool {
        let maybe_lost = self.maybe_lost.borrow();
        let own = [Changed::Inode(inode), Changed::Mapping(inode), Changed::AnyInode];
        maybe_lost.iter().any(|what| is_of_whole_mount || own.contains(what))
            && self.told.borrow_mut().insert(inode)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::world::{self, Detail};

    #[test]
    fn only_a_change_that_was_young_and_unsynced_excuses_a_sync_and_only_once() {
        world::run(0, String::new(), Detail::OnFailure, async {
            let (exposure, world) = (Exposure::default(), world());
            let [old, mapped, synced, young, untouched] = [1, 2, 3, 4, 5].map(InodeId);
            exposure.note_change(&Call::Truncate(old, 0), None);
            exposure.note_change(&Call::Increment(mapped, 0), None);
            world.sleep(2 * UNSYNCED_LIFE).await;
            exposure.note_change(&Call::Truncate(synced, 0), None);
            exposure.note_change(&Call::Truncate(young, 0), None);
            world.sleep(Duration::from_secs(1)).await;
            exposure.note_sync(synced, world.now());
            assert!(!exposure.excuses_sync(young, false), "there has been no fencing");
            exposure.note_fencing(world.now());
            let excused = [old, mapped, synced, young, untouched, young]
                .map(|inode| exposure.excuses_sync(inode, false));
            assert_eq!(excused, [false, true, false, true, false, false]);
        });
    }
}
