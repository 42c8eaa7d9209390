//! The shared disk. It knows nothing of files or locks.
//!
//! - [`Disk`] is what the rest of the system sees.
//! - [`Store`] plays the disk, from sparse files, over standard NBD.
//! - [`StoreClient`] opens a [`Disk`] on a store, and hides the store's restarts.
//! - [`MemoryDisk`] stands in for both in tests and in the simulator.

mod client;
mod error;
mod extents;
mod interface;
mod memory;
mod nbd;
mod store;

pub use client::StoreClient;
pub use error::DiskError;
pub use interface::{Disk, DiskFuture, Key};
pub use memory::{MemoryDisk, MemoryMedium};
pub use store::{Store, StoreError, StoreSettings, Traffic};
