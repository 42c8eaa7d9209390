//! A watcher's side of a size that it has been told, and that the file may never have.
//!
//! Whoever grows a file [tells its watchers first](super::proposals), and can then fail. The kernel
//! counts an append's position from that size, and no reply can mend it. So there is one rule:
//!
//! **An append lands short of a told size only if it overlaps another change of the file's size.**
//!
//! That is another append, a shrink, or the last change of a node that has died, which is under way
//! until its recovery. Positions are not promised then. Any other such append fails, and writes nothing.
//!
//! The sender keeps the rule, since what it has been told outlasts every host and every tenure.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use glockworks_cluster::Mode;
use glockworks_runtime::sleep;

use super::Hosts;
use super::sizes::Sizes;
use crate::coherence::InodeState;
use crate::interface::{Error, InodeId, Result, WriteAt};

/// For how long an append looks for a change that overlaps it. Looks are counted, not timed, since a
/// stall that holds one up holds those changes up too.
const LOOKS: u32 = 50;
const LOOK_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Default)]
struct Told {
    /// Since the file was opened here, or last shrank. It stays when it is taken back, since an append
    /// may have begun with it.
    greatest: Cell<u64>,
    shrinks: Cell<u64>,
}

impl InodeState {
    /// Call before the kernel is given the size.
    pub(crate) fn note_told(&self, size: u64) {
        self.notes.get::<Told>().greatest.update(|greatest| greatest.max(size));
    }

    /// For a node that will hear of no more shrinks.
    pub(crate) fn forget_told(&self) {
        self.notes.find::<Told>().inspect(|told| told.greatest.set(0));
    }

    /// The shrink does not return before the kernel has the true size.
    pub(crate) fn note_shrink(&self) {
        self.forget_told();
        self.notes.find::<Told>().inspect(|told| told.shrinks.update(|count| count + 1));
    }
}

impl Sizes {
    pub(crate) fn may_have_been_told(&self, inode: InodeId, size: u64) -> bool {
        self.told(inode).is_some_and(|told| (1..=told.greatest.get()).contains(&size))
    }

    fn told(&self, inode: InodeId) -> Option<Rc<Told>> {
        self.locks.inodes.get(inode)?.notes.find()
    }

    /// Changes whenever the file may have lost bytes that it had, or was about to have.
    fn undoings(&self, inode: InodeId) -> u64 {
        self.recoveries.get() + self.told(inode).map_or(0, |told| told.shrinks.get())
    }

    fn is_a_recovery_due(&self) -> bool {
        let view = self.node.member.view();
        view.dead().any(|(member, _)| !view.is_replayed(member))
    }
}

impl Hosts {
    /// Has `write` append, for a kernel that takes the file to end at `offset`. Call with no lock held.
    pub(crate) async fn append_from(
        self: &Rc<Self>,
        inode: InodeId,
        offset: u64,
        write: impl AsyncFn(WriteAt) -> Result<u64>,
    ) -> Result<u64> {
        let is_told = self.sizes.may_have_been_told(inode, offset);
        let mut at = if is_told { WriteAt::EndFrom(offset) } else { WriteAt::End };
        let undoings = self.sizes.undoings(inode);
        loop {
            match write(at).await {
                Err(Error::Misplaced) if at != WriteAt::End => at = WriteAt::End,
                outcome => return outcome,
            }
            if !Box::pin(self.finds_an_overlap(inode, offset, undoings)).await? {
                tracing::warn!(inode = inode.0, "refused an append that followed a failed write");
                // The caller's next try must begin at the true end.
                self.locks.upper.review_size(inode).await;
                return Err(Error::FalseEnd);
            }
        }
    }

    /// For an append that has just found the file to end short of `offset`.
    async fn finds_an_overlap(
        self: &Rc<Self>,
        inode: InodeId,
        offset: u64,
        undoings: u64,
    ) -> Result<bool> {
        let describe = async || self.describe(&*self.locks.lock(inode, Mode::Shared).await?).await;
        let is_undone = || self.sizes.undoings(inode) != undoings || self.sizes.is_a_recovery_due();
        let mut first = None;
        for _ in 0..LOOKS {
            if is_undone() {
                return Ok(true);
            }
            let size = self.node.call(describe).await?.size;
            if size >= offset || size != *first.get_or_insert(size) {
                return Ok(true);
            }
            sleep(LOOK_INTERVAL).await;
        }
        Ok(is_undone())
    }
}
