//! Looking at and removing mounts, without ever waiting for one that is stuck.

use std::io;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, bail};
use nix::errno::Errno;
use nix::mount::{MntFlags, umount2};

/// Every FUSE mount.
pub fn all() -> Result<Vec<PathBuf>> {
    of_type("fuse")
}

/// The mounts whose type begins so.
pub fn of_type(start: &str) -> Result<Vec<PathBuf>> {
    let unescaped = |path: &str| {
        let escapes = [("\\040", " "), ("\\011", "\t"), ("\\012", "\n"), ("\\134", "\\")];
        escapes.iter().fold(path.to_owned(), |path, (code, text)| path.replace(code, text)).into()
    };
    let table = String::from_utf8_lossy(&std::fs::read("/proc/self/mounts")?).into_owned();
    let mounts = table.lines().filter_map(|line| match line.split(' ').collect::<Vec<_>>()[..] {
        [_, path, kind, ..] if kind.starts_with(start) => Some(unescaped(path)),
        _ => None,
    });
    Ok(mounts.collect())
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
