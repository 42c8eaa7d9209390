//! Keeping a crash from looking like damage.
//!
//! The rule: **a block is not written in place while a durable sum that its new bytes would fail can
//! outlive a crash.** New blocks and appends have no such sum. For the others, a commit does one of
//! two things:
//!
//! - A few are *carried*: its record has a copy of each, beside the new sum, and is durable first.
//! - More would fill the journal, and be written three times. Their old sums are *withdrawn* by a
//!   record of its own, which is durable first. A crash then leaves them with no sum, until a scrub.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use glockworks_format::journal::RecordBuilder;
use glockworks_format::{BLOCK_BYTES, Geometry, sums};

use super::cache::Cache;
use super::{BLOCK, Owner};
use crate::interface::InodeId;

const CARRIED_BYTES_MAX: u64 = 1 << 20;

pub(super) type Writes = Vec<(u64, Bytes)>;

/// The blocks of one commit that the rule holds back, each with its file and page.
#[derive(Default)]
pub(super) struct Overwrites(BTreeMap<u64, (InodeId, u64)>);

impl Overwrites {
    pub(super) fn add(&mut self, block: u64, inode: InodeId, page: u64) {
        self.0.insert(block, (inode, page));
    }

    pub(super) fn append(&mut self, later: Self) {
        self.0.extend(later.0);
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn can_be_carried(&self, ring_bytes: u64) -> bool {
        let bytes = (self.0.len() * RecordBuilder::change_bytes_max(BLOCK)) as u64;
        bytes <= CARRIED_BYTES_MAX.min(ring_bytes / 8)
    }

    /// Takes them out of their commit's `data`.
    pub(super) fn take_from(&self, data: &mut Writes) -> Writes {
        let mut taken = Vec::new();
        for (mut start, mut bytes) in std::mem::take(data) {
            let blocks = start / BLOCK_BYTES..(start + bytes.len() as u64) / BLOCK_BYTES;
            for address in self.0.range(blocks).map(|(block, _)| block * BLOCK_BYTES) {
                if address > start {
                    data.push((start, bytes.split_to((address - start) as usize)));
                }
                taken.push((address, bytes.split_to(BLOCK)));
                start = address + BLOCK_BYTES;
            }
            data.extend((!bytes.is_empty()).then_some((start, bytes)));
        }
        taken
    }

    /// The record that withdraws their sums. Call just before their commit is sealed.
    ///
    /// Each of those sums lies in a block that this commit changes, since it has replaced the sum.
    pub(super) fn withdrawal(&self, cache: &mut Cache, geometry: &Geometry) -> RecordBuilder {
        let pages = BTreeSet::from_iter(self.0.values().copied());
        let is_chosen = |inode, page| pages.contains(&(InodeId(inode), page));
        let mut record = RecordBuilder::new();
        cache.amend_sealed(&mut record, |owner, block| match owner {
            Owner::Inode(_) => sums::without(block, geometry, is_chosen),
            Owner::Group(_) => None,
        });
        record
    }
}
