//! Stopping a program that has lost a lock in a fencing, and still believes that it holds it.
//!
//! A lock guards more than its own handle: a database's journal, say, or the file beside a lock file.
//! Nothing says what. So until the lock would have ended, by a close or an unlock of the whole file,
//! its holder may change nothing on the volume. Nor may the holder's descendants, which work for it.
//!
//! Others must not pay for this. Descriptors are listed only for a caller who descends from a taker of
//! a lost lock or is of the same account, and only such a caller is refused if the look fails.

use std::cell::RefCell;

use glockworks_fs::interface::Operations;
use nix::errno::Errno;
use rustc_hash::FxHashSet;

use super::Session;
use super::call::Call;
use super::deadlines::in_time;
use super::intents::{Kin, Member, lineage_of, open_files};
use super::shares::Turn;
use crate::machine::{Lane, Worker};

/// The threads and processes that were found to work for no such holder. Only the next fencing can
/// change that, but they are forgotten at each sweep, before their numbers can be given out again.
#[derive(Default)]
pub struct Cleared(RefCell<FxHashSet<u32>>);

impl Cleared {
    pub fn sweep(&self) {
        self.0.take();
    }
}

impl<F: Operations> Session<F> {
    /// If so, [`Self::rule_out_lost_locks`] must come before any change by the thread.
    pub(super) fn may_have_lost_a_lock(&self, thread: u32) -> bool {
        self.handles.borrow().has_lost_locks()
            && self.cache.own_calls.aim_of(thread).is_none()
            && !self.cleared.0.borrow().contains(&thread)
    }

    pub(super) async fn rule_out_lost_locks(&self, call: &Call) -> Result<(), Errno> {
        let thread = call.thread();
        let trace = async move |worker: &dyn Worker| lineage_of(worker, thread).await;
        let lineage = in_time(self.cache.machine.start(trace)).await?;
        let lineage = lineage.unwrap_or_default();
        let suspects = if self.handles.borrow().has_suspects_of(call.account()) {
            lineage.len().max(1)
        } else {
            let is_suspect = |it: &Member| self.handles.borrow().is_suspect(it.process);
            lineage.iter().rposition(is_suspect).map_or(0, |place| place + 1)
        };
        if suspects > 0 {
            let process = lineage.first().ok_or(Errno::EIO)?.process;
            let mut turn = self.shares.admit_look(call.request.header.user).await?;
            // Another of its threads may have been cleared while this one waited.
            if !self.cleared.0.borrow().contains(&process) {
                for place in 0..suspects {
                    turn = self.rule_out_holder(&lineage[place..], turn).await?;
                }
                self.cleared.0.borrow_mut().insert(process);
            }
        }
        self.cleared.0.borrow_mut().insert(thread);
        Ok(())
    }

    /// Fails if the first of `lineage` has a lost lock. The turn is kept for as long as a worker is.
    async fn rule_out_holder(&self, lineage: &[Member], turn: Turn) -> Result<Turn, Errno> {
        let (machine, device) = (&self.cache.machine, self.cache.device.get());
        let Member { process, user, .. } = lineage[0];
        let list =
            async move |worker: &dyn Worker| (open_files(worker, process, device).await, turn);
        let closes = self.handles.borrow().closes;
        let (files, turn) = in_time(machine.start_in(Lane::Memory, list)).await?;
        for (inode, times) in files.or(Err(Errno::EIO))? {
            let Some(mut parties) = self.handles.borrow().parties_to_loss(inode) else { continue };
            parties.of_closed = self.handles.borrow().closed_since(inode, closes);
            let trace = async move |worker: &dyn Worker| Kin::of(worker, parties).await;
            let kin = in_time(machine.start(trace)).await?.or(Err(Errno::EIO))?;
            if kin.has_broken(lineage, machine.account_of(user), times) {
                return Err(Errno::EIO);
            }
        }
        Ok(turn)
    }
}
