//! The real machine: the mount table, `/proc`, threads and the scheduler.

pub(crate) mod abort_switch;
pub(crate) mod alarm;
mod anchors;
pub(crate) mod background;
pub(crate) mod bell;
pub mod blocking;
pub(crate) mod crowding;
mod detention;
pub(crate) mod futexes;
pub(crate) mod guards;
pub mod killer;
pub mod loan_book;
pub(crate) mod loop_device;
pub(crate) mod machine;
pub(crate) mod mount_table;
pub(crate) mod own_mount;
pub mod procfs;
pub(crate) mod regions;
mod shelves;
pub mod stakes;
pub mod starvation;
mod subordinates;
pub mod tags;
pub(crate) mod tuning;

pub use self::machine::Linux;
