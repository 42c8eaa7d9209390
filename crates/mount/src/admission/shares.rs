//! What one user's requests may hold in the daemon at one time.
//!
//! Requests must be read from the kernel as they come, since writeback is in the same queue. So
//! nothing outside limits how many wait here, or how much data they carry.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use glockworks_fs::interface::{Deadline, InodeId, PAGE_BYTES};
use nix::errno::Errno;
use rustc_hash::FxHashMap;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::deadlines::in_time;
use crate::callers::call::{Call, Outcome};

/// The data of one user's direct reads and writes.
const TRANSFER_BYTES: usize = 256 << 20;
/// The kernel has room for at most 65,535 requests in the background. If reads ahead took it all,
/// there could be no writeback, so no recall would end, and the node would be fenced.
const MOST_READS_AHEAD: usize = 1024;
const MOST_AWAITED_FILLS: usize = 8192;

#[derive(Default)]
pub struct Shares {
    transfers: RefCell<FxHashMap<u32, Arc<Semaphore>>>,
    fills: RefCell<Fills>,
}

/// The unanswered reads into the page cache, oldest first.
#[derive(Default)]
struct Fills {
    last_number: u64,
    /// Their threads have since asked for other pages, and so are not waiting for these. The kernel
    /// hides their failure.
    ahead: BTreeMap<u64, Deadline>,
    /// By user.
    awaited: BTreeMap<(u32, u64), (InodeId, Deadline)>,
    latest_of_thread: FxHashMap<u32, (u32, u64)>,
}

impl Fills {
    /// Returns its number. Ends other fills if there are too many, or they are `in_the_way`.
    fn add(
        &mut self,
        (user, thread): (u32, u32),
        fill: (InodeId, Deadline),
        in_the_way: impl Fn(InodeId) -> bool,
    ) -> u64 {
        self.last_number += 1;
        let key = (user, self.last_number);
        self.awaited.insert(key, fill);
        // Outsiders can still fill pages, and they all have the number zero.
        if let Some(earlier) = self.latest_of_thread.insert(thread, key).filter(|_| thread != 0)
            && let Some((inode, deadline)) = self.awaited.remove(&earlier)
        {
            if in_the_way(inode) {
                deadline.expire();
            } else {
                self.ahead.insert(earlier.1, deadline);
            }
        }
        let shed = if self.ahead.len() > MOST_READS_AHEAD {
            self.ahead.pop_first().map(|(_, deadline)| deadline)
        } else if self.awaited.len() > MOST_AWAITED_FILLS {
            let oldest = self.awaited.range((user, 0)..key).next().map(|(&key, _)| key);
            oldest.and_then(|key| self.awaited.remove(&key)).map(|(_, deadline)| deadline)
        } else {
            None
        };
        shed.iter().for_each(Deadline::expire);
        self.last_number
    }

    /// Returns false if it was ended to make room.
    fn remove(&mut self, user: u32, thread: u32, number: u64) -> bool {
        if self.latest_of_thread.get(&thread) == Some(&(user, number)) {
            self.latest_of_thread.remove(&thread);
        }
        self.awaited.remove(&(user, number)).is_some() || self.ahead.remove(&number).is_some()
    }
}

impl Shares {
    /// Waits until the user has room for the data of a direct read.
    pub async fn admit_read(&self, user: u32, length: u32) -> Result<OwnedSemaphorePermit, Errno> {
        in_time(self.room_of(user).acquire_many_owned(length)).await?.or(Err(Errno::EIO))
    }

    /// A write's data is here already, so waiting would save nothing. If its user has no room, only
    /// a page of it is kept, and the write is short. An append must be whole, and so is refused.
    pub fn admit_write(
        &self,
        user: u32,
        data: Bytes,
        appends: bool,
    ) -> Result<(Bytes, Option<OwnedSemaphorePermit>), Errno> {
        match self.admit_whole(user, data.len() as u64) {
            Ok(room) => Ok((data, room)),
            Err(error) if appends => Err(error),
            Err(_) => Ok((Bytes::copy_from_slice(&data[..PAGE_BYTES as usize]), None)),
        }
    }

    /// Takes room for this many bytes of a write, if its user has that now.
    pub fn admit_whole(
        &self,
        user: u32,
        length: u64,
    ) -> Result<Option<OwnedSemaphorePermit>, Errno> {
        if user == 0 || length <= PAGE_BYTES {
            return Ok(None);
        }
        self.room_of(user).try_acquire_many_owned(length as u32).map(Some).or(Err(Errno::ENOMEM))
    }

    /// Runs `fill` until its room is needed, or its thread has moved on and it is `in_the_way`.
    pub async fn admit_fill(
        &self,
        call: &mut Call,
        in_the_way: impl Fn(InodeId) -> bool,
        fill: impl AsyncFnOnce(&mut Call) -> Outcome,
    ) -> Outcome {
        let (user, thread) = (call.request.header.user, call.thread());
        let entry = (call.inode, Deadline::current());
        let number = self.fills.borrow_mut().add((user, thread), entry, in_the_way);
        let outcome = fill(call).await;
        let was_kept = self.fills.borrow_mut().remove(user, thread, number);
        // The log is not for a user to fill either.
        if was_kept { outcome } else { outcome.or(Err(Errno::EIO.into())) }
    }

    pub fn sweep(&self) {
        self.transfers.borrow_mut().retain(|_, room| Arc::strong_count(room) > 1);
    }

    fn room_of(&self, user: u32) -> Arc<Semaphore> {
        let new = || Arc::new(Semaphore::new(TRANSFER_BYTES));
        Arc::clone(self.transfers.borrow_mut().entry(user).or_insert_with(new))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const USER: u32 = 1000;

    #[test]
    fn a_flood_of_fills_ends_its_own_oldest_and_not_another_users() {
        for threads in [1, u32::MAX] {
            let (mut fills, bystander) = (Fills::default(), Deadline::fresh());
            fills.add((USER + 1, 1), (InodeId(2), bystander.clone()), |_| false);
            let flood = Vec::from_iter((0..70_000).map(|_| Deadline::fresh()));
            for (index, deadline) in (0..).zip(&flood) {
                fills.add((USER, 2 + index % threads), (InodeId(2), deadline.clone()), |_| false);
            }
            let left = flood.iter().filter(|deadline| !deadline.has_passed()).count();
            assert!(left <= MOST_AWAITED_FILLS && !flood[flood.len() - 1].has_passed());
            assert!(!bystander.has_passed());
        }
    }

    #[test]
    fn only_the_user_who_is_out_of_room_gets_short_writes() {
        let (shares, data) = (Shares::default(), Bytes::from(vec![0; 1 << 20]));
        let admit = |user, appends| shares.admit_write(user, data.clone(), appends);
        let held = Vec::from_iter((0..TRANSFER_BYTES >> 20).map(|_| admit(USER, false)));
        let length = |user, appends| admit(user, appends).map(|(data, _)| data.len());
        assert_eq!([length(USER, false), length(USER, true)], [Ok(4096), Err(Errno::ENOMEM)]);
        assert_eq!(length(USER + 1, true), Ok(data.len()));
        drop(held);
        assert_eq!(length(USER, true), Ok(data.len()));
    }
}
