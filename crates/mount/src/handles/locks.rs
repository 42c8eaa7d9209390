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
use glockworks_fs::interface::{Deadline, InodeId, Operations, Side};
use glockworks_fuse::abi::{self, FileLock, LockIn, opcode};
use glockworks_machine::linux::killer::{has_been_killed, is_ending_by_signal};
use glockworks_machine::linux::stakes::ticks;
use glockworks_machine::linux::tags::Lead;
use glockworks_runtime::{sleep, timeout};
use nix::errno::Errno;
use tokio::sync::oneshot;

use super::OpenFiles;
use super::holders::Taker;
use super::lockers::Locker;
use crate::admission::deadlines::in_time;
use crate::barriers::own_calls::Purpose;
use crate::callers::call::{Call, Failure, Outcome};
use crate::callers::intents::LockIntent;

/// The last offset that a file can have, where a range that has no end ends.
const LAST_BYTE: u64 = i64::MAX as u64;
const WHOLE_FILE: Range = Range { first: 0, last: LAST_BYTE };
/// How long a signal is put off to learn whether a lock that was taken has become free.
const SIGNAL_PATIENCE: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub struct Wanted {
    pub target: Target,
    pub owner: Owner,
    /// `None` unlocks.
    pub mode: Option<RecordMode>,
    pub range: Range,
}

impl Wanted {
    fn new(inode: InodeId, side: Side, LockIn { owner, lock, flags, .. }: LockIn) -> Self {
        let (family, range) = match flags & abi::LOCK_IS_FLOCK {
            0 => (Family::Fcntl, Range { first: lock.first, last: lock.last }),
            _ if side == Side::FARM => (Family::Flock, Range::WHOLE),
            // A workstation's `flock` comes as this, since neither NFS nor SMB has another kind.
            _ => (Family::Fcntl, WHOLE_FILE),
        };
        let mode = match lock.kind as i32 {
            libc::F_RDLCK => Some(RecordMode::Read),
            libc::F_WRLCK => Some(RecordMode::Write),
            _ => None,
        };
        let owner = Owner { id: owner, pid: lock.process };
        Self { target: Target { file: inode.0, family }, owner, mode, range }
    }

    pub(super) fn locker(&self) -> Locker {
        Locker { family: self.target.family, owner: self.owner.id }
    }
}

/// A lock of which its taker has yet to hear.
struct Granted {
    set: RecordCall,
    taker: Taker,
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
    fn wanted(&self, call: &Call, mut request: LockIn) -> Wanted {
        // The kernel gives a `flock` and its description's record locks one owner. On a published
        // file both are record locks, and the farm's are all shared, so two owners cannot conflict.
        let side = self.metadata.protections.borrow().side(call.inode);
        if request.flags & abi::LOCK_IS_FLOCK != 0 && side != self.gateway.callers.side() {
            request.owner = !request.owner;
        }
        Wanted::new(call.inode, side, request)
    }

    pub(crate) async fn test_lock(&self, call: &mut Call) -> Outcome {
        let request = call.request.take::<LockIn>()?;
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
        let mut wanted = self.wanted(call, request);
        if request.flags & abi::LOCK_IS_FLOCK != 0 {
            return Ok((wanted, true));
        }
        let intent = match self.gateway.callers.lock_intent(call).await {
            // Few programs try an unlock again, so it must take effect.
            Err(_) if wanted.mode.is_none() => LockIntent::PLAIN,
            intent => intent?,
        };
        let is_whole = wanted.range == WHOLE_FILE;
        match intent.whence {
            libc::SEEK_END => {
                self.handles.borrow().check(request.handle)?;
                let file = Box::pin(self.cx.filesystem.attributes(call.inode)).await;
                let size = file.or(Err(Errno::ENOLCK))?.value.size;
                wanted.range = moved(wanted.range, size, intent.distance)?;
            }
            // We hear of no seek, so even a position of zero may stem from that append. But few
            // programs try an unlock again, and one from there that names all they hold is no slip.
            libc::SEEK_CUR if !is_whole && self.handles.borrow().is_astray(request.handle) => {
                let position = wanted.range.first.checked_sub_signed(intent.distance);
                if wanted.mode.is_some() || position != Some(0) || self.holds_outside(&wanted) {
                    return Err(Errno::ENOLCK);
                }
            }
            _ => {}
        }
        Ok((wanted, intent.is_of_a_description))
    }

    fn holds_outside(&self, &Wanted { target, owner, range, .. }: &Wanted) -> bool {
        let first_from =
            |first| self.records.own(target, owner.id, Range { first, ..Range::WHOLE });
        first_from(0).is_some_and(|(held, _)| held.first < range.first)
            || first_from(range.last + 1).is_some()
    }

