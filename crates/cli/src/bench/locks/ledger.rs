//! One incarnation's own record of which locks it believed that it had, and when.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};

use futures::future::LocalBoxFuture;
use glockworks_cluster::{DemoteFailed, Demoter, Member, ModeTrace, TraceEvent};
use glockworks_lock::{Incarnation, Kind, LockId, Mode};
use rustc_hash::FxHashMap;

use super::judge::Hold;
use crate::bench::measure::now_ns;

/// No volume has such an inode, so the benchmark can run beside mounted nodes.
const NOT_AN_INODE: u64 = 0xf << 60;

pub fn lock_of(key: u64) -> LockId {
    LockId::new(Kind::Inode, key | NOT_AN_INODE, 0)
}

/// A hold lasts as long as the lock is cached, not just while it is used: that is when a node
/// would trust its caches.
pub struct Ledger {
    client: u16,
    member: Weak<Member>,
    incarnation: Incarnation,
    file: Option<Rc<dyn ModeTrace>>,
    lease_end_ns: Cell<u64>,
    open: RefCell<FxHashMap<u64, Hold>>,
    closed: RefCell<Vec<Hold>>,
}

impl Ledger {
    pub fn attach(client: u16, member: &Rc<Member>, file: Option<Rc<dyn ModeTrace>>) -> Rc<Self> {
        let ledger = Rc::new(Self {
            client,
            member: Rc::downgrade(member),
            incarnation: member.incarnation(),
            file,
            lease_end_ns: Cell::new(0),
            open: RefCell::default(),
            closed: RefCell::default(),
        });
        member.set_demoter(ledger.clone());
        ledger.write(TraceEvent::Join);
        ledger
    }

    /// A client that was paused or cut off has no claim beyond this.
    pub fn lease_end_ns(&self) -> u64 {
        let now_ns = now_ns();
        let left = self.member.upgrade().map(|member| member.lease_left()).unwrap_or_default();
        if !left.is_zero() {
            self.lease_end_ns.set(now_ns + left.as_nanos() as u64);
        }
        self.lease_end_ns.get()
    }

    pub fn open(&self, key: u64, mode: Mode, asked_ns: Option<u64>) {
        self.close(key);
        let hold =
            Hold { key, client: self.client, mode, asked_ns, from_ns: now_ns(), until_ns: 0 };
        self.open.borrow_mut().insert(key, hold);
        self.write(TraceEvent::Mode { lock: lock_of(key), mode });
    }

    /// Returns whether it was open.
    fn close(&self, key: u64) -> bool {
        let Some(hold) = self.open.borrow_mut().remove(&key) else { return false };
        let until_ns = now_ns().min(self.lease_end_ns()).max(hold.from_ns);
        self.closed.borrow_mut().push(Hold { until_ns, ..hold });
        true
    }

    pub fn end(&self, event: TraceEvent) {
        let keys: Vec<_> = self.open.borrow().keys().copied().collect();
        for key in keys {
            self.close(key);
        }
        self.write(event);
    }

    pub fn take_closed(&self) -> Vec<Hold> {
        self.closed.take()
    }

    pub fn oldest_open_ns(&self) -> Option<u64> {
        self.open.borrow().values().map(|hold| hold.asked_ns.unwrap_or(hold.from_ns)).min()
    }

    /// At once, so that it is there before a master hears of it, however this process ends.
    pub fn write(&self, event: TraceEvent) {
        if let Some(file) = &self.file {
            file.record(self.incarnation, event);
            file.flush();
        }
    }
}

impl Demoter for Ledger {
    fn demote(
        &self,
        lock: LockId,
        from: Mode,
        to: Mode,
    ) -> Option<LocalBoxFuture<'static, Result<(), DemoteFailed>>> {
        let key = lock.object & !NOT_AN_INODE;
        match (self.close(key), from.meet(to)) {
            (false, _) => {}
            (true, mode @ Mode::Unlocked) => self.write(TraceEvent::Mode { lock, mode }),
            (true, mode) => self.open(key, mode, None),
        }
        None
    }
}
