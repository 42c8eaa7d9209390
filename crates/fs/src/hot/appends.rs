//! Joining the short appends that reach a host together, so that they cost it one transaction.
//!
//! The first to come *leads*: it waits for the group before it, takes all that have come meanwhile,
//! and writes their bytes ahead of its own. If anything is unusual, each is sent back to go alone.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use bytes::Bytes;
use glockworks_cluster::Incarnation;
use glockworks_runtime::{Instant, now, sleep_until, yield_now};
use tokio::sync::{Mutex, oneshot};

use super::{Answer, End, Serial, Work};
use crate::peers::watchers::Watchers;
use crate::volume::Storage;

/// A longer append gains little, and would be copied once more.
const LONGEST_JOINED: usize = 4096;
/// With that length, this keeps the whole within the size of the longest write.
const MOST_FOLLOWERS: usize = 255;
/// While a commit has taken this long, no group is written. Its calls may fail, and should then have
/// changed nothing.
const STALL: Duration = Duration::from_millis(100);

/// An append that is written by another's transaction.
pub(crate) struct Follower {
    pub(crate) caller: Incarnation,
    pub(crate) until: Instant,
    pub(crate) serial: Serial,
    pub(crate) data: Bytes,
    pub(crate) drop_privileges: bool,
    pub(super) placed: oneshot::Sender<Placed>,
}

/// A follower's answer, and the commit that must be durable before it is sent.
pub(super) type Placed = (Answer, u64);

pub(super) enum Part {
    Alone,
    /// It must call [`Gathering::gather`].
    Leader,
    /// Fails if the append must go alone after all.
    Follower(oneshot::Receiver<Placed>),
}

#[derive(Default)]
pub(super) struct Gathering {
    /// The leader's slot and its followers, while there is a leader.
    group: RefCell<Option<(u32, Vec<Follower>)>>,
    /// The oldest commit that an append may be waiting for, and since when.
    oldest_awaited: Cell<(u64, Instant)>,
}

impl Gathering {
    pub(super) fn join(&self, caller: Incarnation, until: Instant, work: &Work) -> Part {
        let &Work::Append {
            ref data,
            end: End::Anywhere | End::AtLeast(_),
            drop_privileges,
            serial: Some(serial),
        } = work
        else {
            return Part::Alone;
        };
        match &mut *self.group.borrow_mut() {
            _ if !(1..=LONGEST_JOINED).contains(&data.len()) => Part::Alone,
            // A slot has only one receipt. Its node sends a second append if it has given one up.
            Some((leader, followers))
                if followers.len() == MOST_FOLLOWERS
                    || *leader == serial.slot
                    || followers.iter().any(|it| it.serial.slot == serial.slot) =>
            {
                Part::Alone
            }
            Some((_, followers)) => {
                let ((placed, offset), data) = (oneshot::channel(), data.clone());
                followers.push(Follower { caller, until, serial, data, drop_privileges, placed });
                Part::Follower(offset)
            }
            none => {
                *none = Some((serial.slot, Vec::new()));
                Part::Leader
            }
        }
    }

    pub(super) fn has_leader(&self) -> bool {
        self.group.borrow().is_some()
    }

    pub(super) fn note_wait(&self, commit: u64, storage: &Storage) {
        if storage.is_durable(self.oldest_awaited.get().0) {
            self.oldest_awaited.set((commit, now()));
        }
    }

    /// `appending` is held by whoever is writing at the log's end.
    pub(super) async fn gather(
        &self,
        storage: &Storage,
        appending: &Mutex<()>,
        watchers: &Watchers,
    ) -> Vec<Follower> {
        yield_now().await;
        let (commit, since) = self.oldest_awaited.get();
        if !storage.is_durable(commit) && since.elapsed() >= STALL {
            let _fenced = storage.commit_through(commit).await;
        }
        // One group that goes on growing costs less than a queue of them.
        drop(appending.lock().await);
        if let Some(due) = watchers.end_of_pause().filter(|&due| due > now()) {
            sleep_until(due).await;
        }
        self.group.take().unwrap_or_default().1
    }
}

/// Each follower's offset, from the last to the first, if their leader's bytes are at `offset`.
pub(crate) fn offsets_before(offset: u64, followers: &[Follower]) -> impl Iterator<Item = u64> {
    followers.iter().rev().scan(offset, |offset, follower| {
        *offset -= follower.data.len() as u64;
        Some(*offset)
    })
}
