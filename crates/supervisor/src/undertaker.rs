//! A third process, which does nothing until the daemon and its supervisor have both been killed, or
//! one of them has and the other lets the lease run out.
//!
//! The kernel ends a mount's calls when the device is closed. But a thread that is blocked in a
//! notification cannot be killed, keeps the device open, and may be waiting for the answer to one
//! of those very calls. So somebody must outlive both processes. The undertaker keeps away from
//! whatever would kill them together: their process tree, session, control group and name.

use std::ffi::{CStr, CString};
use std::io::{self, Write};
use std::os::fd::RawFd;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures::future::{FusedFuture, FutureExt};
use glockworks_fuse::device::Device;
use glockworks_machine::Machine;
use glockworks_machine::linux::abort_switch::AbortSwitch;
use glockworks_machine::linux::background::BackgroundLimit;
use glockworks_machine::linux::bell::Bell;
use glockworks_machine::linux::loan_book::LoanBook;
use glockworks_machine::linux::machine::Linux;
use glockworks_machine::linux::procfs::{self, Unseen, status_of};
use glockworks_machine::linux::{mount_table, starvation, tags};
use glockworks_runtime::{block_on, sleep, timeout};

use super::board::Board;
use super::channel::{self, Charge};
use super::holders::Holders;
use super::{LEASE_MARGIN, Proof, last_purge, reap, sentry, start_as};

/// Its name, and its first argument, by which this program knows its part.
pub const NAME: &str = "undertaker";
/// Neither a socket nor a process descriptor tells of a death while a thread is stuck, so we look.
const LOOK_INTERVAL: Duration = Duration::from_millis(250);
const SHORTEST_LOOK_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Life {
    Running,
    /// It has been killed, but some of its threads have not ended. Even the main one can be stuck, if
    /// it is the last to let go of the mount: the kernel then waits for an answer to `DESTROY`.
    Stuck,
    Gone,
}

/// Starts an undertaker. The result ends when that one has died.
pub async fn engage(
    descriptors: [RawFd; 7],
    bell: Option<&Bell>,
    charge: Charge,
) -> io::Result<impl Future<Output = ()> + use<>> {
    let arguments: Vec<_> = std::env::args_os().skip(1).collect();
    let (process, socket) = start_as(NAME.as_ref(), &arguments)?;
    drop(reap(process));
    channel::send_descriptors(&socket, descriptors, bell)?;
    let (sender, mut reports) = channel::open::<Charge, ()>(socket)?;
    let _noticed_below = sender.send(charge);
    reports.recv().await.ok_or(io::ErrorKind::UnexpectedEof)?;
    Ok(async move {
        reports.recv().await;
        drop(sender);
    })
}

/// Takes this process away from whatever would kill the daemon. Call before it has a second thread.
pub fn keep_apart(name: &CStr) -> io::Result<()> {
    nix::unistd::daemon(false, true)?;
    nix::sys::prctl::set_name(name)?;
    leave_the_control_group();
    let _needs_a_capability =
        procfs::open_to_write("self/oom_score_adj").and_then(|mut file| file.write_all(b"-1000"));
    Ok(())
}

