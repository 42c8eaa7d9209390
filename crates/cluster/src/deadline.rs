//! The one deadline of a call, which goes with it into every wait.
//!
//! Whoever starts a call makes its deadline *govern* the call's future. Code at any depth then
//! finds it with [`Deadline::current`]. A task that the call spawns is not governed by it.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::poll_fn;
use glockworks_lock::DEFAULT_WAIT;
use glockworks_runtime::{Instant, TimedOut, now, sleep_until};
use tokio::sync::Notify;

/// Calls that are younger than this take their turn as they come. Ages are too rough to rank them.
const SENIOR: Duration = Duration::from_secs(4);

#[derive(Clone)]
pub struct Deadline(Rc<State>);

#[derive(Default)]
struct State {
    end: Cell<Instant>,
    renewed_at: Cell<Instant>,
    head_start: Duration,
    skips_lost_masters: Cell<bool>,
    is_ended_early: Cell<bool>,
    expired: Notify,
    waits_for_the_disk: Cell<u32>,
    left_the_disk: Cell<Instant>,
}

thread_local! {
    static CURRENT: RefCell<Option<Deadline>> = const { RefCell::new(None) };
}

impl Deadline {
    /// The time that a call has. The rest of the promised 30 seconds is for the kernel to repeat
    /// the request that failed, and for the calls that were queued behind it to end too.
    pub const LIMIT: Duration = DEFAULT_WAIT;

    /// For a call that begins now.
    pub fn fresh() -> Self {
        Self::new(Duration::ZERO, now() + Self::LIMIT)
    }

    /// For a call that has already lasted for `age`.
    pub fn new(age: Duration, end: Instant) -> Self {
        let head_start = if age >= SENIOR { age / 2 } else { Duration::ZERO };
        Self(Rc::new(State { end: Cell::new(end), head_start, ..State::default() }))
    }

    /// That of the call that is running. Work that belongs to no call gets a fresh one.
    pub fn current() -> Self {
        CURRENT.with_borrow(Clone::clone).unwrap_or_else(Self::fresh)
    }

    pub fn end(&self) -> Instant {
        self.0.end.get()
    }

    pub fn has_passed(&self) -> bool {
        now() >= self.end()
    }

    /// For a call whose work has no bound, when it has finished a large piece. The next has all the time again.
    pub fn renew(&self) {
        if !self.has_passed() {
            self.0.renewed_at.set(now());
            self.0.end.set(now() + Self::LIMIT);
        }
    }

    /// [`Instant::ORIGIN`] if it never was.
    pub fn renewed_at(&self) -> Instant {
        self.0.renewed_at.get()
    }

    /// Ends the call's waits now.
    pub fn expire(&self) {
        self.0.end.update(|end| end.min(now()));
        self.0.is_ended_early.set(true);
        self.0.expired.notify_waiters();
    }

    /// Has it expire as soon as the call needs a lock from a master that is out of reach.
    pub fn skip_lost_masters(&self) {
        self.0.skips_lost_masters.set(true);
    }

    /// For a wait for a lock that is about to begin.
    pub(crate) fn expire_current_if(master_is_lost: impl FnOnce() -> bool) {
        let current = CURRENT.with_borrow(Clone::clone);
        if let Some(deadline) =
            current.filter(|it| it.0.skips_lost_masters.get() && master_is_lost())
        {
            deadline.expire();
        }
    }

    /// Marks `work` as a wait of the running call that no lost master can be the cause of.
    pub async fn at_the_disk<T>(work: impl Future<Output = T>) -> T {
        struct Wait(Rc<State>);
        impl Drop for Wait {
            fn drop(&mut self) {
                self.0.waits_for_the_disk.update(|waits| waits - 1);
                self.0.left_the_disk.set(now());
            }
        }
        let _wait = CURRENT.with_borrow(Clone::clone).map(|Self(state)| {
            state.waits_for_the_disk.update(|waits| waits + 1);
            Wait(state)
        });
        work.await
    }

    /// When the call was last in such a wait.
    pub fn last_at_the_disk(&self) -> Instant {
        if self.0.waits_for_the_disk.get() > 0 { now() } else { self.0.left_the_disk.get() }
    }

    /// Drops `work` when the deadline passes. Work that need not wait is done however late it is.
    pub fn limit<T>(
        &self,
        work: impl Future<Output = T>,
    ) -> impl Future<Output = Result<T, TimedOut>> {
        self.limit_with(|| Instant::ORIGIN, work)
    }

    /// As [`Self::limit`], but when the time is up, the deadline moves to `reprieve` if that is later.
    pub async fn limit_with<T>(
        &self,
        reprieve: impl Fn() -> Instant,
        work: impl Future<Output = T>,
    ) -> Result<T, TimedOut> {
        let passed = async {
            loop {
                if self.has_passed() && !self.0.is_ended_early.get() {
                    self.0.end.update(|end| end.max(reprieve()));
                }
                if self.has_passed() {
                    return;
                }
                sleep_until(self.end()).await;
            }
        };
        tokio::select! {
            biased;
            output = work => Ok(output),
            () = passed => Err(TimedOut),
            () = self.0.expired.notified() => Err(TimedOut),
        }
    }

    /// Makes this the current deadline whenever `work` is polled.
    pub fn governs<F: Future + Unpin>(
        &self,
        mut work: F,
    ) -> impl Future<Output = F::Output> + Unpin + use<F> {
        let mut this = Some(self.clone());
        poll_fn(move |context| {
            let outer = CURRENT.replace(this.take());
            let output = work.poll_unpin(context);
            this = CURRENT.replace(outer);
            output
        })
    }

    /// How far the call that is running goes ahead of younger ones, in every queue for a lock.
    pub(crate) fn current_head_start() -> Duration {
        CURRENT
            .with_borrow(|current| current.as_ref().map(|it| it.0.head_start))
            .unwrap_or_default()
    }
}
