//! The [stripes](super::stripes) and their [sums](super::sums), changed together and checked against
//! each other. Nothing is written here that the log does not already vouch for.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};
use std::{iter, thread};

use glockworks_disk::extents::{Content, Extent, ExtentMap, split};
use glockworks_disk::nbd::SECTOR_BYTES;
use parking_lot::{Mutex, RwLock};
use rustc_hash::{FxHashMap, FxHashSet};

use super::manifest::Manifest;
use super::pending::Pending;
use super::stripes::{Route, STRIPE_BYTES, Stripes};
use super::sums::{self, SUM_BYTES, Sums};
use crate::buffer::{ALIGNMENT, Buffer};
use crate::error::{StoreError, crash};
use crate::host::BadBlock;
use crate::reserve::{FULL_HOST_PAUSE, MayBeLackOfSpace, Need, Reserve};

/// The unit in which short writes take space on the host.
const GRANULE_BYTES: u64 = 64 << 10;
/// Enough for the journals of a thousand nodes. To forget one costs only a system call.
const MOST_REMEMBERED_GRANULES: usize = 1 << 20;
const HURRIED_THREADS: usize = 4;
/// For how long a block of the host must have held checkpoints up before it is taken for bad, and
/// not for the victim of an outage.
const BAD_BLOCK_PATIENCE: Duration = Duration::from_secs(if cfg!(test) { 1 } else { 10 });
/// A reader narrows a failure down with dozens of reads, and may try again for ever.
const QUIET_TIME: Duration = Duration::from_secs(10);
const MOST_LINES_PER_QUIET_TIME: usize = 100;

/// Which of the host's caches a read may use.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Source {
    Cache,
    /// Only that of the sums. The read is aligned.
    Stream,
    Medium,
}

pub struct Sectors {
    stripes: Stripes,
    sums: Sums,
    reserve: Arc<Reserve>,
    /// By stripe file. Shared by whoever has changed data and not yet its sums, so that whoever has
    /// it alone sees the two in step.
    steadiness: Vec<RwLock<()>>,
    /// The part of a folder from before checksums that has none yet. Only its start moves.
    unsummed: (AtomicU64, u64),
    allocated: Mutex<Allocated>,
    /// When the host began to fail every checkpoint, other than for want of space.
    failing_since: Mutex<Option<Instant>>,
    /// When each stripe of the row that is being given sums first failed to be read, by its offset.
    unreadable_since: Mutex<FxHashMap<u64, Instant>>,
    mismatches: AtomicU64,
    /// The sectors that have been logged as rotten, and since when.
    reported: Mutex<(Instant, Vec<Range<u64>>)>,
}

/// Some of what is known to have space on the host, by number.
#[derive(Default)]
struct Allocated {
    granules: FxHashSet<u64>,
    pages_of_sums: FxHashSet<u64>,
}

fn numbers(range: &Range<u64>, unit: u64) -> Range<u64> {
    range.start / unit..range.end.div_ceil(unit)
}

impl Sectors {
    pub fn open(
        directory: &Path,
        manifest: &Manifest,
        reserve: Arc<Reserve>,
    ) -> Result<Self, StoreError> {
        Ok(Self {
            stripes: Stripes::open(directory, manifest)?,
            sums: Sums::open(directory, manifest)?,
            reserve,
            steadiness: (0..manifest.file_count).map(|_| RwLock::new(())).collect(),
            unsummed: (manifest.unsummed.start.into(), manifest.unsummed.end),
            allocated: Mutex::default(),
            failing_since: Mutex::new(None),
            unreadable_since: Mutex::default(),
            mismatches: AtomicU64::new(0),
            reported: Mutex::new((Instant::now(), Vec::new())),
        })
    }

    pub fn grow(&self, manifest: &Manifest) -> io::Result<()> {
        self.stripes.grow(manifest)?;
        self.sums.grow(manifest)
    }

    pub fn stripes(&self) -> &Stripes {
        &self.stripes
    }

    pub fn sums(&self) -> &Sums {
        &self.sums
    }

    pub fn mismatches(&self) -> u64 {
        self.mismatches.load(SeqCst)
    }

    pub fn unsummed(&self) -> Range<u64> {
        self.unsummed.0.load(SeqCst)..self.unsummed.1
    }

