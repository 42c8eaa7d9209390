//! The B+tree that holds everything an inode has. Its root lies in the inode's own sector.
//!
//! The code is synchronous, and reaches blocks through the caller's [`Blocks`]. An error can leave
//! a change half made: the caller works on private copies, and throws them away.

mod change;
mod detach;
mod node;
mod pointer;

use std::ops::ControlFlow;

use smallvec::SmallVec;

use crate::block::{Check, HEADER_BYTES, require};
use crate::{BlockKind, Damage, Geometry, Inode, ItemKind, Place, items};
pub(crate) use node::Node;
use node::NodeMut;
pub use pointer::Branch;
pub(crate) use pointer::{OLDER_COPY, Pointer};

pub const VALUE_BYTES_MAX: usize = 1024;

/// Made by [`crate::ItemKind::key`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Key {
    pub kind: u8,
    pub number: u64,
}

impl Key {
    pub(crate) const MIN: Self = Self { kind: 0, number: 0 };
}

pub trait Blocks {
    type Error: From<Damage>;

    /// The block must have passed [`Geometry::verify`] for `place` when it came from the disk.
    fn read(&mut self, place: Place) -> Result<&[u8], Self::Error>;
}

pub trait BlocksMut: Blocks {
    /// As [`Blocks::read`], for a block that the caller will then seal and keep.
    fn write(&mut self, place: Place) -> Result<&mut [u8], Self::Error>;

    /// The address of a data block to be a tree node of inode `owner`. `write` then gives zeros.
    ///
    /// A damaged tree can lead to a free block, so this must fail rather than give one it has read.
    fn allocate(&mut self, owner: u64) -> Result<u64, Self::Error>;

    fn free(&mut self, place: Place) -> Result<(), Self::Error>;
}

/// Names one inode's tree. Made by [`Geometry::tree`].
#[derive(Clone, Copy, Debug)]
pub struct Tree {
    volume: u64,
    root: Place,
}

/// The way from the root to the leaf where a key belongs.
struct Path {
    /// Each node above the leaf, with the index of the child that was taken.
    above: SmallVec<[(Place, usize); 4]>,
    leaf: Place,
    /// The least key that belongs in this leaf.
    lower: Key,
    /// The least key that belongs in the next leaf.
    upper: Option<Key>,
}

impl Tree {
    pub(crate) fn new(volume: u64, root: Place) -> Self {
        Self { volume, root }
    }

    /// The place of the inode.
    pub fn root(self) -> Place {
        self.root
    }

    pub(crate) fn volume(self) -> u64 {
        self.volume
    }

    fn node_place(self, address: u64) -> Place {
        Place { address, kind: BlockKind::TreeNode, owner: self.root.owner }
    }

    pub fn inode<B: Blocks>(self, blocks: &mut B) -> Result<&Inode, B::Error> {
        Ok(Inode::view(blocks.read(self.root)?))
    }

    pub fn inode_mut<B: BlocksMut>(self, blocks: &mut B) -> Result<&mut Inode, B::Error> {
        Ok(Inode::view_mut(blocks.write(self.root)?))
    }

    pub fn is_empty<B: Blocks>(self, blocks: &mut B) -> Result<bool, B::Error> {
        Ok(read(blocks, self.root)?.count() == 0)
    }

    /// The least key of any kind.
    pub fn first_key<B: Blocks>(self, blocks: &mut B) -> Result<Option<Key>, B::Error> {
        let path = self.descend(blocks, Key::MIN)?;
        Ok(read(blocks, path.leaf)?.items().next().map(|(key, _)| key))
    }

    pub fn get<B: Blocks>(self, blocks: &mut B, key: Key) -> Result<Option<&[u8]>, B::Error> {
        let path = self.descend(blocks, key)?;
        let leaf = read(blocks, path.leaf)?;
        Ok(leaf.search(key).ok().map(|index| leaf.value(index)))
    }

    /// The number and value of the last item of `key`'s kind that is not after `key`.
    pub fn floor<B: Blocks>(
        self,
        blocks: &mut B,
        mut key: Key,
    ) -> Result<Option<(u64, &[u8])>, B::Error> {
        loop {
            let path = self.descend(blocks, key)?;
            if let Some(index) = read(blocks, path.leaf)?.floor(key) {
                let leaf = read(blocks, path.leaf)?;
                let found = leaf.key(index);
                return Ok((found.kind == key.kind).then(|| (found.number, leaf.value(index))));
            }
            if path.lower.kind != key.kind || path.lower.number == 0 {
                return Ok(None);
            }
            key.number = path.lower.number - 1;
        }
    }

