//! The log's file and format.
//!
//! One block says where replay starts. The rest is a ring of records, addressed by a position that
//! only grows. A record names its position and its run, so that neither an earlier lap nor the torn
//! tail of an earlier run can be mistaken for it.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;

use bytes::{Buf, BufMut};

use super::stripes::STRIPE_BYTES;
use crate::buffer::{ALIGNMENT, Buffer};
use crate::host::{self, checksum};

pub const HEADER_BYTES: usize = 40;
const CHECKPOINT_BYTES: usize = 20;
const CHUNK_BYTES: usize = 4 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Record<'a> {
    /// Never crosses a stripe.
    Write {
        offset: u64,
        data: &'a [u8],
    },
    Discard {
        offset: u64,
        length: u32,
    },
    /// Changes nothing but the position. `length` bytes that mean nothing follow it.
    Padding {
        length: u32,
    },
}

impl Record<'_> {
    pub fn data(&self) -> &[u8] {
        if let Self::Write { data, .. } = self { data } else { &[] }
    }

    pub fn encoded_bytes(&self) -> usize {
        HEADER_BYTES
            + if let Self::Padding { length } = self { *length as usize } else { self.data().len() }
    }

    /// The caller works out the checksum of the data, since it can do that before taking a lock.
    pub fn encode(&self, at: Cursor, data_checksum: u32, buffer: &mut [u8]) {
        let (kind, offset, length) = match *self {
            Self::Write { offset, data } => (1, offset, data.len() as u32),
            Self::Discard { offset, length } => (2, offset, length),
            Self::Padding { length } => (3, 0, length),
        };
        let mut fields = &mut buffer[..];
        fields.put_u64_le(at.run_id);
        fields.put_u64_le(at.position);
        fields.put_u32_le(kind);
        fields.put_u64_le(offset);
        fields.put_u32_le(length);
        fields.put_u32_le(data_checksum);
        seal(&mut buffer[..HEADER_BYTES]);
        buffer[HEADER_BYTES..][..self.data().len()].copy_from_slice(self.data());
    }

    fn decode(at: Cursor, bytes: &[u8]) -> Option<Record<'_>> {
        let mut fields = unseal(&bytes[..HEADER_BYTES])?;
        if (fields.get_u64_le(), fields.get_u64_le()) != (at.run_id, at.position) {
            return None;
        }
        let record = match (fields.get_u32_le(), fields.get_u64_le(), fields.get_u32_le()) {
            (1, offset, length) => {
                Record::Write { offset, data: bytes[HEADER_BYTES..].get(..length as usize)? }
            }
            (2, offset, length) => Record::Discard { offset, length },
            (3, _, length) => Record::Padding { length },
            _ => return None,
        };
        (checksum(record.data()) == fields.get_u32_le()).then_some(record)
    }
}

fn seal(block: &mut [u8]) {
    let (body, sum) = block.split_last_chunk_mut().expect("there is room for a checksum");
    *sum = checksum(body).to_le_bytes();
}

fn unseal(block: &[u8]) -> Option<&[u8]> {
    let (body, sum) = block.split_last_chunk()?;
    (checksum(body).to_le_bytes() == *sum).then_some(body)
}

#[derive(Clone, Copy, Debug)]
pub struct Cursor {
    pub run_id: u64,
    pub position: u64,
}

pub struct Ring {
    file: File,
    pub capacity: u64,
}

impl Ring {
    /// Really writes every block. Filling a merely reserved one later would cost the host's file
    /// system a metadata update in the middle of a commit.
    pub fn create(path: &Path, capacity: u64, run_id: u64) -> io::Result<()> {
        File::create_new(path)?;
        let mut file = host::open_direct(path)?;
        let mut zeros = Buffer::new(CHUNK_BYTES);
        zeros.fill(0);
        for _ in 0..capacity / CHUNK_BYTES as u64 {
            file.write_all(&zeros)?;
        }
        Self { file, capacity }.save_checkpoint(Cursor { run_id, position: 0 })
    }

    pub fn open(path: &Path, capacity: u64) -> io::Result<Self> {
        Ok(Self { file: host::open_direct(path)?, capacity })
    }

    /// It fits in a sector, so it cannot be torn.
    pub fn save_checkpoint(&self, start: Cursor) -> io::Result<()> {
        let mut block = Buffer::new(ALIGNMENT);
        block.fill(0);
        let mut fields = &mut block[..];
        fields.put_u64_le(start.run_id);
        fields.put_u64_le(start.position);
        seal(&mut block[..CHECKPOINT_BYTES]);
        self.file.write_all_at(&block, self.capacity)
    }

    pub fn load_checkpoint(&self) -> io::Result<Option<Cursor>> {
        let mut block = Buffer::new(ALIGNMENT);
        self.file.read_exact_at(&mut block, self.capacity)?;
        let fields = unseal(&block[..CHECKPOINT_BYTES]);
        Ok(fields.map(|mut at| Cursor { run_id: at.get_u64_le(), position: at.get_u64_le() }))
    }

    /// Takes whole blocks. Durable on return.
    pub fn write(&self, position: u64, batch: &[u8]) -> io::Result<()> {
        let (first, wrapped) = batch.split_at(self.before_wrap(position, batch.len()));
        self.file.write_all_at(first, position % self.capacity)?;
        self.file.write_all_at(wrapped, 0)
    }

    /// Applies records until one is torn or stale, and returns that one's position.
    pub fn replay(
        &self,
        mut at: Cursor,
        mut apply: impl FnMut(Record<'_>) -> io::Result<()>,
    ) -> io::Result<u64> {
        let mut chunk = Buffer::new(CHUNK_BYTES);
        loop {
            let start = at.position - at.position % ALIGNMENT as u64;
            let (first, wrapped) = chunk.split_at_mut(self.before_wrap(start, CHUNK_BYTES));
            self.file.read_exact_at(first, start % self.capacity)?;
            self.file.read_exact_at(wrapped, 0)?;
            // Read on once the longest record might no longer lie wholly in this chunk.
            while at.position - start + STRIPE_BYTES < (CHUNK_BYTES - HEADER_BYTES) as u64 {
                let bytes = &chunk[(at.position - start) as usize..];
                let Some(record) = Record::decode(at, bytes) else { return Ok(at.position) };
                apply(record)?;
                at.position += record.encoded_bytes() as u64;
            }
        }
    }

    fn before_wrap(&self, position: u64, length: usize) -> usize {
        length.min((self.capacity - position % self.capacity) as usize)
    }
}
