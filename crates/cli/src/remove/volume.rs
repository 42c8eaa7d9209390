//! Finding a volume's root among this machine's mounts, and folders beneath it.

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use glockworks_machine::linux::own_mount::{node_and_generation, open_by_handle};
use glockworks_mount::TYPES;
use procfs::process::{MountInfo, Process};
use rustix::fs::{Mode, OFlags, ResolveFlags, openat2};
use serde::{Deserialize, Serialize};

pub struct Volume {
    pub mount_point: PathBuf,
    device: String,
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

/// The mount table writes these four in octal.
fn mount_point(mount: &MountInfo) -> PathBuf {
    let escapes = [("\\040", " "), ("\\011", "\t"), ("\\012", "\n"), ("\\134", "\\")];
    let text = mount.mount_point.to_string_lossy().into_owned();
    escapes.iter().fold(text, |text, (escape, plain)| text.replace(escape, plain)).into()
}

impl Volume {
    fn at(mount: &MountInfo) -> Option<Self> {
        let is_whole = TYPES.contains(&mount.fs_type.as_str()) && mount.root == "/";
        is_whole.then(|| Self { mount_point: mount_point(mount), device: mount.majmin.clone() })
    }

    /// Those that can be written to.
    pub fn all() -> Result<Vec<Self>> {
        let mut mounts = Process::myself()?.mountinfo()?.0;
        mounts.retain(|it| {
            it.mount_options.contains_key("rw") && it.super_options.contains_key("rw")
        });
        Ok(Self::distinct(mounts.iter().filter_map(Self::at).collect()))
    }

    pub fn distinct(mut volumes: Vec<Self>) -> Vec<Self> {
        volumes.sort_by(|one, other| one.device.cmp(&other.device));
        volumes.dedup_by(|one, other| one.device == other.device);
        volumes
    }

    pub fn of(path: &Path) -> Result<Self> {
        let real =
            path.canonicalize().with_context(|| format!("cannot find {}", path.display()))?;
        let mounts = Process::myself()?.mountinfo()?.0;
        let around = mounts.iter().filter(|it| real.starts_with(mount_point(it)));
        match around.max_by_key(|it| it.mount_point.components().count()).and_then(Self::at) {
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
