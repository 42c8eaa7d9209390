//! Copies a volume of an earlier format to another disk, in today's format.
//!
//! The earlier volume is only read, and its journals are replayed in memory. So an upgrade that is
//! cut short has lost nothing, and starts again. Until the copy has passed fsck, a feature bit in its
//! superblock keeps every other program from taking it for a volume.
//!
//! The copy has groups of the same size in the same places, so each inode keeps its sector and its id,
//! and no table of new ids is needed. Only the blocks move, since witnesses now take some of their
//! places. [`earlier`] reads the volume, [`survey`] counts it, and [`copy`] writes the new one.

mod copy;
mod earlier;
mod survey;

use bytes::Bytes;
use glockworks_disk::{Disk, DiskError};
use glockworks_runtime::random;

use crate::features::UNFINISHED_UPGRADE;
use crate::fsck::{Meter, Overlay, Reader, check};
use crate::geometry::Format;
use crate::items::Collision;
use crate::superblock::{self, Condition};
use crate::{
    BLOCK_BYTES, Damage, Features, Geometry, MkfsError, Progress, Report, SuperblockError, ToolKey,
    VolumeError, check_blank, read_cluster_area,
};
use earlier::Earlier;
use survey::Survey;

#[derive(Debug, thiserror::Error)]
pub enum UpgradeError {
    #[error(transparent)]
    Volume(#[from] VolumeError),
    #[error("the volume has today's format already")]
    NotNeeded,
    #[error("the volume is in use, or has been since the upgrade began; unmount it everywhere")]
    InUse,
    #[error(
        "the volume is damaged ({0}), and is left as it was; run `glockworks fsck --repair` of the \
         release that made it, and upgrade again"
    )]
    Damaged(String),
    #[error("the new disk is too small; use one of at least {needed_mib} MiB")]
    TooSmall { needed_mib: u64 },
    #[error(
        "the new disk has sectors of {disk} bytes; use one with sectors of {volume}, as the volume has"
    )]
    SectorsTooLarge { volume: u32, disk: u32 },
    #[error(
        "the new disk's storage has room for only {free_mib} MiB, and the copy needs {needed_mib} MiB; \
         make room, or name another place with --to"
    )]
    NoStorage { free_mib: u64, needed_mib: u64 },
    #[error(
        "the new disk holds something already; check that it is the right one. If an upgrade to it \
         has finished, name it in cluster.toml. To destroy what it holds, zero its first and last \
         2 MiB, or delete it if it is a folder"
    )]
    TargetNotBlank,
    #[error(
        "the new disk is in use, or another upgrade has taken it over; check that it is the right one"
    )]
    TargetInUse,
    #[error("two names have the same hash in the copy, by a rare chance; upgrade again")]
    Collision,
}

impl From<DiskError> for UpgradeError {
    fn from(error: DiskError) -> Self {
        match error {
            // Only the new disk is written to, so only it can refuse.
            DiskError::Reserved | DiskError::Fenced => Self::TargetInUse,
            _ => Self::Volume(error.into()),
        }
    }
}

impl From<SuperblockError> for UpgradeError {
    fn from(error: SuperblockError) -> Self {
        Self::Volume(error.into())
    }
}

impl From<Damage> for UpgradeError {
    fn from(damage: Damage) -> Self {
        Self::Damaged(damage.to_string())
    }
}

impl From<Collision> for UpgradeError {
    fn from(Collision: Collision) -> Self {
        Self::Collision
    }
}

/// A volume of an earlier format that has been surveyed, and can be copied.
pub struct Upgrade<'a> {
    disk: &'a dyn Disk,
    geometry: Geometry,
    /// Any node that joins or lives writes here.
    cluster_area: Bytes,
    journaled: Overlay,
    survey: Survey,
    /// How many journals held changes that are not in place.
    pub journals_replayed: usize,
}

impl<'a> Upgrade<'a> {
    /// Only reads. Nodes that crashed must have been fenced.
    pub async fn plan(
        disk: &'a dyn Disk,
        on_progress: impl Fn(Progress),
    ) -> Result<Self, UpgradeError> {
        let (geometry, condition) = superblock::read_any(disk).await??;
        if geometry.format == Format::Current {
            return Err(UpgradeError::NotNeeded);
        } else if condition != Condition::Usable {
            return Err(UpgradeError::Damaged("a repair of it has not finished".into()));
        }
        geometry.fits(disk.size_bytes(), disk.sector_bytes() as u32)?;
        let (cluster_area, meter) = (read_cluster_area(disk).await?, Meter::new(&on_progress));
        let surveyed = async {
            let mut report = Report::default();
            let journaled = Overlay::of_journals(disk, &geometry, &meter, &mut report).await?;
            let journals_replayed = require_clean(report)?.unreplayed_slots.len();
            let volume = Earlier(Reader { disk, geometry: &geometry, overlay: &journaled });
            let survey = Survey::take(volume, &meter).await?;
            let cluster_area = cluster_area.clone();
            Ok(Self { disk, geometry, cluster_area, journaled, survey, journals_replayed })
        };
        unless_used(disk, &cluster_area, surveyed.await).await
    }

    /// How many inodes a crash has left with a link count that only their names can settle.
    pub fn unsure_inodes(&self) -> usize {
        self.survey.names_of_unsure.len()
    }

    /// The size of a disk that is sure to hold the copy, with a hundredth to spare.
    pub fn disk_bytes_needed(&self) -> u64 {
        let layout = Geometry { format: Format::Current, ..self.geometry };
        let blocks = self.survey.blocks_at_most + self.survey.blocks_at_most / 100;
        let groups = blocks.div_ceil(layout.data_blocks_per_group()) as u32;
        layout.group_address(groups.max(self.survey.last_group() + 1))
    }

