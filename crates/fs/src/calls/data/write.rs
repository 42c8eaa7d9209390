//! The ways in which a write comes: a call, a dirty page from above, or another node's work.
//!
//! Each sees to the locks and the upper cache, and leaves the bytes to [`crate::volume::contents`].

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use glockworks_cluster::{Holder, Kind, LockError, Mode};
use glockworks_runtime::{now, sleep};

use super::{pages_of, regular_file};
use crate::coherence::shortage::Search;
use crate::coherence::{InodeState, lock_of, runs_to_lock};
use crate::hot::appends::offsets_before;
use crate::hot::{Answer, Segment, Serial, Site, Work, answer};
use crate::interface::{Error, InodeId, PAGE_BYTES, WriteAt};
use crate::node::Node;
use crate::setback::{Attempt, Setback};
use crate::volume::contents::write_segment;
use crate::volume::{Transaction, View};
use glockworks_cluster::Deadline;

/// How many pages' locks a host fetches ahead of the end of a log.
const APPEND_LOCKS_AHEAD: u64 = 8;
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// A host counts on an append's answer to give the sender's kernel the size, so if that is never
/// taken in, the sender must ask.
struct Unanswered<'a>(&'a Node, Option<InodeId>);

impl Drop for Unanswered<'_> {
    fn drop(&mut self) {
        if let Some(inode) = self.1 {
            let upper = Rc::clone(&self.0.upper);
            self.0.tasks.spawn(async move { upper.review_size(inode).await });
        }
    }
}

impl Node {
    pub(crate) async fn write(
        self: &Rc<Self>,
        inode: InodeId,
        at: WriteAt,
        data: Bytes,
        drop_privileges: bool,
    ) -> Attempt<u64> {
        let held = self.lock(inode, Mode::Exclusive).await?;
        let length = data.len() as u64;
        let is_in_place = match at {
            WriteAt::ExpectedEnd(_) if held.is_deferred() => false,
            WriteAt::ExpectedEnd(end) => {
                let size = |reading: &mut Transaction| Ok(regular_file(reading, inode)?.size.get());
                self.inspect(View::Current, size).await? == end
            }
            WriteAt::Offset(_) | WriteAt::End | WriteAt::ExactEnd(_) | WriteAt::Within(_) => true,
        };
        if !is_in_place {
            return Err(Error::Misplaced.into());
        }
        let may_grow = !matches!(at, WriteAt::Within(_));
        let offset = match at {
            WriteAt::End | WriteAt::ExactEnd(_) => {
                let only_at = if let WriteAt::ExactEnd(end) = at { Some(end) } else { None };
                let append = |serial| Work::Append { data, only_at, drop_privileges, serial };
                let mut unanswered = Unanswered(self, held.is_deferred().then_some(inode));
                let answer = self.perform_once(&held, append).await;
                unanswered.1 = None;
                let offset = answer!(Offset, answer?);
                if let Some(deferred) = held.deferred() {
                    deferred.standing.note_append(offset > deferred.last_seen.size());
                }
                offset
            }
            WriteAt::Offset(offset) | WriteAt::ExpectedEnd(offset) | WriteAt::Within(offset) => {
                let segment = Segment { offset, data, may_grow, last_page: None, drop_privileges };
                self.overwrite(&held.state, segment).await?;
                offset
            }
        };
        if let Some(deferred) = held.deferred().filter(|_| length > 0 && may_grow) {
            deferred.last_seen.note_data_up_to(offset + length);
        }
        Ok(offset)
    }

    async fn overwrite(
        self: &Rc<Self>,
        state: &Rc<InodeState>,
        mut segment: Segment,
    ) -> Attempt<()> {
        self.prepare_to_change(state, pages_of(segment.offset, segment.data.len())).await?;
        loop {
            let mut holders = Vec::new();
            for pages in
                runs_to_lock(segment.last_page, pages_of(segment.offset, segment.data.len()))
            {
                holders.extend(self.lock_pages(state, pages.clone(), Mode::Exclusive).await?);
                self.recall_pages(state, pages, false).await;
            }
            self.upper.bytes_will_change(state.id, segment.bytes());
            let written = match state.deferred() {
                Some(deferred) => {
                    let deadline = Some(Deadline::current());
                    self.post(state, &deferred, segment.clone(), deadline)
                        .await
                        .or(Err(Error::Fenced))?
                }
                None => {
                    let write =
                        |change: &mut Transaction| write_segment(change, state.id, &segment);
                    self.transact_resizing(state, write).await
                }
            };
            match written {
                Err(Setback::EndsIn(page)) => segment.last_page = Some(page),
                outcome => return outcome,
            }
        }
    }

