//! The locks that this mount's programs hold, kept where the supervisor and the next daemon can read them.
//!
//! On one machine, a lock is taken from a program only by its death. So a lock that ends with an
//! incarnation or a daemon takes its holders with it, before any call is served again.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use glockworks_fs::interface::InodeId;
use glockworks_machine::linux::stakes::{Kind, Stake};
use glockworks_runtime::{now, sleep};
use nix::errno::Errno;
use rustix::fs::{FlockOperation, fcntl_lock};
use slab::Slab;
use zerocopy::IntoBytes;

use super::lockers::Locker;
use crate::durability::exposure::{FOLDER, make_anew, path_of};

const SLOT_BYTES: usize = size_of::<Stake>();
/// So many locks can be listed however full something else makes the folder.
const RESERVED_SLOTS: usize = 1024;
/// For the last node's supervisor, which may be paused, to kill the holders.
const PREDECESSOR_PATIENCE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct LockedFiles {
    /// `None` on a machine with no real processes.
    list: Option<List>,
    stakes: Slab<Stake>,
    /// With an account, since several users can lock one description.
    slots: BTreeMap<(InodeId, Locker, u32), usize>,
    keeps_ended_locks: bool,
}

struct List {
    /// `None` if it could not be made.
    file: Option<File>,
    path: PathBuf,
    device: u64,
    has_failed: bool,
}

/// A number is given out again only when nobody has a file open on it. Its next mount empties its last
/// list by this name, since that could only have the new mount's programs killed.
fn second_name(connection: u64) -> PathBuf {
    Path::new(FOLDER).join(format!("{connection}.locked"))
}

impl LockedFiles {
    /// The locks whose holders the last node here has not killed. It is given time to, since only its
    /// own processes have the tags. One that was only detached may still be serving, and has lost none.
    pub async fn left_at(mount_point: &Path, has_dead_mount: bool) -> io::Result<Vec<Stake>> {
        let (path, began) = (path_of(mount_point, "locked"), now());
        let list = match File::options().read(true).write(true).open(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
            opened => opened.map_err(|error| explain(&path, &error))?,
        };
        loop {
            let is_abandoned = list.try_lock().is_ok() || began.elapsed() > PREDECESSOR_PATIENCE;
            let stakes = Stake::listed_in(&list).map_err(|error| explain(&path, &error))?;
            if stakes.is_empty() || is_abandoned {
                return Ok(stakes.into_iter().map(Stake::inherited).collect());
            }
            if !has_dead_mount && lock_as_daemon(&list) == Err(rustix::io::Errno::AGAIN) {
                return Ok(Vec::new());
            }
            sleep(PREDECESSOR_PATIENCE / 500).await;
        }
    }

    pub fn keep_for(&mut self, mount_point: &Path, connection: u64) {
        let path = path_of(mount_point, "locked");
        let file = make_anew(&path, "every lock will be refused");
        let by_number = second_name(connection);
        let _is_absent = File::options().write(true).truncate(true).open(&by_number);
        let _is_absent = fs::remove_file(&by_number);
        let _only_spares_others = fs::hard_link(&path, &by_number);
        let _or_locks_fail =
            file.as_ref().map(|it| it.write_all_at(&vec![0; RESERVED_SLOTS * SLOT_BYTES], 0));
        let _or_it_counts_as_dead = file.as_ref().map(lock_as_daemon);
        self.list = Some(List { file, path, device: connection, has_failed: false });
    }

    pub fn path(&self) -> Option<PathBuf> {
        self.list.as_ref().map(|list| list.path.clone())
    }

    /// Call before the holder hears that it has the lock, which it must not if this fails.
    pub fn add(&mut self, locker: Locker, mut stake: Stake) -> Result<(), Errno> {
        let key = (InodeId(stake.inode), locker, stake.account);
        let Some(&slot) = self.slots.get(&key) else {
            self.write(self.stakes.vacant_key(), Some(stake))?;
            self.slots.insert(key, self.stakes.insert(stake));
            return Ok(());
        };
        stake.since = self.stakes[slot].since;
        if self.stakes[slot] != stake {
            self.write(slot, Some(stake))?;
            self.stakes[slot] = stake;
        }
        Ok(())
    }

