//! Sizes that the kernel installs however old they are.
//!
//! It drops the size in the reply to a `stat` or a lookup if it has heard anything newer. But it
//! takes that of a change of attributes, a link or an `O_TRUNC` whenever the caller next runs, and
//! throws away all pages beyond it, dirty or not. By then another node may have grown the file. So
//! until the caller has run, the kernel is shown no other size, and nobody can touch those pages.

use std::time::Duration;

use glockworks_fs::interface::InodeId;
use glockworks_runtime::{now, sleep};

use super::KernelCache;
use super::callers::{Caller, Watch, waits_for_a_page};
use crate::machine::Worker;

const LOOK_INTERVAL: Duration = Duration::from_millis(1);

/// The latest for a file. The kernel lets one such call at a time have it, apart from opens.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Imposed {
    thread: u32,
    size: u64,
}

impl KernelCache {
    /// Call in the same poll as such a reply about a regular file, before anything else is given.
    pub fn impose_size(&self, inode: InodeId, size: u64, caller: Caller) {
        self.report_size(inode, size);
        self.existing(inode, |cached| cached.size.note_lowered(size));
        if caller.can_be_watched() {
            let imposed = Imposed { thread: caller.thread, size };
            self.record(inode, now(), |cached| cached.imposed = Some(imposed));
            let caller = Caller { may_block: true, ..caller };
            self.await_receipt_of(caller, |answer| answer.imposes_on = Some(inode));
        }
    }

    /// An `O_TRUNC` empties the file in the kernel a second time, after its notice of a truncate.
    pub fn impose_again(&self, inode: InodeId, caller: Caller) {
        let emptied = Some(Imposed { thread: caller.thread, size: 0 });
        if self.existing(inode, |cached| cached.imposed) == Some(emptied) {
            self.existing(inode, |cached| cached.size.doubt());
            let caller = Caller { may_block: true, ..caller };
            self.await_receipt_of(caller, |answer| answer.imposes_on = Some(inode));
        }
    }

    /// Whether the kernel may yet go back to a size under `size`.
    pub fn may_fall_below(&self, inode: InodeId, size: u64) -> bool {
        self.unseen_size(inode).is_some_and(|imposed| imposed < size)
    }

    /// Whether it may yet go back to any size but `size`.
    pub fn may_revert_from(&self, inode: InodeId, size: u64) -> bool {
        self.unseen_size(inode).is_some_and(|imposed| imposed != size)
    }

    /// Ends when the size that was last imposed can undo no other.
    pub async fn see_imposed_size_in(&self, inode: InodeId) {
        let Some(imposed) = self.unseen(inode) else { return };
        let (thread, began) = (imposed.thread, now());
        let mut watch = Watch::new(Caller { thread, inode, may_block: false }, began);
        while self.unseen(inode) == Some(imposed) {
            // Throwing pages away can make it wait for them.
            let look = async move |worker: &dyn Worker| {
                let has_run = watch.has_run(worker).await
                    && !waits_for_a_page(worker, thread).await
                    && watch.has_run(worker).await;
                (has_run, watch)
            };
            let has_run;
            (has_run, watch) = self.machine.start(look).await;
            if has_run {
                self.note_receipt(thread, began);
                break;
            }
            sleep(LOOK_INTERVAL).await;
        }
        self.existing(inode, |cached| cached.size.doubt());
    }

    pub(super) fn unseen_size(&self, inode: InodeId) -> Option<u64> {
        self.unseen(inode).map(|imposed| imposed.size)
    }

    fn unseen(&self, inode: InodeId) -> Option<Imposed> {
        let imposed = self.existing(inode, |cached| cached.imposed)??;
        self.is_unseen(inode, imposed).then_some(imposed)
    }

    pub(super) fn is_unseen(&self, inode: InodeId, imposed: Imposed) -> bool {
        self.is_awaited(imposed.thread, |answer| answer.imposes_on == Some(inode))
    }
}
