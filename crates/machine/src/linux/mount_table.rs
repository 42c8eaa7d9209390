//! Mounting and unmounting, without ever sending a request to the mount itself.

use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::io::{self, Write};
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};

use glockworks_fuse::device::Device;
use nix::errno::Errno;
use nix::fcntl::OFlag;
use nix::mount::{MntFlags, MsFlags};
use nix::sys::stat::Mode;
use nix::unistd::{getegid, geteuid};
use rustix::fs::{AtFlags, StatxFlags, statx};
use rustix::mount::{
    FsMountFlags, FsOpenFlags, FsPickFlags, MountAttrFlags, MoveMountFlags, fsconfig_create,
    fsconfig_reconfigure, fsconfig_set_flag, fsconfig_set_string, fsmount, fsopen, fspick,
    move_mount,
};

use super::loop_device::LoopDevice;
use super::{abort_switch, procfs};

/// What the mount table calls our mounts: those with a block device, and those without, which are
/// placeholders or of earlier releases.
pub const TYPES: [&str; 2] = ["fuseblk.glockworks", "fuse.glockworks"];
/// The kernel's own form of a device's number has the minor in this many low bits.
const MINOR_BITS: u32 = 20;

/// What an operator may choose to forbid on one mount. The kernel's flags hold it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Restrictions {
    // This keeps a machine's programs from changing the volume. It is only the kernel's flag: the
    // node still writes to the disk, and no gain in speed was measured. It is off because most
    // machines must write. Turn it on for one that should only read. See
    // journal/mounting-from-fstab.md.
    pub read_only: bool,
    // This keeps programs on the volume from being run on this machine. No gain was measured. It is
    // off, as on any file system, so that programs can be kept there. Turn it on where the volume
    // should hold only data. journal/mounting-from-fstab.md says how it outlasts a crash.
    pub no_exec: bool,
    // Only the kernel's flag, which many lines of fstab have. Opens are recorded all the same, since
    // a purge would otherwise delete files that are in use. See journal/times-of-access.md.
    pub no_atime: bool,
}

impl Restrictions {
    /// Root on one node must not be able to plant a way to root on another, whatever is chosen.
    fn flags(self) -> MsFlags {
        let mut flags = MsFlags::MS_NOSUID | MsFlags::MS_NODEV;
        flags |= if self.no_atime { MsFlags::MS_NOATIME } else { MsFlags::MS_RELATIME };
        flags.set(MsFlags::MS_RDONLY, self.read_only);
        flags.set(MsFlags::MS_NOEXEC, self.no_exec);
        flags
    }

    /// The same, for a new mount.
    fn attributes(self) -> MountAttrFlags {
        let mut attributes = MountAttrFlags::MOUNT_ATTR_NOSUID | MountAttrFlags::MOUNT_ATTR_NODEV;
        attributes.set(MountAttrFlags::MOUNT_ATTR_NOATIME, self.no_atime);
        attributes.set(MountAttrFlags::MOUNT_ATTR_RDONLY, self.read_only);
        attributes.set(MountAttrFlags::MOUNT_ATTR_NOEXEC, self.no_exec);
        attributes
    }
}

/// A mount that this process serves.
///
/// Whoever lets go of a mount with a block device last must wait for our answer. Were that a thread
/// of ours as the process ends, it would keep the FUSE device open and wait for itself, for good.
/// So dropping this ends the connection first, and only then lets go of the anchor.
pub struct Served {
    pub connection: u64,
    /// Keeps a mount that has left the tree in being.
    pub anchor: Option<Anchor>,
    /// The dead mounts that had to stay under this one, from the top down.
    pub covered: Vec<u64>,
    abort_switch: File,
    _namespace: File,
}

impl Drop for Served {
    fn drop(&mut self) {
        let _ended_already = self.abort_switch.write_all(b"1");
    }
}

/// Every process that has the FUSE device open must keep this. If it is killed as the last in its
/// mount namespace, the mounts there then go after its files have been closed, and not before.
pub fn hold_namespace() -> io::Result<File> {
    procfs::open("self/ns/mnt")
}

