//! Where a file's blocks are. An item's key is the first logical block that it maps.
//!
//! Extents may lie past the file's size, and the bytes past the size in its last block are
//! garbage. The groups' bitmaps are the caller's.

use std::ops::{ControlFlow, Range};

use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use super::ItemKind;
use super::offcuts::Offcut;
use crate::block::{Check, require, view};
use crate::{BLOCK_BYTES, Blocks, BlocksMut, Geometry, Run, Tree};

/// No extent reaches past this logical block, so that every byte's offset fits in an `off_t`.
pub const LOGICAL_END: u64 = (1 << 63) / BLOCK_BYTES;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Extent {
    pub logical: u64,
    pub physical: u64,
    pub length: u32,
    /// Allocated, but reads as zeros.
    pub unwritten: bool,
}

#[derive(FromBytes, IntoBytes, KnownLayout, Immutable, Unaligned)]
#[repr(C)]
struct Stored {
    physical: U64,
    length: U32,
    unwritten: u8,
}

impl Extent {
    pub fn logical_end(self) -> u64 {
        self.logical + u64::from(self.length)
    }

    pub fn run(self) -> Run {
        Run { start: self.physical, length: self.length }
    }

    /// The part that lies within `range`.
    pub fn clip(self, range: &Range<u64>) -> Option<Self> {
        let (start, end) = (self.logical.max(range.start), self.logical_end().min(range.end));
        (start < end).then(|| Self {
            logical: start,
            physical: self.physical + (start - self.logical),
            length: (end - start) as u32,
            ..self
        })
    }

    fn leads_into(self, next: Self) -> bool {
        self.logical_end() == next.logical
            && self.run().end() == next.physical
            && self.unwritten == next.unwritten
    }
}

pub(crate) fn decode(logical: u64, value: &[u8]) -> Extent {
    let Stored { physical, length, unwritten } = view(value);
    Extent { logical, physical: physical.get(), length: length.get(), unwritten: *unwritten != 0 }
}

fn put<B: BlocksMut>(blocks: &mut B, tree: Tree, extent: Extent) -> Result<(), B::Error> {
    let stored = Stored {
        physical: extent.physical.into(),
        length: extent.length.into(),
        unwritten: extent.unwritten.into(),
    };
    tree.put(blocks, ItemKind::Extent.key(extent.logical), stored.as_bytes())
}

pub(super) fn check(logical: u64, value: &[u8], geometry: &Geometry) -> Check {
    require(value.len() == size_of::<Stored>(), "malformed extent")?;
    let extent = decode(logical, value);
    require(logical <= LOGICAL_END - u64::from(extent.length), "an extent ends too far out")?;
    require(geometry.holds(extent.run()), "an extent lies outside the data blocks")
}

/// The last extent that starts at or before `logical`, whole.
pub fn floor<B: Blocks>(
    blocks: &mut B,
    tree: Tree,
    logical: u64,
) -> Result<Option<Extent>, B::Error> {
    let found = tree.floor(blocks, ItemKind::Extent.key(logical))?;
    Ok(found.map(|(logical, value)| decode(logical, value)))
}

/// Shows `visit` each extent that overlaps `range`, whole and in order.
pub fn scan<B: Blocks>(
    blocks: &mut B,
    tree: Tree,
    range: Range<u64>,
    mut visit: impl FnMut(Extent) -> ControlFlow<()>,
) -> Result<(), B::Error> {
    if range.is_empty() {
        return Ok(());
    }
    let first = floor(blocks, tree, range.start)?.map_or(range.start, |extent| extent.logical);
    tree.scan(blocks, ItemKind::Extent.key(first), |logical, value| {
        let extent = decode(logical, value);
        if extent.logical_end() <= range.start {
            ControlFlow::Continue(())
        } else if logical >= range.end
            || visit(extent).is_break()
            || extent.logical_end() >= range.end
        {
            ControlFlow::Break(())
        } else {
            ControlFlow::Continue(())
        }
    })
}

/// The extents in `range`, cut to it. What lies between them is holes.
pub fn map<B: Blocks>(
    blocks: &mut B,
    tree: Tree,
    range: Range<u64>,
) -> Result<Vec<Extent>, B::Error> {
    let mut found = Vec::new();
    scan(blocks, tree, range.clone(), |extent| {
        found.extend(extent.clip(&range));
        ControlFlow::Continue(())
    })?;
    Ok(found)
}

