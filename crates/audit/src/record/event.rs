//! What the audit did to the cluster, and what it saw happen to the processes.

use serde::{Deserialize, Serialize};

use super::Node;
use crate::time::{Nanos, SECOND, Span};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Header {
    /// Runs the same load and faults again.
    pub command: String,
    pub nodes: Node,
    pub began: Nanos,
    /// The wall clock at `began`, for finding a moment in the daemons' logs.
    pub began_unix_milliseconds: u64,
    /// The farm bounces its locks between 96 nodes, so only the four promises apply.
    pub overloaded: bool,
    /// Its hot policy is `bounce`, under which long waits are to be expected.
    #[serde(default)]
    pub bounces: bool,
    /// The cluster was told to trace its locks, so empty traces mean that nothing was checked.
    pub traced: bool,
}

/// How far a fault's effects may reach beyond its victims.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
pub enum Reach {
    /// Other nodes see no error, and wait at most 10 s longer.
    #[default]
    Unnoticed,
    /// Other nodes may wait for as long as it lasts, but see no error and are not fenced.
    OnlyWaits,
    /// Other nodes may see errors, but are not fenced and lose nothing.
    NobodyElseFenced,
    /// Every node is a victim.
    Everyone,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Fault {
    pub kind: String,
    /// From just before the fault was injected until it was undone.
    pub active: Span,
    /// When every node had written and synced again.
    pub recovered: Nanos,
    pub reach: Reach,
    /// Nodes that may be fenced, fail calls and lose what was not synced.
    pub victims: Vec<Node>,
    /// A machine that stood still, applications and supervisor included.
    pub frozen: Option<(Node, Span)>,
    /// It kills no client itself, so any that dies was killed by its node.
    #[serde(default)]
    pub spares_clients: bool,
    /// Nobody can be fenced while this fault is active.
    pub prevents_fencing: bool,
    pub fills_volume: bool,
    /// However long it lasts, it may cost the other nodes only one wait and one fencing.
    #[serde(default)]
    pub costs_once: bool,
    /// Its end leaves nothing to start or to mend, so every node must work within 5 s of that.
    #[serde(default)]
    pub ends_cleanly: bool,
}

/// A fence that was decided during a fault may land just after it.
pub const SETTLING: Nanos = 3 * SECOND;

impl Fault {
    pub fn aftermath(&self) -> Span {
        Span::new(self.active.from, self.recovered).extended(SETTLING)
    }

    pub fn strikes(&self, node: Node) -> bool {
        self.reach == Reach::Everyone || self.victims.contains(&node)
    }
}

/// The last line that `glockworks bench locks` prints.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LockBench {
    pub per_s: f64,
    pub p99_ms: f64,
    pub max_ms: f64,
    pub failed: u64,
    pub conflicts: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Event {
    Header(Header),
    Note(String),
    Fault(Fault),
    /// The load ran for this span, and every node should have had its share of it.
    Contended(Span),
    LockBench {
        result: LockBench,
        least_per_second: f64,
    },
    /// Something plainly wrong that needs no judge: a failed `fsck`, a crash, no recovery.
    Trouble(String),
}
