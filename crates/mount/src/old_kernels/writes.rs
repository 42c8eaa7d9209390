//! Writes through the page cache, on a kernel that cannot map a handle which bypasses it.
//!
//! Such a write is copied into the kernel's pages before we hear of it, under no lock of ours. A page that it
//! fills becomes valid, and must be recalled. One that it fills in part is changed in place if it was cached.
//! Otherwise that stays invalid, and locked until we answer, so recalls must go round it as if it were being read.
//!
//! The kernel ends a request at such a page, which would tear an append. So those are refused.

use std::cell::RefCell;
use std::ops::{Range, RangeInclusive};
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use glockworks_fs::interface::{InodeId, Operations, PAGE_BYTES, UpperCache};
use glockworks_runtime::timeout;
use nix::errno::Errno;
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;

use crate::admission::deadlines::in_time;
use crate::barriers::own_calls::Purpose;
use crate::cache::KernelCache;
use crate::callers::intents::{Direction, Piece};
use crate::callers::watches::Caller;
use crate::fuse::abi::{TransferIn, opcode};
use crate::fuse::call::{Call, Outcome};
use crate::machine::OwnFile;
use crate::pages::recalls::UnansweredRead;
use crate::session::Session;

const LOOK_INTERVAL: Duration = Duration::from_millis(1);
/// A change of the size can spoil a look at the page, and a recall then waits for the writer.
const USUAL_RECALL: Duration = Duration::from_millis(50);

/// A write has the kernel's lock on its file, so each file has one at most.
#[derive(Default)]
pub struct CachedWrites {
    /// A write chooses its offset, and then makes a change of nothing. These are the sizes at which it
    /// may append, which that change makes everybody else forget.
    ends: RefCell<FxHashMap<InodeId, Vec<RangeInclusive<u64>>>>,
    /// The page that the writer may have locked, until a read of it shows that it has not.
    last_pages: RefCell<FxHashMap<InodeId, (u64, Option<UnansweredRead>)>>,
}

impl CachedWrites {
    /// Call for every request, before it is served.
    pub fn follow(&self, cache: &KernelCache, Call { request, inode, .. }: &Call) {
        if let Some(read) = request.pages_to_fill() {
            let mut last_pages = self.last_pages.borrow_mut();
            if last_pages.get(inode).is_some_and(|(page, _)| read.contains(page)) {
                last_pages.remove(inode);
            }
        } else if request.header.opcode == opcode::RELEASE {
            self.ends.borrow_mut().retain(|&inode, _| !cache.ends().all_of(inode).is_empty());
        } else if request.header.opcode == opcode::SETATTR && request.peek() == Ok(0_u32) {
            let ends = cache.ends().all_of(*inode);
            self.ends.borrow_mut().extend((!ends.is_empty()).then_some((*inode, ends)));
        }
    }

    /// Has recalls go round the page, unless the kernel may have a valid copy of it.
    async fn go_round(&self, cache: &KernelCache, inode: InodeId, page: u64) -> Result<(), Errno> {
        if cache.is_being_read(inode, page) {
            return Ok(());
        }
        self.last_pages.borrow_mut().insert(inode, (page, None));
        // The write's notice has emptied the cache, so this takes a fill that has come since.
        while cache.may_be_dirty(inode, page) {
            if is_locked_and_invalid(cache, inode, page..page + 1).await? {
                cache.await_copies(inode, page..page + 1).await;
                break;
            }
            if timeout(USUAL_RECALL, cache.recall_pages(inode, page..page + 1, false)).await.is_ok()
            {
                return Ok(());
            }
        }
        if let Some((_, read)) = self.last_pages.borrow_mut().get_mut(&inode) {
            *read = Some(cache.read_arrived(inode, page..page + 1));
        }
        Ok(())
    }
}

/// A read of our own waits only for such a page. Past the kernel's size nobody reads or stores, so
/// there a notification takes its place.
async fn is_locked_and_invalid(
    cache: &KernelCache,
    inode: InodeId,
    page: Range<u64>,
) -> Result<bool, Errno> {
    // A page that we have filled may become valid only when its reader runs.
    let readers = cache.readers.borrow().threads_of(inode);
    join_all(
        readers
            .into_iter()
            .map(|thread| cache.next_run(Caller { thread, inode, may_block: false })),
    )
    .await;
    let (own, node) = (cache.own_calls.clone(), cache.node_of(inode));
    let (running, runner) = oneshot::channel();
    let mut touched = pin!(cache.machine.start(async move |worker| {
        let touch = async |file: &dyn OwnFile| {
            let _nobody_waits = running.send(worker.thread());
            if file.cached_size().await? > page.start * PAGE_BYTES {
                return file.touch_pages(page).await;
            }
            Ok(worker.invalidate_pages(node, page).await?)
        };
        own.make(worker, (inode, node), (Purpose::Probe, libc::O_RDONLY | libc::O_NONBLOCK), touch)
            .await
    }));
    let thread = runner.await.or(Err(Errno::EIO))?;
    loop {
        match timeout(LOOK_INTERVAL, &mut touched).await {
            Ok(outcome) => return outcome.map(|()| false).or(Err(Errno::EIO)),
            Err(_) if cache.is_blocked_on_a_page(thread).await => return Ok(true),
            Err(_) => {}
        }
    }
}

impl<F: Operations> Session<F> {
    pub(crate) async fn write_through_cache(self: &Rc<Self>, call: &mut Call) -> Outcome {
        let (cache, writes, inode) = (&*self.cache, &self.cached_writes, call.inode);
        let TransferIn { offset, length, flags, .. } = call.request.peek()?;
        let old_ends = writes.ends.borrow_mut().remove(&inode);
        old_ends.into_iter().flatten().for_each(|end| cache.ends().add(inode, end));
        let end = offset + u64::from(length);
        let whole = offset.div_ceil(PAGE_BYTES)..end / PAGE_BYTES;
        let ends_a_page = end % PAGE_BYTES == 0;
        cache.note_unfilled_pages(inode, whole.clone());
        scopeguard::defer!(drop(writes.last_pages.borrow_mut().remove(&inode)));
        if whole.is_empty() || !ends_a_page {
            in_time(writes.go_round(cache, inode, (end - 1) / PAGE_BYTES)).await??;
        }
        let pages = offset / PAGE_BYTES..end.div_ceil(PAGE_BYTES);
        in_time(cache.recall_pages(inode, pages, false)).await?;

        let may_tear = (ends_a_page || !whole.is_empty()) && cache.ends().contains(inode, offset);
        let direction = Direction::Write { handle_appends: false };
        let piece = Piece { direction, bytes: offset..end };
        if flags & libc::O_APPEND as u32 != 0
            || may_tear
                && self
                    .cache
                    .callers
                    .intents_behind(call, piece)
                    .await?
                    .iter()
                    .any(|it| it.appends(direction))
        {
            return Err(Errno::EOPNOTSUPP.into());
        }
        self.write(call).await
    }
}
