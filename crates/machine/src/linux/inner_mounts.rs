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

use super::mount_table::{describe, lines_in, parse_device, stack_at, unescape};
use super::procfs;
use super::run_folder::path_of;

/// What the mount table shows as the device of such a mount.
const SOURCE: &str = "lost-in-a-restart";
/// Every node on a machine hears of each change to its table, and those come in bursts.
const REST: Duration = Duration::from_millis(100);
/// A rename moves a place, and the table tells nobody of that.
const LOOK_FOR_RENAMES: Timespec = Timespec { tv_sec: 1, tv_nsec: 0 };

/// From a mount's root. Those inside them are not listed.
pub type Places = BTreeSet<PathBuf>;

/// Those in the topmost mount at `mount_point`, if that is ours.
pub fn places_in(mount_point: &Path) -> io::Result<Places> {
    let table = procfs::read("self/mountinfo")?;
    let lines = lines_in(&table);
    let top = stack_at(&lines, mount_point).into_iter().take(1);
    Ok(top.flat_map(|it| places_under(it, &lines)).collect())
}

fn places_under(parent: &[&[u8]], lines: &[Vec<&[u8]>]) -> impl Iterator<Item = PathBuf> {
    let start = unescape(parent[4]);
    (lines.iter().filter(move |it| it[1] == parent[0]))
        .filter_map(move |it| Some(Path::new(&unescape(it[4])).strip_prefix(&start).ok()?.into()))
        .filter(|place: &PathBuf| !place.as_os_str().is_empty())
}

/// What is inside the mount of the node at a mount point, or was while that lived.
///
/// The table will not do. Once the node has died, any walk can take a mount out of it. And reading it
/// waits for whoever is changing any table, which neither the event loop nor the supervisor may do.
#[derive(Clone)]
pub struct Record {
    mount_point: PathBuf,
    /// The files of the places, and of the names on the way to a mount through any bind.
    paths: [PathBuf; 2],
}

impl Record {
    pub fn at(mount_point: &Path) -> Self {
        let paths = ["mounts", "ways"].map(|kind| path_of(mount_point, kind));
        Self { mount_point: mount_point.into(), paths }
    }

    pub fn places(&self) -> Places {
        read(&self.paths[0])
    }

    pub fn is_on_the_way(&self, name: &[u8]) -> bool {
        read(&self.paths[1]).contains(Path::new(OsStr::from_bytes(name)))
    }

    /// Blocks until the other end of `stop` is closed.
    pub fn keep(&self, connection: u64, device: &Device, stop: &PipeReader) -> io::Result<()> {
        let table = procfs::open("self/mountinfo")?;
        loop {
            let must_look_again = self.renew(connection, device).unwrap_or_else(|error| {
                tracing::warn!(%error, "cannot record the mounts inside the volume yet");
                true
            });
            let mut news = [PollFd::new(stop, PollFlags::IN), PollFd::new(&table, PollFlags::PRI)];
            let _or_interrupted = poll(&mut news, must_look_again.then_some(&LOOK_FOR_RENAMES));
            if !news[0].revents().is_empty() {
                return Ok(());
            }
            std::thread::sleep(REST);
        }
    }

    /// Returns whether there are any.
    fn renew(&self, connection: u64, device: &Device) -> io::Result<bool> {
        // Asked last, since an abort lets walks take them away too.
        let Some(lists) = self.find(connection)?.filter(|_| device.is_connected()) else {
            return Ok(false);
        };
        self.paths.iter().zip(&lists).try_for_each(|(path, list)| update(path, list))?;
        Ok(lists.iter().any(|it| !it.is_empty()))
    }

    /// `None` if the mount point, and so the record, is no longer this connection's.
    fn find(&self, connection: u64) -> io::Result<Option<[BTreeSet<PathBuf>; 2]>> {
        let table = procfs::read("self/mountinfo")?;
        let lines = lines_in(&table);
        let is_ours =
            |it: &[&[u8]]| parse_device(&String::from_utf8_lossy(it[2])) == Some(connection);
        let mut names = BTreeSet::new();
        for bind in lines.iter().filter(|it| is_ours(it)) {
            for place in places_under(bind, &lines) {
                let way = Path::new(&unescape(bind[3])).join(place);
                names.extend(way.iter().map(PathBuf::from));
            }
        }
        let top = stack_at(&lines, &self.mount_point).into_iter().next().filter(|it| is_ours(it));
        Ok(top.map(|top| [places_under(top, &lines).collect(), names]))
    }
}

fn read(path: &Path) -> BTreeSet<PathBuf> {
    let bytes = fs::read(path).unwrap_or_default();
    let list = bytes.split(|&byte| byte == 0).filter(|it| !it.is_empty());
    list.map(|it| OsStr::from_bytes(it).into()).collect()
}

fn update(path: &Path, list: &BTreeSet<PathBuf>) -> io::Result<()> {
    if read(path) == *list {
        return Ok(());
    }
    let draft = path.with_added_extension("new");
    fs::write(&draft, Vec::from_iter(list.iter().map(|it| it.as_os_str().as_bytes())).join(&0))?;
    fs::rename(draft, path)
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
