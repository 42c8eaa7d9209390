//! `ETXTBSY` across the cluster: no file is run on one node while it is open for writing on another.
//!
//! A node *claims* a file with a record lock of a family that programs cannot reach. To run it takes
//! a read lock on all of it, and to write it takes a write lock on one byte that is picked at random.
//! So each kind of claim keeps out the other kind, and not its own.
//!
//! A file that has never had an execute bit cannot be running, so its writers need no master. Their
//! claim is only sent, at the latest as the file's lock moves to whoever would set or use such a bit.

use std::rc::Rc;
use std::time::Duration;

use glockworks_cluster::records::{Family, Owner, Range, RecordError, RecordMode, Target};
use glockworks_fs::interface::{Deadline, InodeId, Operations};
use glockworks_fuse::abi;
use glockworks_runtime::{now, random, sleep};
use nix::errno::Errno;

use super::OpenFiles;
use super::locks::Wanted;
use super::table::Access;
use crate::admission::deadlines::in_time;
use crate::barriers::own_calls::Purpose;
use crate::callers::call::{Call, Outcome};

/// The byte of a `-shm` file that each of SQLite's connections keeps locked.
const WAL_IN_USE: u64 = 128;
/// SQLite tries a hundred times before it gives up.
const COMPLAINT_INTERVAL: Duration = Duration::from_secs(60);
const BRIEF_WRITER: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Claim {
    Run,
    Write,
    /// To use the index of an SQLite database's WAL. A handle has this beside any other.
    Wal,
}

impl Claim {
    pub fn of(open_flags: u32) -> Option<Self> {
        match Access::of(open_flags) {
            Access::Read => (open_flags & abi::OPEN_TO_EXECUTE != 0).then_some(Self::Run),
            Access::Write | Access::Both => Some(Self::Write),
        }
    }

    /// All of a node's handles of one kind share one lock.
    fn lock(self, inode: InodeId) -> Wanted {
        let (mode, range) = match self {
            Self::Run => (RecordMode::Read, Range::WHOLE),
            Self::Write => (RecordMode::Write, byte(random())),
            Self::Wal => (RecordMode::Write, byte(WAL_IN_USE)),
        };
        Wanted { target: target(inode), owner: self.owner(), mode: Some(mode), range }
    }

    fn owner(self) -> Owner {
        Owner { id: self as u64, pid: 0 }
    }
}

fn byte(offset: u64) -> Range {
    Range { first: offset, last: offset }
}

fn target(inode: InodeId) -> Target {
    Target { file: inode.0, family: Family::Execution }
}

impl<F: Operations> OpenFiles<F> {
    /// Call once the handle has been counted, so that no close gives the claim up meanwhile.
    pub(crate) async fn claim_for(self: &Rc<Self>, handle: u64) -> Outcome {
        let Some((inode, claim, user)) = self.handles.borrow().claim_of(handle) else {
            return Ok(());
        };
        if claim == Claim::Write {
            // Before the look, at whose very end the lock may leave.
            self.claim_when_the_lock_moves(inode, handle);
            if !self.cx.filesystem.may_be_running(inode).await? {
                return Ok(());
            }
        }
        self.claim(inode, claim, user).await?;
        // Another node can write to a program while the one that runs it is fenced.
        if claim == Claim::Run {
            let file = Box::pin(self.cx.filesystem.attributes(inode)).await?.value;
            if !self.handles.borrow_mut().runs_unchanged(handle, file.contents_version) {
                return Err(Errno::ETXTBSY.into());
            }
        }
        Ok(())
    }

    pub(crate) fn claim_when_the_lock_moves(self: &Rc<Self>, inode: InodeId, handle: u64) {
        let session = Rc::downgrade(self);
        let send =
            move || session.upgrade().into_iter().for_each(|it| it.claim_in_background(handle));
        self.unsent_claims.borrow_mut().insert((inode, handle), Box::new(send));
    }

    /// For a program that is running, and dies if its claim is refused. `touch` opens a file to write.
    pub(super) async fn outwait_brief_writers(&self, handle: u64) {
        let Some((inode, Claim::Run, user)) = self.handles.borrow().claim_of(handle) else {
            return;
        };
        let began = now();
        while self.claim(inode, Claim::Run, user).await == Err(Errno::ETXTBSY)
            && began.elapsed() < BRIEF_WRITER
        {
            sleep(BRIEF_WRITER / 50).await;
        }
    }

    /// Linux keeps writers from a dynamic loader only until it is mapped, but its handle stays open.
    pub(crate) async fn end_claim_of_a_loader(&self, call: &Call, handle: u64) {
        let Some((inode, Claim::Run, _)) = self.handles.borrow().claim_of(handle) else { return };
        if in_time(call.stack()).await.ok().flatten().is_some_and(|stack| stack.is_loading) {
            self.handles.borrow_mut().end_claim(handle);
            self.drop_unused_claim(inode, Claim::Run);
        }
    }

