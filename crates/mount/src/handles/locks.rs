//! `fcntl`, open file description and `flock` locks.
//!
//! The kernel names each lock's owner, but sends no unlock when a file is closed. A process's locks
//! go with its flush, which comes for every `close` of every descriptor. Those of an open file
//! description go with the release of its handle. That comes after `close` has returned, so nobody is
//! refused a lock until its holder's node has dealt with the releases that are waiting there.
//!
//! A description is named by its address, which the next one can have before that release has come.

use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use glockworks_cluster::RecordCall;
use glockworks_cluster::records::{
    Conflict, Family, Owner, Range, RecordError, RecordMode, RecordResult, Target, Waiting,
};
use glockworks_fs::interface::{InodeId, Operations};
use glockworks_runtime::{now, sleep};
use nix::errno::Errno;
use tokio::sync::oneshot;

use super::OpenFiles;
use super::lockers::Locker;
use super::table::Taker;
use crate::admission::deadlines::in_time;
use crate::callers::call::{Call, Failure, Outcome};
use crate::callers::intents::LockIntent;
use crate::fuse::abi::{self, FileLock, InHeader, LockIn, opcode};
use crate::fuse::request::Request;

/// The last offset that a file can have, where a range that has no end ends.
const LAST_BYTE: u64 = i64::MAX as u64;

#[derive(Clone, Copy)]
pub struct Wanted {
    pub target: Target,
    pub owner: Owner,
    /// `None` unlocks.
    pub mode: Option<RecordMode>,
    pub range: Range,
}

impl Wanted {
    fn new(inode: InodeId, LockIn { owner, lock, flags, .. }: LockIn) -> Self {
        let (family, range) = match flags & abi::LOCK_IS_FLOCK {
            0 => (Family::Fcntl, Range { first: lock.first, last: lock.last }),
            _ => (Family::Flock, Range::WHOLE),
        };
        let mode = match lock.kind as i32 {
            libc::F_RDLCK => Some(RecordMode::Read),
            libc::F_WRLCK => Some(RecordMode::Write),
            _ => None,
        };
        let owner = Owner { id: owner, pid: lock.process };
        Self { target: Target { file: inode.0, family }, owner, mode, range }
    }
}

/// A range of the same length that starts at `distance` from `end`.
fn moved(range: Range, end: u64, distance: i64) -> Result<Range, Errno> {
    let first = end.checked_add_signed(distance).ok_or(Errno::EINVAL)?;
    let length = (range.last != LAST_BYTE).then_some(range.last - range.first);
    let last = length.map_or(LAST_BYTE, |length| first.saturating_add(length));
    if first.max(last) > LAST_BYTE { Err(Errno::EOVERFLOW) } else { Ok(Range { first, last }) }
}

fn errno(error: RecordError) -> Errno {
    match error {
        RecordError::WouldBlock => Errno::EAGAIN,
        RecordError::Deadlock => Errno::EDEADLK,
        RecordError::Interrupted => Errno::EINTR,
        RecordError::TooMany | RecordError::TimedOut => Errno::ENOLCK,
        RecordError::Fenced => Errno::EIO,
        RecordError::Stopped => Errno::ENOTCONN,
    }
}

impl<F: Operations> OpenFiles<F> {
    pub(crate) async fn test_lock(&self, call: &mut Call) -> Outcome {
        let request = call.request.take()?;
        let (wanted, _) = self.place_lock(call, request).await?;
        let found = match wanted.mode {
            // A description asks for its own locks in this way.
            None => self.records.own(wanted.target, wanted.owner.id, wanted.range).zip(Some(0)),
            Some(_) => {
                let conflict = self.find_conflict(&wanted).await.map_err(errno)?;
                conflict.map(|it| ((it.range, it.mode), it.pid))
            }
        };
        let Some(((Range { first, last }, mode), process)) = found else {
            return call.reply(&FileLock { kind: libc::F_UNLCK as u32, ..FileLock::default() });
        };
        let kind = if mode == RecordMode::Read { libc::F_RDLCK } else { libc::F_WRLCK };
        call.reply(&FileLock { first, last, kind: kind as u32, process })
    }

    /// The lock that the caller means, and whether it is a description's. The kernel keeps no record
    /// of a lock, so its range is ours to correct.
    async fn place_lock(&self, call: &Call, request: LockIn) -> Result<(Wanted, bool), Errno> {
        let mut wanted = Wanted::new(call.inode, request);
        if wanted.target.family == Family::Flock {
            return Ok((wanted, true));
        }
        let intent = match self.cache.callers.lock_intent(call).await {
            // Few programs try an unlock again, so it must take effect.
            Err(_) if wanted.mode.is_none() => LockIntent::PLAIN,
            intent => intent?,
        };
        let is_whole = wanted.range == Range { first: 0, last: LAST_BYTE };
        match intent.whence {
            libc::SEEK_END => {
                self.handles.borrow().check(request.handle)?;
                let file = Box::pin(self.filesystem.attributes(call.inode)).await;
                let size = file.or(Err(Errno::ENOLCK))?.value.size;
                wanted.range = moved(wanted.range, size, intent.distance)?;
            }
            // We hear of no seek, so only a position of zero shows that it no longer stems from that
            // append. Few programs try an unlock again, so that much is believed of one.
            libc::SEEK_CUR if !is_whole && self.handles.borrow().is_astray(request.handle) => {
                let position = wanted.range.first.checked_sub_signed(intent.distance);
                if wanted.mode.is_some() || position != Some(0) {
                    return Err(Errno::ENOLCK);
                }
            }
            _ => {}
        }
        Ok((wanted, intent.is_of_a_description))
    }

