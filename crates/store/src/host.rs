//! What the store needs from its host's kernel beyond plain reads and writes.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::Once;
use std::thread::{self, JoinHandle};

use crc_fast::CrcAlgorithm;
use rustix::fs::OFlags;
use rustix::process::{self, Resource, Rlimit};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::Semaphore;

use super::error::{AtPath, StoreError};

/// Enough to keep a disk's queue full.
const MOST_WORKERS: usize = 64;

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
    crc_fast::checksum(CrcAlgorithm::Crc32Iscsi, bytes) as u32
}

/// Replaces a small file, durably and all at once.
pub fn save(path: &Path, value: &impl Serialize) -> Result<(), StoreError> {
    let mut bytes = postcard::to_stdvec(value).expect("plain data can be encoded");
    bytes.extend(checksum(&bytes).to_le_bytes());
    let draft = path.with_extension("new");
    let mut file = File::create(&draft).at(&draft)?;
    file.write_all(&bytes).and_then(|()| file.sync_all()).at(&draft)?;
    fs::rename(&draft, path).at(path)?;
    let directory = path.parent().expect("the store's files are in its directory");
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
