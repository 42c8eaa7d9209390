//! One node's side of the claims in one directory.

use std::collections::{BTreeMap, VecDeque};

use super::{Delivery, Intent, NameKey, Term};

/// It has one claim in flight at a time, and their numbers must rise.
#[derive(Clone, Debug, Hash)]
pub struct Sender<C> {
    latest: u64,
    /// The latest claim has been asked for, and may still become an intent.
    is_open: bool,
    /// It was never sent, and rests on the cover.
    is_covered: bool,
    /// The names of the claims whose intents are undelivered, each with its latest claim's number.
    held: BTreeMap<NameKey, u64>,
    /// The term of those claims, if one of them is a reservation.
    cover: Option<Term>,
    delivered: u64,
    forgotten: u64,
    kept: VecDeque<Intent<C>>,
}

impl<C: Clone> Sender<C> {
    /// No claim so far has had a number above `latest`, and none has an intent that is kept.
    pub fn new(latest: u64) -> Self {
        let (is_open, is_covered, held, cover, kept) = Default::default();
        Self {
            latest,
            is_open,
            is_covered,
            held,
            cover,
            delivered: latest,
            forgotten: latest,
            kept,
        }
    }

    /// Call before the claim is sent.
    pub fn open(&mut self, number: u64) {
        assert!(!self.is_open && number > self.latest, "claims go one at a time, in order");
        (self.latest, self.is_open, self.is_covered) = (number, true, false);
    }

    /// The term in which `names` can be changed with no new claim, if they can.
    pub fn cover_for(&self, names: impl IntoIterator<Item = NameKey>) -> Option<Term> {
        self.cover.filter(|_| names.into_iter().all(|name| self.held.contains_key(&name)))
    }

    /// As [`Self::open`], for a change that [`Self::cover_for`] has just allowed.
    pub fn open_covered(&mut self, number: u64) {
        self.open(number);
        self.is_covered = true;
    }

    /// The claim that has kept `name` from all others, and does until the next delivery.
    pub fn claim_on(&self, name: NameKey) -> Option<u64> {
        self.held.get(&name).copied()
    }

    /// Whether a grant of the latest claim may still be used.
    pub fn is_open(&self) -> bool {
        self.is_open
    }

    /// Gives up the claim in flight, if there is one.
    pub fn close(&mut self) {
        self.is_open = false;
    }

    /// Call in the same step as the transaction that writes the intent, with the claim's names.
    pub fn record(&mut self, intent: Intent<C>, names: impl IntoIterator<Item = NameKey>) {
        assert!(self.is_open && intent.number == self.latest, "the claim is void");
        self.is_open = false;
        if !self.is_covered {
            self.held.extend(names.into_iter().map(|name| (name, intent.number)));
        }
        self.kept.push_back(intent);
    }

    /// The same for a reservation, whose names include its spares.
    pub fn record_reserved(&mut self, intent: Intent<C>, names: impl IntoIterator<Item = NameKey>) {
        self.cover = Some(intent.term);
        self.record(intent, names);
    }

    /// Answers a recall of the claims numbered up to `through`, or with 0, delivers unasked.
    /// All that has been recorded must be durable before the result is sent.
    pub fn deliver(&mut self, through: u64) -> Delivery<C> {
        self.is_open &= self.latest > through && !self.is_covered;
        (self.held, self.cover) = Default::default();
        self.delivered = self.latest - u64::from(self.is_open);
        Delivery { through: self.delivered, intents: self.kept.iter().cloned().collect() }
    }

    /// The directory has committed a delivery.
    pub fn forget(&mut self, through: u64) {
        self.forgotten = self.forgotten.max(through);
        self.kept.retain(|intent| intent.number > through);
    }

    /// Newest first. Nobody else can have changed, or even seen, the names of these.
    pub fn undelivered(&self) -> impl Iterator<Item = &Intent<C>> {
        self.kept.iter().rev().take_while(|intent| intent.number > self.delivered)
    }

    pub fn kept(&self) -> usize {
        self.kept.len()
    }

    /// It is as good as a new one: no host has a claim of it that could ever be used.
    pub fn is_idle(&self) -> bool {
        self.forgotten == self.latest
    }
}
