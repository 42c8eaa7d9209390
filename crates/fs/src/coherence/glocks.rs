//! All that the rules for spans and zones need of the cluster, so that they can be run in every order.

use std::ops::Range;
use std::time::Duration;

use glockworks_cluster::{Holder, LockError, LockId, Member, Mode, Request};
use glockworks_runtime::sleep;

/// The methods are those of [`Member`].
pub(crate) trait Glocks {
    type Holder;
    const SPAN_PAGES: u64;

    fn acquire(
        &self,
        lock: LockId,
        request: Request,
    ) -> impl Future<Output = Result<Self::Holder, LockError>>;
    fn lock_of(holder: &Self::Holder) -> LockId;
    fn cached_mode(&self, lock: LockId) -> Mode;
    fn give_back(&self, lock: LockId);
    fn note_progress(&self, lock: LockId, step: u64);
    async fn pause(&self, length: Duration);

    fn span_of(page: u64) -> Range<u64> {
        let first = page - page % Self::SPAN_PAGES;
        first..first + Self::SPAN_PAGES
    }
}

impl Glocks for Member {
    type Holder = Holder;
    /// As many as the kernel reads around a fault.
    const SPAN_PAGES: u64 = 32;

    fn acquire(
        &self,
        lock: LockId,
        request: Request,
    ) -> impl Future<Output = Result<Holder, LockError>> {
        self.acquire(lock, request)
    }

    fn lock_of(holder: &Holder) -> LockId {
        holder.lock()
    }

    fn cached_mode(&self, lock: LockId) -> Mode {
        self.cached_mode(lock)
    }

    fn give_back(&self, lock: LockId) {
        drop(self.release(lock));
    }

    fn note_progress(&self, lock: LockId, step: u64) {
        self.note_progress(lock, step);
    }

    async fn pause(&self, length: Duration) {
        sleep(length).await;
    }
}
