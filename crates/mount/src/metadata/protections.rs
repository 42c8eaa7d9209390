//! The owners, the mode and the lists that the kernel has for each inode in its cache.
//!
//! The kernel judges permissions by its own copy of these. It can keep that copy for as long as it
//! keeps the inode, whatever timeout we gave, so a record here lasts until the kernel forgets the
//! inode. That costs about a thirtieth of the memory that the kernel spends on it.

use glockworks_fs::access::{ListKind, Lists, Protection};
use glockworks_fs::interface::{Deadline, InodeId, Side};
use glockworks_runtime::{Instant, now};
use rustc_hash::FxHashMap;

#[derive(Default)]
pub struct Protections {
    records: FxHashMap<InodeId, Record>,
    /// When each was shown without the access list that it had.
    lost_lists: FxHashMap<InodeId, Instant>,
    /// The writing side of each that is a gateway's.
    sides: FxHashMap<InodeId, Side>,
    /// That of the volume from which the sides were read.
    pub edition: Option<u64>,
    has_doubted_root: bool,
}

#[derive(Clone, Copy)]
struct Record {
    /// How many replies have named the inode, less those that the kernel has forgotten. A count
    /// that reaches the greatest value stays there.
    lookups: u32,
    user: u32,
    group: u32,
    mode: u16,
    lists: Lists,
    history: History,
    certainty: Certainty,
    /// It has lost a name, or a call has set out to take one. So it may be freed at its last close.
    may_lack_a_name: bool,
    /// For a directory. A count that reaches the greatest value stays there.
    opens: u16,
}

/// Whether the kernel has the protection in the record. See [`super::installs`].
#[derive(Clone, Copy, PartialEq, Eq)]
enum Certainty {
    Certain,
    Doubtful,
    /// An install has asked afresh, and no new doubt has come since.
    Installing,
    /// It was certain until a change that was made here, whose reply has not been sent.
    Changing,
    /// That reply has been sent, and no older one can follow it into the kernel.
    Arriving,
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
        let Self { mode, user, group, lists, .. } = *self;
        Protection { inode, mode: mode.into(), user, group, lists }
    }
}

impl Protections {
    /// Call for every reply that shows attributes, with what a difference would mean.
    pub fn show(&mut self, shown: Protection, if_different: History) {
        let Protection { inode, user, group, lists, .. } = shown;
        let first = Record {
            lookups: 0,
            user,
            group,
            mode: shown.mode as u16,
            lists,
            history: History::Steady,
            certainty: Certainty::Certain,
            may_lack_a_name: false,
            opens: 0,
        };
        let record = self.records.entry(inode).or_insert(first);
        if record.protection(inode) != shown {
            // No reply carries a list.
            let has_lists = [record.lists, lists] != [Lists::default(); 2];
            (record.user, record.group, record.mode) = (user, group, first.mode);
            if record.lists.has(ListKind::Access) && !lists.has(ListKind::Access) {
                self.lost_lists.insert(inode, now());
            }
            record.lists = lists;
            record.history = record.history.max(if_different);
            if if_different == History::ChangedElsewhere
                || record.certainty != Certainty::Certain
                || has_lists
            {
                record.certainty = Certainty::Doubtful;
            }
        }
    }

    /// Whether the kernel has this very protection, for an inode that it is asking about.
    pub fn is_in_place(&self, protection: Protection) -> bool {
        self.records.get(&protection.inode).is_some_and(|record| {
            record.certainty == Certainty::Certain
                && record.protection(protection.inode) == protection
        })
    }

    /// Whether the inode had no such list when the kernel last learnt of it, with no word of a change since.
    pub fn is_sure_to_lack(&self, inode: InodeId, kind: ListKind) -> bool {
        let record = self.records.get(&inode);
        record.is_some_and(|it| it.certainty == Certainty::Certain && !it.lists.has(kind))
    }

    /// Whether a call that is under way may have read a mode whose group bits were a list's mask.
    pub fn may_have_shown_a_mask(&self, inode: InodeId) -> bool {
        self.lost_lists.contains_key(&inode)
            || self.records.get(&inode).is_some_and(|it| it.lists.has(ListKind::Access))
    }

