//! Telling the node that fences this one whether the kernel's cache is still being emptied.

use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;
use std::rc::Rc;

use glockworks_cluster::Sentry;

use super::board::Board;
use crate::fuse::device::Device;
use crate::linux::machine::Linux;

/// The supervisor and the undertaker both do this, since either may be the last. It takes a thread
/// of its own, which no purge keeps busy.
pub fn post(sentry: Sentry, socket: &OwnedFd, device: &Device, board: &File) -> io::Result<()> {
    let (socket, device, file) = (socket.try_clone()?.into(), device.clone(), board.try_clone()?);
    let stand = move || -> io::Result<()> {
        let board = Board::open(&file, Rc::new(Linux::new(device)))?;
        sentry.stand(&socket, || board.is_purge_getting_on())
    };
    std::thread::Builder::new().name("sentry".into()).spawn(stand).map(drop)
}
