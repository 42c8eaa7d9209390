//! Keeps a standard client that reconnects by itself from copying parts of two moments.
//!
//! NBD gives a client no identity. But a new copy begins at the disk's start, and a resumed one does
//! not. So once the disk has changed since a reader that never said goodbye, a connection is served
//! only if its first read is of the start.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tokio::sync::Mutex;

use super::access::Gate;
use super::error::{AtPath, StoreError};
use super::host::{self, blocking};
use super::reserve::{Need, Reserve};
use glockworks_disk::nbd;

/// Present while any reader has yet to say goodbye, since a restart is the likeliest thing to cut one off.
const MARKER_FILE: &str = "unfinished-copy";

pub struct Copiers {
    directory: PathBuf,
    spare_room: Arc<Reserve>,
    /// Held while the marker changes.
    unfinished: Mutex<Unfinished>,
}

#[derive(Default)]
struct Unfinished {
    /// The marker was there when the store started. What has changed since that reader is not known.
    is_inherited: bool,
    /// The gate of each, and the [steps](Gate::steps_before) that the disk had taken when it came.
    readers: Vec<(u64, u64)>,
}

impl Unfinished {
    fn is_empty(&self) -> bool {
        !self.is_inherited && self.readers.is_empty()
    }
}

impl Copiers {
    pub fn open(directory: &Path, spare_room: Arc<Reserve>) -> Self {
        let is_inherited = directory.join(MARKER_FILE).exists();
        let unfinished = Unfinished { is_inherited, ..Unfinished::default() }.into();
        Self { directory: directory.to_owned(), spare_room, unfinished }
    }

    /// Call it before a connection's first read.
    pub async fn admit(&self, gate: &Gate, offset: u64) -> Result<(), u32> {
        let (mut unfinished, marker) = (self.unfinished.lock().await, self.marker());
        // The operator removes it to say that no tool will come back.
        if !marker.exists() {
            *unfinished = Unfinished::default();
        }
        let is_of_another_moment = |&(_, steps): &(u64, u64)| steps != gate.steps_before;
        if offset > 0
            && (unfinished.is_inherited || unfinished.readers.iter().any(is_of_another_moment))
        {
            tracing::warn!(
                marker = %marker.display(),
                "refusing an NBD client that may be resuming a copy from before the disk changed; \
                 start the copy again, or if no tool can be resuming one, remove the marker"
            );
            return Err(nbd::error::RESERVED);
        }
        if unfinished.is_empty() {
            let (directory, room) = (self.directory.clone(), Arc::clone(&self.spare_room));
            let mark = move || -> Result<(), StoreError> {
                room.cover(Need::Vital, || File::create(&marker)).at(&marker)?;
                host::sync_directory(&directory)
            };
            blocking(mark).await.map_err(|error| {
                tracing::error!(%error, "cannot record that a copy has begun");
                nbd::error::IO
            })?;
        }
        unfinished.readers.push((gate.id, gate.steps_before));
        Ok(())
    }

    /// The client has said goodbye, so it will not come back for more.
    pub async fn release(&self, gate: &Gate) {
        let mut unfinished = self.unfinished.lock().await;
        let had_any = !unfinished.is_empty();
        unfinished.readers.retain(|&(id, _)| id != gate.id);
        if had_any && unfinished.is_empty() {
            let marker = self.marker();
            let _only_refuses_more = blocking(move || fs::remove_file(marker)).await;
        }
    }

    fn marker(&self) -> PathBuf {
        self.directory.join(MARKER_FILE)
    }
}
