//! File data in the kernel's cache, and the sizes that bound it.

mod appends;
mod backlog;
pub(crate) mod cache;
mod cached_writes;
mod catches;
mod circles;
mod copies;
mod direct_reads;
mod fallocate;
pub(crate) mod file_data;
mod late_stores;
mod long_writes;
mod merging;
mod punches;
mod recalls;
mod refused;
mod requests;
mod retained;
mod settling;
pub(crate) mod sizes;
mod streams;
pub(crate) mod truncates;
mod write_back;

/// In bytes or in pages.
pub(crate) const WHOLE_FILE: std::ops::Range<u64> = 0..u64::MAX;
