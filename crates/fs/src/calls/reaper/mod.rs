//! Frees what was deleted, in the background, from the lists in a slot's inode.
//!
//! An *orphan* is an inode that may have no name left. Once it has none and is open nowhere, its
//! blocks are cut out, as by a truncate, and the inode itself becomes a *pending inode* ([`orphans`]).
//! What is cut out of a file becomes *pending frees*: at once if it is little, and otherwise bit by bit
//! ([`offcuts`]). Those are then cleared in their groups' bitmaps ([`pending`]). Each step is a
//! transaction, so whoever has the slot next can go on, or the [`caretaker`] if nobody has.

mod caretaker;
mod census;
mod discards;
mod forecast;
mod offcuts;
mod orphans;
mod pending;
mod sweep;

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join3;
use glockworks_format::BLOCK_BYTES;
use glockworks_runtime::{now, sleep, timeout};

use self::census::{Census, StillNodes};
use self::orphans::OrphanTasks;
use crate::coherence::Locks;
use crate::hot::Hosts;
use crate::hot::sizes::Sizes;
use crate::interface::{Error, InodeId};
use crate::node::Node;
use crate::peers::Peers;
use crate::setback::{Attempt, Setback};
use crate::volume::Owner;
use crate::volume::reaping::ROUND_PATIENCE;

/// Litter is left to gather, so that one commit serves much of it. The pause also lets a node that
/// has just looked a name up still open the file, after another node has deleted it.
const PAUSE: Duration = Duration::from_millis(500);
/// A round costs about five commits, so a steady trickle of deletions is left to gather for longer.
const TRICKLE_PAUSE: Duration = Duration::from_secs(2);
/// For this long, those commits are left to whatever else the node is syncing.
const LONGEST_RIDE: Duration = Duration::from_millis(500);
/// It is a trickle after so many rounds in a row that each freed something, but less than
/// [`TRICKLE_PARTS`] allows. So little is unlikely to be missed.
const TRICKLE_ROUNDS: u32 = 4;
/// One in so many of the volume's blocks.
const TRICKLE_PARTS: u64 = 4096;
/// An orphan's lock may be held by a call that is itself waiting for room. So when no orphan has
/// been dealt with for this long, the round goes on, and leaves the rest to end in their own time.
const ORPHAN_PATIENCE: Duration = Duration::from_millis(100);
const BATCH: usize = 256;

/// Frees what was deleted, and says how much is free.
pub(crate) struct Reaper {
    pub(crate) node: Rc<Node>,
    pub(crate) locks: Rc<Locks>,
    pub(crate) peers: Rc<Peers>,
    pub(crate) sizes: Rc<Sizes>,
    pub(crate) hosts: Rc<Hosts>,
    /// Orphans that were open on another node at the last try.
    open_elsewhere: RefCell<BTreeSet<InodeId>>,
    damaged_orphans: RefCell<BTreeSet<InodeId>>,
    census: tokio::sync::Mutex<Census>,
    /// What the next census for other nodes is to ask about.
    others_orphans: RefCell<BTreeSet<InodeId>>,
    still_nodes: RefCell<StillNodes>,
    /// As caretaker. It sits out one round, in which every other node tries for the post.
    has_stepped_down: Cell<bool>,
    /// In the caretaker's present round.
    has_failed: Cell<bool>,
}

impl Reaper {
    pub(crate) fn new(hosts: Rc<Hosts>) -> Rc<Self> {
        Rc::new(Self {
            node: Rc::clone(&hosts.node),
            locks: Rc::clone(&hosts.locks),
            peers: Rc::clone(&hosts.peers),
            sizes: Rc::clone(&hosts.sizes),
            hosts,
            open_elsewhere: Default::default(),
            damaged_orphans: Default::default(),
            census: Default::default(),
            others_orphans: Default::default(),
            still_nodes: Default::default(),
            has_stepped_down: Cell::new(false),
            has_failed: Cell::new(false),
        })
    }

    pub(crate) async fn reap_own_slot(self: Rc<Self>) {
        // Apart from the rounds, which a directory that is out of reach must not hold up.
        let tidy = async {
            while !self.tidy(self.node.space.slot_inode).await {
                sleep(PAUSE).await;
            }
        };
        let deliver = self.hosts.claims.senders.deliver_now_and_then(&self.hosts);
        join3(self.reap_now_and_then(), deliver, tidy).await;
    }

