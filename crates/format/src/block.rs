//! What all metadata blocks share: a header that says what the block is, where it belongs and
//! whose it is, under a checksum.

use std::fmt;

use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::{Geometry, GroupHeader, Inode, tree};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum BlockKind {
    Inode,
    TreeNode,
    GroupHeader,
    GroupMap,
    JournalHeader,
    GroupWitness,
    InodeWitness,
}

impl BlockKind {
    fn magic(self) -> [u8; 4] {
        match self {
            Self::Inode => *b"GWin",
            Self::TreeNode => *b"GWtn",
            Self::GroupHeader => *b"GWgh",
            Self::GroupMap => *b"GWgm",
            Self::JournalHeader => *b"GWjh",
            Self::GroupWitness => *b"GWgw",
            Self::InodeWitness => *b"GWiw",
        }
    }
}

/// Where a metadata block is, and what it must turn out to be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Place {
    pub address: u64,
    pub kind: BlockKind,
    /// An inode's id, or the number of a group, a map sector or a slot, according to `kind`.
    pub owner: u64,
}

impl Place {
    pub fn damage(self, problem: &'static str) -> Damage {
        Damage { place: self, problem }
    }
}

impl fmt::Display for Place {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let what = match self.kind {
            BlockKind::Inode => "inode",
            BlockKind::TreeNode => "tree node of inode",
            BlockKind::GroupHeader => "header of group",
            BlockKind::GroupMap => "group map sector",
            BlockKind::JournalHeader => "journal of slot",
            BlockKind::GroupWitness => "witness of group",
            BlockKind::InodeWitness => "witness of inode",
        };
        write!(formatter, "{what} {} at byte {}", self.owner, self.address)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{place}: {problem}")]
pub struct Damage {
    pub place: Place,
    pub problem: &'static str,
}

const WRONG_MAGIC: &str = "wrong magic number";
const WRONG_VOLUME: &str = "left by another volume";

impl Damage {
    /// Whether the place looks as if this volume never wrote it. That is no damage if it was
    /// reached through the id of an inode whose creation a crash may have undone.
    pub fn is_unwritten(&self) -> bool {
        [WRONG_MAGIC, WRONG_VOLUME].contains(&self.problem)
    }

    /// Whether the block is sound, but was written before this volume was formatted.
    pub fn is_of_another_volume(&self) -> bool {
        self.problem == WRONG_VOLUME
    }
}

/// A verdict on some bytes, from code that does not know where they came from.
pub(crate) type Check = Result<(), &'static str>;

pub(crate) fn require(condition: bool, problem: &'static str) -> Check {
    if condition { Ok(()) } else { Err(problem) }
}

#[derive(Clone, Copy, Debug, FromBytes, IntoBytes, KnownLayout, Immutable, Unaligned)]
#[repr(C)]
pub struct Header {
    magic: [u8; 4],
    checksum: U32,
    /// Counts the seals since the block was last made from nothing. An inode's count need not
    /// start at zero: see [`Inode::begin_life`].
    pub version: U64,
    pub volume: U64,
    pub address: U64,
    pub owner: U64,
}

pub(crate) const HEADER_BYTES: usize = size_of::<Header>();

impl Header {
    pub(crate) fn new(volume: u64, place: Place) -> Self {
        Self {
            magic: place.kind.magic(),
            checksum: 0.into(),
            version: 0.into(),
            volume: volume.into(),
            address: place.address.into(),
            owner: place.owner.into(),
        }
    }

    pub fn view(block: &[u8]) -> &Self {
        view(block)
    }
}

/// The start of `bytes` as a `T`, which the caller knows to fit.
pub(crate) fn view<T: FromBytes + KnownLayout + Immutable + Unaligned>(bytes: &[u8]) -> &T {
    T::ref_from_prefix(bytes).map_err(drop).expect("a block is shorter than its structure").0
}

pub(crate) fn view_mut<T>(bytes: &mut [u8]) -> &mut T
where
    T: FromBytes + IntoBytes + KnownLayout + Unaligned,
{
    T::mut_from_prefix(bytes).map_err(drop).expect("a block is shorter than its structure").0
}

/// Covers all but the first eight bytes, where every structure keeps its magic and its checksum.
pub(crate) fn checksum(bytes: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(&bytes[8..])
}

/// Gives a changed block its next version and its checksum.
pub fn seal(block: &mut [u8]) {
    let header: &mut Header = view_mut(block);
    header.version.set(header.version.get().wrapping_add(1));
    let sum = checksum(block);
    view_mut::<Header>(block).checksum.set(sum);
}

impl Geometry {
    /// Checks a block's header, and everything else that can be checked without another block.
    ///
    /// An inode passes whatever its generation, since a stale id is no damage: see [`Inode::is`].
    pub fn verify(&self, block: &[u8], place: Place) -> Result<(), Damage> {
        self.check_header(block, place)
            .and_then(|()| match place.kind {
                BlockKind::Inode => Inode::check(block, self),
                BlockKind::TreeNode => tree::check_block(block, self),
                BlockKind::GroupHeader => GroupHeader::view(block).check(self),
                BlockKind::GroupMap
                | BlockKind::JournalHeader
                | BlockKind::GroupWitness
                | BlockKind::InodeWitness => Ok(()),
            })
            .map_err(|problem| place.damage(problem))
    }

    pub(crate) fn check_header(&self, block: &[u8], place: Place) -> Check {
        require(block.len() == self.length_of(place.kind), "wrong length")?;
        let header = Header::view(block);
        require(header.magic == place.kind.magic(), WRONG_MAGIC)?;
        require(header.checksum == checksum(block), "bad checksum")?;
        require(header.volume == self.volume_id(), WRONG_VOLUME)?;
        require(header.address == place.address, "written to the wrong address")?;
        let owner_matches = match place.kind {
            BlockKind::Inode => self.inode_address(header.owner.get()) == place.address,
            _ => header.owner == place.owner,
        };
        require(owner_matches, "has another owner")
    }
}
