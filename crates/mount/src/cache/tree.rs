//! Where the kernel has each directory that it knows.
//!
//! The kernel gives a directory one place in its tree, and relies on that without asking us: for
//! `..`, for `getcwd`, and to decide which directory a `rmdir` or a rename has put an end to. No
//! timeout applies to this, so a record here lasts until the kernel forgets the directory.

use std::time::Duration;

use bytes::Bytes;
use glockworks_fs::interface::InodeId;
use glockworks_runtime::{Instant, now};
use rustc_hash::FxHashMap;

use super::changes::{Name, Place};

/// A call that is under way may still be using a name that its directory has since left.
const OLD_NAME_LIFE: Duration = Duration::from_secs(60);
const CALM: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Tree {
    directories: FxHashMap<InodeId, Directory>,
    /// Every directory that the kernel may take each name to stand for.
    bearers: FxHashMap<Name, Vec<InodeId>>,
    last_move: Option<Instant>,
}

struct Directory {
    parent: InodeId,
    is_in_doubt: bool,
    /// The doubt is not only about its name.
    may_be_elsewhere: bool,
    doubts: u64,
    /// The keys under which `bearers` lists it, each with the time when it got the next.
    names: Vec<(Name, Option<Instant>)>,
}

impl Tree {
    pub fn has(&self, directory: InodeId) -> bool {
        self.directories.contains_key(&directory)
    }

    pub fn is_under(&self, directory: InodeId, parent: InodeId) -> bool {
        self.directories
            .get(&directory)
            .is_some_and(|known| known.parent == parent && !known.may_be_elsewhere)
    }

    pub fn may_be_elsewhere(&self, directory: InodeId) -> bool {
        self.directories.get(&directory).is_some_and(|known| known.may_be_elsewhere)
    }

    /// Whether the kernel has `inner` at or beneath `outer`, as far as we know.
    pub fn encloses(&self, outer: InodeId, inner: InodeId) -> bool {
        let upwards =
            std::iter::successors(Some(inner), |at| Some(self.directories.get(at)?.parent));
        // Records that are out of date can form a loop.
        upwards.take(self.directories.len() + 1).any(|at| at == outer)
    }

    /// Whether the kernel has the directory under this name, and no other node seems to have moved it.
    pub fn is_at(&self, directory: InodeId, place: Place) -> bool {
        self.bearers_of(place) == [directory] && self.doubt_about(directory).is_none()
    }

    pub fn bearers_of(&self, (parent, name): Place) -> &[InodeId] {
        self.bearers.get(&(parent, name.clone())).map_or(&[], Vec::as_slice)
    }

    /// Call for every reply that names a directory. If the kernel has it under another parent, it
    /// will try to move it, and may fail. Its place is then in doubt.
    pub fn note_name(&mut self, place: Place, directory: InodeId) {
        let (parent, names) = (place.0, Vec::new());
        self.directories.entry(directory).or_insert(Directory {
            parent,
            is_in_doubt: false,
            may_be_elsewhere: false,
            doubts: 0,
            names,
        });
        if !self.is_under(directory, parent) {
            self.doubt(directory, parent);
        }
        self.add_name(place, directory);
    }

    /// Whether other nodes have moved directories to new parents lately, and so may be about to again.
    pub fn is_changing(&self) -> bool {
        self.last_move.is_some_and(|moved| moved.elapsed() < CALM)
    }

    /// The directory has been seen under `parent`, perhaps by a new name.
    pub fn doubt(&mut self, directory: InodeId, parent: InodeId) {
        if let Some(known) = self.directories.get_mut(&directory) {
            (known.is_in_doubt, known.doubts) = (true, known.doubts + 1);
            if known.parent != parent {
                known.may_be_elsewhere = true;
                self.last_move = Some(now());
            }
        }
    }

    /// If its place is in doubt, a number that changes with each new cause for doubt.
    pub fn doubt_about(&self, directory: InodeId) -> Option<u64> {
        self.directories.get(&directory).filter(|it| it.is_in_doubt).map(|it| it.doubts)
    }

    /// The kernel was seen to have it under `parent`, after the cause for `doubt`.
    pub fn settle(&mut self, directory: InodeId, parent: InodeId, doubt: u64) {
        if let Some(known) = self.directories.get_mut(&directory).filter(|it| it.doubts == doubt) {
            (known.parent, known.is_in_doubt, known.may_be_elsewhere) = (parent, false, false);
        }
    }

    /// The kernel is removing this name, under its lock on the parent.
    pub fn note_removal(&mut self, (parent, name): Place) {
        let name = (parent, name.clone());
        for directory in self.bearers.remove(&name).unwrap_or_default() {
            if let Some(known) = self.directories.get_mut(&directory) {
                known.names.retain(|(other, _)| *other != name);
            }
        }
    }

    /// The kernel is moving `directory` here, as part of a rename. What was seen of it before
    /// can settle nothing now.
    pub fn note_arrival(&mut self, place: Place, directory: InodeId) {
        if let Some(known) = self.directories.get_mut(&directory) {
            (known.parent, known.doubts) = (place.0, known.doubts + 1);
            self.add_name(place, directory);
        }
    }

    pub fn forget(&mut self, directory: InodeId) {
        let names = self.directories.remove(&directory).map(|known| known.names);
        for (name, _) in names.unwrap_or_default() {
            self.remove_bearer(&name, directory);
        }
    }

    /// For a name that a thread of ours is giving it, which will then see where it is.
    pub fn add_name(&mut self, (parent, name): (InodeId, &Bytes), directory: InodeId) {
        let Some(Directory { names, .. }) = self.directories.get_mut(&directory) else { return };
        let is_it = |(of, it): &Name| (*of, it) == (parent, name);
        if names.last().is_some_and(|(last, left)| is_it(last) && left.is_none()) {
            return;
        }
        let is_over = |(old, left): &mut (Name, Option<Instant>)| {
            is_it(old) || left.get_or_insert_with(now).elapsed() > OLD_NAME_LIFE
        };
        let over: Vec<_> = names.extract_if(.., is_over).collect();
        // A copy, so that the record does not keep the whole request alive.
        let name = (parent, Bytes::copy_from_slice(name));
        names.push((name.clone(), None));
        over.iter().for_each(|(old, _)| self.remove_bearer(old, directory));
        self.bearers.entry(name).or_default().push(directory);
    }

    fn remove_bearer(&mut self, name: &Name, directory: InodeId) {
        if let Some(bearers) = self.bearers.get_mut(name) {
            bearers.retain(|&other| other != directory);
            if bearers.is_empty() {
                self.bearers.remove(name);
            }
        }
    }
}
