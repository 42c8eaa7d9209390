//! Sharing a writer's finished files before their readers ask.
//!
//! Whoever makes a file keeps its lock, so each file's first reader waits for that node. When a farm
//! starts on a new library, that is thousands of callbacks to one thread. A lock that is shared in a
//! batch costs far less, and nobody waits for it. See journal/a-cold-start.md.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use glockworks_cluster::{Kind, Mode};
use glockworks_runtime::{Instant, now, yield_now};

use super::{InodeState, Locks};
use crate::interface::InodeId;
use crate::node::lock_of;
use crate::signal::Signal;

/// So many first readers within [`RUSH_WINDOW`] bring one batch.
const RUSH: u32 = 64;
const RUSH_WINDOW: Duration = Duration::from_secs(1);
const BATCH: usize = 32 * RUSH as usize;
const SHARED_IN_ONE_TURN: usize = 256;

#[derive(Default)]
pub(super) struct FirstReaders {
    since: Cell<Instant>,
    count: Cell<u32>,
    /// The last inode that was asked for in a rush.
    rush_at: Cell<Option<InodeId>>,
    rushed: Signal,
}

impl Locks {
    /// For the start of a demote from exclusive to shared.
    pub(crate) fn note_if_first_reader(&self, state: &InodeState) {
        if !state.only_here.get() || !self.member.is_called_back(lock_of(Kind::Inode, state.id)) {
            return;
        }
        let FirstReaders { since, count, rush_at, rushed } = &self.first_readers;
        if since.get().elapsed() > RUSH_WINDOW {
            since.set(now());
            count.set(0);
        }
        count.update(|count| count + 1);
        if count.get() % RUSH == 0 {
            rush_at.set(Some(state.id));
            rushed.raise();
        }
    }

    pub(crate) async fn share_ahead_of_readers(self: Rc<Self>) {
        let FirstReaders { rush_at, rushed, .. } = &self.first_readers;
        loop {
            rushed.until(|| rush_at.get().is_some()).await;
            let Some(wanted) = rush_at.take() else { continue };
            let mut finished = self.inodes.all();
            finished.retain(|it| {
                it.only_here.get() && it.mode() == Mode::Exclusive && it.opens.get() == 0
            });
            // A node's ids rise as it makes files, so these were made along with the one that is wanted.
            if finished.len() > BATCH {
                finished.select_nth_unstable_by_key(BATCH, |it| it.id.0.abs_diff(wanted.0));
                finished.truncate(BATCH);
            }
            for turn in finished.chunks(SHARED_IN_ONE_TURN) {
                turn.iter().for_each(|it| self.member.share(lock_of(Kind::Inode, it.id)));
                yield_now().await;
            }
        }
    }
}
