//! Keeping stores out of a punched range until the kernel has wiped it.
//!
//! After the reply to a punch or a zeroing, the kernel *wipes* the range from its cache. It goes to the
//! range's first page and then to its last. Such a page is an *edge* if the range covers only part of it,
//! and that part is zeroed in place. Then it sweeps the range, and drops the whole pages, dirty or not.
//! Faults go on meanwhile, so a store that followed the zeros could be wiped.
//!
//! So the punch takes effect only when the wipe is over, and faults in the range wait for that. But a
//! fault keeps its page locked, and the wipe may come to wait for it. Such a page is *lent* with its
//! old contents. Whatever is stored to it then comes before the punch, and is rightly wiped.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::LocalBoxFuture;
use glockworks_fs::interface::{Error, InodeId, PAGE_BYTES, UpperCache};
use glockworks_runtime::{Instant, now, sleep, spawn, timeout};
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::sync::{Mutex, Notify};

use super::callers::waits_for_a_page;
use super::{Caller, KernelCache, Watch};
use crate::machine::Worker;
use crate::runs::overlap;

/// The pause between two looks at the wipe grows from the first to the second.
const PAUSES: Range<Duration> = Duration::from_micros(100)..Duration::from_millis(4);
/// For the request about a page that is locked to reach us.
const PATIENCE: Duration = Duration::from_millis(50);
/// The sweep ends when it finds no page. Beside more threads than this that fault without a pause, it
/// was never seen to.
const MOST_FAULTERS: usize = 4;

pub type Punches = RefCell<FxHashMap<InodeId, Rc<Punch>>>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Phase {
    /// The file has its old contents, and the wipe is yet to end.
    Deferred,
    /// The wipe has ended, and the file is about to change.
    Wiped,
    /// The wipe has taken too long, and the file is about to change all the same.
    Overdue,
    /// The file has changed before the wipe, and is still held.
    Held,
    /// Other nodes may be writing to the range already.
    Released,
}

/// When dirty pages that were lent must go to the file.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Order {
    /// The wipe is yet to reach them.
    Before,
    After,
    /// The punch may destroy stores that followed it.
    Unknown,
}

/// A wipe that is waiting for a page.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Stop {
    /// It is the first or the last page. Otherwise the wipe is in its sweep.
    is_at_an_end: bool,
    /// How often its thread had been given a processor, which tells one sleep from the next.
    sleep: u64,
}

pub struct Punch {
    inode: InodeId,
    thread: u32,
    /// All that the range touches, and those that lie wholly within it.
    pub pages: Range<u64>,
    whole: Range<u64>,
    bytes: Range<u64>,
    /// A clone is held by each request that keeps the wipe from the last page.
    last_page_requests: Rc<()>,
    /// The sleep of the wipe during which the last page was lent, and then came free.
    slept_through_last_page: Cell<Option<u64>>,
    /// The threads that have faulted on its whole pages.
    faulters: RefCell<FxHashSet<u32>>,
    /// An empty page has been left at the last whole one.
    is_end_marked: Cell<bool>,
    /// A request with a lower number has had its page locked since before the wipe.
    answered: Cell<u64>,
    /// The sweep is sure to drop the whole pages of every read with a lower number.
    doomed: Cell<u64>,
    phase: Cell<Phase>,
    changed: Notify,
    /// While somebody has it, no other read is answered. So a wipe that waits goes on waiting.
    turn: Arc<Mutex<()>>,
}

/// The right to hand out pages with their old contents.
pub struct Loan {
    /// Ends when the next loan may begin.
    aftermath: Option<LocalBoxFuture<'static, ()>>,
}

impl Drop for Loan {
    fn drop(&mut self) {
        self.aftermath.take().into_iter().for_each(spawn);
    }
}

/// `None` unless the thread is asleep in a wipe. Only the names of the kernel's functions show that.
async fn waits_at_an_end(worker: &dyn Worker, thread: u32) -> Option<bool> {
    waits_for_a_page(worker, thread).await.then_some(())?;
    let stack = worker.read_about_thread(thread, "stack").await.ok()?;
    let stack = String::from_utf8_lossy(&stack);
    (stack.contains("fuse_file_fallocate") && stack.contains("truncate_inode_pages_range"))
        .then(|| stack.contains("get_folio") || stack.contains("partial_folio"))
}

