//! The daemon's own `flock` on a directory, and the programs that wait for such locks.
//!
//! Were a guard to end with the daemon, whoever waited behind it would get a lock that another node has
//! given out. So a copy of each lies in a socket, the *vault*, which the node's three processes share.

use std::collections::BTreeMap;
use std::io::{self, IoSlice};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd, RawFd};
use std::os::unix::net::UnixDatagram;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

use nix::sys::socket::{ControlMessage, MsgFlags, sendmsg};
use rustix::fs::{FlockOperation, Mode, OFlags, flock, openat};
use rustix::mount::{OpenTreeFlags, open_tree};

use super::mount_table::device_number;
use super::{blocking, procfs};
use crate::Guard;

/// The kernel's `SCM_MAX_FD`.
const DESCRIPTORS_PER_MESSAGE: usize = 253;
/// A socket's usual buffer has room for four times as many.
const MOST_LOOSE_MESSAGES: usize = 64;

struct Vault {
    sender: UnixDatagram,
    receiver: UnixDatagram,
    contents: Mutex<Contents>,
}

#[derive(Default)]
struct Contents {
    guards: BTreeMap<RawFd, Arc<OwnedFd>>,
    messages: usize,
    /// Since it was last packed: the messages that were added, and the guards that were dropped.
    loose: usize,
    dropped: usize,
}

impl Vault {
    fn get() -> io::Result<&'static Self> {
        static VAULT: OnceLock<Vault> = OnceLock::new();
        if let Some(vault) = VAULT.get() {
            return Ok(vault);
        }
        let (sender, receiver) = UnixDatagram::pair()?;
        Ok(VAULT.get_or_init(|| Self { sender, receiver, contents: Mutex::default() }))
    }

    fn contents(&self) -> MutexGuard<'_, Contents> {
        self.contents.lock().expect("a panic ends the process")
    }

    fn add(&self, guard: Arc<OwnedFd>) -> io::Result<()> {
        let mut contents = self.contents();
        if contents.loose >= MOST_LOOSE_MESSAGES {
            self.pack(&mut contents)?;
        }
        self.send(&[guard.as_raw_fd()], &mut contents)?;
        contents.loose += 1;
        contents.guards.insert(guard.as_raw_fd(), guard);
        Ok(())
    }

    /// Its copy may stay until others go too, but the last guard leaves the vault empty.
    fn remove(&self, guard: &OwnedFd) {
        let mut contents = self.contents();
        contents.guards.remove(&guard.as_raw_fd());
        contents.dropped += 1;
        if contents.dropped >= contents.guards.len() {
            let _is_tried_again = self.pack(&mut contents);
        }
    }

    /// Nothing can be taken out of the middle of a queue. So all go in again before the old copies come out.
    fn pack(&self, contents: &mut Contents) -> io::Result<()> {
        let (old, all) = (contents.messages, Vec::from_iter(contents.guards.keys().copied()));
        all.chunks(DESCRIPTORS_PER_MESSAGE).try_for_each(|some| self.send(some, contents))?;
        for _ in 0..old {
            self.receiver.recv(&mut [0])?;
            contents.messages -= 1;
        }
        (contents.loose, contents.dropped) = (0, 0);
        Ok(())
    }

    fn send(&self, guards: &[RawFd], contents: &mut Contents) -> io::Result<()> {
        let (byte, rights) = ([IoSlice::new(&[0])], [ControlMessage::ScmRights(guards)]);
        sendmsg::<()>(self.sender.as_raw_fd(), &byte, &rights, MsgFlags::MSG_DONTWAIT, None)?;
        contents.messages += 1;
        Ok(())
    }
}

/// For the node's other processes, which need only keep it open.
pub fn vault() -> io::Result<BorrowedFd<'static>> {
    Ok(Vault::get()?.receiver.as_fd())
}

struct DirectoryGuard(Option<Opened>);

struct Opened {
    directory: Arc<OwnedFd>,
    vault: &'static Vault,
    _mount: OwnedFd,
}

/// Opens the directory that `place` refers to. The requests come from this thread.
pub fn open(place: OwnedFd) -> io::Result<Box<dyn Guard>> {
    // A guard outlasts the program's `close` by a moment, and must not fail an unmount that follows it.
    // So it has a copy of the mount. One that has been detached gives none, and needs none.
    let how = OpenTreeFlags::OPEN_TREE_CLONE
        | OpenTreeFlags::OPEN_TREE_CLOEXEC
        | OpenTreeFlags::AT_EMPTY_PATH;
    let mount = open_tree(&place, "", how).unwrap_or(place);
    let flags = OFlags::RDONLY | OFlags::DIRECTORY | OFlags::CLOEXEC;
    let (directory, vault) = (Arc::new(openat(&mount, ".", flags, Mode::empty())?), Vault::get()?);
    vault.add(Arc::clone(&directory))?;
    Ok(Box::new(DirectoryGuard(Some(Opened { directory, vault, _mount: mount }))))
}

impl DirectoryGuard {
    fn flock(&self, operation: FlockOperation) -> bool {
        flock(&self.0.as_ref().expect("only dropping takes it").directory, operation).is_ok()
    }
}

impl Guard for DirectoryGuard {
    fn try_lock(&self) -> bool {
        self.flock(FlockOperation::NonBlockingLockExclusive)
    }

    fn unlock(&self) {
        self.flock(FlockOperation::Unlock);
    }
}

impl Drop for DirectoryGuard {
    /// To close it may end the file system, which waits for the daemon's answer. So that is a worker's job.
    fn drop(&mut self) {
        self.unlock();
        let opened = self.0.take();
        drop(blocking::start(move || {
            opened.into_iter().for_each(|it| it.vault.remove(&it.directory))
        }));
    }
}

/// A process that waits for a `flock` which the kernel grants by itself.
pub struct Waiter {
    pub process: u32,
    pub device: u64,
    pub inode: u64,
}

/// All those of the machine. It can take some milliseconds.
pub fn waiters() -> io::Result<Vec<Waiter>> {
    let table = procfs::read("locks")?;
    Ok(String::from_utf8_lossy(&table).lines().filter_map(Waiter::parse).collect())
}

impl Waiter {
    fn parse(line: &str) -> Option<Self> {
        let [_, "->", "FLOCK", _, _, process, file, ..] =
            Vec::from_iter(line.split_whitespace())[..]
        else {
            return None;
        };
        let [major, minor, inode] = Vec::from_iter(file.split(':'))[..] else { return None };
        let [major, minor] = [major, minor].map(|it| u64::from_str_radix(it, 16).ok());
        let device = device_number(major?, minor?);
        Some(Self { process: process.parse().ok()?, device, inode: inode.parse().ok()? })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_those_who_wait_for_a_flock_are_waiters() {
        let lines = [
            "1: FLOCK  ADVISORY  WRITE 40 07:1a:900 0 EOF",
            "1:  -> FLOCK  ADVISORY  READ 41 07:1a:900 0 EOF",
            "2: -> POSIX  ADVISORY  WRITE 42 07:1a:901 0 EOF",
        ];
        let found =
            lines.map(|line| Waiter::parse(line).map(|it| (it.process, it.device, it.inode)));
        assert_eq!(found, [None, Some((41, device_number(7, 26), 900)), None]);
    }
}
