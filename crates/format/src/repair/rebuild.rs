//! Turns the changed inodes into writes, building a new tree for each one that needs it.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::{Contents, Mender, NewTree, RepairError, Space, Turn};
use crate::counts::{self, Charge};
use crate::extents::{self, Extent};
use crate::items::Collision;
use crate::mkfs::empty_slot;
use crate::{
    BLOCK_BYTES, Blocks, BlocksMut, Damage, Geometry, Inode, ItemKind, Place, Run, Tree, directory,
    extended_attributes, inline, seal,
};

/// Where the nodes of a new tree go.
pub(crate) trait Room {
    type Error: From<Damage> + From<Collision>;

    fn allocate_node(&mut self) -> Result<u64, Self::Error>;
    fn release(&mut self, run: Run);
}

impl Room for Space {
    type Error = RepairError;

    fn allocate_node(&mut self) -> Result<u64, RepairError> {
        Space::allocate_node(self)
    }

    fn release(&mut self, run: Run) {
        Space::release(self, run);
    }
}

/// The blocks of one tree in the making, by address.
struct Draft<'a, R> {
    room: &'a mut R,
    blocks: BTreeMap<u64, Vec<u8>>,
}

impl<R> Draft<'_, R> {
    /// Adds the sealed nodes to `writes`, and returns the inode's sector, unsealed.
    fn finish(mut self, tree: Tree, writes: &mut Vec<(u64, Bytes)>) -> Vec<u8> {
        let sector = self.blocks.remove(&tree.root().address).expect("the root is never freed");
        for (address, mut node) in self.blocks {
            seal(&mut node);
            writes.push((address, node.into()));
        }
        sector
    }
}

impl<R: Room> Blocks for Draft<'_, R> {
    type Error = R::Error;

    fn read(&mut self, place: Place) -> Result<&[u8], R::Error> {
        Ok(self.write(place)?)
    }
}

impl<R: Room> BlocksMut for Draft<'_, R> {
    fn write(&mut self, place: Place) -> Result<&mut [u8], R::Error> {
        Ok(self.blocks.get_mut(&place.address).expect("a new tree points only at its own nodes"))
    }

    fn allocate(&mut self, _owner: u64) -> Result<u64, R::Error> {
        let address = self.room.allocate_node()? * BLOCK_BYTES;
        self.blocks.insert(address, vec![0; BLOCK_BYTES as usize]);
        Ok(address)
    }

    fn free(&mut self, place: Place) -> Result<(), R::Error> {
        self.blocks.remove(&place.address);
        self.room.release(Run { start: place.address / BLOCK_BYTES, length: 1 });
        Ok(())
    }
}

impl From<Collision> for RepairError {
    fn from(collision: Collision) -> Self {
        Self::Unmendable(collision.to_string())
    }
}

