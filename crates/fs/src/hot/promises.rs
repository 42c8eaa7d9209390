//! Promising a page its room under the quotas and in the store, before it is handed out to be changed.
//!
//! The rule: **a quota refuses a fault, and never a write-back.** The node whose kernel has the page
//! counts it against its own allowance, until the page is written or has gone. The volume's own room
//! is a [loan](super::loans).
//!
//! A fault may only be reading. So before anybody is refused, the promises in the way are *called in*:
//! their pages are recalled, and only those that were stored to still count.

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use glockworks_cluster::Kind;
use glockworks_format::counts::Account;
use glockworks_format::extents;
use glockworks_runtime::sleep;
use rangemap::RangeSet;

use super::loans::may_lack_blocks;
use super::{Answer, Hosts, Site, Work, answer};
use crate::coherence::InodeState;
use crate::interface::{InodeId, PAGE_BYTES};
use crate::node::lock_of;
use crate::peers::allowances::draw;
use crate::setback::Attempt;
use crate::volume::backing::Taker;
use crate::volume::charges::{Budget, spent};
use crate::volume::contents::INLINE_BYTES_MAX;
use crate::volume::file::{pages_of, regular_file};
use crate::volume::promises::{Needs, Payers, budgets_of};
use crate::volume::shortage::Search;
use crate::volume::{Step, Transaction, View};

/// Promises up to this much need no review. They fit in the room of a full-sized journal.
const UNREVIEWED_BYTES: u64 = 16 << 20;
const REVIEW_INTERVAL: Duration = Duration::from_millis(500);

impl Hosts {
    /// For the `data` of the pages from `first` on, whose exclusive locks the caller holds. The result
    /// is to be added again just before they are handed out, in case it has been called in meanwhile.
    pub(crate) async fn promise_room(
        self: &Rc<Self>,
        state: &InodeState,
        first: u64,
        data: &[u8],
    ) -> Attempt<Option<Needs>> {
        let (space, pages) = (&self.node.space, pages_of(first * PAGE_BYTES, data.len()));
        if !self.node.promises_room() || pages.is_empty() {
            return Ok(None);
        }
        let zeros = may_lack_blocks(first, data);
        if zeros.is_empty() && !space.backing.charges_overwrites() {
            return Ok(None);
        }
        self.node.headroom().await?;
        let needs_of = |unwritten: Vec<Range<u64>>, payers: Option<Payers>| Needs {
            of_quotas: payers.map(|_| unwritten.clone()).unwrap_or_default(),
            of_the_store: match space.backing.charges_overwrites() {
                true => vec![pages.clone()],
                false => unwritten,
            },
            payers,
        };
        // While there is room, zeros are taken for holes, which spares a call to the host.
        if let Some(seen) = state.deferred().and_then(|it| it.last_seen.get()) {
            let payers = seen.quota_tree.map(|tree| [tree, Account::of_user(seen.user)]);
            let needs = needs_of(zeros, payers);
            let add = |at: &mut Transaction| self.add_within_allowances(at, state.id, &needs);
            if self.is_within_share(state.id, &needs)
                && self.node.inspect(View::Current, add).await?.is_none()
            {
                return Ok(Some(needs));
            }
        }
        let weighed = self.perform(state, Work::Weigh(pages.clone())).await?;
        let (unwritten, payers) = answer!(Unwritten, weighed);
        let needs = needs_of(unwritten, payers);
        // The kernel follows a window that has failed with the one page that it needs.
        let search =
            if pages.end - pages.start == 1 { Search::Always } else { Search::UnlessJustFailed };
        if !self.is_within_share(state.id, &needs) {
            let _waiting = self.node.member.begin_long_job();
            self.call_in_promises(None).await;
            let wanted = self.wanted_of_the_store(state.id, &needs);
            self.node.find_backing(Taker::Call, wanted, search).await?;
        }
        let add = |at: &mut Transaction| self.add_within_allowances(at, state.id, &needs);
        while let Some((budget, growth)) = self.node.inspect(View::Current, add).await? {
            let _waiting = self.node.member.begin_long_job();
            draw(&self.peers, budget, growth, search).await?;
        }
        Ok(Some(needs))
    }

    /// With all that this node has promised already. It is zero if `needs` adds nothing.
    fn wanted_of_the_store(&self, inode: InodeId, needs: &Needs) -> u64 {
        let space = &self.node.space;
        match space.promises.growth(inode, needs).0 {
            0 => 0,
            pages => ((space.promises.pages_of_the_store() + pages) * PAGE_BYTES)
                .max(space.backing.grain_bytes().unwrap_or(0)),
        }
    }

    fn is_within_share(&self, inode: InodeId, needs: &Needs) -> bool {
        let (node, wanted) = (&self.node, self.wanted_of_the_store(inode, needs));
        let free = node.space.backing.free_bytes(Taker::Call);
        free.zip(node.promisable_bytes()).is_none_or(|(free, share)| {
            wanted <= share.min(free.saturating_sub(node.storage.unwritten_bytes()))
        })
    }

