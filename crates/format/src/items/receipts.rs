//! How a host remembers the last append that it made for each slot, so that a retry is answered
//! rather than repeated. An item's key is the slot.

use zerocopy::IntoBytes;
use zerocopy::little_endian::U64;

use super::ItemKind;
use crate::block::{Check, require, view};
use crate::{Blocks, BlocksMut, Geometry, Tree};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Receipt {
    pub incarnation: u64,
    pub sequence: u64,
    pub result: u64,
}

type Stored = [U64; 3];

pub(super) fn check(slot: u64, value: &[u8], geometry: &Geometry) -> Check {
    require(slot < geometry.slots().into() && value.len() == size_of::<Stored>(), "bad receipt")
}

pub fn get<B: Blocks>(blocks: &mut B, tree: Tree, slot: u32) -> Result<Option<Receipt>, B::Error> {
    Ok(tree.get(blocks, ItemKind::Receipt.key(slot.into()))?.map(|value| {
        let [incarnation, sequence, result] = view::<Stored>(value).map(U64::get);
        Receipt { incarnation, sequence, result }
    }))
}

pub fn put<B: BlocksMut>(
    blocks: &mut B,
    tree: Tree,
    slot: u32,
    receipt: Receipt,
) -> Result<(), B::Error> {
    let stored: Stored = [receipt.incarnation, receipt.sequence, receipt.result].map(U64::new);
    tree.put(blocks, ItemKind::Receipt.key(slot.into()), stored.as_bytes())
}

pub fn remove<B: BlocksMut>(blocks: &mut B, tree: Tree, slot: u32) -> Result<bool, B::Error> {
    tree.remove(blocks, ItemKind::Receipt.key(slot.into()))
}
