//! What this process has done over all of its incarnations, for its metrics.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

static COMMITS: AtomicU64 = AtomicU64::new(0);

pub(super) fn note_commit() {
    COMMITS.fetch_add(1, Relaxed);
}

pub fn commits() -> u64 {
    COMMITS.load(Relaxed)
}
