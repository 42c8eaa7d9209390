//! Keeping the disk still while a snapshot is taken.

use std::time::Duration;

use anyhow::{Context, Result};
use glockworks_cluster::Hold;
use glockworks_disk::StoreClient;
use glockworks_runtime::{now, timeout};

use crate::config::Config;
use crate::wiring::Wiring;

/// The store first finishes a checkpoint, which holds nobody up.
const STORE_PATIENCE: Duration = Duration::from_secs(45);

/// Runs `take`, and succeeds only if the volume was still throughout. Returns how long that was.
///
/// The block store holds its own files, which also change while no node writes. Any other disk is
/// held by the nodes.
pub async fn while_held(
    config: &Config,
    take: impl Future<Output = Result<()>>,
) -> Result<Duration> {
    let (wiring, length) = (Wiring::new(config, None)?, config.snapshots.hold()?);
    let disk = wiring.reach_disk().await?;
    let Some(store) = &config.store else {
        let view_store = wiring.view_store()?;
        let hold = Hold::begin(&*wiring.network(), &*view_store, disk, length).await?;
        let began = now();
        take.await?;
        hold.end(&*view_store).await?;
        return Ok(began.elapsed());
    };
    let client = StoreClient::new(wiring.transport.clone(), store.address);
    let bracket = async {
        let hold = client.hold(length).await?;
        let began = now();
        take.await?;
        hold.end().await?;
        Ok(began.elapsed())
    };
    timeout(STORE_PATIENCE, bracket).await.ok().context("the store does not answer")?
}
