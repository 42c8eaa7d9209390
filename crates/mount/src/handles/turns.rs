//! Letting one node at a time `flock` a directory, which the kernel grants without asking.
//!
//! **An open returns only once the node has the directory's *turn*, or its *guard* has the lock.** The
//! turn is a record lock, and the guard is the daemon's own exclusive `flock`. A node gives the turn up
//! when nobody has the directory open, or when it is asked to and its guard can have the lock.
//!
//! It asks for the turn at each open, and while a program waits for the lock. A listing, and a directory
//! that merely stays open, take only a turn that is free. No call waits for another node's program.
//! See journal/locks-on-directories.md.

use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::io;
use std::rc::Rc;
use std::time::Duration;

use glockworks_cluster::records::{Owner, Range, RecordMode, Waiting};
use glockworks_fs::interface::{Deadline, InodeId, Operations};
use glockworks_machine::linux::stakes::ticks;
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

/// How `opendir` and the tools that walk trees open a directory.
const FOR_A_LISTING: i32 = libc::O_DIRECTORY | libc::O_NONBLOCK;
/// For a program to get from its open to its lock.
const SHORTEST_TURN: Duration = Duration::from_millis(50);
/// No request tells of a refused `LOCK_NB` either, so a node that lacks the turn tries for it this often.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// One program that cannot end must not stop its node.
const LONGEST_DYING: Duration = Duration::from_secs(10);
/// No request tells of a waiter, so they are looked for, less often as the last open gets older.
const SHORTEST_LOOK_INTERVAL: Duration = Duration::from_millis(5);
const LONGEST_LOOK_INTERVAL: Duration = Duration::from_millis(250);

/// Whether a program is going to lock the directory.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Need {
    /// Such a turn is taken only if it is free, and is offered at once, so that `ls` fails no `flock -n`.
    Possible,
    Likely,
}

impl Need {
    /// An open goes on under the guard after this, since the master or the other node may have failed.
    fn longest_asking(self) -> Duration {
        match self {
            Self::Possible => Duration::from_millis(250),
            Self::Likely => Duration::from_secs(2),
        }
    }
}

#[derive(Clone, Copy)]
enum Turn {
    LackedSince(Instant),
    AskedAt(Instant, Need),
    HeldSince(Instant, Need),
}