    pub fn sweep(&mut self) {
        let is_in_doubt = |inode: &_| {
            self.records.get(inode).is_some_and(|it| it.certainty != Certainty::Certain)
        };
        self.lost_lists.retain(|inode, at| at.elapsed() < Deadline::LIMIT || is_in_doubt(inode));
        self.lost_lists.shrink_to(4 * self.lost_lists.len());
    }

    /// Call for every reply that gives the kernel a name for the inode, after [`Self::show`].
    pub fn count_lookup(&mut self, inode: InodeId) {
        if let Some(record) = self.records.get_mut(&inode) {
            record.lookups = record.lookups.saturating_add(1);
        }
    }

    /// Call after [`Self::show`].
    pub fn note_side(&mut self, inode: InodeId, side: Side) {
        match side {
            Side::FARM => self.forget_side(inode),
            _ => _ = self.sides.insert(inode, side),
        }
    }

    fn forget_side(&mut self, inode: InodeId) {
        if !self.are_all_the_farms() {
            self.sides.remove(&inode);
        }
    }

    pub fn are_all_the_farms(&self) -> bool {
        self.sides.is_empty()
    }

    pub fn side(&self, inode: InodeId) -> Side {
        self.sides.get(&inode).copied().unwrap_or(Side::FARM)
    }

    pub fn note_loss_of_a_name(&mut self, inode: InodeId) {
        self.records.entry(inode).and_modify(|record| record.may_lack_a_name = true);
    }

    pub fn may_lack_a_name(&self, inode: InodeId) -> bool {
        self.records.get(&inode).is_some_and(|record| record.may_lack_a_name)
    }

    /// How many replies have named the inode. `None` if the kernel does not have it.
    pub fn lookups(&self, inode: InodeId) -> Option<u32> {
        self.records.get(&inode).map(|record| record.lookups)
    }

    pub fn forget(&mut self, inode: InodeId, lookups: u64) {
        let Some(record) = self.records.get_mut(&inode).filter(|it| it.lookups < u32::MAX) else {
            return;
        };
        record.lookups = u64::from(record.lookups).saturating_sub(lookups) as u32;
        // A late lookup may yet bring the inode back, as it was then.
        if record.history != History::Steady {
            record.certainty = Certainty::Doubtful;
        }
        if record.lookups == 0 {
            self.records.remove(&inode);
            self.forget_side(inode);
            if self.records.capacity() > 8 * self.records.len().max(1024) {
                self.records.shrink_to_fit();
                self.sides.shrink_to_fit();
            }
        }
    }

    pub fn count_directory_opens(&mut self, directory: InodeId, change: i16) {
        if let Some(record) = self.records.get_mut(&directory).filter(|it| it.opens < u16::MAX) {
            record.opens = record.opens.saturating_add_signed(change);
        }
    }

    pub fn is_an_open_directory(&self, inode: InodeId) -> bool {
        self.records.get(&inode).is_some_and(|record| record.opens > 0)
    }

    pub fn inodes(&self) -> impl Iterator<Item = InodeId> {
        self.records.keys().copied()
    }

    /// All but directories.
    pub fn files(&self) -> impl Iterator<Item = InodeId> {
        let is_a_file = |it: &Record| u32::from(it.mode) & libc::S_IFMT != libc::S_IFDIR;
        self.records.iter().filter(move |(_, it)| is_a_file(it)).map(|(&inode, _)| inode)
    }

    /// The directories that are open, and every FIFO, since we do not hear when one is opened.
    pub fn open_without_a_handle(&self) -> impl Iterator<Item = InodeId> {
        let may_be_open =
            |it: &Record| it.opens > 0 || u32::from(it.mode) & libc::S_IFMT == libc::S_IFIFO;
        self.records.iter().filter(move |(_, it)| may_be_open(it)).map(|(&inode, _)| inode)
    }

    /// For a change that was made here. If nothing else is in doubt, its own reply can end this.
    pub fn doubt(&mut self, inode: InodeId) {
        if !self.advance(inode, Certainty::Certain, Certainty::Changing) {
            self.require_install(inode);
        }
    }

