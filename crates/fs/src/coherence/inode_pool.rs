//! Ids for the next few inodes, with their locks fetched ahead, so that a create asks no master.
//!
//! Nothing is marked on the disk until an id is used. An id includes a generation, so its lock is
//! one that no other node has ever heard of.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;

use glockworks_cluster::{Kind, Mode, Request, Wait};

use super::lock_of;
use super::shortage::Search;
use crate::interface::InodeId;
use crate::node::Node;
use crate::setback::Attempt;
use crate::volume::space::{Room, header, rooms};
use crate::volume::{Step, Stop, Transaction, View, Want};

const BATCH: usize = 8;

pub(crate) struct InodePool {
    ready: RefCell<VecDeque<InodeId>>,
    /// The group and index to go on from, past the ids that are handed out but not yet marked.
    next: Cell<(u32, u32)>,
    /// Starts anywhere, so that a sector's next user is unlikely to repeat its last generation.
    generation: Cell<u64>,
}

impl InodePool {
    pub(crate) fn new() -> Self {
        let generation = Cell::new(glockworks_runtime::random() >> 32);
        Self { ready: RefCell::default(), next: Cell::default(), generation }
    }

    fn choose(&self, reading: &mut Transaction) -> Step<Vec<InodeId>> {
        let rooms = rooms(reading, Room::Inodes)?;
        let (last_group, next_index) = self.next.get();
        let going_on = rooms.iter().any(|&(group, _)| group == last_group)
            && header(reading, last_group)?.next_free_inode(next_index).is_some();
        let (group, mut index) = match rooms.iter().max_by_key(|(_, free)| free) {
            None => return Err(Stop::Wants(Want::Room(Room::Inodes, Search::Always))),
            Some(_) if going_on => (last_group, next_index),
            Some(&(emptiest, _)) => (emptiest, 0),
        };
        let header = header(reading, group)?;
        let mut chosen = Vec::new();
        while let Some(free) = header.next_free_inode(index).filter(|_| chosen.len() < BATCH) {
            self.generation.update(|generation| generation + 1);
            chosen.push(InodeId(header.inode_id(free, self.generation.get())));
            index = free + 1;
        }
        self.next.set((group, index));
        Ok(chosen)
    }
}

impl Node {
    /// An id that is probably free. [`crate::volume::space::claim_inode`] decides.
    pub(crate) async fn next_inode(self: &Rc<Self>) -> Attempt<InodeId> {
        let pool = &self.space.pool;
        loop {
            let is_ours = |inode: &InodeId| {
                let group = self.geometry.group_of_inode(inode.0);
                group.is_some_and(|group| self.space.groups.borrow().contains(&group))
            };
            pool.ready.borrow_mut().retain(is_ours);
            if pool.ready.borrow().len() < BATCH / 2 {
                let chosen = self.inspect(View::Current, |reading| pool.choose(reading)).await?;
                for &inode in &chosen {
                    let request = Request::new(Mode::Exclusive, Wait::Try);
                    let granted = self.member.acquire(lock_of(Kind::Inode, inode), request);
                    self.tasks.spawn(async { drop(granted.await) });
                }
                pool.ready.borrow_mut().extend(chosen);
            }
            if let Some(inode) = pool.ready.borrow_mut().pop_front() {
                return Ok(inode);
            }
        }
    }

    pub(crate) fn return_unused_inode(&self, inode: InodeId) {
        self.space.pool.ready.borrow_mut().push_front(inode);
    }
}
