//! What the kernel has been given, and how it is taken back.

use std::cell::{Cell, OnceCell};
use std::convert::Infallible;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{LocalBoxFuture, join_all};
use glockworks_fs::interface::{InodeId, Interest, Memory, MovedDirectory, UpperCache};
use glockworks_machine::Machine;
use glockworks_machine::linux::background::BackgroundLimit;
use glockworks_runtime::sleep;
use glockworks_supervisor::{HIDDEN_END, Link};
use nix::errno::Errno;
use rustc_hash::FxHashSet;
use tokio::sync::Notify;

use crate::barriers::gateway::Gateway;
use crate::barriers::guards::{Guard, start_guard};
use crate::handles::UnsentClaims;
use crate::handles::closes::Closes;
use crate::metadata::MetadataCache;
use crate::metadata::changes::Name;
use crate::pages::cache::PageCache;
use crate::pages::sizes::SizeCache;

/// What one costs in the tree.
const BYTES_PER_DIRECTORY: usize = 500;
const FEWEST_DIRECTORIES: usize = 4096;
/// Calls are served in the pauses.
const SHED_AT_ONCE: usize = 256;
const SHEDDING_PAUSE: Duration = Duration::from_micros(500);

/// One mount's record of the kernel's caches. It outlives the node's incarnations.
///
/// It may list more than the kernel has, never less. It does not follow the kernel's inode cache,
/// which is bounded only by the machine's memory: timeouts and recalls bound this one.
pub struct KernelCache {
    pub gateway: Rc<Gateway>,
    pub metadata: Rc<MetadataCache>,
    pub pages: Rc<PageCache>,
    pub sizes: Rc<SizeCache>,
    pub background: BackgroundLimit,
    pub closes: Rc<Closes>,
    pub unsent_claims: UnsentClaims,
    /// None of this incarnation's locks will move without proof that the kernel shows nothing old.
    pub is_proof_awaited: Cell<bool>,
    entrance: OnceCell<Guard>,
    most_directories: usize,
    has_too_many_directories: Notify,
}

impl KernelCache {
    pub fn new(machine: Rc<dyn Machine>, link: Link, buffer_bytes: u64) -> Rc<Self> {
        let gateway = Gateway::new(machine, link);
        let metadata = MetadataCache::new(Rc::clone(&gateway));
        let pages = PageCache::new(Rc::clone(&metadata), buffer_bytes);
        Rc::new(Self {
            closes: Closes::new(Rc::clone(&gateway)),
            sizes: SizeCache::new(Rc::clone(&pages)),
            gateway,
            metadata,
            pages,
            background: BackgroundLimit::default(),
            unsent_claims: Rc::default(),
            is_proof_awaited: Cell::new(false),
            entrance: OnceCell::new(),
            most_directories: FEWEST_DIRECTORIES.max(buffer_bytes as usize / BYTES_PER_DIRECTORY),
            has_too_many_directories: Notify::new(),
        })
    }

    /// Keeps programs' walks at the root of a new mount until `work` has ended. Our own threads go on.
    pub(crate) fn hold_entrance(&self, work: impl Future<Output = ()> + 'static) {
        let withheld = self.metadata.names.withhold_attributes(self.gateway.root.get());
        self.entrance.get_or_init(|| start_guard(None, work.map(|()| drop(withheld))));
    }

    /// Ends when `thread` may walk into the mount. `None` if it may now.
    pub(crate) fn entrance_for(&self, thread: u32) -> Option<Guard> {
        let held = self.entrance.get().filter(|it| it.peek().is_none());
        held.filter(|_| !self.gateway.machine.is_our_thread(thread)).cloned()
    }

    /// The kernel has dropped this inode, though it may have looked it up again since. Returns whether
    /// pages have gone with it.
    pub fn forgotten(&self, inode: InodeId, lookups: u64) -> bool {
        self.metadata.protections.borrow_mut().forget(inode, lookups);
        if self.metadata.protections.borrow().get(inode).is_none() {
            self.gateway.generations.forget(self.gateway.node_of(inode));
            self.sizes.forget_size(inode);
            self.metadata.follower.forget(inode);
        }
        let have_gone = self.pages.has_pages(inode)
            && self.gateway.machine.invalidate_attributes(self.gateway.node_of(inode))
                == Err(Errno::ENOENT);
        if have_gone {
            self.pages.pages_gone(inode);
        }
        have_gone
    }

    pub fn sweep(&self) {
        self.sizes.sweep();
        if self.metadata.names.tree.borrow().has_surplus(self.most_directories) {
            self.has_too_many_directories.notify_one();
        }
    }

    /// A directory's record lasts until the kernel forgets it, which only a shortage of memory would
    /// bring about. So when there are too many, the kernel is asked to drop all that is not in use.
    pub async fn shed_directories(&self) -> Infallible {
        loop {
            self.has_too_many_directories.notified().await;
            // Each name that is cached in a directory keeps it.
            let mut all = Vec::from_iter(self.metadata.protections.borrow().files());
            all.extend(self.metadata.names.tree.borrow_mut().begin_shedding());
            for some in all.chunks(SHED_AT_ONCE) {
                for &inode in some.iter().filter(|&&it| !self.pages.has_pages(it)) {
                    let _old_kernels_keep_it =
                        self.gateway.machine.prune(self.gateway.node_of(inode));
                }
                sleep(SHEDDING_PAUSE).await;
            }
        }
    }

    /// The threads that must run before something can go on, wherever they are by now.
    pub fn take_late_threads(&self) -> FxHashSet<u32> {
        self.gateway
            .callers
            .replies
            .take_late()
            .into_iter()
            .chain(self.metadata.names.stragglers())
            .collect()
    }

