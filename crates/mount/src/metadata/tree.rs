//! Where the kernel has each directory that it knows.
//!
//! The kernel gives a directory one *entry* in its tree, and relies on that without asking us: for
//! `..`, for `getcwd`, and to decide which directory a `rmdir` or a rename has put an end to. No
//! timeout applies to this, so a record here lasts until the kernel forgets the directory.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use glockworks_fs::interface::InodeId;
use glockworks_runtime::{Instant, now};
use rustc_hash::FxHashMap;

use super::changes::{Name, Place};
use crate::callers::watches::Caller;

/// A call that is under way may still be using a name that its directory has since left.
const OLD_NAME_LIFE: Duration = Duration::from_secs(60);
/// What `/proc` adds to the name of an entry that has been discarded.
pub const DISCARDED: &[u8] = b" (deleted)";
const CALM: Duration = Duration::from_secs(5);
/// Directories that lie deeper are not told apart by their depth.
const DEEPEST: usize = 64;

#[derive(Default)]
pub struct Tree {
    directories: FxHashMap<InodeId, Directory>,
    /// Every directory that the kernel may take each name to stand for.
    bearers: FxHashMap<Name, Vec<InodeId>>,
    last_move: Option<Instant>,
    /// Since the last [`Self::begin_shedding`].
    added: usize,
}

struct Directory {
    parent: InodeId,
    is_in_doubt: bool,
    /// The doubt is not only about its name.
    may_be_elsewhere: bool,
    is_removed: bool,
    version: Version,
    /// The keys under which `bearers` lists it, each with the time when its entry left. Two can
    /// lack that time, if a lookup has found it under a new parent and may have failed to move it.
    names: Vec<(Name, Option<Instant>)>,
    /// The thread that was last told to discard its entry.
    discarder: Option<Caller>,
}

/// Tells whether anything has been learnt of a directory since some earlier time.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Version {
    doubts: u32,
    placings: u32,
}

impl Directory {
    fn places(&self) -> impl DoubleEndedIterator<Item = &Name> {
        self.names.iter().filter(|(_, left)| left.is_none()).map(|(name, _)| name)
    }

    fn leave(&mut self, which: impl Fn(&Name) -> bool) {
        for (_, left) in self.names.iter_mut().filter(|(name, _)| which(name)) {
            left.get_or_insert_with(now);
        }
    }
}

impl Tree {
    pub fn has(&self, directory: InodeId) -> bool {
        self.directories.contains_key(&directory)
    }

    pub fn all(&self) -> Vec<InodeId> {
        self.directories.keys().copied().collect()
    }

    /// Those that the last shedding has left do not bring about another.
    pub fn has_surplus(&self, most: usize) -> bool {
        self.added.min(self.directories.len()) > most
    }

    /// Returns them all, the deepest first.
    pub fn begin_shedding(&mut self) -> Vec<InodeId> {
        self.added = 0;
        let mut all = self.all();
        all.sort_by_cached_key(|&it| Reverse(self.upwards_from(it).take(DEEPEST).count()));
        all
    }

    pub fn is_alive(&self, directory: InodeId) -> bool {
        self.directories.get(&directory).is_some_and(|known| !known.is_removed)
    }

    pub fn is_under(&self, directory: InodeId, parent: InodeId) -> bool {
        self.directories
            .get(&directory)
            .is_some_and(|known| known.parent == parent && !known.may_be_elsewhere)
    }

    pub fn may_be_elsewhere(&self, directory: InodeId) -> bool {
        self.directories.get(&directory).is_some_and(|known| known.may_be_elsewhere)
    }

    pub fn is_in_doubt(&self, directory: InodeId) -> bool {
        self.directories.get(&directory).is_some_and(|known| known.is_in_doubt)
    }

    pub fn version(&self, directory: InodeId) -> Version {
        self.directories.get(&directory).map(|known| known.version).unwrap_or_default()
    }

    /// Whether nothing else has moved it since `version`, or found that it need not move.
    pub fn has_lain_still(&self, directory: InodeId, version: Version) -> bool {
        self.version(directory).placings == version.placings
    }

    /// Whether the kernel has `inner` at or beneath `outer`, as far as we know.
    pub fn encloses(&self, outer: InodeId, inner: InodeId) -> bool {
        self.upwards_from(inner).any(|at| at == outer)
    }

    /// The directory itself, and then those that the kernel has above it.
    pub fn upwards_from(&self, directory: InodeId) -> impl Iterator<Item = InodeId> {
        let upwards =
            std::iter::successors(Some(directory), |at| Some(self.directories.get(at)?.parent));
        // Records that are out of date can form a loop.
        upwards.take(self.directories.len() + 1)
    }

    /// Whether the kernel has the directory under this name, and no other node seems to have moved it.
    pub fn is_at(&self, directory: InodeId, place: Place) -> bool {
        self.bearers_of(place) == [directory] && !self.is_in_doubt(directory)
    }

    pub fn bearers_of(&self, (parent, name): Place) -> &[InodeId] {
        self.bearers.get(&(parent, name.clone())).map_or(&[], Vec::as_slice)
    }

    /// The directory whose entry has this name now.
    pub fn occupant(&self, place: Place) -> Option<InodeId> {
        let is_there =
            |it: &InodeId| self.directories[it].places().any(|(of, name)| (*of, name) == place);
        self.bearers_of(place).iter().copied().find(is_there)
    }

