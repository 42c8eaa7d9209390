//! Judging a block that has just been read, by its witness if it has one.

use std::rc::Rc;

use glockworks_disk::DiskError;
use glockworks_format::{BlockKind, Damage, Geometry, Inode, InodeWitness, Place};

use super::{Bytes, Error, OptionFuture, Result, Storage};

impl Storage {
    /// A witness says which features its writer knew of.
    pub(super) fn geometry_to_write(&self) -> Geometry {
        self.geometry.with_features(self.features.get())
    }

    /// The unverified sector, if the block at `place` has a witness.
    pub(super) fn read_witness(
        &self,
        place: Place,
    ) -> impl Future<Output = std::result::Result<Option<Bytes>, DiskError>> + use<> {
        let read = |it: Place| Rc::clone(&self.sectors).read(it.address);
        let read = OptionFuture::from(self.geometry.witness_place(place).map(read));
        async move { read.await.transpose() }
    }

    /// The least version that the group's header at `place` can have.
    pub(crate) async fn witnessed_version(&self, place: Place) -> Result<u64> {
        Ok(self.version_in(place, self.read_witness(place).await?.as_deref()))
    }

    fn version_in(&self, place: Place, testimony: Option<&[u8]>) -> u64 {
        let witnessed = testimony.zip(self.geometry.witness_place(place));
        witnessed.map_or(0, |(sector, witness)| self.geometry.witnessed_version(sector, witness))
    }

    pub(super) fn inode_witness(
        &self,
        place: Place,
        testimony: Option<&[u8]>,
    ) -> Option<InodeWitness> {
        self.geometry.inode_witness(testimony?, self.geometry.witness_place(place)?)
    }

    /// Takes what was read at `place` and at its witness. An inode that was never made is stale.
    pub(super) async fn judge(
        &self,
        block: &[u8],
        place: Place,
        testimony: Option<&[u8]>,
    ) -> Result<std::result::Result<(), Damage>> {
        let verdict = self.verify(block, place).await?;
        if place.kind != BlockKind::Inode {
            let version = self.version_in(place, testimony);
            return Ok(verdict.and_then(|()| place.check_not_older(block, version)));
        }
        let witness = self.inode_witness(place, testimony);
        let is_alive = witness.is_some_and(|it| it.vouches_for_life());
        Ok(match verdict.map(|()| Inode::view(block)) {
            Ok(inode) if inode.id() == place.owner => {
                witness.map_or(Ok(()), |it| it.check(inode, place))
            }
            Ok(_) if is_alive => Err(place.damage("has gone back to an earlier inode")),
            Ok(_) => Ok(()),
            Err(damage) if !is_alive && Box::pin(self.was_never_made(block, damage)).await? => {
                return Err(Error::Stale);
            }
            Err(damage) => Err(damage),
        })
    }
}
