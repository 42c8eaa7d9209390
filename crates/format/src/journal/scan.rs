//! Reading a journal back, and working out what its blocks should hold.

use std::collections::BTreeMap;

use bytes::{Buf, Bytes};
use futures::{Stream, StreamExt, stream};
use glockworks_disk::{Disk, DiskError};

use super::record::{self, Entry};
use super::{Mark, Ring};
use crate::block::{Check, require};
use crate::{Geometry, VolumeError};

const READ_AHEAD_BYTES_MAX: u64 = 2 << 20;
const SPAN_BYTES_MAX: usize = 256 * 1024;
const SPANS_IN_FLIGHT: usize = 256;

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
    patches: BTreeMap<u64, Patch>,
}

impl Backlog {
    pub(crate) async fn read(
        disk: &dyn Disk,
        geometry: &Geometry,
        slot: u32,
    ) -> Result<Self, VolumeError> {
        let place = geometry.journal_place(slot);
        let header = disk.read(place.address, geometry.sector_bytes()).await?;
        let ring = Ring::open(geometry, slot, &header)?;
        let mut mark = ring.tail();
        let mut reader = Reader { disk, ring, start: 0, bytes: Bytes::new(), read_ahead_bytes: 0 };
        let mut backlog = Self::default();
        let mut was_written = Ring::is_in_use(&header);
        while let Some((bytes, next)) = reader.record_at(mark).await? {
            was_written = true;
            let Some(entries) = record::intact_entries(&bytes) else { break };
            backlog.add(entries, geometry).map_err(|problem| place.damage(problem))?;
            mark = next;
        }
        // Only the last record can be torn or missing. To stop at any other would drop changes
        // that were confirmed, and bring back ones that had been cancelled.
        if was_written && reader.has_record_beyond(mark).await? {
            return Err(place.damage("a committed record is damaged or missing").into());
        }
        Ok(backlog)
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
            while let Some((_, patch)) = patches.next_if(|(address, _)| {
                **address == start + length as u64 && length < SPAN_BYTES_MAX
            }) {
                span.push(patch);
                length += patch.block_bytes;
            }
            Some(patch_span(disk, start, length, span))
        });
        stream::iter(spans).buffer_unordered(SPANS_IN_FLIGHT)
    }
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
        disk.read(start, length).await?.into()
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

/// Reads further ahead with each record that it finds, so an empty journal costs next to nothing.
struct Reader<'a> {
    disk: &'a dyn Disk,
    ring: Ring,
    /// The position of `bytes` in the ring.
    start: u64,
    bytes: Bytes,
    read_ahead_bytes: u64,
}

impl Reader<'_> {
    /// The record that follows `mark`, which may be torn, and the mark after it.
    async fn record_at(&mut self, mark: Mark) -> Result<Option<(Bytes, Mark)>, DiskError> {
        let identity = self.ring.identity(mark.sequence);
        let next_lap = mark.position + self.ring.bytes_before_end(mark.position);
        for position in [mark.position, next_lap] {
            let first_sector = self.read(position, self.ring.padded(1)).await?;
            let length = record::claimed_length(&first_sector, identity)
                .filter(|&length| length <= self.ring.bytes_before_end(position));
            if let Some(length) = length {
                let padded = self.ring.padded(length);
                self.read_ahead_bytes =
                    (2 * self.read_ahead_bytes + padded).min(READ_AHEAD_BYTES_MAX);
                let bytes = self.read(position, padded).await?.slice(..length as usize);
                let next = Mark { sequence: mark.sequence + 1, position: position + padded };
                return Ok(Some((bytes, next)));
            }
            self.read_ahead_bytes = 0;
        }
        Ok(None)
    }

    /// Whether a record later than the one that should follow `mark` is anywhere in the rest of
    /// the ring. Nothing says where: the damaged record's length may be what was lost.
    async fn has_record_beyond(&self, mark: Mark) -> Result<bool, DiskError> {
        let ring = &self.ring;
        let (identity, sector_bytes) = (ring.identity(mark.sequence), ring.padded(1) as usize);
        let (mut position, end) = (mark.position, ring.tail().position + ring.capacity_bytes());
        while position < end {
            let length =
                READ_AHEAD_BYTES_MAX.min(ring.bytes_before_end(position)).min(end - position);
            let bytes = self.disk.read(ring.address_of(position), length as usize).await?;
            if bytes.chunks(sector_bytes).any(|it| record::starts_later_record(it, identity)) {
                return Ok(true);
            }
            position += length;
        }
        Ok(false)
    }

    /// Positions must not go back.
    async fn read(&mut self, position: u64, length: u64) -> Result<Bytes, DiskError> {
        if position + length <= self.start + self.bytes.len() as u64 {
            self.bytes.advance((position - self.start) as usize);
        } else {
            let wanted = (length + self.read_ahead_bytes).min(self.ring.bytes_before_end(position));
            self.bytes = self.disk.read(self.ring.address_of(position), wanted as usize).await?;
        }
        self.start = position;
        Ok(self.bytes.slice(..length as usize))
    }
}
