//! Making [loose](super) inodes ahead of need, and fastening them when they have grown old.
//!
//! A node that keeps creating files in a hot directory makes a few *spares* for it, with the last
//! one's owner and mode. They become durable with whatever the node commits next.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use glockworks_cluster::{Mode, Request, Wait};
use glockworks_format::{FileType, Inode, LOOSE_INODES};
use glockworks_runtime::{Instant, now, timeout, yield_now};

use crate::interface::{Attributes, Error, InodeId, NewInode};
use crate::locking::InodeState;
use crate::names::{create, links, loose};
use crate::node::Node;
use crate::setback::{Attempt, Setback};
use crate::signal::Signal;
use crate::storage::{Stop, Transaction};

const BATCH: usize = 16;
/// Two creates so close together suggest more.
const RUN_GAP: Duration = Duration::from_secs(1);
const UNUSED_LIFE: Duration = Duration::from_secs(2);
/// Long enough for a temporary file, or one that a later version replaces.
const YOUTH: Duration = Duration::from_secs(30);
/// Bounds the work after a crash. Beyond this many, the oldest are fastened.
const YOUNG_MAX: usize = 512;
/// A million names or so. After a crash, a call may have to wait for a search of them all.
const DIRECTORY_BYTES_MAX: u64 = 64 << 20;
const TIDY_EVERY: Duration = Duration::from_secs(1);

/// One deferred directory's spares.
#[derive(Default)]
pub(crate) struct Stock {
    ready: RefCell<VecDeque<InodeId>>,
    last_create: Cell<Option<Instant>>,
    /// Doubles with each order, so that a short run wastes few.
    order_size: Cell<usize>,
    is_ordered: Cell<bool>,
}

struct Order {
    directory: Rc<InodeState>,
    above: Attributes,
    like: NewInode,
}

#[derive(Clone, Copy)]
struct Young {
    until: Instant,
    is_loose: bool,
}

/// All that this incarnation has put on its slot's list of loose inodes, and not yet taken off.
#[derive(Default)]
pub(crate) struct Spares {
    young: RefCell<BTreeMap<InodeId, Young>>,
    orders: RefCell<VecDeque<Order>>,
    ordered: Signal,
}

impl Spares {
    pub(super) fn has(&self, inode: InodeId) -> bool {
        self.young.borrow().contains_key(&inode)
    }

    /// Whether its lock has been here ever since it was made.
    pub(in crate::names) fn is_loose_here(&self, inode: InodeId) -> bool {
        self.young.borrow().get(&inode).is_some_and(|young| young.is_loose)
    }

    pub(super) fn note_fastened(&self, inode: InodeId) {
        self.young.borrow_mut().entry(inode).and_modify(|young| young.is_loose = false);
    }

    /// If it is still on the list, that leaves it to the reaper.
    pub(super) fn forget(&self, inode: InodeId) {
        self.young.borrow_mut().remove(&inode);
    }

    fn due(&self, by: Instant) -> Vec<InodeId> {
        let mut all = Vec::from_iter(self.young.borrow().iter().map(|(&id, it)| (it.until, id)));
        // Those made last are not the first to go, although unused ones have the least time left.
        let spare_until = now() + UNUSED_LIFE;
        all.retain(|&(until, _)| until <= by || until > spare_until);
        all.sort_unstable();
        let excess = if all.len() > YOUNG_MAX { all.len() - YOUNG_MAX * 3 / 4 } else { 0 };
        all.truncate(all.partition_point(|&(until, _)| until <= by).max(excess));
        all.into_iter().map(|(_, inode)| inode).collect()
    }
}

impl Node {
    /// Once the caller has its lock, it must see that the spare is still loose here.
    pub(in crate::names) fn take_spare(&self, parent: InodeId, new: &NewInode) -> Option<InodeId> {
        FileType::of_mode(new.mode).filter(|&file_type| file_type == FileType::Regular)?;
        let deferred = self.inodes.get(parent)?.deferred()?;
        let mut young = self.space.spares.young.borrow_mut();
        loop {
            let inode = deferred.stock.ready.borrow_mut().pop_front()?;
            if let Some(spare) = young.get_mut(&inode).filter(|it| it.is_loose && it.until > now())
            {
                spare.until = now() + YOUTH;
                return Some(inode);
            }
        }
    }

