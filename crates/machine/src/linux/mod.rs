//! The real machine: the mount table, `/proc`, threads and the scheduler.

pub mod abort_switch;
pub mod alarm;
mod anchors;
pub mod automount;
pub mod background;
pub mod bell;
pub mod blocking;
pub mod census;
mod detention;
pub mod futexes;
pub mod guards;
pub mod inner_mounts;
pub mod killer;
pub mod latch;
pub mod loan_book;
pub mod loop_device;
pub mod machine;
pub mod mount_table;
pub mod own_mount;
pub mod procfs;
pub mod quiet;
pub mod regions;
pub mod run_folder;
pub mod server_group;
mod shelves;
pub mod stakes;
pub mod starvation;
mod subordinates;
pub mod tags;
pub mod tuning;
pub mod watchdog;

pub use self::machine::Linux;
