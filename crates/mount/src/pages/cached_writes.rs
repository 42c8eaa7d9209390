//! Writes through the page cache, on a kernel that cannot map a handle which bypasses it.
//!
//! Such a write is copied into the kernel's pages before we hear of it, under no lock of ours. A page that it
//! fills becomes valid. One that it fills in part is changed in place if it was cached, and otherwise stays
//! locked until we answer. A recall must drop the first kind and go round the second, and cannot tell them apart.
//!
//! But the write gives the same [notice](super::truncates) as a truncate, and then makes a change of nothing.
//! We keep that notice until the write is answered. The file then has no pages, so only the second kind is left.
//!
//! The kernel cuts such a write in two at the end of its first page, which would tear an append. So those are refused.

use std::cell::RefCell;
use std::ops::RangeInclusive;
use std::rc::Rc;
use std::time::Duration;

use glockworks_fs::interface::InodeId;
use glockworks_runtime::{spawn, timeout};
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;

use super::sizes::Ends;
use super::truncates::Notice;
use crate::fuse::abi::{InHeader, opcode};
use crate::fuse::request::Request;

/// A writer that takes longer may be waiting for one of the fills that its notice holds back.
const LONGEST_COPY: Duration = Duration::from_millis(200);

/// The writes that the kernel is copying into its pages.
#[derive(Default)]
pub struct CachedWrites(Rc<RefCell<FxHashMap<InodeId, Expected>>>);

struct Expected {
    notice: Notice,
    /// The sizes at which it may append. The change of nothing makes everybody else forget them.
    ends: Vec<RangeInclusive<u64>>,
    _ends_the_timer: oneshot::Sender<()>,
}

impl CachedWrites {
    /// Call for every request, with the notice that it has ended. Returns the one that its handler needs.
    pub fn follow(
        &self,
        request: &Request,
        inode: InodeId,
        ended: Option<Notice>,
        ends: &mut Ends,
    ) -> Option<Notice> {
        let InHeader { opcode, thread, .. } = request.header;
        // It is copying from a mapping of this very file, or has moved on.
        let faults = request.pages_to_fill().is_some()
            && self.0.borrow().get(&inode).is_some_and(|it| it.notice.thread == thread);
        if (faults || request.holds_the_inodes_lock())
            && let Some(write) = self.0.borrow_mut().remove(&inode)
            && (opcode, thread) == (opcode::WRITE, write.notice.thread)
        {
            write.ends.into_iter().for_each(|end| ends.add(inode, end));
            return Some(write.notice);
        }
        if opcode == opcode::SETATTR && request.peek() == Ok(0_u32) {
            self.expect(inode, ended?, ends);
            return None;
        }
        ended.filter(|_| request.is_truncate())
    }

    pub fn expect(&self, inode: InodeId, notice: Notice, ends: &Ends) {
        let (writes, (sender, ended)) = (Rc::clone(&self.0), oneshot::channel());
        let expected = Expected { notice, ends: ends.all_of(inode), _ends_the_timer: sender };
        writes.borrow_mut().insert(inode, expected);
        spawn(async move {
            if timeout(LONGEST_COPY, ended).await.is_err() {
                writes.borrow_mut().remove(&inode);
            }
        });
    }
}
