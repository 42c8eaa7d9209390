//! The frames of writable pages, on a kernel that writes back from [copies](super::copies).
//!
//! There a page can be dropped before we hear of its writeback, which is then too late to retain it. So a
//! thread of ours waits for each writable fill, ahead of all programs, and *catches* its frames. Only so many are
//! kept, and older pages are recalled. If a page that was not caught has gone, its file's next sync fails.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{Shared, join_all};
use glockworks_fs::interface::{InodeId, PAGE_BYTES};
use glockworks_runtime::{spawn, timeout};
use tokio::sync::oneshot;

use super::cache::PageCache;
use super::recalls::Which;
use super::retained::FrameId;
use crate::barriers::own_calls::Purpose;
use crate::machine::{Frame, Lane, OwnFile};

/// The kernel cannot reclaim them, and every 16 take a descriptor.
const MOST_PAGES: u64 = 1 << 15;
/// A look for a page that was copied and has gone waits for the very answer that it holds up.
pub const LONGEST_LOOK: Duration = Duration::from_millis(250);

/// By their pages.
type Frames = Rc<BTreeMap<u64, Rc<dyn Frame>>>;

/// Of one fill.
#[derive(Clone)]
struct Catch {
    number: u64,
    frames: Shared<oneshot::Receiver<Frames>>,
}

#[derive(Default)]
pub struct Catches {
    latest: BTreeMap<(InodeId, u64), Catch>,
    /// With their numbers, and the oldest first. Some have been dropped since.
    fills: VecDeque<(InodeId, Range<u64>, u64)>,
    pages_in_fills: u64,
}

impl Catches {
    /// The frame that the page has now, if that was caught.
    pub fn frame_of(
        &self,
        inode: InodeId,
        page: u64,
    ) -> impl Future<Output = Option<Rc<dyn Frame>>> + use<> {
        let catch = self.latest.get(&(inode, page)).cloned();
        async move { catch?.frames.await.ok()?.get(&page).cloned() }
    }

    /// Whether a catch of the page was tried.
    pub fn has(&self, id: FrameId) -> bool {
        self.latest.contains_key(&(id.inode, id.page))
    }

    /// For a recall, which must not win the race for pages that have just been filled.
    pub fn outwait(&self, inode: InodeId, pages: &Range<u64>) -> impl Future<Output = ()> + use<> {
        let catches = self.latest.range((inode, pages.start)..(inode, pages.end));
        let mut catches = Vec::from_iter(catches.map(|(_, catch)| catch.frames.clone()));
        catches.dedup_by(|one, other| one.ptr_eq(other));
        async {
            if !catches.is_empty() {
                let _a_page_has_gone_already = timeout(LONGEST_LOOK, join_all(catches)).await;
            }
        }
    }

    /// Spares the catches that came after the one numbered `last`.
    pub fn let_go(&mut self, inode: InodeId, pages: &Range<u64>, last: u64) {
        let keys = (inode, pages.start)..(inode, pages.end);
        self.latest.extract_if(keys, |_, catch| catch.number <= last).for_each(drop);
    }

    fn add(&mut self, inode: InodeId, pages: Range<u64>, catch: &Catch) {
        self.latest.extend(pages.clone().map(|page| ((inode, page), catch.clone())));
        self.pages_in_fills += pages.end - pages.start;
        self.fills.push_back((inode, pages, catch.number));
    }

    fn take_surplus(&mut self) -> Option<(InodeId, Range<u64>, u64)> {
        loop {
            let (inode, pages, number) =
                self.fills.pop_front_if(|_| self.pages_in_fills > MOST_PAGES)?;
            self.pages_in_fills -= pages.end - pages.start;
            let mut catches = self.latest.range((inode, pages.start)..(inode, pages.end));
            if catches.any(|(_, catch)| catch.number == number) {
                return Some((inode, pages, number));
            }
        }
    }
}

/// An `mmap` or a notification may be waiting to drop the pages. It waits for the first of its own, and is
/// woken in place of any who wait behind it. So this waits for the last, and makes do with both ends.
async fn frames_among(
    file: &dyn OwnFile,
    pages: &Range<u64>,
) -> io::Result<Vec<(u64, Box<dyn Frame>)>> {
    let last = pages.end - 1;
    let mut frames = Vec::from_iter((last..).zip(file.frames(last..pages.end).await?));
    let first = file.frames(pages.start..last).await?;
    let rest = pages.start + first.len() as u64 + 1..last;
    frames.extend(pages.clone().zip(first));
    for page in rest.rev() {
        let Some(frame) = file.frames(page..page + 1).await?.pop() else { break };
        frames.push((page, frame));
    }
    Ok(frames)
}

impl PageCache {
    /// Call before a file is extended in a way that leaves its last page cached, whose frame would be too short.
    pub(super) async fn recall_short_catch(&self, inode: InodeId, size: u64) {
        if self.kernel.get().writes_from_copies {
            self.take_back_pages(inode, size / PAGE_BYTES..u64::MAX, Which::Writable).await;
        }
    }

    /// For an unanswered fill. Ends when a thread is about to wait for its pages, or has failed.
    pub(super) async fn begin_catch(&self, inode: InodeId, pages: Range<u64>) {
        let ((is_ready, readiness), (found, finding)) = (oneshot::channel(), oneshot::channel());
        let (caught, frames) = oneshot::channel();
        let catch = Catch { number: self.number(), frames: frames.shared() };
        self.retained.borrow_mut().catches.add(inode, pages.clone(), &catch);
        let cache = self.shared();
        spawn(async move {
            let work = async move |file: &dyn OwnFile| {
                let precedence = file.go_first();
                let _nobody_waits =
                    (is_ready.send(()), found.send(frames_among(file, &pages).await?));
                drop(precedence);
                file.drop_refused_pages(pages.end).await
            };
            let job = cache.through_own_handle(inode, (Purpose::Probe, Lane::Call), work);
            let share = |frames: Vec<(u64, Box<dyn Frame>)>| {
                caught
                    .send(Rc::new(frames.into_iter().map(|(page, it)| (page, it.into())).collect()))
            };
            let _a_miss_shows_at_the_writeback =
                futures::join!(job, finding.map(|it| it.map(share)));
        });
        let take_surplus = || self.retained.borrow_mut().catches.take_surplus();
        while let Some((inode, pages, number)) = take_surplus() {
            let (cache, recall) =
                (self.shared(), self.take_back_pages(inode, pages.clone(), Which::Writable));
            spawn(async move {
                recall.await;
                cache.retained.borrow_mut().catches.let_go(inode, &pages, number);
            });
        }
        let _or_it_has_failed = readiness.await;
    }
}
