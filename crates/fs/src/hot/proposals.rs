//! A host tells a file's readers of a new size before it grows the file.
//!
//! So a change that fails for want of a reader has not happened, and one that has happened is within
//! every reader's size. Telling needs no commit, since a size that is told is no fact: a kernel must ask
//! for every byte below it, and its node shows only sizes that a host has described.
//!
//! - Whatever could show the old end waits for the outcome: a description, and a fill of the last page.
//! - A size that does not come true is taken back as a shrink is, under the inode's lock.
//! - A watcher that misses that learns it from its next description. See [`super::last_seen`].
//! - Until then, [no call goes by it](super::false_ends).

use std::rc::Rc;
use std::time::Duration;

use glockworks_cluster::{Deadline, Mode};
use glockworks_runtime::{now, sleep, timeout};

use super::{Hosts, Site};
use crate::coherence::InodeState;
use crate::interface::{Error, InodeId};
use crate::peers::messages::Message;
use crate::peers::watchers::{Watchers, Whom};
use crate::setback::Attempt;
use crate::signal::{Queue, Ticket};

/// Most changes that are given up are sent again within this time, and then make the size true.
const PATIENCE: Duration = Duration::from_millis(100);
/// A node that is leaving waits no longer for that. Only `FIONREAD` goes by a size that is left.
const LONGEST_FAREWELL: Duration = Duration::from_secs(4);

/// A size that a change is waiting to give its file. Drop it when the change has been made or given up.
pub(super) struct Proposal {
    hosts: Rc<Hosts>,
    inode: InodeId,
    watchers: Rc<Watchers>,
    size: u64,
    ticket: Option<Ticket>,
}

impl Proposal {
    pub(super) async fn tell_readers(&self) {
        self.hosts.sizes.tell_watchers(self.inode, &self.watchers, self.size, Whom::Readers).await;
    }
}

impl Drop for Proposal {
    fn drop(&mut self) {
        let (inode, size) = (self.inode, self.size);
        if self.watchers.has_seen(size) {
            return self.watchers.end_proposal(size);
        }
        let (this, watchers) = (Rc::clone(&self.hosts), Rc::clone(&self.watchers));
        let (ticket, duty) = (self.ticket.take(), this.sizes.taking_back.join());
        self.hosts.node.tasks.spawn(async move {
            let _duty = duty;
            // A size that is still on its way would uncover the zeros in a last page that went out now.
            this.sizes.tell_watchers(inode, &watchers, size, Whom::Readers).await;
            watchers.end_proposal(size);
            drop(ticket);
            // It may have relieved the last of a race.
            this.sizes.start_telling(inode, &watchers, watchers.greatest_size(), Whom::All);
            this.keep_taking_back(inode, &watchers, size).await;
        });
    }
}

/// The same for the holder of the exclusive lock, who tells every watcher.
pub(super) struct Told<'a> {
    hosts: &'a Rc<Hosts>,
    state: &'a InodeState,
    watchers: &'a Rc<Watchers>,
    unless_true: Option<u64>,
}

/// The sizes of one file that this node has told under its exclusive lock, and is taking back.
#[derive(Default)]
struct Retractions(Queue);

impl<'a> Told<'a> {
    pub(super) fn new(
        hosts: &'a Rc<Hosts>,
        state: &'a InodeState,
        watchers: &'a Rc<Watchers>,
        size: u64,
    ) -> Self {
        Self { hosts, state, watchers, unless_true: Some(size) }
    }

    pub(super) fn come_true(mut self) {
        self.unless_true = None;
    }
}

impl Drop for Told<'_> {
    fn drop(&mut self) {
        let Some(size) = self.unless_true else { return };
        let (this, watchers, inode) =
            (Rc::clone(self.hosts), Rc::clone(self.watchers), self.state.id);
        let duties =
            (this.sizes.taking_back.join(), self.state.notes.get::<Retractions>().0.join());
        self.hosts.node.tasks.spawn(async move {
            let _duties = duties;
            // A size that is still on its way would undo the taking back.
            this.sizes.tell_watchers(inode, &watchers, size, Whom::All).await;
            this.keep_taking_back(inode, &watchers, size).await;
        });
    }
}

impl Hosts {
    /// For an open. Nobody takes a dead host's size back from a node that did not have the file open.
    pub(crate) async fn was_told_a_false_size(
        self: &Rc<Self>,
        state: &InodeState,
    ) -> Attempt<bool> {
        let Some(deferred) = state.deferred().filter(|it| it.last_seen.is_in_doubt()) else {
            return Ok(false);
        };
        Box::pin(self.describe(state)).await?;
        Ok(deferred.last_seen.is_in_doubt())
    }

    /// For a node that is leaving, since no recovery will follow. Returns whether there was any size to take back.
    pub(crate) async fn finish_taking_back(&self) -> bool {
        let sizes = &self.sizes.taking_back;
        let had_any = !sizes.is_empty();
        let _or_it_is_time = timeout(LONGEST_FAREWELL, sizes.until_all_so_far_have_left()).await;
        had_any
    }

    /// For a write that has been refused. Call with no lock held.
    pub(crate) async fn outwait_retractions(&self, inode: InodeId) {
        if let Some(all) =
            self.locks.inodes.get(inode).and_then(|it| it.notes.find::<Retractions>())
        {
            let _they_go_on = Deadline::current().limit(all.0.until_all_so_far_have_left()).await;
        }
    }

    async fn keep_taking_back(self: &Rc<Self>, inode: InodeId, watchers: &Watchers, size: u64) {
        loop {
            sleep(PATIENCE).await;
            let take_back = async || self.take_size_back(inode, watchers, size).await;
            if !matches!(self.node.call_patiently(take_back).await, Err(Error::Unavailable(_))) {
                return;
            }
        }
    }

    async fn take_size_back(
        self: &Rc<Self>,
        inode: InodeId,
        watchers: &Watchers,
        size: u64,
    ) -> Attempt<()> {
        if self.describe(&*self.locks.lock(inode, Mode::Shared).await?).await?.size >= size {
            return Ok(());
        }
        // The end of the deferral makes those that have closed the file forget the size too.
        self.locks.lock_exactly(inode, Mode::Shared).await?.note_taken_back();
        let mut others = watchers.members();
        others.retain(|&it| it != self.node.member.incarnation());
        self.locks.upper.review_size(inode).await;
        self.sizes.announce_lower_size(inode, &others, Message::TakenBack).await
    }
}

impl Site<'_> {
    pub(super) fn propose(&self, size: u64) -> Proposal {
        let watchers = self.hosts.sizes.watchers(self.state);
        let ticket = Some(watchers.propose(size, now()));
        Proposal { hosts: Rc::clone(self.hosts), inode: self.inode(), watchers, size, ticket }
    }

    /// Ends when the file is known to reach `size`, or each change that is waiting now has had its outcome.
    pub(super) async fn outwait_proposals(&self, size: u64) {
        if self.deferred().is_some()
            && let Some(watchers) = self.hosts.sizes.known_watchers(self.state)
            && !watchers.has_seen(size)
        {
            watchers.proposals.until_all_so_far_have_left().await;
        }
    }

    /// Whether some watcher may have been told a size that the durable view lacks.
    pub(super) fn has_told_ahead(&self) -> bool {
        let watchers = self.hosts.sizes.known_watchers(self.state);
        watchers.is_some_and(|it| it.size_to_tell() > self.durable_size())
    }
}
