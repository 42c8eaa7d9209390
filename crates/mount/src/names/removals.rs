//! Calls that take a name away: `unlink`, `rmdir` and `rename`.
//!
//! The kernel looks the names up first, and after our reply it acts on what it found then. Another
//! node may have changed them in between. The file system judges types and permissions again, on
//! what the names really stand for, so a mistake about a file can be put right afterwards, and the
//! call goes ahead. But the kernel treats a directory that it believes removed as dead for good. So
//! a name that it may take for a directory must stand for that one, or the call starts over.

use std::rc::Rc;

use bytes::Bytes;
use glockworks_fs::interface::{
    Error, Expected, InodeId, MovedDirectory, Operations, RenameMode, Renamed, Result, Unlinked,
};
use glockworks_fuse::abi::{RenameFlagsIn, opcode};
use glockworks_runtime::{sleep, spawn};
use nix::errno::Errno;

use super::Names;
use super::counts::survivors;
use super::entries::LAST_CHECKS;
use super::pairs::Trail;
use super::retries::Race;
use crate::admission::deadlines::in_time;
use crate::callers::call::{Call, Outcome};
use crate::metadata::changes::Place;

impl<F: Operations> Names<F> {
    pub(crate) async fn unlink(&self, call: &mut Call, trail: Option<Trail>) -> Outcome {
        let place = (call.inode, &call.request.take_name()?);
        let believed = self.beliefs(call, trail.as_ref(), place);
        let _falling = self.paths.walks.recounts.expect_fall(&believed);
        self.note_locked(&believed);
        self.empty_before_freeing(&believed).await?;
        let remove = async |caller: &_| self.cx.filesystem.unlink(caller, place.0, place.1).await;
        let mut removed = self.cx.on_behalf_of(call, &[call.inode], remove).await;
        let living = removed.as_ref().map_or(Vec::new(), |&it| survivors(&believed, Some(it)));
        let _under_way =
            (!living.is_empty()).then(|| self.metadata.names.names_may_change(&[place]));
        if !living.is_empty() {
            removed = Box::pin(self.paths.keep_counts_above_zero(&living)).await.and(removed);
        }
        let unlinked = self.note_change(call, &[place], removed)?;
        self.note_unlinked(call, place, &believed, Some(unlinked));
        call.reply(&())
    }

    pub(crate) async fn remove_directory(&self, call: &mut Call, trail: Option<Trail>) -> Outcome {
        let place = (call.inode, &call.request.take_name()?);
        let believed = self.beliefs(call, trail.as_ref(), place);
        self.keep_published_folders(&believed)?;
        let expected = self.directory_among(&believed);
        let remove = async |caller: &_| {
            self.cx.filesystem.remove_directory(caller, place.0, place.1, expected.clone()?).await
        };
        let removed = self.cx.on_behalf_of(call, &[call.inode], remove).await;
        let mut removed = self.unless_unexpected(call, &[place], removed)?;
        if let Ok(Unlinked { inode, .. }) = removed {
            removed = self.outwait_other_kernels(call, inode).await.and(removed);
        }
        let unlinked = self.note_change(call, &[place], removed)?;
        self.note_unlinked(call, place, &[], Some(unlinked));
        call.reply(&())
    }

