//! The sparse files, and where in them each byte of the disk lives.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, IoSliceMut};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::{iter, thread};

use parking_lot::Mutex;
use rustix::fs::{Advice, FallocateFlags, OFlags, fadvise, fallocate};
use rustix::io::{ReadWriteFlags, preadv2};

use super::manifest::Manifest;
use crate::error::{AtPath, StoreError};
use crate::host;
use glockworks_disk::extents::split;

pub const STRIPE_BYTES: u64 = 1 << 20;
/// The unit in which short writes take space on the host.
const GRANULE_BYTES: u64 = 64 << 10;
const HURRIED_SYNCS: usize = 4;

/// Where a stripe, or a part of one, starts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Place {
    pub file: usize,
    pub offset: u64,
}

/// How a write that is not logged gets to the host's disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Route {
    /// It leaves a copy in the page cache.
    ThroughCache,
    Direct,
}

pub struct Stripes {
    files: Vec<Backing>,
}

struct Backing {
    cached: File,
    /// Cached too, but writes through it are durable on return. One at a time: Linux reports a
    /// failed writeback only once for each open file, and might tell the wrong writer.
    through: Mutex<File>,
    direct: File,
    /// `None` if nothing has changed since the last sync. Otherwise, the granules written since.
    dirty: Mutex<Option<BTreeSet<u64>>>,
}

impl Backing {
    /// Left to itself, ext4 sets aside 8 MiB around every block that it allocates in a large file.
    /// Scattered writes then tie up all the host's free space, and allocation slows to a crawl.
    fn allocate_exactly(&self, offset: u64, length: u64) {
        // If this is unsupported or there is no room, the write itself will find out what matters.
        let _ = fallocate(&self.cached, FallocateFlags::KEEP_SIZE, offset, length);
    }

    fn sync(&self, is_frugal: impl Fn() -> bool) -> io::Result<()> {
        let Some(granules) = self.dirty.lock().take() else { return Ok(()) };
        let granules = if is_frugal() { BTreeSet::new() } else { granules };
        for run in Vec::from_iter(granules).chunk_by(|one, next| one + 1 == *next) {
            self.allocate_exactly(run[0] * GRANULE_BYTES, run.len() as u64 * GRANULE_BYTES);
        }
        self.cached.sync_data()
    }
}

impl Stripes {
    pub fn create(directory: &Path, manifest: &Manifest) -> Result<(), StoreError> {
        for path in paths(directory, manifest) {
            let file = File::create_new(&path).at(&path)?;
            file.set_len(file_bytes(manifest)).and_then(|()| file.sync_all()).at(&path)?;
        }
        Ok(())
    }

    pub fn open(directory: &Path, manifest: &Manifest) -> Result<Self, StoreError> {
        let open = |path: PathBuf| {
            let cached = host::open(&path, OFlags::empty()).at(&path)?;
            // A crash while the disk was growing may have left it longer.
            if cached.metadata().at(&path)?.len() < file_bytes(manifest) {
                return Err(StoreError::Damaged(path));
            }
            // Clients do their own reading ahead, and a file's next stripe is not the disk's.
            fadvise(&cached, 0, None, Advice::Random).map_err(io::Error::from).at(&path)?;
            let through = Mutex::new(host::open(&path, OFlags::DSYNC).at(&path)?);
            let direct = host::open_direct(&path).at(&path)?;
            // A store that was killed may have left dirty pages.
            Ok(Backing { cached, through, direct, dirty: Mutex::new(Some(BTreeSet::new())) })
        };
        let files = paths(directory, manifest).map(open).collect::<Result<_, _>>()?;
        Ok(Self { files })
    }

    pub fn stored_bytes(&self) -> u64 {
        self.files.iter().flat_map(|it| it.cached.metadata()).map(|it| it.blocks() * 512).sum()
    }

    /// Does nothing on a host that cannot allocate ahead.
    pub fn allocate(&self, offset: u64, length: usize) -> io::Result<()> {
        self.parts(offset, length).try_for_each(|(place, range)| {
            let file = &self.files[place.file].cached;
            match fallocate(file, FallocateFlags::KEEP_SIZE, place.offset, range.len() as u64) {
                Ok(()) | Err(rustix::io::Errno::OPNOTSUPP) => Ok(()),
                Err(error) => Err(error.into()),
            }
        })
    }

    pub fn grow(&self, manifest: &Manifest) -> io::Result<()> {
        for Backing { direct, .. } in &self.files {
            // Not through `cached`, whose sync must be the first to hear of a failed writeback.
            direct.set_len(file_bytes(manifest))?;
            direct.sync_all()?;
        }
        Ok(())
    }

