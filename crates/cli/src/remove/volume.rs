//! Finding a volume's root among this machine's mounts, and folders beneath it.

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use glockworks_machine::linux::own_mount::{node_and_generation, open_by_handle};
use rustix::fs::{Mode, OFlags, ResolveFlags, openat2};
use serde::{Deserialize, Serialize};

use crate::local::mounts::{self, Mount};

pub struct Volume {
    pub mount_point: PathBuf,
    device: Vec<u8>,
    is_writable: bool,
}

/// Stands for one inode on every node, wherever it is moved.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Handle((u64, u32));

impl Handle {
    pub fn of(file: &File) -> io::Result<Self> {
        node_and_generation(file).map(Self)
    }
}

/// Follows no link, and enters no other mount.
pub fn open_beneath(folder: impl AsFd, path: &Path, flags: OFlags) -> rustix::io::Result<File> {
    let how = ResolveFlags::BENEATH | ResolveFlags::NO_SYMLINKS | ResolveFlags::NO_XDEV;
    let flags = flags | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    openat2(folder, Path::new(".").join(path), flags, Mode::empty(), how).map(File::from)
}

/// A folder's first sync on a mount may report what an earlier daemon lost there, however long ago.
/// That is told once, so the second speaks of what is there now.
pub fn sync_folder(folder: &File) -> io::Result<()> {
    folder.sync_all().or_else(|_| folder.sync_all())
}

impl Volume {
    fn at(mount: &Mount) -> Option<Self> {
        (mount.is_of_a_volume() && mount.root == Path::new("/")).then(|| Self {
            mount_point: mount.point.clone(),
            device: mount.device.clone(),
            is_writable: mount.is_writable,
        })
    }

    /// A snapshot has only the records of its time, so it is left out.
    pub fn all() -> Result<Vec<Self>> {
        let live = mounts::table()?.into_iter().filter(|it| !it.is_of_a_snapshot);
        Ok(Self::distinct(live.filter_map(|it| Self::at(&it)).collect()))
    }

    /// One mount of each, and a writable one if there is any.
    pub fn distinct(mut volumes: Vec<Self>) -> Vec<Self> {
        volumes.sort_by_key(|it| (it.device.clone(), !it.is_writable));
        volumes.dedup_by(|one, other| one.device == other.device);
        volumes
    }

    pub fn of(path: &Path) -> Result<Self> {
        let real =
            path.canonicalize().with_context(|| format!("cannot find {}", path.display()))?;
        match mounts::around(&mounts::table()?, &real).and_then(Self::at) {
            Some(volume) => Ok(volume),
            None => bail!(
                "{} is not in a mount of a whole Glockworks volume; give a path under a node's \
                 mount point",
                real.display()
            ),
        }
    }

    /// From the volume's root, for a path that has no links.
    pub fn inside<'a>(&self, path: &'a Path) -> Result<&'a Path> {
        Ok(path.strip_prefix(&self.mount_point)?)
    }

    /// From the volume's root, or `None` if the folder has been removed. Only root can ask.
    pub fn locate(&self, Handle((node, generation)): Handle) -> Result<Option<PathBuf>> {
        let (root, flags) = (File::open(&self.mount_point)?, libc::O_RDONLY | libc::O_DIRECTORY);
        let folder = match open_by_handle(root.as_raw_fd(), node, generation, flags) {
            Err(error) if error.raw_os_error() == Some(libc::ESTALE) => return Ok(None),
            opened => File::from(opened?),
        };
        let path = std::fs::read_link(format!("/proc/self/fd/{}", folder.as_raw_fd()))?;
        Ok((folder.metadata()?.nlink() > 0).then_some(self.inside(&path)?.into()))
    }

    pub fn open_folder(&self, inside: &Path) -> rustix::io::Result<File> {
        let root =
            rustix::fs::open(&self.mount_point, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
        open_beneath(root, inside, OFlags::DIRECTORY)
    }
}
