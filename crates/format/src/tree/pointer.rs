//! What a node knows of each of its children.
//!
//! Besides the address, a pointer has two facts, which every change brings up to date all the way
//! to the root:
//!
//! - The child's *stamp*, a number that it gets anew whenever it changes. If the disk loses a write
//!   of either the child or its parent, the two stamps differ, and the child is not used.
//! - The number of blocks under it. So a whole branch can be taken out of a tree without reading it.

use zerocopy::little_endian::U64;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use super::{Blocks, BlocksMut, Node, Tree, read, write};
use crate::block::{Check, HEADER_BYTES, require, view, view_mut};
use crate::{
    BLOCK_BYTES, BlockKind, Damage, FileType, Geometry, Header, Inode, ItemKind, Place, items,
};

/// In a tree node, the stamp lies between the header and the items.
pub(super) const STAMP_BYTES: usize = size_of::<U64>();

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, FromBytes, IntoBytes, KnownLayout, Immutable, Unaligned,
)]
#[repr(C)]
pub(crate) struct Pointer {
    pub(crate) address: U64,
    stamp: U64,
    /// The child itself, the nodes below it, and the blocks that their items own.
    pub(crate) blocks: U64,
}

impl Pointer {
    pub(crate) fn check(self, geometry: &Geometry) -> Check {
        let address = self.address.get();
        let in_group = geometry.group_of_block(address / BLOCK_BYTES).is_some();
        require(in_group && address.is_multiple_of(BLOCK_BYTES), "a child is not a data block")
    }

    /// Takes the verified block that this points at.
    pub(crate) fn has_stamp_of(self, block: &[u8]) -> bool {
        self.stamp == *view::<U64>(&block[HEADER_BYTES..])
    }
}

/// A node below the root, as its parent describes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Branch {
    pub(crate) inode: u64,
    pub(crate) level: u16,
    pub(crate) pointer: Pointer,
}

pub(crate) const OLDER_COPY: &str = "it or its parent has gone back to an older copy";

impl Branch {
    pub fn place(self) -> Place {
        Place { address: self.pointer.address.get(), kind: BlockKind::TreeNode, owner: self.inode }
    }

    /// Takes the verified block at this branch's place.
    pub(crate) fn node_in(self, block: &[u8]) -> Result<Node<'_>, Damage> {
        let node = Node::within(block, BlockKind::TreeNode);
        // Levels must fall by one at each step, or a damaged tree could lead round in a circle.
        require(node.level() == self.level, "at the wrong level")
            .and(require(self.pointer.has_stamp_of(block), OLDER_COPY))
            .map_err(|problem| self.place().damage(problem))?;
        Ok(node)
    }

    pub(super) fn read<B: Blocks>(self, blocks: &mut B) -> Result<Node<'_>, B::Error> {
        Ok(self.node_in(blocks.read(self.place())?)?)
    }
}

impl Node<'_> {
    /// This node must be above the leaves, in the tree of `inode`.
    pub(crate) fn branch(self, inode: u64, index: usize) -> Branch {
        Branch { inode, level: self.level() - 1, pointer: self.pointer(index) }
    }

    /// Not counting the node itself.
    pub(crate) fn blocks_below(self) -> u64 {
        // Most of a large directory's nodes hold only names, and need not be read through.
        let is_a_name = |index| self.key(index).kind == ItemKind::Entry as u8;
        if self.level() == 0 && self.count() > 0 && is_a_name(0) && is_a_name(self.count() - 1) {
            return 0;
        }
        let blocks = |index| match self.level() {
            0 => items::blocks_owned(self.key(index), self.value(index)),
            _ => self.pointer(index).blocks.get(),
        };
        (0..self.count()).map(blocks).fold(0, u64::saturating_add)
    }
}

impl Tree {
    /// Gives a node that has just changed a new stamp, and returns what its parent must now hold.
    pub(super) fn stamp<B: BlocksMut>(
        self,
        blocks: &mut B,
        place: Place,
    ) -> Result<Pointer, B::Error> {
        // The inode's version never repeats, so no earlier node at this address had the same stamp.
        let version = &mut view_mut::<Header>(blocks.write(self.root)?).version;
        version.set(version.get().wrapping_add(1));
        let stamp = *version;
        *view_mut(&mut blocks.write(place)?[HEADER_BYTES..]) = stamp;
        let count = read(blocks, place)?.blocks_below().saturating_add(1);
        Ok(Pointer { address: place.address.into(), stamp, blocks: count.into() })
    }

    /// Tells a changed node's parent, in which it is child number `index`.
    pub(super) fn tell_parent<B: BlocksMut>(
        self,
        blocks: &mut B,
        place: Place,
        (parent, index): (Place, usize),
    ) -> Result<(), B::Error> {
        let pointer = self.stamp(blocks, place)?;
        write(blocks, parent)?.value_mut(index).copy_from_slice(pointer.as_bytes());
        Ok(())
    }

    /// Tells all the nodes above a changed one, and last the inode.
    pub(super) fn tell_ancestors<B: BlocksMut>(
        self,
        blocks: &mut B,
        above: &[(Place, usize)],
        mut place: Place,
    ) -> Result<(), B::Error> {
        for &parent in above.iter().rev() {
            self.tell_parent(blocks, place, parent)?;
            place = parent.0;
        }
        let count = read(blocks, self.root)?.blocks_below();
        let inode = self.inode_mut(blocks)?;
        if inode.file_type() == Some(FileType::Regular) && count < inode.blocks.get() {
            inode.set_flag(Inode::HAS_SHRUNK, true);
        }
        inode.blocks.set(count);
        Ok(())
    }
}
