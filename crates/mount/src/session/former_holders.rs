//! Stopping a process that held a write lock when an earlier daemon of this mount point ended.
//!
//! Its descriptors are dead, but its paths lead into this mount, where it could change what the lock
//! guarded. So it may change nothing until it has closed the file that it had locked.
//!
//! Nothing is guessed: only the listed process is refused, and only its own calls wait for a look at it.

use std::path::Path;

use glockworks_fs::interface::Operations;
use nix::errno::Errno;
use nix::sys::signal::kill;
use nix::unistd::Pid;
use rustc_hash::{FxHashMap, FxHashSet};

use super::Session;
use super::call::Call;
use super::deadlines::in_time;
use super::holder_list::{Holder, HolderList};
use crate::machine::{Lane, Unseen, Worker, procfs};

/// The unit of the times in `/proc`.
const TICK_MILLISECONDS: u64 = 10;

#[derive(Default)]
pub struct Holders {
    pub list: HolderList,
    former: FxHashMap<u32, Former>,
    /// Threads of other processes. They are forgotten before their numbers can be given out again.
    cleared: FxHashSet<u32>,
}

#[derive(Clone, Default)]
struct Former {
    slots: Vec<usize>,
    /// The connections and inodes on which it held locks.
    files: FxHashSet<(u64, u64)>,
    alive_at: u64,
    /// Where such a file was last seen, which spares the next refusal a search.
    descriptor: Option<u32>,
}

impl Holders {
    pub fn take_over(&mut self, mount_point: &Path, connection: u64) {
        let listed = self.list.take_over(mount_point, connection);
        for (slot, holder) in listed.inspect_err(|it| self.list.complain(it)).unwrap_or_default() {
            let Holder { process, alive_at, connection, inode } = holder;
            let former = self.former.entry(process as u32).or_default();
            former.slots.push(slot);
            former.files.insert((connection, inode));
            former.alive_at = former.alive_at.max(alive_at);
        }
        self.sweep();
        if !self.former.is_empty() {
            tracing::warn!(processes = ?Vec::from_iter(self.former.keys().take(20)),
                "some programs held locks when the last node here ended, and can change nothing \
                 until they close those files; start them again");
        }
    }

    pub fn sweep(&mut self) {
        self.cleared = FxHashSet::default();
        let has_ended = |&it: &u32| kill(Pid::from_raw(it as i32), None) == Err(Errno::ESRCH);
        for process in Vec::from_iter(self.former.keys().copied().filter(has_ended)) {
            self.forget(process);
        }
    }

    /// The thread's process, if [`Session::rule_out_former_holder`] must come before its changes.
    pub fn former_holder(&mut self, thread: u32) -> Option<u32> {
        if self.former.is_empty() || self.cleared.contains(&thread) {
            return None;
        }
        let process = procfs::process_of(thread)?;
        if self.former.contains_key(&process) {
            return Some(process);
        }
        self.cleared.insert(thread);
        None
    }

    fn forget(&mut self, process: u32) {
        let slots = self.former.remove(&process).into_iter().flat_map(|former| former.slots);
        slots.for_each(|slot| self.list.free(slot));
    }
}

impl Former {
    /// A descriptor of the thread's for a file on which its process has lost a lock.
    fn find_descriptor(&self, process: u32, thread: u32) -> Result<Option<u32>, Unseen> {
        if procfs::start_of(process)? * TICK_MILLISECONDS > self.alive_at {
            return Ok(None);
        }
        let inodes = FxHashSet::from_iter(self.files.iter().map(|&(_, inode)| inode));
        let is_lost = |descriptor| {
            let inode = procfs::inode_behind(thread, descriptor)?;
            Ok(inodes.contains(&inode)
                && self.files.contains(&(procfs::device_behind(thread, descriptor)?, inode)))
        };
        let first_among = |descriptors: Vec<u32>| {
            let mut verdicts = descriptors.into_iter().map(|it| (it, is_lost(it)));
            let found = verdicts.find(|(_, it)| !matches!(it, Ok(false) | Err(Unseen::Ended)));
            found.map(|(descriptor, verdict)| verdict.map(|_| descriptor)).transpose()
        };
        match first_among(Vec::from_iter(self.descriptor))? {
            None => first_among(procfs::all_descriptors_of(thread)?),
            found => Ok(found),
        }
    }
}

impl<F: Operations> Session<F> {
    pub(super) async fn rule_out_former_holder(
        &self,
        call: &Call,
        process: u32,
    ) -> Result<(), Errno> {
        let thread = call.thread();
        let turn = self.shares.admit_look(call.request.header.user).await?;
        // Another of its threads may have cleared it while this one waited.
        let former = self.handles.borrow().holders.former.get(&process).cloned();
        let Some(former) = former else { return Ok(()) };
        let look = async move |_: &dyn Worker| {
            let _turn = turn;
            former.find_descriptor(process, thread)
        };
        let found = in_time(self.cache.machine.start_in(Lane::Memory, look)).await?;
        let descriptor = found.or(Err(Errno::EIO))?;
        let holders = &mut self.handles.borrow_mut().holders;
        if descriptor.is_none() {
            holders.forget(process);
            return Ok(());
        }
        holders.former.entry(process).and_modify(|former| former.descriptor = descriptor);
        Err(Errno::EIO)
    }
}
