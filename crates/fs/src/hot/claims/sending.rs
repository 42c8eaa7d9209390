//! A node's own changes: claiming their names, recording their intents, and delivering those.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::rc::Rc;
use std::time::Duration;

use glockworks_format::intents;
use glockworks_lock::claims::{NameKey, Sender};
use glockworks_runtime::{Tasks, random, sleep, timeout};
use rustc_hash::FxHashSet;
use tokio::sync::Mutex;

use super::{Claim, Delivery, Grant, Intent, Recall, Seat, slots};
use crate::coherence::InodeState;
use crate::hot::{Answer, Work};
use crate::interface::{Error, InodeId, Result};
use crate::setback::{Attempt, Setback};
use crate::signal::Signal;
use crate::volume::claimed::{NameChange, key_of};
use crate::volume::entries::Child;
use crate::volume::{Owner, Step, Storage, Transaction};

/// A delivery costs a commit on each side. But it must come before a directory that is only being
/// read cools, or its first reader would have to make it hot again.
const DELIVERY_PAUSE: Duration = Duration::from_secs(1);
/// So many intents are delivered without the pause.
const FULL_DELIVERY: usize = 256;
/// With so many undelivered, changes go the slow way, which holds their callers back.
const KEPT_MAX: usize = 4 * FULL_DELIVERY;

pub(crate) enum Claimed<T> {
    Done(T),
    /// The new name stands for this instead.
    Occupied(Option<Child>),
    /// Nothing was changed. The host must make this change itself.
    Declined,
}

/// The claims in one directory.
struct Account {
    sender: RefCell<Sender<NameChange>>,
    /// Those of the undelivered intents, so that other names need no search.
    names: RefCell<FxHashSet<NameKey>>,
    claiming: Mutex<()>,
    /// The commit that has the latest intent.
    commit: Cell<u64>,
    filled: Signal,
}

/// Gives up the claim in flight, however its call ends.
struct InFlight<'a>(&'a Account);

impl Drop for InFlight<'_> {
    fn drop(&mut self) {
        self.0.sender.borrow_mut().close();
    }
}

pub(crate) struct Senders {
    accounts: RefCell<BTreeMap<InodeId, Rc<Account>>>,
    /// Numbers start anywhere, to keep clear of the intents that earlier users have left in the slot.
    first_number: u64,
    latest_number: Cell<u64>,
    untended: RefCell<Vec<InodeId>>,
    is_leaving: Cell<bool>,
    accounts_changed: Signal,
}

impl Default for Senders {
    fn default() -> Self {
        let first_number = random() >> 2;
        let (accounts, untended, is_leaving, accounts_changed) = Default::default();
        let latest_number = Cell::new(first_number);
        Self { accounts, first_number, latest_number, untended, is_leaving, accounts_changed }
    }
}

impl Claim {
    /// Each name with its index, and what it must stand for beforehand.
    pub(super) fn expectations(&self) -> impl Iterator<Item = (usize, &[u8], Option<Child>)> {
        let (names, expected) = (self.change.names(), [Some(self.change.child), self.replaced]);
        (0..2).filter_map(move |index| Some((index, names[index]?, expected[index])))
    }
}

impl Senders {
    /// Makes `change` together with `inodes_half`. The caller holds the locks of the directory, of
    /// the child, and of whatever is `replaced`.
    pub(crate) async fn change<T>(
        &self,
        node: &impl Seat,
        directory: &InodeState,
        (mut change, replaced): (NameChange, Option<Child>),
        mut inodes_half: impl FnMut(&mut Transaction) -> Step<T>,
    ) -> Attempt<Claimed<T>> {
        let (storage, target) = (node.storage(), change.child.target()?);
        if !directory.is_deferred()
            || change.child.is_directory()
            || change.from == change.to
            || !storage.latest_geometry().features().has_intents()
        {
            return Ok(Claimed::Declined);
        }
        let account = self.open_account(directory.id);
        let _alone = account.claiming.lock().await;
        if account.sender.borrow().kept() >= KEPT_MAX {
            return Ok(Claimed::Declined);
        }
        let own = change.to.as_ref().and_then(|name| account.latest_change(name));
        if let Some((_, found)) = own.filter(|&(_, found)| found != replaced) {
            return Ok(Claimed::Occupied(found));
        }
        self.latest_number.update(|number| number + 1);
        let number = self.latest_number.get();
        let claim = account.draw_up(number, change.clone(), replaced, storage);
        account.sender.borrow_mut().open(number);
        let _in_flight = InFlight(&account);
        let Grant { term, count, .. } = match node.ask(directory, Work::Claim(claim.into())).await {
            Ok(Answer::Granted(grant)) => grant,
            Ok(Answer::Occupied(found)) => return Ok(Claimed::Occupied(found)),
            Ok(_) | Err(Setback::Failed(Error::NoSpace)) => return Ok(Claimed::Declined),
            Err(setback) => return Err(setback),
        };
        let record = |at: &mut Transaction| {
            if !account.sender.borrow().is_open() {
                return Ok(None);
            }
            let (output, [from, to]) = (inodes_half(at)?, change.names());
            let (directory, term, grant) = (directory.id.0, term.0, count);
            let intent = intents::Intent { number, directory, term, grant, target, from, to };
            intents::add(at, at.slot_tree(), intent).map(|()| Some(output))
        };
        let output = match node.change_tree(record).await {
            Ok(Some(output)) => output,
            Ok(None) | Err(Setback::Failed(Error::NoSpace)) => return Ok(Claimed::Declined),
            Err(setback) => return Err(setback),
        };
        change.grant = count;
        account.names.borrow_mut().extend(change.names().into_iter().flatten().map(key_of));
        account.sender.borrow_mut().record(Intent { number, term, change });
        account.commit.set(storage.last_commit(Owner::Inode(node.space().slot_inode())));
        if account.sender.borrow().kept() >= FULL_DELIVERY {
            account.filled.raise();
        }
        Ok(Claimed::Done(output))
    }