    pub(crate) async fn rename(&self, call: &mut Call, trail: Option<Trail>) -> Outcome {
        let new_directory = self.gateway.inode_of(call.request.take()?);
        let flags = match call.request.header.opcode {
            opcode::RENAME2 => call.request.take::<RenameFlagsIn>()?.flags,
            _ => 0,
        };
        let mode = match flags {
            0 => RenameMode::Replace,
            libc::RENAME_NOREPLACE => RenameMode::NoReplace,
            libc::RENAME_EXCHANGE => RenameMode::Exchange,
            _ => return Err(Errno::EINVAL.into()),
        };
        let from = (call.inode, &call.request.take_name()?);
        let to = (new_directory, &call.request.take_name()?);
        // The kernel asks this only if its two lookups of the name differed.
        if from == to {
            return Err(self
                .paths
                .start_over(call.thread(), Race::Change(vec![(to.0, to.1.clone())]))
                .into());
        }
        if self.pages.at_risk.owes_anybody() {
            let moving = [from].into_iter().chain((mode == RenameMode::Exchange).then_some(to));
            for place in moving {
                if let Some(Some(inode)) = Box::pin(self.resolve_if_able(place)).await? {
                    self.refuse_if_incomplete(inode)?;
                    Box::pin(self.refuse_if_it_holds_incomplete(inode)).await?;
                }
            }
        }
        let sources = self.beliefs(call, trail.as_ref(), from);
        let targets = match mode {
            // With this flag the kernel asks only if it has found nothing there.
            RenameMode::NoReplace => Vec::new(),
            _ => self.beliefs(call, trail.as_ref(), to),
        };
        self.keep_published_folders(&sources).and(self.keep_published_folders(&targets))?;
        self.note_locked(&sources);
        // Otherwise the kernel may take the new name for free, and so have locked nothing there.
        if mode == RenameMode::Exchange
            || trail.as_ref().and_then(|it| it.child_at(to)).flatten().is_some()
        {
            self.note_locked(&targets);
        }
        if mode == RenameMode::Replace {
            self.empty_before_freeing(&targets).await?;
        }
        let expected = self
            .directory_among(&sources)
            .and_then(|from| Ok(Expected { from, to: self.directory_among(&targets)? }));
        let believed = if mode == RenameMode::Replace { &*targets } else { &[] };
        let _falling = self.paths.walks.recounts.expect_fall(believed);
        let moves_an_entry = self.paths.is_taken(from) || self.paths.is_taken(to);
        let _under_way = (from.0 != to.0 || moves_an_entry)
            .then(|| self.metadata.names.names_may_change(&[from, to]));
        if moves_an_entry && mode == RenameMode::Exchange {
            sleep(LAST_CHECKS).await;
        }
        let rename = async |caller: &_| {
            let (from, to) = ((from.0, &**from.1), (to.0, &**to.1));
            self.cx.filesystem.rename(caller, from, to, mode, expected.clone()?).await
        };
        let outcome = self.cx.on_behalf_of(call, &[from.0, to.0], rename).await;
        let mut outcome = self.unless_unexpected(call, &[from, to], outcome)?;
        let recalls = self.metadata.names.recalls.of_all();
        let living = outcome.as_ref().map_or(Vec::new(), |it| survivors(believed, it.replaced));
        let _recounting =
            (!living.is_empty()).then(|| self.metadata.names.names_may_change(&[from, to]));
        let moved = outcome.iter().flat_map(|it| [Some(it.moved), it.exchanged]).flatten();
        let _unanswered: Vec<_> = moved
            .filter(|&it| self.metadata.names.tree.borrow().has(it))
            .map(|it| self.metadata.follower.expect_late_rename(it, call.caller()))
            .collect();
        if let Ok(Renamed { moved, exchanged, replaced }) = outcome {
            if !living.is_empty() {
                outcome = Box::pin(self.paths.keep_counts_above_zero(&living)).await.and(outcome);
            }
            for inode in [Some(moved), exchanged, replaced.map(|it| it.inode)].into_iter().flatten()
            {
                outcome = self.outwait_other_kernels(call, inode).await.and(outcome);
            }
        }
        let is_late = self.metadata.names.recalls.of_all() != recalls;
        let renamed = outcome.or_else(|error| self.note_change(call, &[from, to], Err(error)))?;

        let mistake =
            |beliefs: &[InodeId], real| beliefs.iter().copied().find(|&it| Some(it) != real);
        let mistakes =
            [mistake(&sources, Some(renamed.moved)), mistake(&targets, renamed.exchanged)];
        self.metadata.names.renamed(from, to, renamed, mistakes, is_late, call.caller());
        self.note_unlinked(call, to, believed, renamed.replaced);
        for inode in [Some(renamed.moved), renamed.exchanged].into_iter().flatten() {
            self.metadata.names.attributes_changed(inode);
        }
        self.note_origin(renamed.moved, Some(to));
        renamed.exchanged.inspect(|&other| self.note_origin(other, Some(from)));
        self.paths.walks.sightings.forget(from, renamed.moved);
        renamed.exchanged.inspect(|&other| self.paths.walks.sightings.forget(to, other));
        let (expected, mut tree) = (expected?, self.metadata.names.tree.borrow_mut());
        tree.note_removal(from);
        let moves = [(from, to, expected.from), (to, from, expected.to.and(renamed.exchanged))];
        for (from, to, directory) in moves {
            if let Some(directory) = directory {
                tree.note_rename(to, directory);
                self.paths.note_departure(call, from, directory, true);
            }
        }
        drop(tree);
        // Another node has removed it meanwhile, and the kernel is about to give it an entry again.
        for directory in moves.iter().filter_map(|it| it.2) {
            if !self.metadata.names.tree.borrow().is_alive(directory) {
                spawn(self.metadata.follower.discard(directory));
            }
        }
        // The kernel may have taken a directory's name for a file's, and so be moving the wrong entry.
        for ((parent, name), directory) in [(to, Some(renamed.moved)), (from, renamed.exchanged)] {
            let tree = || self.metadata.names.tree.borrow();
            let is_astray =
                |&it: &InodeId| tree().has(it) && tree().occupant((parent, name)) != Some(it);
            if let Some(directory) = directory.filter(is_astray) {
                drop(self.metadata.follower.follow(MovedDirectory {
                    directory,
                    parent,
                    name: name.clone(),
                }));
            }
        }
        call.reply(&())
    }

