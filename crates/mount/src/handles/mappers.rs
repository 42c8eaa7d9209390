//! Stopping the programs that share memory with a node whose stores to it may have been lost.
//!
//! LMDB, SQLite and tdb keep state in a mapping that they never sync. They trust it for as long as
//! anybody has a lock on its file, since on one machine only a crash that ends them all can undo a
//! store. So where a mapped file is locked, its writable mappers end with any node that was storing
//! to it. That happens before they get a page again, and before their locks keep a newcomer from
//! starting afresh.

use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

use glockworks_fs::interface::{InodeId, Loss, LossTally, Operations};
use glockworks_runtime::{Instant, now, sleep};
use tokio::sync::oneshot;

use super::OpenFiles;
use super::closes::Closes;
use crate::callers::call::Outcome;

/// A killed program's locks go within this time. Those that stay longer are somebody else's.
const LONGEST_EXIT: Duration = Duration::from_secs(2);
const EXIT_POLL: Duration = Duration::from_millis(5);

impl<F: Operations> OpenFiles<F> {
    /// Call in the same poll in which pages are handed out.
    pub(crate) fn may_mappers_go_on(&self, inode: InodeId) -> bool {
        let Some(outlived) = self.storers_outlived(inode) else { return true };
        let is_no_news = |it: LossTally| it.counts.of(Loss::DeadStorer) <= outlived;
        self.cx.filesystem.losses_at_hand(inode).is_some_and(is_no_news)
    }

    pub(crate) async fn judge_mappers(&self, inode: InodeId) -> Outcome {
        let dead = self.cx.filesystem.count_losses(inode).await?.counts.of(Loss::DeadStorer);
        let _alone = self.killing_mappers.lock().await;
        if self.storers_outlived(inode).is_none_or(|outlived| dead <= outlived) {
            return Ok(());
        }
        self.condemn_mappers(inode);
        self.kill_the_condemned().await;
        self.note_mappers_killed(inode, dead, now());
        Ok(())
    }

    /// Ends when the file's locks are no longer those of programs that must end.
    async fn outwait_doomed_mappers(&self, inode: InodeId) {
        while !self.may_mappers_go_on(inode) && !self.cx.closing.get() {
            if self.judge_mappers(inode).await.is_err() {
                // Their next fault tries again.
                return;
            }
        }
        let is_recent = |killed: Instant| killed.elapsed() < LONGEST_EXIT;
        while self.locked_mappers_killed_at(inode).is_some_and(is_recent) {
            sleep(EXIT_POLL).await;
        }
    }

    /// The review goes on if the result is dropped.
    fn review_mappers(self: &Rc<Self>, inode: InodeId) -> oneshot::Receiver<()> {
        let (session, (done, review)) = (Rc::clone(self), oneshot::channel());
        if self.storers_outlived(inode).is_some() {
            self.cx.parked.spawn(async move {
                session.outwait_doomed_mappers(inode).await;
                drop(done);
            });
        }
        review
    }

    pub async fn watch_over_mappers(self: &Rc<Self>, closes: &Closes) -> Infallible {
        let session = Rc::downgrade(self);
        closes.set_reviewer(Box::new(move |inode| {
            let session = session.upgrade()?;
            let review = session.review_mappers(inode);
            let (done, both) = oneshot::channel();
            Rc::clone(&session).cx.parked.spawn(async move {
                session.offer_turn(inode).await;
                let _has_ended = review.await;
                drop(done);
            });
            Some(both)
        }));
        loop {
            self.cx.filesystem.next_recovery().await;
            let open = self.handles.borrow().open_files();
            open.into_iter().for_each(|inode| drop(self.review_mappers(inode)));
        }
    }
}