/// `None` if the thread is not asleep, or the kernel does not say where.
async fn sleeps_in_a_wipe(worker: &dyn Worker, thread: u32) -> Option<bool> {
    let read = async |file| worker.read_about_thread(thread, file).await.ok();
    let place = read("wchan").await.filter(|place| place != b"0")?;
    let stack = read("stack").await.filter(|stack| !stack.is_empty())?;
    (read("wchan").await? == place).then_some(())?;
    // A later `fallocate` sleeps elsewhere before its request, and may be waiting for a write that we hold.
    let stack = String::from_utf8_lossy(&stack);
    let is_clearing = ["truncate_", "unmap_", "isize"].iter().any(|part| stack.contains(part));
    Some(is_clearing && stack.contains("fuse_file_fallocate"))
}

impl Punch {
    pub fn enter(&self, phase: Phase) {
        self.phase.set(phase);
        self.changed.notify_waiters();
    }

    pub fn has_taken_effect(&self) -> bool {
        matches!(self.phase.get(), Phase::Held | Phase::Released)
    }

    /// The range, once the reply has set the kernel to wiping it.
    pub fn being_wiped(&self) -> Option<Range<u64>> {
        (self.answered.get() != u64::MAX).then(|| self.bytes.clone())
    }

    pub async fn effect(&self) {
        while !self.has_taken_effect() {
            self.changed.notified().await;
        }
    }

    /// Whether the wipe would probably become overdue, and so fail the faults that it waits for.
    pub fn is_crowded(&self) -> bool {
        self.faulters.borrow().len() > MOST_FAULTERS && self.whole.start + 1 < self.whole.end
    }

    /// Ends when no loan is under way.
    pub async fn await_loans(&self) {
        drop(self.turn.lock().await);
    }

    /// Whether `pages` go beyond the whole ones, within the range.
    fn has_edge_among(&self, pages: &Range<u64>) -> bool {
        let ends = [self.pages.start, self.pages.end - 1];
        ends.iter().any(|page| pages.contains(page) && !self.whole.contains(page))
    }

    /// For a wipe that has waited at an end for this long. Whether it is yet to zero the edges in `pages`.
    /// That is not so for the first page if it waits for the last.
    fn is_short_of(&self, pages: &Range<u64>, arrival: u64, stop: Stop, waited: Duration) -> bool {
        pages.contains(&(self.pages.end - 1))
            || arrival < self.answered.get()
            || self.slept_through_last_page.get() == Some(stop.sleep)
            || waited >= PATIENCE && Rc::strong_count(&self.last_page_requests) == 1
    }
}

/// For how long every look has found the wipe in the same state.
#[derive(Default)]
struct Standstill(Option<(Option<Stop>, Instant)>);

impl Standstill {
    fn look(&mut self, stop: Option<Stop>) -> Duration {
        self.0.take_if(|(earlier, _)| *earlier != stop);
        self.0.get_or_insert((stop, now())).1.elapsed()
    }
}

impl KernelCache {
    /// Whether we can see what a wipe by this thread waits for. No page can be lent otherwise.
    pub async fn can_follow_wipe(&self, thread: u32) -> bool {
        let look = async move |worker: &dyn Worker| worker.read_about_thread(thread, "stack").await;
        self.machine.turns_of(thread).is_some_and(|turns| turns > 0)
            && self.machine.start(look).await.is_ok()
    }

    /// From now until [`Self::end_punch`], fills and writes in the range must go by the result.
    pub fn begin_punch(&self, inode: InodeId, bytes: &Range<u64>, thread: u32) -> Rc<Punch> {
        let pages = bytes.start / PAGE_BYTES..bytes.end.div_ceil(PAGE_BYTES);
        let whole = bytes.start.div_ceil(PAGE_BYTES)..bytes.end / PAGE_BYTES;
        let punch = Rc::new(Punch {
            inode,
            thread,
            pages,
            whole,
            bytes: bytes.clone(),
            last_page_requests: Rc::new(()),
            slept_through_last_page: Cell::new(None),
            faulters: RefCell::default(),
            is_end_marked: Cell::new(false),
            answered: Cell::new(u64::MAX),
            doomed: Cell::new(0),
            phase: Cell::new(Phase::Deferred),
            changed: Notify::new(),
            turn: Arc::default(),
        });
        self.punches.borrow_mut().insert(inode, Rc::clone(&punch));
        punch
    }

    /// Call in the same poll as the reply.
    pub fn answer_punch(&self, punch: &Punch) {
        punch.answered.set(self.number());
    }

    /// Call when it has taken effect and the wipe is over, or when neither will ever be.
    pub fn end_punch(&self, punch: &Rc<Punch>) {
        let mut punches = self.punches.borrow_mut();
        if punches.get(&punch.inode).is_some_and(|it| Rc::ptr_eq(it, punch)) {
            punches.remove(&punch.inode);
        }
        punch.enter(Phase::Released);
    }

