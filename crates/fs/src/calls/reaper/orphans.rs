//! Taking apart the orphans that have no name and are open nowhere, each in a task of its own.

use std::rc::Rc;

use glockworks_cluster::{Holder, Kind, LockError, Mode, Request, Wait};
use glockworks_format::extents::LOGICAL_END;
use glockworks_format::{Inode, ORPHANS, PENDING_INODES, Tree};
use glockworks_runtime::{Tasks, timeout};

use super::{BATCH, ORPHAN_PATIENCE, Reaper};
use crate::interface::{Error, InodeId, Result};
use crate::node::lock_of;
use crate::setback::{Attempt, Setback};
use crate::signal::Turnstile;
use crate::volume::attributes::require_sure;
use crate::volume::reaping::Reaping;
use crate::volume::shape::cut_out;
use crate::volume::{Step, Transaction, View};

const UNDER_WAY_MAX: usize = 4 * BATCH;
const ITEMS_PER_TRANSACTION: usize = 16;

/// The work on one slot's orphans, which may outlast a round.
#[derive(Default)]
pub(super) struct OrphanTasks {
    pub(super) tasks: Tasks,
    pub(super) running: Turnstile,
}

/// Stands for the work on one orphan, until that ends or is dropped.
struct UnderWay(Rc<Reaper>, InodeId);

impl Drop for UnderWay {
    fn drop(&mut self) {
        let reaper = &self.0.node.space.reaper;
        reaper.under_way.borrow_mut().remove(&self.1);
        reaper.orphan_ended.raise();
    }
}

impl Reaper {
    /// False if some must be tried again.
    pub(super) async fn reap_orphans(
        self: &Rc<Self>,
        slot: InodeId,
        OrphanTasks { tasks, running }: &OrphanTasks,
    ) -> Attempt<bool> {
        let Reaping { under_way, orphan_ended, .. } = &self.node.space.reaper;
        let (tree, mut from) = (self.node.geometry.tree(slot.0), 0);
        loop {
            let listed =
                self.node.inspect(View::Current, |at| ORPHANS.list(at, tree, from, BATCH)).await?;
            if slot == self.node.space.slot_inode {
                let last = listed.get(BATCH - 1).copied().unwrap_or(u64::MAX);
                self.node
                    .space
                    .reaper
                    .forget_former_orphans(InodeId(from)..=InodeId(last), &listed);
            }
            // Each task has a share in it.
            let batch = Rc::new(());
            for inode in listed.iter().copied().map(InodeId) {
                if under_way.borrow().len() >= UNDER_WAY_MAX {
                    return Ok(false);
                }
                if !self.damaged_orphans.borrow().contains(&inode)
                    && under_way.borrow_mut().insert(inode)
                {
                    let (work, share) = (UnderWay(Rc::clone(self), inode), Rc::clone(&batch));
                    let pass = running.enter();
                    tasks.spawn(async move {
                        let reap = async || work.0.reap_orphan(tree, inode).await;
                        match work.0.node.call_patiently(reap).await {
                            Ok(true) => {}
                            // It has been logged, and stays listed for fsck.
                            Err(Error::Damaged(_)) => {
                                work.0.damaged_orphans.borrow_mut().insert(inode);
                            }
                            outcome @ (Ok(false) | Err(_)) => {
                                work.0.has_failed.update(|has| has || outcome.is_err());
                                work.0.node.space.note_litter();
                            }
                        }
                        drop((share, work, pass));
                    });
                }
            }
            while let left @ 2.. = Rc::strong_count(&batch) {
                let progress = orphan_ended.until(|| Rc::strong_count(&batch) < left);
                if timeout(ORPHAN_PATIENCE, progress).await.is_err() {
                    break;
                }
            }
            match listed.last() {
                Some(last) if listed.len() == BATCH => from = last.saturating_add(1),
                _ => return Ok(under_way.borrow().is_empty()),
            }
        }
    }

    async fn reap_orphan(self: &Rc<Self>, slot: Tree, inode: InodeId) -> Attempt<bool> {
        let open_elsewhere = &self.open_elsewhere;
        let is_open_here = self.locks.inodes.get(inode).is_some_and(|state| state.opens.get() > 0);
        // Taking the inode's lock at each try would keep disturbing whoever has it open.
        let was_open = open_elsewhere.borrow().contains(&inode);
        if is_open_here || (was_open && self.shut_out_openers(inode).await?.is_none()) {
            return Ok(false);
        }
        open_elsewhere.borrow_mut().remove(&inode);

        let held = self.locks.lock_exactly(inode, Mode::Exclusive).await?;
        let is_nameless = self.node.inspect(View::Current, |reading| {
            let is_dying = reading.inode(inode)?.has_flag(Inode::DYING);
            Ok(is_dying || require_sure(reading, inode)?.links == 0)
        });
        match is_nameless.await {
            Ok(true) => {}
            Ok(false) | Err(Setback::Failed(Error::Stale)) => {
                self.node.transact(|change| ORPHANS.remove(change, slot, inode.0)).await?;
                return Ok(true);
            }
            Err(setback) => return Err(setback),
        }
        if self.locks.is_in_use(&held) {
            return Ok(false);
        }
        drop(held.open_holder.take());
        if !held.only_here.get() && self.shut_out_openers(inode).await?.is_none() {
            open_elsewhere.borrow_mut().insert(inode);
            return Ok(false);
        }
        while !self.node.transact(|change| dismantle(change, slot, inode)).await? {
            // Whoever asks only learns that the inode is gone, but must not wait for all of it.
            if self.node.member.is_called_back(lock_of(Kind::Inode, inode)) {
                return Err(Setback::Changed);
            }
        }
        drop(self.node.member.release(lock_of(Kind::Open, inode)));
        drop(self.node.member.release(lock_of(Kind::Inode, inode)));
        Ok(true)
    }

    /// Succeeds if no other node has the inode open. If it is locked here, none can open it.
    async fn shut_out_openers(&self, inode: InodeId) -> Result<Option<Holder>> {
        let request = Request::new(Mode::Exclusive, Wait::TryAndNudge);
        match self.node.member.acquire(lock_of(Kind::Open, inode), request).await {
            Err(LockError::WouldBlock { .. }) => Ok(None),
            acquired => Ok(Some(acquired?)),
        }
    }
}

/// Takes away part of an inode that nobody can reach. True once it is all gone.
fn dismantle(change: &mut Transaction, slot: Tree, inode: InodeId) -> Step<bool> {
    change.inode_mut(inode)?.set_flag(Inode::DYING, true);
    cut_out(change, inode, 0..LOGICAL_END)?;
    let tree = change.tree(inode);
    for _ in 0..ITEMS_PER_TRANSACTION {
        let Some(key) = tree.first_key(change)? else {
            let freed = change.inode_mut(inode)?;
            (freed.mode, freed.flags, freed.size) = (0.into(), 0.into(), 0.into());
            ORPHANS.remove(change, slot, inode.0)?;
            // Not a vacant `slot`: its next holder could not get the sector out of this node's journal.
            PENDING_INODES.add(change, change.slot_tree(), inode.0)?;
            change.space.note_litter();
            return Ok(true);
        };
        tree.remove(change, key)?;
    }
    Ok(false)
}
