//! One node of a tree, as a slotted page:
//!
//! ```text
//! | summary | offsets, in key order -> |   free   | <- cells, in order of arrival |
//! ```
//!
//! Cells stay where they are until the free space runs out, so that a change touches few bytes
//! and makes a short journal entry. All zeros is an empty leaf.
//!
//! Above the leaves, a value is a [`Pointer`] to a child, and its key the least that the child may hold.
//! The first child's key is always [`Key::MIN`].

use zerocopy::little_endian::{U16, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use super::{Key, Pointer, VALUE_BYTES_MAX};
use crate::block::{Check, require, view, view_mut};
use crate::{BLOCK_BYTES, bitmap};

const LEVEL_MAX: u16 = 16;

#[derive(FromBytes, IntoBytes, KnownLayout, Immutable, Unaligned)]
#[repr(C)]
struct Summary {
    /// Zero for a leaf.
    level: U16,
    count: U16,
    /// How far from the end the cells reach, dead ones included.
    heap_bytes: U16,
    live_bytes: U16,
}

/// Followed by the value.
#[derive(FromBytes, IntoBytes, KnownLayout, Immutable, Unaligned)]
#[repr(C)]
struct Cell {
    kind: u8,
    number: U64,
    value_bytes: U16,
}

pub(super) const SUMMARY_BYTES: usize = size_of::<Summary>();
const CELL_BYTES: usize = size_of::<Cell>();
const OFFSET_BYTES: usize = size_of::<U16>();

pub(super) type Item<'a> = (Key, &'a [u8]);

/// How much of a node's capacity an item takes.
pub(super) fn cost(value: &[u8]) -> usize {
    OFFSET_BYTES + CELL_BYTES + value.len()
}

fn offset_position(index: usize) -> usize {
    SUMMARY_BYTES + index * OFFSET_BYTES
}

#[derive(Clone, Copy)]
pub(crate) struct Node<'a>(pub(crate) &'a [u8]);

impl<'a> Node<'a> {
    fn summary(self) -> &'a Summary {
        view(self.0)
    }

    pub(crate) fn level(self) -> u16 {
        self.summary().level.get()
    }

    pub(crate) fn count(self) -> usize {
        self.summary().count.into()
    }

    pub(super) fn capacity(self) -> usize {
        self.0.len() - SUMMARY_BYTES
    }

    pub(super) fn used(self) -> usize {
        self.count() * OFFSET_BYTES + usize::from(self.summary().live_bytes)
    }

    fn heap_start(self) -> usize {
        self.0.len() - usize::from(self.summary().heap_bytes)
    }

    fn offset(self, index: usize) -> usize {
        (*view::<U16>(&self.0[offset_position(index)..])).into()
    }

    fn cell(self, index: usize) -> &'a Cell {
        view(&self.0[self.offset(index)..])
    }

    pub(crate) fn key(self, index: usize) -> Key {
        let cell = self.cell(index);
        Key { kind: cell.kind, number: cell.number.get() }
    }

    pub(super) fn value(self, index: usize) -> &'a [u8] {
        &self.0[self.offset(index) + CELL_BYTES..][..self.cell(index).value_bytes.into()]
    }

    pub(crate) fn pointer(self, index: usize) -> Pointer {
        *view(self.value(index))
    }

    pub(crate) fn items(self) -> impl Iterator<Item = Item<'a>> {
        (0..self.count()).map(move |index| (self.key(index), self.value(index)))
    }

    /// Where `key` is, or else where it would go.
    pub(super) fn search(self, key: Key) -> Result<usize, usize> {
        let (mut low, mut high) = (0, self.count());
        while low < high {
            let middle = low.midpoint(high);
            match self.key(middle).cmp(&key) {
                std::cmp::Ordering::Less => low = middle + 1,
                std::cmp::Ordering::Equal => return Ok(middle),
                std::cmp::Ordering::Greater => high = middle,
            }
        }
        Err(low)
    }

    /// The last item whose key is at most `key`.
    pub(super) fn floor(self, key: Key) -> Option<usize> {
        self.search(key).map_or_else(|index| index.checked_sub(1), Some)
    }

    /// Passes only bytes on which no other method, here or in [`NodeMut`], can go wrong.
    pub(crate) fn check(self, pointer_bytes: usize) -> Check {
        require(self.level() <= LEVEL_MAX, "the tree is too tall")?;
        let heap_bytes = usize::from(self.summary().heap_bytes);
        require(offset_position(self.count()) + heap_bytes <= self.0.len(), "overfull node")?;
        let mut taken = [U64::ZERO; BLOCK_BYTES as usize / 64];
        let mut live_bytes = 0;
        for index in 0..self.count() {
            let start = self.offset(index);
            let heap = self.heap_start()..=self.0.len() - CELL_BYTES;
            require(heap.contains(&start), "an item starts outside its node")?;
            let value_bytes = usize::from(self.cell(index).value_bytes);
            let end = start + CELL_BYTES + value_bytes;
            require(value_bytes <= VALUE_BYTES_MAX && end <= self.0.len(), "overlong item")?;
            require(bitmap::flip_to(&mut taken, start as u64..end as u64, true), "items overlap")?;
            require(index == 0 || self.key(index - 1) < self.key(index), "keys out of order")?;
            require(self.level() == 0 || value_bytes == pointer_bytes, "bad pointer")?;
            live_bytes += end - start;
        }
        require(live_bytes == usize::from(self.summary().live_bytes), "wrong count of bytes")?;
        require(
            self.level() == 0 || (self.count() > 0 && self.key(0) == Key::MIN),
            "no first child",
        )
    }
}

