//! Following a wait to its root: whoever keeps the rest waiting, and is not waiting itself.
//!
//! Where several are in the way, the chain goes to one that is in trouble, or else to the one that
//! has been in the way longest. The nodes answered at slightly different instants, so a chain of
//! short waits may join things that were never true together.

use std::cmp::Reverse;
use std::time::Duration;

use glockworks_cluster::observer::{Actor, Awaited, Waiting};
use glockworks_cluster::records::Family;
use glockworks_cluster::{Incarnation, LockId, MemberState};
use glockworks_lock::{Blocked, CallbackDump, RecordClaim, RecordDump, ShardId};
use serde::Serialize;

use super::snapshot::{Party, Snapshot};
use super::text::{milliseconds, span};

/// Longer than the nodes' answers lie apart, and than any sound disk takes.
const LASTING: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub enum Wait<'a> {
    Cluster(Incarnation, Waiting),
    /// With the waiter's place in the dump.
    Record(&'a RecordDump, usize),
}

#[derive(Debug, Serialize)]
pub struct Link {
    #[serde(flatten)]
    pub waiter: Party,
    pub waits_for: String,
    pub waited_ms: u64,
}

#[derive(Debug, Serialize)]
pub struct Root {
    pub cause: Cause,
    /// The node or master to look at.
    pub at: Option<String>,
    pub pid: Option<u32>,
    pub explanation: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    Silent,
    Fencing,
    Master,
    Disk,
    /// A node is at work under the lock, or is giving it up.
    Busy,
    Application,
    Deadlock,
    /// Nothing was in the way any more.
    Moving,
}

impl Root {
    fn new(cause: Cause, at: impl Into<Option<String>>, explanation: String) -> Self {
        Self { cause, at: at.into(), pid: None, explanation }
    }
}

/// The next wait of a chain, or its end.
type Next<'a> = Result<Wait<'a>, Root>;

impl Wait<'_> {
    pub fn age(self) -> Duration {
        match self {
            Self::Cluster(_, waiting) => waiting.age,
            Self::Record(dump, place) => dump.waiters[place].0.age,
        }
    }

    fn is(self, other: Self) -> bool {
        match (self, other) {
            (Self::Cluster(node, a), Self::Cluster(other, b)) => {
                (node, a.actor, a.awaited) == (other, b.actor, b.awaited)
            }
            (Self::Record(a, place), Self::Record(b, other)) => {
                (a.target, place) == (b.target, other)
            }
            _ => false,
        }
    }
}

pub fn family_name(family: Family) -> &'static str {
    match family {
        Family::Fcntl => "fcntl",
        Family::Flock => "flock",
        Family::Execution => "execution",
    }
}

