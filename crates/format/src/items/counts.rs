//! What each user and each tree has stored through one slot, less what was freed through it.
//!
//! An item's key is the [`Account`]. Summed over all slots, the items equal the [`Charge`]s of all inodes.

use std::collections::BTreeMap;
use std::num::NonZeroU32;

use bytes::Bytes;
use glockworks_disk::Disk;
use serde::{Deserialize, Serialize};
use zerocopy::IntoBytes;
use zerocopy::little_endian::I64;

use super::ItemKind;
use crate::block::{Check, require, view};
use crate::{Blocks, BlocksMut, Geometry, InPlace, Inode, Tree, VolumeError};

/// A user's number, or a tree's tag with a one above it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Account(pub u64);

impl Account {
    pub const LEAST_TREE: Self = Self(1 << u32::BITS);
    /// The tree of the volume's root, which is around every other.
    pub const ROOT: Self = Self::of_tag(NonZeroU32::MIN);

    pub const fn of_tag(tag: NonZeroU32) -> Self {
        Self(Self::LEAST_TREE.0 + tag.get() as u64)
    }

    pub fn of_user(user: u32) -> Self {
        Self(user.into())
    }

    pub fn user(self) -> Option<u32> {
        self.0.try_into().ok()
    }
}

impl std::fmt::Display for Account {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(out, "{} {}", if self.user().is_some() { "user" } else { "tree" }, self.0)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Amount {
    pub blocks: i64,
    /// Inodes of any type.
    pub files: i64,
}

/// It wraps, since only the sum over all slots means anything.
impl std::ops::Add for Amount {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        let blocks = self.blocks.wrapping_add(other.blocks);
        Self { blocks, files: self.files.wrapping_add(other.files) }
    }
}

impl std::ops::Neg for Amount {
    type Output = Self;

    fn neg(self) -> Self {
        Self { blocks: self.blocks.wrapping_neg(), files: self.files.wrapping_neg() }
    }
}

impl std::iter::Sum for Amount {
    fn sum<I: Iterator<Item = Self>>(amounts: I) -> Self {
        amounts.fold(Self::default(), std::ops::Add::add)
    }
}

/// What one inode adds to its tree's account and its owner's. It is nothing unless it is in a tree.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Charge(Option<([Account; 2], Amount)>);

impl Charge {
    pub fn of(inode: &Inode) -> Self {
        let amount = Amount { blocks: inode.charged_blocks() as i64, files: 1 };
        Self(inode.quota_tree().map(|tree| ([tree, Account::of_user(inode.user.get())], amount)))
    }

    pub fn parts(self) -> impl Iterator<Item = (Account, Amount)> {
        self.0.into_iter().flat_map(|(accounts, amount)| accounts.map(|it| (it, amount)))
    }

    pub fn refunds(self) -> impl Iterator<Item = (Account, Amount)> {
        self.parts().map(|(account, amount)| (account, -amount))
    }
}

/// Sums by account. None is zero.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Totals(pub BTreeMap<Account, Amount>);

impl Totals {
    pub(crate) fn of(&self, account: Account) -> Amount {
        self.0.get(&account).copied().unwrap_or_default()
    }

    pub fn add(&mut self, parts: impl IntoIterator<Item = (Account, Amount)>) {
        for (account, amount) in parts {
            match self.of(account) + amount {
                sum if sum == Amount::default() => self.0.remove(&account),
                sum => self.0.insert(account, sum),
            };
        }
    }
}

/// One slot's items, in order.
pub type Counts = Vec<(Account, Amount)>;

type Stored = [I64; 2];

pub(crate) fn decode(account: u64, value: &[u8]) -> (Account, Amount) {
    let [blocks, files] = view::<Stored>(value).map(I64::get);
    (Account(account), Amount { blocks, files })
}

pub(super) fn check(value: &[u8]) -> Check {
    require(value.len() == size_of::<Stored>(), "bad count")
}

pub fn get<B: Blocks>(blocks: &mut B, slot: Tree, account: Account) -> Result<Amount, B::Error> {
    let value = slot.get(blocks, ItemKind::Count.key(account.0))?;
    Ok(value.map(|value| decode(account.0, value).1).unwrap_or_default())
}

pub fn list<B: Blocks>(blocks: &mut B, slot: Tree, from: Account) -> Result<Counts, B::Error> {
    slot.collect(blocks, ItemKind::Count.key(from.0), usize::MAX, decode)
}

pub fn add<B: BlocksMut>(
    blocks: &mut B,
    slot: Tree,
    (account, amount): (Account, Amount),
) -> Result<(), B::Error> {
    let (key, sum) = (ItemKind::Count.key(account.0), get(blocks, slot, account)? + amount);
    if sum == Amount::default() {
        return slot.remove(blocks, key).map(drop);
    }
    let stored: Stored = [sum.blocks, sum.files].map(I64::new);
    slot.put(blocks, key, stored.as_bytes())
}

/// Takes the slot's sector, and no lock. A tree that is half written looks damaged.
pub async fn read_in_place(
    disk: &dyn Disk,
    geometry: &Geometry,
    slot: u32,
    sector: Bytes,
) -> Result<Counts, VolumeError> {
    let (tree, mut blocks) = InPlace::of_slot(disk, geometry, slot, sector)?;
    blocks.run(|at| list(at, tree, Account(0))).await
}
