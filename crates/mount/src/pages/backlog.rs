//! Dirty pages that the kernel takes to be written, and that the file system has yet to accept.
//!
//! Programs wait for a writeback in the kernel, where we cannot fail them, and it loses stores if it
//! fails itself. So one that is held up is answered, and goes on in the *backlog* for as long as it
//! takes. Whatever would have waited for it in the kernel waits for it here, within its own deadline.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::Shared;
use glockworks_fs::interface::{InodeId, PAGE_BYTES};
use tokio::sync::{Notify, oneshot};

/// A writeback that takes longer than this is answered.
const PATIENCE: Duration = Duration::from_millis(100);
/// When the backlog is full, writebacks wait so that the kernel slows the programs down. If one waits
/// for this long, the disk is not merely slower than they are.
const PATIENCE_WHEN_FULL: Duration = Duration::from_secs(3);

/// Ends when its sender is dropped.
type Landing = Shared<oneshot::Receiver<()>>;

pub struct Backlog {
    /// Each page's latest writeback, which lands after its earlier ones.
    latest: RefCell<BTreeMap<(InodeId, u64), Landing>>,
    pages: Cell<u64>,
    most_pages: u64,
    /// It is full and does not move, so no more pages may become dirty.
    is_overflowing: Cell<bool>,
    room_made: Notify,
}

impl Backlog {
    pub fn new(bytes: u64) -> Rc<Self> {
        let (latest, pages, is_overflowing, room_made) = Default::default();
        Rc::new(Self { latest, pages, most_pages: bytes / PAGE_BYTES, is_overflowing, room_made })
    }

    /// How long the kernel may be kept waiting for a writeback, and whether the backlog overflows after that.
    /// It sends a recalled file's pages one by one, so only the first may wait.
    pub fn patience(&self, inode: InodeId) -> (Duration, bool) {
        match self.pages.get() > self.most_pages {
            true if self.is_overflowing.get() => (Duration::ZERO, false),
            true => (PATIENCE_WHEN_FULL, true),
            false => (if self.has(inode) { Duration::ZERO } else { PATIENCE }, false),
        }
    }

    pub fn has(&self, inode: InodeId) -> bool {
        self.latest.borrow().range((inode, 0)..(inode, u64::MAX)).next().is_some()
    }

    /// Lists a writeback until the result is dropped. It must wait for the earlier ones of its pages.
    pub fn add(self: &Rc<Self>, inode: InodeId, pages: Range<u64>) -> impl Drop + use<> {
        let (sender, landing) = oneshot::channel();
        let (landing, count) = (landing.shared(), pages.end - pages.start);
        self.latest.borrow_mut().extend(pages.clone().map(|page| ((inode, page), landing.clone())));
        self.pages.update(|pages| pages + count);
        scopeguard::guard((Rc::clone(self), sender), move |(backlog, _wakes_the_waiters)| {
            let keys = (inode, pages.start)..(inode, pages.end);
            let mut latest = backlog.latest.borrow_mut();
            latest.extract_if(keys, |_, it| it.ptr_eq(&landing)).for_each(drop);
            backlog.pages.update(|pages| pages - count);
            if backlog.pages.get() <= backlog.most_pages && backlog.is_overflowing.take() {
                backlog.room_made.notify_waiters();
            }
        })
    }

    /// Returns true if that is news, and so the writable pages must be recalled.
    pub(super) fn overflow(&self) -> bool {
        self.pages.get() > self.most_pages && !self.is_overflowing.replace(true)
    }

    /// Ends when pages may be handed out to be changed.
    pub async fn has_room(&self) {
        while self.is_overflowing.get() {
            self.room_made.notified().await;
        }
    }

    /// Ends when what it has of these pages at the time of the call has been accepted, or noted as lost.
    pub fn landed(&self, inode: InodeId, pages: &Range<u64>) -> impl Future<Output = ()> + use<> {
        self.landed_among((inode, pages.start)..(inode, pages.end.max(pages.start)))
    }

    pub fn all_landed(&self) -> impl Future<Output = ()> + use<> {
        self.landed_among((InodeId(0), 0)..(InodeId(u64::MAX), u64::MAX))
    }

    fn landed_among(&self, keys: Range<(InodeId, u64)>) -> impl Future<Output = ()> + use<> {
        let mut landings = Vec::from_iter(self.latest.borrow().range(keys).map(|it| it.1.clone()));
        landings.dedup_by(|one, other| one.ptr_eq(other));
        async move {
            for landing in landings {
                let _dropped = landing.await;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::pages::WHOLE_FILE;

    const FILE: InodeId = InodeId(7);

    #[test]
    fn a_page_is_awaited_until_its_latest_writeback_has_landed() {
        let backlog = Backlog::new(1 << 20);
        let has_landed = |pages| backlog.landed(FILE, &pages).now_or_never().is_some();
        let (first, second) = (backlog.add(FILE, 0..2), backlog.add(FILE, 1..3));
        assert_eq!([0..1, 1..2, 3..9].map(has_landed), [false, false, true]);
        drop(first);
        assert_eq!([0..1, 1..2, WHOLE_FILE].map(has_landed), [true, false, false]);
        drop(second);
        assert!(has_landed(WHOLE_FILE));
    }

    #[test]
    fn a_full_backlog_slows_writeback_until_it_overflows_and_then_stops_fills() {
        let backlog = Backlog::new(2 * PAGE_BYTES);
        let entry = backlog.add(FILE, 0..3);
        assert_eq!(backlog.patience(FILE), (PATIENCE_WHEN_FULL, true));
        assert!(backlog.overflow() && !backlog.overflow());
        assert_eq!(backlog.patience(InodeId(8)), (Duration::ZERO, false));
        assert!(backlog.has_room().now_or_never().is_none());
        drop(entry);
        assert!(backlog.has_room().now_or_never().is_some());
    }
}
