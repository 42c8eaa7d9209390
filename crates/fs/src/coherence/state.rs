//! What a node remembers of an inode while it has the inode's lock, or has it open.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;
use glockworks_cluster::{Holder, Kind, LockId, Member, Mode};
use glockworks_format::Inode;
use glockworks_runtime::{Instant, now, timeout};
use rustc_hash::FxHashMap;

use super::Locks;
use super::glocks::Glocks;
use super::notes::Notes;
use super::recalls::NOTICEABLE;
use super::refused::RefusedPages;
use super::size_hold::SizeHolds;
use super::zones::ZoneState;
use crate::interface::InodeId;
use crate::node::lock_of;
use crate::setback::Attempt;
use crate::volume::Owner;
use crate::volume::entries::Child;

#[derive(Default)]
pub(crate) struct InodeTable(RefCell<FxHashMap<InodeId, Rc<InodeState>>>);

impl InodeTable {
    pub(crate) fn get(&self, inode: InodeId) -> Option<Rc<InodeState>> {
        self.0.borrow().get(&inode).cloned()
    }

    pub(crate) fn get_or_insert(&self, inode: InodeId) -> Rc<InodeState> {
        let mut table = self.0.borrow_mut();
        Rc::clone(table.entry(inode).or_insert_with(|| Rc::new(InodeState::new(inode))))
    }

    /// For whoever waits with a state in hand, and holds no lock that keeps it in the table.
    pub(crate) fn pin(&self, inode: InodeId) -> Pinned<'_> {
        let state = self.get_or_insert(inode);
        state.pins.update(|pins| pins + 1);
        Pinned { table: self, state }
    }

    pub(crate) fn remove_if_unused(&self, inode: InodeId) {
        let is_unused = |state: Rc<InodeState>| {
            state.mode() == Mode::Unlocked
                && state.opens.get() == 0
                && !state.zones.keeps_any()
                && state.pins.get() == 0
                && state.open_holder.borrow().is_none()
        };
        if self.get(inode).is_some_and(is_unused) {
            self.0.borrow_mut().remove(&inode);
        }
    }

    pub(crate) fn all(&self) -> Vec<Rc<InodeState>> {
        self.0.borrow().values().cloned().collect()
    }
}

/// Keeps a state in its table. A second state for one inode would not know what the first holds.
pub(crate) struct Pinned<'a> {
    table: &'a InodeTable,
    state: Rc<InodeState>,
}

impl std::ops::Deref for Pinned<'_> {
    type Target = Rc<InodeState>;

    fn deref(&self) -> &Rc<InodeState> {
        &self.state
    }
}

impl Drop for Pinned<'_> {
    fn drop(&mut self) {
        self.state.pins.update(|pins| pins - 1);
        self.table.remove_if_unused(self.state.id);
    }
}

pub(crate) struct InodeState {
    pub(crate) id: InodeId,
    /// The rights that this node may use. During a demote they end before the lock does.
    mode: Cell<Mode>,
    /// Since when no other node has asked for the lock.
    pub(super) undisturbed_since: Cell<Instant>,
    /// A number from when the lock last came.
    pub(crate) stay: Cell<u64>,
    /// Names have been looked up in it under the present lock.
    pub(super) searched: Cell<bool>,
    /// Counts the demotes that have started, so that a caller can tell that none did meanwhile.
    demotes: Cell<u32>,
    /// From the start of a demote until the mode is lowered.
    demoting: Cell<bool>,
    /// Made here, and the lock has never been anywhere else.
    pub(crate) only_here: Cell<bool>,
    /// The disk has a version of its contents that no other node has been told.
    pub(crate) has_unseen_version: Cell<bool>,
    /// When the inode last changed by the wall clock, if it has been read. Only ever a hint.
    pub(crate) modified_seconds: Cell<i64>,
    /// The same for how many names a directory has.
    pub(crate) entries: Cell<u64>,
    /// The latest [`crate::interface::Attributes::writers_turn`] that was seen to be this node's.
    pub(crate) own_turn: Cell<Option<u64>>,
    /// The commit of its latest rename through a host, if it was synced before that.
    pub(crate) renamed_in: Cell<u64>,
    pub(crate) opens: Cell<u32>,
    pins: Cell<u32>,
    /// Tells a node that deletes the inode that it is in use here. See [`super::in_use`].
    pub(crate) open_holder: RefCell<Option<Holder>>,
    /// The same for a node that grows the file, if it is open here for reading.
    pub(crate) watch_holder: RefCell<Option<Holder>>,
    pub(crate) name: KnownName,
    pub(super) refused: RefusedPages,
    pub(crate) zones: ZoneState,
    pub(crate) size_holds: SizeHolds,
    pub(crate) notes: Notes,
    /// These go whenever the mode falls.
    pub(crate) notes_of_mode: Notes,
}

