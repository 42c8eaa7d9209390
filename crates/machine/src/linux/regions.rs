//! The lines of a process's `maps`.

use std::ops::Range;
use std::os::fd::AsRawFd;

use glockworks_fs::interface::{InodeId, PAGE_BYTES};

use super::mount_table::device_number;
use super::procfs;

/// The offset at which a program maps the entries of an `io_uring`'s submission queue.
const SUBMISSION_ENTRIES: u64 = 0x1000_0000;

/// From Linux 6.11.
const PROCMAP_QUERY: u32 = 0xC068_6611;

/// What that takes and gives.
#[derive(Default)]
#[repr(C)]
struct Query {
    size: u64,
    flags: u64,
    address: u64,
    start: u64,
    end: u64,
    rights: u64,
    page_bytes: u64,
    offset: u64,
    inode: u64,
    device: [u32; 2],
    name_and_build: [u64; 3],
}

/// One mapping of a process.
#[derive(Debug, PartialEq, Eq)]
pub struct Region {
    pub addresses: Range<u64>,
    pub is_shared: bool,
    pub is_shared_and_writable: bool,
    pub is_executable: bool,
    pub device: u64,
    pub inode: InodeId,
    /// The place in the file of its first byte.
    pub offset: u64,
    pub is_submission_queue: bool,
    pub is_aio_ring: bool,
}

impl Region {
    /// The file's pages that it shows at any of these `addresses`.
    pub fn pages_at(&self, addresses: &Range<u64>) -> Option<Range<u64>> {
        let Range { start, end } = self.addresses;
        let (from, to) = (addresses.start.max(start), addresses.end.min(end));
        let place = |address: u64| self.offset.saturating_add(address - start);
        (from < to).then(|| place(from) / PAGE_BYTES..place(to).div_ceil(PAGE_BYTES))
    }

    /// It is not told apart from a ring.
    #[expect(unsafe_code, reason = "there is no safe wrapper for this call")]
    pub(super) fn at(thread: u32, address: u64) -> Option<Self> {
        let maps = procfs::open_about_thread(thread, "maps").ok()?;
        let mut query = Query { size: size_of::<Query>() as u64, address, ..Query::default() };
        // SAFETY: the kernel writes only to `query`, since that asks for no name and no build.
        (unsafe { libc::ioctl(maps.as_raw_fd(), PROCMAP_QUERY as _, &raw mut query) } == 0)
            .then_some(())?;
        let [is_writable, is_executable, is_shared] = [2, 4, 8].map(|bit| query.rights & bit != 0);
        Some(Self {
            addresses: query.start..query.end,
            is_shared,
            is_shared_and_writable: is_shared && is_writable,
            is_executable,
            device: device_number(query.device[0].into(), query.device[1].into()),
            inode: InodeId(query.inode),
            offset: query.offset,
            is_submission_queue: false,
            is_aio_ring: false,
        })
    }

    /// Not with `procfs-core`, which panics on a short path that begins with `/SYSV`.
    pub fn parse(line: &str) -> Option<Self> {
        let hexadecimal = |text| u64::from_str_radix(text, 16).ok();
        let mut fields = line.split_ascii_whitespace();
        let (start, end) = fields.next()?.split_once('-')?;
        let (rights, offset) = (fields.next()?, hexadecimal(fields.next()?)?);
        let (major, minor) = fields.next()?.split_once(':')?;
        let (inode, name) = (InodeId(fields.next()?.parse().ok()?), fields.next());
        Some(Self {
            addresses: hexadecimal(start)?..hexadecimal(end)?,
            is_shared: rights.contains('s'),
            is_shared_and_writable: rights.contains('w') && rights.contains('s'),
            is_executable: rights.contains('x'),
            device: device_number(hexadecimal(major)?, hexadecimal(minor)?),
            inode,
            offset,
            is_aio_ring: name == Some("/[aio]"),
            is_submission_queue: name == Some("anon_inode:[io_uring]")
                && offset == SUBMISSION_ENTRIES,
        })
    }
}
