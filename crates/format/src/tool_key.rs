//! The key under which a repair or a format writes.
//!
//! Either may stand still for any time, and be taken for dead. What it still had to write would then
//! destroy whatever came after it. So it has a key, and whoever comes next to write preempts that.

use glockworks_disk::{Disk, DiskError, Key};

use crate::VolumeError;
use crate::tool_claim::refuse_claimed;

/// In the key's highest byte. No member's key has its highest bit set.
const TAG: u64 = 0xfe;
const OWN_BITS: u32 = 56;

#[derive(Clone, Copy, Debug)]
pub struct ToolKey(pub Key);

impl ToolKey {
    pub fn new(random: u64) -> Self {
        Self(Key(TAG << OWN_BITS | random >> (u64::BITS - OWN_BITS)))
    }

    /// Does `work` under this key, after which the handle is of no use.
    pub async fn hold<T, E: From<DiskError>>(
        self,
        disk: &dyn Disk,
        work: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        self.rivals(disk).await?;
        disk.register(self.0).await?;
        let outcome = work.await;
        match disk.preempt(self.0).await {
            Ok(()) | Err(DiskError::Fenced) => {}
            Err(error) => tracing::warn!(%error, "a key stays on the disk until it is next used"),
        }
        outcome
    }

    /// The keys of other tools. Gives [`DiskError::Reserved`] if a member has one.
    pub async fn rivals(self, disk: &dyn Disk) -> Result<Vec<Key>, DiskError> {
        let mut keys = disk.keys().await?;
        keys.retain(|&key| key != self.0);
        if keys.iter().copied().all(is_tool_key) { Ok(keys) } else { Err(DiskError::Reserved) }
    }
}

pub fn is_tool_key(key: Key) -> bool {
    key.0 >> OWN_BITS == TAG
}

/// For a member, before it reads the superblock. A tool that registers later sees the member's key.
pub async fn fence_tools(disk: &dyn Disk) -> Result<(), VolumeError> {
    let keys = disk.keys().await?;
    // Not even the member's own, so this disk has no keys.
    if keys.is_empty() {
        return refuse_claimed(disk).await;
    }
    for key in keys.into_iter().filter(|&key| is_tool_key(key)) {
        tracing::warn!(%key, "fencing a repair or a format that has not ended");
        disk.preempt(key).await?;
    }
    Ok(())
}
