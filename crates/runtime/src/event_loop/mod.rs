//! The machine's event loop.
//!
//! A daemon sleeps between requests and wakes with cold caches, so what a wake costs is the code and
//! memory that it touches. This loop serves one thread, and so needs no atomics or locks unless
//! another thread wakes it. Each turn runs the tasks that are ready ([`scheduler`]), then those
//! that asked to come last, and then waits for descriptors ([`sources`]), deadlines ([`timers`]) and
//! other threads ([`wakers`]).
//!
//! What is rare, such as connecting, signals and etcd, uses tokio's types. Tokio's own loop drives
//! them from a side thread.

mod scheduler;
mod sources;
mod timers;
mod wakers;

use std::cell::{Cell, RefCell};
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use futures::future::poll_fn;
use rustix::buffer::spare_capacity;
use rustix::event::Timespec;
use rustix::event::epoll::{self, CreateFlags, Event, EventData, EventFlags};

pub use self::scheduler::wake_last;
use self::scheduler::{Lane, MAIN};
pub(crate) use self::scheduler::{Reservation, spawn};
pub use self::sources::Source;
pub(crate) use self::timers::Timer;

/// Descriptors and deadlines get a look after this many tasks, however many more are ready.
const TASKS_PER_TURN: usize = 64;
/// With this many sockets to write, waking the courier costs less than writing them here.
const CROWD: usize = 3;
const EVENTS_PER_TURN: usize = 1024;
/// Any other event carries the number of its descriptor.
const BELL_EVENT: u64 = u64::MAX;
const CLOCK_EVENT: u64 = u64::MAX - 1;

thread_local! {
    static EPOLL: RefCell<Option<Arc<OwnedFd>>> = const { RefCell::new(None) };
    static NEXT_TURN: RefCell<Vec<Waker>> = const { RefCell::new(Vec::new()) };
    static IS_CROWDED: Cell<bool> = const { Cell::new(false) };
    static BUSY_TIME: Cell<Option<BusyTime>> = const { Cell::new(None) };
}

/// Runs `main` and the tasks that it spawns on this thread, with the machine's clock and sockets.
///
/// # Panics
/// If the process has no file descriptors or threads left, or this thread already runs a loop.
pub fn block_on<T>(main: impl Future<Output = T>) -> T {
    try_block_on(main)
        .expect("cannot create an event loop; raise the limits on open files and threads")
}

/// As [`block_on`], for a process that can do without this loop.
pub fn try_block_on<T>(main: impl Future<Output = T>) -> io::Result<T> {
    let mut side = tokio::runtime::Builder::new_multi_thread();
    let side = side.worker_threads(1).thread_name("side-loop").enable_all().build()?;
    let _entered = side.enter();
    let mut event_loop = EventLoop::open()?;
    let mut main = pin!(main);
    let main_waker = wakers::for_task(MAIN);
    loop {
        for lane in [Lane::Ready, Lane::Last] {
            let most = if lane == Lane::Ready { TASKS_PER_TURN } else { scheduler::count(lane) };
            IS_CROWDED.set(lane == Lane::Last && most >= CROWD);
            for task in std::iter::from_fn(|| scheduler::next(lane)).take(most) {
                if task != MAIN {
                    scheduler::run(task);
                } else if let Poll::Ready(output) =
                    main.as_mut().poll(&mut Context::from_waker(&main_waker))
                {
                    return Ok(output);
                }
            }
        }
        event_loop.gather_events();
    }
}

/// Lets this turn's messages leave and the next turn's events in. The simulator has no turns.
pub async fn next_turn() {
    if crate::simulation().is_some() {
        return crate::yield_now().await;
    }
    let mut asked = false;
    poll_fn(|context| {
        if std::mem::replace(&mut asked, true) {
            return Poll::Ready(());
        }
        wake_next_turn(context.waker());
        Poll::Pending
    })
    .await;
}

/// Whether the running task is one of many that asked to come last, as writers to sockets do.
pub(crate) fn is_crowded_turn() -> bool {
    IS_CROWDED.get()
}

fn wake_next_turn(waker: &Waker) {
    NEXT_TURN.with_borrow_mut(|wakers| wakers.push(waker.clone()));
}

/// How long a loop has spent other than waiting for events. Any thread may read it.
#[derive(Clone, Default)]
pub struct BusyTime(Arc<AtomicU64>);

impl BusyTime {
    /// Counts this thread's loop from its next turn on, at two readings of the clock for each.
    pub fn measure_this_loop(&self) {
        BUSY_TIME.set(Some(self.clone()));
    }

    pub fn total(&self) -> Duration {
        Duration::from_nanos(self.0.load(Ordering::Relaxed))
    }
}

struct EventLoop {
    epoll: Arc<OwnedFd>,
    events: Vec<Event>,
    /// With the time at which this turn began.
    measured: Option<(BusyTime, Instant)>,
}

impl EventLoop {
    fn open() -> io::Result<Self> {
        assert!(EPOLL.with_borrow(Option::is_none), "this thread already runs an event loop");
        let epoll = Arc::new(epoll::create(CreateFlags::CLOEXEC)?);
        // Each ring is an edge of its own, so neither descriptor ever needs reading.
        let watch = |descriptor: &dyn AsFd, event| {
            let flags = EventFlags::IN | EventFlags::ET;
            epoll::add(&*epoll, descriptor, EventData::new_u64(event), flags)
        };
        watch(&timers::open()?, CLOCK_EVENT)?;
        watch(&wakers::open()?, BELL_EVENT)?;
        scheduler::open();
        crate::allocator::open();
        EPOLL.set(Some(Arc::clone(&epoll)));
        Ok(Self { epoll, events: Vec::with_capacity(EVENTS_PER_TURN), measured: None })
    }

    fn gather_events(&mut self) {
        let yielded = NEXT_TURN.with_borrow(|wakers| !wakers.is_empty());
        let has_work = yielded || scheduler::count(Lane::Ready) + scheduler::count(Lane::Last) > 0;
        if let Some((busy, began)) = &self.measured {
            busy.0.fetch_add(began.elapsed().as_nanos() as u64, Ordering::Relaxed);
        }
        self.events.clear();
        let patience = has_work.then_some(&Timespec { tv_sec: 0, tv_nsec: 0 });
        match epoll::wait(&*self.epoll, spare_capacity(&mut self.events), patience) {
            Ok(_) | Err(rustix::io::Errno::INTR) => {}
            Err(error) => panic!("cannot wait for events: {error}"),
        }
        let busy = self.measured.take().map(|(busy, _)| busy).or_else(|| BUSY_TIME.take());
        self.measured = busy.map(|busy| (busy, Instant::now()));

        let mut is_due = false;
        for event in &self.events {
            match event.data.u64() {
                BELL_EVENT => wakers::collect(),
                CLOCK_EVENT => is_due = true,
                descriptor => sources::announce(descriptor as usize, event.flags),
            }
        }
        // After a pause of the whole process, an answer that came meanwhile beats its deadline.
        if is_due {
            timers::fire();
        }
        if yielded {
            NEXT_TURN.take().into_iter().for_each(Waker::wake);
        }
    }
}

impl Drop for EventLoop {
    fn drop(&mut self) {
        scheduler::close();
        sources::close();
        timers::close();
        wakers::close();
        drop((EPOLL.take(), NEXT_TURN.take(), BUSY_TIME.take()));
        crate::allocator::close();
    }
}
