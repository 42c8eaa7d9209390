//! Syncs, and the record of what a crash or a fencing could lose or has lost.

pub(crate) mod at_risk;
pub(crate) mod exposure;
pub(crate) mod losses;
pub(crate) mod risks;
mod slots;
pub(crate) mod superblock;

use std::cell::Cell;
use std::rc::Rc;

use glockworks_cluster::Incarnation;
use glockworks_fs::interface::InodeId;
use nix::errno::Errno;
use rustc_hash::FxHashSet;

use self::exposure::{Exposure, Legacy};
use self::losses::{HandleNumber, Losses};
use self::risks::{Change, Risks};
use self::superblock::Superblock;

/// Numbers handles in the order of their opening, which is the clock that losses are dated by.
#[derive(Clone, Default)]
pub struct HandleNumbers(Rc<Cell<HandleNumber>>);

impl HandleNumbers {
    pub fn next(&self) -> HandleNumber {
        self.0.update(|last| last + 1);
        self.0.get()
    }

    fn newest(&self) -> HandleNumber {
        self.0.get()
    }
}

/// What this mount could lose and has lost, and the copies of that which outlive the daemon.
#[derive(Default)]
pub struct Durability {
    pub risks: Risks,
    pub losses: Losses,
    pub exposure: Exposure,
    pub superblock: Superblock,
    numbers: HandleNumbers,
    /// This daemon's own, of which `losses` has all that they lost.
    incarnations: FxHashSet<Incarnation>,
}

impl Durability {
    pub fn new(numbers: HandleNumbers) -> Self {
        Self { numbers, ..Self::default() }
    }

    pub fn inherit(&mut self, legacy: &Legacy) {
        if legacy.may_have_lost_changes {
            tracing::warn!("the last node here may have lost changes; the next `syncfs` will fail");
            self.losses.note_crash();
        }
        for &inode in &legacy.inodes {
            let forgotten =
                self.losses.note_for_inode(inode, Errno::EIO, self.numbers.newest(), &[]);
            self.exposure.note_loss(inode, forgotten);
        }
        legacy.authors.iter().for_each(|&(inode, thread)| self.losses.owe(inode, thread));
    }

    pub fn note_incarnation(&mut self, own: Incarnation) {
        if self.incarnations.is_empty() {
            self.exposure.vouch_for(own);
        }
        self.incarnations.insert(own);
    }

    pub fn is_own(&self, incarnation: Incarnation) -> bool {
        self.incarnations.contains(&incarnation)
    }

    /// Call before the change can be answered.
    pub fn begin_change(&mut self, inode: InodeId) -> Change {
        let _was_admitted = self.exposure.set_safe(false);
        self.risks.begin_change(inode)
    }

    /// A loss that nobody has heard of would be forgotten in a crash, and so keeps the mark set too.
    pub fn review(&mut self, is_durable: impl Fn(InodeId) -> bool) {
        let is_exposed = self.risks.review(&is_durable) || self.losses.has_untold();
        self.exposure.review(is_durable, is_exposed);
        self.review_superblock();
    }

    /// A record cannot be taken back, and a predecessor that was only detached may yet save everything.
    pub fn review_superblock(&mut self) {
        let is_sure = self.losses.has_untold() && self.exposure.hopeful_predecessor().is_none();
        self.superblock.follow(is_sure);
    }

    pub fn note_loss(&mut self, inode: InodeId, error: Errno) {
        let (newest, authors) = (self.numbers.newest(), self.risks.authors_of(inode));
        self.exposure.note_loss(inode, self.losses.note(inode, error, newest, authors));
        self.review_superblock();
    }

    /// For one in the inode's record, which may be another node's.
    pub fn note_loss_from_record(&mut self, inode: InodeId, error: Errno) {
        let (newest, authors) = (self.numbers.newest(), self.risks.authors_of(inode));
        self.exposure.note_loss(inode, self.losses.note_from_record(inode, error, newest, authors));
    }

    /// Drops the inherited losses, if a detached predecessor has saved everything after all.
    pub fn review_inheritance(&mut self) {
        if self.exposure.take_acquittal() {
            self.losses.forget_all().into_iter().for_each(|it| self.exposure.note_told(it, None));
        }
    }

    /// Call for each sync, with its thread.
    pub fn report_loss(&mut self, inode: InodeId, handle: u64, thread: u32) -> Result<(), Errno> {
        self.exposure.note_told(inode, Some(thread));
        self.losses.tell(Some(inode), (handle, thread), self.numbers.newest())
    }

    /// The same for `syncfs`, which the kernel sends without a handle.
    pub fn report_any_loss(&mut self, thread: u32) -> Result<(), Errno> {
        let handle = self.numbers.next();
        self.losses.tell(None, (handle, thread), handle)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_is_safe_once_its_changes_have_ended_and_are_durable_and_its_losses_are_told() {
        let mut durability = Durability::default();
        let is_safe_after_review = |durability: &mut Durability, is_durable| {
            durability.review(|_| is_durable);
            durability.exposure.is_safe
        };
        let change = durability.begin_change(InodeId(7));
        assert!(!is_safe_after_review(&mut durability, true));
        drop(change);
        assert!(!is_safe_after_review(&mut durability, false));
        durability.note_loss(InodeId(7), Errno::EIO);
        assert!(!is_safe_after_review(&mut durability, true));
        assert_eq!(durability.report_any_loss(50), Err(Errno::EIO));
        assert!(is_safe_after_review(&mut durability, true));
    }
}
