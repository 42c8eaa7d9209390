//! Keeping each inode in the tree that it is counted in: no rename or link crosses a quota's border.
//!
//! A directory says which tree it is in, except during a walk, when only its ancestors can. A name that
//! moves then could slip past the walker, so that is told first. One that was judged before the walk
//! was announced cannot: its call keeps both directories' locks, for which the walker must wait.

use std::rc::Rc;

use glockworks_cluster::{Incarnation, Mode};
use glockworks_format::counts::Account;
use glockworks_format::quotas::{Table, Walk};

use crate::calls::Calls;
use crate::coherence::{InodeState, LockSet};
use crate::interface::{Attributes, Error, InodeId};
use crate::peers::messages::Message;
use crate::setback::{Attempt, Setback};
use crate::volume::attributes::require_sure;
use crate::volume::charges::move_to_tree;

/// A damaged directory may be its own ancestor.
const DEPTH_MAX: usize = 1 << 16;

/// Call with no lock held.
pub(crate) async fn glance(calls: &Rc<Calls>, inode: InodeId) -> Attempt<Attributes> {
    calls.seen_under_lock(&*calls.locks.lock(inode, Mode::Shared).await?).await
}

/// The first tree that `tree_at` gives for a directory and its ancestors. Call with no inode's lock held.
pub(crate) async fn nearest_top(
    calls: &Rc<Calls>,
    mut directory: InodeId,
    tree_at: impl Fn(u64) -> Option<Account>,
) -> Attempt<Option<Account>> {
    for depth in 0..DEPTH_MAX {
        if let Some(tree) = tree_at(directory.0) {
            return Ok(Some(tree));
        }
        directory = match glance(calls, directory).await {
            Ok(seen) if seen.parent == Some(directory) => return Ok(None),
            Ok(seen) if seen.links == 0 && depth == 0 => return Err(Error::NotFound.into()),
            Ok(seen) => seen.parent.ok_or(Error::NotDirectory)?,
            Err(Setback::Failed(Error::Stale)) if depth > 0 => return Err(Setback::Changed),
            Err(setback) => return Err(setback),
        };
    }
    Err(calls.node.geometry.inode_place(directory.0).damage("is its own ancestor").into())
}

/// Why a directory may not cross a border. Told only that, `mv` would copy it and remove the original,
/// and with that any quota in it. Call with no inode's lock held.
pub(super) async fn refusal_to_cross(calls: &Rc<Calls>, directory: InodeId) -> Attempt<Error> {
    let table = calls.node.space.limits.table().unwrap_or_default();
    for tree in table.trees() {
        let is_moved = |it| (it == directory.0).then_some(tree);
        match nearest_top(calls, InodeId(table.quotas[&tree].top), is_moved).await {
            Ok(Some(_)) => return Ok(Error::NotPermitted),
            // The table keeps a removed top until its next change.
            Ok(None) | Err(Setback::Failed(Error::NotFound | Error::Stale)) => {}
            Err(setback) => return Err(setback),
        }
    }
    Ok(Error::CrossesTrees)
}

/// What a call finds out before it takes its locks.
pub(super) struct Borders {
    table: Option<Rc<Table>>,
    directories: [InodeId; 2],
    /// Only during a walk.
    trees: Option<[Option<Account>; 2]>,
    /// The tree around the one that is being walked, if the first directory is in that.
    around_walk: Option<Account>,
}

impl Borders {
    pub(super) async fn around(calls: &Rc<Calls>, directories: [InodeId; 2]) -> Attempt<Self> {
        let (table, mut trees) = (calls.node.space.limits.table(), None);
        let mut around_walk = None;
        if let Some(table) = &table
            && let Some(walk) = table.walk
        {
            let tree_at = |it| table.tree_or_walk_at(it);
            let find = |index: usize| Box::pin(nearest_top(calls, directories[index], tree_at));
            let [first, _] = *trees.insert([find(0).await?, find(1).await?]);
            if first == Some(walk.tree) {
                // The table says so only once the walker has begun.
                let around = |it| table.tree_at(it).filter(|&it| it != walk.tree);
                around_walk = Box::pin(nearest_top(calls, directories[0], around)).await?;
            }
        }
        Ok(Self { table, directories, trees, around_walk })
    }

