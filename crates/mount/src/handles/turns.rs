//! Letting one node at a time `flock` a directory, which the kernel grants without asking.
//!
//! **An open returns only once the node has the directory's *turn*, or its *guard* has the lock.** The
//! turn is a record lock, and the guard is the daemon's own exclusive `flock`. A node gives the turn up
//! when nobody has the directory open, or when it is asked to and its guard can have the lock.
//!
//! It asks for the turn at each open, and while a program waits for the lock. No call waits for another
//! node's program. See journal/locks-on-directories.md.

use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::io;
use std::rc::Rc;
use std::time::Duration;

use glockworks_cluster::records::{Owner, Range, RecordMode};
use glockworks_fs::interface::{Deadline, InodeId, Operations};
use glockworks_runtime::{Instant, now, sleep, timeout, timeout_at};
use nix::errno::Errno;
use rustc_hash::FxHashMap;
use tokio::sync::Notify;

use super::OpenFiles;
use super::directories::NODE;
use super::holders::Holders;
use super::locks::Wanted;
use crate::admission::deadlines::in_time;
use crate::barriers::own_calls::Purpose;
use glockworks_machine::Guard;
use glockworks_machine::linux::stakes::ticks;

/// How `opendir` and the tools that walk trees open a directory. A guard would make them several times
/// slower, so they have none: see journal/bugs/listing-handle-lock-two-holders.md.
pub const FOR_A_LISTING: i32 = libc::O_DIRECTORY | libc::O_NONBLOCK;
/// For a program to get from its open to its lock.
const SHORTEST_TURN: Duration = Duration::from_millis(50);
/// An open goes on under the guard after this, since the master or the other node may have failed.
const LONGEST_ASKING: Duration = Duration::from_secs(2);
/// No request tells of a waiter, so they are looked for, less often as the last open gets older.
const SHORTEST_LOOK_INTERVAL: Duration = Duration::from_millis(5);
const LONGEST_LOOK_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Clone, Copy)]
enum Turn {
    AskedAt(Instant),
    HeldSince(Instant),
}

/// Those of one incarnation.
#[derive(Default)]
pub struct Turns {
    all: RefCell<FxHashMap<InodeId, Turn>>,
    answered: Notify,
    /// When a guard last took the lock, or had a handle opened under it.
    last_shut: Cell<Instant>,
    shut: Notify,
}

impl Turns {
    fn of(&self, inode: InodeId) -> Option<Turn> {
        self.all.borrow().get(&inode).copied()
    }

    fn is_held(&self, inode: InodeId) -> bool {
        matches!(self.of(inode), Some(Turn::HeldSince(_)))
    }

    fn expect_waiters(&self) {
        self.last_shut.set(now());
        self.shut.notify_one();
    }
}

impl<F: Operations> OpenFiles<F> {
    /// Call before a program's open returns.
    pub(crate) async fn open_for_locks(
        self: &Rc<Self>,
        (inode, handle): (InodeId, u64),
        account: u32,
    ) -> Result<(), Errno> {
        let is_known = self.holders.borrow().directories.has(inode);
        let guard = match is_known {
            true => None,
            false => match in_time(self.open_guard(inode)).await? {
                Ok(guard) => Some(guard),
                // It is in no tree yet, so this is the kernel's own open, in search of a file handle's name.
                Err(error) if error.raw_os_error() == Some(libc::ESTALE) => return Ok(()),
                Err(error) => return Err(refuse(inode, &error)),
            },
        };
        let time = ticks(self.gateway.machine.uptime());
        self.holders.borrow_mut().directories.add((inode, handle), guard, account, time)?;
        let unopened = scopeguard::guard((), |()| self.close_for_locks(handle));
        // If the turn is not here, this only decides whether a waiter dies with the node.
        let is_listed = self.list_directory(inode);
        loop {
            self.ask_for_turn(inode, account);
            while let Some(Turn::AskedAt(time)) = self.turns.of(inode)
                && timeout_at(time + LONGEST_ASKING, self.turns.answered.notified()).await.is_ok()
            {
            }
            if self.turns.is_held(inode) {
                is_listed?;
                break;
            }
            if self.holders.borrow_mut().directories.shut(inode) {
                self.turns.expect_waiters();
                break;
            }
            // A handle that was opened for a listing has the lock.
            in_time(sleep(SHORTEST_TURN)).await?;
        }
        scopeguard::ScopeGuard::into_inner(unopened);
        Ok(())
    }

