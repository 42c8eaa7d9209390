//! A file's bytes.
//!
//! Under a shared or exclusive lock, that lock covers all pages. Under a deferred one, each page
//! has a lock of its own; reads go straight to the disk, and writes through the host.
//!
//! The bytes past a file's size in its written blocks are garbage, so whatever makes a file longer
//! clears them first. A tiny file's bytes lie *inline*, in its inode, in place of its first block.

pub(crate) mod clearing;
mod fill;
mod open;
mod read;
mod seek;
mod shape;
mod straddles;
pub(crate) mod unwritten;
mod write;

use std::ops::Range;

use glockworks_format::{FileType, Inode};

pub(crate) use self::fill::Guesses;
pub(crate) use self::read::{HOSTED_READ_BYTES_MAX, Layout};
pub(crate) use self::shape::{cut_out, resize};
pub(crate) use self::straddles::Straddles;
use crate::interface::{Error, InodeId, PAGE_BYTES};
use crate::volume::{Step, Transaction};

pub(crate) const PAGE: usize = PAGE_BYTES as usize;
pub(crate) const SIZE_MAX: u64 = i64::MAX as u64;

/// The pages that some bytes touch.
pub(crate) fn pages_of(offset: u64, length: usize) -> Range<u64> {
    offset / PAGE_BYTES..offset.saturating_add(length as u64).div_ceil(PAGE_BYTES)
}

pub(crate) fn regular_file(reading: &mut Transaction, inode: InodeId) -> Step<Inode> {
    let stored = reading.inode(inode)?;
    match stored.file_type() {
        Some(FileType::Regular) => Ok(stored),
        Some(FileType::Directory) => Err(Error::IsDirectory.into()),
        _ => Err(Error::Invalid.into()),
    }
}
