//! The measures of a file, and where its pages lie.

use std::ops::Range;

use bytes::{Bytes, BytesMut};
use futures::future::try_join_all;
use glockworks_format::{FileType, Geometry, Inode, Run, extents, inline};
use serde::{Deserialize, Serialize};

use super::{Step, Storage, Transaction};
use crate::interface::{Error, InodeId, LARGEST_FILE, PAGE_BYTES, Result};

pub(crate) const PAGE: usize = PAGE_BYTES as usize;

/// Up to release 0.5.0 a file could grow to this size. Such a one can still be read and shortened.
pub(crate) const SIZE_MAX: u64 = i64::MAX as u64;

pub(crate) fn check_growth(old_size: u64, size: u64) -> Result<()> {
    if size > old_size.max(LARGEST_FILE) { Err(Error::FileTooLarge) } else { Ok(()) }
}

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

/// Where some pages of a file are. What is in no run reads as zeros.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Layout {
    size: u64,
    inline: Bytes,
    /// The first page, the first block, and how many.
    runs: Vec<(u64, u64, u32)>,
}

impl Layout {
    /// Whether its runs are data blocks, in order, for none but `pages`.
    pub(crate) fn fits(&self, pages: &Range<u64>, geometry: &Geometry) -> bool {
        let end = self.runs.iter().try_fold(pages.start, |free, &(page, _, length)| {
            page.checked_add(length.into()).filter(|_| page >= free)
        });
        self.size <= SIZE_MAX
            && self.inline.len() <= inline::BYTES_MAX
            && end.is_some_and(|end| end <= pages.end)
            && self.blocks().all(|run| geometry.holds(run))
    }

    pub(crate) fn blocks(&self) -> impl Iterator<Item = Run> {
        self.runs.iter().map(|&(_, start, length)| Run { start, length })
    }

    /// The part for `pages`, as if the file ended with them. The first must be the one located.
    pub(crate) fn cut_to(mut self, pages: &Range<u64>) -> Self {
        self.size = self.size.min(pages.end.saturating_mul(PAGE_BYTES));
        self.runs.retain(|&(page, ..)| page < pages.end);
        if let Some((page, _, length)) = self.runs.last_mut() {
            *length = (pages.end - *page).min((*length).into()) as u32;
        }
        self
    }

    /// Whether all of `pages` have their blocks, and lie wholly within the file. That stays so for
    /// as long as the inode is deferred: a host neither moves nor frees data, nor shortens a file.
    pub(crate) fn is_final(&self, pages: &Range<u64>) -> bool {
        let written: u64 = self.runs.iter().map(|&(.., length)| u64::from(length)).sum();
        written == pages.end - pages.start && self.size / PAGE_BYTES >= pages.end
    }
}

pub(crate) fn locate(reading: &mut Transaction, inode: InodeId, pages: Range<u64>) -> Step<Layout> {
    let (size, tree) = (regular_file(reading, inode)?.size.get(), reading.tree(inode));
    let inline = if pages.start == 0 { inline::read(reading, tree)?.into() } else { Bytes::new() };
    let mapped =
        extents::map(reading, tree, pages.start..pages.end.min(size.div_ceil(PAGE_BYTES)))?;
    let written = mapped.into_iter().filter(|extent| !extent.unwritten);
    let runs = written.map(|extent| (extent.logical, extent.physical, extent.length)).collect();
    Ok(Layout { size, inline, runs })
}

impl Storage {
    /// The disk's reads are submitted at once, so `layout` need only be right when this is called.
    pub(crate) async fn fetch(&self, layout: Layout, offset: u64, length: u64) -> Result<Bytes> {
        let end = offset.saturating_add(length).min(layout.size);
        if end <= offset {
            return Ok(Bytes::new());
        }
        let read = try_join_all(layout.blocks().map(|run| self.read_data(run))).await?;
        let starts = layout.runs.iter().map(|(page, ..)| page * PAGE_BYTES);
        let mut assembled = BytesMut::new();
        for (start, bytes) in [(0, layout.inline)].into_iter().chain(starts.zip(read)) {
            let (from, to) = (start.max(offset), (start + bytes.len() as u64).min(end));
            if from >= to {
                continue;
            }
            let wanted = bytes.slice((from - start) as usize..(to - start) as usize);
            if (from, to) == (offset, end) {
                return Ok(wanted);
            }
            assembled.reserve((end - offset) as usize - assembled.len());
            assembled.resize((from - offset) as usize, 0);
            assembled.extend_from_slice(&wanted);
        }
        assembled.resize((end - offset) as usize, 0);
        Ok(assembled.freeze())
    }
}
