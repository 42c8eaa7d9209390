//! A rename between two hot directories, done by the host of one of them.
//!
//! One transaction must cover both, so that host becomes the other's too, and stays so. A farm that
//! keeps moving files between a few directories thus comes to have one host for them all, and no
//! lock moves any more. A node's own directory joins them once the host has made it hot.

use std::time::Duration;

use glockworks_cluster::Mode;
use glockworks_runtime::timeout;

use super::entries::rename_once;
use super::{Answer, Move, Site};
use crate::interface::InodeId;
use crate::setback::Attempt;
use crate::volume::{Owner, Transaction, View, entries};

/// The sender holds locks while this node waits for one, in no order. So it must soon give up.
const PATIENCE: Duration = Duration::from_millis(700);
/// Host locks are taken in order, so this need only end before the sender stops waiting for an answer.
const HOST_PATIENCE: Duration = Duration::from_millis(2800);

impl Site<'_> {
    /// Takes a directory's lock for a moment. When its user takes it back, that will make it hot.
    pub(super) async fn attract(&self, directory: InodeId) -> Attempt<Answer> {
        self.leave();
        drop(timeout(PATIENCE, self.hosts.locks.lock(directory, Mode::Exclusive)).await);
        Ok(Answer::Done)
    }

    pub(super) async fn move_name(&self, work: &Move) -> Attempt<Answer> {
        let Move { from, to, child, replaced } = work;
        let (from, to) = ((from.0, &*from.1), (to.0, &*to.1));
        let is_source = self.inode() == from.0;
        let ((here, name), other) = if is_source { (from, to.0) } else { (to, from.0) };
        // An earlier host may have done it, and then this one must not decline.
        let find = |reading: &mut Transaction| entries::find(reading, here, name);
        if (self.inspect(View::Current, find).await? == Some(*child)) != is_source {
            return Ok(Answer::Done);
        }
        let has_taken_over = self.leave();
        let take_both = async {
            let held = timeout(PATIENCE, self.hosts.locks.lock(other, Mode::Exclusive))
                .await
                .ok()?
                .ok()?;
            // Under any other mode, this node's kernel may have the names cached.
            let deferred = held.deferred()?;
            // Two hosts that each gave up their own directory for the other's would swap for ever.
            // So the lower is kept, which is the order in which all callers take host locks.
            self.stay().ok()?;
            if other < here {
                self.leave();
            }
            let pass = self.hosts.become_host(other, &deferred).await.ok()?;
            self.stay().ok()?;
            Some((held, deferred, pass))
        };
        let Ok(Some((_held, deferred, pass))) = timeout(HOST_PATIENCE, take_both).await else {
            // A sender that is declined takes both directories for itself, which upsets all other
            // moves. So it is sent on to the next host, unless it has given up on hosts already.
            self.leave();
            if !has_taken_over {
                self.enter()?;
            }
            return Ok(Answer::Declined);
        };
        let rename = |at: &mut Transaction| rename_once(at, from, to, *child, *replaced);
        let outcome = self.transact(rename).await;
        drop(pass);
        self.leave();
        self.hosts.node.storage.commit(Owner::Inode(other)).await?;
        if matches!(outcome, Ok(Answer::Done)) {
            deferred.activity.note_shared_use();
        }
        outcome
    }
}
