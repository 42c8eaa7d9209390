//! Deciding that a member which still sends heartbeats must be fenced all the same.
//!
//! No one sees the whole chain of waits. Each holder that is itself waiting says so, about once a
//! second, and its master's patience is extended. The holder at the end of the chain has nothing
//! to say, so it alone runs out. A cycle of excuses ends when its waits time out.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{MasterSettings, TICK};
use crate::{Blocked, LockId, ShardId};

/// The view may be unable to change just now, so blame is repeated this often.
const REMINDER: Duration = Duration::from_secs(2);
/// A little longer than from one excuse to the next.
const STANDSTILL: Duration = Duration::from_millis(1500);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Fault {
    IgnoredCallback(LockId),
    NoReport(ShardId),
    /// It claims a mode that it cannot have been granted.
    ConflictingReport(LockId),
}

impl fmt::Display for Fault {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::IgnoredCallback(lock) => write!(formatter, "it did not give up lock {lock}"),
            Self::NoReport(shard) => {
                write!(formatter, "it did not report its locks in shard {}", shard.0)
            }
            Self::ConflictingReport(lock) => {
                write!(formatter, "it claims lock {lock}, which another member holds")
            }
        }
    }
}

/// The time that a member has left to answer.
#[derive(Clone, Copy, Debug, Hash)]
pub(super) struct Patience {
    spent: Duration,
    ends: Duration,
    /// So much of the coming time does not count.
    stands_still: Duration,
    /// So much of the time spent does not count towards the limits on excuses.
    forgiven: Duration,
}

impl Patience {
    pub fn new(patience: Duration) -> Self {
        let (spent, stands_still, forgiven) = Default::default();
        Self { spent, ends: patience, stands_still, forgiven }
    }

    /// Leaves it at least `more` from now.
    pub fn extend(&mut self, more: Duration) {
        self.ends = self.ends.max(self.spent + more);
    }

    /// For a tick in which the member may have been waiting for a fault elsewhere to be mended.
    pub fn forgive_tick(&mut self) {
        self.forgiven += TICK.saturating_sub(self.stands_still);
    }

    /// Returns whether to blame now.
    pub fn tick(&mut self) -> bool {
        self.spent += TICK.saturating_sub(self.stands_still);
        self.stands_still = self.stands_still.saturating_sub(TICK);
        let exhausted = self.spent > self.ends;
        if exhausted {
            self.ends = self.spent + REMINDER;
        }
        exhausted
    }

    /// `None` stands for a lost connection, over which the member may never have heard us.
    pub fn excuse(&mut self, blocked: Option<Blocked>, settings: &MasterSettings) {
        let MasterSettings { patience, excuse_limit, disk_excuse_limit, .. } = *settings;
        // Fencing it would free nothing, and it needs the rest of its time once the disk is back.
        if blocked == Some(Blocked::Flush) {
            self.stands_still = STANDSTILL;
        }
        let (limit, more) = match blocked {
            Some(Blocked::Disk | Blocked::Flush) => (disk_excuse_limit, patience),
            Some(Blocked::Recovery) | None => (excuse_limit, patience),
            // The news is up to a second old.
            Some(Blocked::Working) => (excuse_limit, patience.saturating_sub(2 * TICK)),
            // A hung member often waits a while for its own victims, and must gain little by it.
            Some(Blocked::Lock(_) | Blocked::Peer(_)) => (excuse_limit, patience * 3 / 5),
        };
        if self.spent < limit + self.forgiven {
            self.extend(more);
        }
    }
}
