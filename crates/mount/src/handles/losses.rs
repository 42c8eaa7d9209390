//! What a loss means for the open files: who has heard of it, and whose handles it breaks.

use glockworks_fs::interface::{InodeId, Loss, LossCounts, LossTally};
use glockworks_runtime::Instant;
use nix::errno::Errno;

use super::OpenFiles;
use super::lockers::Lockers;
use super::table::{Access, Handles, OpenFile};

/// How much of an open file's record of losses this mount has dealt with.
#[derive(Default)]
pub(super) struct HeardLosses {
    /// Those that were reported before it was opened here, or that its handles are owed.
    known: LossCounts,
    /// All that came before it was opened here.
    earlier: LossCounts,
    /// How many of its storers had died before its present mappers came.
    storers_outlived: u32,
    mappers_killed_at: Option<Instant>,
}

fn locked_and_mapped(table: &Handles, inode: InodeId) -> Option<&OpenFile> {
    let is_locked = |file: &&OpenFile| file.lockers.handles().next().is_some();
    table.files.get(&inode).filter(is_locked).filter(|file| file.mappable > 0 && file.has_had_pages)
}

impl<F> OpenFiles<F> {
    /// Call for a handle that has just been added.
    pub fn note_earlier_losses(&self, handle: u64, LossTally { counts, told, .. }: LossTally) {
        let table = &mut *self.handles.borrow_mut();
        let is_first_mapper = table.file_mapped_only_by(handle).is_some();
        let file =
            table.files.get_mut(&table.handles[&handle].inode).expect("every handle is counted");
        if file.handles.len() == 1 {
            (file.losses.known, file.losses.earlier) = (told, counts);
        }
        file.has_had_pages &= !is_first_mapper;
        // Whoever has neither had a page nor taken a lock has trusted nothing yet.
        if is_first_mapper || !file.has_had_pages && file.lockers.handles().next().is_none() {
            file.losses.storers_outlived = counts.of(Loss::DeadStorer);
        }
    }

    /// For a file that has been emptied. Returns its known losses, if there are now more of them.
    pub fn pass_over_earlier_losses(&self, inode: InodeId) -> Option<LossCounts> {
        let table = &mut *self.handles.borrow_mut();
        let HeardLosses { known, earlier, .. } = &mut table.files.get_mut(&inode)?.losses;
        let news = Loss::ALL.map(|loss| known.catch_up(*earlier, loss));
        news.contains(&true).then_some(*known)
    }

    /// The record can only suppose that a fenced node has lost something, whereas that node knows.
    pub fn pass_over_own_deaths(&self, inode: InodeId, tally: LossTally) {
        let table = &mut *self.handles.borrow_mut();
        let Some(file) = table.files.get_mut(&inode) else { return };
        for (death, dead) in Loss::DEATHS.into_iter().zip(tally.last_dead) {
            if dead.is_some_and(|it| self.durability.borrow().is_own(it)) {
                let is_the_only_news = |known| tally.counts.of(death).checked_sub(known) == Some(1);
                if is_the_only_news(file.losses.known.of(death)) {
                    file.losses.known.add(death);
                }
                if death == Loss::DeadStorer && is_the_only_news(file.losses.storers_outlived) {
                    file.losses.storers_outlived += 1;
                }
            }
        }
    }

    pub fn known_losses(&self, inode: InodeId) -> LossCounts {
        let table = self.handles.borrow();
        table.files.get(&inode).map(|file| file.losses.known).unwrap_or_default()
    }

    /// Has each of the file's handles told of those of these `kinds` that are news.
    pub fn note_recorded_losses(&self, inode: InodeId, counts: LossCounts, kinds: &[Loss]) {
        let table = &mut *self.handles.borrow_mut();
        let Some(file) = table.files.get_mut(&inode) else { return };
        for &loss in kinds.iter().filter(|&&loss| file.losses.known.catch_up(counts, loss)) {
            let error = if loss == Loss::NoSpace { Errno::ENOSPC } else { Errno::EIO };
            self.durability.borrow_mut().note_loss_from_record(inode, error);
        }
    }

