//! What a long-running process asks of the machine.

use std::io;
use std::panic::PanicHookInfo;

use nix::sys::resource::{Resource, getrlimit, setrlimit};

/// Renderers keep every core busy. A daemon that waited its turn among them would hold up all
/// other nodes, and could be taken for dead.
pub const DAEMON_NICENESS: i32 = -10;

/// For this thread and those that it starts. Without the privilege, the priority stays as it is.
#[allow(unsafe_code)]
pub fn raise_priority() {
    // SAFETY: the call takes no pointers.
    unsafe { libc::setpriority(libc::PRIO_PROCESS, 0, DAEMON_NICENESS) };
}

/// A node may have a connection to every other, and a benchmark holds those of many clients.
pub fn raise_open_file_limit() -> io::Result<()> {
    let (_, hard) = getrlimit(Resource::RLIMIT_NOFILE)?;
    Ok(setrlimit(Resource::RLIMIT_NOFILE, hard, hard)?)
}

/// The volume's files, traces and logs are not for the machine's other users.
pub fn keep_new_files_private() {
    nix::sys::stat::umask(nix::sys::stat::Mode::from_bits_truncate(0o077));
}

/// `glockworks locks | head` is not a bug, but `println!` panics when its reader has gone. Dying
/// of `SIGPIPE` instead would also kill the process whenever a peer closed a socket.
pub fn end_quietly_when_output_closes() {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        end_if_output_has_closed(panic);
        report(panic);
    }));
}

pub fn end_if_output_has_closed(panic: &PanicHookInfo) {
    if panic.payload_as_str().is_some_and(|it| it.starts_with("failed printing to stdout")) {
        std::process::exit(1);
    }
}
