//! Putting all that is beneath a directory into its new tree, while the farm goes on using it.
//!
//! A directory is moved before it is listed, so whatever is made in it later inherits the new tree.
//! `names::borders` sees to what is renamed meanwhile. If the walker goes, the treasurer starts again.
//! What has no name comes last, so that nothing slips past by losing its name meanwhile.

use std::cell::RefCell;
use std::collections::BTreeSet;

use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt, stream};
use glockworks_cluster::{Incarnation, Mode};
use glockworks_format::Inode;
use glockworks_format::counts::Account;
use glockworks_format::quotas::{Table, Walk};
use glockworks_runtime::sleep;
use tokio::sync::Semaphore;

use super::{Quotas, REREAD_EVERY};
use crate::calls::names::borders::nearest_top;
use crate::hot::{Work, answer};
use crate::interface::{Error, InodeId, Result};
use crate::peers::allowances::{announce_table, treasurer};
use crate::peers::orphans::{Orphan, all_orphans};
use crate::setback::Attempt;
use crate::volume::attributes::is_directory;
use crate::volume::charges::move_to_tree;

const DIRECTORIES_AT_ONCE: usize = 16;
const INODES_AT_ONCE: usize = 64;
const NAMES_AT_ONCE: usize = 1024;

struct Walker<'a> {
    quotas: &'a Quotas,
    table: &'a Table,
    walk: Walk,
    new_tree: Option<Account>,
    seen_directories: RefCell<BTreeSet<InodeId>>,
    turns: Semaphore,
}

/// What has been deleted needs no tree, and what is damaged is left to fsck.
fn unless_gone<T>(outcome: Result<T>) -> Result<Option<T>> {
    match outcome {
        Err(Error::Stale | Error::NotFound | Error::Damaged(_)) => Ok(None),
        outcome => outcome.map(Some),
    }
}

impl Walker<'_> {
    async fn run(&self) -> Result<()> {
        let (unwalked, mut visits) = (&self.quotas.peers.unwalked, FuturesUnordered::new());
        unwalked.begin(self.walk.tree, InodeId(self.walk.top));
        loop {
            while visits.len() < DIRECTORIES_AT_ONCE
                && let Some(inode) = unwalked.take_one()
            {
                visits.push(self.visit(inode));
            }
            match visits.next().await {
                Some(Ok(())) => {}
                last => {
                    unwalked.end();
                    return last.unwrap_or(Ok(()));
                }
            }
        }
    }

    /// Moves the inode if it `is_inside`. Returns whether it is a directory.
    async fn take_in_if(&self, inode: InodeId, is_inside: impl Fn(&Inode) -> bool) -> Result<bool> {
        let (quotas, _turn) = (self.quotas, self.turns.acquire().await);
        quotas.hosts.prepare_for_new_payer(inode).await;
        let attempt = async || {
            let _held = quotas.locks.lock_exactly(inode, Mode::Exclusive).await?;
            quotas
                .node
                .transact(|change| {
                    let stored = change.inode(inode)?;
                    if is_inside(&stored) {
                        let tree = match is_directory(&stored) && stored.links != 0 {
                            true => self.new_tree,
                            false => self.table.tree_of_file(stored.quota_tree(), self.new_tree),
                        };
                        move_to_tree(change, inode, tree)?;
                    }
                    Ok(is_directory(&stored))
                })
                .await
        };
        Ok(unless_gone(quotas.persist(attempt).await)? == Some(true))
    }

    async fn take_in(&self, inode: InodeId) -> Result<bool> {
        self.take_in_if(inode, |_| true).await
    }

    async fn take_in_orphans(&self) -> Result<()> {
        let orphans = self.quotas.persist(async || all_orphans(&self.quotas.peers).await).await?;
        let take_in = |orphan| self.take_in_orphan(orphan);
        stream::iter(orphans).map(Ok).try_for_each_concurrent(INODES_AT_ONCE, take_in).await
    }

    async fn take_in_orphan(&self, Orphan { inode, last_directory }: Orphan) -> Result<()> {
        let (quotas, walked) = (self.quotas, Some(self.walk.tree));
        let was_inside = match last_directory {
            _ if self.walk.tree == Account::ROOT => true,
            None => false,
            Some(directory) => {
                let tree_at = |it| self.table.tree_or_walk_at(it);
                let find = async || nearest_top(&quotas.calls, directory, tree_at).await;
                unless_gone(quotas.persist(find).await)? == Some(walked)
            }
        };
        if was_inside || self.new_tree != walked {
            let is_inside = |it: &Inode| it.links == 0 && was_inside || it.quota_tree() == walked;
            self.take_in_if(inode, is_inside).await?;
        }
        Ok(())
    }

    async fn visit(&self, inode: InodeId) -> Result<()> {
        let quotas = self.quotas;
        if inode.0 != self.walk.top && self.table.tree_at(inode.0).is_some()
            || !self.take_in(inode).await?
            || !self.seen_directories.borrow_mut().insert(inode)
        {
            return Ok(());
        }
        let mut next = Some(0);
        while let Some(position) = next {
            let list = async || {
                let held = quotas.locks.lock(inode, Mode::Shared).await?;
                let work = Work::List { position, limit: NAMES_AT_ONCE };
                Ok(answer!(Listed, quotas.hosts.perform(&held, work).await?))
            };
            let mut listed = unless_gone(quotas.persist(list).await)?.unwrap_or_default();
            next = listed.last().map(|last| last.next_position);
            listed.retain(|it| !matches!(&it.name[..], b"." | b".."));
            for directory in listed.extract_if(.., |it| it.file_type == libc::S_IFDIR) {
                quotas.peers.unwalked.add(self.walk.tree, directory.inode);
            }
            let files = stream::iter(listed).map(|file| Ok(file.inode));
            let take_in = async |file| self.take_in(file).await.map(drop);
            files.try_for_each_concurrent(INODES_AT_ONCE, take_in).await?;
        }
        Ok(())
    }
}

