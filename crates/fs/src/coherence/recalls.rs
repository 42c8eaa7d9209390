//! Telling a recall that has hung in the upper cache from one that is waiting for this node.
//!
//! Only one thing here can hold up a recall, which is taking the file's dirty pages. One that stands
//! still otherwise has hung. The node's other waits may then be waits for its own victims, so they
//! must not excuse it to the masters. Other excuses cannot be dropped like that, and where no lock is
//! at stake no master is watching. So a node that keeps another waiting also calls the roll of its threads.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use glockworks_runtime::{BEAT, Instant, beat, now, sleep, timeout};

use super::Locks;
use crate::interface::InodeId;

/// Work that is quicker than this holds nothing up.
pub(super) const NOTICEABLE: Duration = Duration::from_millis(250);
/// A roll call has as long as a demote. It is counted in turns, so that a pause uses up only one.
const ROLL_CALL_TURNS: u32 = 5;
const TURN: Duration = Duration::from_secs(1);

/// An inode, and a number from [`Node::next_number`](crate::node::Node::next_number).
type Key = (InodeId, u64);

#[derive(Default)]
pub(crate) struct Recalls {
    under_way: RefCell<BTreeMap<Key, Recall>>,
    /// When each began.
    hindrances: RefCell<BTreeMap<Key, Instant>>,
    pub(crate) missed_roll_call: Cell<bool>,
}

struct Recall {
    moved: Instant,
    /// Where pages have come down. A program that loops on `msync` must not cover for a hang.
    offsets: BTreeSet<u64>,
}

fn all_of(inode: InodeId) -> std::ops::RangeInclusive<Key> {
    (inode, 0)..=(inode, u64::MAX)
}

impl Recalls {
    pub(crate) async fn watch(&self, key: Key, recall: impl Future<Output = ()>) {
        self.under_way.borrow_mut().insert(key, Recall { moved: now(), offsets: BTreeSet::new() });
        let _watched = Watched(self, key);
        recall.await;
    }

    pub(crate) fn page_came_down(&self, inode: InodeId, offset: u64) {
        for (_, recall) in self.under_way.borrow_mut().range_mut(all_of(inode)) {
            if recall.moved.elapsed() >= NOTICEABLE && recall.offsets.insert(offset) {
                recall.moved = now();
            }
        }
    }

    /// The upper cache has dropped another part of the file.
    pub(crate) fn note_progress(&self, inode: InodeId) {
        let mut under_way = self.under_way.borrow_mut();
        under_way.range_mut(all_of(inode)).for_each(|(_, recall)| recall.moved = now());
    }

    /// While the result lives, the inode's recalls may be waiting for the caller.
    pub(crate) fn hinder(&self, key: Key) -> Hindrance<'_> {
        self.hindrances.borrow_mut().insert(key, now());
        Hindrance(self, key)
    }

    pub(crate) fn longest_stall(&self) -> Duration {
        let hindrances = self.hindrances.borrow();
        let under_way = self.under_way.borrow();
        let unhindered = under_way.iter().filter(|&(&(inode, _), _)| {
            let mut began = hindrances.range(all_of(inode)).map(|(_, began)| began);
            !began.any(|began| began.elapsed() >= NOTICEABLE)
        });
        unhindered.map(|(_, recall)| recall.moved.elapsed()).max().unwrap_or_default()
    }
}

impl Locks {
    /// Whatever else the node is waiting for, it cannot give up a lock without its threads. But
    /// while it has no disk they may all be waiting for that.
    pub(crate) async fn call_roll_during_callbacks(self: Rc<Self>) {
        let awaited =
            || self.node.member.oldest_callback().filter(|_| !self.node.member.is_without_disk());
        loop {
            beat(BEAT).await;
            let Some(since) = awaited() else { continue };
            self.give_up_if_hung(async {
                while awaited() == Some(since) {
                    sleep(NOTICEABLE).await;
                }
            })
            .await;
        }
    }

    /// For work in the upper cache that another node is waiting for. Its slowness proves nothing,
    /// since a user's program can be the cause.
    pub(crate) async fn give_up_if_hung<T>(&self, work: impl Future<Output = T>) -> T {
        let watch = async {
            while self.answers_roll_call().await {}
            self.recalls.missed_roll_call.set(true);
            self.node.member.give_up("its threads have hung, and another node is waiting for them");
            std::future::pending().await
        };
        tokio::select! {
            biased;
            output = work => output,
            never = watch => never,
        }
    }

    async fn answers_roll_call(&self) -> bool {
        sleep(TURN).await;
        let mut answer = self.upper.roll_call();
        for _ in 0..ROLL_CALL_TURNS {
            if timeout(TURN, &mut answer).await.is_ok() {
                return true;
            }
        }
        false
    }
}

struct Watched<'a>(&'a Recalls, Key);

impl Drop for Watched<'_> {
    fn drop(&mut self) {
        self.0.under_way.borrow_mut().remove(&self.1);
    }
}

pub(crate) struct Hindrance<'a>(&'a Recalls, Key);

impl Drop for Hindrance<'_> {
    fn drop(&mut self) {
        let Self(recalls, key) = *self;
        let began = recalls.hindrances.borrow_mut().remove(&key);
        for (_, recall) in recalls.under_way.borrow_mut().range_mut(all_of(key.0)) {
            if began.is_some_and(|began| began.elapsed() >= NOTICEABLE) {
                recall.moved = now();
            }
        }
    }
}
