//! A timer with the kernel's precision. The event loop's own rounds up to a millisecond, which is
//! longer than the waits being measured.

use std::io;
use std::os::fd::{AsFd, AsRawFd, RawFd};
use std::time::Duration;

use nix::sys::timerfd::{ClockId, Expiration, TimerFd, TimerFlags, TimerSetTimeFlags};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use crate::bench::measure::now_ns;

struct Timer(TimerFd);

impl AsRawFd for Timer {
    fn as_raw_fd(&self) -> RawFd {
        self.0.as_fd().as_raw_fd()
    }
}

pub struct Alarm(AsyncFd<Timer>);

impl Alarm {
    #[allow(unsafe_code)]
    pub fn new() -> io::Result<Self> {
        let timer = TimerFd::new(ClockId::CLOCK_MONOTONIC, TimerFlags::TFD_CLOEXEC)?;
        // SAFETY: `Timer` owns its descriptor, and never closes or replaces it.
        Ok(Self(unsafe { AsyncFd::register_with_interest(Timer(timer), Interest::READABLE) }?))
    }

    pub async fn sleep_until(&self, due_ns: u64) -> io::Result<()> {
        while now_ns() < due_ns {
            let at = Expiration::OneShot(Duration::from_nanos(due_ns).into());
            // Setting the timer also clears its last expiry, so it never needs reading.
            self.0.get_ref().0.set(at, TimerSetTimeFlags::TFD_TIMER_ABSTIME)?;
            self.0.readable().await?.clear_ready();
        }
        Ok(())
    }
}
