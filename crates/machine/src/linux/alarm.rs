//! Making `syncfs` fail on a kernel that never asks us about it.
//!
//! A failed writeback is recorded in the superblock, and then fails the next `syncfs` through every
//! open handle, as on a local disk. The *alarm* is a file that only the kernel has, whose writebacks fail.
//!
//! One of them, the *tripwire*, is never answered. The kernel fails it when the connection ends, so the
//! alarm sounds even if all of the node's processes are killed at once.
//!
//! Its requests need no state, so whichever process is reading the device answers them.

use std::fs::File;
use std::io;
use std::ops::ControlFlow::{Break, Continue};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::path::Path;

use glockworks_fs::interface::PAGE_BYTES;
use glockworks_fuse::abi::{
    self, AttributesOut, EntryOut, InHeader, LengthOut, OpenOut, Stat, TransferIn, opcode, opened,
};
use glockworks_fuse::device::Device;
use glockworks_fuse::request::Request;
use nix::errno::Errno;
use nix::fcntl::{PosixFadviseAdvice, posix_fadvise};
use nix::sys::signal::{Signal, kill};
use nix::sys::wait::{WaitPidFlag, WaitStatus, waitpid};
use nix::unistd::{ForkResult, fork};
use rustix::fs::{Mode, OFlags, openat};
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};
use zerocopy::IntoBytes;

use super::census;
use super::own_mount::Root;
use super::{blocking, latch, mount_table, procfs};

/// No volume has such an inode, and no session gives out such a handle.
const NUMBER: u64 = u64::MAX - 2;
/// A request with root's user and this group is from a thread that is on its way to the alarm.
const GROUP: u32 = 0xffff_a1a2;
/// Longer than any name on a volume.
const NAME: &[u8] = &[b'!'; 300];
/// The first byte of the tripwire's page: as its writeback begins, just afterwards, and once that has come.
const HOLD: u8 = 1;
const CHANGED: u8 = 2;
const HELD: u8 = 3;
const ANSWERED: u8 = 4;
/// The kernel may write the page back before it has been marked.
const ATTEMPTS: u64 = 100;

/// For a mount that no program can reach yet. Its requests must be read meanwhile, on this same thread.
///
/// A writeback that is not made from a copy would hold up every sync. It shows the change, and is answered.
/// This then returns false.
pub async fn lay_tripwire(device: &Device, root: OwnedFd) -> io::Result<bool> {
    let mut file = blocking::start(move || open(root)).await?;
    for attempt in 1..=ATTEMPTS {
        device.store(NUMBER, &[0])?;
        let storer;
        (storer, file) = blocking::start(move || (make_dirty(&file, 0), file)).await;
        let storer = storer?;
        device.store(NUMBER, &[HOLD])?;
        // This begins the writeback. The page stays, since it is mapped.
        posix_fadvise(&file, 0, 0, PosixFadviseAdvice::POSIX_FADV_DONTNEED)?;
        device.store(NUMBER, &[CHANGED])?;
        let look = move || {
            // This request comes after the writeback, which a supervisor would answer if it were the latest.
            first_byte(&file, attempt)?;
            let mark = first_byte(&file, 0)?;
            drop(storer);
            io::Result::Ok(if mark >= HELD { Break(mark == HELD) } else { Continue(file) })
        };
        match blocking::start(look).await? {
            Break(is_held) => return Ok(is_held),
            Continue(again) => file = again,
        }
    }
    blocking::start(move || drop(file)).await;
    Err(io::Error::other("the kernel writes every page back at once"))
}

fn open(root: OwnedFd) -> io::Result<File> {
    open_beside(|| Ok(openat(root, ".", OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?))
}

/// Until the result is dropped, this thread's requests are answered here.
pub(super) fn divert_requests() -> impl Drop {
    scopeguard::guard(nix::unistd::setfsgid(GROUP.into()), |before| {
        _ = nix::unistd::setfsgid(before)
    })
}

/// For root. The node hears of no open, so this needs no master, and no guard outlasts it.
pub fn open_root_unheard(mount_point: &Path) -> io::Result<File> {
    let _diverted = divert_requests();
    File::open(mount_point)
}

/// Any open file of the mount will do.
fn open_beside(get_a_file: impl FnOnce() -> io::Result<OwnedFd>) -> io::Result<File> {
    let _diverted = divert_requests();
    let root = Root(get_a_file()?.into(), Default::default());
    // A lookup waits for whoever is changing the top directory, so it is the second choice.
    let by_name = |_| openat(&root.0, NAME, OFlags::RDWR | OFlags::CLOEXEC, Mode::empty());
    let file = File::from(root.open(NUMBER, libc::O_RDWR).or_else(by_name)?);
    // Reading ahead could reach the tripwire's page, and wait for good.
    posix_fadvise(&file, 0, 0, PosixFadviseAdvice::POSIX_FADV_RANDOM)?;
    Ok(file)
}

/// If the page is not cached, this waits for its writeback.
fn first_byte(file: &File, page: u64) -> io::Result<u8> {
    let mut byte = [0];
    file.read_exact_at(&mut byte, page * PAGE_BYTES).map(|()| byte[0])
}

/// The page stays mapped until the result is dropped. A child does this, because a fault that waits for
/// our answer would keep the thread that answers from mapping memory.
#[expect(unsafe_code, reason = "there is no safe way to fork")]
fn make_dirty(file: &File, page: u64) -> io::Result<impl Drop + use<>> {
    first_byte(file, page)?;
    let (file, offset) = (file.as_raw_fd(), (page * PAGE_BYTES) as i64);
    // SAFETY: the child makes only system calls, touches no memory, and never returns.
    let child = unsafe {
        let ForkResult::Parent { child } = fork()? else {
            libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGKILL);
            let how = libc::PROT_READ | libc::PROT_WRITE;
            let mapping = libc::mmap(std::ptr::null_mut(), 1, how, libc::MAP_SHARED, file, offset);
            libc::madvise(mapping, 1, libc::MADV_RANDOM);
            if libc::madvise(mapping, 1, libc::MADV_POPULATE_WRITE) == 0 {
                libc::raise(libc::SIGSTOP);
            }
            libc::_exit(1);
        };
        child
    };
    if !matches!(waitpid(child, Some(WaitPidFlag::WUNTRACED))?, WaitStatus::Stopped(..)) {
        return Err(io::Error::other("cannot store to a mapping"));
    }
    let end = |child| _ = kill(child, Signal::SIGKILL).and_then(|()| waitpid(child, None));
    Ok(scopeguard::guard(child, end))
}

