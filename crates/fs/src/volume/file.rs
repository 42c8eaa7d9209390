//! The measures of a file, and where its pages lie.

use std::ops::Range;

use bytes::{Bytes, BytesMut};
use futures::future::try_join_all;
use glockworks_disk::bad_sectors::has_bad_sector;
use glockworks_disk::{DiskError, OnRot};
use glockworks_format::sums::{self, Sum};
use glockworks_format::{FileType, Geometry, Inode, Run, extents, inline};
use serde::{Deserialize, Serialize};

use super::sums::check;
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

/// How much of a page lies within a file of this size.
pub(crate) fn bytes_within(page: u64, size: u64) -> usize {
    size.saturating_sub(page * PAGE_BYTES).min(PAGE_BYTES) as usize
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
    /// One for each block of the runs, or none at all. They travel apart, as earlier releases lack them.
    #[serde(skip)]
    pub(crate) sums: Vec<Sum>,
}

/// A page that has a written block.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct LocatedPage {
    pub(crate) page: u64,
    block: u64,
    /// How much of it lies within the file.
    pub(crate) valid: usize,
    pub(crate) sum: Sum,
}

impl LocatedPage {
    pub(crate) fn bytes(&self) -> Range<u64> {
        self.page * PAGE_BYTES..self.page * PAGE_BYTES + self.valid as u64
    }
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
            && (self.sums.is_empty() || self.sums.len() == self.block_count())
    }

    pub(crate) fn blocks(&self) -> impl Iterator<Item = Run> {
        self.runs.iter().map(|&(_, start, length)| Run { start, length })
    }

    pub(crate) fn pages(&self) -> impl Iterator<Item = LocatedPage> {
        let places = self
            .runs
            .iter()
            .flat_map(|&(page, block, length)| (page..page + u64::from(length)).zip(block..));
        places.enumerate().map(|(index, (page, block))| LocatedPage {
            page,
            block,
            valid: bytes_within(page, self.size),
            sum: self.sums.get(index).copied().unwrap_or(Sum::NONE),
        })
    }

    fn block_count(&self) -> usize {
        self.blocks().map(|run| run.length as usize).sum()
    }

    /// Each run's first page, and its sums.
    fn sums_of_runs(&self) -> impl Iterator<Item = (u64, &[Sum])> {
        self.runs.iter().scan(&self.sums[..], |rest, &(page, _, length)| {
            Some((page, rest.split_off(..length as usize).unwrap_or_default()))
        })
    }

    /// Whether the same reads of the disk would serve both, whatever those must then match.
    pub(crate) fn has_blocks_of(&self, other: &Self) -> bool {
        (self.size, &self.runs) == (other.size, &other.runs)
    }

    /// The part for `pages`, as if the file ended with them. The first must be the one located.
    pub(crate) fn cut_to(mut self, pages: &Range<u64>) -> Self {
        self.size = self.size.min(pages.end.saturating_mul(PAGE_BYTES));
        self.runs.retain(|&(page, ..)| page < pages.end);
        if let Some((page, _, length)) = self.runs.last_mut() {
            *length = (pages.end - *page).min((*length).into()) as u32;
        }
        self.sums.truncate(self.block_count());
        self
    }

    /// Checks a copy of all the located pages, the first of which is `first`, up to the file's end.
    pub(crate) fn check_copy(&self, inode: InodeId, first: u64, copy: &[u8]) -> Result<()> {
        self.sums_of_runs().try_for_each(|(page, sums)| {
            let from_run = copy.get((page - first) as usize * PAGE..).unwrap_or_default();
            check(inode, page, from_run, sums)
        })
    }

    /// Checks what [`Storage::read_runs`] has brought, and puts `length` bytes together from it.
    pub(crate) fn assemble(
        self,
        inode: InodeId,
        read: Vec<Bytes>,
        offset: u64,
        length: u64,
    ) -> Result<Bytes> {
        let end = offset.saturating_add(length).min(self.size);
        if end <= offset {
            return Ok(Bytes::new());
        }
        for ((page, sums), bytes) in self.sums_of_runs().zip(&read) {
            let valid = self.size.saturating_sub(page * PAGE_BYTES).min(bytes.len() as u64);
            check(inode, page, &bytes[..valid as usize], sums)?;
        }
        let starts = self.runs.iter().map(|(page, ..)| page * PAGE_BYTES);
        let mut assembled = BytesMut::new();
        for (start, bytes) in [(0, self.inline)].into_iter().chain(starts.zip(read)) {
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

pub(crate) fn locate(reading: &mut Transaction, inode: InodeId, pages: Range<u64>) -> Step<Layout> {
    let (size, tree) = (regular_file(reading, inode)?.size.get(), reading.tree(inode));
    let inline = if pages.start == 0 { inline::read(reading, tree)?.into() } else { Bytes::new() };
    let mapped =
        extents::map(reading, tree, pages.start..pages.end.min(size.div_ceil(PAGE_BYTES)))?;
    let mut layout = Layout { size, inline, runs: Vec::new(), sums: Vec::new() };
    for extent in mapped.into_iter().filter(|extent| !extent.unwritten) {
        layout.runs.push((extent.logical, extent.physical, extent.length));
        layout.sums.extend(sums::get(reading, tree, extent.logical..extent.logical_end())?);
    }
    if layout.sums.iter().all(|&sum| sum == Sum::NONE) {
        layout.sums.clear();
    }
    Ok(layout)
}

impl Storage {
    /// The disk's reads are submitted at once, so `layout` need only be right when this is called.
    /// But the disk may do a later overwrite first, and that looks like damage.
    pub(crate) async fn fetch(
        &self,
        inode: InodeId,
        layout: Layout,
        offset: u64,
        length: u64,
    ) -> Result<Bytes> {
        if offset.saturating_add(length).min(layout.size) <= offset {
            return Ok(Bytes::new());
        }
        match self.read_runs(&layout, OnRot::Fail).await {
            Err(failure @ DiskError::Failed(_)) => {
                Err(Box::pin(self.blame(inode, &layout, failure)).await)
            }
            read => layout.assemble(inode, read?, offset, length),
        }
    }

    /// Names the start of the first run that has a bad sector, unless the whole disk is failing.
    async fn blame(&self, inode: InodeId, layout: &Layout, failure: DiskError) -> Error {
        for &(page, block, length) in &layout.runs {
            if has_bad_sector(&*self.disk, block * PAGE_BYTES, length as usize * PAGE).await {
                return Error::DamagedData { inode, offset: page * PAGE_BYTES };
            }
        }
        failure.into()
    }

    /// For a `read` by a layout that this node has just made. Its overwrites wait for the read, so a
    /// mismatch is damage. Most reads do without this, since it holds up commits.
    pub(crate) async fn without_overwrites<T>(&self, read: impl Future<Output = T>) -> T {
        let _reading = self.summing.exact_reads.join();
        read.await
    }

    /// As [`Self::read_runs`], if recent writes have left every block in memory.
    pub(crate) fn edges_of(&self, inode: InodeId, layout: &Layout) -> Option<Vec<Bytes>> {
        let buffer = self.buffer.borrow();
        let whole = |run: Run| {
            let blocks = (run.start..run.end()).map(|block| buffer.get(inode, block));
            let blocks = blocks.map(|it| it.filter(|it| it.has(0..PAGE)).map(|it| it.page));
            Some(blocks.collect::<Option<Vec<_>>>()?.concat().into())
        };
        layout.blocks().map(whole).collect()
    }

    /// Unchecked, and with whatever lies past the file's end.
    pub(crate) async fn read_runs(
        &self,
        layout: &Layout,
        on_rot: OnRot,
    ) -> std::result::Result<Vec<Bytes>, DiskError> {
        try_join_all(layout.blocks().map(|run| self.read_data(run, on_rot))).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_from_another_node_is_checked_around_its_holes() {
        let (inode, mut copy) = (InodeId(7), [[1; PAGE], [0; PAGE], [2; PAGE]].concat());
        copy.truncate(2 * PAGE + 100);
        let layout = Layout {
            size: 32 * PAGE_BYTES + copy.len() as u64,
            inline: Bytes::new(),
            runs: vec![(32, 500, 1), (34, 900, 1)],
            sums: vec![Sum::of(&[1; PAGE]), Sum::of(&[2; 100])],
        };
        assert_eq!(layout.check_copy(inode, 32, &copy), Ok(()));
        copy[2 * PAGE + 99] ^= 1;
        let damage = Error::DamagedData { inode, offset: 34 * PAGE_BYTES };
        assert_eq!(layout.check_copy(inode, 32, &copy), Err(damage));
    }
}
