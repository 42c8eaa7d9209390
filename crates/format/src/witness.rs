//! Telling a group's header, or an inode, from an older copy of itself.
//!
//! A disk that loses a write leaves a block that passes every check. If that is a group's header,
//! it calls blocks and inodes free that are in use, and the next allocation destroys them. If it is an
//! inode, it has its old size, mode and checksums, or looks deleted. So whoever writes either in
//! place also writes its version to its *witness*, a sector after the inode table. A block that is
//! older than its witness is damaged.
//!
//! A witness is not journaled, and may lag or be missing. It is never ahead of a sound block that is
//! read under its lock, because only a version that is already durable in a journal is ever written
//! in place, and a replay writes both.
//!
//! An inode's witness also has the time of the file's last recorded open. Nobody puts an inode in
//! place while its lock is shared, so a reader can write that without disturbing the other readers.

use bytes::Bytes;
use glockworks_disk::{Disk, DiskError};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::block::{view, view_mut};
use crate::inode::LIFE_SHIFT;
use crate::{BLOCK_BYTES, BlockKind, Damage, FileType, Geometry, Header, Inode, Place, Time, seal};

const GONE_BACK: &str = "has gone back to an older copy";

/// Before release 0.7.0 only a file that had shrunk got one, with zeros after the header.
#[derive(Clone, Copy, Debug, FromBytes, IntoBytes, KnownLayout, Immutable, Unaligned)]
#[repr(C)]
pub struct InodeWitness {
    header: Header,
    flags: u8,
    opened: Time,
}

impl InodeWitness {
    /// A flag: the volume had [`crate::Features::CHECKSUMS`], so every later writer keeps this up.
    const IS_BINDING: u8 = 1;
    /// A flag: the inode had not been freed.
    const IS_ALIVE: u8 = 2;
    /// A flag: every block of data that an older copy of the inode claims is still its own.
    const KEEPS_ITS_DATA: u8 = 4;

    fn has_flags(&self, flags: u8) -> bool {
        self.flags & flags == flags
    }

    fn version(&self) -> u64 {
        self.header.version.get()
    }

    /// Whether its sector must hold this inode, and neither an earlier one nor nothing.
    pub fn vouches_for_life(&self) -> bool {
        self.has_flags(Self::IS_BINDING | Self::IS_ALIVE)
    }

    /// Takes the verified inode with this witness's id.
    pub fn check(&self, inode: &Inode, place: Place) -> Result<(), Damage> {
        let claims_data = inode.file_type() == Some(FileType::Regular)
            && !inode.has_flag(Inode::DYING)
            && inode.blocks > 0;
        let counts = if self.has_flags(Self::IS_BINDING) { inode.mode != 0 } else { claims_data };
        let is_older = inode.version() >> LIFE_SHIFT == self.version() >> LIFE_SHIFT
            && inode.version() < self.version();
        if counts && is_older { Err(place.damage(GONE_BACK)) } else { Ok(()) }
    }

    /// For an `inode` that fails [`Self::check`]. Makes it pass, unless it may show another file's
    /// data, or has been deleted.
    pub(crate) fn excuse(&self, inode: &mut Inode) -> bool {
        let is_harmless = self.has_flags(Self::KEEPS_ITS_DATA);
        if is_harmless {
            inode.set_version(self.version());
        }
        is_harmless
    }

    /// When a reader recorded an open, if that was since `inode` last changed.
    pub fn opened(&self, inode: &Inode) -> Option<Time> {
        (self.version() == inode.version() && self.opened.seconds != 0).then_some(self.opened)
    }
}

impl Geometry {
    /// The witness of the block at `place`, if that is a group's header or an inode in a group.
    pub fn witness_place(&self, place: Place) -> Option<Place> {
        let (address, kind) = match place.kind {
            BlockKind::GroupHeader => {
                (self.inode_table(place.owner as u32).end, BlockKind::GroupWitness)
            }
            BlockKind::Inode if self.group_of_inode(place.owner).is_some() => {
                let distance = (self.inodes_per_group() + 1) * self.sector_bytes() as u64;
                (place.address + distance, BlockKind::InodeWitness)
            }
            _ => return None,
        };
        Some(Place { address, kind, ..place })
    }

    pub fn is_inode_witness(&self, address: u64) -> bool {
        let distance = (self.inodes_per_group() + 1) * self.sector_bytes() as u64;
        let is_past_an_inode = |group| self.inode_table(group).contains(&(address - distance));
        address >= distance && self.group_at(address).is_some_and(is_past_an_inode)
    }

