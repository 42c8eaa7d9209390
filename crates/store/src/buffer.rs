//! Buffers that are aligned for direct I/O, and reused so that requests cause no page faults.

use std::ops::{Deref, DerefMut};

use bytes::Bytes;
use parking_lot::Mutex;

/// What direct I/O needs of addresses, offsets and lengths, on any device.
pub const ALIGNMENT: usize = 4096;
/// One for each power of two up to the longest NBD request.
const SIZE_CLASSES: usize = 26;
const SPARE_BYTES_PER_CLASS: usize = 32 << 20;

static SPARE: [Mutex<Vec<Vec<u8>>>; SIZE_CLASSES] =
    [const { Mutex::new(Vec::new()) }; SIZE_CLASSES];

pub struct Buffer {
    storage: Vec<u8>,
    start: usize,
    length: usize,
}

impl Buffer {
    /// It holds whatever its last user left, so fill all of it.
    pub fn new(length: usize) -> Self {
        let class = size_class(length);
        let spare = SPARE[class].lock().pop();
        let storage = spare.unwrap_or_else(|| vec![0; (1 << class) + ALIGNMENT]);
        Self { start: storage.as_ptr().align_offset(ALIGNMENT), storage, length }
    }

    pub fn freeze(self) -> Bytes {
        Bytes::from_owner(self)
    }
}

fn size_class(length: usize) -> usize {
    length.max(ALIGNMENT).next_power_of_two().ilog2() as usize
}

impl Drop for Buffer {
    fn drop(&mut self) {
        let class = size_class(self.length);
        let mut spare = SPARE[class].lock();
        if spare.len() < SPARE_BYTES_PER_CLASS >> class {
            spare.push(std::mem::take(&mut self.storage));
        }
    }
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.storage[self.start..][..self.length]
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.storage[self.start..][..self.length]
    }
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        self
    }
}
