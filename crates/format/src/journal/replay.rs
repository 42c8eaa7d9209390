//! Putting a dead node's committed changes in place.

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{TryFutureExt, TryStreamExt};
use glockworks_disk::Disk;
use glockworks_runtime::random;

use super::{Backlog, Ring};
use crate::{VolumeError, read_geometry};

const WRITES_IN_FLIGHT: usize = 256;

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
        let write = |(start, span): (u64, Bytes)| {
            let witnesses = (0..span.len())
                .step_by(geometry.sector_bytes())
                .filter_map(|offset| geometry.witness_for(start + offset as u64, &span[offset..]));
            let writes = witnesses.chain([(start, span.clone())]);
            try_join_all(writes.map(|(address, bytes)| disk.write(address, bytes))).map_ok(drop)
        };
        backlog.patched(disk).try_for_each_concurrent(WRITES_IN_FLIGHT, write).await?;
        disk.flush().await?;
    }
    // An empty journal gets a new salt too, since parts of an unfinished record may lie in it.
    let header = Ring::empty(&geometry, slot, random()).idle_header();
    disk.write_forced(header.address, header.bytes).await?;
    Ok(Replayed { records: backlog.records, blocks: backlog.blocks() })
}
