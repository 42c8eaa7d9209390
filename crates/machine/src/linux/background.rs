//! The kernel's limit on requests in the background: reads ahead, writeback and closes.
//!
//! Nobody waits for the answer to such a request, so one thread can make them faster than we can
//! answer. The kernel has one queue for all requests of all users, and every call then waits behind
//! as many as the limit allows. But the requests that we have read and not answered count against
//! the limit too, and must never leave writeback without room. So the limit follows their number.

use std::cell::{Cell, OnceCell};
use std::fs::File;
use std::io::{self, Write};

use nix::fcntl::{OFlag, openat};
use nix::sys::stat::Mode;

use crate::linux::mount_table::mount_privately;

pub const WIDEST: u16 = u16::MAX;
/// Between one and two times this many requests can be in the kernel's queue.
const STEP: usize = 256;

/// Until it has been attached, the kernel keeps the [`WIDEST`] limit, which the handshake set.
#[derive(Default)]
pub struct BackgroundLimit {
    setting: OnceCell<File>,
    limit: Cell<u16>,
    unanswered: Cell<usize>,
}

impl BackgroundLimit {
    pub fn attach(&self, connection: u64) {
        let open = || {
            let (name, flags) =
                (format!("{connection}/max_background"), OFlag::O_WRONLY | OFlag::O_CLOEXEC);
            io::Result::Ok(openat(mount_privately("fusectl")?, &*name, flags, Mode::empty())?)
        };
        match open() {
            Ok(setting) => drop(self.setting.set(setting.into())),
            Err(error) => tracing::info!(%error, "a flood of reads ahead may slow other calls"),
        }
    }

    /// Counts a request that has been read. Returns true if the limit had to be raised for it.
    pub fn count_request(&self) -> bool {
        self.unanswered.update(|count| count + 1);
        let is_short = self.fitting() > self.limit.get();
        if is_short {
            self.fit();
        }
        is_short
    }

    /// Whether the kernel may have reached the limit before it was last raised.
    pub fn is_busy(&self) -> bool {
        self.unanswered.get() >= STEP
    }

    pub fn count_answer(&self) {
        self.unanswered.update(|count| count - 1);
    }

    pub fn fit(&self) {
        self.set(self.fitting());
    }

    /// For whoever holds requests without counting them.
    pub fn widen(&self) {
        self.set(WIDEST);
    }

    fn fitting(&self) -> u16 {
        u16::try_from((self.unanswered.get() / STEP + 2) * STEP).unwrap_or(WIDEST)
    }

    fn set(&self, limit: u16) {
        self.limit.set(limit);
        if let Some(mut setting) = self.setting.get() {
            let _unmounted = setting.write(limit.to_string().as_bytes());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unanswered_requests_leave_room_for_writeback_but_not_for_a_long_queue() {
        let background = BackgroundLimit::default();
        for unanswered in 1..60_000 {
            background.count_request();
            let room = usize::from(background.limit.get()) - unanswered;
            assert!((STEP..=2 * STEP).contains(&room), "{room} with {unanswered} unanswered");
        }
        (1..60_000).for_each(|_| background.count_answer());
        background.fit();
        assert_eq!(usize::from(background.limit.get()), 2 * STEP);
    }
}
