//! The real machine: the mount table, `/proc`, threads and the scheduler.

pub(crate) mod abort_switch;
mod anchors;
pub mod blocking;
mod crowding;
pub mod loan_book;
mod loop_device;
pub(crate) mod machine;
pub(crate) mod mount_table;
pub(crate) mod own_mount;
pub mod procfs;
mod shelves;
pub mod starvation;
mod subordinates;
pub(crate) mod tuning;
pub mod users;

pub use self::machine::Linux;
