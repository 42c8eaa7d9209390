//! Changes that were accepted and then lost, and who must be told.
//!
//! A fencing loses what was not durable, and a full volume can refuse a mapping's pages. A later
//! sync would then find nothing to write, and succeed. So a loss stays with its inode, whether or
//! not that is open, and fails one sync of each of these:
//!
//! - every handle that was opened before the first sync learnt of the loss, as on a local disk;
//! - every thread that had changed the inode, so that a neighbour's sync cannot use up its error.
//!
//! A store names no thread. So any thread may have made one through a handle that can be mapped and
//! that was open at the loss, unless it began after the first sync through such a handle.
//!
//! `syncfs` follows the same rule, with the whole mount in place of an inode. It comes with no handle,
//! so every process that was running when the first one learnt of the loss is taken to have had one.
//! One from outside our process namespace, such as the machine's own `sync`, fails after any loss.

use std::collections::VecDeque;

use glockworks_fs::interface::InodeId;
use nix::errno::Errno;
use rustc_hash::{FxHashMap, FxHashSet};

/// Several fencings' worth. Beyond it, the oldest is left for `syncfs` alone to report.
const MOST_LOSSES: usize = 100_000;

/// Handles are numbered in the order of their opening.
pub type HandleNumber = u64;

#[derive(Default)]
pub struct Losses {
    of_inodes: FxHashMap<InodeId, Loss>,
    oldest_first: VecDeque<InodeId>,
    of_the_mount: Option<Loss>,
    /// How often a kernel that sends no `SYNCFS` has had to be told: of each such loss, and for each caller.
    alarms: u64,
    untold_processes: FxHashSet<u32>,
}

struct Loss {
    error: Errno,
    /// The newest handle when the loss happened.
    happened_at: HandleNumber,
    /// The newest handle when a sync first reported it.
    reported_at: Option<HandleNumber>,
    told_handles: FxHashSet<HandleNumber>,
    untold_authors: FxHashSet<u32>,
    /// The threads that may have lost a store, once they have been listed.
    untold_storers: Option<FxHashSet<u32>>,
}

impl Loss {
    /// Authors who have not heard of an `earlier` loss must still be told.
    fn new(error: Errno, newest: HandleNumber, earlier: Option<Self>, authors: &[u32]) -> Self {
        let mut untold_authors = earlier.map(|loss| loss.untold_authors).unwrap_or_default();
        if untold_authors.len() > MOST_LOSSES {
            untold_authors.clear();
        }
        untold_authors.extend(authors);
        let told_handles = FxHashSet::default();
        Self {
            error,
            happened_at: newest,
            reported_at: None,
            told_handles,
            untold_authors,
            untold_storers: None,
        }
    }

    fn tell(&mut self, handle: HandleNumber, thread: u32, newest: HandleNumber) -> Option<Errno> {
        let is_old = handle <= *self.reported_at.get_or_insert(newest);
        let is_news_to_handle = is_old && self.told_handles.insert(handle);
        let is_news_to_storer = self
            .untold_storers
            .as_mut()
            .is_some_and(|it| handle <= self.happened_at && it.remove(&thread));
        (self.untold_authors.remove(&thread) || is_news_to_handle || is_news_to_storer)
            .then_some(self.error)
    }
}

impl Losses {
    /// Returns the inode whose loss was forgotten to make room.
    pub fn note(
        &mut self,
        inode: InodeId,
        error: Errno,
        newest: HandleNumber,
        authors: &[u32],
    ) -> Option<InodeId> {
        self.alarms += 1;
        self.of_the_mount = Some(Loss::new(error, newest, self.of_the_mount.take(), authors));
        self.note_for_inode(inode, error, newest, authors)
    }

    /// As [`Self::note`], but no `syncfs` hears of it.
    pub fn note_for_inode(
        &mut self,
        inode: InodeId,
        error: Errno,
        newest: HandleNumber,
        authors: &[u32],
    ) -> Option<InodeId> {
        let earlier = self.of_inodes.remove(&inode);
        if earlier.is_none() {
            self.oldest_first.push_back(inode);
        }
        self.of_inodes.insert(inode, Loss::new(error, newest, earlier, authors));
        let oldest =
            (self.oldest_first.len() > MOST_LOSSES).then(|| self.oldest_first.pop_front())??;
        self.of_inodes.remove(&oldest);
        Some(oldest)
    }

    /// As [`Self::note_for_inode`], for a loss that may be another node's. No `close` hears of that.
    pub fn note_from_record(
        &mut self,
        inode: InodeId,
        error: Errno,
        newest: HandleNumber,
        authors: &[u32],
    ) -> Option<InodeId> {
        let own = self.of_inodes.get_mut(&inode);
        let own = own.map(|it| (it.happened_at, it.untold_storers.take())).unwrap_or_default();
        let forgotten = self.note_for_inode(inode, error, newest, authors);
        self.of_inodes
            .entry(inode)
            .and_modify(|loss| (loss.happened_at, loss.untold_storers) = own);
        forgotten
    }

    /// Whether a sync through this handle, which stores may have come through, must list the threads.
    pub fn lacks_storers(&self, inode: InodeId, handle: HandleNumber) -> bool {
        let lacks_them = |loss: &Loss| handle <= loss.happened_at && loss.untold_storers.is_none();
        self.of_inodes.get(&inode).is_some_and(lacks_them)
    }

