//! The slots that may hold [`crate::intents`] for a directory. An item's key is the slot.
//!
//! These functions keep the directory's [`Inode::CLAIMED`] flag.

use zerocopy::IntoBytes;
use zerocopy::little_endian::U64;

use super::ItemKind;
use crate::block::{Check, require, view};
use crate::{Blocks, BlocksMut, Geometry, Inode, Tree};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Claimant {
    pub slot: u32,
    pub incarnation: u64,
    /// Drawn at random when the item is made, so that no earlier intent comes back to life.
    pub term: u64,
    /// The number of the last intent that the directory has taken in.
    pub applied: u64,
}

type Stored = [U64; 3];

pub(crate) fn decode(slot: u64, value: &[u8]) -> Claimant {
    let [incarnation, term, applied] = view::<Stored>(value).map(U64::get);
    Claimant { slot: slot as u32, incarnation, term, applied }
}

pub(super) fn check(slot: u64, value: &[u8], geometry: &Geometry) -> Check {
    require(slot < geometry.slots().into() && value.len() == size_of::<Stored>(), "bad claimant")
}

pub fn get<B: Blocks>(blocks: &mut B, tree: Tree, slot: u32) -> Result<Option<Claimant>, B::Error> {
    let key = ItemKind::Claimant.key(slot.into());
    Ok(tree.get(blocks, key)?.map(|value| decode(key.number, value)))
}

pub fn list<B: Blocks>(blocks: &mut B, tree: Tree) -> Result<Vec<Claimant>, B::Error> {
    tree.collect(blocks, ItemKind::Claimant.key(0), usize::MAX, decode)
}

pub fn put<B: BlocksMut>(blocks: &mut B, tree: Tree, claimant: Claimant) -> Result<(), B::Error> {
    let stored: Stored = [claimant.incarnation, claimant.term, claimant.applied].map(U64::new);
    tree.inode_mut(blocks)?.set_flag(Inode::CLAIMED, true);
    tree.put(blocks, ItemKind::Claimant.key(claimant.slot.into()), stored.as_bytes())
}

pub fn remove<B: BlocksMut>(blocks: &mut B, tree: Tree, slot: u32) -> Result<(), B::Error> {
    tree.remove(blocks, ItemKind::Claimant.key(slot.into()))?;
    let others = tree.collect(blocks, ItemKind::Claimant.key(0), 1, |_, _| ())?;
    tree.inode_mut(blocks)?.set_flag(Inode::CLAIMED, !others.is_empty());
    Ok(())
}
