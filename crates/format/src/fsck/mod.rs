//! Checks every structure and cross-reference of an unmounted volume. It never writes.
//!
//! One pass for each module: [`overlay`] the journals, load the bitmaps ([`space`]), examine every
//! inode ([`inodes`], [`walk`], [`contents`]), then match names with inodes ([`names`]). What stays
//! in memory is a bit for each block of the groups in use, and 24 bytes for each inode.

mod contents;
mod inodes;
mod names;
mod overlay;
mod report;
mod space;
mod walk;

use std::cell::{Cell, RefCell};
use std::fmt::Display;

use bytes::Bytes;
use glockworks_disk::{Disk, DiskError};

use crate::{Geometry, Place, VolumeError, read_geometry};
use overlay::Overlay;
pub use report::{Problem, ProblemClass, Report};
use space::Unclaimed;

const READS_IN_FLIGHT: usize = 64;

/// How far the check is through one of its stages.
#[derive(Clone, Copy, Debug)]
pub struct Progress {
    pub stage: &'static str,
    pub done: u64,
    pub total: u64,
}

/// Damage goes in the report. An error means that the check itself could not be made.
pub async fn fsck(
    disk: &dyn Disk,
    mut on_progress: impl FnMut(Progress),
) -> Result<Report, VolumeError> {
    let mut checker = Checker {
        disk,
        geometry: read_geometry(disk).await?,
        overlay: Overlay::default(),
        unclaimed: RefCell::default(),
        report: RefCell::default(),
        progress: Cell::new(Progress { stage: "", done: 0, total: 0 }),
        on_progress: RefCell::new(&mut on_progress),
    };
    checker.overlay = checker.read_journals().await?;
    let groups = checker.read_groups().await?;
    let slots = checker.examine_slots().await?;
    let mut census = checker.examine_inodes(&groups).await?;
    checker.read_directories(&mut census).await?;
    checker.check_links(&census, &slots);
    checker.check_hierarchy(&census);
    checker.report_leaked_blocks();
    Ok(checker.report.into_inner())
}

/// Shared by the many reads in flight. No borrow is held across an `await`.
struct Checker<'a> {
    disk: &'a dyn Disk,
    geometry: Geometry,
    overlay: Overlay,
    unclaimed: RefCell<Unclaimed>,
    report: RefCell<Report>,
    progress: Cell<Progress>,
    on_progress: RefCell<&'a mut dyn FnMut(Progress)>,
}

impl Checker<'_> {
    fn problem(&self, class: ProblemClass, description: impl Display) {
        self.report.borrow_mut().add(class, description);
    }

    fn inode_problem(&self, class: ProblemClass, inode: u64, description: impl Display) {
        self.problem(class, format_args!("inode {inode}: {description}"));
    }

    fn begin(&self, stage: &'static str, total: u64) {
        self.progress.set(Progress { stage, done: 0, total });
        self.advance(0);
    }

    fn advance(&self, steps: u64) {
        self.progress.update(|progress| Progress { done: progress.done + steps, ..progress });
        self.on_progress.borrow_mut()(self.progress.get());
    }

    async fn read(&self, address: u64, length: usize) -> Result<Bytes, DiskError> {
        Ok(self.overlay.cover(address, self.disk.read(address, length).await?))
    }

    /// Reports the block if it fails.
    fn verified(&self, block: &[u8], place: Place) -> bool {
        let verdict = self.geometry.verify(block, place);
        verdict.map_err(|damage| self.problem(ProblemClass::BadBlock, damage)).is_ok()
    }

    /// `None` if the block is damaged, which has then been reported.
    async fn read_block(&self, place: Place) -> Result<Option<Bytes>, DiskError> {
        let block = self.read(place.address, self.geometry.length_of(place.kind)).await?;
        Ok(self.verified(&block, place).then_some(block))
    }
}