    async fn reap_now_and_then(self: &Rc<Self>) {
        let reaper = &self.node.space.reaper;
        let orphans = OrphanTasks::default();
        self.node.space.note_litter();
        let mut small_rounds = 0;
        loop {
            let (ended, freed) = (now(), reaper.freed());
            reaper.changed.until(|| reaper.littered.get()).await;
            if ended.elapsed() >= TRICKLE_PAUSE {
                small_rounds = 0;
            }
            let is_a_trickle = small_rounds == TRICKLE_ROUNDS;
            let pause = if is_a_trickle { TRICKLE_PAUSE } else { PAUSE };
            _ = timeout(pause, reaper.changed.until(|| reaper.hurried.take())).await;
            reaper.littered.set(false);
            reaper.rounds_started.update(|rounds| rounds + 1);
            let round = Box::pin(self.reap(self.node.space.slot_inode, &orphans));
            let awaited = reaper.changed.until(|| reaper.is_awaited());
            let is_done = match is_a_trickle {
                true => self.node.storage.ride_along(LONGEST_RIDE, awaited, round).await,
                false => round.await,
            };
            if !is_done {
                self.node.space.note_litter();
            }
            let little =
                self.node.storage.latest_geometry().volume_bytes() / BLOCK_BYTES / TRICKLE_PARTS;
            let is_small = (1..little).contains(&(reaper.freed() - freed));
            small_rounds = if is_small { TRICKLE_ROUNDS.min(small_rounds + 1) } else { 0 };
            reaper.rounds_ended.update(|rounds| rounds + 1);
            reaper.changed.raise();
        }
    }

    /// Ends when all that can be freed has been.
    pub(crate) async fn reap_everything(&self) {
        let reaper = &self.node.space.reaper;
        _ = timeout(ROUND_PATIENCE, self.hosts.claims.senders.deliver_everything()).await;
        // The second round clears what orphans left, if they outlasted the first. Any round that
        // frees something may leave more, since the slot's own tree shrinks with its lists.
        for number in 1.. {
            let (round, freed) = (reaper.start_round(), reaper.freed());
            reaper.changed.until(|| reaper.rounds_ended.get() >= round).await;
            reaper.orphan_ended.until(|| reaper.under_way.borrow().is_empty()).await;
            if number >= 2 && reaper.freed() == freed {
                return;
            }
        }
    }

    /// Has the intents that earlier users left in `slot` taken in. True if there is nothing to try again.
    async fn tidy(&self, slot: InodeId) -> bool {
        is_done(
            Box::pin(self.hosts.claims.vacant_slots.tidy(&self.hosts, slot)).await.map(|()| true),
        )
    }

    /// Makes one round. True if there is nothing to try again.
    async fn reap(self: &Rc<Self>, slot: InodeId, orphans: &OrphanTasks) -> bool {
        // A snapshot needs no room, and its node would keep each write in memory.
        if self.node.settings.snapshot_time.is_some() {
            return true;
        }
        let mut groups = BTreeSet::new();
        let mut done = is_done(self.reap_orphans(slot, orphans).await);
        done &= is_done(self.clear_pending_inodes(slot, &mut groups).await);
        done &= is_done(self.free_blocks(slot, &mut groups).await);
        // Nodes in search of room read the headers and the counters in place.
        let counters = (!groups.is_empty()).then_some(Owner::Inode(slot));
        for owner in groups.into_iter().map(Owner::Group).chain(counters) {
            if self.node.storage.commit(owner).await.is_ok() {
                self.node.storage.publish(owner);
            }
        }
        done
    }
}

/// For the work on one list. True if there is nothing to try again.
fn is_done(outcome: Attempt<bool>) -> bool {
    match outcome {
        Ok(done) => done,
        // It has been logged, and will be no better in half a second.
        Err(Setback::Failed(Error::Damaged(_))) => true,
        Err(setback) => {
            tracing::warn!(?setback, "could not free deleted space yet");
            false
        }
    }
}