/// Takes the place of the dead mount of a `predecessor`, if there is one.
pub fn mount(
    device: &Device,
    source: &str,
    path: &Path,
    restrictions: Restrictions,
    predecessor: Option<u64>,
    loop_device: &LoopDevice,
) -> io::Result<Served> {
    let namespace = hold_namespace()?;
    let root = make(device.as_raw_fd(), source, restrictions, loop_device)?;
    let connection = number_of(&root)?;
    let abort_switch = abort_switch::open(connection)?;
    attach(&root, path, predecessor)?;
    let mut covered = connections_at(path)?;
    covered.retain(|&other| other != connection);
    Ok(Served { connection, anchor: None, covered, abort_switch, _namespace: namespace })
}

/// Sends no request, so it works before the handshake.
pub fn number_of(root: &OwnedFd) -> io::Result<u64> {
    let how = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
    let found = statx(root, "", how, StatxFlags::empty())?;
    Ok(device_number(found.stx_dev_major.into(), found.stx_dev_minor.into()))
}

/// The folder under a dead mount must not show even for a moment: programs that retry would find it
/// empty, and write to the local disk. So the new mount goes beneath the dead one, which is then
/// taken away. It is not aborted, since its supervisor may still be emptying its cache.
fn attach(root: &OwnedFd, path: &Path, predecessor: Option<u64>) -> io::Result<()> {
    let attach = |how| {
        move_mount(root, "", rustix::fs::CWD, path, how | MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH)
    };
    let dead_on_top = || dead_mount_at(path, predecessor);
    if dead_on_top()?.is_none() {
        return Ok(attach(MoveMountFlags::empty())?);
    }
    if let Err(error) = attach(MoveMountFlags::MOVE_MOUNT_BENEATH) {
        tracing::info!(%error, "the dead mount stays under this one until the node stops");
        return Ok(attach(MoveMountFlags::empty())?);
    }
    while let Some(dead) = dead_on_top()? {
        detach(path, dead)?;
    }
    Ok(())
}

/// The `predecessor`'s mount, or the placeholder that a neighbour has put in its place. An operator
/// may have unmounted either.
pub fn dead_mount_at(path: &Path, predecessor: Option<u64>) -> io::Result<Option<u64>> {
    let is_dead = |it: &u64| predecessor.is_some_and(|last| last == *it || is_anonymous(*it));
    Ok(connection_at(path)?.filter(is_dead))
}

/// The root of a new mount, which is not attached anywhere yet.
pub fn make(
    device: RawFd,
    source: &str,
    restrictions: Restrictions,
    loop_device: &LoopDevice,
) -> io::Result<OwnedFd> {
    let name = source.trim_end_matches('/');
    let filesystem =
        loop_device.known_as(name, || create("fuseblk", device, name.as_ref(), restrictions))?;
    Ok(fsmount(filesystem, FsMountFlags::FSMOUNT_CLOEXEC, restrictions.attributes())?)
}

/// The same for a file system that is one file.
pub fn make_file(device: RawFd) -> io::Result<OwnedFd> {
    let filesystem = describe("fuse", device, libc::S_IFREG)?;
    fsconfig_create(&filesystem)?;
    Ok(fsmount(filesystem, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::empty())?)
}

/// For the whole file system, through whichever mount.
pub fn make_read_only(root: &OwnedFd) -> io::Result<()> {
    let how = FsPickFlags::FSPICK_CLOEXEC | FsPickFlags::FSPICK_EMPTY_PATH;
    let filesystem = fspick(root, "", how)?;
    fsconfig_set_flag(&filesystem, "ro")?;
    Ok(fsconfig_reconfigure(&filesystem)?)
}

pub(super) fn describe(kind: &str, device: RawFd, root_type: u32) -> io::Result<OwnedFd> {
    let filesystem = fsopen(kind, FsOpenFlags::FSOPEN_CLOEXEC)?;
    for (key, value) in [
        ("fd", device.to_string()),
        ("rootmode", format!("{root_type:o}")),
        ("user_id", geteuid().to_string()),
        ("group_id", getegid().to_string()),
    ] {
        fsconfig_set_string(&filesystem, key, value)?;
    }
    Ok(filesystem)
}

fn create(
    kind: &str,
    device: RawFd,
    source: &OsStr,
    restrictions: Restrictions,
) -> io::Result<OwnedFd> {
    let filesystem = describe(kind, device, libc::S_IFDIR)?;
    fsconfig_set_string(&filesystem, "source", source)?;
    fsconfig_set_string(&filesystem, "subtype", "glockworks")?;
    let read_only = restrictions.read_only.then_some("ro");
    for flag in ["default_permissions", "allow_other"].into_iter().chain(read_only) {
        fsconfig_set_flag(&filesystem, flag)?;
    }
    fsconfig_create(&filesystem)?;
    Ok(filesystem)
}

