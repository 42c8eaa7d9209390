//! The owners and the mode that the kernel has for each inode in its cache.
//!
//! The kernel judges permissions by its own copy of these. It can keep that copy for as long as it
//! keeps the inode, whatever timeout we gave, so a record here lasts until the kernel forgets the
//! inode. That costs about a thirtieth of the memory that the kernel spends on it.

use glockworks_fs::access::Protection;
use glockworks_fs::interface::InodeId;
use rustc_hash::FxHashMap;

#[derive(Default)]
pub struct Protections(FxHashMap<InodeId, Record>);

#[derive(Clone, Copy)]
struct Record {
    /// How many replies have named the inode, less those that the kernel has forgotten. A count
    /// that reaches the greatest value stays there.
    lookups: u32,
    user: u32,
    group: u32,
    mode: u16,
    history: History,
}

/// How many different protections the kernel may have judged by.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum History {
    /// It has only ever been shown one.
    Steady,
    /// Each new one came with a change of attributes, under the kernel's own lock on the inode.
    ChangedHere,
    ChangedElsewhere,
}

impl Record {
    fn protection(&self, inode: InodeId) -> Protection {
        Protection { inode, mode: self.mode.into(), user: self.user, group: self.group }
    }
}

impl Protections {
    /// Call for every reply that shows attributes, with what a difference would mean.
    pub fn show(&mut self, shown: Protection, if_different: History) {
        let Protection { inode, user, group, .. } = shown;
        let first =
            Record { lookups: 0, user, group, mode: shown.mode as u16, history: History::Steady };
        let record = self.0.entry(inode).or_insert(first);
        if record.protection(inode) != shown {
            let history = record.history.max(if_different);
            *record = Record { lookups: record.lookups, history, ..first };
        }
    }

    /// Call for every reply that gives the kernel a name for the inode, after [`Self::show`].
    pub fn count_lookup(&mut self, inode: InodeId) {
        if let Some(record) = self.0.get_mut(&inode) {
            record.lookups = record.lookups.saturating_add(1);
        }
    }

    pub fn forget(&mut self, inode: InodeId, lookups: u64) {
        let Some(record) = self.0.get_mut(&inode).filter(|it| it.lookups < u32::MAX) else {
            return;
        };
        record.lookups = u64::from(record.lookups).saturating_sub(lookups) as u32;
        if record.lookups == 0 {
            self.0.remove(&inode);
            if self.0.capacity() > 8 * self.0.len().max(1024) {
                self.0.shrink_to_fit();
            }
        }
    }

    /// The one that the kernel was shown last.
    pub fn get(&self, inode: InodeId) -> Option<(Protection, History)> {
        self.0.get(&inode).map(|record| (record.protection(inode), record.history))
    }
}