    /// Call just before the pages are handed out.
    pub(crate) fn confirm_promise(self: &Rc<Self>, inode: InodeId, needs: &Needs) {
        let promises = &self.node.space.promises;
        promises.add(inode, needs);
        if self.promised_bytes() > UNREVIEWED_BYTES && !promises.is_under_review.replace(true) {
            self.node.tasks.spawn(Rc::clone(self).review_promises());
        }
    }

    fn promised_bytes(&self) -> u64 {
        self.node.space.promises.pages_of_the_store() * PAGE_BYTES
    }

    /// Others may fill the store while this node's mappers are idle.
    async fn review_promises(self: Rc<Self>) {
        while self.promised_bytes() > UNREVIEWED_BYTES {
            sleep(REVIEW_INTERVAL).await;
            let _until_next_time = self.node.renew_backing(0).await;
            if self.node.promisable_bytes().is_some_and(|share| self.promised_bytes() > share) {
                self.call_in_promises(None).await;
            }
        }
        self.node.space.promises.is_under_review.set(false);
    }

    /// Makes the promise, or returns an allowance that is too small for it, and by what it would grow.
    fn add_within_allowances(
        &self,
        at: &mut Transaction,
        inode: InodeId,
        needs: &Needs,
    ) -> Step<Option<(Budget, i64)>> {
        let space = &self.node.space;
        let growth = space.promises.growth(inode, needs).1 as i64;
        if growth > 0 {
            let table = space.limits.table_in_use();
            for budget in budgets_of(&table, needs.payers) {
                let wanted = spent(at, &table, budget)?.saturating_add(growth);
                if Some(wanted) > space.limits.allowance(budget).ceiling.get() {
                    return Ok(Some((budget, growth)));
                }
            }
        }
        space.promises.add(inode, needs);
        Ok(None)
    }

    /// Call when `pages` have been written back, to a host if the file `is_hot`. They keep their blocks.
    pub(super) fn note_room_used(&self, inode: InodeId, pages: &Range<u64>, is_hot: bool) {
        let space = &self.node.space;
        self.loans.take(inode, pages);
        let ended = space.promises.end(inode, pages);
        space.backing.note_used(ended.of_the_store * PAGE_BYTES);
        if let Some(table) = space.limits.table().filter(|_| is_hot) {
            for budget in budgets_of(&table, ended.payers) {
                space.limits.allowance(budget).passed_on.update(|it| it + ended.of_quotas as i64);
            }
        }
    }

    /// Call with no lock held, before a file gets another tree or owner. Those have promised nothing,
    /// and must not be charged for loans.
    pub(crate) async fn prepare_for_new_payer(&self, inode: InodeId) {
        if self.node.space.promises.has_any_of(inode) || self.loans.has_any_of(inode) {
            self.node.member.release(lock_of(Kind::Inode, inode)).await;
        }
    }

    /// Those under a budget, or without one those of the store. It takes no lock, and goes on if its
    /// caller gives up.
    pub(crate) async fn call_in_promises(self: &Rc<Self>, budget: Option<Budget>) {
        let (this, (done, has_ended)) = (Rc::clone(self), tokio::sync::oneshot::channel());
        self.node.tasks.spawn(async move {
            let space = &this.node.space;
            let call_in = async |(inode, pages): (InodeId, RangeSet<u64>)| {
                if let Some(state) = this.locks.inodes.get(inode) {
                    let recall =
                        |run: &Range<u64>| this.locks.recall_pages(&state, run.clone(), false);
                    join_all(pages.iter().map(recall)).await;
                    if let Some(deferred) = state.deferred() {
                        deferred.outbox.drain().await;
                    }
                }
                space.promises.end_call_in(inode, &pages);
            };
            let table = space.limits.table().unwrap_or_default();
            join_all(space.promises.begin_call_in(&table, budget).into_iter().map(call_in)).await;
            _ = done.send(());
        });
        let _or_the_node_has = has_ended.await;
    }
}

impl Site<'_> {
    pub(super) async fn weigh(&self, pages: &Range<u64>) -> Attempt<Answer> {
        let weigh = |at: &mut Transaction| {
            let file = regular_file(at, self.inode())?;
            let pages = pages.start..pages.end.min(file.size.get().div_ceil(PAGE_BYTES));
            if pages.is_empty() || file.size.get() <= INLINE_BYTES_MAX {
                return Ok((Vec::new(), None));
            }
            let mapped = extents::map(at, at.tree(self.inode()), pages.clone())?;
            let written = mapped.iter().filter(|it| !it.unwritten);
            let written = RangeSet::from_iter(written.map(|it| it.logical..it.logical_end()));
            // Such a file is charged for each block as it is lent.
            let tree = file.quota_tree().filter(|_| !file.keeps_room());
            let payers = tree.map(|tree| [tree, Account::of_user(file.user.get())]);
            Ok((Vec::from_iter(written.gaps(&pages)), payers))
        };
        self.inspect(View::Current, weigh).await.map(Answer::Unwritten)
    }
}