    /// What `name` stands for, if this node has changed it and still has its claim.
    pub(crate) fn find(&self, directory: InodeId, name: &[u8]) -> Option<Option<Child>> {
        self.account(directory)?.latest_change(name).map(|(_, child)| child)
    }

    /// The commit that makes all of this node's changes to the names in `directory` durable.
    pub(crate) fn commit_of(&self, directory: InodeId) -> u64 {
        self.account(directory).map_or(0, |account| account.commit.get())
    }

    pub(crate) fn directories(&self) -> Vec<InodeId> {
        self.accounts.borrow().keys().copied().collect()
    }

    pub(super) fn numbers(&self) -> RangeInclusive<u64> {
        self.first_number..=self.latest_number.get()
    }

    pub(super) async fn deliver(&self, node: &impl Seat, recall: Recall) -> Attempt<Delivery> {
        Ok(match self.account(recall.directory) {
            Some(account) => account.deliver(node.storage(), recall.through).await?,
            None => Sender::new(self.latest_number.get()).deliver(recall.through),
        })
    }

    pub(crate) async fn deliver_now_and_then(&self, node: &impl Seat) {
        let tasks = Tasks::default();
        loop {
            self.accounts_changed.until(|| !self.untended.borrow().is_empty()).await;
            for directory in self.untended.take() {
                let node = node.clone();
                tasks.spawn(async move { node.claims().senders.tend(&node, directory).await });
            }
        }
    }

    /// For a node that is leaving.
    pub(crate) async fn deliver_everything(&self) {
        self.is_leaving.set(true);
        self.accounts.borrow().values().for_each(|account| account.filled.raise());
        self.accounts_changed.until(|| self.accounts.borrow().is_empty()).await;
    }

    async fn tend(&self, node: &impl Seat, directory: InodeId) {
        let account = self.open_account(directory);
        // Beyond the table's and this task's, each share in the account is a call's.
        while !account.sender.borrow().is_idle() || Rc::strong_count(&account) > 2 {
            let is_due = || {
                let sender = account.sender.borrow();
                sender.kept() >= FULL_DELIVERY || self.is_leaving.get() && !sender.is_idle()
            };
            _ = timeout(DELIVERY_PAUSE, account.filled.until(is_due)).await;
            if let Err(setback) = account.deliver_unasked(node, directory).await {
                tracing::warn!(directory = directory.0, ?setback, "could not deliver names yet");
                sleep(DELIVERY_PAUSE).await;
            }
        }
        self.accounts.borrow_mut().remove(&directory);
        self.accounts_changed.raise();
    }

    fn account(&self, directory: InodeId) -> Option<Rc<Account>> {
        self.accounts.borrow().get(&directory).cloned()
    }

    fn open_account(&self, directory: InodeId) -> Rc<Account> {
        let open = || {
            self.untended.borrow_mut().push(directory);
            self.accounts_changed.raise();
            let sender = RefCell::new(Sender::new(self.latest_number.get()));
            let (names, claiming, commit, filled) = Default::default();
            Rc::new(Account { sender, names, claiming, commit, filled })
        };
        Rc::clone(self.accounts.borrow_mut().entry(directory).or_insert_with(open))
    }
}

impl Account {
    /// The number of the undelivered intent that last changed `name`, and what it left there.
    fn latest_change(&self, name: &[u8]) -> Option<(u64, Option<Child>)> {
        self.names.borrow().get(&key_of(name))?;
        self.sender.borrow().undelivered().find_map(|it| Some((it.number, it.change.leaves(name)?)))
    }

    fn draw_up(
        &self,
        number: u64,
        change: NameChange,
        replaced: Option<Child>,
        storage: &Storage,
    ) -> Claim {
        let mut claim = Claim { number, change, replaced, after: [None; 2], stands_alone: false };
        let mut after = [None; 2];
        for (index, name, expected) in claim.expectations() {
            after[index] = self.latest_change(name).filter(|it| it.1 == expected).map(|it| it.0);
        }
        claim.after = after;
        // Whatever gave the child its old name changed the child too, and so commits with it.
        claim.stands_alone = claim.expectations().count() == 2
            && (replaced, after[1]) == (None, None)
            && storage.is_committed(Owner::Inode(claim.change.child.inode));
        claim
    }

    async fn deliver(&self, storage: &Storage, through: u64) -> Result<Delivery> {
        let delivery = self.sender.borrow_mut().deliver(through);
        self.names.borrow_mut().clear();
        storage.commit_through(self.commit.get()).await.map(|()| delivery)
    }

    async fn deliver_unasked(&self, node: &impl Seat, directory: InodeId) -> Attempt<()> {
        let delivery = self.deliver(node.storage(), 0).await?;
        node.visit(directory, || Work::Deliver(delivery.clone())).await?;
        let numbers = Vec::from_iter(delivery.intents.iter().map(|intent| intent.number));
        slots::strike(node, node.space().slot_inode(), &numbers).await?;
        self.sender.borrow_mut().forget(delivery.through);
        Ok(())
    }
}
