//! What a node keeps about its own claims in one directory.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::Either;
use glockworks_lock::claims::{REFERRALS, Sender, Term};
use glockworks_runtime::{Instant, now};
use rustc_hash::FxHashSet;
use tokio::sync::{Mutex, MutexGuard};

use super::habits::Habits;
use super::sending::Wanted;
use super::{Claim, Delivery, Grant, Intent, Referral, Reservation, Seat, Spares, slots};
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
/// A create follows its lookup within this time.
const FRESH_FOR: Duration = Duration::from_millis(100);

pub(super) struct Account {
    sender: RefCell<Sender<NameChange>>,
    /// The spares that were free when they were granted, until the next delivery.
    free_spares: RefCell<FxHashSet<Bytes>>,
    habits: RefCell<Habits>,
    claiming: Mutex<()>,
    /// The sender's latest claim. It counts only while that is open.
    reservation: RefCell<Option<Reserved>>,
    reservations_left: Cell<u32>,
    referral: RefCell<Option<Rc<Referral>>>,
    commit: Cell<u64>,
    pub(super) is_due: Signal,
}

/// A reservation that has been granted, with the spares that it got.
pub(super) struct Reserved {
    pub(super) number: u64,
    pub(super) term: Term,
    name: Bytes,
    spares: Spares,
    doomed_asked_for: usize,
    since: Instant,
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
        let (free_spares, habits, claiming, reservation, reservations_left, commit, is_due) =
            Default::default();
        Self {
            sender,
            free_spares,
            habits,
            claiming,
            reservation,
            reservations_left,
            referral: RefCell::default(),
            commit,
            is_due,
        }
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
        let if_spared = || self.free_spares.borrow().contains(name).then_some(None);
        self.has_reserved(name)
            .then_some(None)
            .or_else(|| self.latest_change(name))
            .or_else(if_spared)
    }

    pub(super) fn referral(&self) -> Option<Rc<Referral>> {
        self.referral.borrow().clone()
    }

    /// Without its reservation, that create would go to the host, and so end the split.
    pub(super) fn awaits_a_referred_create(&self) -> bool {
        self.referral.borrow().is_some()
            && self.reservation.borrow().as_ref().is_some_and(|it| it.since.elapsed() < FRESH_FOR)
    }

    pub(super) fn give_up_reservation(&self) -> Option<u64> {
        let number = self.reservation.take()?.number;
        self.sender.borrow_mut().close();
        Some(number)
    }

    pub(super) async fn deliver(&self, storage: &Storage, through: u64) -> Result<Delivery> {
        let delivery = self.sender.borrow_mut().deliver(through);
        self.referral.borrow_mut().take_if(|_| through >= REFERRALS);
        self.free_spares.borrow_mut().clear();
        self.habits.borrow_mut().note_delivery();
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
        self.reservation.borrow().as_ref().is_some_and(|it| it.name == name)
            && self.sender.borrow().is_open()
    }

    /// What the last undelivered intent that changed `name` left there.
    fn latest_change(&self, name: &[u8]) -> Option<Option<Child>> {
        let sender = self.sender.borrow();
        sender.claim_on(key_of(name))?;
        sender.undelivered().find_map(|it| it.change.leaves(name))
    }
}