    /// Shows `visit` the number and value of each item of `from`'s kind, from `from` onward.
    pub fn scan<B: Blocks>(
        self,
        blocks: &mut B,
        mut from: Key,
        mut visit: impl FnMut(u64, &[u8]) -> ControlFlow<()>,
    ) -> Result<(), B::Error> {
        loop {
            let path = self.descend(blocks, from)?;
            let leaf = read(blocks, path.leaf)?;
            let (Ok(first) | Err(first)) = leaf.search(from);
            for index in first..leaf.count() {
                let key = leaf.key(index);
                if key.kind != from.kind || visit(key.number, leaf.value(index)).is_break() {
                    return Ok(());
                }
            }
            match path.upper {
                Some(upper) if upper.kind == from.kind => from = upper,
                Some(_) | None => return Ok(()),
            }
        }
    }

    /// Up to `limit` items of `from`'s kind, from `from` onward.
    pub(crate) fn collect<B: Blocks, T>(
        self,
        blocks: &mut B,
        from: Key,
        limit: usize,
        decode: impl Fn(u64, &[u8]) -> T,
    ) -> Result<Vec<T>, B::Error> {
        let mut found = Vec::new();
        if limit > 0 {
            self.scan(blocks, from, |number, value| {
                found.push(decode(number, value));
                if found.len() < limit { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
            })?;
        }
        Ok(found)
    }

    fn descend<B: Blocks>(self, blocks: &mut B, key: Key) -> Result<Path, B::Error> {
        let mut path =
            Path { above: SmallVec::new(), leaf: self.root, lower: Key::MIN, upper: None };
        let mut node = read(blocks, self.root)?;
        while node.level() > 0 {
            let index = node.floor(key).expect("the first child's key is the least of all");
            path.lower = path.lower.max(node.key(index));
            if index + 1 < node.count() {
                let next = node.key(index + 1);
                path.upper = Some(path.upper.map_or(next, |upper| upper.min(next)));
            }
            path.above.push((path.leaf, index));
            let branch = node.branch(self.root.owner, index);
            path.leaf = branch.place();
            node = branch.read(blocks)?;
        }
        // Otherwise a scan could show an item that no search finds, and nothing can remove.
        let belongs = |key| path.lower <= key && path.upper.is_none_or(|upper| key < upper);
        if path.above.is_empty() || belongs(node.key(0)) && belongs(node.key(node.count() - 1)) {
            Ok(path)
        } else {
            Err(path.leaf.damage("its keys do not fit its parent's").into())
        }
    }
}

fn node_start(kind: BlockKind) -> usize {
    if kind == BlockKind::Inode { size_of::<Inode>() } else { HEADER_BYTES + pointer::STAMP_BYTES }
}

impl<'a> Node<'a> {
    pub(crate) fn within(block: &'a [u8], kind: BlockKind) -> Self {
        Self(&block[node_start(kind)..])
    }
}

fn read<B: Blocks>(blocks: &mut B, place: Place) -> Result<Node<'_>, B::Error> {
    Ok(Node::within(blocks.read(place)?, place.kind))
}

fn write<B: BlocksMut>(blocks: &mut B, place: Place) -> Result<NodeMut<'_>, B::Error> {
    Ok(NodeMut(&mut blocks.write(place)?[node_start(place.kind)..]))
}

/// Lets `change` at the number and value of each item of one kind in a single node.
pub(crate) fn change_values(
    block: &mut [u8],
    is_root: bool,
    kind: ItemKind,
    mut change: impl FnMut(u64, &mut [u8]),
) {
    let start = node_start(if is_root { BlockKind::Inode } else { BlockKind::TreeNode });
    let mut node = NodeMut(&mut block[start..]);
    for index in 0..node.get().count() {
        let key = node.get().key(index);
        if node.get().level() == 0 && key.kind == kind as u8 {
            change(key.number, node.value_mut(index));
        }
    }
}

pub(crate) fn check_root(sector: &[u8], geometry: &Geometry) -> Check {
    check(Node::within(sector, BlockKind::Inode), geometry)
}

pub(crate) fn check_block(block: &[u8], geometry: &Geometry) -> Check {
    let node = Node::within(block, BlockKind::TreeNode);
    require(node.count() > 0, "empty node")?;
    check(node, geometry)
}

fn check(node: Node<'_>, geometry: &Geometry) -> Check {
    node.check(size_of::<Pointer>())?;
    if node.level() == 0 {
        return node.items().try_for_each(|(key, value)| items::check(key, value, geometry));
    }
    (0..node.count()).try_for_each(|index| node.pointer(index).check(geometry))
}

/// The longest value that an otherwise empty root can hold.
pub(crate) fn root_value_bytes(geometry: &Geometry) -> usize {
    let root_bytes = geometry.sector_bytes() - node_start(BlockKind::Inode);
    (root_bytes - node::SUMMARY_BYTES - node::cost(&[])).min(VALUE_BYTES_MAX)
}
