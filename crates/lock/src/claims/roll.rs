//! A host's record of the claims that it has granted in one directory. It is only ever in memory.

use std::collections::BTreeMap;
use std::collections::hash_map::Entry;
use std::hash::{Hash, Hasher};

use rustc_hash::FxHashMap;

use super::{Claimant, Delivery, Intent, NameKey, REFERRALS, SplitId};

#[derive(Clone, Debug, Hash)]
pub enum Purpose<C> {
    Change,
    /// A change that needs nothing more of its sender, and is made for it should it die.
    Bequest(C),
    /// Only the sender knows whether it has been used.
    Reservation,
}

#[derive(Clone, Debug, Hash)]
struct Claim<C> {
    number: u64,
    names: [Option<NameKey>; 2],
    spares: Vec<NameKey>,
    purpose: Purpose<C>,
}

impl<C> Claim<C> {
    fn is_reservation(&self) -> bool {
        matches!(self.purpose, Purpose::Reservation)
    }
}

#[derive(Clone, Debug, Hash)]
struct Enrolled<C> {
    claimant: Claimant,
    claims: Vec<Claim<C>>,
    delivered: u64,
}

#[derive(Clone, Debug)]
pub struct Roll<C> {
    /// The slot and number of each name's latest claim.
    names: FxHashMap<NameKey, (u32, u64)>,
    claimants: BTreeMap<u32, Enrolled<C>>,
    /// The slot of the latest claim, and how many it has had in a row.
    run: (u32, u32),
    /// While there is one, the host has used no name since it began.
    split: Option<SplitId>,
    /// The slots that may be asking deputies, each with the number of its latest referral.
    referred: BTreeMap<u32, u64>,
}

impl<C: Hash> Hash for Roll<C> {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (BTreeMap::from_iter(&self.names), &self.claimants, self.split, &self.referred).hash(state);
    }
}

impl<C> Default for Roll<C> {
    fn default() -> Self {
        let (names, claimants, run, split, referred) = Default::default();
        Self { names, claimants, run, split, referred }
    }
}

impl<C: Clone> Roll<C> {
    pub fn claimant(&self, slot: u32) -> Option<Claimant> {
        Some(self.claimants.get(&slot)?.claimant)
    }

    /// The slot that must be recalled before `name` is used. Call [`Self::end_split`] first.
    pub fn holder(&self, name: NameKey) -> Option<u32> {
        self.names.get(&name).map(|it| it.0).or(self.referred.keys().next().copied())
    }

    /// Returns the claimed names, which its deputies must refuse along with those that exist.
    /// `None` if somebody may still be asking an earlier split's.
    pub fn begin_split(&mut self, id: SplitId) -> Option<Vec<NameKey>> {
        (self.split.is_none() && self.referred.is_empty()).then(|| {
            self.split = Some(id);
            self.names.keys().copied().collect()
        })
    }

    pub fn split(&self) -> Option<SplitId> {
        self.split
    }

    pub fn end_split(&mut self) {
        self.split = None;
    }

    /// Call before the reservation `number` is answered with the split's deputies.
    pub fn refer(&mut self, claimant: Claimant, number: u64) {
        assert!(self.split.is_some() && self.claimant(claimant.slot) == Some(claimant));
        let latest = self.referred.entry(claimant.slot).or_default();
        *latest = number.max(*latest);
    }

    pub fn is_referred(&self, claimant: Claimant) -> bool {
        self.referred.contains_key(&claimant.slot) && self.claimant(claimant.slot) == Some(claimant)
    }

    /// Call once the directory has committed the delivery that answers a recall of [`REFERRALS`].
    pub fn end_referrals(&mut self, claimant: Claimant, through: u64) {
        if self.is_referred(claimant) && self.referred[&claimant.slot] <= through {
            self.referred.remove(&claimant.slot);
        }
    }

    /// Whether `name` has been nobody else's since that claim. Its sender then knows what the name
    /// stands for, and may claim it again with no recall.
    pub fn is_held_by(&self, name: NameKey, slot: u32, number: u64) -> bool {
        self.names.get(&name) == Some(&(slot, number))
    }

    /// How many claims in a row the latest claimant has had.
    pub fn run(&self) -> u32 {
        self.run.1
    }

    pub fn claimed_names(&self) -> usize {
        self.names.len()
    }

    /// Each claimant, with the number that a recall must reach. That is `None` if it has no claim.
    pub fn claimants(&self) -> impl Iterator<Item = (Claimant, Option<u64>)> {
        self.claimants.values().map(|it| (it.claimant, self.latest_claim(it.claimant.slot)))
    }

    pub fn latest_claim(&self, slot: u32) -> Option<u64> {
        let latest = self.claimants.get(&slot)?.claims.iter().map(|claim| claim.number).max();
        if self.referred.contains_key(&slot) { Some(REFERRALS) } else { latest }
    }

