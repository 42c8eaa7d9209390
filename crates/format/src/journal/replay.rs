//! Putting a dead node's committed changes in place.

use bytes::Bytes;
use futures::future::{try_join, try_join_all};
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use glockworks_disk::{Disk, DiskError};
use glockworks_runtime::random;

use super::{Backlog, JournalState, Ring};
use crate::{Geometry, VolumeError, read_geometry};

const WRITES_IN_FLIGHT: usize = 256;
const HEADERS_IN_FLIGHT: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Replayed {
    pub records: u64,
    pub blocks: u64,
}

/// Replays and empties the journal of `slot`, whose writer must have been fenced.
///
/// It may be cut short at any point and run again, as long as none of the writer's locks moves
/// before one run has returned.
pub async fn replay(disk: &dyn Disk, slot: u32) -> Result<Replayed, VolumeError> {
    let geometry = read_geometry(disk).await?;
    if slot >= geometry.slots() {
        return Err(VolumeError::NoSuchSlot { slot, slots: geometry.slots() });
    }
    let backlog = Backlog::read(disk, &geometry, slot).await?;
    if backlog.blocks() > 0 {
        // Even blocks that look right are written: an earlier run may have left them unflushed.
        let geometry = &geometry;
        let write = |(start, span): (u64, Bytes)| {
            let witnesses = (0..span.len())
                .step_by(geometry.sector_bytes())
                .filter_map(|offset| geometry.witness_for(start + offset as u64, &span[offset..]));
            let renewals = witnesses.map(|witness| renew_witness(disk, geometry, witness));
            try_join(try_join_all(renewals), disk.write(start, span.clone())).map_ok(drop)
        };
        backlog.patched(disk).try_for_each_concurrent(WRITES_IN_FLIGHT, write).await?;
        disk.flush().await?;
    }
    // An empty journal gets a new salt too, since parts of an unfinished record may lie in it.
    let header = Ring::empty(&geometry, slot, random()).idle_header();
    try_join_all(header.map(|write| disk.write_forced(write.address, write.bytes))).await?;
    Ok(Replayed { records: backlog.records, blocks: backlog.blocks() })
}

/// An inode's witness that is up to date stays, since the nodes that share the inode record their
/// opens in it, even now.
async fn renew_witness(
    disk: &dyn Disk,
    geometry: &Geometry,
    (address, witness): (u64, Bytes),
) -> Result<(), DiskError> {
    if geometry.is_inode_witness(address)
        && (disk.read_sealed(address, witness.len()).await)
            .is_ok_and(|stored| geometry.vouches_alike(&stored, &witness, address))
    {
        return Ok(());
    }
    let outcome = disk.write(address, witness).await;
    geometry.excuse_first_witness(disk, address, outcome).await
}

/// The slots whose journals a writer has, or may have because their headers cannot be read.
pub async fn journals_in_use(disk: &dyn Disk) -> Result<Vec<u32>, VolumeError> {
    let geometry = read_geometry(disk).await?;
    let ask = async |slot| {
        let is_in_use =
            JournalState::read(disk, &geometry, slot).await?.map_or(true, |it| it.is_in_use);
        Ok::<_, VolumeError>(is_in_use.then_some(slot))
    };
    let answers = stream::iter(0..geometry.slots()).map(ask).buffered(HEADERS_IN_FLIGHT);
    Ok(answers.try_collect::<Vec<_>>().await?.into_iter().flatten().collect())
}
