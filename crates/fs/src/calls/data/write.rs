//! The ways in which a write comes: a call, a dirty page from above, or another node's work.
//!
//! Each sees to the locks and the upper cache, and leaves the bytes to [`crate::volume::contents`].

use std::rc::Rc;

use bytes::Bytes;
use glockworks_cluster::{Deadline, Keeper, Mode};

use super::Data;
use crate::coherence::InodeState;
use crate::hot::{End, Work, answer, runs_to_lock};
use crate::interface::{Error, InodeId, WriteAt};
use crate::setback::{Attempt, Setback};
use crate::volume::contents::{Segment, write_segment};
use crate::volume::file::{pages_of, regular_file};
use crate::volume::{Transaction, View};

/// A host counts on an append's answer to give the sender's kernel the size, so if that is never
/// taken in, the sender must ask.
struct Unanswered<'a>(&'a Data, Option<&'a InodeState>);

impl Drop for Unanswered<'_> {
    fn drop(&mut self) {
        if let Some(state) = self.1 {
            self.0.hosts.note_abandoned_append(state);
        }
    }
}

impl Data {
    pub(crate) async fn write(
        self: &Rc<Self>,
        inode: InodeId,
        at: WriteAt,
        data: Bytes,
        drop_privileges: bool,
    ) -> Attempt<u64> {
        let is_copied = matches!(at, WriteAt::Copied(_));
        let held = match is_copied {
            true => self
                .locks
                .unless_size_is_held(inode, Mode::Exclusive, async {})
                .await
                .err()
                .ok_or(Error::Invalid)?,
            false => Rc::new(self.locks.lock(inode, Mode::Exclusive).await?),
        };
        let length = data.len() as u64;
        let is_in_place = match at {
            WriteAt::ExpectedEnd(_) if held.is_deferred() => false,
            WriteAt::ExpectedEnd(end) => {
                let size = |reading: &mut Transaction| Ok(regular_file(reading, inode)?.size.get());
                self.node.inspect(View::Current, size).await? == end
            }
            _ => true,
        };
        if !is_in_place {
            return Err(Error::Misplaced.into());
        }
        let may_grow = !matches!(at, WriteAt::Within(_));
        let offset = match at {
            WriteAt::End | WriteAt::ExactEnd(_) | WriteAt::EndFrom(_) => {
                let end = match at {
                    WriteAt::ExactEnd(end) => End::At(end),
                    WriteAt::EndFrom(end) if !held.is_deferred() || self.sizes.tells_first() => {
                        End::AtLeast(end)
                    }
                    _ => End::Anywhere,
                };
                if let Some(deferred) = held.deferred() {
                    self.sizes.waive_if_unread(inode, &deferred);
                }
                let append = |serial| Work::Append { data, end, drop_privileges, serial };
                let mut unanswered = Unanswered(self, held.is_deferred().then_some(&*held.state));
                let answer = self.hosts.perform_once(&held, append).await;
                unanswered
                    .1
                    .take_if(|_| !matches!(answer, Err(Setback::Failed(Error::Unavailable(_)))));
                let offset = answer!(Offset, answer?);
                if let Some(deferred) = held.deferred() {
                    let has_raced = offset > deferred.last_seen.greatest_heard_of();
                    deferred.standing.note_append(offset..offset + length, has_raced);
                }
                offset
            }
            WriteAt::Offset(offset)
            | WriteAt::ExpectedEnd(offset)
            | WriteAt::Within(offset)
            | WriteAt::Copied(offset) => {
                let segment = Segment { offset, data, may_grow, last_page: None, drop_privileges };
                self.overwrite(&held.state, segment, !is_copied).await?;
                offset
            }
        };
        if !matches!(at, WriteAt::Offset(_) | WriteAt::Within(_) | WriteAt::Copied(_)) {
            held.note_answered_append();
        }
        if let Some(deferred) = held.deferred().filter(|_| length > 0 && may_grow) {
            deferred.last_seen.note_data_up_to(offset + length);
        }
        Ok(offset)
    }

    pub(crate) async fn keep_file(&self, inode: InodeId) -> Attempt<Keeper> {
        Ok(self.locks.lock_exactly(inode, Mode::Exclusive).await?.keep())
    }

    async fn overwrite(
        self: &Rc<Self>,
        state: &Rc<InodeState>,
        mut segment: Segment,
        recalls: bool,
    ) -> Attempt<()> {
        self.hosts.prepare_to_change(state, pages_of(segment.offset, segment.data.len())).await?;
        loop {
            let mut holders = Vec::new();
            for pages in
                runs_to_lock(segment.last_page, pages_of(segment.offset, segment.data.len()))
            {
                holders.extend(self.hosts.lock_pages(state, pages.clone(), Mode::Exclusive).await?);
                if recalls {
                    self.locks.recall_pages(state, pages, false).await;
                }
            }
            self.locks.upper.bytes_will_change(state.id, segment.bytes());
            let written = match state.deferred() {
                Some(deferred) => {
                    let deadline = Some(Deadline::current());
                    self.hosts
                        .post(state, &deferred, segment.clone(), deadline)
                        .await
                        .or(Err(Error::Fenced))?
                }
                None => {
                    let write =
                        |change: &mut Transaction| write_segment(change, state.id, &segment);
                    self.hosts.transact_resizing(state, write).await
                }
            };
            match written {
                Err(Setback::EndsIn(page)) => segment.last_page = Some(page),
                outcome => return outcome,
            }
        }
    }
}
