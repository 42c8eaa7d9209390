//! A node's FUSE mount, and the recall of what the kernel caches from it.
//!
//! - `kernel` speaks the protocol, and has no policy.
//! - `machine` is the one way to the kernel, and what the simulator replaces.
//! - `session` answers requests from one incarnation of the file system.
//! - `cache` remembers the names, attributes and pages that the kernel was given, and takes them
//!   back before a glock is demoted.
//! - `supervisor` is a second process, which covers for a daemon that is frozen, cut off or dead.
//! - `identify` finds paths and commands for an operator's questions.
//! - [`Service`] ties these together across incarnations, on any machine.
//! - [`Mount`] puts a service into Linux's mount table, and [`run`] is a whole node.
//!
//! Requests are read and answered on the node's one thread, which never makes a call that can wait
//! for a kernel lock. Those that can are jobs, which the machine runs on other threads.

mod cache;
mod identify;
mod kernel;
pub mod machine;
mod mount;
mod node;
mod runs;
mod service;
mod session;
mod supervisor;

use std::io;
use std::path::PathBuf;

pub use kernel::abi::opcode::name as operation_name;
pub use kernel::mount_table::{
    Restrictions, TYPES, abort, connection_at, remount, restrictions_at, sever, type_of,
    writeback_settings,
};
pub use kernel::{Device, Request, abi};
pub use mount::{Mount, MountSettings, resolve};
pub use node::{Incarnation, NodeSettings, run};
pub use service::{Ended, Membership, Service};
pub use session::{forget_losses, may_have_lost_changes};
pub use supervisor::{abort_if_abandoned, empty_and_abort, supervise};

#[derive(Debug, thiserror::Error)]
pub enum MountError {
    #[error("cannot open /dev/fuse: {0}; run as root, with the fuse module loaded")]
    Device(io::Error),
    #[error(
        "cannot mount fusectl ({0}), without which any user could get the node fenced; run as the \
         machine's own root, and allow it that mount"
    )]
    Controls(io::Error),
    #[error("cannot mount on {path}: {source}")]
    Mount { path: PathBuf, source: io::Error },
    #[error("the supervisor cannot work: {0}")]
    Supervisor(io::Error),
    #[error("the supervisor has died and cannot be replaced, so the node is not safe; mount again")]
    SupervisorGone,
    #[error("cannot listen for signals: {0}")]
    Signals(io::Error),
    #[error(transparent)]
    Join(#[from] glockworks_cluster::JoinError),
    #[error(transparent)]
    Start(#[from] glockworks_fs::StartError),
    #[error("could not write everything back ({0}); the other nodes will replay the journal")]
    Stop(glockworks_fs::interface::Error),
    #[error("could not write everything back in time; the other nodes will replay the journal")]
    StopTimedOut,
}