    /// None unless the locker is a description.
    pub fn of_description(&self, inode: InodeId, locker: Locker) -> impl Iterator<Item = Stake> {
        let accounts = self.slots.range((inode, locker, 0)..=(inode, locker, u32::MAX));
        accounts.map(|(_, &slot)| self.stakes[slot]).filter(|it| it.kind == Kind::DescriptionLock)
    }

    /// For a taker that has no more of the description. During a stop, that may be for an error.
    pub fn note_letting_go(&mut self, locker: Locker, stake: Stake, time: u64) {
        let slot = self.slots.get(&(InodeId(stake.inode), locker, stake.account));
        if slot.is_some_and(|&it| self.stakes[it] == stake) && !self.keeps_ended_locks {
            let _or_its_children_die = self.add(locker, stake.let_go_at(time));
        }
    }

    pub fn keep_ended_locks(&mut self) {
        self.keeps_ended_locks = true;
    }

    pub fn remove_locker(&mut self, inode: InodeId, locker: Locker) {
        if self.keeps_ended_locks {
            return;
        }
        let accounts = (inode, locker, 0)..=(inode, locker, u32::MAX);
        while let Some((&key, _)) = self.slots.range(accounts.clone()).next() {
            self.remove(key);
        }
    }

    /// A directory stays listed for as long as it is open, since its lock is taken unheard.
    pub fn remove_all_locks(&mut self) {
        let locks =
            self.slots.iter().filter(|&(_, &it)| self.stakes[it].kind != Kind::DirectoryLock);
        for key in Vec::from_iter(locks.map(|(&key, _)| key)) {
            self.remove(key);
        }
    }

    pub fn stakes(&self) -> impl Iterator<Item = Stake> {
        self.stakes.iter().map(|(_, &stake)| stake)
    }

    fn remove(&mut self, key: (InodeId, Locker, u32)) {
        if let Some(slot) = self.slots.remove(&key) {
            self.stakes.remove(slot);
            let _or_it_counts_as_held = self.write(slot, None);
        }
    }

    fn write(&mut self, slot: usize, stake: Option<Stake>) -> Result<(), Errno> {
        let Some(list) = &mut self.list else { return Ok(()) };
        let stake = stake.map(|stake| Stake { device: list.device, ..stake });
        let bytes = stake.as_ref().map_or(&[0; SLOT_BYTES][..], Stake::as_bytes);
        let file = list.file.as_ref().ok_or(io::Error::from(io::ErrorKind::NotFound));
        let written = file.and_then(|it| it.write_all_at(bytes, (slot * SLOT_BYTES) as u64));
        if !std::mem::replace(&mut list.has_failed, written.is_err())
            && let Err(error) = &written
        {
            tracing::error!(%error, "refusing locks that cannot be listed; make room in {FOLDER}");
        }
        written.or(Err(Errno::ENOLCK))
    }
}

/// The supervisor and the undertaker take the other kind of lock.
fn lock_as_daemon(list: &File) -> rustix::io::Result<()> {
    fcntl_lock(list, FlockOperation::NonBlockingLockExclusive)
}

fn explain(list: &Path, error: &io::Error) -> io::Error {
    let list = list.display();
    io::Error::other(format!("cannot read the last node's list of locks, {list}: {error}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_is_void_once_another_mount_has_its_number() {
        let number = u64::MAX - u64::from(std::process::id());
        let [first, second] = ["/first", "/second"].map(Path::new);
        let mut locked = LockedFiles::default();
        let left = || glockworks_runtime::block_on(LockedFiles::left_at(first, true)).unwrap();
        let locker = Locker { family: glockworks_cluster::records::Family::Fcntl, owner: 1 };
        locked.keep_for(first, number);
        locked.add(locker, Stake::new(Kind::RecordLock, 1, 0)).unwrap();
        assert_eq!(left().len(), 1);

        LockedFiles::default().keep_for(second, number);
        assert_eq!(left(), []);
        for path in [path_of(first, "locked"), path_of(second, "locked"), second_name(number)] {
            fs::remove_file(path).unwrap();
        }
    }
}
