//! Reads an unmounted volume through an [`Overlay`], trusting nothing that it finds.

use std::cell::Cell;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use glockworks_disk::{Disk, DiskError};

use super::{Overlay, ProblemClass};
use crate::tree::{Node, OLDER_COPY};
use crate::{
    BLOCK_BYTES, BlockKind, Branch, Damage, Geometry, Inode, InodeWitness, Key, Place, Run,
};

const CHILDREN_IN_FLIGHT: usize = 16;
/// Free inodes between two used ones are read too, up to this many, to save a request.
const GAP_INODES_MAX: u64 = 64;

#[derive(Clone, Copy)]
pub(crate) struct Reader<'a> {
    pub(crate) disk: &'a dyn Disk,
    pub(crate) geometry: &'a Geometry,
    pub(crate) overlay: &'a Overlay,
}

/// What a walk of a tree comes upon.
pub(crate) enum Met<'a> {
    Item(Key, &'a [u8]),
    /// A node below the root.
    Node(Run),
    /// A node that cannot be used, nor anything below it.
    BadNode(Run, ProblemClass, Damage),
    /// The next node is sound, but is not the copy that its parent was written with.
    OtherCopy(Damage),
    /// The next node's parent has the wrong count of its blocks.
    Miscounted(Damage),
}

impl Reader<'_> {
    pub(crate) async fn read(&self, address: u64, length: usize) -> Result<Bytes, DiskError> {
        Ok(self.overlay.cover(address, self.disk.read_sealed(address, length).await?))
    }

    pub(crate) async fn block(&self, place: Place) -> Result<Result<Bytes, Damage>, DiskError> {
        let block = self.read(place.address, self.geometry.length_of(place.kind)).await?;
        let version = self.witnessed_version(place).await?;
        let verdict = self.geometry.verify(&block, place);
        Ok(verdict.and_then(|()| place.check_not_older(&block, version)).map(|()| block))
    }

    /// Only the sector number of `id` counts.
    pub(crate) async fn judge_inode(
        &self,
        id: u64,
        sector: &[u8],
    ) -> Result<Result<(), Damage>, DiskError> {
        if let Err(damage) = self.geometry.verify(sector, self.geometry.inode_place(id)) {
            return Ok(Err(damage));
        }
        let inode = Inode::view(sector);
        let place = self.geometry.inode_place(inode.id());
        Ok(self.inode_witness(inode.id()).await?.map_or(Ok(()), |it| it.check(inode, place)))
    }

    pub(crate) async fn inode_witness(&self, id: u64) -> Result<Option<InodeWitness>, DiskError> {
        let place = self.geometry.inode_place(id);
        let Some(witness) = self.geometry.witness_place(place) else { return Ok(None) };
        let sector = self.read(witness.address, self.geometry.sector_bytes()).await?;
        Ok(self.geometry.inode_witness(&sector, witness))
    }

    /// Zero for any block but a group's header.
    pub(crate) async fn witnessed_version(&self, place: Place) -> Result<u64, DiskError> {
        let witness = self.geometry.witness_place(place);
        let Some(witness) = witness.filter(|it| it.kind == BlockKind::GroupWitness) else {
            return Ok(0);
        };
        let sector = self.read(witness.address, self.geometry.sector_bytes()).await?;
        Ok(self.geometry.witnessed_version(&sector, witness))
    }

    /// The unverified sectors at `indexes`, which must ascend, in a group's inode table.
    pub(crate) async fn inodes(
        &self,
        group: u32,
        indexes: &[u64],
    ) -> Result<Vec<Bytes>, DiskError> {
        let sector_bytes = self.geometry.sector_bytes();
        let mut sectors = Vec::with_capacity(indexes.len());
        for span in indexes.chunk_by(|index, next| next - index <= GAP_INODES_MAX) {
            let offset = |index: u64| (index - span[0]) as usize * sector_bytes;
            let start = self.geometry.inode_table(group).start + span[0] * sector_bytes as u64;
            let bytes = self.read(start, offset(span[span.len() - 1] + 1)).await?;
            sectors.extend(span.iter().map(|&index| bytes.slice(offset(index)..offset(index + 1))));
        }
        Ok(sectors)
    }

    /// Visits the tree of a verified inode in order, and checks that its nodes fit together.
    pub(crate) async fn walk(
        &self,
        sector: &[u8],
        visit: &mut dyn FnMut(Met<'_>),
    ) -> Result<(), DiskError> {
        self.walk_from(sector, (Key::MIN, &Cell::new(false)), visit).await
    }

    /// As [`Self::walk`], from the leaf with the key `from` until one in which `has_ended` is set.
    pub(crate) async fn walk_from(
        &self,
        sector: &[u8],
        (from, has_ended): (Key, &Cell<bool>),
        visit: &mut dyn FnMut(Met<'_>),
    ) -> Result<(), DiskError> {
        let (inode, root) = (Inode::view(sector).id(), Node::within(sector, BlockKind::Inode));
        Walk { reader: *self, inode, from, has_ended, visit }.node(root, Bounds::ANY).await
    }

    /// As [`Self::walk`], for a branch that has been cut off.
    pub(crate) async fn walk_branch(
        &self,
        branch: Branch,
        visit: &mut dyn FnMut(Met<'_>),
    ) -> Result<(), DiskError> {
        let block = self.block(branch.place()).await?;
        let (from, has_ended) = (Key::MIN, &Cell::new(false));
        Walk { reader: *self, inode: branch.inode, from, has_ended, visit }
            .child(branch, block, Bounds::ANY)
            .await
    }
}

/// The keys that a node's parents allow it.
#[derive(Clone, Copy)]
struct Bounds {
    lower: Key,
    upper: Option<Key>,
}

impl Bounds {
    const ANY: Self = Self { lower: Key::MIN, upper: None };

    fn admit(self, node: Node<'_>) -> bool {
        let first_real_key = usize::from(node.level() > 0);
        first_real_key >= node.count()
            || self.lower <= node.key(first_real_key)
                && self.upper.is_none_or(|upper| node.key(node.count() - 1) < upper)
    }

    fn of_child(self, node: Node<'_>, index: usize) -> Self {
        let next = (index + 1 < node.count()).then(|| node.key(index + 1));
        Self { lower: self.lower.max(node.key(index)), upper: next.or(self.upper) }
    }
}

struct Walk<'a> {
    reader: Reader<'a>,
    inode: u64,
    from: Key,
    has_ended: &'a Cell<bool>,
    visit: &'a mut dyn FnMut(Met<'_>),
}

