//! The bytes of one record: a header, then entries, then zeros up to a whole sector.

use zerocopy::little_endian::{U16, U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::block::{checksum, view, view_mut};

const MAGIC: [u8; 4] = *b"GWjr";
const WORD_BYTES: usize = 8;
const STRETCH_WORDS: usize = 16;

/// Tells the record that belongs at some point in a journal from every other that was ever there.
#[derive(Clone, Copy, PartialEq, Eq, FromBytes, IntoBytes, KnownLayout, Immutable, Unaligned)]
#[repr(C)]
pub(super) struct Identity {
    pub(super) volume: U64,
    pub(super) salt: U64,
    pub(super) sequence: U64,
    pub(super) slot: U32,
}

#[derive(FromBytes, IntoBytes, KnownLayout, Immutable, Unaligned)]
#[repr(C)]
struct RecordHeader {
    magic: [u8; 4],
    checksum: U32,
    identity: Identity,
    /// With this header, without the padding.
    length: U32,
}

const RECORD_HEADER_BYTES: usize = size_of::<RecordHeader>();

const CHANGE: u8 = 1;
const FRESH_CHANGE: u8 = 2;
const FORGET: u8 = 3;

/// Followed by the ranges.
#[derive(FromBytes, IntoBytes, KnownLayout, Immutable, Unaligned)]
#[repr(C)]
struct EntryHeader {
    tag: u8,
    address: U64,
    block_bytes: U16,
    ranges_bytes: U16,
}

/// Followed by the bytes.
#[derive(FromBytes, IntoBytes, KnownLayout, Immutable, Unaligned)]
#[repr(C)]
struct RangeHeader {
    offset: U16,
    length: U16,
}

/// Gathers entries, which replay takes in order, for [`super::Ring::place`].
#[derive(Clone, Debug, Default)]
pub struct RecordBuilder {
    entries: Vec<u8>,
}

impl RecordBuilder {
    pub fn new() -> Self {
        Self::default()
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// The record's length so far, to compare with [`super::Ring::free_bytes`].
    pub fn len(&self) -> usize {
        RECORD_HEADER_BYTES + self.entries.len()
    }

    /// The most that one change to a block of this length can add.
    pub const fn change_bytes_max(block_bytes: usize) -> usize {
        size_of::<EntryHeader>() + size_of::<RangeHeader>() + block_bytes
    }

    /// Logs how a block changed. `after` must be **sealed**, and `before` must be the block as it
    /// was last logged or read. With no `before`, replay ignores the disk and starts from zeros.
    pub fn change(&mut self, address: u64, before: Option<&[u8]>, after: &[u8]) {
        static ZEROS: [u8; crate::BLOCK_BYTES as usize] = [0; _];
        let old = before.unwrap_or(&ZEROS[..after.len()]);
        assert!(old.len() == after.len() && after.len().is_multiple_of(WORD_BYTES));
        let (old, new) = (old.as_chunks::<WORD_BYTES>().0, after.as_chunks::<WORD_BYTES>().0);

        let entry = self.entries.len();
        let tag = if before.is_some() { CHANGE } else { FRESH_CHANGE };
        self.push_entry(tag, address, after.len());
        let ranges = self.entries.len();
        let next = |from: usize, differing: bool| {
            let mut pairs = old[from..].iter().zip(&new[from..]);
            pairs.position(|(old, new)| (old != new) == differing).map(|found| from + found)
        };
        let mut end = 0;
        // Most of a block is as it was, and long stretches compare faster than single words.
        let past_equal_stretches = |from: usize| {
            let [old, new] = [old, new].map(|words| words[from..].as_chunks::<STRETCH_WORDS>().0);
            from + STRETCH_WORDS * old.iter().zip(new).take_while(|(old, new)| old == new).count()
        };
        while let Some(start) = next(if glockworks_runtime::x('h') { end } else { past_equal_stretches(end) }, true) {
            end = next(start, false).unwrap_or(new.len());
            let bytes = new[start..end].as_flattened();
            let offset = ((start * WORD_BYTES) as u16).into();
            let range = RangeHeader { offset, length: (bytes.len() as u16).into() };
            self.entries.extend_from_slice(range.as_bytes());
            self.entries.extend_from_slice(bytes);
        }
        let ranges_bytes = (self.entries.len() - ranges) as u16;
        view_mut::<EntryHeader>(&mut self.entries[entry..]).ranges_bytes.set(ranges_bytes);
    }

    /// Makes replay ignore all earlier changes to `address` in this journal.
    pub fn forget(&mut self, address: u64) {
        self.push_entry(FORGET, address, 0);
    }

    /// Adds all of `later`'s entries.
    pub fn append(&mut self, later: &Self) {
        self.entries.extend_from_slice(&later.entries);
    }

    pub fn clear(&mut self) {
        self.entries.clear();
    }

    fn push_entry(&mut self, tag: u8, address: u64, block_bytes: usize) {
        let block_bytes = (block_bytes as u16).into();
        let header =
            EntryHeader { tag, address: address.into(), block_bytes, ranges_bytes: 0.into() };
        self.entries.extend_from_slice(header.as_bytes());
    }

    pub(super) fn encode(&self, identity: Identity, padded_bytes: usize) -> Vec<u8> {
        let length = (self.len() as u32).into();
        let header = RecordHeader { magic: MAGIC, checksum: 0.into(), identity, length };
        let mut bytes = Vec::with_capacity(padded_bytes);
        bytes.extend_from_slice(header.as_bytes());
        bytes.extend_from_slice(&self.entries);
        let sum = checksum(&bytes);
        view_mut::<RecordHeader>(&mut bytes).checksum.set(sum);
        bytes.resize(padded_bytes, 0);
        bytes
    }
}

/// The length that a record claims, if the sector that starts `bytes` is that of `identity`.
pub(super) fn claimed_length(bytes: &[u8], identity: Identity) -> Option<u64> {
    let header: &RecordHeader = view(bytes);
    let length = header.length.get() as usize;
    (header.magic == MAGIC && header.identity == identity && length >= RECORD_HEADER_BYTES)
        .then_some(length as u64)
}

/// Whether `sector` starts a record that comes after that of `identity`, under the same salt.
pub(super) fn starts_later_record(sector: &[u8], identity: Identity) -> bool {
    let RecordHeader { magic, identity: found, .. } = view(sector);
    *magic == MAGIC
        && Identity { sequence: identity.sequence, ..*found } == identity
        && found.sequence.get() > identity.sequence.get()
}

/// The entries of a record that has been cut to its claimed length, unless it is torn.
pub(super) fn intact_entries(record: &[u8]) -> Option<&[u8]> {
    let header: &RecordHeader = view(record);
    (header.checksum == checksum(record)).then(|| &record[RECORD_HEADER_BYTES..])
}

pub(super) enum Entry<'a> {
    Change { address: u64, block_bytes: usize, fresh: bool, ranges: &'a [u8] },
    Forget { address: u64 },
}

/// Takes the first entry off `entries`. `None` if it is malformed.
pub(super) fn take_entry<'a>(entries: &mut &'a [u8]) -> Option<Entry<'a>> {
    let (header, rest) = EntryHeader::ref_from_prefix(entries).ok()?;
    let (ranges, rest) = rest.split_at_checked(header.ranges_bytes.into())?;
    *entries = rest;
    let (address, block_bytes) = (header.address.get(), header.block_bytes.into());
    let mut unchecked = ranges;
    while !unchecked.is_empty() {
        take_range(&mut unchecked).filter(|(offset, bytes)| offset + bytes.len() <= block_bytes)?;
    }
    match header.tag {
        CHANGE => Some(Entry::Change { address, block_bytes, fresh: false, ranges }),
        FRESH_CHANGE => Some(Entry::Change { address, block_bytes, fresh: true, ranges }),
        FORGET => Some(Entry::Forget { address }),
        _ => None,
    }
}

fn take_range<'a>(ranges: &mut &'a [u8]) -> Option<(usize, &'a [u8])> {
    let (header, rest) = RangeHeader::ref_from_prefix(ranges).ok()?;
    let (bytes, rest) = rest.split_at_checked(header.length.into())?;
    *ranges = rest;
    Some((header.offset.into(), bytes))
}

/// `ranges` may be those of several changes, one after another.
pub(super) fn apply(mut ranges: &[u8], block: &mut [u8]) {
    while let Some((offset, bytes)) = take_range(&mut ranges) {
        block[offset..][..bytes.len()].copy_from_slice(bytes);
    }
}
