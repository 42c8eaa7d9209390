//! Listing the nodes that may keep a tail in the file's record of losses.
//!
//! An append that was answered early is lost if its node dies with the host, and then nobody is left
//! who knows of it. So a host answers early only to those whom it has durably listed, and strikes them
//! all off as it resigns. Whoever finds a list knows that its host has died, and counts a loss unless
//! every node on it reports its tail.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use glockworks_cluster::{Incarnation, Tenure};
use glockworks_runtime::{Instant, now, sleep};
use tokio::sync::Mutex;

use super::MOST_BYTES;
use crate::hot::appends::Follower;
use crate::hot::{Deferred, Hosts, Site, Work};
use crate::interface::InodeId;
use crate::peers::watchers::Whom;
use crate::setback::{Attempt, Setback};
use crate::volume::Owner;
use crate::volume::losses::list_keepers;

/// One that stayed listed would raise a false alarm by going at about the same time as the host.
const LONGEST_IDLENESS: Duration = Duration::from_secs(2);

/// The host's side, for one tenure.
#[derive(Default)]
pub(super) struct Keepers {
    /// Durably, each with the time of its last append.
    listed: RefCell<BTreeMap<Incarnation, Instant>>,
    may_have_a_list: Cell<bool>,
    reviewed_in: Cell<Option<Tenure>>,
    changing: Mutex<()>,
}

impl Keepers {
    pub(super) fn has(&self, node: Incarnation) -> bool {
        self.listed.borrow().contains_key(&node)
    }

    fn all(&self) -> Vec<Incarnation> {
        self.listed.borrow().keys().copied().collect()
    }
}

impl Site<'_> {
    /// Call before each piece of work.
    pub(crate) async fn update_keepers(
        &self,
        (deferred, tenure): (&Rc<Deferred>, Tenure),
        work: &Work,
        followers: &[Follower],
    ) -> Attempt<()> {
        let keepers = &deferred.tails.keepers;
        match work {
            Work::Append { data, .. } if data.len() <= MOST_BYTES && self.hosts.keeps_records() => {
                let mut new = Vec::new();
                for sender in followers.iter().map(|it| it.caller).chain([self.caller]) {
                    match keepers.listed.borrow_mut().get_mut(&sender) {
                        Some(last_append) => *last_append = now(),
                        None if sender == self.hosts.node.member.incarnation() => {}
                        None => new.push(sender),
                    }
                }
                // A log that has readers gives no early answers.
                let has_readers = || {
                    let watchers = self.enter().map(|_pass| self.hosts.sizes.watchers(self.state));
                    watchers.map(|it| it.are_behind(u64::MAX, Whom::Readers))
                };
                if !new.is_empty() && !has_readers()? {
                    match Box::pin(self.add_keepers((deferred, tenure), new)).await {
                        // The append then waits for its commit.
                        Ok(()) | Err(Setback::Failed(_)) => {}
                        Err(setback) => return Err(setback),
                    }
                }
                Ok(())
            }
            // What a sync has confirmed must raise no alarm.
            Work::Commit | Work::CountLosses if keepers.has(self.caller) => {
                let _alone = keepers.changing.lock().await;
                keepers.listed.borrow_mut().remove(&self.caller);
                let all = keepers.all();
                Box::pin(self.transact(|change| list_keepers(change, self.inode(), &all))).await
            }
            _ => Ok(()),
        }
    }

    async fn add_keepers(
        &self,
        (deferred, tenure): (&Rc<Deferred>, Tenure),
        new: Vec<Incarnation>,
    ) -> Attempt<()> {
        let (keepers, inode) = (&deferred.tails.keepers, self.inode());
        let _alone = keepers.changing.lock().await;
        let _pass = self.enter()?;
        keepers.may_have_a_list.set(true);
        if keepers.reviewed_in.replace(Some(tenure)) != Some(tenure) {
            let review = Rc::clone(self.hosts).review_keepers(inode, Rc::clone(deferred), tenure);
            self.hosts.node.tasks.spawn(review);
        }
        let all = [keepers.all(), new.clone()].concat();
        self.transact(|change| list_keepers(change, inode, &all)).await?;
        self.hosts.node.storage.commit(Owner::Inode(inode)).await?;
        keepers.listed.borrow_mut().extend(new.into_iter().map(|it| (it, now())));
        Ok(())
    }
}

impl Hosts {
    async fn review_keepers(
        self: Rc<Self>,
        inode: InodeId,
        deferred: Rc<Deferred>,
        tenure: Tenure,
    ) {
        let keepers = &deferred.tails.keepers;
        loop {
            sleep(LONGEST_IDLENESS / 2).await;
            let _alone = keepers.changing.lock().await;
            let Some(_pass) = deferred.enter(tenure) else { return };
            keepers.listed.borrow_mut().retain(|_, last| last.elapsed() < LONGEST_IDLENESS);
            let all = keepers.all();
            let write =
                async || self.node.transact(|change| list_keepers(change, inode, &all)).await;
            if Box::pin(self.node.call_patiently(write)).await.is_ok() && all.is_empty() {
                keepers.may_have_a_list.set(false);
                return keepers.reviewed_in.set(None);
            }
        }
    }

    /// For a host that has resigned. The same commit has all that it has answered.
    pub(in crate::hot) async fn strike_keepers_off(
        self: &Rc<Self>,
        inode: InodeId,
        deferred: &Deferred,
    ) {
        let keepers = &deferred.tails.keepers;
        keepers.listed.take();
        if keepers.may_have_a_list.take() {
            let strike =
                async || self.node.transact(|change| list_keepers(change, inode, &[])).await;
            let _may_raise_a_false_alarm = Box::pin(self.insist(strike)).await;
        }
    }
}
