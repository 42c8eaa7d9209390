//! Extended attributes. Each is its lengths, its name and its value, cut into chunks. An item's
//! key is a hash of the name, with the chunk's number in the lowest byte.

use std::ops::ControlFlow;

use zerocopy::little_endian::U32;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

pub use super::Collision;
use super::{ItemKind, NAME_BYTES_MAX, hash_name};
use crate::block::{Check, require};
use crate::{Blocks, BlocksMut, Key, Tree};

pub const VALUE_BYTES_MAX: usize = 64 * 1024;
const CHUNK_BYTES: usize = crate::VALUE_BYTES_MAX;
pub(crate) const CHUNK_MASK: u64 = 0xff;

#[derive(FromBytes, IntoBytes, KnownLayout, Immutable, Unaligned)]
#[repr(C)]
struct Lengths {
    value_bytes: U32,
    name_bytes: u8,
}

/// What an attribute's first chunk says.
pub(crate) struct Head<'a> {
    pub(crate) name: &'a [u8],
    /// Of all its chunks together.
    pub(crate) stored_bytes: usize,
}

impl<'a> Head<'a> {
    pub(crate) fn decode(chunk: &'a [u8]) -> Option<Self> {
        let (lengths, rest) = Lengths::ref_from_prefix(chunk).ok()?;
        let name = rest.get(..lengths.name_bytes.into())?;
        let value_bytes = lengths.value_bytes.get() as usize;
        let stored_bytes = size_of::<Lengths>() + name.len() + value_bytes;
        (value_bytes <= VALUE_BYTES_MAX).then_some(Self { name, stored_bytes })
    }
}

/// The name and value in an attribute's chunks, joined. `None` if some are missing.
pub(crate) fn decode(stored: &[u8]) -> Option<(&[u8], &[u8])> {
    let head = Head::decode(stored).filter(|head| head.stored_bytes == stored.len())?;
    Some((head.name, &stored[size_of::<Lengths>() + head.name.len()..]))
}

pub(super) fn check(number: u64, chunk: &[u8]) -> Check {
    require(number & CHUNK_MASK != 0 || Head::decode(chunk).is_some(), "malformed attribute")
}

pub(crate) fn first_number(volume: u64, name: &[u8]) -> u64 {
    hash_name(volume, name) & !CHUNK_MASK
}

fn key_of(tree: Tree, name: &[u8], chunk: usize) -> Key {
    ItemKind::ExtendedAttribute.key(first_number(tree.volume(), name) + chunk as u64)
}

/// How many bytes are stored for `name`, if any, or a collision if its key is another name's.
fn probe<B: Blocks>(
    blocks: &mut B,
    tree: Tree,
    name: &[u8],
) -> Result<Result<Option<usize>, Collision>, B::Error> {
    Ok(match tree.get(blocks, key_of(tree, name, 0))?.and_then(Head::decode) {
        Some(head) if head.name != name => Err(Collision),
        head => Ok(head.map(|head| head.stored_bytes)),
    })
}

pub fn contains<B: Blocks>(blocks: &mut B, tree: Tree, name: &[u8]) -> Result<bool, B::Error> {
    Ok(matches!(probe(blocks, tree, name)?, Ok(Some(_))))
}

pub fn get<B: Blocks>(
    blocks: &mut B,
    tree: Tree,
    name: &[u8],
) -> Result<Option<Vec<u8>>, B::Error> {
    let Ok(Some(stored_bytes)) = probe(blocks, tree, name)? else { return Ok(None) };
    let mut stored = Vec::with_capacity(stored_bytes);
    for chunk in 0..stored_bytes.div_ceil(CHUNK_BYTES) {
        stored.extend_from_slice(tree.get(blocks, key_of(tree, name, chunk))?.unwrap_or_default());
    }
    if stored.len() != stored_bytes {
        return Err(tree.root().damage("part of an extended attribute is missing").into());
    }
    stored.drain(..size_of::<Lengths>() + name.len());
    Ok(Some(stored))
}

/// Adds the attribute or replaces its value.
pub fn set<B: BlocksMut>(
    blocks: &mut B,
    tree: Tree,
    name: &[u8],
    value: &[u8],
) -> Result<Result<(), Collision>, B::Error> {
    assert!(name.len() <= NAME_BYTES_MAX && value.len() <= VALUE_BYTES_MAX, "overlong attribute");
    let Ok(old_bytes) = probe(blocks, tree, name)? else { return Ok(Err(Collision)) };
    let lengths =
        Lengths { value_bytes: (value.len() as u32).into(), name_bytes: name.len() as u8 };
    let stored = [lengths.as_bytes(), name, value].concat();
    for chunk in stored.len().div_ceil(CHUNK_BYTES)..old_bytes.unwrap_or(0).div_ceil(CHUNK_BYTES) {
        tree.remove(blocks, key_of(tree, name, chunk))?;
    }
    for (chunk, bytes) in stored.chunks(CHUNK_BYTES).enumerate() {
        tree.put(blocks, key_of(tree, name, chunk), bytes)?;
    }
    Ok(Ok(()))
}

/// Says whether the attribute was there.
pub fn remove<B: BlocksMut>(blocks: &mut B, tree: Tree, name: &[u8]) -> Result<bool, B::Error> {
    let Ok(Some(stored_bytes)) = probe(blocks, tree, name)? else { return Ok(false) };
    for chunk in 0..stored_bytes.div_ceil(CHUNK_BYTES) {
        tree.remove(blocks, key_of(tree, name, chunk))?;
    }
    Ok(true)
}

/// Shows `visit` each name from `position` on, in no useful order, with the position that follows
/// it. The first position is zero. Blocks that hold nothing but values are not read.
pub fn scan<B: Blocks>(
    blocks: &mut B,
    tree: Tree,
    position: u64,
    mut visit: impl FnMut(&[u8], Option<u64>),
) -> Result<(), B::Error> {
    let mut resume_at = Some(position);
    while let Some(from) = resume_at.take() {
        tree.scan(blocks, ItemKind::ExtendedAttribute.key(from), |number, chunk| {
            let next = (number | CHUNK_MASK).checked_add(1);
            let head = Head::decode(chunk).filter(|_| number & CHUNK_MASK == 0);
            head.iter().for_each(|head| visit(head.name, next));
            if head.is_some_and(|head| head.stored_bytes <= CHUNK_BYTES) {
                return ControlFlow::Continue(());
            }
            resume_at = next;
            ControlFlow::Break(())
        })?;
    }
    Ok(())
}

/// All the names at once, for a caller that holds no lock.
pub fn list<B: Blocks>(blocks: &mut B, tree: Tree) -> Result<Vec<Vec<u8>>, B::Error> {
    let mut names = Vec::new();
    scan(blocks, tree, 0, |name, _| names.push(name.to_vec()))?;
    Ok(names)
}