    /// A death may have lost nothing. So one from before the file was opened is not put down to a job
    /// that syncs what it has written since, and is left for somebody who only collects.
    pub fn is_news(&self, inode: InodeId, counts: LossCounts, death: Loss) -> bool {
        let table = self.handles.borrow();
        table.files.get(&inode).is_some_and(|file| {
            let spared = if file.is_written_here { file.losses.earlier.of(death) } else { 0 };
            file.losses.known.of(death).max(spared) < counts.of(death)
        })
    }

    /// `None` unless the file is both locked and mapped here. See [`super::mappers`].
    pub fn storers_outlived(&self, inode: InodeId) -> Option<u32> {
        let table = self.handles.borrow();
        Some(locked_and_mapped(&table, inode)?.losses.storers_outlived)
    }

    pub fn locked_mappers_killed_at(&self, inode: InodeId) -> Option<Instant> {
        let table = self.handles.borrow();
        locked_and_mapped(&table, inode)?.losses.mappers_killed_at
    }

    pub fn note_mappers_killed(&self, inode: InodeId, dead_storers: u32, at: Instant) {
        let table = &mut *self.handles.borrow_mut();
        if let Some(file) = table.files.get_mut(&inode) {
            file.losses.storers_outlived = file.losses.storers_outlived.max(dead_storers);
            file.losses.mappers_killed_at = Some(at);
        }
    }

    /// Fails for a broken handle, and warns a writer who is closing the file of a loss.
    pub fn check_on_closing(&self, number: u64) -> Result<(), Errno> {
        let table = self.handles.borrow();
        table.check(number)?;
        let writer = table.handles.get(&number).filter(|handle| handle.access != Access::Read);
        writer.map_or(Ok(()), |it| self.durability.borrow().losses.on_closing(it.inode, number))
    }

    /// Call when pages of a mapping have reached the file system.
    pub fn note_stored(&self, inode: InodeId) {
        self.durability.borrow_mut().risks.note_stored(inode, self.handles.borrow().is_open(inode));
    }

    /// Its writers must not go on as if their earlier writes were there.
    pub fn note_fenced_with_changes(&self, inode: InodeId) {
        if !self.durability.borrow().risks.is_only_touched(inode) {
            self.handles.borrow_mut().fenced_with_changes.insert(inode);
        }
        if self.durability.borrow_mut().risks.take_stores(inode) {
            self.condemn_mappers(inode);
        }
    }

    /// The last incarnation was fenced. Returns the handles to open again.
    pub(super) fn survivors(&self) -> Vec<(u64, InodeId)> {
        let fenced = std::mem::take(&mut self.handles.borrow_mut().fenced_with_changes);
        for inode in fenced {
            self.break_intact_writers(inode);
        }
        let take_lockers = |file: &mut OpenFile| std::mem::take(&mut file.lockers);
        let held = Vec::from_iter(self.handles.borrow_mut().files.values_mut().map(take_lockers));
        held.iter().flat_map(Lockers::handles).for_each(|handle| self.break_handle(handle));
        self.handles.borrow_mut().begin_reopening()
    }

    /// For lost stores. Returns how many were still open in this incarnation.
    pub fn break_writers(&self, inode: InodeId) -> usize {
        self.condemn_mappers(inode);
        self.break_intact_writers(inode)
    }

    fn break_intact_writers(&self, inode: InodeId) -> usize {
        let writers = self.handles.borrow().intact_writers(inode);
        let is_open = |&&handle: &&u64| self.handles.borrow().file_to_reopen(handle).is_none();
        let open = writers.iter().filter(is_open).count();
        writers.iter().for_each(|&handle| self.break_handle(handle));
        open
    }
}
