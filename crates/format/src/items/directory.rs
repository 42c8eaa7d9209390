//! A directory's names. An item's key is a hash, and its value holds every name with that hash.
//!
//! The hash is also a name's position in a listing, which no other change can move. These
//! functions keep the inode's `entries`; its `links` and its times are the caller's.

use std::ops::ControlFlow;

use smallvec::SmallVec;
use zerocopy::little_endian::U64;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

pub use super::Collision;
use super::{ItemKind, NAME_BYTES_MAX, hash_name};
use crate::block::{Check, require};
use crate::{Blocks, BlocksMut, FileType, Geometry, Key, Tree, VALUE_BYTES_MAX};

/// Lower positions are left for `.` and `..`.
pub const FIRST_POSITION: u64 = 3;

/// What a name stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Target {
    pub inode: u64,
    pub file_type: FileType,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Listed {
    pub name: Vec<u8>,
    pub target: Target,
    /// Where a listing goes on after this name. Of names that share a hash, only the last moves
    /// it on: a listing that stops among them repeats one rather than miss one.
    pub next_position: u64,
}

/// Followed by the name.
#[derive(FromBytes, IntoBytes, KnownLayout, Immutable, Unaligned)]
#[repr(C)]
struct Stored {
    inode: U64,
    file_type: u8,
    name_bytes: u8,
}

type Bucket = SmallVec<[u8; 128]>;

pub(crate) fn position_of(volume: u64, name: &[u8]) -> u64 {
    (hash_name(volume, name) >> 2).max(FIRST_POSITION)
}

fn key_of(tree: Tree, name: &[u8]) -> Key {
    ItemKind::Entry.key(position_of(tree.volume(), name))
}

fn take<'a>(bucket: &mut &'a [u8]) -> Option<(&'a [u8], Target)> {
    let (stored, rest) = Stored::ref_from_prefix(bucket).ok()?;
    let (name, rest) = rest.split_at_checked(stored.name_bytes.into())?;
    let file_type = FileType::of_mode(u32::from(stored.file_type) << 12)?;
    *bucket = rest;
    Some((name, Target { inode: stored.inode.get(), file_type }))
}

pub(crate) fn decode(mut bucket: &[u8]) -> impl Iterator<Item = (&[u8], Target)> {
    std::iter::from_fn(move || take(&mut bucket))
}

fn push(bucket: &mut Bucket, name: &[u8], target: Target) {
    let stored = Stored {
        inode: target.inode.into(),
        file_type: target.file_type as u8,
        name_bytes: name.len() as u8,
    };
    bucket.extend_from_slice(stored.as_bytes());
    bucket.extend_from_slice(name);
}

pub(super) fn check(position: u64, mut bucket: &[u8], geometry: &Geometry) -> Check {
    require((FIRST_POSITION..1 << 62).contains(&position), "a name has an impossible hash")?;
    loop {
        let (name, target) = take(&mut bucket).ok_or("malformed directory entry")?;
        require(!name.is_empty(), "empty name")?;
        require(geometry.group_of_inode(target.inode).is_some(), "a name points at no inode")?;
        if bucket.is_empty() {
            return Ok(());
        }
    }
}

pub fn find<B: Blocks>(
    blocks: &mut B,
    tree: Tree,
    name: &[u8],
) -> Result<Option<Target>, B::Error> {
    let bucket = tree.get(blocks, key_of(tree, name))?.unwrap_or_default();
    Ok(decode(bucket).find(|entry| entry.0 == name).map(|entry| entry.1))
}

/// The bucket at `key` with `name` left out, and what that name stood for.
fn without<B: Blocks>(
    blocks: &mut B,
    tree: Tree,
    key: Key,
    name: &[u8],
) -> Result<(Bucket, Option<Target>), B::Error> {
    let (mut others, mut found) = (Bucket::new(), None);
    for (other, target) in decode(tree.get(blocks, key)?.unwrap_or_default()) {
        if other == name {
            found = Some(target);
        } else {
            push(&mut others, other, target);
        }
    }
    Ok((others, found))
}

/// Adds `name` or points it elsewhere. Returns what it stood for before.
pub fn insert<B: BlocksMut>(
    blocks: &mut B,
    tree: Tree,
    name: &[u8],
    target: Target,
) -> Result<Result<Option<Target>, Collision>, B::Error> {
    assert!((1..=NAME_BYTES_MAX).contains(&name.len()), "a name of {} bytes", name.len());
    let key = key_of(tree, name);
    let (mut bucket, replaced) = without(blocks, tree, key, name)?;
    push(&mut bucket, name, target);
    if bucket.len() > VALUE_BYTES_MAX {
        return Ok(Err(Collision));
    }
    tree.put(blocks, key, &bucket)?;
    if replaced.is_none() {
        count_entries(blocks, tree, 1)?;
    }
    Ok(Ok(replaced))
}

/// Returns what `name` stood for. Never allocates.
pub fn remove<B: BlocksMut>(
    blocks: &mut B,
    tree: Tree,
    name: &[u8],
) -> Result<Option<Target>, B::Error> {
    let key = key_of(tree, name);
    let (bucket, removed) = without(blocks, tree, key, name)?;
    if removed.is_some() {
        if bucket.is_empty() {
            tree.remove(blocks, key)?;
        } else {
            tree.put(blocks, key, &bucket)?;
        }
        count_entries(blocks, tree, -1)?;
    }
    Ok(removed)
}

fn count_entries<B: BlocksMut>(blocks: &mut B, tree: Tree, change: i64) -> Result<(), B::Error> {
    let entries = &mut tree.inode_mut(blocks)?.entries;
    entries.set(entries.get().saturating_add_signed(change));
    Ok(())
}

/// The names from `position` on: `limit` of them, and any that share the last one's hash.
pub fn list<B: Blocks>(
    blocks: &mut B,
    tree: Tree,
    position: u64,
    limit: usize,
) -> Result<Vec<Listed>, B::Error> {
    let mut listed = Vec::new();
    tree.scan(blocks, ItemKind::Entry.key(position), |hash, bucket| {
        if listed.len() >= limit {
            return ControlFlow::Break(());
        }
        let mut entries = decode(bucket).peekable();
        while let Some((name, target)) = entries.next() {
            let next_position = hash + u64::from(entries.peek().is_none());
            listed.push(Listed { name: name.to_vec(), target, next_position });
        }
        ControlFlow::Continue(())
    })?;
    Ok(listed)
}
