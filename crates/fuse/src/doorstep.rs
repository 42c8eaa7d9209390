//! Where the head of each request lands: in memory that the supervisor can read.
//!
//! A page cannot be dropped until its write-back has been answered, and a daemon can freeze the
//! moment that it has read one. This way, reading a request is what makes it known.
//!
//! A request that comes through the [pipe](super::pipe) has left the kernel before its head is read.
//! Meanwhile the doorstep refers to the pipe, and the supervisor looks there.

use std::fs::File;
use std::io::{self, PipeReader, PipeWriter, Read};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use bytes::Bytes;
use memmap2::{MmapOptions, MmapRaw};
use nix::fcntl::{SpliceFFlags, tee};
use zerocopy::{FromBytes, IntoBytes};

use super::abi::{InHeader, READ_HAS_OWNER, TransferIn, opcode};
use super::request::Request;

/// The first bytes of a file that both processes map.
#[derive(Clone)]
pub struct Doorstep {
    memory: Arc<MmapRaw>,
    /// Only the supervisor has one.
    peephole: Option<Arc<Peephole>>,
}

/// The daemon's pipe, and one through which to read that without emptying it.
struct Peephole {
    pipe: PipeReader,
    copy: (PipeReader, PipeWriter),
}

impl Peephole {
    fn head(&self) -> Option<[u64; Doorstep::WORDS]> {
        let (mut head, (exit, entrance)) = ([0; Doorstep::WORDS], &self.copy);
        let length = tee(&self.pipe, entrance, Doorstep::BYTES, SpliceFFlags::SPLICE_F_NONBLOCK);
        let length = length.ok().filter(|&length| length > 0)?;
        (&*exit).read_exact(&mut head.as_mut_bytes()[..length]).ok().map(|()| head)
    }
}

impl Doorstep {
    pub const WORDS: usize = (size_of::<InHeader>() + size_of::<TransferIn>()) / size_of::<u64>();
    pub(super) const BYTES: usize = Self::WORDS * size_of::<u64>();
    /// It has the flag that marks a write-back, and the kernel fills it in after the header.
    const MARK: usize = (size_of::<InHeader>() + std::mem::offset_of!(TransferIn, length)) / 8;

    pub fn open(file: &File) -> io::Result<Self> {
        let memory = Arc::new(MmapOptions::new().len(Self::BYTES).map_raw(file)?);
        Ok(Self { memory, peephole: None })
    }

    /// For a reader whose requests nobody else needs to find.
    pub fn private() -> io::Result<Self> {
        let memory = Arc::new(MmapOptions::new().len(Self::BYTES).map_anon()?.into());
        Ok(Self { memory, peephole: None })
    }

    pub fn look_into(&mut self, pipe: PipeReader) -> io::Result<()> {
        self.peephole = Some(Arc::new(Peephole { pipe, copy: io::pipe()? }));
        Ok(())
    }

    /// Call while the pipe is empty. No header begins with a word of zero. The next word is new each time,
    /// so that no reader can miss a whole request's passage, and take the bytes of its body for a header.
    pub(super) fn refer_to_the_pipe(&self) {
        static TURNS: AtomicU64 = AtomicU64::new(0);
        self.clear();
        self.words()[1].store(TURNS.fetch_add(1, SeqCst), SeqCst);
        self.words()[0].store(0, SeqCst);
    }

    /// Call before each read. No mix of two requests can then look like a write-back.
    pub(super) fn clear(&self) -> libc::iovec {
        self.words()[Self::MARK].store(0, SeqCst);
        libc::iovec { iov_base: self.memory.as_mut_ptr().cast(), iov_len: Self::BYTES }
    }

    pub(super) fn head(&self) -> [u64; Self::WORDS] {
        self.words().each_ref().map(|word| word.load(SeqCst))
    }

    /// The daemon's latest request, without its pages. It is whole only if it has a length.
    pub fn request(&self) -> Option<Request> {
        let seen = self.head();
        let head = if seen[0] == 0 { self.peephole.as_ref()?.head()? } else { seen };
        (seen == self.head()).then_some(())?;
        Request::parse(Bytes::copy_from_slice(head.as_bytes())).ok()
    }

    /// The node and pages of the latest request, if that is a read into the cache and none has been
    /// listed since. The daemon lists a read before it answers, so the kernel has no data in them.
    pub fn unlisted_read(&self) -> Option<(u64, Range<u64>)> {
        let request = self.request()?;
        let is_whole = request.peek::<TransferIn>().ok()?.length > 0;
        Some((request.header.node, request.pages_to_fill().filter(|_| is_whole)?))
    }

    /// The daemon calls this after listing any read. Nobody else changes the doorstep.
    pub fn forget_read(&self) {
        let (header, read): (InHeader, TransferIn) = {
            let head = self.head();
            let (header, rest) = InHeader::read_from_prefix(head.as_bytes()).expect("it has room");
            (header, TransferIn::read_from_bytes(rest).expect("the rest is as long"))
        };
        if header.opcode == opcode::READ && read.transfer_flags & READ_HAS_OWNER == 0 {
            self.clear();
        }
    }

    #[expect(unsafe_code, reason = "shared memory has no safe interface")]
    fn words(&self) -> &[AtomicU64; Self::WORDS] {
        // SAFETY: the mapping is page-aligned, this long, and lives as long as `self`. Apart from
        // the kernel, everybody touches it only through these atomics.
        unsafe { &*self.memory.as_ptr().cast() }
    }
}