/// The root of a file system of the kernel's own, which appears in nobody's tree.
pub fn mount_privately(kind: &str) -> io::Result<OwnedFd> {
    let filesystem = fsopen(kind, FsOpenFlags::FSOPEN_CLOEXEC)?;
    fsconfig_create(&filesystem)?;
    Ok(fsmount(filesystem, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::empty())?)
}

/// Making a mount read-only first has the kernel write its dirty pages.
pub fn remount(path: &Path, restrictions: Restrictions) -> io::Result<()> {
    let flags = restrictions.flags() | MsFlags::MS_REMOUNT;
    Ok(nix::mount::mount(None::<&str>, path, None::<&str>, flags, None::<&str>)?)
}

pub fn device_number(major: u64, minor: u64) -> u64 {
    major << MINOR_BITS | minor
}

/// The number of the FUSE connection at `path`, if the topmost mount there is one of ours.
pub fn connection_at(path: &Path) -> io::Result<Option<u64>> {
    Ok(connections_at(path)?.first().copied())
}

fn connections_at(path: &Path) -> io::Result<Vec<u64>> {
    Ok(lines_at(path)?.iter().filter_map(|fields| parse_device(&fields[2])).collect())
}

fn parse_device(device: &str) -> Option<u64> {
    let (major, minor) = device.split_once(':')?;
    Some(device_number(major.parse().ok()?, minor.parse().ok()?))
}

/// Where the kernel shows a connection's settings for writeback, for as long as it has the mount.
pub fn writeback_settings(connection: u64) -> PathBuf {
    match (connection >> MINOR_BITS, connection % (1 << MINOR_BITS)) {
        (0, minor) => format!("/sys/class/bdi/0:{minor}").into(),
        (major, minor) => format!("/sys/class/bdi/{major}:{minor}-fuseblk").into(),
    }
}

/// Which of [`TYPES`] a connection's mount has.
pub fn type_of(connection: u64) -> &'static str {
    TYPES[usize::from(is_anonymous(connection))]
}

/// Those in force at `path`, if the topmost mount there is one of ours.
pub fn restrictions_at(path: &Path) -> io::Result<Option<Restrictions>> {
    Ok(lines_at(path)?.first().map(|fields| {
        // A remount through a bind shows only in the file system's own options.
        let options = [&fields[5], &fields[fields.len() - 1]];
        let has = |wanted| options.iter().flat_map(|it| it.split(',')).any(|it| it == wanted);
        Restrictions { read_only: has("ro"), no_exec: has("noexec"), no_atime: has("noatime") }
    }))
}

/// How many nodes are mounted here. Any user can make a mount of the same type, but not in root's name.
pub fn count_of_nodes() -> io::Result<usize> {
    let table = procfs::read("self/mountinfo")?;
    let table = String::from_utf8_lossy(&table);
    let devices = table.lines().filter_map(|line| {
        let (mount, filesystem) = line.split_once(" - ")?;
        let [kind, .., options] = Vec::from_iter(filesystem.split(' '))[..] else { return None };
        let is_ours = TYPES.contains(&kind) && options.split(',').any(|it| it == "user_id=0");
        mount.split(' ').nth(2).filter(|_| is_ours)
    });
    Ok(std::collections::BTreeSet::from_iter(devices).len())
}

/// Whether it stands for a file system that has no block device, as a placeholder does.
fn is_anonymous(device: u64) -> bool {
    device >> MINOR_BITS == 0
}

/// Puts a *placeholder*, which is dead too but has never had a page, wherever a dead mount is in our tree.
/// The kernel then lets go of that with its last user. Needs Linux 6.5.
///
/// `is_still_dead` is asked once the mount is held, since its number could have become another's.
pub fn replace_dead_mount(connection: u64, is_still_dead: impl Fn() -> bool) -> io::Result<()> {
    let table = procfs::read("self/mountinfo")?;
    for line in table.split(|&byte| byte == b'\n') {
        let fields = Vec::from_iter(line.split(|&byte| byte == b' '));
        let [_, _, device, _, path, .., source, _] = fields[..] else { continue };
        if parse_device(&String::from_utf8_lossy(device)) != Some(connection) {
            continue;
        }
        let path = PathBuf::from(unescape(path));
        if let Some(dead) = Anchor::at(&path, connection)?.filter(|_| is_still_dead()) {
            let restrictions = restrictions_at(&path)?.unwrap_or_default();
            dead.give_way_to(&make_placeholder(&unescape(source), restrictions)?)?;
        }
    }
    Ok(())
}

