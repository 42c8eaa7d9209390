//! Finding the writes that ask to append with `RWF_APPEND`.
//!
//! The kernel does not pass that flag on. It sends an ordinary write at its own idea of the file's
//! end, which would overwrite whatever other nodes have added. Only `/proc` shows the flag, and that
//! is too slow for every write. But the flag matters only if the write is where the kernel may have
//! believed the file to end, and the file does not end there.

use std::ops::RangeInclusive;

use glockworks_fs::interface::{Deadline, InodeId, Operations, WriteAt};
use glockworks_runtime::now;
use nix::errno::Errno;

use super::Session;
use super::call::Call;
use super::deadlines::in_time;
use crate::cache::{Watch, system_call_of};
use crate::machine::Worker;

/// The text has the call's number and then its arguments, of which the flags are the sixth.
fn asks_to_append(text: &[u8]) -> Option<bool> {
    let mut fields = std::str::from_utf8(text).ok()?.split_ascii_whitespace();
    let number: libc::c_long = fields.next()?.parse().ok()?;
    let flags = u64::from_str_radix(fields.nth(5)?.strip_prefix("0x")?, 16).ok()?;
    Some(number == libc::SYS_pwritev2 && flags & libc::RWF_APPEND as u64 != 0)
}

impl<F: Operations> Session<F> {
    /// Where to try a write at `offset` through a handle that does not append.
    pub(super) fn first_guess(&self, call: &Call, offset: u64) -> WriteAt {
        // A `stat` may have raised the kernel's size since the writer read it.
        if call.caller().can_be_watched()
            && self.sizes_since_last_write(call.inode).contains(&offset)
        {
            WriteAt::ExpectedEnd(offset)
        } else {
            WriteAt::Offset(offset)
        }
    }

    /// Where such a write belongs, when the file may not end at `offset`.
    pub(super) async fn ask_caller(&self, call: &Call, offset: u64) -> Result<WriteAt, Errno> {
        let mut watch = Watch::new(call.caller(), now());
        let look = async move |worker: &dyn Worker| {
            // A writer that has lost its processor on the way to sleep shows nothing yet.
            watch.wait(worker, |watch| watch.answered.elapsed() >= Deadline::LIMIT).await;
            system_call_of(worker, watch.caller.thread).await
        };
        let text = in_time(self.cache.machine.start(look)).await?;
        let appends = text.and_then(|text| asks_to_append(&text)).unwrap_or(false);
        Ok(if appends { WriteAt::End } else { WriteAt::Offset(offset) })
    }

    /// Call before a write that reaches `end`, or a first open, is answered. An append has the
    /// kernel's lock on the file to itself, so the next one reads the size after that has landed.
    pub(super) fn note_kernels_size(&self, inode: InodeId, end: u64) {
        let known = *self.sizes_since_last_write(inode).start();
        let size = known.max(end).max(self.cache.size_bounds(inode).floor);
        self.handles.borrow_mut().note_write(inode, size);
    }

    /// The ledger's floor will not do for the least. It does not follow a run of writes, and so would
    /// make every overwrite of them a suspect.
    fn sizes_since_last_write(&self, inode: InodeId) -> RangeInclusive<u64> {
        let ceiling = self.cache.size_bounds(inode).ceiling;
        self.handles.borrow().size_at_last_write(inode).min(ceiling)..=ceiling
    }
}
