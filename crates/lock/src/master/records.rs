//! A master's side of [record locks](crate::records), for one shard.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use glockworks_runtime::Instant;

use super::accounts::{Accounts, COST_OF_A_WAITER, budget_for_programs, cost_of};
use super::holdings::{Holdings, Party};
use super::peers::Scope;
use super::waiters::{Waiters, Waits};
use super::{RecordClaim, RecordDump};
use crate::records::{
    Answer, Conflict, Family, FromOwner, HeldRecord, Holding, Owner, Range, RecordMode, Since,
    Target, Waiting,
};
use crate::{Incarnation, RequestId, ToClient};

/// Bound what one file adds to a dump.
const MOST_WAITERS_SHOWN: usize = 200;
const MOST_BLOCKERS_SHOWN: usize = 8;
/// The search for a deadlock gives up at some point, as that of Linux does much sooner. Each lock in
/// the way is one step, and each wait that is followed is several.
const MOST_STEPS_OF_A_SEARCH: usize = 1 << 13;
const STEPS_OF_A_WAIT: usize = 16;
/// An unlock makes the master look at every waiter. With more than this they are a *crowd*, which is
/// served a moment later. A burst of unlocks then costs one look at it, and not one for each.
const MOST_SERVED_AT_ONCE: usize = 128;
const CROWD_DELAY: Duration = Duration::from_millis(1);

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct RecordTable {
    files: BTreeMap<Target, File>,
    waits: Waits,
    /// What came during the rebuild, in order.
    parked: Vec<(Incarnation, Target, FromOwner)>,
    /// The files whose crowds have not been served since an unlock.
    unserved: BTreeSet<Target>,
}

#[derive(Clone, Debug, Default, Hash)]
struct File {
    held: Holdings,
    /// As on a local file system, a waiter holds up nobody.
    waiters: Waiters,
}

