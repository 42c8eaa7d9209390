//! Each inode's writing *side*: the farm, or one gateway. See journal/one-writing-side.md.
//!
//! It is kept where a device has its number, so a device is always the farm's. Only a volume with
//! [`crate::Features::CHECKSUMS`] may have other sides, since an earlier program would ignore them.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use glockworks_disk::{Disk, DiskError};
use glockworks_runtime::random;

use crate::directory::{self, Target};
use crate::fsck::{Met, Meter, Overlay, READS_IN_FLIGHT, Reader};
use crate::volume::write_durably;
use crate::{
    Damage, FileType, Geometry, Inode, ItemKind, Report, ToolKey, VolumeError, read_geometry, seal,
    superblock,
};

const INODES_PER_FLUSH: usize = 8192;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Side(u32);

impl Side {
    pub const FARM: Self = Self(0);
    /// What a mount takes a side for that it cannot read, so that it changes nothing there.
    pub const UNKNOWN: Self = Self(u32::MAX);

    pub fn of_gateway(name: &str) -> Self {
        Self(crc32c::crc32c(name.as_bytes()).max(1))
    }

    /// From an inode's `mode` and `device`.
    pub fn of_inode(mode: u32, device: u32) -> Self {
        if Self::is_device(mode) { Self::FARM } else { Self(device) }
    }

    pub fn is_device(mode: u32) -> bool {
        matches!(FileType::of_mode(mode), Some(FileType::CharacterDevice | FileType::BlockDevice))
    }

    /// What its inodes have in the field `device`.
    pub fn number(self) -> u32 {
        self.0
    }
}

#[derive(Debug, thiserror::Error)]
pub enum HandOverError {
    #[error(transparent)]
    Volume(#[from] VolumeError),
    #[error("the volume is from before release 0.7.0; run `glockworks upgrade` first")]
    NoSides,
    #[error("a node is using the volume; unmount it everywhere, and run this again")]
    InUse,
    #[error(
        "a node has left work unfinished; mount and unmount the volume once, and run this again"
    )]
    Unsettled,
    #[error("the volume has no folder of that name at its top; move it there first")]
    NoSuchFolder,
    #[error(
        "inode {0} has a name outside the folder too, so nothing was changed; `find -inum {0}` lists \
         its names. Remove the others, or replace it with a copy"
    )]
    LinkedOutside(u64),
}

impl From<DiskError> for HandOverError {
    fn from(error: DiskError) -> Self {
        match error {
            DiskError::Reserved | DiskError::Fenced => Self::InUse,
            _ => Self::Volume(error.into()),
        }
    }
}

impl From<Damage> for HandOverError {
    fn from(damage: Damage) -> Self {
        Self::Volume(damage.into())
    }
}

/// Gives a folder at the top of an unmounted volume to `side`, with all that is in it. Returns how many
/// inodes that is. Takes a handle without a key, and uses it up. If it is cut short, run it again.
pub async fn hand_over(disk: &dyn Disk, folder: &[u8], side: Side) -> Result<usize, HandOverError> {
    let drawn = random();
    let (key, repair_stamp) = (ToolKey::new(drawn), drawn as u32);
    let work = async {
        for rival in key.rivals(disk).await? {
            disk.preempt(rival).await?;
        }
        let geometry = read_geometry(disk).await?;
        if !geometry.features().has_checksums() {
            return Err(HandOverError::NoSides);
        }
        let volume = Reader { disk, geometry: &geometry, overlay: &Overlay::default() };
        require_rest(volume).await?;
        let top = entries(volume, geometry.root_inode()).await?.remove(folder);
        let top = top.filter(|it| it.file_type == FileType::Directory);
        let top = top.ok_or(HandOverError::NoSuchFolder)?.inode;
        let below = inodes_below(volume, top).await?;

        // Masters may still have copies of these sectors, which nodes must now ignore.
        superblock::write(disk, Geometry { repair_stamp, ..geometry }.to_superblock()).await?;
        // The folder goes last, so that no gateway can publish a part of it.
        for inodes in below.chunks(INODES_PER_FLUSH).chain([&[top][..]]) {
            let sectors = stream::iter(inodes).map(|&id| with_side(volume, id, side));
            let writes: Vec<_> = sectors.buffered(READS_IN_FLIGHT).try_collect().await?;
            write_durably(disk, writes).await?;
        }
        Ok(below.len() + 1)
    };
    key.hold(disk, work).await
}

