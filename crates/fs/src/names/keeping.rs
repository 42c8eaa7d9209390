//! Keeping some names as they are for a moment, so that a call that lost a race cannot lose again.
//!
//! The locks that cover the names are taken in the usual order, and are then *kept* rather than
//! held: no other node gets them, but this node's calls use them as ever. Whoever wants one waits,
//! and may hold something that this node's call turns out to need. So the keeping is always timed.

use std::rc::Rc;
use std::time::Duration;

use futures::channel::oneshot;
use glockworks_cluster::{Deferral, Holder};
use glockworks_runtime::timeout;

use super::Child;
use super::rename::Ancestry;
use crate::interface::{InodeId, Kept};
use crate::locking::LockSet;
use crate::node::Node;
use crate::setback::{Attempt, Setback};

/// Well short of the time after which the masters blame a node for keeping a lock.
const LONGEST_KEEPING: Duration = Duration::from_secs(1);
/// Bounds what one call in a very deep tree can take from other nodes.
const MOST_ANCESTORS: usize = 64;

impl Node {
    pub(crate) async fn keep_names(self: &Rc<Self>, names: &[(InodeId, &[u8])]) -> Attempt<Kept> {
        let mut ancestry: Option<Ancestry> = None;
        loop {
            // Moving a directory also reads those that lie above the two parents.
            let above = ancestry.iter().flat_map(|it| it.from.iter().chain(&it.to));
            let above = above.take(MOST_ANCESTORS).map(|&directory| (directory, Deferral::Accept));
            // A hot directory's lock would not keep a name missing.
            let parents = names.iter().map(|&(parent, _)| (parent, Deferral::Refuse));
            let mut locks = LockSet::default();
            self.lock_more(&mut locks, parents.chain(above)).await?;
            let children = self.find_all(&locks, names).await?;
            if let [(from, _), (to, _)] = *names
                && from != to
                && ancestry.is_none()
                && children.iter().flatten().any(|child| child.is_directory())
            {
                drop(locks);
                ancestry = Some(self.ancestry(from, to).await?);
                continue;
            }
            let inodes = children.iter().flatten().map(|child| (child.inode, Deferral::Refuse));
            self.lock_more(&mut locks, inodes).await?;
            if self.find_all(&locks, names).await? != children {
                return Err(Setback::Changed);
            }
            return Ok(self.keep(locks.holders().chain(ancestry.as_ref().map(|it| &it.holder))));
        }
    }

    pub(crate) async fn keep_tree(self: &Rc<Self>) -> Attempt<Kept> {
        Ok(self.keep([&self.lock_tree().await?]))
    }

    async fn find_all(
        self: &Rc<Self>,
        locks: &LockSet,
        names: &[(InodeId, &[u8])],
    ) -> Attempt<Vec<Option<Child>>> {
        let mut children = Vec::new();
        for &(parent, name) in names {
            children.push(self.find(locks.get(parent), name).await?);
        }
        Ok(children)
    }

    fn keep<'a>(&self, holders: impl IntoIterator<Item = &'a Holder>) -> Kept {
        let keepers: Vec<_> = holders.into_iter().map(Holder::keep).collect();
        let (end, ended) = oneshot::channel();
        self.tasks.spawn(async move {
            let _dropped_or_too_long = timeout(LONGEST_KEEPING, ended).await;
            drop(keepers);
        });
        Kept(Some(end))
    }
}