    /// For a change that no reply carries.
    pub fn require_install(&mut self, inode: InodeId) {
        self.records.entry(inode).and_modify(|record| record.certainty = Certainty::Doubtful);
    }

    /// Call after [`Self::show`]. No lookup brings the root, so its mode is 0 until the kernel keeps a reply.
    pub fn doubt_root_once(&mut self, root: InodeId) {
        if !std::mem::replace(&mut self.has_doubted_root, true) {
            self.require_install(root);
        }
    }

    /// Call when a change's reply has been sent, if no other that describes the inode is on its way.
    /// Returns whether [`Self::note_change_taken_in`] should follow.
    pub(super) fn note_change_sent(&mut self, inode: InodeId) -> bool {
        self.advance(inode, Certainty::Changing, Certainty::Arriving)
    }

    pub(super) fn note_change_taken_in(&mut self, inode: InodeId) {
        self.advance(inode, Certainty::Arriving, Certainty::Certain);
    }

    fn advance(&mut self, inode: InodeId, from: Certainty, to: Certainty) -> bool {
        let record = self.records.get_mut(&inode).filter(|it| it.certainty == from);
        record.map(|it| it.certainty = to).is_some()
    }

    /// Whether the kernel may have another protection than the last that was shown.
    pub fn is_in_doubt(&self, inode: InodeId) -> bool {
        self.records.get(&inode).is_some_and(|record| record.certainty != Certainty::Certain)
    }

    /// Returns false if the kernel does not have the inode.
    pub(super) fn begin_install(&mut self, inode: InodeId) -> bool {
        self.records.get_mut(&inode).map(|it| it.certainty = Certainty::Installing).is_some()
    }

    /// Returns whether what the kernel has `kept` is the newest that we know of.
    pub(super) fn end_install(&mut self, kept: Protection) -> bool {
        let Some(record) = self.records.get_mut(&kept.inode) else { return true };
        let is_newest = record.protection(kept.inode) == kept;
        // If it has changed meanwhile, a reply from before that may yet undo this.
        let will_last = is_newest && record.certainty == Certainty::Installing;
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
        Protection { inode: INODE, mode, user: 0, group: 0, lists: Lists::default() }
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
        protections.show(with_mode(0o600), History::ChangedElsewhere);
        assert!(protections.is_in_doubt(INODE));
        protections.forget(INODE, 1);
        assert!(protections.records.is_empty());
    }

    #[test]
    fn a_change_made_here_is_certain_once_taken_in_unless_anything_else_has_come_between() {
        let is_certain_after = |step: usize, meanwhile: fn(&mut Protections)| {
            let mut protections = Protections::default();
            (0..2).for_each(|_| look_up(&mut protections, 0o644));
            let steps: [fn(&mut Protections); 3] = [
                |it| (it.show(with_mode(0o600), History::ChangedHere), it.doubt(INODE)).1,
                |it| _ = it.note_change_sent(INODE),
                |it| it.note_change_taken_in(INODE),
            ];
            for (number, take) in steps.into_iter().enumerate() {
                assert!(number == 0 || protections.is_in_doubt(INODE));
                (number == step).then(|| meanwhile(&mut protections));
                take(&mut protections);
            }
            !protections.is_in_doubt(INODE)
        };
        for step in 0..3 {
            assert!(is_certain_after(step, |_| {}));
            assert!(!is_certain_after(step, |it| it.require_install(INODE)));
            assert!(!is_certain_after(step, |it| look_up(it, 0o400)));
            assert!(step == 0 || !is_certain_after(step, |it| it.forget(INODE, 1)));
        }
    }

    #[test]
    fn an_install_lasts_unless_an_older_reply_may_still_undo_it() {
        let mut protections = Protections::default();
        look_up(&mut protections, 0o644);
        look_up(&mut protections, 0o600);
        assert!(protections.begin_install(INODE) && !protections.end_install(with_mode(0o644)));

        assert!(protections.begin_install(INODE));
        look_up(&mut protections, 0o400);
        assert!(protections.end_install(with_mode(0o400)) && protections.is_in_doubt(INODE));

        assert!(protections.begin_install(INODE) && protections.end_install(with_mode(0o400)));
        assert!(!protections.is_in_doubt(INODE));
    }
}
