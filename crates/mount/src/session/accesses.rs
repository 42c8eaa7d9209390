//! Which opens count as a file's access.
//!
//! A purge goes by them, so only the program that opens can opt out. A mount's options cannot: the
//! file belongs to the whole farm.

use glockworks_fs::interface::{DueOpen, Operations};

use crate::callers::call::Call;
use crate::handles::table::Access;
use crate::session::Session;

impl<F: Operations> Session<F> {
    /// For an open that may be its file's first in a day, before it is answered.
    pub(super) async fn note_access(&self, call: &Call, flags: u32, open: DueOpen) {
        if Access::of(flags) == Access::Write
            || self.cx.filesystem.is_snapshot()
            || call.machine.is_our_thread(call.thread())
        {
            return;
        }
        // An overlay adds this flag to every open of a file beneath it.
        if flags & libc::O_NOATIME as u32 == 0 || call.may_open_for_another_mount().await {
            self.cx.filesystem.record_open(call.inode, open);
        }
    }
}
