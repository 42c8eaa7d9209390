//! The writes of a repair that puts new trees over old ones, kept in a file off the volume.
//!
//! They are saved before the first of them is made, and the superblock names the file by its
//! checksum until the last is durable. So the next repair can make them all again.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;

use bytes::{Buf, BufMut, Bytes};

use super::RepairError;

/// Where redo files are kept.
#[derive(Clone, Debug)]
pub struct RedoFolder {
    pub path: PathBuf,
    /// If an interrupted repair's file is not there, take what that has half written for damage.
    pub gives_up_missing: bool,
}

/// Its top bit is set, which tells it from the superblock's other conditions.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct RedoName(pub u32);

impl RedoName {
    pub const MARK: u32 = 1 << 31;

    fn of(contents: &[u8]) -> Self {
        Self(crc32c::crc32c(contents) | Self::MARK)
    }
}

impl RedoFolder {
    fn file(&self, name: RedoName) -> PathBuf {
        self.path.join(format!("repair-{:08x}.redo", name.0))
    }

    /// Each write is its address and its length, in eight bytes each, and then its bytes.
    pub(super) fn save<'a>(
        &self,
        writes: impl Iterator<Item = &'a (u64, Bytes)>,
    ) -> Result<RedoName, RepairError> {
        let mut contents = Vec::new();
        for (address, bytes) in writes {
            contents.put_u64_le(*address);
            contents.put_u64_le(bytes.len() as u64);
            contents.put_slice(bytes);
        }
        let name = RedoName::of(&contents);
        let save = || {
            let mut file = tempfile::NamedTempFile::new_in(&self.path)?;
            file.write_all(&contents)?;
            file.as_file().sync_all()?;
            file.persist(self.file(name))?;
            File::open(&self.path)?.sync_all()
        };
        save().map_err(|source| RepairError::RedoNotSaved { path: self.file(name), source })?;
        Ok(name)
    }

    /// `None` if the file is given up.
    pub(super) fn load(&self, name: RedoName) -> Result<Option<Vec<(u64, Bytes)>>, RepairError> {
        let checked = |contents: Vec<u8>| match RedoName::of(&contents) == name {
            true => Ok(Bytes::from(contents)),
            false => Err(io::Error::other("it is damaged")),
        };
        let mut rest = match fs::read(self.file(name)).and_then(checked) {
            Ok(contents) => contents,
            Err(_) if self.gives_up_missing => return Ok(None),
            Err(source) => return Err(RepairError::RedoMissing { path: self.file(name), source }),
        };
        let mut writes = Vec::new();
        while rest.has_remaining() {
            let (address, length) = (rest.get_u64_le(), rest.get_u64_le());
            writes.push((address, rest.split_to(length as usize)));
        }
        Ok(Some(writes))
    }

    /// A file that stays only takes room.
    pub(super) fn discard(&self, name: RedoName) {
        _ = fs::remove_file(self.file(name));
    }
}