/// Its connection ends as this returns.
fn make_placeholder(source: &OsStr, restrictions: Restrictions) -> io::Result<OwnedFd> {
    let device = File::options().read(true).write(true).open("/dev/fuse")?;
    let filesystem = create("fuse", device.as_raw_fd(), source, restrictions)?;
    Ok(fsmount(filesystem, FsMountFlags::FSMOUNT_CLOEXEC, restrictions.attributes())?)
}

/// The fields of each mount at `path`, from the top down to the first that is not ours.
pub(super) fn lines_at(path: &Path) -> io::Result<Vec<Vec<String>>> {
    // A command that is run without root's rights must make do with the shared one.
    let table =
        procfs::read("self/mountinfo").or_else(|_| std::fs::read("/proc/self/mountinfo"))?;
    let wanted = escape(path);
    let mounts: Vec<Vec<_>> = (table.rsplit(|&byte| byte == b'\n'))
        .map(|line| line.split(|&byte| byte == b' ').collect::<Vec<_>>())
        .filter(|fields| fields.get(4) == Some(&wanted.as_slice()))
        .collect();
    // The table is in order of age, and a mount can be put beneath an older one.
    let (own, parent) = (0, 1);
    let topmost = mounts.iter().find(|it| !mounts.iter().any(|other| other[parent] == it[own]));
    let stack = std::iter::successors(topmost, |it| mounts.iter().find(|by| by[own] == it[parent]));
    Ok(stack
        .take_while(|fields| TYPES.iter().any(|name| fields.contains(&name.as_bytes())))
        .map(|fields| fields.iter().map(|it| String::from_utf8_lossy(it).into_owned()).collect())
        .collect())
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
        Ok((number_of(&root)? == connection).then(|| Self(Some(root))))
    }

    /// What lies under both never shows.
    fn give_way_to(&self, next: &OwnedFd) -> io::Result<()> {
        let root = self.0.as_ref().expect("only dropping takes it");
        let how = MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH
            | MoveMountFlags::MOVE_MOUNT_T_EMPTY_PATH
            | MoveMountFlags::MOVE_MOUNT_BENEATH;
        move_mount(next, "", root, "", how)?;
        self.unmount(MntFlags::MNT_DETACH)
    }

    /// Goes by the descriptor: if somebody else is quicker, the path leads to what was underneath.
    fn unmount(&self, flags: MntFlags) -> io::Result<()> {
        let root = self.0.as_ref().expect("only dropping takes it").as_raw_fd();
        match procfs::within(|| nix::mount::umount2(format!("self/fd/{root}").as_str(), flags))? {
            Err(Errno::EINVAL) => Ok(()),
            outcome => Ok(outcome?),
        }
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
    anchor.unmount(flags)?;
    Ok(Some(anchor))
}

fn escape(path: &Path) -> Vec<u8> {
    let escape_byte = |&byte: &u8| match byte {
        b' ' | b'\t' | b'\n' | b'\\' => format!("\\{byte:03o}").into_bytes(),
        _ => vec![byte],
    };
    path.as_os_str().as_bytes().iter().flat_map(escape_byte).collect()
}

pub fn unescape(field: &[u8]) -> OsString {
    let mut pieces = field.split(|&byte| byte == b'\\');
    let mut bytes = pieces.next().unwrap_or_default().to_vec();
    for (digits, rest) in pieces.filter_map(|piece| piece.split_first_chunk::<3>()) {
        bytes.push(digits.iter().fold(0, |byte, digit| byte << 3 | digit & 7));
        bytes.extend(rest);
    }
    OsString::from_vec(bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_path_is_read_back_as_the_table_spells_it() {
        let path = Path::new("/mnt/a farm\\040\t\n");
        assert_eq!(unescape(&escape(path)), path);
    }
}
