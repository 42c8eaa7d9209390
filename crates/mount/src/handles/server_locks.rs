//! What the record locks of an NFS or SMB server stand for. See journal/a-gateways-locks.md.
//!
//! Neither protocol has `flock`, so a client sends one as a record lock with no end. The server's
//! lock on a far byte therefore has a *twin* among the `flock`s, which is taken first and dropped last.

use glockworks_cluster::records::{Owner, Range, RecordMode, Target};
use glockworks_fs::interface::{InodeId, Operations};
use nix::errno::Errno;

use super::OpenFiles;
use super::lockers::Locker;
use super::locks::Wanted;
use crate::callers::call::Call;
use crate::callers::file_servers::FileServer;
use crate::fuse::abi::{self, LockIn};

/// Samba's longest range ends here.
const FAR_BYTE: Range = byte(i64::MAX as u64 - 1);

const fn byte(offset: u64) -> Range {
    Range { first: offset, last: offset }
}

/// A program's `flock` covers both. They differ so that an upgrade which fails gives nothing up.
fn range_of_twin(mode: RecordMode) -> Range {
    byte(u64::from(mode == RecordMode::Write))
}

impl<F: Operations> OpenFiles<F> {
    /// Samba asks only for what its process does not hold yet, and unlocks only what none of its
    /// handles needs any more. So its locks are its process's, whichever description they came through.
    pub(super) fn take_lock_request(&self, call: &mut Call) -> Result<LockIn, Errno> {
        let mut request: LockIn = call.request.take()?;
        if request.flags & abi::LOCK_IS_FLOCK == 0
            && let Some(FileServer::Samba { process, .. }) =
                self.cache.callers.file_server(call.thread())
        {
            request.owner = Locker::samba(process).owner;
        }
        Ok(request)
    }

    /// By SMB, a holder's mere question about a read lock looks like a downgrade. So none is made.
    pub(super) fn without_sambas_downgrade(&self, wanted: Wanted) -> Wanted {
        let Wanted { target, owner, range, .. } = wanted;
        let is_exclusive = |(held, mode): (Range, _)| {
            mode == RecordMode::Write && held.first <= range.first && range.last <= held.last
        };
        let keeps = wanted.locker().process_of_samba().is_some()
            && self.records.own(target, owner.id, range).is_some_and(is_exclusive);
        if keeps { Wanted { mode: Some(RecordMode::Write), ..wanted } } else { wanted }
    }

    pub(super) fn twin_of(&self, call: &Call, wanted: &Wanted) -> Option<Wanted> {
        let (twin, range) = (wanted.locker().twin()?, range_of_twin(wanted.mode?));
        let reaches_far = (wanted.range.first..=wanted.range.last).contains(&FAR_BYTE.first);
        (reaches_far && self.cache.callers.is_file_server(call.thread())).then_some(Wanted {
            target: Target { family: twin.family, ..wanted.target },
            owner: Owner { id: twin.owner, ..wanted.owner },
            range,
            ..*wanted
        })
    }

    pub(super) fn held_twin(&self, inode: InodeId, locker: Locker) -> Option<Locker> {
        locker.twin().filter(|twin| self.records.holds_any(twin.target(inode), twin.owner))
    }

    /// Call after each change to the locker's locks.
    pub(super) async fn lower_twin(&self, inode: InodeId, locker: Locker) {
        let Some(twin) = self.held_twin(inode, locker) else { return };
        let needless = match self.records.own(locker.target(inode), locker.owner, FAR_BYTE) {
            Some((_, RecordMode::Write)) => return,
            Some((_, RecordMode::Read)) => range_of_twin(RecordMode::Write),
            None => Range::WHOLE,
        };
        let owner = Owner { id: twin.owner, pid: 0 };
        let _takes_effect_anyway = self.records.unlock(twin.target(inode), owner, needless).await;
    }
}
