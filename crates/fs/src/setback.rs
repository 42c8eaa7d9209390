//! Why one attempt at a call did not succeed. Only [`Setback::Failed`] reaches the caller.

use glockworks_cluster::LockError;
use glockworks_disk::DiskError;
use glockworks_format::Damage;
use glockworks_runtime::TimedOut;
use serde::{Deserialize, Serialize};

use crate::interface::{Error, InodeId};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Setback {
    Failed(Error),
    /// What the attempt had learnt before it took its locks is no longer so. Start again.
    Changed,
    /// This inode has a name in doubt, which must be settled before starting again.
    Unsure(InodeId),
    /// The node that was asked is not, or no longer, the inode's host.
    NotHost,
    /// The file may not grow until this page, its last, has been taken. See [`crate::calls::data`].
    EndsIn(u64),
    /// Nothing was done, because a claimant of the name cannot be recalled just now. Try again.
    Busy,
}

pub(crate) type Attempt<T> = Result<T, Setback>;

impl<E: Into<Error>> From<E> for Setback {
    fn from(error: E) -> Self {
        Self::Failed(error.into())
    }
}

impl From<Damage> for Error {
    fn from(damage: Damage) -> Self {
        tracing::error!(%damage, "damaged metadata; unmount and run `glockworks fsck`");
        Self::Damaged(damage.to_string())
    }
}

impl From<TimedOut> for Error {
    fn from(_: TimedOut) -> Self {
        Self::Unavailable("the disk or another node does not answer".into())
    }
}

impl From<LockError> for Error {
    fn from(error: LockError) -> Self {
        match error {
            LockError::Fenced => Self::Fenced,
            LockError::TimedOut | LockError::WouldBlock { .. } => {
                Self::Unavailable(error.to_string())
            }
        }
    }
}

impl From<DiskError> for Error {
    fn from(error: DiskError) -> Self {
        match error {
            DiskError::Fenced => Self::Fenced,
            DiskError::NoSpace => Self::NoSpace,
            other => Self::Unavailable(other.to_string()),
        }
    }
}
