//! Noticing that a lock's taker has left the description to others.
//!
//! What a taker has started dies with the lock even if the taker has closed the file, since it may have
//! done so on the fault's own error. But one that is seen without the description while the node
//! is healthy has only handed the lock on, and its later children never worked under it.

use std::rc::Rc;
use std::time::Duration;

use glockworks_fs::interface::Operations;
use glockworks_runtime::sleep;

use super::OpenFiles;
use crate::linux::blocking::Lane;
use crate::linux::procfs::field_of;
use crate::linux::stakes::{Stake, ticks};

/// Most closes are the last, and the release that follows spares us the look.
const TIME_FOR_A_RELEASE: Duration = Duration::from_millis(10);

impl<F: Operations> OpenFiles<F> {
    /// Call for each flush. That must not wait for the look, which an `exec` blocks until it has its reply.
    pub(crate) fn note_close(self: &Rc<Self>, handle: u64, thread: u32) {
        let locks = self.handles.borrow().locks_with_takers(handle);
        let process = || {
            let status = self.cache.machine.glance(thread, "status").ok()?;
            field_of(&status, "Tgid:")?.parse().ok()
        };
        let is_by = |process| locks.iter().any(|(_, stake)| stake.taker == process);
        let taker = match is_by(thread) {
            true => Some(thread),
            false if locks.is_empty() => None,
            false => process().filter(|&it| is_by(it)),
        };
        let Some(taker) = taker else { return };
        let now = ticks(self.cache.machine.uptime());
        if self.takers_closes.borrow_mut().insert((handle, taker), now).is_none() {
            self.parked.spawn(Rc::clone(self).watch_taker(handle, taker));
        }
    }

    /// Looks again for as long as it closes more.
    async fn watch_taker(self: Rc<Self>, handle: u64, taker: u32) {
        let (last_close, device) =
            (|| self.takers_closes.borrow()[&(handle, taker)], self.cache.device.get());
        loop {
            let closed_at = last_close();
            sleep(TIME_FOR_A_RELEASE).await;
            let locks = self.handles.borrow().locks_with_takers(handle);
            for (locker, stake) in locks.into_iter().filter(|(_, it)| it.taker == taker) {
                let look = self.cache.machine.start_in(Lane::Search, async move |worker| {
                    worker.may_taker_hold(Stake { device, ..stake }).await
                });
                if !look.await && last_close() == closed_at && self.is_healthy() {
                    self.handles.borrow_mut().locked.note_letting_go(locker, stake, closed_at);
                }
            }
            if last_close() == closed_at {
                self.takers_closes.borrow_mut().remove(&(handle, taker));
                return;
            }
        }
    }

    /// Otherwise a close may not have come to us.
    fn is_healthy(&self) -> bool {
        !self.cache.link.is_covering() && !self.records.are_lost()
    }
}
