//! Cached cluster locks (glocks), as pure state machines: events in, actions out, and time as an
//! argument. There is no I/O, thread or clock here, so production, the simulator and the model
//! checker all run this same code.
//!
//! - A [`Client`] is one node's table of glocks. Each caches a [`Mode`], queues local holders
//!   behind it, asks its master for more, and demotes when called back.
//! - A [`Master`] serves some of the [`SHARD_COUNT`] shards, and rebuilds them from the clients.
//! - [`message`] is what they say to each other, and [`records`] adds applications' own locks.
//! - [`claims`] are locks on single names of a hot directory, which its host grants.
//!
//! Four rules carry the whole protocol:
//!
//! 1. **A client never believes in more than its master has on record.** Its mode rises only on a
//!    grant, and falls before the master is told.
//! 2. **One request at a time, and exactly one outcome.** A cancel only proposes one.
//! 3. **A grant never crosses a demote.** The master grants nothing to a client that owes it an
//!    answer, and a client with a request in flight demotes only if the master asked.
//! 4. **A shard grants only when it has heard from every member**, or the member has been fenced
//!    and replayed. A client that has reported never again listens to an earlier session.
//!
//! `tests/protocol` has a script for each known race, and a model checker for the rest.

pub mod claims;
mod client;
mod id;
mod master;
pub mod message;
mod mode;
pub mod records;
pub mod rivalry;

pub use client::{
    Acquired, Bequest, Client, ClientAction, ClientCounters, ClientSettings, GlockDump,
    ImpossibleGrant, LocalWaiterDump, Told,
};
pub use id::{
    Epoch, Incarnation, Kind, LockId, MasterId, RequestId, SHARD_COUNT, ShardId, Tenure, Ticket,
};
pub use master::{
    CallbackDump, Fault, HotPolicy, LockDump, Master, MasterAction, MasterCounters, MasterSettings,
    MasterView, RecordClaim, RecordDump, ShardDump, WaiterDump,
};
pub use message::{Blocked, ToClient, ToMaster};
pub use mode::{DEFAULT_WAIT, Deferral, LockError, Mode, Request, Wait};
