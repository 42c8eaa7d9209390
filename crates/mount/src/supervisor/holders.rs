//! Killing the holders of locks when the daemon cannot: it is dead, frozen, cut off or revoked.

use std::convert::Infallible;
use std::fs::File;
use std::rc::Rc;
use std::time::Duration;

use futures::future::OptionFuture;
use glockworks_runtime::{sleep, timeout};

use super::board::Board;
use super::channel::Charge;
use super::cover::Cover;
use super::last_purge;
use crate::linux::killer::Tree;
use crate::linux::stakes::Stake;
use crate::linux::{blocking, killer};
use crate::machine::Machine;

/// A node that has had neither a lease nor a word from its masters for so long has been fenced,
/// unless the whole farm is down. It cannot tell which.
const LONGEST_DOUBT: Duration = Duration::from_secs(20);
/// For a daemon that has just woken with its machine. After both, calls are failing too.
const LAST_CHANCE: Duration = Duration::from_secs(5);
/// The last purge waits for this, so it takes only a part of the lease that is left.
const LONGEST_LISTING: Duration = Duration::from_millis(200);

pub struct Holders {
    /// Its lock tells the next daemon that somebody who has the tags is still there.
    list: Option<File>,
    daemon: u32,
}

impl Holders {
    /// Call while the daemon lives, since the next one's list has the same name.
    pub fn of(charge: &Charge) -> Self {
        let open = |path| {
            let list = File::options().read(true).write(true).open(path);
            list.inspect_err(|error| tracing::error!(%error, "cannot open the list of locks")).ok()
        };
        let list = charge.locks.as_ref().and_then(open).filter(|it| it.try_lock_shared().is_ok());
        Self { list, daemon: charge.processes[0] }
    }

    pub async fn kill_when_left_out(&self, board: &Board) -> Infallible {
        let patience = || LONGEST_DOUBT.saturating_sub(board.time_out_of_touch());
        let mut are_dead = false;
        loop {
            while !patience().is_zero() {
                are_dead = false;
                sleep(patience()).await;
            }
            let tree = if are_dead { Tree::default() } else { self.tree(LAST_CHANCE).await };
            sleep(LAST_CHANCE).await;
            if patience().is_zero() && !are_dead {
                are_dead = self.kill(tree).await;
            }
        }
    }

    /// Runs the last purge, and kills the holders meanwhile. Any that are left are the next daemon's.
    pub async fn end_with_the_mount(&self, machine: &Rc<dyn Machine>, board: &Board) -> Cover {
        let tree = self.tree(LONGEST_LISTING.min(board.lease_left() / 4)).await;
        let mut killing = std::pin::pin!(self.kill(tree));
        let mut cover = last_purge::run(machine, board).await;
        let are_dead = loop {
            tokio::select! {
                biased;
                are_dead = &mut killing => break are_dead,
                () = last_purge::refuse_for(machine, &mut cover, LAST_CHANCE) => {}
            }
        };
        if let Some(list) = self.list.as_ref().filter(|_| are_dead) {
            let _or_they_are_looked_for_again = list.set_len(0);
        }
        cover
    }

    fn stakes(&self) -> Option<Vec<Stake>> {
        Stake::listed_in(self.list.as_ref()?).ok()
    }

    /// Empty if nobody has a lock, or it cannot be had in time.
    async fn tree(&self, patience: Duration) -> Tree {
        if self.stakes().is_none_or(|stakes| stakes.is_empty()) {
            return Tree::default();
        }
        let tree = timeout(patience, blocking::start(Tree::at_present)).await;
        tree.ok().and_then(Result::ok).unwrap_or_default()
    }

    /// Starts at once. Yields whether all of them are known to be dead.
    fn kill(&self, earlier: Tree) -> impl Future<Output = bool> + use<> {
        let (stakes, daemon) = (self.stakes(), self.daemon);
        let is_read = stakes.is_some();
        let search = stakes.filter(|it| !it.is_empty()).map(|stakes| {
            blocking::start(move || {
                killer::kill_losers(stakes, earlier, daemon).is_everybody_judged()
            })
        });
        async move { OptionFuture::from(search).await.unwrap_or(is_read) }
    }
}
