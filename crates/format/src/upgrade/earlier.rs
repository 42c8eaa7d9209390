//! Reads the inodes of formats 1 and 3, and their trees.
//!
//! Items and the fields of an inode are encoded as they are today. The slots are not read at all: they
//! list only what was to be freed, and that is left behind.

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use zerocopy::little_endian::U64;

use super::UpgradeError;
use crate::block::{HEADER_BYTES, require, view};
use crate::fsck::{Met, Reader};
use crate::geometry::Format;
use crate::repair::{Contents, Sifter};
use crate::tree::{Node, OLDER_COPY, Pointer};
use crate::{BLOCK_BYTES, BlockKind, Damage, GroupHeader, GroupMap, Inode, Place, Run, items};

/// A flag of both formats: the file's only link is any name that its `parent` has for it.
pub(super) const LOOSE: u32 = 4;

const GROUPS_IN_FLIGHT: usize = 16;
const CHILDREN_IN_FLIGHT: usize = 16;

#[derive(Clone, Copy)]
pub(super) struct Earlier<'a>(pub(super) Reader<'a>);

impl Earlier<'_> {
    pub(super) async fn groups_in_use(self) -> Result<Vec<u32>, UpgradeError> {
        let (geometry, mut groups) = (self.0.geometry, Vec::new());
        for sector in 0..geometry.map_sectors() {
            let covered = geometry.groups_of_map_sector(sector);
            let map = self.0.block(geometry.map_place(covered.start)).await??;
            groups.extend(covered.filter(|&group| GroupMap::contains(&map, group)));
        }
        Ok(groups)
    }

    /// For each of the `groups` in turn, the verified sectors of the inodes that are not yet deleted.
    pub(super) fn inodes(
        self,
        groups: &[u32],
    ) -> impl Stream<Item = Result<(u32, Vec<Bytes>), UpgradeError>> {
        let read = move |&group| async move { Ok((group, self.inodes_of(group).await?)) };
        stream::iter(groups).map(read).buffered(GROUPS_IN_FLIGHT)
    }

    async fn inodes_of(self, group: u32) -> Result<Vec<Bytes>, UpgradeError> {
        // Format 1 has data in the witness's place, which says nothing, as a missing witness does.
        let block = self.0.block(self.0.geometry.group_place(group)).await??;
        let header = GroupHeader::view(&block);
        let used: Vec<u64> = header.used_inodes().collect();
        let mut sectors = self.0.inodes(group, &used).await?;
        for (&index, sector) in used.iter().zip(&sectors) {
            self.node_in(sector, self.0.geometry.inode_place(header.inode_id(index as u32, 0)))?;
        }
        sectors.retain(|sector| {
            let inode = Inode::view(sector);
            inode.file_type().is_some() && !inode.has_flag(Inode::DYING)
        });
        Ok(sectors)
    }

    /// Takes a sector from [`Self::inodes`].
    pub(super) async fn contents(self, sector: Bytes) -> Result<Contents, UpgradeError> {
        let (id, mut sifter) = (Inode::view(&sector).id(), Sifter::new(self.0.geometry, &sector));
        self.walk(id, Node::within(&sector, BlockKind::Inode), &mut sifter).await?;
        let mut contents = sifter.finish();
        match contents.take_actions().find(|action| action.loses) {
            Some(loss) => Err(UpgradeError::Damaged(format!("it needs the repair `{loss}`"))),
            None => Ok(contents),
        }
    }

    async fn walk(
        self,
        owner: u64,
        node: Node<'_>,
        sifter: &mut Sifter<'_>,
    ) -> Result<(), UpgradeError> {
        if node.level() == 0 {
            node.items().for_each(|(key, value)| sifter.meet(Met::Item(key, value)));
            return Ok(());
        }
        let mut children = stream::iter(node.items().enumerate())
            .map(async |(index, (_, pointer))| {
                let address = view::<U64>(pointer).get();
                let block = self.0.read(address, BLOCK_BYTES as usize).await?;
                let place = Place { address, kind: BlockKind::TreeNode, owner };
                Ok::<_, UpgradeError>((index, place, block))
            })
            .buffered(CHILDREN_IN_FLIGHT);
        while let Some((index, place, block)) = children.try_next().await? {
            let child = self.node_in(&block, place)?;
            // Levels must fall by one at each step, or a damaged tree could lead round in a circle.
            if child.level() != node.level() - 1 {
                return Err(place.damage("at the wrong level").into());
            } else if self.has_stamps() && !node.pointer(index).has_stamp_of(&block) {
                return Err(place.damage(OLDER_COPY).into());
            }
            sifter.meet(Met::Node(Run { start: place.address / BLOCK_BYTES, length: 1 }));
            Box::pin(self.walk(owner, child, sifter)).await?;
        }
        Ok(())
    }

    /// In format 1 a pointer is only an address, and a node follows its block's header at once.
    fn has_stamps(self) -> bool {
        self.0.geometry.format != Format::First
    }

    /// Verifies an inode or a tree node.
    fn node_in(self, block: &[u8], place: Place) -> Result<Node<'_>, Damage> {
        let geometry = self.0.geometry;
        let node = match place.kind {
            BlockKind::TreeNode if !self.has_stamps() => Node(&block[HEADER_BYTES..]),
            kind => Node::within(block, kind),
        };
        let check = || {
            geometry.check_header(block, place)?;
            node.check(if self.has_stamps() { size_of::<Pointer>() } else { size_of::<U64>() })?;
            node.items().try_for_each(|(key, value)| {
                if node.level() == 0 {
                    return items::check(key, value, geometry);
                }
                let address = view::<U64>(value).get();
                let is_block = geometry.group_of_block(address / BLOCK_BYTES).is_some();
                require(is_block && address.is_multiple_of(BLOCK_BYTES), "a child is no data block")
            })
        };
        check().map(|()| node).map_err(|problem| place.damage(problem))
    }
}
