//! Listing the nodes that may keep a tail in the file's record of losses.
//!
//! An append that was answered early is lost if its node dies with the host, and then nobody is left
//! who knows of it. So a host answers early only to those whom it has durably listed, and strikes them
//! all off as it resigns. Whoever finds a list knows that its host has died, and counts a loss unless
//! every node on it reports its tail.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use glockworks_cluster::{Incarnation, Tenure};
use glockworks_runtime::{Instant, now, sleep};
use tokio::sync::Mutex;

use super::LONGEST_PIECE;
use crate::hot::appends::Follower;
use crate::hot::{Deferred, Hosts, Site, Work};
use crate::interface::InodeId;
use crate::setback::{Attempt, Setback};
use crate::volume::losses::list_keepers;
use crate::volume::{Owner, Storage};

/// A node that is listed would raise a false alarm by going at about the same time as the host.
/// So all are struck off once the log has been idle for this long.
const LONGEST_IDLENESS: Duration = Duration::from_secs(2);
/// While others append, one may be idle for longer. Most of a farm's appends to one job's log come
/// seconds after their node's last, and would each wait for a commit.
const LONGEST_ABSENCE: Duration = Duration::from_secs(30);

/// The host's side, for one tenure.
#[derive(Default)]
pub(super) struct Keepers {
    listed: RefCell<BTreeMap<Incarnation, Listing>>,
    /// Those that a sync has struck off, each with whether it has appended since its last. One that
    /// syncs every line gains nothing by early answers, and would pay a commit to be struck off again.
    syncers: RefCell<BTreeMap<Incarnation, bool>>,
    may_have_a_list: Cell<bool>,
    reviewed_in: Cell<Option<Tenure>>,
    /// Is never held across a commit, which all who are waiting must be able to share.
    changing: Mutex<()>,
}

struct Listing {
    /// It counts once this is durable.
    commit: u64,
    last_append: Instant,
}

impl Keepers {
    pub(super) fn has_durably(&self, node: Incarnation, storage: &Storage) -> bool {
        self.listed.borrow().get(&node).is_some_and(|it| storage.is_durable(it.commit))
    }

    fn all(&self) -> BTreeSet<Incarnation> {
        self.listed.borrow().keys().copied().collect()
    }

    fn strike_the_idle_off(&self, is_member: impl Fn(Incarnation) -> bool) {
        let mut listed = self.listed.borrow_mut();
        let is_in_use = listed.values().any(|it| it.last_append.elapsed() < LONGEST_IDLENESS);
        listed.retain(|&node, it| {
            is_in_use && is_member(node) && it.last_append.elapsed() < LONGEST_ABSENCE
        });
    }

    /// Returns whether `node` should be listed now.
    fn note_append(&self, node: Incarnation) -> bool {
        if let Some(listing) = self.listed.borrow_mut().get_mut(&node) {
            listing.last_append = now();
            return false;
        }
        let mut syncers = self.syncers.borrow_mut();
        syncers.get_mut(&node).is_none_or(|has_appended| std::mem::replace(has_appended, true))
    }

    /// Returns whether `node` must be struck off.
    fn note_sync(&self, node: Incarnation) -> bool {
        let (is_listed, mut syncers) =
            (self.listed.borrow().contains_key(&node), self.syncers.borrow_mut());
        if is_listed || syncers.contains_key(&node) {
            syncers.insert(node, false);
        }
        is_listed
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
            Work::Append { data, .. } if data.len() <= LONGEST_PIECE => {
                let senders = followers.iter().map(|it| it.caller).chain([self.caller]);
                let others = senders.filter(|&it| it != self.hosts.node.member.incarnation());
                let new = Vec::from_iter(others.filter(|&it| keepers.note_append(it)));
                if !new.is_empty() {
                    match Box::pin(self.add_keepers((deferred, tenure), new)).await {
                        Ok(()) | Err(Setback::Failed(_)) => {}
                        Err(setback) => return Err(setback),
                    }
                }
                Ok(())
            }
            // What a sync has confirmed must raise no alarm.
            Work::Commit | Work::CountLosses if keepers.note_sync(self.caller) => {
                let _alone = keepers.changing.lock().await;
                keepers.listed.borrow_mut().remove(&self.caller);
                let all = Vec::from_iter(keepers.all());
                Box::pin(self.transact(|change| list_keepers(change, self.inode(), &all))).await
            }
            _ => Ok(()),
        }
    }

    /// It asks for no commit. Their appends cannot be answered early yet, so theirs will have this too.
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
        let mut all = keepers.all();
        all.extend(&new);
        let all = Vec::from_iter(all);
        self.transact(|change| list_keepers(change, inode, &all)).await?;
        let commit = self.hosts.node.storage.last_commit(Owner::Inode(inode));
        let listings = new.into_iter().map(|it| (it, Listing { commit, last_append: now() }));
        keepers.listed.borrow_mut().extend(listings);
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
            keepers.strike_the_idle_off(|it| self.node.member.is_member(it));
            let all = Vec::from_iter(keepers.all());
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
        keepers.syncers.take();
        if keepers.may_have_a_list.take() {
            let strike =
                async || self.node.transact(|change| list_keepers(change, inode, &[])).await;
            let _may_raise_a_false_alarm = Box::pin(self.insist(strike)).await;
        }
    }
}