    pub(in crate::names) fn note_hosted_create(&self, directory: &Rc<InodeState>, new: &NewInode) {
        let Some(deferred) = directory.deferred() else { return };
        let (stock, spares) = (&deferred.stock, &self.space.spares);
        if FileType::of_mode(new.mode) != Some(FileType::Regular) {
            return;
        }
        if stock.last_create.replace(Some(now())).is_none_or(|last| last.elapsed() > RUN_GAP) {
            return stock.order_size.set(2);
        }
        if let Some(above) = deferred.last_seen.get().filter(|it| it.size <= DIRECTORY_BYTES_MAX)
            && stock.ready.borrow().len() <= stock.order_size.get() / 4
            && !stock.is_ordered.replace(true)
        {
            let order = Order { directory: Rc::clone(directory), above, like: new.clone() };
            spares.orders.borrow_mut().push_back(order);
            spares.ordered.raise();
        }
    }

    pub(crate) async fn keep_spares(self: Rc<Self>) {
        let spares = &self.space.spares;
        let mut tidied_at = now();
        loop {
            let ordered = spares.ordered.until(|| !spares.orders.borrow().is_empty());
            let is_idle = spares.young.borrow().is_empty();
            match is_idle {
                true => ordered.await,
                false => _ = timeout(TIDY_EVERY, ordered).await,
            }
            let order = spares.orders.borrow_mut().pop_front();
            if let Some(order) = order {
                let _creates_can_do_without = self.fill_order(&order).await;
            }
            if tidied_at.elapsed() >= TIDY_EVERY || spares.young.borrow().len() > YOUNG_MAX + 64 {
                tidied_at = now();
                self.fasten_all_due_by(tidied_at).await;
            }
        }
    }

    /// For a node that is leaving.
    pub(crate) async fn fasten_all(self: &Rc<Self>) {
        self.space.spares.orders.take();
        self.fasten_all_due_by(now() + YOUTH).await;
    }

    async fn fill_order(self: &Rc<Self>, order: &Order) -> Attempt<()> {
        let Some(deferred) = order.directory.deferred() else { return Ok(()) };
        let (stock, parent) = (&deferred.stock, order.directory.id);
        let make_all = async {
            for _ in 0..stock.order_size.get() {
                let inode = self.next_inode().await?;
                let held = self.lock_exactly(inode, Mode::Exclusive).await?;
                held.only_here.set(true);
                self.transact(|change| {
                    create::make_inode(change, inode, &order.like, &order.above)?;
                    let stored = change.inode_mut(inode)?;
                    stored.set_flag(Inode::LOOSE, true);
                    stored.parent.set(parent.0);
                    LOOSE_INODES.add(change, change.slot_tree(), inode.0)
                })
                .await?;
                let young = Young { until: now() + UNUSED_LIFE, is_loose: true };
                self.space.spares.young.borrow_mut().insert(inode, young);
                stock.ready.borrow_mut().push_back(inode);
            }
            Ok(())
        };
        let outcome = make_all.await;
        stock.order_size.update(|size| (2 * size).min(BATCH));
        stock.is_ordered.set(false);
        outcome
    }

    /// Whatever cannot be done now stays due.
    async fn fasten_all_due_by(self: &Rc<Self>, by: Instant) {
        for inode in self.space.spares.due(by) {
            match self.retire(inode).await {
                Ok(()) | Err(Setback::Failed(Error::Damaged(_))) => self.space.spares.forget(inode),
                Err(_) => {}
            }
            yield_now().await;
        }
    }

    async fn retire(self: &Rc<Self>, inode: InodeId) -> Attempt<()> {
        let spares = &self.space.spares;
        let attempt = Request::new(Mode::Exclusive, Wait::Try);
        let held = match spares.is_loose_here(inode) {
            true => Some(self.acquire_inode(inode, attempt).await?),
            false => None,
        };
        let fasten = |change: &mut Transaction| match change.inode(inode) {
            Ok(stored) if stored.has_flag(Inode::LOOSE) => {
                loose::fasten(change.inode_mut(inode)?);
                // An unsure one is listed already.
                match stored.has_flag(Inode::UNSURE) {
                    true => Ok(()),
                    false => links::orphan_if_nameless(change, inode),
                }
            }
            Ok(_) | Err(Stop::Setback(Setback::Failed(Error::Stale))) => Ok(()),
            Err(stop) => Err(stop),
        };
        self.transact(|change| {
            // A demote has given it up meanwhile, and the reaper needs its place on the list.
            if !spares.has(inode) {
                return Ok(());
            }
            change.may_use_reserve = true;
            if held.is_some() && spares.is_loose_here(inode) {
                fasten(change)?;
            }
            LOOSE_INODES.remove(change, change.slot_tree(), inode.0).map(drop)
        })
        .await
    }
}
