//! Letting one node at a time `flock` a directory, which the kernel grants without asking.
//!
//! A node that has the directory open either has its *turn*, which is a cluster lock, or keeps an
//! exclusive `flock` of its own on it, the *guard*. It gives the turn up only once it has the guard.

use std::cell::Cell;
use std::os::fd::OwnedFd;
use std::rc::Rc;
use std::time::Duration;

use glockworks_cluster::records::{Family, Owner, Range, RecordMode, Target, Waiting};
use glockworks_fs::interface::{InodeId, Operations};
use glockworks_runtime::{Instant, now, sleep};
use nix::errno::Errno;
use rustix::fs::{FlockOperation, flock};

use super::OpenFiles;
use crate::barriers::own_calls::Purpose;
use crate::linux::blocking::Lane;
use crate::machine::OwnFile;

const NODE: Owner = Owner { id: 0, pid: 0 };
const TURN: Range = Range { first: 0, last: 0 };
/// A node that wants the turn has a read lock here.
const WISH: Range = Range { first: 1, last: 1 };
const LOOK_INTERVAL: Duration = Duration::from_millis(5);
/// For a program to get from its open to its lock.
const SHORTEST_TURN: Duration = Duration::from_millis(50);
/// An open goes on under the guard after this, since another node has a holder.
const LONGEST_OPEN: Duration = Duration::from_millis(150);

pub(super) struct Turn {
    guard: OwnedFd,
    opens: Cell<usize>,
    /// Since when this node has had it.
    taken_at: Cell<Option<Instant>>,
    wanted_until: Cell<Instant>,
}

impl<F: Operations> OpenFiles<F> {
    /// Call before a program's open returns. `opendir` is guarded too, but moves no turn.
    pub(crate) async fn guard_directory(
        self: &Rc<Self>,
        inode: InodeId,
        flags: u32,
    ) -> Result<(), Errno> {
        if !self.turns.borrow().contains_key(&inode) {
            let keep = async |file: &dyn OwnFile| file.keep();
            let guard = self.cache.through_own_handle(inode, (Purpose::Probe, Lane::Call), keep);
            let guard = guard.await.or(Err(Errno::EIO))?;
            if !self.turns.borrow().contains_key(&inode) {
                flock(&guard, FlockOperation::NonBlockingLockExclusive).or(Err(Errno::EIO))?;
                let (opens, taken_at) = Default::default();
                let turn = Rc::new(Turn { guard, opens, taken_at, wanted_until: now().into() });
                self.turns.borrow_mut().insert(inode, Rc::clone(&turn));
                self.parked.spawn(Rc::clone(self).tend(inode, turn));
            }
        }
        let turn = Rc::clone(&self.turns.borrow()[&inode]);
        turn.opens.update(|count| count + 1);
        if flags as i32 & libc::O_NONBLOCK == 0 {
            let end = now() + LONGEST_OPEN;
            turn.wanted_until.set(end);
            while turn.taken_at.get().is_none() && now() < end {
                sleep(LOOK_INTERVAL / 5).await;
            }
        }
        Ok(())
    }

    pub(crate) fn unguard_directory(&self, inode: InodeId) {
        if let Some(turn) = self.turns.borrow().get(&inode) {
            turn.opens.update(|count| count.saturating_sub(1));
        }
    }

    async fn tend(self: Rc<Self>, inode: InodeId, turn: Rc<Turn>) {
        let target = Target { file: inode.0, family: Family::Fcntl };
        let set = |mode, range| self.records.set(target, NODE, mode, range, Waiting::No, 0);
        while turn.opens.get() > 0 {
            match turn.taken_at.get() {
                None if now() < turn.wanted_until.get() || self.has_waiter(inode) => {
                    if set(RecordMode::Write, TURN).await.is_ok() {
                        let _cannot_fail = flock(&turn.guard, FlockOperation::Unlock);
                        turn.taken_at.set(Some(now()));
                        turn.wanted_until.set(now());
                        let _goes_on = self.records.unlock(target, NODE, WISH).await;
                    } else {
                        let _asked_again = set(RecordMode::Read, WISH).await;
                    }
                }
                None => drop(self.records.unlock(target, NODE, WISH)),
                Some(since) if since.elapsed() >= SHORTEST_TURN => {
                    let wish = self.records.test(target, NODE, RecordMode::Write, WISH).await;
                    if wish.is_ok_and(|it| it.is_some())
                        && flock(&turn.guard, FlockOperation::NonBlockingLockExclusive).is_ok()
                    {
                        turn.taken_at.set(None);
                        let _goes_on = self.records.unlock(target, NODE, TURN).await;
                        sleep(2 * LOOK_INTERVAL).await;
                    }
                }
                Some(_) => {}
            }
            sleep(LOOK_INTERVAL).await;
        }
        self.turns.borrow_mut().remove(&inode);
        drop(self.records.unlock(target, NODE, Range::WHOLE));
    }

    fn has_waiter(&self, inode: InodeId) -> bool {
        let device = self.cache.device.get();
        let name = format!(" {:02x}:{:02x}:{} ", device >> 20, device % (1 << 20), inode.0);
        let locks = std::fs::read("/proc/locks").unwrap_or_default();
        String::from_utf8_lossy(&locks).lines().any(|it| it.contains("->") && it.contains(&name))
    }
}
