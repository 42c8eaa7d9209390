//! The log's file and format.
//!
//! One block says where replay starts. The rest is a ring of records, addressed by a position that
//! only grows. A record names its position and its run, so that neither an earlier lap nor the torn
//! tail of an earlier run can be mistaken for it. Batches are written one after another, so a record
//! that is bad although a later batch exists has rotted, and was not torn. Nor was one before the
//! *receipt*, a last block that says where the latest batch ended.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;

use bytes::{Buf, BufMut};

use super::stripes::STRIPE_BYTES;
use crate::buffer::{ALIGNMENT, Buffer};
use crate::host::{self, checksum};

pub const HEADER_BYTES: usize = 40;
const CURSOR_BYTES: usize = 20;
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
    /// A long write that is not logged may begin. Like a write, it never crosses a stripe.
    Intent {
        offset: u64,
        sums: &'a [u8],
    },
    /// All of that write is durable.
    Landed {
        offset: u64,
    },
    /// Fills the last bytes of a batch, where it can be found without the records before it.
    End {
        batch_start: u64,
    },
    /// Changes nothing but the position. `length` bytes that mean nothing follow it.
    Padding {
        length: u32,
    },
}

pub struct Found<'a> {
    pub record: Record<'a>,
    pub position: u64,
    /// Whether its data matches its checksum, as its header does.
    pub is_sound: bool,
}

