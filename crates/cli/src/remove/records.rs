//! The volume's list of unfinished removals: a folder in its root, with a small file for each.
//!
//! A record is synced before its tree is hidden, and discarded only once the tree's end is synced.
//! Whoever works on it holds its lock, which goes with a dead process or node. Its owner is the user
//! who asked, which nobody else can fake.

use std::ffi::{OsStr, OsString};
use std::fs::{self, File};
use std::io::{Read, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use nix::fcntl::{FcntlArg, fcntl};
use nix::unistd::{getegid, geteuid, getgroups};
use rustix::fs::{AtFlags, Dir, Mode, OFlags, openat, unlinkat};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use xattr::FileExt;

use super::volume::{Handle, Volume, open_beneath, sync_folder};

const FOLDER: &str = ".removals";
const PROGRESS: &str = "user.progress";
const PRIVATE: u32 = 0o600;
/// Any `chown` clears this bit, so a file that has it was not given to its owner by somebody else.
const SIGNED: u32 = libc::S_ISUID | PRIVATE;
const RECORD_BYTES_MAX: u64 = 1 << 20;

/// It never changes.
#[derive(Serialize, Deserialize)]
pub struct Order {
    /// From the volume's root. It need not be UTF-8.
    path: Vec<u8>,
    pub parent: Handle,
    pub top_inode: u64,
    /// The caller's, with the main one first.
    pub groups: Vec<u32>,
    /// So that a copy of a record, or a file that its owner was sent, is no order.
    own_inode: u64,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Progress {
    pub removed: u64,
    /// Why it was given up.
    pub problem: Option<String>,
}

pub struct Records(File);

pub struct Record {
    pub name: OsString,
    pub user: u32,
    pub order: Order,
    /// False on a gateway's mount or a read-only one, where it can only be looked at.
    pub can_be_taken: bool,
    file: File,
    folder: File,
}

/// What the tree is called while the record of this name stands.
pub fn hidden_name(record: &OsStr) -> OsString {
    OsString::from_iter([".removing-".as_ref(), record])
}

pub fn own_groups() -> Result<Vec<u32>> {
    Ok([getegid()].into_iter().chain(getgroups()?).map(Into::into).collect())
}

fn whole_file(kind: i32) -> libc::flock {
    libc::flock { l_type: kind as i16, l_whence: 0, l_start: 0, l_len: 0, l_pid: 0 }
}

impl Order {
    pub fn new(path: PathBuf, parent: Handle, top_inode: u64) -> Result<Self> {
        ensure!(!path.starts_with(FOLDER), "it holds the list of removals");
        let path = path.into_os_string().into_encoded_bytes();
        Ok(Self { path, parent, top_inode, groups: own_groups()?, own_inode: 0 })
    }

    pub fn path(&self) -> &Path {
        OsStr::from_bytes(&self.path).as_ref()
    }
}

impl Records {
    /// `None` if the volume has had no removal.
    pub fn of(volume: &Volume) -> Result<Option<Self>> {
        let path = volume.mount_point.join(FOLDER);
        let folder = match volume.open_folder(FOLDER.as_ref()) {
            Err(Errno::NOENT) => return Ok(None),
            Err(Errno::ACCESS) => bail!(Self::refusal(volume)),
            opened => opened.with_context(|| format!("cannot open {}", path.display()))?,
        };
        Ok(Some(Self(folder)))
    }

    fn refusal(volume: &Volume) -> String {
        format!(
            "only root may do this here; root can let everybody with `install -d -m 1777 {}`",
            volume.mount_point.join(FOLDER).display()
        )
    }

    /// The record is durable, and taken.
    pub fn add(volume: &Volume, order: Order) -> Result<Record> {
        Self::try_to_add(volume, order).map_err(|error| {
            let of_io = error.downcast_ref().and_then(Errno::from_io_error);
            match of_io.or(error.downcast_ref().copied()) {
                Some(Errno::ACCESS) => anyhow::anyhow!(Self::refusal(volume)),
                Some(Errno::NOSPC | Errno::DQUOT) => {
                    error.context("no room for its record; first delete a few files with rm")
                }
                Some(Errno::ROFS) => error.context(
                    "a read-only mount or a gateway's can keep no record of it; use another node, \
                     or rm -r for a published folder",
                ),
                _ => error,
            }
        })
    }

    fn try_to_add(volume: &Volume, mut order: Order) -> Result<Record> {
        if geteuid().is_root() {
            match fs::DirBuilder::new().mode(0o700).create(volume.mount_point.join(FOLDER)) {
                Err(error) if error.kind() == std::io::ErrorKind::AlreadyExists => {}
                made => made.and_then(|()| sync_folder(&File::open(&volume.mount_point)?))?,
            }
        }
        let Self(folder) = Self::of(volume)?.ok_or(Errno::ACCESS)?;
        let name = OsString::from(format!("{:016x}", rand::random::<u64>()));
        let flags = OFlags::RDWR | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
        let file = File::from(openat(&folder, &name, flags, Mode::from_raw_mode(PRIVATE))?);
        let created = file.metadata()?;
        order.own_inode = created.ino();
        let record = Record { name, user: created.uid(), order, can_be_taken: true, file, folder };
        let fill = || {
            // Nobody else tries for the lock of an empty file.
            fcntl(&record.file, FcntlArg::F_OFD_SETLKW(&whole_file(libc::F_WRLCK)))?;
            (&record.file).write_all(&serde_json::to_vec(&record.order)?)?;
            record.file.set_permissions(fs::Permissions::from_mode(SIGNED))?;
            record.file.sync_all().and_then(|()| sync_folder(&record.folder))
        };
        fill().inspect_err(|_| drop(record.discard()))?;
        Ok(record)
    }

    /// Those that this user may read, one at a time.
    pub fn all(&self) -> Result<impl Iterator<Item = Result<Record>>> {
        let read = |entry: rustix::io::Result<rustix::fs::DirEntry>| {
            self.get(OsStr::from_bytes(entry?.file_name().to_bytes()))
        };
        Ok(Dir::read_from(&self.0)?.map(read).filter_map(Result::transpose))
    }

    /// Anybody may have put anything in the folder. What is no record is passed over.
    pub fn get(&self, name: &OsStr) -> Result<Option<Record>> {
        let is_signed_file = |mode| mode == libc::S_IFREG | SIGNED;
        let open = |access| {
            let seen = rustix::fs::statat(&self.0, name, AtFlags::SYMLINK_NOFOLLOW)?;
            let open = || open_beneath(&self.0, name.as_ref(), access | OFlags::NONBLOCK);
            is_signed_file(seen.st_mode).then(open).transpose()
        };
        let (opened, can_be_taken) = match open(OFlags::RDWR) {
            Err(Errno::ROFS) => (open(OFlags::RDONLY), false),
            opened => (opened, true),
        };
        let file = match opened {
            Ok(Some(file)) => file,
            Ok(None) | Err(Errno::NOENT | Errno::STALE | Errno::ACCESS) => return Ok(None),
            // It has a lease, or is immutable.
            Err(Errno::AGAIN | Errno::PERM) => return Ok(None),
            Err(error) => return Err(error).context("cannot read the list of removals"),
        };
        let (seen, mut text) = (file.metadata()?, Vec::new());
        if !is_signed_file(seen.mode()) || seen.nlink() != 1 {
            return Ok(None);
        }
        (&file).take(RECORD_BYTES_MAX).read_to_end(&mut text)?;
        let order = serde_json::from_slice::<Order>(&text).ok();
        let Some(order) = order.filter(|it| it.own_inode == seen.ino()) else { return Ok(None) };
        let folder = self.0.try_clone()?;
        Ok(Some(Record { name: name.into(), user: seen.uid(), order, can_be_taken, file, folder }))
    }
}

impl Record {
    /// False if somebody else has it, or has finished it.
    pub fn take(&self) -> Result<bool> {
        match fcntl(&self.file, FcntlArg::F_OFD_SETLK(&whole_file(libc::F_WRLCK))) {
            Err(nix::Error::EAGAIN | nix::Error::EACCES) => Ok(false),
            Err(error) => Err(error.into()),
            Ok(_) => Ok(self.file.metadata()?.nlink() > 0),
        }
    }

    pub fn is_taken(&self) -> Result<bool> {
        let mut lock = whole_file(libc::F_WRLCK);
        fcntl(&self.file, FcntlArg::F_OFD_GETLK(&mut lock))?;
        Ok(lock.l_type != libc::F_UNLCK as i16)
    }

    pub fn progress(&self) -> Result<Progress> {
        let value = self.file.get_xattr(PROGRESS)?;
        Ok(value.and_then(|it| serde_json::from_slice(&it).ok()).unwrap_or_default())
    }

    pub fn note(&self, progress: &Progress) -> Result<()> {
        Ok(self.file.set_xattr(PROGRESS, &serde_json::to_vec(progress)?)?)
    }

    pub fn discard(&self) -> Result<()> {
        Ok(unlinkat(&self.folder, &self.name, AtFlags::empty())?)
    }
}

impl Drop for Record {
    /// A close gives the lock back only a little later, when the next worker may have come and gone.
    fn drop(&mut self) {
        _ = fcntl(&self.file, FcntlArg::F_OFD_SETLK(&whole_file(libc::F_UNLCK)));
    }
}