#[derive(Clone, Copy, Debug, Hash)]
pub(super) struct Raise {
    pub member: Incarnation,
    pub id: RequestId,
    owner: Owner,
    pub user: u32,
    mode: RecordMode,
    range: Range,
    pub wait: Waiting,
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
        let (accounts, budget) = (&mut scope.context.accounts, scope.context.settings.max_locks);
        let payer = |owner| file.held.by_party().get(&(member, owner)).map(|holding| holding.user);
        match message {
            FromOwner::Raise { id, owner, mode, range, wait, user } => {
                let (since, user) = (Since(scope.context.now), payer(owner.id).unwrap_or(user));
                let raise = Raise { member, id, owner, user, mode, range, wait, since };
                let must_queue = wait != Waiting::No && self.unserved.contains(&target);
                let is_to_run = (target.family, mode) == (Family::Execution, RecordMode::Read);
                let budget = if is_to_run { budget_for_programs(budget) } else { budget };
                let answer = match accounts.has_room_for(user, budget) {
                    true => self.request(target, raise, must_queue, accounts),
                    false => Answer::TooMany,
                };
                reply(member, target, id, answer, scope);
            }
            FromOwner::Split { id, owner } => {
                let user = payer(owner);
                let has_room = user.is_none_or(|user| accounts.has_room_for(user, budget));
                user.filter(|_| has_room).into_iter().for_each(|it| accounts.promise_a_split(it));
                let answer = if has_room { Answer::Done } else { Answer::TooMany };
                reply(member, target, id, answer, scope);
            }
            FromOwner::Lower { id, owner, range, keeps } => {
                if let Some(user) = payer(owner) {
                    let mut has_split = false;
                    change(&mut file.held, (member, owner), range, accounts, |holding| {
                        let before = holding.len();
                        holding.clear(range);
                        keeps.into_iter().for_each(|(range, mode)| holding.set(range, mode));
                        has_split = holding.len() > before;
                    });
                    if has_split {
                        accounts.note_a_split(user);
                    }
                }
                reply(member, target, id, Answer::Done, scope);
                if file.waiters.len() <= MOST_SERVED_AT_ONCE {
                    file.serve_waiters(target, &mut self.waits, scope);
                } else {
                    self.unserved.insert(target);
                    scope.context.crowds_due.get_or_insert(scope.context.now + CROWD_DELAY);
                }
            }
            FromOwner::Test { id, owner, mode, range } => {
                let conflict = conflicts(&file.held, (member, owner), mode, range).next();
                let answer = conflict.map_or(Answer::Done, |(_, found)| Answer::Conflict(found));
                reply(member, target, id, answer, scope);
            }
            FromOwner::Withdraw { id } => {
                file.waiters.remove(member, id, &mut self.waits, accounts)
            }
        }
        let file = &self.files[&target];
        if file.held.by_party().is_empty() && file.waiters.is_empty() {
            self.files.remove(&target);
        }
    }

    /// `must_queue` keeps a program that locks in a loop from passing an unserved crowd for ever.
    fn request(
        &mut self,
        target: Target,
        raise: Raise,
        must_queue: bool,
        accounts: &mut Accounts,
    ) -> Answer {
        if raise.wait == Waiting::AsProcess && self.would_deadlock(target, &raise) {
            return Answer::Deadlock;
        }
        let file = self.files.entry(target).or_default();
        let conflict = raise.conflicts(&file.held).next();
        match conflict {
            None if !must_queue => {
                raise.apply(&mut file.held, raise.since, accounts);
                Answer::Done
            }
            Some((_, conflict)) if raise.wait == Waiting::No => Answer::Conflict(conflict),
            _ => {
                file.waiters.push(target, raise, &mut self.waits, accounts);
                Answer::Queued
            }
        }
    }

    /// Whether those in the way are waiting, directly or through others, for the asker.
    fn would_deadlock(&self, target: Target, raise: &Raise) -> bool {
        let (mut to_follow, mut steps_left) = (vec![(target, *raise)], MOST_STEPS_OF_A_SEARCH);
        let mut followed = BTreeSet::new();
        while let Some((target, wait)) = to_follow.pop() {
            for blocker in wait.blockers(&self.files[&target].held) {
                if blocker == raise.party() {
                    return true;
                }
                let its_own = (blocker, RequestId(0))..=(blocker, RequestId(u64::MAX));
                let mut waits = self.waits.range(its_own).map(|(_, &wait)| wait).peekable();
                if waits.peek().is_some() && followed.insert(blocker) {
                    let before = to_follow.len();
                    to_follow.extend(waits.take(steps_left / STEPS_OF_A_WAIT));
                    steps_left -= (to_follow.len() - before) * STEPS_OF_A_WAIT;
                }
                let Some(left) = steps_left.checked_sub(1) else { return false };
                steps_left = left;
            }
        }
        false
    }

    pub fn replace_holdings(
        &mut self,
        member: Incarnation,
        report: &[HeldRecord],
        scope: &mut Scope,
    ) {
        let mut lowered = Vec::new();
        for (&target, file) in &mut self.files {
            for (_, holding) in file.held.by_party().range((member, 0)..=(member, u64::MAX)) {
                scope.context.accounts.refund(holding.user, cost_of(holding));
            }
            if file.held.remove_member(member) {
                lowered.push(target);
            }
        }
        // These were granted, so they are taken whatever they cost.
        let (accounts, since) = (&mut scope.context.accounts, Since(scope.context.now));
        for &HeldRecord { target, owner, user, mode, range } in report {
            let file = self.files.entry(target).or_default();
            change(&mut file.held, (member, owner.id), range, accounts, |holding| {
                (holding.pid, holding.user, holding.since) = (owner.pid, user, since);
                holding.set(range, mode);
            });
        }
        self.serve(lowered, scope);
    }

    /// Serves no waiter, since the same locks are about to be given to an heir.
    pub fn take_holdings(&mut self, member: Incarnation, scope: &mut Scope) -> Vec<HeldRecord> {
        let mut lines = Vec::new();
        for (&target, file) in &mut self.files {
            for (party, holding) in file.held.by_party().range((member, 0)..=(member, u64::MAX)) {
                scope.context.accounts.refund(holding.user, cost_of(holding));
                lines.extend(holding.lines(target, party.1));
            }
            file.held.remove_member(member);
        }
        lines
    }

    pub fn serve_crowds(&mut self, scope: &mut Scope) {
        let unserved = std::mem::take(&mut self.unserved);
        self.serve(unserved, scope);
    }

    fn serve(&mut self, targets: impl IntoIterator<Item = Target>, scope: &mut Scope) {
        for target in targets {
            let file = self.files.entry(target).or_default();
            file.serve_waiters(target, &mut self.waits, scope);
            if file.held.by_party().is_empty() {
                self.files.remove(&target);
            }
        }
    }

    /// For a shard that this master gives up.
    pub fn refund_all(&self, accounts: &mut Accounts) {
        for file in self.files.values() {
            file.held.by_party().values().for_each(|it| accounts.refund(it.user, cost_of(it)));
            file.waiters.iter().for_each(|waiter| accounts.refund(waiter.user, COST_OF_A_WAITER));
        }
    }

    pub fn withdraw_requests(&mut self, members: &BTreeSet<Incarnation>, accounts: &mut Accounts) {
        self.parked.retain(|(member, ..)| !members.contains(member));
        for file in self.files.values_mut() {
            let leaving = file.waiters.iter().filter(|waiter| members.contains(&waiter.member));
            for waiter in Vec::from_iter(leaving.copied()) {
                file.waiters.remove(waiter.member, waiter.id, &mut self.waits, accounts);
            }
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

    fn serve_waiters(&mut self, target: Target, waits: &mut Waits, scope: &mut Scope) {
        let mut served = Vec::new();
        for waiter in self.waiters.iter() {
            if waiter.blockers(&self.held).next().is_none() {
                waiter.apply(&mut self.held, Since(scope.context.now), &mut scope.context.accounts);
                reply(waiter.member, target, waiter.id, Answer::Done, scope);
                served.push((waiter.member, waiter.id));
            }
        }
        for (member, id) in served {
            self.waiters.remove(member, id, waits, &mut scope.context.accounts);
        }
    }
}

impl Raise {
    pub fn party(&self) -> Party {
        (self.member, self.owner.id)
    }

    fn blockers(&self, held: &Holdings) -> impl Iterator<Item = Party> {
        held.in_the_way(self.party(), self.mode, self.range)
    }

    fn conflicts(&self, held: &Holdings) -> impl Iterator<Item = (Party, Conflict)> {
        conflicts(held, self.party(), self.mode, self.range)
    }

    fn apply(&self, held: &mut Holdings, now: Since, accounts: &mut Accounts) {
        // A read lock in the middle of a write lock changes nothing yet, but a `Lower` will follow.
        let own = held.by_party().get(&self.party());
        if let Some(own) = own.filter(|own| own.would_split(self.range))
            && self.mode == RecordMode::Read
            && own.conflicts(self.range, self.mode).next().is_some()
        {
            accounts.promise_a_split(own.user);
        }
        change(held, self.party(), self.range, accounts, |holding| {
            if holding.is_empty() {
                (holding.since, holding.user) = (now, self.user);
            }
            holding.pid = self.owner.pid;
            holding.raise(self.range, self.mode);
        });
    }
}

/// As [`Holdings::change`], and keeps the accounts.
fn change(
    held: &mut Holdings,
    party: Party,
    range: Range,
    accounts: &mut Accounts,
    change: impl FnOnce(&mut Holding),
) {
    held.change(party, range, |holding| {
        accounts.refund(holding.user, cost_of(holding));
        change(holding);
        accounts.charge(holding.user, cost_of(holding));
    });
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
