//! Which opens count as a file's access.

use std::rc::Rc;
use std::time::Duration;

use glockworks_fs::interface::{DueOpen, Operations};
use glockworks_runtime::{now, spawn};

use crate::callers::call::Call;
use crate::handles::table::Access;
use crate::session::Session;

/// The kernel does not tell us of a remount, so the mount table is read again after this long.
const OPTIONS_LIFE: Duration = Duration::from_secs(1);

impl<F: Operations> Session<F> {
    /// For an open that may be its file's first in a day.
    pub(super) fn note_access(self: &Rc<Self>, call: &Call, flags: u32, open: DueOpen) {
        if Access::of(flags) == Access::Write
            || flags & libc::O_NOATIME as u32 != 0
            || call.machine.is_our_thread(call.thread())
        {
            return;
        }
        let inode = call.inode;
        match self.records_opens.get().filter(|(_, asked)| asked.elapsed() < OPTIONS_LIFE) {
            Some((true, _)) => self.cx.filesystem.record_open(inode, open),
            Some((false, _)) => {}
            None => {
                let answer = call.machine.start(async |worker| worker.records_opens().await);
                let session = Rc::downgrade(self);
                spawn(async move {
                    let (records, Some(session)) = (answer.await, session.upgrade()) else {
                        return;
                    };
                    session.records_opens.set(Some((records, now())));
                    if records {
                        session.cx.filesystem.record_open(inode, open);
                    }
                });
            }
        }
    }
}
