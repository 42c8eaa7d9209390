//! The range of a punch or a zeroing, from its request until the kernel has wiped it.
//!
//! The punch takes effect before its reply. The kernel then *wipes* the range from its cache: it
//! zeroes its part of each *edge*, a page that the range covers only partly, and drops the whole
//! pages, dirty or not. It keeps no fault out meanwhile, and waits for those that we do not answer.
//!
//! So a punch is refused if a mapping is faulting on its pages. A fill that comes too late for that waits
//! for the wipe. If the wipe waits for the fill, it gets zeros, but every thread that maps the file is
//! first detained until the wipe is over.
//!
//! A call that such a thread has begun may still store. **If the thread was detained before anybody could
//! see the punch, that store comes before the punch**, and is rightly wiped. Zeros are seen only through
//! fills, but a new size is seen at once, so a zeroing that extends the file detains before it begins.
//! The file's next sync fails if the wipe drops any other dirty page, or if an edge was handed out while
//! some mapper could not be detained. Where the search for mappers can miss one, it also fails if an edge
//! turns out to be dirty before the others go on.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;

use glockworks_fs::interface::{InodeId, PAGE_BYTES};
use glockworks_machine::runs::overlap;
use rustc_hash::FxHashMap;
use tokio::sync::Notify;

use super::cache::PageCache;
use crate::callers::detentions::Stragglers;

pub type Punches = RefCell<FxHashMap<InodeId, Rc<Punch>>>;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Phase {
    /// The file may still have its old contents.
    Begun,
    /// The file has changed, and no other node can change it.
    Held,
    /// The wipe is late, and other nodes may be writing to the range already.
    Released,
    /// The wipe has ended, and any loss is noted.
    Over,
}

pub struct Punch {
    inode: InodeId,
    pub thread: u32,
    /// All that the range touches, and those that lie wholly within it.
    pub pages: Range<u64>,
    pub whole: Range<u64>,
    /// Otherwise the kernel takes no size from us until the wipe is over.
    pub keeps_size: bool,
    /// The size that the file had, if this extends it.
    pub extends_from: Option<u64>,
    /// A handle that can be mapped has asked for one of its pages.
    pub is_in_use: Cell<bool>,
    /// A whole page has been handed out writable before the wipe was known to be over.
    pub may_drop_stores: Cell<bool>,
    /// So has an edge.
    pub has_shown_an_edge: Cell<bool>,
    /// Whether all of the range's mappers could be detained, once that has been tried.
    pub has_all_mappers: Cell<Option<bool>>,
    /// Only those that were found count for that, and there may be others.
    pub may_miss_mappers: Cell<bool>,
    /// An edge has been written back since one was handed out.
    has_a_dirty_edge: Cell<bool>,
    /// Those that were detained before the punch could be seen.
    pub stragglers: Stragglers,
    /// How many fills have been let past the wipe.
    pub passes: Cell<u32>,
    /// The file may have changed, and the call has not been answered with success.
    pub owes_a_wipe: Cell<bool>,
    phase: Cell<Phase>,
    changed: Notify,
}

impl Punch {
    pub fn enter(&self, phase: Phase) {
        self.phase.set(phase);
        self.changed.notify_waiters();
    }

    pub fn has_an_edge_among(&self, pages: &Range<u64>) -> bool {
        let ends = [self.pages.start, self.pages.end - 1];
        ends.iter().any(|end| pages.contains(end) && !self.whole.contains(end))
    }

    /// The kernel keeps no count of these.
    pub fn may_zero_stores(&self) -> bool {
        self.has_shown_an_edge.get() && !self.has_stopped_all_stores()
    }

    pub fn has_stopped_all_stores(&self) -> bool {
        self.has_all_mappers.get() == Some(true) && !self.may_miss_mappers.get()
    }

    /// Whether a wipe that comes after other nodes' changes leaves these pages right.
    pub fn may_be_late_for(&self, pages: &Range<u64>) -> bool {
        self.keeps_size && !self.has_an_edge_among(pages)
    }

    pub fn has_reached(&self, phase: Phase) -> bool {
        self.phase.get() >= phase
    }

    pub async fn reach(&self, phase: Phase) {
        while !self.has_reached(phase) {
            self.changed.notified().await;
        }
    }
}

