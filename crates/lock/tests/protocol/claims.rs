//! Two senders, two names and a succession of hosts, in every order of events.
//!
//! Any message may be overtaken or never arrive, and anyone may die at any step. Each state is
//! compared with the directory of one machine, which loses only a dead sender's uncommitted changes.

use std::hash::{DefaultHasher, Hash, Hasher};

use glockworks_lock::Incarnation;
use glockworks_lock::claims::{
    Claimant, Delivery, Intent, NameKey, Purpose, REFERRALS, Roll, Sender, SplitId, Term,
};
use rustc_hash::FxHashSet;

/// The file that each name stands for.
type Names = [Option<u8>; 2];
type Verdict = Result<(), &'static str>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Change {
    file: u8,
    from: Option<usize>,
    to: Option<usize>,
}

impl Change {
    /// Each name, with what it stands for before and after.
    fn names(self) -> impl Iterator<Item = (usize, Option<u8>, Option<u8>)> {
        let file = Some(self.file);
        self.from.map(|it| (it, file, None)).into_iter().chain(self.to.map(|it| (it, None, file)))
    }

    fn keys(self) -> impl Iterator<Item = NameKey> {
        self.names().map(|it| key(it.0))
    }

    fn apply(self, names: &mut Names) {
        self.names().for_each(|(name, _, after)| names[name] = after);
    }

    fn make(self, names: &mut Names) -> Verdict {
        require(self.names().all(|(name, before, _)| names[name] == before), "two changes won")?;
        self.apply(names);
        Ok(())
    }
}

fn key(name: usize) -> NameKey {
    NameKey(name as u64)
}

fn require(condition: bool, broken: &'static str) -> Verdict {
    condition.then_some(()).ok_or(broken)
}

fn fingerprint(value: &impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}

/// A rule that the model can be told to break, to show that the search would notice.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Flaw {
    AnswersBeforeEnrolling,
    UsesAClaimedName,
    IgnoresEarlierHosts,
    RecallVoidsNothing,
    DeliversUncommitted,
    ReleasesBeforeCommit,
    ReusesTerms,
    SparesAClaimedName,
    DeliveryKeepsTheCover,
    DeputyGrantsAClaimedName,
    RecallKeepsTheReferral,
    KeepsAVoidReferral,
}

#[derive(Clone, Default, PartialEq, Hash)]
struct Directory {
    entries: Names,
    /// Each with the last number that was applied.
    listed: [Option<(Claimant, u64)>; 2],
}

#[derive(Clone, Debug, Hash)]
struct Claim {
    number: u64,
    change: Change,
    after: [Option<u64>; 2],
    stands_alone: bool,
    unused: Option<u64>,
}

#[derive(Clone, Debug, Hash)]
enum Message {
    Claim(Claim),
    /// A sender grants a covered change to itself, since its transaction may have to wait.
    Grant(Intent<Change>),
    /// The grant of a reservation, with the other name if that was spared.
    Reserved(Intent<Change>, Option<usize>),
    Referred(SplitId, Intent<Change>),
    ToDeputy(SplitId, Intent<Change>),
    Recall {
        host: u8,
        claimant: Claimant,
        through: u64,
    },
    Recalled {
        claimant: Claimant,
        through: u64,
        delivery: Delivery<Change>,
    },
    Deliver(Delivery<Change>),
    Delivered(u64),
    /// From a host to itself, since its task may wake some time after the commit.
    Release(Claimant, u64),
    EndReferrals(Claimant, u64),
}

impl Message {
    fn is_for_the_host(&self) -> bool {
        !matches!(
            self,
            Self::Grant(_)
                | Self::Reserved(..)
                | Self::Referred(..)
                | Self::ToDeputy(..)
                | Self::Recall { .. }
                | Self::Delivered(_)
        )
    }
}

#[derive(Clone, Default, Hash)]
struct Host {
    directory: Directory,
    roll: Option<Roll<Change>>,
    after_commit: Vec<(usize, Message)>,
    bequests: Vec<Change>,
}

#[derive(Clone, Hash)]
struct Node {
    /// `None` once it has died.
    sender: Option<Sender<Change>>,
    latest: u64,
    referral: Option<(SplitId, Term)>,
    slot: Vec<Intent<Change>>,
    durable_slot: Vec<Intent<Change>>,
}

