//! Direct reads, which the kernel copies straight into the caller's pages.
//!
//! It pins those pages before it sends the request. If they belong to a shared mapping of one of our
//! files, they can leave the page cache meanwhile: by a recall, or because the kernel drops them by
//! itself, as it does for every `mmap`. The data would then go into pages that belong to no file.
//!
//! Pinning a page for writing makes it dirty, so it cannot go without being written back first. A
//! read is therefore safe if no page has been written back since its call can have begun. Otherwise
//! we look for its buffer, and write whatever falls into a mapping to the mapped file ourselves.
//! If it cannot be found, the read is refused unless the retained pages are sure to keep it.

use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;
use glockworks_fs::interface::{InodeId, Operations, PAGE_BYTES, WriteAt};
use glockworks_fuse::abi::TransferIn;
use nix::errno::Errno;

use super::WHOLE_FILE;
use super::file_data::FileData;
use crate::admission::deadlines::in_time;
use crate::callers::call::{Call, Outcome};
use crate::callers::intents::{Direction, Look, Piece, Proof, Region};

/// A ring repeats a read for as long as it gives `EAGAIN`, so after this many it gets another error.
const MOST_REFUSALS: u32 = 2;

/// A handle's last direct read, if that was refused.
#[derive(Clone, Copy)]
pub(super) struct Refusal {
    offset: u64,
    length: u32,
    in_a_row: u32,
}

impl Refusal {
    /// Refusing a later request of a ring's read makes that read short. The ring then asks for the rest,
    /// but from the offset at which it began, since FUSE has not moved that.
    fn is_resumed_too_early_by(self, offset: u64, length: u32) -> bool {
        length == self.length && offset < self.offset
    }
}

/// A part of a read that falls into a mapping.
#[derive(PartialEq, Eq)]
struct Part {
    of_the_data: Range<usize>,
    file: InodeId,
    offset: u64,
}

enum Destination {
    Known(Vec<Part>),
    /// The caller has writable mappings of these files.
    Unknown(Vec<InodeId>),
}

/// The mappings are in the order of their addresses.
fn parts_in(mappings: &[Region], buffers: &[Range<u64>]) -> Vec<Part> {
    let (mut parts, mut passed) = (Vec::new(), 0);
    for buffer in buffers {
        let first = mappings.partition_point(|it| it.addresses.end <= buffer.start);
        let touched = mappings[first..].iter().take_while(|it| it.addresses.start < buffer.end);
        for Region { addresses, inode, offset, .. } in touched {
            let (start, end) = (buffer.start.max(addresses.start), buffer.end.min(addresses.end));
            if start < end {
                let place = |address| (passed + (address - buffer.start)) as usize;
                let offset = offset + (start - addresses.start);
                parts.push(Part { of_the_data: place(start)..place(end), file: *inode, offset });
            }
        }
        passed += buffer.end - buffer.start;
    }
    parts
}

async fn find_destination(look: &Look<'_>, device: u64) -> Option<Destination> {
    let mut mappings = look.regions().await?;
    mappings.retain(|region| region.is_shared_and_writable && region.device == device);
    let intents = if mappings.is_empty() { Vec::new() } else { look.intents().await };
    let mut candidates = Vec::new();
    for intent in intents {
        let parts = look.addresses(&intent).await.map(|it| parts_in(&mappings, &it));
        // An entry of a ring's queue may be that of a read which is long over, so no file is written by it.
        candidates.push(parts.filter(|it| it.is_empty() || intent.proof == Proof::Certain));
        candidates.dedup();
        if candidates.len() > 1 {
            break;
        }
    }
    Some(match <[_; 1]>::try_from(candidates) {
        Ok([Some(parts)]) => Destination::Known(parts),
        _ => Destination::Unknown(mappings.iter().map(|region| region.inode).collect()),
    })
}

