//! One step of a scrub, on the node that makes the file's writes. So it needs no locks on pages.

use std::ops::Range;

use glockworks_disk::{DiskError, OnRot};
use glockworks_format::sums::Sum;

use super::Site;
use crate::interface::{Error, PAGE_BYTES};
use crate::scrub::Scrubbed;
use crate::setback::{Attempt, Setback};
use crate::volume::clearing::written_extents;
use crate::volume::file::{LocatedPage, PAGE, locate, regular_file};
use crate::volume::shortage::Search;
use crate::volume::sums::{self, Funding};
use crate::volume::{Transaction, View};

const PAGES_IN_A_STEP: u64 = 256;

impl Site<'_> {
    /// Goes from the first written page at or after `from`. It fills sums in only if it `may_fill`.
    pub(super) async fn scrub(&self, from: u64, may_fill: bool) -> Attempt<Scrubbed> {
        // The next host's writes would not wait for these reads.
        let (_pass, inode) = (self.enter()?, self.inode());
        let choose = |at: &mut Transaction| {
            let end = regular_file(at, inode)?.size.get().div_ceil(PAGE_BYTES);
            let (written, next) = written_extents(at, inode, &(from.min(end)..end))?;
            let first = written.first().map_or(next, |extent| extent.logical.max(from));
            Ok((first..end.min(first + PAGES_IN_A_STEP), end))
        };
        let (pages, end) = self.inspect(View::Current, choose).await?;
        let mut found = Scrubbed::default();
        if self.scrub_pages(pages.clone(), may_fill, &mut found).await?.is_some() {
            for page in pages.clone() {
                if let Some(bytes) = self.scrub_pages(page..page + 1, may_fill, &mut found).await? {
                    found.add_damage(bytes);
                }
            }
        }
        found.next = (pages.end < end).then_some(pages.end * PAGE_BYTES);
        Ok(found)
    }

    /// If the disk cannot read them all, adds nothing to `found`, and returns their bytes.
    async fn scrub_pages(
        &self,
        pages: Range<u64>,
        may_fill: bool,
        found: &mut Scrubbed,
    ) -> Attempt<Option<Range<u64>>> {
        let (storage, inode) = (&self.hosts.node.storage, self.inode());
        let fills = may_fill && self.hosts.node.has_checksums();
        let layout = self.inspect(View::Current, |at| locate(at, inode, pages.clone())).await?;
        let unsummed_writes = storage.summing.unsummed_writes.get();
        let read = match storage.without_overwrites(storage.read_runs(&layout, OnRot::Seek)).await {
            Err(DiskError::Failed(_)) => {
                let bytes = layout.pages().map(|page| page.bytes());
                return Ok(bytes.reduce(|first, last| first.start..last.end));
            }
            read => read?,
        };
        let mut lacking = Vec::new();
        for (page, block) in layout.pages().zip(read.iter().flat_map(|run| run.chunks(PAGE))) {
            let valid = &block[..page.valid];
            if page.sum == Sum::NONE {
                found.unsummed_bytes += valid.len() as u64;
                lacking.extend(sums::compute(valid).map(|sum| (page, sum)));
            } else if page.sum.admits(valid) {
                found.sound_bytes += valid.len() as u64;
            } else {
                found.add_damage(page.bytes());
            }
        }
        if fills && !lacking.is_empty() {
            let filled = self.fill_in(&pages, &lacking, unsummed_writes).await?;
            found.unsummed_bytes -= filled;
            found.filled_bytes += filled;
        }
        Ok(None)
    }

    /// Returns how many bytes have got their sums. Any write since the read has given its page a sum
    /// of its own, or has been counted among the `unsummed_writes`.
    async fn fill_in(
        &self,
        pages: &Range<u64>,
        lacking: &[(LocatedPage, Sum)],
        unsummed_writes: u64,
    ) -> Attempt<u64> {
        let (summing, inode) = (&self.hosts.node.storage.summing, self.inode());
        let fill = |change: &mut Transaction| {
            (change.is_a_loan, change.search) = (true, Search::UnlessJustFailed);
            if summing.unsummed_writes.get() != unsummed_writes {
                return Ok(0);
            }
            let now = Vec::from_iter(locate(change, inode, pages.clone())?.pages());
            let same = Vec::from_iter(lacking.iter().filter(|(page, _)| now.contains(page)));
            for run in same.chunk_by(|one, next| one.0.page + 1 == next.0.page) {
                let new = Vec::from_iter(run.iter().map(|it| it.1));
                sums::record(change, inode, run[0].0.page, &new, Funding::Ordinary)?;
            }
            Ok(same.iter().map(|(page, _)| page.valid as u64).sum())
        };
        match self.transact(fill).await {
            Err(Setback::Failed(Error::NoSpace)) => Ok(0),
            filled => filled,
        }
    }
}
