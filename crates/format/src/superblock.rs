//! The first block of the disk, which says that it holds a volume and gives its [`Geometry`].
//!
//! Nothing else gives the geometry, so there is a copy. It is always written first, so that it is
//! never the older of the two. It is used only if the superblock cannot be, and nothing suggests
//! that the disk has been put to another use.

use glockworks_disk::{Disk, DiskError};
use zerocopy::little_endian::{U32, U64, U128};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::block::{checksum, view, view_mut};
use crate::features::UNFINISHED_UPGRADE;
use crate::geometry::Format;
use crate::repair::RedoName;
use crate::{CLUSTER_AREA, Features, Geometry, LayoutError};

pub const FORMAT_VERSION: u32 = 4;
/// The same format, on a volume with any incompatible feature. Release 0.1.0 reads no feature bits,
/// and is kept out by this number.
pub const FORMAT_VERSION_WITH_FEATURES: u32 = 5;
/// How much to read from the start of the disk for [`Geometry::from_superblock`].
pub const SUPERBLOCK_BYTES: usize = 4096;

pub(crate) const COPY_ADDRESS: u64 = CLUSTER_AREA.start - SUPERBLOCK_BYTES as u64;

const MAGIC: [u8; 4] = *b"GWfs";
/// The rest is zeros, so the superblock is replaced atomically on any disk.
const CHECKED_BYTES: usize = 512;

#[derive(FromBytes, IntoBytes, KnownLayout, Immutable, Unaligned)]
#[repr(C)]
struct Superblock {
    magic: [u8; 4],
    checksum: U32,
    format_version: U32,
    sector_bytes: U32,
    volume_id: U64,
    journal_bytes: U64,
    slots: U32,
    map_blocks: U32,
    groups: U32,
    group_blocks: U32,
    group_inodes: U32,
    /// A [`Condition`]: not zero from the first write of a repair to its last.
    under_repair: U32,
    cluster_id: U128,
    repair_stamp: U32,
    compatible_features: U64,
    incompatible_features: U64,
}

pub const PLACE_OF_VOLUME_ID: std::ops::Range<usize> =
    std::mem::offset_of!(Superblock, volume_id)..std::mem::offset_of!(Superblock, journal_bytes);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Condition {
    Usable,
    UnderRepair,
    /// The same, from a release before 0.7.0. The journals hold only a part of the repair's records,
    /// and count as empty.
    Staging,
    /// The same, and some of the writes in this file have yet to be made.
    Redoing(RedoName),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SuperblockError {
    #[error("the disk holds no volume; make one with `glockworks format`")]
    Blank,
    #[error(
        "the disk holds something that is not a Glockworks volume; check that it is the right disk"
    )]
    Foreign,
    #[error(
        "refusing another cluster's volume: it belongs to {theirs:032x}, and this is {ours:032x}; \
         check that it is the right disk. To destroy it on purpose, zero the disk's first 16 MiB \
         and run `glockworks format --force`"
    )]
    OtherCluster { ours: u128, theirs: u128 },
    #[error(
        "the disk held a Glockworks volume, but something else has been written over its start, \
         such as a partition table or another file system; check that it is the right disk. If \
         that is only damage, zero the disk's first 60 KiB and run `glockworks fsck --repair`. \
         To format it anew, zero the first 16 MiB and run `glockworks format --force`"
    )]
    Overwritten,
    #[error(
        "the volume has format {0}, which this program does not know; install the release of \
         Glockworks that made it, or a later one"
    )]
    UnknownFormat(u32),
    #[error(
        "the volume uses features that this program does not know (incompatible bits {0:#x}); \
         install a later release of Glockworks"
    )]
    UnknownFeatures(u64),
    #[error(
        "the volume has format {0}, of an earlier release; unmount it everywhere, stop the masters \
         and any block store, and run `glockworks upgrade`"
    )]
    Older(u32),
    #[error(
        "the disk holds an unfinished copy of an earlier release's volume; run `glockworks upgrade` \
         again, with the configuration that names the earlier volume"
    )]
    UnfinishedUpgrade,
    #[error(
        "the superblock has a bad checksum, and no sound copy; restore the volume from a backup"
    )]
    Checksum,
    #[error("a repair of the volume has not finished; run `glockworks fsck --repair`")]
    UnderRepair,
    #[error("the superblock describes no possible volume: {0}")]
    Impossible(#[from] LayoutError),
    #[error("the volume has {volume} bytes but the disk only {disk}; restore the disk's size")]
    DiskTooSmall { volume: u64, disk: u64 },
    #[error("the volume needs a disk with sectors of {volume} bytes, and this one has {disk}")]
    SectorsTooLarge { volume: u32, disk: u32 },
}

