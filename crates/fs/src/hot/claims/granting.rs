//! The host's side of a claim, and what other work must first do about the claims that are out.

use std::time::Duration;

use glockworks_format::directory::FIRST_POSITION;
use glockworks_format::intents::Stamp;
use glockworks_format::{BLOCK_BYTES, claimants};
use glockworks_lock::claims::{Claimant, NameKey, Purpose, Roll, Term};
use glockworks_runtime::{now, random};

use super::{Claim, Delivery, Grant, Reservation};
use crate::hot::{Answer, Site, Work};
use crate::interface::Error;
use crate::setback::{Attempt, Setback};
use crate::volume::backing::Taker;
use crate::volume::claimed::{NameChange, key_of};
use crate::volume::space::{Room, rooms};
use crate::volume::{Owner, Step, Stop, Transaction, View, Want, entries};

/// Bounds a host's memory, and what taking the intents in can need of the volume's reserve.
pub(super) const CLAIMED_NAMES_MAX: usize = 1 << 16;
/// Guesses must leave room for the claims that are needed.
const SPARED_NAMES_MAX: usize = CLAIMED_NAMES_MAX / 2;
/// A host with fewer blocks at hand may be on a full volume, where a new name must be able to fail.
const FREE_BLOCKS_MIN: u32 = 32;
/// A sender with so many claims in a row is worth a change of host.
const LONE_RUN: u32 = 128;
/// Showing a directory's times recalls its reservations. So none are granted for this long afterwards.
/// One round of recalls a second costs no more than the deliveries that it replaces.
const WATCHED_FOR: Duration = Duration::from_secs(1);

/// What a claim rests on, all of which must be durable before it is answered.
struct Footing {
    claimant: Claimant,
    count: u64,
    /// Which names were looked up, rather than taken from their sender's last intent.
    was_read: [bool; 2],
}

