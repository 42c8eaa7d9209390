//! Missing names that the kernel may keep for longer than the lease.
//!
//! Programs look for the same missing names along their search paths over and over. Every walk
//! checks a directory's attributes before it looks at a name, and those do end with the lease. So in
//! a directory that is searched like that, the names need not: when the lock goes they *lapse*, and
//! the attributes are withheld until they have been expired. No other node ever waits for them.
//!
//! Names that exist would gain nothing, since their own attributes must be renewed anyway.

use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use glockworks_fs::interface::InodeId;
use glockworks_runtime::{Instant, spawn};

use super::KernelCache;
use super::changes::Place;
use super::metadata::{Given, Names};
use super::receipts::Guard;

/// At worst, calls in the directory wait this long: see [`Lapse`].
pub const LASTING_TIMEOUT: Duration = Duration::from_secs(15);
/// A directory is on a search path once this many of its missing names have earned such a timeout.
const TELLING_MISSES: u32 = 16;
const TELLING_TIMEOUT: Duration = Duration::from_millis(200);
const MOST_NAMES: usize = 1024;

pub(super) enum Absences {
    /// Counts the telling misses since the directory last changed or left.
    Ordinary(u32),
    Lasting(Names),
    Lapsed(Names, Guard),
}

impl Default for Absences {
    fn default() -> Self {
        Self::Ordinary(0)
    }
}

/// Names that the kernel may still believe to be missing.
///
/// Their expiry needs the directory's kernel lock, and a call that has that lock asks for the
/// attributes too. So whoever asks may also be let through if all the names are in fact missing.
pub struct Lapse {
    pub names: Vec<Bytes>,
    pub expiry: Guard,
}

impl Absences {
    pub fn has_room(&self) -> bool {
        matches!(self, Self::Lasting(names) if names.len() < MOST_NAMES)
    }

    pub fn have_lapsed(&self) -> bool {
        matches!(self, Self::Lapsed(..))
    }

    pub fn get(&self, name: &Bytes) -> Option<&Given> {
        match self {
            Self::Ordinary(_) => None,
            Self::Lasting(names) | Self::Lapsed(names, _) => names.get(name),
        }
    }

    /// For a missing name that is not already cached.
    pub fn count(&mut self, timeout: Duration) {
        if let Self::Ordinary(misses) = self {
            *misses += u32::from(timeout >= TELLING_TIMEOUT);
            if *misses >= TELLING_MISSES {
                *self = Self::Lasting(Names::default());
            }
        }
    }

    pub fn insert(&mut self, name: &Bytes, given: Given) {
        match self {
            Self::Ordinary(_) => *self = Self::Lasting(Names::from_iter([(name.clone(), given)])),
            Self::Lasting(names) => drop(names.insert(name.clone(), given)),
            // It was given before the lapse, which has allowed for its late receipt.
            Self::Lapsed(..) => {}
        }
    }

    /// Forgets what has run out, and says whether anything is left.
    pub fn prune(&mut self, now: Instant) -> bool {
        match self {
            Self::Ordinary(_) => false,
            Self::Lasting(names) => {
                names.retain(|_, given| given.may_be_cached(now));
                !names.is_empty()
            }
            Self::Lapsed(..) => true,
        }
    }
}

impl KernelCache {
    pub fn lapse_in(&self, directory: InodeId) -> Option<Lapse> {
        self.existing(directory, |cached| match &cached.metadata.absences {
            Absences::Lapsed(names, expiry) => {
                Some(Lapse { names: names.keys().cloned().collect(), expiry: expiry.clone() })
            }
            Absences::Ordinary(_) | Absences::Lasting(_) => None,
        })?
    }

    /// After a fencing.
    pub fn let_all_absences_lapse(&self) {
        let inodes: Vec<_> = self.inodes.borrow().keys().copied().collect();
        inodes.into_iter().for_each(|inode| self.let_absences_lapse(inode));
    }

    /// This mount has changed the name, and so the directory is more than a place to search.
    pub(super) fn absence_changed(&self, (directory, name): Place) {
        self.let_absences_lapse(directory);
        self.existing(directory, |cached| {
            if let Absences::Lapsed(names, _) = &mut cached.metadata.absences {
                names.remove(name);
            }
        });
    }

    pub(super) fn let_absences_lapse(&self, directory: InodeId) {
        let is_lasting = self.existing(directory, |cached| match &mut cached.metadata.absences {
            Absences::Ordinary(misses) => {
                *misses = 0;
                false
            }
            absences => !absences.have_lapsed(),
        });
        if is_lasting != Some(true) {
            return;
        }
        self.awaited(|answer| answer.has_name_in(directory));
        self.existing(directory, |cached| {
            let absences = &mut cached.metadata.absences;
            let Absences::Lasting(names) = std::mem::take(absences) else { return };
            let (cache, all) = (self.shared(), names.clone());
            let expiry = async move {
                cache.expire_or_outlast(directory, all).await;
                cache.existing(directory, |cached| cached.metadata.absences = Absences::default());
            };
            let expiry = expiry.boxed_local().shared();
            spawn(expiry.clone());
            *absences = Absences::Lapsed(names, expiry);
        });
        let _not_cached = self.device.invalidate_attributes(self.node_of(directory));
    }
}
