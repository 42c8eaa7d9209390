//! Listing the nodes that may keep a tail in the file's record of losses.
//!
//! An append that was answered early is lost if its node dies with the host, and then nobody is left
//! who knows of it. So a host answers early only to those whom it has durably listed, and strikes them
//! all off as it resigns. Whoever finds a list knows that its host has died, and counts a loss unless
//! every node on it reports its tail.
//!
//! A file that more than a few nodes use gets a *wide* list, of the whole farm, so that no newcomer
//! costs a commit. Its host then answers their entries in the record early too.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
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
use crate::volume::losses::{FEW_KEEPERS, list_keepers};

/// One that stayed listed would raise a false alarm by going at about the same time as the host.
const LONGEST_IDLENESS: Duration = Duration::from_secs(2);

/// The host's side, for one tenure.
#[derive(Default)]
pub(super) struct Keepers {
    /// Durably.
    listed: RefCell<BTreeSet<Incarnation>>,
    /// When each node last appended, or entered itself.
    users: RefCell<BTreeMap<Incarnation, Instant>>,
    may_have_a_list: Cell<bool>,
    reviewed_in: Cell<Option<Tenure>>,
    changing: Mutex<()>,
}

impl Keepers {
    pub(super) fn has(&self, node: Incarnation) -> bool {
        self.listed.borrow().contains(&node)
    }

    fn all(&self) -> Vec<Incarnation> {
        self.listed.borrow().iter().copied().collect()
    }

    fn is_wide(&self) -> bool {
        self.listed.borrow().len() > FEW_KEEPERS
    }

    fn has_many_users(&self) -> bool {
        self.users.borrow_mut().retain(|_, last| last.elapsed() < LONGEST_IDLENESS);
        self.users.borrow().len() > FEW_KEEPERS
    }
}

impl Site<'_> {
    /// For a change of the caller's entry that has just been made.
    pub(crate) fn may_answer_early(&self) -> bool {
        let keepers = self.deferred().map(|it| &it.tails.keepers);
        keepers.is_some_and(|it| it.is_wide() && it.has(self.caller))
    }

    /// Call before each piece of work.
    pub(crate) async fn update_keepers(
        &self,
        (deferred, tenure): (&Rc<Deferred>, Tenure),
        work: &Work,
        followers: &[Follower],
    ) -> Attempt<()> {
        let keepers = &deferred.tails.keepers;
        match work {
            Work::Append { data, .. } if data.len() <= MOST_BYTES && self.node.keeps_records() => {
                let mut new = Vec::new();
                for sender in followers.iter().map(|it| it.caller).chain([self.caller]) {
                    if sender != self.node.member.incarnation() {
                        keepers.users.borrow_mut().insert(sender, now());
                        new.extend((!keepers.has(sender)).then_some(sender));
                    }
                }
                // A log that has readers gives no early answers.
                let has_readers = || {
                    let watchers = self.enter().map(|_pass| self.node.watchers(self.state));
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
            Work::Prepare { enters: true, .. } if self.caller != self.node.member.incarnation() => {
                keepers.users.borrow_mut().insert(self.caller, now());
                if keepers.is_wide() && keepers.has(self.caller) || !keepers.has_many_users() {
                    return Ok(());
                }
                match Box::pin(self.add_keepers((deferred, tenure), vec![self.caller])).await {
                    Ok(()) | Err(Setback::Failed(_)) => Ok(()),
                    Err(setback) => Err(setback),
                }
            }
            // What a sync has confirmed must raise no alarm, unless that would cost many nodes a commit each.
            Work::Commit | Work::CountLosses if keepers.has(self.caller) && !keepers.is_wide() => {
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
            let review = Rc::clone(self.node).review_keepers(inode, Rc::clone(deferred), tenure);
            self.node.tasks.spawn(review);
        }
        let mut all = BTreeSet::from_iter(keepers.all().into_iter().chain(new));
        if all.len() > FEW_KEEPERS || keepers.has_many_users() {
            let (view, own) = (self.node.member.view(), self.node.member.incarnation());
            all.extend(view.live().map(|(it, _)| it).filter(|&it| it != own));
        }
        if all != *keepers.listed.borrow() {
            let list = Vec::from_iter(all.iter().copied());
            self.transact(|change| list_keepers(change, inode, &list)).await?;
            self.node.storage.commit(Owner::Inode(inode)).await?;
            keepers.listed.replace(all);
        }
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
            keepers.users.borrow_mut().retain(|_, last| last.elapsed() < LONGEST_IDLENESS);
            let stays_wide = keepers.is_wide() && !keepers.users.borrow().is_empty();
            keepers.listed.borrow_mut().retain(|it| match stays_wide {
                true => self.member.is_member(*it),
                false => keepers.users.borrow().contains_key(it),
            });
            let all = keepers.all();
            let write = async || self.transact(|change| list_keepers(change, inode, &all)).await;
            if Box::pin(self.call_patiently(write)).await.is_ok() && all.is_empty() {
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
        keepers.users.take();
        if keepers.may_have_a_list.take() {
            let strike = async || self.transact(|change| list_keepers(change, inode, &[])).await;
            let _may_raise_a_false_alarm = Box::pin(self.insist(strike)).await;
        }
    }
}
