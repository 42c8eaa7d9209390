//! The disk's bytes, and how they become durable.
//!
//! They live in sparse files ([`stripes`]). A short write goes to the page cache and to a
//! write-ahead [`log`], so a flush costs one sequential write however scattered the data is. A long
//! one skips the log if [`regions`] allows, so streams are not written twice.

#[cfg(test)]
mod host_tests;
mod log;
mod manifest;
mod regions;
mod ring;
mod stripes;
#[cfg(test)]
mod tests;

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

pub use self::log::Lane;
use self::log::Log;
use self::manifest::Manifest;
use self::regions::Regions;
use self::ring::{Cursor, Record, Ring};
pub use self::stripes::Route;
use self::stripes::{STRIPE_BYTES, Stripes};
use super::buffer::{ALIGNMENT, Buffer};
use super::error::{AtPath, StoreError};
use super::host::{self, Workers, blocking};
use super::reserve::{Need, Reserve, Space};
use glockworks_disk::Headroom;
use glockworks_disk::extents::{Content, split};
use glockworks_disk::nbd::{Refusal, Witness};

const MANIFEST_FILE: &str = "manifest";
const LOG_FILE: &str = "log";
/// Transfers this long are taken to be parts of a stream.
pub const STREAMING_BYTES: usize = 256 << 10;
/// The log's writes queue behind these at the device, so allow only enough to keep it busy.
const MOST_DIRECT_TRANSFERS: usize = 8;
const REMEMBERED_READS: usize = 1 << 16;

pub struct Volume {
    /// As it was at the start. The disk may have grown since.
    manifest: Manifest,
    size_bytes: AtomicU64,
    /// Held while the disk grows.
    directory: Mutex<PathBuf>,
    stripes: Stripes,
    reserve: Arc<Reserve>,
    /// As of the last checkpoint.
    stored_bytes: AtomicU64,
    log: Log,
    regions: Regions,
    direct_transfers: Semaphore,
    /// Writes to the page cache have their own, so that no lease queues behind reads from the disk.
    cached_writers: Workers,
    /// Recent long reads, by a hash of the offset: half of that hash, and half of the reader's id.
    long_reads: Box<[AtomicU64]>,
}

impl Volume {
    pub fn exists(directory: &Path) -> bool {
        directory.join(MANIFEST_FILE).exists()
    }

    /// Overwrites nothing, so a directory that has only lost its manifest is not made blank.
    /// `create_the_rest` runs just before the disk comes to [exist](Self::exists).
    pub fn create(
        directory: &Path,
        size_bytes: u64,
        create_the_rest: impl FnOnce() -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        let manifest = Manifest::new(size_bytes);
        Stripes::create(directory, &manifest)?;
        let log = directory.join(LOG_FILE);
        Ring::create(&log, manifest.log_bytes, manifest.witness(0).run_id).at(&log)?;
        create_the_rest()?;
        host::save(&directory.join(MANIFEST_FILE), &manifest)
    }

    /// Replays the log and begins a new run. A crash at any point leaves that to be done again.
    pub fn open(directory: &Path) -> Result<Self, StoreError> {
        let (manifest_path, log_path) = (directory.join(MANIFEST_FILE), directory.join(LOG_FILE));
        let mut manifest: Manifest = host::load(&manifest_path)?;
        if !manifest.is_readable() {
            return Err(StoreError::Damaged(manifest_path));
        }
        let stripes = Stripes::open(directory, &manifest)?;
        let ring = Ring::open(&log_path, manifest.log_bytes).at(&log_path)?;
        let Some(checkpoint) = ring.load_checkpoint().at(&log_path)? else {
            return Err(StoreError::Damaged(log_path));
        };
        let reserve = Arc::new(Reserve::open(directory, manifest.size_bytes)?);
        let apply = |record: Record<'_>| match record {
            Record::Write { offset, data } => stripes.write_cached(stripes.place(offset), data),
            Record::Discard { offset, length } => stripes.punch(offset..offset + u64::from(length)),
            Record::Padding { .. } => Ok(()),
        };
        let replayed = ring.replay(checkpoint, |it| reserve.cover(Need::Vital, || apply(it)));
        let end = replayed.at(directory)?;
        stripes.sync(true, || reserve.is_nearly_needed()).at(directory)?;
        if !manifest.matches_log(checkpoint.run_id, end) {
            return Err(StoreError::Damaged(log_path));
        }
        tracing::info!(bytes = end - checkpoint.position, "recovered the store's log");