type Found = Result<(Geometry, Condition), SuperblockError>;

/// What the superblock says, or else its copy.
pub(crate) async fn read(disk: &dyn Disk) -> Result<Found, DiskError> {
    Ok(read_any(disk).await?.and_then(refuse_if_for_upgrade))
}

/// The same, but it also takes the volumes that only an upgrade can use.
pub(crate) async fn read_any(disk: &dyn Disk) -> Result<Found, DiskError> {
    let error = match read_at(disk, 0).await? {
        found @ (Ok(_) | Err(SuperblockError::UnknownFeatures(_))) => return Ok(found),
        Err(error) => error,
    };
    let copy = match read_at(disk, COPY_ADDRESS).await? {
        Ok(copy) => copy,
        unknown @ Err(SuperblockError::UnknownFeatures(_)) => return Ok(unknown),
        Err(_) => return Ok(Err(error)),
    };
    let mut start = Vec::from(disk.read_sealed(0, COPY_ADDRESS as usize).await?);
    // What another program writes has sound checksums.
    for address in disk.salvaged().into_iter().take_while(|&address| address < COPY_ADDRESS) {
        start[address as usize..][..disk.sector_bytes()].fill(0);
    }
    if holds_other_data(&start, &copy.0) {
        return Ok(Err(SuperblockError::Overwritten));
    }
    tracing::error!("the superblock is damaged; using its copy until `glockworks fsck --repair`");
    Ok(Ok(copy))
}

fn refuse_if_for_upgrade((geometry, condition): (Geometry, Condition)) -> Found {
    if geometry.format != Format::Current {
        Err(SuperblockError::Older(geometry.format as u32))
    } else if geometry.features.incompatible & UNFINISHED_UPGRADE != 0 {
        Err(SuperblockError::UnfinishedUpgrade)
    } else {
        Ok((geometry, condition))
    }
}

/// Whether the bytes before the copy say anything that is not ours. Only the superblock's fields
/// are ever written there. A sector of one repeated byte says nothing, and nor does one stray byte.
fn holds_other_data(start: &[u8], copy: &Geometry) -> bool {
    let stored: &Superblock = view(start);
    let is_ours = stored.magic == MAGIC || stored.volume_id == copy.volume_id;
    // A partition table leaves the start of the first sector as it was.
    let (first, others) = start.split_at(CHECKED_BYTES);
    let first = &first[if is_ours { size_of::<Superblock>() } else { 0 }..];
    let sectors = std::iter::once(first).chain(others.chunks(CHECKED_BYTES));
    let varied = sectors.filter(|sector| sector.iter().any(|&byte| byte != sector[0]));
    varied.flatten().filter(|&&byte| byte != 0).count() > 1
}

pub(crate) async fn read_at(disk: &dyn Disk, address: u64) -> Result<Found, DiskError> {
    Ok(Geometry::with_condition(&disk.read_sealed(address, SUPERBLOCK_BYTES).await?))
}

pub(crate) async fn write(disk: &dyn Disk, bytes: Vec<u8>) -> Result<(), DiskError> {
    disk.write_forced(COPY_ADDRESS, bytes.clone().into()).await?;
    disk.write_forced(0, bytes.into()).await
}

impl Condition {
    fn code(self) -> u32 {
        match self {
            Self::Usable => 0,
            Self::UnderRepair => 1,
            Self::Staging => 2,
            Self::Redoing(name) => name.0,
        }
    }

    pub(crate) fn admit(self, geometry: Geometry) -> Result<Geometry, SuperblockError> {
        match self {
            Self::Usable => Ok(geometry),
            _ => Err(SuperblockError::UnderRepair),
        }
    }
}

