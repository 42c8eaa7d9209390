//! The files on which this mount's programs hold locks, kept where the next daemon can read them.
//!
//! On one machine, a lock is taken from a program only by its death. So a lock that ends with an
//! incarnation or a daemon takes with it every program that has its file open in the same way, or
//! mapped. That is done once, before any call is served again, so nothing has to be inferred later.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;

use glockworks_fs::interface::InodeId;
use rustc_hash::FxHashMap;
use slab::Slab;
use zerocopy::{FromBytes, IntoBytes};

use super::exposure::{FOLDER, make_anew, path_of};
use crate::machine::users::Uses;

/// A connection, an inode and its uses, of which a free slot has none.
type Slot = [u64; 3];

#[derive(Default)]
pub struct LockedFiles {
    file: Option<(File, u64)>,
    uses: Slab<u8>,
    slots: FxHashMap<InodeId, usize>,
}

impl LockedFiles {
    pub fn left_at(mount_point: &Path) -> Uses {
        let bytes = fs::read(path_of(mount_point, "locked")).unwrap_or_default();
        let slots = bytes.chunks_exact(size_of::<Slot>()).flat_map(Slot::read_from_bytes);
        let listed = slots.filter(|&[.., uses]| uses != 0);
        listed.map(|[connection, inode, uses]| ((connection, inode), uses as u8)).collect()
    }

    pub fn keep_for(&mut self, mount_point: &Path, connection: u64) {
        let made = make_anew(&path_of(mount_point, "locked"), "holders will outlive their locks");
        self.file = made.map(|file| (file, connection));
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
