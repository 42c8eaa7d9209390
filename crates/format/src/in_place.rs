//! Reading trees as they lie on the disk, with no lock and no journal.
//!
//! What is read may be seconds old. A tree that is being written just then looks damaged.

use std::collections::BTreeMap;

use bytes::Bytes;
use glockworks_disk::Disk;

use crate::{Blocks, Damage, Geometry, Place, Tree, VolumeError};

pub struct InPlace<'a> {
    disk: &'a dyn Disk,
    geometry: &'a Geometry,
    blocks: BTreeMap<u64, (Place, Bytes)>,
}

pub enum Lack {
    Block(Place),
    Damage(Damage),
}

impl From<Damage> for Lack {
    fn from(damage: Damage) -> Self {
        Self::Damage(damage)
    }
}

impl Blocks for InPlace<'_> {
    type Error = Lack;

    fn read(&mut self, place: Place) -> Result<&[u8], Lack> {
        match self.blocks.get(&place.address) {
            Some((read_as, block)) if *read_as == place => Ok(block),
            Some(_) => Err(place.damage("is in two trees").into()),
            None => Err(Lack::Block(place)),
        }
    }
}

impl<'a> InPlace<'a> {
    pub fn new(disk: &'a dyn Disk, geometry: &'a Geometry) -> Self {
        Self { disk, geometry, blocks: BTreeMap::new() }
    }

    /// Starts from a slot's `sector`, which is the root of the tree that it also returns.
    pub(crate) fn of_slot(
        disk: &'a dyn Disk,
        geometry: &'a Geometry,
        slot: u32,
        sector: Bytes,
    ) -> Result<(Tree, Self), VolumeError> {
        let (tree, mut blocks) =
            (geometry.tree(geometry.slot_inode(slot)), Self::new(disk, geometry));
        blocks.add(tree.root(), sector)?;
        Ok((tree, blocks))
    }

    /// For a block that has been read already.
    pub fn add(&mut self, place: Place, block: Bytes) -> Result<(), Damage> {
        self.geometry.verify(&block, place)?;
        self.blocks.insert(place.address, (place, block));
        Ok(())
    }

    /// Runs `look` again and again, until it has had every block that it wants.
    pub async fn run<T>(
        &mut self,
        look: impl Fn(&mut Self) -> Result<T, Lack>,
    ) -> Result<T, VolumeError> {
        loop {
            match look(self) {
                Ok(found) => return Ok(found),
                Err(Lack::Damage(damage)) => return Err(damage.into()),
                Err(Lack::Block(place)) => {
                    let length = self.geometry.length_of(place.kind);
                    self.add(place, self.disk.read_sealed(place.address, length).await?)?;
                }
            }
        }
    }
}