/// For a mount that has left its mount point. Whoever calls `syncfs` has a file there.
fn open_through_a_program(connection: u64) -> io::Result<File> {
    let borrow = |process: u32, descriptor: u32| {
        let process = Pid::from_raw(process as i32).ok_or(Errno::ESRCH)?;
        let process = pidfd_open(process, PidfdFlags::empty())?;
        let file = pidfd_getfd(process, descriptor as i32, PidfdGetfdFlags::empty())?;
        (mount_table::number_of(&file)? == connection).then_some(file).ok_or(Errno::EXDEV.into())
    };
    let through = |process| {
        (procfs::descriptors_of(process).into_iter())
            .filter(|&it| procfs::device_behind(process, it).is_ok_and(|it| it == connection))
            .find_map(|descriptor| open_beside(|| borrow(process, descriptor)).ok())
    };
    let file = census::processes()?.into_iter().find_map(through);
    file.ok_or_else(|| io::Error::other("the mount cannot be reached"))
}

/// Blocks until the error has been recorded.
pub fn sound(device: &Device, mount_point: &Path, connection: u64) -> io::Result<()> {
    let how = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let root = rustix::fs::open(mount_point, how, Mode::empty()).ok();
    let root = root.filter(|root| mount_table::number_of(root).is_ok_and(|it| it == connection));
    let file = root.and_then(|root| open(root).ok());
    let file = file.map_or_else(|| open_through_a_program(connection), Ok)?;
    let page = nix::unistd::gettid().as_raw() as u64;
    let storer = make_dirty(&file, page)?;
    device.invalidate_pages(NUMBER, page..page + 1)?;
    first_byte(&file, page).map(|_| drop(storer))
}

/// Returns whether the request was the alarm's, and so has been dealt with.
#[inline]
pub fn takes(device: &Device, request: &Request) -> bool {
    let InHeader { node, opcode, user, group, .. } = request.header;
    let is_ours = node == NUMBER
        || (user, group) == (0, GROUP)
        || opcode == opcode::RELEASEDIR && request.peek() == Ok(NUMBER);
    if is_ours {
        answer(device, request);
    }
    is_ours
}

#[cold]
fn answer(device: &Device, request: &Request) {
    let InHeader { node, opcode, unique, .. } = request.header;
    let reply = |message: &[u8]| _ = device.reply(unique, message, &[]);
    let (keep_seconds, size) = (u32::MAX.into(), u64::from(u32::MAX) * PAGE_BYTES);
    let stat =
        Stat { inode: NUMBER, mode: libc::S_IFREG | 0o600, links: 1, size, ..Stat::default() };
    let TransferIn { offset, length, .. } = request.peek().unwrap_or_default();
    match opcode {
        opcode::GETATTR if node == abi::ROOT_NODE => {
            // This makes the kernel disregard the reply, except for the file's type.
            let _is_cached = device.invalidate_attributes(node);
            let stat = Stat { mode: libc::S_IFDIR, ..Stat::default() };
            reply(AttributesOut { stat, ..AttributesOut::default() }.as_bytes());
        }
        opcode::GETATTR => {
            reply(AttributesOut { keep_seconds, stat, ..AttributesOut::default() }.as_bytes());
        }
        opcode::LOOKUP if let Some(entry) = latch::entry_for(node) => reply(entry.as_bytes()),
        opcode::LOOKUP => {
            let attributes_seconds = keep_seconds;
            reply(EntryOut { node: NUMBER, attributes_seconds, stat, ..<_>::default() }.as_bytes());
        }
        opcode::OPEN | opcode::OPENDIR => {
            let flags = opened::KEEP_CACHE | opened::NO_FLUSH;
            reply(OpenOut { handle: NUMBER, flags, padding: 0 }.as_bytes());
        }
        opcode::READ => reply(&vec![0; length as usize]),
        opcode::WRITE if offset == 0 => {
            let mark = request.body.get(size_of::<TransferIn>()).copied().unwrap_or(0);
            // The supervisor can have it sent again.
            if mark != HOLD {
                reply(LengthOut { length, padding: 0 }.as_bytes());
            }
            if mark != 0 {
                let _is_cached =
                    device.store(NUMBER, &[if mark == HOLD { HELD } else { ANSWERED }]);
            }
        }
        opcode::FORGET => {}
        _ => device.fail(unique, Errno::EIO),
    }
}
