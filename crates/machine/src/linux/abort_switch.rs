//! Ending a connection. After that the kernel takes no notification, so the pages that it still has
//! stay readable through mappings for good. Only an empty cache may be aborted.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use glockworks_fuse::device::Device;
use nix::fcntl::{OFlag, openat};
use nix::sys::stat::Mode;

use super::bell::Bell;
use super::mount_table;

pub struct AbortSwitch {
    /// Unlike a path or a number, this never comes to mean another mount. It needs the rights of the
    /// machine's own root.
    file: Option<File>,
    mount_point: PathBuf,
    connection: u64,
    bell: Option<Arc<Bell>>,
}

impl AbortSwitch {
    pub fn of(
        device: &Device,
        mount_point: &Path,
        connection: u64,
        bell: Option<Arc<Bell>>,
    ) -> Self {
        // Once the device has lost its mount, the number may be another's.
        let file = open(connection).ok().filter(|_| device.is_connected());
        Self { file, mount_point: mount_point.into(), connection, bell }
    }

    /// Whether the kernel has let go of the mount, and so of all its pages.
    pub fn has_gone(&self) -> bool {
        self.file.as_ref().is_some_and(|own| has_gone(self.connection, own))
    }

    /// Ends every call on the mount with `ENOTCONN`, now and later, but leaves it in place.
    pub fn abort(self, device: &Device) -> io::Result<()> {
        // Afterwards, so that no `syncfs` finds the bell gone before the alarm has sounded.
        scopeguard::defer!(self.bell.iter().for_each(|bell| bell.abort()));
        match self.file.as_ref() {
            Some(mut file) => file.write_all(b"1"),
            None if device.is_connected() => mount_table::sever(&self.mount_point, self.connection),
            None => Ok(()),
        }
    }
}

pub fn open(connection: u64) -> io::Result<File> {
    let (controls, flags) = (mount_table::mount_privately("fusectl")?, OFlag::O_WRONLY);
    let path = path_of(connection);
    let name = path.strip_prefix("/").expect("it begins at the root");
    Ok(openat(controls, name, flags | OFlag::O_CLOEXEC, Mode::empty())?.into())
}

/// The kernel takes a switch away with the last use of its mount. Its number may then be another's.
pub fn has_gone(connection: u64, own: &File) -> bool {
    match open(connection).and_then(|it| it.metadata()) {
        Ok(found) => own.metadata().is_ok_and(|own| own.ino() != found.ino()),
        Err(error) => error.kind() == io::ErrorKind::NotFound,
    }
}

/// What `/proc` shows for an open switch.
pub fn path_of(connection: u64) -> PathBuf {
    format!("/{connection}/abort").into()
}
