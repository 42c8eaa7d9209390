//! Giving freed blocks back to the storage behind a thinly provisioned disk.
//!
//! Blocks are discarded while they are *pending frees*: their release is durable, so no replay can
//! give them back to a file, and their bitmap still marks them, so nobody can use them again. They
//! are cleared in the bitmap only once the discard is durable too. Until then it could still land,
//! or be sent again, on top of their next owner's data.

use std::ops::Range;
use std::rc::Rc;

use futures::future::join_all;
use glockworks_disk::DiskError;
use glockworks_format::{BLOCK_BYTES, Run};
use glockworks_runtime::sleep;

use super::Reaper;
use crate::interface::{Error, Result};

/// A shorter stretch costs the disk more to discard and allocate again than it is worth, unless the
/// disk is short of room. This is what keeps a stream of small deletions from sending any.
const WORTHWHILE_BLOCKS: u64 = 64;
/// Few, so that leases and commits do not queue behind them.
const DISCARDS_IN_FLIGHT: usize = 4;

impl Reaper {
    /// Takes pending frees in order, whose slot the caller has.
    pub(super) async fn discard(self: &Rc<Self>, runs: &[Run]) -> Result<()> {
        let Some(headroom) = self.node.headroom().await? else { return Ok(()) };
        let is_low = headroom.is_low_for(self.node.storage.latest_geometry().volume_bytes());
        let stretches: Vec<_> = runs
            .chunk_by(|run, next| run.end() == next.start)
            .map(|adjacent| adjacent[0].start..adjacent[adjacent.len() - 1].end())
            .filter(|blocks| is_low || blocks.end - blocks.start >= WORTHWHILE_BLOCKS)
            .collect();
        self.send_discards(stretches, self.node.space.reaper.discards.join()).await
    }

    /// `guard` keeps the blocks from being used, and is dropped once the discards are durable.
    pub(super) async fn send_discards(
        &self,
        stretches: Vec<Range<u64>>,
        guard: impl Sized + 'static,
    ) -> Result<()> {
        if stretches.is_empty() {
            return Ok(());
        }
        for blocks in &stretches {
            self.node
                .space
                .backing
                .note_discard(blocks.start * BLOCK_BYTES..blocks.end * BLOCK_BYTES);
        }
        // A task of its own, because the caller may be dropped while a discard is on its way.
        let (done, outcome) = tokio::sync::oneshot::channel();
        let disk = self.node.member.disk();
        self.node.tasks.spawn(async move {
            for some in stretches.chunks(DISCARDS_IN_FLIGHT) {
                let each = some.iter().map(|blocks| {
                    disk.discard(
                        blocks.start * BLOCK_BYTES,
                        (blocks.end - blocks.start) * BLOCK_BYTES,
                    )
                });
                // The blocks are free all the same.
                if let Some(error) = join_all(each).await.into_iter().find_map(|it| it.err()) {
                    tracing::warn!(%error, "could not discard deleted space");
                    break;
                }
            }
            let flushed = loop {
                match disk.flush().await {
                    Err(error) if error != DiskError::Fenced => sleep(super::PAUSE).await,
                    flushed => break flushed,
                }
            };
            drop(guard);
            _ = done.send(flushed);
        });
        Ok(outcome.await.or(Err(Error::Fenced))??)
    }
}
