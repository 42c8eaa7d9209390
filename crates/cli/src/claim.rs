//! Keeping other tools and nodes off a device that only an agent fences.

use anyhow::{Context, Result};
use glockworks_disk::{Disk, DiskError};
use glockworks_format::ToolClaim;
use glockworks_runtime::random;

use crate::config::Config;
use crate::wiring::Wiring;

/// Does all the writing of `command`. See [`ToolClaim::take`]. A disk that has keys needs no claim.
pub async fn alone<T>(
    config: &Config,
    disk: &dyn Disk,
    command: &str,
    earlier_has_ended: bool,
    work: impl Future<Output = Result<T>>,
) -> Result<T> {
    if config.disk_has_keys() {
        return work.await;
    }
    let (process, machine) = (std::process::id(), nix::unistd::gethostname()?);
    let holder = format!("`glockworks {command}` (process {process} on {})", machine.display());
    let claim = ToolClaim { random: random(), holder };
    claim.take(disk, earlier_has_ended).await?;
    let outcome = work.await;
    let release = async {
        match claim.release(disk).await {
            // Work that withdraws its key has used the handle up.
            Err(DiskError::Fenced) => {
                Ok(claim.release(&*Wiring::new(config, None)?.reach_disk().await?).await?)
            }
            released => anyhow::Ok(released?),
        }
    };
    let released =
        release.await.context("its claim stays on the disk; `glockworks fsck` says what to do");
    outcome.and_then(|output| released.map(|()| output))
}