#[derive(Clone, Copy, Hash)]
struct Budget {
    claims: u8,
    recalls: u8,
    deliveries: u8,
    hosts: u8,
    /// If there are any, both senders are enrolled from the start.
    splits: u8,
    /// Whether reservations bring the other name, and cover later changes.
    has_spares: bool,
}

#[derive(Clone, Hash)]
struct World {
    flaw: Option<Flaw>,
    left: Budget,
    /// What every node must be shown.
    truth: Names,
    durable: Directory,
    host: Host,
    nodes: [Node; 2],
    /// Each with the slot that it is to or from.
    network: Vec<(usize, Message)>,
    terms: u64,
    /// For each split, the names that its deputy refuses. One that has died just never answers.
    deputies: Vec<[bool; 2]>,
}

#[derive(Clone, Debug)]
enum Event {
    Claim(usize, Change),
    Commit(usize),
    Deliver(usize),
    Die(usize),
    Recall(usize),
    Split,
    EndSplit,
    HostCommits,
    HostDies,
    HostResigns,
    Arrive(usize),
}

impl World {
    fn new(left: Budget, flaw: Option<Flaw>) -> Self {
        let node = Node {
            sender: Some(Sender::new(0)),
            latest: 0,
            referral: None,
            slot: vec![],
            durable_slot: vec![],
        };
        let truth = [Some(u8::MAX), None];
        let (mut durable, mut roll) = (Directory { entries: truth, listed: [None; 2] }, None);
        for slot in (0..2).filter(|_| left.splits > 0) {
            let claimant = Claimant { slot, incarnation: Incarnation(slot.into()), term: Term(0) };
            let roll: &mut Roll<_> = roll.get_or_insert_default();
            roll.grant(claimant, 0, [None; 2], Purpose::Change);
            roll.release(claimant, 0);
            durable.listed[slot as usize] = Some((claimant, 0));
        }
        let host = Host { directory: durable.clone(), roll, ..Host::default() };
        let nodes = [node.clone(), node];
        Self {
            flaw,
            left,
            truth,
            durable,
            host,
            nodes,
            network: vec![],
            terms: 0,
            deputies: vec![],
        }
    }

    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn events(&self) -> Vec<Event> {
        let mut events = Vec::from_iter((0..self.network.len()).map(Event::Arrive));
        let mut allow = |condition: bool, event| events.extend(condition.then_some(event));
        for (slot, node) in self.nodes.iter().enumerate() {
            let is_listed = self.host.directory.listed[slot].is_some();
            allow(self.left.recalls > 0 && is_listed, Event::Recall(slot));
            let Some(sender) = &node.sender else { continue };
            allow(node.slot != node.durable_slot, Event::Commit(slot));
            allow(self.left.deliveries > 0 && !sender.is_idle(), Event::Deliver(slot));
            allow(node.latest > 0, Event::Die(slot));
            // The two are alike, so the first goes first.
            let may_claim = self.left.claims > 0 && (slot == 0 || self.nodes[0].latest > 0);
            for name in [0, 1] {
                let mut claim = |file, from, to| {
                    allow(may_claim, Event::Claim(slot, Change { file, from, to }))
                };
                claim(self.left.claims, None, Some(name));
                if let Some(file) = self.truth[name] {
                    claim(file, Some(name), None);
                    claim(file, Some(name), Some(1 - name));
                }
            }
        }
        let is_split = self.host.roll.as_ref().map(|roll| roll.split().is_some());
        let is_durable = self.host.directory == self.durable;
        allow(self.left.splits > 0 && is_split == Some(false) && is_durable, Event::Split);
        allow(is_split == Some(true), Event::EndSplit);
        allow(!is_durable, Event::HostCommits);
        allow(self.left.hosts > 0, Event::HostDies);
        allow(self.left.hosts > 0, Event::HostResigns);
        events
    }