    /// Takes no holder, since a demote may be waiting for it. The demote waits for its recall, and
    /// that for this, so the lock stays.
    pub(crate) async fn write_back(
        self: &Rc<Self>,
        inode: InodeId,
        offset: u64,
        data: Bytes,
    ) -> Attempt<()> {
        let segment =
            Segment { offset, data, may_grow: false, last_page: None, drop_privileges: false };
        self.member.note_progress(lock_of(Kind::Inode, inode), offset);
        self.recalls.page_came_down(inode, offset);
        let _hindrance = self.recalls.hinder((inode, self.next_number()));
        let state = self.inodes.get(inode);
        match state.as_ref().map(|state| (state, state.mode(), state.deferred())) {
            Some((state, _, Some(deferred))) => {
                deferred.outbox.has_room().await;
                drop(self.post(state, &deferred, segment, None));
                Ok(())
            }
            Some((state, Mode::Exclusive, _)) => {
                let written = self.write_when_room_can_be_locked(inode, &segment).await;
                let pages = pages_of(offset, segment.data.len());
                self.recent_pages.note_write_back(inode, &pages);
                if matches!(written, Err(Setback::Failed(_))) {
                    self.note_refused_pages(state, pages);
                }
                written
            }
            _ => {
                tracing::error!(inode = inode.0, offset, "refused a page written without its lock");
                Err(Error::Unavailable("a page was written back without its lock".into()).into())
            }
        }
    }

    /// A lock that somebody has waited for in vain times out at once, until it moves. That spares a
    /// program the wait, but dirty pages would be lost.
    async fn write_when_room_can_be_locked(
        self: &Rc<Self>,
        inode: InodeId,
        segment: &Segment,
    ) -> Attempt<()> {
        let mut excuse = None;
        loop {
            match self.transact(|change| write_segment(change, inode, segment)).await {
                Err(Setback::Failed(error)) if error == LockError::TimedOut.into() => {
                    excuse.get_or_insert_with(|| self.member.begin_long_job());
                    sleep(RETRY_PAUSE).await;
                }
                written => return written,
            }
        }
    }
}

impl Site<'_> {
    /// Locks pages for another node's read or append, with nothing of theirs left above.
    pub(super) async fn take_pages(&self, pages: Range<u64>, mode: Mode) -> Attempt<Vec<Holder>> {
        let take = async {
            let holders = self.node.lock_pages(self.state, pages.clone(), mode).await?;
            self.node.recall_pages(self.state, pages, mode == Mode::Shared).await;
            if let Some(deferred) = self.deferred() {
                deferred.outbox.drain().await;
            }
            Ok(holders)
        };
        self.step_aside_for(take).await?
    }

    pub(crate) async fn append(
        &self,
        data: &Bytes,
        only_at: Option<u64>,
        drop_privileges: bool,
        serial: Option<Serial>,
    ) -> Attempt<u64> {
        let inode = self.inode();
        let mut followers = self.followers.take();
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
            self.node.upper.bytes_will_change(inode, segment.bytes());
            let append = |change: &mut Transaction| {
                if change.inode(inode)?.size != offset {
                    return Err(Setback::Changed.into());
                }
                if only_at.is_some_and(|end| end != offset) {
                    return Err(Error::Misplaced.into());
                }
                write_segment(change, inode, &segment)?;
                // The bytes have their room, so the host's receipt must not fail for lack of it.
                change.may_use_reserve = true;
                for (it, at) in followers.iter().rev().zip(offsets_before(own_offset, &followers)) {
                    if !self.node.member.is_member(it.caller)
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
                        self.node
                            .prefetch_page_locks(self.state, pages.end..ahead + APPEND_LOCKS_AHEAD);
                    }
                    return outcome;
                }
            }
        }
    }

    /// One segment's lack of space is not the others', so each has its own outcome.
    pub(crate) async fn write(&self, segments: &[Segment]) -> Attempt<Answer> {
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
                    if error == Error::NoSpace && segment.may_grow {
                        search = Search::Never;
                    }
                    outcomes.push(Err(error.into()));
                }
                Err(setback) => return Err(setback),
            }
        }
        Ok(Answer::Written(outcomes, last_turn))
    }
}
