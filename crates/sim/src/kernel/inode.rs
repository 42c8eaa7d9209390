//! Cached attributes, and which replies the kernel believes.
//!
//! The reply to a `stat` or a lookup is dropped if the inode has changed since it was asked for. All
//! other replies are installed however old they are. Installing a size cuts the pages to fit.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};
use std::time::Duration;

use glockworks_fuse::abi::{AttributesOut, EntryOut, GetAttributesIn, Stat, capability, opcode};
use glockworks_runtime::Instant;
use nix::errno::Errno;
use zerocopy::IntoBytes;

use super::connection::parse;
use super::dentries::Dentry;
use super::flocks::Flock;
use super::lists::CachedList;
use super::lock::{Held, Lock, Mode};
use super::pages::Pages;
use super::{Kernel, Result, Thread};
use crate::world::{detail, world};

const GETATTR_HAS_HANDLE: u32 = 1;
/// The daemon will invalidate pages by itself, so a change of size only cuts them.
const EXPLICIT_INVALIDATE_DATA: u64 = 1 << 25;

/// Parts of the attributes, which can be marked stale one by one.
pub mod part {
    pub const OWNERSHIP: u8 = 1 << 0;
    pub const SIZE: u8 = 1 << 1;
    pub const TIMES: u8 = 1 << 2;
    pub const ALL: u8 = OWNERSHIP | SIZE | TIMES;
}

pub struct Inode {
    pub kernel: Weak<Kernel>,
    pub node: u64,
    /// How many replies have named it, which the daemon is told when it leaves.
    lookups: Cell<u64>,
    pub lock: Lock,
    pub stat: Cell<Stat>,
    pub list: CachedList,
    valid_until: Cell<Instant>,
    stale_parts: Cell<u8>,
    /// The kernel's count of changes to inodes, as of the last change to this one.
    pub version: Cell<u64>,
    /// While a truncate or an allocation is under way, all droppable replies are dropped.
    pub is_size_unstable: Cell<bool>,
    /// This kernel has removed the directory, and asks nothing more about names in it.
    pub is_dead: Cell<bool>,
    /// A directory has only one dentry.
    pub alias: RefCell<Weak<Dentry>>,
    pub pages: Pages,
    pub flock: Flock,
}

/// The moment at which a request was sent.
#[derive(Clone, Copy)]
pub struct Asked {
    pub version: u64,
    evictions: u64,
}

impl Inode {
    pub fn size(&self) -> u64 {
        self.stat.get().size
    }

    pub fn file_type(&self) -> u32 {
        self.stat.get().mode & libc::S_IFMT
    }

    pub fn is_directory(&self) -> bool {
        self.file_type() == libc::S_IFDIR
    }

    pub fn mark_stale(&self, parts: u8) {
        self.stale_parts.update(|stale| stale | parts);
    }

    /// Has the replies that are on their way dropped.
    pub fn note_change(&self) {
        if let Some(kernel) = self.kernel.upgrade() {
            kernel.last_version.update(|version| version + 1);
            self.version.set(kernel.last_version.get());
        }
    }

    /// Leaves the pages as they are.
    pub fn set_size(&self, size: u64) {
        if size != self.size() {
            detail(format_args!("the kernel's size of {:#x} is now {size}", self.node));
        }
        self.stat.update(|stat| Stat { size, ..stat });
    }

    /// After a write or an allocation that has reached `end`.
    pub fn extend_to(&self, end: u64) {
        self.note_change();
        self.set_size(end.max(self.size()));
        self.mark_stale(part::SIZE | part::TIMES);
    }

    /// Returns the attributes that it had.
    pub fn overwrite(&self, stat: Stat, valid_until: Instant) -> Stat {
        let old = self.stat.get();
        self.note_change();
        self.set_size(stat.size);
        self.stat.set(Stat { mode: self.file_type() | stat.mode & !libc::S_IFMT, ..stat });
        self.valid_until.set(valid_until);
        self.stale_parts.set(0);
        old
    }
}

/// An inode leaves the kernel with its last user, which is usually a dentry.
impl Drop for Inode {
    fn drop(&mut self) {
        if let Some(kernel) = self.kernel.upgrade().filter(|_| crate::world::is_running()) {
            kernel.inodes.borrow_mut().remove(&self.node);
            kernel.evictions.update(|count| count + u64::from(self.stat.get().links > 0));
            kernel.forget(self.node, self.lookups.get());
        }
    }
}

impl Kernel {
    pub(super) fn asking(&self) -> Asked {
        Asked { version: self.last_version.get(), evictions: self.evictions.get() }
    }

    pub(super) fn find_inode(&self, node: u64) -> Result<Rc<Inode>> {
        self.inodes.borrow().get(&node).and_then(Weak::upgrade).ok_or(Errno::ENOENT)
    }

    pub(super) fn forget(&self, node: u64, lookups: u64) {
        if let Some(unsent) = &mut *self.unsent_forgets.borrow_mut() {
            return unsent.push((node, lookups));
        }
        self.connection.send(None, (opcode::FORGET, node), &[lookups.as_bytes()], None);
    }

