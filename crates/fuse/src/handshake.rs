//! Agreeing with the kernel on what each side will do.

use glockworks_fs::interface::{Operations, PAGE_BYTES};
use nix::errno::Errno;
use zerocopy::IntoBytes;

use super::abi::{self, InitIn, InitOut, capability};
use super::request::Request;

/// An open with `O_TRUNC` is left to be an open and a truncate. As one request, it would empty the
/// file in the kernel twice, and once under no lock.
const WANTED: u64 = capability::ASYNC_READ
    | capability::FILE_HANDLES
    | capability::BIG_WRITES
    | capability::MAX_PAGES
    | capability::PARALLEL_DIRECTORY_OPERATIONS
    | capability::CACHE_SYMLINKS
    | capability::DROP_PRIVILEGES
    | capability::LEAVE_UMASK
    | capability::EXTENDED_INIT
    | capability::MAP_DIRECT_HANDLES
    // Makes a cached `read` check the attributes' timeout, which ends with the lease.
    | capability::AUTO_INVALIDATE_DATA;

const LOCKS: u64 = capability::POSIX_LOCKS | capability::FLOCK_LOCKS;

/// What depends on the volume, and only the handshake can settle.
#[derive(Clone, Copy, Debug, Default)]
pub struct Terms {
    /// The kernel judges by access control lists.
    heeds_lists: bool,
    /// The kernel keeps programs' locks, so they outlast the daemon, and no holder has to be killed.
    /// That is right only for a snapshot, which shares no lock with any other mount.
    keeps_locks: bool,
}

impl Terms {
    pub fn of(filesystem: &impl Operations) -> Self {
        Self { heeds_lists: filesystem.takes_lists(), keeps_locks: filesystem.is_snapshot() }
    }

    fn wanted(self) -> u64 {
        let lists = if self.heeds_lists { capability::ACCESS_LISTS } else { 0 };
        WANTED | lists | if self.keeps_locks { 0 } else { LOCKS }
    }
}

/// What differs between the kernels that we run on.
#[derive(Clone, Copy, Debug, Default)]
pub struct Kernel {
    /// Before Linux 6.16: a page counts as written once it has been copied, and can then be dropped.
    pub writes_from_copies: bool,
    /// Since Linux 6.6: a handle that bypasses the page cache can be mapped shared, and its reads and
    /// writes first have the dirty pages written back.
    pub maps_direct_handles: bool,
    /// Since Linux 6.9: another FUSE mount can have the kernel open and map our files in place of its own.
    pub passes_through: bool,
    /// Since Linux 6.9: requests that have been read can be sent again.
    pub resends: bool,
    /// Since Linux 6.5: a name can be made to expire without being detached.
    pub expires_names: bool,
}

/// Answers the first request of a mount.
pub fn answer(
    send: impl FnOnce(&[u8]) -> Result<(), Errno>,
    mut request: Request,
    writes_from_copies: bool,
    terms: Terms,
    most_pages: usize,
) -> Result<Kernel, Errno> {
    let init: InitIn = request.take()?;
    if request.header.opcode != abi::opcode::INIT || init.major != abi::MAJOR_VERSION {
        return Err(Errno::EPROTO);
    }
    let mut offered = u64::from(init.capabilities);
    if offered & capability::EXTENDED_INIT != 0 {
        offered |= u64::from(request.take::<u32>()?) << 32;
    }
    let agreed = offered & terms.wanted();
    let reply = InitOut {
        major: abi::MAJOR_VERSION,
        minor: abi::MINOR_VERSION,
        readahead_bytes: init.readahead_bytes,
        capabilities: agreed as u32,
        more_capabilities: (agreed >> 32) as u32,
        background_limit: u16::MAX,
        congestion_threshold: u16::MAX,
        largest_write: most_pages as u32 * PAGE_BYTES as u32,
        most_pages: most_pages as u16,
        time_granularity: 1,
        ..InitOut::default()
    };
    send(reply.as_bytes())?;
    Ok(Kernel {
        writes_from_copies,
        maps_direct_handles: offered & capability::MAP_DIRECT_HANDLES != 0,
        passes_through: offered & capability::PASSTHROUGH != 0,
        resends: offered & capability::RESEND != 0,
        expires_names: offered & capability::EXPIRE_ONLY != 0,
    })
}
