//! A checksum for each sector of the disk, in sparse files of their own.
//!
//! A sector is what a disk writes atomically, so no write shares a sum with its neighbour, and a
//! power cut tears nothing that a sum covers. The sums lie in the order of the disk, and not of the
//! stripes, so that one file's mishap cannot take data and its sums together.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use glockworks_disk::extents::split;
use glockworks_disk::nbd::SECTOR_BYTES;
use parking_lot::Mutex;

use super::manifest::Manifest;
use crate::buffer::ALIGNMENT;
use crate::error::{AtPath, StoreError};
use crate::host::{self, BadBlock, checksum};

pub const SUM_BYTES: usize = 4;
const BYTES_PER_SUM_BYTE: u64 = (SECTOR_BYTES / SUM_BYTES) as u64;
/// How much of the disk one of the host's blocks has the sums of.
pub const BYTES_PER_PAGE: u64 = ALIGNMENT as u64 * BYTES_PER_SUM_BYTE;
/// Which makes a file 8 TiB long, half of ext4's limit.
pub const BYTES_PER_FILE: u64 = 1 << 50;

pub struct Sums {
    salt: u64,
    files: Vec<Backing>,
    /// So that a sync does not return while another, which took its work, is under way.
    syncing: Mutex<()>,
}

struct Backing {
    path: PathBuf,
    file: File,
    direct: File,
    is_dirty: AtomicBool,
}

pub fn bytes_for(data_bytes: usize) -> usize {
    data_bytes / SECTOR_BYTES * SUM_BYTES
}

impl Sums {
    /// The manifest must not count on them yet, since any that exist are emptied.
    pub fn create(directory: &Path, manifest: &Manifest) -> Result<(), StoreError> {
        for (path, length) in shapes(directory, manifest) {
            let file = File::create(&path).at(&path)?;
            file.set_len(length).and_then(|()| file.sync_all()).at(&path)?;
        }
        host::sync_directory(directory)
    }

    pub fn open(directory: &Path, manifest: &Manifest) -> Result<Self, StoreError> {
        let open = |(path, length): (PathBuf, u64)| {
            let file = host::open_sparse(&path, length)?;
            let direct = host::open_direct(&path).at(&path)?;
            Ok(Backing { path, file, direct, is_dirty: AtomicBool::new(true) })
        };
        let files = shapes(directory, manifest).map(open).collect::<Result<_, StoreError>>()?;
        Ok(Self { salt: manifest.salt(), files, syncing: Mutex::new(()) })
    }

    pub fn grow(&self, manifest: &Manifest) -> io::Result<()> {
        for (index, backing) in (0..).zip(&self.files) {
            // Opened anew, since the checkpoint's sync must be the first to hear of a failure.
            let file = File::options().write(true).open(&backing.path)?;
            file.set_len(file_bytes(manifest, index))?;
            file.sync_all()?;
        }
        Ok(())
    }

    /// Zero for zeros, so that a hole needs no sums, and never zero for anything else. Otherwise
    /// it depends on the address and the store too, which exposes a sector that is out of place.
    pub fn of_sector(&self, offset: u64, sector: &[u8]) -> [u8; SUM_BYTES] {
        if sector == [0; SECTOR_BYTES] {
            return [0; SUM_BYTES];
        }
        let place = (offset ^ self.salt).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
        (checksum(sector) ^ place as u32).max(1).to_le_bytes()
    }

    pub fn of(&self, offset: u64, data: &[u8]) -> Vec<u8> {
        let sectors = (offset..).step_by(SECTOR_BYTES).zip(data.chunks(SECTOR_BYTES));
        sectors.flat_map(|(offset, sector)| self.of_sector(offset, sector)).collect()
    }

    /// The file that has the sum of the sector at `offset`, and where.
    pub fn locate(&self, offset: u64) -> (&Path, u64) {
        let (backing, at) = self.place(offset);
        (&backing.path, at)
    }

    fn place(&self, offset: u64) -> (&Backing, u64) {
        (
            &self.files[(offset / BYTES_PER_FILE) as usize],
            offset % BYTES_PER_FILE / BYTES_PER_SUM_BYTE,
        )
    }

    /// Fails, rather than waiting, unless they are in the page cache. Like the next three, it keeps
    /// within one stripe.
    pub fn try_read(&self, offset: u64, sums: &mut [u8]) -> bool {
        let (backing, at) = self.place(offset);
        host::try_read(&backing.file, at, sums)
    }

    pub fn read_medium(&self, offset: u64, sums: &mut [u8]) -> io::Result<()> {
        let (Backing { path, direct, .. }, at) = self.place(offset);
        host::read_direct(direct, at, sums).map_err(|error| host::placed(error, path, at))
    }

    pub fn read(&self, offset: u64, sums: &mut [u8]) -> io::Result<()> {
        let (backing, at) = self.place(offset);
        backing.file.read_exact_at(sums, at).map_err(|error| host::placed(error, &backing.path, at))
    }

    pub fn write(&self, offset: u64, sums: &[u8], bad_block: BadBlock) -> io::Result<()> {
        let (backing, at) = self.place(offset);
        let write = || host::write(&backing.file, at, sums);
        let written = bad_block.change(&backing.file, at..at + sums.len() as u64, write);
        backing.is_dirty.store(true, SeqCst);
        written.map_err(|error| host::placed(error, &backing.path, at))
    }

    /// Takes the host's space for the page that has the sum of the sector at `offset`.
    pub fn allocate_page(&self, offset: u64) -> io::Result<()> {
        let (backing, at) = self.place(offset - offset % BYTES_PER_PAGE);
        host::allocate(&backing.file, at, ALIGNMENT as u64)
    }

    pub fn punch(&self, range: Range<u64>, bad_block: BadBlock) -> io::Result<()> {
        split(range, BYTES_PER_FILE).try_for_each(|part| {
            let (backing, at) = self.place(part.start);
            let length = (part.end - part.start) / BYTES_PER_SUM_BYTE;
            let punched = bad_block
                .change(&backing.file, at..at + length, || host::punch(&backing.file, at, length));
            backing.is_dirty.store(true, SeqCst);
            punched.map_err(|error| host::placed(error, &backing.path, at))
        })
    }

    pub fn sync(&self) -> io::Result<()> {
        let _syncing = self.syncing.lock();
        let mut dirty = self.files.iter().filter(|it| it.is_dirty.swap(false, SeqCst));
        dirty.try_for_each(|it| host::sync(&it.file))
    }
}

/// There are enough from the start for the most that the disk can grow to.
fn shapes(directory: &Path, manifest: &Manifest) -> impl Iterator<Item = (PathBuf, u64)> {
    (0..manifest.summable_bytes() / BYTES_PER_FILE)
        .map(move |index| (directory.join(format!("sums-{index:03}")), file_bytes(manifest, index)))
}

fn file_bytes(manifest: &Manifest, index: u64) -> u64 {
    let covered = manifest.size_bytes.saturating_sub(index * BYTES_PER_FILE).min(BYTES_PER_FILE);
    covered / BYTES_PER_SUM_BYTE
}
