//! What the store needs from its host's kernel beyond plain reads and writes.

use std::fs::{self, File, OpenOptions};
use std::io::{self, IoSliceMut, Write};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::Once;
use std::thread::{self, JoinHandle};

use glockworks_disk::bad_sectors::DAMAGE;
use rustix::fs::{Advice, FallocateFlags, OFlags, fadvise, fallocate};
use rustix::io::{Errno, ReadWriteFlags, preadv2};
use rustix::process::{self, Resource, Rlimit};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::Semaphore;

use super::buffer::{ALIGNMENT, Buffer};
use super::error::{AtPath, StoreError};
use super::reserve::MayBeLackOfSpace;
#[cfg(test)]
use super::tape::{self, Action};

/// Enough to keep a disk's queue full.
const MOST_WORKERS: usize = 64;
const PUNCH: FallocateFlags = FallocateFlags::PUNCH_HOLE.union(FallocateFlags::KEEP_SIZE);

/// Every commit and every lease waits for the store, so it must get a core at once when they are
/// all busy. Niceness does not achieve that, since one process's weight is spread over its threads.
/// Threads that this one starts inherit its priority.
pub fn spawn_thread(
    name: &str,
    work: impl FnOnce() + Send + 'static,
) -> Result<JoinHandle<()>, StoreError> {
    let prioritised = || {
        if let Err(error) = run_in_real_time() {
            static WARNED: Once = Once::new();
            WARNED.call_once(
                || tracing::warn!(%error, "without CAP_SYS_NICE, a busy host will slow the store"),
            );
        }
        work();
    };
    thread::Builder::new().name(name.to_owned()).spawn(prioritised).map_err(StoreError::Thread)
}

/// The lowest real-time priority. The store never spins, so it takes only what clients ask of it.
#[allow(unsafe_code)]
fn run_in_real_time() -> io::Result<()> {
    let parameters = libc::sched_param { sched_priority: 1 };
    // SAFETY: the call only reads `parameters`, which outlives it. Zero means this thread.
    let status = unsafe { libc::sched_setscheduler(0, libc::SCHED_RR, &parameters) };
    if status == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

/// The usual soft limit of 1,024 is too few for a large farm's connections.
pub fn allow_many_files() {
    let maximum = process::getrlimit(Resource::Nofile).maximum;
    if let Err(error) = process::setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
}

/// Opens for reading and writing. Keeping access times would dirty the inode after every write, but
/// only the file's owner may decline to.
pub fn open(path: &Path, flags: OFlags) -> io::Result<File> {
    let open = |flags: OFlags| {
        OpenOptions::new().read(true).write(true).custom_flags(flags.bits() as i32).open(path)
    };
    open(flags | OFlags::NOATIME).or_else(|error| match error.kind() {
        io::ErrorKind::PermissionDenied => open(flags),
        _ => Err(error),
    })
}

/// Writes through the result are durable on return. They also skip the page cache, if the file
/// system allows that.
pub fn open_direct(path: &Path) -> io::Result<File> {
    open(path, OFlags::DSYNC | OFlags::DIRECT).or_else(|error| match error.kind() {
        io::ErrorKind::InvalidInput => open(path, OFlags::DSYNC),
        _ => Err(error),
    })
}

/// Reads any range of a file from [`open_direct`]. Its dirty pages are first written.
pub fn read_direct(file: &File, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
    let skipped = offset as usize % ALIGNMENT;
    let mut blocks = Buffer::new((skipped + buffer.len()).next_multiple_of(ALIGNMENT));
    // The file may end within the last block. Otherwise a short read has met a fault.
    if file.read_at(&mut blocks, offset - skipped as u64)? < skipped + buffer.len() {
        return Err(Errno::IO.into());
    }
    buffer.copy_from_slice(&blocks[skipped..][..buffer.len()]);
    Ok(())
}

/// Opens a file that is read at random, and refuses one that has been cut short. A crash while the
/// disk was growing may have left it longer. The host must be able to punch holes: a discard is
/// confirmed before that is tried, so each checkpoint, and each start, would fail at it for good.
pub fn open_sparse(path: &Path, length: u64) -> Result<File, StoreError> {
    let file = open(path, OFlags::empty()).at(path)?;
    let end = file.metadata().at(path)?.len();
    if end < length {
        return Err(StoreError::Damaged(path.to_owned()));
    }
    if fallocate(&file, PUNCH, end, 1) == Err(Errno::OPNOTSUPP) {
        let reason = "its file system cannot punch holes; move the folder to ext4 or XFS";
        return Err(io::Error::new(io::ErrorKind::Unsupported, reason)).at(path);
    }
    // Clients do their own reading ahead, and a file's next stripe is not the disk's.
    fadvise(&file, 0, None, Advice::Random).map_err(io::Error::from).at(path)?;
    Ok(file)
}

/// Fails, rather than waiting, unless all of it is in the page cache.
pub fn try_read(file: &File, offset: u64, buffer: &mut [u8]) -> bool {
    let length = buffer.len();
    preadv2(file, &mut [IoSliceMut::new(buffer)], offset, ReadWriteFlags::NOWAIT) == Ok(length)
}

/// Whether the file's first blocks belong to a snapshot or a copy too. False if the host does not say.
#[allow(unsafe_code)]
pub fn is_shared(file: &File) -> bool {
    /// The kernel's request for a file's extents, with room for one.
    #[repr(C)]
    #[derive(Default)]
    struct Map {
        start: u64,
        length: u64,
        flags: u32,
        found: u32,
        room: u32,
        unused: u32,
        extent_place: [u64; 5],
        extent_flags: u32,
        extent_unused: [u32; 3],
    }
    const FIEMAP: u32 = 0xc020_660b;
    const SHARED: u32 = 0x2000;
    let mut map = Map { length: u64::MAX, room: 1, ..Map::default() };
    // SAFETY: the call writes the header and at most `room` extents, all of which `map` holds.
    let status = unsafe { libc::ioctl(file.as_raw_fd(), FIEMAP as _, &raw mut map) };
    status == 0 && map.found == 1 && map.extent_flags & SHARED != 0
}

/// Does nothing on a host that cannot allocate ahead.
pub fn allocate(file: &File, offset: u64, length: u64) -> io::Result<()> {
    match fallocate(file, FallocateFlags::KEEP_SIZE, offset, length) {
        Ok(()) | Err(Errno::OPNOTSUPP) => Ok(()),
        Err(error) => Err(error.into()),
    }
}

// All that changes the disk's files goes through the next three, where tests of power cuts see it.

pub fn write(file: &File, offset: u64, data: &[u8]) -> io::Result<()> {
    let write = || file.write_all_at(data, offset);
    #[cfg(test)]
    let write = || tape::record(file, || Action::Write { offset, data: data.into() }, write);
    write()
}

pub fn punch(file: &File, offset: u64, length: u64) -> io::Result<()> {
    let punch = || Ok(fallocate(file, PUNCH, offset, length)?);
    #[cfg(test)]
    let punch = || tape::record(file, || Action::Punch { offset, length }, punch);
    punch()
}

pub fn sync(file: &File) -> io::Result<()> {
    let sync = || file.sync_data();
    #[cfg(test)]
    let sync = || tape::record(file, || Action::Sync, sync);
    sync()
}

/// What to do if part of one of the host's blocks cannot be changed, as when it cannot be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BadBlock {
    Fail,
    /// Writes all of the block, which needs no read. The rest of it then matches no checksum.
    Replace,
}

