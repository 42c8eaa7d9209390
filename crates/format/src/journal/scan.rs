//! Reading a journal back, and working out what its blocks should hold.

use std::collections::BTreeMap;

use bytes::{Buf, Bytes};
use futures::future::ready;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use glockworks_disk::bad_sectors::read_around;
use glockworks_disk::{Disk, DiskError, OnRot};

use super::record::{self, Entry};
use super::{Mark, Ring};
use crate::block::{Check, require};
use crate::{Damage, Geometry, VolumeError, read_geometry};

const READ_AHEAD_BYTES_MAX: u64 = 2 << 20;
/// Others wait for a replay, and on a slow path it costs what its round trips in a row do.
const SEARCHES_IN_FLIGHT: usize = 8;
const READ_AHEAD_GROWTH: u64 = 8;
const SPAN_BYTES_MAX: usize = 256 * 1024;
const SPANS_IN_FLIGHT: usize = 256;

/// What a journal's header says.
pub struct JournalState {
    pub ring: Ring,
    /// Whether a writer has the journal.
    pub is_in_use: bool,
    /// What is wrong with the header, if its copy had to be asked.
    pub damage: Option<Damage>,
}

impl JournalState {
    /// Gives damage only if the header and its copy are both damaged.
    pub async fn read(
        disk: &dyn Disk,
        geometry: &Geometry,
        slot: u32,
    ) -> Result<Result<Self, Damage>, DiskError> {
        let read = async |offset, damage| {
            let address = geometry.journal_place(slot).address;
            let halves = [offset, geometry.journal_half_bytes() - offset];
            let header = read_half(disk, address, geometry.sector_bytes(), halves).await?;
            let state = |ring| Self { ring, is_in_use: Ring::is_in_use(&header), damage };
            Ok::<_, DiskError>(Ring::open(geometry, slot, &header).map(state))
        };
        let damage = match read(0, None).await? {
            Ok(state) => return Ok(Ok(state)),
            Err(damage) => damage,
        };
        tracing::error!(%damage, "a journal's header is damaged; trying its copy");
        Ok(read(geometry.journal_half_bytes(), Some(damage)).await?.map_err(|_| damage))
    }
}

/// Reads from the half that is `own` bytes after `address`. Both halves are written alike, so the
/// `other` stands in for a sector that cannot be read. If neither can be, that is never taken for
/// the journal's end.
async fn read_half(
    disk: &dyn Disk,
    address: u64,
    length: usize,
    [own, other]: [u64; 2],
) -> Result<Bytes, DiskError> {
    let copy = async |bad: u64| disk.read_sealed(bad - own + other, disk.sector_bytes()).await;
    read_around(disk, address + own, length, copy).await
}

/// The changes to one block that no later entry cancels.
struct Patch {
    block_bytes: usize,
    fresh: bool,
    ranges: Vec<u8>,
}

/// All that a journal holds from its tail on.
#[derive(Default)]
pub(crate) struct Backlog {
    pub(crate) records: u64,
    pub(crate) damaged_header: Option<Damage>,
    patches: BTreeMap<u64, Patch>,
}

impl Backlog {
    pub(crate) async fn read(
        disk: &dyn Disk,
        geometry: &Geometry,
        slot: u32,
    ) -> Result<Self, VolumeError> {
        let JournalState { ring, is_in_use, damage } =
            JournalState::read(disk, geometry, slot).await??;
        let mut backlog = Self { damaged_header: damage, ..Self::default() };
        let (mark, [first, second]) = backlog.add_records(disk, geometry, &ring, slot).await?;
        // Only the last record can be torn or missing. To stop at any other would drop changes
        // that were confirmed, and bring back ones that had been cancelled.
        if (is_in_use || first.has_met_record || second.has_met_record)
            && (first.has_record_beyond(mark).await? || second.has_record_beyond(mark).await?)
        {
            let place = geometry.journal_place(slot);
            return Err(place.damage("a committed record is damaged or missing").into());
        }
        Ok(backlog)
    }

