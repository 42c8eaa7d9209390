//! Keeping the kernel's size of a file up with other nodes' growth, while it is open here.
//!
//! Page faults, `sendfile`, `splice`, `copy_file_range` and asynchronous reads stop at that size
//! without a request, and an append counts its file position from there. The file system lets
//! nobody see growth until we have followed it.
//!
//! A raise must wait for each reply that would take the size back, and so for that reply's caller to
//! run, and for each reader that may have the old last page. The growth waits for as long as that takes.

use std::collections::hash_map::Entry;
use std::rc::{Rc, Weak};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{LocalBoxFuture, OptionFuture, ready};
use glockworks_fs::interface::{Deadline, InodeId, Interest};
use glockworks_runtime::{now, timeout};
use glockworks_supervisor::{HIDDEN_END, Listing};
use tokio::sync::oneshot;

use super::SizeCache;
use super::readers::CachedReads;

/// The node that has shortened the file is waiting meanwhile.
const LONGEST_REVIEW: Duration = Duration::from_millis(3200);

/// Starts giving the kernel a file's true size, and drops the sender when that is done.
pub type Reviewer = Box<dyn Fn(InodeId, oneshot::Sender<()>)>;

#[derive(Default)]
pub struct Watched {
    watches: usize,
    /// How many of them are for handles that only append.
    appenders: usize,
    /// How many are for handles that the kernel may have by now.
    handed_over: usize,
    /// Has the supervisor hide the file's end. Only handles that can read keep it, since the kernel
    /// would judge an append by the hidden size.
    listing: Weak<Listing>,
    pub(super) cached_reads: CachedReads,
}

/// While this lives, the kernel's size of the file follows its growth.
pub struct SizeWatch {
    cache: Rc<SizeCache>,
    inode: InodeId,
    _listing: Option<Rc<Listing>>,
    only_appends: bool,
    is_handed_over: bool,
    uses_page_cache: bool,
}

impl SizeWatch {
    /// Call once, before the kernel is given the handle.
    pub fn hand_over(mut self, uses_page_cache: bool) -> Self {
        (self.is_handed_over, self.uses_page_cache) = (true, uses_page_cache);
        let (cache, inode) = (&self.cache, self.inode);
        let mut watched = cache.watched.borrow_mut();
        let file = watched.get_mut(&inode).expect("every watch is counted");
        file.handed_over += 1;
        if uses_page_cache {
            file.cached_reads.add_handle(|| {
                let bounds = cache.pages.has_pages(inode).then(|| cache.size_bounds(inode))?;
                Some(bounds.floor..=bounds.ceiling)
            });
        }
        drop(watched);
        self
    }
}

impl SizeCache {
    pub fn interest(&self, inode: InodeId) -> Interest {
        match self.watched.borrow().get(&inode) {
            None => Interest::Nothing,
            Some(file) if file.appenders == file.watches => Interest::Appends,
            Some(_) => Interest::Everything,
        }
    }

    pub(super) fn has_handles(&self, inode: InodeId) -> bool {
        self.watched.borrow().get(&inode).is_some_and(|file| file.handed_over > 0)
    }
}

impl Drop for SizeWatch {
    fn drop(&mut self) {
        if let Entry::Occupied(mut file) = self.cache.watched.borrow_mut().entry(self.inode) {
            file.get_mut().watches -= 1;
            file.get_mut().appenders -= usize::from(self.only_appends);
            file.get_mut().handed_over -= usize::from(self.is_handed_over);
            if self.uses_page_cache {
                file.get_mut().cached_reads.remove_handle();
            }
            if file.get().watches == 0 {
                file.remove();
            }
        }
    }
}

impl SizeCache {
    /// Call before the file is opened, or in the same poll as its creation.
    pub fn watch_size(&self, inode: InodeId, can_read: bool, appends: bool) -> SizeWatch {
        let mut watched = self.watched.borrow_mut();
        let file = watched.entry(inode).or_default();
        let only_appends = appends && !can_read;
        file.watches += 1;
        file.appenders += usize::from(only_appends);
        let list =
            || Rc::new(self.gateway.link.list_watched(inode.0, self.ledger.borrow().latest(inode)));
        let listing = can_read.then(|| file.listing.upgrade().unwrap_or_else(list));
        listing.iter().for_each(|listing| file.listing = Rc::downgrade(listing));
        SizeWatch {
            cache: self.shared(),
            inode,
            _listing: listing,
            only_appends,
            is_handed_over: false,
            uses_page_cache: false,
        }
    }

    /// Tells the supervisor, which keeps part of the size when it hides the end.
    pub(super) fn publish_size(&self, inode: InodeId) {
        if let Some(file) = self.watched.borrow().get(&inode)
            && let Some(listing) = file.listing.upgrade()
        {
            listing.set_size(self.ledger.borrow().latest(inode));
        }
    }

    /// A file that the kernel does not have yet gets its size from the reply that brings it.
    pub fn follow_size(&self, inode: InodeId, size: u64) -> LocalBoxFuture<'static, ()> {
        if !self.knows_size(inode) || self.size_bounds(inode).floor >= size {
            return ready(()).boxed_local();
        }
        self.raise_size(inode, size)
    }

    /// A review needs the file system, which only a session has.
    pub fn set_size_reviewer(&self, reviewer: Reviewer) {
        self.reviewer.replace(Some(reviewer));
    }

    /// The review goes on if it takes too long.
    pub(crate) fn have_size_reviewed(&self, inode: InodeId) -> LocalBoxFuture<'static, ()> {
        let (done, review) = oneshot::channel();
        if let Some(start) = &*self.reviewer.borrow()
            && self.interest(inode) > Interest::Nothing
        {
            start(inode, done);
        }
        // The review waits for a truncate here, which may be waiting for a review on the asker's node.
        let review = (!self.has_notice(inode)).then(|| timeout(LONGEST_REVIEW, review));
        OptionFuture::from(review).map(drop).boxed_local()
    }

    /// The supervisor has raised the file's size past [`HIDDEN_END`], while it covered for us.
    pub fn note_hidden_end(&self, inode: InodeId, size: u64) {
        if !self.knows_size(inode) {
            return;
        }
        self.last_hidden_end.set(Some(now()));
        self.ledger.borrow_mut().overtake(inode, size);
        // A raise would wait for the cut, the cut for a page, and that page's fill for the raise.
        if self.is_pending(inode, |it| it.effect.cuts()) {
            self.ledger.borrow_mut().note_raise_beside_cuts(inode, size);
            self.changed.notify_waiters();
        } else {
            drop(self.raise_size(inode, size));
        }
    }

    /// Whether a call that is under way can have met the hidden end of some file.
    pub fn has_just_hidden_an_end(&self) -> bool {
        self.last_hidden_end.get().is_some_and(|it| it.elapsed() < Deadline::LIMIT)
    }

    /// Whether the kernel may have [`HIDDEN_END`] for the size of a file that is shorter.
    pub fn may_hide_end(&self, inode: InodeId, size: u64) -> bool {
        let ceiling = self.size_bounds(inode).ceiling;
        let is_listed = |file: &Watched| file.listing.strong_count() > 0;
        size < HIDDEN_END && (HIDDEN_END..u64::MAX).contains(&ceiling)
            || self.watched.borrow().get(&inode).is_some_and(is_listed)
                && !self.gateway.link.has_caught_up()
    }
}
