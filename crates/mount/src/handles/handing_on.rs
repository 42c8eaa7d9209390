//! Noticing that a lock's taker has left the description to others.
//!
//! What a taker has started dies with the lock even if the taker has closed the file, since it may have
//! done so on the fault's own error. But one that is seen without the description while the node
//! is healthy has only handed the lock on, and its later children never worked under it.

use std::rc::Rc;
use std::time::Duration;

use glockworks_fs::interface::Operations;
use glockworks_machine::linux::blocking::Lane;
use glockworks_machine::linux::procfs::field_of;
use glockworks_machine::linux::stakes::{Stake, ticks};
use glockworks_runtime::sleep;
use rustc_hash::FxHashMap;

use super::OpenFiles;

/// Most closes are the last, and the release that follows spares us the look.
const TIME_FOR_A_RELEASE: Duration = Duration::from_millis(10);

impl<F: Operations> OpenFiles<F> {
    /// Call for each flush. That must not wait for the look, which an `exec` blocks until it has its reply.
    pub(crate) fn note_close(self: &Rc<Self>, handle: u64, thread: u32) {
        let locks = self.locks_with_takers(handle);
        let process = || {
            let status = self.gateway.machine.glance(thread, "status").ok()?;
            field_of(&status, "Tgid:")?.parse().ok()
        };
        let is_by = |process| locks.iter().any(|(_, stake)| stake.taker == process);
        let taker = match is_by(thread) {
            true => Some(thread),
            false if locks.is_empty() => None,
            false => process().filter(|&it| is_by(it)),
        };
        let Some(taker) = taker else { return };
        let now = ticks(self.gateway.machine.uptime());
        let mut closes = self.takers_closes.borrow_mut();
        let is_watched = closes.contains_key(&taker);
        closes.entry(taker).or_default().insert(handle, now);
        drop(closes);
        if !is_watched {
            self.cx.parked.spawn(Rc::clone(self).watch_taker(taker));
        }
    }

    /// A look reads all of the taker's descriptors, so one serves all that it has closed since the last.
    async fn watch_taker(self: Rc<Self>, taker: u32) {
        let device = self.gateway.device.get();
        while let Some(closes) = self.take_closes(taker) {
            sleep(TIME_FOR_A_RELEASE).await;
            let mut locks = Vec::new();
            for (handle, closed_at) in closes {
                let taken = self.locks_with_takers(handle);
                let own = taken.into_iter().filter(|(_, it)| it.taker == taker);
                locks.extend(own.map(|(locker, stake)| (handle, closed_at, locker, stake)));
            }
            if locks.is_empty() {
                continue;
            }
            let stakes = Vec::from_iter(locks.iter().map(|&(.., stake)| Stake { device, ..stake }));
            let look = self.gateway.machine.start_in(Lane::Search, async move |worker| {
                worker.locks_let_go(taker, stakes).await
            });
            let let_go = look.await;
            for (handle, closed_at, locker, stake) in locks {
                let has_closed_again = self.takers_closes.borrow()[&taker].contains_key(&handle);
                if let_go.contains(&Stake { device, ..stake })
                    && !has_closed_again
                    && self.is_healthy()
                {
                    self.holders.borrow_mut().locked.note_letting_go(locker, stake, closed_at);
                }
            }
        }
    }

    /// With none left, the taker is no longer watched.
    fn take_closes(&self, taker: u32) -> Option<FxHashMap<u64, u64>> {
        let mut all = self.takers_closes.borrow_mut();
        let closes = all.remove(&taker).filter(|it| !it.is_empty())?;
        all.insert(taker, FxHashMap::default());
        Some(closes)
    }

    /// Otherwise a close may not have come to us.
    fn is_healthy(&self) -> bool {
        !self.gateway.link.is_covering() && !self.records.are_lost()
    }
}
