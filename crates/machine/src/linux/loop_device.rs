//! A block device to mount on.
//!
//! The kernel passes `syncfs` on only to FUSE mounts of the kind that has a block device. It never reads
//! or writes that device, so a tiny one will do. Before Linux 6.18 it must be a [bell](super::bell).
//!
//! The device lasts as long as the mount's pages can, and every container sees it. So it carries a
//! [`Badge`], by which others on the machine can tell whether anything is left of a mount.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use glockworks_cluster::Origin;
use linux_raw_sys::loop_device::{
    LO_FLAGS_AUTOCLEAR, LOOP_CONFIGURE, LOOP_CTL_GET_FREE, loop_config,
};
use nix::errno::Errno;
use nix::sched::{CloneFlags, unshare};
use nix::sys::memfd::{MFdFlags, memfd_create};
use nix::sys::stat::{Mode, SFlag, mknod};
use nix::unistd::{chroot, fchdir};
use rustix::fs::{Dir, OFlags, openat};

use super::mount_table::mount_privately;

/// Each failed attempt means that another program has taken a device, as nodes do that start together.
const ATTEMPTS: usize = 4096;
/// `blkid` finds a UUID only in a format that it knows. Nothing mounts or assembles dm-verity's unasked.
const LABEL: &[u8; 16] = b"verity\0\0\x01\0\0\0\x01\0\0\0";
const LABELLED_BYTES: u64 = 64 << 10;

/// Says whose mount a device is for. It is given as the limit on the device's size, which sysfs shows,
/// and which does nothing if it is more than the size.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Badge(u64);

impl Badge {
    const FAR_TOO_LARGE: u64 = 1 << 62;

    pub fn of(cluster_id: u128, origin: Origin) -> Self {
        Self(Self::of_cluster(cluster_id) << Origin::FAMILY_BITS | origin.family())
    }

    /// Those on this machine. One may be another cluster's by chance.
    pub fn all_of(cluster_id: u128) -> io::Result<Vec<Self>> {
        let (top, flags) = (mount_privately("sysfs")?, OFlags::CLOEXEC);
        let open = |path: &str| openat(&top, path, flags, rustix::fs::Mode::empty());
        let mut all = Vec::new();
        for entry in Dir::new(open("block")?)? {
            let path = format!("block/{}/loop/sizelimit", entry?.file_name().to_string_lossy());
            let mut text = String::new();
            match open(&path)
                .map_err(Into::into)
                .and_then(|it| File::from(it).read_to_string(&mut text))
            {
                Err(error) if matches!(error.raw_os_error(), Some(libc::ENOENT | libc::ENODEV)) => {
                }
                Err(error) => return Err(error),
                Ok(_) => all.extend(text.trim().parse().map(Self)),
            }
        }
        all.retain(|it| it.0 >> Origin::FAMILY_BITS == Self::of_cluster(cluster_id));
        Ok(all)
    }

    fn of_cluster(cluster_id: u128) -> u64 {
        let first = Self::FAR_TOO_LARGE >> Origin::FAMILY_BITS;
        first + cluster_id as u64 % first
    }
}

/// The kernel frees it once this is dropped and nothing is mounted on it, however we end.
pub struct LoopDevice(File);

impl LoopDevice {
    /// It holds nothing but a UUID, which is the same for every mount at that place. NFS-Ganesha puts
    /// that into its clients' handles, and without one the device's number, which a restart changes.
    pub fn labelled_for(mount_point: &Path, badge: Option<Badge>) -> io::Result<Self> {
        let mix = |sum: u128, &byte| sum.wrapping_mul(257).wrapping_add(u128::from(byte));
        let uuid = mount_point.as_os_str().as_encoded_bytes().iter().fold(u128::MAX / 7, mix);
        let contents = File::from(memfd_create("glockworks", MFdFlags::MFD_CLOEXEC)?);
        contents.write_all_at(&[*LABEL, uuid.to_be_bytes()].concat(), 0)?;
        contents.set_len(LABELLED_BYTES)?;
        Self::over(&contents, badge)
    }

    pub fn over(contents: &File, badge: Option<Badge>) -> io::Result<Self> {
        let open = |path: &str| File::options().read(true).write(true).open(path);
        let control = open("/dev/loop-control")?;
        let mut attempts = 0;
        loop {
            let device = open(&format!("/dev/loop{}", free_number(&control)?));
            match device.and_then(|device| attach(&device, contents, badge).map(|()| Self(device)))
            {
                Err(error) if attempts < ATTEMPTS && was_taken(&error) => attempts += 1,
                outcome => return outcome,
            }
        }
    }

    /// Runs `work` on a thread for which the path `name` leads to this device.
    ///
    /// The mount table shows the path by which a device was mounted, and `mount --all` goes by that
    /// to tell whether a line of fstab is mounted already. So the path must be ours to choose.
    pub fn known_as<T: Send>(
        &self,
        name: &str,
        work: impl FnOnce() -> io::Result<T> + Send,
    ) -> io::Result<T> {
        let in_an_empty_root = || {
            unshare(CloneFlags::CLONE_FS)?;
            let root = mount_privately("tmpfs")?;
            fchdir(&root)?;
            chroot(".")?;
            Path::new(name).parent().map(fs::create_dir_all).transpose()?;
            mknod(name, SFlag::S_IFBLK, Mode::S_IRWXU, self.0.metadata()?.rdev())?;
            work()
        };
        std::thread::scope(|scope| scope.spawn(in_an_empty_root).join().expect("it does not panic"))
    }
}

impl AsFd for LoopDevice {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

impl From<LoopDevice> for OwnedFd {
    fn from(device: LoopDevice) -> Self {
        device.0.into()
    }
}

/// A device that its last user is just letting go of gives `ENXIO`.
fn was_taken(error: &io::Error) -> bool {
    matches!(error.raw_os_error(), Some(libc::EBUSY | libc::ENXIO))
}

#[expect(unsafe_code, reason = "there is no safe wrapper for this request")]
fn free_number(control: &File) -> io::Result<i32> {
    // SAFETY: the request takes no argument.
    Ok(Errno::result(unsafe { libc::ioctl(control.as_raw_fd(), LOOP_CTL_GET_FREE.into()) })?)
}

#[expect(unsafe_code, reason = "there is no safe wrapper for this request")]
fn attach(device: &File, contents: &File, badge: Option<Badge>) -> io::Result<()> {
    // SAFETY: the structure holds only numbers, so all zeros is a valid value.
    let mut settings: loop_config = unsafe { std::mem::zeroed() };
    settings.fd = contents.as_raw_fd() as u32;
    settings.info.lo_flags = LO_FLAGS_AUTOCLEAR as u32;
    settings.info.lo_sizelimit = badge.map_or(0, |it| it.0);
    // SAFETY: the kernel only reads `settings`, which is of the type that this request takes.
    Errno::result(unsafe { libc::ioctl(device.as_raw_fd(), LOOP_CONFIGURE.into(), &settings) })?;
    Ok(())
}
