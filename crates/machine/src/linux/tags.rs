//! Telling whether a process's descriptor is of a locked open file description.
//!
//! `/proc` shows only a descriptor's file and mode. But an epoll set refers to a description without
//! keeping it open, and `kcmp` compares any process's descriptor with an entry of a set. So each
//! description is put into one set before it is locked. An entry is named by the number that our copy
//! had, its *tag*. The node's three processes share the set, and nobody ever waits on it.
//!
//! The set ends with them. So a tagged description also gets a *mark*, which lasts as long as it does:
//! the owner of its signals, if it is still nobody, changes from no thread to no process group.

use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{LazyLock, Mutex, MutexGuard, OnceLock};

use nix::errno::Errno;
use rustix::event::epoll;
use rustix::fs::{AtFlags, StatxFlags, statx};
use rustix::io::fcntl_dupfd_cloexec;
use rustix::process::{
    Pid, PidfdFlags, PidfdGetfdFlags, Resource, getrlimit, pidfd_getfd, pidfd_open,
};
use slab::Slab;

use super::mount_table::device_number;

const KCMP_FILES: u32 = 2;
const KCMP_EPOLL_TFD: u32 = 7;

const F_SETOWN_EX: i32 = 15;
const F_GETOWN_EX: i32 = 16;
/// The kind and the number of an owner, as every description begins.
const UNMARKED: [i32; 2] = [0, 0];
const MARKED: [i32; 2] = [2, 0];

/// Stands for any tag of a set that has ended. Only the marks are left of it.
pub const ANY: u32 = u32::MAX;

static SET: OnceLock<OwnedFd> = OnceLock::new();
/// It lies above the numbers of the daemon's own descriptors.
static FIRST_TAG: LazyLock<u32> = LazyLock::new(|| {
    let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    (limit / 2).clamp(1, 1 << 14) as u32
});

/// The daemon's set, which the first call makes.
pub fn set() -> io::Result<BorrowedFd<'static>> {
    if SET.get().is_none() {
        share_set(epoll::create(epoll::CreateFlags::CLOEXEC)?);
    }
    Ok(SET.get().expect("it has just been made").as_fd())
}

/// For the node's other processes, which are sent the daemon's.
pub fn share_set(set: OwnedFd) {
    SET.get_or_init(|| set);
}

/// Keep it until its description has been released, since its number is then used again.
pub struct Tag {
    slot: usize,
    is_attached: AtomicBool,
}

/// A descriptor by which a process is asking for a lock. It may have become another file's since.
#[derive(Clone, Copy)]
pub struct Lead {
    pub process: u32,
    pub descriptor: i32,
    pub device: u64,
    pub inode: u64,
}

fn slots() -> MutexGuard<'static, Slab<()>> {
    static SLOTS: Mutex<Slab<()>> = Mutex::new(Slab::new());
    SLOTS.lock().expect("a panic ends the process")
}

impl Tag {
    pub fn reserve() -> Self {
        Self { slot: slots().insert(()), is_attached: AtomicBool::new(false) }
    }

    /// `None` until it has been attached. It is never zero.
    pub fn number(&self) -> Option<u32> {
        self.is_attached.load(SeqCst).then(|| self.reserved_number())
    }

    fn reserved_number(&self) -> u32 {
        *FIRST_TAG + self.slot as u32
    }

    /// Each close of a copy sends a flush from this thread. The daemon must answer that at once,
    /// and with an error unless it names the handle that is being locked.
    pub(super) fn attach(&self, lead: Lead) -> io::Result<()> {
        let copy = copy_of(lead.process, lead.descriptor)?;
        let file =
            statx(&copy, "", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::INO)?;
        let device = device_number(file.stx_dev_major.into(), file.stx_dev_minor.into());
        if (device, file.stx_ino) != (lead.device, lead.inode) {
            return Err(Errno::EBADF.into());
        }
        let number = self.reserved_number() as i32;
        let numbered = fcntl_dupfd_cloexec(&copy, number)?;
        if numbered.as_raw_fd() != number {
            return Err(Errno::EMFILE.into());
        }
        nix::unistd::close(copy)?;
        if owner(&numbered, F_GETOWN_EX, UNMARKED)? == UNMARKED {
            owner(&numbered, F_SETOWN_EX, MARKED)?;
        }
        epoll::add(set()?, &numbered, epoll::EventData::new_u64(0), epoll::EventFlags::empty())?;
        self.is_attached.store(true, SeqCst);
        Ok(())
    }
}