    /// A job that has closed its file counts on a new name not to outlive what it wrote. On one
    /// machine it would have died with that.
    pub(super) fn refuse_if_incomplete(&self, file: InodeId) -> Outcome {
        if self.pages.at_risk.tell_publisher(file) {
            tracing::warn!(
                inode = file.0,
                "refused to name a file that may have lost a write; write it again"
            );
            return Err(Errno::EIO.into());
        }
        Ok(())
    }

    /// A folder's new name publishes all beneath it. One refusal tells of them all. It may be a
    /// stranger's, so each file's own rename is still refused.
    async fn refuse_if_it_holds_incomplete(&self, folder: InodeId) -> Outcome {
        let tree = &self.metadata.names.tree;
        if !tree.borrow().has(folder) {
            return Ok(());
        }
        let mut incomplete = Vec::new();
        let beneath = self.pages.at_risk.incomplete_in(|it| tree.borrow().encloses(folder, it));
        for (file, made_at) in beneath {
            // A free name was lost with the write. Another file there is the job's second try.
            let found = self.resolve_if_able((made_at.0, &made_at.1)).await?;
            incomplete.extend(found.filter(|it| it.is_none_or(|it| it == file)).map(|_| file));
        }
        for &file in &incomplete {
            tracing::warn!(
                inode = file.0,
                "refused to rename the folder of a file that may have lost a write; write it again"
            );
            self.note_origin(file, None);
        }
        if incomplete.is_empty() { Ok(()) } else { Err(Errno::EIO.into()) }
    }

    fn note_origin(&self, file: InodeId, place: Option<Place>) {
        // A slice would keep the whole request in memory.
        let name = place.map(|(folder, name)| Rc::new((folder, Bytes::copy_from_slice(name))));
        self.files.handles.borrow_mut().note_origin(file, name.clone());
        self.pages.at_risk.note_origin(file, name);
    }

    /// Fails only in an outage. Any other failure gives `None`, and is the rename's to report.
    async fn resolve_if_able(&self, (folder, name): Place<'_>) -> Outcome<Option<Option<InodeId>>> {
        match self.cx.filesystem.resolve(folder, name).await {
            Err(error @ (Error::Unavailable(_) | Error::Fenced)) => Err(error.into()),
            found => Ok(found.ok()),
        }
    }

    /// For a call that has made its change, and needs nothing kept any more.
    async fn outwait_other_kernels(&self, call: &mut Call, directory: InodeId) -> Result<()> {
        self.paths.end_step(call);
        self.cx.filesystem.outwait_listeners(directory).await
    }

    /// The kernel has locked what it takes a name for, so it is done with any earlier truncate of that.
    /// To say so of the wrong inode could lose stores, so there must be no doubt which it is.
    fn note_locked(&self, believed: &[InodeId]) {
        if let &[inode] = believed {
            self.sizes.note_locked(inode);
        }
    }

