//! The disk's bytes, and how they become durable.
//!
//! They live in sparse files, with a checksum for each of their [`sectors`]. A short write goes to a
//! write-ahead [`log`], so a flush costs one sequential write however scattered the data is. It is
//! [`pending`] until a checkpoint puts it in the files. A long one logs only its sums if [`regions`]
//! allows, so streams are not written twice.
//!
//! One rule keeps a crash from looking like rot: no sector changes in the files before its new sum,
//! or its new data, is durable in the log.

#[cfg(test)]
mod host_tests;
mod log;
mod manifest;
mod pending;
#[cfg(test)]
mod power_cut_tests;
mod recovery;
mod regions;
mod ring;
#[cfg(test)]
mod rot_tests;
mod sectors;
mod stripes;
mod sums;
#[cfg(test)]
mod tests;

use std::fs;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::join_all;
use glockworks_disk::Headroom;
use glockworks_disk::Waits;
use glockworks_disk::extents::{Content, Extent, split};
use glockworks_disk::hearsay::RunEnds;
use glockworks_disk::nbd::{Refusal, Witness};
use parking_lot::Mutex;
use tokio::sync::{RwLock, RwLockWriteGuard, Semaphore};

pub use self::log::Lane;
use self::log::{Log, Room};
use self::manifest::Manifest;
use self::pending::Pending;
use self::regions::Regions;
use self::ring::{Cursor, Record, Ring};
use self::sectors::{Sectors, Source};
pub use self::stripes::Route;
use self::stripes::{STRIPE_BYTES, STRIPES_PREFIX, Stripes};
use self::sums::Sums;
use super::buffer::{ALIGNMENT, Buffer};
use super::error::{AtPath, StoreError};
use super::host::{Workers, blocking};
use super::reserve::{MayBeLackOfSpace, Need, Reserve, Space};

pub const LOG_FILE: &str = "log";
/// Transfers this long are taken to be parts of a stream.
pub const STREAMING_BYTES: usize = 256 << 10;
/// The log's writes queue behind these at the device, so allow only enough to keep it busy.
const MOST_DIRECT_TRANSFERS: usize = 8;
/// As many again wait for their intents, so that the log's latency leaves the device no gaps.
const MOST_UNLOGGED_WRITES: usize = 2 * MOST_DIRECT_TRANSFERS;
const REMEMBERED_READS: usize = 1 << 16;
/// Between looks at a checkpoint that a long write holds back.
const HELD_BACK_PAUSE: Duration = Duration::from_millis(5);
/// After the host has refused a write that can be tried again.
const RETRY_PAUSE: Duration = Duration::from_secs(1);
const CONVERSION_POLL: Duration = Duration::from_millis(100);
/// How much of the work of summing an old folder a crash can undo.
const SUMMING_SAVED_EVERY: Duration = Duration::from_secs(5);

/// What a read found.
pub struct Read {
    pub buffer: Buffer,
    /// The offsets of the sectors that do not match their sums.
    pub rotten: Vec<u64>,
}

pub struct Volume {
    /// As it was at the start. The disk may have grown since.
    manifest: Manifest,
    size_bytes: AtomicU64,
    directory: PathBuf,
    /// As it is in the directory. Held while that changes.
    saved: Mutex<Manifest>,
    sectors: Sectors,
    pending: Pending,
    is_stopped: AtomicBool,
    is_converted: AtomicBool,
    reserve: Arc<Reserve>,
    /// As of the last checkpoint.
    stored_bytes: AtomicU64,
    log: Log,
    regions: Regions,
    /// Shared by whatever changes the files with no request to do so.
    upkeep: RwLock<()>,
    direct_transfers: Semaphore,
    unlogged_writes: Semaphore,
    /// Short writes have their own, so that no lease queues behind reads from the disk.
    allocators: Workers,
    /// Recent long reads, by a hash of the offset: half of that hash, and half of the reader's id.
    long_reads: Box<[AtomicU64]>,
}

impl Volume {
    pub fn exists(directory: &Path) -> bool {
        Manifest::exists(directory)
    }

