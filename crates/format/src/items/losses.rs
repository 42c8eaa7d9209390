//! A file's record of the changes that it has lost, and of the nodes whose death would lose more.
//!
//! It is an extended attribute that no program can name, so earlier releases keep it and ignore it.
//! These functions keep the inode's [`Inode::HAS_LOSS_RECORD`] flag.

use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use super::extended_attributes;
use crate::{Blocks, BlocksMut, Inode, Tree};

pub const NAME: &[u8] = b"losses";

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LossRecord {
    /// Of refusals for lack of space, of other dropped changes, of dead writers and of dead storers.
    pub counts: [u32; 4],
    pub exposed: Vec<Exposed>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Exposed {
    pub incarnation: u64,
    /// It may have stores to a mapping, and not only writes.
    pub stores: bool,
}

#[derive(FromBytes, IntoBytes, KnownLayout, Immutable, Unaligned)]
#[repr(C)]
struct Stored {
    incarnation: U64,
    stores: u8,
}

fn decode(value: &[u8]) -> Option<LossRecord> {
    let (counts, rest) = <[U32; 4]>::ref_from_prefix(value).ok()?;
    let exposed = (<[Stored]>::ref_from_bytes(rest).ok()?.iter())
        .map(|it| Exposed { incarnation: it.incarnation.get(), stores: it.stores != 0 });
    Some(LossRecord { counts: counts.map(U32::get), exposed: exposed.collect() })
}

pub fn get<B: Blocks>(blocks: &mut B, tree: Tree) -> Result<LossRecord, B::Error> {
    if !tree.inode(blocks)?.has_flag(Inode::HAS_LOSS_RECORD) {
        return Ok(LossRecord::default());
    }
    // Only a repair can leave it missing or malformed, and no handle outlives one of those.
    Ok(extended_attributes::get(blocks, tree, NAME)?.and_then(|it| decode(&it)).unwrap_or_default())
}

pub fn put<B: BlocksMut>(blocks: &mut B, tree: Tree, record: &LossRecord) -> Result<(), B::Error> {
    let is_empty = *record == LossRecord::default();
    tree.inode_mut(blocks)?.set_flag(Inode::HAS_LOSS_RECORD, !is_empty);
    if is_empty {
        return extended_attributes::remove(blocks, tree, NAME).map(drop);
    }
    let mut value = record.counts.map(U32::new).as_bytes().to_vec();
    for &Exposed { incarnation, stores } in &record.exposed {
        value.extend(Stored { incarnation: incarnation.into(), stores: stores.into() }.as_bytes());
    }
    let set = extended_attributes::set(blocks, tree, NAME, &value)?;
    set.map_err(|_| tree.root().damage("an attribute is in the place of its losses").into())
}
