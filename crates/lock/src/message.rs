//! What clients and masters say to each other.
//!
//! A client and a shard talk in a *session*. The master opens one with an invitation; the client
//! answers with a report of all that it holds, and then asks again for whatever it still wants.
//! A first contact, a reset connection and a new master are all this same exchange, so there is
//! no separate recovery protocol and nothing is ever retransmitted. Every other message names its
//! session and is ignored outside it. The sender's identity comes from the connection.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::records::{Answer, FromOwner, HeldRecord, Target};
use crate::{Deferral, Epoch, Incarnation, LockId, Mode, RequestId, ShardId, Tenure};

/// Later sessions compare greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Session {
    pub epoch: Epoch,
    /// Counts the master's invitations.
    pub number: u64,
}

/// A copy of a little of what a lock covers, which spares its next readers a trip to the disk.
pub type Value = Bytes;
/// The largest sector, and a word that dates it.
pub const VALUE_BYTES_MAX: usize = 4096 + 8;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ToMaster {
    /// One batch of what the client holds in a shard. Nothing else is sent before the last.
    Report {
        session: Session,
        shard: ShardId,
        batch: Box<Report>,
        last: bool,
    },
    Glock {
        session: Session,
        lock: LockId,
        message: FromGlock,
    },
    Record {
        session: Session,
        target: Target,
        message: FromOwner,
    },
    /// From a holder that will not change the original unless it is granted the lock again.
    Value {
        session: Session,
        lock: LockId,
        value: Value,
    },
}

impl ToMaster {
    pub fn shard(&self) -> ShardId {
        match self {
            Self::Report { shard, .. } => *shard,
            Self::Glock { lock, .. } | Self::Value { lock, .. } => lock.shard(),
            Self::Record { target, .. } => target.shard(),
        }
    }

    /// False for what no client sends, and a master's tables would be the worse for.
    pub(crate) fn is_well_formed(&self) -> bool {
        match self {
            Self::Report { shard, batch, .. } => {
                batch
                    .glocks
                    .iter()
                    .all(|held| held.lock.shard() == *shard && held.mode != Mode::Unlocked)
                    && batch
                        .records
                        .iter()
                        .all(|held| held.target.shard() == *shard && held.range.is_valid())
            }
            Self::Glock { message: FromGlock::Request { ask, .. }, .. } => {
                ask.mode != Mode::Unlocked
            }
            Self::Glock { .. } => true,
            Self::Value { lock, value, .. } => {
                lock.kind.has_value() && value.len() <= VALUE_BYTES_MAX
            }
            Self::Record { message, .. } => message.is_well_formed(),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ToClient {
    Invite {
        sessions: Vec<(ShardId, Session)>,
    },
    Glock {
        session: Session,
        lock: LockId,
        message: ToGlock,
    },
    Record {
        session: Session,
        shard: ShardId,
        id: RequestId,
        answer: Answer,
    },
    /// The master is over its budget: give back this many of its locks, if they are idle.
    Shed {
        count: u64,
    },
    /// Follows a shared grant at once. With no value, it asks for one.
    Value {
        session: Session,
        lock: LockId,
        value: Option<Value>,
        /// At least two others share the lock, so it is more than a writer and its one reader.
        is_popular: bool,
    },
    /// Comes just before a grant that lets the client grow a file, if there are any. See
    /// [`crate::Client::watchers`].
    Watchers {
        session: Session,
        lock: LockId,
        members: Box<[Incarnation]>,
    },
}

/// Keeps a report's batch under 400 KiB on the wire.
pub const REPORT_BATCH: usize = 4096;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Report {
    pub glocks: Vec<Held>,
    pub records: Vec<HeldRecord>,
}

impl Report {
    pub(crate) fn is_empty(&self) -> bool {
        self.glocks.is_empty() && self.records.is_empty()
    }

    pub(crate) fn take_batch(&mut self) -> Self {
        Self {
            glocks: self.glocks.split_off(self.glocks.len().saturating_sub(REPORT_BATCH)),
            records: self.records.split_off(self.records.len().saturating_sub(REPORT_BATCH)),
        }
    }

    pub(crate) fn append(&mut self, batch: Self) {
        self.glocks.extend(batch.glocks);
        self.records.extend(batch.records);
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Held {
    pub lock: LockId,
    pub mode: Mode,
    pub tenure: Tenure,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum FromGlock {
    /// At most one is in flight for a lock, and it gets exactly one outcome in its session. It
    /// queues as if it had come earlier by its head start.
    Request { id: RequestId, ask: Ask, head_start_ms: u16 },
    /// A caller with a head start now waits for that request too. Has no answer.
    Hasten { id: RequestId, head_start_ms: u16 },
    /// Has no answer of its own: the request's outcome is `Cancelled`, unless another beat it.
    Cancel { id: RequestId },
    /// The client now holds only `to`. Has no answer, and never waits for anything.
    Demoted { to: Mode },
    /// A callback is unanswered through no fault of this client.
    Excuse(Blocked),
    /// A wait timed out. Asks for one `Moved`.
    Watch,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ask {
    pub mode: Mode,
    pub deferral: Deferral,
    pub if_busy: IfBusy,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum IfBusy {
    Queue,
    Refuse,
    RefuseAndNudge,
    RefuseAndAskToShare,
    QueueUntilItMoves,
}

impl IfBusy {
    pub(crate) fn queues(self) -> bool {
        matches!(self, Self::Queue | Self::QueueUntilItMoves)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ToGlock {
    Outcome {
        id: RequestId,
        outcome: Outcome,
    },
    /// Keep no more than `to`. The master grants this client nothing on this lock until it has
    /// complied, so it may demote with a request in flight. `waiting` is the length of the queue.
    Callback {
        to: Mode,
        waiting: u32,
    },
    /// Drop the lock if it is idle. May be ignored.
    Nudge,
    /// The lock has changed hands since `Watch`, or nothing holds it up any more.
    Moved,
    /// Comes just before a deferred grant, and spares its first use a round trip. Only a hint.
    HostedBy(Incarnation, Tenure),
    /// Keep the lock only shared, if it has long been idle. May be ignored.
    Share,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Outcome {
    Granted(Mode),
    Refused { holder: Option<(Incarnation, Tenure)> },
    Cancelled,
}

/// What a holder is itself waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Blocked {
    Lock(LockId),
    Peer(Incarnation),
    /// The replay of a dead node's journal.
    Recovery,
    Disk,
    /// The disk renews its lease, and completes no flush. If that holds for all, no survivor could
    /// replay its journal. If not, the masters find out by comparing the members.
    Flush,
    /// Nothing: the work is long, and is moving.
    Working,
}