    /// Where its entry may be. There is nowhere if the kernel has discarded it.
    pub fn places_of(&self, directory: InodeId) -> Vec<Name> {
        self.directories.get(&directory).into_iter().flat_map(Directory::places).cloned().collect()
    }

    pub fn last_name(&self, directory: InodeId) -> Option<Bytes> {
        Some(self.directories.get(&directory)?.names.last()?.0.1.clone())
    }

    pub fn discarder(&self, directory: InodeId) -> Option<Caller> {
        self.directories.get(&directory)?.discarder
    }

    /// Call for every reply that names a directory. If the kernel has it under another parent, it
    /// will try to move it, and may fail. Its place is then in doubt.
    pub fn note_name(&mut self, place: Place, directory: InodeId) {
        self.added += usize::from(!self.has(directory));
        self.directories.entry(directory).or_insert(Directory {
            parent: place.0,
            is_in_doubt: false,
            may_be_elsewhere: false,
            is_removed: false,
            version: Version::default(),
            names: Vec::new(),
            discarder: None,
        });
        if !self.is_under(directory, place.0) && self.occupant(place) != Some(directory) {
            self.doubt(directory, place.0);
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
            known.is_in_doubt = true;
            known.version.doubts = known.version.doubts.wrapping_add(1);
            if known.parent != parent {
                known.may_be_elsewhere = true;
                self.last_move = Some(now());
            }
        }
    }

    /// The kernel has been seen to have it under `parent`, and to show this name for it.
    pub fn note_sighting(&mut self, directory: InodeId, parent: InodeId, shown: Option<Bytes>) {
        let Some(known) = self.directories.get_mut(&directory) else { return };
        let is_shown = |name: &Bytes| shown.as_ref().is_none_or(|shown| shown == name);
        known.leave(|(of, name)| *of != parent || !is_shown(name));
        // A real name can end so too, but then it is one that we have given.
        let is_a_name = |shown: &Bytes| {
            !shown.ends_with(DISCARDED) || known.names.iter().any(|((_, name), _)| name == shown)
        };
        if let Some(name) = shown.filter(is_a_name) {
            self.add_name((parent, &name), directory);
        }
    }

    /// Each parent in which a lookup has lately found it.
    pub fn recent_parents(&self, directory: InodeId) -> BTreeSet<InodeId> {
        let names = self.directories.get(&directory).into_iter().flat_map(|known| &known.names);
        names.map(|((parent, _), _)| *parent).collect()
    }

    /// The kernel has it where the volume had it at some time after `version`.
    pub fn settle(&mut self, directory: InodeId, parent: InodeId, version: Version) {
        let Some(known) = self.directories.get_mut(&directory) else { return };
        known.version.placings = known.version.placings.wrapping_add(1);
        if known.version.doubts == version.doubts {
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

    /// The volume no longer has the directory under any name.
    pub fn note_end(&mut self, directory: InodeId) {
        self.directories.entry(directory).and_modify(|known| known.is_removed = true);
    }

    /// A fencing has undone whatever removal of it was seen here.
    pub fn note_life(&mut self, directory: InodeId) {
        self.directories.entry(directory).and_modify(|known| known.is_removed = false);
    }

    /// `caller` is getting an answer that makes it discard the entry that it found at `place`.
    pub fn note_discard(&mut self, place: Place, directory: InodeId, caller: Caller) {
        if let Some(known) = self.directories.get_mut(&directory) {
            known.leave(|(of, name)| (*of, name) == place);
            known.discarder = Some(caller);
        }
    }

    /// The kernel is moving `directory` here, as part of a rename.
    pub fn note_arrival(&mut self, place: Place, directory: InodeId) {
        if let Some(known) = self.directories.get_mut(&directory) {
            known.parent = place.0;
            known.leave(|_| true);
            self.add_name(place, directory);
        }
    }

    /// As [`Self::note_arrival`], for a program's rename. What was seen before can settle nothing now.
    pub fn note_rename(&mut self, place: Place, directory: InodeId) {
        self.note_arrival(place, directory);
        if let Some(Directory { version, .. }) = self.directories.get_mut(&directory) {
            version.doubts = version.doubts.wrapping_add(1);
        }
    }

    pub fn forget(&mut self, directory: InodeId) {
        let names = self.directories.remove(&directory).map(|known| known.names);
        for (name, _) in names.unwrap_or_default() {
            self.remove_bearer(&name, directory);
        }
    }

    /// For a name that a thread of ours is giving it, which will then see where it is.
    pub fn add_name(&mut self, (parent, name): Place, directory: InodeId) {
        let Some(known) = self.directories.get_mut(&directory) else { return };
        let is_it = |(of, it): &Name| (*of, it) == (parent, name);
        if known.places().any(is_it) {
            return;
        }
        // Within one parent, a lookup's move cannot fail.
        known.leave(|(of, _)| *of == parent);
        known.version.placings = known.version.placings.wrapping_add(1);
        let is_over = |(old, left): &mut (Name, Option<Instant>)| {
            is_it(old) || left.is_some_and(|left| left.elapsed() > OLD_NAME_LIFE)
        };
        let over: Vec<_> = known.names.extract_if(.., is_over).collect();
        // A copy, so that the record does not keep the whole request alive.
        let name = (parent, Bytes::copy_from_slice(name));
        // Nearly all have only ever one.
        known.names.reserve_exact(1);
        known.names.push((name.clone(), None));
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
