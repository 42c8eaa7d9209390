//! Reaping for the slots that no node has. One node at a time does that.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use glockworks_cluster::{Kind, LockId, Mode, Request, Wait};
use glockworks_format::{Inode, ItemKind};
use glockworks_runtime::{Tasks, beat};

use super::{CARETAKER_TURN, Reaper};
use crate::interface::InodeId;
use crate::volume::View;

pub(super) const CARETAKER_PAUSE: Duration = Duration::from_secs(2);
/// Whoever has this lock looks after the slots that no node has.
pub(super) const CARETAKER: LockId = LockId::new(Kind::Slot, u64::MAX, 0);

impl Reaper {
    /// Takes over the lists of nodes that have left or died, if no other node does.
    pub(crate) async fn reap_vacant_slots(self: Rc<Self>) {
        let attempt = Request::new(Mode::Exclusive, Wait::Try);
        let (mut all_clear_with, mut rounds) = (None, 0_u32);
        // Those that have only counts left, each as it was then.
        let mut tidy = BTreeMap::<u32, Vec<u8>>::new();
        loop {
            beat(CARETAKER_PAUSE).await;
            if self.member.acquire(CARETAKER, attempt).await.is_err() {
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
                if !in_use.contains(&slot)
                    && !Inode::has_empty_tree(sector)
                    && tidy.get(&slot).is_none_or(|it| it != sector)
                {
                    littered.push((slot, sector.to_vec()));
                }
            });
            let all_clear = survey.await.is_ok() && littered.is_empty();
            all_clear_with = all_clear.then_some(in_use);
            for (slot, sector) in littered {
                if let Ok(_borrowed) = self.claims.vacant_slots.borrow(&self.member, slot).await {
                    let (id, orphans) = (InodeId(self.geometry.slot_inode(slot)), Tasks::default());
                    // Counts come last in a tree.
                    let first = self.inspect(View::Current, |at| at.tree(id).first_key(at)).await;
                    if first.is_ok_and(|key| key.and_then(ItemKind::of) == Some(ItemKind::Count)) {
                        tidy.insert(slot, sector);
                        continue;
                    }
                    self.reap(id, &orphans, Some(CARETAKER_TURN)).await;
                    orphans.stop();
                }
            }
        }
    }
}
