//! What each request means, whichever connection it came on. Errors are NBD's codes.

use std::fs::{File, OpenOptions};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::join_all;
use glockworks_net::Transport;
use glockworks_runtime::yield_now;
use rustix::time::{ClockId, clock_gettime};

use super::access::{Access, Gate};
use super::copiers::Copiers;
use super::error::{AtPath, StoreError};
use super::hold::Holds;
use super::provenance::Provenance;
use super::reserve::MayBeLackOfSpace;
use super::traffic::Meters;
use super::volatile::VolatileCache;
use super::volume::{Lane, Read, Route, Volume};
use super::{StoreSettings, host};
use glockworks_disk::bad_sectors::DAMAGE;
use glockworks_disk::extents::{Content, Extent};
use glockworks_disk::nbd::{self, Attach, Refusal, SECTOR_BYTES};
use glockworks_disk::{Key, OnRot, Steps};

const OLD_COPY_FILE: &str = "old-copy";
/// A store that was just killed holds its directory until its last write has returned.
const PREDECESSOR_EXIT_TIME: Duration = Duration::from_secs(3);
/// A forced write up to this long is a lease or a journal record.
const URGENT_BYTES: u64 = 16 << 10;
/// A step with more is scattered data, which must leave the leases their room in the log.
const MOST_URGENT_WRITES: usize = 16;

pub struct Export {
    pub transport: Transport,
    pub volume: Arc<Volume>,
    pub access: Access,
    pub copiers: Copiers,
    pub holds: Holds,
    pub meters: Meters,
    pub provenance: Provenance,
    volatile: Option<VolatileCache>,
    trace: Option<File>,
    old_copy_marker: PathBuf,
    old_copy: AtomicBool,
    _directory_lock: File,
}

impl Export {
    pub fn open(settings: StoreSettings) -> Result<Self, StoreError> {
        let directory = &settings.directory;
        let directory_lock = prepare(directory, settings.create_bytes)?;
        let old_copy_marker = directory.join(OLD_COPY_FILE);
        if old_copy_marker.exists() {
            return Err(StoreError::OldCopy(old_copy_marker));
        }
        let volume = Arc::new(Volume::open(directory)?);
        let append =
            |path: PathBuf| OpenOptions::new().create(true).append(true).open(&path).at(&path);
        let access = Access::open(directory, Arc::clone(volume.reserve()))?;
        let provenance =
            Provenance::open(directory, access.is_reserved(), Arc::clone(volume.reserve()))?;
        Ok(Self {
            transport: settings.transport,
            access,
            provenance,
            copiers: Copiers::open(directory, Arc::clone(volume.reserve())),
            holds: Holds::default(),
            meters: Meters::default(),
            volatile: settings
                .lose_unflushed_writes
                .then(|| VolatileCache::new(Arc::clone(&volume))),
            volume,
            trace: settings.trace.map(append).transpose()?,
            old_copy_marker,
            old_copy: AtomicBool::new(false),
            _directory_lock: directory_lock,
        })
    }

    pub fn is_old_copy(&self) -> bool {
        self.old_copy.load(Ordering::SeqCst)
    }

    pub async fn attach(&self, attach: &Attach) -> Result<Arc<Gate>, Refusal> {
        if attach.cluster_id != self.transport.cluster_id {
            return Err(Refusal::WrongCluster);
        }
        let gate = self.access.open_gate(Some(attach));
        match attach.witness.map_or(Ok(()), |seen| self.volume.account_for(seen)) {
            Err(Refusal::OldCopy) if attach.has_written => self.withdraw(),
            other => other?,
        }
        if self.is_old_copy() {
            return Err(Refusal::OldCopy);
        }
        self.access.supersede(attach).await?;
        if let Some(key) = attach.key {
            let _admitted = self.holds.admit_change().await;
            self.access.register(&gate, key).await.map_err(|code| match code {
                nbd::error::FENCED => Refusal::Fenced,
                _ => Refusal::Failed,
            })?;
            self.provenance.settle();
        }
        Ok(gate)
    }

    /// One client has shown this disk to be old, so stop serving those that could not tell.
    fn withdraw(&self) {
        if self.old_copy.swap(true, Ordering::SeqCst) {
            return;
        }
        self.access.hang_up_on_everyone();
        tracing::error!("{}", StoreError::OldCopy(self.old_copy_marker.clone()));
        if let Err(error) = host::save(&self.old_copy_marker, &()) {
            tracing::error!(%error, "cannot mark the disk as an old copy");
        }
    }

