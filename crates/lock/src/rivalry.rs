//! What makes an inode hot. Its master applies this to the handoffs of its lock, and its host to calls.

use std::time::Duration;

use crate::Incarnation;

/// An inode stays hot for this long after a use that had a rival.
pub const HOT_WINDOW: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Use {
    /// Caching serves any number of readers.
    Read,
    /// Only another writer is its rival. A lone writer is fastest with the lock, and a reader costs
    /// it one handoff.
    Write,
    /// Any other node is its rival, since a directory's handoff waits for cached names to expire.
    /// Stores to a mapping count as this too, since their handoff drops every page.
    ChangeOfNames,
}

/// Who has used one inode last.
#[derive(Clone, Copy, Debug, Default, Hash)]
pub struct Rivalry {
    user: Option<Incarnation>,
    writer: Option<Incarnation>,
    /// The user has changed since the last change of names.
    has_company: bool,
}

impl Rivalry {
    /// Returns whether this use has a rival.
    pub fn note(&mut self, member: Incarnation, kind: Use) -> bool {
        let is_another = |last: Option<Incarnation>| last.is_some_and(|last| last != member);
        self.has_company |= is_another(self.user.replace(member));
        match kind {
            Use::Read => false,
            Use::Write => is_another(self.writer.replace(member)),
            Use::ChangeOfNames => std::mem::take(&mut self.has_company),
        }
    }
}
