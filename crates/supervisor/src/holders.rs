//! Killing the holders of locks when the daemon cannot: it is dead, or frozen and fenced. And
//! killing a gateway's server, which would pass a refused call on to its client as a final answer.

use std::cell::RefCell;
use std::fs::File;
use std::rc::Rc;
use std::time::Duration;

use glockworks_machine::Machine;
use glockworks_machine::linux::killer::{Barred, Tree};
use glockworks_machine::linux::server_group::ServerGroup;
use glockworks_machine::linux::stakes::Stake;
use glockworks_machine::linux::{blocking, killer};
use glockworks_runtime::timeout;

use super::board::Board;
use super::channel::Charge;
use super::cover::Cover;
use super::last_purge;

/// For how long calls are refused at a time, while the killing goes on.
const TURN_OF_REFUSALS: Duration = Duration::from_secs(5);
/// The last purge waits for this, so it takes only a part of the lease that is left.
const LONGEST_LISTING: Duration = Duration::from_millis(200);
/// To read those that are waiting. A file that was closed just before a crash must not cost the power.
const TIME_FOR_RELEASES: Duration = Duration::from_millis(10);

/// How long the first error is put off for a listing, when a lease has not come back.
const LONGEST_LISTING_IN_A_LAPSE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Holders {
    /// Its lock tells the next daemon that somebody who has the tags is still there.
    list: Option<File>,
    server: Option<ServerGroup>,
    daemon: u32,
    /// From before the calls of the present lapse began to fail.
    families: RefCell<Tree>,
}

impl Holders {
    /// Call while the daemon lives, since the next one's list has the same name.
    pub fn of(charge: &Charge) -> Self {
        let open = |path| {
            let list = File::options().read(true).write(true).open(path);
            list.inspect_err(|error| tracing::error!(%error, "cannot open the list of locks")).ok()
        };
        let list = charge.locks.as_ref().and_then(open).filter(|it| it.try_lock_shared().is_ok());
        let server = charge.server.as_deref().and_then(|path| {
            let group = ServerGroup::open(path);
            group.inspect_err(|error| tracing::error!(%error, "cannot find the server")).ok()
        });
        Self { list, server, daemon: charge.processes[0], families: RefCell::default() }
    }

    /// Call before calls begin to fail.
    pub fn end_server(&self) {
        self.server.iter().for_each(ServerGroup::end);
    }

    /// Call before calls begin to fail. Until then a holder cannot end, since its close is held.
    pub async fn note_families(&self) {
        let tree = self.tree(LONGEST_LISTING_IN_A_LAPSE).await;
        self.families.replace(tree);
    }

    /// Whether a holder may have ended on an error, and left children that the daemon cannot trace.
    pub fn knows_families(&self) -> bool {
        !self.families.borrow().is_empty()
    }

    pub fn forget_families(&self) {
        self.families.take();
    }

    /// Runs the last purge, and kills the holders meanwhile. Any that are left are the next daemon's.
    pub async fn end_with_the_mount(&self, machine: &Rc<dyn Machine>, board: &Board) -> Cover {
        let tree = self.tree(LONGEST_LISTING.min(board.lease_left() / 4)).await;
        self.end_server();
        let mut killing = std::pin::pin!(self.kill_with(tree));
        let mut cover = last_purge::run(machine, board).await;
        let are_dead = loop {
            tokio::select! {
                biased;
                barred = &mut killing => break are_all_dead(barred),
                () = last_purge::refuse_for(machine, &mut cover, TURN_OF_REFUSALS) => {}
            }
        };
        if cover.has_open_files(board) {
            last_purge::refuse_for(machine, &mut cover, TIME_FOR_RELEASES).await;
        }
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

    /// Starts at once. Yields `None` if the list cannot be read.
    pub fn kill(&self) -> impl Future<Output = Option<Barred>> + use<> {
        self.kill_with(Tree::default())
    }

    fn kill_with(&self, mut recent: Tree) -> impl Future<Output = Option<Barred>> + use<> {
        let (stakes, daemon, earlier) = (self.stakes(), self.daemon, self.families.take());
        let is_read = stakes.is_some();
        let search = stakes.filter(|it| !it.is_empty()).map(|stakes| {
            blocking::start(move || {
                recent.recall(earlier);
                killer::kill_losers(stakes, recent, daemon)
            })
        });
        async move {
            match search {
                Some(search) => Some(search.await),
                None => is_read.then(Barred::default),
            }
        }
    }
}

fn are_all_dead(barred: Option<Barred>) -> bool {
    barred.is_some_and(|it| it.is_everybody_judged())
}