    /// Overwrites only a creation that was cut short, and never a disk that has lost its manifest.
    /// `create_the_rest` runs just before the disk comes to [exist](Self::exists).
    pub fn create(
        directory: &Path,
        size_bytes: u64,
        create_the_rest: impl FnOnce() -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        let is_unfinished = Manifest::is_unfinished(directory);
        for entry in fs::read_dir(directory).at(directory)? {
            let entry = entry.at(directory)?;
            let (path, name) = (entry.path(), entry.file_name());
            if name == LOG_FILE || name.as_encoded_bytes().starts_with(STRIPES_PREFIX.as_bytes()) {
                if !is_unfinished {
                    return Err(StoreError::NoManifest(path));
                }
                fs::remove_file(&path).at(&path)?;
            }
        }
        let manifest = Manifest::new(size_bytes);
        manifest.begin_creation(directory)?;
        Stripes::create(directory, &manifest)?;
        Sums::create(directory, &manifest)?;
        let log = directory.join(LOG_FILE);
        Ring::create(&log, manifest.log_bytes, manifest.witness(0).run_id).at(&log)?;
        create_the_rest()?;
        Manifest::finish_creation(directory)
    }

    /// Replays the log and begins a new run. A crash at any point leaves that to be done again.
    pub fn open(directory: &Path) -> Result<Self, StoreError> {
        let log_path = directory.join(LOG_FILE);
        let mut manifest = Manifest::load(directory)?;
        if manifest.is_first_version() {
            Sums::create(directory, &manifest)?;
        }
        let reserve = Arc::new(Reserve::open(directory, manifest.size_bytes)?);
        let sectors = Sectors::open(directory, &manifest, Arc::clone(&reserve))?;
        let ring = Ring::open(&log_path, manifest.log_bytes).at(&log_path)?;
        let Some(checkpoint) = ring.load_checkpoint().at(&log_path)? else {
            return Err(StoreError::Damaged(log_path));
        };
        let end = recovery::replay(&ring, &log_path, checkpoint, &sectors)?;
        if !manifest.matches_log(checkpoint.run_id, end) {
            return Err(StoreError::Damaged(log_path));
        }
        tracing::info!(bytes = end - checkpoint.position, "recovered the store's log");

        manifest.begin_run(end);
        reserve.cover(Need::Vital, || manifest.save(directory))?;
        reserve.refill();
        let position = end.next_multiple_of(ALIGNMENT as u64);
        let start = Cursor { run_id: manifest.witness(position).run_id, position };
        reserve.cover(Need::Vital, || ring.save_checkpoint(start)).at(&log_path)?;
        // Now, so that no commit has to lengthen an earlier release's file.
        reserve.cover(Need::Vital, || ring.save_receipt(start)).at(&log_path)?;
        recovery::withdraw_consent(directory)?;
        Ok(Self {
            size_bytes: AtomicU64::new(manifest.size_bytes),
            directory: directory.to_owned(),
            is_converted: AtomicBool::new(!manifest.is_first_version()),
            saved: Mutex::new(manifest.clone()),
            manifest,
            stored_bytes: sectors.stripes().stored_bytes().into(),
            sectors,
            pending: Pending::default(),
            is_stopped: AtomicBool::new(false),
            log: Log::new(ring, start, Arc::clone(&reserve)),
            reserve,
            regions: Regions::default(),
            upkeep: RwLock::default(),
            direct_transfers: Semaphore::new(MOST_DIRECT_TRANSFERS),
            unlogged_writes: Semaphore::new(MOST_UNLOGGED_WRITES),
            allocators: Workers::new(),
            long_reads: (0..REMEMBERED_READS).map(|_| AtomicU64::new(0)).collect(),
        })
    }

    pub fn run_log_writer(&self) {
        self.log.run_writer();
    }

