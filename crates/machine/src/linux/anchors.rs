//! Keeping an inode in the kernel's cache, by watching it.
//!
//! A descriptor would do that too, but would keep the file system mounted. A watch holds only the inode.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::OnceLock;

use rustix::fs::inotify::{self, CreateFlags, WatchFlags};

use super::{blocking, procfs};
use crate::Anchor;

/// Nobody reads its events, and the kernel keeps only so many.
static WATCHER: OnceLock<OwnedFd> = OnceLock::new();

struct Watch(&'static OwnedFd, i32);

pub fn anchor(file: &OwnedFd) -> io::Result<Anchor> {
    let watcher = match WATCHER.get() {
        Some(watcher) => watcher,
        None => inotify::init(CreateFlags::CLOEXEC).map(|new| WATCHER.get_or_init(|| new))?,
    };
    procfs::enter()?;
    let path = format!("self/fd/{}", file.as_raw_fd());
    let number = inotify::add_watch(watcher, path, WatchFlags::DELETE_SELF)?;
    Ok(Box::new(Watch(watcher, number)))
}

impl Drop for Watch {
    /// This may free the inode, so it is a worker's job.
    fn drop(&mut self) {
        let Self(watcher, number) = *self;
        drop(blocking::start(move || inotify::remove_watch(watcher, number)));
    }
}