    fn step(&mut self, event: &Event) -> Verdict {
        match *event {
            Event::Claim(slot, change) => {
                self.left.claims -= 1;
                let Node { sender: Some(sender), latest, referral, slot: current, durable_slot } =
                    &mut self.nodes[slot]
                else {
                    unreachable!("the dead claim nothing");
                };
                let (mut after, mut was_changed) = ([None; 2], [false; 2]);
                for (name, before, _) in change.names() {
                    let left = |it: &Intent<Change>| it.change.names().find(|it| it.0 == name);
                    let last = sender.undelivered().find_map(|it| Some((it.number, left(it)?.2)));
                    // A spare is known by its inode's lock, or by its host's word that it is free.
                    let known = last.map_or(self.truth[name], |it| it.1);
                    after[name] = sender.claim_on(key(name)).filter(|_| known == before);
                    was_changed[name] = last.is_some();
                }
                let unused = sender.is_open().then_some(*latest);
                *latest += 1;
                // Any claim that is still in flight has run out of time, or was a reservation.
                sender.close();
                let is_committed = current
                    .iter()
                    .all(|it| it.change.file != change.file || durable_slot.contains(it));
                let stands_alone = is_committed
                    && change
                        .from
                        .and(change.to)
                        .is_some_and(|to| after[to].is_none() || !was_changed[to]);
                let (number, is_known) = (*latest, change.names().all(|it| after[it.0].is_some()));
                let message = match sender.cover_for(change.keys()) {
                    Some(term) if is_known && !stands_alone => {
                        sender.open_covered(number);
                        if self.flaw == Some(Flaw::DeliveryKeepsTheCover) {
                            sender.close();
                            *latest += 1;
                            sender.open(*latest);
                        }
                        Message::Grant(Intent { number: *latest, term, change })
                    }
                    _ => {
                        sender.open(number);
                        match referral.filter(|_| change.from.is_none() && after == [None; 2]) {
                            Some((split, term)) => {
                                Message::ToDeputy(split, Intent { number, term, change })
                            }
                            None => Message::Claim(Claim {
                                number,
                                change,
                                after,
                                stands_alone,
                                unused,
                            }),
                        }
                    }
                };
                self.network.push((slot, message));
            }
            Event::Commit(slot) => self.nodes[slot].durable_slot = self.nodes[slot].slot.clone(),
            Event::Deliver(slot) => {
                self.left.deliveries -= 1;
                let delivery = self.deliver(slot, 0);
                self.network.push((slot, Message::Deliver(delivery)));
            }
            Event::Die(slot) => {
                self.truth = self.without_uncommitted(self.truth, slot);
                let node = &mut self.nodes[slot];
                (node.sender, node.slot) = (None, node.durable_slot.clone());
            }
            Event::Recall(slot) => {
                self.left.recalls -= 1;
                let (claimant, _) = self.host.directory.listed[slot].expect("it is listed");
                let through = match &self.host.roll {
                    Some(roll) => roll.latest_claim(claimant.slot).unwrap_or(0),
                    None => u64::MAX,
                };
                let host = self.left.hosts;
                self.network.push((slot, Message::Recall { host, claimant, through }));
            }
            Event::Split => {
                self.left.splits -= 1;
                let roll = self.host.roll.as_mut().expect("it has a roll");
                if let Some(mut claimed) = roll.begin_split(SplitId(self.deputies.len() as u64)) {
                    claimed.retain(|_| !self.has(Flaw::DeputyGrantsAClaimedName));
                    let is_taken =
                        |name| claimed.contains(&key(name)) || self.durable.entries[name].is_some();
                    self.deputies.push([0, 1].map(is_taken));
                }
            }
            Event::EndSplit => self.host.roll.iter_mut().for_each(Roll::end_split),
            Event::HostCommits => self.commit()?,
            Event::HostDies => self.change_host(),
            Event::HostResigns => {
                for (claimant, latest) in self.host.roll.iter().flat_map(Roll::claimants) {
                    self.host.directory.listed[claimant.slot as usize]
                        .take_if(|_| latest.is_none());
                }
                self.commit()?;
                self.change_host();
            }
            Event::Arrive(index) => {
                let (slot, message) = self.network.remove(index);
                self.arrive(slot, message)?;
            }
        }
        if self.host.directory == self.durable {
            self.commit()?;
        }
        self.network.sort_by_cached_key(fingerprint);
        self.check()
    }

