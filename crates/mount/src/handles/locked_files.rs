//! The locks that this mount's programs hold, kept where the next daemon can read them.
//!
//! On one machine, a lock is taken from a program only by its death. So a lock that ends with an
//! incarnation or a daemon takes its holders with it, before any call is served again.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use glockworks_fs::interface::InodeId;
use serde::{Deserialize, Serialize};
use slab::Slab;
use zerocopy::{IntoBytes, TryFromBytes};

use super::lockers::Locker;
use crate::durability::exposure::{FOLDER, make_anew, path_of};
use crate::linux::stakes::Stake;

const SLOT_BYTES: usize = size_of::<Stake>();

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Entry {
    Handle(u64),
    /// With an account, since several users can lock one description.
    Lock(Locker, u32),
}

#[derive(Default)]
pub struct LockedFiles {
    file: Option<(File, u64)>,
    stakes: Slab<Stake>,
    slots: BTreeMap<(InodeId, Entry), usize>,
}

/// A number is given out again only when nobody has a file open on it. Its next mount empties its last
/// list by this name, since that could only have the new mount's programs killed.
fn second_name(connection: u64) -> PathBuf {
    Path::new(FOLDER).join(format!("{connection}.locked"))
}

impl Serialize for LockedFiles {
    fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.collect_seq(self.slots.iter().map(|(key, &slot)| (key, slot, self.stakes[slot])))
    }
}

impl<'a> Deserialize<'a> for LockedFiles {
    fn deserialize<D: serde::Deserializer<'a>>(from: D) -> Result<Self, D::Error> {
        let lines = Vec::<(_, usize, Stake)>::deserialize(from)?;
        let stakes = lines.iter().map(|&(_, slot, stake)| (slot, stake)).collect();
        Ok(Self {
            file: None,
            stakes,
            slots: lines.iter().map(|&(key, slot, _)| (key, slot)).collect(),
        })
    }
}

impl LockedFiles {
    /// In the list of the daemon that has handed the mount over.
    pub fn carry_on(&mut self, mount_point: &Path, connection: u64) {
        let list = File::options().write(true).open(path_of(mount_point, "locked"));
        self.file = list.ok().map(|file| (file, connection));
    }

    pub fn left_at(mount_point: &Path) -> Vec<Stake> {
        let bytes = fs::read(path_of(mount_point, "locked")).unwrap_or_default();
        bytes.chunks_exact(SLOT_BYTES).flat_map(Stake::try_read_from_bytes).collect()
    }

    pub fn keep_for(&mut self, mount_point: &Path, connection: u64) {
        let path = path_of(mount_point, "locked");
        let made = make_anew(&path, "holders will outlive their locks");
        let by_number = second_name(connection);
        let _is_absent = File::options().write(true).truncate(true).open(&by_number);
        let _is_absent = fs::remove_file(&by_number);
        let _was_logged = fs::hard_link(&path, &by_number);
        self.file = made.map(|file| (file, connection));
    }

    /// Call before the holder hears that it has the lock.
    pub fn add(&mut self, entry: Entry, stake: Stake) {
        let place = self.slots.entry((InodeId(stake.inode), entry));
        let slot = *place.or_insert_with(|| self.stakes.insert(Stake::default()));
        if std::mem::replace(&mut self.stakes[slot], stake) != stake {
            let device = self.file.as_ref().map_or(0, |&(_, connection)| connection);
            self.write(slot, Stake { device, ..stake }.as_bytes());
        }
    }

    pub fn remove_handle(&mut self, inode: InodeId, handle: u64) {
        self.remove((inode, Entry::Handle(handle)));
    }

    pub fn remove_locker(&mut self, inode: InodeId, locker: Locker) {
        let accounts = (inode, Entry::Lock(locker, 0))..=(inode, Entry::Lock(locker, u32::MAX));
        while let Some((&key, _)) = self.slots.range(accounts.clone()).next() {
            self.remove(key);
        }
    }

    pub fn remove_all_locks(&mut self) {
        let locks = self.slots.iter().filter(|&(_, &slot)| self.stakes[slot].kind.is_loss());
        Vec::from_iter(locks.map(|(&key, _)| key)).into_iter().for_each(|key| self.remove(key));
    }

    pub fn stakes(&self) -> impl Iterator<Item = Stake> {
        self.stakes.iter().map(|(_, &stake)| stake)
    }

    fn remove(&mut self, key: (InodeId, Entry)) {
        if let Some(slot) = self.slots.remove(&key) {
            self.stakes.remove(slot);
            self.write(slot, &[0; SLOT_BYTES]);
        }
    }

    fn write(&self, slot: usize, bytes: &[u8]) {
        if let Some((file, _)) = &self.file
            && let Err(error) = file.write_all_at(bytes, (slot * SLOT_BYTES) as u64)
        {
            tracing::warn!(%error, "cannot list a locked file in {FOLDER}");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::linux::stakes::Kind;

    #[test]
    fn a_list_is_void_once_another_mount_has_its_number() {
        let number = u64::MAX - u64::from(std::process::id());
        let [first, second] = ["/first", "/second"].map(Path::new);
        let mut locked = LockedFiles::default();
        locked.keep_for(first, number);
        locked.add(Entry::Handle(1), Stake { kind: Kind::RecordLock, ..Stake::default() });
        assert_eq!(LockedFiles::left_at(first).len(), 1);

        LockedFiles::default().keep_for(second, number);
        assert_eq!(LockedFiles::left_at(first), []);
        for path in [path_of(first, "locked"), path_of(second, "locked"), second_name(number)] {
            fs::remove_file(path).unwrap();
        }
    }
}
