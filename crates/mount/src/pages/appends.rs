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
//! An entry of a submission queue may be another write's, so it never makes a write append, nor puts
//! one over other bytes. A write that stays in doubt is done only if the file ends at its offset.

use bytes::Bytes;
use futures::future::OptionFuture;
use glockworks_fs::interface::{Error, InodeId, Operations, WriteAt};
use glockworks_runtime::timeout;
use glockworks_supervisor::HIDDEN_END;
use nix::errno::Errno;

use super::file_data::FileData;
use super::long_writes::{FULL_PIECE_BYTES, LONGEST_KEEPING};
use crate::admission::deadlines::in_time;
use crate::callers::call::{Call, Failure, Outcome};
use crate::callers::glances::is_seen_in;
use crate::callers::intents::{Direction, Intent, Piece, Proof};
use crate::handles::long_appends::{Rest, SEGMENTS_IN_A_PIECE, Unfinished, WRITTEN};

/// The kernel's function for `write`.
const PLAIN_WRITE: &str = "ksys_write";
const COPY: &str = "vfs_copy_file_range";
/// An append of up to this much is written at once, and keeps the lock from piece to piece. A longer one gives way to others.
const WHOLE_APPEND_BYTES: u64 = 1 << 20;

pub struct Write {
    pub offset: u64,
    pub data: Bytes,
    pub handle_appends: bool,
    pub is_direct: bool,
    pub is_cached: bool,
    pub drop_privileges: bool,
    /// Its user had no room for all of the request, so it is its call's last.
    pub is_cut_short: bool,
}

impl Write {
    pub(super) fn piece(&self) -> Piece {
        let direction = Direction::Write { handle_appends: self.handle_appends };
        Piece { direction, bytes: self.offset..self.offset + self.data.len() as u64 }
    }
}

pub struct Placed {
    pub offset: u64,
    /// The next piece of a long append starts where the kernel takes this one to end.
    pub may_be_an_append: bool,
}

/// What a write leaves behind if it is not answered with success.
pub struct Traces {
    /// The file has its bytes, up to here.
    pub end: Option<u64>,
    /// The file may have them, and the kernel will report the call's earlier pieces in place of the error.
    pub hides_its_error: bool,
}

fn is_certain(intents: &[Intent]) -> bool {
    intents.iter().any(|it| it.proof == Proof::Certain)
}

/// For the first piece of a call. The result counts that piece too.
fn length_to_keep_whole(write: &Write, intents: &[Intent]) -> Option<u64> {
    let direction = write.piece().direction;
    let lengths = intents.iter().map(|it| it.length.filter(|_| it.appends(direction)));
    let goes_on = write.data.len() as u64 + 1..=WHOLE_APPEND_BYTES;
    lengths.min().flatten().filter(|it| goes_on.contains(it) && !write.is_cut_short)
}

