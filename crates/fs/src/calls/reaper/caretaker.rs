//! Reaping for the slots that no node has. One node at a time does that, for as long as it gets on.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join;
use futures::{StreamExt, stream};
use glockworks_cluster::{Kind, LockId, Mode, Request, Wait};
use glockworks_format::{Inode, ItemKind};
use glockworks_runtime::{beat, sleep};

use super::Reaper;
use super::orphans::OrphanTasks;
use crate::interface::InodeId;
use crate::volume::View;

pub(super) const CARETAKER_PAUSE: Duration = Duration::from_secs(2);
/// Whoever has this lock looks after the slots that no node has.
pub(super) const CARETAKER: LockId = LockId::new(Kind::Slot, u64::MAX, 0);
/// Several, so that one which waits for a lock does not hold up the others.
const SLOTS_AT_ONCE: usize = 4;
const CALLBACK_POLL: Duration = Duration::from_millis(100);
/// A caretaker steps down after so many rounds in a row that met a failure, and freed nothing.
const FRUITLESS_ROUNDS: u32 = 4;

impl Reaper {
    /// What stops this node may not stop another.
    pub(super) async fn step_down(&self) {
        self.has_stepped_down.set(true);
        self.node.member.release(CARETAKER).await;
    }

    /// Takes over the lists of nodes that have left or died, if no other node does.
    pub(crate) async fn reap_vacant_slots(self: Rc<Self>) {
        let attempt = Request::new(Mode::Exclusive, Wait::Try);
        let (mut all_clear_with, mut rounds, mut fruitless) = (None, 0_u32, 0);
        // Those that have only counts left, each as it was then.
        let tidy = RefCell::new(BTreeMap::<u32, Vec<u8>>::new());
        loop {
            beat(CARETAKER_PAUSE).await;
            if self.has_stepped_down.take()
                || self.node.member.acquire(CARETAKER, attempt).await.is_err()
            {
                continue;
            }
            // A node may have come and gone between two looks, so now and then look anyway.
            rounds = rounds.wrapping_add(1);
            let in_use = self.node.member.slots_in_use();
            if all_clear_with.as_ref() == Some(&in_use) && !rounds.is_multiple_of(8) {
                continue;
            }
            let mut littered = Vec::new();
            let survey = self.node.survey_slots(|slot, sector| {
                if !in_use.contains(&slot)
                    && !Inode::has_empty_tree(sector)
                    && tidy.borrow().get(&slot).is_none_or(|it| it != sector)
                {
                    littered.push((slot, sector.to_vec()));
                }
            });
            self.has_failed.set(survey.await.is_err());
            let all_clear = !self.has_failed.get() && littered.is_empty();
            all_clear_with = all_clear.then_some(in_use);
            let freed = self.node.space.reaper.freed();
            let reap = |(slot, sector)| self.reap_vacant_slot(slot, sector, &tidy);
            stream::iter(littered).for_each_concurrent(SLOTS_AT_ONCE, reap).await;
            let gets_on = !self.has_failed.get() || self.node.space.reaper.freed() != freed;
            fruitless = if gets_on { 0 } else { fruitless + 1 };
            if fruitless == FRUITLESS_ROUNDS {
                fruitless = 0;
                self.step_down().await;
            }
        }
    }

    /// No clock ends the work, or on a slow disk each turn could repeat the last. It is dropped only
    /// for a new node that wants the slot, which then goes on with it.
    async fn reap_vacant_slot(
        self: &Rc<Self>,
        slot: u32,
        sector: Vec<u8>,
        tidy: &RefCell<BTreeMap<u32, Vec<u8>>>,
    ) {
        let Ok(borrowed) = self.hosts.claims.vacant_slots.borrow(&self.node.member, slot).await
        else {
            return;
        };
        let id = InodeId(self.node.geometry.slot_inode(slot));
        // Counts come last in a tree.
        let first = self.node.inspect(View::Current, |at| at.tree(id).first_key(at)).await;
        if first.is_ok_and(|key| key.and_then(ItemKind::of) == Some(ItemKind::Count)) {
            tidy.borrow_mut().insert(slot, sector);
            return;
        }
        let (slot, orphans) = (id, OrphanTasks::default());
        let work = async {
            if join(self.reap(slot, &orphans), self.tidy(slot)).await != (true, true) {
                self.has_failed.set(true);
            }
            orphans.running.emptied().await;
        };
        let is_wanted = async {
            while !borrowed.is_called_back() {
                sleep(CALLBACK_POLL).await;
            }
        };
        tokio::select! {
            biased;
            () = Box::pin(work) => {}
            () = is_wanted => {}
        }
        orphans.tasks.stop();
    }
}
