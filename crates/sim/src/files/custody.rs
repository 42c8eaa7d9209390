//! The check that no block changes while another member has it dirty, or in its journal.
//!
//! That member's next write in place, or the replay of its journal, would undo the change. A
//! workload sees that only if the write or the crash comes at the right time, and this sees it always.

use std::cell::{OnceCell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use futures::FutureExt;
use glockworks_disk::Disk;
use glockworks_format::journal::journaled_addresses;
use glockworks_fs::Filesystem;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::farm::{Life, Stage};
use crate::world::world;

pub struct Custody {
    /// Outside the simulated world, so that looking takes no time and throws no dice.
    disk: Rc<dyn Disk>,
    /// By address, who changed it last. Nobody before that can still have it, or this would have failed.
    keepers: RefCell<FxHashMap<u64, Rc<Keeper>>>,
    excused: RefCell<FxHashSet<u64>>,
}

struct Keeper {
    life: Rc<Life>,
    is_dirty: OnceCell<Box<dyn Fn(u64) -> bool>>,
}

impl Custody {
    pub fn new(disk: Rc<dyn Disk>) -> Rc<Self> {
        Rc::new(Self { disk, keepers: RefCell::default(), excused: RefCell::default() })
    }

    /// For a freed inode that damage has brought back. It has another lock than its sector's next inode.
    pub fn excuse(&self, address: u64) {
        self.excused.borrow_mut().insert(address);
    }

    pub fn watch(self: &Rc<Self>, life: &Rc<Life>, filesystem: &Filesystem) {
        let keeper = Rc::new(Keeper { life: Rc::clone(life), is_dirty: OnceCell::new() });
        let (custody, changer) = (Rc::clone(self), Rc::clone(&keeper));
        let is_dirty = filesystem.watch_blocks(move |addresses| custody.take(&changer, addresses));
        keeper.is_dirty.get_or_init(|| is_dirty);
    }

    fn take(&self, taker: &Rc<Keeper>, addresses: Vec<u64>) {
        // What a fenced member changes never reaches the disk.
        if taker.life.is_preempted() {
            return;
        }
        let mut taken = BTreeMap::new();
        for address in addresses {
            if let Some(last) = self.keepers.borrow_mut().insert(address, Rc::clone(taker))
                && !Rc::ptr_eq(&last, taker)
                && last.life.stage.get() == Stage::Joined
                && !self.excused.borrow().contains(&address)
            {
                taken.entry(last.life.incarnation).or_insert((last, Vec::new())).1.push(address);
            }
        }
        for (Keeper { life, is_dirty }, addresses) in taken.values().map(|(it, all)| (&**it, all)) {
            // The journal itself is asked, since its writer's idea of it could be what is wrong.
            let journaled = journaled_addresses(&*self.disk, life.slot).now_or_never();
            // One that the simulation has damaged is never replayed.
            let journaled = journaled.expect("memory answers at once").unwrap_or_default();
            let is_dirty = is_dirty.get().expect("it is set before the first change");
            for address in addresses {
                let (taker, host) = (taker.life.host, life.host);
                let is_journaled = journaled.contains(address);
                assert!(
                    !is_journaled,
                    "{taker} changed block {address:#x}, which is in {host}'s journal"
                );
                let is_dirty = !life.is_lost() && is_dirty(*address);
                assert!(!is_dirty, "{taker} changed block {address:#x}, which {host} has dirty");
            }
            world().count("blocks checked as they changed hands", addresses.len() as u64);
        }
    }
}
