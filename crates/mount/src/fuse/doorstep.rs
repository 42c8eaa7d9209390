//! Where the head of each request lands: in memory that the supervisor can read.
//!
//! A page cannot be dropped until its write-back has been answered, and a daemon can freeze the
//! moment that it has read one. This way, reading a request is what makes it known.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use bytes::Bytes;
use memmap2::{MmapOptions, MmapRaw};
use zerocopy::IntoBytes;

use super::abi::{InHeader, TransferIn};
use super::request::Request;

/// The first bytes of a file that both processes map.
#[derive(Clone)]
pub struct Doorstep(Arc<MmapRaw>);

impl Doorstep {
    pub const WORDS: usize = (size_of::<InHeader>() + size_of::<TransferIn>()) / size_of::<u64>();
    /// It has the flag that marks a write-back, and the kernel fills it in after the header.
    const MARK: usize = (size_of::<InHeader>() + std::mem::offset_of!(TransferIn, length)) / 8;

    pub fn open(file: &File) -> io::Result<Self> {
        Ok(Self(Arc::new(MmapOptions::new().len(Self::WORDS * size_of::<u64>()).map_raw(file)?)))
    }

    /// Call before each read. No mix of two requests can then look like a write-back.
    pub(super) fn clear(&self) -> libc::iovec {
        self.words()[Self::MARK].store(0, SeqCst);
        libc::iovec { iov_base: self.0.as_mut_ptr().cast(), iov_len: self.0.len() }
    }

    pub(super) fn head(&self) -> [u64; Self::WORDS] {
        std::array::from_fn(|word| self.words()[word].load(SeqCst))
    }

    /// The daemon's latest request, without its pages. It is whole only if it has a length.
    pub fn request(&self) -> Option<Request> {
        let head = Some(self.head()).filter(|&head| head == self.head())?;
        Request::parse(Bytes::copy_from_slice(head.as_bytes())).ok()
    }

    /// The node and pages of the latest request, if that is a read into the cache and none has been
    /// listed since. The daemon lists a read before it answers, so the kernel has no data in them.
    pub fn unlisted_read(&self) -> Option<(u64, Range<u64>)> {
        let request = self.request()?;
        let is_whole = request.peek::<TransferIn>().ok()?.length > 0;
        Some((request.header.node, request.pages_to_fill().filter(|_| is_whole)?))
    }

    /// Call after listing any read.
    pub fn forget_read(&self) {
        if self.unlisted_read().is_some() {
            self.clear();
        }
    }

    #[expect(unsafe_code, reason = "shared memory has no safe interface")]
    fn words(&self) -> &[AtomicU64] {
        // SAFETY: the mapping is page-aligned, this long, and lives as long as `self`. Apart from
        // the kernel, everybody touches it only through these atomics.
        unsafe { std::slice::from_raw_parts(self.0.as_ptr().cast(), Self::WORDS) }
    }
}
