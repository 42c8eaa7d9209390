//! Taking exclusive locks ahead of a program that changes everything which it has listed.
//!
//! `rm -r`, `chmod -R` and `cp -al` would otherwise take each lock from its last user in turn, and wait
//! for that node's commit each time. A wrong guess empties other nodes' caches of a file, so this trusts
//! only changes that keep to the listing's order, and goes no further ahead than they have come.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use glockworks_cluster::Mode;
use glockworks_runtime::{Instant, now};

use super::Calls;
use crate::interface::{InodeId, Listed};
use crate::volume::View;

/// One for each level of a tree that is being walked.
const LISTINGS_KEPT: usize = 16;
/// As many as `fts` reads before it starts on them.
const LISTED_MAX: usize = 100_000;
const SHORTEST_RUN: usize = 4;
const FURTHEST_AHEAD: usize = 256;
const LONGEST_GAP: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Sweeps(RefCell<VecDeque<Listing>>);

struct Listing {
    directory: InodeId,
    unchanged: VecDeque<InodeId>,
    /// `fts` goes through a large directory in the order of its inodes, and so starts with this.
    least: Option<InodeId>,
    last_changed: Option<InodeId>,
    /// How many of the unchanged have been asked for.
    asked: usize,
    /// How many changes have kept to the order in this whole tree, and when the last did.
    run: Rc<Cell<(usize, Instant)>>,
}

impl Listing {
    fn run(&self) -> usize {
        let (run, latest) = self.run.get();
        if latest.elapsed() < LONGEST_GAP { run } else { 0 }
    }

    fn next_batch(&mut self, most: usize) -> Vec<InodeId> {
        let ahead = self.run().min(most);
        if ahead < SHORTEST_RUN || self.asked > ahead / 2 {
            return Vec::new();
        }
        let batch = Vec::from_iter(self.unchanged.iter().take(ahead).skip(self.asked).copied());
        self.asked += batch.len();
        batch
    }
}

/// Each note returns the inodes that are now worth locking, which are at `most` so many.
impl Sweeps {
    fn note_listing(
        &self,
        directory: InodeId,
        position: u64,
        listed: &[Listed],
        most: usize,
    ) -> Option<Vec<InodeId>> {
        let mut listings = self.0.borrow_mut();
        if position == 0 {
            let is_above = |it: &&Listing| {
                it.last_changed == Some(directory) || it.unchanged.front() == Some(&directory)
            };
            let run =
                listings.iter().find(is_above).map(|it| Rc::clone(&it.run)).unwrap_or_default();
            listings.retain(|it| it.directory != directory && !it.unchanged.is_empty());
            listings.truncate(LISTINGS_KEPT - 1);
            let (unchanged, least, last_changed, asked) = Default::default();
            listings.push_front(Listing { directory, unchanged, least, last_changed, asked, run });
        }
        let listing = listings.iter_mut().find(|it| it.directory == directory)?;
        // `chmod` passes over symbolic links.
        let counts =
            |it: &&Listed| it.file_type != libc::S_IFLNK && !matches!(&*it.name, b"." | b"..");
        for entry in listed.iter().filter(counts).take(LISTED_MAX - listing.unchanged.len()) {
            listing.unchanged.push_back(entry.inode);
            listing.least = Some(listing.least.unwrap_or(entry.inode).min(entry.inode));
        }
        Some(listing.next_batch(most))
    }

    fn note_change(&self, inode: InodeId, most: usize) -> Option<Vec<InodeId>> {
        let mut listings = self.0.borrow_mut();
        let is_next = |it: &Listing| it.unchanged.front() == Some(&inode);
        let is_first_by_id = |it: &Listing| it.last_changed.is_none() && it.least == Some(inode);
        let listing = listings.iter_mut().find(|it| is_next(it) || is_first_by_id(it))?;
        if !is_next(listing) {
            listing.unchanged.make_contiguous().sort_unstable();
            listing.asked = 0;
        }
        listing.last_changed = listing.unchanged.pop_front();
        listing.asked = listing.asked.saturating_sub(1);
        listing.run.set((listing.run() + 1, now()));
        Some(listing.next_batch(most))
    }
}

impl Calls {
    pub(super) fn note_listing(
        self: &Rc<Self>,
        directory: InodeId,
        position: u64,
        listed: &[Listed],
    ) {
        self.lock_ahead(self.sweeps.note_listing(
            directory,
            position,
            listed,
            self.furthest_ahead(),
        ));
    }

    /// Call when an inode has gained or lost a name, or has had its attributes set.
    pub(super) fn note_swept(self: &Rc<Self>, inode: InodeId) {
        self.lock_ahead(self.sweeps.note_change(inode, self.furthest_ahead()));
    }

    pub(super) fn is_sweeping(&self) -> bool {
        self.sweeps.0.borrow().iter().any(|it| it.run() >= SHORTEST_RUN)
    }

    /// A guess must not push what is really in use out of the cache.
    fn furthest_ahead(&self) -> usize {
        FURTHEST_AHEAD.min(self.node.settings.cached_locks() / 16)
    }

    fn lock_ahead(self: &Rc<Self>, inodes: Option<Vec<InodeId>>) {
        let is_here =
            |inode| self.locks.inodes.get(inode).is_some_and(|it| it.mode() == Mode::Exclusive);
        for inode in inodes.into_iter().flatten().filter(|&inode| !is_here(inode)) {
            let this = Rc::clone(self);
            self.node.tasks.spawn(async move {
                if let Ok(held) = this.locks.lock(inode, Mode::Exclusive).await
                    && !held.is_deferred()
                {
                    let _only_a_guess =
                        this.node.inspect(View::Current, |at| at.inode(inode)).await;
                }
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Lists the inodes from 100 down to 1, and returns those that `changes` have had locked.
    fn locked_after(changes: impl IntoIterator<Item = u64>) -> Vec<u64> {
        let entry = |id| Listed {
            name: "a".into(),
            inode: InodeId(id),
            file_type: libc::S_IFREG,
            next_position: 0,
        };
        glockworks_runtime::block_on(async {
            let sweeps = Sweeps::default();
            sweeps.note_listing(InodeId(0), 0, &Vec::from_iter((1..=100).rev().map(entry)), 64);
            let batches = changes.into_iter().filter_map(|id| sweeps.note_change(InodeId(id), 64));
            batches.flatten().map(|inode| inode.0).collect()
        })
    }

    #[test]
    fn only_changes_in_the_order_of_the_listing_or_of_its_inodes_take_locks_ahead() {
        assert_eq!(locked_after([100, 99, 98, 97]), [96, 95, 94, 93]);
        assert_eq!(locked_after(1..=4), [5, 6, 7, 8]);
        assert!(locked_after((1..=100).rev().step_by(2)).is_empty());
    }
}
