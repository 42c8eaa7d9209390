//! The machine's watchdog, which resets it unless it is fed.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use nix::errno::Errno;
use nix::sys::stat::{major, minor};

/// The number of `/dev/watchdog`, which is another name for the first of them, or else IPMI's only name.
const ALIAS: (u64, u64) = (10, 130);

/// IPMI's driver has no folder among the watchdogs, and shows its settings only here.
const IPMI_SETTINGS: &str = "/sys/module/ipmi_watchdog/parameters";

/// What a device says of itself.
#[derive(Default)]
#[repr(C)]
struct Abilities {
    options: u32,
    _firmware: u32,
    identity: [u8; 32],
}

impl Abilities {
    /// Why its time would be no proof of a reset.
    fn flaw(&self) -> Option<&'static str> {
        const STOPS_ONLY_IF_TOLD: u32 = 0x100;
        const ONLY_RAISES_AN_ALARM: u32 = 0x400;

        let ends_the_machine =
            |action: String| matches!(action.trim(), "reset" | "power_cycle" | "power_off");
        if self.options & ONLY_RAISES_AN_ALARM != 0 {
            Some("it only raises an alarm; name another device")
        } else if self.identity.starts_with(b"IPMI\0") {
            // Its driver stops only if told, but declares no options at all.
            let action = fs::read_to_string(Path::new(IPMI_SETTINGS).join("action"));
            (!action.is_ok_and(ends_the_machine))
                .then_some("it has no such action; load ipmi_watchdog with action=reset")
        } else if self.options & STOPS_ONLY_IF_TOLD == 0 {
            Some("it stops if its feeder is killed; name another device")
        } else {
            None
        }
    }
}

/// Dropping it leaves it running.
pub struct Watchdog(File);

impl Watchdog {
    /// Starts it, and keeps this process in memory. Returns the timeout that the device has chosen, which may be longer.
    #[expect(unsafe_code, reason = "there is no safe wrapper for these requests")]
    pub fn start(path: &Path, timeout: Duration) -> io::Result<(Self, Duration)> {
        if cannot_be_stopped(path)? {
            return Err(io::Error::other(
                "it cannot be stopped, so an unmount would reset the machine; load its driver with \
                 nowayout=0",
            ));
        }
        const GET_ABILITIES: libc::Ioctl = libc::_IOR::<Abilities>(b'W' as u32, 0);
        const SET_TIMEOUT: libc::Ioctl = libc::_IOWR::<libc::c_int>(b'W' as u32, 6);

        // SAFETY: it takes only flags. A fault under a shortage of memory could take too long.
        let _or_it_may_be_late = unsafe { libc::mlockall(libc::MCL_CURRENT | libc::MCL_ONFAULT) };
        let watchdog = Self(File::options().write(true).open(path)?);
        let mut abilities = Abilities::default();
        // SAFETY: the request writes one such record.
        match Errno::result(unsafe {
            libc::ioctl(watchdog.0.as_raw_fd(), GET_ABILITIES, &raw mut abilities)
        }) {
            Ok(_) => {}
            // Whatever this is, it is no watchdog, and must not be written to.
            Err(error @ Errno::ENOTTY) => return Err(error.into()),
            Err(error) => return watchdog.stop().and(Err(error.into())),
        }
        if let Some(flaw) = abilities.flaw() {
            let refusal = io::Error::other(format!("it would not reset this machine: {flaw}"));
            return watchdog.stop().and(Err(refusal));
        }
        let mut seconds = timeout.as_secs() as libc::c_int;
        // SAFETY: the request reads and writes one number.
        match Errno::result(unsafe {
            libc::ioctl(watchdog.0.as_raw_fd(), SET_TIMEOUT, &raw mut seconds)
        }) {
            Ok(_) => Ok((watchdog, Duration::from_secs(seconds.unsigned_abs().into()))),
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
    let folders: Vec<PathBuf> = match (major(device), minor(device)) {
        ALIAS => vec!["/sys/class/watchdog/watchdog0".into(), IPMI_SETTINGS.into()],
        (major, minor) => vec![format!("/sys/dev/char/{major}:{minor}").into()],
    };
    let is_set = |setting: String| matches!(setting.trim(), "1" | "Y");
    Ok(folders.iter().any(|it| fs::read_to_string(it.join("nowayout")).is_ok_and(is_set)))
}
