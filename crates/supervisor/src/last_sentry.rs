//! A process that only says that nothing is left of a dead node, for as long as that may be asked.
//!
//! It is a new one so that it keeps nothing of the mount: not its device, its memory or the lock on its proof.

use std::ffi::CString;
use std::fs::File;
use std::io;
use std::net::UdpSocket;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::time::Duration;

use glockworks_cluster::Sentry;
use glockworks_machine::linux::procfs;

use super::Proof;

/// Its name, and its first argument, by which this program knows its part.
pub const NAME: &str = "last-sentry";
/// Unlike its arguments, only root can read its environment.
const SECRETS: [&str; 2] = ["GLOCKWORKS_QUESTION", "GLOCKWORKS_FAREWELL"];
const IN_USE: &str = "GLOCKWORKS_IN_USE";
const LOOK_INTERVAL: Duration = Duration::from_secs(1);

pub fn start(sentry: Sentry, socket: &OwnedFd, proof: &Proof, is_in_use: bool) -> io::Result<()> {
    let unlocked = procfs::open(&format!("self/fd/{}", proof.as_fd().as_raw_fd()))?;
    let mut command = Command::new("/proc/self/exe");
    command.arg0(NAME).args(std::env::args_os().skip(1)).current_dir("/");
    command
        .envs(SECRETS.into_iter().zip([sentry.question, sentry.farewell].map(|it| it.to_string())));
    command.env(IN_USE, is_in_use.to_string());
    command.stdin(socket.try_clone()?).stdout(unlocked).stderr(Stdio::null()).spawn().map(drop)
}

/// The whole life of the process. It ends when a fencer dismisses it, or a later daemon has taken the
/// proof over, and so answers for the dead one.
pub fn run(socket: UdpSocket) -> io::Result<()> {
    nix::sys::prctl::set_name(&CString::new(NAME)?)?;
    let [Some(question), Some(farewell)] = SECRETS.map(|it| std::env::var(it).ok()?.parse().ok())
    else {
        return Err(io::ErrorKind::InvalidInput.into());
    };
    let proof = File::from(io::stdout().as_fd().try_clone_to_owned()?);
    std::thread::Builder::new().spawn(move || {
        while proof.metadata().is_ok_and(|it| it.nlink() > 0) {
            std::thread::sleep(LOOK_INTERVAL);
        }
        std::process::exit(0)
    })?;
    let sentry = Sentry { port: socket.local_addr()?.port(), question, farewell };
    let remains = super::sentry::farewell(std::env::var(IN_USE).is_ok_and(|it| it == "true"));
    sentry.stand(&socket, || remains, || (), |_| false);
    Ok(())
}
