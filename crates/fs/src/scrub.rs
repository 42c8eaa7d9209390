//! How a program has a file's data checked against its sums: by reading an extended attribute.
//!
//! Each reading is one short step, so a scrub keeps no lock for long, and needs no open file.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// It is followed by the offset of the step, in decimal. No file lists or stores such an attribute.
const PREFIX: &str = "system.glockworks.scrub.";

/// The attribute whose value is the [`Scrubbed`] of one step from `offset`.
pub fn attribute_at(offset: u64) -> String {
    format!("{PREFIX}{offset}")
}

/// The offset, if `name` is such an attribute.
pub fn offset_in(name: &[u8]) -> Option<u64> {
    str::from_utf8(name).ok()?.strip_prefix(PREFIX)?.parse().ok()
}

/// What one step found. Holes, and the bytes that lie in an inode, are not counted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scrubbed {
    /// The offset of the next step, unless the file has ended.
    pub next: Option<u64>,
    pub sound_bytes: u64,
    /// These had no sums, and now have.
    pub filled_bytes: u64,
    /// These still have none, since the volume is full or lacks the feature.
    pub unsummed_bytes: u64,
    /// The bytes that fail their sums, or that the disk cannot read, in order.
    pub damaged: Vec<Range<u64>>,
}

impl Scrubbed {
    /// Room enough for any step's encoding.
    pub const BYTES_MAX: usize = 4096;

    pub(crate) fn encode(&self) -> Bytes {
        postcard::to_stdvec(self).expect("it can always be encoded").into()
    }

    pub fn decode(value: &[u8]) -> Option<Self> {
        postcard::from_bytes(value).ok()
    }

    /// Takes in what was found further on in the file.
    pub fn add(&mut self, later: Self) {
        self.next = later.next;
        self.sound_bytes += later.sound_bytes;
        self.filled_bytes += later.filled_bytes;
        self.unsummed_bytes += later.unsummed_bytes;
        later.damaged.into_iter().for_each(|bytes| self.add_damage(bytes));
    }

    pub(crate) fn add_damage(&mut self, bytes: Range<u64>) {
        match self.damaged.last_mut().filter(|last| last.end == bytes.start) {
            Some(last) => last.end = bytes.end,
            None => self.damaged.push(bytes),
        }
    }
}
