//! Changes of names that a node has committed in its own slot, for a directory that it did not have.
//!
//! An intent is *live* while its directory lists the slot among its [`crate::claimants`], under the
//! intent's term, and has not taken in its number. A directory's true names are its entries with the
//! live intents applied. An item's key is the intent's number.

use serde::{Deserialize, Serialize};
use zerocopy::little_endian::U64;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use super::ItemKind;
use crate::block::{Check, require};
use crate::directory::Target;
use crate::fsck::is_legal_name;
use crate::{Blocks, BlocksMut, FileType, Geometry, Tree};

/// How a change shows in its directory's times.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stamp {
    /// The grant of its claim changed them, and left [`crate::Inode::claims_granted`] at this.
    Granted(u64),
    /// They change when it is taken in. It was made at this time, in nanoseconds since 1970.
    Due(u64),
}

/// A create has only `to`, an unlink only `from`, and a rename both. Neither is ever a directory's.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Intent<N = Vec<u8>> {
    pub number: u64,
    pub directory: u64,
    pub term: u64,
    pub stamp: Stamp,
    pub target: Target,
    /// The name that now stands for nothing.
    pub from: Option<N>,
    /// The name that now stands for `target`.
    pub to: Option<N>,
}

/// Followed by the two names.
#[derive(FromBytes, IntoBytes, KnownLayout, Immutable, Unaligned)]
#[repr(C)]
struct Stored {
    directory: U64,
    term: U64,
    stamp: U64,
    inode: U64,
    file_type: u8,
    is_due: u8,
    name_bytes: [u8; 2],
}

fn parse(number: u64, value: &[u8]) -> Option<Intent> {
    let (stored, names) = Stored::ref_from_prefix(value).ok()?;
    let (from, to) = names.split_at_checked(stored.name_bytes[0].into())?;
    let file_type = FileType::of_mode(u32::from(stored.file_type) << 12)?;
    let stamp = match stored.is_due {
        0 => Stamp::Granted(stored.stamp.get()),
        1 => Stamp::Due(stored.stamp.get()),
        _ => return None,
    };
    let name = |name: &[u8]| (!name.is_empty()).then(|| name.to_vec());
    (to.len() == usize::from(stored.name_bytes[1])).then(|| Intent {
        number,
        directory: stored.directory.get(),
        term: stored.term.get(),
        stamp,
        target: Target { inode: stored.inode.get(), file_type },
        from: name(from),
        to: name(to),
    })
}

pub(crate) fn decode(number: u64, value: &[u8]) -> Intent {
    parse(number, value).expect("the item has been verified")
}

pub(super) fn check(value: &[u8], geometry: &Geometry) -> Check {
    let Intent { directory, target, from, to, .. } = parse(0, value).ok_or("malformed intent")?;
    let is_inode = |inode| geometry.group_of_inode(inode).is_some();
    require(is_inode(directory) && is_inode(target.inode), "an intent points at no inode")?;
    require(target.file_type != FileType::Directory, "an intent names a directory")?;
    let are_legal = from != to && from.iter().chain(&to).all(|name| is_legal_name(name));
    require(are_legal, "an intent has a forbidden name")
}

/// Up to `limit` intents, from the number `first` upward.
pub fn list<B: Blocks>(
    blocks: &mut B,
    slot: Tree,
    first: u64,
    limit: usize,
) -> Result<Vec<Intent>, B::Error> {
    slot.collect(blocks, ItemKind::Intent.key(first), limit, decode)
}

pub fn add<B: BlocksMut>(
    blocks: &mut B,
    slot: Tree,
    intent: Intent<&[u8]>,
) -> Result<(), B::Error> {
    let [from, to] = [intent.from, intent.to].map(Option::unwrap_or_default);
    let (Stamp::Granted(stamp) | Stamp::Due(stamp)) = intent.stamp;
    let stored = Stored {
        directory: intent.directory.into(),
        term: intent.term.into(),
        stamp: stamp.into(),
        is_due: matches!(intent.stamp, Stamp::Due(_)).into(),
        inode: intent.target.inode.into(),
        file_type: intent.target.file_type as u8,
        name_bytes: [from, to].map(|name| name.len() as u8),
    };
    slot.put(blocks, ItemKind::Intent.key(intent.number), &[stored.as_bytes(), from, to].concat())
}

pub fn remove<B: BlocksMut>(blocks: &mut B, slot: Tree, number: u64) -> Result<bool, B::Error> {
    slot.remove(blocks, ItemKind::Intent.key(number))
}
