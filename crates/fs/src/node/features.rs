//! Giving an older volume this release's features, while it is in use.
//!
//! At [`LEVEL_OF_0_7`] no member lacks them, so any node may set their bits. Each makes sure of them
//! itself before it writes what needs them. Until then it keeps up what the others have written.

use std::rc::Rc;
use std::time::Duration;

use glockworks_cluster::{Kind, LockId, Member, Mode};
use glockworks_format::{Features, Geometry, read_geometry};
use glockworks_net::LEVEL_OF_0_7;
use glockworks_runtime::sleep;

use super::{Node, patient};
use crate::StartError;
use crate::interface::Error;

/// Held by whoever writes the superblock of a mounted volume. No sector of the group map has this number.
pub const SUPERBLOCK_LOCK: LockId = LockId::new(Kind::GroupMap, u64::MAX, 0);

const RETRY_PAUSE: Duration = Duration::from_secs(2);

async fn renew(member: &Member) -> Result<Geometry, StartError> {
    let holder = member.acquire(SUPERBLOCK_LOCK, patient(Mode::Exclusive)).await;
    let _holder = holder.map_err(Error::from)?;
    Ok(Features::renew(&*member.disk()).await?)
}

/// Reads the superblock for a node that is starting.
pub(crate) async fn geometry_to_mount(member: &Member) -> Result<Geometry, StartError> {
    let found = read_geometry(&*member.disk()).await?;
    let features = found.features();
    if features != features.renewed() && member.view().level >= LEVEL_OF_0_7 {
        renew(member).await
    } else if features.has_access_lists() {
        Ok(found)
    } else {
        // A node that is mounted already would ignore the lists that this one made.
        Err(StartError::NoLists)
    }
}

impl Node {
    pub(crate) async fn gain_features(self: Rc<Self>) {
        while !self.has_checksums() {
            self.member.await_level(LEVEL_OF_0_7).await;
            match renew(&self.member).await {
                Ok(geometry) => {
                    tracing::info!("the volume has this release's features");
                    self.storage.features.set(geometry.features());
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot give the volume this release's features yet");
                    sleep(RETRY_PAUSE).await;
                }
            }
        }
    }
}
