//! What keeps any one transaction, and any run of them, from taking a node over.
//!
//! Callers keep their transactions small. These rules hold even if one of them does not.

use glockworks_format::Place;
use glockworks_runtime::next_turn;
use smallvec::SmallVec;

use super::Storage;
use crate::interface::{Error, Result};

/// Several times what the largest transaction needs, which is a listing of 4,096 long names.
const FETCHES_MAX: usize = 2048;
/// A few milliseconds of work.
const BLOCK_USES_PER_TURN: u64 = 4096;

/// The blocks that were fetched for one transaction. They stay cached until this is dropped, or a
/// transaction that needs more than the cache holds would push out its own blocks for ever.
pub(crate) struct Fetched<'a> {
    storage: &'a Storage,
    addresses: SmallVec<[u64; 4]>,
}

impl Fetched<'_> {
    /// Call before the block is loaded.
    pub(crate) fn add(&mut self, place: Place) -> Result<()> {
        if self.addresses.len() == FETCHES_MAX {
            tracing::error!(%place, "gave up a transaction that needs too many blocks");
            return Err(Error::Unavailable("a call needs too many blocks at once".into()));
        }
        self.addresses.push(place.address);
        self.storage.cache.borrow_mut().pin(place.address);
        Ok(())
    }
}

impl Drop for Fetched<'_> {
    fn drop(&mut self) {
        for &address in &self.addresses {
            self.storage.cache.borrow_mut().unpin(address);
        }
    }
}

impl Storage {
    pub(crate) fn nothing_fetched(&self) -> Fetched<'_> {
        Fetched { storage: self, addresses: SmallVec::new() }
    }

    /// Transactions on cached blocks never wait, so a long run of them would keep heartbeats,
    /// callbacks and deadlines from this thread. This lets those in every so often.
    pub(crate) async fn share_the_thread(&self) {
        if self.cache.borrow().take_uses(BLOCK_USES_PER_TURN) {
            next_turn().await;
        }
    }
}
