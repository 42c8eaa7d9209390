//! How long the kernel may keep a name.
//!
//! While a local call waits in a directory, its names can be recalled only by waiting out their
//! time, and other calls may have to wait too. So in a directory that other nodes may soon want,
//! that time grows with how long they have left it alone. One that this node has only read, and has
//! not lost lately, is taken to be part of a library.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use glockworks_cluster::Kind;
use glockworks_runtime::{Instant, now, sleep, wall_clock};
use rustc_hash::{FxHashMap, FxHashSet};

use super::{InodeState, Locks};
use crate::interface::{Cacheable, InodeId, LONG_TIMEOUT};
use crate::node::lock_of;

/// A directory that has not changed for this long is unlikely to be wanted by a writer.
const QUIET: Duration = Duration::from_secs(10);
/// The kernel rounds even the least timeout up to several handoffs' worth. So a directory that was
/// lately taken away must be left alone for this long before its names get any.
const PROBATION: Duration = Duration::from_millis(100);
/// Lets a directory that was made here have names cached from the start.
const HEAD_START: Duration = Duration::from_millis(40);

/// When other nodes last took each directory from this one. A directory's own time of change
/// cannot tell that: it was stamped by another node's clock, and may have been set to anything.
#[derive(Default)]
pub(crate) struct LostDirectories {
    times: RefCell<FxHashMap<InodeId, Instant>>,
    next_sweep: Cell<Instant>,
    /// Those that are lost again and again. They get no long timeouts, and so can have waivers.
    waived: RefCell<FxHashSet<InodeId>>,
}

impl LostDirectories {
    fn note(&self, directory: InodeId) {
        let mut times = self.times.borrow_mut();
        if now() >= self.next_sweep.get() {
            times.retain(|_, lost| lost.elapsed() < QUIET);
            self.next_sweep.set(now() + QUIET);
        }
        times.insert(directory, now());
    }

    pub(super) fn is_waived(&self, directory: InodeId) -> bool {
        self.waived.borrow().contains(&directory)
    }

    fn was_lost_lately(&self, directory: InodeId) -> bool {
        self.times.borrow().get(&directory).is_some_and(|lost| lost.elapsed() < QUIET)
    }
}

impl Locks {
    /// For a name that was read just now under the directory's lock.
    pub(crate) fn cacheable_name<T>(&self, directory: &InodeState, value: T) -> Cacheable<T> {
        directory.searched.set(true);
        let mut answer = self.cacheable(directory, value);
        let undisturbed = || directory.undisturbed_since.get().elapsed();
        let age =
            || (wall_clock().as_secs() as i64).saturating_sub(directory.modified_seconds.get());
        let earned = if answer.keep_for.is_zero() || self.is_wanted_elsewhere(directory) {
            Duration::ZERO
        } else if self.lost_directories.was_lost_lately(directory.id) {
            undisturbed().saturating_sub(PROBATION) / 8
        } else if answer.keep_for == LONG_TIMEOUT || age() >= QUIET.as_secs() as i64 {
            return answer;
        } else if directory.only_here.get() {
            (undisturbed() + HEAD_START) / 2
        } else {
            undisturbed() / 2
        };
        answer.keep_for = answer.keep_for.min(earned);
        answer
    }

    /// For the end of a demote that keeps nothing.
    pub(crate) fn note_if_directory_is_lost(self: &Rc<Self>, state: &InodeState) {
        if state.searched.take() && self.is_wanted_elsewhere(state) {
            let lost = &self.lost_directories;
            if lost.was_lost_lately(state.id)
                && self.node.member.may_be_fenced_in_stages()
                && lost.waived.borrow_mut().insert(state.id)
            {
                drop(self.waive(state.id));
                self.node.tasks.spawn(Rc::clone(self).end_waiver_when_quiet(state.id));
            }
            lost.note(state.id);
        }
    }

    async fn end_waiver_when_quiet(self: Rc<Self>, directory: InodeId) {
        let lost = &self.lost_directories;
        while lost.was_lost_lately(directory) || self.retract_waiver(directory).await.is_err() {
            sleep(QUIET / 4).await;
        }
        self.release_waiver(directory).await;
        lost.waived.borrow_mut().remove(&directory);
    }

    fn is_wanted_elsewhere(&self, state: &InodeState) -> bool {
        self.node.member.is_called_back(lock_of(Kind::Inode, state.id))
    }
}
