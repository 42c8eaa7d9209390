//! Fetching the inodes of a directory ahead of their lookups.
//!
//! A cold lookup costs two round trips, for the inode's lock and for its sector. A batch of
//! hundreds costs the same two. So when lookups in a small directory keep missing, or follow a
//! listing as those of `ls -l` and `find` do, the neighbours are fetched too. Without a listing their
//! locks are only tried, so that no node that is using one is disturbed for a mere guess. A writer that
//! has long finished many is asked to share, since each file's first reader would otherwise wait for it.
//!
//! A program that has just followed one listing will follow the next, so that batch waits for no miss.
//!
//! `find` and `du` go through a large directory in another order than its listing. There a batch
//! would leave the cache before it was wanted, so the first that goes unused is the last.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use glockworks_cluster::{Deferral, Kind, Mode, Request, Wait};
use glockworks_runtime::{Instant, now, sleep};

use super::Names;
use crate::coherence::{Held, InodeState};
use crate::interface::InodeId;
use crate::node::lock_of;
use crate::setback::Attempt;
use crate::volume::attributes::is_directory;
use crate::volume::{View, entries};

const BATCH: usize = 256;
/// So many short names fit in one block.
const FEW_NAMES: u64 = 64;
/// So many inodes in a batch cost about as much processor time as one that is fetched alone.
const BATCHED_PER_MISS: u32 = 6;
/// The same for guesses that their masters answer in full.
const GUESSED_PER_MISS: u32 = 20;
/// About the processor time for one of those, on all the machines that have a part in it.
const GUESS_COST: Duration = Duration::from_micros(8);
/// Nearby, the first readers of fewer files than this can as well wait for their writer.
const LEAST_TO_SHARE: usize = 32;
/// A writer needs about three to put its inodes in place and say so, and few are the quickest.
const ROUND_TRIPS_TO_SHARE: u32 = 8;

/// Between one directory and the next, for a program that walks a tree.
const LONGEST_STEP: Duration = Duration::from_millis(100);

/// The scout that last fetched a listing, and when it had.
#[derive(Default)]
pub(super) struct LatestWalk(RefCell<Option<(Rc<Scout>, Instant)>>);

#[derive(Default)]
pub(super) struct Scout {
    misses: Cell<u32>,
    /// Each pass over the whole directory doubles the misses that it takes to start a batch.
    passes: Cell<u8>,
    /// How many more lookups it takes for the last batch of a listing to have paid.
    lookups_owed: Cell<u32>,
    is_listed: Cell<bool>,
    is_out: Cell<bool>,
    position: Cell<u64>,
}

impl Scout {
    /// Without a listing to go by, a batch waits until the misses have cost as much as it will.
    /// Sooner, and a farm that starts on a new library spends its first seconds on guesses.
    ///
    /// A miss costs processor time, but far from the disk it is its two round trips that count.
    fn misses_worth_a_batch(&self, names: &Names, entries: u64) -> u32 {
        let entries = if self.is_listed.get() { 0 } else { entries.min(BATCH as u64) };
        let by_work = (entries as u32 / GUESSED_PER_MISS).max(2);
        let by_wait =
            (GUESS_COST * entries as u32).div_duration_f32(2 * names.node.storage.round_trip());
        if names.node.is_far() { (by_wait as u32).clamp(1, by_work) } else { by_work }
    }

    pub(super) fn note_lookup(&self) {
        self.lookups_owed.update(|owed| owed.saturating_sub(1));
    }

    /// Whether a lookup missed so soon after a batch that its caller cannot be following the listing.
    fn has_lost_the_trail(&self) -> bool {
        self.lookups_owed.get() > 0
    }
}

impl Names {
    pub(super) fn note_new_listing(self: &Rc<Self>, directory: &Rc<InodeState>) {
        let scout = directory.notes.get::<Scout>();
        scout.position.set(0);
        scout.is_listed.set(true);
        scout.lookups_owed.set(0);
        let is_followed = self.latest_walk.0.take().is_some_and(|(last, fetched_at)| {
            !last.has_lost_the_trail() && fetched_at.elapsed() < LONGEST_STEP
        });
        // A sweep takes the same locks exclusively.
        if is_followed
            && !self.calls.is_sweeping()
            && !directory.is_deferred()
            && !scout.is_out.get()
        {
            self.send_out(scout, directory);
        }
    }

    /// A lookup in `directory` found an inode that this node knew nothing of.
    pub(super) fn note_cold_lookup(self: &Rc<Self>, directory: &Rc<InodeState>) {
        let scout = directory.notes.get::<Scout>();
        if directory.is_deferred() || scout.is_out.get() || crate::hot::pages::x("NOGUESS") {
            return;
        }
        scout.misses.update(|misses| misses + 1);
        let worth_a_batch = scout.misses_worth_a_batch(self, directory.entries.get());
        if scout.misses.get() < worth_a_batch << scout.passes.get().min(16) {
            return;
        }
        scout.misses.set(0);
        if scout.has_lost_the_trail() && directory.entries.get() > self.lasting_guesses() {
            return scout.is_listed.set(false);
        }
        self.send_out(scout, directory);
    }

