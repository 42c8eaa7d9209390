//! Looking at and removing mounts, without ever waiting for one that is stuck.

use std::io;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, bail};
use glockworks_machine::linux::mount_table::unescape;
use nix::errno::Errno;
use nix::mount::{MntFlags, umount2};

/// In the mount table, a snapshot's name follows this.
pub const SNAPSHOTS_SOURCE: &str = "glockworks@";

pub struct Mount {
    /// The same for all mounts of one file system.
    pub device: Vec<u8>,
    /// The folder of the file system that it shows.
    pub root: PathBuf,
    pub point: PathBuf,
    pub kind: String,
    pub is_writable: bool,
    pub is_of_a_snapshot: bool,
}

impl Mount {
    pub fn is_of_a_volume(&self) -> bool {
        glockworks_mount::TYPES.contains(&self.kind.as_str())
    }
}

/// Every mount, from the oldest. Its names need not be UTF-8.
pub fn table() -> Result<Vec<Mount>> {
    let table = std::fs::read("/proc/self/mountinfo")?;
    let mounts = table.split(|&byte| byte == b'\n').filter_map(|line| {
        let fields = Vec::from_iter(line.split(|&byte| byte == b' '));
        let [_, _, device, root, point, options, .., kind, source, shared_options] = fields[..]
        else {
            return None;
        };
        Some(Mount {
            device: device.into(),
            root: unescape(root).into(),
            point: unescape(point).into(),
            kind: String::from_utf8_lossy(kind).into(),
            is_writable: options.starts_with(b"rw") && shared_options.starts_with(b"rw"),
            is_of_a_snapshot: source.starts_with(SNAPSHOTS_SOURCE.as_bytes()),
        })
    });
    Ok(mounts.collect())
}

/// The innermost that `path` is in, by spelling alone.
pub fn around<'a>(mounts: &'a [Mount], path: &Path) -> Option<&'a Mount> {
    let around = mounts.iter().filter(|it| path.starts_with(&it.point));
    around.max_by_key(|it| it.point.components().count())
}

/// Every FUSE mount.
pub fn all() -> Result<Vec<PathBuf>> {
    of_type("fuse")
}

/// The mounts whose type begins so.
pub fn of_type(start: &str) -> Result<Vec<PathBuf>> {
    Ok(table()?.into_iter().filter(|it| it.kind.starts_with(start)).map(|it| it.point).collect())
}

/// Comes before any abort, which would leave the remaining pages in programs' mappings for good.
pub fn outwait_purge(path: &Path) -> Result<()> {
    glockworks_mount::empty_and_abort(path)
        .with_context(|| format!("cannot end the mount on {}", path.display()))
}

/// Fails every call that waits on the mounts at or below `folders`, and takes them away.
pub fn force_off(folders: &[PathBuf]) -> Result<()> {
    let ours = |path: &PathBuf| folders.iter().any(|folder| path.starts_with(folder));
    for path in all()?.into_iter().filter(ours) {
        outwait_purge(&path)?;
        let flags = MntFlags::MNT_FORCE | MntFlags::MNT_DETACH | MntFlags::UMOUNT_NOFOLLOW;
        if umount2(&path, flags) == Err(Errno::EPERM) {
            Command::new("fusermount3").args(["-u", "-z", "-q"]).arg(&path).status()?;
        }
    }
    match all()?.into_iter().find(ours) {
        Some(path) => bail!("cannot unmount {}; try as root", path.display()),
        None => Ok(()),
    }
}

/// Asks a mount for its root's attributes. Another process asks, because a thread that waits for
/// a FUSE daemon cannot be stopped, and would keep this command from ever ending.
pub struct Probe(Child);

impl Probe {
    pub fn start(mount: &Path) -> io::Result<Self> {
        let mut command = Command::new("stat");
        command.arg("--cached=never").arg(mount);
        command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null()).spawn().map(Self)
    }

    /// `None` while the mount has not answered.
    pub fn worked(&mut self) -> io::Result<Option<bool>> {
        Ok(self.0.try_wait()?.map(|status| status.success()))
    }
}

impl Drop for Probe {
    fn drop(&mut self) {
        self.0.kill().ok();
    }
}
