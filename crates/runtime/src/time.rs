//! The monotonic clock that every deadline uses, and the wall clock that only timestamps use.

use std::ops::{Add, Sub};
use std::sync::LazyLock;
use std::time::{Duration, SystemTime};

use crate::simulation;

static ORIGIN: LazyLock<std::time::Instant> = LazyLock::new(std::time::Instant::now);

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

/// Saturates at zero.
impl Sub for Instant {
    type Output = Duration;

    fn sub(self, earlier: Self) -> Duration {
        Duration::from_nanos(self.0.saturating_sub(earlier.0))
    }
}

pub fn now() -> Instant {
    simulation().map_or_else(|| Instant::ORIGIN + ORIGIN.elapsed(), |simulation| simulation.now())
}

/// Time since 1970. It may jump either way, so no protocol may depend on it.
pub fn wall_clock() -> Duration {
    match simulation() {
        Some(simulation) => simulation.wall_clock(),
        None => SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default(),
    }
}

pub async fn sleep_until(deadline: Instant) {
    match simulation() {
        Some(simulation) => simulation.sleep_until(deadline).await,
        None => tokio::time::sleep_until((*ORIGIN + (deadline - Instant::ORIGIN)).into()).await,
    }
}

pub async fn sleep(duration: Duration) {
    sleep_until(now() + duration).await;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("timed out")]
pub struct TimedOut;

/// Drops `work` at the deadline. Work that is ready at once never sets a timer.
pub async fn timeout_at<T>(
    deadline: Instant,
    work: impl Future<Output = T>,
) -> Result<T, TimedOut> {
    tokio::select! {
        biased;
        output = work => Ok(output),
        () = sleep_until(deadline) => Err(TimedOut),
    }
}

pub async fn timeout<T>(limit: Duration, work: impl Future<Output = T>) -> Result<T, TimedOut> {
    timeout_at(now() + limit, work).await
}
