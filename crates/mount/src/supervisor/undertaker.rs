//! A third process, which does nothing until the daemon and its supervisor have both been killed.
//!
//! The kernel ends a mount's calls when the device is closed. But a thread that is blocked in a
//! notification cannot be killed, keeps the device open, and may be waiting for the answer to one
//! of those very calls. So somebody must outlive both processes. The undertaker keeps away from
//! whatever would kill them together: their process tree, session, control group and name.

use std::io::{self, Write};
use std::os::fd::RawFd;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::time::Duration;

use glockworks_runtime::{block_on, sleep, timeout};
use nix::errno::Errno;
use serde::{Deserialize, Serialize};

use super::board::Board;
use super::cover::Cover;
use super::{channel, ends, next_request, start_as};
use crate::kernel::{BackgroundLimit, Device, mount_table};
use crate::machine::procfs::{self, Unseen, status_of};
use crate::machine::{Linux, Machine, blocking};

/// Its first argument, by which this program knows its part.
pub const NAME: &str = "undertaker";
/// Neither a socket nor a process descriptor tells of a death while a thread is stuck, so we look.
const LOOK_INTERVAL: Duration = Duration::from_millis(250);
const PURGE_LIMIT: Duration = Duration::from_secs(2);

#[derive(Clone, Serialize, Deserialize)]
pub struct Charge {
    pub mount_point: PathBuf,
    pub connection: u64,
    /// The daemon and its supervisor.
    pub processes: [u32; 2],
}

#[derive(PartialEq, Eq)]
enum Life {
    Running,
    /// It has been killed, but some of its threads have not ended. Even the main one can be stuck, if
    /// it is the last to let go of the mount: the kernel then waits for an answer to `DESTROY`.
    Stuck,
    Gone,
}

/// Starts an undertaker. The result ends when that one has died.
pub async fn engage(
    descriptors: [RawFd; 2],
    charge: Charge,
) -> io::Result<impl Future<Output = ()> + use<>> {
    let arguments: Vec<_> = std::env::args_os().skip(1).collect();
    let (mut child, socket) = start_as(NAME.as_ref(), &arguments)?;
    drop(blocking::start(move || child.wait()));
    channel::send_descriptors(&socket, descriptors)?;
    let (sender, mut reports) = channel::open::<Charge, ()>(socket)?;
    let _noticed_below = sender.send(charge);
    reports.recv().await.ok_or(io::ErrorKind::UnexpectedEof)?;
    Ok(async move {
        reports.recv().await;
        drop(sender);
    })
}

/// The whole life of the process. Call before it has a second thread.
pub fn run(socket: UnixStream) -> io::Result<()> {
    nix::unistd::daemon(false, true)?;
    let _namespace = mount_table::hold_namespace()?;
    nix::sys::prctl::set_name(c"undertaker")?;
    leave_the_control_group();
    let _needs_a_capability =
        procfs::open_to_write("self/oom_score_adj").and_then(|mut file| file.write_all(b"-1000"));
    let [device, board] = channel::receive_descriptors(&socket)?;
    block_on(async {
        let (reports, mut charges) = channel::open::<(), Charge>(socket)?;
        let Some(charge) = charges.recv().await else { return Ok(()) };
        let _died_meanwhile = reports.send(());
        let device = Device::from(device);
        let is_any = |wanted| charge.processes.into_iter().map(life_of).any(|life| life == wanted);
        while is_any(Life::Running) && device.is_connected() {
            sleep(LOOK_INTERVAL).await;
        }
        // Its number may belong to another mount by now.
        if !device.is_connected() {
            return Ok(());
        }
        let background = BackgroundLimit::default();
        background.attach(charge.connection);
        background.widen();
        let machine: Rc<dyn Machine> = Rc::new(Linux::new(device));
        let board = Board::open(&board.into(), Rc::clone(&machine))?;
        let mut cover = lay_to_rest(&machine, &board, &charge).await?;
        // A mount that was being unmounted has no path to be severed by. It ends with the device.
        while is_any(Life::Stuck) || !cover.purge.is_done() {
            let _look_again = timeout(LOOK_INTERVAL, refuse(&machine, &mut cover, |_| false)).await;
        }
        Ok(())
    })
}

/// Empties the kernel's cache of a mount whose daemon has gone, and fails its calls for good.
pub async fn lay_to_rest(
    machine: &Rc<dyn Machine>,
    board: &Board,
    charge: &Charge,
) -> io::Result<Cover> {
    let cover = purge(machine, board).await;
    mount_table::sever(&charge.mount_point, charge.connection)?;
    Ok(cover)
}

pub async fn purge(machine: &Rc<dyn Machine>, board: &Board) -> Cover {
    let mut cover = Cover::begin(Rc::clone(machine), board);
    cover.refuse(Errno::ENOTCONN);
    // After an abort no notification works, and mappings would stay readable for good.
    let purged = async {
        refuse(machine, &mut cover, |cover| cover.purge.is_done()).await;
        ends::hide(machine, ends::watched_files(board)).await;
    };
    let _abort_regardless = timeout(PURGE_LIMIT, purged).await;
    cover
}

async fn refuse(machine: &Rc<dyn Machine>, cover: &mut Cover, is_done: fn(&Cover) -> bool) {
    let mut requests = Some(machine.requests());
    while !is_done(cover) {
        tokio::select! {
            biased;
            () = cover.purge.advance(), if !cover.purge.is_done() => {}
            request = next_request(&mut requests) => cover.take(request),
        }
    }
}

fn life_of(process: u32) -> Life {
    match status_of(process, ["VmSize:", "State:", "Threads:"]) {
        // A thread gives up its memory as soon as it begins to exit.
        Ok([memory, ..]) if !memory.is_empty() => Life::Running,
        Ok([_, state, _]) if !state.starts_with(['Z', 'X']) => Life::Stuck,
        Ok([.., threads]) if threads.parse().is_ok_and(|threads: u32| threads > 1) => Life::Stuck,
        Ok(_) | Err(Unseen::Ended) => Life::Gone,
        Err(Unseen::Unreadable) => Life::Running,
    }
}

/// Moves to the nearest group above that takes processes. Only groups of the second version can be
/// killed as a whole, so any of the first are kept.
fn leave_the_control_group() {
    let groups = procfs::read("self/cgroup").unwrap_or_default();
    let groups = String::from_utf8_lossy(&groups);
    let Some(own) = groups.lines().find_map(|line| line.strip_prefix("0::/")) else { return };
    let mounts = ["/sys/fs/cgroup", "/sys/fs/cgroup/unified"].map(Path::new);
    let Some(top) = mounts.into_iter().find(|top| top.join("cgroup.procs").exists()) else {
        return;
    };
    let join = |group: &Path| std::fs::write(top.join(group).join("cgroup.procs"), "0").is_ok();
    let _stays_otherwise = Path::new(own).ancestors().skip(1).any(join);
}
