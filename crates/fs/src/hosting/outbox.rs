//! Written data on its way to a deferred inode's host, in order and in batches.
//!
//! The kernel writes a recalled mapping back one page at a time. Waiting for the host's commit
//! after each would make a demote as slow as the mapping is large.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use glockworks_runtime::sleep;
use tokio::sync::oneshot;

use super::{Answer, Deferred, Segment, Work};
use crate::data::pages_of;
use crate::interface::Error;
use crate::locking::InodeState;
use crate::node::Node;
use crate::setback::{Attempt, Setback};
use crate::signal::Signal;

const BATCH_BYTES: usize = 1 << 20;
const QUEUE_BYTES: usize = 4 << 20;
const RETRY_PAUSE: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct Outbox {
    queue: RefCell<VecDeque<(Segment, oneshot::Sender<Attempt<()>>)>>,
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

    fn next_batch(&self) -> (Vec<Segment>, Vec<oneshot::Sender<Attempt<()>>>) {
        let (mut queue, mut bytes) = (self.queue.borrow_mut(), 0);
        let fitting = queue.iter().take_while(|(segment, _)| {
            bytes += segment.data.len();
            bytes <= BATCH_BYTES
        });
        let count = fitting.count().max(1);
        queue.drain(..count).unzip()
    }
}

impl Node {
    /// Queues `segment`. If it comes from a mapping, a failure is left for the next sync.
    pub(crate) fn post(
        self: &Rc<Self>,
        state: &Rc<InodeState>,
        deferred: &Rc<Deferred>,
        segment: Segment,
    ) -> oneshot::Receiver<Attempt<()>> {
        let (outbox, (sender, outcome)) = (&deferred.outbox, oneshot::channel());
        deferred.guesses.spoil(pages_of(segment.offset, segment.data.len()));
        outbox.bytes.update(|bytes| bytes + segment.data.len());
        outbox.queue.borrow_mut().push_back((segment, sender));
        if outbox.posted.replace(outbox.posted.get() + 1) == outbox.delivered.get() {
            self.tasks.spawn(Rc::clone(self).deliver(Rc::clone(state), Rc::clone(deferred)));
        }
        outcome
    }

    async fn deliver(self: Rc<Self>, state: Rc<InodeState>, deferred: Rc<Deferred>) {
        let outbox = &deferred.outbox;
        while outbox.delivered.get() < outbox.posted.get() {
            let (segments, waiters) = outbox.next_batch();
            let bytes: usize = segments.iter().map(|segment| segment.data.len()).sum();
            let mapped_pages =
                |it: &Segment| (!it.may_grow).then(|| pages_of(it.offset, it.data.len()));
            let mapped = Vec::from_iter(segments.iter().map(mapped_pages));
            let work = Work::Write(segments);
            // Never gives up: the pages' locks must not move while a write to them is in doubt.
            let outcomes = loop {
                match self.perform_at_host(&state, &deferred, &work).await {
                    Ok(Answer::Written(outcomes)) => break outcomes,
                    Err(Setback::Failed(Error::Fenced)) => return,
                    Ok(_) | Err(_) => {
                        // Otherwise the first copy could arrive late, and undo newer writes.
                        self.end_doubt(state.id, &deferred).await;
                        sleep(RETRY_PAUSE).await;
                    }
                }
            };
            outbox.bytes.update(|queued| queued - bytes);
            outbox.delivered.update(|delivered| delivered + waiters.len() as u64);
            for ((waiter, outcome), mapped) in waiters.into_iter().zip(outcomes).zip(mapped) {
                if let Err(Err(Setback::Failed(error))) = waiter.send(outcome)
                    && let Some(pages) = mapped
                {
                    self.note_refused_pages(&state, pages);
                    self.refusals.note(state.id, error);
                }
            }
            outbox.progress.raise();
        }
    }
}
