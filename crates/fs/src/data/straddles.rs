//! Letting one instruction have two pages at once.
//!
//! A load or store that crosses a page's edge faults on each page in turn, and starts again if it
//! has lost the first by then. Against a steady writer on another node that need never end. So when
//! faults go back and forth between two neighbours, the locks of both are taken for the lower one,
//! and kept until the fault on the upper one has been served too.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::{Rc, Weak};
use std::time::Duration;

use bytes::Bytes;
use glockworks_cluster::{Holder, Kind, LockId, Mode};
use glockworks_runtime::{Instant, now, sleep, timeout};

use crate::interface::InodeId;
use crate::locking::{Held, lock_of};
use crate::node::Node;
use crate::setback::Attempt;
use crate::signal::Signal;

/// Enough to see the pattern among the faults of a few other threads.
const FAULTS_REMEMBERED: usize = 8;
/// The wait for the second fault is as long as the first took, since both are slow on a slow machine.
const LEAST_PATIENCE: Duration = Duration::from_millis(250);
const MOST_PATIENCE: Duration = Duration::from_secs(1);
const LEAST_GRACE: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(crate) struct Straddles {
    /// The latest pages that were asked for alone, the newest last.
    faults: RefCell<VecDeque<u64>>,
    reservation: RefCell<Weak<Reservation>>,
}

struct Reservation {
    upper: u64,
    mode: Mode,
    held: Held,
    _pages: Vec<Holder>,
    used_at: Cell<Option<Instant>>,
    used: Signal,
}

impl Straddles {
    /// Notes a fault, and says whether the last one on this page was followed by one on the next.
    fn goes_back_to(&self, page: u64) -> bool {
        let mut faults = self.faults.borrow_mut();
        let last = |page| faults.iter().rposition(|&other| other == page);
        let goes_back = last(page).is_some() && last(page) < last(page + 1);
        if faults.len() == FAULTS_REMEMBERED {
            faults.pop_front();
        }
        faults.push_back(page);
        goes_back
    }
}

impl Node {
    /// `None` if the fault looks like no part of a straddle.
    pub(super) async fn fill_straddled(
        self: &Rc<Self>,
        inode: InodeId,
        page: u64,
        mode: Mode,
    ) -> Attempt<Option<Bytes>> {
        // A file that is mapped is open, so its state outlives its lock.
        let Some(state) = self.inodes.get(inode) else { return Ok(None) };
        let goes_back = state.straddles.goes_back_to(page);
        let reservation = state.straddles.reservation.borrow().upgrade();
        if let Some(reserved) = reservation.filter(|it| (it.upper, it.mode) == (page, mode)) {
            let data = self.read_pages(&reserved.held, page..page + 1, None).await?;
            reserved.used_at.set(Some(now()));
            reserved.used.raise();
            return Ok(Some(data));
        }
        if !goes_back {
            return Ok(None);
        }
        Box::pin(self.reserve_and_fill(inode, page, mode)).await.map(Some)
    }

    async fn reserve_and_fill(
        self: &Rc<Self>,
        inode: InodeId,
        page: u64,
        mode: Mode,
    ) -> Attempt<Bytes> {
        let upper_locks = [lock_of(Kind::Inode, inode), LockId::new(Kind::Page, inode.0, page + 1)];
        let upper_tenures = || upper_locks.map(|lock| self.member.tenure(lock));
        let (asked, tenures_before) = (now(), upper_tenures());
        let held = self.lock(inode, mode).await?;
        held.deferred().inspect(|deferred| deferred.pages.note_fill());
        let _pages = self.lock_pages(&held, page..page + 2, mode).await?;
        let data = self.read_pages(&held, page..page + 1, None).await?;
        if upper_tenures() == tenures_before {
            // The upper page has stayed, so no second fault would come.
            return Ok(data);
        }
        let (used_at, used) = Default::default();
        let reserved = Rc::new(Reservation { upper: page + 1, mode, held, _pages, used_at, used });
        reserved.held.straddles.reservation.replace(Rc::downgrade(&reserved));
        self.tasks.spawn(async move {
            let answered = now();
            let patience = (answered - asked).clamp(LEAST_PATIENCE, MOST_PATIENCE);
            _ = timeout(patience, reserved.used.until(|| reserved.used_at.get().is_some())).await;
            if let Some(used_at) = reserved.used_at.get() {
                // The thread took about this long to wake the first time.
                sleep((used_at - answered).max(LEAST_GRACE)).await;
            }
        });
        Ok(data)
    }
}
