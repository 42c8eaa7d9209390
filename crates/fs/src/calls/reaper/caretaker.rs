//! Reaping for the slots that no node has. One node at a time does that, for as long as it gets on.

use std::rc::Rc;
use std::time::Duration;

use glockworks_cluster::{Kind, LockId, Mode, Request, Wait};
use glockworks_format::Inode;
use glockworks_runtime::{Tasks, beat};

use super::{CARETAKER_TURN, Reaper};
use crate::interface::InodeId;

pub(super) const CARETAKER_PAUSE: Duration = Duration::from_secs(2);
/// Whoever has this lock looks after the slots that no node has.
pub(super) const CARETAKER: LockId = LockId::new(Kind::Slot, u64::MAX, 0);
/// A caretaker steps down after so many rounds in a row that met a failure, and freed nothing.
const FRUITLESS_ROUNDS: u32 = 4;

impl Reaper {
    /// What stops this node may not stop another.
    pub(super) async fn step_down(&self) {
        self.has_stepped_down.set(true);
        self.member.release(CARETAKER).await;
    }

    /// Takes over the lists of nodes that have left or died, if no other node does.
    pub(crate) async fn reap_vacant_slots(self: Rc<Self>) {
        let attempt = Request::new(Mode::Exclusive, Wait::Try);
        let (mut all_clear_with, mut rounds, mut fruitless) = (None, 0_u32, 0);
        loop {
            beat(CARETAKER_PAUSE).await;
            if self.has_stepped_down.take()
                || self.member.acquire(CARETAKER, attempt).await.is_err()
            {
                continue;
            }
            // A node may have come and gone between two looks, so now and then look anyway.
            rounds = rounds.wrapping_add(1);
            let in_use = self.member.slots_in_use();
            if all_clear_with.as_ref() == Some(&in_use) && !rounds.is_multiple_of(8) {
                continue;
            }
            let mut littered = Vec::new();
            let survey = self.survey_slots(|slot, sector| {
                if !in_use.contains(&slot) && !Inode::has_empty_tree(sector) {
                    littered.push(slot);
                }
            });
            self.has_failed.set(survey.await.is_err());
            let all_clear = !self.has_failed.get() && littered.is_empty();
            all_clear_with = all_clear.then_some(in_use);
            let freed = self.space.reaper.freed();
            for slot in littered {
                if let Ok(_borrowed) = self.claims.vacant_slots.borrow(&self.member, slot).await {
                    let (slot, orphans) = (self.geometry.slot_inode(slot), Tasks::default());
                    if !self.reap(InodeId(slot), &orphans, Some(CARETAKER_TURN)).await {
                        self.has_failed.set(true);
                    }
                    orphans.stop();
                }
            }
            let gets_on = !self.has_failed.get() || self.space.reaper.freed() != freed;
            fruitless = if gets_on { 0 } else { fruitless + 1 };
            if fruitless == FRUITLESS_ROUNDS {
                fruitless = 0;
                self.step_down().await;
            }
        }
    }
}
