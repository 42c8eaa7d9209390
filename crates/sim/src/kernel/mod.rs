//! A model of what Linux does above a FUSE mount, written from its behaviour.
//!
//! It speaks real FUSE messages to the real `mount`, and is as awkward as Linux is. A thread takes
//! a reply in only when it next has a processor, which may be seconds later. It judges permissions,
//! sizes and renames by whatever it has cached. It holds the same locks while it waits.
//!
//! - `scheduler` and `lock` are threads, their waits, and what `/proc` shows of them.
//! - `connection` carries requests and replies, and `machine` is what the mount sees of all this.
//! - `inode`, `pages` and `dentries` are the three caches.
//! - `walk`, `permission`, `names`, `attributes`, `file`, `flocks`, `mapping` and `uncached` are the system calls.
//! - `program` makes those calls from a description, so that one script can run on Linux too.
//!
//! `tests/agreement` compares it with the kernel that the tests run on.

mod attributes;
mod connection;
pub(crate) mod dentries;
pub(crate) mod file;
mod flocks;
mod frames;
pub(crate) mod inode;
mod lists;
mod lock;
mod machine;
pub(crate) mod mapping;
mod names;
mod pages;
mod permission;
mod program;
mod scheduler;
mod uncached;
pub(crate) mod walk;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};
use std::time::Duration;

use glockworks_fuse::abi::{self, Stat};
use glockworks_runtime::{Instant, now};
use nix::errno::Errno;
use tokio::sync::Notify;

use self::connection::Connection;
use self::dentries::{Dentries, Dentry};
use self::inode::Inode;
pub use self::lists::list_with;
use self::lock::Lock;
pub use self::program::{Answer, Call, Program, Status};
use self::scheduler::Activity;
pub use self::scheduler::{Identity, Temper};
use crate::world::{ProcessId, world};

/// The version of Linux that the model follows.
pub const RELEASE: (u32, u32) = (7, 3);
/// Half of its kernels wipe a punched range as this one does, and call themselves so.
const OLDER_RELEASE: (u32, u32) = (6, 18);
/// What it can be asked to follow instead, in writeback, mappings and notifications.
const OLD_RELEASES: [(u32, u32); 2] = [(6, 1), (6, 12)];

pub type Result<T = ()> = std::result::Result<T, Errno>;

/// One mount on one machine.
pub struct Kernel {
    /// Runs the threads while they are inside the kernel. It goes on while the daemon is paused.
    process: ProcessId,
    connection: Connection,
    inodes: RefCell<BTreeMap<u64, Weak<Inode>>>,
    dentries: Dentries,
    /// One rename between directories runs at a time.
    renaming: Lock,
    /// Orders requests against changes to inodes: see [`Inode::version`].
    last_version: Cell<u64>,
    evictions: Cell<u64>,
    /// Each node with its count of lookups, while a script keeps these from the daemon.
    unsent_forgets: RefCell<Option<Vec<(u64, u64)>>>,
    threads: RefCell<BTreeMap<u32, Weak<Activity>>>,
    last_number: Cell<u32>,
    /// How many pages a fault reads, around the one that it needs.
    read_around: u64,
    release: (u32, u32),
    /// `/proc` refuses to say which call a thread is in, as under a strict security module.
    pub(crate) hides_calls: Cell<bool>,
    /// No shortage of memory drops a name or an inode.
    pub(crate) keeps_names: Cell<bool>,
    /// Nor a page.
    pub(crate) keeps_pages: Cell<bool>,
    /// Woken whenever the daemon has failed a write of dirty pages.
    pub(crate) stores_lost: Notify,
}

/// A thread of some program. The system calls are its methods.
#[derive(Clone)]
pub struct Thread {
    kernel: Rc<Kernel>,
    activity: Rc<Activity>,
    id: u32,
    /// Its number in the daemon's process namespace, which is zero if it is outside that.
    seen_as: u32,
}

impl Kernel {
    /// Mounts, on the machine that runs `daemon`. The first request is waiting to be read.
    pub fn mount(name: &str, daemon: ProcessId, read_around: u64, is_old: bool) -> Rc<Self> {
        let kernel = Rc::new(Self {
            process: world().start_process_beside(name, daemon),
            connection: Connection::default(),
            inodes: RefCell::default(),
            dentries: Dentries::default(),
            renaming: Lock::default(),
            last_version: Cell::new(1),
            evictions: Cell::new(0),
            unsent_forgets: RefCell::default(),
            threads: RefCell::default(),
            last_number: Cell::new(100),
            read_around,
            release: world().dice.pick(&if is_old {
                OLD_RELEASES
            } else {
                [OLDER_RELEASE, RELEASE]
            }),
            hides_calls: Cell::new(false),
            keeps_names: Cell::new(false),
            keeps_pages: Cell::new(false),
            stores_lost: Notify::new(),
        });
        let root = Stat { inode: abi::ROOT_NODE, mode: libc::S_IFDIR, links: 1, ..Stat::default() };
        kernel.dentries.set_root(kernel.new_inode(abi::ROOT_NODE, root));
        kernel.begin_handshake();
        kernel
    }

