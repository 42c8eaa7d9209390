//! Telling a group's header, or a file's inode, from an older copy of itself.
//!
//! A disk that loses a write leaves a block that passes every check. If that is a group's header,
//! it calls blocks and inodes free that are in use, and the next allocation destroys them. So
//! whoever writes a header in place also writes its version to the group's *witness*, a sector after
//! the inode table. A header that is older than its witness is damaged.
//!
//! An old copy of a file's inode may claim blocks that are another file's by now. So each inode has
//! a witness too. It is written only once the file has given up blocks, and read only if the inode
//! claims some.
//!
//! A witness is not journaled, and may lag or be missing. It is never ahead of a sound block,
//! because only a version that is already durable in a journal is ever written in place.

use bytes::Bytes;
use glockworks_disk::{Disk, DiskError};

use crate::block::view_mut;
use crate::inode::LIFE_SHIFT;
use crate::{BLOCK_BYTES, BlockKind, Damage, FileType, Geometry, Header, Inode, Place, seal};

impl Geometry {
    /// The witness of the block at `place`, if that is a group's header.
    pub fn witness_place(&self, place: Place) -> Option<Place> {
        (place.kind == BlockKind::GroupHeader).then(|| Place {
            address: self.inode_table(place.owner as u32).end,
            kind: BlockKind::GroupWitness,
            ..place
        })
    }

    /// The witness of a verified `inode`, if that is a file which has not been deleted.
    fn inode_witness_place(&self, inode: &Inode) -> Option<Place> {
        let is_file = inode.file_type() == Some(FileType::Regular) && !inode.has_flag(Inode::DYING);
        self.group_of_inode(inode.id()).filter(|_| is_file)?;
        let distance = (self.inodes_per_group() + 1) * self.sector_bytes() as u64;
        let address = self.inode_address(inode.id()) + distance;
        Some(Place { address, kind: BlockKind::InodeWitness, owner: inode.id() })
    }

    /// Checks that the verified `sector` of an inode claims no blocks which it has since given up.
    pub async fn ask_inode_witness(
        &self,
        disk: &dyn Disk,
        sector: &[u8],
    ) -> Result<Result<(), Damage>, DiskError> {
        let inode = Inode::view(sector);
        let Some(witness) = self.inode_witness_place(inode).filter(|_| inode.blocks > 0) else {
            return Ok(Ok(()));
        };
        let testimony = disk.read_sealed(witness.address, self.sector_bytes()).await?;
        let version = self.witnessed_version(&testimony, witness);
        if version >> LIFE_SHIFT != Header::view(sector).version.get() >> LIFE_SHIFT {
            return Ok(Ok(()));
        }
        Ok(self.inode_place(inode.id()).check_not_older(sector, version))
    }

    /// If `bytes` start with a block that needs a witness, the write that must go with putting it
    /// at `address`.
    pub fn witness_for(&self, address: u64, bytes: &[u8]) -> Option<(u64, Bytes)> {
        let group = self.group_at(address)?;
        let (witness, block) = if self.inode_table(group).contains(&address) {
            let block = bytes.get(..self.sector_bytes())?;
            let inode = Some(Inode::view(block)).filter(|it| it.has_flag(Inode::HAS_SHRUNK))?;
            self.verify(block, Place { address, kind: BlockKind::Inode, owner: inode.id() })
                .ok()?;
            (self.inode_witness_place(inode)?, block)
        } else {
            let place = Some(self.group_place(group)).filter(|place| place.address == address)?;
            let block = bytes.get(..BLOCK_BYTES as usize)?;
            self.verify(block, place).ok()?;
            (self.witness_place(place)?, block)
        };
        let mut sector = vec![0; self.sector_bytes()];
        let stored: &mut Header = view_mut(&mut sector);
        *stored = Header::new(self.volume_id(), witness);
        // Sealing adds one.
        stored.version.set(Header::view(block).version.get().wrapping_sub(1));
        seal(&mut sector);
        Some((witness.address, sector.into()))
    }

    /// The version that a block is known to have reached, given its witness's unverified sector.
    pub fn witnessed_version(&self, sector: &[u8], witness: Place) -> u64 {
        self.verify(sector, witness).map_or(0, |()| Header::view(sector).version.get())
    }
}

impl Place {
    /// Takes the verified block at this place.
    pub fn check_not_older(self, block: &[u8], witnessed_version: u64) -> Result<(), Damage> {
        match Header::view(block).version.get() < witnessed_version {
            true => Err(self.damage("has gone back to an older copy")),
            false => Ok(()),
        }
    }
}
