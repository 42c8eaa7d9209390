//! The daemon's way into the file system that it serves.
//!
//! It cannot keep that open, since an unmount would then never reach it. And the mount point's path
//! is the operator's: after a lazy unmount, or with only a bind left, it leads to a bare folder or to
//! another node's mount, and it can be made read-only while a bind still writes. So each call checks
//! where the path has led. If that will not do, the file system is mounted again for that one call,
//! in nobody's tree.

use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd, RawFd};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use glockworks_fuse::abi::ROOT_NODE;
use glockworks_fuse::device::Device;
use glockworks_fuse::generations::Generations;
use nix::errno::Errno;
use rustix::fs::{AtFlags, Mode, OFlags, StatxFlags, openat, statx};
use rustix::mount::{
    FsMountFlags, FsOpenFlags, MountAttrFlags, fsconfig_create, fsconfig_set_flag,
    fsconfig_set_string, fsmount, fsopen,
};

use super::mount_table::device_number;
use super::procfs;

/// Its methods block, and their requests come to the session. All fail until [`Self::attach`].
#[derive(Clone, Default)]
pub struct OwnMount {
    place: Arc<OnceLock<Place>>,
    pub(super) generations: Generations,
}

struct Place {
    mount_point: PathBuf,
    connection: u64,
    device: Device,
    /// While this is open, no other mount can have our number.
    loop_device: OwnedFd,
}

/// The open root of a mount that is certainly ours.
pub struct Root(pub File, pub(super) Generations);

/// No number of such a failure is passed on, since callers take some for news of an inode.
#[derive(Debug, thiserror::Error)]
#[error("the daemon cannot reach its own mount: {0}")]
struct Unreachable(io::Error);

impl OwnMount {
    /// Call once the file system is mounted, and before any request is answered.
    pub fn attach(
        &self,
        mount_point: &Path,
        connection: u64,
        device: Device,
        loop_device: OwnedFd,
    ) {
        self.place.get_or_init(|| Place {
            mount_point: mount_point.into(),
            connection,
            device,
            loop_device,
        });
    }

    /// Runs `work` on the mount point. If that is not ours, or `work` finds it read-only or meets
    /// another mount beneath it (`EXDEV`), runs it on a mount of its own. So `EROFS` means that
    /// the file system is read-only through every mount.
    pub fn with_root<T>(&self, work: impl Fn(&Root) -> io::Result<T>) -> io::Result<T> {
        let is_the_mounts_doing =
            |error: &io::Error| matches!(error.raw_os_error(), Some(libc::EROFS | libc::EXDEV));
        match self.root(Place::find_mount_point).map(|root| work(&root)) {
            Ok(Err(error)) if is_the_mounts_doing(&error) => {}
            Ok(outcome) => return outcome,
            Err(_) => {}
        }
        work(&self.mounted_again()?)
    }

    /// As [`Root::open`], but fails if the mount point is no longer ours. The root is named as this
    /// thread's working directory, since opening it would cost two requests.
    pub fn open_at_the_mount_point(&self, node: u64, flags: i32) -> io::Result<OwnedFd> {
        self.approach(|place| {
            let root = place.find_mount_point()?;
            procfs::enter()?;
            Ok(nix::unistd::fchdir(root)?)
        })?;
        let file = open_by_handle(libc::AT_FDCWD, node, self.generations.of(node), flags);
        procfs::enter().expect("this has just worked, and needs no more memory");
        file
    }

    /// The root as the operator has it mounted. Fails if the mount point is no longer ours.
    pub fn at_the_mount_point(&self) -> io::Result<OwnedFd> {
        self.approach(Place::find_mount_point)
    }

    /// The kernel makes this wait for any `syncfs` that is under way.
    pub fn mounted_again(&self) -> io::Result<Root> {
        self.root(Place::mount_again)
    }

    fn root(&self, find: fn(&Place) -> io::Result<OwnedFd>) -> io::Result<Root> {
        self.approach(|place| {
            let flags = OFlags::RDONLY | OFlags::DIRECTORY | OFlags::CLOEXEC;
            Ok(Root(
                openat(find(place)?, ".", flags, Mode::empty())?.into(),
                self.generations.clone(),
            ))
        })
    }

    fn approach<T>(&self, way: impl FnOnce(&Place) -> io::Result<T>) -> io::Result<T> {
        self.place.get().ok_or(Errno::ENODEV.into()).and_then(way).map_err(|error| {
            let has_ended = self.place.get().is_some_and(|it| !it.device.is_connected());
            let kind = if has_ended { io::ErrorKind::NotConnected } else { io::ErrorKind::Other };
            io::Error::new(kind, Unreachable(error))
        })
    }
}

