//! `/dev/fuse`: requests in, replies and notifications out.

use std::fs::File;
use std::io::{self, IoSlice};
use std::ops::Range;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd, RawFd};
use std::os::unix::fs::OpenOptionsExt;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use glockworks_fs::interface::PAGE_BYTES;
use nix::errno::Errno;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use zerocopy::IntoBytes;

use super::abi::{self, InvalidateEntry, InvalidateInode, OutHeader, Store, notification};

pub const BUFFER_BYTES: usize = abi::LARGEST_WRITE_BYTES + 4096;
/// The kernel pins a page for each part of a message, which costs more than joining this much.
/// Only replies are joined. Notifications are few, and tests that delay them find them by their parts.
const SHORT_MESSAGE_BYTES: usize = 256;

/// The traits in `glockworks_machine` say what each message does, and which can block.
#[derive(Clone)]
pub struct Device(Arc<Connection>);

struct Connection {
    descriptor: OwnedFd,
    has_been_cut: AtomicBool,
}

impl Device {
    pub fn open() -> io::Result<Self> {
        let mut options = File::options();
        options.read(true).write(true).custom_flags(libc::O_NONBLOCK);
        Ok(OwnedFd::from(options.open("/dev/fuse")?).into())
    }

    pub fn reply(&self, unique: u64, first: &[u8], second: &[u8]) -> Result<(), Errno> {
        self.send(unique, 0, [first, second, &[]])
    }

    pub fn fail(&self, unique: u64, error: Errno) {
        let _nobody_waits = self.send(unique, -(error as i32), [&[]; 3]);
    }

    pub fn invalidate_attributes(&self, node: u64) -> Result<(), Errno> {
        let message = InvalidateInode { node, offset: -1, length: 0 };
        self.send(0, notification::INVALIDATE_INODE, [message.as_bytes(), &[], &[]])
    }

    pub fn invalidate_pages(&self, node: u64, pages: Range<u64>) -> Result<(), Errno> {
        let byte = |page: u64| page.saturating_mul(PAGE_BYTES).min(i64::MAX as u64) as i64;
        let offset = byte(pages.start);
        let message = InvalidateInode { node, offset, length: byte(pages.end) - offset };
        self.send(0, notification::INVALIDATE_INODE, [message.as_bytes(), &[], &[]])
    }

    pub fn invalidate_name(&self, directory: u64, name: &[u8], flags: u32) -> Result<(), Errno> {
        let message = InvalidateEntry { directory, name_length: name.len() as u32, flags };
        self.send(0, notification::INVALIDATE_ENTRY, [message.as_bytes(), name, &[0]])
    }

    /// Changes the start of the file's first page in the kernel's cache.
    pub fn store(&self, node: u64, bytes: &[u8]) -> Result<(), Errno> {
        let store = Store { node, offset: 0, length: bytes.len() as u32, padding: 0 };
        self.send(0, notification::STORE, [store.as_bytes(), bytes, &[]])
    }

    /// Only a store raises a size unconditionally. We want no byte stored, so we offer one that
    /// cannot be read: the kernel raises the size first, and then gives up on the page.
    #[expect(unsafe_code, reason = "no slice can point at unreadable memory")]
    pub fn raise_size(&self, node: u64, size: u64) -> Result<(), Errno> {
        let store = Store { node, offset: size - 1, length: 1, padding: 0 };
        let length = (size_of::<OutHeader>() + size_of::<Store>() + 1) as u32;
        let header = OutHeader { length, error: notification::STORE, unique: 0 };
        let mut message = [header.as_bytes(), store.as_bytes()].concat();
        let parts = [
            libc::iovec { iov_base: message.as_mut_ptr().cast(), iov_len: message.len() },
            libc::iovec { iov_base: std::ptr::null_mut(), iov_len: 1 },
        ];
        // SAFETY: `writev` only reads our memory, and reports a bad address as an error.
        match Errno::result(unsafe { libc::writev(self.as_raw_fd(), parts.as_ptr(), 2) }) {
            Ok(_) | Err(Errno::EFAULT) => Ok(()),
            Err(error) => Err(self.note(error)),
        }
    }

    /// False once the file system has been unmounted or aborted.
    pub fn is_connected(&self) -> bool {
        let mut device = [PollFd::new(self, PollFlags::empty())];
        poll(&mut device, Some(&Timespec::default())) != Ok(1)
    }

    /// Whether any message or read has failed because the connection has ended. It makes no call.
    pub fn has_been_cut(&self) -> bool {
        self.0.has_been_cut.load(SeqCst)
    }

    /// Brings [`Self::has_been_cut`] up to date, for a mount that another process has been looking after.
    pub fn look_for_cut(&self) {
        if !self.is_connected() {
            self.0.has_been_cut.store(true, SeqCst);
        }
    }

    pub(super) fn note(&self, error: Errno) -> Errno {
        // That one is common, and says that the kernel has no such inode or request.
        if error != Errno::ENOENT {
            self.look_for_cut();
        }
        error
    }

    pub fn prune(&self, node: u64) -> Result<(), Errno> {
        // A count of nodes and twelve spare bytes, and then the nodes.
        let header: [u32; 4] = [1, 0, 0, 0];
        self.send(0, notification::PRUNE, [header.as_bytes(), node.as_bytes(), &[]])
    }

    pub fn resend(&self) -> Result<(), Errno> {
        self.send(0, notification::RESEND, [&[]; 3])
    }

    fn send(&self, unique: u64, error: i32, parts: [&[u8]; 3]) -> Result<(), Errno> {
        let length = size_of::<OutHeader>() + parts.iter().map(|part| part.len()).sum::<usize>();
        let header = OutHeader { length: length as u32, error, unique };
        let parts = [header.as_bytes(), parts[0], parts[1], parts[2]];
        let written = if unique != 0 && length <= SHORT_MESSAGE_BYTES {
            let (mut message, mut end) = ([0; SHORT_MESSAGE_BYTES], 0);
            for part in parts {
                message[end..end + part.len()].copy_from_slice(part);
                end += part.len();
            }
            rustix::io::write(self, &message[..length])
        } else {
            rustix::io::writev(self, &parts.map(IoSlice::new))
        };
        written.map(drop).map_err(|error| self.note(Errno::from_raw(error.raw_os_error())))
    }
}

impl From<OwnedFd> for Device {
    fn from(descriptor: OwnedFd) -> Self {
        Self(Arc::new(Connection { descriptor, has_been_cut: AtomicBool::new(false) }))
    }
}

impl AsFd for Device {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.descriptor.as_fd()
    }
}

impl AsRawFd for Device {
    fn as_raw_fd(&self) -> RawFd {
        self.0.descriptor.as_raw_fd()
    }
}