    /// A lock in the way whose holder had not closed its file when this was called.
    pub(super) async fn find_conflict(&self, wanted: &Wanted) -> RecordResult {
        let &Wanted { target, owner, mode: Some(mode), range } = wanted else { return Ok(None) };
        let mut asked = Vec::new();
        loop {
            match self.records.test(target, owner, mode, range).await? {
                Some(Conflict { member, .. }) if !asked.contains(&member) => {
                    let heard = in_time(self.filesystem.await_closes(member, target));
                    heard.await.or(Err(RecordError::TimedOut))?;
                    asked.push(member);
                }
                found => return Ok(found),
            }
        }
    }

    /// One more try is enough, since whatever is in its way then was taken during this call.
    pub(super) async fn try_lock(&self, wanted: &Wanted, user: u32) -> RecordResult {
        let &Wanted { target, owner, mode: Some(mode), range } = wanted else { return Ok(None) };
        let set = || self.records.set(target, owner, mode, range, Waiting::No, user);
        match set().await {
            Err(RecordError::WouldBlock) if self.find_conflict(wanted).await?.is_none() => {
                set().await
            }
            outcome => outcome,
        }
    }

    pub(crate) async fn set_lock(self: &Rc<Self>, call: &mut Call) -> Outcome {
        self.lock_calls.update(|count| count + 1);
        let request = call.request.clone();
        let outcome = self.change_lock(call).await;
        self.lock_calls.update(|count| count - 1);
        let (unique, mut set_aside) = (request.header.unique, self.set_aside.borrow_mut());
        if set_aside.remove(&unique).is_some()
            && matches!(outcome, Err(Failure::Errno(Errno::ENOTCONN)))
        {
            call.leave_unanswered();
            set_aside.insert(unique, Some(Request { came: now(), ..request }));
            return Ok(());
        }
        outcome
    }

    pub fn waits_for_locks(&self) -> usize {
        self.lock_waiters.borrow().len()
    }

    pub fn waits_for_a_lock(&self, unique: u64) -> bool {
        self.lock_waiters.borrow().contains_key(&unique)
    }

    /// Ends them without an answer, so that they can begin again. Returns whether there were any.
    pub fn set_aside_waits_for_locks(&self) -> bool {
        let waits = self.lock_waiters.take();
        self.set_aside.borrow_mut().extend(waits.keys().map(|&unique| (unique, None)));
        !waits.is_empty()
    }

    /// For a restart that a fencing or a stop has cut short.
    pub fn fail_set_aside(&self) {
        self.take_set_aside()
            .iter()
            .for_each(|it| self.cache.machine.fail(it.header.unique, Errno::EIO));
    }

    pub fn take_set_aside(&self) -> Vec<Request> {
        let mut set_aside = self.set_aside.borrow_mut();
        set_aside.extract_if(.., |_, request| request.is_some()).filter_map(|(_, it)| it).collect()
    }

    async fn change_lock(self: &Rc<Self>, call: &mut Call) -> Outcome {
        let request: LockIn = call.request.take()?;
        let (InHeader { opcode, unique, .. }, user) = (call.request.header, call.account());
        let placed = async {
            if request.lock.kind != libc::F_UNLCK as u32 {
                self.check_handle(request.handle).await?;
            }
            Outcome::Ok(self.place_lock(call, request).await?)
        };
        let (wanted @ Wanted { target, owner, mode, range }, is_of_a_description) =
            if opcode == opcode::SETLKW && request.lock.kind != libc::F_UNLCK as u32 {
                self.unless_interrupted(unique, placed).await.map_err(errno)??
            } else {
                placed.await?
            };
        Box::pin(self.keep_wal_on_this_node(call, &wanted)).await?;
        let locker = Locker { family: target.family, owner: owner.id };
        let taker =
            Taker { process: owner.pid, account: user, is_a_description: is_of_a_description };
        if mode.is_some() {
            self.part_from_namesake((call.inode, request.handle), locker, taker);
        } else if range.first == 0 && range.last >= LAST_BYTE {
            // Its caller has given the lock up, even if a fencing fails this call.
            self.handles.borrow_mut().locked.remove_locker(call.inode, locker);
        }
        let held_before = self.records.holds_any(target, owner.id);
        let outcome = match mode {
            None => self.records.unlock(target, owner, range).await,
            Some(mode) => {
                self.handles.borrow().check(request.handle)?;
                if opcode == opcode::SETLKW {
                    let wait = if is_of_a_description {
                        Waiting::AsDescription
                    } else {
                        Waiting::AsProcess
                    };
                    let set = || self.records.set(target, owner, mode, range, wait, user);
                    self.handles.borrow_mut().set_waiting(request.handle, true);
                    let outcome = self.wait_for_lock(unique, target, set).await;
                    // A waiter that its node's failure has sent away may end before the search.
                    if !matches!(outcome, Err(RecordError::Fenced | RecordError::Stopped)) {
                        self.handles.borrow_mut().set_waiting(request.handle, false);
                    }
                    outcome
                } else {
                    self.try_lock(&wanted, user).await
                }
            }
        };
        if !self.records.holds_any(target, owner.id) {
            // After fencing, the record must stay, to show which handles have lost a lock.
            if outcome != Err(RecordError::Fenced) {
                self.handles.borrow_mut().remove_locker(call.inode, locker);
            }
        } else if mode.is_some() {
            self.handles.borrow_mut().add_locker(request.handle, locker, taker);
        }
        outcome.map_err(errno)?;
        // An unlock may be the only call that a program makes through the handle.
        if mode.is_none() {
            self.handles.borrow().check(request.handle)?;
        }
        // A caller that was told of an error will not unlock, unless it held something already.
        if !call.deliver(&[], &[]) && !held_before {
            let locker = self.handles.borrow_mut().remove_locker(call.inode, locker);
            self.drop_locks(call.inode, locker).await;
        }
        Ok(())
    }

