//! The kernel's own idea of each file's size, and our three ways to reach it.
//!
//! The kernel goes by that size in page faults, `sendfile`, cached reads and `SEEK_END`, and cuts
//! writeback off at it. A reply that changes it also *cuts* the cached pages: those beyond it are
//! dropped and the rest of its own page is cleared, dirty or not, whenever the caller gets to run.
//!
//! - [`ledger`] records where the size can be, and all that may still change it.
//! - [`landing`] finds out when a reply has had its effect.
//! - [`ends`] lists the sizes that an append may have started from.
//! - [`readers`] keeps the size from rising under a `read` that has an old last page.
//! - [`watches`] raises it as other nodes grow a file that is open here.
//! - This module raises the size, which cuts nothing, lowers it, and reads it.
//!
//! The rules for using them are in `pages::sizes::gate`.

mod ends;
pub(crate) mod gate;
mod landing;
mod ledger;
mod readers;
mod watches;

use std::cell::{Cell, RefCell, RefMut};
use std::io;
use std::rc::{Rc, Weak};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{LocalBoxFuture, ready};
use glockworks_fs::interface::{Attributes, InodeId};
use glockworks_machine::OwnFile;
use glockworks_machine::linux::blocking::Lane;
use glockworks_runtime::{Instant, sleep, spawn};
use rustc_hash::FxHashMap;
use tokio::sync::{Notify, oneshot};

use self::ends::Ends;
use self::ledger::Ledger;
pub use self::ledger::{Bounds, Effect, Pending};
use self::readers::Readers;
pub use self::watches::SizeWatch;
use self::watches::{Reviewer, Watched};
use super::cache::PageCache;
use super::cached_writes::CachedWrites;
use super::truncates::Truncates;
use crate::barriers::gateway::Gateway;
use crate::barriers::own_calls::Purpose;
use crate::callers::glances::is_seen_in;
use crate::callers::watches::waits_for_a_page;
use crate::metadata::MetadataCache;

const LOOK_INTERVAL: Duration = Duration::from_micros(50);
/// After this many looks at a thread, the kernel is asked too. It may not say what threads wait for.
const LOOKS_AT_A_TIME: usize = 200;
/// The hold on the file's size keeps out nearly all that gets a reply dropped.
const TRIES_TO_LOWER: usize = 3;

/// The sizes that the kernel may have for its files.
pub struct SizeCache {
    pub gateway: Rc<Gateway>,
    pub metadata: Rc<MetadataCache>,
    pub pages: Rc<PageCache>,
    this: Weak<Self>,
    pub(super) truncates: Truncates,
    pub cached_writes: CachedWrites,
    ledger: RefCell<Ledger>,
    ends: RefCell<Ends>,
    /// Something has landed, or has been sent.
    changed: Notify,
    watched: RefCell<FxHashMap<InodeId, Watched>>,
    reviewer: RefCell<Option<Reviewer>>,
    last_hidden_end: Cell<Option<Instant>>,
    /// The session has let go of handles that the kernel may still have.
    pub has_lost_count: Cell<bool>,
    readers: RefCell<Readers>,
}

impl SizeCache {
    pub fn new(pages: Rc<PageCache>) -> Rc<Self> {
        let (truncates, cached_writes, readers) = Default::default();
        let (ledger, ends, changed, watched, reviewer, last_hidden_end, has_lost_count) =
            Default::default();
        Rc::new_cyclic(|this| Self {
            gateway: Rc::clone(&pages.gateway),
            metadata: Rc::clone(&pages.metadata),
            pages,
            this: Weak::clone(this),
            truncates,
            cached_writes,
            ledger,
            ends,
            changed,
            watched,
            reviewer,
            last_hidden_end,
            has_lost_count,
            readers,
        })
    }

    pub fn sweep(&self) {
        self.sweep_truncates();
        self.pages.sweep();
    }

    pub(super) fn shared(&self) -> Rc<Self> {
        self.this.upgrade().expect("the cache is only ever reached through an Rc")
    }

    pub fn knows_size(&self, inode: InodeId) -> bool {
        self.ledger.borrow().knows(inode)
    }