impl InodeState {
    fn new(id: InodeId) -> Self {
        Self {
            id,
            mode: Cell::default(),
            undisturbed_since: Cell::default(),
            stay: Cell::default(),
            searched: Cell::default(),
            demotes: Cell::default(),
            demoting: Cell::default(),
            only_here: Cell::default(),
            has_unseen_version: Cell::default(),
            modified_seconds: Cell::new(i64::MAX),
            entries: Cell::default(),
            own_turn: Cell::default(),
            renamed_in: Cell::default(),
            opens: Cell::default(),
            pins: Cell::default(),
            open_holder: RefCell::default(),
            watch_holder: RefCell::default(),
            name: KnownName::default(),
            refused: RefusedPages::default(),
            zones: ZoneState::default(),
            size_holds: SizeHolds::default(),
            notes: Notes::default(),
            notes_of_mode: Notes::default(),
        }
    }

    pub(crate) fn mode(&self) -> Mode {
        self.mode.get()
    }

    pub(crate) fn is_deferred(&self) -> bool {
        self.mode() == Mode::Deferred
    }

    pub(crate) fn is_demoting(&self) -> bool {
        self.demoting.get()
    }

    pub(crate) fn demotes(&self) -> u32 {
        self.demotes.get()
    }

    pub(super) fn note_grant(&self, mode: Mode, number: impl FnOnce() -> u64) {
        if self.mode.replace(mode) == Mode::Unlocked {
            self.undisturbed_since.set(now());
            self.stay.set(number());
            self.name.forget(self.stay.get());
        }
    }

    /// For a directory that is being searched.
    pub(crate) fn note_hints(&self, stored: &Inode) {
        self.modified_seconds.set(stored.modified.seconds.get());
        self.entries.set(stored.names());
    }

    pub(crate) fn start_recall(&self) {
        self.demotes.update(|count| count.wrapping_add(1));
        self.only_here.set(false);
        self.undisturbed_since.set(now());
        self.demoting.set(true);
    }

    pub(crate) fn lower_mode(&self, mode: Mode) {
        self.mode.set(mode);
        self.has_unseen_version.set(false);
        self.demoting.set(false);
        self.zones.end_tenure();
        self.notes_of_mode.clear();
    }
}

impl Locks {
    /// Every recall of pages goes through here, so that one that hangs is noticed.
    pub(crate) async fn recall_pages(
        &self,
        state: &InodeState,
        pages: Range<u64>,
        writable_only: bool,
    ) {
        let (inode, mut progress) = (state.id, self.upper.recall_progress(state.id));
        let locks = [
            lock_of(Kind::Inode, inode),
            LockId::new(Kind::Page, inode.0, pages.start),
            LockId::new(Kind::Zone, inode.0, pages.start),
            LockId::new(Kind::Span, inode.0, Member::span_of(pages.start).start),
        ];
        let mut recalled = self.upper.recall_pages(inode, pages, writable_only);
        let follow = async {
            while timeout(NOTICEABLE, &mut recalled).await.is_err() {
                let latest = self.upper.recall_progress(inode);
                if std::mem::replace(&mut progress, latest) < latest {
                    self.recalls.note_progress(inode);
                    for lock in locks {
                        self.node.member.note_progress(lock, self.node.next_number());
                    }
                }
            }
        };
        self.recalls.watch((inode, self.node.next_number()), follow).await;
    }

    /// Meets [`crate::volume::Want::NewVersion`]. Nobody starts a file while it is being written, so
    /// one commit serves until another node can next have learnt its version.
    pub(crate) async fn save_new_version(self: &Rc<Self>, inode: InodeId) -> Attempt<()> {
        let state = self.inodes.get(inode);
        if state.as_ref().is_some_and(|it| it.only_here.get() || it.has_unseen_version.get()) {
            return Ok(());
        }
        self.node
            .transact(|change| change.inode_mut(inode).map(Inode::raise_contents_version))
            .await?;
        self.node.storage.commit(Owner::Inode(inode)).await?;
        state.inspect(|it| it.has_unseen_version.set(true));
        Ok(())
    }
}

#[derive(Default)]
pub(crate) struct KnownName {
    /// The directory, the name, and the inode as the directory has it.
    pub(crate) known: RefCell<Option<(InodeId, Bytes, Child)>>,
    /// The inode's names have not changed since the node gave out this number.
    pub(crate) steady_since: Cell<u64>,
}

impl KnownName {
    pub(crate) fn forget(&self, number: u64) {
        self.known.take();
        self.steady_since.set(number);
    }

    /// Whether a name that was read after the node gave out `number` must still be right.
    pub(crate) fn is_steady_since(&self, number: u64) -> bool {
        self.steady_since.get() <= number
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Two removals of one directory are announced, and its lock comes while the slower still waits.
    #[test]
    fn whoever_has_waited_with_a_state_does_not_drop_that_of_a_later_grant() {
        glockworks_runtime::block_on(async {
            let (table, inode) = (InodeTable::default(), InodeId(7));
            let slower = table.pin(inode);
            drop(table.pin(inode));
            let granted = table.get_or_insert(inode);
            granted.note_grant(Mode::Exclusive, || 1);
            let is_same = Rc::ptr_eq(&slower, &granted);
            drop(slower);
            assert!(table.get(inode).is_some(), "the lock would leave with nothing written back");
            assert!(is_same, "an open lock that the slower took would go with its own state");

            granted.lower_mode(Mode::Unlocked);
            table.remove_if_unused(inode);
            assert!(table.get(inode).is_none());
        });
    }
}