    /// Takes the outcome of a write to `address`, and excuses an inode's first witness that found no room.
    ///
    /// A full pool of Ceph takes an inode that it has, but nothing that lengthens its object. Any other
    /// witness must be replaced, since it may vouch for an inode that has been freed.
    pub async fn excuse_first_witness(
        &self,
        disk: &dyn Disk,
        address: u64,
        outcome: Result<(), DiskError>,
    ) -> Result<(), DiskError> {
        let is_excused = outcome == Err(DiskError::NoSpace)
            && self.is_inode_witness(address)
            && (disk.read_sealed(address, self.sector_bytes()).await)
                .is_ok_and(|sector| sector.iter().all(|&byte| byte == 0));
        if is_excused { Ok(()) } else { outcome }
    }

    /// If `bytes` start with a block that needs a witness, the write that must go with putting it
    /// at `address`.
    pub fn witness_for(&self, address: u64, bytes: &[u8]) -> Option<(u64, Bytes)> {
        let group = self.group_at(address)?;
        if self.inode_table(group).contains(&address) {
            let sector = bytes.get(..self.sector_bytes())?;
            let inode = Inode::view(sector);
            self.verify(sector, Place { address, kind: BlockKind::Inode, owner: inode.id() })
                .ok()?;
            return self.witness_of_open(inode, Time::new(0, 0));
        }
        let place = Some(self.group_place(group)).filter(|place| place.address == address)?;
        let block = bytes.get(..BLOCK_BYTES as usize)?;
        self.verify(block, place).ok()?;
        self.make_witness(place, Header::view(block).version.get(), |_| {})
    }

    /// The write that records an open of `inode`, which must be in place, and unable to change.
    pub fn witness_of_open(&self, inode: &Inode, opened: Time) -> Option<(u64, Bytes)> {
        let is_alive = inode.mode != 0;
        let flags = [
            (InodeWitness::IS_BINDING, self.features.has_checksums()),
            (InodeWitness::IS_ALIVE, is_alive),
            (
                InodeWitness::KEEPS_ITS_DATA,
                is_alive && !inode.has_flag(Inode::HAS_SHRUNK | Inode::DYING),
            ),
        ];
        self.make_witness(self.inode_place(inode.id()), inode.version(), |sector| {
            let witness: &mut InodeWitness = view_mut(sector);
            witness.flags = flags.iter().filter(|(_, is_set)| *is_set).map(|(flag, _)| flag).sum();
            witness.opened = opened;
        })
    }

    fn make_witness(
        &self,
        of: Place,
        version: u64,
        fill: impl FnOnce(&mut [u8]),
    ) -> Option<(u64, Bytes)> {
        let (witness, mut sector) = (self.witness_place(of)?, vec![0; self.sector_bytes()]);
        let stored: &mut Header = view_mut(&mut sector);
        *stored = Header::new(self.volume_id(), witness);
        // Sealing adds one.
        stored.version.set(version.wrapping_sub(1));
        fill(&mut sector);
        seal(&mut sector);
        Some((witness.address, sector.into()))
    }

    /// The version that a block is known to have reached, given its witness's unverified sector.
    pub fn witnessed_version(&self, sector: &[u8], witness: Place) -> u64 {
        self.verify(sector, witness).map_or(0, |()| Header::view(sector).version.get())
    }

    /// Whether the unverified `stored` says all that an inode's `fresh` witness for `address` does.
    pub(crate) fn vouches_alike(&self, stored: &[u8], fresh: &[u8], address: u64) -> bool {
        let fresh: &InodeWitness = view(fresh);
        let owner = fresh.header.owner.get();
        self.inode_witness(stored, Place { address, kind: BlockKind::InodeWitness, owner })
            .is_some_and(|it| (it.version(), it.flags) == (fresh.version(), fresh.flags))
    }

    /// `None` unless the unverified `sector` is the witness of that very inode.
    pub fn inode_witness(&self, sector: &[u8], witness: Place) -> Option<InodeWitness> {
        self.verify(sector, witness).ok().map(|()| *view(sector))
    }
}

impl Place {
    /// Takes the verified header of a group, at this place.
    pub fn check_not_older(self, block: &[u8], witnessed_version: u64) -> Result<(), Damage> {
        match Header::view(block).version.get() < witnessed_version {
            true => Err(self.damage(GONE_BACK)),
            false => Ok(()),
        }
    }
}