    /// The kernel frees an inode in whichever thread drops its last entry, however slow that is, and
    /// any notification about the inode waits meanwhile. So a worker drops the pages beforehand.
    /// Those of an open file stay until [`Self::empty_if_closed_and_unnamed`].
    async fn empty_before_freeing(&self, inodes: &[InodeId]) -> Outcome {
        for &inode in inodes {
            self.metadata.protections.borrow_mut().note_loss_of_a_name(inode);
            if self.pages.has_pages(inode) && !self.files.handles.borrow().is_open(inode) {
                in_time(self.pages.recall_pages(inode, 0..u64::MAX, false)).await?;
            }
        }
        Ok(())
    }

    /// Call before the reply to a release, which may let go of the inode.
    pub(crate) async fn empty_if_closed_and_unnamed(&self, inode: InodeId) {
        if self.pages.has_pages(inode)
            && !self.files.handles.borrow().is_open(inode)
            && self.metadata.protections.borrow().may_lack_a_name(inode)
        {
            let _too_late_to_matter =
                in_time(self.pages.recall_pages(inode, 0..u64::MAX, false)).await;
        }
    }

    /// Every inode that the kernel may take the name to stand for in this call.
    fn beliefs(&self, call: &Call, trail: Option<&Trail>, place: Place) -> Vec<InodeId> {
        let looked_up = trail.and_then(|trail| trail.child_at(place));
        // Its lookup has replaced whatever the kernel had, and no other node can have changed the
        // name since. A straggler's old answer would make it start over, which it cannot do again.
        if let Some(found) = looked_up
            && call.second_pass().is_some_and(|pass| pass.has_frozen(place.0))
        {
            return Vec::from_iter(found);
        }
        let mut beliefs = self.metadata.names.cached_children(place);
        let tree = self.metadata.names.tree.borrow();
        let bearers = tree.bearers_of(place).iter().copied();
        if let Some(found) = looked_up {
            beliefs.extend(found);
        } else {
            beliefs.extend(bearers);
        }
        beliefs.sort_unstable();
        beliefs.dedup();
        beliefs
    }

    /// Fails if there are several.
    fn directory_among(&self, beliefs: &[InodeId]) -> Result<Option<InodeId>> {
        let tree = self.metadata.names.tree.borrow();
        let mut directories = beliefs.iter().copied().filter(|&inode| tree.has(inode));
        let first = directories.next();
        directories.next().map_or(Ok(first), |_| Err(Error::Unexpected))
    }

    fn unless_unexpected<T>(
        &self,
        call: &Call,
        places: &[Place],
        outcome: Result<T>,
    ) -> Outcome<Result<T>> {
        // At `ENOENT` the kernel would discard the entries of both names.
        let may_start_over = call.second_pass().is_none();
        match outcome {
            Err(Error::Unexpected) => {}
            Err(Error::NotFound)
                if may_start_over && places.iter().any(|&it| self.paths.is_taken(it)) => {}
            Err(Error::NotFound) => {
                places.iter().for_each(|&place| self.paths.note_discards(call, place, None));
                return Ok(outcome);
            }
            _ => return Ok(outcome),
        }
        let names = places.iter().map(|&(parent, name)| (parent, name.clone())).collect();
        Err(self.paths.start_over(call.thread(), Race::Change(names)).into())
    }

    /// The kernel will take a link from `believed`, where the volume has taken one from `unlinked`.
    fn note_unlinked(
        &self,
        call: &Call,
        place: Place,
        believed: &[InodeId],
        unlinked: Option<Unlinked>,
    ) {
        self.metadata.names.tree.borrow_mut().note_removal(place);
        unlinked.inspect(|unlinked| self.metadata.names.attributes_changed(unlinked.inode));
        unlinked.inspect(|unlinked| self.paths.walks.sightings.forget(place, unlinked.inode));
        if let Some(Unlinked { inode, .. }) = unlinked.filter(|it| !it.has_other_names) {
            self.metadata.follower.note_end(inode);
            self.note_origin(inode, None);
        }
        survivors(believed, unlinked).into_iter().for_each(|it| self.paths.recount(call, it));
    }
}