    /// An owner that has locked only through other handles may be a closed description, whose number
    /// the caller's has taken. The caller must neither inherit its locks, nor lose one to its release.
    fn part_from_namesake(&self, (inode, handle): (InodeId, u64), locker: Locker, taker: Taker) {
        if !self.handles.borrow().has_locked_only_elsewhere(inode, locker, handle) {
            return;
        }
        if taker.is_a_description {
            // It has only one handle.
            let closed = self.handles.borrow_mut().remove_locker(inode, locker);
            drop(self.drop_locks(inode, closed));
        } else {
            // The release of another handle must not undo this call.
            self.handles.borrow_mut().add_locker(handle, locker, taker);
        }
    }

    /// The supervisor has failed all the calls in progress. Those for locks must be undone before
    /// their owners are heard again.
    pub async fn end_lock_calls(&self) {
        self.lock_waiters.take();
        while self.lock_calls.get() > 0 {
            sleep(Duration::from_millis(1)).await;
        }
    }

    /// A signal has come for the caller of that request. Only a wait for a lock gives way to it:
    /// every other call has a deadline, and programs do not expect files to fail with `EINTR`.
    pub(crate) fn interrupt(&self, unique: u64) {
        if let Some(signal) = self.lock_waiters.borrow_mut().remove(&unique) {
            let _may_have_ended = signal.send(());
        }
    }

    async fn unless_interrupted<T>(
        &self,
        unique: u64,
        wait: impl Future<Output = T>,
    ) -> Result<T, RecordError> {
        let (signal, signalled) = oneshot::channel();
        self.lock_waiters.borrow_mut().insert(unique, signal);
        tokio::select! {
            biased;
            // The kernel takes `EINTR` to mean that a signal is pending, and restarts the call when
            // it has been handled. With no signal, the program would get the kernel's inner code.
            sent = signalled => {
                Err(if sent.is_ok() { RecordError::Interrupted } else { RecordError::Stopped })
            }
            outcome = wait => {
                self.lock_waiters.borrow_mut().remove(&unique);
                Ok(outcome)
            }
        }
    }

    /// An interrupted wait returns before its master hears of it, so a deadlock must be found twice.
    async fn wait_for_lock(
        &self,
        unique: u64,
        target: Target,
        set: impl Fn() -> RecordCall,
    ) -> RecordResult {
        let outcome = self.interruptibly(unique, set()).await;
        if outcome != Err(RecordError::Deadlock) {
            return outcome;
        }
        let heard = Box::pin(in_time(self.filesystem.await_ended_waits(target)));
        let _a_node_is_silent = self.unless_interrupted(unique, heard).await?;
        self.interruptibly(unique, set()).await
    }

    async fn interruptibly(&self, unique: u64, mut set: RecordCall) -> RecordResult {
        let reason = match self.unless_interrupted(unique, &mut set).await {
            Ok(outcome) => return outcome,
            Err(reason) => reason,
        };
        set.interrupt();
        set.await.map_err(|error| if error == RecordError::Interrupted { reason } else { error })
    }

    /// Starts at once, and ends when the other nodes can have the locks.
    pub(crate) fn drop_locks<L: IntoIterator<Item = Locker>>(
        &self,
        inode: InodeId,
        lockers: L,
    ) -> impl Future<Output = Vec<RecordResult>> + use<F, L> {
        join_all(lockers.into_iter().map(|Locker { family, owner }| {
            let owner = Owner { id: owner, pid: 0 };
            self.records.unlock(Target { file: inode.0, family }, owner, Range::WHOLE)
        }))
    }
}