impl BadBlock {
    /// Runs `change`, which is to `range` of the file.
    pub fn change(
        self,
        file: &File,
        range: Range<u64>,
        change: impl Fn() -> io::Result<()>,
    ) -> io::Result<()> {
        match change() {
            Err(error) if self == Self::Replace && !error.is_lack_of_space() => {}
            outcome => return outcome,
        }
        let block_bytes = ALIGNMENT as u64;
        for edge in
            [range.start, range.end].into_iter().filter(|at| !at.is_multiple_of(block_bytes))
        {
            let at = edge - edge % block_bytes;
            if let Err(error) = read(file, at, &mut [0]) {
                tracing::error!(at, %error, "giving up a block that the store's own disk cannot read");
                write(file, at, &[DAMAGE; ALIGNMENT])?;
            }
        }
        change()
    }
}

fn read(file: &File, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
    #[cfg(test)]
    tape::check_readable(file, offset)?;
    file.read_exact_at(buffer, offset)
}

/// The same error, saying where it happened.
pub fn placed(error: io::Error, path: &Path, offset: u64) -> io::Error {
    io::Error::new(error.kind(), format!("{} at {offset}: {error}", path.display()))
}

/// Threads for work that may wait for the host's disk. Work queues only behind that of its own set.
pub struct Workers(Semaphore);

impl Workers {
    pub const fn new() -> Self {
        Self(Semaphore::const_new(MOST_WORKERS))
    }

    pub async fn run<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let _worker = self.0.acquire().await;
        tokio::task::spawn_blocking(work).await.expect("a worker thread panicked")
    }
}

/// Runs `work` off the event loop.
pub async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    static WORKERS: Workers = Workers::new();
    WORKERS.run(work).await
}

pub fn checksum(bytes: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(bytes)
}

/// Replaces a small file, durably and all at once.
pub fn save(path: &Path, value: &impl Serialize) -> Result<(), StoreError> {
    let mut bytes = postcard::to_stdvec(value).expect("plain data can be encoded");
    bytes.extend(checksum(&bytes).to_le_bytes());
    let draft = path.with_extension("new");
    let mut file = File::create(&draft).at(&draft)?;
    file.write_all(&bytes).and_then(|()| file.sync_all()).at(&draft)?;
    fs::rename(&draft, path).at(path)?;
    #[cfg(test)]
    tape::record_replacement(path, &bytes);
    sync_directory(path.parent().expect("the store's files are in its directory"))
}

pub fn sync_directory(directory: &Path) -> Result<(), StoreError> {
    File::open(directory).and_then(|directory| directory.sync_all()).at(directory)
}

pub fn load<T: DeserializeOwned>(path: &Path) -> Result<T, StoreError> {
    let bytes = fs::read(path).at(path)?;
    bytes
        .split_last_chunk()
        .filter(|(body, sum)| checksum(body).to_le_bytes() == **sum)
        .and_then(|(body, _)| postcard::from_bytes(body).ok())
        .ok_or_else(|| StoreError::Damaged(path.to_owned()))
}
