//! What the kernel has been given, and how it is taken back.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::{Deref, Range};
use std::rc::{Rc, Weak};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{LocalBoxFuture, join_all};
use glockworks_fs::interface::{
    Attributes, InodeId, Interest, MovedDirectory, Timestamp, UpperCache,
};
use glockworks_runtime::{Instant, now};
use nix::errno::Errno;
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::sync::Notify;

use crate::attributes::installs::Install;
use crate::attributes::protections::Protections;
use crate::barriers::gateway::Gateway;
use crate::durability::at_risk::AtRisk;
use crate::fuse::background::BackgroundLimit;
use crate::handles::closes::{Markers, Transfers};
use crate::machine::Machine;
use crate::names::cache::{Follower, NameCache};
use crate::names::changes::Name;
use crate::pages::backlog::Backlog;
use crate::pages::punches::Punches;
use crate::pages::recalls::Pages;
use crate::pages::retained::Retained;
use crate::pages::sizes::{Readers, Sizes};
use crate::pages::streams::Streams;
use crate::pages::truncates::Truncates;
use crate::records::{Need, Records};
use crate::supervisor::{HIDDEN_END, Link};

type SendClaim = Box<dyn FnOnce()>;

/// One mount's record of the kernel's caches. It outlives the node's incarnations.
///
/// It may list more than the kernel has, never less. It does not follow the kernel's inode cache,
/// which is bounded only by the machine's memory: timeouts and recalls bound this one.
pub struct KernelCache {
    this: Weak<Self>,
    gateway: Rc<Gateway>,
    pub names: Rc<NameCache>,
    pub follower: Follower,
    pub background: BackgroundLimit,
    /// The number of the mount's device, which is also that of its connection.
    pub device: Cell<u64>,
    pub(crate) sizes: Sizes,
    pub(crate) truncates: Truncates,
    pub(crate) punches: Punches,
    pub transfers: Rc<Transfers>,
    pub markers: Markers,
    pub readers: RefCell<Readers>,
    pub protections: Rc<RefCell<Protections>>,
    pub retained: RefCell<Retained>,
    pub backlog: Rc<Backlog>,
    pub at_risk: Rc<AtRisk>,
    pub streams: RefCell<Streams>,
    /// Woken whenever the file system has refused dirty pages, which the kernel takes to be written.
    pub stores_lost: Notify,
    pub(crate) inodes: Records<Cached>,
    pub(crate) installs: RefCell<FxHashMap<InodeId, Install>>,
    /// By file and handle, each to be sent before the file's lock is shared or given up.
    pub unsent_claims: RefCell<BTreeMap<(InodeId, u64), SendClaim>>,
}

#[derive(Default)]
pub(crate) struct Cached {
    pub(crate) pages: Option<Box<Pages>>,
    /// The thread and first page of the latest fill, and when it was.
    pub(crate) last_fill: (u32, u64, Instant),
    /// See [`KernelCache::unchanging_time`].
    modified: Option<Timestamp>,
}

impl Deref for KernelCache {
    type Target = Gateway;

    fn deref(&self) -> &Gateway {
        &self.gateway
    }
}

impl KernelCache {
    pub fn new(machine: Rc<dyn Machine>, link: Link, buffer_bytes: u64) -> Rc<Self> {
        let (gateway, protections) = (Gateway::new(machine, link), Rc::default());
        let names = NameCache::new(Rc::clone(&gateway), Rc::clone(&protections));
        Rc::new_cyclic(|this| Self {
            this: Weak::clone(this),
            gateway,
            follower: Follower::new(Rc::clone(&names)),
            names,
            background: BackgroundLimit::default(),
            device: Cell::new(0),
            sizes: Sizes::default(),
            truncates: Truncates::default(),
            punches: Punches::default(),
            transfers: Rc::default(),
            markers: Markers::default(),
            readers: RefCell::default(),
            protections,
            unsent_claims: RefCell::default(),
            retained: Retained::new(buffer_bytes).into(),
            backlog: Backlog::new(buffer_bytes),
            at_risk: Rc::default(),
            streams: Streams::new(buffer_bytes).into(),
            stores_lost: Notify::new(),
            inodes: Records::default(),
            installs: RefCell::default(),
        })
    }

