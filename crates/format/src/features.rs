//! What a volume uses beyond format 4, as bits in its superblock.

use glockworks_disk::Disk;
use glockworks_runtime::random;

use crate::{Geometry, ToolKey, VolumeError, read_geometry, superblock};

/// The bit is set while `glockworks upgrade` fills the disk.
pub(crate) const UNFINISHED_UPGRADE: u64 = 1;

/// Every incompatible bit that this program knows.
const KNOWN_INCOMPATIBLE: u64 =
    UNFINISHED_UPGRADE | Features::QUOTAS | Features::OF_A_NEW_VOLUME.incompatible;

/// Set a feature's bit, durably, before anything that needs it is written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Features {
    /// A program that does not know one of these may use and change the volume, and keeps the bit.
    /// Release 0.1.0 clears them all when it grows or repairs a volume, so that must do no harm.
    /// The lowest bit means nothing any more, and old volumes may have it.
    pub compatible: u64,
    /// A program that does not know one of these refuses the volume.
    pub incompatible: u64,
}

impl Features {
    /// An incompatible bit: slots may hold [`crate::intents`], and directories [`crate::claimants`].
    pub const INTENTS: u64 = 2;
    /// An incompatible bit: inodes may have [`crate::access_lists`], which an earlier program would ignore.
    pub const ACCESS_LISTS: u64 = 4;
    /// An incompatible bit: files may have [`crate::sums`], and inodes binding witnesses and times of
    /// birth, none of which an earlier program would keep up.
    pub const CHECKSUMS: u64 = 8;
    /// An incompatible bit, set with a volume's first quota: slots may hold [`crate::counts`], which
    /// an earlier program would not keep up.
    pub const QUOTAS: u64 = 16;
    pub const OF_A_NEW_VOLUME: Self =
        Self { compatible: 0, incompatible: Self::INTENTS | Self::ACCESS_LISTS | Self::CHECKSUMS };

    pub fn has_access_lists(self) -> bool {
        self.incompatible & Self::ACCESS_LISTS != 0
    }

    pub fn has_checksums(self) -> bool {
        self.incompatible & Self::CHECKSUMS != 0
    }

    pub fn has_intents(self) -> bool {
        self.incompatible & Self::INTENTS != 0
    }

    pub fn has_quotas(self) -> bool {
        self.incompatible & Self::QUOTAS != 0
    }

    /// For a volume that may be mounted. Nobody else may be writing its superblock.
    pub async fn allow_quotas(disk: &dyn Disk) -> Result<(), VolumeError> {
        let mut geometry = read_geometry(disk).await?;
        if !geometry.features.has_quotas() {
            geometry.features.incompatible |= Self::QUOTAS;
            superblock::write(disk, geometry.to_superblock()).await?;
        } else {
            disk.flush().await?;
        }
        Ok(())
    }

    /// With every bit that a new volume has.
    pub fn renewed(self) -> Self {
        Self { incompatible: self.incompatible | Self::OF_A_NEW_VOLUME.incompatible, ..self }
    }

    /// Durably gives the volume every bit that a new one has. Nobody else may be writing its superblock.
    pub async fn renew(disk: &dyn Disk) -> Result<Geometry, VolumeError> {
        let found = read_geometry(disk).await?;
        let renewed = found.with_features(found.features.renewed());
        if renewed == found {
            // Whoever wrote them may have died before the write was durable.
            disk.flush().await?;
        } else {
            superblock::write(disk, renewed.to_superblock()).await?;
        }
        Ok(renewed)
    }

    /// As [`Self::renew`], for a volume that no node has mounted. Takes a handle without a key, and uses it up.
    pub async fn renew_offline(disk: &dyn Disk) -> Result<Geometry, VolumeError> {
        ToolKey::new(random()).hold(disk, Self::renew(disk)).await
    }

    pub(crate) fn unknown_incompatible(self) -> u64 {
        self.incompatible & !KNOWN_INCOMPATIBLE
    }
}
