//! Applications' own locks across the cluster: `fcntl`, open file description and `flock` locks.
//!
//! They are not cached, because a process that unlocks expects others to succeed at once. But they
//! travel in the glocks' sessions, so they are sharded, rebuilt from reports and freed after a
//! death in just the same way. See [`Client::request_record`](crate::Client::request_record).
//!
//! The glocks' safety rule holds here too: a client never believes in more than its master has on
//! record. So a master only ever *raises* what an owner holds, and only the client lowers it. A
//! `Set` that does both at once, as POSIX allows, is a raise followed by a lowering.

use std::ops::RangeInclusive;

use glockworks_runtime::Instant;
use rangemap::RangeInclusiveMap;
use serde::{Deserialize, Serialize};

use crate::{Incarnation, RequestId, ShardId};

/// The most segments that one message restates. A longer lowering goes in steps.
pub const MAX_KEEPS: usize = 256;

/// Locks of different families never conflict.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Family {
    /// Open file description locks too: they differ only in who the owner is.
    Fcntl,
    /// Always on [`Range::WHOLE`].
    Flock,
    /// The mount's own, which keep a running program from being written to.
    Execution,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Target {
    pub file: u64,
    pub family: Family,
}

impl Target {
    pub const fn shard(self) -> ShardId {
        match self.family {
            // A deadlock can span any files, so one master must see them all. Any shard would do.
            Family::Fcntl => ShardId::of(7),
            Family::Flock | Family::Execution => ShardId::of(self.file),
        }
    }
}

/// `id` tells owners on one node apart. `pid` is only passed on, to whoever tests the lock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Owner {
    pub id: u64,
    pub pid: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum RecordMode {
    Read,
    Write,
}

/// Bytes from `first` to `last`, both included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Range {
    pub first: u64,
    pub last: u64,
}

impl Range {
    pub const WHOLE: Self = Self { first: 0, last: u64::MAX };

    pub(crate) fn is_valid(self) -> bool {
        self.first <= self.last
    }

    pub(crate) fn overlaps(self, other: Self) -> bool {
        self.first <= other.last && other.first <= self.last
    }

    fn contains(self, other: Self) -> bool {
        self.first <= other.first && other.last <= self.last
    }

    pub(crate) fn intersection(self, other: Self) -> Self {
        Self { first: self.first.max(other.first), last: self.last.min(other.last) }
    }

    fn bytes(self) -> RangeInclusive<u64> {
        self.first..=self.last
    }
}

/// What a call does if another owner's lock is in its way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Waiting {
    No,
    /// Unless that would close a cycle of such waits.
    AsProcess,
    /// Any thread that shares the description can free its locks, so no cycle proves a deadlock.
    AsDescription,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Operation {
    /// If it waits, the deadline is lifted once the master says that another application's lock is
    /// in the way, since that may be held for ever.
    Set {
        mode: RecordMode,
        range: Range,
        wait: Waiting,
        /// Whose allowance it comes out of.
        user: u32,
    },
    /// Takes effect at once, and ends when the master knows. Costs no message if the owner holds
    /// nothing in the range. One that makes two ranges of one first asks the master for the room.
    /// An unlock of [`Range::WHOLE`] is never refused.
    Unlock {
        range: Range,
    },
    Test {
        mode: RecordMode,
        range: Range,
    },
}

/// Another owner's lock that is in the way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Conflict {
    pub member: Incarnation,
    pub pid: u32,
    pub mode: RecordMode,
    pub range: Range,
}

/// Only a test yields `Some`.
pub type RecordResult = Result<Option<Conflict>, RecordError>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, thiserror::Error)]
pub enum RecordError {
    #[error("another process holds a conflicting lock")]
    WouldBlock,
    #[error("waiting would deadlock with other processes")]
    Deadlock,
    #[error("the wait was interrupted")]
    Interrupted,
    #[error("this user has too many locks, or too many calls waiting for them")]
    TooMany,
    #[error("no lock master answered; `glockworks status` shows which is missing")]
    TimedOut,
    /// Only the driver reports these last two.
    #[error("this node was fenced, and its locks are gone")]
    Fenced,
    #[error("this node is stopping")]
    Stopped,
}

