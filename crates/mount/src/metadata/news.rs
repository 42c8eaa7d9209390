//! When each name and each inode last changed, so that a reply which a change has overtaken gets no timeout.
//!
//! A recall or a change deals with the timeouts that have been given. It cannot reach an answer that
//! has been read and is still waiting for something. And a rename carries the kernel's entry off, so a
//! timeout for the old name would land on the new one, where no record of ours has it.

use std::cell::Cell;
use std::hash::{BuildHasher, Hash};

use glockworks_fs::interface::InodeId;
use rustc_hash::FxBuildHasher;

use super::changes::Place;

/// Subjects that share a group pass for each other, which only costs a timeout.
const GROUPS: usize = 4096;

/// A point in the order of changes.
#[derive(Clone, Copy, Default, PartialEq, PartialOrd)]
pub struct Stamp(u64);

#[derive(Clone, Copy, Hash)]
pub(super) enum Subject<'a> {
    Name(Place<'a>),
    /// A directory's names go together when its lock leaves.
    NamesIn(InodeId),
    Attributes(InodeId),
}

pub struct News {
    latest: Cell<Stamp>,
    by_group: Box<[Cell<Stamp>]>,
}

impl Default for News {
    fn default() -> Self {
        Self { latest: Cell::default(), by_group: vec![Cell::default(); GROUPS].into() }
    }
}

impl News {
    pub fn stamp(&self) -> Stamp {
        self.latest.get()
    }

    pub(super) fn note(&self, subject: Subject) {
        self.latest.update(|Stamp(count)| Stamp(count + 1));
        self.group_of(subject).set(self.stamp());
    }

    pub(super) fn has_any(&self, subject: Subject, since: Stamp) -> bool {
        self.group_of(subject).get() > since
    }

    fn group_of(&self, subject: Subject) -> &Cell<Stamp> {
        &self.by_group[FxBuildHasher.hash_one(subject) as usize % GROUPS]
    }
}