    /// Without them, nothing shows that a read has raced a change.
    fn has_sums(&self, offset: u64, length: usize) -> bool {
        let unsummed = self.unsummed();
        unsummed.start.max(offset) >= unsummed.end.min(offset + length as u64)
    }

    pub fn bad_block(&self) -> BadBlock {
        let is_lasting =
            self.failing_since.lock().is_some_and(|since| since.elapsed() >= BAD_BLOCK_PATIENCE);
        if is_lasting { BadBlock::Replace } else { BadBlock::Fail }
    }

    /// Takes note of how a whole checkpoint, or a whole replay, has ended.
    pub fn note_attempt(&self, failure: Option<&impl MayBeLackOfSpace>) {
        let mut since = self.failing_since.lock();
        let is_failing = failure.is_some_and(|error| !error.is_lack_of_space());
        *since = is_failing.then(|| since.unwrap_or_else(Instant::now));
    }

    fn steadiness(&self, offset: u64) -> &RwLock<()> {
        &self.steadiness[self.stripes.place(offset).file]
    }

    /// Fails, rather than waiting, unless all of it is in memory and sound.
    pub fn try_read(&self, pending: &Pending, offset: u64, buffer: &mut [u8]) -> bool {
        parts(offset, buffer).all(|(offset, part)| {
            let fetch = |data: &mut [u8], sums: &mut [u8]| {
                // Both are tried, since a miss sets the kernel reading.
                let is_cached =
                    self.sums.try_read(offset, sums) & self.stripes.try_read(offset, data);
                if is_cached { Ok(()) } else { Err(io::ErrorKind::WouldBlock.into()) }
            };
            self.has_sums(offset, part.len())
                && self
                    .read_part(pending, offset, part, fetch)
                    .is_ok_and(|rotten| rotten.is_empty())
        })
    }

    /// Returns the offsets of the rotten sectors, whose bytes are left as they were found.
    pub fn read(
        &self,
        pending: &Pending,
        offset: u64,
        buffer: &mut [u8],
        source: Source,
    ) -> io::Result<Vec<u64>> {
        let mut rotten = Vec::new();
        for (offset, part) in parts(offset, buffer) {
            let fetch = |data: &mut [u8], sums: &mut [u8]| {
                if source == Source::Medium {
                    self.stripes.read_medium(offset, data)?;
                    return self.sums.read_medium(offset, sums);
                }
                self.stripes.read(offset, data, source == Source::Stream)?;
                self.sums.read(offset, sums)
            };
            if !self.has_sums(offset, part.len())
                || !self.read_part(pending, offset, part, fetch)?.is_empty()
            {
                // It may only have raced a change.
                let steady = self.steadiness(offset).write();
                let found = self.read_part(pending, offset, part, fetch)?;
                drop(steady);
                self.report(&found);
                rotten.extend(found);
            }
        }
        Ok(rotten)
    }

    /// Within one stripe. Returns the offsets of the sectors that do not match their sums.
    fn read_part(
        &self,
        pending: &Pending,
        offset: u64,
        data: &mut [u8],
        fetch: impl Fn(&mut [u8], &mut [u8]) -> io::Result<()>,
    ) -> io::Result<Vec<u64>> {
        // Both come first. By the time that the files have been read, either may have moved on.
        let (newer, unsummed) =
            (pending.within(offset..offset + data.len() as u64), self.unsummed());
        let mut rotten = Vec::new();
        if newer.iter().map(|it| it.content.length()).sum::<u64>() < data.len() as u64 {
            let mut sums = vec![0; sums::bytes_for(data.len())];
            fetch(data, &mut sums)?;
            let sectors = (offset..).step_by(SECTOR_BYTES).zip(data.chunks(SECTOR_BYTES));
            for ((at, sector), sum) in sectors.zip(sums.chunks(SUM_BYTES)) {
                if self.sums.of_sector(at, sector) != sum
                    && !unsummed.contains(&at)
                    && !newer.iter().any(|extent| extent.range().contains(&at))
                {
                    rotten.push(at);
                }
            }
        }
        newer.iter().for_each(|extent| extent.copy_into(offset, data));
        Ok(rotten)
    }

