//! Who holds locks through this mount, and who must be killed for what they have lost.

use std::collections::BTreeSet;
use std::sync::Arc;

use glockworks_fs::interface::InodeId;
use glockworks_machine::linux::killer::{Barred, Tree};
use glockworks_machine::linux::stakes::{Kind, Stake};
use glockworks_machine::linux::tags::Tag;
use nix::errno::Errno;
use rustc_hash::FxHashSet;

use super::OpenFiles;
use super::directories::Directories;
use super::locked_files::LockedFiles;
use super::lockers::Locker;
use super::programs::Claim;
use super::table::{Access, Handle, Handles};

#[derive(Default)]
pub struct Holders {
    pub locked: LockedFiles,
    pub directories: Directories,
    /// The lost stores and programs whose processes have yet to be killed.
    condemned: FxHashSet<(InodeId, Kind)>,
    /// The same for all of the `locked`.
    are_locks_lost: bool,
    pub barred: Barred,
    /// As they were when a stop began.
    pub families: Tree,
}

#[derive(Clone, Copy)]
pub struct Taker {
    pub process: u32,
    pub account: u32,
    pub is_a_description: bool,
}

impl Holders {
    /// No lock may be granted until [`Self::note_killed`].
    pub fn lose_locks(&mut self) {
        self.are_locks_lost = true;
        self.directories.shut_all();
    }

    pub fn condemned_on(&self, table: &Handles, device: u64) -> Vec<Stake> {
        let locks = self.are_locks_lost.then(|| self.locked.stakes()).into_iter().flatten();
        let files = self.condemned.iter().flat_map(|&(inode, kind)| {
            let handles = table.files.get(&inode).into_iter().flat_map(|file| &file.handles);
            let losers = handles.map(|it| &table.handles[it]).filter(|it| match kind {
                Kind::Program => it.claim == Some(Claim::Run),
                _ => it.access == Access::Both,
            });
            let accounts = BTreeSet::from_iter(losers.map(|it| it.opener.account).chain([0]));
            accounts.into_iter().map(move |account| Stake::new(kind, inode.0, account))
        });
        locks.chain(files).map(|stake| Stake { device, ..stake }).collect()
    }

    pub fn note_killed(&mut self, stakes: &[Stake]) {
        if std::mem::take(&mut self.are_locks_lost) {
            self.locked.remove_all_locks();
            self.directories.shut_all();
        }
        for stake in stakes {
            self.condemned.remove(&(InodeId(stake.inode), stake.kind));
        }
    }

    pub fn has_condemned_program(&self, inode: InodeId) -> bool {
        self.condemned.contains(&(inode, Kind::Program))
    }
}

impl<F> OpenFiles<F> {
    /// `None` if the handle's description has its tag already.
    pub fn tag_to_attach(&self, handle: u64) -> Option<Arc<Tag>> {
        let table = &mut *self.handles.borrow_mut();
        let tag = table.handles.get_mut(&handle)?.tag.get_or_insert_with(|| Tag::reserve().into());
        tag.number().is_none().then(|| Arc::clone(tag))
    }

    pub fn add_locker(&self, number: u64, locker: Locker) {
        let table = &mut *self.handles.borrow_mut();
        if let Some(handle) = table.handles.get(&number) {
            table.files.entry(handle.inode).and_modify(|file| file.lockers.add(number, locker));
        }
    }

    /// Call before the taker hears that it has the lock, which it must not if this fails.
    pub fn list_lock(
        &self,
        handle: u64,
        locker: Locker,
        taker: Taker,
        now: u64,
    ) -> Result<(), Errno> {
        self.add_locker(handle, locker);
        let table = self.handles.borrow();
        let Handle { inode, access, tag, .. } = table.handles.get(&handle).ok_or(Errno::EBADF)?;

        let (kind, tag) = match taker.is_a_description {
            true => (Kind::DescriptionLock, tag.as_ref().and_then(|it| it.number()).unwrap_or(0)),
            false => (Kind::RecordLock, 0),
        };
        let (bare, access) = (Stake::new(kind, inode.0, taker.account), *access as u16);
        self.holders
            .borrow_mut()
            .locked
            .add(locker, Stake { since: now, tag, taker: taker.process, access, ..bare })
    }

    /// Those of the handle's description whose takers may still have it.
    pub fn locks_with_takers(&self, number: u64) -> Vec<(Locker, Stake)> {
        let (table, holders) = (self.handles.borrow(), self.holders.borrow());
        let Some(Handle { inode, tag: Some(_), .. }) = table.handles.get(&number) else {
            return Vec::new();
        };
        let locks = table.files[inode].lockers.through(number).flat_map(|locker| {
            holders.locked.of_description(*inode, locker).map(move |stake| (locker, stake))
        });
        locks.filter(|(_, stake)| stake.taker_let_go_at().is_none()).collect()
    }

    pub fn has_locked_only_elsewhere(&self, inode: InodeId, locker: Locker, handle: u64) -> bool {
        let table = self.handles.borrow();
        table.files.get(&inode).is_some_and(|it| it.lockers.has_only_other_handles(locker, handle))
    }

    /// Returns it if it held any lock on the file.
    pub fn remove_locker(&self, inode: InodeId, locker: Locker) -> Option<Locker> {
        let table = &mut *self.handles.borrow_mut();
        table.files.get_mut(&inode)?.lockers.remove(locker).then(|| {
            self.holders.borrow_mut().locked.remove_locker(inode, locker);
            locker
        })
    }

    /// Returns those who have locked through this handle alone, as its own description does. A
    /// process that has locked through another as well keeps what it holds.
    pub fn take_lockers(&self, inode: InodeId, handle: u64) -> Vec<Locker> {
        let table = &mut *self.handles.borrow_mut();
        let closed = table.files.get_mut(&inode).map(|file| file.lockers.close(handle));
        closed
            .iter()
            .flatten()
            .for_each(|&locker| self.holders.borrow_mut().locked.remove_locker(inode, locker));
        closed.unwrap_or_default()
    }

    /// A broken handle does not stop a store to a page that somebody else has brought in.
    pub(super) fn condemn_mappers(&self, inode: InodeId) {
        if self.handles.borrow().is_mappable(inode) {
            self.holders.borrow_mut().condemned.insert((inode, Kind::Stores));
        }
    }

    pub(super) fn break_handle(&self, handle: u64) {
        if let Some(program) = self.handles.borrow_mut().break_handle(handle) {
            self.holders.borrow_mut().condemned.insert((program, Kind::Program));
        }
    }
}
