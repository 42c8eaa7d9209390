//! A copy of a disk, in a file or on a block device. It is only read.

use std::fs::File;
use std::io::{self, Seek, SeekFrom};
use std::os::unix::fs::FileExt;
use std::path::Path;

use bytes::Bytes;

use super::attachment::{Attachment, Claim, Fault, Reservations};

/// The smallest, which serves a volume with sectors of any size.
const SECTOR_BYTES: usize = 512;

pub struct Image {
    file: File,
    size_bytes: u64,
}

impl Image {
    pub fn open(path: &Path) -> io::Result<Self> {
        let mut file = File::open(path)?;
        Ok(Self { size_bytes: file.seek(SeekFrom::End(0))?, file })
    }
}

impl Attachment for Image {
    fn size_bytes(&self) -> u64 {
        self.size_bytes
    }

    fn sector_bytes(&self) -> usize {
        SECTOR_BYTES
    }

    fn identity(&self) -> Option<String> {
        None
    }

    fn read(&self, offset: u64, length: usize) -> Result<Bytes, Fault> {
        let mut bytes = vec![0; length];
        self.file.read_exact_at(&mut bytes, offset).map_err(|it| Fault::Failed(it.to_string()))?;
        Ok(bytes.into())
    }

    fn write(&self, _: u64, _: &[u8]) -> Result<(), Fault> {
        Err(Fault::Conflict)
    }

    fn flush(&self) -> Result<(), Fault> {
        Ok(())
    }

    fn claim(&self) -> Result<Option<Claim>, Fault> {
        Ok(None)
    }

    fn reservations(&self) -> Result<&dyn Reservations, Fault> {
        Err(Fault::Unsupported("it is a snapshot".to_owned()))
    }
}