/// Those of one incarnation.
#[derive(Default)]
pub struct Turns {
    all: RefCell<FxHashMap<InodeId, Turn>>,
    /// See [`OpenFiles::guard_survivors`].
    awaits_guards: Cell<bool>,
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
        matches!(self.of(inode), Some(Turn::HeldSince(..)))
    }

    fn set(&self, inode: InodeId, turn: Turn) {
        self.all.borrow_mut().insert(inode, turn);
    }

    fn need(&self, inode: InodeId) -> Need {
        match self.of(inode) {
            Some(Turn::AskedAt(_, need) | Turn::HeldSince(_, need)) => need,
            Some(Turn::LackedSince(_)) | None => Need::Possible,
        }
    }

    fn may_be_offered(&self, inode: InodeId) -> bool {
        matches!(self.of(inode), Some(Turn::HeldSince(time, need))
            if need == Need::Possible || time.elapsed() >= SHORTEST_TURN)
    }

    fn is_due_a_retry(&self, inode: InodeId) -> bool {
        !matches!(self.of(inode), Some(Turn::LackedSince(time)) if time.elapsed() < RETRY_INTERVAL)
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
        flags: i32,
        account: u32,
    ) -> Result<(), Errno> {
        let need =
            if flags & FOR_A_LISTING == FOR_A_LISTING { Need::Possible } else { Need::Likely };
        let time = ticks(self.gateway.machine.uptime());
        self.holders.borrow_mut().directories.add((inode, handle), account, time)?;
        let unopened = scopeguard::guard((), |()| self.close_for_locks(handle));
        // If the turn is not here, this only decides whether a waiter dies with the node.
        let is_listed = self.list_directory(inode);
        loop {
            self.ask_for_turn(inode, need, account);
            while let Some(Turn::AskedAt(time, _)) = self.turns.of(inode)
                && timeout_at(time + need.longest_asking(), self.turns.answered.notified())
                    .await
                    .is_ok()
            {}
            if self.turns.is_held(inode) {
                is_listed?;
                break;
            }
            if self.holders.borrow().directories.lacks_guard(inode) {
                match in_time(self.open_guard(inode)).await? {
                    // The turn may have come meanwhile.
                    Ok(()) if self.turns.is_held(inode) => continue,
                    Ok(()) => {}
                    // This is the kernel's own open, in search of a file handle's name.
                    Err(error) if is_in_no_tree(&error) => return Ok(()),
                    Err(error) => return Err(refuse(inode, &error)),
                }
            }
            if self.holders.borrow_mut().directories.shut(inode) {
                self.turns.expect_waiters();
                break;
            }
            // A holder from before a fencing has yet to die.
            in_time(sleep(SHORTEST_TURN)).await?;
        }
        scopeguard::ScopeGuard::into_inner(unopened);
        Ok(())
    }

    /// The kernel has dropped the handle's lock by now.
    pub(crate) fn close_for_locks(&self, handle: u64) {
        let Some(inode) = self.holders.borrow_mut().directories.remove(handle) else { return };
        self.holders.borrow_mut().locked.remove_locker(inode, NODE);
        match self.turns.of(inode) {
            Some(Turn::HeldSince(..)) => self.give_up_turn(inode),
            Some(Turn::LackedSince(_)) => self.note_lack(inode),
            Some(Turn::AskedAt(..)) | None => {}
        }
    }

    /// For another node that has found this one in its way.
    pub(super) async fn offer_turn(&self, inode: InodeId) {
        if self.turns.may_be_offered(inode) && self.holders.borrow().directories.lacks_guard(inode)
        {
            let _or_the_turn_stays = self.open_guard(inode).await;
        }
        if self.turns.may_be_offered(inode) && self.holders.borrow_mut().directories.shut(inode) {
            self.give_up_turn(inode);
            self.turns.expect_waiters();
        }
    }

    /// For a new incarnation, which has no turn. Programs' calls wait until every guard has its lock.
    ///
    /// That needs requests to be read: a guard's own open sends some, and a holder that has been killed
    /// ends only once its last is answered. Another program may then get the lock first, and is killed too.
    pub(super) fn guard_survivors(self: &Rc<Self>) {
        let open = Vec::from_iter(self.holders.borrow().directories.inodes());
        if open.is_empty() {
            return;
        }
        self.turns.awaits_guards.set(true);
        let session = Rc::clone(self);
        self.cx.parked.spawn(async move {
            for inode in open {
                while session.holders.borrow().directories.lacks_guard(inode)
                    && session.open_guard(inode).await.is_err_and(|error| !is_in_no_tree(&error))
                {
                    sleep(LONGEST_LOOK_INTERVAL).await;
                }
            }
            let began = now();
            while !session.holders.borrow_mut().directories.shut_all()
                && began.elapsed() < LONGEST_DYING
            {
                session.holders.borrow_mut().lose_locks();
                session.kill_the_condemned().await;
                sleep(SHORTEST_LOOK_INTERVAL).await;
            }
            session.turns.awaits_guards.set(false);
            session.turns.answered.notify_waiters();
            session.turns.expect_waiters();
        });
    }

    pub(crate) fn awaits_guards(&self) -> bool {
        self.turns.awaits_guards.get()
    }

    pub(crate) async fn await_guards(&self, thread: u32) -> Result<(), Errno> {
        let guarded = async {
            while self.awaits_guards() {
                self.turns.answered.notified().await;
            }
        };
        tokio::select! {
            biased;
            outcome = in_time(guarded) => outcome,
            () = self.gateway.callers.await_kill(thread) => Err(Errno::EIO),
        }
    }

    /// Asks for the turns that programs are waiting for, or may be polling for.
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
                    self.ask_for_turn(inode, Need::Likely, 0);
                } else if self.turns.is_due_a_retry(inode) {
                    self.ask_for_turn(inode, Need::Possible, 0);
                }
            }
        }
    }

    async fn open_guard(&self, inode: InodeId) -> io::Result<()> {
        let (own, node) = (self.gateway.own_calls.clone(), self.gateway.node_of(inode));
        let guard = self.gateway.machine.start(async move |worker| {
            let _own = own.enter(worker, inode, Purpose::Probe);
            worker.open_guard(node).await
        });
        guard.await.map(|guard| self.holders.borrow_mut().directories.give_guard(inode, guard))
    }

    /// Fails if nobody has it open.
    fn list_directory(&self, inode: InodeId) -> Result<(), Errno> {
        let Holders { directories, locked, .. } = &mut *self.holders.borrow_mut();
        directories.list(inode, locked)
    }

    /// The asking goes on without its caller.
    fn ask_for_turn(self: &Rc<Self>, inode: InodeId, need: Need, account: u32) {
        match self.turns.of(inode) {
            _ if self.cx.closing.get() || self.awaits_guards() => return,
            Some(Turn::AskedAt(_, had) | Turn::HeldSince(_, had)) if had >= need => return,
            Some(Turn::AskedAt(time, _)) => {
                return self.turns.set(inode, Turn::AskedAt(time, need));
            }
            Some(Turn::HeldSince(..)) => {
                return self.turns.set(inode, Turn::HeldSince(now(), need));
            }
            Some(Turn::LackedSince(_)) | None => self.turns.set(inode, Turn::AskedAt(now(), need)),
        }
        let (target, owner) = (NODE.target(inode), Owner { id: NODE.owner, pid: 0 });
        let wanted = Wanted { target, owner, mode: Some(RecordMode::Write), range: Range::WHOLE };
        let session = Rc::clone(self);
        self.cx.parked.spawn(Deadline::fresh().governs(Box::pin(async move {
            let is_granted = need == Need::Possible
                && session.ask_for(&wanted, Waiting::No, account).await.is_ok()
                || session.turns.need(inode) == Need::Likely
                    && session.try_lock(&wanted, account).await.is_ok();
            if is_granted && !session.cx.closing.get() && session.list_directory(inode).is_ok() {
                session.turns.set(inode, Turn::HeldSince(now(), session.turns.need(inode)));
                session.holders.borrow_mut().directories.lift_guard(inode);
            } else {
                session.give_up_turn(inode);
            }
            session.turns.answered.notify_waiters();
        })));
    }

    fn give_up_turn(&self, inode: InodeId) {
        self.note_lack(inode);
        drop(self.drop_locks(inode, [NODE]));
    }

    fn note_lack(&self, inode: InodeId) {
        match self.holders.borrow().directories.has(inode) {
            true => self.turns.set(inode, Turn::LackedSince(now())),
            false => _ = self.turns.all.borrow_mut().remove(&inode),
        }
    }
}

fn is_in_no_tree(error: &io::Error) -> bool {
    error.raw_os_error() == Some(libc::ESTALE)
}

fn refuse(inode: InodeId, error: &io::Error) -> Errno {
    tracing::warn!(inode = inode.0, %error, "cannot guard a directory, so its open fails");
    if error.raw_os_error() == Some(libc::EMFILE) { Errno::ENFILE } else { Errno::EIO }
}
