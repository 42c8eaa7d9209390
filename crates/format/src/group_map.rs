//! Which groups have a header yet. Without the map, a header that damage had wiped would pass for
//! that of an unused group, and its blocks would be handed out again.

use crate::block::view_mut;
use crate::{Geometry, Header};

const BITS_START: usize = 64;

/// Reads and changes the sector at [`Geometry::map_place`].
///
/// The map is not journaled. Make a new group's header durable in place, then its map sector,
/// and only then allocate from it.
pub struct GroupMap;

impl GroupMap {
    pub(crate) fn capacity(sector_bytes: u32) -> u32 {
        (sector_bytes - BITS_START as u32) * 8
    }

    /// Makes `sector` the unsealed, empty map sector that covers `group`.
    pub fn initialize(sector: &mut [u8], geometry: &Geometry, group: u32) {
        sector.fill(0);
        *view_mut(sector) = Header::new(geometry.volume_id(), geometry.map_place(group));
    }

    pub fn contains(sector: &[u8], group: u32) -> bool {
        let (byte, mask) = Self::locate(sector, group);
        sector[byte] & mask != 0
    }

    pub fn insert(sector: &mut [u8], group: u32) {
        let (byte, mask) = Self::locate(sector, group);
        sector[byte] |= mask;
    }

    pub(crate) fn bits(sector: &[u8]) -> &[u8] {
        &sector[BITS_START..]
    }

    fn locate(sector: &[u8], group: u32) -> (usize, u8) {
        let capacity = Self::capacity(sector.len() as u32);
        assert_eq!(Header::view(sector).owner.get(), u64::from(group / capacity), "wrong sector");
        let bit = (group % capacity) as usize;
        (BITS_START + bit / 8, 1 << (bit % 8))
    }
}
