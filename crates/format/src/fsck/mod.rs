//! Checks every structure and cross-reference of an unmounted volume. It never writes.
//!
//! One pass for each module: [`overlay`] the journals, load the bitmaps ([`space`]), examine every
//! inode ([`inodes`], [`contents`]), then match names with inodes ([`names`]). What stays in memory
//! is a bit for each block of the groups in use, and 24 bytes for each inode.

mod contents;
mod inodes;
mod intended;
mod names;
mod overlay;
mod progress;
mod reader;
mod report;
mod space;

use std::cell::RefCell;
use std::fmt::Display;

use bytes::Bytes;
use glockworks_disk::{Disk, DiskError};

use crate::counts::Totals;
use crate::{Damage, Geometry, Place, VolumeError, read_geometry, superblock};
pub(crate) use intended::Intended;
pub(crate) use names::is_legal_name;
pub(crate) use overlay::Overlay;
pub(crate) use progress::Meter;
pub use progress::Progress;
pub(crate) use reader::{Met, Reader};
pub use report::{Problem, ProblemClass, Report};
use space::Unclaimed;

pub(crate) const READS_IN_FLIGHT: usize = 64;

/// Damage goes in the report. An error means that the check itself could not be made.
pub async fn fsck(disk: &dyn Disk, on_progress: impl Fn(Progress)) -> Result<Report, VolumeError> {
    let (geometry, meter) = (read_geometry(disk).await?, Meter::new(&on_progress));
    let mut report = Report::default();
    check_superblocks(disk, &mut report).await?;
    let overlay = Overlay::of_journals(disk, &geometry, &meter, &mut report).await?;
    Ok(check(Reader { disk, geometry: &geometry, overlay: &overlay }, &meter, report).await?)
}

/// The first damage in a slot's inode or its tree. They must be in place, and not be changing.
pub async fn find_damage_in_slot(
    disk: &dyn Disk,
    geometry: &Geometry,
    slot: u32,
) -> Result<Option<Damage>, DiskError> {
    let volume = Reader { disk, geometry, overlay: &Overlay::default() };
    let sector = match volume.block(geometry.inode_place(geometry.slot_inode(slot))).await? {
        Ok(sector) => sector,
        Err(damage) => return Ok(Some(damage)),
    };
    let mut first = None;
    let mut meet = |met: Met<'_>| {
        if let Met::BadNode(.., damage) | Met::OtherCopy(damage) | Met::Miscounted(damage) = met {
            first.get_or_insert(damage);
        }
    };
    volume.walk(&sector, &mut meet).await?;
    Ok(first)
}

/// Either one is enough to use the volume, but its loss would then be that of the volume.
pub(crate) async fn check_superblocks(
    disk: &dyn Disk,
    report: &mut Report,
) -> Result<(), DiskError> {
    for address in [0, superblock::COPY_ADDRESS] {
        if superblock::read_at(disk, address).await?.is_err() {
            let description =
                format_args!("superblock at byte {address}: damaged; the other is sound");
            report.add(ProblemClass::BadBlock, description);
        }
    }
    Ok(())
}

/// Checks all but the superblock and the journals, and adds to `report`.
pub(crate) async fn check(
    volume: Reader<'_>,
    meter: &Meter<'_>,
    report: Report,
) -> Result<Report, DiskError> {
    let checker = Checker {
        volume,
        geometry: volume.geometry,
        meter,
        unclaimed: RefCell::default(),
        charges: RefCell::default(),
        report: RefCell::new(report),
    };
    let groups = checker.read_groups().await?;
    let slots = checker.examine_slots().await?;
    let mut census = checker.examine_inodes(&groups).await?;
    checker.read_directories(&mut census, &slots.intents).await?;
    checker.check_links(&census, &slots);
    checker.check_hierarchy(&census);
    checker.check_counts(&slots.counts);
    checker.report_leaked_blocks();
    Ok(checker.report.into_inner())
}

/// Shared by the many reads in flight. No borrow is held across an `await`.
struct Checker<'a> {
    volume: Reader<'a>,
    geometry: &'a Geometry,
    meter: &'a Meter<'a>,
    unclaimed: RefCell<Unclaimed>,
    /// Those of the inodes that have been examined.
    charges: RefCell<Totals>,
    report: RefCell<Report>,
}

impl Checker<'_> {
    fn problem(&self, class: ProblemClass, description: impl Display) {
        self.report.borrow_mut().add(class, description);
    }

    fn inode_problem(&self, class: ProblemClass, inode: u64, description: impl Display) {
        self.problem(class, format_args!("inode {inode}: {description}"));
    }

    /// Reports the block if it fails.
    fn verified(&self, block: &[u8], place: Place) -> bool {
        let verdict = self.geometry.verify(block, place);
        verdict.map_err(|damage| self.problem(ProblemClass::BadBlock, damage)).is_ok()
    }

    /// `None` if the block is damaged, which has then been reported.
    async fn read_block(&self, place: Place) -> Result<Option<Bytes>, DiskError> {
        let block = self.volume.block(place).await?;
        Ok(block.map_err(|damage| self.problem(ProblemClass::BadBlock, damage)).ok())
    }
}
