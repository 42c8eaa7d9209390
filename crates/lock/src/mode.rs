//! The four modes, and what a caller may ask for.

use std::fmt;
use std::time::Duration;

use glockworks_runtime::Instant;
use serde::{Deserialize, Serialize};

use crate::{Incarnation, Tenure};

/// Modes are only partly ordered: `Shared` and `Deferred` conflict, and neither covers the other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Mode {
    #[default]
    Unlocked,
    Shared,
    Deferred,
    Exclusive,
}

impl Mode {
    /// Whether two parties may hold these modes at once.
    pub fn is_compatible_with(self, other: Self) -> bool {
        self == Self::Unlocked
            || other == Self::Unlocked
            || (self == other && self != Self::Exclusive)
    }

    /// Whether this mode keeps out everyone that `other` does.
    pub fn covers(self, other: Self) -> bool {
        self == other || self == Self::Exclusive || other == Self::Unlocked
    }

    /// The strongest mode that both cover. This is how two demote targets merge.
    pub fn meet(self, other: Self) -> Self {
        if self.covers(other) {
            other
        } else if other.covers(self) {
            self
        } else {
            Self::Unlocked
        }
    }

    /// What a holder of this mode may keep if another is to have `wanted`.
    pub fn yielding_to(self, wanted: Self) -> Self {
        match wanted {
            Self::Unlocked => self,
            Self::Shared | Self::Deferred => self.meet(wanted),
            Self::Exclusive => Self::Unlocked,
        }
    }
}

impl fmt::Display for Mode {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Self::Unlocked => "UN",
            Self::Shared => "SH",
            Self::Deferred => "DF",
            Self::Exclusive => "EX",
        })
    }
}

/// The longest wait for a master, and all the time that one call of an application has.
pub const DEFAULT_WAIT: Duration = Duration::from_secs(25);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Wait {
    Until(Instant),
    /// As `Until`, for a caller who needs only that the present holder loses the lock. It fails as
    /// soon as another node is granted it, and names that node.
    ToOust(Instant),
    /// Fails if the local queue or the master cannot grant now, and calls nobody back. It waits
    /// only for the master's answer, at most [`DEFAULT_WAIT`].
    Try,
    /// As `Try`, and the holders are asked to drop the lock if they are not using it.
    TryAndNudge,
    /// As `Try`, and a writer that has long left the lock unused is asked to keep it only shared.
    TryAndAskToShare,
}

/// Whether `Deferred` will do in place of the mode asked for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Deferral {
    #[default]
    Refuse,
    /// A cached `Deferred` satisfies the request, and the master grants `Deferred` if the lock is
    /// hot or anyone holds it so.
    Accept,
    /// As `Refuse`, and the master forgets that the lock was hot.
    Cool,
    /// As `Accept`, for a [change of names](crate::rivalry::Use::ChangeOfNames), or for stores to a mapping,
    /// which heat a lock in the same way. With the shared mode, it is for a reader that is about to write.
    Invite,
}

impl Deferral {
    pub fn accepts(self) -> bool {
        matches!(self, Self::Accept | Self::Invite)
    }
}

/// What a local caller asks for. Cached `Exclusive` serves `Shared` holders as it is, but is
/// demoted for a `Deferred` one, so that such a holder never runs over a node's caches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Request {
    /// Not `Unlocked`.
    pub mode: Mode,
    pub wait: Wait,
    pub deferral: Deferral,
    /// Admit this holder though a demote is pending (not once it has started), and so ahead of
    /// the waiters that the demote holds up.
    pub ahead_of_demote: bool,
    /// Queue at the master as if the request had been made this much earlier.
    pub head_start_ms: u16,
}

impl Request {
    pub const fn new(mode: Mode, wait: Wait) -> Self {
        Self { mode, wait, deferral: Deferral::Refuse, ahead_of_demote: false, head_start_ms: 0 }
    }

    #[must_use]
    pub const fn with_deferral(self, deferral: Deferral) -> Self {
        Self { deferral, ..self }
    }

    #[must_use]
    pub const fn ahead_of_demote(self) -> Self {
        Self { ahead_of_demote: true, ..self }
    }

    /// Never lessens it.
    #[must_use]
    pub fn with_head_start(self, head_start: std::time::Duration) -> Self {
        let head_start_ms = head_start.as_millis().try_into().unwrap_or(u16::MAX);
        Self { head_start_ms: self.head_start_ms.max(head_start_ms), ..self }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, thiserror::Error)]
pub enum LockError {
    /// `holder` is another node in the way. It is `None` if the obstacle is on this node.
    #[error("the lock is in use")]
    WouldBlock { holder: Option<(Incarnation, Tenure)> },
    #[error("timed out waiting for a lock; `glockworks locks` shows who holds it")]
    TimedOut,
    /// Only the driver reports this.
    #[error("this node was fenced, and must join the cluster again")]
    Fenced,
}