        manifest.begin_run(end);
        reserve.cover(Need::Vital, || host::save(&manifest_path, &manifest))?;
        reserve.refill();
        let position = end.next_multiple_of(ALIGNMENT as u64);
        let start = Cursor { run_id: manifest.witness(position).run_id, position };
        ring.save_checkpoint(start).at(&log_path)?;
        Ok(Self {
            size_bytes: AtomicU64::new(manifest.size_bytes),
            directory: Mutex::new(directory.to_owned()),
            manifest,
            stored_bytes: stripes.stored_bytes().into(),
            stripes,
            reserve,
            log: Log::new(ring, start),
            regions: Regions::default(),
            direct_transfers: Semaphore::new(MOST_DIRECT_TRANSFERS),
            cached_writers: Workers::new(),
            long_reads: (0..REMEMBERED_READS).map(|_| AtomicU64::new(0)).collect(),
        })
    }

    pub fn run_log_writer(&self) {
        self.log.run_writer();
    }

    pub fn run_checkpointer(&self) {
        let sync = |hurry| {
            self.reserve.refill();
            self.stored_bytes.store(self.stripes.stored_bytes(), Ordering::Relaxed);
            self.stripes.sync(hurry, || self.reserve.is_nearly_needed())
        };
        self.log.run_checkpointer(sync, |position| self.regions.retire(position));
    }

    pub fn headroom(&self) -> Option<Headroom> {
        let Space { free_bytes, total_bytes } = self.reserve.space()?;
        let stored_bytes = self.stored_bytes.load(Ordering::Relaxed);
        Some(Headroom { free_bytes, stored_bytes, total_bytes })
    }

    pub fn reserve(&self) -> &Arc<Reserve> {
        &self.reserve
    }

    /// Takes the host's space for a write that will be made later, when it must not fail.
    pub async fn make_room(self: &Arc<Self>, offset: u64, length: usize) -> io::Result<()> {
        let volume = Arc::clone(self);
        let need = Need::of_write(length as u64);
        blocking(move || volume.reserve.cover(need, || volume.stripes.allocate(offset, length)))
            .await
    }

    pub fn stop(&self) {
        self.log.stop();
    }

    pub fn size_bytes(&self) -> u64 {
        self.size_bytes.load(Ordering::SeqCst)
    }

    /// Blocks. The files grow first, so a crash leaves either size.
    pub fn grow(&self, size_bytes: u64) -> Result<(), StoreError> {
        let directory = self.directory.lock();
        if size_bytes > self.size_bytes() {
            let manifest = self.manifest.grown_to(size_bytes)?;
            self.stripes.grow(&manifest).at(&directory)?;
            host::save(&directory.join(MANIFEST_FILE), &manifest)?;
            self.size_bytes.store(size_bytes, Ordering::SeqCst);
            tracing::info!(size_bytes, "the disk has grown");
        }
        Ok(())
    }

    pub fn witness(&self) -> Witness {
        self.manifest.witness(self.log.durable())
    }

    pub fn account_for(&self, seen: Witness) -> Result<(), Refusal> {
        self.manifest.account_for(seen, self.log.durable())
    }

    pub async fn read(
        self: &Arc<Self>,
        reader: u64,
        offset: u64,
        length: usize,
    ) -> io::Result<Buffer> {
        let mut buffer = Buffer::new(length);
        if length < STREAMING_BYTES && self.stripes.try_read(offset, &mut buffer) {
            return Ok(buffer);
        }
        let direct = is_streaming(offset, &buffer) && !self.was_read_by_another(reader, offset);
        let _turn = if direct { Some(self.direct_transfers.acquire().await) } else { None };
        let volume = Arc::clone(self);
        blocking(move || volume.stripes.read(offset, &mut buffer, direct).map(|()| buffer)).await
    }

    /// A client caches what it streams, so the host need only cache what several of them want.
    fn was_read_by_another(&self, reader: u64, offset: u64) -> bool {
        let hash = (offset / STREAMING_BYTES as u64 + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 16;
        let ours = hash << 32 | reader & u64::from(u32::MAX);
        let last = self.long_reads[(hash >> 32) as usize].swap(ours, Ordering::Relaxed);
        last >> 32 == ours >> 32 && last != ours
    }

    /// Returns the position to [commit](Self::commit) in order to make the change durable. Like
    /// every change, it must be run to its end and not dropped. `lane` matters if it is logged, and
    /// `route` if it is not.
    pub async fn change(
        self: &Arc<Self>,
        offset: u64,
        content: Content,
        lane: Lane,
        route: Route,
    ) -> io::Result<u64> {
        let data = match content {
            Content::Data(data) => data,
            Content::Zeros(length) => return self.discard(offset, length as u32).await,
        };
        let route = is_streaming(offset, &data).then_some(route);
        if offset % STRIPE_BYTES + data.len() as u64 <= STRIPE_BYTES {
            return self.write_part(offset, data, route, lane).await;
        }
        let parts = split(offset..offset + data.len() as u64, STRIPE_BYTES).map(|part| {
            let data = data.slice((part.start - offset) as usize..(part.end - offset) as usize);
            self.write_part(part.start, data, route, lane)
        });
        join_all(parts).await.into_iter().try_fold(0, |latest, part| Ok(part?.max(latest)))
    }

    async fn write_part(
        self: &Arc<Self>,
        offset: u64,
        data: Bytes,
        route: Option<Route>,
        lane: Lane,
    ) -> io::Result<u64> {
        let (place, need) = (self.stripes.place(offset), Need::of_write(data.len() as u64));
        if let Some(route) = route {
            let _turn = self.direct_transfers.acquire().await;
            let range = offset..offset + data.len() as u64;
            if let Some(route) = self.regions.try_begin_unlogged(place, &range, route) {
                let volume = Arc::clone(self);
                let write = move || {
                    volume
                        .reserve
                        .cover(need, || volume.stripes.write_unlogged(place, &data, route))
                };
                let written = blocking(write).await;
                self.regions.end_unlogged(place);
                written?;
                return Ok(self.mark().await);
            }
        }
        let record = Record::Write { offset, data: &data };
        self.regions.begin_logged(place).await;
        let room = self.log.reserve(lane, &record).await;
        // Even the page cache can keep a write waiting, and this thread serves many nodes' leases.
        let (volume, cached) = (Arc::clone(self), data.clone());
        let write =
            move || volume.reserve.cover(need, || volume.stripes.write_cached(place, &cached));
        let written = self.cached_writers.run(write).await;
        let position = written.map(|()| self.log.append(room, &record));
        self.regions.end_logged(place, *position.as_ref().unwrap_or(&0));
        position
    }

    async fn discard(self: &Arc<Self>, offset: u64, length: u32) -> io::Result<u64> {
        let range = offset..offset + u64::from(length);
        let (volume, hole) = (Arc::clone(self), range.clone());
        // A hole in the middle of one of the host's extents takes room for a second.
        blocking(move || volume.reserve.cover(Need::Vital, || volume.stripes.punch(hole.clone())))
            .await?;
        let record = Record::Discard { offset, length };
        let position = self.log.append(self.log.reserve(Lane::Bulk, &record).await, &record);
        self.regions.note_discard(range, position);
        Ok(position)
    }

    /// Advances the position for a change that is not in the log, so that a copy of the store from
    /// before it is known to be old.
    pub async fn mark(&self) -> u64 {
        let record = Record::Padding { length: 0 };
        self.log.append(self.log.reserve(Lane::Urgent, &record).await, &record)
    }

    pub async fn commit(&self, position: u64) {
        self.log.commit(position).await;
    }
}

fn is_streaming(offset: u64, buffer: &[u8]) -> bool {
    let aligned =
        (offset as usize | buffer.len() | buffer.as_ptr().addr()).is_multiple_of(ALIGNMENT);
    aligned && buffer.len() >= STREAMING_BYTES
}