impl PageCache {
    /// From now until [`Self::end_punch`], fills in the range must go by the result.
    pub fn begin_punch(
        &self,
        inode: InodeId,
        bytes: &Range<u64>,
        (size, keeps_size): (u64, bool),
        thread: u32,
    ) -> Rc<Punch> {
        let punch = Rc::new(Punch {
            inode,
            thread,
            pages: bytes.start / PAGE_BYTES..bytes.end.div_ceil(PAGE_BYTES),
            whole: bytes.start.div_ceil(PAGE_BYTES)..bytes.end / PAGE_BYTES,
            keeps_size,
            extends_from: (!keeps_size && bytes.end > size).then_some(size),
            is_in_use: Cell::new(false),
            may_drop_stores: Cell::new(false),
            has_shown_an_edge: Cell::new(false),
            has_all_mappers: Cell::new(None),
            may_miss_mappers: Cell::new(false),
            has_a_dirty_edge: Cell::new(false),
            stragglers: Stragglers::default(),
            passes: Cell::new(0),
            owes_a_wipe: Cell::new(false),
            phase: Cell::new(Phase::Begun),
            changed: Notify::new(),
        });
        self.punches.borrow_mut().insert(inode, Rc::clone(&punch));
        punch
    }

    pub fn end_punch(&self, punch: &Rc<Punch>) {
        let mut punches = self.punches.borrow_mut();
        if punches.get(&punch.inode).is_some_and(|it| Rc::ptr_eq(it, punch)) {
            punches.remove(&punch.inode);
        }
        // The kernel takes a failure to mean that nothing has changed, and waits for no older fill.
        if punch.owes_a_wipe.get() {
            self.unwiped_punches.update(|count| count + 1);
            self.metadata.names.attributes_changed(punch.inode);
        }
        punch.enter(Phase::Over);
    }

    /// Call for each write-back.
    pub fn note_dirty_pages(&self, inode: InodeId, pages: &Range<u64>) {
        let is_hit = |it: &Rc<Punch>| it.has_shown_an_edge.get() && it.has_an_edge_among(pages);
        if let Some(punch) = self.punch_of(inode).filter(is_hit) {
            punch.has_a_dirty_edge.set(true);
            punch.changed.notify_waiters();
        }
    }

    /// Call after the wipe, which leaves an edge dirty if it was, and before the detained threads go on.
    pub async fn may_have_zeroed_stores(&self, punch: &Punch) -> bool {
        if punch.may_zero_stores() && punch.has_all_mappers.get() == Some(true) {
            let one_is_dirty = async {
                while !punch.has_a_dirty_edge.get() {
                    punch.changed.notified().await;
                }
            };
            // The recall of a dirty page would wait for the punch's own lock.
            tokio::select! {
                biased;
                () = one_is_dirty => {}
                () = self.recall_pages(punch.inode, punch.pages.clone(), false) => {}
            }
            return punch.has_a_dirty_edge.get() || punch.has_all_mappers.get() != Some(true);
        }
        punch.may_zero_stores()
    }

    /// Whether a wipe that has dropped so many dirty bytes may have taken a store that followed the punch.
    pub async fn may_have_wiped_later_stores(&self, punch: &Punch, dropped: u64) -> bool {
        // The threads of a released punch may have gone on to new calls.
        let is_guarded = || punch.has_stopped_all_stores() && !punch.has_reached(Phase::Released);
        if dropped == 0 || !is_guarded() {
            return dropped > 0;
        }
        let file = (self.gateway.device.get(), punch.inode);
        let earlier =
            self.gateway.callers.dirtied_only_by(&punch.stragglers, file, punch.thread).await;
        !is_guarded() || earlier.is_none_or(|earlier| dropped > earlier)
    }

    pub fn punch_of(&self, inode: InodeId) -> Option<Rc<Punch>> {
        self.punches.borrow().get(&inode).cloned()
    }

    pub fn all_punches(&self) -> Vec<Rc<Punch>> {
        self.punches.borrow().values().cloned().collect()
    }

    pub fn punch_over(&self, inode: InodeId, pages: &Range<u64>) -> Option<Rc<Punch>> {
        self.punch_of(inode).filter(|punch| overlap(&punch.pages, pages))
    }
}
