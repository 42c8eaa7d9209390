//! Written data on its way to a deferred inode's host, in order and in batches.
//!
//! The kernel writes a recalled mapping back one page at a time. Waiting for the host's commit
//! after each would make a demote as slow as the mapping is large.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use glockworks_cluster::{Deadline, Kind, LockError, Mode};
use glockworks_format::Inode;
use glockworks_runtime::sleep;
use tokio::sync::oneshot;

use super::{Answer, Deferred, Hosts, Work};
use crate::coherence::InodeState;
use crate::interface::{Error, InodeId};
use crate::node::lock_of;
use crate::setback::{Attempt, Setback};
use crate::signal::Signal;
use crate::volume::contents::{Segment, write_only_over_data, write_segment};
use crate::volume::file::pages_of;

const BATCH_BYTES: usize = 1 << 20;
const QUEUE_BYTES: usize = 4 << 20;
const RETRY_PAUSE: Duration = Duration::from_millis(100);

struct Posted {
    segment: Segment,
    waiter: oneshot::Sender<Attempt<()>>,
    /// That of the call which waits for it. A page that is written back has none.
    deadline: Option<Deadline>,
}

#[derive(Default)]
pub(crate) struct Outbox {
    queue: RefCell<VecDeque<Posted>>,
    bytes: Cell<usize>,
    posted: Cell<u64>,
    delivered: Cell<u64>,
    progress: Signal,
}

impl Outbox {
    /// Ends when all that has been posted so far is durable at the host.
    pub(crate) async fn drain(&self) {
        let posted = self.posted.get();
        self.progress.until(|| self.delivered.get() >= posted).await;
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.delivered.get() == self.posted.get()
    }

    pub(crate) async fn has_room(&self) {
        self.progress.until(|| self.bytes.get() < QUEUE_BYTES).await;
    }

    fn next_batch(&self) -> Vec<Posted> {
        let (mut queue, mut bytes) = (self.queue.borrow_mut(), 0);
        let fitting = queue.iter().take_while(|Posted { segment, .. }| {
            bytes += segment.data.len();
            bytes <= BATCH_BYTES
        });
        let count = fitting.count().max(1);
        queue.drain(..count).collect()
    }
}

impl Hosts {
    /// Queues `segment`. If it comes from a mapping, a failure is left for the next sync.
    pub(crate) fn post(
        self: &Rc<Self>,
        state: &Rc<InodeState>,
        deferred: &Rc<Deferred>,
        segment: Segment,
        deadline: Option<Deadline>,
    ) -> oneshot::Receiver<Attempt<()>> {
        let (outbox, (waiter, outcome)) = (&deferred.outbox, oneshot::channel());
        deferred.guesses.spoil(pages_of(segment.offset, segment.data.len()));
        outbox.bytes.update(|bytes| bytes + segment.data.len());
        outbox.queue.borrow_mut().push_back(Posted { segment, waiter, deadline });
        if outbox.posted.replace(outbox.posted.get() + 1) == outbox.delivered.get() {
            self.node.tasks.spawn(Rc::clone(self).deliver(Rc::clone(state), Rc::clone(deferred)));
        }
        outcome
    }

    async fn deliver(self: Rc<Self>, state: Rc<InodeState>, deferred: Rc<Deferred>) {
        let outbox = &deferred.outbox;
        while outbox.delivered.get() < outbox.posted.get() {
            let mut batch = outbox.next_batch();
            let bytes: usize = batch.iter().map(|it| it.segment.data.len()).sum();
            let count = batch.len() as u64;
            // Never gives up: the pages' locks must not move while a write to them is in doubt.
            let outcomes = loop {
                batch.retain(|it| it.deadline.is_none() || !it.waiter.is_closed());
                match self.send_batch(&state, &deferred, &mut batch).await {
                    Some(Ok(Answer::Written(outcomes, turn))) => {
                        turn.inspect(|&turn| self.note_turn(&state, turn));
                        break outcomes;
                    }
                    Some(Err(Setback::Failed(Error::Fenced))) => return,
                    _ => {
                        // Otherwise the first copy could arrive late, and undo newer writes.
                        self.end_doubt(state.id, &deferred).await;
                        sleep(RETRY_PAUSE).await;
                    }
                }
            };
            outbox.bytes.update(|queued| queued - bytes);
            outbox.delivered.update(|delivered| delivered + count);
            for (Posted { segment, waiter, .. }, outcome) in batch.into_iter().zip(outcomes) {
                // A page that is refused leaves its block lent.
                if outcome.is_ok() && !segment.may_grow {
                    let pages = pages_of(segment.offset, segment.data.len());
                    self.note_room_used(state.id, &pages, true);
                }
                if let Err(Err(Setback::Failed(error))) = waiter.send(outcome)
                    && !segment.may_grow
                {
                    self.locks
                        .note_refused_pages(&state, pages_of(segment.offset, segment.data.len()));
                    self.note_refusal(state.id, error);
                }
            }
            outbox.progress.raise();
        }
    }

