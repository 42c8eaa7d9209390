//! An array of short records in a file that outlives the daemon. A free slot is all zeros.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use zerocopy::{FromBytes, IntoBytes};

/// A record is written as its change is answered, which is too late to refuse it. So a change begins
/// only while so many slots are spare.
const SPARE_SLOTS: usize = 256;

pub struct Slots<const WORDS: usize> {
    file: File,
    count: usize,
    free: Vec<usize>,
}

impl<const WORDS: usize> Slots<WORDS> {
    const BYTES: usize = size_of::<[u64; WORDS]>();

    /// A file that does not exist has no records. Any other failure says nothing of them.
    pub fn read(path: &Path) -> io::Result<Vec<[u64; WORDS]>> {
        let bytes = match fs::read(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            bytes => bytes?,
        };
        let slots = bytes.chunks_exact(Self::BYTES).flat_map(<[u64; WORDS]>::read_from_bytes);
        Ok(slots.filter(|&slot| slot != [0; WORDS]).collect())
    }

    pub fn new(file: File) -> io::Result<Self> {
        let mut slots = Self { file, count: 0, free: Vec::new() };
        slots.make_room().map(|()| slots)
    }

    pub fn make_room(&mut self) -> io::Result<()> {
        if self.free.len() < SPARE_SLOTS {
            let added = self.count..self.count + 2 * SPARE_SLOTS;
            self.write(added.start, &vec![0; added.len() * Self::BYTES])?;
            self.count = added.end;
            self.free.extend(added.rev());
        }
        Ok(())
    }

    pub fn add(&mut self, record: [u64; WORDS]) -> io::Result<usize> {
        if self.free.is_empty() {
            self.make_room()?;
        }
        let slot = *self.free.last().expect("room has been made");
        self.write(slot, record.as_bytes())?;
        self.free.pop();
        Ok(slot)
    }

    pub fn remove(&mut self, slot: usize) {
        let _at_worst_a_false_alarm = self.write(slot, [0_u64; WORDS].as_bytes());
        self.free.push(slot);
    }

    fn write(&self, slot: usize, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all_at(bytes, (slot * Self::BYTES) as u64)
    }
}
