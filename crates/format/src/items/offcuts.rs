//! In a slot inode: what has been cut out of a file, and has yet to become pending frees.
//!
//! The items are a stack, numbered upward. So however many a transaction adds, they go to the same
//! few leaves, while each pending free goes to wherever its first block puts it.

use zerocopy::little_endian::{U16, U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use super::{ItemKind, extents};
use crate::block::{Check, require, view};
use crate::tree::Pointer;
use crate::{Blocks, BlocksMut, Branch, Damage, Geometry, Run, Tree};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Offcut {
    Run(Run),
    /// Its nodes still name the file as their owner, but nothing changes them any more, and the
    /// file's lock no longer covers them.
    Branch(Branch),
}

#[derive(FromBytes, IntoBytes, KnownLayout, Immutable, Unaligned)]
#[repr(C)]
struct StoredRun {
    start: U64,
    length: U32,
}

#[derive(FromBytes, IntoBytes, KnownLayout, Immutable, Unaligned)]
#[repr(C)]
struct StoredBranch {
    inode: U64,
    level: U16,
    pointer: Pointer,
}

impl Offcut {
    pub fn blocks(self) -> u64 {
        match self {
            Self::Run(run) => run.length.into(),
            Self::Branch(branch) => branch.pointer.blocks.get(),
        }
    }
}

impl Branch {
    /// What is left once this branch's top node is freed. Takes that node, verified.
    pub fn parts(self, block: &[u8]) -> Result<Vec<Offcut>, Damage> {
        let node = self.node_in(block)?;
        let mut parts = Vec::new();
        for (index, (key, value)) in node.items().enumerate() {
            match ItemKind::of(key) {
                _ if self.level > 0 => parts.push(Offcut::Branch(node.branch(self.inode, index))),
                Some(ItemKind::Extent) => {
                    parts.push(Offcut::Run(extents::decode(key.number, value).run()));
                }
                Some(ItemKind::Sums) => {}
                _ => return Err(self.place().damage("was cut off with more than extents in it")),
            }
        }
        Ok(parts)
    }
}

pub(crate) fn decode(value: &[u8]) -> Offcut {
    if value.len() == size_of::<StoredRun>() {
        let StoredRun { start, length } = view(value);
        return Offcut::Run(Run { start: start.get(), length: length.get() });
    }
    let &StoredBranch { inode, level, pointer } = view(value);
    Offcut::Branch(Branch { inode: inode.get(), level: level.get(), pointer })
}

pub(super) fn check(number: u64, value: &[u8], geometry: &Geometry) -> Check {
    let lengths = [size_of::<StoredRun>(), size_of::<StoredBranch>()];
    require(lengths.contains(&value.len()) && number < u64::MAX / 2, "malformed offcut")?;
    match decode(value) {
        Offcut::Run(run) => require(geometry.holds(run), "an offcut lies outside the data blocks"),
        Offcut::Branch(Branch { inode, pointer, .. }) => {
            require(geometry.group_of_inode(inode).is_some(), "an offcut has no possible owner")?;
            pointer.check(geometry)
        }
    }
}

pub fn push<B: BlocksMut>(blocks: &mut B, slot: Tree, offcut: Offcut) -> Result<(), B::Error> {
    let number = at_or_below(blocks, slot, u64::MAX)?.map_or(0, |(top, _)| top + 1);
    let key = ItemKind::Offcut.key(number);
    match offcut {
        Offcut::Run(Run { start, length }) => slot.put(
            blocks,
            key,
            StoredRun { start: start.into(), length: length.into() }.as_bytes(),
        ),
        Offcut::Branch(Branch { inode, level, pointer }) => {
            let stored = StoredBranch { inode: inode.into(), level: level.into(), pointer };
            slot.put(blocks, key, stored.as_bytes())
        }
    }
}

/// Up to `limit` offcuts with their numbers, from the top of the stack down.
pub fn top<B: Blocks>(
    blocks: &mut B,
    slot: Tree,
    limit: usize,
) -> Result<Vec<(u64, Offcut)>, B::Error> {
    let (mut found, mut next) = (Vec::new(), Some(u64::MAX));
    while let Some(number) = next.filter(|_| found.len() < limit)
        && let Some((number, offcut)) = at_or_below(blocks, slot, number)?
    {
        found.push((number, offcut));
        next = number.checked_sub(1);
    }
    Ok(found)
}

pub fn remove<B: BlocksMut>(blocks: &mut B, slot: Tree, number: u64) -> Result<bool, B::Error> {
    slot.remove(blocks, ItemKind::Offcut.key(number))
}

fn at_or_below<B: Blocks>(
    blocks: &mut B,
    slot: Tree,
    number: u64,
) -> Result<Option<(u64, Offcut)>, B::Error> {
    let found = slot.floor(blocks, ItemKind::Offcut.key(number))?;
    Ok(found.map(|(number, value)| (number, decode(value))))
}