impl Snapshot {
    pub fn chain<'a>(&'a self, first: Wait<'a>) -> (Vec<Link>, Root) {
        let mut waits = vec![first];
        let root = loop {
            let next = match self.after(waits[waits.len() - 1]) {
                Ok(next) => next,
                Err(root) => break root,
            };
            if let Some(start) = waits.iter().position(|wait| wait.is(next)) {
                break self.circle(&waits[start..]);
            }
            waits.push(next);
        };
        (waits.into_iter().map(|wait| self.link(wait)).collect(), root)
    }

    fn link(&self, wait: Wait) -> Link {
        let (waiter, waits_for) = match wait {
            Wait::Cluster(node, Waiting { actor, awaited, .. }) => {
                let what = match awaited {
                    Awaited::Lock(lock, _) => self.describe(lock),
                    Awaited::Peer(peer, _) => format!("its host, {}", self.node_name(peer)),
                };
                (self.party(node, actor), what)
            }
            Wait::Record(dump, place) => {
                let RecordClaim { member, owner, .. } = dump.waiters[place].0;
                let (family, path) =
                    (family_name(dump.target.family), self.path_or_number(dump.target.file));
                (self.process(member, owner.pid), format!("the {family} lock on {path}"))
            }
        };
        Link { waiter, waits_for, waited_ms: milliseconds(wait.age()) }
    }

    fn circle(&self, waits: &[Wait]) -> Root {
        if waits.iter().any(|wait| wait.age() < LASTING) {
            return Root::new(Cause::Moving, None, "the locks are changing hands".into());
        }
        let first = self.link(waits[0]).waiter;
        let explanation = format!("a deadlock: that is held until {first} gets what it waits for");
        Root { pid: first.pid, ..Root::new(Cause::Deadlock, first.node, explanation) }
    }

    fn after<'a>(&'a self, wait: Wait<'a>) -> Next<'a> {
        match wait {
            Wait::Record(dump, place) => self.behind_record(dump, place),
            Wait::Cluster(node, Waiting { awaited: Awaited::Lock(lock, _), actor, .. }) => {
                self.behind_lock(node, actor, lock)
            }
            Wait::Cluster(node, Waiting { awaited: Awaited::Peer(host, number), .. }) => {
                self.require_well(host)?;
                let guest = Actor::Guest(node, number);
                match self.waits_on(host).find(|wait| wait.actor == guest) {
                    Some(&wait) => Ok(Wait::Cluster(host, wait)),
                    None => Err(self.busy(host, Actor::Node, "is doing the work")),
                }
            }
        }
    }

    fn behind_lock(&self, node: Incarnation, waiter: Actor, lock: LockId) -> Next<'_> {
        let mut neighbours = self.users_of(node, lock);
        neighbours.retain(|&user| user != waiter);
        if !neighbours.is_empty() {
            return self.behind_users(node, lock, &neighbours, None);
        }
        self.require_granting(lock.shard())?;
        let callbacks = self.at_master(lock).into_iter().flat_map(|dump| &dump.callbacks);
        let worst = callbacks.max_by_key(|it| (self.require_well(it.member).is_err(), it.age));
        let Some(&CallbackDump { member, excuse, .. }) = worst else {
            return Err(Root::new(Cause::Moving, None, "it is changing hands".into()));
        };
        self.require_well(member)?;
        self.behind_users(member, lock, &self.users_of(member, lock), excuse)
    }

    fn behind_users(
        &self,
        node: Incarnation,
        lock: LockId,
        users: &[Actor],
        excuse: Option<Blocked>,
    ) -> Next<'_> {
        let others = || {
            self.waits_on(node)
                .filter(|it| !matches!(it.awaited, Awaited::Lock(of, _) if of == lock))
        };
        // A user may be queueing inside the node, behind a task that does the actual waiting.
        let on_the_inode = |wait: &&Waiting| {
            !users.is_empty() && lock.inode().is_some() && self.inode_of(node, wait) == lock.inode()
        };
        let excused = |wait: &&Waiting| match (wait.awaited, excuse) {
            (Awaited::Lock(awaited, _), Some(Blocked::Lock(other))) => awaited == other,
            (Awaited::Peer(awaited, _), Some(Blocked::Peer(other))) => awaited == other,
            _ => false,
        };
        let own = others().find(|wait| users.contains(&wait.actor));
        if let Some(&wait) = own.or_else(|| others().find(on_the_inode).or(others().find(excused)))
        {
            return Ok(Wait::Cluster(node, wait));
        }
        Err(match users.first() {
            Some(&Actor::Demote(_)) => {
                self.busy(node, Actor::Node, "is writing it back and emptying the kernel's cache")
            }
            Some(&user) => self.busy(node, user, "is at work under that lock"),
            None => self.busy(node, Actor::Node, "has been asked to give it up"),
        })
    }

    fn behind_record<'a>(&'a self, dump: &'a RecordDump, place: usize) -> Next<'a> {
        let mut blockers: Vec<_> =
            dump.waiters[place].1.iter().map(|&holder| &dump.holders[holder]).collect();
        blockers.sort_by_key(|blocker| Reverse(blocker.age));
        blockers.iter().try_for_each(|blocker| self.require_well(blocker.member))?;
        if let Some(wait) = blockers.iter().find_map(|blocker| self.wait_of(blocker)) {
            return Ok(wait);
        }
        let Some(&&RecordClaim { member, owner, age, .. }) = blockers.first() else {
            return Err(Root::new(Cause::Moving, None, "it is changing hands".into()));
        };
        let party = self.process(member, owner.pid);
        let state = match self.processes.get(&(member, owner.pid)) {
            Some(Some(process)) if process.stopped => ", and is stopped",
            Some(None) => "; that process has ended, but one that shares its open file has not",
            _ => "",
        };
        let explanation = format!("{party} has held it for {}{state}", span(milliseconds(age)));
        Err(Root { pid: party.pid, ..Root::new(Cause::Application, party.node, explanation) })
    }

    /// What the process that holds a record lock is itself waiting for. One that is at work is
    /// often in some short wait, which explains nothing.
    fn wait_of(&self, &RecordClaim { member, owner, .. }: &RecordClaim) -> Option<Wait<'_>> {
        let is_it = |claim: &RecordClaim| {
            claim.member == member
                && (claim.owner.id == owner.id || self.holds_up(member, claim.owner.pid, owner.pid))
        };
        let for_record = self.records().find_map(|dump| {
            Some(Wait::Record(dump, dump.waiters.iter().position(|(claim, _)| is_it(claim))?))
        });
        for_record.or_else(|| {
            let mut lasting = self.waits_on(member).filter(|wait| wait.age >= LASTING);
            let wait = lasting.find(|wait| {
                let errand = self.errand(member, wait.actor);
                errand.is_some_and(|errand| self.holds_up(member, errand.thread, owner.pid))
            });
            Some(Wait::Cluster(member, *wait?))
        })
    }

    fn require_granting(&self, shard: ShardId) -> Result<(), Root> {
        let master = self.master_name(shard);
        let trouble =
            |what| Err(Root::new(Cause::Master, master.clone(), format!("{master} {what}")));
        let Some(id) = self.master_of(shard) else { return trouble("is serving; start one") };
        let Some(report) = self.masters.get(&id) else {
            return trouble("does not answer; its locks will move to the other masters");
        };
        match report.shards.iter().find(|dump| dump.shard == shard) {
            Some(dump) if dump.awaited.is_empty() => Ok(()),
            dump => {
                let mut awaited = dump.into_iter().flat_map(|dump| &dump.awaited);
                awaited.try_for_each(|&node| self.require_well(node)).map_err(|root| Root {
                    explanation: format!("{master} is rebuilding, and {}", root.explanation),
                    ..root
                })?;
                trouble("is rebuilding its locks from the nodes' reports")
            }
        }
    }

    fn require_well(&self, node: Incarnation) -> Result<(), Root> {
        let name = self.node_name(node);
        let (cause, what) = match self.view.members.get(&node).map(|entry| &entry.state) {
            Some(MemberState::Live) if self.nodes.contains_key(&node) => return Ok(()),
            Some(MemberState::Live) => {
                (Cause::Silent, "does not answer; it is frozen or cut off".into())
            }
            Some(MemberState::Dead { cause, .. }) => {
                let mut fencings = self.nodes.values().flat_map(|waits| &waits.fencings);
                let step = fencings.find(|fencing| fencing.victim == node);
                let step = step.map(|it| format!(" (step: {})", it.step)).unwrap_or_default();
                (Cause::Fencing, format!("is being fenced{step}, because {cause}"))
            }
            None => (Cause::Moving, "has just joined or left".into()),
        };
        let explanation = format!("{name} {what}");
        Err(Root::new(cause, name, explanation))
    }

    fn busy(&self, node: Incarnation, actor: Actor, what: &str) -> Root {
        let party = self.party(node, actor);
        let silence = self.nodes.get(&node).map(|it| it.disk_silent_for).unwrap_or_default();
        let (cause, explanation) = if silence >= LASTING {
            let silence = span(milliseconds(silence));
            (Cause::Disk, format!("the disk has not answered {} for {silence}", party.node))
        } else {
            (Cause::Busy, format!("{party} {what}"))
        };
        Root { pid: party.pid, ..Root::new(cause, party.node, explanation) }
    }
}
