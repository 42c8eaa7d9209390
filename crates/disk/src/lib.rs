//! The shared disk. It knows nothing of files or locks.

mod error;
mod interface;
mod memory;

pub use error::DiskError;
pub use interface::{Disk, DiskFuture, Key};
pub use memory::{MemoryDisk, MemoryMedium};
