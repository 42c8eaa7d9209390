//! Putting and removing items, and the splits and merges that follow.

use super::node::{Item, Node, NodeMut, cost};
use super::{BlocksMut, Key, Tree, VALUE_BYTES_MAX, node_start, read, read_at_level};
use crate::block::view_mut;
use crate::{Header, Place};

/// The nodes above one, from the root down, each with the index of the child that leads to it.
type Above<'a> = &'a [(Place, usize)];

fn write<B: BlocksMut>(blocks: &mut B, place: Place) -> Result<NodeMut<'_>, B::Error> {
    Ok(NodeMut(&mut blocks.write(place)?[node_start(place.kind)..]))
}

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
                return Ok(());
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
            return Ok(());
        }
        let old = node.0.to_vec();
        let old = Node(&old);
        let Some((&(parent, index_in_parent), above)) = above.split_last() else {
            // The root cannot move, so the tree grows by moving the root's items down.
            let child = self.new_node(blocks, old.level(), old.items())?;
            let pointer = child.address.to_le_bytes();
            write(blocks, place)?.rebuild(old.level() + 1, [(Key::MIN, &pointer[..])]);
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
        let pointer = right.address.to_le_bytes();
        self.insert(blocks, above, parent, index_in_parent + 1, (separator, &pointer))
    }

    /// Says whether the item was there. Never allocates.
    pub fn remove<B: BlocksMut>(self, blocks: &mut B, key: Key) -> Result<bool, B::Error> {
        let path = self.descend(blocks, key)?;
        let Ok(index) = read(blocks, path.leaf)?.search(key) else { return Ok(false) };
        write(blocks, path.leaf)?.remove(index);
        let mut place = path.leaf;
        for &(parent, index) in path.above.iter().rev() {
            let Some(gone) = self.dissolve(blocks, place, parent, index)? else { break };
            let mut node = write(blocks, parent)?;
            node.remove(gone);
            if node.get().count() == 0 {
                node.rebuild(0, []);
            } else if gone == 0 {
                node.set_key(0, Key::MIN);
            }
            place = parent;
        }
        self.collapse_root(blocks)?;
        Ok(true)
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
            self.free_node(blocks, place)?;
            return Ok(Some(index));
        }
        if node.used() >= capacity / 4 {
            return Ok(None);
        }
        let parent = read(blocks, parent)?;
        let right_index = index.max(1);
        if right_index >= parent.count() {
            return Ok(None);
        }
        let separator = parent.key(right_index);
        let left = self.node_place(parent.child(right_index - 1));
        let right = self.node_place(parent.child(right_index));
        let left_node = read_at_level(blocks, left, level)?;
        let (left_used, left_last) = (left_node.used(), left_node.key(left_node.count() - 1));
        let right_node = read_at_level(blocks, right, level)?;
        if !fits_with_room(left_used + right_node.used(), capacity) {
            return Ok(None);
        }
        let mut moved = right_node.0.to_vec();
        if level > 0 {
            NodeMut(&mut moved).set_key(0, separator);
        }
        if left == right || left_last >= Node(&moved).key(0) {
            return Err(right.damage("keys out of order").into());
        }
        write(blocks, left)?.extend(Node(&moved).items());
        self.free_node(blocks, right)?;
        Ok(Some(right_index))
    }

    fn collapse_root<B: BlocksMut>(self, blocks: &mut B) -> Result<(), B::Error> {
        loop {
            let root = read(blocks, self.root)?;
            if root.level() == 0 || root.count() > 1 {
                return Ok(());
            }
            let (level, capacity) = (root.level() - 1, root.capacity());
            let place = self.node_place(root.child(0));
            let child = read_at_level(blocks, place, level)?;
            if !fits_with_room(child.used(), capacity) {
                return Ok(());
            }
            let moved = child.0.to_vec();
            write(blocks, self.root)?.rebuild(level, Node(&moved).items());
            self.free_node(blocks, place)?;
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
        self.count_blocks(blocks, 1)?;
        Ok(place)
    }

    fn free_node<B: BlocksMut>(self, blocks: &mut B, place: Place) -> Result<(), B::Error> {
        blocks.free(place)?;
        self.count_blocks(blocks, -1)
    }

    pub(crate) fn count_blocks<B: BlocksMut>(
        self,
        blocks: &mut B,
        change: i64,
    ) -> Result<(), B::Error> {
        let count = &mut self.inode_mut(blocks)?.blocks;
        count.set(count.get().saturating_add_signed(change));
        Ok(())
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
