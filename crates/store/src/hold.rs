//! Keeps the store's files still for a while, so that a copy of its folder is of one instant.

use std::sync::Arc;
use std::time::Duration;

use glockworks_disk::nbd;
use glockworks_runtime::{spawn, timeout};
use parking_lot::Mutex;
use tokio::sync::{RwLock, RwLockReadGuard, oneshot};

use super::host::blocking;
use super::volume::Volume;

/// For a checkpoint that is under way. No client waits meanwhile.
const UPKEEP_PATIENCE: Duration = Duration::from_secs(30);
const LONGEST_HOLD: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Holds {
    changes: Arc<RwLock<()>>,
    /// The connection that made the latest hold, and what ends that.
    latest: Mutex<Option<(u64, oneshot::Sender<()>)>>,
}

impl Holds {
    /// Keep the result until the request has done all that it does to the files.
    pub async fn admit_change(&self) -> RwLockReadGuard<'_, ()> {
        self.changes.read().await
    }

    /// Returns once the files are still. Clients wait for `length` at most, whatever becomes of the caller.
    pub async fn begin(
        &self,
        connection: u64,
        volume: &Arc<Volume>,
        length: Duration,
    ) -> Result<(), u32> {
        let (changes, volume) = (Arc::clone(&self.changes), Arc::clone(volume));
        let ((begin, begun), (end, ended)) = (oneshot::channel(), oneshot::channel());
        spawn(async move {
            let Ok(_paused) = timeout(UPKEEP_PATIENCE, volume.pause_upkeep()).await else { return };
            let holding = async {
                let _drained = changes.write().await;
                // Unforced writes may still be on their way to the log.
                volume.commit(volume.mark().await).await;
                let _caller_is_gone = begin.send(());
                _ = ended.await;
                // The copy shares the reserve's blocks, and overwrites take room from now on.
                let reserve = Arc::clone(volume.reserve());
                blocking(move || reserve.refill()).await;
            };
            if timeout(length.min(LONGEST_HOLD), holding).await.is_err() {
                tracing::warn!("the hold for a snapshot has run out");
            }
        });
        begun.await.or(Err(nbd::error::HOLD_RAN_OUT))?;
        *self.latest.lock() = Some((connection, end));
        Ok(())
    }

    /// Succeeds only if this connection's hold has lasted until now.
    pub fn end(&self, connection: u64) -> Result<(), u32> {
        let own = self.latest.lock().take_if(|(holder, _)| *holder == connection);
        own.and_then(|(_, end)| end.send(()).ok()).ok_or(nbd::error::HOLD_RAN_OUT)
    }
}
