//! Keeping an append's file position from counting on a change that has failed.
//!
//! The kernel counts a position from its own size, and no reply can mend it. A failed change can make that
//! size false in two ways. Whoever grows a file [tells its watchers first](super::proposals), and may then
//! not grow it. And an append that this node has abandoned may land all the same. There is one rule for both:
//!
//! **An append lands away from such a size only if it overlaps another change of the file's size.**
//!
//! That is another append, a shrink, or the last change of a node that has died, which is under way
//! until this kernel has the size that its recovery left. Positions are not promised then. Any other such append fails, and writes nothing.
//!
//! The sender keeps the rule, since its kernel's size outlasts every host and every tenure.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use glockworks_cluster::{Deadline, Mode};
use glockworks_runtime::{Instant, now, sleep, sleep_until};

use super::Hosts;
use super::client::ANSWER_PATIENCE;
use super::sizes::Sizes;
use crate::coherence::InodeState;
use crate::interface::{Error, InodeId, Result, WriteAt};

/// For how long an append looks for a change that overlaps it. Looks are counted, not timed, since a
/// stall that holds one up holds those changes up too.
const LOOKS: u32 = 50;
/// Until it knows of a failure, the cause may be a truncate whose notice is held up by a bad link.
const LOOKS_FOR_A_CAUSE: u32 = 750;
const LOOK_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Default)]
struct Doubts {
    /// Since the file was opened here, or last shrank. It stays when it is taken back, since an append
    /// may have begun with it.
    greatest_told: Cell<u64>,
    /// Whether a size has been taken back since the last one was told.
    is_taken_back: Cell<bool>,
    shrinks: Cell<u64>,
    /// If this node's last append was abandoned, the time from which no host will take it.
    abandoned_until: Cell<Option<Instant>>,
}

impl InodeState {
    /// Call before the kernel is given the size.
    pub(crate) fn note_told(&self, size: u64) {
        let doubts = self.notes.get::<Doubts>();
        doubts.greatest_told.update(|greatest| greatest.max(size));
        doubts.is_taken_back.set(false);
    }

    pub(crate) fn note_taken_back(&self) {
        self.notes.find::<Doubts>().inspect(|it| it.is_taken_back.set(true));
    }

    /// For a node that will hear of no more shrinks.
    pub(crate) fn forget_told(&self) {
        self.notes.find::<Doubts>().inspect(|it| it.greatest_told.set(0));
    }

    pub(crate) fn note_abandoned_append(&self) {
        self.notes.get::<Doubts>().abandoned_until.set(Some(now() + ANSWER_PATIENCE));
    }

    /// Its receipt, or the end of the deferral, keeps all earlier ones out.
    pub(crate) fn note_answered_append(&self) {
        self.notes.find::<Doubts>().inspect(|it| it.abandoned_until.set(None));
    }

    /// For a truncate, or a recovery, which may have dropped a dead node's last appends. Either is
    /// followed by a review of the kernel's size, and no append is refused for coming before that.
    pub(crate) fn note_shrink(&self) {
        self.forget_told();
        self.notes.find::<Doubts>().inspect(|it| it.shrinks.update(|count| count + 1));
    }
}

impl Sizes {
    pub(crate) fn may_have_been_told(&self, inode: InodeId, size: u64) -> bool {
        self.doubts(inode).is_some_and(|it| (1..=it.greatest_told.get()).contains(&size))
    }

    fn doubts(&self, inode: InodeId) -> Option<Rc<Doubts>> {
        self.locks.inodes.get(inode)?.notes.find()
    }

    fn shrinks(&self, inode: InodeId) -> u64 {
        self.doubts(inode).map_or(0, |it| it.shrinks.get())
    }

    fn knows_of_a_failure(&self, inode: InodeId) -> bool {
        self.doubts(inode)
            .is_some_and(|it| it.is_taken_back.get() || it.abandoned_until.get().is_some())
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
        let abandoned_until = self.sizes.doubts(inode).and_then(|it| it.abandoned_until.get());
        let mut at = match abandoned_until {
            Some(_) => WriteAt::ExactEnd(offset),
            None if self.sizes.may_have_been_told(inode, offset) => WriteAt::EndFrom(offset),
            None => WriteAt::End,
        };
        let shrinks = self.sizes.shrinks(inode);
        loop {
            match write(at).await {
                Err(Error::Misplaced) if at != WriteAt::End => {}
                Ok(placed) => {
                    let is_astray = matches!(at, WriteAt::ExactEnd(end) if placed != end);
                    assert!(!is_astray, "an append for {offset} only has landed at {placed}");
                    return Ok(placed);
                }
                failure => return failure,
            }
            // Its landing must not pass for an overlap.
            if let Some(until) = abandoned_until {
                Deadline::current().limit(sleep_until(until)).await.or(Err(Error::FalseEnd))?;
            }
            let is_met = |size| size == offset || size > offset && abandoned_until.is_none();
            if !Box::pin(self.finds_an_overlap(inode, is_met, shrinks)).await? {
                tracing::warn!(inode = inode.0, "refused an append that followed a failed write");
                // The caller's next try must begin at the true end.
                self.locks.upper.review_size(inode).await;
                return Err(Error::FalseEnd);
            }
            at = WriteAt::End;
        }
    }

    /// For an append whose condition the file's size has just failed to meet.
    async fn finds_an_overlap(
        self: &Rc<Self>,
        inode: InodeId,
        is_met: impl Fn(u64) -> bool,
        shrinks: u64,
    ) -> Result<bool> {
        let describe = async || self.describe(&*self.locks.lock(inode, Mode::Shared).await?).await;
        let is_undone = || self.sizes.shrinks(inode) != shrinks || self.sizes.is_a_recovery_due();
        let mut first = None;
        let goes_on = |&look: &u32| look < LOOKS || !self.sizes.knows_of_a_failure(inode);
        for _ in (0..LOOKS_FOR_A_CAUSE).take_while(goes_on) {
            if is_undone() {
                return Ok(true);
            }
            let size = self.node.call(describe).await?.size;
            if is_met(size) || size != *first.get_or_insert(size) {
                return Ok(true);
            }
            sleep(LOOK_INTERVAL).await;
        }
        Ok(is_undone())
    }
}