impl Turn<'_> {
    /// Call before a claim is sent. Returns the number of the reservation that it replaces.
    fn open(&self, number: u64) -> Option<u64> {
        let unused = self.account.give_up_reservation();
        self.account.sender.borrow_mut().open(number);
        unused
    }

    /// Returns the claim that must be sent, or else the term that covers the change.
    pub(super) fn claim(
        &self,
        number: u64,
        wanted: &Wanted,
        storage: &Storage,
    ) -> Either<Claim, Term> {
        let (account, &Wanted { ref change, replaced, is_confirmed, .. }) = (self.account, wanted);
        let [from, to] = change.names();
        let is_as_expected = [
            from.is_some_and(|it| is_confirmed || account.find(it) == Some(Some(change.child))),
            to.is_some_and(|it| account.find(it) == Some(replaced)),
        ];
        let after = [0, 1].map(|index| {
            let name = change.names()[index].filter(|_| is_as_expected[index])?;
            account.sender.borrow().claim_on(key_of(name))
        });
        // Whatever gave the child its old name changed the child too, and so commits with it.
        let stands_alone = from.and(to).is_some_and(|to| account.latest_change(to).is_none())
            && replaced.is_none()
            && storage.is_committed(Owner::Inode(change.child.inode));
        let cover = account.sender.borrow().cover_for(change.keys());
        // A rename that its host did not know of would leave no bequest.
        if let Some(term) = cover
            && after.iter().flatten().count() == change.keys().count()
            && !stands_alone
        {
            account.give_up_reservation();
            account.sender.borrow_mut().open_covered(number);
            return Either::Right(term);
        }
        let (change, unused) = (change.clone(), self.open(number));
        Either::Left(Claim { number, change, replaced, after, stands_alone, unused })
    }

    pub(super) fn reserve(&self, node: &impl Seat, number: u64, name: &[u8]) -> Reservation {
        let (unused, mut habits) = (self.open(number), self.account.habits.borrow_mut());
        let mut doomed = habits.doomed_names(|inode| node.is_only_here(inode));
        doomed.retain(|&name| self.account.sender.borrow().claim_on(name).is_none());
        let spares = Spares { next: habits.next_name(name), doomed };
        Reservation { number, name: Bytes::copy_from_slice(name), spares, unused }
    }

    pub(super) fn keep_reservation(&self, asked: Reservation, grant: Grant) {
        let Reservation { number, name, mut spares, .. } = asked;
        let (refused, term) = (FxHashSet::from_iter(grant.refused_spares), grant.term);
        let doomed_asked_for = spares.doomed.len();
        spares.next.take_if(|next| refused.contains(&key_of(next)));
        spares.doomed.retain(|name| !refused.contains(name));
        self.account.reservation.replace(Some(Reserved {
            number,
            term,
            name,
            spares,
            doomed_asked_for,
            since: now(),
        }));
    }

    /// The recall that has voided a reservation may have been meant to end its referral.
    pub(super) fn keep_referral(&self, referral: Referral) {
        self.account.referral.replace((!self.is_void()).then(|| Rc::new(referral)));
    }

    /// Returns whether the name was free. If not, or if that is not known, the host must be asked.
    pub(super) async fn ask_deputy(&self, node: &impl Seat, mut asked: Reservation) -> bool {
        let referral = self.account.referral().filter(|it| self.account.kept() < it.allowance);
        match referral {
            Some(referral) if referral.split.reserve(node, key_of(&asked.name)).await => {
                asked.spares = Spares { next: None, doomed: Vec::new() };
                self.keep_reservation(asked, Grant::new(referral.term));
                true
            }
            _ => {
                self.account.referral.take();
                false
            }
        }
    }

    /// Only a create can do without its host. A rename could, but would then leave no bequest.
    pub(super) fn take_reservation_for(&self, change: &NameChange) -> Option<Reserved> {
        let [None, Some(name)] = change.names() else { return None };
        let is_reserved = self.account.has_reserved(name);
        self.account.reservation.borrow_mut().take_if(|_| is_reserved)
    }

    pub(super) fn is_void(&self) -> bool {
        !self.account.sender.borrow().is_open()
    }

    /// Call in the same step as the transaction that has written the intent.
    pub(super) fn record(&self, intent: Intent, reserved: Option<Reserved>, commit: u64) {
        let Account { sender, habits, free_spares, reservations_left, .. } = self.account;
        if intent.change.from.is_none() {
            reservations_left.set(RESERVATIONS_PER_CREATE);
        }
        self.account.commit.set(commit);
        habits.borrow_mut().note_change(&intent.change);
        let names = intent.change.keys();
        let Some(Reserved { spares: Spares { next, doomed }, doomed_asked_for, .. }) = reserved
        else {
            return sender.borrow_mut().record(intent, names);
        };
        if doomed_asked_for > 0 {
            habits.borrow_mut().note_ask(doomed.len() == doomed_asked_for);
        }
        let names = names.chain(next.as_deref().map(key_of)).chain(doomed);
        sender.borrow_mut().record_reserved(intent, names);
        free_spares.borrow_mut().extend(next);
    }
}
