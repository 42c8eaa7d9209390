//! Asking a master who holds some locks.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

use glockworks_lock::{Incarnation, LockId};
use glockworks_net::LEVEL_OF_0_7;
use glockworks_runtime::timeout;
use tokio::sync::oneshot;

use super::Life;
use crate::protocol::ToMaster;
use crate::timing::PULSE;

type Answer = Option<Vec<Incarnation>>;

#[derive(Default)]
pub struct Questions {
    last_number: Cell<u64>,
    open: RefCell<BTreeMap<u64, oneshot::Sender<Answer>>>,
}

impl Questions {
    pub fn take_answer(&self, number: u64, answer: Answer) {
        if let Some(asker) = self.open.borrow_mut().remove(&number) {
            let _has_given_up = asker.send(answer);
        }
    }
}

impl Life {
    pub(super) async fn holders_of(&self, locks: [LockId; 3]) -> Answer {
        let owner = || self.view.borrow().shards[usize::from(locks[0].shard().0)];
        let (master, epoch) = owner()?;
        if self.view.borrow().level < LEVEL_OF_0_7 || self.masters.has_lost(locks[0], &self.view())
        {
            return None;
        }
        let (Questions { last_number, open }, (asker, answer)) =
            (&self.masters.questions, oneshot::channel());
        let number = last_number.replace(last_number.get() + 1);
        open.borrow_mut().retain(|_, asker| !asker.is_closed());
        open.borrow_mut().insert(number, asker);
        self.masters.send(master, &ToMaster::WhoHolds { number, locks, epoch });
        // That master may have been deposed. But no other grants until this member has heard of it.
        timeout(PULSE, answer).await.ok()?.ok()?.filter(|_| owner() == Some((master, epoch)))
    }
}
