//! A process file system that only this process can reach.
//!
//! Any user can lock a folder of the shared `/proc` for as long as they like, by listing it into a
//! page that never comes. Every lookup there then waits. Each mount of procfs has inodes and locks
//! of its own, and ours is attached nowhere. So the mount uses no path in `/proc` but through here.

use std::cell::RefCell;
use std::fs::File;
use std::io::{self, Read};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use glockworks_fs::interface::InodeId;
use procfs_core::FromRead;
use procfs_core::process::Stat;
use rustc_hash::FxHashMap;
use rustix::fs::{AtFlags, Dir, Mode, OFlags, StatxFlags, openat, readlinkat, statx};
use rustix::mount::{FsMountFlags, FsOpenFlags, MountAttrFlags, fsconfig_create, fsmount, fsopen};

use super::mount_table::device_number;

/// A program can make the list of its mappings as long as it likes.
const LONGEST_TEXT_BYTES: u64 = 16 << 20;
const USUAL_TEXT_BYTES: usize = 2048;
/// Each takes a page of the kernel's memory.
const MOST_KEPT_FILES: usize = 512;

static ROOT: OnceLock<OwnedFd> = OnceLock::new();
static LOOKS: AtomicU64 = AtomicU64::new(0);

/// How often this process has used a path here, or read a kept file again.
pub fn looks() -> u64 {
    LOOKS.load(Relaxed)
}

/// Why nothing was learned about a thread.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unseen {
    /// It has ended, or this kernel has no such file for any thread.
    Ended,
    /// We lack a descriptor or memory, say. That proves nothing about the thread.
    Unreadable,
}

impl From<io::Error> for Unseen {
    fn from(error: io::Error) -> Self {
        match error.raw_os_error() {
            Some(libc::ENOENT | libc::ESRCH) => Self::Ended,
            _ => Self::Unreadable,
        }
    }
}

/// Any use does this, but a process that starts with it learns at once if it cannot.
pub fn mount() -> io::Result<&'static OwnedFd> {
    LOOKS.fetch_add(1, Relaxed);
    if let Some(root) = ROOT.get() {
        return Ok(root);
    }
    let make = || {
        let filesystem = fsopen("proc", FsOpenFlags::FSOPEN_CLOEXEC)?;
        fsconfig_create(&filesystem)?;
        fsmount(&filesystem, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::empty())
    };
    // Without its number, so that the error cannot be taken for a thread's end.
    let root = make().map_err(|error| io::Error::other(format!("cannot mount procfs: {error}")))?;
    Ok(ROOT.get_or_init(|| root))
}

/// Paths are relative to the top, such as `self/mountinfo`.
pub fn open(path: &str) -> io::Result<File> {
    open_with(path, OFlags::RDONLY)
}

pub fn open_to_write(path: &str) -> io::Result<File> {
    open_with(path, OFlags::WRONLY)
}

pub(super) fn open_with(path: &str, flags: OFlags) -> io::Result<File> {
    Ok(openat(mount()?, path, flags | OFlags::CLOEXEC, Mode::empty())?.into())
}

pub fn read(path: &str) -> io::Result<Vec<u8>> {
    let mut text = Vec::with_capacity(USUAL_TEXT_BYTES);
    open(path)?.read_to_end(&mut text)?;
    Ok(text)
}

pub fn read_link(path: &str) -> io::Result<PathBuf> {
    let target = readlinkat(mount()?, path, Vec::new())?;
    Ok(std::ffi::OsString::from_vec(target.into_bytes()).into())
}

/// The path that the kernel shows for one of our descriptors.
pub fn path_of(file: &impl AsRawFd) -> io::Result<PathBuf> {
    read_link(&format!("self/fd/{}", file.as_raw_fd()))
}

/// Makes our top the working directory of this thread alone, for good.
pub(super) fn enter() -> io::Result<()> {
    nix::sched::unshare(nix::sched::CloneFlags::CLONE_FS)?;
    Ok(nix::unistd::fchdir(mount()?)?)
}

/// For a call that takes only a path: runs it on a thread whose working directory is our top.
pub fn within<T: Send>(call: impl FnOnce() -> T + Send) -> io::Result<T> {
    let enter_and_call = || enter().map(|()| call());
    std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().spawn_scoped(scope, enter_and_call)?;
        thread.join().expect("a panic ends the process")
    })
}

pub fn open_about_thread(thread: u32, file: &str) -> io::Result<File> {
    open(&format!("{thread}/task/{thread}/{file}"))
}

pub fn read_about_thread(thread: u32, file: &str) -> Result<Vec<u8>, Unseen> {
    let mut text = Vec::with_capacity(USUAL_TEXT_BYTES);
    let length =
        open_about_thread(thread, file)?.take(LONGEST_TEXT_BYTES).read_to_end(&mut text)?;
    if (length as u64) < LONGEST_TEXT_BYTES { Ok(text) } else { Err(Unseen::Unreadable) }
}