    fn arrive(&mut self, slot: usize, message: Message) -> Verdict {
        let node = &mut self.nodes[slot];
        match (message, &mut node.sender) {
            (Message::Claim(claim), _) => self.judge(slot, claim),
            (Message::Grant(intent), Some(sender)) => {
                if sender.is_open() && node.latest == intent.number {
                    intent.change.make(&mut self.truth)?;
                    node.slot.push(intent.clone());
                    sender.record(intent.clone(), intent.change.keys());
                }
            }
            (Message::Reserved(intent, spare), Some(sender)) => {
                if sender.is_open() && node.latest == intent.number {
                    intent.change.make(&mut self.truth)?;
                    node.slot.push(intent.clone());
                    sender.record_reserved(
                        intent.clone(),
                        intent.change.keys().chain(spare.map(key)),
                    );
                }
            }
            (Message::Referred(split, intent), Some(sender)) => {
                if sender.is_open() && node.latest == intent.number
                    || self.flaw == Some(Flaw::KeepsAVoidReferral)
                {
                    node.referral = Some((split, intent.term));
                    self.network.push((slot, Message::ToDeputy(split, intent)));
                }
            }
            (Message::ToDeputy(SplitId(split), intent), _) => {
                let name = intent.change.to.expect("it is a create");
                if !std::mem::replace(&mut self.deputies[split as usize][name], true) {
                    self.network.push((slot, Message::Reserved(intent, None)));
                }
            }
            (Message::Delivered(through), Some(sender)) => {
                node.slot.retain(|intent| intent.number > through);
                sender.forget(through);
            }
            (
                Message::Grant(_)
                | Message::Reserved(..)
                | Message::Referred(..)
                | Message::Delivered(_),
                None,
            ) => {}
            (Message::Recall { host, claimant, through }, sender) => {
                let is_kept = self.flaw == Some(Flaw::RecallKeepsTheReferral);
                node.referral.take_if(|_| through >= REFERRALS && !is_kept);
                let delivery = match sender {
                    Some(_) if self.flaw == Some(Flaw::RecallVoidsNothing) => self.deliver(slot, 0),
                    Some(_) => self.deliver(slot, through),
                    None => Delivery::last(node.durable_slot.clone()),
                };
                let reply = Message::Recalled { claimant, through, delivery };
                self.network.extend((host == self.left.hosts).then_some((slot, reply)));
            }
            (Message::Recalled { claimant, through: u64::MAX, delivery }, _) => {
                self.take_in(claimant, Delivery::last(delivery.intents));
            }
            (Message::Recalled { claimant, through, delivery }, _) => {
                let end = (slot, Message::EndReferrals(claimant, delivery.through));
                self.host.after_commit.extend((through == REFERRALS).then_some(end));
                self.take_in(claimant, delivery);
            }
            (Message::EndReferrals(claimant, through), _) => {
                self.host.roll.iter_mut().for_each(|roll| roll.end_referrals(claimant, through));
            }
            (Message::Deliver(delivery), _) => {
                if self.are_claims_known() {
                    self.host.after_commit.push((slot, Message::Delivered(delivery.through)));
                    let enrolled = self.host.roll.as_ref().and_then(|it| it.claimant(slot as u32));
                    enrolled.into_iter().for_each(|it| self.take_in(it, delivery.clone()));
                }
            }
            (Message::Release(claimant, through), _) => match (&mut self.host.roll, through) {
                (Some(roll), u64::MAX) => roll.dismiss(claimant),
                (Some(roll), _) => roll.release(claimant, through),
                (None, _) => {}
            },
        }
        Ok(())
    }

    fn deliver(&mut self, slot: usize, through: u64) -> Delivery<Change> {
        if !self.has(Flaw::DeliversUncommitted) {
            self.nodes[slot].durable_slot = self.nodes[slot].slot.clone();
        }
        self.nodes[slot].sender.as_mut().expect("it is alive").deliver(through)
    }

    fn are_claims_known(&self) -> bool {
        self.host.roll.is_some()
            || self.host.directory.listed == [None; 2]
            || self.has(Flaw::IgnoresEarlierHosts)
    }

    /// What the host would answer without a recall.
    fn find(&self, name: usize) -> Option<Option<u8>> {
        let holder = self.host.roll.as_ref().and_then(|roll| roll.holder(NameKey(name as u64)));
        let is_free = holder.is_none() || self.has(Flaw::UsesAClaimedName);
        let is_split = self.host.roll.as_ref().is_some_and(|roll| roll.split().is_some());
        (self.are_claims_known() && is_free && !is_split)
            .then_some(self.host.directory.entries[name])
    }

