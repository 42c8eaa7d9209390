//! Reading: find where the bytes are, then fetch them all at once.

use std::ops::Range;
use std::rc::Rc;

use bytes::{Bytes, BytesMut};
use futures::future::join;
use glockworks_cluster::Mode;
use glockworks_disk::OnRot;

use super::Data;
use crate::coherence::{InodeState, RecentPages};
use crate::hot::data::HOSTED_READ_BYTES_MAX;
use crate::hot::{Deferred, Work, answer};
use crate::interface::{Error, InodeId, PAGE_BYTES, Result};
use crate::setback::{Attempt, Setback};
use crate::volume::View;
use crate::volume::file::{Layout, pages_of, regular_file};

impl Data {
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
        let layout = self.layout_of(state, pages_of(offset, length as usize), mode, true).await?;
        let fetched = self.node.storage.fetch(state.id, layout, offset, length).await;
        self.or_second_look(state, (offset, length), fetched).await
    }

    /// A write of this node may have overtaken the read, so only the host can call a mismatch damage.
    async fn or_second_look(
        self: &Rc<Self>,
        state: &InodeState,
        (offset, length): (u64, u64),
        fetched: Result<Bytes>,
    ) -> Attempt<Bytes> {
        let Err(Error::DamagedData { .. }) = fetched else { return Ok(fetched?) };
        let mut data = BytesMut::new();
        for done in (0..length).step_by(HOSTED_READ_BYTES_MAX as usize) {
            let length = (length - done).min(HOSTED_READ_BYTES_MAX.into()) as u32;
            let reread =
                Box::pin(self.hosts.perform(state, Work::Reread { offset: offset + done, length }));
            let piece = answer!(Bytes, reread.await?);
            data.extend_from_slice(&piece);
            if piece.len() < length as usize {
                break;
            }
        }
        Ok(data.freeze())
    }

    /// In the exclusive `mode` the pages will be handed out writable, so this node becomes a storer.
    pub(super) async fn layout_of(
        self: &Rc<Self>,
        state: &InodeState,
        pages: Range<u64>,
        mode: Mode,
        are_locked: bool,
    ) -> Attempt<Layout> {
        if let Some(deferred) = state.deferred()
            && mode == Mode::Exclusive
            && self.hosts.can_prepare_stores(state)
        {
            match Box::pin(self.hosts.prepare_stores(state, pages.clone(), are_locked)).await {
                // The entry may yet get a block of the reserve, by a call of its own.
                Err(Setback::Failed(Error::NoSpace)) => {}
                layout => return layout.inspect(|_| deferred.is_storer.set(true)),
            }
        }
        if let Some(deferred) = state.deferred()
            && mode == Mode::Exclusive
            && !deferred.is_storer.get()
        {
            let layout = answer!(Layout, self.hosts.perform(state, Work::MayStore(pages)).await?);
            deferred.is_storer.set(true);
            return Ok(layout);
        }
        Ok(answer!(Layout, self.hosts.perform(state, Work::Locate(pages)).await?))
    }

    /// As [`Self::read_locked`], given where the pages were before their locks came. Their last
    /// holder may have changed them since, so the host is asked again, but beside the disk.
    pub(super) async fn read_foreseen(
        self: &Rc<Self>,
        (state, deferred): (&InodeState, &Deferred),
        (pages, mode): (Range<u64>, Mode),
        foreseen: Layout,
    ) -> Attempt<Bytes> {
        deferred.outbox.drain().await;
        let (offset, length) = (pages.start * PAGE_BYTES, (pages.end - pages.start) * PAGE_BYTES);
        let foreseen = foreseen.cut_to(&pages);
        let early = self.node.storage.read_runs(&foreseen, OnRot::Fail);
        let (early, layout) = join(early, self.layout_of(state, pages.clone(), mode, true)).await;
        let fetched = match (layout?, early) {
            (layout, Ok(early)) if layout.has_blocks_of(&foreseen) => {
                layout.assemble(state.id, early, offset, length)
            }
            (layout, _) => self.node.storage.fetch(state.id, layout, offset, length).await,
        };
        self.or_second_look(state, (offset, length), fetched).await
    }

    pub(crate) async fn read(
        self: &Rc<Self>,
        inode: InodeId,
        offset: u64,
        length: u32,
    ) -> Attempt<Bytes> {
        let held = self.locks.lock(inode, Mode::Shared).await?;
        self.read_afresh(&held, offset, length).await
    }

    pub(crate) async fn read_and_keep(
        self: &Rc<Self>,
        inode: InodeId,
        offset: u64,
        length: u32,
    ) -> Attempt<Bytes> {
        let held = self.locks.lock(inode, Mode::Shared).await?;
        if held.is_deferred() || !(1..=RecentPages::LONGEST_READ_BYTES).contains(&length) {
            return Box::pin(self.read_afresh(&held, offset, length)).await;
        }
        let pages = pages_of(offset, length as usize);
        let (first, data) = match self.locks.recent_pages.get(inode, pages.clone()) {
            Some(data) => (pages.start, data),
            None => match Box::pin(self.fetch_around(&held, pages)).await {
                // The fault may lie in a page that was not asked for.
                Err(Setback::Failed(error))
                    if error.is_damage() || matches!(error, Error::Unavailable(_)) =>
                {
                    return Box::pin(self.read_afresh(&held, offset, length)).await;
                }
                fetched => fetched?,
            },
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
        let size =
            self.node.inspect(View::Current, |at| regular_file(at, state.id)).await?.size.get();
        let Range { start, end } = self.locks.recent_pages.around(state.id, pages, size);
        let (offset, length) = (start * PAGE_BYTES, (end - start) * PAGE_BYTES);
        let fetch = self.read_locked(state, offset, length, Mode::Shared);
        Ok((start, self.locks.recent_pages.keep((state.id, start), fetch).await?))
    }

    async fn read_afresh(
        self: &Rc<Self>,
        held: &InodeState,
        offset: u64,
        length: u32,
    ) -> Attempt<Bytes> {
        // A log's follower offers a large buffer for the few lines that are new.
        let hosted = length.min(HOSTED_READ_BYTES_MAX);
        let may_be_short = |it: Rc<Deferred>| {
            it.last_seen.greatest_heard_of().saturating_sub(offset) < hosted.into()
        };
        if held.deferred().is_some_and(|it| length == hosted || may_be_short(it)) {
            let work = Work::Read { offset, length: hosted };
            let data = answer!(Bytes, self.hosts.perform(held, work).await?);
            if length == hosted || data.len() < hosted as usize {
                return Ok(data);
            }
        }
        let _pages =
            self.hosts.lock_pages(held, pages_of(offset, length as usize), Mode::Shared).await?;
        self.read_locked(held, offset, length.into(), Mode::Shared).await
    }
}
