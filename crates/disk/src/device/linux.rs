//! A Linux block device, with direct I/O.

use std::fs::{self, File};
use std::io::{self, Seek, SeekFrom};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, FileTypeExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use parking_lot::Mutex;

use super::attachment::{Attachment, Claim, Fault, Reservations};
use super::forced;
use super::nvme::Nvme;
use super::scsi::Scsi;
use crate::DiskError;

pub struct BlockDevice {
    file: File,
    /// Writes go through the claim, so that the kernel keeps it for as long as one is on its way.
    claim: Mutex<Weak<File>>,
    sector_bytes: usize,
    /// Its folder under /sys.
    description: PathBuf,
    reservations: Result<Box<dyn Reservations>, &'static str>,
}

impl BlockDevice {
    pub fn open(path: &Path) -> Result<Self, DiskError> {
        let name = path.display();
        let unreachable = |error: io::Error| DiskError::Unreachable(format!("{name}: {error}"));
        let metadata = fs::metadata(path).map_err(unreachable)?;
        if !metadata.file_type().is_block_device() {
            return Err(DiskError::Failed(format!("{name} is not a block device")));
        }
        let file = File::options().read(true).custom_flags(libc::O_DIRECT).open(path);
        let file = file.map_err(unreachable)?;
        let sector_bytes =
            rustix::fs::ioctl_blksszget(&file).map_err(|error| unreachable(error.into()))? as usize;

        let number = metadata.rdev();
        let (major, minor) = (rustix::fs::major(number), rustix::fs::minor(number));
        let description = PathBuf::from(format!("/sys/dev/block/{major}:{minor}"));
        let reservations = find_reservations(file.try_clone().map_err(unreachable)?, &description);
        Ok(Self { file, claim: Mutex::default(), sector_bytes, description, reservations })
    }

    /// Direct I/O needs memory that starts on a sector.
    fn with_buffer<T>(&self, length: usize, work: impl FnOnce(&mut [u8]) -> T) -> T {
        let mut memory = vec![0; length + self.sector_bytes];
        let start = memory.as_ptr().align_offset(self.sector_bytes);
        work(&mut memory[start..][..length])
    }
}

fn find_reservations(
    file: File,
    description: &Path,
) -> Result<Box<dyn Reservations>, &'static str> {
    if description.join("partition").exists() {
        Err("it is a partition, and reservations cover only whole devices")
    } else if let Some(mapping) = attribute(description, "dm/uuid") {
        let is_nvme = |path: fs::DirEntry| path.path().join("nsid").exists();
        let has_nvme =
            fs::read_dir(description.join("slaves")).into_iter().flatten().flatten().any(is_nvme);
        match mapping.starts_with("mpath-") {
            true if has_nvme => Err("its paths are NVMe; use the kernel's own multipath for those"),
            true => Ok(Box::new(Scsi::Multipath {
                folder: description.join("slaves"),
                favourite: 0.into(),
            })),
            false => Err("it is a mapped device, and of those only multipath has reservations"),
        }
    } else if let Some(Ok(namespace)) = attribute(description, "nsid").map(|id| id.parse()) {
        Ok(Box::new(Nvme::new(file, namespace)))
    } else if description.join("device/scsi_disk").exists() {
        Ok(Box::new(Scsi::Single(file)))
    } else {
        Err("it is neither a SCSI nor an NVMe device")
    }
}

pub fn attribute(description: &Path, name: &str) -> Option<String> {
    fs::read_to_string(description.join(name)).ok().map(|text| text.trim().to_owned())
}

impl Attachment for BlockDevice {
    fn size_bytes(&self) -> u64 {
        (&self.file).seek(SeekFrom::End(0)).expect("a block device has an end")
    }

    fn sector_bytes(&self) -> usize {
        self.sector_bytes
    }

    fn identity(&self) -> Option<String> {
        let names = ["wwid", "device/wwid", "dm/uuid"];
        names.into_iter().find_map(|name| attribute(&self.description, name))
    }

    fn read(&self, offset: u64, length: usize) -> Result<Bytes, Fault> {
        self.with_buffer(length, |buffer| {
            self.file.read_exact_at(buffer, offset)?;
            Ok(Bytes::copy_from_slice(buffer))
        })
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), Fault> {
        let claim = self.claim.lock().upgrade().ok_or(Fault::Conflict)?;
        self.with_buffer(data.len(), |buffer| {
            buffer.copy_from_slice(data);
            Ok(forced::write(&claim, offset, buffer)?)
        })
    }

    fn flush(&self) -> Result<(), Fault> {
        Ok(self.file.sync_data()?)
    }

    /// The kernel lets one opener at a time have a block device exclusively.
    fn claim(&self) -> Result<Option<Claim>, Fault> {
        let same_device = format!("/proc/self/fd/{}", self.file.as_raw_fd());
        let flags = libc::O_EXCL | libc::O_DIRECT | libc::O_DSYNC;
        match File::options().write(true).custom_flags(flags).open(same_device).map(Arc::new) {
            Ok(file) => {
                *self.claim.lock() = Arc::downgrade(&file);
                Ok(Some(Box::new(file)))
            }
            Err(error) if error.kind() == io::ErrorKind::ResourceBusy => Ok(None),
            Err(error) => Err(error.into()),
        }
    }

    fn reservations(&self) -> Result<&dyn Reservations, Fault> {
        self.reservations.as_deref().map_err(|&why| Fault::Unsupported(why.to_owned()))
    }
}

impl From<io::Error> for Fault {
    fn from(error: io::Error) -> Self {
        use libc::{EAGAIN, EBUSY, EINTR, EIO, ENODEV, ENOLINK, ENOMEM, ENXIO, ETIMEDOUT};
        match error.raw_os_error() {
            Some(libc::EBADE) => Self::Conflict,
            Some(libc::ENOSPC) => Self::NoSpace,
            // A bad sector and a refusal by the array have numbers of their own.
            Some(EIO | ENOLINK | ETIMEDOUT | ENXIO | ENODEV | EAGAIN | EBUSY | EINTR | ENOMEM) => {
                Self::Away(error.to_string())
            }
            _ => Self::Failed(error.to_string()),
        }
    }
}
