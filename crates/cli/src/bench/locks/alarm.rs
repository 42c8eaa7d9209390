//! A timer with the kernel's precision. The event loop's own rounds up to a millisecond, which is
//! longer than the waits being measured.

use std::future::poll_fn;
use std::io;
use std::time::Duration;

use glockworks_runtime::Source;
use nix::sys::timerfd::{ClockId, Expiration, TimerFd, TimerFlags, TimerSetTimeFlags};

use crate::bench::measure::now_ns;

pub struct Alarm(Source<TimerFd>);

impl Alarm {
    pub fn new() -> io::Result<Self> {
        let flags = TimerFlags::TFD_CLOEXEC | TimerFlags::TFD_NONBLOCK;
        Ok(Self(Source::new(TimerFd::new(ClockId::CLOCK_MONOTONIC, flags)?)))
    }

    pub async fn sleep_until(&mut self, due_ns: u64) -> io::Result<()> {
        while now_ns() < due_ns {
            let at = Expiration::OneShot(Duration::from_nanos(due_ns).into());
            self.0.get_ref().set(at, TimerSetTimeFlags::TFD_TIMER_ABSTIME)?;
            poll_fn(|context| self.0.poll_read(context, |timer| Ok(timer.wait()?))).await?;
        }
        Ok(())
    }
}