    pub async fn read(
        &self,
        gate: &Gate,
        offset: u64,
        length: usize,
        on_rot: OnRot,
    ) -> Result<Bytes, u32> {
        let read = async {
            match on_rot {
                OnRot::Seek => self.volume.read_medium(offset, length).await,
                _ => self.volume.read(gate.id, offset, length).await,
            }
        };
        let read = match &self.volatile {
            Some(cache) => cache.read(offset..offset + length as u64, read).await,
            None => read.await,
        };
        // Checked last, so that a fenced node never sees what its successor wrote.
        gate.check()?;
        if !gate.is_attached() {
            self.access.check_unchanged(gate)?;
        }
        let Read { mut buffer, rotten } = read.map_err(error_code)?;
        for sector in rotten {
            match on_rot {
                OnRot::Fail | OnRot::Seek => return Err(nbd::error::IO),
                OnRot::Mark => buffer[(sector - offset) as usize..][..SECTOR_BYTES].fill(DAMAGE),
                OnRot::Salvage => {}
            }
        }
        Ok(buffer.freeze())
    }

    /// Returns the log position that a later flush must reach.
    pub async fn change(
        &self,
        gate: &Gate,
        offset: u64,
        content: Content,
        forced: bool,
        route: Route,
    ) -> Result<u64, u32> {
        let inside = self.access.enter(gate).await?;
        let lane = lane_for(&content, forced);
        let position = self.apply(gate, offset, content, forced, lane, route).await?;
        drop(inside);
        // A standard client does not send its writes again after a restart, and few of them flush.
        if forced || !gate.is_attached() {
            self.commit_with_others(position).await;
        }
        Ok(position)
    }

    /// A start replays the log only up to its first torn record, and a write that is not logged is
    /// durable once applied. So the second step need not wait for the first to be committed.
    pub async fn write_in_steps(
        &self,
        gate: &Gate,
        steps: Steps,
        route: impl Fn(&Content) -> Route,
    ) -> Result<(), u32> {
        let inside = self.access.enter(gate).await?;
        self.volume.make_room(steps.ranges()).await.map_err(error_code)?;
        let mut position = 0;
        for step in [steps.first, steps.second] {
            let may_be_urgent = step.len() <= MOST_URGENT_WRITES;
            let each = step.into_iter().map(|(offset, data)| {
                let content = Content::Data(data);
                let (lane, route) = (lane_for(&content, may_be_urgent), route(&content));
                self.apply(gate, offset, content, true, lane, route)
            });
            for applied in join_all(each).await {
                position = applied?.max(position);
            }
        }
        drop(inside);
        self.commit_with_others(position).await;
        Ok(())
    }

    /// The caller has entered the gate.
    async fn apply(
        &self,
        gate: &Gate,
        offset: u64,
        content: Content,
        forced: bool,
        lane: Lane,
        route: Route,
    ) -> Result<u64, u32> {
        self.access.note_step(gate);
        let applied = match &self.volatile {
            Some(cache) => {
                Box::pin(cache.change(Extent { offset, content, tag: gate.id }, forced)).await
            }
            None => self.volume.change(offset, content, lane, route).await,
        };
        self.access.note_step(gate);
        applied.map_err(error_code)
    }

    async fn commit_with_others(&self, position: u64) {
        // Writes that came together then share one batch.
        yield_now().await;
        self.volume.commit(position).await;
    }

    pub async fn flush(&self, gate: &Gate, written_until: u64) -> Result<(), u32> {
        let inside = self.access.enter(gate).await;
        let position = match (&self.volatile, inside) {
            (_, Err(nbd::error::FENCED)) => return Err(nbd::error::FENCED),
            (Some(cache), _inside) => cache.flush(Some(gate.id)).await.map_err(error_code)?,
            (None, _) => written_until,
        };
        self.volume.commit(position).await;
        Ok(())
    }

    pub async fn register(&self, gate: &Gate, key: Key) -> Result<(), u32> {
        self.access.register(gate, key).await?;
        self.provenance.settle();
        self.volume.commit(self.volume.mark().await).await;
        Ok(())
    }