    /// The kernel has dropped the handle's lock by now.
    pub(crate) fn close_for_locks(&self, handle: u64) {
        let Some(inode) = self.holders.borrow_mut().directories.remove(handle) else { return };
        self.holders.borrow_mut().locked.remove_locker(inode, NODE);
        if self.turns.is_held(inode) {
            self.give_up_turn(inode);
        }
    }

    /// For another node that has found this one in its way.
    pub(super) fn offer_turn(&self, inode: InodeId) {
        if let Some(Turn::HeldSince(time)) = self.turns.of(inode)
            && time.elapsed() >= SHORTEST_TURN
            && self.holders.borrow_mut().directories.shut(inode)
        {
            self.give_up_turn(inode);
            self.turns.expect_waiters();
        }
    }

    /// Asks for the turns that programs are waiting for.
    pub async fn watch_for_waiters(self: &Rc<Self>) -> Infallible {
        loop {
            let mut guarded = Vec::from_iter(self.holders.borrow().directories.inodes());
            guarded.retain(|&inode| !self.turns.is_held(inode));
            if guarded.is_empty() {
                self.turns.shut.notified().await;
                continue;
            }
            let pause = (self.turns.last_shut.get().elapsed() / 4)
                .clamp(SHORTEST_LOOK_INTERVAL, LONGEST_LOOK_INTERVAL);
            sleep(SHORTEST_LOOK_INTERVAL).await;
            let _or_all_is_quiet =
                timeout(pause - SHORTEST_LOOK_INTERVAL, self.turns.shut.notified()).await;
            let device = self.gateway.device.get();
            let look =
                self.gateway.machine.start(async move |it| it.awaited_directories(device).await);
            let awaited = look.await;
            for inode in guarded.into_iter().filter(|&inode| !self.turns.is_held(inode)) {
                // A holder from before a fencing may only just have died.
                self.holders.borrow_mut().directories.shut(inode);
                if awaited.contains(&inode) {
                    self.ask_for_turn(inode, 0);
                }
            }
        }
    }

    async fn open_guard(&self, inode: InodeId) -> io::Result<Box<dyn Guard>> {
        let (own, node) = (self.gateway.own_calls.clone(), self.gateway.node_of(inode));
        let guard = self.gateway.machine.start(async move |worker| {
            let _own = own.enter(worker, inode, Purpose::Probe);
            worker.open_guard(node).await
        });
        guard.await
    }

    /// Fails if nobody has it open.
    fn list_directory(&self, inode: InodeId) -> Result<(), Errno> {
        let Holders { directories, locked, .. } = &mut *self.holders.borrow_mut();
        directories.list(inode, locked)
    }

    /// The asking goes on without its caller.
    fn ask_for_turn(self: &Rc<Self>, inode: InodeId, account: u32) {
        if self.turns.of(inode).is_some() || self.cx.closing.get() {
            return;
        }
        self.turns.all.borrow_mut().insert(inode, Turn::AskedAt(now()));
        let (target, owner) = (NODE.target(inode), Owner { id: NODE.owner, pid: 0 });
        let wanted = Wanted { target, owner, mode: Some(RecordMode::Write), range: Range::WHOLE };
        let session = Rc::clone(self);
        self.cx.parked.spawn(Deadline::fresh().governs(Box::pin(async move {
            let is_granted = session.try_lock(&wanted, account).await.is_ok();
            if is_granted && !session.cx.closing.get() && session.list_directory(inode).is_ok() {
                session.turns.all.borrow_mut().insert(inode, Turn::HeldSince(now()));
                session.holders.borrow_mut().directories.lift_guard(inode);
            } else {
                session.give_up_turn(inode);
            }
            session.turns.answered.notify_waiters();
        })));
    }

    fn give_up_turn(&self, inode: InodeId) {
        self.turns.all.borrow_mut().remove(&inode);
        drop(self.drop_locks(inode, [NODE]));
    }
}

fn refuse(inode: InodeId, error: &io::Error) -> Errno {
    tracing::warn!(inode = inode.0, %error, "cannot guard a directory, so its open fails");
    if error.raw_os_error() == Some(libc::EMFILE) { Errno::ENFILE } else { Errno::EIO }
}
