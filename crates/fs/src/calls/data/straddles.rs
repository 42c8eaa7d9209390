//! Letting one instruction have two pages at once.
//!
//! A load or store that crosses a page's edge faults on each page in turn, and starts again if it
//! has lost the first by then. Against a steady writer on another node that need never end. So when
//! faults go back and forth between two neighbours, the locks of both are taken for the lower one,
//! and kept until the fault on the upper one has been served too.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::{Rc, Weak};
use std::time::Duration;

use bytes::Bytes;
use glockworks_cluster::{Kind, LockId, Mode};
use glockworks_runtime::{Instant, now, sleep};

use super::Data;
use super::fill::{Aim, request_to_fill};
use crate::coherence::Held;
use crate::hot::{HeldPages, Purpose};
use crate::interface::InodeId;
use crate::node::lock_of;
use crate::setback::Attempt;

/// Enough to see the pattern among the faults of a few other threads.
const FAULTS_REMEMBERED: usize = 8;
/// Pages that are merely both in use seldom alternate this often, each at once after the other.
const TELLING_RUN: u32 = 3;
/// The longest that a thread is taken to need between one fault and the next.
const LONGEST_GAP: Duration = Duration::from_millis(250);
const LEAST_GRACE: Duration = Duration::from_millis(1);

#[derive(Default)]
struct Straddles {
    /// The latest pages that were asked for alone, with when each was answered. The newest is last.
    faults: RefCell<VecDeque<(Fault, Instant)>>,
    reservation: RefCell<Weak<Reservation>>,
}

#[derive(Clone, Copy, Default)]
struct Fault {
    page: u64,
    /// The neighbour that it followed, and how long after that one's answer it came.
    after: Option<(u64, Duration)>,
    /// How often faults have gone from one of the two to the other.
    run: u32,
}

struct Reservation {
    upper: u64,
    mode: Mode,
    held: Held,
    _pages: HeldPages,
    made: Instant,
}

impl Straddles {
    /// Also says how long the upper page's fault would take to follow, if this looks like the lower.
    fn recognize(&self, page: u64) -> (Fault, Option<Duration>) {
        let faults = self.faults.borrow();
        let near = faults.iter().rfind(|(other, _)| other.page.abs_diff(page) <= 1);
        let near = near.filter(|(other, at)| other.page != page && at.elapsed() <= LONGEST_GAP);
        let Some(&(last, answered)) = near else {
            return (Fault { page, ..Fault::default() }, None);
        };
        let gap = last.after.filter(|&(other, _)| other == page).map(|(_, gap)| gap);
        let run = if gap.is_some() { last.run.saturating_add(1) } else { 1 };
        let fault = Fault { page, after: Some((last.page, answered.elapsed())), run };
        (fault, gap.filter(|_| page < last.page && run >= TELLING_RUN))
    }

    fn note_answer(&self, fault: Fault) {
        let mut faults = self.faults.borrow_mut();
        if faults.len() == FAULTS_REMEMBERED {
            faults.pop_front();
        }
        faults.push_back((fault, now()));
    }
}

impl Data {
    pub(super) async fn fill_one_page(
        self: &Rc<Self>,
        inode: InodeId,
        page: u64,
        aim: Aim,
    ) -> Attempt<Bytes> {
        let mode = aim.mode();
        // A file that is mapped is open, so its state outlives its lock.
        let Some(state) = self.locks.inodes.get(inode) else {
            return Box::pin(self.lock_and_fill(inode, page..page + 1, aim)).await;
        };
        let straddles = state.notes.get::<Straddles>();
        let (fault, gap) = straddles.recognize(page);
        let reservation = straddles.reservation.borrow().upgrade();
        let data = match (reservation.filter(|it| (it.upper, it.mode) == (page, mode)), gap) {
            (Some(reserved), _) => {
                let waking = reserved.made.elapsed();
                let data = Box::pin(self.fill_locked(&reserved.held, page..page + 1, aim)).await?;
                // Once only, or faults could keep it for ever.
                straddles.reservation.take();
                self.keep_for(reserved, waking);
                data
            }
            (None, Some(gap)) => Box::pin(self.reserve_and_fill(inode, page, aim, gap)).await?,
            (None, None) => self.lock_and_fill(inode, page..page + 1, aim).await?,
        };
        straddles.note_answer(fault);
        Ok(data)
    }

    async fn reserve_and_fill(
        self: &Rc<Self>,
        inode: InodeId,
        page: u64,
        aim: Aim,
        gap: Duration,
    ) -> Attempt<Bytes> {
        let mode = aim.mode();
        let upper_locks = [lock_of(Kind::Inode, inode), LockId::new(Kind::Page, inode.0, page + 1)];
        let upper_tenures = || upper_locks.map(|lock| self.node.member.tenure(lock));
        let tenures_before = upper_tenures();
        let held = self.locks.acquire_inode(inode, request_to_fill(mode)).await?;
        let mut _pages = HeldPages::NONE;
        if let Some(deferred) = held.deferred() {
            let taker = deferred.pages.taker(&*self.node.member, inode, (mode, Purpose::Fill));
            _pages = taker.take(page..page + 2).await?;
        }
        let data = self.fill_locked(&held, page..page + 1, aim).await?;
        if upper_tenures() == tenures_before {
            // The upper page has stayed, so no second fault would come.
            return Ok(data);
        }
        let reserved = Rc::new(Reservation { upper: page + 1, mode, held, _pages, made: now() });
        reserved.held.notes.get::<Straddles>().reservation.replace(Rc::downgrade(&reserved));
        self.keep_for(reserved, 2 * gap);
        Ok(data)
    }

    fn keep_for(&self, reserved: Rc<Reservation>, time: Duration) {
        self.node.tasks.spawn(async move {
            sleep((time + LEAST_GRACE).min(LONGEST_GAP)).await;
            drop(reserved);
        });
    }
}