/// For a file that the kernel makes in one piece. It is kept open, since opening it costs twice as
/// much as reading it. A kept file stays with its thread, even if another is given the number.
pub fn glance(thread: u32, name: &'static str) -> Result<Vec<u8>, Unseen> {
    thread_local! {
        static KEPT: RefCell<FxHashMap<(u32, &'static str), File>> = RefCell::default();
    }
    KEPT.with_borrow_mut(|kept| {
        if let Some(Ok(text)) = kept.get(&(thread, name)).map(read_whole) {
            LOOKS.fetch_add(1, Relaxed);
            return Ok(text);
        }
        if kept.remove(&(thread, name)).is_none() && kept.len() >= MOST_KEPT_FILES {
            // A table's order is as good as chance, which unlike age does well in a cycle.
            kept.extract_if(|_, _| true).next();
        }
        let file = open_about_thread(thread, name)?;
        Ok(read_whole(kept.entry((thread, name)).or_insert(file))?)
    })
}

fn read_whole(file: &File) -> io::Result<Vec<u8>> {
    let mut buffer = [0; USUAL_TEXT_BYTES];
    let mut text = Vec::new();
    loop {
        let length = file.read_at(&mut buffer, text.len() as u64)?;
        text.extend_from_slice(&buffer[..length]);
        if length < buffer.len() {
            return Ok(text);
        }
    }
}

/// Unlike `stat`, this file does not wait for a process that is in the middle of an `exec`.
pub fn status_of<const COUNT: usize>(
    thread: u32,
    fields: [&str; COUNT],
) -> Result<[String; COUNT], Unseen> {
    let status = read_whole(&open_about_thread(thread, "status")?)?;
    Ok(fields.map(|name| field_of(&status, name).unwrap_or_default().to_owned()))
}

/// The value of a line of `status`. The thread's own name, which is on another line, need not be text.
/// `procfs-core` would refuse the whole file then, and so any thread could hide.
pub fn field_of<'a>(status: &'a [u8], name: &str) -> Option<&'a str> {
    let mut lines = status.split(|&byte| byte == b'\n');
    str::from_utf8(lines.find_map(|line| line.strip_prefix(name.as_bytes()))?.trim_ascii()).ok()
}

/// In ticks since boot. This waits for a process that is in the middle of an `exec`.
pub fn birth_of(process: u32) -> Option<u64> {
    Some(Stat::from_read(open_about_thread(process, "stat").ok()?).ok()?.starttime)
}

/// Leaves out what cannot be listed, so it does not prove that a thread has ended.
pub fn threads_of(process: u32) -> Vec<u32> {
    numbers_in(&format!("{process}/task")).unwrap_or_default()
}

pub fn is_our_thread(thread: u32) -> bool {
    let path = format!("self/task/{thread}");
    mount().is_ok_and(|mount| statx(mount, path, AtFlags::empty(), StatxFlags::empty()).is_ok())
}

pub fn descriptors_of(thread: u32) -> Vec<u32> {
    numbers_in(&format!("{thread}/task/{thread}/fdinfo")).unwrap_or_default()
}

/// This sends no request, so it works for a mount that is dead, and for one that is detached.
pub fn device_behind(thread: u32, descriptor: u32) -> io::Result<u64> {
    let path = format!("{thread}/task/{thread}/fd/{descriptor}");
    let found = statx(mount()?, path, AtFlags::STATX_DONT_SYNC, StatxFlags::empty())?;
    Ok(device_number(found.stx_dev_major.into(), found.stx_dev_minor.into()))
}

/// The device and the inode, if the descriptor can both read and write. This sends no request either.
pub(super) fn mappable_behind(thread: u32, descriptor: u32) -> Option<(u64, InodeId)> {
    let path = format!("{thread}/task/{thread}/fd/{descriptor}");
    let about = |how, fields| statx(mount().ok()?, &path, how, fields).ok();
    let link = about(AtFlags::SYMLINK_NOFOLLOW, StatxFlags::MODE)?;
    Mode::from_raw_mode(link.stx_mode.into()).contains(Mode::RUSR | Mode::WUSR).then_some(())?;
    let file = about(AtFlags::STATX_DONT_SYNC, StatxFlags::INO)?;
    Some((
        device_number(file.stx_dev_major.into(), file.stx_dev_minor.into()),
        InodeId(file.stx_ino),
    ))
}

pub(super) fn numbers_in(directory: &str) -> io::Result<Vec<u32>> {
    let mut numbers = Vec::new();
    for entry in Dir::new(open_with(directory, OFlags::DIRECTORY)?)? {
        numbers.extend(entry?.file_name().to_str().ok().and_then(|it| it.parse::<u32>().ok()));
    }
    Ok(numbers)
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::MetadataExt;

    use super::*;

    #[test]
    fn it_shares_no_inode_with_the_procfs_that_users_see() {
        let ours = open("self/status").unwrap().metadata().unwrap();
        assert_ne!(ours.dev(), std::fs::metadata("/proc/self/status").unwrap().dev());
        assert!(numbers_in(".").unwrap().contains(&std::process::id()));
    }
}
