//! The file system of one node.
//!
//! From the top down:
//!
//! - [`interface`] is what a mount sees, and `filesystem` implements it.
//! - `names`, `data` and `attributes` hold the calls themselves. Each takes its locks through
//!   `locking`, and then either runs a transaction or hands a piece of *work* to `hosting`, which
//!   carries it out here or, for a hot inode, at the inode's host.
//! - [`access`] decides who may make each call, under the same locks.
//! - `durability` syncs, and says what a fencing has lost.
//! - `space` allocates blocks and inodes, and gives back those that were deleted.
//! - `storage` caches metadata, buffers data, and commits both through the node's journal.
//!
//! Locks are taken in this order: the rename lock, inodes by id, an inode's pages by number, host
//! locks by id, one allocation group, the group map.

pub mod access;
mod attributes;
mod data;
mod durability;
mod filesystem;
mod hosting;
pub mod interface;
mod locking;
mod names;
mod node;
mod setback;
mod settings;
mod signal;
mod space;
mod storage;

pub use filesystem::{Filesystem, JournalRecovery, StartError};
pub use settings::Settings;
pub use space::{read_usage, usable_headroom};
