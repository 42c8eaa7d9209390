//! The running cluster: who is in it, who is dead, and the processes that drive the lock machines.
//!
//! - The [`View`] says who is in. It lives in a [`ViewStore`], changes only by compare-and-swap,
//!   and spreads along the lock connections, ahead of any message that depends on it.
//! - A master ([`run_master`]) serves its shards, judges the evidence of failures, and is the only
//!   kind of process that writes the view.
//! - A [`Member`] is one life of a node or lock client. It caches locks under a lease from the
//!   disk, and fences and replays the dead members that the view assigns to it.
//! - An [`observer`] keeps what a member needs to tell an operator who is waiting for whom.
//! - The *ledger* on the disk outlives everything else, and exposes a view store or a disk that has
//!   come back from the past.
//!
//! Apart from [`EtcdStore`], [`CommandAgent`], [`Sentry`] and [`TraceFile`], all of it runs in the simulator.

mod agent;
mod clock;
mod deadline;
mod fencing;
#[cfg(test)]
mod fuzz;
mod gauge;
mod hold;
mod lease;
mod ledger;
mod master;
mod member;
pub mod observer;
mod orders;
mod pace;
mod protocol;
mod sentry;
mod status;
mod store;
pub mod timing;
mod trace;
mod view;

pub use agent::{AgentOptions, AgentRefusal, AgentSettings, CommandAgent, FenceAgent, Leash};
pub use clock::AttentiveClock;
pub use deadline::Deadline;
pub use fencing::PROOF_STEP;
pub use glockworks_lock::{
    Deferral, Incarnation, Kind, LockError, LockId, MasterId, Mode, Request, Tenure, Told, Wait,
    records, rivalry,
};
pub use hold::{Hold, HoldError, LONGEST_HOLD};
pub use ledger::{date_of_ledger, slots_recorded, slots_taken};
pub use master::{
    FileNotebook, MasterSettings, MemoryNotebook, Notebook, Notes, run_master, run_master_until,
};
pub use member::{
    CallError, CallHandler, Committers, DemoteFailed, Demoter, Environment, Former, Hindsight,
    Holder, JoinError, Keeper, LateHost, LongJob, Member, MemberSettings, Neighbours, OpenDisk,
    RecordCall, RecordLocks, Recovery, Silences,
};
pub use orders::{Order, give_order};
pub use sentry::{Remains, Sentry};
pub use status::{ClusterStatus, MasterReport, ask_master_for_hosts, ask_member, inspect, survey};
pub use store::{
    EtcdSettings, EtcdStore, EtcdTls, MemoryStore, RelayedStore, StoreError, StoreFuture,
    ViewStore, read_view, replace_earlier_view,
};
pub use timing::{Timing, TimingError};
pub use trace::{ModeTrace, TraceEvent, TraceFile};
pub use view::{
    Cause, Course, Duty, Era, MasterEntry, MemberEntry, MemberState, Origin, SHUNNED_SLOTS_MAX,
    View,
};