impl Geometry {
    pub fn from_superblock(bytes: &[u8]) -> Result<Self, SuperblockError> {
        let (geometry, condition) = Self::with_condition(bytes).and_then(refuse_if_for_upgrade)?;
        condition.admit(geometry)
    }

    fn with_condition(bytes: &[u8]) -> Found {
        if bytes.iter().all(|&byte| byte == 0) {
            return Err(SuperblockError::Blank);
        }
        if bytes.len() < CHECKED_BYTES || !bytes.starts_with(&MAGIC) {
            return Err(SuperblockError::Foreign);
        }
        let stored: &Superblock = view(bytes);
        // Before the checksum, which a later format may work out differently.
        let format = match stored.format_version.get() {
            1 => Format::First,
            3 => Format::Third,
            FORMAT_VERSION | FORMAT_VERSION_WITH_FEATURES => Format::Current,
            other => return Err(SuperblockError::UnknownFormat(other)),
        };
        if stored.checksum != checksum(&bytes[..CHECKED_BYTES]) {
            return Err(SuperblockError::Checksum);
        }
        let features = Features {
            compatible: stored.compatible_features.get(),
            incompatible: stored.incompatible_features.get(),
        };
        // Before the geometry, to which a feature may give another meaning.
        if features.unknown_incompatible() != 0 {
            return Err(SuperblockError::UnknownFeatures(features.unknown_incompatible()));
        }
        let geometry = Self {
            format,
            features,
            volume_id: stored.volume_id.get(),
            cluster_id: stored.cluster_id.get(),
            repair_stamp: stored.repair_stamp.get(),
            sector_bytes: stored.sector_bytes.get(),
            slots: stored.slots.get(),
            journal_bytes: stored.journal_bytes.get(),
            map_blocks: stored.map_blocks.get(),
            groups: stored.groups.get(),
            group_blocks: stored.group_blocks.get(),
            group_inodes: stored.group_inodes.get(),
            reach: stored.groups.get(),
            has_short_ring: false,
        };
        geometry.check()?;
        let condition = match stored.under_repair.get() {
            0 => Condition::Usable,
            2 => Condition::Staging,
            name @ RedoName::MARK.. => Condition::Redoing(RedoName(name)),
            _ => Condition::UnderRepair,
        };
        Ok((geometry, condition))
    }

    /// Checks that a disk can carry this volume.
    pub fn fits(&self, disk_bytes: u64, sector_bytes: u32) -> Result<(), SuperblockError> {
        if self.volume_bytes() > disk_bytes {
            Err(SuperblockError::DiskTooSmall { volume: self.volume_bytes(), disk: disk_bytes })
        } else if self.sector_bytes < sector_bytes {
            Err(SuperblockError::SectorsTooLarge { volume: self.sector_bytes, disk: sector_bytes })
        } else {
            Ok(())
        }
    }

    pub fn to_superblock(&self) -> Vec<u8> {
        self.superblock_in(Condition::Usable)
    }

    pub(crate) fn superblock_in(&self, condition: Condition) -> Vec<u8> {
        let Features { compatible, incompatible } = self.features;
        let version = if incompatible == 0 { FORMAT_VERSION } else { FORMAT_VERSION_WITH_FEATURES };
        let mut bytes = vec![0; SUPERBLOCK_BYTES];
        *view_mut(&mut bytes) = Superblock {
            magic: MAGIC,
            checksum: 0.into(),
            format_version: version.into(),
            sector_bytes: self.sector_bytes.into(),
            volume_id: self.volume_id.into(),
            journal_bytes: self.journal_bytes.into(),
            slots: self.slots.into(),
            map_blocks: self.map_blocks.into(),
            groups: self.groups.into(),
            group_blocks: self.group_blocks.into(),
            group_inodes: self.group_inodes.into(),
            under_repair: condition.code().into(),
            cluster_id: self.cluster_id.into(),
            repair_stamp: self.repair_stamp.into(),
            compatible_features: compatible.into(),
            incompatible_features: incompatible.into(),
        };
        let sum = checksum(&bytes[..CHECKED_BYTES]);
        view_mut::<Superblock>(&mut bytes).checksum.set(sum);
        bytes
    }
}