impl Walk<'_> {
    async fn node(&mut self, node: Node<'_>, bounds: Bounds) -> Result<(), DiskError> {
        if node.level() == 0 {
            node.items().for_each(|(key, value)| (self.visit)(Met::Item(key, value)));
            Ok(())
        } else {
            Box::pin(self.children(node, bounds)).await
        }
    }

    async fn children(&mut self, node: Node<'_>, bounds: Bounds) -> Result<(), DiskError> {
        let (reader, inode) = (self.reader, self.inode);
        let first = (1..node.count()).take_while(|&index| node.key(index) < self.from).count();
        let mut children = stream::iter(first..node.count())
            .map(async |index| {
                let branch = node.branch(inode, index);
                reader.block(branch.place()).await.map(|block| (index, branch, block))
            })
            .buffered(CHILDREN_IN_FLIGHT);
        while !self.has_ended.get()
            && let Some((index, branch, block)) = children.try_next().await?
        {
            self.child(branch, block, bounds.of_child(node, index)).await?;
        }
        Ok(())
    }

    async fn child(
        &mut self,
        branch: Branch,
        block: Result<Bytes, Damage>,
        bounds: Bounds,
    ) -> Result<(), DiskError> {
        let place = branch.place();
        let run = Run { start: place.address / BLOCK_BYTES, length: 1 };
        match block.as_deref().map(|block| (block, Node::within(block, place.kind))) {
            Ok((block, child)) if child.level() == branch.level && bounds.admit(child) => {
                if !branch.pointer.has_stamp_of(block) {
                    (self.visit)(Met::OtherCopy(place.damage(OLDER_COPY)));
                } else if branch.pointer.blocks != child.blocks_below().saturating_add(1) {
                    (self.visit)(Met::Miscounted(place.damage("its parent miscounts its blocks")));
                }
                (self.visit)(Met::Node(run));
                self.node(child, bounds).await?;
            }
            Ok(_) => {
                let damage = place.damage("its level or its keys do not fit its parent's");
                (self.visit)(Met::BadNode(run, ProblemClass::Tree, damage));
            }
            Err(&damage) => (self.visit)(Met::BadNode(run, ProblemClass::BadBlock, damage)),
        }
        Ok(())
    }
}