impl Drop for Tag {
    fn drop(&mut self) {
        slots().remove(self.slot);
    }
}

/// False only if the kernel says that the thread's descriptor is not of the tagged description.
pub(super) fn may_be_tagged(thread: u32, descriptor: u32, tag: u32) -> bool {
    if tag == ANY {
        return !is_unmarked(thread, descriptor);
    }
    let answer = compare(thread, descriptor, tag);
    !matches!(answer, Ok(false) | Err(Errno::ENOENT | Errno::EBADF | Errno::ESRCH))
}

/// Only a process's first thread can be asked. To close the copy sends a flush, so its mount should be dead.
fn is_unmarked(thread: u32, descriptor: u32) -> bool {
    let copy = copy_of(thread, descriptor as i32);
    copy.is_ok_and(|copy| owner(&copy, F_GETOWN_EX, MARKED) == Ok(UNMARKED))
}

fn copy_of(process: u32, descriptor: i32) -> io::Result<OwnedFd> {
    let process = Pid::from_raw(process as i32).ok_or(Errno::ESRCH)?;
    let process = pidfd_open(process, PidfdFlags::empty())?;
    Ok(pidfd_getfd(process, descriptor, PidfdGetfdFlags::empty())?)
}

/// Gets or sets the owner of a description's signals.
#[expect(unsafe_code, reason = "there is no safe wrapper for these commands")]
fn owner(file: &OwnedFd, command: i32, mut owner: [i32; 2]) -> Result<[i32; 2], Errno> {
    // SAFETY: both commands take a pointer to two words, and touch nothing else.
    let outcome = unsafe { libc::fcntl(file.as_raw_fd(), command, owner.as_mut_ptr()) };
    Errno::result(outcome).map(|_| owner)
}

/// True only if the kernel says that two threads have one table of descriptors.
pub(super) fn share_descriptors(threads: [u32; 2]) -> bool {
    kcmp(threads, KCMP_FILES, 0, &[0; 3]) == Ok(true)
}

/// Whether [`is_closed`] can ever be true of it.
pub(super) fn can_close(tag: u32) -> bool {
    tag != 0 && tag != ANY
}

/// True only if the kernel says that nothing refers to the tagged description any more.
pub(super) fn is_closed(tag: u32) -> bool {
    let compare = |any: &OwnedFd| compare(std::process::id(), any.as_raw_fd() as u32, tag);
    SET.get().map(compare) == Some(Err(Errno::ENOENT))
}

/// Gives `ENOENT` if the set has no such entry, and `EBADF` if the thread has no such descriptor.
fn compare(thread: u32, descriptor: u32, tag: u32) -> Result<bool, Errno> {
    let set = SET.get().filter(|_| can_close(tag)).ok_or(Errno::EINVAL)?;
    // The last is for choosing among entries that have the same number.
    let entry = [set.as_raw_fd() as u32, tag, 0];
    kcmp([thread, std::process::id()], KCMP_EPOLL_TFD, descriptor, &entry)
}

/// Whether the two things are the same.
#[expect(unsafe_code, reason = "there is no safe wrapper for this call")]
fn kcmp(
    [first, second]: [u32; 2],
    kind: u32,
    descriptor: u32,
    entry: &[u32; 3],
) -> Result<bool, Errno> {
    let [first, second, kind, descriptor] =
        [first, second, kind, descriptor].map(libc::c_ulong::from);
    // SAFETY: the kernel reads at most the three words of `entry`, and writes nothing.
    let order =
        unsafe { libc::syscall(libc::SYS_kcmp, first, second, kind, descriptor, entry.as_ptr()) };
    Errno::result(order).map(|order| order == 0)
}