    pub fn list_storers(&mut self, inode: InodeId, running: Vec<u32>) {
        if let Some(loss) = self.of_inodes.get_mut(&inode) {
            loss.untold_storers.get_or_insert_with(|| running.into_iter().collect());
        }
    }

    /// For an author of a loss by an earlier daemon, which may have told everybody else.
    pub fn owe(&mut self, inode: InodeId, thread: u32) {
        let reported = || {
            self.oldest_first.push_back(inode);
            Loss { reported_at: Some(0), ..Loss::new(Errno::EIO, 0, None, &[]) }
        };
        self.of_inodes.entry(inode).or_insert_with(reported).untold_authors.insert(thread);
    }

    /// For the daemon before this one, which may have lost more than it listed.
    pub fn note_crash(&mut self) {
        self.alarms += 1;
        self.of_the_mount = Some(Loss::new(Errno::EIO, 0, self.of_the_mount.take(), &[]));
    }

    /// Returns the inodes that had any.
    pub fn forget_all(&mut self) -> VecDeque<InodeId> {
        (self.of_inodes, self.of_the_mount) = Default::default();
        std::mem::take(&mut self.oldest_first)
    }

    /// The error that a sync of `inode` must end with, or without one a sync of the whole mount.
    pub fn tell(
        &mut self,
        inode: Option<InodeId>,
        (handle, thread): (HandleNumber, u32),
        newest: HandleNumber,
    ) -> Result<(), Errno> {
        let loss = match inode {
            Some(inode) => self.of_inodes.get_mut(&inode),
            None => self.of_the_mount.as_mut(),
        };
        loss.and_then(|loss| loss.tell(handle, thread, newest)).map_or(Ok(()), Err)
    }

    pub fn has_any(&self) -> bool {
        self.of_the_mount.is_some()
    }

    pub fn alarms(&self) -> u64 {
        self.alarms
    }

    pub fn note_alarm(&mut self) {
        self.alarms += 1;
    }

    /// Whether there is a loss that no `syncfs` has reported.
    pub fn has_untold(&self) -> bool {
        self.of_the_mount.as_ref().is_some_and(|loss| loss.reported_at.is_none())
    }

    /// The error that a `syncfs` owes to its `process`. Call just before [`Self::tell`].
    pub fn tell_process(&mut self, process: u32, running: Vec<u32>) -> Result<(), Errno> {
        let Some(loss) = &self.of_the_mount else { return Ok(()) };
        if loss.reported_at.is_none() {
            self.untold_processes = running.into_iter().collect();
        }
        if self.untold_processes.remove(&process) { Err(loss.error) } else { Ok(()) }
    }

    /// The latest loss, if there has ever been one. This does not count as telling anybody.
    pub fn latest(&self) -> Result<(), Errno> {
        self.of_the_mount.as_ref().map_or(Ok(()), |loss| Err(loss.error))
    }

    /// The error that closing a handle must end with. Few programs look at that, so it does not
    /// count as telling anybody.
    pub fn on_closing(&self, inode: InodeId, handle: HandleNumber) -> Result<(), Errno> {
        let is_news =
            |loss: &&Loss| handle <= loss.happened_at && !loss.told_handles.contains(&handle);
        self.of_inodes.get(&inode).filter(is_news).map_or(Ok(()), |loss| Err(loss.error))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FILE: InodeId = InodeId(7);
    const LOST: Result<(), Errno> = Err(Errno::EIO);

    #[test]
    fn each_handle_that_was_open_at_the_first_report_is_told_once() {
        let mut losses = Losses::default();
        losses.note(FILE, Errno::EIO, 1, &[]);
        assert_eq!((losses.on_closing(FILE, 1), losses.on_closing(FILE, 2)), (LOST, Ok(())));
        for handle in [3, 2, 1] {
            assert_eq!(losses.tell(Some(FILE), (handle, 50), 3), LOST);
            assert_eq!(losses.tell(Some(FILE), (handle, 50), 3), Ok(()));
        }
        assert_eq!(losses.on_closing(FILE, 1), Ok(()));
        assert_eq!(losses.tell(Some(FILE), (4, 50), 4), Ok(()));
    }

    #[test]
    fn each_thread_that_shares_a_mapping_is_told_once_but_none_that_begins_later() {
        let mut losses = Losses::default();
        losses.note(FILE, Errno::EIO, 1, &[]);
        assert!(losses.lacks_storers(FILE, 1) && !losses.lacks_storers(FILE, 2));
        losses.list_storers(FILE, vec![50, 51, 52]);
        losses.note_from_record(FILE, Errno::EIO, 1, &[]);
        for thread in [50, 51] {
            assert_eq!(losses.tell(Some(FILE), (1, thread), 1), LOST);
            assert_eq!(losses.tell(Some(FILE), (1, thread), 1), Ok(()));
        }
        assert_eq!(losses.tell(Some(FILE), (1, 53), 1), Ok(()));
        assert_eq!(losses.tell(Some(FILE), (2, 52), 2), Ok(()));
    }

    #[test]
    fn a_stranger_cannot_use_up_the_error_of_a_thread_that_lost_a_change() {
        for inode in [Some(FILE), None] {
            let mut losses = Losses::default();
            losses.note(FILE, Errno::EIO, 0, &[60]);
            assert_eq!(losses.tell(inode, (1, 50), 1), LOST);
            assert_eq!(losses.tell(inode, (2, 60), 2), LOST);
            assert_eq!(losses.tell(inode, (3, 60), 3), Ok(()));
        }
    }
}
