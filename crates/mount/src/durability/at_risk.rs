//! The inodes whose next `fsync` must fail if this daemon dies now, kept where the next can read them.
//!
//! An inode is listed before a change that is not durable is answered, and struck off before any
//! node's sync can confirm that change. The file is an array of inode numbers, with 0 in a free slot.
//!
//! A store to a mapping comes with no request. So a file is also listed for as long as it can be
//! mapped and the kernel has a writable page of it, or a page that has gone may still be pinned.

use std::cell::RefCell;
use std::collections::hash_map::Entry;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::rc::Rc;

use glockworks_fs::interface::InodeId;
use rustc_hash::FxHashMap;

use super::exposure::Change;

const SLOT_BYTES: usize = size_of::<u64>();
const FREE: u64 = 0;

#[derive(Default)]
pub struct AtRisk {
    list: RefCell<Option<List>>,
    mapped: RefCell<FxHashMap<InodeId, Stores>>,
}

/// Keeps the node's mark set, and the file listed.
type Stores = (Change, Option<Change>);

struct List {
    file: File,
    listed: FxHashMap<InodeId, Risk>,
    free_slots: Vec<usize>,
    has_complained: bool,
}

struct Risk {
    slot: usize,
    /// Shared with each change that has been accepted, but has not reached the file system.
    on_the_way: Rc<()>,
    has_untold_loss: bool,
}

impl AtRisk {
    pub fn read(path: &Path) -> Vec<InodeId> {
        let bytes = fs::read(path).unwrap_or_default();
        let slots = bytes.as_chunks::<SLOT_BYTES>().0.iter().map(|&slot| u64::from_ne_bytes(slot));
        slots.filter(|&slot| slot != FREE).map(InodeId).collect()
    }

    /// Nothing is listed until this has been called.
    pub fn keep_in(&self, file: File) {
        let (listed, free_slots) = Default::default();
        self.list.replace(Some(List { file, listed, free_slots, has_complained: false }));
    }

    /// It stays listed at least as long as the result lives.
    pub fn add(&self, inode: InodeId) -> Option<Rc<()>> {
        Some(Rc::clone(&self.list.borrow_mut().as_mut()?.enter(inode)?.on_the_way))
    }

    /// Call before a writable page is delivered.
    pub fn expect_stores(&self, inode: InodeId, begin_change: impl FnOnce() -> Change) {
        self.mapped.borrow_mut().entry(inode).or_insert_with(|| (begin_change(), self.add(inode)));
    }

    pub fn expects_stores(&self) -> bool {
        !self.mapped.borrow().is_empty()
    }

    pub fn expect_no_stores(&self, inode: InodeId) {
        self.mapped.borrow_mut().remove(&inode);
    }

    pub fn review_stores(&self, may_have_stores: impl Fn(InodeId) -> bool) {
        self.mapped.borrow_mut().retain(|&inode, _| may_have_stores(inode));
    }

    /// It stays listed until [`Self::note_told`].
    pub fn note_loss(&self, inode: InodeId) {
        if let Some(risk) = self.list.borrow_mut().as_mut().and_then(|list| list.enter(inode)) {
            risk.has_untold_loss = true;
        }
    }

    pub fn note_told(&self, inode: InodeId) {
        if let Some(list) = self.list.borrow_mut().as_mut() {
            list.listed.entry(inode).and_modify(|risk| risk.has_untold_loss = false);
        }
    }

    /// All that has reached the file system is durable.
    pub fn note_durable(&self, inode: InodeId) {
        if let Some(list) = self.list.borrow_mut().as_mut()
            && let Entry::Occupied(entry) = list.listed.entry(inode)
            && entry.get().ends_with_a_commit()
        {
            let slot = entry.remove().slot;
            list.write(slot, FREE);
            list.free_slots.push(slot);
        }
    }

    pub fn review(&self, is_durable: impl Fn(InodeId) -> bool) {
        let mut durable = Vec::new();
        if let Some(List { listed, .. }) = self.list.borrow_mut().as_mut() {
            listed.shrink_to(4 * listed.len());
            let waiting = listed.iter().filter(|(_, risk)| risk.ends_with_a_commit());
            durable.extend(waiting.map(|(&inode, _)| inode).filter(|&inode| is_durable(inode)));
        }
        durable.into_iter().for_each(|inode| self.note_durable(inode));
    }
}

impl Risk {
    fn ends_with_a_commit(&self) -> bool {
        Rc::strong_count(&self.on_the_way) == 1 && !self.has_untold_loss
    }
}

impl List {
    fn enter(&mut self, inode: InodeId) -> Option<&mut Risk> {
        if !self.listed.contains_key(&inode) {
            let slot = self.free_slots.last().copied().unwrap_or(self.listed.len());
            self.write(slot, inode.0).then_some(())?;
            self.free_slots.pop();
            let risk = Risk { slot, on_the_way: Rc::default(), has_untold_loss: false };
            self.listed.insert(inode, risk);
        }
        self.listed.get_mut(&inode)
    }

    fn write(&mut self, slot: usize, value: u64) -> bool {
        let written = self.file.write_all_at(&value.to_ne_bytes(), (slot * SLOT_BYTES) as u64);
        if let Err(error) = &written
            && !std::mem::replace(&mut self.has_complained, true)
        {
            tracing::error!(%error, "cannot list a changed file in /run; make room there");
        }
        written.is_ok()
    }
}
