//! Keeping an append's file position from counting on a change that has failed.
//!
//! The kernel counts a position from its own size, and no reply can mend it. A failed change can make that
//! size false in two ways. Whoever grows a file [tells its watchers first](super::proposals), and may then
//! not grow it. And a write that has failed on this node may land all the same. There is one rule for both:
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
use crate::setback::Attempt;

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
    /// No write that has failed here, and is over, reaches beyond this. A smaller size may lack one.
    failed_up_to: Cell<u64>,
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
        if let Some(doubts) = self.notes.find::<Doubts>() {
            doubts.greatest_told.set(0);
            doubts.failed_up_to.set(0);
        }
    }

    /// Its receipt, or the end of the deferral, keeps all earlier ones out.
    pub(crate) fn note_answered_append(&self) {
        if let Some(doubts) = self.notes.find::<Doubts>() {
            doubts.abandoned_until.set(None);
            doubts.failed_up_to.set(0);
        }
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
        self.doubts(inode).is_some_and(|it| {
            it.is_taken_back.get()
                || it.abandoned_until.get().is_some()
                || it.failed_up_to.get() > 0
        })
    }

    fn is_a_recovery_due(&self) -> bool {
        let view = self.node.member.view();
        view.dead().any(|(member, _)| !view.is_replayed(member))
    }
}

impl Hosts {
    /// Every size is in doubt until no host would take it. The file's end then bounds the doubt.
    pub(crate) fn note_abandoned_append(self: &Rc<Self>, state: &InodeState) {
        let (this, inode, until) = (Rc::clone(self), state.id, now() + ANSWER_PATIENCE);
        let doubts = state.notes.get::<Doubts>();
        doubts.abandoned_until.set(Some(until));
        self.node.tasks.spawn(async move {
            this.locks.upper.review_size(inode).await;
            sleep_until(until).await;
            let stands = || doubts.abandoned_until.get() == Some(until);
            while stands() {
                match this.node.call_patiently(async || this.size_now(inode).await).await {
                    Ok(size) if stands() => {
                        doubts.abandoned_until.set(None);
                        this.note_unanswered_growth(inode, size);
                    }
                    Err(Error::Unavailable(_)) => sleep(ANSWER_PATIENCE).await,
                    _ => return,
                }
            }
        });
    }

    pub(crate) fn note_unanswered_growth(&self, inode: InodeId, end: u64) {
        if let Some(state) = self.locks.inodes.get(inode) {
            state.notes.get::<Doubts>().failed_up_to.update(|known| known.max(end));
        }
        let upper = Rc::clone(&self.locks.upper);
        self.node.tasks.spawn(async move { upper.review_size(inode).await });
    }

    async fn size_now(self: &Rc<Self>, inode: InodeId) -> Attempt<u64> {
        Ok(self.describe(&*self.locks.lock(inode, Mode::Shared).await?).await?.size)
    }

    /// Has `write` append, for a kernel that takes the file to end at `offset`. Call with no lock held.
    pub(crate) async fn append_from(
        self: &Rc<Self>,
        inode: InodeId,
        offset: u64,
        write: impl AsyncFn(WriteAt) -> Result<u64>,
    ) -> Result<u64> {
        let abandoned_until = self.sizes.doubts(inode).and_then(|it| it.abandoned_until.get());
        let may_lack_a_write = abandoned_until.is_some()
            || self.sizes.doubts(inode).is_some_and(|it| offset < it.failed_up_to.get());
        let mut at = match may_lack_a_write {
            true => WriteAt::ExactEnd(offset),
            false if self.sizes.may_have_been_told(inode, offset) => WriteAt::EndFrom(offset),
            false => WriteAt::End,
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
            let is_met = |size| size == offset || size > offset && !may_lack_a_write;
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
        let is_undone = || self.sizes.shrinks(inode) != shrinks || self.sizes.is_a_recovery_due();
        let mut first = None;
        let goes_on = |&look: &u32| look < LOOKS || !self.sizes.knows_of_a_failure(inode);
        for _ in (0..LOOKS_FOR_A_CAUSE).take_while(goes_on) {
            if is_undone() {
                return Ok(true);
            }
            let size = self.node.call(async || self.size_now(inode).await).await?;
            if is_met(size) || size != *first.get_or_insert(size) {
                return Ok(true);
            }
            sleep(LOOK_INTERVAL).await;
        }
        Ok(is_undone())
    }
}
