//! Which threads' writes show their extent in `/proc`. Those of an `io_uring`'s workers do not.

use std::cell::RefCell;
use std::time::Duration;

use glockworks_runtime::{Instant, now};
use rustc_hash::FxHashMap;

/// A thread's number is used again. A wrong memory costs time, or one write that is refused.
const MEMORY: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Writers(RefCell<FxHashMap<u32, (bool, Instant)>>);

impl Writers {
    /// For each write. `None` if none of the thread's has been looked at.
    pub fn shows_extents(&self, thread: u32) -> Option<bool> {
        let mut all = self.0.borrow_mut();
        let (shows, last_write) = all.get_mut(&thread)?;
        *last_write = now();
        Some(*shows)
    }

    pub fn note_look(&self, thread: u32, has_shown_extent: bool) {
        self.0.borrow_mut().insert(thread, (has_shown_extent, now()));
    }

    pub(super) fn sweep(&self) {
        self.0.borrow_mut().retain(|_, (_, last_write)| last_write.elapsed() < MEMORY);
    }
}