    /// The kernel has dropped this inode, though it may have looked it up again since.
    pub fn forgotten(&self, inode: InodeId, lookups: u64) {
        self.protections.borrow_mut().forget(inode, lookups);
        if self.protections.borrow().get(inode).is_none() {
            self.forget_size(inode);
            self.follower.forget(inode);
        }
        if self.has_pages(inode)
            && self.machine.invalidate_attributes(self.node_of(inode)) == Err(Errno::ENOENT)
        {
            self.change_pages(inode, Pages::clear);
        }
    }

    pub fn has_pages(&self, inode: InodeId) -> bool {
        self.existing(inode, |cached| cached.pages.is_some()) == Some(true)
    }

    /// A modification time that stays the same while the file is in use, for replies that nobody sees.
    pub fn unchanging_time(&self, file: &Attributes) -> Timestamp {
        self.record(file.inode, now(), |cached| *cached.modified.get_or_insert(file.modified))
    }

    /// Drops the records that have run out.
    pub fn sweep(&self) {
        self.streams.borrow_mut().drop_idle();
        self.sweep_truncates();
        self.names.sweep();
        self.inodes.sweep(|it, _| if it.pages.is_some() { Need::UntilUsed } else { Need::None });
    }

    /// The threads that must run before something can go on, wherever they are by now.
    pub fn take_late_threads(&self) -> FxHashSet<u32> {
        self.callers.take_late().into_iter().chain(self.names.stragglers()).collect()
    }

    /// For an inode whose lock is leaving. The budget counts records by the node's locks, so in a scan
    /// they must go as fast as those do.
    fn drop_record_if_empty(&self, inode: InodeId) {
        let is_empty = |cached: &mut Cached| {
            cached.pages.is_none() && cached.last_fill.0 == 0 && cached.modified.is_none()
        };
        if self.existing(inode, is_empty) == Some(true) {
            self.inodes.remove(inode);
        }
    }

    fn send_claims(&self, inode: InodeId) {
        let handles = (inode, 0)..=(inode, u64::MAX);
        let due = Vec::from_iter(self.unsent_claims.borrow_mut().extract_if(handles, |_, _| true));
        due.into_iter().for_each(|(_, send)| send());
    }

    pub(crate) fn record<T>(
        &self,
        inode: InodeId,
        now: Instant,
        change: impl FnOnce(&mut Cached) -> T,
    ) -> T {
        self.inodes.change(inode, now, change)
    }

    pub(crate) fn existing<T>(
        &self,
        inode: InodeId,
        change: impl FnOnce(&mut Cached) -> T,
    ) -> Option<T> {
        self.inodes.existing(inode, change)
    }

    pub(crate) fn shared(&self) -> Rc<Self> {
        self.this.upgrade().expect("the cache is only ever reached through an Rc")
    }
}

