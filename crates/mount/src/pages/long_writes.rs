//! Making a `write` that the kernel sends in pieces one change, as on a local disk.
//!
//! A later piece is written only if no other node can have changed the file since the one before.
//! Otherwise it is refused, and the call is a short write. That alone makes every call whole.
//!
//! So that this is rare, a call that is seen to go on keeps the file's lock until its last piece.

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use glockworks_fs::interface::{Error, Operations, PAGE_BYTES, WriteAt};
use glockworks_runtime::sleep;
use nix::errno::Errno;

use super::appends::{Placed, Traces, Write};
use super::file_data::FileData;
use crate::admission::deadlines::in_time;
use crate::callers::call::{Call, Failure, Outcome};
use crate::handles::long_appends::{Keeper, Kept, LongWrite, SEGMENTS_IN_A_PIECE, WRITTEN};

/// The program sets the pace between pieces. This is well short of what gets a node fenced.
pub(super) const LONGEST_KEEPING: Duration = Duration::from_secs(2);
/// A shorter piece is its call's last, unless the call has many segments.
pub(super) const FULL_PIECE_BYTES: u64 = (SEGMENTS_IN_A_PIECE - 1) * PAGE_BYTES;

/// With what keeps the lock here while the piece is written.
type Admitted = Option<(LongWrite, Option<Keeper>)>;

impl<F: Operations> FileData<F> {
    /// The result must live until the piece is written, and then go to [`Self::note_piece`].
    pub(super) async fn admit_piece(&self, call: &Call, write: &Write) -> Outcome<Admitted> {
        let (inode, thread, length) = (call.inode, call.thread(), write.data.len() as u64);
        let previous = self.files.handles.borrow_mut().replace_long_write(inode, None);
        let previous = previous.filter(|it| (it.thread, it.next) == (thread, write.offset));
        if write.handle_appends
            || write.is_cached
            || previous.is_none() && length < SEGMENTS_IN_A_PIECE
        {
            return Ok(None);
        }
        let (next, stay) = (write.offset + length, self.cx.filesystem.stay(inode));
        // A keeper from before a fencing keeps nothing.
        if let Some(keeper) =
            previous.as_ref().filter(|it| it.stay == stay).and_then(LongWrite::keeper)
        {
            return Ok(previous.map(|it| (LongWrite { next, ..it }, Some(keeper))));
        }
        let piece = LongWrite {
            thread,
            next,
            stay,
            call_end: None,
            count: None,
            kept: None,
            withheld: Bytes::new(),
        };
        // This piece needs no look if one at the next could tell whether the call has gone on.
        if length < FULL_PIECE_BYTES
            && self.gateway.callers.writers.shows_extents(thread) == Some(true)
            && self.cx.filesystem.may_write_at_once(inode)
        {
            let Some(previous) = &previous else { return Ok(Some((piece, None))) };
            let keeper = self.cx.filesystem.keep_file(inode).await?;
            if self.cx.filesystem.stay(inode) == previous.stay {
                return Ok(Some((
                    LongWrite { stay: previous.stay, withheld: previous.withheld.clone(), ..piece },
                    Some(keeper),
                )));
            }
        }
        Box::pin(self.admit_after_a_look(call, write, piece, previous)).await
    }

    async fn admit_after_a_look(
        &self,
        call: &Call,
        write: &Write,
        mut piece: LongWrite,
        previous: Option<LongWrite>,
    ) -> Outcome<Admitted> {
        let extent = self.extent_of(call, write).await;
        if extent.is_none() {
            piece.count = in_time(self.gateway.callers.io_count(piece.thread, WRITTEN)).await?;
        }
        let previous = previous.filter(|it| match &extent {
            Some(whole) => whole.start < write.offset,
            None => it.count.zip(piece.count).is_none_or(|(one, other)| one == other),
        });
        piece.call_end = extent.map(|whole| whole.end);
        if previous.is_none() && !piece.may_go_on(write.data.len()) {
            return Ok(None);
        }
        let keeper = self.cx.filesystem.keep_file(call.inode).await?;
        piece.stay = self.cx.filesystem.stay(call.inode);
        if previous.as_ref().is_some_and(|it| it.stay != piece.stay) {
            return Err(Errno::EAGAIN.into());
        }
        piece.withheld = previous.map(|it| it.withheld).unwrap_or_default();
        piece.kept = piece.call_end.map(|_| self.keep_for_a_while(keeper.clone()));
        Ok(Some((piece, Some(keeper))))
    }

