//! Finding the link counts of loose inodes whose makers are gone, by searching their directories.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use futures::future::join_all;
use glockworks_cluster::Mode;
use glockworks_format::{Inode, LOOSE_INODES, unsure_links};

use super::{fasten, is_abandoned};
use crate::hosting::{Answer, Work, answer};
use crate::interface::{Error, InodeId};
use crate::names::{entries, links};
use crate::node::Node;
use crate::setback::{Attempt, Setback};
use crate::signal::Signal;
use crate::storage::{Step, Transaction, View};

/// Few enough that a search delays a busy host's other work by about a millisecond.
const NAMES_PER_SEARCH: usize = 2048;
const LISTED_AT_ONCE: usize = 4096;

/// Loose inodes that the reaper has found, and whose makers are gone.
#[derive(Default)]
pub(crate) struct Abandoned {
    by_parent: RefCell<BTreeMap<InodeId, BTreeSet<InodeId>>>,
    found: Signal,
}

/// The directory's half of a search: which of `inodes` are named in one stretch of it.
pub(crate) fn search(
    reading: &mut Transaction,
    parent: InodeId,
    inodes: &BTreeSet<InodeId>,
    position: u64,
) -> Step<Answer> {
    let listed = entries::list(reading, parent, position, NAMES_PER_SEARCH)?;
    let next = listed.get(NAMES_PER_SEARCH - 1).map(|last| last.next_position);
    let named = listed.iter().map(|entry| entry.inode).filter(|inode| inodes.contains(inode));
    Ok(Answer::Searched((named.collect(), next)))
}

impl Node {
    /// The directory to search, if the inode has been abandoned.
    pub(in crate::names) async fn parent_if_abandoned(
        self: &Rc<Self>,
        inode: InodeId,
    ) -> Attempt<Option<InodeId>> {
        let _held = self.lock_exactly(inode, Mode::Shared).await?;
        self.inspect(View::Current, |reading| {
            let stored = reading.inode(inode)?;
            Ok(is_abandoned(reading, &stored).then_some(InodeId(stored.parent.get())))
        })
        .await
    }

    /// Takes off a slot's list all that are no longer loose, and starts to settle the abandoned.
    /// That goes on by itself, since it may take longer than the slot can be kept. True if none is left.
    pub(crate) async fn reap_loose_inodes(self: &Rc<Self>, slot: InodeId) -> Attempt<bool> {
        let (tree, spares) = (self.geometry.tree(slot.0), &self.space.spares);
        let list = |at: &mut Transaction| LOOSE_INODES.list(at, tree, 0, LISTED_AT_ONCE);
        let listed = self.inspect(View::Current, list).await?;
        let mut is_done = listed.len() < LISTED_AT_ONCE;
        let others = listed.into_iter().map(InodeId).filter(|&inode| !spares.has(inode));
        let look = async |inode| {
            let parent = match self.parent_if_abandoned(inode).await {
                // A damaged inode is fsck's to deal with.
                Err(Setback::Failed(Error::Stale | Error::Damaged(_))) => None,
                parent => parent?,
            };
            if parent.is_none() {
                self.transact(|change| {
                    change.may_use_reserve = true;
                    LOOSE_INODES.remove(change, tree, inode.0)
                })
                .await?;
            }
            Attempt::Ok(parent.map(|parent| (parent, inode)))
        };
        for found in join_all(others.map(look)).await {
            is_done &= matches!(found, Ok(None));
            if let Ok(Some((parent, inode))) = found {
                let Abandoned { by_parent, found } = &self.abandoned;
                by_parent.borrow_mut().entry(parent).or_default().insert(inode);
                found.raise();
            }
        }
        Ok(is_done)
    }

    pub(crate) async fn settle_what_the_reaper_finds(self: Rc<Self>) {
        let Abandoned { by_parent, found } = &self.abandoned;
        loop {
            found.until(|| !by_parent.borrow().is_empty()).await;
            for (parent, inodes) in by_parent.take() {
                let settle = async || self.settle_abandoned(parent, &inodes).await;
                let _the_reaper_will_find_them_again = self.call_patiently(settle).await;
            }
        }
    }

    /// The search needs none of the inodes' locks. Whoever made them can change their names no
    /// more, and anybody else would settle them first.
    pub(in crate::names) async fn settle_abandoned(
        self: &Rc<Self>,
        parent: InodeId,
        inodes: &BTreeSet<InodeId>,
    ) -> Attempt<()> {
        let named = self.named_in(parent, inodes).await?;
        let settle = async |&inode: &InodeId| {
            let _held = self.lock_exactly(inode, Mode::Exclusive).await?;
            self.transact(|change| {
                if !change.inode(inode)?.has_flag(Inode::LOOSE) {
                    return Ok(());
                }
                change.may_use_reserve = true;
                unsure_links::remove(change, change.tree(inode), 0)?;
                let stored = change.inode_mut(inode)?;
                stored.set_flag(Inode::UNSURE, false);
                stored.links.set(named.contains(&inode).into());
                fasten(stored);
                links::orphan_if_nameless(change, inode)
            })
            .await
        };
        let outcomes = join_all(inodes.iter().map(settle)).await.into_iter();
        outcomes.filter(|outcome| !matches!(outcome, Err(Setback::Failed(Error::Stale)))).collect()
    }

    async fn named_in(
        self: &Rc<Self>,
        parent: InodeId,
        inodes: &BTreeSet<InodeId>,
    ) -> Attempt<BTreeSet<InodeId>> {
        let (mut unfound, mut next) = (inodes.clone(), Some(0));
        while let Some(position) = next.filter(|_| !unfound.is_empty()) {
            let held = self.lock(parent, Mode::Shared).await?;
            let work = Work::Search { inodes: unfound.clone(), position };
            let named;
            (named, next) = match self.perform(&held, work).await {
                // The directory has been removed since, so it had no names.
                Err(Setback::Failed(Error::Stale)) => break,
                searched => answer!(Searched, searched?),
            };
            named.iter().for_each(|inode| _ = unfound.remove(inode));
        }
        Ok(inodes - &unfound)
    }
}