    /// The sectors are in one stripe.
    fn report(&self, rotten: &[u64]) {
        self.mismatches.fetch_add(rotten.len() as u64, SeqCst);
        let mut reported = self.reported.lock();
        if reported.0.elapsed() > QUIET_TIME {
            *reported = (Instant::now(), Vec::new());
        }
        for run in rotten.chunk_by(|one, next| one + SECTOR_BYTES as u64 == *next) {
            let (offset, bytes) = (run[0], (run.len() * SECTOR_BYTES) as u64);
            let is_known = |it: &Range<u64>| it.start <= offset && offset + bytes <= it.end;
            if reported.1.len() < MOST_LINES_PER_QUIET_TIME && !reported.1.iter().any(is_known) {
                reported.1.push(offset..offset + bytes);
                let ((file, at), (sums, sums_at)) =
                    (self.stripes.locate(offset), self.sums.locate(offset));
                tracing::error!(
                    offset, bytes, file = %file.display(), at, sums = %sums.display(), sums_at,
                    "sectors do not match their checksums; check the store's own disk"
                );
            }
        }
    }

    pub fn is_known_to_have_room(&self, range: &Range<u64>) -> bool {
        let allocated = self.allocated.lock();
        numbers(range, GRANULE_BYTES).all(|granule| allocated.granules.contains(&granule))
    }

    /// Takes the host's space for a write, so that a full host refuses it while it can still be
    /// refused. It takes no more than it needs once the host is nearly full.
    pub fn make_room(&self, range: Range<u64>) -> io::Result<()> {
        self.reserve.cover(Need::of_write(range.end - range.start), || {
            let granules = (!self.reserve.is_nearly_needed())
                .then(|| self.with_neighbours(numbers(&range, GRANULE_BYTES)));
            let taken = granules
                .as_ref()
                .map_or(range.clone(), |it| it.start * GRANULE_BYTES..it.end * GRANULE_BYTES);
            for page in numbers(&taken, sums::BYTES_PER_PAGE) {
                if !self.allocated.lock().pages_of_sums.contains(&page) {
                    self.sums.allocate_page(page * sums::BYTES_PER_PAGE)?;
                    remember(&mut self.allocated.lock().pages_of_sums, page..page + 1);
                }
            }
            self.stripes.allocate(taken)?;
            remember(&mut self.allocated.lock().granules, granules.unwrap_or_default());
            Ok(())
        })
    }

    /// A commit waits for each allocation, so this takes what will be written soon as well.
    ///
    /// A node fills its space in order, so a run takes the rest of its stripe at once, but never over
    /// half as much again as it has. A frame is filled in no order, so a stripe is taken whole once
    /// over a quarter of it is needed, in more than one run.
    fn with_neighbours(&self, granules: Range<u64>) -> Range<u64> {
        const PER_STRIPE: u64 = STRIPE_BYTES / GRANULE_BYTES;
        let allocated = self.allocated.lock();
        let has = |granule: &u64| allocated.granules.contains(granule);
        let stripe_end = granules.end.next_multiple_of(PER_STRIPE);
        let stripe = stripe_end - PER_STRIPE..stripe_end;
        let needed = Vec::from_iter(stripe.clone().filter(|it| has(it) || granules.contains(it)));
        let has_gaps = needed.windows(2).any(|pair| pair[0] + 1 < pair[1]);
        if has_gaps && needed.len() as u64 > PER_STRIPE / 4 {
            return granules.start.min(stripe.start)..stripe_end;
        }
        let behind =
            (0..granules.start).rev().take(2 * PER_STRIPE as usize).take_while(has).count();
        granules.start..(granules.end + behind as u64 / 2).min(stripe_end)
    }

    /// Within one stripe, and with `sums` already durable in the log. The data is durable on return.
    pub fn write_unlogged(
        &self,
        offset: u64,
        data: &[u8],
        sums: &[u8],
        route: Route,
    ) -> io::Result<()> {
        let _changing = self.steadiness(offset).read();
        let write = || self.stripes.write_unlogged(self.stripes.place(offset), data, route);
        let written = self.reserve.cover(Need::of_write(data.len() as u64), write);
        let outcome = written.and_then(|()| self.write_sums(offset, sums));
        while outcome.is_err()
            && let Err(error) = self.settle(offset, sums)
        {
            tracing::error!(%error, "cannot tell how much of a failed write has landed");
            if !error.is_lack_of_space() {
                break;
            }
            // Only a host that copies on write has no room for sums that it has allocated.
            thread::sleep(FULL_HOST_PAUSE);
        }
        outcome
    }