impl Mender<'_> {
    /// Returns the unsealed sectors of the first few slots, which hold the counts.
    pub(super) fn rebuild_changed(&mut self) -> Result<Vec<Vec<u8>>, RepairError> {
        let turn_of = |id| match self.writes.rescued.contains(&self.geometry.inode_address(id)) {
            true => Turn::Rescued,
            false if id == self.geometry.root_inode() => Turn::Root,
            false => Turn::Other,
        };
        let changed = std::mem::take(&mut self.changed).into_iter();
        let changed = BTreeMap::from_iter(changed.map(|(id, it)| ((turn_of(id), id), it)));
        for ((turn, id), mut contents) in changed {
            self.copy_shared(&mut contents);
            self.actions.extend(contents.take_actions());
            let mut nodes = Vec::new();
            self.charges.add(contents.charge.refunds());
            let mut sector = if contents.needs_new_tree {
                contents.nodes.iter().for_each(|&run| self.space.release(run));
                contents.build_tree(self.geometry, &mut self.space, &mut nodes)?
            } else {
                contents.sector
            };
            self.charges.add(Charge::of(Inode::view(&sector)).parts());
            seal(&mut sector);
            let inode = (self.geometry.inode_address(id), sector.into());
            self.writes.trees.push(NewTree { turn, nodes, inode });
        }
        let slots = self.rebuild_counts()?;
        self.writes.overwrites_trees = self.space.has_reused;
        Ok(slots)
    }

    /// They are spread over the slots, so that over a thousand need no block.
    fn rebuild_counts(&mut self) -> Result<Vec<Vec<u8>>, RepairError> {
        let (all, mut sectors) = (Vec::from_iter(std::mem::take(&mut self.charges).0), Vec::new());
        if all.is_empty() {
            return Ok(sectors);
        }
        self.mend(format_args!("count what {} users and trees have, for their quotas", all.len()));
        let in_each = all.len().div_ceil(self.geometry.slots() as usize);
        for (slot, share) in (0..).zip(all.chunks(in_each)) {
            let tree = self.geometry.tree(self.geometry.slot_inode(slot));
            let blocks = BTreeMap::from([(tree.root().address, empty_slot(self.geometry, slot))]);
            let mut draft = Draft { room: &mut self.space, blocks };
            share.iter().try_for_each(|&count| counts::add(&mut draft, tree, count))?;
            sectors.push(draft.finish(tree, &mut self.writes.count_nodes));
        }
        Ok(sectors)
    }

    fn copy_shared(&mut self, contents: &mut Contents) {
        for shared in std::mem::take(&mut contents.shared) {
            let mut left = Some(shared);
            while let Some(extent) = left {
                let Some(run) = self.space.allocate(extent.length) else {
                    let blocks = extent.logical..extent.logical_end();
                    contents
                        .lose(format_args!("no room to copy {blocks:?}, which will read as zeros"));
                    break;
                };
                self.writes.copies.extend((extent.physical..).zip(run.start..run.end()));
                let copy = Extent { physical: run.start, length: run.length, ..extent };
                contents.extents.push(copy);
                left = extent.clip(&(copy.logical_end()..u64::MAX));
            }
        }
    }
}

impl Contents {
    /// Adds the new tree's sealed nodes to `writes`, and returns the inode's sector, unsealed.
    pub(crate) fn build_tree<R: Room>(
        mut self,
        geometry: &Geometry,
        room: &mut R,
        writes: &mut Vec<(u64, Bytes)>,
    ) -> Result<Vec<u8>, R::Error> {
        let tree = geometry.tree(self.inode().id());
        let inode = self.inode_mut();
        inode.blocks.set(0);
        inode.entries -= inode.names();
        inode.set_flag(Inode::UNSURE | Inode::CLAIMED, false);
        self.sector[size_of::<Inode>()..].fill(0);

        let blocks = BTreeMap::from([(tree.root().address, self.sector)]);
        let mut draft = Draft { room, blocks };
        // In the order of their keys, which fills each node, so that the old tree's blocks suffice.
        let volume = geometry.volume_id();
        let mut attributes = Vec::from_iter(&self.attributes);
        attributes.sort_by_cached_key(|(name, _)| extended_attributes::first_number(volume, name));
        let mut entries = Vec::from_iter(&self.entries);
        entries.sort_by_cached_key(|(name, _)| directory::position_of(volume, name));
        self.extents.sort_by_key(|extent| extent.logical);
        for (name, value) in attributes {
            extended_attributes::set(&mut draft, tree, name, value)??;
        }
        inline::write(&mut draft, tree, &self.inline)?;
        for (name, &target) in entries {
            directory::insert(&mut draft, tree, name, target)??;
        }
        for &extent in &self.extents {
            extents::insert(&mut draft, tree, extent)?;
        }
        for (&first, sums) in &self.sums {
            tree.put(&mut draft, ItemKind::Sums.key(first), sums)?;
        }
        Ok(draft.finish(tree, writes))
    }
}
