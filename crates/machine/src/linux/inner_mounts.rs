//! The mounts inside a volume, such as a scratch disk or a read-only bind.
//!
//! What they cover must not show, or jobs would write there. But the kernel takes one away when the
//! check of a name on the way to it fails, and all go with a dead mount. They cannot be moved, since no
//! path leads through that. So the new mount gets a dead one in each place.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, PipeReader};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use glockworks_fuse::device::Device;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{AtFlags, Mode, OFlags, ResolveFlags, StatxFlags, openat2, statx};
use rustix::io::Errno;
use rustix::mount::{
    FsMountFlags, MountAttrFlags, MoveMountFlags, fsconfig_create, fsconfig_set_flag,
    fsconfig_set_string, fsmount, move_mount,
};

use super::mount_table::{describe, is_ours, lines_in, parse_device, stack_at, unescape};
use super::procfs;

/// What the mount table shows as the device of such a mount.
const SOURCE: &str = "lost-in-a-restart";
/// Every node on a machine hears of each change to its table, and those come in bursts.
const REST: Duration = Duration::from_millis(100);
/// A rename moves a place, and the table tells nobody of that.
const LOOK_FOR_RENAMES: Timespec = Timespec { tv_sec: 1, tv_nsec: 0 };

/// From a mount's root. Those inside them are not listed.
pub type Places = BTreeSet<PathBuf>;

/// The connection of the topmost mount at `mount_point`, and the places in it. `None` if that is not ours.
pub fn places_in(mount_point: &Path) -> io::Result<Option<(u64, Places)>> {
    let table = procfs::read("self/mountinfo")?;
    let lines = lines_in(&table);
    Ok(stack_at(&lines, mount_point).first().and_then(|top| {
        let connection = parse_device(&String::from_utf8_lossy(top[2]))?;
        Some((connection, places_under(top, &lines).collect()))
    }))
}

fn places_under(parent: &[&[u8]], lines: &[Vec<&[u8]>]) -> impl Iterator<Item = PathBuf> {
    let start = unescape(parent[4]);
    (lines.iter().filter(move |it| it[1] == parent[0]))
        .filter_map(move |it| Some(Path::new(&unescape(it[4])).strip_prefix(&start).ok()?.into()))
        .filter(|place: &PathBuf| !place.as_os_str().is_empty())
}

/// Whether something of this name is on the way to a mount inside any volume.
pub fn is_on_the_way(name: &[u8]) -> io::Result<bool> {
    let table = procfs::read("self/mountinfo")?;
    let lines = lines_in(&table);
    Ok(lines.iter().filter(|it| is_ours(it)).any(|volume| {
        let bound_folder = PathBuf::from(unescape(volume[3]));
        places_under(volume, &lines)
            .any(|place| bound_folder.join(place).iter().any(|it| it.as_bytes() == name))
    }))
}

/// The places as they were while the last node at a mount point lived. Once it has died, any walk can
/// take a mount out of the table.
#[derive(Clone)]
pub struct Record(pub PathBuf);

impl Record {
    pub fn read(&self) -> Places {
        let bytes = fs::read(&self.0).unwrap_or_default();
        let places = bytes.split(|&byte| byte == 0).filter(|it| !it.is_empty());
        places.map(|it| OsStr::from_bytes(it).into()).collect()
    }

    /// Blocks until the other end of `stop` is closed.
    pub fn keep(
        &self,
        mount_point: &Path,
        connection: u64,
        device: &Device,
        stop: &PipeReader,
    ) -> io::Result<()> {
        let table = procfs::open("self/mountinfo")?;
        let mut written = self.read();
        loop {
            // Asked last, since an abort lets walks take them away too.
            let is_live = |(top, _): &(u64, _)| *top == connection && device.is_connected();
            let places = places_in(mount_point)?.filter(is_live).map(|(_, places)| places);
            let has_any = places.as_ref().is_some_and(|it| !it.is_empty());
            if let Some(places) = places.filter(|it| *it != written) {
                match self.write(&places) {
                    Ok(()) => written = places,
                    Err(error) => {
                        tracing::warn!(%error, "cannot record the mounts inside the volume")
                    }
                }
            }
            let mut news = [PollFd::new(stop, PollFlags::IN), PollFd::new(&table, PollFlags::PRI)];
            let _or_interrupted = poll(&mut news, has_any.then_some(&LOOK_FOR_RENAMES));
            if !news[0].revents().is_empty() {
                return Ok(());
            }
            std::thread::sleep(REST);
        }
    }

    fn write(&self, places: &Places) -> io::Result<()> {
        let draft = self.0.with_added_extension("new");
        fs::write(
            &draft,
            Vec::from_iter(places.iter().map(|it| it.as_os_str().as_bytes())).join(&0),
        )?;
        fs::rename(draft, &self.0)
    }
}

/// Has every call at or beneath `place` give `ENOTCONN`, until it is unmounted or covered. Returns false
/// if there is no such place any more, or it is covered already. It sends requests to the mount.
pub fn seal(root: OwnedFd, place: &Path) -> io::Result<bool> {
    let (flags, how) =
        (OFlags::PATH | OFlags::CLOEXEC, ResolveFlags::NO_SYMLINKS | ResolveFlags::NO_XDEV);
    // The whole may be longer than a path can be.
    let step = |folder: OwnedFd, name| openat2(folder, name, flags, Mode::empty(), how);
    let target = match place.iter().try_fold(root, step) {
        Err(Errno::NOENT | Errno::NOTDIR | Errno::LOOP | Errno::XDEV | Errno::NAMETOOLONG) => {
            return Ok(false);
        }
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