    /// For a handle that can no longer be refused. It keeps asking while the masters are away.
    pub(crate) fn claim_in_background(self: &Rc<Self>, handle: u64) {
        let claim = self.handles.borrow().claim_of(handle);
        if let Some((inode, claim, user)) = claim {
            let session = Rc::clone(self);
            self.cx.start(None, async move {
                let has_failed = session.claim(inode, claim, user).await.is_err();
                if has_failed && Deadline::current().has_passed() && !session.cx.closing.get() {
                    session.claim_in_background(handle);
                } else if has_failed {
                    session.handles.borrow_mut().doubt_claim(handle);
                    // Its stores must fault, and so ask again.
                    if session.handles.borrow().can_map(handle) {
                        drop(session.upper.recall_pages(inode, 0..u64::MAX, true));
                    }
                }
            });
        }
    }

    /// Call before a handle changes its file. If its open could not be refused, the change is.
    pub(crate) async fn settle_claim(&self, handle: u64) -> Outcome {
        let doubted = self.handles.borrow().doubted_claim(handle);
        if let Some((inode, claim, user)) = doubted.filter(|it| !self.holds_claim(it.0, it.1))
            && Box::pin(self.cx.filesystem.may_be_running(inode)).await?
        {
            Box::pin(self.claim(inode, claim, user)).await?;
        }
        Ok(())
    }

    /// Call before a page is handed out to be changed. It serves every mapping of the file, whichever
    /// handle has asked for it.
    pub(crate) async fn settle_claim_of_mappers(&self, inode: InodeId) -> Outcome {
        let doubted = self.handles.borrow().doubted_mapper(inode);
        match doubted {
            Some(handle) => self.settle_claim(handle).await,
            None => Ok(()),
        }
    }

    /// Does nothing unless some handle stands behind the claim.
    async fn claim(&self, inode: InodeId, claim: Claim, user: u32) -> Result<(), Errno> {
        if self.holds_claim(inode, claim) || !self.handles.borrow().has_claim(inode, claim) {
            return Ok(());
        }
        // Open files must not use up the allowance for their user's own locks.
        let account = !user;
        let taken = in_time(Box::pin(self.try_lock(&claim.lock(inode), account))).await?;
        self.drop_unused_claim(inode, claim);
        match taken {
            Ok(_) => Ok(()),
            Err(RecordError::TooMany) => Err(Errno::ENFILE),
            Err(RecordError::WouldBlock) => Err(Errno::ETXTBSY),
            Err(_) => Err(Errno::EIO),
        }
    }

    /// SQLite never syncs the index of its WAL, and trusts it while anybody has this byte locked. A
    /// node's crash would lose part of it under the others, so only one node at a time may use it.
    pub(super) async fn keep_wal_on_this_node(
        &self,
        call: &Call,
        handle: u64,
        wanted: &Wanted,
    ) -> Outcome {
        if wanted.range != byte(WAL_IN_USE) {
            return Ok(());
        }
        let (own, inode) = (self.gateway.own_calls.clone(), call.inode);
        let name = self.gateway.machine.start(async move |worker| {
            let _own = own.enter(worker, inode, Purpose::Probe);
            worker.shown_name(inode.0).await
        });
        let name = in_time(name).await?.or(Err(Errno::ENOLCK))?;
        if name.strip_suffix(b" (deleted)").unwrap_or(&name).ends_with(b"-shm") {
            self.handles.borrow_mut().note_use_of_wal(handle);
            let taken = in_time(self.try_lock(&Claim::Wal.lock(inode), !call.account())).await?;
            let taken = taken.map(drop);
            self.drop_unused_claim(inode, Claim::Wal);
            let last = self.last_wal_complaint.get();
            if taken == Err(RecordError::WouldBlock)
                && last.is_none_or(|it| it.elapsed() > COMPLAINT_INTERVAL)
            {
                self.last_wal_complaint.set(Some(now()));
                tracing::warn!(
                    file = %String::from_utf8_lossy(&name).escape_debug(),
                    "refused SQLite's WAL mode, since another node has this database open; \
                     use it from one node at a time, or set PRAGMA journal_mode=DELETE"
                );
            }
            taken.or(Err(Errno::ENOLCK))?;
        }
        Ok(())
    }

    /// For a truncate by path, which has no handle.
    pub(crate) async fn check_not_running(&self, inode: InodeId) -> Outcome {
        if !self.cx.filesystem.may_be_running(inode).await? {
            return Ok(());
        }
        match in_time(Box::pin(self.find_conflict(&Claim::Write.lock(inode)))).await? {
            Ok(conflict) => conflict.map_or(Ok(()), |_| Err(Errno::ETXTBSY.into())),
            Err(_) => Err(Errno::EIO.into()),
        }
    }

    pub(crate) fn drop_unused_claim(&self, inode: InodeId, claim: Claim) {
        if self.holds_claim(inode, claim) && !self.handles.borrow().has_claim(inode, claim) {
            // An unlock takes effect without being waited for.
            drop(self.records.unlock(target(inode), claim.owner(), Range::WHOLE));
        }
    }

    fn holds_claim(&self, inode: InodeId, claim: Claim) -> bool {
        self.records.holds_any(target(inode), claim.owner().id)
    }
}