impl<F: Operations> FileData<F> {
    /// A piece of a [long write](super::long_writes) is kept together with the others already.
    pub(super) async fn place_write(
        &self,
        call: &Call,
        write: &Write,
        is_of_a_long_write: bool,
        traces: &mut Traces,
    ) -> Outcome<Placed> {
        let (inode, thread, offset) = (call.inode, call.thread(), write.offset);
        let previous = self.files.handles.borrow_mut().replace_append(inode, None);
        let previous = match previous {
            Some(begun) if begun.is_ahead_of(thread) => {
                return self.pass_written_piece(inode, write, begun);
            }
            previous => previous,
        };
        if self.files.handles.borrow_mut().cut(inode).is_some_and(|it| it.take(thread)) {
            return Err(Errno::EIO.into());
        }
        if offset >= HIDDEN_END {
            return Box::pin(self.refuse_far_write(call, write)).await;
        }
        // The kernel limits a copy by its own size. Under a hidden end, one runs on into what it has added.
        if self.sizes.has_just_hidden_an_end()
            // The thread behind a direct write need not be waiting for it.
            && (!write.is_direct || is_seen_in(&*call.machine, thread, COPY))
            && !call.is_from_outside()
            && Box::pin(self.gateway.callers.may_copy_within(call, write.piece())).await?
        {
            return Err(Errno::EIO.into());
        }
        if write.is_cached {
            return Ok(Box::pin(self.write_at(inode, WriteAt::Copied(offset), write)).await?);
        }
        let mut previous = previous.filter(|it| (it.thread, it.next) == (thread, offset));
        let may_be_the_end = self.sizes.ends().contains(inode, offset);
        let length = write.data.len() as u64;
        let mut may_go_on = length >= SEGMENTS_IN_A_PIECE;
        let look = || Box::pin(self.gateway.callers.intents_behind(call, write.piece()));
        let was_refused = write.is_direct
            && self
                .files
                .handles
                .borrow_mut()
                .refused(inode)
                .is_some_and(|it| it.take(&write.data));
        // A ring has sent it again, and would go on after `EAGAIN`.
        if was_refused && !is_certain(&look().await?) {
            return Err(Errno::EBUSY.into());
        }
        let is_counted = write.handle_appends && may_go_on
            || may_be_the_end && length >= FULL_PIECE_BYTES && !is_of_a_long_write
            || previous.as_ref().is_some_and(|it| it.call.is_some() || it.end != offset);
        let at = match (may_be_the_end, write.handle_appends) {
            _ if is_counted => None,
            (true, _) => Some(WriteAt::ExpectedEnd(offset)),
            (false, false) => Some(WriteAt::Offset(offset)),
            (false, true) => None,
        };
        let (mut count, mut rest) = (None, None);
        let placed = match OptionFuture::from(at.map(|at| self.write_at(inode, at, write))).await {
            // That call has no flags and one segment, so a short piece is the whole of it.
            None | Some(Err(Error::Misplaced))
                if write.handle_appends
                    && previous.is_none()
                    && length < FULL_PIECE_BYTES
                    && is_seen_in(&*call.machine, thread, PLAIN_WRITE) =>
            {
                return Ok(self.write_at(inode, WriteAt::EndFrom(offset), write).await?);
            }
            None | Some(Err(Error::Misplaced)) => {
                let intents = look().await?;
                let may_be_repeated = write.is_direct && !is_certain(&intents);
                let is_whole =
                    |it: &Intent| it.proof == Proof::Certain && it.length == Some(length);
                if !intents.is_empty() && intents.iter().all(is_whole) {
                    (previous, may_go_on) = (None, false);
                } else if may_go_on || previous.is_some() {
                    count =
                        in_time(Box::pin(self.gateway.callers.io_count(thread, WRITTEN))).await?;
                    previous = previous
                        .filter(|it| it.call.zip(count).is_none_or(|(one, other)| one == other));
                }
                let mut whole = None;
                let _room;
                if previous.is_none()
                    && let Some(bytes) = length_to_keep_whole(write, &intents)
                {
                    _room = self.cx.shares.admit_whole(call.request.header.user, bytes - length)?;
                    whole = Box::pin(self.gather_append(call, write, &intents)).await;
                    let keeper = Box::pin(self.cx.filesystem.keep_file(inode)).await?;
                    let _kept = self.keep_for_a_while(keeper);
                    rest = Some(Rest { bytes, is_written: whole.is_some(), _kept });
                }
                traces.hides_its_error = previous.is_some() && is_certain(&intents);
                let end = previous
                    .as_ref()
                    .map_or(WriteAt::EndFrom(offset), |it| WriteAt::ExactEnd(it.end));
                let all = whole.as_ref().unwrap_or(write);
                let placed = self.place_by_intent(inode, all, &intents, may_be_the_end, end);
                Box::pin(placed).await.inspect_err(|failure| {
                    traces.hides_its_error &= matches!(
                        failure,
                        Failure::Filesystem(Error::Unavailable(_) | Error::Fenced)
                    );
                    if let Some(refused) = self.files.handles.borrow_mut().refused(inode)
                        && may_be_repeated
                        && previous.is_some()
                    {
                        refused.note(&write.data);
                    }
                })?
            }
            Some(placed) => placed?,
        };
        let (next, end) = (offset + length, placed.offset + length);
        let ahead = rest.as_ref().filter(|it| it.is_written).map(|it| placed.offset + it.bytes);
        if let Some(true_end) = ahead {
            // The kernel counts only the pieces that it sends, and its caller may be killed before the next.
            traces.end = Some(true_end);
            self.sizes.follow_size(inode, true_end).await;
        }
        if may_go_on && placed.may_be_an_append || ahead.is_some() {
            let rest = rest.or(previous.and_then(|it| it.rest)).and_then(|it| it.after(length));
            let unfinished = Unfinished { thread, next, end, call: count, rest };
            self.files.handles.borrow_mut().replace_append(inode, Some(unfinished));
        }
        Ok(placed)
    }