    fn send_claims(&self, inode: InodeId) {
        let handles = (inode, 0)..=(inode, u64::MAX);
        let due = Vec::from_iter(self.unsent_claims.borrow_mut().extract_if(handles, |_, _| true));
        due.into_iter().for_each(|(_, send)| send());
    }
}

impl UpperCache for KernelCache {
    fn may_outlast_lease(&self) -> bool {
        // An old kernel cannot expire a name without detaching what is beneath it. A file server's
        // threads look names up while they have the directory locked.
        let kernel = self.gateway.kernel.get();
        self.is_proof_awaited.get()
            && kernel.expires_names
            && !kernel.writes_from_copies
            && !self.gateway.callers.is_file_server()
    }

    fn recall_metadata(&self, inode: InodeId) -> LocalBoxFuture<'static, ()> {
        self.send_claims(inode);
        let recalled = self.metadata.names.take_back_metadata(inode);
        self.pages.drop_record_if_empty(inode);
        recalled
    }

    fn note_durable(&self, inode: InodeId) {
        if !self.pages.may_have_unseen_stores(inode) {
            self.pages.at_risk.expect_no_stores(inode);
        }
        self.pages.at_risk.note_durable(inode);
    }

    fn refresh_attributes(&self, inode: InodeId) {
        self.send_claims(inode);
        self.metadata.names.attributes_changed(inode);
    }

    fn renew_protection(&self, inode: InodeId) -> LocalBoxFuture<'static, ()> {
        self.metadata.protections.borrow_mut().require_install(inode);
        let cache = Rc::clone(&self.sizes);
        async move { cache.metadata.install_announced(inode).await }.boxed_local()
    }

    fn roll_call(&self) -> LocalBoxFuture<'static, ()> {
        self.gateway
            .machine
            .start_in(glockworks_machine::linux::blocking::Lane::Recall, async |_| ())
            .boxed_local()
    }

    fn directory_will_move(&self, from: Name, to: MovedDirectory) -> Option<u64> {
        self.metadata.follower.expect_move(&from, to)
    }

    fn move_was_heard_in_time(
        &self,
        directory: InodeId,
        receipt: u64,
    ) -> LocalBoxFuture<'static, ()> {
        let mut moves = self.metadata.names.moves.borrow_mut();
        moves.note_heard_in_time(directory, receipt);
        join_all(moves.wait_for(directory)).map(drop).boxed_local()
    }

    fn directory_may_be_removed(&self, directory: InodeId) {
        self.metadata.follower.expect_removal(directory);
    }

    fn directory_removed(&self, directory: InodeId) -> LocalBoxFuture<'static, ()> {
        self.metadata.names.tree.borrow_mut().note_end(directory);
        let is_known = self.metadata.names.tree.borrow().has(directory);
        join_all(is_known.then(|| self.metadata.follower.discard_for_good(directory)))
            .map(drop)
            .boxed_local()
    }

    fn is_in_use(&self, inode: InodeId) -> bool {
        self.metadata.follower.is_held(inode)
    }

    fn memory_of(&self, inode: InodeId) -> Memory {
        self.metadata.follower.memory_of(inode)
    }

    fn remembers_anything(&self) -> bool {
        self.metadata.protections.borrow().inodes().next().is_some()
    }

    fn interest(&self, inode: InodeId) -> Interest {
        self.sizes.interest(inode)
    }

    fn hides_end(&self, inode: InodeId) -> bool {
        self.sizes.size_bounds(inode).floor >= HIDDEN_END
    }

    fn follow_growth(&self, inode: InodeId, size: u64) -> LocalBoxFuture<'static, ()> {
        let (cache, followed) = (Rc::clone(&self.sizes), self.sizes.follow_size(inode, size));
        Box::pin(async move {
            followed.await;
            cache.retire_old_ends(inode).await;
        })
    }

    fn review_size(&self, inode: InodeId) -> LocalBoxFuture<'static, ()> {
        self.sizes.have_size_reviewed(inode)
    }

    fn hear_closes(&self, inode: InodeId) -> LocalBoxFuture<'static, ()> {
        let closes = Rc::clone(&self.closes);
        Box::pin(async move { closes.await_releases(inode).await })
    }

    fn may_store(&self, inode: InodeId) -> bool {
        self.pages.has_writable_pages(inode)
            || self.pages.has_unanswered_reads(inode)
            || self.pages.backlog.has(inode)
    }

    fn read_only_pages(&self, inode: InodeId) -> Vec<Range<u64>> {
        self.pages.read_only_pages(inode)
    }

    fn retains(&self, inode: InodeId, pages: &Range<u64>) -> bool {
        self.pages.retains(inode, pages)
    }

    fn take_late_stores(&self, inode: InodeId, pages: &mut Range<u64>) -> Vec<(u64, Bytes)> {
        self.pages.take_safe_stores(inode, pages)
    }

    fn pages_leave(&self, inode: InodeId, pages: Range<u64>, turn: Option<u64>, size: u64) {
        self.pages.note_departure(inode, &pages, turn, size);
    }

    fn bytes_will_change(&self, inode: InodeId, bytes: Range<u64>) {
        self.pages.overtake(inode, &bytes);
    }

    fn recall_progress(&self, inode: InodeId) -> u64 {
        self.pages.slices_recalled(inode)
    }

    fn recall_pages(
        &self,
        inode: InodeId,
        pages: Range<u64>,
        writable_only: bool,
    ) -> LocalBoxFuture<'static, ()> {
        self.pages.recall_pages(inode, pages, writable_only)
    }
}
