//! Who has filled the volume, as far as quotas keep count.

use glockworks_disk::Disk;
use glockworks_format::BLOCK_BYTES;
use glockworks_format::quotas::{self, NO_LIMIT};
use indicatif::{HumanBytes, HumanCount};
use serde::Serialize;

use crate::inspect::text::printable;
use crate::wording::user_name;

/// Of trees, and of users.
const MOST: usize = 3;
/// A slot that is being written cannot be read.
const ATTEMPTS: usize = 3;

#[derive(Serialize)]
pub struct Holding {
    /// A path, or a user.
    pub name: String,
    pub bytes: u64,
    bytes_limit: Option<u64>,
    files: u64,
    files_limit: Option<u64>,
}

pub async fn largest(disk: &dyn Disk) -> Vec<Holding> {
    for _ in 0..ATTEMPTS {
        if let Ok(found) = quotas::largest(disk, MOST).await {
            return found.into_iter().map(Holding::from).collect();
        }
    }
    Vec::new()
}

impl From<quotas::Holding> for Holding {
    fn from(quotas::Holding { account, path, used, quota }: quotas::Holding) -> Self {
        let limit = |limit: i64| (limit != NO_LIMIT).then_some(limit as u64);
        Self {
            name: match (account.user(), path) {
                (Some(user), _) => format!("user {}", user_name(user)),
                (None, Some(path)) => printable(&String::from_utf8_lossy(&path)),
                (None, None) => format!("the folder with inode {}", quota.top),
            },
            bytes: (used.blocks.max(0) as u64).saturating_mul(BLOCK_BYTES),
            bytes_limit: limit(quota.limit.blocks).map(|it| it.saturating_mul(BLOCK_BYTES)),
            files: used.files as u64,
            files_limit: limit(quota.limit.files),
        }
    }
}

impl std::fmt::Display for Holding {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(out, "{} has {}", self.name, HumanBytes(self.bytes))?;
        self.bytes_limit.map_or(Ok(()), |limit| write!(out, " of {}", HumanBytes(limit)))?;
        write!(out, " in {}", HumanCount(self.files))?;
        self.files_limit.map_or(Ok(()), |limit| write!(out, " of {}", HumanCount(limit)))?;
        write!(out, " files")
    }
}
