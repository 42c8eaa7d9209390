//! The owners and the mode that the kernel has for each inode in its cache.
//!
//! The kernel judges permissions by its own copy of these. It can keep that copy for as long as it
//! keeps the inode, whatever timeout we gave, so a record here lasts until the kernel forgets the
//! inode. That costs about a thirtieth of the memory that the kernel spends on it.

use std::time::Duration;

use glockworks_fs::access::Protection;
use glockworks_fs::interface::InodeId;
use glockworks_runtime::{Instant, now};
use rustc_hash::FxHashMap;

/// No call lasts longer, so by then its thread has taken the reply in.
const LONGEST_CALL: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Protections {
    records: FxHashMap<InodeId, Record>,
    /// When each inode's last reply was sent that the kernel installs however late it comes.
    imposed: FxHashMap<InodeId, Instant>,
    /// The same, for those whose protection another node has changed since.
    outdated: FxHashMap<InodeId, Instant>,
}

#[derive(Clone, Copy)]
struct Record {
    /// How many replies have named the inode, less those that the kernel has forgotten. A count
    /// that reaches the greatest value stays there.
    lookups: u32,
    user: u32,
    group: u32,
    mode: u16,
    history: History,
    certainty: Certainty,
}

/// Whether the kernel has the protection in the record. See [`super::installs`].
#[derive(Clone, Copy, PartialEq, Eq)]
enum Certainty {
    Certain,
    Doubtful,
    /// An install has asked afresh, and no new doubt has come since.
    Installing,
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
        let first = Record {
            lookups: 0,
            user,
            group,
            mode: shown.mode as u16,
            history: History::Steady,
            certainty: Certainty::Certain,
        };
        let record = self.records.entry(inode).or_insert(first);
        if record.protection(inode) != shown {
            let history = record.history.max(if_different);
            let certainty = match record.certainty {
                Certainty::Certain if if_different == History::ChangedElsewhere => {
                    Certainty::Doubtful
                }
                other => other,
            };
            *record = Record { lookups: record.lookups, history, certainty, ..first };
            if if_different == History::ChangedElsewhere {
                self.outdated.extend(self.imposed.remove_entry(&inode));
            }
        }
    }

    /// Call for every reply that gives the kernel a name for the inode, after [`Self::show`].
    pub fn count_lookup(&mut self, inode: InodeId) {
        if let Some(record) = self.records.get_mut(&inode) {
            record.lookups = record.lookups.saturating_add(1);
        }
    }

    pub fn forget(&mut self, inode: InodeId, lookups: u64) {
        let Some(record) = self.records.get_mut(&inode).filter(|it| it.lookups < u32::MAX) else {
            return;
        };
        record.lookups = u64::from(record.lookups).saturating_sub(lookups) as u32;
        if record.lookups == 0 {
            self.records.remove(&inode);
            if self.records.capacity() > 8 * self.records.len().max(1024) {
                self.records.shrink_to_fit();
            }
        }
    }

    /// Call for a reply to a change of attributes, or to a link.
    pub fn impose(&mut self, inode: InodeId) {
        self.imposed.insert(inode, now());
    }

    pub fn sweep(&mut self) {
        for replies in [&mut self.imposed, &mut self.outdated] {
            replies.retain(|_, sent| sent.elapsed() < LONGEST_CALL);
            replies.shrink_to(4 * replies.len());
        }
    }

    /// Returns false if the kernel does not have the inode.
    pub fn doubt(&mut self, inode: InodeId) -> bool {
        self.records.get_mut(&inode).map(|it| it.certainty = Certainty::Doubtful).is_some()
    }

    /// Whether the kernel may have another protection than `current`, which is about to be shown.
    pub fn must_install(&mut self, current: Protection) -> bool {
        let Some(record) = self.records.get_mut(&current.inode) else { return false };
        if record.protection(current.inode) != current {
            record.certainty = Certainty::Doubtful;
        }
        record.certainty != Certainty::Certain
    }

    /// Returns false if the kernel does not have the inode.
    pub(super) fn begin_install(&mut self, inode: InodeId) -> bool {
        self.records.get_mut(&inode).map(|it| it.certainty = Certainty::Installing).is_some()
    }

    /// Returns whether what the kernel has `kept` is the newest that we know of.
    pub(super) fn end_install(&mut self, kept: Protection) -> bool {
        let Some(record) = self.records.get_mut(&kept.inode) else { return true };
        let is_newest =
            record.certainty == Certainty::Installing && record.protection(kept.inode) == kept;
        // An older reply may yet undo this, so the next use must look again.
        let will_last = is_newest && !self.outdated.contains_key(&kept.inode);
        record.certainty = if will_last { Certainty::Certain } else { Certainty::Doubtful };
        is_newest
    }

    /// The one that the kernel was shown last.
    pub fn get(&self, inode: InodeId) -> Option<(Protection, History)> {
        self.records.get(&inode).map(|record| (record.protection(inode), record.history))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const INODE: InodeId = InodeId(7);

    fn with_mode(mode: u32) -> Protection {
        Protection { inode: INODE, mode, user: 0, group: 0 }
    }

    fn look_up(protections: &mut Protections, mode: u32) {
        protections.show(with_mode(mode), History::ChangedElsewhere);
        protections.count_lookup(INODE);
    }

    #[test]
    fn a_forget_that_crosses_a_new_lookup_leaves_the_record() {
        let mut protections = Protections::default();
        look_up(&mut protections, 0o644);
        look_up(&mut protections, 0o644);
        protections.forget(INODE, 1);
        assert!(protections.must_install(with_mode(0o600)));
        protections.forget(INODE, 1);
        assert!(protections.records.is_empty());
    }

    #[test]
    fn an_install_lasts_unless_an_older_reply_may_still_undo_it() {
        for is_older in [false, true] {
            let mut protections = Protections::default();
            look_up(&mut protections, 0o644);
            if is_older {
                protections.impose(INODE);
            }
            look_up(&mut protections, 0o600);
            protections.impose(INODE);
            assert!(protections.begin_install(INODE) && !protections.end_install(with_mode(0o644)));
            assert!(protections.begin_install(INODE) && protections.end_install(with_mode(0o600)));
            assert_eq!(protections.must_install(with_mode(0o600)), is_older);
        }
    }
}
