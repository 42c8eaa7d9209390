//! Learning that another node has renamed a directory, and holding walks back until the kernel has it too.
//!
//! The mover announces the rename beforehand, which is all that `getcwd` can go by. If that message
//! is missed, the directory's attributes show its new parent, or a lookup finds it under its new name.
//! Each of these starts an errand, which [`super::placing`] runs.
//!
//! A walk asks for the attributes of each directory before it looks into it, and waits here: for the
//! directories in it that are moving, and for that directory itself, in case it goes on to `..`.

use std::cell::RefCell;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use glockworks_fs::interface::{Attributes, Error, InodeId, MovedDirectory, Operations, Result};
use glockworks_runtime::{Instant, now, timeout};
use rustc_hash::FxHashMap;

use super::Paths;
use super::retries::Race;
use crate::admission::deadlines::in_time;
use crate::callers::call::{Call, Outcome};
use crate::callers::watches::SystemCall;
use crate::metadata::changes::{Name, Place};
use crate::metadata::lapses::Withheld;

/// A move can be held up by a kernel lock whose holder is waiting for something slow.
const PATIENCE: Duration = Duration::from_secs(2);
/// For a call that may itself hold such a lock. It is then past its walk, and loses nothing by going on.
const PATIENCE_UNDER_LOCKS: Duration = Duration::from_millis(200);
/// A thread that has sent nothing for this long after a lookup is not starting over.
const SILENCE: Duration = Duration::from_millis(500);

/// By thread, the lookups that asked the kernel to move a directory.
#[derive(Default)]
pub struct Attempts(RefCell<FxHashMap<u32, Vec<Attempt>>>);

struct Attempt {
    moved: MovedDirectory,
    /// The name before it, if this may be a rename's second.
    first: Option<Name>,
    at: Instant,
    /// The thread has come to the new parent again, so it is at the start of a pass.
    is_retraced: bool,
    /// So that a second pass must ask us before it locks the new parent.
    _withheld: Withheld,
}

impl<F: Operations> Paths<F> {
    /// Call for every reply that gives a name, or its absence.
    pub(super) fn note_place(&self, call: &Call, place: Place, child: Option<&Attributes>) {
        self.note_discards(call, place, child.map(|child| child.inode));
        let is_superseded = |it: &Attempt| (it.moved.parent, &it.moved.name) == place;
        let superseded = self.take_attempts(call.thread(), is_superseded);
        let directory = child.filter(|child| child.parent.is_some()).map(|child| child.inode);
        for attempt in superseded.into_iter().filter(|it| Some(it.moved.directory) != directory) {
            self.follow_soon(attempt.moved);
        }
        let Some(directory) = directory else { return };
        for attempt in
            self.walks.attempts.0.borrow_mut().get_mut(&call.thread()).into_iter().flatten()
        {
            attempt.is_retraced |= attempt.moved.parent == directory;
        }
        // A lookup that finds it under a new name moves its entry, as a rename does.
        let (places, is_ours) =
            (self.metadata.names.tree.borrow().places_of(directory), self.is_own(call));
        if places.iter().any(|(parent, name)| (*parent, name) == place) && places.len() == 1 {
            return;
        }
        let is_trusted = self.metadata.names.moves.borrow().is_trusted(directory);
        for (parent, name) in places.iter().filter(|(parent, name)| (*parent, name) != place) {
            self.note_departure(call, (*parent, name), directory, is_trusted);
        }
        let is_known = self.metadata.names.tree.borrow().has(directory);
        if is_ours
            && is_known
            && self.metadata.names.moves.borrow().is_bound_for(directory, place.0)
        {
            return self.metadata.names.tree.borrow_mut().add_name(place, directory);
        }
        self.metadata.names.tree.borrow_mut().note_name(place, directory);
        if self.metadata.names.tree.borrow().may_be_elsewhere(directory) {
            let moved = MovedDirectory { directory, parent: place.0, name: place.1.clone() };
            if is_ours {
                return self.follow_soon(moved);
            }
            let _withheld = self.metadata.names.withhold_attributes(place.0);
            let first = self.walks.trails.borrow().first_of_pair(call.thread(), place);
            let attempt = Attempt { moved, first, at: now(), is_retraced: false, _withheld };
            self.walks.attempts.0.borrow_mut().entry(call.thread()).or_default().push(attempt);
        }
    }

