//! Where records go, and the header sector that says where the oldest one is.
//!
//! A record is never split: one that does not fit before the end goes to the start instead.

use bytes::Bytes;
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use super::RecordBuilder;
use super::record::Identity;
use crate::block::{view, view_mut};
use crate::{Damage, Geometry, Header, seal};

#[derive(FromBytes, IntoBytes, KnownLayout, Immutable, Unaligned)]
#[repr(C)]
struct JournalHeader {
    header: Header,
    /// Drawn anew by each replay. It disowns whatever a dead writer left unfinished, and keeps
    /// anyone from passing off a file's inline bytes as a record on a later lap.
    salt: U64,
    tail_offset: U64,
    tail_sequence: U64,
    /// Not zero from before a writer's first record until it stops or is replayed.
    in_use: U32,
    /// Not zero if the ring is short: see [`Geometry::with_short_ring`].
    short: U32,
}

/// A point between two records. Later points compare greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Mark {
    /// Of the record that comes next.
    pub(super) sequence: u64,
    /// Bytes into the ring, counting on through each lap.
    pub(super) position: u64,
}

/// Something for the caller to write, forced. They come in pairs, one for each half of the journal.
#[derive(Clone, Debug)]
pub struct Write {
    pub address: u64,
    pub bytes: Bytes,
}

/// The writer's account of its journal. It does no I/O.
#[derive(Clone, Debug)]
pub struct Ring {
    geometry: Geometry,
    slot: u32,
    salt: u64,
    tail: Mark,
    head: Mark,
}

impl Ring {
    /// Takes the sector at [`Geometry::journal_place`], or its copy. To be written, the journal must
    /// be empty: new, replayed, or left with its tail at its head.
    pub fn open(geometry: &Geometry, slot: u32, header: &[u8]) -> Result<Self, Damage> {
        let place = geometry.journal_place(slot);
        geometry.verify(header, place)?;
        let stored: &JournalHeader = view(header);
        let tail =
            Mark { sequence: stored.tail_sequence.get(), position: stored.tail_offset.get() };
        let geometry = &Geometry { has_short_ring: stored.short != 0, ..*geometry };
        let ring = Self { tail, head: tail, ..Self::empty(geometry, slot, stored.salt.get()) };
        if tail.position >= ring.capacity_bytes()
            || ring.padded(tail.position) != tail.position
            || tail.sequence > u64::MAX / 2
        {
            return Err(place.damage("impossible tail"));
        }
        Ok(ring)
    }

    /// Whether a `header` that [`Self::open`] has taken says that a writer has the journal.
    pub(super) fn is_in_use(header: &[u8]) -> bool {
        view::<JournalHeader>(header).in_use != 0
    }

    /// A ring that owns none of the records on the disk, given a `salt` never used before.
    pub fn empty(geometry: &Geometry, slot: u32, salt: u64) -> Self {
        let start = Mark { sequence: 0, position: 0 };
        Self { geometry: *geometry, slot, salt, tail: start, head: start }
    }

    pub fn capacity_bytes(&self) -> u64 {
        self.geometry.ring_bytes() - self.sector_bytes()
    }

    /// From the tail to the head: what replay would have to read.
    pub fn used_bytes(&self) -> u64 {
        self.head.position - self.tail.position
    }

    /// The longest record that can be placed now.
    pub fn free_bytes(&self) -> u64 {
        let free = self.capacity_bytes() - self.used_bytes();
        let before_end = self.bytes_before_end(self.head.position);
        free.min(before_end).max(free.saturating_sub(before_end))
    }

    /// The longest record that is sure to fit once the tail has caught up with the head, without a
    /// [rewind](Self::rewind).
    pub fn record_bytes_max(&self) -> u64 {
        self.capacity_bytes() / 2
    }

    /// Moves an empty ring to its start, so that a record can have all of it. The header for the
    /// new tail must be durable before that record is written.
    pub fn rewind(&mut self) {
        assert_eq!(self.used_bytes(), 0, "only an empty ring can be rewound");
        self.head.position = self.head.position.next_multiple_of(self.capacity_bytes());
        self.tail = self.head;
    }

    /// Makes `record` the next one. `None`, with nothing changed, if the tail must move first.
    pub fn place(&mut self, record: &RecordBuilder) -> Option<[Write; 2]> {
        let length = self.padded(record.len() as u64);
        if length > self.free_bytes() {
            return None;
        }
        let before_end = self.bytes_before_end(self.head.position);
        let start = self.head.position + if length > before_end { before_end } else { 0 };
        let bytes = record.encode(self.identity(self.head.sequence), length as usize).into();
        self.head = Mark { sequence: self.head.sequence + 1, position: start + length };
        Some(self.to_both_halves(self.address_of(start), bytes))
    }

    /// The point after every record placed so far.
    pub fn head(&self) -> Mark {
        self.head
    }

    pub fn tail(&self) -> Mark {
        self.tail
    }

    /// The header that makes replay start at `mark`. Once it is durable, call [`Self::move_tail`].
    /// A writer begins with one, since it also says that the journal is in use.
    pub fn header(&self, mark: Mark) -> [Write; 2] {
        self.encode_header(mark, true)
    }

    /// The header of a journal that holds nothing and has no writer.
    pub fn idle_header(&self) -> [Write; 2] {
        self.encode_header(self.head, false)
    }

    fn encode_header(&self, mark: Mark, in_use: bool) -> [Write; 2] {
        assert!((self.tail..=self.head).contains(&mark), "the mark is outside the journal");
        let place = self.geometry.journal_place(self.slot);
        let mut sector = vec![0; self.geometry.sector_bytes()];
        *view_mut(&mut sector) = JournalHeader {
            header: Header::new(self.geometry.volume_id(), place),
            salt: self.salt.into(),
            tail_offset: (mark.position % self.capacity_bytes()).into(),
            tail_sequence: mark.sequence.into(),
            in_use: u32::from(in_use).into(),
            short: u32::from(self.geometry.has_short_ring).into(),
        };
        seal(&mut sector);
        self.to_both_halves(place.address, sector.into())
    }

    fn to_both_halves(&self, address: u64, bytes: Bytes) -> [Write; 2] {
        [0, self.geometry.journal_half_bytes()]
            .map(|offset| Write { address: address + offset, bytes: bytes.clone() })
    }

    /// Lets the space before `mark` be used again.
    pub fn move_tail(&mut self, mark: Mark) {
        assert!((self.tail..=self.head).contains(&mark), "the mark is outside the journal");
        self.tail = mark;
    }

    fn sector_bytes(&self) -> u64 {
        self.geometry.sector_bytes() as u64
    }

    pub(super) fn padded(&self, length: u64) -> u64 {
        length.next_multiple_of(self.sector_bytes())
    }

    pub(super) fn bytes_before_end(&self, position: u64) -> u64 {
        self.capacity_bytes() - position % self.capacity_bytes()
    }

    /// In the first half.
    pub(super) fn address_of(&self, position: u64) -> u64 {
        let start = self.geometry.journal(self.slot).start + self.sector_bytes();
        start + position % self.capacity_bytes()
    }

    pub(super) fn identity(&self, sequence: u64) -> Identity {
        Identity {
            volume: self.geometry.volume_id().into(),
            salt: self.salt.into(),
            sequence: sequence.into(),
            slot: self.slot.into(),
        }
    }
}