impl<F: Operations> FileData<F> {
    pub(crate) async fn read(self: &Rc<Self>, call: &mut Call) -> Outcome {
        let TransferIn { handle, offset, length, flags, .. } = call.request.take()?;
        self.files.check_handle(handle).await?;
        let last = self.pages.refused_reads.borrow_mut().remove(&handle);
        if last.is_some_and(|it| it.is_resumed_too_early_by(offset, length)) {
            // The ring reports the bytes that it already has.
            return Err(Errno::EBUSY.into());
        }
        let _room = self.cx.shares.admit_read(call.request.header.user, length).await?;
        self.merge_late_stores(call.inode, offset..offset + u64::from(length)).await?;
        let pages = offset / PAGE_BYTES..(offset + u64::from(length)).div_ceil(PAGE_BYTES);
        let kernel = self.gateway.kernel.get();
        if !kernel.maps_direct_handles {
            in_time(Box::pin(self.sizes.outwait_copy(call.inode))).await?;
            // Such a kernel writes nothing back for a direct read.
            in_time(self.pages.recall_pages(call.inode, pages.clone(), true)).await?;
        }
        in_time(self.pages.backlog.landed(call.inode, &pages)).await?;
        let data = match flags & libc::O_DIRECT as u32 {
            0 => self.cx.filesystem.read_and_keep(call.inode, offset, length).await?,
            _ => Box::pin(self.cx.filesystem.read(call.inode, offset, length)).await?,
        };
        if !data.is_empty() {
            self.gate.admit_read(call.inode, offset + data.len() as u64).await?;
        }
        let began = self.files.handles.borrow().earliest_start(handle, call.thread());
        let mut outcome = Ok(true);
        // A page can go before we have seen its copy.
        let may_have_lost_a_page = self.files.handles.borrow().has_written_back_since(began)
            || kernel.writes_from_copies && self.pages.at_risk.expects_stores();
        if may_have_lost_a_page && !data.is_empty() {
            outcome = Box::pin(self.write_to_mappings(call, (offset, &data), began)).await;
        }
        // The reply must follow in the same poll, so that no page can be written back in between.
        self.files.handles.borrow_mut().note_read(handle, call.thread());
        if !outcome? {
            let (in_a_row, error) = match last.map_or(0, |it| it.in_a_row) {
                MOST_REFUSALS => (0, Errno::EBUSY),
                earlier => (earlier + 1, Errno::EAGAIN),
            };
            let refusal = Refusal { offset, length, in_a_row };
            self.pages.refused_reads.borrow_mut().insert(handle, refusal);
            return Err(error.into());
        }
        call.reply(&*data)
    }

    /// Call when the supervisor has taken over.
    pub fn note_cover(&self) {
        self.files.handles.borrow_mut().note_unseen_write_backs();
    }

    /// Each write recalls the pinned pages, so the kernel's own copy then changes nothing.
    /// False if the read must be refused, since its destination is unknown and may have gone.
    async fn write_to_mappings(
        &self,
        call: &Call,
        (offset, data): (u64, &Bytes),
        began: u64,
    ) -> Outcome<bool> {
        let bytes = offset..offset + data.len() as u64;
        let piece = Piece { direction: Direction::Read, bytes };
        let arguments = call.arguments(piece.direction).await?;
        let device = self.gateway.device.get();
        let find = async move |look: &Look| find_destination(look, device).await;
        match self
            .gateway
            .callers
            .look_into(call, arguments, piece, find)
            .await?
            .ok_or(Errno::EIO)?
        {
            Destination::Known(parts) => {
                for Part { of_the_data, file, offset } in parts {
                    let bytes = offset..offset + of_the_data.len() as u64;
                    let (at, data) = (WriteAt::Within(offset), data.slice(of_the_data));
                    self.cx.filesystem.write(file, at, data, false).await?;
                    self.pages.retained.borrow_mut().excuse(file, &bytes);
                    self.metadata.names.attributes_changed(file);
                    self.files.durability.borrow_mut().risks.note_author(file, call.thread());
                }
            }
            Destination::Unknown(files) => {
                return Ok(files.into_iter().all(|file| self.keeps_stores(file, began)));
            }
        }
        Ok(true)
    }

    /// Whether a store that is made now, to any page that was pinned after `began`, is kept and seen at
    /// once. A page that the kernel has dropped by itself is merged by whoever next uses it.
    fn keeps_stores(&self, file: InodeId, began: u64) -> bool {
        let (handles, retained) = (self.files.handles.borrow(), self.pages.retained.borrow());
        !handles.was_written_back_since(file, began)
            || !self.gateway.kernel.get().writes_from_copies
                && !handles.has_unretained_since(file, began)
                && retained.is_undisturbed(file)
                && retained
                    .frames_among(file, &WHOLE_FILE)
                    .all(|it| self.pages.is_writable(file, it.page))
    }
}