impl Quotas {
    pub(super) async fn walk_when_due(&self) {
        let (limits, here) = (&self.node.space.limits, self.node.member.incarnation());
        let is_ours = |walk: &Walk| {
            let (view, walker) = (self.node.member.view(), Incarnation(walk.walker));
            walker == here || !view.is_live(walker) && treasurer(&view) == Some(here)
        };
        loop {
            let due = || limits.table()?.walk.filter(is_ours);
            limits.changed.until(|| due().is_some()).await;
            if let Some(walk) = due()
                && let Err(error) = self.walk(walk).await
            {
                tracing::warn!(%error, "could not count a tree for its quota yet");
                sleep(REREAD_EVERY).await;
            }
        }
    }

    async fn walk(&self, found: Walk) -> Result<()> {
        let ours = Walk { walker: self.node.member.incarnation().0, ..found };
        let advance = async |from: Walk, to: Option<Walk>| {
            let edit = |table: &mut Table| match std::mem::replace(&mut table.walk, to) {
                stored if stored == Some(from) || stored == to => Ok(()),
                _ => Err(Error::Unexpected),
            };
            self.persist(async || self.arrange_trees(edit).await).await?;
            announce_table(&self.peers).await;
            Ok(())
        };
        advance(found, Some(ours)).await?;
        let (table, top) = (&*self.node.space.limits.table().unwrap_or_default(), found.top);
        let tree_at = |it| table.tree_at(it);
        let new_tree = self.persist(async || nearest_top(&self.calls, InodeId(top), tree_at).await);
        if let Some(new_tree) = unless_gone(new_tree.await)? {
            let (seen_directories, turns) = (RefCell::default(), Semaphore::new(INODES_AT_ONCE));
            let walker =
                Walker { quotas: self, table, walk: ours, new_tree, seen_directories, turns };
            walker.run().await?;
            walker.take_in_orphans().await?;
        }
        advance(ours, None).await
    }

    /// Makes an `edit`, notes which tree is within which, and drops the quotas of deleted directories.
    pub(super) async fn arrange_trees(
        &self,
        edit: impl Fn(&mut Table) -> Result<()>,
    ) -> Attempt<()> {
        let (known, mut found) = (self.reread().await?, Vec::new());
        for tree in known.trees() {
            let (top, around) =
                (known.quotas[&tree].top, |it| known.tree_at(it).filter(|&it| it != tree));
            let find = async || nearest_top(&self.calls, InodeId(top), around).await;
            match self.node.call(find).await {
                Err(Error::Damaged(_)) => {}
                within => found.push((tree, unless_gone(within)?)),
            }
        }
        self.update(|table| {
            for &(tree, within) in &found {
                match (within, table.quotas.get_mut(&tree)) {
                    (Some(within), Some(quota)) => quota.within = within,
                    _ => drop(table.quotas.remove(&tree)),
                }
            }
            edit(table)
        })
        .await
    }
}
