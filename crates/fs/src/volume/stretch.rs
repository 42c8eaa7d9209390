//! Reading a bounded part of a tree, whose size a user controls.
//!
//! A transaction starts again at each block that is not cached, and its caller keeps a cluster lock
//! meanwhile. So a scan with no bound of its own runs in *stretches*. Its visitor notes how far it
//! has got, and the caller lets the lock go before it asks for the next stretch.

use glockworks_format::{Blocks, Damage, Place};
use smallvec::SmallVec;

use super::{Step, Stop, Transaction};

/// About 5,000 extents. Reading this many blocks takes a third of a second even at 10 ms each.
const STRETCH_BLOCKS: usize = 32;

pub(crate) struct Stretch<'a, 'transaction> {
    transaction: &'a mut Transaction<'transaction>,
    addresses: SmallVec<[u64; STRETCH_BLOCKS]>,
}

pub(crate) enum Halt {
    EndOfStretch,
    Stopped(Stop),
}

impl From<Damage> for Halt {
    fn from(damage: Damage) -> Self {
        Self::Stopped(damage.into())
    }
}

impl Blocks for Stretch<'_, '_> {
    type Error = Halt;

    fn read(&mut self, place: Place) -> Result<&[u8], Halt> {
        if !self.addresses.contains(&place.address) {
            if self.addresses.len() == STRETCH_BLOCKS {
                return Err(Halt::EndOfStretch);
            }
            self.addresses.push(place.address);
        }
        self.transaction.read(place).map_err(Halt::Stopped)
    }
}

impl Transaction<'_> {
    /// Runs `scan` until it ends or has read a stretch of blocks. True if it ended.
    pub(crate) fn stretch(
        &mut self,
        scan: impl FnOnce(&mut Stretch) -> Result<(), Halt>,
    ) -> Step<bool> {
        match scan(&mut Stretch { transaction: self, addresses: SmallVec::new() }) {
            Ok(()) => Ok(true),
            Err(Halt::EndOfStretch) => Ok(false),
            Err(Halt::Stopped(stop)) => Err(stop),
        }
    }
}
