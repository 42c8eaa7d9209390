//! Fetching the inodes of a directory ahead of their lookups.
//!
//! A cold lookup costs two round trips, for the inode's lock and for its sector. A batch of
//! hundreds costs the same two. So when lookups in a small directory keep missing, or follow a
//! listing as those of `ls -l` and `find` do, the neighbours are fetched too. Without a listing their
//! locks are only tried, so that no other node is disturbed for a mere guess.

use std::cell::Cell;
use std::rc::Rc;

use futures::future::join_all;
use glockworks_cluster::{Mode, Request, Wait};

use super::entries;
use crate::interface::InodeId;
use crate::locking::InodeState;
use crate::node::Node;
use crate::setback::Attempt;
use crate::storage::View;

const BATCH: usize = 256;
/// So many inodes in a batch cost about as much processor time as one that is fetched alone.
const BATCHED_PER_MISS: u32 = 6;

#[derive(Default)]
pub(crate) struct Scout {
    misses: Cell<u32>,
    /// Each pass over the whole directory doubles the misses that it takes to start a batch.
    passes: Cell<u8>,
    is_listed: Cell<bool>,
    is_out: Cell<bool>,
    position: Cell<u64>,
    pub(crate) entries: Cell<u64>,
}

impl Scout {
    /// Without a listing to go by, a batch waits until the misses have cost as much as it will.
    /// Sooner, and a farm that starts on a new library spends its first seconds on guesses.
    fn misses_worth_a_batch(&self) -> u32 {
        let entries = if self.is_listed.get() { 0 } else { self.entries.get().min(BATCH as u64) };
        (entries as u32 / BATCHED_PER_MISS).max(2)
    }

    pub(super) fn note_listing(&self, position: u64) {
        if position == 0 {
            self.position.set(0);
            self.is_listed.set(true);
        }
    }
}

impl Node {
    /// A lookup in `directory` found an inode that this node knew nothing of.
    pub(super) fn note_cold_lookup(self: &Rc<Self>, directory: &Rc<InodeState>) {
        let scout = &directory.scout;
        if directory.is_deferred() || scout.is_out.get() {
            return;
        }
        scout.misses.update(|misses| misses + 1);
        if scout.misses.get() < scout.misses_worth_a_batch() << scout.passes.get().min(16) {
            return;
        }
        scout.misses.set(0);
        scout.is_out.set(true);
        let (node, directory) = (Rc::clone(self), Rc::clone(directory));
        self.tasks.spawn(async move {
            let _only_a_guess = node.scout(&directory).await;
            directory.scout.is_out.set(false);
        });
    }

    async fn scout(self: &Rc<Self>, directory: &InodeState) -> Attempt<()> {
        let (scout, attempt) = (&directory.scout, Request::new(Mode::Shared, Wait::Try));
        let batch = self.batch_size();
        let held = self.acquire_inode(directory.id, attempt).await?;
        let listing = self.inspect(View::Current, |reading| {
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
        let fetch = async |inode: InodeId| {
            let held = match is_a_walk {
                true => self.lock(inode, Mode::Shared).await?,
                false => self.acquire_inode(inode, attempt).await?,
            };
            if held.is_deferred() {
                return Ok(());
            }
            self.inspect(View::Current, |reading| reading.inode(inode).map(drop)).await
        };
        let unknown = listed.iter().filter(|entry| self.inodes.get(entry.inode).is_none());
        join_all(unknown.map(|entry| fetch(entry.inode))).await;
        Ok(())
    }

    /// Small enough that a guess cannot push what is really in use out of the cache.
    fn batch_size(&self) -> usize {
        BATCH.min(self.settings.cached_locks() / 16)
    }
}
