//! A table of records by inode, each of which goes a while after it was last needed.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::time::Duration;

use glockworks_fs::interface::InodeId;
use glockworks_runtime::{Instant, now};
use rustc_hash::FxHashMap;

/// How long a record outlives its last use.
const LINGER: Duration = Duration::from_secs(4);

#[derive(Default)]
pub struct Records<R> {
    /// Boxed, because a scan adds 100,000 records, and a table has room for two to four times its own.
    table: RefCell<FxHashMap<InodeId, Box<Entry<R>>>>,
    /// When to see whether each can go.
    reviews: RefCell<VecDeque<(Instant, InodeId)>>,
}

#[derive(Default)]
struct Entry<R> {
    record: R,
    last_used: Instant,
    /// Any other entry for this inode among the reviews was for an earlier record.
    review_at: Option<Instant>,
}

#[derive(PartialEq, Eq)]
pub enum Need {
    None,
    ForAWhile,
    /// No time will end it, so it is not reviewed before it is next used.
    UntilUsed,
}

impl<R: Default> Records<R> {
    /// Makes the record if there is none.
    pub fn change<T>(&self, inode: InodeId, now: Instant, change: impl FnOnce(&mut R) -> T) -> T {
        let mut table = self.table.borrow_mut();
        let entry = table.entry(inode).or_default();
        entry.last_used = now;
        if entry.review_at.is_none() {
            self.reviews.borrow_mut().push_back((*entry.review_at.insert(now + LINGER), inode));
        }
        change(&mut entry.record)
    }

    /// This does not count as a use.
    pub fn existing<T>(&self, inode: InodeId, change: impl FnOnce(&mut R) -> T) -> Option<T> {
        self.table.borrow_mut().get_mut(&inode).map(|entry| change(&mut entry.record))
    }

    pub fn all(&self) -> Vec<InodeId> {
        self.table.borrow().keys().copied().collect()
    }

    pub fn for_each(&self, look: impl Fn(&R)) {
        self.table.borrow().values().for_each(|entry| look(&entry.record));
    }

    pub fn remove(&self, inode: InodeId) {
        self.table.borrow_mut().remove(&inode);
    }

    pub fn sweep(&self, need: impl Fn(&mut R, Instant) -> Need) {
        let now = now();
        let (mut table, mut reviews) = (self.table.borrow_mut(), self.reviews.borrow_mut());
        while let Some((due, inode)) = reviews.pop_front_if(|(due, _)| *due <= now) {
            let Some(entry) = table.get_mut(&inode).filter(|it| it.review_at == Some(due)) else {
                continue;
            };
            let need = need(&mut entry.record, now);
            if need == Need::ForAWhile || now - entry.last_used < LINGER {
                reviews.push_back((*entry.review_at.insert(now + LINGER), inode));
            } else if need == Need::UntilUsed {
                entry.review_at = None;
            } else {
                table.remove(&inode);
            }
        }
        if table.capacity() > 8 * table.len().max(1024) {
            table.shrink_to_fit();
            reviews.shrink_to_fit();
        }
    }
}
