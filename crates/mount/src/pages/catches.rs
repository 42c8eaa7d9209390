//! The frames of writable pages, on a kernel that writes back from [copies](super::copies).
//!
//! There a page can be dropped before we hear of its writeback, which is then too late to retain it. So a
//! thread of ours waits for each writable fill, ahead of all programs, and *catches* its frames. Programs that
//! wait for the same fill are detained until it has them. Only so many are
//! kept, and older pages are recalled. If a page that was not caught has gone, its file's next sync fails.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{LocalBoxFuture, Shared, join, join_all};
use glockworks_fs::interface::{InodeId, PAGE_BYTES};
use glockworks_machine::{Frame, Lane, OwnFile};
use glockworks_runtime::{spawn, timeout};
use tokio::sync::oneshot;

use super::cache::PageCache;
use super::recalls::{MINIMUM_HOLD, Which};
use super::retained::FrameId;
use crate::barriers::own_calls::Purpose;
use crate::callers::detentions::Detained;
use crate::callers::watches::Sleeper;

/// The kernel cannot reclaim them, and every 16 take a descriptor.
const MOST_PAGES: u64 = 1 << 15;
/// A look for a page that was copied and has gone waits for the very answer that it holds up.
pub const LONGEST_LOOK: Duration = Duration::from_millis(250);

type Caught = LocalBoxFuture<'static, Option<Rc<dyn Frame>>>;

/// Where each page's frame is to be sent.
type Places = BTreeMap<u64, oneshot::Sender<Box<dyn Frame>>>;

struct Catch {
    /// That of its fill.
    number: u64,
    frame: Shared<Caught>,
    /// Ends when a thread that was detained for the catch has had its chance to use the page.
    hold: Option<Shared<LocalBoxFuture<'static, ()>>>,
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
        let frame = self.latest.get(&(inode, page)).map(|catch| catch.frame.clone());
        async { frame?.await }
    }

    /// Whether a catch of the page was tried.
    pub fn has(&self, id: FrameId) -> bool {
        self.latest.contains_key(&(id.inode, id.page))
    }

    /// For a recall, which must not win the race for pages that have just been filled.
    pub fn outwait(&self, inode: InodeId, pages: &Range<u64>) -> impl Future<Output = ()> + use<> {
        let catches = self.latest.range((inode, pages.start)..(inode, pages.end));
        let holds = catches.filter_map(|(_, catch)| catch.hold.clone());
        let holds =
            join_all(Vec::from_iter(holds.filter(|it| it.clone().now_or_never().is_none())));
        join(self.outwait_frames(inode, pages), holds).map(drop)
    }

    fn outwait_frames(
        &self,
        inode: InodeId,
        pages: &Range<u64>,
    ) -> impl Future<Output = ()> + use<> {
        let catches = self.latest.range((inode, pages.start)..(inode, pages.end));
        let catches = catches.map(|(_, catch)| catch.frame.clone());
        let catches = Vec::from_iter(catches.filter(|it| it.clone().now_or_never().is_none()));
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

    fn add(&mut self, inode: InodeId, pages: Range<u64>, number: u64) -> Places {
        self.pages_in_fills += pages.end - pages.start;
        self.fills.push_back((inode, pages.clone(), number));
        let expect = |page| {
            let (place, frame) = oneshot::channel::<Box<dyn Frame>>();
            let frame = frame.map(|it| it.ok().map(Rc::from)).boxed_local().shared();
            self.latest.insert((inode, page), Catch { number, frame, hold: None });
            (page, place)
        };
        pages.map(expect).collect()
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
/// Each frame is sent at once, since a look for a page that has gone can wait for another's writeback.
async fn catch(file: &dyn OwnFile, pages: &Range<u64>, mut places: Places) -> io::Result<()> {
    let mut send = async |pages: Range<u64>| {
        let frames = file.frames(pages.clone()).await?;
        let count = frames.len() as u64;
        for (page, frame) in pages.zip(frames) {
            let _filled_again = places.remove(&page).map(|place| place.send(frame));
        }
        io::Result::Ok(count)
    };
    let last = pages.end - 1;
    send(last..pages.end).await?;
    let missing = pages.start + send(pages.start..last).await?;
    for page in (missing + 1..last).rev() {
        if send(page..page + 1).await? == 0 {
            break;
        }
    }
    Ok(())
}

impl PageCache {
    /// Call before a file is extended in a way that leaves its last page cached, whose frame would be too short.
    pub(super) async fn recall_short_catch(&self, inode: InodeId, size: u64) {
        if self.gateway.kernel.get().writes_from_copies {
            self.take_back_pages(inode, size / PAGE_BYTES..u64::MAX, Which::Writable).await;
        }
    }

    /// For an unanswered fill. Ends when a thread is about to wait for its pages, or has failed.
    pub(super) async fn begin_catch(&self, inode: InodeId, pages: Range<u64>) {
        let (is_ready, readiness) = oneshot::channel::<()>();
        let places =
            self.retained.borrow_mut().catches.add(inode, pages.clone(), self.gateway.number());
        let cache = self.shared();
        spawn(async move {
            let work = async move |file: &dyn OwnFile| {
                let precedence = file.go_first();
                drop(is_ready);
                catch(file, &pages, places).await?;
                drop(precedence);
                file.drop_refused_pages(pages.end).await
            };
            let _a_miss_shows_at_the_writeback =
                cache.gateway.through_own_handle(inode, (Purpose::Probe, Lane::Call), work).await;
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

    /// Call just before a fill is answered. The threads that wait for it in a fault are woken with ours, and
    /// could be quicker, so they are detained until the frames are caught.
    pub(super) async fn give_catch_a_start(&self, inode: InodeId, pages: &Range<u64>) {
        let (machine, (release, released)) = (Rc::clone(&self.gateway.machine), oneshot::channel());
        let hold = async move {
            if let Some(sleeper) =
                released.await.ok().flatten().filter(Sleeper::is_worth_waiting_for)
            {
                machine
                    .start_in(Lane::Recall, async move |worker| {
                        sleeper.let_wake(worker, MINIMUM_HOLD).await
                    })
                    .await;
            }
        };
        let (hold, keys) = (hold.boxed_local().shared(), (inode, pages.start)..(inode, pages.end));
        for (_, catch) in self.retained.borrow_mut().catches.latest.range_mut(keys) {
            catch.hold = Some(hold.clone());
        }
        let (users, mut detained) = (self.retained.borrow().users(inode), Detained::default());
        let detain = async {
            let faulting = self.gateway.callers.those_in_a_fault(users).await;
            self.gateway.callers.detain(&faulting, &mut detained).await;
            faulting.first().copied()
        };
        let Ok(Some(latest)) = timeout(LONGEST_LOOK, detain).await else { return };
        let caught = self.retained.borrow().catches.outwait_frames(inode, pages);
        let machine = Rc::clone(&self.gateway.machine);
        spawn(async move {
            caught.await;
            let _filled_again = release.send(Sleeper::new(&*machine, latest));
            drop(detained);
        });
    }
}
