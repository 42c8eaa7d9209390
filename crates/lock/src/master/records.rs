//! A master's side of [record locks](crate::records), for one shard.

use std::collections::{BTreeMap, BTreeSet};

use glockworks_runtime::Instant;

use super::holdings::{Holdings, Party};
use super::peers::Scope;
use super::{RecordClaim, RecordDump};
use crate::records::{
    Answer, Conflict, Family, FromOwner, HeldRecord, Owner, Range, RecordMode, Since, Target,
};
use crate::{Incarnation, RequestId, ToClient};

/// Bound what one file adds to a dump.
const MOST_WAITERS_SHOWN: usize = 200;
const MOST_BLOCKERS_SHOWN: usize = 8;
/// The search for a deadlock gives up after this many locks, as that of Linux does much sooner.
const MOST_BLOCKERS_FOLLOWED: usize = 1 << 16;

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct RecordTable {
    files: BTreeMap<Target, File>,
    /// What came during the rebuild, in order.
    parked: Vec<(Incarnation, Target, FromOwner)>,
}

#[derive(Clone, Debug, Default, Hash)]
struct File {
    held: Holdings,
    /// Oldest first. As on a local file system, a waiter holds up nobody.
    waiters: Vec<Raise>,
}

#[derive(Clone, Copy, Debug, Hash)]
struct Raise {
    member: Incarnation,
    id: RequestId,
    owner: Owner,
    mode: RecordMode,
    range: Range,
    since: Since,
}

impl RecordTable {
    pub fn handle(
        &mut self,
        member: Incarnation,
        target: Target,
        message: FromOwner,
        scope: &mut Scope,
    ) {
        if !scope.granting {
            return self.parked.push((member, target, message));
        }
        let file = self.files.entry(target).or_default();
        match message {
            FromOwner::Raise { id, owner, mode, range, wait } => {
                let since = Since(scope.context.now);
                let raise = Raise { member, id, owner, mode, range, since };
                reply(member, target, id, file.request(raise, wait, target.family), scope);
            }
            FromOwner::Lower { id, owner, range, keeps } => {
                if file.held.by_party().contains_key(&(member, owner)) {
                    file.held.change((member, owner), range, |holding| {
                        holding.clear(range);
                        keeps.into_iter().for_each(|(range, mode)| holding.set(range, mode));
                    });
                }
                reply(member, target, id, Answer::Done, scope);
                file.serve_waiters(target, scope);
            }
            FromOwner::Test { id, owner, mode, range } => {
                let conflict = conflicts(&file.held, (member, owner), mode, range).next();
                let answer = conflict.map_or(Answer::Done, |(_, found)| Answer::Conflict(found));
                reply(member, target, id, answer, scope);
            }
            FromOwner::Withdraw { id } => {
                file.waiters.retain(|waiter| (waiter.member, waiter.id) != (member, id));
            }
        }
        if file.held.by_party().is_empty() {
            self.files.remove(&target);
        }
    }

    pub fn replace_holdings(
        &mut self,
        member: Incarnation,
        report: &[HeldRecord],
        scope: &mut Scope,
    ) {
        let mut lowered = Vec::new();
        for (&target, file) in &mut self.files {
            if file.held.remove_member(member) {
                lowered.push(target);
            }
        }
        for &HeldRecord { target, owner, mode, range } in report {
            let file = self.files.entry(target).or_default();
            file.held.change((member, owner.id), range, |holding| {
                (holding.pid, holding.since) = (owner.pid, Since(scope.context.now));
                holding.set(range, mode);
            });
        }
        for target in lowered {
            let file = self.files.entry(target).or_default();
            file.serve_waiters(target, scope);
            if file.held.by_party().is_empty() {
                self.files.remove(&target);
            }
        }
    }

    pub fn withdraw_requests(&mut self, members: &BTreeSet<Incarnation>) {
        self.parked.retain(|(member, ..)| !members.contains(member));
        for file in self.files.values_mut() {
            file.waiters.retain(|waiter| !members.contains(&waiter.member));
        }
    }

    pub fn start_granting(&mut self, scope: &mut Scope) {
        for (member, target, message) in std::mem::take(&mut self.parked) {
            self.handle(member, target, message, scope);
        }
    }

    pub fn holdings(&self) -> impl Iterator<Item = (Incarnation, HeldRecord)> {
        self.files.iter().flat_map(|(&target, file)| {
            file.held.by_party().iter().flat_map(move |(&(member, id), holding)| {
                holding.lines(target, id).map(move |line| (member, line))
            })
        })
    }

