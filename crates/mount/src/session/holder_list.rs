//! The processes that hold write locks through this mount, kept where the next daemon can read them.
//!
//! A holder is listed before it hears that it has the lock, and stays until it holds nothing on the
//! file. The list is named after the mount point, since a clean stop leaves no mount to go by.

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use glockworks_fs::interface::InodeId;
use slab::Slab;
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes};

use super::exposure::FOLDER;
use crate::machine::procfs;

/// One slot of the file. A free one is all zeros.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Holder {
    pub process: u64,
    /// In milliseconds since boot. A process that started later has only inherited the number.
    pub alive_at: u64,
    pub connection: u64,
    pub inode: u64,
}

/// What a lock belongs to: a process by the kernel's number for it, or else a handle.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Tenure {
    Process(u64),
    Description(u64),
    Flock(u64),
}

/// Lists nothing until [`Self::take_over`] has been called.
#[derive(Default)]
pub struct HolderList {
    file: Option<File>,
    connection: u64,
    /// The process in each slot.
    slots: Slab<u64>,
    listed: BTreeMap<(InodeId, Tenure), usize>,
    has_complained: bool,
}

/// A process's number means something only in its namespace.
fn path_for(mount_point: &Path) -> io::Result<PathBuf> {
    let namespace = procfs::open("self/ns/pid")?.metadata()?.ino();
    // The next daemon may be of another version, so no library's hash will do.
    let mix = |hash: u64, &byte: &u8| hash.wrapping_mul(1_000_003) ^ u64::from(byte);
    let place = mount_point.as_os_str().as_bytes().iter().fold(0, mix);
    Ok(Path::new(FOLDER).join(format!("holders-{namespace}-{place:x}")))
}

impl HolderList {
    /// Returns those whom the last daemon had listed, with their slots. They stay listed until they
    /// are freed, since this daemon may end before they have closed their files.
    pub fn take_over(
        &mut self,
        mount_point: &Path,
        connection: u64,
    ) -> io::Result<Vec<(usize, Holder)>> {
        let path = path_for(mount_point)?;
        let bytes = fs::read(&path).unwrap_or_default();
        let slots = bytes.chunks_exact(size_of::<Holder>());
        let mut former = Vec::from_iter(slots.flat_map(Holder::read_from_bytes));
        // A connection's number is given out again only when nobody has a file open on it.
        former.retain(|holder| holder.process != 0 && holder.connection != connection);

        // The list's last owner may still be running, and have it open.
        let draft = path.with_extension("new");
        let _is_there = DirBuilder::new().mode(0o700).create(FOLDER);
        let made = File::create(&draft).and_then(|file| {
            file.write_all_at(former.as_bytes(), 0)?;
            fs::rename(&draft, &path).map(|()| file)
        });
        (self.file, self.connection) = (made.inspect_err(|it| self.complain(it)).ok(), connection);
        Ok(former.into_iter().map(|holder| (self.slots.insert(holder.process), holder)).collect())
    }

    pub fn add(&mut self, inode: InodeId, tenure: Tenure, process: u32, uptime: Duration) {
        if self.file.is_none() {
            return;
        }
        let slot = *self.listed.entry((inode, tenure)).or_insert_with(|| self.slots.insert(0));
        let (process, alive_at) = (process.into(), uptime.as_millis() as u64);
        if std::mem::replace(&mut self.slots[slot], process) != process {
            let holder = Holder { process, alive_at, connection: self.connection, inode: inode.0 };
            self.write(slot, holder);
        }
    }

    pub fn remove(&mut self, inode: InodeId, tenure: Tenure) {
        if let Some(slot) = self.listed.remove(&(inode, tenure)) {
            self.free(slot);
        }
    }

    pub fn release(&mut self, inode: InodeId, handle: u64) {
        self.remove(inode, Tenure::Description(handle));
        self.remove(inode, Tenure::Flock(handle));
    }

    pub fn free(&mut self, slot: usize) {
        self.slots.remove(slot);
        self.write(slot, Holder::new_zeroed());
    }

    fn write(&mut self, slot: usize, holder: Holder) {
        let offset = (slot * size_of::<Holder>()) as u64;
        if let Some(Err(error)) =
            self.file.as_ref().map(|file| file.write_all_at(holder.as_bytes(), offset))
        {
            self.complain(&error);
        }
    }

    pub fn complain(&mut self, error: &io::Error) {
        if !std::mem::replace(&mut self.has_complained, true) {
            tracing::warn!(%error,
                "cannot list the holders of locks in {FOLDER}, so the next daemon will not stop \
                 them; check that file system");
        }
    }
}