    pub fn write_sums(&self, offset: u64, sums: &[u8]) -> io::Result<()> {
        self.reserve.cover(Need::Vital, || self.sums.write(offset, sums, self.bad_block()))
    }

    /// After a long write that may have landed in part: gives their `intended` sums to the sectors
    /// that have them. The others keep theirs, so one that is neither old nor new still shows.
    pub fn settle(&self, offset: u64, intended: &[u8]) -> io::Result<()> {
        let mut data = Buffer::new(intended.len() / SUM_BYTES * SECTOR_BYTES);
        let mut sums = vec![0; intended.len()];
        // A new sum must not reach the host's disk before its data, since the old one is then gone.
        self.stripes.sync_aside(offset)?;
        self.stripes.read(offset, &mut data, false)?;
        self.sums.read(offset, &mut sums)?;
        let found = self.sums.of(offset, &data);
        let pairs = found.chunks(SUM_BYTES).zip(intended.chunks(SUM_BYTES));
        for (sum, (found, intended)) in sums.chunks_mut(SUM_BYTES).zip(pairs) {
            if found == intended {
                sum.copy_from_slice(found);
            }
        }
        self.write_sums(offset, &sums)
    }

    /// Puts changes that are durable in the log into the files, and syncs those. One file at a time,
    /// so that the log's writes never queue behind much; or several, in a `hurry`. After an error it
    /// can be done again. An extent that `is_spoilt` gets sums that it does not match.
    pub fn apply(
        &self,
        changes: &ExtentMap,
        hurry: bool,
        is_spoilt: impl Fn(&Extent) -> bool + Sync,
    ) -> io::Result<()> {
        let (mut holes, mut writes) =
            (Vec::<Range<u64>>::new(), vec![Vec::new(); self.steadiness.len()]);
        for extent in changes.iter() {
            match (&extent.content, holes.last_mut()) {
                (Content::Data(_), _) => {
                    writes[self.stripes.place(extent.offset).file].push(extent)
                }
                (_, Some(last)) if last.end == extent.offset => last.end = extent.range().end,
                _ => holes.push(extent.range()),
            }
        }
        // First, because they make room.
        self.punch(&holes)?;
        let undone = Mutex::new(writes.iter().enumerate());
        let work = || {
            iter::from_fn(|| undone.lock().next()).try_for_each(|(file, writes)| {
                let is_one_run = |one: &&Extent, next: &&Extent| {
                    one.range().end == next.offset
                        && !next.offset.is_multiple_of(STRIPE_BYTES)
                        && is_spoilt(one) == is_spoilt(next)
                };
                writes
                    .chunk_by(is_one_run)
                    .try_for_each(|run| self.write(run, is_spoilt(run[0])))?;
                self.stripes.sync(file).unwrap_or_else(|error| crash("syncing its files", &error));
                io::Result::Ok(())
            })
        };
        thread::scope(|scope| {
            // A thread that cannot be started just leaves more for the others.
            let others: Vec<_> = (1..if hurry { HURRIED_THREADS } else { 1 })
                .filter_map(|_| thread::Builder::new().spawn_scoped(scope, work).ok())
                .collect();
            work()?;
            others.into_iter().try_for_each(|other| other.join().expect("syncing does not panic"))
        })?;
        self.sync_sums();
        Ok(())
    }

    pub fn sync_sums(&self) {
        self.sums.sync().unwrap_or_else(|error| crash("syncing its checksums", &error));
    }

    /// The extents follow each other, within one stripe.
    fn write(&self, run: &[&Extent], is_spoilt: bool) -> io::Result<()> {
        let offset = run[0].offset;
        let joined;
        let data = if let [Extent { content: Content::Data(data), .. }] = run {
            &data[..]
        } else {
            let mut buffer = Buffer::new((run[run.len() - 1].range().end - offset) as usize);
            run.iter().for_each(|extent| extent.copy_into(offset, &mut buffer));
            joined = buffer;
            &joined[..]
        };
        let mut sums = self.sums.of(offset, data);
        if is_spoilt {
            sums.iter_mut().for_each(|byte| *byte = !*byte);
        }
        let (place, _changing) = (self.stripes.place(offset), self.steadiness(offset).read());
        self.reserve
            .cover(Need::Vital, || self.stripes.write_cached(place, data, self.bad_block()))?;
        self.write_sums(offset, &sums)
    }