    pub fn waiters(&self) -> usize {
        self.files.values().map(|file| file.waiters.len()).sum()
    }

    pub fn dump(&self, now: Instant) -> impl Iterator<Item = RecordDump> {
        let awaited = self.files.iter().filter(|(_, file)| !file.waiters.is_empty());
        awaited.map(move |(&target, file)| file.dump(target, now))
    }
}

impl File {
    fn dump(&self, target: Target, now: Instant) -> RecordDump {
        let mut dump = RecordDump { target, holders: Vec::new(), waiters: Vec::new() };
        for waiter in self.waiters.iter().take(MOST_WAITERS_SHOWN) {
            let place = |(party, Conflict { member, pid, mode, range }): (Party, Conflict)| {
                let (owner, age) =
                    (Owner { id: party.1, pid }, now - self.held.by_party()[&party].since.0);
                let claim = RecordClaim { member, owner, mode, range, age };
                dump.holders.iter().position(|&known| known == claim).unwrap_or_else(|| {
                    dump.holders.push(claim);
                    dump.holders.len() - 1
                })
            };
            let blockers: BTreeMap<_, _> =
                waiter.conflicts(&self.held).take(MOST_BLOCKERS_SHOWN).collect();
            let blockers = blockers.into_iter().map(place);
            let Raise { member, owner, mode, range, since, .. } = *waiter;
            let claim = RecordClaim { member, owner, mode, range, age: now - since.0 };
            dump.waiters.push((claim, blockers.collect()));
        }
        dump
    }

    fn request(&mut self, raise: Raise, wait: bool, family: Family) -> Answer {
        let Some((_, conflict)) = raise.conflicts(&self.held).next() else {
            raise.apply(&mut self.held, raise.since);
            return Answer::Done;
        };
        if !wait {
            return Answer::Conflict(conflict);
        }
        if family == Family::Fcntl && self.would_deadlock(&raise) {
            return Answer::Deadlock;
        }
        self.waiters.push(raise);
        Answer::Queued
    }

    fn serve_waiters(&mut self, target: Target, scope: &mut Scope) {
        self.waiters.retain(|waiter| {
            let blocked = waiter.blockers(&self.held).next().is_some();
            if !blocked {
                waiter.apply(&mut self.held, Since(scope.context.now));
                reply(waiter.member, target, waiter.id, Answer::Done, scope);
            }
            blocked
        });
    }

    /// Whether those in the way are waiting, directly or through others, for the asker.
    fn would_deadlock(&self, raise: &Raise) -> bool {
        if !self.held.by_party().contains_key(&raise.party()) {
            return false;
        }
        let mut waits_of: BTreeMap<Party, Vec<&Raise>> = BTreeMap::new();
        for waiter in &self.waiters {
            waits_of.entry(waiter.party()).or_default().push(waiter);
        }
        let (mut to_follow, mut steps_left) = (vec![raise], MOST_BLOCKERS_FOLLOWED);
        while let Some(wait) = to_follow.pop() {
            for blocker in wait.blockers(&self.held).take(steps_left) {
                steps_left -= 1;
                if blocker == raise.party() {
                    return true;
                }
                to_follow.extend(waits_of.remove(&blocker).unwrap_or_default());
            }
        }
        false
    }
}

impl Raise {
    fn party(&self) -> Party {
        (self.member, self.owner.id)
    }

    fn blockers(&self, held: &Holdings) -> impl Iterator<Item = Party> {
        held.in_the_way(self.party(), self.mode, self.range)
    }

    fn conflicts(&self, held: &Holdings) -> impl Iterator<Item = (Party, Conflict)> {
        conflicts(held, self.party(), self.mode, self.range)
    }

    fn apply(&self, held: &mut Holdings, now: Since) {
        held.change(self.party(), self.range, |holding| {
            if holding.is_empty() {
                holding.since = now;
            }
            holding.pid = self.owner.pid;
            holding.raise(self.range, self.mode);
        });
    }
}

fn conflicts(
    held: &Holdings,
    asker: Party,
    mode: RecordMode,
    range: Range,
) -> impl Iterator<Item = (Party, Conflict)> {
    held.conflicts(asker, mode, range).map(|(party, (range, mode))| {
        (party, Conflict { member: party.0, pid: held.by_party()[&party].pid, mode, range })
    })
}

fn reply(member: Incarnation, target: Target, id: RequestId, answer: Answer, scope: &mut Scope) {
    scope.send(member, |session| ToClient::Record { session, shard: target.shard(), id, answer });
}