impl Site<'_> {
    pub(in crate::hot) async fn grant(&self, claim: &Claim) -> Attempt<Answer> {
        let (directory, rolls, _pass) = (self.inode(), &self.hosts.node.space.rolls, self.enter()?);
        self.cancel(claim.unused);
        let footing = match self.transact(|change| self.judge(change, claim)).await? {
            Ok(footing) => footing,
            Err(refusal) => return Ok(refusal),
        };
        let Footing { claimant, count, .. } = footing;
        let names = claim.change.names().map(|name| name.map(key_of));
        let purpose = match claim.stands_alone {
            true => Purpose::Bequest(NameChange {
                stamp: Stamp::Granted(count),
                ..claim.change.clone()
            }),
            false => Purpose::Change,
        };
        rolls.begin(directory, self.hosts.node.storage.last_commit(Owner::Inode(directory)));
        let grant = Grant { count, ..self.note_claim(claimant, claim.number, names, purpose) };
        if !self.inspect(View::Durable, |at| self.bears(at, claim, &footing)).await? {
            self.hosts.node.storage.commit(Owner::Inode(directory)).await?;
        }
        Ok(Answer::Granted(grant))
    }

    /// It changes nothing in the directory, so only a sender that is enrolled can have one.
    pub(in crate::hot) async fn reserve(&self, wanted: &Reservation) -> Attempt<Answer> {
        let (Reservation { number, name, spares, unused }, _pass) = (wanted, self.enter()?);
        self.cancel(*unused);
        if let Some(referral) = self.refer(*number).await? {
            return Ok(Answer::Referred(referral));
        }
        let is_next_taken = |at: &mut Transaction| -> Step<bool> {
            let Some(next) = &spares.next else { return Ok(false) };
            Ok(entries::find_stored(at, self.inode(), next)?.is_some())
        };
        let look = |at: &mut Transaction| {
            Ok((entries::find(at, self.inode(), name)?, is_next_taken(at)?, self.has_room(at)?))
        };
        let (found, was_next_taken, has_room) = self.inspect(View::Current, look).await?;
        let is_allowed = has_room && !self.is_watched();
        let Some(claimant) = self.claimant().filter(|_| is_allowed && found.is_none()) else {
            self.deferred().inspect(|deferred| deferred.storm.calm());
            return self.settle_name(name, found).await;
        };
        let mut grant =
            self.note_claim(claimant, *number, [None, Some(key_of(name))], Purpose::Reservation);
        let next = spares.next.as_deref().map(key_of);
        let spared = spares.doomed.iter().copied().chain(next.filter(|_| !was_next_taken));
        grant.refused_spares = self.spare(claimant, spared.collect());
        grant.refused_spares.extend(next.filter(|_| was_next_taken));
        self.note_reservation();
        let bears = |at: &mut Transaction| {
            Ok(entries::find_stored(at, self.inode(), name)?.is_none()
                && (was_next_taken || !is_next_taken(at)?)
                && self.lists(at, claimant)?)
        };
        if !self.hosts.node.storage.is_durable(self.hosts.node.space.last_footing.get())
            && !self.inspect(View::Durable, bears).await?
        {
            self.hosts.node.storage.commit(Owner::Inode(self.inode())).await?;
        }
        Ok(Answer::Granted(grant))
    }

    pub(super) fn is_watched(&self) -> bool {
        let shown_at = self.deferred().and_then(|deferred| deferred.times_shown_at.get());
        shown_at.is_some_and(|it| it.elapsed() < WATCHED_FOR)
    }

    /// Returns the names that it refuses.
    fn spare(&self, claimant: Claimant, names: Vec<NameKey>) -> Vec<NameKey> {
        let spare = |roll: &mut Roll<_>| match roll.claimed_names() < SPARED_NAMES_MAX {
            true => roll.spare(claimant, names),
            false => names,
        };
        self.hosts.node.space.rolls.with(self.inode(), spare).expect("the claimant is enrolled")
    }

    fn note_claim(
        &self,
        claimant: Claimant,
        number: u64,
        names: [Option<NameKey>; 2],
        purpose: Purpose<NameChange>,
    ) -> Grant {
        let is_alone = self.hosts.node.space.rolls.with(self.inode(), |roll| {
            roll.grant(claimant, number, names, purpose);
            // A new host would wait for any other claimant, which may have failed.
            let is_in_the_way =
                |(other, claim): (_, Option<_>)| other != claimant && claim.is_some();
            roll.run().is_multiple_of(LONE_RUN) && !roll.claimants().any(is_in_the_way)
        });
        Grant { should_host: is_alone == Some(true), ..Grant::new(claimant.term) }
    }

    /// The caller, if it is enrolled.
    pub(super) fn claimant(&self) -> Option<Claimant> {
        let slot = self.hosts.node.member.view().members.get(&self.caller())?.slot?;
        let enrolled =
            self.hosts.node.space.rolls.with(self.inode(), |roll| roll.claimant(slot))?;
        enrolled.filter(|it| it.incarnation == self.caller())
    }

    fn cancel(&self, unused: Option<u64>) {
        if let Some(number) = unused
            && let Some(claimant) = self.claimant()
        {
            self.hosts.node.space.rolls.with(self.inode(), |roll| roll.cancel(claimant, number));
        }
    }

    pub(super) fn has_room(&self, at: &mut Transaction) -> Step<bool> {
        let free: u32 = rooms(at, Room::Blocks)?.iter().map(|(_, free)| free).sum();
        let claimed = at.space.rolls.with(self.inode(), |roll| roll.claimed_names());
        Ok(free >= FREE_BLOCKS_MIN
            && at.space.backing.allows(Taker::Call, BLOCK_BYTES)
            && claimed < Some(CLAIMED_NAMES_MAX))
    }

    /// Enrols the sender and stamps the directory, unless the claim is refused.
    fn judge(&self, change: &mut Transaction, claim: &Claim) -> Step<Result<Footing, Answer>> {
        let (directory, rolls) = (self.inode(), &self.hosts.node.space.rolls);
        let slot = change.author.ok_or(Error::Invalid)?;
        entries::require_changeable(change, directory)?;
        let enrolled = rolls.with(directory, |roll| roll.claimant(slot)).flatten();
        if enrolled.is_some_and(|earlier| earlier.incarnation != self.caller()) {
            return Err(Stop::Wants(Want::Claims { directory, slot: Some(slot) }));
        }
        let mut was_read = [false; 2];
        for (index, name, expected) in claim.expectations() {
            let is_held = |number| {
                rolls.with(directory, |it| it.is_held_by(key_of(name), slot, number)) == Some(true)
            };
            was_read[index] = !claim.after[index].is_some_and(is_held);
            match was_read[index].then(|| entries::find(change, directory, name)).transpose()? {
                Some(found) if found != expected && index == 0 => {
                    return Err(Setback::Changed.into());
                }
                Some(found) if found != expected => return Ok(Err(Answer::Occupied(found))),
                _ => {}
            }
        }
        if !self.has_room(change)? {
            return Ok(Err(Answer::Declined));
        }
        let claimant = match enrolled {
            Some(claimant) => claimant,
            None => {
                let (incarnation, term) = (self.caller(), random());
                let stored =
                    claimants::Claimant { slot, incarnation: incarnation.0, term, applied: 0 };
                change.note_new_footing();
                claimants::put(change, change.tree(directory), stored)?;
                Claimant { slot, incarnation, term: Term(term) }
            }
        };
        let count = change.inode(directory)?.claims_granted().saturating_add(1);
        entries::stamp_grant(change, directory, count)?;
        Ok(Ok(Footing { claimant, count, was_read }))
    }

    fn bears(&self, durable: &mut Transaction, claim: &Claim, footing: &Footing) -> Step<bool> {
        let directory = self.inode();
        for (_, name, expected) in claim.expectations().filter(|it| footing.was_read[it.0]) {
            if entries::find_stored(durable, directory, name)? != expected {
                return Ok(false);
            }
        }
        self.lists(durable, footing.claimant)
    }

    fn lists(&self, at: &mut Transaction, Claimant { slot, term, .. }: Claimant) -> Step<bool> {
        let listed = claimants::get(at, at.tree(self.inode()), slot)?;
        Ok(listed.is_some_and(|listed| listed.term == term.0))
    }

    /// Takes in what a sender delivers unasked.
    pub(in crate::hot) async fn receive(&self, delivery: &Delivery) -> Attempt<Answer> {
        let (hosts, directory, _pass) = (self.hosts, self.inode(), self.enter()?);
        self.require_known_claims().await?;
        match self.claimant() {
            Some(claimant) => {
                super::recalling::settle(hosts, directory, claimant, delivery).await?
            }
            None => hosts.node.storage.commit(Owner::Inode(directory)).await?,
        }
        self.review_split(delivery).await?;
        Ok(Answer::Done)
    }

    /// Commits every change of a name that has been answered on any node.
    pub(in crate::hot) async fn collect(&self) -> Attempt<Answer> {
        let _pass = self.enter()?;
        self.require_known_claims().await?;
        self.hosts.claims.recaller.recall_all(self.hosts, self.inode(), |_, _| true).await?;
        self.hosts.node.storage.commit(Owner::Inode(self.inode())).await?;
        Ok(Answer::Done)
    }

    /// Work that shows a whole directory names no name, so no claim would stop its transaction.
    pub(in crate::hot) async fn catch_up_for(&self, work: &Work) -> Attempt<()> {
        self.note_use(work);
        let has_roll = || self.hosts.node.space.rolls.has(self.inode());
        match work {
            // What changes once a listing has begun, it may or may not show.
            Work::List { position: ..=FIRST_POSITION, .. } if has_roll() => {
                Box::pin(self.collect()).await.map(drop)
            }
            Work::Describe | Work::SetAttributes { .. } if has_roll() => {
                Box::pin(self.settle_times()).await
            }
            _ => Ok(()),
        }
    }

    /// Commits the times of every change that has been answered on any node.
    async fn settle_times(&self) -> Attempt<()> {
        let (this, directory, _pass) = (self.hosts, self.inode(), self.enter()?);
        self.deferred().inspect(|deferred| deferred.times_shown_at.set(Some(now())));
        this.claims.recaller.recall_all(this, directory, Roll::has_reservations).await?;
        Ok(this.node.storage.commit(Owner::Inode(directory)).await?)
    }

    async fn require_known_claims(&self) -> Attempt<()> {
        let known = |at: &mut Transaction| {
            at.inode(self.inode()).and_then(|it| at.require_known_claims(&it))
        };
        self.inspect(View::Current, known).await
    }
}