/// The whole life of the process. Call before it has a second thread.
pub fn run(socket: UnixStream) -> io::Result<()> {
    keep_apart(&CString::new(NAME)?)?;
    let _namespace = mount_table::hold_namespace()?;
    let ([device, board, post, proof, tag_set, _vault, _pipe], bell) =
        channel::receive_descriptors(&socket)?;
    tags::share_set(tag_set);
    block_on(async {
        let (reports, mut charges) = channel::open::<(), Charge>(socket)?;
        let Some(charge) = charges.recv().await else { return Ok(()) };
        let (device, proof) = (Device::from(device), Proof::from(proof));
        let bell =
            bell.map(|it| Bell::over(it, device.clone(), &charge.mount_point)).transpose()?;
        let switch = AbortSwitch::of(&device, &charge.mount_point, charge.connection, bell);
        let holders = Holders::of(&charge);
        let _died_meanwhile = reports.send(());
        let machine: Rc<dyn Machine> = Rc::new(Linux::new(device.clone()));
        let file = board.into();
        charge
            .sentry
            .map(|it| sentry::post(it, &post, &device, &file, charge.processes[0]))
            .transpose()?;
        let board = Board::open(&file, Rc::clone(&machine))?;
        let loans = LoanBook::open(&file)?;
        starvation::enter_loans_in(&file)?;
        await_deaths(&device, &board, &loans, &charge, charges.recv()).await;
        end_orphaned_loans(&device, &loans, charge.processes[0]);
        // Its number may belong to another mount by now.
        if !device.is_connected() || !board.close_office(charge.number) {
            return Ok(());
        }
        let background = BackgroundLimit::default();
        background.attach(charge.connection);
        background.widen();
        let mut cover = holders.end_with_the_mount(&machine, &board).await;
        if cover.purge.is_done() {
            proof.note_purge(&device, cover.has_open_files(&board));
        }
        sentry::prepare_farewell(&*machine, &device, (&board, &proof), &cover, charge.processes[0]);
        sentry::prepare_farewell_if_unmounted(
            (&switch, &device),
            &board,
            &post,
            charge.processes[0],
        )
        .await;
        board.forsake();
        starvation::end_loans(&loans);
        switch.abort(&device)?;
        // Without a switch, a mount that is out of the tree ends only with the device.
        let is_any_stuck = || charge.processes.into_iter().any(|it| life_of(it) == Life::Stuck);
        while device.is_connected() && (is_any_stuck() || !cover.purge.is_done()) {
            last_purge::refuse_for(&machine, &mut cover, LOOK_INTERVAL).await;
        }
        sentry::linger(&board, charge.sentry, &post, &proof).await;
        Ok(())
    })
}

/// Ends when nobody else can be relied on to empty the kernel's cache in time, or the mount has ended,
/// or has another supervisor.
async fn await_deaths(
    device: &Device,
    board: &Board,
    loans: &LoanBook,
    charge: &Charge,
    hung_up: impl Future,
) {
    let mut hung_up = pin!(hung_up.fuse());
    while device.is_connected() && !board.has_passed_on(charge.number) {
        let calm = board.lease_left().saturating_sub(LEASE_MARGIN);
        // A supervisor that is not covering has no thread that could be stuck, so its socket tells.
        let is_all_well = !calm.is_zero() && !hung_up.is_terminated() && !board.is_covering();
        if is_all_well && loans.review(false).next().is_none() {
            let _or_the_lease_is_short = timeout(calm, &mut hung_up).await;
            continue;
        }
        end_orphaned_loans(device, loans, charge.processes[0]);
        match charge.processes.map(|process| life_of(process) == Life::Running) {
            [false, false] => return,
            // The supervisor may be paused. If it is at work, it is only helped.
            [false, true] if calm.is_zero() => return,
            // Nobody will hand a covered mount back. The daemon can still write back what it has.
            [true, false] if (calm.is_zero() || board.is_covering()) && device.is_connected() => {
                return tracing::error!("no supervisor and no lease; ending the mount");
            }
            _ => sleep(calm.clamp(SHORTEST_LOOK_INTERVAL, LOOK_INTERVAL)).await,
        }
    }
}

fn end_orphaned_loans(device: &Device, loans: &LoanBook, daemon: u32) {
    if !device.is_connected() || life_of(daemon) != Life::Running {
        starvation::end_loans(loans);
    }
    starvation::end_loans_if_stopped(loans, daemon);
}

/// A process that cannot be looked at counts as running, so the caller must look again.
pub fn life_of(process: u32) -> Life {
    look_at(process).unwrap_or(Life::Running)
}

/// Waits until the process can be looked at.
pub async fn certain_life_of(process: u32) -> Life {
    loop {
        match look_at(process) {
            Some(life) => return life,
            None => sleep(SHORTEST_LOOK_INTERVAL).await,
        }
    }
}

fn look_at(process: u32) -> Option<Life> {
    Some(match status_of(process, ["VmSize:", "State:", "Threads:"]) {
        // A thread gives up its memory as soon as it begins to exit.
        Ok([memory, ..]) if !memory.is_empty() => Life::Running,
        Ok([_, state, _]) if !state.starts_with(['Z', 'X']) => Life::Stuck,
        Ok([.., threads]) if threads.parse().is_ok_and(|threads: u32| threads > 1) => Life::Stuck,
        Ok(_) | Err(Unseen::Ended) => Life::Gone,
        Err(Unseen::Unreadable) => return None,
    })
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
