//! Reading: find where the bytes are, then fetch them all at once.

use std::ops::Range;
use std::rc::Rc;

use bytes::{Bytes, BytesMut};
use futures::future::{join, try_join_all};
use glockworks_cluster::Mode;
use glockworks_format::{Geometry, Run, extents, inline};
use serde::{Deserialize, Serialize};

use super::{SIZE_MAX, pages_of, regular_file};
use crate::coherence::{InodeState, RecentPages};
use crate::hot::{Deferred, Site, Work, answer};
use crate::interface::{InodeId, PAGE_BYTES, Result};
use crate::node::Node;
use crate::setback::Attempt;
use crate::volume::{Owner, Step, Transaction, View};

/// A host does reads up to this size itself, so that those who watch the end of a hot log do not
/// take its last page away from the appends. Larger ones would cost it too much bandwidth.
pub(crate) const HOSTED_READ_BYTES_MAX: u32 = 64 << 10;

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

    fn blocks(&self) -> impl Iterator<Item = Run> {
        self.runs.iter().map(|&(_, start, length)| Run { start, length })
    }

    /// The part for `pages`, as if the file ended with them. The first must be the one located.
    fn cut_to(mut self, pages: &Range<u64>) -> Self {
        self.size = self.size.min(pages.end.saturating_mul(PAGE_BYTES));
        self.runs.retain(|&(page, ..)| page < pages.end);
        if let Some((page, _, length)) = self.runs.last_mut() {
            *length = (pages.end - *page).min((*length).into()) as u32;
        }
        self
    }

    /// Whether all of `pages` have their blocks, and lie wholly within the file. That stays so for
    /// as long as the inode is deferred: a host neither moves nor frees data, nor shortens a file.
    fn is_final(&self, pages: &Range<u64>) -> bool {
        let written: u64 = self.runs.iter().map(|&(.., length)| u64::from(length)).sum();
        written == pages.end - pages.start && self.size / PAGE_BYTES >= pages.end
    }
}

fn locate(reading: &mut Transaction, inode: InodeId, pages: Range<u64>) -> Step<Layout> {
    let (size, tree) = (regular_file(reading, inode)?.size.get(), reading.tree(inode));
    let inline = if pages.start == 0 { inline::read(reading, tree)?.into() } else { Bytes::new() };
    let mapped =
        extents::map(reading, tree, pages.start..pages.end.min(size.div_ceil(PAGE_BYTES)))?;
    let written = mapped.into_iter().filter(|extent| !extent.unwritten);
    let runs = written.map(|extent| (extent.logical, extent.physical, extent.length)).collect();
    Ok(Layout { size, inline, runs })
}