    /// Each row of stripes starts in a different file. Otherwise things that lie a power of two
    /// apart, such as journals and allocation groups, would all share one.
    pub fn place(&self, offset: u64) -> Place {
        let count = self.files.len() as u64;
        let (stripe, row) = (offset / STRIPE_BYTES, offset / STRIPE_BYTES / count);
        let rotation = row.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 40;
        let file = ((stripe + rotation) % count) as usize;
        Place { file, offset: row * STRIPE_BYTES + offset % STRIPE_BYTES }
    }

    /// Each part of a transfer: its place, and its range within the buffer.
    pub fn parts(&self, offset: u64, length: usize) -> impl Iterator<Item = (Place, Range<usize>)> {
        split(offset..offset + length as u64, STRIPE_BYTES).map(move |part| {
            (self.place(part.start), (part.start - offset) as usize..(part.end - offset) as usize)
        })
    }

    /// Fails, rather than waiting, unless all of it is in the page cache.
    pub fn try_read(&self, offset: u64, buffer: &mut [u8]) -> bool {
        self.parts(offset, buffer.len()).all(|(place, range)| {
            let slices = &mut [IoSliceMut::new(&mut buffer[range.clone()])];
            let file = &self.files[place.file].cached;
            preadv2(file, slices, place.offset, ReadWriteFlags::NOWAIT) == Ok(range.len())
        })
    }

    pub fn read(&self, offset: u64, buffer: &mut [u8], direct: bool) -> io::Result<()> {
        self.parts(offset, buffer.len()).try_for_each(|(place, range)| {
            let backing = &self.files[place.file];
            let file = if direct { &backing.direct } else { &backing.cached };
            file.read_exact_at(&mut buffer[range], place.offset)
        })
    }

    pub fn write_cached(&self, place: Place, data: &[u8]) -> io::Result<()> {
        let backing = &self.files[place.file];
        let result = backing.cached.write_all_at(data, place.offset);
        let granules = place.offset / GRANULE_BYTES
            ..(place.offset + data.len() as u64).div_ceil(GRANULE_BYTES);
        backing.dirty.lock().get_or_insert_default().extend(granules);
        result
    }

    /// Durable on return.
    pub fn write_unlogged(&self, place: Place, data: &[u8], route: Route) -> io::Result<()> {
        let backing = &self.files[place.file];
        backing.allocate_exactly(place.offset, data.len() as u64);
        match route {
            Route::ThroughCache => backing.through.lock().write_all_at(data, place.offset),
            Route::Direct => backing.direct.write_all_at(data, place.offset),
        }
    }

    pub fn punch(&self, range: Range<u64>) -> io::Result<()> {
        // One file's share of any range of the disk is contiguous.
        let mut holes: Vec<Option<Range<u64>>> = vec![None; self.files.len()];
        for part in split(range, STRIPE_BYTES) {
            let Place { file, offset } = self.place(part.start);
            holes[file].get_or_insert(offset..offset).end = offset + (part.end - part.start);
        }
        for (backing, hole) in self.files.iter().zip(holes) {
            let Some(hole) = hole else { continue };
            let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
            fallocate(&backing.cached, flags, hole.start, hole.end - hole.start)?;
            let freed = hole.start.div_ceil(GRANULE_BYTES)..hole.end / GRANULE_BYTES;
            backing.dirty.lock().get_or_insert_default().retain(|granule| !freed.contains(granule));
        }
        Ok(())
    }

    /// One file at a time, so that the log's writes never queue behind much; or several, in a `hurry`.
    /// Short writes take no more space than they need if `is_frugal`. That is asked for each file,
    /// since nodes may be filling the host meanwhile.
    pub fn sync(&self, hurry: bool, is_frugal: impl Fn() -> bool + Sync) -> io::Result<()> {
        let unsynced = Mutex::new(self.files.iter());
        let work =
            || iter::from_fn(|| unsynced.lock().next()).try_for_each(|it| it.sync(&is_frugal));
        thread::scope(|scope| {
            // A thread that cannot be started just leaves more for the others.
            let others: Vec<_> = (1..if hurry { HURRIED_SYNCS } else { 1 })
                .filter_map(|_| thread::Builder::new().spawn_scoped(scope, work).ok())
                .collect();
            work()?;
            others.into_iter().try_for_each(|other| other.join().expect("syncing does not panic"))
        })
    }
}

fn paths(directory: &Path, manifest: &Manifest) -> impl Iterator<Item = PathBuf> {
    (0..manifest.file_count).map(move |index| directory.join(format!("stripes-{index:03}")))
}

fn file_bytes(manifest: &Manifest) -> u64 {
    manifest.size_bytes.div_ceil(STRIPE_BYTES * manifest.file_count) * STRIPE_BYTES
}
