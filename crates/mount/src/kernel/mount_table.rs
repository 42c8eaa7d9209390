//! Mounting and unmounting, without ever sending a request to the mount itself.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use nix::fcntl::OFlag;
use nix::mount::{MntFlags, MsFlags};
use nix::sys::stat::Mode;
use nix::unistd::{getegid, geteuid};

use super::Device;

const TYPE: &str = "fuse.glockworks";

/// What an operator may choose to forbid on one mount. The kernel enforces it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Restrictions {
    pub read_only: bool,
    pub no_exec: bool,
}

impl Restrictions {
    /// Root on one node must not be able to plant a way to root on another, whatever is chosen.
    fn flags(self) -> MsFlags {
        let mut flags = MsFlags::MS_NOSUID | MsFlags::MS_NODEV | MsFlags::MS_NOATIME;
        flags.set(MsFlags::MS_RDONLY, self.read_only);
        flags.set(MsFlags::MS_NOEXEC, self.no_exec);
        flags
    }
}

pub fn mount(
    device: &Device,
    source: &str,
    path: &Path,
    restrictions: Restrictions,
) -> io::Result<u64> {
    let options = format!(
        "fd={},rootmode={:o},user_id={},group_id={},default_permissions,allow_other",
        device.as_raw_fd(),
        libc::S_IFDIR,
        geteuid(),
        getegid(),
    );
    let flags = restrictions.flags();
    nix::mount::mount(Some(source), path, Some(TYPE), flags, Some(options.as_str()))?;
    connection_at(path)?.ok_or_else(|| io::Error::other("the mount is not in the mount table"))
}

/// Making a mount read-only first has the kernel write its dirty pages.
pub fn remount(path: &Path, restrictions: Restrictions) -> io::Result<()> {
    let flags = restrictions.flags() | MsFlags::MS_REMOUNT;
    Ok(nix::mount::mount(None::<&str>, path, None::<&str>, flags, None::<&str>)?)
}

/// The number of the FUSE connection at `path`, if the topmost mount there is one of ours.
pub fn connection_at(path: &Path) -> io::Result<Option<u64>> {
    Ok(field_at(path, 2)?.and_then(|device| device.strip_prefix("0:")?.parse().ok()))
}

/// Those in force at `path`, if the topmost mount there is one of ours.
pub fn restrictions_at(path: &Path) -> io::Result<Option<Restrictions>> {
    Ok(field_at(path, 5)?.map(|options| {
        let has = |wanted| options.split(',').any(|option| option == wanted);
        Restrictions { read_only: has("ro"), no_exec: has("noexec") }
    }))
}

fn field_at(path: &Path, position: usize) -> io::Result<Option<String>> {
    let table = std::fs::read("/proc/self/mountinfo")?;
    let wanted = escape(path);
    let mounts = table.rsplit(|&byte| byte == b'\n');
    let topmost = mounts
        .map(|line| line.split(|&byte| byte == b' ').collect::<Vec<_>>())
        .find(|fields| fields.get(4) == Some(&wanted.as_slice()));
    Ok(topmost
        .filter(|fields| fields.contains(&TYPE.as_bytes()))
        .map(|fields| String::from_utf8_lossy(fields[position]).into_owned()))
}

/// Keeps a mount in being, in the tree or out of it.
///
/// Whoever lets go of a mount last frees all the names and inodes that the kernel has of it. After
/// a scan of a large volume that takes minutes, so dropping this leaves it to a thread of its own.
pub struct Anchor(Option<OwnedFd>);

impl Anchor {
    /// `None` if another mount has taken this one's place.
    fn at(path: &Path, connection: u64) -> io::Result<Option<Self>> {
        if connection_at(path)? != Some(connection) {
            return Ok(None);
        }
        let root = nix::fcntl::open(path, OFlag::O_PATH | OFlag::O_CLOEXEC, Mode::empty())?;
        Ok(Some(Self(Some(root))))
    }
}

impl Drop for Anchor {
    fn drop(&mut self) {
        let root = self.0.take();
        let thread = std::thread::Builder::new().name("unmount".into());
        let _closed_here_otherwise = thread.spawn(move || drop(root));
    }
}

/// Takes the mount out of the tree, unless another has taken its place. It is served for as long
/// as the anchor or an open file keeps it.
pub fn detach(path: &Path, connection: u64) -> io::Result<Option<Anchor>> {
    unmount(path, connection, MntFlags::MNT_DETACH)
}

/// As [`detach`], and ends every call on the mount with an error, now and later.
pub fn abort(path: &Path, connection: u64) -> io::Result<()> {
    unmount(path, connection, MntFlags::MNT_DETACH | MntFlags::MNT_FORCE).map(drop)
}

/// Ends every call on the mount with `ENOTCONN`, now and later, but leaves it in place. Without it,
/// programs would take the bare mount point for an empty volume, and write to the local disk.
pub fn sever(path: &Path, connection: u64) -> io::Result<()> {
    // A forced unmount cuts the connection first, and then gives up on a mount that is anchored.
    match unmount(path, connection, MntFlags::MNT_FORCE) {
        Err(error) if error.kind() == io::ErrorKind::ResourceBusy => Ok(()),
        outcome => outcome.map(drop),
    }
}

fn unmount(path: &Path, connection: u64, flags: MntFlags) -> io::Result<Option<Anchor>> {
    let Some(anchor) = Anchor::at(path, connection)? else { return Ok(None) };
    nix::mount::umount2(path, flags)?;
    Ok(Some(anchor))
}

fn escape(path: &Path) -> Vec<u8> {
    let escape_byte = |&byte: &u8| match byte {
        b' ' | b'\t' | b'\n' | b'\\' => format!("\\{byte:03o}").into_bytes(),
        _ => vec![byte],
    };
    path.as_os_str().as_bytes().iter().flat_map(escape_byte).collect()
}
