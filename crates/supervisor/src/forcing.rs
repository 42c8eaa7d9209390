//! How another program has a mount ended by force, without leaving its pages cached for good.
//!
//! A mount's daemon, supervisor and undertaker are known by its abort switch, which each keeps open
//! until it has been used.

use std::io::{self, Write};
use std::path::Path;
use std::time::{Duration, Instant};

use glockworks_machine::linux::census;
use glockworks_machine::linux::{abort_switch, mount_table, procfs};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use super::NAME;
use super::undertaker::{self, Life, life_of};

/// To the supervisor.
pub(super) const ORDER: Signal = Signal::SIGUSR2;
const LOOK_INTERVAL: Duration = Duration::from_millis(20);
/// A command must end, even if the purge does not.
const PATIENCE: Duration = Duration::from_secs(60);

/// Has the supervisor fail every call, empty the kernel's cache and abort the connection. If this
/// gives up waiting, that work goes on, and the caller must not cut it short.
pub fn empty_and_abort(mount_point: &Path) -> io::Result<()> {
    let Some(connection) = mount_table::connection_at(mount_point)? else { return Ok(()) };
    let signal = |process: u32, signal| kill(Pid::from_raw(process as i32), signal);
    let (began, mut awaited) = (Instant::now(), Vec::new());
    while mount_table::connection_at(mount_point)? == Some(connection) {
        // One that has let go of the switch may have died, or made way for another.
        if !awaited.iter().any(|&keeper| has_switch(keeper, connection)) {
            let (undertakers, supervisors) =
                (keepers(connection, undertaker::NAME), keepers(connection, NAME));
            supervisors.iter().for_each(|&it| _ = signal(it, ORDER));
            awaited = if supervisors.is_empty() { undertakers } else { supervisors };
            awaited.iter().for_each(|&it| _ = signal(it, Signal::SIGCONT));
            if awaited.is_empty() {
                break;
            }
        }
        if began.elapsed() > PATIENCE {
            return Err(io::Error::other(
                "its calls now fail, but the kernel is still dropping its pages; try again later, or \
                 kill the programs that use it and run `umount --internal-only --force`",
            ));
        }
        std::thread::sleep(LOOK_INTERVAL);
    }
    Ok(())
}

/// Frees the programs on a mount whose three processes have all been killed, if a thread of theirs
/// that cannot end is keeping the connection open. Nobody could empty the cache any more.
///
/// It takes seeing such a thread, since a living node may be in a namespace that we cannot see.
pub fn abort_if_abandoned(mount_point: &Path) -> io::Result<()> {
    let Some(connection) = mount_table::connection_at(mount_point)? else { return Ok(()) };
    // Opened first, since the number may be another mount's by the end of the search.
    let Ok(mut switch) = abort_switch::open(connection) else { return Ok(()) };
    let all = |wanted| roots_processes().filter(move |&process| life_of(process) == wanted);
    // A main thread that has ended shows no files.
    let mut stuck = all(Life::Stuck).flat_map(procfs::threads_of);
    if stuck.any(|thread| has_switch(thread, connection))
        && !all(Life::Running).any(|it| it != std::process::id() && has_switch(it, connection))
    {
        tracing::warn!("all of the last node's processes were killed; failing its calls");
        switch.write_all(b"1")?;
    }
    Ok(())
}

/// Lets the mount's supervisor and undertaker go on, if a signal has stopped them.
pub fn wake_keepers(connection: u64) {
    for keeper in [NAME, undertaker::NAME].into_iter().flat_map(|name| keepers(connection, name)) {
        let _has_ended = kill(Pid::from_raw(keeper as i32), Signal::SIGCONT);
    }
}

/// Any user can give a process the name of one of ours.
fn roots_processes() -> impl Iterator<Item = u32> {
    let is_roots = |&process: &u32| {
        procfs::status_of(process, ["Uid:"]).is_ok_and(|[users]| users.starts_with("0\t"))
    };
    census::processes().into_iter().flatten().filter(is_roots)
}

fn keepers(connection: u64, name: &str) -> Vec<u32> {
    let is_named =
        |&process: &u32| procfs::status_of(process, ["Name:"]).is_ok_and(|[it]| it == name);
    roots_processes().filter(is_named).filter(|&it| has_switch(it, connection)).collect()
}

fn has_switch(thread: u32, connection: u64) -> bool {
    let switch = abort_switch::path_of(connection);
    let target_of = |descriptor| procfs::read_link(&format!("{thread}/fd/{descriptor}")).ok();
    procfs::descriptors_of(thread).into_iter().filter_map(target_of).any(|it| it == switch)
}