    fn punch(&self, holes: &[Range<u64>]) -> io::Result<()> {
        for hole in holes {
            let stripes = split(hole.clone(), STRIPE_BYTES).take(2 * self.steadiness.len());
            let files = BTreeSet::from_iter(stripes.map(|it| self.stripes.place(it.start).file));
            let _changing = Vec::from_iter(files.into_iter().map(|it| self.steadiness[it].read()));
            // A hole in the middle of one of the host's extents takes room for a second.
            self.reserve
                .cover(Need::Vital, || self.stripes.punch(hole.clone(), self.bad_block()))?;
            self.reserve.cover(Need::Vital, || self.sums.punch(hole.clone(), self.bad_block()))?;
            let mut allocated = self.allocated.lock();
            forget(&mut allocated.granules, numbers(hole, GRANULE_BYTES));
            forget(&mut allocated.pages_of_sums, numbers(hole, sums::BYTES_PER_PAGE));
        }
        Ok(())
    }

    /// Gives sums to the next row of stripes that has data and no sums. Whatever that holds is taken
    /// to be right, since nothing can say otherwise. They are not synced.
    pub fn sum_next_row(&self) -> io::Result<()> {
        let unsummed = self.unsummed();
        let row =
            self.stripes.next_row_with_data(unsummed.start)?.unwrap_or(unsummed.end..unsummed.end);
        let row = row.start.min(unsummed.end)..row.end.min(unsummed.end);
        for stripe in split(row.clone(), STRIPE_BYTES) {
            let mut data = Buffer::new((stripe.end - stripe.start) as usize);
            let _steady = self.steadiness(stripe.start).write();
            let direct = data.len().is_multiple_of(ALIGNMENT);
            if let Err(error) = self.stripes.read(stripe.start, &mut data, direct) {
                // What gets no sums counts as rotten for good, so an outage must be sat out.
                if self.unreadable_for(stripe.start) < BAD_BLOCK_PATIENCE {
                    return Err(error);
                }
                for (offset, block) in
                    (stripe.start..).step_by(ALIGNMENT).zip(data.chunks_mut(ALIGNMENT))
                {
                    if let Err(error) = self.stripes.read(offset, block, false) {
                        tracing::error!(offset, %error, "a block cannot be read, and gets no checksums");
                        block.fill(0);
                    }
                }
            }
            let sums = self.sums.of(stripe.start, &data);
            for (offset, page) in
                (stripe.start..).step_by(sums::BYTES_PER_PAGE as usize).zip(sums.chunks(ALIGNMENT))
            {
                if page.iter().any(|byte| *byte != 0) {
                    // Not from the reserve, since this can wait.
                    self.sums.allocate_page(offset)?;
                    self.sums.write(offset, page, BadBlock::Fail)?;
                }
            }
        }
        self.unsummed.0.store(row.end, SeqCst);
        self.unreadable_since.lock().clear();
        Ok(())
    }

    fn unreadable_for(&self, stripe: u64) -> Duration {
        self.unreadable_since.lock().entry(stripe).or_insert_with(Instant::now).elapsed()
    }
}

/// Cuts a buffer for the disk's `offset` into its stripes.
fn parts(offset: u64, mut buffer: &mut [u8]) -> impl Iterator<Item = (u64, &mut [u8])> {
    split(offset..offset + buffer.len() as u64, STRIPE_BYTES).map(move |part| {
        let bytes = buffer.split_off_mut(..(part.end - part.start) as usize);
        (part.start, bytes.expect("the parts add up to the buffer"))
    })
}

fn remember(set: &mut FxHashSet<u64>, numbers: Range<u64>) {
    if set.len() >= MOST_REMEMBERED_GRANULES {
        set.clear();
    }
    set.extend(numbers);
}

fn forget(set: &mut FxHashSet<u64>, numbers: Range<u64>) {
    if numbers.end - numbers.start > set.len() as u64 {
        set.retain(|number| !numbers.contains(number));
    } else {
        numbers.for_each(|number| _ = set.remove(&number));
    }
}
