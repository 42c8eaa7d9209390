//! Granting reservations for a directory's host, and asking for them.
//!
//! A deputy needs no lock and reads nothing. It only sees to it that no two senders get one name.

use std::cell::RefCell;
use std::collections::hash_map::Entry;
use std::rc::Rc;
use std::time::Duration;

use glockworks_cluster::{Incarnation, Member};
use glockworks_lock::claims::{NameKey, SplitId, Term};
use glockworks_runtime::{Tasks, sleep, timeout};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use super::Seat;
use super::sending::KEPT_MAX;
use crate::peers::messages::Message;

/// Giving up ends the split, which costs each sender a recall.
const PATIENCE: Duration = Duration::from_millis(250);
/// Nobody tells a deputy that its split has ended. It drops a share that has not grown for this long.
const LONGEST_IDLENESS: Duration = Duration::from_secs(2);
/// Over all shares. They take up to 18 bytes each.
const MOST_NAMES: usize = 800_000;
const MOST_SHARES: usize = 16;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Split {
    pub(super) id: SplitId,
    pub(super) deputies: Vec<Incarnation>,
}

/// A host's answer that sends a sender to the deputies, for this reservation and those that follow.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Referral {
    pub(super) split: Split,
    pub(super) term: Term,
    /// How many undelivered intents it may have. The host must be sure of room for them.
    pub(super) allowance: usize,
}

impl Referral {
    pub(in crate::hot) fn is_well_formed(&self) -> bool {
        !self.split.deputies.is_empty() && (1..=KEPT_MAX).contains(&self.allowance)
    }
}

impl Split {
    pub(super) fn share_of(&self, name: NameKey) -> usize {
        (name.0 % self.deputies.len() as u64) as usize
    }

    pub(super) async fn reserve(&self, node: &impl Seat, name: NameKey) -> bool {
        let deputy = self.deputies[self.share_of(name)];
        match deputy == node.member().incarnation() {
            true => node.claims().deputy.reserve(self.id, name),
            false => ask(node.member(), deputy, Message::Reserve(self.id, name)).await,
        }
    }
}

/// It is never sent again: a share that began twice could grant a name twice.
pub(super) async fn ask(member: &Member, deputy: Incarnation, message: Message<()>) -> bool {
    let answer = timeout(PATIENCE, member.call(deputy, message.encode())).await;
    matches!(answer, Ok(Ok(answer)) if postcard::from_bytes(&answer) == Ok(true))
}

/// The names that this node must refuse, in each split of which it has a share.
#[derive(Default)]
pub(crate) struct Deputy(RefCell<FxHashMap<SplitId, FxHashSet<NameKey>>>);

impl Deputy {
    pub(crate) fn begin(self: &Rc<Self>, tasks: &Tasks, id: SplitId, taken: Vec<NameKey>) -> bool {
        let has_room =
            self.0.borrow().len() < MOST_SHARES && self.names() + taken.len() < MOST_NAMES;
        match self.0.borrow_mut().entry(id) {
            Entry::Vacant(share) if has_room => share.insert(FxHashSet::from_iter(taken)),
            _ => return false,
        };
        tasks.spawn(Rc::clone(self).drop_when_idle(id));
        true
    }

    pub(crate) fn reserve(&self, id: SplitId, name: NameKey) -> bool {
        self.names() < MOST_NAMES
            && self.0.borrow_mut().get_mut(&id).is_some_and(|taken| taken.insert(name))
    }

    fn names(&self) -> usize {
        self.0.borrow().values().map(FxHashSet::len).sum()
    }

    async fn drop_when_idle(self: Rc<Self>, id: SplitId) {
        let (size, mut before) = (|| Some(self.0.borrow()[&id].len()), None);
        while std::mem::replace(&mut before, size()) != size() {
            sleep(LONGEST_IDLENESS).await;
        }
        self.0.borrow_mut().remove(&id);
    }
}