    /// The kernel cuts a call where its buffer's pages end, which may be within a block. A damaged
    /// block can only be replaced whole, so its two parts are written together.
    pub(super) async fn place_piece(
        &self,
        call: &Call,
        write: &Write,
        admitted: &mut Admitted,
        traces: &mut Traces,
    ) -> Outcome<Placed> {
        let (inode, offset, end) = (call.inode, write.offset, write.piece().bytes.end);
        let mut piece = admitted.as_mut().map(|it| &mut it.0);
        let write_part = async |offset, data| {
            let part = Write { offset, data, ..*write };
            Box::pin(self.write_at(inode, WriteAt::Offset(offset), &part)).await
        };
        if let Some(withheld) = piece.as_mut().map(|it| std::mem::take(&mut it.withheld))
            && !withheld.is_empty()
        {
            let rest = &write.data[..write.data.len().min(PAGE_BYTES as usize - withheld.len())];
            write_part(offset - withheld.len() as u64, [&withheld, rest].concat().into()).await?;
        }
        let placed = self.place_write(call, write, piece.is_some(), traces).await;
        let (failure, piece) = match (placed, piece) {
            (Err(failure), Some(piece)) => (failure, piece),
            (placed, _) => return placed,
        };
        let block = end - end % PAGE_BYTES;
        let block_end = (block + PAGE_BYTES).min(self.sizes.size_bounds(inode).floor);
        let will_be_replaced = (offset..end).contains(&block)
            && piece.call_end.is_some_and(|it| it > end && it >= block_end);
        match failure {
            Failure::Filesystem(Error::DamagedData { offset: at, .. })
                if at == block && will_be_replaced =>
            {
                let cut = (block - offset) as usize;
                write_part(offset, write.data.slice(..cut)).await?;
                piece.withheld = Bytes::copy_from_slice(&write.data[cut..]);
                Ok(Placed { offset, may_be_an_append: false })
            }
            failure => Err(failure),
        }
    }

    /// Without it the call is still whole, though it is more often short.
    async fn extent_of(&self, call: &Call, write: &Write) -> Option<Range<u64>> {
        let (callers, length) = (&self.gateway.callers, write.data.len() as u64);
        if length < FULL_PIECE_BYTES && callers.writers.shows_extents(call.thread()) == Some(false)
        {
            return None;
        }
        let extent = callers.extent_behind(call, write.piece()).await.ok()?;
        callers.writers.note_look(call.thread(), extent.is_some());
        // Another thread may have moved or replaced the descriptor.
        extent.filter(|whole| whole.start <= write.offset && write.offset + length <= whole.end)
    }

    pub(super) fn keep_for_a_while(&self, keeper: Keeper) -> Kept {
        let kept = Kept::new(Some(keeper).into());
        let lapsing = Rc::downgrade(&kept);
        self.cx.parked.spawn(async move {
            sleep(LONGEST_KEEPING).await;
            lapsing.upgrade().inspect(|kept| drop(kept.take()));
        });
        kept
    }

    pub(super) fn note_piece(&self, call: &Call, write: &Write, admitted: Admitted) {
        let piece = admitted.map(|it| it.0).filter(|it| it.may_go_on(write.data.len()));
        self.files.handles.borrow_mut().replace_long_write(call.inode, piece);
    }
}