    /// A claim that would be refused or have to wait is dropped, since it could as well come later.
    fn judge(&mut self, slot: usize, Claim { number, change, after, stands_alone, unused }: Claim) {
        if let (Some(roll), Some(unused)) = (&mut self.host.roll, unused) {
            roll.claimant(slot as u32).into_iter().for_each(|it| roll.cancel(it, unused));
        }
        if let Some(roll) =
            self.host.roll.as_mut().filter(|_| change.from.is_none() && after == [None; 2])
            && let Some((split, claimant)) = roll.split().zip(roll.claimant(slot as u32))
        {
            roll.refer(claimant, number);
            let intent = Intent { number, term: claimant.term, change };
            return self.host.after_commit.push((slot, Message::Referred(split, intent)));
        }
        let mut is_borne = true;
        for (name, before, _) in change.names() {
            let own = self.host.roll.as_ref().zip(after[name]);
            if !own.is_some_and(|(roll, after)| roll.is_held_by(key(name), slot as u32, after)) {
                if self.find(name) != Some(before) {
                    return;
                }
                is_borne &= self.durable.entries[name] == before;
            }
        }
        let roll = self.host.roll.get_or_insert_default();
        let claimant = roll.claimant(slot as u32).unwrap_or_else(|| {
            self.terms += u64::from(self.flaw != Some(Flaw::ReusesTerms));
            let (incarnation, term) = (Incarnation(slot as u64), Term(self.terms));
            let claimant = Claimant { slot: slot as u32, incarnation, term };
            self.host.directory.listed[slot].insert((claimant, 0)).0
        });
        let purpose = match change.from {
            None if after == [None; 2] => Purpose::Reservation,
            Some(_) if stands_alone => Purpose::Bequest(change),
            _ => Purpose::Change,
        };
        let is_sparing = self.left.has_spares && matches!(purpose, Purpose::Reservation);
        let other = change.to.filter(|_| is_sparing).map(|name| 1 - name);
        let seized = other.filter(|_| self.flaw == Some(Flaw::SparesAClaimedName));
        roll.grant(
            claimant,
            number,
            [change.from.or(seized).map(key), change.to.map(key)],
            purpose,
        );
        let spare = seized.or(other.filter(|&it| roll.spare(claimant, vec![key(it)]).is_empty()));
        is_borne &=
            spare.is_none_or(|it| self.durable.entries[it] == self.host.directory.entries[it]);
        is_borne &= self.durable.listed[slot].is_some_and(|it| it.0 == claimant);
        let intent = Intent { number, term: claimant.term, change };
        let grant = (
            slot,
            if is_sparing { Message::Reserved(intent, spare) } else { Message::Grant(intent) },
        );
        match is_borne || self.has(Flaw::AnswersBeforeEnrolling) {
            true => self.network.push(grant),
            false => self.host.after_commit.push(grant),
        }
    }

    fn take_in(&mut self, claimant: Claimant, mut delivery: Delivery<Change>) {
        let (slot, Host { directory, roll, bequests, .. }) =
            (claimant.slot as usize, &mut self.host);
        let recorded = delivery.intents.last().map_or(0, |last| last.number);
        roll.iter().for_each(|roll| roll.add_bequests(claimant, &mut delivery));
        roll.iter_mut().for_each(|roll| roll.expect_release(claimant, delivery.through));
        if let Some((_, applied)) = directory.listed[slot].as_mut().filter(|it| it.0 == claimant) {
            for intent in delivery.due(claimant.term, *applied) {
                intent.change.apply(&mut directory.entries);
                bequests.extend((intent.number > recorded).then_some(intent.change));
                *applied = intent.number;
            }
            directory.listed[slot].take_if(|_| delivery.is_last());
        }
        let release = (slot, Message::Release(claimant, delivery.through));
        match self.has(Flaw::ReleasesBeforeCommit) {
            true => self.network.push(release),
            false => self.host.after_commit.push(release),
        }
    }

    fn commit(&mut self) -> Verdict {
        self.durable = self.host.directory.clone();
        self.network.append(&mut self.host.after_commit);
        self.host.bequests.drain(..).try_for_each(|change| change.make(&mut self.truth))
    }

    /// Claims and deliveries stay on their way, since their senders would send them again.
    fn change_host(&mut self) {
        self.left.hosts -= 1;
        self.host = Host { directory: self.durable.clone(), ..Host::default() };
        self.network.retain(|(_, it)| {
            !it.is_for_the_host() || matches!(it, Message::Claim(_) | Message::Deliver(_))
        });
    }

