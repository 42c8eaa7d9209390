//! What keeps any one transaction, and any run of them, from taking a node over.
//!
//! Callers keep their transactions small. These rules hold even if one of them does not.

use std::future::poll_fn;
use std::pin::pin;
use std::time::Duration;

use glockworks_format::Place;
use glockworks_runtime::{next_turn, timeout};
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

    /// For its first `patience`, or until it is `hurried`, `work` starts no commit of its own, and
    /// waits for those of others. What it leaves to be written in place goes with the next.
    pub(crate) async fn ride_along<T>(
        &self,
        patience: Duration,
        hurried: impl Future<Output = ()>,
        work: impl Future<Output = T>,
    ) -> T {
        let mut work = pin!(work);
        let riding = poll_fn(|context| {
            self.is_riding_along.set(true);
            let output = work.as_mut().poll(context);
            self.is_riding_along.set(false);
            output
        });
        let mut output = None;
        tokio::select! {
            biased;
            () = async {
                output = Some(riding.await);
                let gathering = self.cache.borrow().gathering();
                self.progress.until(|| self.cache.borrow().gathering() > gathering).await;
            } => {}
            _ = timeout(patience, hurried) => self.demanded.raise(),
        }
        match output {
            Some(output) => output,
            None => work.await,
        }
    }

    /// Transactions on cached blocks never wait, so a long run of them would keep heartbeats,
    /// callbacks and deadlines from this thread. This lets those in every so often.
    pub(crate) async fn share_the_thread(&self) {
        if self.cache.borrow().take_uses(BLOCK_USES_PER_TURN) {
            next_turn().await;
        }
    }

    pub(crate) fn must_share_the_thread(&self) -> bool {
        self.cache.borrow().uses() >= BLOCK_USES_PER_TURN
    }
}
