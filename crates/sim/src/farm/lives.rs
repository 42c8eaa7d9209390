//! The truth about every incarnation of every node, and the checks on the order of fencing.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};
use std::time::Duration;

use glockworks_cluster::{Era, Incarnation, Member};
use glockworks_disk::Key;
use tokio::sync::Notify;

use crate::devices::{Host, SharedDisk};
use crate::world::{ProcessId, world};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    Joined,
    /// It has finished its clean stop, and needs no replay.
    Left,
    /// A survivor has replayed its journal, so its locks may go to others, once its machine shows nothing.
    Replayed,
}

/// One incarnation of a node.
pub struct Life {
    pub incarnation: Incarnation,
    pub host: Host,
    pub process: ProcessId,
    pub slot: u32,
    /// Of a view that had it.
    pub(super) joined: (Era, u64),
    pub stage: Cell<Stage>,
    pub is_asked_to_leave: Cell<bool>,
    /// It has heeded that, as far as emptying its kernel's cache.
    pub has_wound_down: Cell<bool>,
    /// A write of mapped pages timed out, so the stand-in kernel has ended this incarnation.
    pub has_lost_stores: Cell<bool>,
    asked_to_leave: Notify,
    pub(super) is_hung: Cell<bool>,
    member: Weak<Member>,
    disk: Rc<SharedDisk>,
}

impl Life {
    pub fn ask_to_leave(&self) {
        self.is_asked_to_leave.set(true);
        self.asked_to_leave.notify_one();
    }

    pub async fn until_asked_to_leave(&self) {
        self.asked_to_leave.notified().await;
    }

    pub fn member(&self) -> Option<Rc<Member>> {
        self.member.upgrade()
    }

    pub fn is_hung(&self) -> bool {
        self.is_hung.get()
    }

    /// A program calls this wherever a bug or a stuck kernel could keep it from giving up a lock.
    pub async fn unless_hung(&self) {
        while self.is_hung() {
            world().sleep(Duration::from_millis(100)).await;
        }
    }

    pub fn is_preempted(&self) -> bool {
        self.disk.is_fenced(Key(self.incarnation.0))
    }

    /// Whether it believes, by its own clock, that it may answer from its caches.
    pub fn has_lease(&self) -> bool {
        let world = world();
        let has_lease = |member: Rc<Member>| !member.lease_left().is_zero();
        world.is_alive(self.process)
            && world.within(self.process, || self.member.upgrade().is_some_and(has_lease))
    }

    /// Whether it has been killed or fenced, so that its unsynced changes may be gone.
    pub fn is_lost(&self) -> bool {
        self.stage.get() != Stage::Left && (!world().is_alive(self.process) || self.is_preempted())
    }

    pub fn is_working(&self) -> bool {
        !self.is_asked_to_leave.get() && !self.is_lost() && self.has_lease()
    }
}

#[derive(Default)]
pub struct Lives {
    all: RefCell<BTreeMap<Incarnation, Rc<Life>>>,
    latest_in_slot: RefCell<BTreeMap<u32, Rc<Life>>>,
}

impl Lives {
    pub fn get(&self, incarnation: Incarnation) -> Option<Rc<Life>> {
        self.all.borrow().get(&incarnation).cloned()
    }

    pub fn in_slot(&self, slot: u32) -> Option<Rc<Life>> {
        self.latest_in_slot.borrow().get(&slot).cloned()
    }

    /// Those that have neither left nor been replayed.
    pub fn unfinished(&self) -> Vec<Rc<Life>> {
        let latest = self.latest_in_slot.borrow();
        latest.values().filter(|life| life.stage.get() == Stage::Joined).cloned().collect()
    }

    pub(super) fn begin(&self, member: &Rc<Member>, host: Host, disk: &Rc<SharedDisk>) -> Rc<Life> {
        let life = Rc::new(Life {
            incarnation: member.incarnation(),
            host,
            process: world().current_process(),
            slot: member.slot(),
            joined: (member.view().era, member.view().epoch),
            stage: Cell::new(Stage::Joined),
            is_asked_to_leave: Cell::new(false),
            has_wound_down: Cell::new(false),
            has_lost_stores: Cell::new(false),
            asked_to_leave: Notify::new(),
            is_hung: Cell::new(false),
            member: Rc::downgrade(member),
            disk: Rc::clone(disk),
        });
        let namesake = self.all.borrow_mut().insert(life.incarnation, Rc::clone(&life));
        assert!(namesake.is_none(), "incarnation {} was used twice", life.incarnation);
        if life.is_preempted() {
            // It was fenced before it learnt that it had joined, and its slot may have moved on.
            life.stage.set(Stage::Replayed);
        } else if let Some(last) = self.latest_in_slot.borrow_mut().insert(life.slot, life.clone())
        {
            assert!(
                last.stage.get() != Stage::Joined || last.is_asked_to_leave.get(),
                "slot {} was handed on before {}'s journal was replayed",
                life.slot,
                last.incarnation
            );
        }
        life
    }
}