    fn without_uncommitted(&self, mut names: Names, slot: usize) -> Names {
        let node = &self.nodes[slot];
        for lost in node.slot.iter().rev().filter(|it| !node.durable_slot.contains(it)) {
            lost.change.names().for_each(|(name, before, _)| names[name] = before);
        }
        names
    }

    fn check(&self) -> Verdict {
        // What fsck would find, or the next host, if the power failed now.
        let (mut stored, mut changed_by) = (self.durable.entries, [None; 2]);
        for (claimant, applied) in self.durable.listed.into_iter().flatten() {
            let slot = Delivery::last(self.nodes[claimant.slot as usize].durable_slot.clone());
            for (name, _, after) in
                slot.due(claimant.term, applied).flat_map(|it| it.change.names())
            {
                let is_alone = changed_by[name].replace(claimant).is_none_or(|it| it == claimant);
                require(is_alone, "two slots have live intents for one name")?;
                stored[name] = after;
            }
        }
        let committed =
            (0..2).fold(self.truth, |names, slot| self.without_uncommitted(names, slot));
        require(stored == committed, "the disk does not hold just what was committed")?;
        for (name, found) in (0..2).filter_map(|name| Some((name, self.find(name)?))) {
            require(found == self.truth[name], "a lookup is stale")?;
            require(found == stored[name], "a lookup shows what a crash could undo")?;
        }
        Ok(())
    }
}

/// Returns the number of states, or what broke and the events that led there.
fn explore(budget: Budget, flaw: Option<Flaw>) -> Result<usize, String> {
    fn visit(world: &World, seen: &mut FxHashSet<u64>) -> Result<(), String> {
        for event in world.events() {
            let mut next = world.clone();
            let mut verdict = next.step(&event).map_err(String::from);
            if verdict.is_ok() && seen.insert(fingerprint(&next)) {
                verdict = visit(&next, seen);
            }
            verdict.map_err(|rest| match event {
                Event::Arrive(index) => format!("{:?}\n{rest}", world.network[index]),
                _ => format!("{event:?}\n{rest}"),
            })?;
        }
        Ok(())
    }
    let mut seen = FxHashSet::default();
    visit(&World::new(budget, flaw), &mut seen).map(|()| seen.len())
}

const BUDGETS: [Budget; 5] = [
    Budget { claims: 2, recalls: 2, deliveries: 1, hosts: 1, splits: 0, has_spares: false },
    Budget { claims: 3, recalls: 1, deliveries: 0, hosts: 1, splits: 0, has_spares: false },
    Budget { claims: 2, recalls: 2, deliveries: 0, hosts: 2, splits: 0, has_spares: false },
    Budget { claims: 3, recalls: 1, deliveries: 0, hosts: 1, splits: 0, has_spares: true },
    Budget { claims: 2, recalls: 2, deliveries: 1, hosts: 1, splits: 0, has_spares: true },
];
const SPLIT_BUDGETS: [Budget; 2] = [
    Budget { claims: 2, recalls: 1, deliveries: 0, hosts: 1, splits: 1, has_spares: false },
    Budget { claims: 2, recalls: 1, deliveries: 0, hosts: 0, splits: 2, has_spares: true },
];

#[test]
fn no_order_of_events_loses_or_doubles_a_name() {
    for budget in SPLIT_BUDGETS.into_iter().chain(BUDGETS) {
        let states = explore(budget, None).unwrap_or_else(|trace| panic!("{trace}"));
        println!("{states} states");
    }
}

#[test]
fn every_rule_is_needed() {
    use Flaw::*;
    for flaw in [
        AnswersBeforeEnrolling,
        UsesAClaimedName,
        IgnoresEarlierHosts,
        RecallVoidsNothing,
        DeliversUncommitted,
        ReleasesBeforeCommit,
        ReusesTerms,
        SparesAClaimedName,
        DeliveryKeepsTheCover,
    ] {
        assert!(
            BUDGETS.iter().rev().any(|&budget| explore(budget, Some(flaw)).is_err()),
            "{flaw:?}"
        );
    }
    for flaw in [DeputyGrantsAClaimedName, RecallKeepsTheReferral, KeepsAVoidReferral] {
        assert!(SPLIT_BUDGETS.iter().any(|&it| explore(it, Some(flaw)).is_err()), "{flaw:?}");
    }
}
