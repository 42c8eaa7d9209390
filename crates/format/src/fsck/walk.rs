//! Visits the items of a tree in order, and checks that its nodes fit together.

use futures::{StreamExt, TryStreamExt, stream};
use glockworks_disk::DiskError;

use super::{Checker, ProblemClass};
use crate::tree::Node;
use crate::{BLOCK_BYTES, BlockKind, Inode, Key, Run, Tree};

const CHILDREN_IN_FLIGHT: usize = 16;

pub(super) struct Walked {
    /// Not counting the root.
    pub(super) nodes: u64,
    /// Whether every item has been seen.
    pub(super) whole: bool,
}

/// The keys that a node's parents allow it.
#[derive(Clone, Copy)]
struct Bounds {
    lower: Key,
    upper: Option<Key>,
}

impl Bounds {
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

struct Walk<'a, 'disk> {
    checker: &'a Checker<'disk>,
    tree: Tree,
    visit: &'a mut dyn FnMut(Key, &[u8]),
    walked: Walked,
}

impl Checker<'_> {
    /// Takes a verified inode, and claims its tree's blocks.
    pub(super) async fn walk(
        &self,
        sector: &[u8],
        visit: &mut dyn FnMut(Key, &[u8]),
    ) -> Result<Walked, DiskError> {
        let tree = self.geometry.tree(Inode::view(sector).id());
        let mut walk =
            Walk { checker: self, tree, visit, walked: Walked { nodes: 0, whole: true } };
        let root = Node::within(sector, BlockKind::Inode);
        walk.node(root, Bounds { lower: Key::MIN, upper: None }).await?;
        Ok(walk.walked)
    }
}

impl Walk<'_, '_> {
    async fn node(&mut self, node: Node<'_>, bounds: Bounds) -> Result<(), DiskError> {
        if node.level() == 0 {
            node.items().for_each(|(key, value)| (self.visit)(key, value));
            Ok(())
        } else {
            Box::pin(self.children(node, bounds)).await
        }
    }

    async fn children(&mut self, node: Node<'_>, bounds: Bounds) -> Result<(), DiskError> {
        let (checker, tree) = (self.checker, self.tree);
        let mut children = stream::iter(0..node.count())
            .map(async |index| {
                let place = tree.node_place(node.child(index));
                checker.read_block(place).await.map(|block| (index, place, block))
            })
            .buffered(CHILDREN_IN_FLIGHT);
        while let Some((index, place, block)) = children.try_next().await? {
            checker.claim(place.owner, Run { start: place.address / BLOCK_BYTES, length: 1 });
            self.walked.nodes += 1;
            let bounds = bounds.of_child(node, index);
            match block.as_deref().map(|block| Node::within(block, place.kind)) {
                Some(child) if child.level() + 1 == node.level() && bounds.admit(child) => {
                    self.node(child, bounds).await?;
                }
                Some(_) => {
                    let damage = place.damage("its level or its keys do not fit its parent's");
                    checker.problem(ProblemClass::Tree, damage);
                    self.walked.whole = false;
                }
                None => self.walked.whole = false,
            }
        }
        Ok(())
    }
}
