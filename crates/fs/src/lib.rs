//! The file system of one node.
//!
//! [`interface`] is what a mount sees, and `filesystem` implements it. Beneath that, each layer may
//! use only those below it in this list.
//!
//! Each has one type or a few, which stand on the one below and can reach nothing above.
//!
//! - `calls` has the calls on `Names`, `Data` and attributes, the syncs, `Quotas` and the `Reaper`. Each takes
//!   its locks, and then either runs a transaction or hands a piece of *work* to `hot`.
//! - `hot` (`Hosts`, `Sizes`) carries work out here or at a hot inode's host, and gives locks up.
//! - `peers` (`Peers`) has what nodes tell and ask each other, apart from work for a host.
//! - `coherence` (`Locks`) takes inodes' locks, and knows what is cached under them.
//! - `node` (`Node`) runs calls and transactions, and finds an allocation group with room.
//! - `volume` caches metadata, buffers data, allocates, and commits through the node's journal.
//! - [`access`] decides who may make each call.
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
pub mod quotas;
pub mod scrub;
mod serving;
mod setback;
mod settings;
mod signal;
mod volume;

pub use filesystem::{Filesystem, JournalRecovery, StartError};
pub use node::backing::usable_headroom;
pub use node::features::SUPERBLOCK_LOCK;
pub use node::usage::read_usage;
pub use settings::Settings;
pub use volume::tally::commits;
