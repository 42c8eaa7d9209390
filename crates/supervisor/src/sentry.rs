//! Telling the node that fences this one how far the emptying of the kernel's cache has got.

use std::fs::File;
use std::io;
use std::net::UdpSocket;
use std::os::fd::OwnedFd;
use std::rc::Rc;
use std::time::Duration;

use glockworks_cluster::{Remains, Sentry};
use glockworks_fuse::device::Device;
use glockworks_machine::Machine;
use glockworks_machine::linux::abort_switch::AbortSwitch;
use glockworks_machine::linux::machine::Linux;
use glockworks_runtime::{now, sleep};

use super::board::{Board, Farewell, Row};
use super::cover::Cover;
use super::undertaker::{Life, life_of};
use super::{Proof, Word, last_sentry};

/// A node is usually being fenced within a tenth of this after its death.
const LINGERING: Duration = Duration::from_millis(750);
/// The kernel takes the switch away just after it has ended the connection.
const UNMOUNTING: Duration = Duration::from_secs(2);
const LOOK_INTERVAL: Duration = Duration::from_millis(10);

/// The supervisor and the undertaker both do this, since either may be the last. It takes a thread
/// of its own, which no purge keeps busy.
pub fn post(
    sentry: Sentry,
    socket: &OwnedFd,
    device: &Device,
    board: &File,
    daemon: u32,
) -> io::Result<()> {
    let (socket, device, file) = (socket.try_clone()?.into(), device.clone(), board.try_clone()?);
    let stand = move || -> io::Result<()> {
        let board = Board::open(&file, Rc::new(Linux::new(device)))?;
        let remains = || match board.is_purge_getting_on() {
            _ if board.is_farewell(Farewell::Ready) => farewell(board.is_in_use()),
            true => Remains::BeingDropped,
            false => Remains::Leased,
        };
        let is_alive = |member| board.has_member(member) && life_of(daemon) == Life::Running;
        sentry.stand(&socket, remains, || board.advance_farewell(Farewell::Said), is_alive);
        Ok(())
    };
    std::thread::Builder::new().name("sentry".into()).spawn(stand).map(drop)
}

pub fn farewell(is_in_use: bool) -> Remains {
    if is_in_use { Remains::OpenFiles } else { Remains::Nothing }
}

/// Call between the last purge and the abort. Ends the attributes' timeouts, as the lease's end would.
/// That puts the names out of reach too, since every step of a walk checks a directory's mode.
pub fn prepare_farewell(
    machine: &dyn Machine,
    device: &Device,
    (board, proof): (&Board, &Proof),
    cover: &Cover,
    daemon: u32,
) {
    if proof.get(Word::Switched).is_some() && cover.has_open_files(board) {
        board.note_in_use();
    }
    // A daemon that is alive may still be answering other nodes under its lease.
    if !cover.is_all_gone || life_of(daemon) == Life::Running {
        return;
    }
    for (node, row) in board.rows() {
        if let Row::Attributes | Row::Timed = row {
            let _not_cached = machine.invalidate_attributes(node);
        }
    }
    // After an abort, notifications do nothing.
    if device.is_connected() {
        board.advance_farewell(Farewell::Ready);
    }
}

/// Call after [`prepare_farewell`]. A detached mount ends with its last user, who may just have been
/// killed. That leaves no connection to purge through, but unlike an abort it leaves no pages either.
pub async fn prepare_farewell_if_unmounted(
    (switch, device): (&AbortSwitch, &Device),
    board: &Board,
    socket: &OwnedFd,
    daemon: u32,
) {
    let end = now() + UNMOUNTING;
    if !is_far(socket) || device.is_connected() || life_of(daemon) == Life::Running {
        return;
    }
    while !board.is_farewell(Farewell::Ready) && now() < end {
        match switch.has_gone() {
            true => board.advance_farewell(Farewell::Ready),
            false => sleep(LOOK_INTERVAL).await,
        }
    }
}

/// Whether the farm may have other machines.
fn is_far(socket: &OwnedFd) -> bool {
    let address = socket.try_clone().and_then(|it| UdpSocket::from(it).local_addr());
    address.is_ok_and(|it| !it.ip().is_loopback())
}

/// Keeps a sentry for a farewell that is ready. On a farm of one machine that only saves time, since the
/// fencer can read the proof. On any other it is the proof, and may not be asked for until much later.
pub async fn linger(board: &Board, sentry: Option<Sentry>, socket: &OwnedFd, proof: &Proof) {
    if !board.is_farewell(Farewell::Ready) {
        return;
    }
    if let Some(sentry) = sentry.filter(|_| is_far(socket) && proof.get(Word::Guarded).is_some()) {
        match last_sentry::start(sentry, socket, proof, board.is_in_use()) {
            Ok(()) => return,
            Err(error) => tracing::error!(%error, "cannot leave a sentry behind"),
        }
    }
    let end = now() + LINGERING.min(board.lease_left());
    while !board.is_farewell(Farewell::Said) && now() < end {
        sleep(LOOK_INTERVAL).await;
    }
}