impl Record<'_> {
    pub fn data(&self) -> &[u8] {
        match self {
            Self::Write { data, .. } => data,
            Self::Intent { sums, .. } => sums,
            Self::Discard { .. }
            | Self::Landed { .. }
            | Self::End { .. }
            | Self::Padding { .. } => &[],
        }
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
            Self::Intent { offset, sums } => (4, offset, sums.len() as u32),
            Self::Landed { offset } => (5, offset, 0),
            Self::End { batch_start } => (6, batch_start, 0),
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

    pub fn decode(run_id: u64, bytes: &[u8]) -> Option<Found<'_>> {
        let mut fields = unseal(&bytes[..HEADER_BYTES])?;
        if fields.get_u64_le() != run_id {
            return None;
        }
        let position = fields.get_u64_le();
        let data = |length: u32| bytes[HEADER_BYTES..].get(..length as usize);
        let record = match (fields.get_u32_le(), fields.get_u64_le(), fields.get_u32_le()) {
            (1, offset, length) => Record::Write { offset, data: data(length)? },
            (2, offset, length) => Record::Discard { offset, length },
            (3, _, length) => Record::Padding { length },
            (4, offset, length) => Record::Intent { offset, sums: data(length)? },
            (5, offset, _) => Record::Landed { offset },
            (6, batch_start, _) => Record::End { batch_start },
            _ => return None,
        };
        Some(Found { record, position, is_sound: checksum(record.data()) == fields.get_u32_le() })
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
        let (ring, start) = (Self { file, capacity }, Cursor { run_id, position: 0 });
        ring.save_checkpoint(start)?;
        ring.save_receipt(start)
    }

    pub fn open(path: &Path, capacity: u64) -> io::Result<Self> {
        Ok(Self { file: host::open_direct(path)?, capacity })
    }

    pub fn save_checkpoint(&self, start: Cursor) -> io::Result<()> {
        self.save_cursor(self.capacity, start)
    }

    pub fn load_checkpoint(&self) -> io::Result<Option<Cursor>> {
        self.load_cursor(self.capacity)
    }

    /// All before `end` must be durable already.
    pub fn save_receipt(&self, end: Cursor) -> io::Result<()> {
        self.save_cursor(self.capacity + ALIGNMENT as u64, end)
    }

    /// How far the run of `start` is known to have been durable. Earlier releases wrote no receipt,
    /// and one that is damaged shows nothing.
    pub fn receipted_end(&self, start: Cursor) -> u64 {
        let receipt = self.load_cursor(self.capacity + ALIGNMENT as u64).ok().flatten();
        receipt.filter(|it| it.run_id == start.run_id).unwrap_or(start).position
    }

    /// It fits in a sector, so it cannot be torn.
    fn save_cursor(&self, offset: u64, cursor: Cursor) -> io::Result<()> {
        let mut block = Buffer::new(ALIGNMENT);
        block.fill(0);
        let mut fields = &mut block[..];
        fields.put_u64_le(cursor.run_id);
        fields.put_u64_le(cursor.position);
        seal(&mut block[..CURSOR_BYTES]);
        host::write(&self.file, offset, &block)
    }

    fn load_cursor(&self, offset: u64) -> io::Result<Option<Cursor>> {
        let mut block = Buffer::new(ALIGNMENT);
        self.file.read_exact_at(&mut block, offset)?;
        let fields = unseal(&block[..CURSOR_BYTES]);
        Ok(fields.map(|mut at| Cursor { run_id: at.get_u64_le(), position: at.get_u64_le() }))
    }

    /// Takes whole blocks. Durable on return.
    pub fn write(&self, position: u64, batch: &[u8]) -> io::Result<()> {
        let (first, wrapped) = batch.split_at(self.before_wrap(position, batch.len()));
        host::write(&self.file, position % self.capacity, first)?;
        host::write(&self.file, 0, wrapped)
    }

    /// Takes whole blocks.
    pub fn read(&self, position: u64, blocks: &mut [u8]) -> io::Result<()> {
        let (first, wrapped) = blocks.split_at_mut(self.before_wrap(position, blocks.len()));
        self.file.read_exact_at(first, position % self.capacity)?;
        self.file.read_exact_at(wrapped, 0)
    }

    /// A store that was killed may have left a write that the host's disk has not made durable.
    pub fn sync(&self) -> io::Result<()> {
        host::sync(&self.file)
    }

    /// Where the last batch to be found after `start` begins. All before that was once durable.
    pub fn last_batch_start(&self, start: Cursor) -> u64 {
        let (mut chunk, mut last) = (Buffer::new(CHUNK_BYTES), start.position);
        for offset in (0..self.capacity).step_by(CHUNK_BYTES) {
            // A part that cannot be read shows nothing. If it is needed, replay will say so.
            if self.file.read_exact_at(&mut chunk, offset).is_err() {
                continue;
            }
            let tails = (ALIGNMENT - HEADER_BYTES..CHUNK_BYTES).step_by(ALIGNMENT);
            for at in tails {
                if let Some(Found { record: Record::End { batch_start }, position, .. }) =
                    Record::decode(start.run_id, &chunk[at..][..HEADER_BYTES])
                    && position % self.capacity == offset + at as u64
                {
                    last = last.max(batch_start);
                }
            }
        }
        last
    }

    /// Offers records until one has no good header or is not taken, and returns that one's position.
    pub fn replay(
        &self,
        mut at: Cursor,
        mut take: impl FnMut(Found<'_>) -> io::Result<bool>,
    ) -> io::Result<u64> {
        let mut chunk = Buffer::new(CHUNK_BYTES);
        loop {
            let start = at.position - at.position % ALIGNMENT as u64;
            self.read(start, &mut chunk)?;
            // Read on once the longest record might no longer lie wholly in this chunk.
            while at.position - start + STRIPE_BYTES < (CHUNK_BYTES - HEADER_BYTES) as u64 {
                let bytes = &chunk[(at.position - start) as usize..];
                let found =
                    Record::decode(at.run_id, bytes).filter(|it| it.position == at.position);
                let Some(found) = found else { return Ok(at.position) };
                let length = found.record.encoded_bytes();
                if !take(found)? {
                    return Ok(at.position);
                }
                at.position += length as u64;
            }
        }
    }

    fn before_wrap(&self, position: u64, length: usize) -> usize {
        length.min((self.capacity - position % self.capacity) as usize)
    }
}
