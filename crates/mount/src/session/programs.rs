//! `ETXTBSY` across the cluster: no file is run on one node while it is open for writing on another.
//!
//! A node *claims* a file with a record lock of a family that programs cannot reach. To run it takes
//! a read lock on all of it, and to write it takes a write lock on one byte that is picked at random.
//! So each kind of claim keeps out the other kind, and not its own. Only a file with an execute bit
//! is claimed for writing, which spares nearly all opens a round trip to a master.

use std::rc::Rc;

use glockworks_cluster::records::{Family, Owner, Range, RecordError, RecordMode, Target};
use glockworks_fs::interface::{InodeId, Operations};
use glockworks_runtime::random;
use nix::errno::Errno;

use super::Session;
use super::deadlines::in_time;
use super::handles::Access;
use super::locks::Wanted;
use crate::kernel::abi;

pub const EXECUTE_BITS: u32 = 0o111;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Claim {
    Run,
    Write,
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

impl<F: Operations> Session<F> {
    /// Call once the handle has been counted, so that no close gives the claim up meanwhile.
    pub(super) async fn claim_for(&self, handle: u64) -> Result<(), Errno> {
        match self.claim_needed_by(handle) {
            Some((inode, claim, user)) => self.claim(inode, claim, user).await,
            None => Ok(()),
        }
    }

    /// For a handle that can no longer be refused.
    pub(super) fn claim_in_background(self: &Rc<Self>, handle: u64) {
        if let Some((inode, claim, user)) = self.claim_needed_by(handle) {
            let session = Rc::clone(self);
            self.start(None, async move { _ = session.claim(inode, claim, user).await });
        }
    }

    /// Does nothing unless some handle stands behind the claim.
    pub(super) async fn claim(&self, inode: InodeId, claim: Claim, user: u32) -> Result<(), Errno> {
        if self.holds_claim(inode, claim) || !self.handles.borrow().has_claim(inode, claim) {
            return Ok(());
        }
        let taken = in_time(Box::pin(self.try_lock(&claim.lock(inode), user))).await?;
        self.drop_unused_claim(inode, claim);
        match taken {
            // A user who has spent their allowance of locks can still open files.
            Ok(_) | Err(RecordError::TooMany) => Ok(()),
            Err(RecordError::WouldBlock) => Err(Errno::ETXTBSY),
            Err(_) => Err(Errno::EIO),
        }
    }

    /// For a truncate by path, which has no handle.
    pub(super) async fn check_not_running(&self, inode: InodeId) -> Result<(), Errno> {
        if !self.is_executable(inode) {
            return Ok(());
        }
        let lock = Claim::Write.lock(inode);
        match in_time(Box::pin(self.find_conflict(&lock))).await? {
            Ok(conflict) => conflict.map_or(Ok(()), |_| Err(Errno::ETXTBSY)),
            Err(_) => Err(Errno::EIO),
        }
    }

    pub(super) fn drop_unused_claim(&self, inode: InodeId, claim: Claim) {
        if self.holds_claim(inode, claim) && !self.handles.borrow().has_claim(inode, claim) {
            // An unlock takes effect without being waited for.
            drop(self.records.unlock(target(inode), claim.owner(), Range::WHOLE));
        }
    }

    fn holds_claim(&self, inode: InodeId, claim: Claim) -> bool {
        self.records.holds_any(target(inode), claim.owner().id)
    }

    fn claim_needed_by(&self, handle: u64) -> Option<(InodeId, Claim, u32)> {
        let claim = self.handles.borrow().claim_of(handle);
        claim.filter(|&(inode, claim, _)| claim == Claim::Run || self.is_executable(inode))
    }

    /// The kernel has just been shown the mode, to judge the call by.
    fn is_executable(&self, inode: InodeId) -> bool {
        let shown = self.cache.protections.borrow().get(inode);
        shown.is_some_and(|(file, _)| file.mode & EXECUTE_BITS != 0)
    }
}
