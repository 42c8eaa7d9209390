//! Telling a group's header from an older copy of itself.
//!
//! A disk that loses a write leaves a block that passes every check. If that is a group's header,
//! it calls blocks and inodes free that are in use, and the next allocation destroys them. So
//! whoever writes a header in place also writes its version to the group's *witness*, a sector after
//! the inode table. A header that is older than its witness is damaged.
//!
//! A witness is not journaled, and may lag or be missing. It is never ahead of a sound header,
//! because only a version that is already durable in a journal is ever written in place.

use bytes::Bytes;

use crate::block::view_mut;
use crate::{BLOCK_BYTES, BlockKind, Damage, Geometry, Header, Place, seal};

impl Geometry {
    /// The witness of the block at `place`, if that is a group's header.
    pub fn witness_place(&self, place: Place) -> Option<Place> {
        (place.kind == BlockKind::GroupHeader).then(|| Place {
            address: self.inode_table(place.owner as u32).end,
            kind: BlockKind::GroupWitness,
            ..place
        })
    }

    /// If `bytes` start with a group's header, the write that must go with putting it at `address`.
    pub fn witness_for(&self, address: u64, bytes: &[u8]) -> Option<(u64, Bytes)> {
        let place = Some(self.group_place(self.group_at(address)?));
        let place = place.filter(|place| place.address == address)?;
        let (witness, header) = (self.witness_place(place)?, bytes.get(..BLOCK_BYTES as usize)?);
        self.verify(header, place).ok()?;
        let mut sector = vec![0; self.sector_bytes()];
        let stored: &mut Header = view_mut(&mut sector);
        *stored = Header::new(self.volume_id(), witness);
        // Sealing adds one.
        stored.version.set(Header::view(header).version.get().wrapping_sub(1));
        seal(&mut sector);
        Some((witness.address, sector.into()))
    }

    /// The version that a header is known to have reached, given its witness's unverified sector.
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
