//! Agreeing with the kernel on what each side will do.

use glockworks_fs::interface::PAGE_BYTES;
use nix::errno::Errno;
use zerocopy::IntoBytes;

use super::abi::{self, InitIn, InitOut, capability};
use super::request::Request;
use crate::machine::Machine;

/// An open with `O_TRUNC` is left to be an open and a truncate. As one request, it would empty the
/// file in the kernel twice, and once under no lock.
const WANTED: u64 = capability::ASYNC_READ
    | capability::POSIX_LOCKS
    | capability::FLOCK_LOCKS
    | capability::BIG_WRITES
    | capability::MAX_PAGES
    | capability::PARALLEL_DIRECTORY_OPERATIONS
    | capability::CACHE_SYMLINKS
    | capability::DROP_PRIVILEGES
    | capability::EXTENDED_INIT
    // Makes a cached `read` check the attributes' timeout, which ends with the lease.
    | capability::AUTO_INVALIDATE_DATA;

/// What differs between the kernels that we run on.
#[derive(Clone, Copy, Debug, Default)]
pub struct Kernel {
    /// Since Linux 6.18, on a loop device. Without it, `sync` and `syncfs` return 0 unasked. So each
    /// change must then be durable before it is answered, and there are no shared writable mappings,
    /// since a store to one is never answered. That also keeps mappings from the kernels before 6.16,
    /// which drop a page without waiting for its writeback.
    pub passes_syncs_on: bool,
    /// Since Linux 6.5: a name can be made to expire without being detached.
    pub expires_names: bool,
}

/// Answers the first request of a mount.
pub fn answer(
    machine: &dyn Machine,
    mut request: Request,
    passes_syncs_on: bool,
) -> Result<Kernel, Errno> {
    let init: InitIn = request.take()?;
    if request.header.opcode != abi::opcode::INIT || init.major != abi::MAJOR_VERSION {
        return Err(Errno::EPROTO);
    }
    let mut offered = u64::from(init.capabilities);
    if offered & capability::EXTENDED_INIT != 0 {
        offered |= u64::from(request.take::<u32>()?) << 32;
    }
    let mappings = if passes_syncs_on { capability::MAP_DIRECT_HANDLES } else { 0 };
    let agreed = offered & (WANTED | mappings);
    let reply = InitOut {
        major: abi::MAJOR_VERSION,
        minor: abi::MINOR_VERSION,
        readahead_bytes: init.readahead_bytes,
        capabilities: agreed as u32,
        more_capabilities: (agreed >> 32) as u32,
        background_limit: super::background::WIDEST,
        congestion_threshold: u16::MAX,
        largest_write: abi::LARGEST_WRITE_BYTES as u32,
        most_pages: (abi::LARGEST_WRITE_BYTES as u64 / PAGE_BYTES) as u16,
        time_granularity: 1,
        ..InitOut::default()
    };
    machine.reply(request.header.unique, reply.as_bytes(), &[])?;
    Ok(Kernel { passes_syncs_on, expires_names: offered & capability::EXPIRE_ONLY != 0 })
}

/// Whether a mount with a block device hears of `syncfs`. No capability shows that, so
/// the release says whether to try.
pub fn passes_syncfs_on() -> bool {
    release().is_some_and(|release| release >= (6, 18))
}

fn release() -> Option<(u32, u32)> {
    let system = nix::sys::utsname::uname().ok()?;
    let mut numbers = system.release().to_str()?.split(['.', '-']).map(str::parse);
    Some((numbers.next()?.ok()?, numbers.next()?.ok()?))
}
