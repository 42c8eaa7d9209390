//! Why a store cannot start, or cannot go on.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error("{0} holds no disk; check the path, or give a size to create a new one")]
    NoDisk(PathBuf),
    #[error(
        "{0} is in the way of a new disk; name an empty folder, or if this one has lost its \
         manifest, restore all of its files"
    )]
    NoManifest(PathBuf),
    #[error("another block store is running on {0}")]
    InUse(PathBuf),
    #[error("a disk cannot have {0} bytes; give a positive multiple of 512")]
    BadSize(u64),
    #[error("this disk can grow to {0} bytes at most")]
    TooLarge(u64),
    #[error("{0} is damaged, or does not belong with the files beside it; restore all of them")]
    Damaged(PathBuf),
    #[error(
        "{path} is damaged at byte {at}, and confirmed writes lie beyond that; restore the store's \
         folder, or to accept their loss, stop every node and master, empty etcd, create {consent} \
         and run fsck"
    )]
    DamagedLog { path: PathBuf, at: u64, consent: PathBuf },
    #[error("{0} was written by a later release; run that one")]
    TooNew(PathBuf),
    #[error(
        "a client has seen a later state of this disk, so this is an old copy; start the store on \
         the current one, or to accept the loss, stop every node and master, remove {0} and run fsck"
    )]
    OldCopy(PathBuf),
    #[error("cannot use {path}: {source}")]
    File { path: PathBuf, source: io::Error },
    #[error("cannot start a thread: {0}")]
    Thread(io::Error),
    #[error(transparent)]
    Network(#[from] glockworks_net::NetError),
}

pub trait AtPath<T> {
    fn at(self, path: &Path) -> Result<T, StoreError>;
}

impl<T> AtPath<T> for io::Result<T> {
    fn at(self, path: &Path) -> Result<T, StoreError> {
        self.map_err(|source| StoreError::File { path: path.to_owned(), source })
    }
}

/// After a failed sync the kernel may have dropped the data and will report success next time. The
/// only honest way on is a restart, which replays the log while clients resend the rest.
pub fn crash(doing: &str, error: &io::Error) -> ! {
    // Straight to the descriptor, since a logger or a test harness may be holding output back.
    let message =
        format!("the block store failed while {doing}: {error}; check its disk and restart it\n");
    let (written, is_written) = std::sync::mpsc::channel();
    let write = move || _ = written.send(io::stderr().write_all(message.as_bytes()));
    // A log that has stalled must not keep the store from being restarted.
    let _ends_unheard = std::thread::Builder::new().spawn(write);
    let _ends_unheard = is_written.recv_timeout(Duration::from_secs(1));
    std::process::abort()
}
