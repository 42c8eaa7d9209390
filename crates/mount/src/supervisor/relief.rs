//! The change of supervisors in a restart.
//!
//! The old one stands by until the new daemon has one of its own, and ends the mount if that daemon dies
//! or stands still first. One word of the old board decides which of the two happens.

use std::fs::File;
use std::io;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use glockworks_runtime::sleep;
use memmap2::MmapOptions;
use nix::sys::wait::waitpid;
use nix::unistd::Pid;
use serde::{Deserialize, Serialize};

use super::board::{Board, CLOSED};
use super::undertaker::{Life, life_of};
use crate::linux::blocking;

const LOOK_INTERVAL: Duration = Duration::from_millis(10);

/// All that a daemon of another release needs to know of a supervisor and its board.
#[derive(Serialize, Deserialize)]
pub struct Office {
    pub(super) word: u64,
    pub(super) holder: u64,
    pub(super) process: u32,
}

impl Office {
    #[expect(unsafe_code, reason = "shared memory has no safe interface")]
    pub fn relieve(self, board: &File) -> io::Result<()> {
        let bytes = size_of::<u64>();
        let memory =
            MmapOptions::new().offset(self.word * bytes as u64).len(bytes).map_raw(board)?;
        // SAFETY: the word is aligned and mapped, and everybody touches it only atomically.
        let word = unsafe { AtomicU64::from_ptr(memory.as_mut_ptr().cast()) };
        if word.fetch_max(self.holder + 1, SeqCst) == CLOSED {
            return Err(io::Error::other("the restart took so long that the mount has been ended"));
        }
        drop(blocking::start(move || waitpid(Pid::from_raw(self.process as i32), None)));
        Ok(())
    }
}

/// For a supervisor whose daemon has hung up. False if the mount must be ended.
pub async fn is_relieved(board: &Board, number: u64, daemon: u32) -> bool {
    while board.is_handing_over() && !board.has_passed_on(number) {
        if board.lease_left().is_zero() || life_of(daemon) != Life::Running {
            return !board.close_office(number) && !board.is_closed();
        }
        sleep(LOOK_INTERVAL).await;
    }
    board.is_handing_over() && !board.is_closed()
}
