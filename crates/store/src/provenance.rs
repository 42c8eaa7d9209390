//! Tells the store's own folder from a copy that was taken while the disk was in use.
//!
//! Such a copy may lack the last writes. If every process has died since, nothing remembers those,
//! and its bytes are just what a power cut could have left. But its files are other files.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::error::{AtPath, StoreError};
use super::host;
use super::reserve::{Need, Reserve};
use super::volume::LOG_FILE;

/// The operator removes it to say that a copy is the latest.
const FILE: &str = "provenance";

/// Of the log, which is never replaced. The device's number is left out, since a boot can change it.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Identity {
    inode: u64,
    born: Option<SystemTime>,
}

impl Identity {
    fn of(directory: &Path) -> Result<Self, StoreError> {
        let log = directory.join(LOG_FILE);
        let found = log.metadata().at(&log)?;
        Ok(Self { inode: found.ino(), born: found.created().ok() })
    }

    fn is_saved_in(self, path: &Path) -> bool {
        host::load(path).ok() == Some(self)
    }
}

/// Whether a store has served these very files. Ask before starting one on them.
pub fn is_original(directory: &Path) -> bool {
    Identity::of(directory).is_ok_and(|identity| identity.is_saved_in(&directory.join(FILE)))
}

pub struct Provenance {
    path: PathBuf,
    identity: Identity,
    spare_room: Arc<Reserve>,
    is_in_doubt: Mutex<bool>,
}

impl Provenance {
    pub fn open(
        directory: &Path,
        was_in_use: bool,
        spare_room: Arc<Reserve>,
    ) -> Result<Self, StoreError> {
        let (path, identity) = (directory.join(FILE), Identity::of(directory)?);
        let is_same = path.exists().then(|| identity.is_saved_in(&path));
        let is_in_doubt = was_in_use && is_same == Some(false);
        let provenance = Self { path, identity, spare_room, is_in_doubt: is_in_doubt.into() };
        if !is_in_doubt && is_same != Some(true) {
            provenance.save()?;
        }
        Ok(provenance)
    }

    pub fn is_in_doubt(&self) -> bool {
        let is_in_doubt = *self.is_in_doubt.lock();
        is_in_doubt && self.path.exists()
    }

    /// Whoever has a key here has either checked this copy against what it saw, or chosen it. This
    /// blocks, but only once in the life of a copy.
    pub fn settle(&self) {
        let mut is_in_doubt = self.is_in_doubt.lock();
        if std::mem::take(&mut *is_in_doubt)
            && let Err(error) = self.save()
        {
            tracing::warn!(%error, "cannot record that this copy is now the disk");
        }
    }

    fn save(&self) -> Result<(), StoreError> {
        self.spare_room.cover(Need::Vital, || host::save(&self.path, &self.identity))
    }
}
