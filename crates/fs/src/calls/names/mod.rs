//! Directories and the names in them.
//!
//! A change to a name has two halves: the directory's ([`entries`]) and the named inode's
//! ([`links`]). It needs both inodes' locks. If both are here, one transaction does both halves.
//! If the directory is hot, its host does the one half and this node the other, and [`links`]
//! keeps them consistent through a crash of either.

pub(super) mod borders;
mod create;
mod keeping;
mod known;
mod links;
mod lookup;
mod remove;
mod rename;
mod route;
mod scout;

use std::cell::RefCell;
use std::rc::Rc;

use self::keeping::LatestTurn;
use self::route::Route;
use self::scout::LatestWalk;
use super::Calls;
use crate::coherence::LockSet;
use crate::coherence::Locks;
use crate::hot::Hosts;
use crate::interface::InodeId;
use crate::node::Node;
use crate::node::stillness::Promise;
use crate::node::{Remedies, Remedy};
use crate::peers::Peers;
use crate::peers::allowances::draw;
use crate::setback::Attempt;
use crate::volume::charges::Budget;
use crate::volume::shortage::Search;
use crate::volume::{Owner, Step, Transaction};

/// The calls on names.
pub(crate) struct Names {
    pub(crate) node: Rc<Node>,
    pub(crate) locks: Rc<Locks>,
    pub(crate) peers: Rc<Peers>,
    pub(crate) hosts: Rc<Hosts>,
    pub(crate) calls: Rc<Calls>,
    latest_turn: LatestTurn,
    latest_walk: LatestWalk,
    route: RefCell<Route>,
}

impl Names {
    pub(crate) fn new(calls: Rc<Calls>) -> Self {
        Self {
            node: Rc::clone(&calls.node),
            locks: Rc::clone(&calls.locks),
            peers: Rc::clone(&calls.peers),
            hosts: Rc::clone(&calls.hosts),
            calls,
            latest_turn: Default::default(),
            latest_walk: Default::default(),
            route: Default::default(),
        }
    }

    /// Runs one transaction on all of `locks`, becoming the host of those that are deferred.
    async fn transact_on<T>(
        self: &Rc<Self>,
        locks: &LockSet,
        body: impl FnMut(&mut Transaction) -> Step<T>,
    ) -> Attempt<T> {
        let mut passes = Vec::new();
        for state in locks.states() {
            if let Some(deferred) = state.deferred() {
                passes.push(self.hosts.become_host(state.id, &deferred).await?);
            }
        }
        let outcome = self.node.transact(body).await;
        drop(passes);
        // Other nodes see only what is durable of a deferred inode.
        for state in locks.states() {
            if state.is_deferred() {
                self.node.storage.commit(Owner::Inode(state.id)).await?;
                self.node.confirm_lease().await;
            }
        }
        outcome
    }
}

impl Remedies for Names {
    fn settle_doubt(self: Rc<Self>, inode: InodeId) -> Remedy {
        Box::pin(async move { self.settle_link_count(inode).await })
    }

    fn make_new_version(self: Rc<Self>, inode: InodeId) -> Remedy {
        Box::pin(async move { self.locks.save_new_version(inode).await })
    }

    fn draw_allowance(self: Rc<Self>, budget: Budget, growth: i64, search: Search) -> Remedy {
        Box::pin(async move { draw(&self.peers, budget, growth, search).await })
    }

    fn call_in_promises(self: Rc<Self>, budget: Budget) -> Remedy {
        Box::pin(async move {
            self.hosts.call_in_promises(Some(budget)).await;
            Ok(())
        })
    }

    fn recall_claims(self: Rc<Self>, directory: InodeId, slot: Option<u32>) -> Remedy {
        Box::pin(async move { self.hosts.claims.recaller.meet(&self.hosts, directory, slot).await })
    }

    fn end_stillness(self: Rc<Self>, promise: Promise) -> Remedy {
        Box::pin(async move {
            self.peers.tell_of_stirring(promise).await;
            Ok(())
        })
    }
}
