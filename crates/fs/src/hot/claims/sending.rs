//! A node's own changes: claiming their names, recording their intents, and delivering those.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::rc::Rc;
use std::time::Duration;

use futures::future::Either;
use glockworks_format::intents::{self, Stamp};
use glockworks_lock::claims::Sender;
use glockworks_runtime::{Tasks, random, sleep, timeout, wall_clock};

use super::account::Account;
use super::{Delivery, Intent, Seat};
use crate::coherence::InodeState;
use crate::hot::{Answer, Work, answer};
use crate::interface::{Error, InodeId};
use crate::peers::messages::Recall;
use crate::setback::{Attempt, Setback};
use crate::signal::Signal;
use crate::volume::claimed::NameChange;
use crate::volume::entries::Child;
use crate::volume::{Owner, Step, Transaction};

/// A delivery costs a commit on each side. But it must come before a directory that is only being
/// read cools, or its first reader would have to make it hot again.
const DELIVERY_PAUSE: Duration = Duration::from_secs(1);
/// With so many undelivered, changes go the slow way, which holds their callers back. A quarter of
/// that is delivered without the pause.
pub(super) const KEPT_MAX: usize = 1024;

pub(crate) struct Wanted {
    pub(crate) change: NameChange,
    /// What the new name must stand for beforehand.
    pub(crate) replaced: Option<Child>,
    /// The old name is known to stand for the child, since the child's lock was taken.
    pub(crate) is_confirmed: bool,
    /// It must outlive this node: as a bequest, or else by a commit.
    pub(crate) must_last: bool,
}

pub(crate) enum Claimed<T> {
    Done(T),
    /// The new name stands for this instead.
    Occupied(Option<Child>),
    /// Nothing was changed. The host must make this change itself.
    Declined,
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

fn is_full(account: &Account) -> bool {
    account.kept() >= account.referral().map_or(KEPT_MAX, |it| it.allowance).div_ceil(4)
}

impl Senders {
    /// Makes the change together with `inodes_half`. The caller holds the locks of the directory, of
    /// the child, and of whatever is replaced.
    pub(crate) async fn change<T>(
        &self,
        node: &impl Seat,
        directory: &InodeState,
        wanted: Wanted,
        mut inodes_half: impl FnMut(&mut Transaction) -> Step<T>,
    ) -> Attempt<Claimed<T>> {
        let Wanted { ref change, replaced, must_last, .. } = wanted;
        let (storage, target) = (node.storage(), change.child.target()?);
        if !directory.is_deferred()
            || change.child.is_directory()
            || change.from == change.to
            || !storage.latest_geometry().features().has_intents()
        {
            return Ok(Claimed::Declined);
        }
        let account = self.open_account(directory.id);
        let turn = account.turn().await;
        if account.kept() >= KEPT_MAX {
            return Ok(Claimed::Declined);
        }
        let own = change.to.as_ref().and_then(|name| account.find(name));
        if let Some(found) = own.filter(|&found| found != replaced) {
            return Ok(Claimed::Occupied(found));
        }
        let reserved = turn.take_reservation_for(change);
        let number = reserved.as_ref().map_or_else(|| self.next_number(), |it| it.number);
        let right = match &reserved {
            Some(reserved) => Either::Right(reserved.term),
            None => turn.claim(number, &wanted, storage),
        };
        let is_bequest = matches!(&right, Either::Left(claim) if claim.stands_alone);
        let (term, stamp) = match right {
            Either::Right(term) => (term, Stamp::Due(wall_clock().as_nanos() as u64)),
            Either::Left(claim) => match node.ask(directory, Work::Claim(claim.into())).await {
                Ok(Answer::Granted(grant)) => (grant.term, Stamp::Granted(grant.count)),
                Ok(Answer::Occupied(found)) => return Ok(Claimed::Occupied(found)),
                Ok(_) | Err(Setback::Failed(Error::NoSpace)) => return Ok(Claimed::Declined),
                Err(setback) => return Err(setback),
            },
        };
        let change = NameChange { stamp, ..wanted.change };
        let record = |at: &mut Transaction| {
            if turn.is_void() {
                return Ok(None);
            }
            let (output, [from, to]) = (inodes_half(at)?, change.names());
            let (directory, term, stamp) = (directory.id.0, term.0, change.stamp);
            let intent = intents::Intent { number, directory, term, stamp, target, from, to };
            intents::add(at, at.slot_tree(), intent).map(|()| Some(output))
        };
        let output = match node.change_tree(record).await {
            Ok(Some(output)) => output,
            Ok(None) | Err(Setback::Failed(Error::NoSpace)) => return Ok(Claimed::Declined),
            Err(setback) => return Err(setback),
        };
        let commit = storage.last_commit(Owner::Inode(node.space().slot_inode()));
        turn.record(Intent { number, term, change }, reserved, commit);
        if is_full(&account) {
            account.is_due.raise();
        }
        drop(turn);
        if must_last && !is_bequest {
            storage.commit_through(commit).await?;
        }
        Ok(Claimed::Done(output))
    }

