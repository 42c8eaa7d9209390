//! How another program has a mount ended by force, without leaving its pages cached for good.
//!
//! The supervisor and the undertaker are known by their names, and by the abort switch that each
//! keeps open until it has been used.

use std::fs;
use std::time::{Duration, Instant};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use super::{NAME, undertaker};
use crate::kernel::abort_switch;
use crate::machine::procfs;

/// To the supervisor.
pub(super) const ORDER: Signal = Signal::SIGUSR2;
const LOOK_INTERVAL: Duration = Duration::from_millis(20);

/// Has the supervisor fail every call, empty the kernel's cache and abort the connection. Returns
/// false if that is still not done after `limit`.
pub fn empty_and_abort(connection: u64, limit: Duration) -> bool {
    let supervisors = keepers(connection, NAME);
    for &supervisor in &supervisors {
        let _just_ended = kill(supervisor, ORDER).and_then(|()| kill(supervisor, Signal::SIGCONT));
    }
    // A node that has lost its supervisor is ending anyway.
    let awaited =
        if supervisors.is_empty() { keepers(connection, undertaker::NAME) } else { supervisors };
    let began = Instant::now();
    while awaited.iter().any(|&keeper| has_switch(keeper, connection)) {
        if began.elapsed() > limit {
            return false;
        }
        std::thread::sleep(LOOK_INTERVAL);
    }
    true
}

fn keepers(connection: u64, name: &str) -> Vec<Pid> {
    // Any user can give a process that name.
    let is_named = |&process: &u32| {
        procfs::status_of(process, ["Name:", "Uid:"])
            .is_ok_and(|[found, users]| found == name && users.starts_with("0\t"))
    };
    (procfs::processes().into_iter().flatten().filter(is_named))
        .map(|process| Pid::from_raw(process as i32))
        .filter(|&process| has_switch(process, connection))
        .collect()
}

fn has_switch(process: Pid, connection: u64) -> bool {
    let mut files = fs::read_dir(format!("/proc/{process}/fd")).into_iter().flatten().flatten();
    let switch = abort_switch::path_of(connection);
    files.any(|file| file.path().read_link().is_ok_and(|target| target == switch))
}