    /// `None` as soon as one of its calls has failed, whose write must go no further.
    async fn send_batch(
        self: &Rc<Self>,
        state: &InodeState,
        deferred: &Deferred,
        batch: &mut [Posted],
    ) -> Option<Attempt<Answer>> {
        let work = Work::Write(batch.iter().map(|it| it.segment.clone()).collect());
        let first = batch.iter().filter_map(|it| it.deadline.clone()).min_by_key(Deadline::end);
        let sent = pin!(self.perform_at_host(state, deferred, &work));
        let sent = match first {
            Some(deadline) => deadline.governs(sent).left_future(),
            None => sent.right_future(),
        };
        let has_failed = poll_fn(|context| {
            let mut calls = batch.iter_mut().filter(|it| it.deadline.is_some());
            let has_failed = calls.any(|it| it.waiter.poll_closed(context).is_ready());
            if has_failed { Poll::Ready(()) } else { Poll::Pending }
        });
        tokio::select! {
            biased;
            () = has_failed => None,
            outcome = sent => Some(outcome),
        }
    }

    /// Takes no holder, since a demote may be waiting for it. The demote waits for its recall, and
    /// that for this, so the lock stays.
    pub(crate) async fn write_back(
        self: &Rc<Self>,
        inode: InodeId,
        offset: u64,
        data: Bytes,
    ) -> Attempt<()> {
        let segment =
            Segment { offset, data, may_grow: false, last_page: None, drop_privileges: false };
        self.node.member.note_progress(lock_of(Kind::Inode, inode), offset);
        self.locks.recalls.page_came_down(inode, offset);
        let _hindrance = self.locks.recalls.hinder((inode, self.node.next_number()));
        let state = self.locks.inodes.get(inode);
        match state.as_ref().map(|state| (state, state.mode(), state.deferred())) {
            Some((state, _, Some(deferred))) => {
                deferred.outbox.has_room().await;
                drop(self.post(state, &deferred, segment, None));
                Ok(())
            }
            Some((state, Mode::Exclusive, _)) => {
                let written = self.write_when_room_can_be_locked(inode, &segment).await;
                let pages = pages_of(offset, segment.data.len());
                self.locks.recent_pages.note_write_back(inode, &pages);
                if let Err(Setback::Failed(error)) = &written {
                    self.record_loss(inode, error.into());
                    self.locks.note_refused_pages(state, pages);
                } else {
                    self.note_room_used(inode, &pages, false);
                }
                written
            }
            _ => {
                tracing::error!(inode = inode.0, offset, "refused a page written without its lock");
                Err(Error::Unavailable("a page was written back without its lock".into()).into())
            }
        }
    }

    /// A lock that somebody has waited for in vain times out at once, until it moves. That spares a
    /// program the wait, but dirty pages would be lost.
    async fn write_when_room_can_be_locked(
        self: &Rc<Self>,
        inode: InodeId,
        segment: &Segment,
    ) -> Attempt<()> {
        let mut excuse = None;
        loop {
            match self.node.transact(|change| write_segment(change, inode, segment)).await {
                Err(Setback::Failed(error)) if error == LockError::TimedOut.into() => {
                    excuse.get_or_insert_with(|| self.node.member.begin_long_job());
                    sleep(RETRY_PAUSE).await;
                }
                Err(Setback::Failed(error)) if segment.may_fit_in_part(&error) => {
                    let write =
                        self.node.transact(|change| write_only_over_data(change, inode, segment));
                    let _is_reported_as_lost_anyway = Box::pin(write).await;
                    return Err(error.into());
                }
                written => return written,
            }
        }
    }

    pub(super) fn note_turn(&self, state: &InodeState, turn: u64) {
        state.own_turn.set(Inode::is_turn_of(turn, self.node.member.slot()).then_some(turn));
    }
}
