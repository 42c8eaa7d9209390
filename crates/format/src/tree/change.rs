//! Putting and removing items, and the splits and merges that follow.

use zerocopy::IntoBytes;

use super::node::{Item, Node, NodeMut, cost};
use super::{BlocksMut, Key, Tree, VALUE_BYTES_MAX, read, write};
use crate::block::view_mut;
use crate::{Header, Place};

/// The nodes above one, from the root down, each with the index of the child that leads to it.
type Above<'a> = &'a [(Place, usize)];

/// Nodes are joined only if that leaves some room, or one item coming and going would make and
/// free a block every time.
fn fits_with_room(used: usize, capacity: usize) -> bool {
    used <= capacity * 3 / 4
}

impl Tree {
    /// Adds an item or replaces its value. A value no longer than the last allocates nothing.
    pub fn put<B: BlocksMut>(self, blocks: &mut B, key: Key, value: &[u8]) -> Result<(), B::Error> {
        assert!(value.len() <= VALUE_BYTES_MAX, "a value of {} bytes", value.len());
        let path = self.descend(blocks, key)?;
        let mut leaf = write(blocks, path.leaf)?;
        let index = match leaf.get().search(key) {
            Ok(index) if leaf.get().value(index).len() == value.len() => {
                leaf.value_mut(index).copy_from_slice(value);
                return self.tell_ancestors(blocks, &path.above, path.leaf);
            }
            Ok(index) => {
                leaf.remove(index);
                index
            }
            Err(index) => index,
        };
        self.insert(blocks, &path.above, path.leaf, index, (key, value))
    }

    fn insert<B: BlocksMut>(
        self,
        blocks: &mut B,
        above: Above<'_>,
        place: Place,
        index: usize,
        item: Item<'_>,
    ) -> Result<(), B::Error> {
        let mut node = write(blocks, place)?;
        if node.insert(index, item.0, item.1) {
            return self.tell_ancestors(blocks, above, place);
        }
        let old = node.0.to_vec();
        let old = Node(&old);
        let Some((&(parent, index_in_parent), above)) = above.split_last() else {
            // The root cannot move, so the tree grows by moving the root's items down.
            let child = self.new_node(blocks, old.level(), old.items())?;
            let pointer = self.stamp(blocks, child)?;
            write(blocks, place)?.rebuild(old.level() + 1, [(Key::MIN, pointer.as_bytes())]);
            return self.insert(blocks, &[(place, 0)], child, index, item);
        };

        let mut items: Vec<Item<'_>> = old.items().collect();
        items.insert(index, item);
        let split = split_point(&items, index, old.capacity());
        let separator = items[split].0;
        if old.level() > 0 {
            items[split].0 = Key::MIN;
        }
        let right = self.new_node(blocks, old.level(), items[split..].iter().copied())?;
        let mut left = write(blocks, place)?;
        let kept = if index < split { split - 1 } else { split };
        for moved in (kept..old.count()).rev() {
            left.remove(moved);
        }
        if index < split {
            assert!(left.insert(index, item.0, item.1), "the split left no room");
        }
        self.tell_parent(blocks, place, (parent, index_in_parent))?;
        let pointer = self.stamp(blocks, right)?;
        self.insert(blocks, above, parent, index_in_parent + 1, (separator, pointer.as_bytes()))
    }

    /// Says whether the item was there. Never allocates.
    pub fn remove<B: BlocksMut>(self, blocks: &mut B, key: Key) -> Result<bool, B::Error> {
        let path = self.descend(blocks, key)?;
        let Ok(index) = read(blocks, path.leaf)?.search(key) else { return Ok(false) };
        self.remove_at(blocks, &path.above, path.leaf, index)?;
        Ok(true)
    }

    /// Removes an item from a leaf, or a pointer from a node above the leaves.
    pub(super) fn remove_at<B: BlocksMut>(
        self,
        blocks: &mut B,
        above: Above<'_>,
        place: Place,
        index: usize,
    ) -> Result<(), B::Error> {
        let mut node = write(blocks, place)?;
        node.remove(index);
        if node.get().count() == 0 {
            node.rebuild(0, []);
        } else if index == 0 && node.get().level() > 0 {
            node.set_key(0, Key::MIN);
        }
        if let Some((&(parent, index), above)) = above.split_last()
            && let Some(gone) = self.dissolve(blocks, place, parent, index)?
        {
            return self.remove_at(blocks, above, parent, gone);
        }
        self.tell_ancestors(blocks, above, place)?;
        self.collapse_root(blocks, fits_with_room)
    }