    /// Drops the inodes that nobody uses, and says so only after `delay`. Linux queues that news
    /// apart from other requests, which can overtake it.
    pub(super) async fn drop_inodes_unannounced(&self, delay: Duration) {
        self.unsent_forgets.replace(Some(Vec::new()));
        self.dentries.reclaim(|| true);
        let unsent = self.unsent_forgets.take();
        world().sleep(delay).await;
        unsent.into_iter().flatten().for_each(|(node, lookups)| self.forget(node, lookups));
    }

    pub(super) fn new_inode(self: &Rc<Self>, node: u64, stat: Stat) -> Rc<Inode> {
        let inode = Rc::new(Inode {
            kernel: Rc::downgrade(self),
            node,
            lookups: Cell::new(1),
            lock: Lock::default(),
            stat: Cell::new(stat),
            list: CachedList::default(),
            valid_until: Cell::default(),
            stale_parts: Cell::new(part::ALL),
            version: Cell::new(0),
            is_size_unstable: Cell::new(false),
            is_dead: Cell::new(false),
            alias: RefCell::default(),
            pages: Pages::default(),
            flock: Flock::default(),
        });
        self.inodes.borrow_mut().insert(node, Rc::downgrade(&inode));
        inode
    }

    pub(super) fn is_fresh(&self, inode: &Inode, parts: u8) -> bool {
        inode.stale_parts.get() & parts == 0 && self.now() < inode.valid_until.get()
    }
}

impl Thread {
    pub(super) async fn lock(&self, inode: &Inode) -> Held {
        inode.lock.take(self, Mode::Exclusive).await
    }

    /// Finds or makes the inode in a reply. `asked` is `None` for a reply that is never dropped.
    pub(super) async fn take_in_entry(&self, entry: &EntryOut, asked: Option<Asked>) -> Rc<Inode> {
        let kernel = &self.kernel;
        let valid_until = kernel.expiry(entry.attributes_seconds, entry.attributes_nanoseconds);
        if let Ok(inode) = kernel.find_inode(entry.node) {
            inode.lookups.update(|count| count + 1);
            self.install(&inode, entry.stat, valid_until, asked).await;
            return inode;
        }
        let inode = kernel.new_inode(entry.node, entry.stat);
        inode.overwrite(entry.stat, valid_until);
        // An invalidation may have gone with an earlier copy of this inode.
        if asked.is_some_and(|asked| asked.evictions != kernel.evictions.get()) {
            inode.mark_stale(part::ALL);
        }
        inode
    }

    async fn install(&self, inode: &Rc<Inode>, stat: Stat, until: Instant, asked: Option<Asked>) {
        let is_overtaken = asked.is_some_and(|asked| inode.version.get() > asked.version);
        if is_overtaken || inode.is_size_unstable.get() {
            detail(format_args!("thread {} drops attributes of {:#x}", self.id, inode.node));
            return world().count("replies that the kernel dropped", 1);
        }
        let old = inode.overwrite(stat, until);
        if inode.file_type() != libc::S_IFREG {
            return;
        }
        let has_agreed = |capability| self.kernel.connection.has_agreed(capability);
        let modified = |stat: Stat| (stat.modified, stat.modified_nanoseconds);
        let drops_pages = if old.size == stat.size {
            has_agreed(capability::AUTO_INVALIDATE_DATA) && modified(old) != modified(stat)
        } else {
            self.cut_pages(inode, stat.size..u64::MAX).await;
            !has_agreed(EXPLICIT_INVALIDATE_DATA) || has_agreed(capability::AUTO_INVALIDATE_DATA)
        };
        if drops_pages {
            self.invalidate_pages(inode, 0..u64::MAX).await;
        }
    }

    /// Returns what the daemon said, even if the kernel does not keep it.
    pub(super) async fn fetch_attributes(
        &self,
        inode: &Rc<Inode>,
        handle: Option<u64>,
    ) -> Result<Stat> {
        let flags = if handle.is_some() { GETATTR_HAS_HANDLE } else { 0 };
        let request = GetAttributesIn { flags, padding: 0, handle: handle.unwrap_or(0) };
        let asked = self.kernel.asking();
        inode.list.forget();
        let reply = self.ask(opcode::GETATTR, inode.node, &[request.as_bytes()]).await?;
        let AttributesOut { keep_seconds, keep_nanoseconds, stat, .. } = parse(&reply);
        assert_eq!(stat.mode & libc::S_IFMT, inode.file_type(), "an inode has changed its type");
        let valid_until = self.kernel.expiry(keep_seconds, keep_nanoseconds);
        self.install(inode, stat, valid_until, Some(asked)).await;
        Ok(stat)
    }

    pub(crate) async fn attributes(
        &self,
        inode: &Rc<Inode>,
        parts: u8,
        handle: Option<u64>,
    ) -> Result<Stat> {
        if self.kernel.is_fresh(inode, parts) {
            world().count("answers from the kernel's caches", 1);
            return Ok(inode.stat.get());
        }
        self.fetch_attributes(inode, handle).await
    }
}