    pub async fn preempt(&self, gate: &Gate, key: Key) -> Result<(), u32> {
        self.access.preempt(gate, key).await?;
        tracing::info!(key = key.0, "preempted a key");
        self.trace_fence(key);
        // Nobody will resend the victim's writes, and whoever replays its journal is about to act
        // on them, so a power cut must not take them back.
        if let Some(cache) = &self.volatile {
            cache.flush(None).await.map_err(error_code)?;
        }
        self.volume.commit(self.volume.mark().await).await;
        Ok(())
    }

    pub async fn grow(&self, gate: &Gate, size_bytes: u64) -> Result<(), u32> {
        gate.check()?;
        let volume = Arc::clone(&self.volume);
        host::blocking(move || volume.grow(size_bytes)).await.map_err(|error| {
            tracing::error!(%error, "cannot grow the disk");
            match error {
                StoreError::TooLarge(_) => nbd::error::TOO_LARGE,
                StoreError::File { source, .. } if source.kind() == io::ErrorKind::FileTooLarge => {
                    nbd::error::TOO_LARGE
                }
                _ => nbd::error::IO,
            }
        })?;
        self.volume.commit(self.volume.mark().await).await;
        Ok(())
    }

    fn trace_fence(&self, Key(key): Key) {
        let Some(mut trace) = self.trace.as_ref() else { return };
        let now = clock_gettime(ClockId::Monotonic);
        let nanoseconds = now.tv_sec * 1_000_000_000 + now.tv_nsec;
        let line = format!("{{\"ns\":{nanoseconds},\"incarnation\":{key},\"event\":\"fence\"}}\n");
        if let Err(error) = trace.write_all(line.as_bytes()) {
            tracing::warn!(%error, "cannot write to the trace");
        }
    }
}

fn lane_for(content: &Content, may_be_urgent: bool) -> Lane {
    if may_be_urgent && content.length() <= URGENT_BYTES { Lane::Urgent } else { Lane::Bulk }
}

/// Locks the directory against other stores, and creates the disk if that is wanted and needed.
fn prepare(directory: &Path, create_bytes: Option<u64>) -> Result<File, StoreError> {
    match create_bytes {
        Some(size) if size == 0 || !size.is_multiple_of(SECTOR_BYTES as u64) => {
            return Err(StoreError::BadSize(size));
        }
        Some(_) => std::fs::create_dir_all(directory).at(directory)?,
        None if Volume::exists(directory) => {}
        None => return Err(StoreError::NoDisk(directory.to_owned())),
    }
    let lock = File::open(directory).at(directory)?;
    let began = Instant::now();
    while lock.try_lock().is_err() {
        if began.elapsed() > PREDECESSOR_EXIT_TIME {
            return Err(StoreError::InUse(directory.to_owned()));
        }
        std::thread::sleep(Duration::from_millis(10));
    }
    if let Some(size_bytes) = create_bytes.filter(|_| !Volume::exists(directory)) {
        Volume::create(directory, size_bytes, || Access::create(directory))?;
    }
    Ok(lock)
}

fn error_code(error: io::Error) -> u32 {
    tracing::error!(%error, "a request failed on the store's own disk");
    if error.is_lack_of_space() { nbd::error::NO_SPACE } else { nbd::error::IO }
}

#[cfg(test)]
mod tests {
    use glockworks_runtime::{block_on, timeout};

    use super::*;

    /// No checkpoint is ever made, so the log fills.
    #[test]
    fn commits_of_scattered_blocks_leave_room_in_the_log_for_leases() {
        let directory = tempfile::tempdir().unwrap();
        let export = Export::open(StoreSettings {
            directory: directory.path().into(),
            address: ([127, 0, 0, 1], 0).into(),
            transport: Transport { cluster_id: 1, source: None, tls: None },
            create_bytes: Some(48 << 20),
            lose_unflushed_writes: false,
            trace: None,
        })
        .unwrap();
        let (volume, gate) = (Arc::clone(&export.volume), export.access.open_gate(None));
        let writer = std::thread::spawn(move || volume.run_log_writer());
        let passes = async |blocks: u64, seconds| {
            let first = (0..blocks).map(|at| (at * 8192, Bytes::from_static(&[1; 4096]))).collect();
            let written = export
                .write_in_steps(&gate, Steps { first, ..Steps::default() }, |_| Route::Direct);
            timeout(Duration::from_secs(seconds), written).await.map(Result::unwrap).is_ok()
        };
        block_on(async {
            while passes(200, 2).await {}
            assert!(passes(1, 20).await, "a lease waits for a checkpoint");
        });
        export.volume.stop();
        writer.join().unwrap();
    }
}