    /// Frees a node that is empty, or merges a sparse one with a neighbour. Returns the index of
    /// the child that `parent` must then drop.
    fn dissolve<B: BlocksMut>(
        self,
        blocks: &mut B,
        place: Place,
        parent: Place,
        index: usize,
    ) -> Result<Option<usize>, B::Error> {
        let node = read(blocks, place)?;
        let (level, capacity) = (node.level(), node.capacity());
        if node.count() == 0 {
            blocks.free(place)?;
            return Ok(Some(index));
        }
        if node.used() >= capacity / 4 {
            return Ok(None);
        }
        let siblings = read(blocks, parent)?;
        let right_index = index.max(1);
        if right_index >= siblings.count() {
            return Ok(None);
        }
        let separator = siblings.key(right_index);
        let [left, right] =
            [right_index - 1, right_index].map(|index| siblings.branch(self.root.owner, index));
        let left_node = left.read(blocks)?;
        let (left_used, left_last) = (left_node.used(), left_node.key(left_node.count() - 1));
        let right_node = right.read(blocks)?;
        if !fits_with_room(left_used + right_node.used(), capacity) {
            return Ok(None);
        }
        let mut moved = right_node.0.to_vec();
        if level > 0 {
            NodeMut(&mut moved).set_key(0, separator);
        }
        let (left, right) = (left.place(), right.place());
        if left == right || left_last >= Node(&moved).key(0) {
            return Err(right.damage("keys out of order").into());
        }
        write(blocks, left)?.extend(Node(&moved).items());
        self.tell_parent(blocks, left, (parent, right_index - 1))?;
        blocks.free(right)?;
        Ok(Some(right_index))
    }

    /// For after the removal of an item that must not cost the tree a block for good.
    pub(crate) fn pack_root<B: BlocksMut>(self, blocks: &mut B) -> Result<(), B::Error> {
        self.collapse_root(blocks, |used, capacity| used <= capacity)
    }

    fn collapse_root<B: BlocksMut>(
        self,
        blocks: &mut B,
        fits: fn(usize, usize) -> bool,
    ) -> Result<(), B::Error> {
        loop {
            let root = read(blocks, self.root)?;
            if root.level() == 0 || root.count() > 1 {
                return Ok(());
            }
            let (branch, capacity) = (root.branch(self.root.owner, 0), root.capacity());
            let child = branch.read(blocks)?;
            if !fits(child.used(), capacity) {
                return Ok(());
            }
            let moved = child.0.to_vec();
            write(blocks, self.root)?.rebuild(branch.level, Node(&moved).items());
            blocks.free(branch.place())?;
            self.tell_ancestors(blocks, &[], self.root)?;
        }
    }

    fn new_node<'i, B: BlocksMut>(
        self,
        blocks: &mut B,
        level: u16,
        items: impl Iterator<Item = Item<'i>>,
    ) -> Result<Place, B::Error> {
        let place = self.node_place(blocks.allocate(self.root.owner)?);
        *view_mut(blocks.write(place)?) = Header::new(self.volume, place);
        write(blocks, place)?.rebuild(level, items);
        Ok(place)
    }
}

/// How many of `items` stay in the left node, given that the one at `new` overfilled it.
fn split_point(items: &[Item<'_>], new: usize, capacity: usize) -> usize {
    let bytes = |items: &[Item<'_>]| items.iter().map(|(_, value)| cost(value)).sum::<usize>();
    // Keys that arrive in ascending order will not come back to the left node, so leave it full.
    let last_of_kind = items.get(new + 1).is_none_or(|next| next.0.kind != items[new].0.kind);
    if last_of_kind && bytes(&items[..new]) > capacity / 2 && bytes(&items[new..]) <= capacity {
        return new;
    }
    // No item takes much over a quarter of a node, so both sides of the middle one fit.
    let half = bytes(items) / 2;
    let mut left = 0;
    let middle = items.iter().position(|(_, value)| {
        left += cost(value);
        left >= half
    });
    middle.expect("some item reaches the middle") + 1
}
