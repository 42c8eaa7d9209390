//! Waiting for writeback, on kernels before 6.16, where invalidating a page does not.
//!
//! Those kernels do hold back a read of a page until its writeback has ended. So after the
//! invalidation we read each page through our own mount, and the session refuses those reads.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use glockworks_fs::interface::PAGE_BYTES;
use nix::errno::Errno;
use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};
use nix::sys::sendfile::sendfile;

#[derive(Clone)]
pub struct Barrier {
    mount_point: Arc<PathBuf>,
    threads: Arc<Mutex<Vec<u32>>>,
}

impl Barrier {
    pub fn new(mount_point: PathBuf) -> Self {
        Self { mount_point: Arc::new(mount_point), threads: Arc::default() }
    }

    /// Whether a request from `thread` is the barrier's own, and so must never wait for a lock.
    pub fn is_caller(&self, thread: u32) -> bool {
        self.threads().contains(&thread)
    }

    /// Blocks on pages with an unanswered read, just as the invalidation does.
    pub fn await_writeback(&self, node: u64, pages: Range<u64>) {
        let thread = nix::unistd::gettid().as_raw() as u32;
        self.threads().push(thread);
        let outcome = self.read(node, pages);
        self.threads().retain(|&other| other != thread);
        // An inode that has left the kernel has no writeback under way.
        if let Err(error) = outcome
            && error.raw_os_error() != Some(libc::ESTALE)
        {
            tracing::error!(node, %error, "cannot wait for writeback; use Linux 6.16 or newer");
        }
    }

    fn read(&self, node: u64, pages: Range<u64>) -> io::Result<()> {
        let file = open_node(&File::open(&*self.mount_point)?, node, libc::O_RDONLY)?;
        posix_fadvise(&file, 0, 0, PosixFadviseAdvice::POSIX_FADV_RANDOM)?;
        let sink = File::options().write(true).open("/dev/null")?;
        for page in pages {
            // Unlike `read`, this asks for no attributes.
            if sendfile(&sink, &file, Some(&mut ((page * PAGE_BYTES) as i64)), 1) == Ok(0) {
                break;
            }
        }
        Ok(())
    }

    fn threads(&self) -> MutexGuard<'_, Vec<u32>> {
        self.threads.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Opens an inode that the kernel has cached, with no need for a name.
#[expect(unsafe_code, reason = "there is no safe wrapper for this call")]
pub fn open_node(mount: &File, node: u64, flags: i32) -> io::Result<OwnedFd> {
    // A `file_handle`: its length, FUSE's type, then the node's two halves and its generation.
    let handle: [u32; 5] = [12, 0x81, (node >> 32) as u32, node as u32, 0];
    let flags = flags | libc::O_CLOEXEC;
    // SAFETY: the kernel only reads `handle`, and no more of it than its first field says.
    let descriptor = Errno::result(unsafe {
        libc::syscall(libc::SYS_open_by_handle_at, mount.as_raw_fd(), handle.as_ptr(), flags)
    })?;
    // SAFETY: the descriptor is new, so nothing else owns it.
    Ok(unsafe { OwnedFd::from_raw_fd(descriptor as i32) })
}
