//! The dirty pages that have been acknowledged in the daemon's place.
//!
//! They go to the end of the board's file, so that they outlive whoever took them. One process adds
//! to them at a time, and it may be killed at any point.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::rc::Rc;

use glockworks_fuse::request::Request;
use nix::fcntl::{FallocateFlags, fallocate};

const WORD: u64 = size_of::<u64>() as u64;

/// A word that says where the records end, and then the records. Each has a length, and a request. One that is
/// only a header marks the turn of a write whose pages the daemon has. Places count from the first record, and only grow.
#[derive(Clone)]
pub struct Kept {
    file: Rc<File>,
    start: u64,
}

impl Kept {
    pub fn open(file: &File, offset: u64) -> io::Result<Self> {
        Ok(Self { file: file.try_clone()?.into(), start: offset + WORD })
    }

    pub fn end(&self) -> u64 {
        self.word_at(self.start - WORD)
    }

    pub fn set_end(&self, end: u64) -> io::Result<()> {
        self.file.write_all_at(&end.to_ne_bytes(), self.start - WORD)
    }

    /// Returns its place.
    pub fn add(&self, message: &[u8]) -> io::Result<u64> {
        let (place, record) = (self.end(), [&message.len().to_ne_bytes(), message].concat());
        self.file.write_all_at(&record, self.start + place)?;
        self.set_end(place + record.len() as u64).map(|()| place)
    }

    /// The request at `place`, and the next place. Frees all the memory before that.
    pub fn take(&self, place: u64) -> (Request, u64) {
        let mut message = vec![0; self.word_at(self.start + place) as usize];
        let next = place + WORD + message.len() as u64;
        self.file.read_exact_at(&mut message, self.start + place + WORD).expect("it is in memory");
        let punch = FallocateFlags::FALLOC_FL_PUNCH_HOLE | FallocateFlags::FALLOC_FL_KEEP_SIZE;
        let _stays_otherwise = fallocate(&*self.file, punch, self.start as i64, next as i64);
        (Request::parse(message.into()).expect("each record has a header"), next)
    }

    /// Zero if it has never been written.
    fn word_at(&self, offset: u64) -> u64 {
        let mut word = [0; WORD as usize];
        self.file.read_at(&mut word, offset).expect("it is in memory");
        u64::from_ne_bytes(word)
    }
}
