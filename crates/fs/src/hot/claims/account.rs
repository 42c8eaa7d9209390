//! What a node keeps about its own claims in one directory.

use std::cell::{Cell, RefCell};

use bytes::Bytes;
use glockworks_lock::claims::{NameKey, Sender, Term};
use rustc_hash::FxHashSet;
use tokio::sync::{Mutex, MutexGuard};

use super::{Claim, Delivery, Intent, Seat, slots};
use crate::hot::Work;
use crate::interface::{InodeId, Result};
use crate::setback::Attempt;
use crate::signal::Signal;
use crate::volume::claimed::{NameChange, key_of};
use crate::volume::entries::Child;
use crate::volume::{Owner, Storage};

/// So many lookups after a create may reserve their names. Nodes that merely poll for a name would
/// otherwise keep recalling each other.
const RESERVATIONS_PER_CREATE: u32 = 8;

pub(super) struct Account {
    sender: RefCell<Sender<NameChange>>,
    /// Those of the undelivered intents, so that other names need no search.
    names: RefCell<FxHashSet<NameKey>>,
    claiming: Mutex<()>,
    /// The name, number and term of the sender's latest claim. It counts only while that is open.
    reservation: RefCell<Option<(Bytes, u64, Term)>>,
    reservations_left: Cell<u32>,
    commit: Cell<u64>,
    pub(super) is_due: Signal,
}

/// One call's turn to claim. However that ends, it leaves no claim open but a reservation.
pub(super) struct Turn<'a> {
    account: &'a Account,
    _alone: MutexGuard<'a, ()>,
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        if self.account.reservation.borrow().is_none() {
            self.account.sender.borrow_mut().close();
        }
    }
}

impl Claim {
    /// Each name with its index, and what it must stand for beforehand.
    pub(super) fn expectations(&self) -> impl Iterator<Item = (usize, &[u8], Option<Child>)> {
        let (names, expected) = (self.change.names(), [Some(self.change.child), self.replaced]);
        (0..2).filter_map(move |index| Some((index, names[index]?, expected[index])))
    }
}

impl Account {
    pub(super) fn new(latest_number: u64) -> Self {
        let sender = RefCell::new(Sender::new(latest_number));
        let (names, claiming, reservation, reservations_left, commit, is_due) = Default::default();
        Self { sender, names, claiming, reservation, reservations_left, commit, is_due }
    }

    pub(super) async fn turn(&self) -> Turn<'_> {
        Turn { _alone: self.claiming.lock().await, account: self }
    }

    pub(super) fn turn_to_reserve(&self) -> Option<Turn<'_>> {
        self.reservations_left.set(self.reservations_left.get().checked_sub(1)?);
        Some(Turn { _alone: self.claiming.try_lock().ok()?, account: self })
    }

    pub(super) fn kept(&self) -> usize {
        self.sender.borrow().kept()
    }

    pub(super) fn is_idle(&self) -> bool {
        self.sender.borrow().is_idle()
    }

    /// The commit that has the latest intent.
    pub(super) fn commit(&self) -> u64 {
        self.commit.get()
    }

    pub(super) fn find(&self, name: &[u8]) -> Option<Option<Child>> {
        self.has_reserved(name).then_some(None).or_else(|| Some(self.latest_change(name)?.1))
    }

    pub(super) fn give_up_reservation(&self) -> Option<u64> {
        let (_, number, _) = self.reservation.take()?;
        self.sender.borrow_mut().close();
        Some(number)
    }

    pub(super) async fn deliver(&self, storage: &Storage, through: u64) -> Result<Delivery> {
        let delivery = self.sender.borrow_mut().deliver(through);
        self.names.borrow_mut().clear();
        storage.commit_through(self.commit()).await.map(|()| delivery)
    }

    pub(super) async fn deliver_unasked(
        &self,
        node: &impl Seat,
        directory: InodeId,
    ) -> Attempt<()> {
        let delivery = self.deliver(node.storage(), 0).await?;
        node.visit(directory, || Work::Deliver(delivery.clone())).await?;
        let numbers = Vec::from_iter(delivery.intents.iter().map(|intent| intent.number));
        slots::strike(node, node.space().slot_inode(), &numbers).await?;
        self.sender.borrow_mut().forget(delivery.through);
        Ok(())
    }

    fn has_reserved(&self, name: &[u8]) -> bool {
        self.reservation.borrow().as_ref().is_some_and(|it| it.0 == name)
            && self.sender.borrow().is_open()
    }

    /// The number of the undelivered intent that last changed `name`, and what it left there.
    fn latest_change(&self, name: &[u8]) -> Option<(u64, Option<Child>)> {
        self.names.borrow().get(&key_of(name))?;
        self.sender.borrow().undelivered().find_map(|it| Some((it.number, it.change.leaves(name)?)))
    }
}

impl Turn<'_> {
    /// Call before a claim is sent. Returns the number of the reservation that it replaces.
    pub(super) fn open(&self, number: u64) -> Option<u64> {
        let unused = self.account.give_up_reservation();
        self.account.sender.borrow_mut().open(number);
        unused
    }

    pub(super) fn claim(
        &self,
        number: u64,
        change: NameChange,
        replaced: Option<Child>,
        storage: &Storage,
    ) -> Claim {
        let (mut after, unused) = ([None; 2], self.open(number));
        let claim = Claim { number, change, replaced, after, stands_alone: false, unused };
        for (index, name, expected) in claim.expectations() {
            let latest = self.account.latest_change(name);
            after[index] = latest.filter(|it| it.1 == expected).map(|it| it.0);
        }
        // Whatever gave the child its old name changed the child too, and so commits with it.
        let stands_alone = claim.expectations().count() == 2
            && (replaced, after[1]) == (None, None)
            && storage.is_committed(Owner::Inode(claim.change.child.inode));
        Claim { after, stands_alone, ..claim }
    }

    pub(super) fn keep_reservation(&self, name: Bytes, number: u64, term: Term) {
        self.account.reservation.replace(Some((name, number, term)));
    }

    /// Only a create can do without its host. A rename could, but would then leave no bequest.
    pub(super) fn take_reservation_for(&self, change: &NameChange) -> Option<(u64, Term)> {
        let [None, Some(name)] = change.names() else { return None };
        let is_reserved = self.account.has_reserved(name);
        self.account.reservation.borrow_mut().take_if(|_| is_reserved).map(|it| (it.1, it.2))
    }

    pub(super) fn is_void(&self) -> bool {
        !self.account.sender.borrow().is_open()
    }

    /// Call in the same step as the transaction that has written the intent.
    pub(super) fn record(&self, intent: Intent, commit: u64) {
        let (account, names) = (self.account, intent.change.names());
        account.names.borrow_mut().extend(names.into_iter().flatten().map(key_of));
        if intent.change.from.is_none() {
            account.reservations_left.set(RESERVATIONS_PER_CREATE);
        }
        account.commit.set(commit);
        account.sender.borrow_mut().record(intent);
    }
}
