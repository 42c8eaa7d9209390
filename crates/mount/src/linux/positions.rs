//! Setting a program's file position, through a copy of its descriptor.

use std::io;
use std::ops::Range;
use std::thread;
use std::time::{Duration, Instant};

use nix::errno::Errno;
use rustix::fs::{SeekFrom, seek, tell};

use super::procfs;
use super::tags::Lead;

const PAUSE: Duration = Duration::from_micros(20);
/// A thread that takes longer to end its call is starved.
const LONGEST_RETURN: Duration = Duration::from_secs(2);

/// See [`crate::machine::Worker::move_position`].
pub fn move_position(thread: u32, lead: Lead, jump: Range<u64>) -> io::Result<()> {
    let began = Instant::now();
    let process = loop {
        let [state, process] =
            procfs::status_of(thread, ["State:", "Tgid:"]).or(Err(Errno::ESRCH))?;
        if state.starts_with('t') {
            break process.parse().or(Err(Errno::ESRCH))?;
        }
        if began.elapsed() > LONGEST_RETURN {
            return Err(Errno::ETIMEDOUT.into());
        }
        thread::sleep(PAUSE.max(began.elapsed() / 8));
    };
    let copy = Lead { process, ..lead }.copy()?;
    // Another thread may have used it since.
    if tell(&copy)? != jump.start {
        return Err(Errno::EAGAIN.into());
    }
    seek(&copy, SeekFrom::Start(jump.end))?;
    Ok(nix::unistd::close(copy)?)
}