    fn send_out(self: &Rc<Self>, scout: Rc<Scout>, directory: &Rc<InodeState>) {
        scout.is_out.set(true);
        let (node, directory) = (Rc::clone(self), Rc::clone(directory));
        self.node.tasks.spawn(async move {
            let _only_a_guess = node.scout(&directory).await;
            scout.is_out.set(false);
        });
    }

    async fn scout(self: &Rc<Self>, directory: &InodeState) -> Attempt<()> {
        let (scout, attempt) =
            (directory.notes.get::<Scout>(), Request::new(Mode::Shared, Wait::Try));
        let batch = self.batch_size();
        let held = self.locks.acquire_inode(directory.id, attempt).await?;
        let listing = self.node.inspect(View::Current, |reading| {
            let is_small = reading.inode(directory.id)?.entries.get() <= batch as u64;
            if !is_small && !scout.is_listed.get() {
                return Ok(Vec::new());
            }
            entries::list(reading, directory.id, scout.position.get().max(2), batch)
        });
        let listed = listing.await?;
        drop(held);
        let is_a_walk = scout.is_listed.get();
        match listed.get(batch - 1..).and_then(<[_]>::last) {
            Some(last) => scout.position.set(last.next_position),
            None => {
                scout.position.set(0);
                scout.is_listed.set(false);
                scout.passes.update(|passes| passes.saturating_add(1));
            }
        }
        let mut unknown: Vec<_> = listed.iter().map(|entry| entry.inode).collect();
        unknown.retain(|&inode| self.locks.inodes.get(inode).is_none());
        scout.lookups_owed.set((unknown.len() as u32).div_ceil(BATCHED_PER_MISS));
        if is_a_walk {
            if !unknown.is_empty() {
                self.latest_walk.0.replace(Some((scout, now())));
            }
            let take = |&inode| self.locks.lock(inode, Mode::Shared).map(drop);
            join_all(unknown.iter().map(take)).await;
            self.fetch_granted(unknown).await;
            return Ok(());
        }
        let refused = self.guess(unknown).await;
        // Their writers have been asked to share. Where misses are cheap, the next batch is soon enough.
        if self.node.is_far() && !refused.is_empty() {
            sleep(self.node.storage.round_trip() * ROUND_TRIPS_TO_SHARE).await;
            self.guess(refused).await;
        }
        Ok(())
    }

    /// Most guesses are never used, so one that its master can answer in full gets no state here
    /// besides its glock. Returns those whose locks were refused.
    async fn guess(self: &Rc<Self>, inodes: Vec<InodeId>) -> Vec<InodeId> {
        let lock = |&inode: &InodeId| lock_of(Kind::Inode, inode);
        let asks_to_share = self.node.is_far() || inodes.len() >= LEAST_TO_SHARE;
        self.node.member.prefetch(inodes.iter().map(lock), asks_to_share).await;
        self.fetch_granted(inodes).await
    }

    /// Call when every master has answered, so that neighbouring inodes share a read. Returns those
    /// whose locks are not here.
    async fn fetch_granted(self: &Rc<Self>, mut inodes: Vec<InodeId>) -> Vec<InodeId> {
        let lock = |&inode: &InodeId| lock_of(Kind::Inode, inode);
        inodes.retain(|&inode| !self.node.has_all_in_value(inode));
        let (granted, refused): (Vec<_>, _) = inodes
            .into_iter()
            .partition(|it| self.node.member.cached_mode(lock(it)) != Mode::Unlocked);
        let attempt = Request::new(Mode::Shared, Wait::Try).with_deferral(Deferral::Accept);
        let fetch = async |inode| self.fetch(self.locks.acquire_inode(inode, attempt).await?).await;
        join_all(granted.into_iter().map(fetch)).await;
        refused
    }

    async fn fetch(self: &Rc<Self>, held: Held) -> Attempt<()> {
        if held.is_deferred() {
            return Ok(());
        }
        self.node
            .inspect(View::Current, |reading| {
                let stored = reading.inode(held.id)?;
                reading.require_last_open(&stored, false)?;
                // A small directory's first lookup would wait once more, for its names.
                if is_directory(&stored) && (1..=FEW_NAMES).contains(&stored.entries.get()) {
                    entries::list(reading, held.id, 2, 1)?;
                }
                Ok(())
            })
            .await
    }

    /// So many inodes can wait in the cache for lookups that come in any order.
    fn lasting_guesses(&self) -> u64 {
        self.node.settings.cached_locks() as u64 / 4
    }

    /// Small enough that a guess cannot push what is really in use out of the cache.
    fn batch_size(&self) -> usize {
        BATCH.min(self.node.settings.cached_locks() / 16)
    }
}
