//! Serving a [write through the page cache](crate::pages::cached_writes).

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use glockworks_fs::interface::{InodeId, Operations, PAGE_BYTES, UpperCache};
use glockworks_runtime::timeout;
use nix::errno::Errno;

use crate::admission::deadlines::in_time;
use crate::cache::KernelCache;
use crate::callers::intents::{Direction, Piece};
use crate::fuse::abi::{self, TransferIn};
use crate::fuse::call::{Call, Outcome};
use crate::pages::truncates::Notice;
use crate::session::Session;

/// For a write that has lost its notice. Other nodes may be waiting meanwhile.
const RECALL_PATIENCE: Duration = Duration::from_secs(1);
const MOST_PAGES: u64 = abi::LARGEST_WRITE_BYTES as u64 / PAGE_BYTES;

impl<F: Operations> Session<F> {
    pub(crate) async fn write_through_cache(
        self: &Rc<Self>,
        call: &mut Call,
        notice: Option<Notice>,
    ) -> Outcome {
        let (cache, inode) = (&*self.cache, call.inode);
        let TransferIn { offset, length, flags, .. } = call.request.peek()?;
        let end = offset + u64::from(length);
        let whole = offset.div_ceil(PAGE_BYTES)..end / PAGE_BYTES;
        let last = (end - 1) / PAGE_BYTES..end.div_ceil(PAGE_BYTES);
        let notice = match notice {
            Some(notice) => notice,
            None => give_late_notice(cache, inode, call.thread(), last.clone()).await?,
        };
        // To a recall it is as if the page were being read.
        let _locked = (!whole.contains(&last.start)).then(|| cache.read_arrived(inode, last));
        if !whole.is_empty() {
            cache.read_arrived(inode, whole.clone()).hand_out(false, 0);
        }
        in_time(cache.recall_pages(inode, offset / PAGE_BYTES..whole.end, false)).await?;

        let is_a_head = whole.is_empty() && end % PAGE_BYTES == 0;
        let is_risky = (is_a_head || !whole.is_empty()) && cache.ends().contains(inode, offset);
        let direction = Direction::Write { handle_appends: false };
        let piece = Piece { direction, bytes: offset..end };
        if flags & libc::O_APPEND as u32 != 0
            || is_risky
                && self.intents_behind(call, piece).await?.iter().any(|it| it.appends(direction))
        {
            return Err(Errno::EOPNOTSUPP.into());
        }
        self.write(call).await?;
        if is_a_head || length as usize == abi::LARGEST_WRITE_BYTES {
            cache.truncates.writes.expect(inode, notice, &cache.ends());
        }
        Ok(())
    }
}

/// The last page may have been cached or not. If its recall does not end, the writer may have it locked.
async fn give_late_notice(
    cache: &KernelCache,
    inode: InodeId,
    thread: u32,
    last: Range<u64>,
) -> Outcome<Notice> {
    let take_back = async {
        let notice = cache.hold_fills_back(inode, thread).await;
        cache.recall_pages(inode, last.clone(), false).await;
        cache.recall_pages(inode, last.start.saturating_sub(MOST_PAGES)..last.start, false).await;
        notice
    };
    Ok(timeout(RECALL_PATIENCE, take_back).await.or(Err(Errno::EAGAIN))?)
}