pub type Segment = (Range, RecordMode);

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum FromOwner {
    /// Raise the owner's hold on the range to at least `mode`.
    Raise {
        id: RequestId,
        owner: Owner,
        mode: RecordMode,
        range: Range,
        wait: Waiting,
        user: u32,
    },
    /// Asks whether the owner may make two ranges of one, since a `Lower` cannot be refused.
    Split {
        id: RequestId,
        owner: u64,
    },
    /// Within `range`, the owner now holds only `keeps`.
    Lower {
        id: RequestId,
        owner: u64,
        range: Range,
        keeps: Vec<Segment>,
    },
    Test {
        id: RequestId,
        owner: u64,
        mode: RecordMode,
        range: Range,
    },
    /// Has no answer. A `Lower` follows, to undo the grant if that came first.
    Withdraw {
        id: RequestId,
    },
}

impl FromOwner {
    pub(crate) fn is_well_formed(&self) -> bool {
        match self {
            Self::Raise { range, .. } | Self::Test { range, .. } => range.is_valid(),
            Self::Lower { range, keeps, .. } => {
                let is_within = |(kept, _): &Segment| kept.is_valid() && range.contains(*kept);
                range.is_valid() && keeps.len() <= MAX_KEEPS && keeps.iter().all(is_within)
            }
            Self::Split { .. } | Self::Withdraw { .. } => true,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Answer {
    /// Raised, lowered, or tested and found free.
    Done,
    Conflict(Conflict),
    /// It waits for another owner. `Done` follows.
    Queued,
    Deadlock,
    /// The user has had their share of the master's memory.
    TooMany,
}

/// One line of a report.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HeldRecord {
    pub target: Target,
    pub owner: Owner,
    pub user: u32,
    pub mode: RecordMode,
    pub range: Range,
}

/// A time that decides nothing, and so is no part of the state that the model checker hashes.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Since(pub Instant);

impl std::hash::Hash for Since {
    fn hash<H: std::hash::Hasher>(&self, _: &mut H) {}
}

/// What one owner holds of one file. Ranges split and merge as POSIX says.
#[derive(Clone, Debug, Default, Hash)]
pub(crate) struct Holding {
    pub pid: u32,
    /// Who pays for it: whoever took its first range, even if the process changes its user.
    pub user: u32,
    /// When the master learnt that the owner holds any of the file. For operators only.
    pub since: Since,
    ranges: RangeInclusiveMap<u64, RecordMode>,
}

impl Holding {
    pub fn set(&mut self, range: Range, mode: RecordMode) {
        self.ranges.insert(range.bytes(), mode);
    }

    pub fn raise(&mut self, range: Range, mode: RecordMode) {
        let stronger: Vec<Segment> = self.conflicts(range, RecordMode::Read).collect();
        self.set(range, mode);
        for (range, mode) in stronger {
            self.set(range, mode);
        }
    }

    pub fn clear(&mut self, range: Range) {
        self.ranges.remove(range.bytes());
    }

    /// Whether clearing the range would make two segments of one.
    pub fn would_split(&self, range: Range) -> bool {
        let first = self.overlapping(range).next();
        first.is_some_and(|(held, _)| held.first < range.first && range.last < held.last)
    }

    /// The whole of each segment that touches the range.
    pub fn overlapping(&self, range: Range) -> impl Iterator<Item = Segment> {
        (self.ranges.overlapping(range.bytes()))
            .map(|(bytes, &mode)| (Range { first: *bytes.start(), last: *bytes.end() }, mode))
    }

    /// The same segments, cut to the range.
    pub fn within(&self, range: Range) -> impl Iterator<Item = Segment> {
        self.overlapping(range).map(move |(held, mode)| (held.intersection(range), mode))
    }

    /// Makes the range the same as in `source`.
    pub fn copy(&mut self, source: &Self, range: Range) {
        self.clear(range);
        source.within(range).for_each(|(part, mode)| self.set(part, mode));
    }

    /// The segments that would keep another owner from taking the range in `mode`.
    pub fn conflicts(&self, range: Range, mode: RecordMode) -> impl Iterator<Item = Segment> {
        self.overlapping(range)
            .filter(move |&(_, held)| held == RecordMode::Write || mode == RecordMode::Write)
    }

    pub fn lines(&self, target: Target, id: u64) -> impl Iterator<Item = HeldRecord> {
        let (owner, user) = (Owner { id, pid: self.pid }, self.user);
        let segments = self.overlapping(Range::WHOLE);
        segments.map(move |(range, mode)| HeldRecord { target, owner, user, mode, range })
    }

    pub fn len(&self) -> usize {
        self.ranges.len()
    }

    pub fn is_empty(&self) -> bool {
        self.ranges.is_empty()
    }
}
