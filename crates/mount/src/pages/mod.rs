//! File data in the kernel's cache, and the sizes that bound it.

mod appends;
pub(crate) mod backlog;
pub(crate) mod cache;
mod cached_writes;
mod catches;
pub(crate) mod copies;
mod direct_reads;
mod fallocate;
pub(crate) mod file_data;
pub(crate) mod late_stores;
mod merging;
pub(crate) mod punches;
pub(crate) mod recalls;
mod requests;
pub(crate) mod retained;
pub(crate) mod sizes;
pub(crate) mod streams;
pub(crate) mod truncates;
mod write_back;
