//! Keeping a file's pages from *stale* mappings: those that were made through a handle that is now broken.
//!
//! A fencing empties the page cache, and a fill through a broken handle fails. But the cache belongs to
//! the file, so a page that is filled through any other handle serves a stale mapping with no request.
//! So new handles do not use the cache, and no page is handed out while a stale mapping may be able to
//! store. One that cannot store stops no fill, or any reader of a file could keep it from all others.
//!
//! A mapping that is made after our look is no danger, since the kernel drops all of a file's pages
//! when a handle that can write is mapped, and waits for the fills that are under way.

use std::cell::RefCell;

use glockworks_fs::interface::{InodeId, Operations};
use nix::errno::Errno;
use rustc_hash::{FxHashMap, FxHashSet};

use super::Session;
use super::call::Call;
use super::deadlines::in_time;
use super::intents::{Kin, has_mapped, lineage_of};
use crate::machine::{Lane, Unseen, Worker};

/// Each thread that was refused a fill of a file after a look, since the last sweep.
///
/// The kernel gives a fault up only after several failures in a row, and a signal in between starts it
/// afresh. So if every refusal took longer than a program's timer, the fault would never end.
#[derive(Default)]
pub struct RefusedFills(RefCell<FxHashSet<(u32, InodeId)>>);

impl RefusedFills {
    pub fn sweep(&self) {
        self.0.take();
    }
}

impl<F: Operations> Session<F> {
    /// Refuses a fill that could serve a lost lock or a broken handle, and then that thread's next ones without a look.
    pub(super) async fn screen_fill(
        &self,
        call: &Call,
        may_be_a_holder: bool,
        may_be_stale: bool,
    ) -> Result<(), Errno> {
        let (refused, fill) = (&self.refused_fills.0, (call.thread(), call.inode));
        if refused.borrow().contains(&fill) {
            return Err(Errno::EIO);
        }
        let look = async {
            if may_be_a_holder {
                self.rule_out_lost_locks(call).await?;
            }
            if may_be_stale { self.rule_out_stale_mappings(call).await } else { Ok(()) }
        };
        look.await.inspect_err(|_| _ = refused.borrow_mut().insert(fill))
    }

    /// For a fill of a file that has a broken handle which can be mapped writable.
    async fn rule_out_stale_mappings(&self, call: &Call) -> Result<(), Errno> {
        let (machine, file) = (&self.cache.machine, (self.cache.device.get(), call.inode));
        let mut seen = FxHashSet::default();
        // The second round finds the child of a process that ended before its turn in the first.
        for _ in 0..2 {
            let turn = self.shares.admit_look(call.request.header.user).await?;
            let parties = self.handles.borrow().parties_to_mappings(call.inode);
            let accounts = parties.accounts.clone();
            let survey = async move |worker: &dyn Worker| {
                let _turn = turn;
                let (kin, mut lineages) = (Kin::of(worker, parties).await?, Vec::new());
                for process in worker.processes().await.or(Err(Unseen::Unreadable))? {
                    if seen.insert(process) {
                        lineages.push(lineage_of(worker, process).await?);
                    }
                }
                Ok::<_, Unseen>((kin, lineages, seen))
            };
            let (kin, lineages);
            (kin, lineages, seen) =
                in_time(machine.start_in(Lane::Memory, survey)).await?.or(Err(Errno::EIO))?;
            let mut suspects = FxHashMap::<_, Vec<_>>::default();
            for lineage in lineages {
                if let Some(first) = lineage.first()
                    && kin.has_broken(&lineage, machine.account_of(first.user), usize::MAX)
                {
                    suspects.entry(first.user).or_default().push(first.process);
                }
            }
            for (user, processes) in suspects {
                // The turn is not the caller's, but that of the user who can make the look wait.
                let turn = self.shares.admit_look(user).await?;
                let is_a_party = accounts.contains(&machine.account_of(user));
                let look = async move |worker: &dyn Worker| {
                    let _turn = turn;
                    for process in processes {
                        if has_mapped(worker, process, file).await.unwrap_or(is_a_party) {
                            return Err(Errno::EIO);
                        }
                    }
                    Ok(())
                };
                in_time(machine.start_in(Lane::Memory, look)).await??;
            }
        }
        Ok(())
    }
}
