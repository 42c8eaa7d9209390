//! What each inode stands to lose if this node fails now.
//!
//! This is the daemon's own record. [`super::exposure`] and [`super::at_risk`] leave a part of it
//! where the next daemon can read it.

use std::rc::Rc;

use glockworks_fs::interface::InodeId;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

/// For an inode that is changed so often that it is never found durable.
pub const MOST_AUTHORS: usize = 256;

/// An inode may be changed for as long as this lives.
pub type Change = Rc<()>;

#[derive(Default)]
pub struct Risks(FxHashMap<InodeId, Risk>);

#[derive(Default)]
struct Risk {
    /// Shared with each change that is under way. It stays until they have ended, and are durable.
    change: Option<Change>,
    /// It is open, and pages of its mappings have reached the file system.
    has_stores: bool,
    /// Only its times have changed since it was last durable.
    is_only_touched: bool,
    /// The threads that have changed it since a sweep last found it durable, oldest first.
    authors: SmallVec<[u32; 4]>,
}

impl Risk {
    fn is_none(&self) -> bool {
        self.change.is_none()
            && !self.has_stores
            && !self.is_only_touched
            && self.authors.is_empty()
    }
}

impl Risks {
    pub(super) fn begin_change(&mut self, inode: InodeId) -> Change {
        Rc::clone(self.0.entry(inode).or_default().change.get_or_insert_default())
    }

    /// Call before a change, so that its loss is not taken for that of earlier stores.
    pub fn prepare_change(&mut self, inode: InodeId, is_durable: impl FnOnce() -> bool) {
        if let Some(risk) = self.0.get_mut(&inode).filter(|risk| risk.has_stores) {
            risk.has_stores = !is_durable();
        }
    }

    /// Call before the times of a durable inode are changed.
    pub fn note_touch(&mut self, inode: InodeId) {
        self.0.entry(inode).or_default().is_only_touched = true;
    }

    pub fn note_more_than_a_touch(&mut self, inode: InodeId) {
        self.0.entry(inode).and_modify(|risk| risk.is_only_touched = false);
    }

    pub fn is_only_touched(&self, inode: InodeId) -> bool {
        self.0.get(&inode).is_some_and(|risk| risk.is_only_touched)
    }

    pub fn note_stored(&mut self, inode: InodeId, is_open: bool) {
        let risk = self.0.entry(inode).or_default();
        (risk.is_only_touched, risk.has_stores) = (false, is_open);
    }

    /// Call at the file's last close, or when its changes are lost. Returns whether it had any.
    pub fn take_stores(&mut self, inode: InodeId) -> bool {
        self.0.get_mut(&inode).is_some_and(|risk| std::mem::take(&mut risk.has_stores))
    }

    /// Call once the change has been made, so that no sweep can find the inode durable without it.
    pub fn note_author(&mut self, inode: InodeId, thread: u32) {
        let authors = &mut self.0.entry(inode).or_default().authors;
        if !authors.contains(&thread) {
            if authors.len() == MOST_AUTHORS {
                authors.remove(0);
            }
            authors.push(thread);
        }
    }

    pub(super) fn authors_of(&self, inode: InodeId) -> &[u32] {
        self.0.get(&inode).map_or(&[], |risk| &risk.authors)
    }

    /// Drops what has become durable, but for its authors. Returns whether a change could still be lost.
    pub(super) fn review(&mut self, is_durable: impl Fn(InodeId) -> bool) -> bool {
        self.0.retain(|&inode, risk| {
            if is_durable(inode) {
                (risk.has_stores, risk.is_only_touched) = (false, false);
                risk.change.take_if(|change| Rc::strong_count(change) == 1);
            }
            !risk.is_none()
        });
        self.0.values().any(|risk| risk.change.is_some())
    }

    /// Forgets the authors of changes that can no longer be lost. Call only within the lease.
    pub fn sweep(&mut self, is_durable: impl Fn(InodeId) -> bool) {
        self.0.retain(|&inode, risk| {
            if !risk.authors.is_empty() && is_durable(inode) {
                risk.authors = SmallVec::new();
            }
            !risk.is_none()
        });
        self.0.shrink_to(4 * self.0.len());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FILE: InodeId = InodeId(7);

    #[test]
    fn a_record_lasts_until_its_change_has_ended_and_is_durable_and_a_sweep_has_come() {
        let mut risks = Risks::default();
        let change = risks.begin_change(FILE);
        risks.note_author(FILE, 60);
        risks.note_stored(FILE, true);
        assert!(risks.review(|_| true) && !risks.take_stores(FILE));
        drop(change);
        assert!(risks.review(|_| false));
        risks.sweep(|_| false);
        assert!(!risks.review(|_| true));
        assert_eq!(risks.authors_of(FILE), [60]);
        risks.sweep(|_| true);
        assert!(risks.0.is_empty());
    }
}