    pub fn punch_of(&self, inode: InodeId) -> Option<Rc<Punch>> {
        self.punches.borrow().get(&inode).cloned()
    }

    pub fn all_punches(&self) -> Vec<Rc<Punch>> {
        self.punches.borrow().values().cloned().collect()
    }

    pub fn punch_over(&self, inode: InodeId, pages: &Range<u64>) -> Option<Rc<Punch>> {
        self.punch_of(inode).filter(|punch| overlap(&punch.pages, pages))
    }

    /// The punch that keeps these pages from being handed out just now.
    pub fn punch_in_the_way(
        &self,
        (inode, pages): (InodeId, &Range<u64>),
        writable: bool,
        loan: Option<&Loan>,
    ) -> Option<Rc<Punch>> {
        self.punch_over(inode, pages).filter(|punch| match punch.phase.get() {
            Phase::Deferred => loan.is_none(),
            // The wipe does no harm to zeros.
            Phase::Held => writable,
            Phase::Wiped | Phase::Overdue | Phase::Released => true,
        })
    }

    /// For a read by `thread` that came with the number `arrival`. Ends when the punch has moved on, or
    /// lends it its page. Fails if the wipe waits for it, and there is nothing that it could safely have.
    pub async fn wait_to_fill(
        &self,
        punch: Rc<Punch>,
        pages: &Range<u64>,
        (thread, arrival): (u32, u64),
    ) -> Result<Option<Loan>, Error> {
        let (page, phase) = (pages.start, punch.phase.get());
        let (is_whole, last) = (!punch.has_edge_among(pages), punch.pages.end - 1);
        let may_go_with_others =
            phase == Phase::Deferred && is_whole && self.sweeps_to_the_end(&punch);
        let is_doomed =
            || may_go_with_others && punch.phase.get() == phase && arrival < punch.doomed.get();
        if overlap(&punch.whole, pages) {
            punch.faulters.borrow_mut().insert(thread);
        }
        let on_last_page = pages.contains(&last).then(|| Rc::clone(&punch.last_page_requests));
        let (mut pause, mut standstill) = (PAUSES.start, Standstill::default());
        loop {
            let turn = Arc::clone(&punch.turn).lock_owned().await;
            if is_doomed() {
                return Ok(Some(Loan { aftermath: None }));
            }
            if pages.end - pages.start > 1 && !may_go_with_others {
                return Err(Error::OnePageAtATime);
            }
            let look = self.number();
            let stop = self.stop_of(&punch).await.filter(|stop| match stop.is_at_an_end {
                true => pages.contains(&punch.pages.start) || pages.contains(&last),
                false => is_whole,
            });
            if punch.phase.get() != phase || !self.is_current(&punch) {
                return Ok(None);
            }
            let waited = standstill.look(stop);
            let is_hopeless = match stop {
                // Busy faults come back at once, so the sweep finds no page only if all go together.
                Some(stop) if may_go_with_others && !stop.is_at_an_end => {
                    punch.doomed.set(look);
                    punch.changed.notify_waiters();
                    return Ok(Some(Loan { aftermath: None }));
                }
                Some(_) if pages.end - pages.start > 1 => return Err(Error::OnePageAtATime),
                Some(stop) if phase == Phase::Deferred => {
                    if is_whole || punch.is_short_of(pages, arrival, stop, waited) {
                        let others_wait = (turn, on_last_page);
                        return Ok(Some(
                            self.lend_alone(punch, (page, thread), stop, others_wait).await,
                        ));
                    }
                    false
                }
                Some(_) => waited >= PATIENCE,
                None => false,
            };
            if is_hopeless {
                let why = "a punch of this page is late, and would wipe what is stored to it";
                return Err(Error::Unavailable(why.into()));
            }
            drop(turn);
            let _look_again = timeout(pause, punch.changed.notified()).await;
            pause = (pause * 2).min(PAUSES.end);
        }
    }