impl UpperCache for KernelCache {
    fn recall_metadata(&self, inode: InodeId) -> LocalBoxFuture<'static, ()> {
        self.send_claims(inode);
        let recalled = self.names.take_back_metadata(inode);
        self.drop_record_if_empty(inode);
        recalled
    }

    fn note_durable(&self, inode: InodeId) {
        if !self.may_have_unseen_stores(inode) {
            self.at_risk.expect_no_stores(inode);
        }
        self.at_risk.note_durable(inode);
    }

    fn refresh_attributes(&self, inode: InodeId) {
        self.send_claims(inode);
        self.names.attributes_changed(inode);
    }

    fn renew_protection(&self, inode: InodeId) -> LocalBoxFuture<'static, ()> {
        self.protections.borrow_mut().doubt(inode);
        let cache = self.shared();
        async move { cache.install_announced(inode).await }.boxed_local()
    }

    fn roll_call(&self) -> LocalBoxFuture<'static, ()> {
        self.machine.start_in(crate::linux::blocking::Lane::Recall, async |_| ()).boxed_local()
    }

    fn directory_will_move(&self, from: Name, to: MovedDirectory) -> Option<u64> {
        self.follower.expect_move(&from, to)
    }

    fn move_was_heard_in_time(
        &self,
        directory: InodeId,
        receipt: u64,
    ) -> LocalBoxFuture<'static, ()> {
        let mut moves = self.names.moves.borrow_mut();
        moves.note_heard_in_time(directory, receipt);
        join_all(moves.wait_for(directory)).map(drop).boxed_local()
    }

    fn directory_may_be_removed(&self, directory: InodeId) {
        self.follower.expect_removal(directory);
    }

    fn directory_removed(&self, directory: InodeId) -> LocalBoxFuture<'static, ()> {
        self.names.tree.borrow_mut().note_end(directory);
        let is_known = self.names.tree.borrow().has(directory);
        join_all(is_known.then(|| self.follower.discard_for_good(directory)))
            .map(drop)
            .boxed_local()
    }

    fn is_in_use(&self, inode: InodeId) -> bool {
        self.follower.is_held(inode)
    }

    fn interest(&self, inode: InodeId) -> Interest {
        self.sizes.interest(inode)
    }

    fn hides_end(&self, inode: InodeId) -> bool {
        self.size_bounds(inode).floor >= HIDDEN_END
    }

    fn follow_growth(&self, inode: InodeId, size: u64) -> LocalBoxFuture<'static, ()> {
        let (cache, followed) = (self.shared(), self.follow_size(inode, size));
        Box::pin(async move {
            followed.await;
            cache.retire_old_ends(inode).await;
        })
    }

    fn review_size(&self, inode: InodeId) -> LocalBoxFuture<'static, ()> {
        self.have_size_reviewed(inode)
    }

    fn hear_closes(&self, inode: InodeId) -> LocalBoxFuture<'static, ()> {
        let cache = self.shared();
        Box::pin(async move { cache.await_releases(inode).await })
    }

    fn may_store(&self, inode: InodeId) -> bool {
        self.has_writable_pages(inode) || self.has_unanswered_reads(inode)
    }

    fn read_only_pages(&self, inode: InodeId) -> Vec<Range<u64>> {
        let runs = self.existing(inode, |cached| cached.pages.as_deref().map(Pages::read_only));
        runs.flatten().unwrap_or_default()
    }

    fn retains(&self, inode: InodeId, pages: &Range<u64>) -> bool {
        self.retained.borrow().frames_among(inode, pages).next().is_some()
    }

    fn take_late_stores(&self, inode: InodeId, pages: &mut Range<u64>) -> Vec<(u64, Bytes)> {
        self.retained.borrow_mut().take_safe_stores(inode, pages)
    }

    fn pages_leave(&self, inode: InodeId, pages: Range<u64>, turn: Option<u64>, size: u64) {
        self.retained.borrow_mut().note_departure(inode, &pages, turn, size);
    }

    fn bytes_will_change(&self, inode: InodeId, bytes: Range<u64>) {
        self.retained.borrow_mut().overtake(inode, &bytes);
    }

    fn recall_progress(&self, inode: InodeId) -> u64 {
        self.slices_recalled(inode)
    }

    fn recall_pages(
        &self,
        inode: InodeId,
        pages: Range<u64>,
        writable_only: bool,
    ) -> LocalBoxFuture<'static, ()> {
        let which = if writable_only {
            crate::pages::recalls::Which::Writable
        } else {
            crate::pages::recalls::Which::All
        };
        self.take_back_pages(inode, pages, which)
    }
}
