//! The files on which this mount's programs hold locks, kept where the next daemon can read them.
//!
//! On one machine, a lock is taken from a program only by its death. So a lock that ends with an
//! incarnation or a daemon takes with it every program that has its file open in the same way, or
//! mapped. That is done once, before any call is served again, so nothing has to be inferred later.

use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use glockworks_fs::interface::InodeId;
use rustc_hash::FxHashMap;
use slab::Slab;
use zerocopy::{FromBytes, IntoBytes};

use super::exposure::FOLDER;
use crate::machine::procfs;
use crate::machine::users::Uses;

/// A connection, an inode and its uses, of which a free slot has none.
type Slot = [u64; 3];

#[derive(Default)]
pub struct LockedFiles {
    file: Option<(File, u64)>,
    uses: Slab<u8>,
    slots: FxHashMap<InodeId, usize>,
}

/// It is named after the mount point, since a clean stop leaves no mount to go by.
fn path_for(mount_point: &Path) -> io::Result<PathBuf> {
    let namespace = procfs::open("self/ns/pid")?.metadata()?.ino();
    // The next daemon may be of another version, so no library's hash will do.
    let mix = |hash: u64, &byte: &u8| hash.wrapping_mul(1_000_003) ^ u64::from(byte);
    let place = mount_point.as_os_str().as_bytes().iter().fold(0, mix);
    Ok(Path::new(FOLDER).join(format!("locked-{namespace}-{place:x}")))
}

impl LockedFiles {
    pub fn left_at(mount_point: &Path) -> Uses {
        let bytes = path_for(mount_point).and_then(fs::read).unwrap_or_default();
        let slots = bytes.chunks_exact(size_of::<Slot>()).flat_map(Slot::read_from_bytes);
        let listed = slots.filter(|&[.., uses]| uses != 0);
        listed.map(|[connection, inode, uses]| ((connection, inode), uses as u8)).collect()
    }

    pub fn keep_for(&mut self, mount_point: &Path, connection: u64) {
        let _is_there = DirBuilder::new().mode(0o700).create(FOLDER);
        let made = path_for(mount_point).and_then(|path| {
            // The list's last owner may still be running, and have it open.
            let _is_absent = fs::remove_file(&path);
            File::create_new(path)
        });
        let complain = |error: &_| tracing::warn!(%error, "cannot list locked files in {FOLDER}");
        self.file = made.inspect_err(complain).ok().map(|file| (file, connection));
    }

    /// Call before the holder hears that it has the lock.
    pub fn add(&mut self, inode: InodeId, uses: u8) {
        let slot = *self.slots.entry(inode).or_insert_with(|| self.uses.insert(0));
        if self.uses[slot] & uses != uses {
            self.uses[slot] |= uses;
            self.write(slot, inode, self.uses[slot]);
        }
    }

    pub fn remove(&mut self, inode: InodeId) {
        if let Some(slot) = self.slots.remove(&inode) {
            self.uses.remove(slot);
            self.write(slot, inode, 0);
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (InodeId, u8)> {
        self.slots.iter().map(|(&inode, &slot)| (inode, self.uses[slot]))
    }

    fn write(&self, slot: usize, inode: InodeId, uses: u8) {
        let Some((file, connection)) = &self.file else { return };
        let entry: Slot = [*connection, inode.0, uses.into()];
        if let Err(error) = file.write_all_at(entry.as_bytes(), (slot * size_of::<Slot>()) as u64) {
            tracing::warn!(%error, "cannot list a locked file in {FOLDER}");
        }
    }
}
