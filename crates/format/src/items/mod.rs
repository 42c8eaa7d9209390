//! What the items in a tree mean: a module for each kind, with its encoding and its operations.
//!
//! Decoders trust their input, because [`check`] has seen every item that came from the disk.

pub mod access_lists;
pub mod claimants;
pub mod counts;
pub mod directory;
pub mod extended_attributes;
pub mod extents;
pub mod inline;
pub mod inode_lists;
pub mod intents;
pub mod losses;
pub mod offcuts;
pub mod pending_frees;
pub mod receipts;
pub mod sums;
pub mod unsure_links;

use siphasher::sip::SipHasher13;

use crate::block::Check;
use crate::{Geometry, Key};

pub const NAME_BYTES_MAX: usize = 255;

/// Kinds that grow at their end come last, where a split leaves full leaves behind.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum ItemKind {
    UnsureLink = 1,
    Receipt,
    ExtendedAttribute,
    Inline,
    Entry,
    Extent,
    Orphan,
    PendingFree,
    PendingInode,
    Offcut,
    Intent,
    Claimant,
    Sums,
    Count,
}

impl ItemKind {
    pub const ALL: [Self; 14] = [
        Self::UnsureLink,
        Self::Receipt,
        Self::ExtendedAttribute,
        Self::Inline,
        Self::Entry,
        Self::Extent,
        Self::Orphan,
        Self::PendingFree,
        Self::PendingInode,
        Self::Offcut,
        Self::Intent,
        Self::Claimant,
        Self::Sums,
        Self::Count,
    ];

    pub fn key(self, number: u64) -> Key {
        Key { kind: self as u8, number }
    }

    pub fn of(key: Key) -> Option<Self> {
        Self::ALL.into_iter().find(|&kind| kind as u8 == key.kind)
    }
}

/// A name's hash is taken, by so many others that there is no room for it. The hash is keyed, so
/// this is as unlikely for chosen names as for any.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the name collides with others; choose another")]
pub struct Collision;

fn hash_name(volume: u64, name: &[u8]) -> u64 {
    SipHasher13::new_with_keys(volume, !volume).hash(name)
}

/// The blocks that count towards the inode's because it has this item.
pub(crate) fn blocks_owned(key: Key, value: &[u8]) -> u64 {
    const EXTENT: u8 = ItemKind::Extent as u8;
    const PENDING_FREE: u8 = ItemKind::PendingFree as u8;
    const OFFCUT: u8 = ItemKind::Offcut as u8;
    match key.kind {
        EXTENT => extents::decode(key.number, value).length.into(),
        PENDING_FREE => pending_frees::decode(key.number, value).length.into(),
        OFFCUT => offcuts::decode(value).blocks(),
        _ => 0,
    }
}

pub(crate) fn check(key: Key, value: &[u8], geometry: &Geometry) -> Check {
    match ItemKind::of(key).ok_or("unknown kind of item")? {
        ItemKind::UnsureLink => unsure_links::check(value, geometry),
        ItemKind::Receipt => receipts::check(key.number, value, geometry),
        ItemKind::ExtendedAttribute => extended_attributes::check(key.number, value),
        ItemKind::Inline => inline::check(key.number, value),
        ItemKind::Entry => directory::check(key.number, value, geometry),
        ItemKind::Extent => extents::check(key.number, value, geometry),
        ItemKind::Orphan | ItemKind::PendingInode => {
            inode_lists::check(key.number, value, geometry)
        }
        ItemKind::Intent => intents::check(value, geometry),
        ItemKind::Claimant => claimants::check(key.number, value, geometry),
        ItemKind::Sums => sums::check(key.number, value),
        ItemKind::Count => counts::check(value),
        ItemKind::Offcut => offcuts::check(key.number, value, geometry),
        ItemKind::PendingFree => pending_frees::check(key.number, value, geometry),
    }
}