    /// Goes from the tail to the first record that neither half has whole, and says where that is.
    async fn add_records<'a>(
        &mut self,
        disk: &'a dyn Disk,
        geometry: &Geometry,
        ring: &'a Ring,
        slot: u32,
    ) -> Result<(Mark, [Reader<'a>; 2]), VolumeError> {
        let (place, mut mark) = (geometry.journal_place(slot), ring.tail());
        let half = geometry.journal_half_bytes();
        let [mut first, mut second] =
            [[0, half], [half, 0]].map(|halves| Reader::new(disk, ring, halves));
        loop {
            let mut found = first.record_at(mark).await?;
            if found.is_none() {
                found = second.record_at(mark).await?;
                if found.is_some() {
                    let record = mark.sequence;
                    tracing::warn!(slot, record, "a record is torn or damaged; using its copy");
                }
            }
            let Some((entries, next)) = found else { return Ok((mark, [first, second])) };
            self.add(&entries, geometry).map_err(|problem| place.damage(problem))?;
            mark = next;
        }
    }

    pub(super) fn add(&mut self, mut entries: &[u8], geometry: &Geometry) -> Check {
        while !entries.is_empty() {
            match record::take_entry(&mut entries).ok_or("malformed record")? {
                Entry::Forget { address } => drop(self.patches.remove(&address)),
                Entry::Change { address, block_bytes, fresh, ranges } => {
                    let is_block = geometry.journaled_length_at(address) == Some(block_bytes);
                    require(is_block, "a record changes what is not a metadata block")?;
                    let new = Patch { block_bytes, fresh, ranges: Vec::new() };
                    let patch = self.patches.entry(address).or_insert(new);
                    if fresh {
                        patch.fresh = true;
                        patch.ranges.clear();
                    }
                    patch.ranges.extend_from_slice(ranges);
                }
            }
        }
        self.records += 1;
        Ok(())
    }

    pub(crate) fn blocks(&self) -> u64 {
        self.patches.len() as u64
    }

    /// The address and final contents of each span of adjacent blocks that the journal changes.
    pub(crate) fn patched(
        &self,
        disk: &dyn Disk,
    ) -> impl Stream<Item = Result<(u64, Bytes), DiskError>> {
        let mut patches = self.patches.iter().peekable();
        let spans = std::iter::from_fn(move || {
            let (&start, first) = patches.next()?;
            let (mut span, mut length) = (vec![first], first.block_bytes);
            // A block that the journal has whole is not read, not even for its neighbour's sake.
            while let Some((_, patch)) = patches.next_if(|(address, patch)| {
                **address == start + length as u64
                    && length < SPAN_BYTES_MAX
                    && patch.fresh == first.fresh
            }) {
                span.push(patch);
                length += patch.block_bytes;
            }
            Some(patch_span(disk, start, length, span))
        });
        stream::iter(spans).buffer_unordered(SPANS_IN_FLIGHT)
    }
}

/// The addresses of the blocks that a replay of `slot` would write now. Its writer may be at work.
pub async fn journaled_addresses(disk: &dyn Disk, slot: u32) -> Result<Vec<u64>, VolumeError> {
    let (geometry, mut backlog) = (read_geometry(disk).await?, Backlog::default());
    let state = JournalState::read(disk, &geometry, slot).await??;
    backlog.add_records(disk, &geometry, &state.ring, slot).await?;
    Ok(backlog.patches.into_keys().collect())
}

async fn patch_span(
    disk: &dyn Disk,
    start: u64,
    length: usize,
    patches: Vec<&Patch>,
) -> Result<(u64, Bytes), DiskError> {
    let mut bytes = if patches.iter().all(|patch| patch.fresh) {
        vec![0; length]
    } else {
        // The changes may mend a rotten sector. If they do not, its block fails its own checksum.
        disk.read_despite(start, length, OnRot::Salvage).await?.into()
    };
    let mut rest = &mut bytes[..];
    for patch in patches {
        let block = rest.split_off_mut(..patch.block_bytes).expect("the span has every block");
        if patch.fresh {
            block.fill(0);
        }
        record::apply(&patch.ranges, block);
    }
    Ok((start, bytes.into()))
}

