//! The file system of one node.
//!
//! [`interface`] is what a mount sees, and `filesystem` implements it. Beneath that, each layer may
//! use only those below it in this list.
//!
//! - `calls` has the calls on names, data and attributes, the syncs, and the reaper. Each takes its
//!   locks, and then either runs a transaction or hands a piece of *work* to `hot`.
//! - `hot` carries work out here or, for a hot inode, at the inode's host.
//! - [`access`] decides who may make each call, under the same locks.
//! - `coherence` takes locks and gives them up, and finds an allocation group with room.
//! - `peers` has what nodes tell and ask each other, apart from work for a host.
//! - `volume` caches metadata, buffers data, allocates, and commits through the node's journal.
//!
//! Locks are taken in this order: the rename lock, inodes by id, an inode's pages by number, host
//! locks by id, one allocation group, the group map.

pub mod access;
mod calls;
mod coherence;
mod filesystem;
mod hot;
pub mod interface;
mod node;
mod peers;
mod setback;
mod settings;
mod signal;
mod volume;

pub use coherence::backing::usable_headroom;
pub use coherence::usage::read_usage;
pub use filesystem::{Filesystem, JournalRecovery, StartError};
pub use settings::Settings;
