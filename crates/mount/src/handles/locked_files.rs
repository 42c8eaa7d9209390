//! The files on which this mount's programs hold locks, kept where the next daemon can read them.
//!
//! On one machine, a lock is taken from a program only by its death. So a lock that ends with an
//! incarnation or a daemon takes with it every program that has its file open in the same way, or
//! mapped. That is done once, before any call is served again, so nothing has to be inferred later.
//!
//! Anybody can lock what they can read, so only the programs of the user who locked count, unless
//! that is root. So does the process that took the lock, which may be a server that changes its user.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::ops::RangeInclusive;
use std::os::unix::fs::FileExt;
use std::path::Path;

use glockworks_fs::interface::InodeId;
use slab::Slab;
use zerocopy::{FromBytes, IntoBytes};

use crate::durability::exposure::{FOLDER, make_anew, path_of};
use crate::linux::users::{Uses, Whose};

/// A connection, an inode and a [`Holder`]. A free slot has no uses.
type Slot = [u64; 4];

/// A user who has locked through one handle.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Holder {
    pub uses: u8,
    pub account: u32,
    /// The last to do so.
    pub process: u32,
}

impl Holder {
    fn suspects(self) -> [(Whose, u8); 2] {
        let user = if self.account == 0 { Whose::Anybody } else { Whose::Account(self.account) };
        [user, Whose::Process(self.process)].map(|whose| (whose, self.uses))
    }
}

#[derive(Default)]
pub struct LockedFiles {
    file: Option<(File, u64)>,
    holders: Slab<Holder>,
    /// By file, handle and account.
    slots: BTreeMap<(InodeId, u64, u32), usize>,
}

impl LockedFiles {
    pub fn left_at(mount_point: &Path) -> Uses {
        let bytes = fs::read(path_of(mount_point, "locked")).unwrap_or_default();
        let slots = bytes.chunks_exact(size_of::<Slot>()).flat_map(Slot::read_from_bytes);
        let mut left = Uses::default();
        for [connection, inode, who, uses] in slots.filter(|&[.., uses]| uses != 0) {
            let holder =
                Holder { uses: uses as u8, account: (who >> 32) as u32, process: who as u32 };
            for (whose, uses) in holder.suspects() {
                *left.entry((connection, inode, whose)).or_default() |= uses;
            }
        }
        left
    }

    pub fn keep_for(&mut self, mount_point: &Path, connection: u64) {
        let made = make_anew(&path_of(mount_point, "locked"), "holders will outlive their locks");
        self.file = made.map(|file| (file, connection));
    }

    /// Call before the holder hears that it has the lock.
    pub fn add(&mut self, inode: InodeId, handle: u64, holder: Holder) {
        let entry = self.slots.entry((inode, handle, holder.account));
        let slot = *entry.or_insert_with(|| self.holders.insert(Holder::default()));
        if std::mem::replace(&mut self.holders[slot], holder) != holder {
            self.write(slot, inode, holder);
        }
    }

    pub fn remove(&mut self, inode: InodeId, handles: RangeInclusive<u64>) {
        let keys = (inode, *handles.start(), 0)..=(inode, *handles.end(), u32::MAX);
        for (_, slot) in Vec::from_iter(self.slots.extract_if(keys, |_, _| true)) {
            self.holders.remove(slot);
            self.write(slot, inode, Holder::default());
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = ((InodeId, Whose), u8)> {
        self.slots.iter().flat_map(|(&(inode, ..), &slot)| {
            self.holders[slot].suspects().map(|(whose, uses)| ((inode, whose), uses))
        })
    }

    fn write(&self, slot: usize, inode: InodeId, Holder { uses, account, process }: Holder) {
        let Some((file, connection)) = &self.file else { return };
        let who = u64::from(account) << 32 | u64::from(process);
        let entry: Slot = [*connection, inode.0, who, uses.into()];
        if let Err(error) = file.write_all_at(entry.as_bytes(), (slot * size_of::<Slot>()) as u64) {
            tracing::warn!(%error, "cannot list a locked file in {FOLDER}");
        }
    }
}