/// Reads one half of a journal. It reads further ahead with each record that it finds, so an empty
/// journal costs next to nothing.
struct Reader<'a> {
    disk: &'a dyn Disk,
    ring: &'a Ring,
    /// From the first half to this one, and to the other.
    halves: [u64; 2],
    /// Whole or not.
    has_met_record: bool,
    /// The position of `bytes` in the ring.
    start: u64,
    bytes: Bytes,
    read_ahead_bytes: u64,
}

impl<'a> Reader<'a> {
    fn new(disk: &'a dyn Disk, ring: &'a Ring, halves: [u64; 2]) -> Self {
        let (has_met_record, start, bytes, read_ahead_bytes) = Default::default();
        Self { disk, ring, halves, has_met_record, start, bytes, read_ahead_bytes }
    }

    /// The entries of the record that follows `mark`, if it is whole, and the mark after it.
    async fn record_at(&mut self, mark: Mark) -> Result<Option<(Bytes, Mark)>, DiskError> {
        let identity = self.ring.identity(mark.sequence);
        let next_lap = mark.position + self.ring.bytes_before_end(mark.position);
        for position in [mark.position, next_lap] {
            let first_sector = self.read(position, self.ring.padded(1)).await?;
            let length = record::claimed_length(&first_sector, identity)
                .filter(|&length| length <= self.ring.bytes_before_end(position));
            if let Some(length) = length {
                self.has_met_record = true;
                let padded = self.ring.padded(length);
                let grown = READ_AHEAD_GROWTH * (self.read_ahead_bytes + padded);
                self.read_ahead_bytes = grown.min(READ_AHEAD_BYTES_MAX);
                let bytes = self.read(position, padded).await?.slice(..length as usize);
                let next = Mark { sequence: mark.sequence + 1, position: position + padded };
                return Ok(record::intact_entries(&bytes).map(|it| (bytes.slice_ref(it), next)));
            }
            self.read_ahead_bytes = 0;
        }
        Ok(None)
    }

    /// Whether a record later than the one that should follow `mark` is anywhere in the rest of
    /// the ring. Nothing says where: the damaged record's length may be what was lost.
    async fn has_record_beyond(&self, mark: Mark) -> Result<bool, DiskError> {
        let ring = self.ring;
        let (identity, sector_bytes) = (ring.identity(mark.sequence), ring.padded(1) as usize);
        let (mut position, end) = (mark.position, ring.tail().position + ring.capacity_bytes());
        let reads = std::iter::from_fn(|| {
            // Under a header that is out of date, the records can have run on past `end`.
            let left = end.saturating_sub(position);
            let length = READ_AHEAD_BYTES_MAX.min(ring.bytes_before_end(position)).min(left);
            position += length;
            (length > 0).then(|| self.read_disk(position - length, length))
        });
        let is_later = |sector: &[u8]| record::starts_later_record(sector, identity);
        let pieces = stream::iter(reads).buffer_unordered(SEARCHES_IN_FLIGHT);
        pieces.try_any(|bytes| ready(bytes.chunks(sector_bytes).any(is_later))).await
    }

    async fn read_disk(&self, position: u64, length: u64) -> Result<Bytes, DiskError> {
        read_half(self.disk, self.ring.address_of(position), length as usize, self.halves).await
    }

    async fn read(&mut self, position: u64, length: u64) -> Result<Bytes, DiskError> {
        if position >= self.start && position + length <= self.start + self.bytes.len() as u64 {
            self.bytes.advance((position - self.start) as usize);
        } else {
            let wanted = (length + self.read_ahead_bytes).min(self.ring.bytes_before_end(position));
            self.bytes = self.read_disk(position, wanted).await?;
        }
        self.start = position;
        Ok(self.bytes.slice(..length as usize))
    }
}
