//! Finding each file once, while the farm renames files and folders.
//!
//! The walk goes by descriptors, which no rename or unmount leads astray. But a file can move from a
//! folder that has yet to be listed into one that has been. So all is listed again, until a pass
//! finds that no folder has changed since the one before.

use std::collections::{BTreeMap, HashSet};
use std::ffi::{CStr, OsStr};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use rustix::fs::{CWD, Dir, DirEntry, FileType, Mode, OFlags, Stat, fstat, openat};
use rustix::io::Errno;

/// A farm at work may always be changing some folder.
const MOST_PASSES: u32 = 5;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Id {
    pub device: u64,
    inode: u64,
}

pub struct Found {
    /// As it was when found, and only for messages.
    pub path: PathBuf,
    /// It does not open the file, since that would count as a use.
    pub handle: OwnedFd,
    pub id: Id,
    status: Stat,
}

impl Found {
    /// Only a link that the operator has named is followed.
    pub fn named(path: &Path) -> io::Result<Self> {
        Self::at(CWD, path, OFlags::empty(), path.to_owned())
    }

    fn at(folder: BorrowedFd, name: &Path, flags: OFlags, path: PathBuf) -> io::Result<Self> {
        let handle = openat(folder, name, flags | OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
        let status = fstat(&handle)?;
        Ok(Self { path, handle, id: Id { device: status.st_dev, inode: status.st_ino }, status })
    }

    fn try_clone(&self) -> io::Result<Self> {
        Ok(Self { path: self.path.clone(), handle: self.handle.try_clone()?, ..*self })
    }
}

/// The kernel also says so when it has lost a race with a rename, so this proves nothing.
pub fn is_gone(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::NOENT | Errno::STALE))
}

struct Listing {
    path: PathBuf,
    id: Id,
    entries: Dir,
}

#[derive(Default)]
struct Pass {
    next_top: usize,
    listings: Vec<Listing>,
    folders: HashSet<Id>,
    /// Of every folder's identity and time of change.
    digest: DefaultHasher,
    has_news: bool,
}

/// What was listed, and then was not there.
struct Lost {
    path: PathBuf,
    first_pass: u32,
    last_pass: u32,
}

#[derive(Default)]
pub struct Walk {
    tops: Vec<Found>,
    passes: u32,
    pass: Pass,
    earlier_digest: Option<u64>,
    has_listed_all: bool,
    /// The files that have been handed out, and whatever has been reported as a failure.
    done: HashSet<Id>,
    lost: BTreeMap<Id, Lost>,
}

type Failure = (PathBuf, io::Error);

impl Walk {
    pub fn new(tops: Vec<Found>) -> Self {
        Self { tops, ..Self::default() }
    }

    /// Returns false if no more is needed. Every file that was handed out must have been dealt with.
    pub fn begin_pass(&mut self) -> bool {
        let ended = std::mem::take(&mut self.pass);
        let digest = (self.passes > 0).then(|| ended.digest.finish());
        let is_unchanged = digest.is_some() && digest == self.earlier_digest;
        let is_at_rest = is_unchanged && !ended.has_news;
        self.has_listed_all |= is_unchanged;
        (self.earlier_digest, self.passes) = (digest, self.passes + 1);
        !is_at_rest && self.passes <= MOST_PASSES
    }

    /// Otherwise folders have changed between every two passes, so a file may have slipped past all.
    pub fn has_listed_all(&self) -> bool {
        self.has_listed_all
    }

    pub fn note_lost(&mut self, id: Id, path: PathBuf) {
        let (first_pass, last_pass) = (self.passes, self.passes);
        self.lost.entry(id).or_insert(Lost { path, first_pass, last_pass }).last_pass = last_pass;
        self.done.remove(&id);
        self.pass.has_news = true;
    }

    /// What was deleted is lost only once.
    pub fn elusive(&self) -> Vec<PathBuf> {
        let lost = self.lost.iter().filter(|(id, _)| !self.done.contains(id));
        lost.filter(|(_, it)| it.first_pass < it.last_pass).map(|(_, it)| it.path.clone()).collect()
    }

    /// Goes on with one entry. `None` at the end of the pass.
    fn advance(&mut self) -> Option<Result<Option<Found>, Failure>> {
        let Some(listing) = self.pass.listings.last_mut() else {
            let top = self.tops.get(self.pass.next_top)?;
            self.pass.next_top += 1;
            let (id, path, found) = (top.id, top.path.clone(), top.try_clone());
            return Some(self.visit(id, path, found));
        };
        let outcome = match listing.entries.next() {
            Some(Ok(entry)) => self.visit_entry(&entry),
            ended => {
                let Listing { id, path, .. } = self.pass.listings.pop()?;
                ended.transpose().map(|_| None).or_else(|error| self.fail(id, path, error.into()))
            }
        };
        Some(outcome)
    }

    fn visit_entry(&mut self, entry: &DirEntry) -> Result<Option<Found>, Failure> {
        let folder = self.pass.listings.last().expect("the entry is of this listing");
        let (id, name) = (Id { inode: entry.ino(), ..folder.id }, path_of(entry.file_name()));
        let may_have_data = matches!(
            entry.file_type(),
            FileType::RegularFile | FileType::Directory | FileType::Unknown
        );
        if !may_have_data || [c".", c".."].contains(&entry.file_name()) || self.done.contains(&id) {
            return Ok(None);
        }
        let path = folder.path.join(name);
        let open = |folder| Found::at(folder, name, OFlags::NOFOLLOW, path.clone());
        match folder.entries.fd().map_err(io::Error::from).and_then(open) {
            // Something else is mounted here.
            Ok(found) if found.id.device != id.device => Ok(None),
            found => self.visit(id, path, found),
        }
    }

    fn visit(
        &mut self,
        id: Id,
        path: PathBuf,
        found: io::Result<Found>,
    ) -> Result<Option<Found>, Failure> {
        let found = match found {
            Ok(found) => found,
            Err(error) => return self.fail(id, path, error),
        };
        if found.id != id {
            self.note_lost(id, path);
        }
        let Found { id, status, .. } = found;
        match FileType::from_raw_mode(status.st_mode) {
            FileType::RegularFile if self.done.insert(id) => {
                self.pass.has_news = true;
                return Ok(Some(found));
            }
            FileType::Directory if self.pass.folders.insert(id) => {
                (id, status.st_ctime, status.st_ctime_nsec).hash(&mut self.pass.digest);
                let flags = OFlags::RDONLY | OFlags::DIRECTORY | OFlags::CLOEXEC;
                match openat(&found.handle, c".", flags, Mode::empty()).and_then(Dir::new) {
                    Ok(entries) => {
                        self.pass.listings.push(Listing { path: found.path, id, entries })
                    }
                    Err(error) => return self.fail(id, found.path, error.into()),
                }
                self.lost.remove(&id);
            }
            _ => {}
        }
        Ok(None)
    }

    /// Each failure is reported once.
    fn fail(&mut self, id: Id, path: PathBuf, error: io::Error) -> Result<Option<Found>, Failure> {
        if is_gone(&error) {
            self.note_lost(id, path);
        } else if self.done.insert(id) {
            return Err((path, error));
        }
        Ok(None)
    }
}

impl Iterator for Walk {
    type Item = Result<Found, Failure>;

    fn next(&mut self) -> Option<Self::Item> {
        std::iter::from_fn(|| self.advance()).find_map(Result::transpose)
    }
}

fn path_of(name: &CStr) -> &Path {
    Path::new(OsStr::from_bytes(name.to_bytes()))
}