    pub fn writes_from_copies(&self) -> bool {
        self.release < (6, 16)
    }

    pub(crate) fn maps_direct_handles(&self) -> bool {
        self.release >= (6, 6)
    }

    /// Its group has the same number as its user.
    pub fn new_thread(self: &Rc<Self>, user: u32, temper: Temper) -> Thread {
        self.new_thread_of(Identity { user, group: user, is_privileged: user == 0 }, temper)
    }

    pub(crate) fn new_thread_of(self: &Rc<Self>, identity: Identity, temper: Temper) -> Thread {
        let (id, activity) = (self.number(), Activity::new(identity, temper, self.now()));
        let mut threads = self.threads.borrow_mut();
        threads.retain(|_, thread| thread.strong_count() > 0);
        threads.insert(id, Rc::downgrade(&activity));
        Thread { kernel: Rc::clone(self), activity, id, seen_as: id }
    }

    /// What the kernel does in the background: it writes dirty pages back, and frees memory.
    pub fn start_housekeeping(self: &Rc<Self>, longest_rest: Duration, temper: Temper) {
        let (thread, world) = (self.new_thread(0, temper), world());
        Rc::clone(&world).spawn_in(self.process, async move {
            while thread.kernel.connection.check().is_ok() {
                world.sleep(world.dice.duration(Duration::ZERO..longest_rest)).await;
                thread.kernel.keep_house(&thread).await;
            }
        });
    }

    async fn keep_house(&self, thread: &Thread) {
        let world = world();
        if world.dice.one_in(2) {
            return self.dentries.reclaim(|| !self.keeps_names.get() && world.dice.one_in(2));
        }
        for inode in self.cached_inodes() {
            thread.start_writeback(&inode, 0..u64::MAX).await;
            inode.pages.reclaim(|| world.dice.one_in(3) && !self.keeps_pages.get());
        }
    }

    pub(crate) fn root(&self) -> Rc<Dentry> {
        self.dentries.root()
    }

    fn cached_inodes(&self) -> Vec<Rc<Inode>> {
        self.inodes.borrow().values().filter_map(Weak::upgrade).collect()
    }

    fn now(&self) -> Instant {
        world().within(self.process, now)
    }

    /// When a timeout that starts now runs out. Timeouts are counted in the clock's ticks, rounded
    /// up, and honoured until the last tick is over.
    fn expiry(&self, seconds: u64, nanoseconds: u32) -> Instant {
        const TICK_NANOSECONDS: u64 = 4_000_000;
        let ticks =
            (Duration::new(seconds, nanoseconds).as_nanos() as u64).div_ceil(TICK_NANOSECONDS);
        let this_tick = self.now().as_nanoseconds() / TICK_NANOSECONDS;
        let end = if ticks == 0 { 0 } else { (this_tick + ticks + 1) * TICK_NANOSECONDS };
        Instant::from_nanoseconds(end)
    }

    fn number(&self) -> u32 {
        self.last_number.replace(self.last_number.get() + 1)
    }
}

impl Thread {
    /// Puts the thread outside the daemon's process namespace.
    pub fn unseen(self) -> Self {
        Self { seen_as: 0, ..self }
    }

    fn user(&self) -> u32 {
        self.activity.identity.user
    }

    fn group(&self) -> u32 {
        self.activity.identity.group
    }

    fn is_privileged(&self) -> bool {
        self.activity.identity.is_privileged
    }

    /// Says which system call it is making, for `/proc` to show.
    pub(crate) fn begin_call(&self, number: i64) {
        self.activity.system_call.set(number);
    }

    /// Runs `work` as this thread, inside the kernel.
    pub(crate) fn enter<T: 'static, W: AsyncFnOnce(&Self) -> T + 'static>(
        &self,
        work: W,
    ) -> impl Future<Output = T> + use<T, W> {
        let thread = self.clone();
        self.activity.enter_kernel();
        let done = world().run_in(self.kernel.process, async move {
            let output = work(&thread).await;
            thread.stop_if_detained().await;
            thread.activity.leave_kernel();
            output
        });
        async { done.await.expect("a kernel is never killed") }
    }
}