impl Node {
    /// The disk's reads are submitted at once, so `layout` need only be right when this is called.
    async fn fetch(&self, layout: Layout, offset: u64, length: u64) -> Result<Bytes> {
        let end = offset.saturating_add(length).min(layout.size);
        if end <= offset {
            return Ok(Bytes::new());
        }
        let read = try_join_all(layout.blocks().map(|run| self.storage.read_data(run))).await?;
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

    /// The caller holds whatever locks cover the pages.
    pub(super) async fn read_locked(
        self: &Rc<Self>,
        state: &InodeState,
        offset: u64,
        length: u64,
        mode: Mode,
    ) -> Attempt<Bytes> {
        if let Some(deferred) = state.deferred() {
            deferred.outbox.drain().await;
        }
        let layout = self.layout_of(state, pages_of(offset, length as usize), mode).await?;
        Ok(self.fetch(layout, offset, length).await?)
    }

    /// In the exclusive `mode` the pages will be handed out writable, so this node becomes a storer.
    pub(super) async fn layout_of(
        self: &Rc<Self>,
        state: &InodeState,
        pages: Range<u64>,
        mode: Mode,
    ) -> Attempt<Layout> {
        if let Some(deferred) = state.deferred()
            && mode == Mode::Exclusive
            && !deferred.is_storer.get()
        {
            let layout = answer!(Layout, self.perform(state, Work::MayStore(pages)).await?);
            deferred.is_storer.set(true);
            return Ok(layout);
        }
        Ok(answer!(Layout, self.perform(state, Work::Locate(pages)).await?))
    }

    /// As [`Self::read_locked`], given where the pages were before their locks came. Their last
    /// holder may have filled a hole since, so the host is asked again, but beside the disk.
    pub(super) async fn read_foreseen(
        self: &Rc<Self>,
        (state, deferred): (&InodeState, &Deferred),
        pages: Range<u64>,
        foreseen: Layout,
    ) -> Attempt<Bytes> {
        deferred.outbox.drain().await;
        let (offset, length) = (pages.start * PAGE_BYTES, (pages.end - pages.start) * PAGE_BYTES);
        let foreseen = foreseen.cut_to(&pages);
        if foreseen.is_final(&pages) {
            return Ok(self.fetch(foreseen, offset, length).await?);
        }
        let early = self.fetch(foreseen.clone(), offset, length);
        let (early, layout) = join(early, self.layout_of(state, pages.clone(), Mode::Shared)).await;
        match layout? {
            layout if layout == foreseen => Ok(early?),
            layout => Ok(self.fetch(layout, offset, length).await?),
        }
    }

    pub(crate) async fn read(
        self: &Rc<Self>,
        inode: InodeId,
        offset: u64,
        length: u32,
    ) -> Attempt<Bytes> {
        let held = self.lock(inode, Mode::Shared).await?;
        self.read_afresh(&held, offset, length).await
    }

    pub(crate) async fn read_and_keep(
        self: &Rc<Self>,
        inode: InodeId,
        offset: u64,
        length: u32,
    ) -> Attempt<Bytes> {
        let held = self.lock(inode, Mode::Shared).await?;
        if held.is_deferred() || !(1..=RecentPages::LONGEST_READ_BYTES).contains(&length) {
            return Box::pin(self.read_afresh(&held, offset, length)).await;
        }
        let pages = pages_of(offset, length as usize);
        let (first, data) = match self.recent_pages.get(inode, pages.clone()) {
            Some(data) => (pages.start, data),
            None => Box::pin(self.fetch_around(&held, pages)).await?,
        };
        let start = ((offset - first * PAGE_BYTES) as usize).min(data.len());
        Ok(data.slice(start..data.len().min(start + length as usize)))
    }

    /// Returns the first page that it has fetched, and the bytes from there on.
    async fn fetch_around(
        self: &Rc<Self>,
        state: &InodeState,
        pages: Range<u64>,
    ) -> Attempt<(u64, Bytes)> {
        let size = self.inspect(View::Current, |at| regular_file(at, state.id)).await?.size.get();
        let Range { start, end } = self.recent_pages.around(state.id, pages, size);
        let (offset, length) = (start * PAGE_BYTES, (end - start) * PAGE_BYTES);
        let fetch = self.read_locked(state, offset, length, Mode::Shared);
        Ok((start, self.recent_pages.keep((state.id, start), fetch).await?))
    }

    async fn read_afresh(
        self: &Rc<Self>,
        held: &InodeState,
        offset: u64,
        length: u32,
    ) -> Attempt<Bytes> {
        if held.is_deferred() && length <= HOSTED_READ_BYTES_MAX {
            return Ok(answer!(Bytes, self.perform(held, Work::Read { offset, length }).await?));
        }
        let _pages = self.lock_pages(held, pages_of(offset, length as usize), Mode::Shared).await?;
        self.read_locked(held, offset, length.into(), Mode::Shared).await
    }
}

impl Site<'_> {
    /// A host's caller will read these pages from the disk, so they must be there. But a hot file
    /// nearly always has a commit under way, and that is mostly of other pages.
    pub(crate) async fn locate(&self, pages: &Range<u64>) -> Attempt<Layout> {
        let (storage, inode) = (&self.node.storage, self.inode());
        let locate = |at: &mut Transaction| Ok(locate(at, inode, pages.clone())?.cut_to(pages));
        if self.deferred().is_none() {
            return self.inspect(View::Current, locate).await;
        }
        let durable = self.inspect(View::Durable, locate).await;
        let current = self.inspect(View::Current, locate).await?;
        let is_on_the_disk = durable.is_ok_and(|durable| durable == current)
            && current.blocks().all(|run| storage.is_written(run));
        if !is_on_the_disk {
            storage.commit(Owner::Inode(inode)).await?;
        }
        Ok(current)
    }

    pub(crate) async fn read(&self, offset: u64, length: u32) -> Attempt<Bytes> {
        let (node, inode) = (self.node, self.inode());
        let size = self.inspect(View::Current, |at| regular_file(at, inode)).await?.size.get();
        let length = size.saturating_sub(offset).min(length.into());
        let pages = pages_of(offset, length as usize);
        if length == 0 {
            return Ok(Bytes::new());
        }
        let _pages = self.take_pages(pages.clone(), Mode::Shared).await?;
        let layout = self.inspect(View::Current, |at| locate(at, inode, pages.clone())).await?;
        Ok(node.fetch(layout, offset, length).await?)
    }
}