    /// A lock in the way whose holder had not closed its file when this was called.
    pub(super) async fn find_conflict(&self, wanted: &Wanted) -> RecordResult {
        let &Wanted { target, owner, mode: Some(mode), range } = wanted else { return Ok(None) };
        let mut asked = Vec::new();
        loop {
            match self.records.test(target, owner, mode, range).await? {
                Some(Conflict { member, .. }) if !asked.contains(&member) => {
                    let heard = in_time(self.cx.filesystem.await_closes(member, target));
                    heard.await.or(Err(RecordError::TimedOut))?;
                    asked.push(member);
                }
                found => return Ok(found),
            }
        }
    }

    /// One more try is enough, since whatever is in its way then was taken during this call.
    pub(super) async fn try_lock(
        &self,
        wanted: &Wanted,
        user: u32,
    ) -> Result<RecordCall, RecordError> {
        match self.ask_for(wanted, Waiting::No, user).await {
            Err(RecordError::WouldBlock) if self.find_conflict(wanted).await?.is_none() => {
                self.ask_for(wanted, Waiting::No, user).await
            }
            outcome => outcome,
        }
    }

    /// An interrupted wait returns before its master hears of it, so a deadlock must be found twice.
    async fn wait_for_lock(
        &self,
        wanted: &Wanted,
        taker: Taker,
    ) -> Result<RecordCall, RecordError> {
        let wait = if taker.is_a_description { Waiting::AsDescription } else { Waiting::AsProcess };
        match self.ask_for(wanted, wait, taker.account).await {
            Err(RecordError::Deadlock) => {
                let heard = in_time(self.cx.filesystem.await_ended_waits(wanted.target));
                let _a_node_is_silent = Box::pin(heard).await;
                self.ask_for(wanted, wait, taker.account).await
            }
            outcome => outcome,
        }
    }

    /// Yields the call once it has succeeded, so that it can still be undone.
    pub(super) async fn ask_for(
        &self,
        wanted: &Wanted,
        wait: Waiting,
        user: u32,
    ) -> Result<RecordCall, RecordError> {
        let &Wanted { target, owner, mode, range } = wanted;
        let mode = mode.expect("an unlock is not asked for");
        let mut set = self.records.set(target, owner, mode, range, wait, user);
        (&mut set).await.map(|_| set)
    }

    pub(crate) async fn set_lock(self: &Rc<Self>, call: &mut Call) -> Outcome {
        let request = call.request.take::<LockIn>()?;
        self.lock_calls.update(|count| count + 1);
        let outcome = match request.lock.kind as i32 {
            libc::F_UNLCK => self.unlock(call, request).await,
            _ => self.lock(call, request).await,
        };
        let wanted = self.wanted(call, request);
        self.lock_calls.update(|count| count - 1);
        // After fencing, the record must stay, to show which handles have lost a lock.
        if !self.records.are_lost() && !self.records.holds_any(wanted.target, wanted.owner.id) {
            self.remove_locker(call.inode, wanted.locker());
        }
        match outcome {
            // Only an unlock is still owed its reply.
            Ok(()) => call.reply(&()),
            // A server may take this for a limit on offsets, and tell its client that it has a far lock.
            Err(Failure::Errno(Errno::ENOLCK)) if self.gateway.callers.is_file_server() => {
                Err(Errno::EIO.into())
            }
            failed => failed,
        }
    }

    async fn unlock(&self, call: &Call, request: LockIn) -> Outcome {
        let (wanted @ Wanted { target, owner, range, .. }, _) =
            self.place_lock(call, request).await?;
        if range.first == 0 && range.last >= LAST_BYTE {
            // Its caller has given the lock up, even if a fencing fails this call.
            self.holders.borrow_mut().locked.remove_locker(call.inode, wanted.locker());
        }
        self.records.unlock(target, owner, range).await.map_err(errno)?;
        // An unlock may be the only call that a program makes through the handle.
        Ok(self.handles.borrow().check(request.handle)?)
    }

    /// Replies if it succeeds. A caller that is told of an error will not unlock, and so gains nothing.
    async fn lock(self: &Rc<Self>, call: &mut Call, request: LockIn) -> Outcome {
        let Granted { set, taker } = match call.request.header.opcode {
            opcode::SETLKW => self.obtain_unless_interrupted(call, request).await?,
            _ => self.obtain(call, request, false).await?,
        };
        let locker = self.wanted(call, request).locker();
        let now = ticks(self.gateway.machine.uptime());
        let listed = self.list_lock(request.handle, locker, taker, now);
        if listed.is_err() || !call.deliver(&[], &[]) {
            set.undo();
        }
        Ok(listed?)
    }

