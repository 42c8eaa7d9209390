//! A file's record of the changes that it has lost, and of the nodes whose death would lose more.
//!
//! It is an extended attribute that no program can name, so earlier releases keep it and ignore it.
//! These functions keep the inode's [`Inode::HAS_LOSS_RECORD`] flag.

use zerocopy::little_endian::{U16, U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use super::extended_attributes;
use crate::{Blocks, BlocksMut, Inode, Tree};

pub const NAME: &[u8] = b"losses";

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LossRecord {
    /// Of refusals for lack of space, of other dropped changes, of dead writers and of dead storers.
    pub counts: [u32; 4],
    /// How many of each some sync has reported.
    pub told: [u32; 4],
    /// The incarnations of the last dead writer and storer, or zero.
    pub last_dead: [u64; 2],
    pub exposed: Vec<Exposed>,
    /// The incarnations that may keep appends which the file's host has not committed.
    pub keepers: Vec<u64>,
    /// The numbers of the stretches of the file whose unwritten blocks are only lent to it. An
    /// earlier release would misread these, so a volume has none without [`crate::Features::CHECKSUMS`].
    pub advances: Vec<u64>,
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
    kind: u8,
}

const WRITES: u8 = 0;
const STORES: u8 = 1;
const KEEPS: u8 = 2;
const ADVANCE: u8 = 3;

/// It is left out until the first loss, so that most records fit in the inode's own sector.
#[derive(Clone, Copy, Default, FromBytes, IntoBytes, KnownLayout, Immutable, Unaligned)]
#[repr(C)]
struct Past {
    counts: [U32; 4],
    told: [U32; 4],
    last_dead: [U64; 2],
}

fn decode(value: &[u8]) -> Option<LossRecord> {
    let (count, rest) = U16::ref_from_prefix(value).ok()?;
    let (entries, rest) = <[Stored]>::ref_from_prefix_with_elems(rest, count.get().into()).ok()?;
    let past = if rest.is_empty() { Past::default() } else { *Past::ref_from_bytes(rest).ok()? };
    let entry =
        |it: &Stored| Exposed { incarnation: it.incarnation.get(), stores: it.kind == STORES };
    let of_kind =
        |kind| entries.iter().filter(move |it| it.kind == kind).map(|it| it.incarnation.get());
    Some(LossRecord {
        counts: past.counts.map(U32::get),
        told: past.told.map(U32::get),
        last_dead: past.last_dead.map(U64::get),
        exposed: entries.iter().filter(|it| it.kind < KEEPS).map(entry).collect(),
        keepers: of_kind(KEEPS).collect(),
        advances: of_kind(ADVANCE).collect(),
    })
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
        extended_attributes::remove(blocks, tree, NAME)?;
        return tree.pack_root(blocks);
    }
    let count =
        U16::new((record.exposed.len() + record.keepers.len() + record.advances.len()) as u16);
    let mut value = count.as_bytes().to_vec();
    let exposed =
        record.exposed.iter().map(|it| (it.incarnation, if it.stores { STORES } else { WRITES }));
    let keepers = record.keepers.iter().map(|&it| (it, KEEPS));
    let advances = record.advances.iter().map(|&it| (it, ADVANCE));
    for (incarnation, kind) in advances.chain(keepers).chain(exposed) {
        value.extend(Stored { incarnation: incarnation.into(), kind }.as_bytes());
    }
    if record.counts != [0; 4] {
        let (counts, told) = (record.counts.map(U32::new), record.told.map(U32::new));
        value.extend(Past { counts, told, last_dead: record.last_dead.map(U64::new) }.as_bytes());
    }
    let set = extended_attributes::set(blocks, tree, NAME, &value)?;
    set.map_err(|_| tree.root().damage("an attribute is in the place of its losses").into())
}
