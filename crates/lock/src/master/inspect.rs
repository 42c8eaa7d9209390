//! What an operator, or a test, can see of a master.

use std::cmp::Reverse;
use std::hash::{Hash, Hasher};
use std::time::Duration;

use glockworks_runtime::Instant;
use serde::{Deserialize, Serialize};

use super::Master;
use super::shard::Shard;
use crate::message::Held;
use crate::records::{HeldRecord, Owner, Range, RecordMode, Target};
use crate::{Blocked, Epoch, Incarnation, Kind, LockId, Mode, ShardId, Tenure};

/// Totals since the master started, but for the first four.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct MasterCounters {
    pub locks: u64,
    /// (Lock, holder) pairs.
    pub holdings: u64,
    pub contended_locks: u64,
    /// Requests that wait for another application's record lock.
    pub record_waiters: u64,
    pub requests: u64,
    pub grants: u64,
    pub refusals: u64,
    pub cancels: u64,
    pub callbacks: u64,
    pub turned_hot: u64,
    pub reports: u64,
    pub shed_requests: u64,
    pub blames: u64,
    pub stale_messages: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShardDump {
    pub shard: ShardId,
    pub epoch: Epoch,
    pub locks: u64,
    /// The members whose reports or replays it waits for. Empty once it grants.
    pub awaited: Vec<Incarnation>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LockDump {
    pub lock: LockId,
    pub mode: Mode,
    pub holders: Vec<(Incarnation, Tenure)>,
    pub waiters: Vec<WaiterDump>,
    pub callbacks: Vec<CallbackDump>,
    pub hot: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct WaiterDump {
    pub member: Incarnation,
    pub mode: Mode,
    pub age: Duration,
}

/// A callback that is unanswered.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CallbackDump {
    pub member: Incarnation,
    pub to: Mode,
    pub age: Duration,
    pub excuse: Option<Blocked>,
}

/// One file's record locks of one family, some of which are awaited.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecordDump {
    pub target: Target,
    /// Only what is in some waiter's way.
    pub holders: Vec<RecordClaim>,
    /// The oldest first, each with the places among `holders` of those in its way.
    pub waiters: Vec<(RecordClaim, Vec<usize>)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordClaim {
    pub member: Incarnation,
    pub owner: Owner,
    pub mode: RecordMode,
    pub range: Range,
    /// As far as this master knows: it starts again when the shard moves.
    pub age: Duration,
}

impl LockDump {
    fn longest_wait(&self) -> Option<Duration> {
        let callbacks = self.callbacks.iter().map(|callback| callback.age);
        self.waiters.iter().map(|waiter| waiter.age).chain(callbacks).max()
    }
}

impl Master {
    pub fn counters(&self) -> MasterCounters {
        let total = |count: fn(&Shard) -> usize| self.shards.values().map(count).sum::<usize>();
        MasterCounters {
            locks: total(|shard| shard.glocks.len()) as u64,
            holdings: total(Shard::holdings) as u64,
            contended_locks: total(|shard| shard.glocks.contended().count()) as u64,
            record_waiters: total(|shard| shard.records.waiters()) as u64,
            ..self.context.counters
        }
    }

    pub fn shards(&self) -> Vec<ShardDump> {
        self.shards.values().map(Shard::dump).collect()
    }

    /// Up to `limit` contended locks, the longest wait first.
    pub fn dump(&self, now: Instant, limit: usize) -> Vec<LockDump> {
        let mut dumps: Vec<LockDump> = (self.shards.values())
            .flat_map(|shard| shard.glocks.contended().map(|lock| shard.glocks.dump(lock, now)))
            .collect();
        dumps.sort_by_cached_key(|dump| Reverse(dump.longest_wait()));
        dumps.truncate(limit);
        dumps
    }

    /// Up to `limit` files whose record locks are awaited, the longest wait first.
    pub fn dump_records(&self, now: Instant, limit: usize) -> Vec<RecordDump> {
        let mut dumps: Vec<_> = self.shards.values().flat_map(|it| it.records.dump(now)).collect();
        dumps.sort_by_key(|dump| Reverse(dump.waiters[0].0.age));
        dumps.truncate(limit);
        dumps
    }

    /// The locks that others are waiting for `member` to give up.
    pub fn wanted_from(&self, member: Incarnation) -> Vec<LockId> {
        self.shards.values().flat_map(|shard| shard.glocks.called_back_from(member)).collect()
    }

    /// Who has `lock` in any mode. `None` unless this master is granting its shard in that epoch.
    pub fn holders_of(&self, lock: LockId, epoch: Epoch) -> Option<Vec<Incarnation>> {
        let shard = self.shards.get(&lock.shard()).filter(|it| it.epoch() == epoch)?;
        let holders = || shard.glocks.dump(lock, self.context.now).holders;
        shard.is_granting().then(|| holders().into_iter().map(|it| it.0).collect())
    }

    /// Leaves out the inodes that have no host, and those of other masters.
    pub fn hosts(&self, inodes: &[u64]) -> Vec<(u64, Incarnation)> {
        let host = |&inode: &u64| {
            let dump = self.dump_lock(LockId::new(Kind::Host, inode, 0), self.context.now)?;
            Some((inode, dump.holders.first()?.0))
        };
        inodes.iter().filter_map(host).collect()
    }

    /// `None` if the lock belongs to another master.
    pub fn dump_lock(&self, lock: LockId, now: Instant) -> Option<LockDump> {
        Some(self.shards.get(&lock.shard())?.glocks.dump(lock, now))
    }

    /// Everything that anyone holds here.
    pub fn holdings(&self) -> impl Iterator<Item = (Incarnation, Held)> {
        self.shards.values().flat_map(|shard| shard.glocks.holdings())
    }

    pub fn record_holdings(&self) -> impl Iterator<Item = (Incarnation, HeldRecord)> {
        self.shards.values().flat_map(|shard| shard.records.holdings())
    }
}

/// Covers all that decides future grants, so that a model checker can tell states apart.
impl Hash for Master {
    fn hash<H: Hasher>(&self, state: &mut H) {
        let Self { shards, connected, dead, invitations, next_tick: _, context } = self;
        let super::Context { live, replayed, actions, .. } = context;
        (shards, connected, dead, invitations, live, replayed, actions).hash(state);
    }
}