    /// For the first piece of a call. Returns all of it, if that very call is known, and its buffer can be read soon.
    async fn gather_append(&self, call: &Call, write: &Write, intents: &[Intent]) -> Option<Write> {
        let [intent @ Intent { proof: Proof::Certain, .. }] = intents else { return None };
        let read = self.gateway.callers.append_behind(call, write.piece(), intent.clone());
        let data = Bytes::from(timeout(LONGEST_KEEPING, read).await.ok()??);
        data.starts_with(&write.data).then_some(Write { data, ..*write })
    }

    /// For the next write of a thread whose append was written whole. Any but the next piece shows that
    /// the call was cut short, and so has reported less than it wrote.
    fn pass_written_piece(
        &self,
        inode: InodeId,
        write: &Write,
        begun: Unfinished,
    ) -> Outcome<Placed> {
        let (offset, length) = (begun.end, write.data.len() as u64);
        if !begun.has_written(begun.thread, write.offset, length) {
            return Err(Errno::EIO.into());
        }
        let (next, end) = (begun.next + length, begun.end + length);
        let rest = begun.rest.and_then(|it| it.after(length));
        let unfinished = rest.is_some().then_some(Unfinished { next, end, rest, ..begun });
        self.files.handles.borrow_mut().replace_append(inode, unfinished);
        Ok(Placed { offset, may_be_an_append: true })
    }

    /// For a write that has failed or been dropped. The kernel takes it to have written nothing.
    pub(super) fn note_failed_write(&self, inode: InodeId, thread: u32, traces: Traces) {
        if traces.end.is_some() || traces.hides_its_error {
            self.files.handles.borrow_mut().replace_append(inode, None);
        }
        if let Some(end) = traces.end.filter(|&it| it > self.sizes.size_bounds(inode).floor) {
            self.cx.filesystem.note_unanswered_growth(inode, end);
        }
        if traces.hides_its_error
            && let Some(cut) = self.files.handles.borrow_mut().cut(inode)
        {
            cut.note(thread);
        }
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
        let is_known = is_certain(intents);
        let is_likely = may_be_the_end && handle_appends;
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
        let file = self.cx.filesystem.attributes(inode).await?.value;
        self.gate.admit_shown(&file).await?;
        self.sizes.forget_old_ends(inode);
        Err(Errno::EAGAIN.into())
    }

    /// No file grows this far, so the offset is a hidden end, or the program's own mistake. Wherever we
    /// put the bytes, the kernel would leave the file position here.
    async fn refuse_far_write(&self, call: &Call, write: &Write) -> Outcome<Placed> {
        self.gate.show_end(call.inode).await?;
        if !self.sizes.has_just_hidden_an_end() {
            return Err(Errno::EFBIG.into());
        }
        let intents = self.gateway.callers.intents_behind(call, write.piece()).await?;
        // Users of a ring are told to expect `EAGAIN`, and others would take it for a full pipe.
        Err(if is_certain(&intents) { Errno::EIO } else { Errno::EAGAIN }.into())
    }

    pub(super) async fn write_at(
        &self,
        inode: InodeId,
        at: WriteAt,
        write: &Write,
    ) -> Result<Placed, Error> {
        let offset =
            self.cx.filesystem.write(inode, at, write.data.clone(), write.drop_privileges).await?;
        Ok(Placed { offset, may_be_an_append: !matches!(at, WriteAt::Offset(_)) })
    }
}
