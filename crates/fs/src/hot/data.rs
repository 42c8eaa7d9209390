//! A host's work on a file's bytes, which is also how a file that is not hot is appended to.

use std::ops::Range;

use bytes::Bytes;
use glockworks_cluster::{Holder, Mode};
use glockworks_runtime::now;

use super::appends::offsets_before;
use super::{Answer, End, Serial, Site};
use crate::interface::{Error, PAGE_BYTES};
use crate::setback::{Attempt, Setback};
use crate::volume::contents::{Segment, write_only_over_data, write_segment};
use crate::volume::file::{Layout, locate, pages_of, regular_file};
use crate::volume::shortage::Search;
use crate::volume::{Owner, Transaction, View};

/// A host does reads up to this size itself, so that those who watch the end of a hot log do not
/// take its last page away from the appends. Larger ones would cost it too much bandwidth.
pub(crate) const HOSTED_READ_BYTES_MAX: u32 = 64 << 10;

/// How many pages' locks a host fetches ahead of the end of a log.
const APPEND_LOCKS_AHEAD: u64 = 8;

impl Site<'_> {
    /// Locks pages for another node's read or append, with nothing of theirs left above.
    async fn take_pages(&self, pages: Range<u64>, mode: Mode) -> Attempt<Vec<Holder>> {
        let take = async {
            let holders = self.hosts.lock_pages(self.state, pages.clone(), mode).await?;
            self.hosts.locks.recall_pages(self.state, pages, mode == Mode::Shared).await;
            if let Some(deferred) = self.deferred() {
                deferred.outbox.drain().await;
            }
            Ok(holders)
        };
        self.step_aside_for(take).await?
    }

    pub(super) async fn append(
        &self,
        data: &Bytes,
        end: End,
        drop_privileges: bool,
        serial: Option<Serial>,
    ) -> Attempt<u64> {
        let inode = self.inode();
        let mut followers = self.followers.take();
        self.only_appends.set(true);
        let _alone = match self.deferred() {
            Some(deferred) => Some(self.step_aside_for(deferred.appending.lock()).await?),
            None => None,
        };
        loop {
            let offset =
                self.inspect(View::Current, |at| regular_file(at, inode)).await?.size.get();
            let all = || followers.iter().map(|it| &it.data[..]).chain([&data[..]]);
            let whole: Bytes = if followers.is_empty() {
                data.clone()
            } else {
                Vec::from_iter(all()).concat().into()
            };
            let own_offset = offset + (whole.len() - data.len()) as u64;
            let pages = pages_of(offset, whole.len());
            let _pages = self.take_pages(pages.clone(), Mode::Exclusive).await?;
            let segment = Segment {
                offset,
                data: whole,
                may_grow: true,
                last_page: None,
                drop_privileges: drop_privileges || followers.iter().any(|it| it.drop_privileges),
            };
            self.hosts.locks.upper.bytes_will_change(inode, segment.bytes());
            let append = |change: &mut Transaction| {
                if change.inode(inode)?.size != offset {
                    return Err(Setback::Changed.into());
                }
                let is_in_place = match end {
                    End::Anywhere => true,
                    End::At(end) => offset == end,
                    // The appends of a group race each other.
                    End::AtLeast(end) => offset >= end || !followers.is_empty(),
                };
                if !is_in_place {
                    return Err(Error::Misplaced.into());
                }
                write_segment(change, inode, &segment)?;
                // The bytes have their room, so the host's receipt must not fail for lack of it.
                change.may_use_reserve = true;
                for (it, at) in followers.iter().rev().zip(offsets_before(own_offset, &followers)) {
                    if !self.hosts.node.member.is_member(it.caller)
                        || now() >= it.until
                        || it.serial.result(change, inode, it.caller)?.is_some()
                    {
                        return Err(Setback::NotHost.into());
                    }
                    it.serial.leave_receipt(change, inode, it.caller, at)?;
                }
                Ok(own_offset)
            };
            let mut is_new = false;
            let append_once = |change: &mut Transaction| {
                is_new = false;
                self.once(change, serial, |change| append(change).inspect(|_| is_new = true))
            };
            match self.transact(append_once).await {
                Err(Setback::Changed) => {}
                // Only alone can each learn whether the trouble is its own.
                Err(_) if !followers.is_empty() => followers.clear(),
                outcome => {
                    self.followers.set(if is_new { followers } else { Vec::new() });
                    let ahead = pages.end.next_multiple_of(APPEND_LOCKS_AHEAD);
                    if ahead > offset.div_ceil(PAGE_BYTES).next_multiple_of(APPEND_LOCKS_AHEAD) {
                        self.hosts
                            .prefetch_page_locks(self.state, pages.end..ahead + APPEND_LOCKS_AHEAD);
                    }
                    return outcome;
                }
            }
        }
    }

    /// One segment's lack of space is not the others', so each has its own outcome.
    pub(super) async fn write(&self, segments: &[Segment]) -> Attempt<Answer> {
        let (mut outcomes, mut last_turn) = (Vec::with_capacity(segments.len()), None);
        let mut search = Search::Always;
        for segment in segments {
            let write = |change: &mut Transaction| {
                change.search = search;
                write_segment(change, self.inode(), segment)?;
                Ok(change.inode(self.inode())?.writers_turn())
            };
            match self.transact(write).await {
                Ok(turn) => {
                    last_turn = Some(turn);
                    outcomes.push(Ok(()));
                }
                Err(setback @ Setback::EndsIn(_)) => outcomes.push(Err(setback)),
                Err(Setback::Failed(error))
                    if !matches!(error, Error::Fenced | Error::Unavailable(_)) =>
                {
                    // A page of a mapping may have failed on the strength of an older search.
                    if matches!(error, Error::NoSpace | Error::OverQuota) && segment.may_grow {
                        search = Search::Never;
                    }
                    if segment.may_fit_in_part(&error) {
                        let write = |change: &mut Transaction| {
                            write_only_over_data(change, self.inode(), segment)
                        };
                        let _is_reported_as_lost_anyway = Box::pin(self.transact(write)).await;
                    }
                    outcomes.push(Err(error.into()));
                }
                Err(setback) => return Err(setback),
            }
        }
        Ok(Answer::Written(outcomes, last_turn))
    }

    /// A host's caller will read these pages from the disk, so they must be there. But a hot file
    /// nearly always has a commit under way, and that is mostly of other pages.
    pub(super) async fn locate(&self, pages: &Range<u64>) -> Attempt<Layout> {
        let (storage, inode) = (&self.hosts.node.storage, self.inode());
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
        self.outwait_proposals(pages.end.saturating_mul(PAGE_BYTES)).await;
        Ok(current)
    }

    pub(super) async fn read(&self, offset: u64, length: u32) -> Attempt<Bytes> {
        let (this, inode) = (self.hosts, self.inode());
        let size = self.inspect(View::Current, |at| regular_file(at, inode)).await?.size.get();
        let wanted_end = offset.saturating_add(length.into());
        let settled = self.settled_size(wanted_end);
        let length = settled.unwrap_or(size).min(wanted_end).saturating_sub(offset);
        let rest_on_less =
            || settled.into_iter().for_each(|size| self.rest_on_rewrites(size.min(wanted_end)));
        let pages = pages_of(offset, length as usize);
        if length == 0 {
            rest_on_less();
            return Ok(Bytes::new());
        }
        let _pages = self.take_pages(pages.clone(), Mode::Shared).await?;
        let layout = self.inspect(View::Current, |at| locate(at, inode, pages.clone())).await?;
        rest_on_less();
        // Appends wait while these pages are held, and have just left the last few in memory.
        let fetched = match this.node.storage.edges_of(inode, &layout) {
            Some(runs) => layout.assemble(inode, runs, offset, length),
            None => this.node.storage.fetch(inode, layout, offset, length).await,
        };
        match fetched {
            Err(Error::DamagedData { .. }) => Box::pin(self.read_exactly(offset, length)).await,
            fetched => Ok(fetched?),
        }
    }

    /// Only this can tell damage from a write that has overtaken a read, since all of a file's writes
    /// are made here.
    pub(super) async fn read_exactly(&self, offset: u64, length: u64) -> Attempt<Bytes> {
        // The next host's writes would not wait for the read.
        let _pass = self.enter()?;
        let (storage, inode) = (&self.hosts.node.storage, self.inode());
        let read = async |offset, length| {
            let pages = pages_of(offset, length as usize);
            let layout = self.inspect(View::Current, |at| locate(at, inode, pages.clone())).await?;
            Ok(storage.without_overwrites(storage.fetch(inode, layout, offset, length)).await?)
        };
        match read(offset, length).await {
            Err(Setback::Failed(Error::DamagedData { .. })) => {}
            outcome => return outcome,
        }
        // The disk fails a whole run for one bad sector, which a write may even have replaced in memory.
        let (mut data, end) = (Vec::new(), offset.saturating_add(length));
        for page in pages_of(offset, length as usize) {
            let from = offset.max(page * PAGE_BYTES);
            let wanted = end.min((page + 1) * PAGE_BYTES) - from;
            let piece = read(from, wanted).await?;
            data.extend_from_slice(&piece);
            if (piece.len() as u64) < wanted {
                break;
            }
        }
        Ok(data.into())
    }
}
