//! The monotonic clock that every deadline uses, and the wall clock that only timestamps use.

use std::ops::{Add, Sub};
use std::pin::Pin;
use std::sync::LazyLock;
use std::task::{Context, Poll, ready};
use std::time::{Duration, SystemTime};

use futures::FutureExt;
use futures::future::LocalBoxFuture;
use pin_project_lite::pin_project;
use rustix::time::{ClockId, clock_gettime};

use crate::event_loop::Timer;
use crate::simulation;

static ORIGIN: LazyLock<u64> = LazyLock::new(nanoseconds_since_boot);

/// A reading of this process's monotonic clock. It means nothing to another process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Instant(u64);

impl Instant {
    pub const ORIGIN: Self = Self(0);

    pub const fn from_nanoseconds(nanoseconds: u64) -> Self {
        Self(nanoseconds)
    }

    pub const fn as_nanoseconds(self) -> u64 {
        self.0
    }

    pub fn elapsed(self) -> Duration {
        now() - self
    }
}

impl Add<Duration> for Instant {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(duration.as_nanos().try_into().unwrap_or(u64::MAX)))
    }
}

/// Saturates at the origin.
impl Sub<Duration> for Instant {
    type Output = Self;

    fn sub(self, duration: Duration) -> Self {
        Self(self.0.saturating_sub(duration.as_nanos().try_into().unwrap_or(u64::MAX)))
    }
}

/// Saturates at zero.
impl Sub for Instant {
    type Output = Duration;

    fn sub(self, earlier: Self) -> Duration {
        Duration::from_nanos(self.0.saturating_sub(earlier.0))
    }
}

pub fn now() -> Instant {
    simulation().map_or_else(machine_now, |simulation| simulation.now())
}

pub(crate) fn machine_now() -> Instant {
    let origin = *ORIGIN;
    Instant(nanoseconds_since_boot() - origin)
}

/// Unlike the standard library's clock, this goes on while the machine is suspended, as a lease does.
fn nanoseconds_since_boot() -> u64 {
    let time = clock_gettime(ClockId::Boottime);
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}

/// Time since 1970. It may jump either way, so no protocol may depend on it.
pub fn wall_clock() -> Duration {
    match simulation() {
        Some(simulation) => simulation.wall_clock(),
        None => SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default(),
    }
}

pub fn sleep_until(deadline: Instant) -> impl Future<Output = ()> {
    Sleep::Until(deadline)
}

/// The time counts from the first poll.
pub fn sleep(duration: Duration) -> impl Future<Output = ()> {
    Sleep::For(duration)
}

/// An idle node wakes only this often, since a wake costs far more than the work that it is for.
pub const BEAT: Duration = Duration::from_millis(500);

/// The next multiple of `period` on this process's clock. Regular work whose periods are multiples of
/// [`BEAT`] so shares one wake, and its messages share packets.
pub fn next_beat(period: Duration) -> Instant {
    let period = period.as_nanos() as u64;
    Instant((now().0 / period + 1) * period)
}

pub fn beat(period: Duration) -> impl Future<Output = ()> {
    sleep_until(next_beat(period))
}

enum Sleep {
    For(Duration),
    Until(Instant),
    OnMachine(Timer),
    Simulated(LocalBoxFuture<'static, ()>),
}

impl Future for Sleep {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        loop {
            let deadline = match &mut *self {
                Self::For(duration) => now() + *duration,
                Self::Until(deadline) => *deadline,
                Self::OnMachine(timer) => return timer.poll_unpin(context),
                Self::Simulated(sleep) => return sleep.poll_unpin(context),
            };
            *self = match simulation() {
                Some(simulation) => Self::Simulated(simulation.sleep_until(deadline)),
                None => Self::OnMachine(Timer::new(deadline)),
            };
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("timed out")]
pub struct TimedOut;

/// Drops `work` at the deadline. Work that is ready at once never sets a timer.
pub fn timeout_at<F: Future>(
    deadline: Instant,
    work: F,
) -> impl Future<Output = Result<F::Output, TimedOut>> {
    Timeout { work: Some(work), sleep: Sleep::Until(deadline) }
}

/// The time counts from when `work` first has to wait.
pub fn timeout<F: Future>(
    limit: Duration,
    work: F,
) -> impl Future<Output = Result<F::Output, TimedOut>> {
    Timeout { work: Some(work), sleep: Sleep::For(limit) }
}

pin_project! {
    /// An `async fn` would hold `work` twice over, and copy it.
    struct Timeout<F> {
        #[pin]
        work: Option<F>,
        sleep: Sleep,
    }
}

impl<F: Future> Future for Timeout<F> {
    type Output = Result<F::Output, TimedOut>;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let mut this = self.project();
        let work = this.work.as_mut().as_pin_mut().expect("polled after it was ready");
        let outcome = match work.poll(context) {
            Poll::Ready(output) => Ok(output),
            Poll::Pending => {
                ready!(this.sleep.poll_unpin(context));
                Err(TimedOut)
            }
        };
        this.work.set(None);
        Poll::Ready(outcome)
    }
}
