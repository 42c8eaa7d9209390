//! Which files each incarnation may have unsaved bytes of, and so which syncs its death may fail
//! on other nodes. This goes by the calls alone.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use glockworks_cluster::Incarnation;
use glockworks_fs::interface::InodeId;

use super::call::Call;
use crate::farm::Life;
use crate::world::world;

#[derive(Default)]
pub struct Ventures(RefCell<BTreeMap<(InodeId, Incarnation), Venture>>);

struct Venture {
    life: Rc<Life>,
    /// When each other incarnation was first told.
    told: BTreeMap<Incarnation, Duration>,
}

impl Ventures {
    /// A cached read counts too, since nobody can know that a dead node's writable page was clean.
    pub fn note(&self, life: &Rc<Life>, call: &Call) {
        if let Call::Write(inode, ..)
        | Call::Truncate(inode, _)
        | Call::ChangeSpace(inode, ..)
        | Call::Store(inode, ..)
        | Call::Increment(inode, _)
        | Call::Read { inode, cached: true, .. } = *call
        {
            let venture = || Venture { life: Rc::clone(life), told: BTreeMap::new() };
            self.0.borrow_mut().entry((inode, life.incarnation)).or_insert_with(venture);
        }
    }

    /// Each death excuses one of an incarnation's syncs of the file, and those that overlap it.
    pub fn excuses(&self, who: Incarnation, call: &Call, began: Duration) -> bool {
        let &Call::Sync(inode) = call else { return false };
        let of_the_file = (inode, Incarnation(0))..=(inode, Incarnation(u64::MAX));
        self.0.borrow_mut().range_mut(of_the_file).any(|(_, it)| {
            it.life.is_lost() && began <= *it.told.entry(who).or_insert(world().now())
        })
    }
}