    /// For dirty pages, which were lent. Their writeback must not be answered meanwhile, since this goes by
    /// whether the wipe waits for it. It ends with the wipe at the latest, and never waits for the disk.
    pub async fn order_of_store(&self, punch: &Punch, pages: &Range<u64>) -> Order {
        let (has_edge, has_whole) = (punch.has_edge_among(pages), overlap(&punch.whole, pages));
        let _on_last_page =
            pages.contains(&(punch.pages.end - 1)).then(|| Rc::clone(&punch.last_page_requests));
        let (mut pause, mut standstill) = (PAUSES.start, Standstill::default());
        // Pages that come before the reply were not lent, but are being recalled for the punch.
        let arrival = self.number();
        while arrival > punch.answered.get() && !punch.has_taken_effect() {
            let stop = self.stop_of(punch).await;
            let waited = standstill.look(stop);
            match (punch.phase.get(), stop) {
                (Phase::Overdue, _) if has_edge => return Order::Unknown,
                (Phase::Overdue, _) => return Order::Before,
                (Phase::Wiped, _) if has_whole => return Order::Unknown,
                (Phase::Wiped, _) => return Order::After,
                (Phase::Deferred, Some(_)) if !has_edge => return Order::Before,
                (Phase::Deferred, Some(stop)) if !stop.is_at_an_end && has_whole => {
                    return Order::Unknown;
                }
                (Phase::Deferred, Some(stop))
                    if stop.is_at_an_end && punch.is_short_of(pages, arrival, stop, waited) =>
                {
                    return Order::Before;
                }
                _ => {}
            }
            let _look_again = timeout(pause, punch.changed.notified()).await;
            pause = (pause * 2).min(PAUSES.end);
        }
        if punch.has_taken_effect() { Order::After } else { Order::Before }
    }

    /// Ends when the thread is seen to have left its wipe. The usual proof, that the kernel's lock has
    /// changed hands, is held up if the next to have it is a write that waits for a page of the range.
    pub(super) async fn see_wipe_end(&self, inode: InodeId, thread: u32) {
        let fresh = || Watch::new(Caller { thread, inode, may_block: true }, now());
        let mut watch = fresh();
        loop {
            let look = async move |worker: &dyn Worker| match sleeps_in_a_wipe(worker, thread).await
            {
                // The range has just been recalled, so no wipe is busy for long without a sleep.
                None => (!watch.has_run(worker).await).then_some(Some(watch)),
                Some(is_wiping) => is_wiping.then_some(None),
            };
            let Some(goes_on) = self.machine.start(look).await else { return };
            watch = goes_on.unwrap_or_else(fresh);
            sleep(PAUSES.end).await;
        }
    }

    fn is_current(&self, punch: &Rc<Punch>) -> bool {
        self.punch_of(punch.inode).is_some_and(|it| Rc::ptr_eq(&it, punch))
    }

    async fn stop_of(&self, punch: &Punch) -> Option<Stop> {
        let thread = punch.thread;
        (punch.answered.get() != u64::MAX).then_some(())?;
        let sleep = self.machine.turns_of(thread)?;
        let look = async move |worker: &dyn Worker| waits_at_an_end(worker, thread).await;
        let is_at_an_end = self.machine.start(look).await?;
        (self.machine.turns_of(thread) == Some(sleep)).then_some(Stop { is_at_an_end, sleep })
    }

    /// Whether the sweep goes on until it finds no page at all. On older kernels it also ends once it has
    /// dropped the range's last whole page, so one that is behind it can survive.
    fn sweeps_to_the_end(&self, punch: &Punch) -> bool {
        self.kernel.get().wipe_always_starts_over
            || self.size_bounds(punch.inode).ceiling.div_ceil(PAGE_BYTES) < punch.whole.end
    }

    /// We cannot see which page the wipe waits for, and it may be past a whole one that is lent. In that
    /// case it stands still, so the page is back before anything can tell. An edge stays out.
    async fn lend_alone(
        &self,
        punch: Rc<Punch>,
        (page, thread): (u64, u32),
        stop: Stop,
        others_wait: impl Sized + 'static,
    ) -> Loan {
        let inode = punch.inode;
        if !stop.is_at_an_end {
            // So that the sweep ends there, an empty page is left at the last one. A raise does that.
            let size = (punch.whole.end - 1) * PAGE_BYTES + 1;
            if size <= self.size_bounds(inode).floor && !punch.is_end_marked.replace(true) {
                self.raise_size(inode, size).await;
            }
        }
        let cache = self.shared();
        let aftermath = async move {
            if punch.whole.contains(&page) {
                punch.is_end_marked.update(|is_marked| is_marked && page + 1 != punch.whole.end);
                cache.recall_pages(inode, page..page + 1, false).await;
            } else {
                let mut watch = Watch::new(Caller { thread, inode, may_block: false }, now());
                if !cache.await_run(&mut watch, Watch::is_straggler).await {
                    return;
                }
            }
            if page + 1 == punch.pages.end {
                punch.slept_through_last_page.set(Some(stop.sleep));
            }
            drop(others_wait);
        };
        Loan { aftermath: Some(aftermath.boxed_local()) }
    }
}
