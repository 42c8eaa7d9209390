//! Missing names that the kernel may keep for longer than the lease.
//!
//! Programs look for the same missing names along their search paths over and over. Every walk
//! checks a directory's attributes before it looks at a name, and those do end with the lease. So in
//! a directory that is searched like that, the names need not. See [`super::lapses`] for their end.
//!
//! Names that exist gain nothing unless their own attributes outlast the lease too.

use std::time::Duration;

use super::timeouts::Names;

/// A directory is on a search path once this many of its missing names have earned such a timeout.
const TELLING_MISSES: u32 = 16;
const TELLING_TIMEOUT: Duration = Duration::from_millis(200);
pub(super) const MOST_NAMES: usize = 1024;

/// Starts afresh whenever the directory changes or its lock leaves.
#[derive(Default)]
pub(super) struct Absences {
    telling_misses: u32,
    pub lasting: Names,
}

impl Absences {
    pub fn has_room(&self) -> bool {
        self.telling_misses >= TELLING_MISSES && self.lasting.len() < MOST_NAMES
    }

    /// For a missing name that has just earned `timeout`.
    pub fn count(&mut self, timeout: Duration) {
        self.telling_misses =
            self.telling_misses.saturating_add((timeout >= TELLING_TIMEOUT).into());
    }
}
