//! Keeping other nodes from changing names for a moment, so that a call that lost a race cannot
//! lose again.
//!
//! Such a call shows us its names one at a time, in no order, so it cannot take the locks of their
//! inodes: whoever held one of those might be waiting for another that the call had. Instead each
//! directory has a *gate*. Every change of names holds its directories' gates shared, which costs
//! nothing once they are cached, and it holds no lock of an inode while it waits for one. To freeze
//! a directory, a node takes its gate exclusively. Only the node that has the lock on the tree may
//! do that, so no two nodes ever wait for each other's gates.
//!
//! These locks are then *kept* rather than held: no other node gets them, but this node's calls use
//! them as ever. The call may never come back, so the keeping is always timed.

use std::cell::RefCell;
use std::hash::BuildHasher;
use std::rc::{Rc, Weak};
use std::time::Duration;

use glockworks_cluster::{Holder, Kind, LockError, LockId, Mode, Request, Wait};
use glockworks_runtime::{now, sleep, timeout_at};
use rustc_hash::FxBuildHasher;
use smallvec::{SmallVec, smallvec};

use super::Names;
use crate::interface::{InodeId, Kept, Turn};
use crate::node::patient;
use crate::setback::Attempt;

/// Well short of the time after which the masters blame a node for keeping a lock.
const LONGEST_TURN: Duration = Duration::from_secs(3);
/// A call that comes later than this waits for the next turn, so that it has time to finish.
const LATEST_JOINING: Duration = Duration::from_secs(1);
const PAUSE: Duration = Duration::from_millis(2);
/// Directories share gates, so that a node soon has all that it needs cached.
const GATES: u64 = 256;

#[derive(Default)]
pub(crate) struct LatestTurn(RefCell<Weak<Turn>>);

impl LatestTurn {
    fn running(&self) -> Option<Rc<Turn>> {
        self.0.borrow().upgrade().filter(|turn| !turn.has_ended())
    }
}

fn gate_of(directory: InodeId) -> LockId {
    LockId::new(Kind::Gate, FxBuildHasher.hash_one(directory) % GATES, 0)
}

impl Names {
    /// Every change of a name holds this throughout. The caller holds no inode's lock.
    pub(super) async fn pass_gate(&self, directory: InodeId) -> Attempt<Holder> {
        Ok(self.node.member.acquire(gate_of(directory), patient(Mode::Shared)).await?)
    }

    /// As [`Self::pass_gate`], for a rename. It never waits for one gate while it holds the other,
    /// since the node that has frozen the one may want the other next.
    pub(super) async fn pass_gates(
        &self,
        [mut first, mut second]: [InodeId; 2],
    ) -> Attempt<SmallVec<[Holder; 2]>> {
        loop {
            let held = self.pass_gate(first).await?;
            if gate_of(first) == gate_of(second) {
                return Ok(smallvec![held]);
            }
            let attempt = Request::new(Mode::Shared, Wait::Try);
            match self.node.member.acquire(gate_of(second), attempt).await {
                Ok(other) => return Ok(smallvec![held, other]),
                Err(LockError::WouldBlock { .. }) => (first, second) = (second, first),
                Err(error) => return Err(error.into()),
            }
        }
    }

    pub(crate) async fn keep_tree(self: &Rc<Self>) -> Attempt<Kept> {
        loop {
            match self.latest_turn.running() {
                Some(turn) if turn.began.elapsed() < LATEST_JOINING => return Ok(Kept(Some(turn))),
                Some(too_old) => drop(too_old),
                None => {
                    let tree = self.lock_tree().await?;
                    if self.latest_turn.running().is_none() {
                        return Ok(Kept(Some(self.begin_turn(&tree))));
                    }
                    continue;
                }
            }
            sleep(PAUSE).await;
        }
    }

    pub(crate) async fn keep_names(&self, kept: &Kept, directory: InodeId) -> Attempt<()> {
        let Some(turn) = &kept.0 else { return Ok(()) };
        let gate = self.node.member.acquire(gate_of(directory), patient(Mode::Exclusive));
        if let Ok(gate) = timeout_at(turn.began + LONGEST_TURN, gate).await
            && !turn.has_ended()
        {
            turn.keepers.borrow_mut().push(gate?.keep());
            return Ok(());
        }
        turn.keepers.take();
        Ok(())
    }

    fn begin_turn(&self, tree: &Holder) -> Rc<Turn> {
        let turn = Rc::new(Turn { began: now(), keepers: vec![tree.keep()].into() });
        self.latest_turn.0.replace(Rc::downgrade(&turn));
        let timed = Rc::downgrade(&turn);
        self.node.tasks.spawn(async move {
            sleep(LONGEST_TURN).await;
            timed.upgrade().inspect(|turn| drop(turn.keepers.take()));
        });
        turn
    }
}