    /// Finds `name`, and reserves it if it is free, in a directory where this node is making files.
    /// The kernel looks every name up before it makes it. `None` if it has asked nothing.
    pub(crate) async fn reserve(
        &self,
        node: &impl Seat,
        directory: &InodeState,
        name: &[u8],
    ) -> Attempt<Option<Option<Child>>> {
        // The host's own lookups would end a split.
        let may_reserve =
            directory.deferred().is_some_and(|it| !it.is_host() || it.storm.is_near());
        let Some(account) = self.account(directory.id).filter(|_| may_reserve) else {
            return Ok(None);
        };
        let Some(turn) = account.turn_to_reserve() else { return Ok(None) };
        let reservation = turn.reserve(node, self.next_number(), name);
        if account.referral().is_none() {
            match node.ask(directory, Work::Reserve(reservation.clone().into())).await? {
                Answer::Referred(referral) => turn.keep_referral(referral),
                Answer::Granted(grant) => {
                    turn.keep_reservation(reservation, grant);
                    return Ok(Some(None));
                }
                found => return Ok(Some(answer!(Found, found))),
            }
        }
        Ok(turn.ask_deputy(node, reservation).await.then_some(None))
    }

    /// What `name` stands for, if this node has a claim on it.
    pub(crate) fn find(&self, directory: InodeId, name: &[u8]) -> Option<Option<Child>> {
        self.account(directory)?.find(name)
    }

    /// The commit that makes all of this node's changes to the names in `directory` durable.
    pub(crate) fn commit_of(&self, directory: InodeId) -> u64 {
        self.account(directory).map_or(0, |account| account.commit())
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
        self.accounts.borrow().values().for_each(|account| account.is_due.raise());
        self.accounts_changed.until(|| self.accounts.borrow().is_empty()).await;
    }

    async fn tend(&self, node: &impl Seat, directory: InodeId) {
        let account = self.open_account(directory);
        // Beyond the table's and this task's, each share in the account is a call's.
        let is_unused = || account.is_idle() && Rc::strong_count(&account) == 2;
        while !(self.is_leaving.get() && is_unused()) {
            let is_due = || {
                is_full(&account) || self.is_leaving.get() && (!account.is_idle() || is_unused())
            };
            if timeout(DELIVERY_PAUSE, account.is_due.until(is_due)).await.is_err()
                && !account.awaits_a_referred_create()
                || self.is_leaving.get()
            {
                account.give_up_reservation();
            }
            // Only after a whole pause, or each delivery would lose the node's habits.
            if is_unused() {
                break;
            }
            if let Err(setback) = account.deliver_unasked(node, directory).await {
                tracing::warn!(directory = directory.0, ?setback, "could not deliver names yet");
                sleep(DELIVERY_PAUSE).await;
            }
        }
        self.accounts.borrow_mut().remove(&directory);
        self.accounts_changed.raise();
    }

    fn next_number(&self) -> u64 {
        self.latest_number.update(|number| number + 1);
        self.latest_number.get()
    }

    fn account(&self, directory: InodeId) -> Option<Rc<Account>> {
        self.accounts.borrow().get(&directory).cloned()
    }

    fn open_account(&self, directory: InodeId) -> Rc<Account> {
        let open = || {
            self.untended.borrow_mut().push(directory);
            self.accounts_changed.raise();
            Rc::new(Account::new(self.latest_number.get()))
        };
        Rc::clone(self.accounts.borrow_mut().entry(directory).or_insert_with(open))
    }
}