    /// Call for a request that ends a walk, and so shows that its lookups have succeeded.
    pub(super) fn end_attempts(&self, thread: u32) {
        self.take_attempts(thread, |_| true).into_iter().for_each(|it| self.follow_soon(it.moved));
    }

    pub(super) fn sweep_attempts(&self) {
        let threads: Vec<_> = self.walks.attempts.0.borrow().keys().copied().collect();
        for thread in threads {
            let old = self.take_attempts(thread, |attempt| attempt.at.elapsed() > SILENCE);
            old.into_iter().for_each(|it| self.follow_soon(it.moved));
        }
    }

    pub(crate) fn may_be_starting_over(&self, call: &Call) -> bool {
        call.second_pass().is_some() || self.walks.attempts.0.borrow().contains_key(&call.thread())
    }

    /// Call before a directory's attributes are read. A second pass holds no lock of the kernel's at
    /// this point, so it is the last at which we can see to it that its lookups need move nothing.
    pub(crate) async fn prepare_second_pass(&self, call: &mut Call) -> Outcome {
        let mut patience = PATIENCE;
        if let Some(attempt) = self.conclude_attempts_in(call.thread(), call.inode) {
            let Attempt { moved, first, is_retraced, .. } = attempt;
            let is_elsewhere = async || {
                self.parent_in_kernel(moved.directory).await.is_some_and(|it| it != moved.parent)
            };
            if is_retraced || is_elsewhere().await {
                // The kernel has started over by itself.
                let names = first.into_iter().chain([(moved.parent, moved.name.clone())]).collect();
                self.end_step(call);
                self.start_over(call.thread(), Race::Change(names));
                self.begin_step(call);
                let system_call = call.system_call().await?;
                call.second_pass().inspect(|pass| pass.note_system_call(system_call));
                // Unless this is `O_CREAT`, which asks between its two lookups of one name.
                if !is_retraced && system_call.may_be(SystemCall::Open) {
                    patience = PATIENCE_UNDER_LOCKS;
                }
            }
        }
        let Some(pass) = call.second_pass().filter(|it| it.is_at_first_stop()) else {
            return Ok(());
        };
        // The kernel judges a rename by its own tree, so that must be right above both names. Nothing
        // is frozen yet, and a walk holds no lock that a move could be waiting for.
        let is_above = |moving| {
            let tree = self.metadata.names.tree.borrow();
            tree.may_be_elsewhere(moving) && pass.directories().any(|it| tree.encloses(moving, it))
        };
        let moving = self
            .metadata
            .names
            .moves
            .borrow()
            .courses()
            .map(|it| it.0)
            .filter(|&it| is_above(it))
            .collect::<Vec<_>>();
        if pass.relies_on_names()
            && !moving.is_empty()
            && call.stack().await.is_some_and(|it| it.is_walking)
        {
            let ends =
                moving.iter().filter_map(|&it| self.metadata.names.moves.borrow_mut().wait_for(it));
            in_time(join_all(ends)).await?;
        }
        self.freeze_names_of_directories(&pass).await?;
        if pass.relies_on_names() || self.metadata.names.tree.borrow().is_changing() {
            pass.keep_tree(self.cx.filesystem.keep_tree().await?);
            let all = self.metadata.names.moves.borrow_mut().wait_for_all();
            let _moved_or_too_long = in_time(timeout(patience, join_all(all))).await?;
        }
        Ok(())
    }