    pub fn run_checkpointer(&self) {
        while let Some(hurry) = self.log.await_checkpoint() {
            let _upkeep = self.upkeep.blocking_read();
            match self.checkpoint(hurry) {
                Ok(true) => {}
                Ok(false) => thread::sleep(HELD_BACK_PAUSE),
                Err(error) => {
                    tracing::error!(%error, "cannot move writes from the log to the store's own disk; trying again");
                    thread::sleep(RETRY_PAUSE);
                }
            }
        }
    }

    /// While the result lives, only requests change the files.
    pub async fn pause_upkeep(&self) -> RwLockWriteGuard<'_, ()> {
        self.upkeep.write().await
    }

    /// Returns whether there was anything that it could do.
    fn checkpoint(&self, hurry: bool) -> io::Result<bool> {
        let position = self.regions.limit_checkpoint(self.log.durable());
        if position <= self.log.checkpoint() {
            // A snapshot of an idle disk shares the reserve too.
            self.reserve.refill();
            return Ok(false);
        }
        let applied = self.sectors.apply(&self.pending.until(position), hurry, |_| false);
        self.sectors.note_attempt(applied.as_ref().err());
        applied?;
        self.reserve.refill();
        self.stored_bytes.store(self.sectors.stripes().stored_bytes(), Ordering::Relaxed);
        self.log.save_checkpoint(position);
        self.pending.retire(position);
        self.regions.retire(position);
        Ok(true)
    }

    /// Shuts out the releases that kept no sums. It waits for the first change, so that whoever has
    /// only looked, or copied the volume to upgrade it, can still go back. Blocks.
    fn convert(&self) -> Result<(), StoreError> {
        let mut saved = self.saved.lock();
        if saved.is_first_version() {
            let converted = saved.converted();
            self.reserve.cover(Need::Vital, || converted.save(&self.directory))?;
            *saved = converted;
            self.is_converted.store(true, Ordering::SeqCst);
            tracing::info!("adding checksums to the disk; older releases refuse it from now on");
        }
        Ok(())
    }

    /// Gives sums to what a folder from before checksums holds, while it is in use.
    pub fn run_summer(&self) {
        if self.sectors.unsummed().is_empty() {
            return;
        }
        while !self.is_stopped.load(Ordering::SeqCst) {
            if !self.is_converted.load(Ordering::SeqCst) {
                thread::sleep(CONVERSION_POLL);
                continue;
            }
            let _upkeep = self.upkeep.blocking_read();
            match self.sum_for(SUMMING_SAVED_EVERY) {
                Ok(true) => return tracing::info!("all of the disk has checksums now"),
                Ok(false) => {}
                Err(error) => {
                    tracing::warn!(%error, "cannot add checksums to the disk; trying again");
                    thread::sleep(RETRY_PAUSE);
                }
            }
        }
    }

    /// Returns whether all is done.
    fn sum_for(&self, time: Duration) -> Result<bool, StoreError> {
        let began = Instant::now();
        loop {
            if self.reserve.space().is_some_and(|space| space.free_bytes == 0) {
                return Err(io::ErrorKind::StorageFull.into()).at(&self.directory);
            }
            self.sectors.sum_next_row().at(&self.directory)?;
            let is_over = began.elapsed() >= time || self.is_stopped.load(Ordering::SeqCst);
            if is_over || self.sectors.unsummed().is_empty() {
                break;
            }
        }
        self.sectors.sync_sums();
        let mut saved = self.saved.lock();
        saved.unsummed = self.sectors.unsummed();
        saved.save(&self.directory)?;
        Ok(saved.unsummed.is_empty())
    }

    pub fn log_waits(&self) -> Waits {
        Waits::sum([&self.log.waits])
    }

    /// Counts a sector each time that it is read.
    pub fn rotten_sectors(&self) -> u64 {
        self.sectors.mismatches()
    }

    /// How much of the disk's length, holes included, is still to be given sums.
    pub fn unsummed_bytes(&self) -> u64 {
        let unsummed = self.sectors.unsummed();
        unsummed.end - unsummed.start
    }

    pub fn headroom(&self) -> Option<Headroom> {
        let Space { free_bytes, total_bytes } = self.reserve.space()?;
        let stored_bytes = self.stored_bytes.load(Ordering::Relaxed);
        let charges_overwrites = self.reserve.copies_on_write();
        Some(Headroom {
            charges_overwrites,
            ..Headroom::new(free_bytes, stored_bytes, total_bytes)
        })
    }

    pub fn reserve(&self) -> &Arc<Reserve> {
        &self.reserve
    }

    /// Takes the host's space for writes that will be made later, when they must not fail. Fails
    /// only for lack of space. After any other failure the log keeps the writes until the host takes them.
    pub async fn make_room(
        self: &Arc<Self>,
        ranges: impl IntoIterator<Item = Range<u64>>,
    ) -> io::Result<()> {
        let lacks_room = |range: &_| !self.sectors.is_known_to_have_room(range);
        let lacking = Vec::from_iter(ranges.into_iter().filter(lacks_room));
        if lacking.is_empty() {
            return Ok(());
        }
        // The host may keep this waiting, and this thread serves many nodes' leases.
        let volume = Arc::clone(self);
        let allocate =
            move || lacking.into_iter().try_for_each(|range| volume.sectors.make_room(range));
        let allocated = self.allocators.run(allocate).await;
        allocated.or_else(|error| if error.is_lack_of_space() { Err(error) } else { Ok(()) })
    }

    pub fn stop(&self) {
        self.is_stopped.store(true, Ordering::SeqCst);
        self.log.stop();
    }

    pub fn size_bytes(&self) -> u64 {
        self.size_bytes.load(Ordering::SeqCst)
    }

    /// Blocks. The files grow first, so a crash leaves either size.
    pub fn grow(&self, size_bytes: u64) -> Result<(), StoreError> {
        self.convert()?;
        let mut saved = self.saved.lock();
        if size_bytes > self.size_bytes() {
            let manifest = saved.grown_to(size_bytes)?;
            self.sectors.grow(&manifest).at(&self.directory)?;
            manifest.save(&self.directory)?;
            *saved = manifest;
            self.size_bytes.store(size_bytes, Ordering::SeqCst);
            tracing::info!(size_bytes, "the disk has grown");
        }
        Ok(())
    }

    pub fn witness(&self) -> Witness {
        self.manifest.witness(self.log.durable())
    }

    pub fn run_ends(&self) -> RunEnds {
        self.manifest.run_ends()
    }

    pub fn account_for(&self, seen: Witness) -> Result<(), Refusal> {
        self.manifest.account_for(seen, self.log.durable())
    }

    pub async fn read(
        self: &Arc<Self>,
        reader: u64,
        offset: u64,
        length: usize,
    ) -> io::Result<Read> {
        let mut buffer = Buffer::new(length);
        if length < STREAMING_BYTES && self.sectors.try_read(&self.pending, offset, &mut buffer) {
            return Ok(Read { buffer, rotten: Vec::new() });
        }
        let direct = is_streaming(offset, &buffer) && !self.was_read_by_another(reader, offset);
        self.read_from(if direct { Source::Stream } else { Source::Cache }, offset, buffer).await
    }

    /// As a read after a reboot would find it. What the log has yet to move still comes from memory.
    pub async fn read_medium(self: &Arc<Self>, offset: u64, length: usize) -> io::Result<Read> {
        self.read_from(Source::Medium, offset, Buffer::new(length)).await
    }

    async fn read_from(
        self: &Arc<Self>,
        source: Source,
        offset: u64,
        mut buffer: Buffer,
    ) -> io::Result<Read> {
        let _turn = if source == Source::Cache {
            None
        } else {
            Some(self.direct_transfers.acquire().await)
        };
        let volume = Arc::clone(self);
        let read = move || {
            let rotten = volume.sectors.read(&volume.pending, offset, &mut buffer, source)?;
            Ok(Read { buffer, rotten })
        };
        blocking(read).await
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
        if !self.is_converted.load(Ordering::SeqCst) {
            let volume = Arc::clone(self);
            blocking(move || volume.convert()).await.map_err(io::Error::other)?;
        }
        let data = match content {
            Content::Data(data) => data,
            Content::Zeros(length) => return Ok(self.discard(offset, length as u32).await),
        };
        let route = is_streaming(offset, &data).then_some(route);
        if offset % STRIPE_BYTES + data.len() as u64 <= STRIPE_BYTES {
            return self.write_part(offset, &data, Bytes::clone, route, lane).await;
        }
        let parts = split(offset..offset + data.len() as u64, STRIPE_BYTES).map(async |part| {
            let data = data.slice((part.start - offset) as usize..(part.end - offset) as usize);
            // A copy, since the whole may be many times as long.
            self.write_part(part.start, &data, |it| Bytes::copy_from_slice(it), route, lane).await
        });
        join_all(parts).await.into_iter().try_fold(0, |latest, part| Ok(part?.max(latest)))
    }

    async fn write_part(
        self: &Arc<Self>,
        offset: u64,
        data: &Bytes,
        keep: fn(&Bytes) -> Bytes,
        route: Option<Route>,
        lane: Lane,
    ) -> io::Result<u64> {
        let range = offset..offset + data.len() as u64;
        self.make_room([range.clone()]).await?;
        if let Some(route) = route
            && let Some(position) = Box::pin(self.try_write_unlogged(offset, data, route)).await?
        {
            return Ok(position);
        }
        let (place, record) =
            (self.sectors.stripes().place(offset), Record::Write { offset, data });
        self.regions.begin_logged(place, &range).await;
        let room = self.log.reserve(lane, &record).await;
        let position = self.append(room, &record, offset, Content::Data(keep(data)));
        self.regions.end_logged(place, &range, position);
        Ok(position)
    }

    fn append(&self, room: Room<'_>, record: &Record<'_>, offset: u64, content: Content) -> u64 {
        self.pending.add(|| Extent { offset, content, tag: self.log.append(room, record) })
    }

    /// `None` if it must be logged after all.
    async fn try_write_unlogged(
        self: &Arc<Self>,
        offset: u64,
        data: &Bytes,
        route: Route,
    ) -> io::Result<Option<u64>> {
        let (place, range) =
            (self.sectors.stripes().place(offset), offset..offset + data.len() as u64);
        let _turn = self.unlogged_writes.acquire().await;
        let sums = self.sectors.sums().of(offset, data);
        let intent = Record::Intent { offset, sums: &sums };
        // The write holds checkpoints back, so it must not wait for room in the log meanwhile.
        let room = self.log.reserve(Lane::Bulk, &intent).await;
        let append = || self.log.append(room, &intent);
        let logged = (&self.pending, self.log.durable());
        let Some((route, position)) =
            self.regions.try_begin_unlogged(place, &range, route, logged, append)
        else {
            return Ok(None);
        };
        self.log.commit(position).await;

        let transfer = self.direct_transfers.acquire().await;
        let (volume, data) = (Arc::clone(self), data.clone());
        let written =
            blocking(move || volume.sectors.write_unlogged(offset, &data, &sums, route)).await;
        drop(transfer);
        self.regions.note_landing(&range);

        let landed = Record::Landed { offset };
        let outcome = match written {
            Ok(()) => {
                Ok(Some(self.log.append(self.log.reserve(Lane::Urgent, &landed).await, &landed)))
            }
            Err(error) if error.is_lack_of_space() => Err(error),
            Err(error) => {
                tracing::error!(%error, offset, "the store's own disk has failed a write; keeping it in the log");
                Ok(None)
            }
        };
        self.regions.end_unlogged(place, &range);
        outcome
    }

    /// The host gets the space back at the next checkpoint.
    async fn discard(&self, offset: u64, length: u32) -> u64 {
        let (range, record) =
            (offset..offset + u64::from(length), Record::Discard { offset, length });
        self.regions.begin_discard(&range);
        let room = self.log.reserve(Lane::Bulk, &record).await;
        let position = self.append(room, &record, offset, Content::Zeros(length.into()));
        self.regions.end_discard(&range);
        position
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
