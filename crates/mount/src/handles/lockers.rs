//! Who holds record locks on one open file, and through which handles.
//!
//! One user can have 87,000 of them, and close them all at once. So a close finds its own entries
//! without looking at the others.

use std::collections::BTreeSet;

use glockworks_cluster::records::{Family, Target};
use glockworks_fs::interface::InodeId;

/// Somebody who holds a record lock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Locker {
    pub family: Family,
    pub owner: u64,
}

impl Locker {
    pub fn target(self, inode: InodeId) -> Target {
        Target { file: inode.0, family: self.family }
    }
}

/// The same pairs, in both orders.
#[derive(Default)]
pub struct Lockers {
    by_handle: BTreeSet<(u64, Option<Locker>)>,
    by_locker: BTreeSet<(Locker, u64)>,
}

impl Lockers {
    pub fn add(&mut self, handle: u64, locker: Locker) {
        self.by_handle.insert((handle, Some(locker)));
        self.by_locker.insert((locker, handle));
    }

    /// Returns whether it had locked through any handle.
    pub fn remove(&mut self, locker: Locker) -> bool {
        let handles: Vec<_> = self.handles_of(locker).collect();
        handles.iter().for_each(|&handle| self.forget(handle, locker));
        !handles.is_empty()
    }

    /// Whether it has locked through some handle, but not through this one.
    pub fn has_only_other_handles(&self, locker: Locker, handle: u64) -> bool {
        !self.by_locker.contains(&(locker, handle)) && self.handles_of(locker).next().is_some()
    }

    /// Forgets the handle, and returns those who have locked through no other.
    pub fn close(&mut self, handle: u64) -> Vec<Locker> {
        let mut lockers = Vec::from_iter(self.through(handle));
        lockers.iter().for_each(|&locker| self.forget(handle, locker));
        lockers.retain(|&locker| self.handles_of(locker).next().is_none());
        lockers
    }

    pub fn through(&self, handle: u64) -> impl Iterator<Item = Locker> {
        self.by_handle.range((handle, None)..(handle + 1, None)).filter_map(|&(_, locker)| locker)
    }

    pub fn handles(&self) -> impl Iterator<Item = u64> {
        self.by_locker.iter().map(|&(_, handle)| handle)
    }

    fn handles_of(&self, locker: Locker) -> impl Iterator<Item = u64> {
        self.by_locker.range((locker, 0)..=(locker, u64::MAX)).map(|&(_, handle)| handle)
    }

    fn forget(&mut self, handle: u64, locker: Locker) {
        self.by_handle.remove(&(handle, Some(locker)));
        self.by_locker.remove(&(locker, handle));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// With a look at every entry for each close, this would take many minutes.
    #[test]
    fn each_of_very_many_closes_frees_only_those_who_locked_through_no_other_handle() {
        const HANDLES: u64 = 500_000;
        let process = Locker { family: Family::Fcntl, owner: 0 };
        let description = |owner| Locker { family: Family::Flock, owner };
        let mut lockers = Lockers::default();
        for handle in 0..=HANDLES {
            lockers.add(handle, process);
            lockers.add(handle, description(handle));
        }
        for handle in 0..HANDLES {
            assert_eq!(lockers.close(handle), [description(handle)]);
        }
        assert!(lockers.remove(description(HANDLES)) && !lockers.remove(description(HANDLES)));
        assert_eq!(lockers.close(HANDLES), [process]);
        assert_eq!(lockers.handles().count(), 0);
    }
}
