//! The directories that programs may `flock`, with their guards. They outlive the node's incarnations.
//!
//! [`super::turns`] says when a guard may be lifted.

use glockworks_cluster::records::Family;
use glockworks_fs::interface::InodeId;
use glockworks_machine::Guard;
use glockworks_machine::linux::stakes::{Kind, Stake};
use nix::errno::Errno;
use rustc_hash::FxHashMap;

use super::locked_files::LockedFiles;
use super::lockers::Locker;

/// For each user. Each directory can take two of the daemon's descriptors.
const MOST_DIRECTORIES: usize = 4096;
/// The node itself, which owns its turns.
pub const NODE: Locker = Locker { family: Family::Flock, owner: 0 };

#[derive(Default)]
pub struct Directories {
    all: FxHashMap<InodeId, Directory>,
    by_handle: FxHashMap<u64, InodeId>,
    count_by_account: FxHashMap<u32, usize>,
}

#[derive(Default)]
struct Directory {
    /// None is opened while the node has the turn.
    guard: Option<Box<dyn Guard>>,
    /// Whether the guard has the lock, so that no program here has it or can get it.
    is_shut: bool,
    handles: usize,
    /// One for each account that has had it open.
    stakes: Vec<Stake>,
}

impl Directories {
    pub fn has(&self, inode: InodeId) -> bool {
        self.all.contains_key(&inode)
    }

    pub fn inodes(&self) -> impl Iterator<Item = InodeId> {
        self.all.keys().copied()
    }

    pub fn lacks_guard(&self, inode: InodeId) -> bool {
        self.all.get(&inode).is_some_and(|it| it.guard.is_none())
    }

    pub fn give_guard(&mut self, inode: InodeId, guard: Box<dyn Guard>) {
        self.all.entry(inode).and_modify(|it| _ = it.guard.get_or_insert(guard));
    }

    /// `now` is in [`glockworks_machine::linux::stakes::ticks`].
    pub fn add(
        &mut self,
        (inode, handle): (InodeId, u64),
        account: u32,
        now: u64,
    ) -> Result<(), Errno> {
        let is_counted = |it: &Directory| it.stakes.iter().any(|stake| stake.account == account);
        let is_new = !self.all.get(&inode).is_some_and(is_counted);
        if is_new && self.count_by_account.get(&account) >= Some(&MOST_DIRECTORIES) {
            return Err(Errno::ENFILE);
        }
        let directory = self.all.entry(inode).or_default();
        if is_new {
            *self.count_by_account.entry(account).or_default() += 1;
            let stake = Stake::new(Kind::DirectoryLock, inode.0, account);
            directory.stakes.push(Stake { since: now, ..stake });
        }
        directory.handles += 1;
        self.by_handle.insert(handle, inode);
        Ok(())
    }

    /// Returns its directory, if that has no other handle.
    pub fn remove(&mut self, handle: u64) -> Option<InodeId> {
        let inode = self.by_handle.remove(&handle)?;
        let directory = self.all.get_mut(&inode).expect("every handle is counted");
        directory.handles -= 1;
        if directory.handles > 0 {
            return None;
        }
        for Stake { account, .. } in self.all.remove(&inode)?.stakes {
            let count = self.count_by_account.remove(&account).expect("every stake is counted");
            self.count_by_account.extend((count > 1).then_some((account, count - 1)));
        }
        Some(inode)
    }

    /// Has its holders and waiters killed if the node fails.
    pub fn list(&self, inode: InodeId, locked: &mut LockedFiles) -> Result<(), Errno> {
        self.all
            .get(&inode)
            .ok_or(Errno::EBADF)?
            .stakes
            .iter()
            .try_for_each(|&it| locked.add(NODE, it))
    }

    /// Fails while a program here has the lock, or there is no guard.
    pub fn shut(&mut self, inode: InodeId) -> bool {
        self.all.get_mut(&inode).is_none_or(Directory::shut)
    }

    /// Those that have a guard.
    pub fn shut_all(&mut self) -> bool {
        let guarded = self.all.values_mut().filter(|it| it.guard.is_some());
        guarded.map(Directory::shut).filter(|is_shut| !is_shut).count() == 0
    }

    /// Only for a node that has the turn.
    pub fn lift_guard(&mut self, inode: InodeId) {
        if let Some(directory) = self.all.get_mut(&inode) {
            directory.is_shut = false;
            directory.guard.iter().for_each(|guard| guard.unlock());
        }
    }
}

impl Directory {
    fn shut(&mut self) -> bool {
        self.is_shut = self.is_shut || self.guard.as_ref().is_some_and(|guard| guard.try_lock());
        self.is_shut
    }
}
