//! The shared disk. It knows nothing of files or locks.
//!
//! - [`Disk`] is what the rest of the system sees.
//! - [`StoreClient`] opens a [`Disk`] on a store, and hides the store's restarts.
//! - [`DeviceClient`] opens a [`Disk`] on a shared block device, such as a SAN volume.
//! - [`MemoryDisk`] stands in for them in tests and in the simulator.

pub mod bad_sectors;
mod client;
pub mod device;
mod error;
pub mod extents;
pub mod hearsay;
mod holdable;
mod interface;
mod memory;
pub mod nbd;
pub mod order;
pub mod salvage;
mod scratch;
mod steps;
pub mod trial;
mod waits;

pub use client::{StoreClient, waits_for_store};
pub use device::{DeviceClient, Fencing};
pub use error::DiskError;
pub use holdable::HoldableDisk;
pub use interface::{
    Disk, DiskFuture, Headroom, Key, MOST_OPEN_PROBES, OnRot, Stamp, Stamped, check_range,
};
pub use memory::{MemoryDisk, MemoryMedium};
pub use scratch::Scratch;
pub use steps::Steps;
pub use waits::Waits;
