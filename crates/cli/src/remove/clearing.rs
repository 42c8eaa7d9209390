//! One pass over a tree, which deletes what it can and keeps only the way down to where it is.
//!
//! Unlike `rm -r`, it does not go on emptying a folder that has been moved out from under it: before
//! each deletion it checks that every folder on the way down still has its name.

use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;

use nix::unistd::geteuid;
use rustix::fs::{AtFlags, Dir, FileType, OFlags, StatxFlags, fgetxattr, fstat, statx, unlinkat};
use rustix::io::{Errno, Result};

use super::volume::open_beneath;

/// A failure's path is shortened to so many of its last parts.
const PARTS_SHOWN: usize = 8;

struct Level {
    name: OsString,
    inode: u64,
    entries: Dir,
}

struct Pass<'a, F> {
    parent: &'a File,
    lost_groups: &'a [u32],
    levels: Vec<Level>,
    count: F,
    failures: u64,
    first_failure: Option<String>,
}

/// A lookup is coherent by itself, and an inode's number needs no fresh attributes.
fn inode_at(folder: impl AsFd, name: &OsStr) -> Result<u64> {
    let how = AtFlags::SYMLINK_NOFOLLOW | AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
    Ok(statx(folder, name, how, StatxFlags::INO)?.stx_ino)
}

pub fn is_named(folder: impl AsFd, name: &OsStr, inode: u64) -> Result<bool> {
    match inode_at(folder, name) {
        Err(Errno::NOENT | Errno::STALE) => Ok(false),
        found => Ok(found? == inode),
    }
}

/// A group can have fewer rights than others, so a worker that lacks one could do more than its user.
fn may_bar(groups: &[u32], folder: &File) -> Result<bool> {
    if groups.is_empty() {
        return Ok(false);
    }
    let seen = fstat(folder)?;
    let has_a_list = match fgetxattr(folder, "system.posix_acl_access", &mut [0_u8; 0]) {
        Err(Errno::NODATA | Errno::NOTSUP) => false,
        found => found.map(|_| true)?,
    };
    Ok(seen.st_uid != geteuid().as_raw() && (has_a_list || groups.contains(&seen.st_gid)))
}

/// Calls `count` for each name that goes, and says what had to be left. It fails if the mount does.
pub fn clear(
    parent: &File,
    name: &OsStr,
    inode: u64,
    lost_groups: &[u32],
    count: impl FnMut(),
) -> Result<Option<String>> {
    if !is_named(parent, name, inode)? {
        return Ok(None);
    }
    let mut pass =
        Pass { parent, lost_groups, levels: Vec::new(), count, failures: 0, first_failure: None };
    pass.enter(name)?;
    // The name may have changed hands since that look.
    pass.levels.retain(|top| top.inode == inode);
    while let Some(level) = pass.levels.last_mut() {
        match level.entries.next() {
            Some(Ok(entry)) => match entry.file_name().to_bytes() {
                b"." | b".." => {}
                name if entry.file_type() == FileType::Directory => {
                    pass.enter(OsStr::from_bytes(name))?
                }
                name => pass.delete(OsStr::from_bytes(name), AtFlags::empty())?,
            },
            Some(Err(error)) => pass.note_failure("".as_ref(), error)?,
            None => {
                let name = std::mem::take(&mut level.name);
                pass.levels.pop();
                pass.delete(&name, AtFlags::REMOVEDIR)?;
            }
        }
    }
    Ok(pass.first_failure.map(|first| format!("{} left, such as {first}", pass.failures)))
}

impl<F: FnMut()> Pass<'_, F> {
    /// The folder that holds the level at `depth`.
    fn above(&self, depth: usize) -> Result<BorrowedFd<'_>> {
        depth.checked_sub(1).map_or(Ok(self.parent.as_fd()), |it| self.levels[it].entries.fd())
    }

    fn enter(&mut self, name: &OsStr) -> Result<()> {
        let open = || {
            let folder =
                open_beneath(self.above(self.levels.len())?, name.as_ref(), OFlags::DIRECTORY)?;
            if may_bar(self.lost_groups, &folder)? {
                return Err(Errno::ACCESS);
            }
            let inode = inode_at(&folder, "".as_ref())?;
            Ok(Level { name: name.into(), inode, entries: Dir::new(folder)? })
        };
        match open() {
            Ok(level) => self.levels.push(level),
            Err(Errno::ACCESS) => {
                // It may be empty.
                self.delete(name, AtFlags::REMOVEDIR)?;
                if inode_at(self.above(self.levels.len())?, name).is_ok() {
                    self.note_failure(name, Errno::ACCESS)?;
                }
            }
            Err(Errno::XDEV) => self.note_failure(name, Errno::BUSY)?,
            Err(error) => self.note_failure(name, error)?,
        }
        Ok(())
    }

    fn delete(&mut self, name: &OsStr, kind: AtFlags) -> Result<()> {
        for (depth, level) in self.levels.iter().enumerate() {
            match is_named(self.above(depth)?, &level.name, level.inode) {
                Ok(true) => continue,
                Ok(false) => {}
                Err(error) => self.note_failure("".as_ref(), error)?,
            }
            self.levels.truncate(depth);
            return Ok(());
        }
        match unlinkat(self.above(self.levels.len())?, name, kind) {
            Ok(()) => (self.count)(),
            // What is left in it has been counted, or is new.
            Err(Errno::NOTEMPTY) => {}
            Err(error) => self.note_failure(name, error)?,
        }
        Ok(())
    }

    fn note_failure(&mut self, name: &OsStr, error: Errno) -> Result<()> {
        match error {
            Errno::NOENT | Errno::STALE => return Ok(()),
            Errno::NOTCONN | Errno::CONNABORTED => return Err(error),
            // If this works, then the fault is one file's and not the cluster's.
            Errno::IO => rustix::fs::fsync(self.parent)?,
            _ => {}
        }
        self.failures += 1;
        self.first_failure.get_or_insert_with(|| {
            let first = self.levels.len().saturating_sub(PARTS_SHOWN).max(1);
            let way = self.levels.iter().skip(first).map(|it| &*it.name);
            format!("{}: {error}", PathBuf::from_iter(way.chain([name])).display())
        });
        Ok(())
    }
}
