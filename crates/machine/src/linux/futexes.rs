//! Finding and waking the threads that wait on a word of a mapped file.

use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;

use glockworks_fs::interface::PAGE_BYTES;
use memmap2::{Advice, MmapOptions, MmapRaw};
use nix::errno::Errno;
use rustix::fs::{AtFlags, OFlags, StatxFlags, statx};
use serde::{Deserialize, Serialize};

use super::mount_table::device_number;
use super::procfs;
use super::regions::Region;

/// A timed wait that was suspended goes on in the second, with the same arguments. The others are
/// those of a program with short pointers.
const FUTEX_CALLS: &[libc::c_long] = &[
    libc::SYS_futex,
    libc::SYS_restart_syscall,
    #[cfg(target_arch = "x86_64")]
    0,
    #[cfg(target_arch = "x86_64")]
    240,
    #[cfg(target_arch = "x86_64")]
    422,
];

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Waiter {
    pub process: u32,
    thread: u32,
    mapping: Range<u64>,
    device: u64,
    inode: u64,
    /// The word's place in the file, and what it held when the thread fell asleep.
    offset: u64,
    expected: u32,
}

/// The address and the expected value, if the thread waits on a word that other processes may share.
fn wait_of(thread: u32) -> Option<(u64, u32)> {
    // This cannot block, and nor can the next file for a thread that sleeps there.
    let place = procfs::read_about_thread(thread, "wchan").ok()?;
    String::from_utf8_lossy(&place).contains("futex").then_some(())?;
    let call = String::from_utf8(procfs::read_about_thread(thread, "syscall").ok()?).ok()?;
    let mut fields = call.split_ascii_whitespace();
    fields.next()?.parse().ok().filter(|number| FUTEX_CALLS.contains(number))?;
    let mut next = || u64::from_str_radix(fields.next()?.strip_prefix("0x")?, 16).ok();
    let (address, operation, expected) = (next()?, next()? as i32, next()? as u32);
    matches!(operation & !libc::FUTEX_CLOCK_REALTIME, libc::FUTEX_WAIT | libc::FUTEX_WAIT_BITSET)
        .then_some((address, expected))
}

pub fn waiters_in(process: u32, device: u64) -> Vec<Waiter> {
    let threads = procfs::threads_of(process).into_iter();
    let waits = Vec::from_iter(threads.filter_map(|thread| Some((thread, wait_of(thread)?))));
    let Some(&(first, _)) = waits.first() else { return Vec::new() };
    let maps = procfs::read_about_thread(first, "maps").unwrap_or_default();
    let maps = String::from_utf8_lossy(&maps);
    let regions = maps.lines().filter_map(Region::parse);
    let ours = Vec::from_iter(regions.filter(|it| it.device == device && it.is_shared));
    let waiter = |(thread, (address, expected))| {
        let region = ours.iter().find(|it| it.addresses.contains(&address))?;
        let (mapping, inode) = (region.addresses.clone(), region.inode.0);
        let offset = region.offset + (address - mapping.start);
        Some(Waiter { process, thread, mapping, device, inode, offset, expected })
    };
    waits.into_iter().filter_map(waiter).collect()
}

impl Waiter {
    /// What threads that wait for the same thing have in common.
    pub fn cause(&self) -> (u64, u64, u32) {
        (self.inode, self.offset, self.expected)
    }

    /// Wakes all who wait on the word, if it has changed, and says whether it has.
    ///
    /// It faults on the mount while its memory is locked. So a process that serves the mount must not call it.
    pub fn wake_if_changed(&self) -> io::Result<bool> {
        let (page, within) = (self.map_page()?, (self.offset % PAGE_BYTES) as usize);
        // This moves nobody. Unlike a load, it cannot raise `SIGBUS`.
        match futex(&page, within, libc::FUTEX_CMP_REQUEUE, 0, self.expected) {
            Err(Errno::EAGAIN) => {
                Ok(futex(&page, within, libc::FUTEX_WAKE, i32::MAX, 0).map(|()| true)?)
            }
            unchanged => Ok(unchanged.map(|()| false)?),
        }
    }

    fn map_page(&self) -> io::Result<MmapRaw> {
        let Self { thread, mapping: Range { start, end }, .. } = self;
        // The program may have mapped something else there since, which must not even be opened.
        let path =
            procfs::open_with(&format!("{thread}/map_files/{start:x}-{end:x}"), OFlags::PATH)?;
        let found =
            statx(&path, "", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::INO)?;
        let device = device_number(found.stx_dev_major.into(), found.stx_dev_minor.into());
        if (device, found.stx_ino) != (self.device, self.inode) {
            return Err(Errno::ESTALE.into());
        }
        let file = procfs::open_with(&format!("self/fd/{}", path.as_raw_fd()), OFlags::NONBLOCK)?;
        let first = self.offset - self.offset % PAGE_BYTES;
        let page =
            MmapOptions::new().offset(first).len(PAGE_BYTES as usize).map_raw_read_only(&file)?;
        // The pages around it must stay with their nodes.
        page.advise(Advice::Random).map(|()| page)
    }
}

#[expect(
    unsafe_code,
    reason = "the safe wrappers need a reference, which a truncate would leave dangling"
)]
fn futex(
    page: &MmapRaw,
    within: usize,
    operation: i32,
    count: i32,
    value: u32,
) -> Result<(), Errno> {
    let word = page.as_ptr().wrapping_add(within);
    // SAFETY: both operations only read the word, and fail if they cannot.
    Errno::result(unsafe {
        libc::syscall(libc::SYS_futex, word, operation, count, 0_usize, word, value)
    })
    .map(drop)
}