    pub fn introduce_size(&self, inode: InodeId, size: u64) {
        self.ledger.borrow_mut().introduce(inode, size);
        self.publish_size(inode);
    }

    pub(crate) fn forget_size(&self, inode: InodeId) {
        self.ledger.borrow_mut().forget(inode);
        self.ends().forget(inode);
        self.changed.notify_waiters();
    }

    pub fn size_bounds(&self, inode: InodeId) -> Bounds {
        self.ledger.borrow().bounds(inode)
    }

    pub fn ends(&self) -> RefMut<'_, Ends> {
        self.ends.borrow_mut()
    }

    /// Call while a holder of the kernel's lock on the file is waiting for our answer.
    pub fn forget_old_ends(&self, inode: InodeId) {
        self.ends().narrow(&self.ledger.borrow(), inode, 0);
    }

    pub fn ceiling_without(&self, inode: InodeId, numbers: &[u64]) -> u64 {
        self.ledger.borrow().ceiling_without(inode, numbers)
    }

    pub fn find_pending(
        &self,
        inode: InodeId,
        which: impl Fn(&Pending) -> bool,
    ) -> Option<Pending> {
        self.ledger.borrow().pending(inode).iter().copied().find(which)
    }

    pub fn is_pending(&self, inode: InodeId, which: impl Fn(&Pending) -> bool) -> bool {
        self.find_pending(inode, which).is_some()
    }

    /// Call in the same poll as a reply to `thread` that has this effect. Returns its number.
    pub fn send_size(&self, inode: InodeId, thread: u32, size: u64, effect: Effect) -> u64 {
        let number = self.ledger.borrow_mut().send(inode, thread, size, effect);
        self.ends().note(&self.ledger.borrow(), inode, size, effect);
        self.publish_size(inode);
        self.changed.notify_waiters();
        if effect.cuts() {
            self.note_last_page(inode, size);
        }
        number
    }

    /// For a request for a hot file's attributes. Returns whether these old ones will do, because the
    /// kernel only wants to check a permission, and has the right mode. It then drops the reply.
    pub fn admit_check(&self, file: &Attributes, thread: u32) -> bool {
        // If the file has shrunk, this is the last chance to lower the size before it is opened.
        self.size_bounds(file.inode).ceiling <= file.size
            && self.metadata.protections.borrow().is_in_place(file.into())
            && is_seen_in(&*self.gateway.machine, thread, "fuse_permission")
            && self.gateway.machine.invalidate_attributes(self.gateway.node_of(file.inode)).is_ok()
    }

    /// Call before handing out a page that ends short of the kernel's size.
    pub fn note_short_page(&self, inode: InodeId, end: u64) {
        self.ledger.borrow_mut().note_short_page(inode, end);
    }

    /// Raises the kernel's size to at least `size`, once nothing can take it back below that. It
    /// goes on if the result is dropped. It never waits for a page.
    pub fn raise_size(&self, inode: InodeId, size: u64) -> LocalBoxFuture<'static, ()> {
        let number = self.send_size(inode, 0, size, Effect::OwnRaise);
        if self.can_raise_at_once(inode, size) {
            let _not_cached =
                self.gateway.machine.raise_size_of_unopened(self.gateway.node_of(inode), size);
            self.land(inode, |it| it.number == number);
            return ready(()).boxed_local();
        }
        let cache = self.shared();
        let raised = async move {
            cache.outwait_readers(inode, size).await;
            cache.see_landed(inode, |it| it.effect.holds_back_raises() && it.size < size).await;
            cache.notify_size(inode, size).await;
            cache.land(inode, |it| it.number == number);
        };
        let raised = raised.boxed_local().shared();
        spawn(raised.clone());
        raised.boxed_local()
    }

    /// The notification locks the last page. So does a fill, which `posix_fadvise` can start through
    /// any handle, even one that only writes. Only the event loop can give the kernel a first one.
    fn can_raise_at_once(&self, inode: InodeId, size: u64) -> bool {
        let is_in_the_way = |it: &Pending| {
            it.effect.holds_back_raises() && it.size < size
                || it.effect.cuts()
                || it.effect == Effect::Wipe
        };
        !(self.has_handles(inode)
            || self.pages.has_pages(inode)
            || self.is_pending(inode, is_in_the_way)
            || self.gateway.own_calls.is_using(inode)
            || self.has_lost_count.get())
    }

    /// Starts a `stat` of our own, which lowers the kernel's size to that in `attributes` and cuts
    /// the pages. Returns the number of the cut.
    pub fn start_lowering(&self, attributes: Attributes) -> u64 {
        let (inode, size) = (attributes.inode, attributes.size);
        let look = self.send_size(inode, 0, 0, Effect::OwnLook);
        let cut = self.send_size(inode, 0, size, Effect::OwnCut);
        let lower = async move |file: &dyn OwnFile| {
            for _ in 0..TRIES_TO_LOWER {
                file.fresh_size().await?;
                if file.cached_size().await? <= size {
                    break;
                }
            }
            file.cached_size().await
        };
        let lowered = self.gateway.through_own_mount(inode, Purpose::Lower(attributes), lower);
        let cache = self.shared();
        spawn(async move {
            let kept = lowered.await.ok();
            cache.land(inode, |it| it.number == cut);
            cache.end_look(inode, look, kept);
        });
        cut
    }

    /// The size that the kernel has just now. This waits for no lock.
    pub fn read_size(&self, inode: InodeId) -> impl Future<Output = io::Result<u64>> + use<> {
        let look = self.send_size(inode, 0, 0, Effect::OwnLook);
        let read = async |file: &dyn OwnFile| file.cached_size().await;
        let read = self.gateway.through_own_mount(inode, Purpose::Probe, read);
        let (cache, (done, outcome)) = (self.shared(), oneshot::channel());
        spawn(async move {
            let size = read.await;
            cache.end_look(inode, look, size.as_ref().ok().copied());
            let _nobody_waits = done.send(size);
        });
        outcome.map(|size| size.unwrap_or_else(|_| Err(io::ErrorKind::Interrupted.into())))
    }

    /// Whether `thread` waits for a page, which may be one whose read we have not answered.
    pub async fn is_blocked_on_a_page(&self, thread: u32) -> bool {
        self.gateway
            .machine
            .start_in(Lane::Look, async move |worker| waits_for_a_page(worker, thread).await)
            .await
    }

    /// The notification raises the size first, and may then block on a page that is waiting for it.
    async fn notify_size(&self, inode: InodeId, size: u64) {
        let (node, (running, runner)) = (self.gateway.node_of(inode), oneshot::channel());
        let notified = self.gateway.machine.start_in(Lane::Recall, async move |worker| {
            let _nobody_waits = running.send(worker.thread());
            let _not_cached = worker.raise_size(node, size).await;
        });
        let is_blocked = async {
            if !self.pages.has_unanswered_reads(inode) {
                sleep(Duration::from_millis(1)).await;
            }
            let Ok(thread) = runner.await else { return };
            let (_still_wanted, wanted) = tokio::sync::watch::channel(());
            loop {
                let wanted = wanted.clone();
                let look = self.gateway.machine.start(async move |worker| {
                    for _ in (0..LOOKS_AT_A_TIME).take_while(|_| wanted.has_changed().is_ok()) {
                        if waits_for_a_page(worker, thread).await {
                            return true;
                        }
                        worker.sleep(LOOK_INTERVAL).await;
                    }
                    false
                });
                if look.await || self.read_size(inode).await.is_ok_and(|kept| kept >= size) {
                    return;
                }
            }
        };
        tokio::select! {
            biased;
            () = notified => {}
            () = is_blocked => {}
        }
    }

    fn end_look(&self, inode: InodeId, look: u64, size: Option<u64>) {
        self.ledger.borrow_mut().saw(inode, look, size);
        self.changed.notify_waiters();
    }

    /// The kernel is done with the chosen sizes.
    pub fn land(&self, inode: InodeId, which: impl Fn(&Pending) -> bool) {
        if self.ledger.borrow_mut().land_all(inode, which) {
            self.changed.notify_waiters();
        }
    }
}
