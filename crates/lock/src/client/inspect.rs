//! What an operator, or a test, can see of a client.

use std::hash::{Hash, Hasher};
use std::time::Duration;

use glockworks_runtime::Instant;
use serde::{Deserialize, Serialize};

use super::Client;
use crate::message::Held;
use crate::{LockId, Mode};

/// Totals since the incarnation began, but for `cached_locks`.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ClientCounters {
    pub cached_locks: u64,
    pub acquires: u64,
    /// Acquires that were admitted at once.
    pub cache_hits: u64,
    /// Requests sent to masters.
    pub requests: u64,
    pub cancels: u64,
    pub refusals: u64,
    pub timeouts: u64,
    pub callbacks: u64,
    pub demotes: u64,
    pub evictions: u64,
    pub excuses: u64,
    pub reports: u64,
    pub stale_messages: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GlockDump {
    pub lock: LockId,
    pub mode: Mode,
    pub held_for: Option<Duration>,
    pub holders: u32,
    pub waiters: Vec<LocalWaiterDump>,
    pub asking_master: bool,
    pub recalled_to: Option<Mode>,
    pub demoting_for: Option<Duration>,
    pub stuck: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LocalWaiterDump {
    pub mode: Mode,
    pub age: Duration,
}

impl Client {
    pub fn counters(&self) -> ClientCounters {
        ClientCounters { cached_locks: self.glocks.len() as u64, ..self.context.counters }
    }

    /// The glocks that are in use, wanted or stuck. Those that are merely cached are left out.
    pub fn dump(&self, now: Instant) -> Vec<GlockDump> {
        let all = self.glocks.values().map(|glock| (glock.is_idle(), glock.dump(now)));
        all.filter(|(idle, dump)| !idle || dump.stuck).map(|(_, dump)| dump).collect()
    }

    /// Every lock that this node has in some mode.
    pub fn held(&self) -> impl Iterator<Item = Held> {
        self.glocks.values().filter_map(|glock| glock.held())
    }
}

/// Covers all that decides future behaviour, so that a model checker can tell states apart.
impl Hash for Client {
    fn hash<H: Hasher>(&self, state: &mut H) {
        let Self { glocks, records, context, excuses, to_shed, leaving } = self;
        (glocks, records, excuses, to_shed, leaving).hash(state);
        (&context.links, &context.actions, &context.called_back).hash(state);
        (&context.handoffs, context.last_number).hash(state);
    }
}