/// A replay would undo the change, and an intent hides a name from its directory.
async fn require_rest(volume: Reader<'_>) -> Result<(), HandOverError> {
    let (geometry, mut found) = (volume.geometry, Report::default());
    Overlay::of_journals(volume.disk, geometry, &Meter::new(&|_| {}), &mut found).await?;
    let mut is_at_rest = found.unreplayed_slots.is_empty() && found.unreadable_slots.is_empty();
    for slot in 0..geometry.slots() {
        visit(volume, geometry.slot_inode(slot), ItemKind::Intent, |_| is_at_rest = false).await?;
    }
    if is_at_rest { Ok(()) } else { Err(HandOverError::Unsettled) }
}

/// All but devices. Fails unless every name of each is below `top`.
async fn inodes_below(volume: Reader<'_>, top: u64) -> Result<Vec<u64>, HandOverError> {
    let (mut directories, mut names_of_files) = (vec![top], BTreeMap::<u64, u32>::new());
    let mut listed = 0;
    while let Some(&directory) = directories.get(listed) {
        for Target { inode, file_type } in entries(volume, directory).await?.into_values() {
            if file_type == FileType::Directory {
                directories.push(inode);
            } else if !Side::is_device(file_type.mode_bits()) {
                *names_of_files.entry(inode).or_default() += 1;
            }
        }
        listed += 1;
    }
    let check = async |(&id, &names): (&u64, &u32)| {
        let links = Inode::view(&read_inode(volume, id).await?).links.get();
        if links > names { Err(HandOverError::LinkedOutside(id)) } else { Ok(()) }
    };
    stream::iter(&names_of_files).map(check).buffered(READS_IN_FLIGHT).try_collect::<()>().await?;
    Ok(names_of_files.into_keys().chain(directories.into_iter().skip(1)).collect())
}

async fn entries(
    volume: Reader<'_>,
    directory: u64,
) -> Result<BTreeMap<Vec<u8>, Target>, HandOverError> {
    let mut entries = BTreeMap::new();
    let add = |bucket: &[u8]| {
        entries.extend(directory::decode(bucket).map(|(name, target)| (name.to_vec(), target)));
    };
    visit(volume, directory, ItemKind::Entry, add).await?;
    Ok(entries)
}

/// Shows `each` the values of the inode's items of that kind.
async fn visit(
    volume: Reader<'_>,
    id: u64,
    kind: ItemKind,
    mut each: impl FnMut(&[u8]),
) -> Result<(), HandOverError> {
    let sector = volume.block(volume.geometry.inode_place(id)).await??;
    let mut outcome = Ok(());
    let mut meet = |met: Met<'_>| match met {
        Met::Item(key, value) if ItemKind::of(key) == Some(kind) => each(value),
        Met::BadNode(.., damage) | Met::OtherCopy(damage) => outcome = Err(damage.into()),
        _ => {}
    };
    volume.walk(&sector, &mut meet).await?;
    outcome
}

/// Sealing an older copy again would hide it from its witness.
async fn read_inode(volume: Reader<'_>, id: u64) -> Result<Bytes, HandOverError> {
    let place = volume.geometry.inode_place(id);
    let sector = volume.read(place.address, volume.geometry.sector_bytes()).await?;
    volume.judge_inode(id, &sector).await??;
    match Inode::view(&sector).is(id) {
        true => Ok(sector),
        false => Err(place.damage("has a name, but has been freed").into()),
    }
}

async fn with_side(volume: Reader<'_>, id: u64, side: Side) -> Result<(u64, Bytes), HandOverError> {
    let mut sector = read_inode(volume, id).await?.to_vec();
    let inode = Inode::view_mut(&mut sector);
    inode.device.set(side.number());
    // The witness has an open only for the version that this replaces.
    let opened = volume.inode_witness(id).await?.and_then(|it| it.opened(inode));
    inode.accessed = opened.unwrap_or(inode.accessed);
    seal(&mut sector);
    Ok((volume.geometry.inode_address(id), sector.into()))
}
