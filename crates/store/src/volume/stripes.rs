//! The sparse files, and where in them each byte of the disk lives.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use glockworks_disk::extents::split;
use parking_lot::Mutex;
use rustix::fs::{OFlags, SeekFrom, seek};
use rustix::io::Errno;

use super::manifest::Manifest;
use crate::error::{AtPath, StoreError};
use crate::host::{self, BadBlock};

pub const STRIPE_BYTES: u64 = 1 << 20;
pub const STRIPES_PREFIX: &str = "stripes-";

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
    path: PathBuf,
    cached: File,
    /// Cached too, but writes through it are durable on return. One at a time: Linux reports a
    /// failed writeback only once for each open file, and might tell the wrong writer.
    through: Mutex<File>,
    direct: File,
    is_dirty: AtomicBool,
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
            let cached = host::open_sparse(&path, file_bytes(manifest))?;
            let through = Mutex::new(host::open(&path, OFlags::DSYNC).at(&path)?);
            let direct = host::open_direct(&path).at(&path)?;
            // A store that was killed may have left dirty pages.
            Ok(Backing { path, cached, through, direct, is_dirty: AtomicBool::new(true) })
        };
        let files = paths(directory, manifest).map(open).collect::<Result<_, StoreError>>()?;
        Ok(Self { files })
    }

    pub fn stored_bytes(&self) -> u64 {
        self.files.iter().flat_map(|it| it.cached.metadata()).map(|it| it.blocks() * 512).sum()
    }

    /// Left to itself, ext4 sets aside 8 MiB around every block that it allocates in a large file.
    /// Scattered writes then tie up all the host's free space, and allocation slows to a crawl. So
    /// this comes before every write.
    pub fn allocate(&self, range: Range<u64>) -> io::Result<()> {
        split(range, STRIPE_BYTES).try_for_each(|part| {
            let place = self.place(part.start);
            host::allocate(&self.files[place.file].cached, place.offset, part.end - part.start)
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

    /// The file that has the byte at `offset`, and where.
    pub fn locate(&self, offset: u64) -> (&Path, u64) {
        let place = self.place(offset);
        (&self.files[place.file].path, place.offset)
    }

    fn row_bytes(&self) -> u64 {
        self.files.len() as u64 * STRIPE_BYTES
    }

    /// The first row, from the one that starts at `offset`, that is not all holes.
    pub fn next_row_with_data(&self, offset: u64) -> io::Result<Option<Range<u64>>> {
        let mut rows = Vec::new();
        for backing in &self.files {
            match seek(&backing.cached, SeekFrom::Data(self.place(offset).offset)) {
                Ok(found) => rows.push(found / STRIPE_BYTES),
                Err(Errno::NXIO) => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(rows.into_iter().min().map(|row| row * self.row_bytes()..(row + 1) * self.row_bytes()))
    }

    /// Fails, rather than waiting, unless all of it is in the page cache. Like every read and write,
    /// it keeps within one stripe.
    pub fn try_read(&self, offset: u64, buffer: &mut [u8]) -> bool {
        let place = self.place(offset);
        host::try_read(&self.files[place.file].cached, place.offset, buffer)
    }

    pub fn read(&self, offset: u64, buffer: &mut [u8], direct: bool) -> io::Result<()> {
        let place = self.place(offset);
        let backing = &self.files[place.file];
        let file = if direct { &backing.direct } else { &backing.cached };
        let read = file.read_exact_at(buffer, place.offset);
        read.map_err(|error| host::placed(error, &backing.path, place.offset))
    }

    pub fn read_medium(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let place = self.place(offset);
        let Backing { path, direct, .. } = &self.files[place.file];
        let read = host::read_direct(direct, place.offset, buffer);
        read.map_err(|error| host::placed(error, path, place.offset))
    }

    pub fn write_cached(&self, place: Place, data: &[u8], bad_block: BadBlock) -> io::Result<()> {
        let backing = &self.files[place.file];
        let write = || host::write(&backing.cached, place.offset, data);
        let written = bad_block.change(
            &backing.cached,
            place.offset..place.offset + data.len() as u64,
            write,
        );
        backing.is_dirty.store(true, SeqCst);
        written.map_err(|error| host::placed(error, &backing.path, place.offset))
    }

    /// Durable on return.
    pub fn write_unlogged(&self, place: Place, data: &[u8], route: Route) -> io::Result<()> {
        let backing = &self.files[place.file];
        let written = match route {
            Route::ThroughCache => host::write(&backing.through.lock(), place.offset, data),
            Route::Direct => host::write(&backing.direct, place.offset, data),
        };
        written.map_err(|error| host::placed(error, &backing.path, place.offset))
    }

    pub fn punch(&self, range: Range<u64>, bad_block: BadBlock) -> io::Result<()> {
        // One file's share of any range of the disk is contiguous, and any two rows' worth of it
        // have a stripe of every file. So only the ends need looking at.
        let head_end = range.end.min(range.start + 2 * self.row_bytes());
        let tail_start = head_end.max(range.end.saturating_sub(2 * self.row_bytes()));
        let ends = [range.start..head_end, tail_start..range.end];
        let mut holes: Vec<Option<Range<u64>>> = vec![None; self.files.len()];
        for part in ends.into_iter().flat_map(|end| split(end, STRIPE_BYTES)) {
            let Place { file, offset } = self.place(part.start);
            holes[file].get_or_insert(offset..offset).end = offset + (part.end - part.start);
        }
        for (backing, hole) in self.files.iter().zip(holes) {
            let Some(hole) = hole else { continue };
            let punch = || host::punch(&backing.cached, hole.start, hole.end - hole.start);
            let punched = bad_block.change(&backing.cached, hole.clone(), punch);
            backing.is_dirty.store(true, SeqCst);
            punched.map_err(|error| host::placed(error, &backing.path, hole.start))?;
        }
        Ok(())
    }

    /// For a checkpoint.
    pub fn sync(&self, file: usize) -> io::Result<()> {
        let backing = &self.files[file];
        if backing.is_dirty.swap(false, SeqCst) { host::sync(&backing.cached) } else { Ok(()) }
    }

    /// Syncs the file that has `offset`, and takes no other caller's news of a failed writeback.
    pub fn sync_aside(&self, offset: u64) -> io::Result<()> {
        host::sync(&File::open(self.locate(offset).0)?)
    }
}

fn paths(directory: &Path, manifest: &Manifest) -> impl Iterator<Item = PathBuf> {
    (0..manifest.file_count).map(move |index| directory.join(format!("{STRIPES_PREFIX}{index:03}")))
}

fn file_bytes(manifest: &Manifest) -> u64 {
    manifest.size_bytes.div_ceil(STRIPE_BYTES * manifest.file_count) * STRIPE_BYTES
}
