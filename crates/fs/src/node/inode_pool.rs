//! Ids for the next few inodes, with their locks fetched ahead, so that a create asks no master.
//!
//! Nothing is marked on the disk until an id is used. An id includes a generation, so its lock is
//! one that no other node has ever heard of.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use glockworks_cluster::{Kind, Mode, Request, Wait};
use glockworks_runtime::{Instant, now};

use super::{Node, lock_of};
use crate::interface::InodeId;
use crate::setback::Attempt;
use crate::volume::shortage::Search;
use crate::volume::space::{Room, header, rooms};
use crate::volume::{Step, Stop, Transaction, View, Want};

const LEAST_BATCH: usize = 8;
/// Each batch wakes the masters, and their answers wake this node.
const LARGEST_BATCH: usize = 64;
/// A batch that lasts less than this is followed by one twice as large.
const BRISK: Duration = Duration::from_secs(4);

pub(super) struct InodePool {
    ready: RefCell<VecDeque<InodeId>>,
    /// The group and index to go on from, past the ids that are handed out but not yet marked.
    next: Cell<(u32, u32)>,
    /// Starts anywhere, so that a sector's next user is unlikely to repeat its last generation.
    generation: Cell<u64>,
    /// The size of the last batch, and when it was chosen.
    last_batch: Cell<(usize, Instant)>,
}

impl InodePool {
    pub(crate) fn new() -> Self {
        let generation = Cell::new(glockworks_runtime::random() >> 32);
        Self {
            ready: RefCell::default(),
            next: Cell::default(),
            generation,
            last_batch: Cell::default(),
        }
    }

    fn next_batch(&self, cached_locks: usize) -> usize {
        let (last, chosen_at) = self.last_batch.get();
        let wanted = if chosen_at.elapsed() < BRISK { 2 * last } else { last / 2 };
        let batch = wanted.min(cached_locks / 16).clamp(LEAST_BATCH, LARGEST_BATCH);
        self.last_batch.set((batch, now()));
        batch
    }

    fn choose(&self, reading: &mut Transaction, batch: usize) -> Step<Vec<InodeId>> {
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
        while let Some(free) = header.next_free_inode(index).filter(|_| chosen.len() < batch) {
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
        let pool = &self.pool;
        loop {
            let is_ours = |inode: &InodeId| {
                let group = self.geometry.group_of_inode(inode.0);
                group.is_some_and(|group| self.space.groups.borrow().contains(&group))
            };
            pool.ready.borrow_mut().retain(is_ours);
            if pool.ready.borrow().len() < LEAST_BATCH / 2 {
                let batch = pool.next_batch(self.settings.cached_locks());
                let chosen =
                    self.inspect(View::Current, |reading| pool.choose(reading, batch)).await?;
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
        self.pool.ready.borrow_mut().push_front(inode);
    }
}
