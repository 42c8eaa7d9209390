//! The machine's watchdog, which resets it unless it is fed.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use nix::errno::Errno;
use nix::sys::stat::{major, minor};

/// The number of `/dev/watchdog`, which is another name for the first of them.
const ALIAS: (u64, u64) = (10, 130);

/// Dropping it leaves it running.
pub struct Watchdog(File);

impl Watchdog {
    /// Starts it, and keeps this process in memory. Returns the timeout that the device has chosen, which may be longer.
    #[expect(unsafe_code, reason = "there is no safe wrapper for this request")]
    pub fn start(path: &Path, timeout: Duration) -> io::Result<(Self, Duration)> {
        if cannot_be_stopped(path)? {
            return Err(io::Error::other(
                "it cannot be stopped, so an unmount would reset the machine; load its driver with \
                 nowayout=0",
            ));
        }
        const SET_TIMEOUT: libc::Ioctl = libc::_IOWR::<libc::c_int>(b'W' as u32, 6);

        // SAFETY: it takes only flags. A fault under a shortage of memory could take too long.
        let _or_it_may_be_late = unsafe { libc::mlockall(libc::MCL_CURRENT | libc::MCL_ONFAULT) };
        let watchdog = Self(File::options().write(true).open(path)?);
        let mut seconds = timeout.as_secs() as libc::c_int;
        // SAFETY: the request reads and writes one number.
        match Errno::result(unsafe {
            libc::ioctl(watchdog.0.as_raw_fd(), SET_TIMEOUT, &raw mut seconds)
        }) {
            Ok(_) => Ok((watchdog, Duration::from_secs(seconds.unsigned_abs().into()))),
            // Whatever this is, it is no watchdog, and must not be written to.
            Err(error @ Errno::ENOTTY) => Err(error.into()),
            Err(error) => watchdog.stop().and(Err(error.into())),
        }
    }

    pub fn feed(&self) -> io::Result<()> {
        (&self.0).write_all(b".")
    }

    /// A watchdog stops only if it is closed just after this letter.
    pub fn stop(self) -> io::Result<()> {
        (&self.0).write_all(b"V")
    }
}

fn cannot_be_stopped(path: &Path) -> io::Result<bool> {
    let device = fs::metadata(path)?.rdev();
    let folder = match (major(device), minor(device)) {
        ALIAS => PathBuf::from("/sys/class/watchdog/watchdog0"),
        (major, minor) => format!("/sys/dev/char/{major}:{minor}").into(),
    };
    Ok(fs::read_to_string(folder.join("nowayout")).is_ok_and(|it| it.trim() == "1"))
}