    /// A description that cannot be tagged may still be locked. Its twins then die with its holders.
    async fn tag_description(&self, call: &Call, handle: u64, process: u32) -> Outcome {
        let Some(tag) = self.tag_to_attach(handle) else { return Ok(()) };
        let (own, inode, device) =
            (self.gateway.own_calls.clone(), call.inode, self.gateway.device.get());
        let attach =
            self.gateway.callers.with_locked_descriptor(call, async move |worker, descriptor| {
                let _own = own.enter(worker, inode, Purpose::Tag(handle));
                worker.attach_tag(&tag, Lead { process, descriptor, device, inode: inode.0 }).await
            });
        if let Some(Err(error)) = attach.await {
            tracing::debug!(process, %error, "cannot tag a description");
        }
        if Deadline::current().has_passed() { Err(Errno::ENOLCK.into()) } else { Ok(()) }
    }

    /// A signal ends only a wait. It may come before anything is known to be in the way.
    async fn obtain_unless_interrupted(
        self: &Rc<Self>,
        call: &Call,
        request: LockIn,
    ) -> Outcome<Granted> {
        let (unique, (signal, signalled)) = (call.request.header.unique, oneshot::channel());
        self.lock_waiters.borrow_mut().insert(unique, (call.thread(), signal));
        let Wanted { target, owner, .. } = self.wanted(call, request);
        let signalled =
            async { signalled.await.map(|()| self.records.is_queuing(target, owner.id)) };
        let has_waited = tokio::select! {
            biased;
            // The kernel takes `EINTR` to mean that a signal is pending, and restarts the call when
            // it has been handled. With no signal, the program would get the kernel's inner code.
            sent = signalled => sent.or(Err(errno(RecordError::Stopped)))?,
            outcome = self.obtain(call, request, true) => {
                self.lock_waiters.borrow_mut().remove(&unique);
                return outcome;
            }
        };
        let once = Box::pin(self.obtain(call, request, false));
        let status = || self.gateway.machine.glance(call.thread(), "status");
        let granted = match has_waited || status().is_ok_and(|it| has_been_killed(&it)) {
            true => timeout(SIGNAL_PATIENCE, once).await.ok(),
            // A wait that has just been granted is in no queue either, and may be past its deadline.
            false => in_time(once).await.ok(),
        };
        granted.and_then(Result::ok).ok_or(Errno::EINTR.into())
    }

    async fn obtain(
        self: &Rc<Self>,
        call: &Call,
        request: LockIn,
        may_wait: bool,
    ) -> Outcome<Granted> {
        self.check_handle(request.handle).await?;
        let (wanted, is_a_description) = self.place_lock(call, request).await?;
        Box::pin(self.keep_wal_on_this_node(call, request.handle, &wanted)).await?;
        let taker = Taker { process: wanted.owner.pid, account: call.account(), is_a_description };
        if is_a_description {
            Box::pin(self.tag_description(call, request.handle, taker.process)).await?;
        }
        self.part_from_namesake((call.inode, request.handle), wanted.locker(), taker);
        self.handles.borrow().check(request.handle)?;
        let set = match may_wait {
            true => self.wait_for_lock(&wanted, taker).await,
            false => self.try_lock(&wanted, taker.account).await,
        };
        Ok(Granted { set: set.map_err(errno)?, taker })
    }

    /// An owner that has locked only through other handles may be a closed description, whose number
    /// the caller's has taken. The caller must neither inherit its locks, nor lose one to its release.
    fn part_from_namesake(&self, (inode, handle): (InodeId, u64), locker: Locker, taker: Taker) {
        if !self.has_locked_only_elsewhere(inode, locker, handle) {
            return;
        }
        if taker.is_a_description {
            // It has only one handle.
            let closed = self.remove_locker(inode, locker);
            drop(self.drop_locks(inode, closed));
        } else {
            // The release of another handle must not undo this call.
            self.add_locker(handle, locker);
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
        if let Some((_, signal)) = self.lock_waiters.borrow_mut().remove(&unique) {
            let _may_have_ended = signal.send(());
        }
    }

    /// While the supervisor covers, it is the one that hears of signals.
    pub(crate) fn interrupt_the_dying(&self) {
        let is_dying = |thread| {
            self.gateway.machine.glance(thread, "status").is_ok_and(|it| is_ending_by_signal(&it))
        };
        for (_, (_, signal)) in self.lock_waiters.borrow_mut().extract_if(|_, it| is_dying(it.0)) {
            let _may_have_ended = signal.send(());
        }
    }

    /// Starts at once, and ends when the other nodes can have the locks.
    pub(crate) fn drop_locks<L: IntoIterator<Item = Locker>>(
        &self,
        inode: InodeId,
        lockers: L,
    ) -> impl Future<Output = Vec<RecordResult>> + use<F, L> {
        join_all(lockers.into_iter().map(|locker| {
            let owner = Owner { id: locker.owner, pid: 0 };
            self.records.unlock(locker.target(inode), owner, Range::WHOLE)
        }))
    }
}
