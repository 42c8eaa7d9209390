//! Cached cluster locks (glocks), as pure state machines: events in, actions out, and time as an
//! argument. There is no I/O, thread or clock here, so production, the simulator and the model
//! checker all run this same code.

mod client;
mod id;
mod master;
pub mod message;
mod mode;
pub mod records;

pub use client::{
    Acquired, Client, ClientAction, ClientCounters, ClientSettings, GlockDump, LocalWaiterDump,
};
pub use id::{
    Epoch, Incarnation, Kind, LockId, MasterId, RequestId, SHARD_COUNT, ShardId, Tenure, Ticket,
};
pub use master::{
    CallbackDump, Fault, HotPolicy, LockDump, Master, MasterAction, MasterCounters, MasterSettings,
    MasterView, ShardDump, WaiterDump,
};
pub use message::{Blocked, ToClient, ToMaster};
pub use mode::{DEFAULT_WAIT, Deferral, LockError, Mode, Request, Wait};