    pub(super) fn is_during_a_walk(&self) -> bool {
        self.trees.is_some()
    }

    /// False on a volume that has never had a quota. Call under the locks.
    pub(super) fn may_matter(calls: &Calls) -> bool {
        calls.node.space.limits.table().is_some()
    }

    /// A repair can leave inodes that name a tree which has no quota. They count towards the root's.
    fn known(&self, tree: Option<Account>) -> Option<Account> {
        let quotas = &self.table.as_ref()?.quotas;
        tree.into_iter().chain([Account::ROOT]).find(|it| quotas.contains_key(it))
    }

    /// The tree that both directories are in.
    async fn common_tree(&self, calls: &Rc<Calls>, locks: &LockSet) -> Attempt<Option<Account>> {
        let version = |table: &Option<Rc<Table>>| table.as_ref().map(|it| it.version);
        if version(&self.table) != version(&calls.node.space.limits.table()) {
            return Err(Setback::Changed);
        }
        let stored = async |index: usize| {
            let seen = calls.seen_under_lock(locks.get(self.directories[index])).await;
            seen.map(|it| self.known(it.quota_tree))
        };
        let [one, other] = match self.trees {
            Some(trees) => trees,
            None => [stored(0).await?, stored(1).await?],
        };
        if one == other { Ok(one) } else { Err(Error::CrossesTrees.into()) }
    }

    fn walk_of(&self, tree: Option<Account>) -> Option<Walk> {
        self.table.as_ref()?.walk.filter(|it| Some(it.tree) == tree)
    }

    async fn tell_walker(&self, calls: &Rc<Calls>, tree: Option<Account>, inode: InodeId) {
        let Some(walk) = self.walk_of(tree) else { return };
        match Incarnation(walk.walker) {
            here if here == calls.node.member.incarnation() => {
                calls.peers.unwalked.add(walk.tree, inode)
            }
            walker => {
                let message = Message::<()>::Unwalked(walk.tree, inode).encode();
                let _waiting = calls.node.member.begin_long_job();
                // The next walker starts afresh.
                let _heard_or_gone = calls.peers.tell_until_heard(walker, message, None).await;
            }
        }
    }

    pub(super) async fn admit_rename(
        &self,
        calls: &Rc<Calls>,
        locks: &LockSet,
        inodes: impl Iterator<Item = InodeId>,
    ) -> Attempt<()> {
        let tree = self.common_tree(calls, locks).await?;
        for inode in inodes {
            self.tell_walker(calls, tree, inode).await;
        }
        Ok(())
    }

    /// A file that has no name yet can be given one anywhere, and is then counted there.
    /// A link does the walker's work for its file, since the walker may just have ended.
    pub(super) async fn admit_link(
        &self,
        calls: &Rc<Calls>,
        locks: &LockSet,
        file: &InodeState,
    ) -> Attempt<()> {
        let tree = self.common_tree(calls, locks).await?;
        let is_walked = self.walk_of(tree).is_some();
        let is_leaving = is_walked && self.known(tree) != tree;
        let new_tree = if is_leaving { self.around_walk } else { tree };
        // Until the walker comes, a file in its tree looks like one from just outside.
        let may_be_inside = |tag: Option<Account>| {
            self.known(tag) == tree
                || is_walked && (tag == tree || self.known(tag) == self.around_walk)
        };
        calls
            .node
            .transact(|change| match require_sure(change, file.id)? {
                stored if stored.links == 0 => {
                    change.answer_to_quotas(file.id);
                    move_to_tree(change, file.id, new_tree)
                }
                stored if !may_be_inside(stored.quota_tree()) => Err(Error::CrossesTrees.into()),
                _ if is_walked => move_to_tree(change, file.id, new_tree),
                _ => Ok(()),
            })
            .await
    }
}