    /// The kernel refuses by itself to move a directory beneath itself, and goes by its own tree.
    /// Returns the other name of the caller's rename, if that tree may be out of date between the two.
    pub(super) fn name_across_a_move(
        &self,
        call: &Call,
        place: Place,
        found: Option<InodeId>,
    ) -> Option<Name> {
        let (tree, errands) =
            (self.metadata.names.tree.borrow(), self.metadata.names.moves.borrow());
        errands.courses().filter(|it| tree.may_be_elsewhere(it.0)).find_map(|(moving, parent)| {
            let is_above = |outer| outer != moving && tree.encloses(outer, moving);
            let is_inside = tree.encloses(moving, place.0);
            if let Some((first, child)) =
                self.walks.trails.borrow().first_answer(call.thread(), place)
                && (is_inside && is_above(child)
                    || found.is_some_and(is_above) && tree.encloses(moving, first.0))
            {
                return Some(first);
            }
            // A cached name took no lookup. That is too weak a guess to cost a directory its entry.
            if !is_inside || found.is_some_and(|found| tree.has(found)) {
                return None;
            }
            let left =
                tree.upwards_from(moving).skip(1).take_while(|&it| !tree.encloses(it, parent));
            let is_cached =
                |(of, name): &Name| !self.metadata.names.cached_children((*of, name)).is_empty();
            left.flat_map(|it| tree.places_of(it)).find(is_cached)
        })
    }

    /// Whether a walk to the `..` of this inode would go astray.
    pub(crate) fn is_misplaced(&self, attributes: &Attributes) -> bool {
        let tree = self.metadata.names.tree.borrow();
        let parent = attributes.parent.filter(|_| tree.has(attributes.inode));
        parent.is_some_and(|parent| !tree.is_under(attributes.inode, parent))
    }

    /// A removed directory's entry is never moved, so it may be under an earlier parent, where `..` would
    /// lead. A walk finds nothing in it, as POSIX allows.
    pub(crate) async fn refuse_walk_astray(
        &self,
        call: &Call,
        attributes: &Attributes,
    ) -> Result<()> {
        if self.is_misplaced(attributes)
            && self.parent_in_kernel(attributes.inode).await != attributes.parent
            && call.stack().await.is_none_or(|stack| stack.is_walking)
        {
            return Err(Error::NotFound);
        }
        Ok(())
    }

    /// For a directory that [`Self::is_misplaced`], or that an errand has closed.
    pub(crate) async fn await_moves(&self, call: &Call, attributes: &Attributes) {
        let (inode, is_walking) = (attributes.inode, call.stack().await.map(|it| it.is_walking));
        self.walks.has_seen_a_walk.update(|has_seen| has_seen || is_walking == Some(true));
        let parent =
            attributes.parent.filter(|_| attributes.links > 0 && self.is_misplaced(attributes));
        if let Some(parent) =
            parent.filter(|&it| !self.metadata.names.moves.borrow().is_bound_for(inode, it))
        {
            self.follow_soon(MovedDirectory { directory: inode, parent, name: Bytes::new() });
        }
        if is_walking == Some(false) {
            if !self.walks.has_seen_a_walk.get() {
                self.metadata.names.moves.borrow_mut().note_early_entry(inode);
            }
            return;
        }
        let mut ends = self.metadata.names.moves.borrow_mut().wait_to_enter(inode);
        let mut patience = if is_walking.is_some() { PATIENCE } else { PATIENCE_UNDER_LOCKS };
        if parent.is_some() {
            let end = self.metadata.names.moves.borrow_mut().wait_for(inode);
            if self.parent_in_kernel(inode).await != parent {
                ends.extend(end);
                patience = PATIENCE;
            }
        }
        if timeout(patience, join_all(ends)).await.is_err() {
            self.metadata.names.moves.borrow_mut().note_early_entry(inode);
        }
    }

    /// Returns the latest.
    fn conclude_attempts_in(&self, thread: u32, parent: InodeId) -> Option<Attempt> {
        let mut attempts = self.take_attempts(thread, |attempt| attempt.moved.parent == parent);
        attempts.iter().for_each(|attempt| self.follow_soon(attempt.moved.clone()));
        attempts.pop()
    }

    fn take_attempts(&self, thread: u32, which: impl Fn(&Attempt) -> bool) -> Vec<Attempt> {
        let mut all = self.walks.attempts.0.borrow_mut();
        let Some(attempts) = all.get_mut(&thread) else { return Vec::new() };
        let taken = attempts.extract_if(.., |it| which(it)).collect();
        if attempts.is_empty() {
            all.remove(&thread);
        }
        taken
    }

    fn follow_soon(&self, moved: MovedDirectory) {
        drop(self.metadata.follower.follow(moved));
    }
}
