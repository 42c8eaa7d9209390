//! What the calls on paths that are under way have been told.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use glockworks_fs::interface::InodeId;

use super::counts::Recounts;
use super::entries::Departures;
use super::file_handles::Seekers;
use super::likenesses::Likenesses;
use super::moves::Attempts;
use super::pairs::Trails;
use super::placing::Plans;
use super::retries::Retries;
use super::sightings::Sightings;
use super::stand_ins::StandIns;

#[derive(Default)]
pub struct Walks {
    pub(super) retries: RefCell<Retries>,
    pub(super) trails: RefCell<Trails>,
    pub(super) sightings: Rc<Sightings>,
    pub(super) attempts: Attempts,
    pub(super) plans: Plans,
    /// This kernel's stacks are known to show a walk as we expect.
    pub(super) has_seen_a_walk: Cell<bool>,
    pub(super) departures: Departures,
    pub(super) recounts: Recounts,
    pub(super) stand_ins: StandIns,
    pub(crate) likenesses: Likenesses,
    pub(super) seekers: Seekers,
}

impl Walks {
    /// For the end of an incarnation, which system calls outlast.
    pub fn take_lasting(&self) -> Self {
        let (retries, trails) = (self.retries.take().into(), self.trails.take().into());
        Self { retries, trails, seekers: Rc::new(self.seekers.take().into()), ..Self::default() }
    }

    /// For the start of the next.
    pub fn after_fencing(self) -> Self {
        self.retries.replace(self.retries.take().after_fencing());
        self.trails.replace(self.trails.take().after_fencing());
        self.seekers.borrow_mut().values_mut().for_each(|it| *it = Rc::new(it.after_fencing()));
        self
    }

    /// The inodes that second passes are holding open.
    pub fn take_pinned(&self) -> impl Iterator<Item = InodeId> {
        self.retries.take().into_pinned()
    }

    pub fn forget(&self, node: u64) {
        self.stand_ins.forget(node);
        self.likenesses.forget(node);
    }
}