pub(super) struct NodeMut<'a>(pub(super) &'a mut [u8]);

impl NodeMut<'_> {
    pub(super) fn get(&self) -> Node<'_> {
        Node(self.0)
    }

    fn summary(&mut self) -> &mut Summary {
        view_mut(self.0)
    }

    /// Replaces everything with `items`, which must fit.
    pub(super) fn rebuild<'i>(&mut self, level: u16, items: impl IntoIterator<Item = Item<'i>>) {
        self.0[..SUMMARY_BYTES].fill(0);
        self.summary().level.set(level);
        self.extend(items);
    }

    /// Adds `items`, which must fit, after all others.
    pub(super) fn extend<'i>(&mut self, items: impl IntoIterator<Item = Item<'i>>) {
        for (key, value) in items {
            assert!(self.insert(self.get().count(), key, value), "the items do not fit");
        }
    }

    /// False, with nothing changed, if there is no room.
    #[must_use]
    pub(super) fn insert(&mut self, index: usize, key: Key, value: &[u8]) -> bool {
        if self.get().used() + cost(value) > self.get().capacity() {
            return false;
        }
        let offsets_end = offset_position(self.get().count());
        if offsets_end + cost(value) > self.get().heap_start() {
            let old = self.0.to_vec();
            self.rebuild(Node(&old).level(), Node(&old).items());
        }
        let cell_bytes = CELL_BYTES + value.len();
        let start = self.get().heap_start() - cell_bytes;
        let value_bytes = (value.len() as u16).into();
        *view_mut(&mut self.0[start..]) =
            Cell { kind: key.kind, number: key.number.into(), value_bytes };
        self.0[start + CELL_BYTES..][..value.len()].copy_from_slice(value);
        let position = offset_position(index);
        self.0.copy_within(position..offsets_end, position + OFFSET_BYTES);
        view_mut::<U16>(&mut self.0[position..]).set(start as u16);
        let summary = self.summary();
        summary.count += 1;
        summary.heap_bytes += cell_bytes as u16;
        summary.live_bytes += cell_bytes as u16;
        true
    }

    pub(super) fn remove(&mut self, index: usize) {
        let node = self.get();
        let cell_bytes = (CELL_BYTES + node.value(index).len()) as u16;
        let newest = node.offset(index) == node.heap_start();
        let later = offset_position(index + 1)..offset_position(node.count());
        self.0.copy_within(later, offset_position(index));
        let summary = self.summary();
        summary.count -= 1;
        summary.live_bytes -= cell_bytes;
        if newest {
            summary.heap_bytes -= cell_bytes;
        }
    }

    pub(super) fn value_mut(&mut self, index: usize) -> &mut [u8] {
        let (start, length) = (self.get().offset(index), self.get().value(index).len());
        &mut self.0[start + CELL_BYTES..][..length]
    }

    pub(super) fn set_key(&mut self, index: usize, key: Key) {
        let start = self.get().offset(index);
        let cell: &mut Cell = view_mut(&mut self.0[start..]);
        cell.kind = key.kind;
        cell.number.set(key.number);
    }
}
