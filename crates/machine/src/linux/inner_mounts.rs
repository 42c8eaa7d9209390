//! The mounts inside a dead mount, such as a scratch disk or a read-only bind.
//!
//! They go when it does. They cannot be moved, since no path leads through a dead mount. What they
//! covered must not show, or jobs would write there. So the new mount gets a dead one in each place.

use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, Mode, OFlags, ResolveFlags, StatxFlags, openat2, statx};
use rustix::io::Errno;
use rustix::mount::{
    FsMountFlags, MountAttrFlags, MoveMountFlags, fsconfig_create, fsconfig_set_flag,
    fsconfig_set_string, fsmount, move_mount,
};

use super::mount_table::{describe, lines_at, unescape};
use super::procfs;

/// What the mount table shows as the device of such a mount.
const SOURCE: &str = "lost-in-a-restart";

/// Where they are in the topmost mount at `mount_point`, from its root. Those inside them are not listed.
pub fn places_in(mount_point: &Path) -> io::Result<BTreeSet<PathBuf>> {
    let Some(top) = lines_at(mount_point)?.into_iter().next() else { return Ok(BTreeSet::new()) };
    let table = procfs::read("self/mountinfo")?;
    let places = table.split(|&byte| byte == b'\n').filter_map(|line| {
        let fields = Vec::from_iter(line.split(|&byte| byte == b' '));
        let [_, parent, _, _, path, ..] = fields[..] else { return None };
        let path = (parent == top[0].as_bytes()).then(|| PathBuf::from(unescape(path)))?;
        Some(path.strip_prefix(mount_point).ok()?.to_owned())
    });
    Ok(places.filter(|place| !place.as_os_str().is_empty()).collect())
}

/// Has every call at or beneath `place` give `ENOTCONN`, until it is unmounted or covered. Returns false
/// if there is no such place any more, or it is covered already. It sends requests to the mount.
pub fn seal(root: &OwnedFd, place: &Path) -> io::Result<bool> {
    let how = ResolveFlags::NO_SYMLINKS | ResolveFlags::NO_XDEV;
    let target = match openat2(root, place, OFlags::PATH | OFlags::CLOEXEC, Mode::empty(), how) {
        Err(Errno::NOENT | Errno::NOTDIR | Errno::LOOP | Errno::XDEV) => return Ok(false),
        target => target?,
    };
    let found =
        statx(&target, "", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::TYPE)?;
    let is_folder = u32::from(found.stx_mode) & libc::S_IFMT == libc::S_IFDIR;
    let dead = make_dead(if is_folder { libc::S_IFDIR } else { libc::S_IFREG })?;
    let how = MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH | MoveMountFlags::MOVE_MOUNT_T_EMPTY_PATH;
    move_mount(dead, "", target, "", how)?;
    Ok(true)
}

/// Its connection ends as this returns. It has no subtype, so nothing takes it for a node's mount.
fn make_dead(root_type: u32) -> io::Result<OwnedFd> {
    let device = File::options().read(true).write(true).open("/dev/fuse")?;
    let filesystem = describe("fuse", device.as_raw_fd(), root_type)?;
    fsconfig_set_string(&filesystem, "source", SOURCE)?;
    fsconfig_set_flag(&filesystem, "allow_other")?;
    fsconfig_create(&filesystem)?;
    Ok(fsmount(filesystem, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::empty())?)
}
