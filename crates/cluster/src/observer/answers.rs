//! What an operator's command can ask a member, and what it is told.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use glockworks_lock::{ClientCounters, GlockDump, Incarnation, LockId, Mode};
use serde::{Deserialize, Serialize};

use super::Actor;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Question {
    /// Answered with a [`Summary`].
    Summary,
    /// Answered with [`Waits`].
    Waits,
    /// Answered with a [`Sample`], after this long.
    Sample(Duration),
    /// Answered with [`Identities`]. This and the next alone leave the node's own memory.
    Identify(Unknowns),
    /// Answered with [`Paths`], after this long. From level 16.
    Paths(Duration),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Summary {
    pub lease_left: Duration,
    pub disk_silent_for: Duration,
    /// For a lock or for a host. An application's own lock may be awaited for ever, and is left out.
    pub longest_wait: Duration,
    pub waiting: u64,
    pub locks: ClientCounters,
    pub totals: Totals,
    /// The dead members that it is fencing now.
    pub fencings: Vec<FencingProgress>,
    /// It is the member that does what only one should.
    pub is_elder: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FencingProgress {
    pub victim: Incarnation,
    pub step: String,
    /// Of the whole fencing, not of the step.
    pub age: Duration,
}

impl FencingProgress {
    /// As the victim of a sweep. No member has this number.
    pub const EARLIER_ERAS: Incarnation = Incarnation(0);
}

/// Since the process started, through all its incarnations.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Totals {
    pub incarnations: u64,
    pub late_renewals: u64,
    /// Indexed by [`Errand::operation`].
    pub calls: Vec<u64>,
    pub load: Load,
    pub calls_in_progress: u64,
    /// Calls that gave `EIO`.
    pub failed_calls: u64,
    pub calls_to_hosts: u64,
    pub calls_hosted: u64,
    pub reads_from_peers: u64,
    pub lock_waits: Histogram,
    /// Only for this process's metrics. Earlier releases could not read it.
    #[serde(skip)]
    pub host_waits: Histogram,
    /// What its kernel has been found to lack, each with its cost.
    pub shortfalls: Vec<String>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Histogram {
    /// One for each of [`Self::BOUNDS`], and one for all that is longer. Not cumulative.
    pub counts: [u64; Histogram::BOUNDS.len() + 1],
    pub sum: Duration,
}

impl Histogram {
    pub const BOUNDS: [Duration; 11] = [
        Duration::from_micros(300),
        Duration::from_millis(1),
        Duration::from_millis(3),
        Duration::from_millis(10),
        Duration::from_millis(30),
        Duration::from_millis(100),
        Duration::from_millis(300),
        Duration::from_secs(1),
        Duration::from_secs(3),
        Duration::from_secs(10),
        Duration::from_secs(30),
    ];

    pub(super) fn add(&mut self, wait: Duration) {
        self.counts[Self::BOUNDS.iter().take_while(|&&bound| bound < wait).count()] += 1;
        self.sum += wait;
    }
}

/// One instant of a node. Each list is cut short if it would not fit in a message.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Waits {
    /// Those that someone waits for, here or elsewhere.
    pub glocks: Vec<GlockDump>,
    /// The local holders of those.
    pub holds: Vec<(LockId, Actor)>,
    /// The longest first.
    pub waits: Vec<Waiting>,
    pub errands: Vec<Errand>,
    pub disk_silent_for: Duration,
    pub fencings: Vec<FencingProgress>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Waiting {
    pub actor: Actor,
    pub awaited: Awaited,
    pub age: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Awaited {
    Lock(LockId, Mode),
    /// The answer to a call, which the peer knows as an [`Actor::Guest`] with this number.
    Peer(Incarnation, u64),
}

/// An application's call that could not be answered at once.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Errand {
    pub number: u64,
    /// Zero if the kernel acts by itself, or for a process that the node cannot see.
    pub thread: u32,
    /// In the mount's numbering.
    pub operation: u32,
    pub inode: u64,
    /// If the call is about one name in that directory: the name, and a NUL. Otherwise empty.
    pub name: Bytes,
}

/// What happened on one node while it was watched.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sample {
    pub took: Duration,
    pub all: Activity,
    pub calls_hosted: u64,
    /// The busiest.
    pub inodes: Vec<(u64, Activity)>,
    pub programs: Programs,
}

/// Paths that together stand for all that a node was asked while it was watched.
pub type Paths = Vec<(String, Activity)>;

/// What has been asked of a node. A read counts all that it asks for, even past a file's end.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Load {
    pub calls: u64,
    pub read_bytes: u64,
    pub written_bytes: u64,
}

impl Load {
    pub fn add(&mut self, more: Self) {
        self.calls += more.calls;
        self.read_bytes += more.read_bytes;
        self.written_bytes += more.written_bytes;
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Program {
    pub user: u32,
    pub command: String,
}

impl Program {
    pub const ENDED: &str = "(ended)";
    const OTHERS: &str = "(others)";
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Programs(pub BTreeMap<Program, Load>);

impl Programs {
    /// Users name their own programs. Past this many, each user's further ones are counted together.
    const MOST: usize = 256;

    pub(super) fn add(&mut self, mut program: Program, load: Load) {
        if self.0.len() >= Self::MOST && !self.0.contains_key(&program) {
            program.command = Program::OTHERS.to_owned();
        }
        self.0.entry(program).or_default().add(load);
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Activity {
    pub load: Load,
    /// Locks given up because another node wanted them.
    pub handoffs: u64,
    /// Waits for a lock that have ended.
    pub waits: u64,
    pub waited: Duration,
    pub longest_wait: Duration,
}

impl Activity {
    pub fn add(&mut self, more: Self) {
        self.load.add(more.load);
        self.handoffs += more.handoffs;
        self.waits += more.waits;
        self.waited += more.waited;
        self.longest_wait = self.longest_wait.max(more.longest_wait);
    }

    /// Orders inodes by how much trouble they are, and then by how much they are used.
    pub fn heat(&self) -> (Duration, u64, u64) {
        (self.waited, self.handoffs, self.load.calls)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Unknowns {
    pub inodes: Vec<u64>,
    /// Or pids: a process's first thread has its number.
    pub threads: Vec<u32>,
}

/// Whatever of the [`Unknowns`] the node's machine knows.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Identities {
    /// From the root of the volume.
    pub paths: BTreeMap<u64, String>,
    /// By thread. `None` if it has ended.
    pub processes: BTreeMap<u32, Option<Process>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Process {
    pub pid: u32,
    pub command: String,
    pub user: u32,
    /// By a signal or a debugger.
    pub stopped: bool,
    /// The nearest few, from its parent up.
    pub ancestors: Vec<u32>,
}
