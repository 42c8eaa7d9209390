//! Deciding whether a write appends.
//!
//! A request shows the handle's `O_APPEND`, but not the call's own `RWF_APPEND` or `RWF_NOAPPEND`.
//! The kernel just puts an append at its own idea of the end, where another node may have added
//! bytes since. The offset settles most writes, and the caller's intent is looked up for the rest.
//!
//! | The offset is | The handle appends | It does not |
//! |---|---|---|
//! | The true end | Either way is right | Either way is right |
//! | No size that the kernel had | By the intent | It is no append |
//! | A size that is out of date | By the intent | By the intent |
//!
//! An entry of a submission queue may be another write's, so it is never believed where that could
//! destroy bytes. One that has the write's own bytes is believed if it says to append. A write that
//! stays in doubt is done only if the file ends at its offset.

use bytes::Bytes;
use futures::future::OptionFuture;
use glockworks_fs::interface::{Error, InodeId, Operations, WriteAt};
use nix::errno::Errno;

use super::Session;
use super::call::{Call, Outcome};
use super::intents::{Direction, Intent, Piece, Proof};
use super::long_appends::{SEGMENTS_IN_A_PIECE, Share, Unfinished};
use crate::supervisor::HIDDEN_END;

pub struct Write {
    pub offset: u64,
    pub data: Bytes,
    pub handle_appends: bool,
    pub is_direct: bool,
    pub drop_privileges: bool,
}

pub struct Placed {
    pub offset: u64,
    /// The next piece of a long append starts where the kernel takes this one to end.
    pub may_be_an_append: bool,
}

/// That of the whole call, if all the intents that have some proof agree on it.
fn length_of(intents: &[Intent]) -> Option<u64> {
    let mut lengths = intents.iter().filter(|it| it.proof != Proof::Fits).map(|it| it.length);
    let length = lengths.next()?;
    length.filter(|_| lengths.all(|other| other == length))
}

impl<F: Operations> Session<F> {
    pub(super) async fn place_write(&self, call: &Call, write: &Write) -> Outcome<Placed> {
        let (inode, thread, offset) = (call.inode, call.thread(), write.offset);
        let previous = self.handles.borrow_mut().replace_append(inode, None);
        let mut previous = previous.filter(|it| it.leads_to(thread, offset));
        let may_be_the_end = offset >= HIDDEN_END || self.cache.ends().contains(inode, offset);
        let length = write.data.len() as u64;
        let mut share = Share { thread, offset, length, total: None, call: None };
        let direction = Direction::Write { handle_appends: write.handle_appends };
        let written = Some((write.data.clone(), previous.and_then(|it| it.done).unwrap_or(0)));
        let piece =
            || Piece { direction, bytes: offset..offset + length, written: written.clone() };
        let look = || Box::pin(self.intents_behind(call, piece()));
        let was_refused = write.is_direct
            && self.handles.borrow_mut().refused(inode).is_some_and(|it| it.take(&write.data));
        // If no call begins with it, the kernel has sent it again, and would go on after `EAGAIN`.
        if was_refused && look().await?.iter().all(|it| it.proof == Proof::Fits) {
            return Err(Errno::EBUSY.into());
        }
        // Whether this is a call's first piece can be learnt only now, though it matters only later.
        let is_counted = write.handle_appends && share.length >= SEGMENTS_IN_A_PIECE;
        let seen = if is_counted { look().await.ok() } else { None };
        let at = match (may_be_the_end, write.handle_appends) {
            _ if seen.is_some() || previous.is_some_and(|it| !it.needs_no_look()) => None,
            (true, _) => Some(WriteAt::ExpectedEnd(offset)),
            (false, false) => Some(WriteAt::Offset(offset)),
            (false, true) => None,
        };
        let placed = match OptionFuture::from(at.map(|at| self.write_at(inode, at, write))).await {
            None | Some(Err(Error::Misplaced)) => {
                let intents = if let Some(seen) = seen { seen } else { look().await? };
                share.total = length_of(&intents);
                if share.total > Some(length) {
                    share.call = Box::pin(self.writes_before(call)).await?;
                }
                previous = previous.filter(|it| it.may_go_on_with(share));
                let end = previous.map_or(WriteAt::End, |it| WriteAt::ExactEnd(it.end));
                let placed = self.place_by_intent(inode, write, &intents, may_be_the_end, end);
                Box::pin(placed).await.inspect_err(|_| {
                    if let Some(refused) = self.handles.borrow_mut().refused(inode)
                        && write.is_direct
                        && previous.and_then(|it| it.done).and(share.total).is_some()
                    {
                        refused.note(&write.data);
                    }
                })?
            }
            Some(placed) => placed?,
        };
        let unfinished = Unfinished::after(previous, share, placed.offset + share.length);
        self.handles
            .borrow_mut()
            .replace_append(inode, unfinished.filter(|_| placed.may_be_an_append));
        Ok(placed)
    }

    /// `end` is where it goes if it appends.
    async fn place_by_intent(
        &self,
        inode: InodeId,
        write: &Write,
        intents: &[Intent],
        may_be_the_end: bool,
        end: WriteAt,
    ) -> Outcome<Placed> {
        let &Write { offset, handle_appends, .. } = write;
        let direction = Direction::Write { handle_appends };
        let all_say = |appends| intents.iter().all(|it| it.appends(direction) == appends);
        let has = |proof| intents.iter().any(|it| it.proof == proof);
        let is_known = has(Proof::Certain);
        let is_likely = may_be_the_end && (handle_appends || has(Proof::HasTheBytes));
        let at = if all_say(true) && (is_known || is_likely) {
            end
        } else if all_say(false) && (is_known || !intents.is_empty() && !may_be_the_end) {
            WriteAt::Offset(offset)
        } else if may_be_the_end {
            return self.place_in_doubt(inode, write).await;
        } else {
            // This can only be `RWF_NOAPPEND`. But a mistake would put an append over other bytes.
            return Err(Errno::EOPNOTSUPP.into());
        };
        Ok(self.write_at(inode, at, write).await?)
    }

    /// The kernel is given the true size too, so that the caller's next try is no longer in doubt.
    async fn place_in_doubt(&self, inode: InodeId, write: &Write) -> Outcome<Placed> {
        match self.write_at(inode, WriteAt::ExactEnd(write.offset), write).await {
            Err(Error::Misplaced) => {}
            placed => return Ok(placed?),
        }
        let file = self.filesystem.attributes(inode).await?.value;
        // We have made that size up, so the offset has come from the kernel and not from the program.
        if file.size < HIDDEN_END && write.offset >= HIDDEN_END {
            return Ok(self.write_at(inode, WriteAt::End, write).await?);
        }
        self.admit_shown(&file).await?;
        self.cache.forget_old_ends(inode);
        Err(Errno::EAGAIN.into())
    }

    async fn write_at(&self, inode: InodeId, at: WriteAt, write: &Write) -> Result<Placed, Error> {
        let offset =
            self.filesystem.write(inode, at, write.data.clone(), write.drop_privileges).await?;
        Ok(Placed { offset, may_be_an_append: !matches!(at, WriteAt::Offset(_)) })
    }
}