/// Fills a hole, or part of one, joining the neighbours where it can.
pub fn insert<B: BlocksMut>(blocks: &mut B, tree: Tree, new: Extent) -> Result<(), B::Error> {
    assert!(new.length > 0 && new.logical_end() <= LOGICAL_END, "impossible {new:?}");
    let mut joined = new;
    if let Some(before) = floor(blocks, tree, new.logical_end() - 1)? {
        if before.logical_end() > new.logical {
            return Err(tree.root().damage("a new extent overlaps an old one").into());
        }
        if before.leads_into(new) {
            joined = Extent { length: before.length + new.length, ..before };
        }
    }
    let next_key = ItemKind::Extent.key(new.logical_end());
    let after = tree.get(blocks, next_key)?.map(|value| decode(next_key.number, value));
    if let Some(after) = after.filter(|&after| new.leads_into(after)) {
        tree.remove(blocks, next_key)?;
        joined.length += after.length;
    }
    put(blocks, tree, joined)
}

/// Makes a hole of `range`, from its start, but cuts into no more than `limit` extents. Returns
/// the pieces removed: fewer than `limit` means that nothing is left in `range`.
///
/// Allocates only if `range` ends inside an extent.
pub fn remove<B: BlocksMut>(
    blocks: &mut B,
    tree: Tree,
    range: Range<u64>,
    limit: usize,
) -> Result<Vec<Extent>, B::Error> {
    let mut touched = Vec::new();
    scan(blocks, tree, range.clone(), |extent| {
        touched.push(extent);
        if touched.len() < limit { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    })?;
    touched.truncate(limit);
    let mut removed = Vec::with_capacity(touched.len());
    for extent in touched {
        match extent.clip(&(0..range.start)) {
            Some(head) => put(blocks, tree, head)?,
            None => _ = tree.remove(blocks, ItemKind::Extent.key(extent.logical))?,
        }
        if let Some(tail) = extent.clip(&(range.end..u64::MAX)) {
            put(blocks, tree, tail)?;
        }
        removed.push(extent.clip(&range).expect("the scan shows only extents that overlap"));
    }
    Ok(removed)
}

/// Makes a hole of all of `range`, and returns what was there. However many extents that is, this
/// reads only a few nodes of each level, and returns no more than two nodes of each level can hold.
///
/// Allocates only if `range` ends inside an extent.
pub fn cut<B: BlocksMut>(
    blocks: &mut B,
    tree: Tree,
    range: Range<u64>,
) -> Result<Vec<Offcut>, B::Error> {
    let mut offcuts = Vec::new();
    // Only the last extent that starts in the range can reach past it.
    if let Some(last) = floor(blocks, tree, range.end.saturating_sub(1))?
        && last.logical > range.start
    {
        let keys = ItemKind::Extent.key(range.start)..ItemKind::Extent.key(last.logical);
        offcuts.extend(tree.detach(blocks, &keys)?.into_iter().map(Offcut::Branch));
    }
    let rest = remove(blocks, tree, range, usize::MAX)?;
    offcuts.extend(rest.into_iter().map(|extent| Offcut::Run(extent.run())));
    Ok(offcuts)
}

/// Makes all of an extent that [`floor`] returned read from the disk. Never allocates.
pub fn mark_all_written<B: BlocksMut>(
    blocks: &mut B,
    tree: Tree,
    extent: Extent,
) -> Result<(), B::Error> {
    put(blocks, tree, Extent { unwritten: false, ..extent })
}

/// Makes the part in `range` of an extent that [`scan`] showed read as zeros. It keeps its blocks.
///
/// Allocates only if `range` starts or ends inside the extent.
pub fn mark_unwritten<B: BlocksMut>(
    blocks: &mut B,
    tree: Tree,
    extent: Extent,
    range: &Range<u64>,
) -> Result<(), B::Error> {
    let within = Extent { unwritten: true, ..extent }.clip(range);
    let pieces = [extent.clip(&(0..range.start)), within, extent.clip(&(range.end..u64::MAX))];
    pieces.into_iter().flatten().try_for_each(|piece| put(blocks, tree, piece))
}

/// Makes the unwritten blocks in `range` read from the disk. Holes stay holes.
pub fn mark_written<B: BlocksMut>(
    blocks: &mut B,
    tree: Tree,
    range: Range<u64>,
) -> Result<(), B::Error> {
    for piece in map(blocks, tree, range)?.into_iter().filter(|piece| piece.unwritten) {
        remove(blocks, tree, piece.logical..piece.logical_end(), 1)?;
        insert(blocks, tree, Extent { unwritten: false, ..piece })?;
    }
    Ok(())
}