impl Place {
    /// This sends no request to whatever is there, which may be dead, and sets off no automount.
    fn find_mount_point(&self) -> io::Result<OwnedFd> {
        let flags = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let found = rustix::fs::open(&self.mount_point, flags, Mode::empty())?;
        let is_ours = self.is_on_our_file_system(&found)?
            // Beneath a bind of one folder, the others have no `..`.
            && node_and_generation(&found)?.0 == ROOT_NODE;
        is_ours.then_some(found).ok_or_else(|| io::Error::other("the mount point leads elsewhere"))
    }

    fn is_on_our_file_system(&self, file: &OwnedFd) -> io::Result<bool> {
        let how = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
        let it = statx(file, "", how, StatxFlags::empty())?;
        let number = device_number(it.stx_dev_major.into(), it.stx_dev_minor.into());
        Ok(number == self.connection && self.device.is_connected())
    }

    /// The kernel finds the file system by its device. It cannot make a new one from so little.
    fn mount_again(&self) -> io::Result<OwnedFd> {
        let source = procfs::path_of(&self.loop_device)?;
        let find = |flag: Option<&str>| {
            let filesystem = fsopen("fuseblk", FsOpenFlags::FSOPEN_CLOEXEC)?;
            fsconfig_set_string(&filesystem, "source", &source)?;
            flag.map(|flag| fsconfig_set_flag(&filesystem, flag)).transpose()?;
            fsconfig_create(&filesystem).map(|()| filesystem)
        };
        let filesystem = match find(None) {
            // It is read-only, and must be asked for as such.
            Err(rustix::io::Errno::BUSY) => find(Some("ro")),
            found => found,
        };
        let attributes = MountAttrFlags::MOUNT_ATTR_NOSUID
            | MountAttrFlags::MOUNT_ATTR_NODEV
            | MountAttrFlags::MOUNT_ATTR_NOEXEC
            | MountAttrFlags::MOUNT_ATTR_NOATIME;
        let root = fsmount(filesystem?, FsMountFlags::FSMOUNT_CLOEXEC, attributes)?;
        let is_ours = self.is_on_our_file_system(&root)?;
        is_ours.then_some(root).ok_or_else(|| io::Error::other("the device's path leads elsewhere"))
    }
}

/// A `file_handle`: its length, FUSE's type, then the node's two halves and its generation.
fn handle_of(node: u64, generation: u32) -> [u32; 5] {
    [12, 0x81, (node >> 32) as u32, node as u32, generation]
}

#[expect(unsafe_code, reason = "there is no safe wrapper for this call")]
pub fn node_and_generation(file: &impl AsRawFd) -> io::Result<(u64, u32)> {
    let (mut handle, mut mount) = (handle_of(0, 0), 0_i32);
    // SAFETY: the kernel writes one number to `mount`, and no more of `handle` than its first field says.
    Errno::result(unsafe {
        libc::syscall(
            libc::SYS_name_to_handle_at,
            file.as_raw_fd(),
            c"".as_ptr(),
            handle.as_mut_ptr(),
            &raw mut mount,
            libc::AT_EMPTY_PATH,
        )
    })?;
    Ok((u64::from(handle[2]) << 32 | u64::from(handle[3]), handle[4]))
}

#[expect(unsafe_code, reason = "there is no safe wrapper for this call")]
pub fn open_by_handle(mount: RawFd, node: u64, generation: u32, flags: i32) -> io::Result<OwnedFd> {
    let (handle, flags) = (handle_of(node, generation), flags | libc::O_CLOEXEC);
    // SAFETY: the kernel only reads `handle`, and no more of it than its first field says.
    let descriptor = Errno::result(unsafe {
        libc::syscall(libc::SYS_open_by_handle_at, mount, handle.as_ptr(), flags)
    })?;
    // SAFETY: the descriptor is new, so nothing else owns it.
    Ok(unsafe { OwnedFd::from_raw_fd(descriptor as i32) })
}

impl Root {
    /// Opens an inode with no need for a name. Fails with `ESTALE` if the kernel does not have it.
    pub fn open(&self, node: u64, flags: i32) -> io::Result<OwnedFd> {
        open_by_handle(self.0.as_raw_fd(), node, self.1.of(node), flags)
    }

    /// A descriptor that only refers to a cached inode, and so causes no request about it.
    pub fn reach(&self, node: u64) -> io::Result<OwnedFd> {
        self.open(node, libc::O_PATH)
    }
}
