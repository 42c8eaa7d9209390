//! `fcntl`, open file description and `flock` locks.
//!
//! The kernel names each lock's owner, but sends no unlock when a file is closed. A process's locks
//! go with its flush, which comes for every `close` of every descriptor. Those of an open file
//! description go with the release of its handle. That comes after `close` has returned, so nobody is
//! refused a lock until its holder's node has dealt with the releases that are waiting there.
//!
//! A description is named by its address, which the next one can have before that release has come.

use std::time::Duration;

use futures::future::join_all;
use glockworks_cluster::RecordCall;
use glockworks_cluster::records::{
    Conflict, Family, Owner, Range, RecordError, RecordMode, RecordResult, Target,
};
use glockworks_fs::interface::{InodeId, Operations, UpperCache};
use glockworks_runtime::sleep;
use nix::errno::Errno;
use tokio::sync::oneshot;

use super::Session;
use super::call::{Call, Outcome};
use super::deadlines::in_time;
use super::lockers::Locker;
use crate::kernel::abi::{self, FileLock, InHeader, LockIn, opcode};
use crate::supervisor::HIDDEN_END;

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

impl<F: Operations> Session<F> {
    pub(super) async fn test_lock(&self, call: &mut Call) -> Outcome {
        let wanted = Wanted::new(call.inode, call.request.take()?);
        self.check_range(call.inode, wanted.range).await?;
        let Some(conflict) = self.find_conflict(&wanted).await.map_err(errno)? else {
            return call.reply(&FileLock { kind: libc::F_UNLCK as u32, ..FileLock::default() });
        };
        let kind = if conflict.mode == RecordMode::Read { libc::F_RDLCK } else { libc::F_WRLCK };
        let Range { first, last } = conflict.range;
        call.reply(&FileLock { first, last, kind: kind as u32, process: conflict.pid })
    }

    /// The kernel counts a range from `SEEK_END` by its own size, and does not tell us that it did.
    /// A range near a hidden end may thus mean either of two places, and a wrong guess would give
    /// two winners. So it is refused, and the end is shown, which puts the next try beyond doubt.
    async fn check_range(&self, inode: InodeId, range: Range) -> Outcome {
        let is_near = range.first.abs_diff(HIDDEN_END) < HIDDEN_END / 2;
        if is_near && self.cache.may_hide_end(inode, 0) {
            let size = Box::pin(self.show_end(inode)).await?;
            if size < HIDDEN_END {
                return Err(Errno::ENOLCK.into());
            }
        }
        Ok(())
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
        let set = || self.records.set(target, owner, mode, range, false, user);
        match set().await {
            Err(RecordError::WouldBlock) if self.find_conflict(wanted).await?.is_none() => {
                set().await
            }
            outcome => outcome,
        }
    }

    pub(super) async fn set_lock(&self, call: &mut Call) -> Outcome {
        self.lock_calls.update(|count| count + 1);
        let outcome = self.change_lock(call).await;
        self.lock_calls.update(|count| count - 1);
        outcome
    }

    async fn change_lock(&self, call: &mut Call) -> Outcome {
        let request: LockIn = call.request.take()?;
        let wanted @ Wanted { target, owner, mode, range } = Wanted::new(call.inode, request);
        self.check_range(call.inode, range).await?;
        let locker = Locker { family: target.family, owner: owner.id };
        if mode.is_some() {
            self.part_from_namesake(call, locker, request.handle).await?;
        }
        let held_before = self.records.holds_any(target, owner.id);
        let outcome = match mode {
            None => self.records.unlock(target, owner, range).await,
            Some(mode) => {
                self.handles.borrow().check(request.handle)?;
                let InHeader { opcode, unique, user, .. } = call.request.header;
                if opcode == opcode::SETLKW {
                    let set = self.records.set(target, owner, mode, range, true, user);
                    self.interruptibly(unique, set).await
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
            self.handles.borrow_mut().add_locker(request.handle, locker);
        }
        outcome.map_err(errno)?;
        // A caller that was told of an error will not unlock, unless it held something already.
        if !call.deliver(&[], &[]) && !held_before {
            let locker = self.handles.borrow_mut().remove_locker(call.inode, locker);
            self.drop_locks(call.inode, locker).await;
        }
        Ok(())
    }

    /// An owner that has locked only through other handles may be a closed description, whose number
    /// the caller's has taken. The caller must neither inherit its locks, nor lose one to its release.
    async fn part_from_namesake(&self, call: &Call, locker: Locker, handle: u64) -> Outcome {
        let (inode, InHeader { opcode, unique, .. }) = (call.inode, call.request.header);
        let has_namesake =
            || self.handles.borrow().has_locked_only_elsewhere(inode, locker, handle);
        if !has_namesake() {
            return Ok(());
        }
        if locker.family == Family::Flock {
            // Its owner is always a description, and that has one handle.
            let closed = self.handles.borrow_mut().remove_locker(inode, locker);
            drop(self.drop_locks(inode, closed));
            return Ok(());
        }
        let heard = self.cache.hear_closes(inode);
        match opcode {
            opcode::SETLKW => self.unless_interrupted(unique, heard).await.map_err(errno)?,
            _ => in_time(heard).await.or(Err(Errno::ENOLCK))?,
        }
        if has_namesake() {
            // It is a process. Should a release come after all, that must not undo this call.
            self.handles.borrow_mut().add_locker(handle, locker);
        }
        Ok(())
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
    pub(super) fn interrupt(&self, unique: u64) {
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

    async fn interruptibly(&self, unique: u64, mut set: RecordCall) -> RecordResult {
        let reason = match self.unless_interrupted(unique, &mut set).await {
            Ok(outcome) => return outcome,
            Err(reason) => reason,
        };
        set.interrupt();
        set.await.map_err(|error| if error == RecordError::Interrupted { reason } else { error })
    }

    /// Starts at once, and ends when the other nodes can have the locks.
    pub(super) fn drop_locks<L: IntoIterator<Item = Locker>>(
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