    /// Refuses a disk that cannot take the copy, or that holds anything of value. Only reads.
    pub async fn check_target(
        &self,
        target: &dyn Disk,
        cluster_id: u128,
    ) -> Result<(), UpgradeError> {
        check_expendable(target, cluster_id).await?;
        self.lay_out(target, cluster_id)?;
        self.check_storage(target).await
    }

    /// Takes a handle without a key, and uses it up. Returns what fsck says of the copy.
    pub async fn copy_to(
        &self,
        target: &dyn Disk,
        cluster_id: u128,
        on_progress: impl Fn(Progress),
    ) -> Result<Report, UpgradeError> {
        // A key is already a change to a device that may be somebody else's.
        self.check_target(target, cluster_id).await?;
        let geometry = self.lay_out(target, cluster_id)?;
        let (key, meter) = (ToolKey::new(random()), Meter::new(&on_progress));
        let work = async {
            for rival in key.rivals(target).await? {
                target.preempt(rival).await?;
            }
            // Another upgrade may have finished meanwhile, and a node have used its copy.
            check_expendable(target, cluster_id).await?;
            let unfinished = Features { incompatible: UNFINISHED_UPGRADE, ..geometry.features };
            superblock::write(target, geometry.with_features(unfinished).to_superblock()).await?;
            let copied = self.fill(target, &geometry, &meter).await;
            let report = unless_used(self.disk, &self.cluster_area, copied).await?;
            superblock::write(target, geometry.to_superblock()).await?;
            Ok(report)
        };
        key.hold(target, work).await
    }

    async fn fill(
        &self,
        target: &dyn Disk,
        geometry: &Geometry,
        meter: &Meter<'_>,
    ) -> Result<Report, UpgradeError> {
        let reader = Reader { disk: self.disk, geometry: &self.geometry, overlay: &self.journaled };
        copy::write_volume(Earlier(reader), &self.survey, target, geometry, meter).await?;
        // This is also what finds the damage that lies between the earlier volume's inodes.
        let copy = Reader { disk: target, geometry, overlay: &Overlay::default() };
        require_clean(check(copy, meter, Report::default()).await?)
    }

    /// The new id disowns whatever an earlier attempt has left on the disk.
    fn lay_out(&self, target: &dyn Disk, cluster_id: u128) -> Result<Geometry, UpgradeError> {
        let (volume, disk) = (self.geometry.sector_bytes, target.sector_bytes() as u32);
        let needed = self.disk_bytes_needed();
        if disk > volume {
            return Err(UpgradeError::SectorsTooLarge { volume, disk });
        } else if target.size_bytes() < needed {
            return Err(UpgradeError::TooSmall { needed_mib: needed.div_ceil(1 << 20) });
        }
        let (format, volume_id) = (Format::Current, random());
        let smallest = Geometry { format, volume_id, cluster_id, groups: 1, ..self.geometry };
        let geometry =
            smallest.grown_to(target.size_bytes()).with_features(Features::OF_A_NEW_VOLUME);
        geometry.check().map_err(SuperblockError::from)?;
        Ok(geometry)
    }

    /// Spares the operator hours of copying to a block store whose host is too small.
    async fn check_storage(&self, target: &dyn Disk) -> Result<(), UpgradeError> {
        let Some(room) = target.headroom(0).await? else { return Ok(()) };
        // Unwritten blocks take no storage, and only the earlier store knows how many those are.
        let stored = self.disk.headroom(0).await?.map_or(u64::MAX, |it| it.stored_bytes);
        let needed = stored.min(self.survey.blocks * BLOCK_BYTES);
        // What an earlier attempt has stored is written over.
        let free = room.free_bytes + room.stored_bytes;
        if free < needed {
            let (free_mib, needed_mib) = (free >> 20, needed.div_ceil(1 << 20));
            return Err(UpgradeError::NoStorage { free_mib, needed_mib });
        }
        Ok(())
    }
}

/// Passes a blank disk, and a volume of this cluster's that no node has ever joined. An upgrade leaves
/// one of those wherever it is cut short, even after its last write.
async fn check_expendable(target: &dyn Disk, cluster_id: u128) -> Result<(), UpgradeError> {
    let is_expendable = match superblock::read_any(target).await? {
        Ok((found, _)) if found.format == Format::Current && found.cluster_id == cluster_id => {
            found.features.incompatible & UNFINISHED_UPGRADE != 0
                || read_cluster_area(target).await?.iter().all(|&byte| byte == 0)
        }
        Ok(_) | Err(_) => match check_blank(target).await {
            Err(MkfsError::Disk(error)) => return Err(error.into()),
            verdict => verdict.is_ok(),
        },
    };
    if is_expendable { Ok(()) } else { Err(UpgradeError::TargetNotBlank) }
}

/// What a node changes meanwhile looks like damage, or would be missing from the copy.
async fn unless_used<T>(
    disk: &dyn Disk,
    cluster_area: &Bytes,
    outcome: Result<T, UpgradeError>,
) -> Result<T, UpgradeError> {
    if read_cluster_area(disk).await? == cluster_area { outcome } else { Err(UpgradeError::InUse) }
}

fn require_clean(report: Report) -> Result<Report, UpgradeError> {
    match report.problems.first() {
        Some(problem) => Err(UpgradeError::Damaged(problem.description.clone())),
        None => Ok(report),
    }
}