    pub fn has_reservations(&self, claimant: Claimant) -> bool {
        self.is_referred(claimant) || self.claims_of(claimant).iter().any(Claim::is_reservation)
    }

    /// Whether a claim numbered up to `through` has yet to end.
    pub fn owes(&self, claimant: Claimant, through: u64) -> bool {
        match through {
            REFERRALS => self.is_referred(claimant),
            _ => self.claims_of(claimant).iter().any(|claim| claim.number <= through),
        }
    }

    /// Enrols `claimant` too, if it is new. Any earlier one of its slot must have been dismissed.
    pub fn grant(
        &mut self,
        claimant: Claimant,
        number: u64,
        names: [Option<NameKey>; 2],
        purpose: Purpose<C>,
    ) {
        let new = Enrolled { claimant, claims: Vec::new(), delivered: 0 };
        let enrolled = self.claimants.entry(claimant.slot).or_insert(new);
        assert_eq!(enrolled.claimant, claimant, "a slot has one claimant at a time");
        let earlier = if self.run.0 == claimant.slot { self.run.1 } else { 0 };
        self.run = (claimant.slot, earlier.wrapping_add(1));
        enrolled.claims.push(Claim { number, names, spares: Vec::new(), purpose });
        self.names.extend(names.into_iter().flatten().map(|name| (name, (claimant.slot, number))));
    }

    /// Adds names to the reservation that has just been granted. Returns those that it refuses.
    pub fn spare(&mut self, claimant: Claimant, mut names: Vec<NameKey>) -> Vec<NameKey> {
        let enrolled = self.claimants.get_mut(&claimant.slot);
        let claim = enrolled.and_then(|it| it.claims.last_mut()).expect("it has a reservation");
        self.names.reserve(names.len());
        names.retain(|&name| {
            let Entry::Vacant(unclaimed) = self.names.entry(name) else { return true };
            unclaimed.insert((claimant.slot, claim.number));
            claim.spares.push(name);
            false
        });
        names
    }

    /// Adds to a dead sender's delivery the changes that can be made without its last commit.
    pub fn add_bequests(&self, claimant: Claimant, delivery: &mut Delivery<C>) {
        for Claim { number, purpose, .. } in self.claims_of(claimant) {
            if let Purpose::Bequest(change) = purpose
                && delivery.is_last()
                && delivery.intents.last().is_none_or(|last| last.number < *number)
                && self.claimants[&claimant.slot].delivered < *number
            {
                let (number, change) = (*number, change.clone());
                delivery.intents.push(Intent { number, term: claimant.term, change });
            }
        }
    }

    /// Call before a delivery is taken in. The claims that it covers are settled by it, so one that
    /// its sender gave up must not come back as a bequest, even if it has yet to arrive.
    pub fn expect_release(&mut self, claimant: Claimant, through: u64) {
        let Some(enrolled) = self.enrolled(claimant) else { return };
        enrolled.delivered = enrolled.delivered.max(through);
    }

    /// Call once the directory has committed a delivery.
    pub fn release(&mut self, claimant: Claimant, through: u64) {
        let Some(Enrolled { claims, .. }) = self.enrolled(claimant) else { return };
        for claim in Vec::from_iter(claims.extract_if(.., |claim| claim.number <= through)) {
            self.free(claimant.slot, &claim);
        }
    }

    /// Ends a reservation that its sender has given up unused, if that is its latest claim.
    pub fn cancel(&mut self, claimant: Claimant, number: u64) {
        let is_it = |it: &mut Claim<C>| it.number == number && it.is_reservation();
        if let Some(claim) = self.enrolled(claimant).and_then(|it| it.claims.pop_if(is_it)) {
            self.free(claimant.slot, &claim);
        }
    }

    /// Call once the directory has committed that it no longer lists `claimant`.
    pub fn dismiss(&mut self, claimant: Claimant) {
        self.release(claimant, u64::MAX);
        self.end_referrals(claimant, u64::MAX);
        self.claimants.retain(|_, enrolled| enrolled.claimant != claimant);
    }

    fn free(&mut self, slot: u32, claim: &Claim<C>) {
        for name in claim.names.into_iter().flatten().chain(claim.spares.iter().copied()) {
            if self.is_held_by(name, slot, claim.number) {
                self.names.remove(&name);
            }
        }
    }

    fn enrolled(&mut self, claimant: Claimant) -> Option<&mut Enrolled<C>> {
        self.claimants.get_mut(&claimant.slot).filter(|it| it.claimant == claimant)
    }

    fn claims_of(&self, claimant: Claimant) -> &[Claim<C>] {
        let enrolled = self.claimants.get(&claimant.slot).filter(|it| it.claimant == claimant);
        enrolled.map_or(&[], |enrolled| &enrolled.claims)
    }
}
